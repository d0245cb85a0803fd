//! Tests the relays' claims, one relay at a time, and keeps the results.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::ErrorKind,
    sync::Arc,
    time::Duration,
};

use finchway_protocol::identity::Identity;
use finchway_storage::DataDirectory;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::{AuthorityState, weights::Claim};
use crate::{
    capacity_test::measure_relay,
    time::{DAY_SECONDS, UnixTime, add_jitter, get_unix_time},
};

const FILE_NAME: &str = "capacity-tests.json";
const FILE_VERSION: u32 = 1;

/// The time between two tests of a relay whose claim they confirm, unless the operator sets another.
pub const DEFAULT_CAPACITY_TEST_INTERVAL: Duration = Duration::from_hours(7 * 24);
/// A test that fails or confirms too little is repeated after this fraction of the interval: 8 h by default.
const RETEST_DIVISOR: u32 = 21;
/// A relay refuses a test during another authority's, as is usual for a new one. That test, and the first of a
/// series that fail, is repeated after this many epochs.
const REFUSAL_RETRY_EPOCH_COUNT: u32 = 10;
/// Other traffic can only lower a result, so the highest of this many counts.
const RESULT_COUNT: usize = 3;
/// A result expires after this time, or after this many intervals if that is longer.
const MIN_RESULT_LIFETIME_SECONDS: u64 = 30 * DAY_SECONDS;
const LIFETIME_INTERVAL_COUNT: u64 = 4;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct TestResult {
    rate: u64,
    tested_at: UnixTime,
}

#[derive(Default)]
pub struct CapacityTable {
    /// Each relay's results, the latest first.
    results: BTreeMap<Identity, Vec<TestResult>>,
    /// The earliest time of each relay's next test.
    retry_times: BTreeMap<Identity, Instant>,
    /// The relays whose latest test has failed.
    failed_relays: BTreeSet<Identity>,
}

impl CapacityTable {
    /// Damage is not fatal: the relays are tested again.
    pub fn load(data_directory: &DataDirectory) -> Self {
        let results = (data_directory.load_state(FILE_NAME, FILE_VERSION))
            .inspect_err(|error| tracing::warn!("continuing without capacity tests: {error}"));
        Self {
            results: results.ok().flatten().unwrap_or_default(),
            ..Self::default()
        }
    }

    /// Sets the `tested_rate` of each of `claims`.
    pub fn update_claims(&self, claims: &mut [Claim]) {
        for claim in claims {
            let results = self.results.get(&claim.record.identity).into_iter();
            claim.tested_rate = results.flatten().map(|result| result.rate).max();
        }
    }

    /// Draws one of the relays whose test is due, so that none can predict its turn. Those without a
    /// result get every second turn on average, so relays that fail all tests cannot displace the others.
    fn choose_due_claim(
        &mut self,
        mut claims: Vec<Claim>,
        interval: Duration,
        unix_time: UnixTime,
    ) -> Option<Claim> {
        let now = Instant::now();
        let lifetime =
            MIN_RESULT_LIFETIME_SECONDS.max(LIFETIME_INTERVAL_COUNT * interval.as_secs());
        self.retry_times.retain(|_, time| *time > now);
        self.results.retain(|_, results| {
            results.retain(|result| result.tested_at.abs_diff(unix_time) < lifetime);
            !results.is_empty()
        });
        if !self.failed_relays.is_empty() {
            let listed = BTreeSet::from_iter(claims.iter().map(|claim| claim.record.identity));
            self.failed_relays.retain(|relay| listed.contains(relay));
        }
        self.update_claims(&mut claims);
        claims.retain(|claim| {
            let identity = &claim.record.identity;
            let results = self.results.get(identity).into_iter().flatten();
            let recent_count = results
                .filter(|result| result.tested_at.abs_diff(unix_time) < interval.as_secs())
                .count();
            let required_count = if claim.is_confirmed() {
                1
            } else {
                RESULT_COUNT
            };
            recent_count < required_count && !self.retry_times.contains_key(identity)
        });
        if rand::random() && claims.iter().any(|claim| claim.tested_rate.is_none()) {
            claims.retain(|claim| claim.tested_rate.is_none());
        }
        let claim = claims.into_iter().choose(&mut rand::rng())?;
        let retry_time = now + add_jitter(interval / RETEST_DIVISOR);
        self.retry_times.insert(claim.record.identity, retry_time);
        Some(claim)
    }

    fn record_failure(&mut self, identity: Identity, kind: ErrorKind, epoch: Duration) {
        if kind == ErrorKind::ResourceBusy || self.failed_relays.insert(identity) {
            let delay = add_jitter(REFUSAL_RETRY_EPOCH_COUNT * epoch);
            self.retry_times.insert(identity, Instant::now() + delay);
        }
    }

    fn record_result(&mut self, identity: Identity, rate: u64, tested_at: UnixTime) {
        self.failed_relays.remove(&identity);
        let results = self.results.entry(identity).or_default();
        results.insert(0, TestResult { rate, tested_at });
        results.truncate(RESULT_COUNT);
    }
}

/// Tests each relay about once per `interval`. Simultaneous tests would compete for the authority's line.
pub async fn test_claims(state: Arc<AuthorityState>, interval: Duration) {
    loop {
        sleep(add_jitter(state.store.timing.min_retry_delay)).await;
        let claims = state.table.lock().get_claims();
        let claim = (state.capacities.lock()).choose_due_claim(claims, interval, get_unix_time());
        let Some(claim) = claim else {
            continue;
        };
        let identity = claim.record.identity;
        let server = (claim.record.iter_server_addresses())
            .find(|server| claim.is_address_verified(server.address.ip()));
        let Some(server) = server else {
            continue;
        };
        match measure_relay(&state.connector, server, claim.bandwidth).await {
            Ok(rate) => {
                tracing::info!(
                    "relay {identity:.8} claims {} bytes/s, and has returned {rate} bytes/s",
                    claim.bandwidth
                );
                let mut table = state.capacities.lock();
                table.record_result(identity, rate, get_unix_time());
                (state
                    .data_directory
                    .save_state(FILE_NAME, FILE_VERSION, &table.results))
                .expect("the results have a JSON encoding");
            }
            Err(error) => {
                tracing::debug!("relay {identity:.8} failed a capacity test: {error}");
                (state.capacities.lock()).record_failure(
                    identity,
                    error.kind(),
                    state.store.timing.epoch,
                );
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::synthetic::{START, create_record};

    #[tokio::test(start_paused = true)]
    async fn only_the_first_failed_test_is_repeated_within_minutes() {
        let claim = Claim::new(create_record(0).into(), 1000);
        let (mut table, mut test_count) = (CapacityTable::default(), 0);
        for _ in 0..60 {
            let interval = DEFAULT_CAPACITY_TEST_INTERVAL;
            if table
                .choose_due_claim(vec![claim.clone()], interval, START)
                .is_some()
            {
                test_count += 1;
                table.record_failure(
                    claim.record.identity,
                    ErrorKind::Other,
                    Duration::from_secs(30),
                );
            }
            sleep(Duration::from_mins(1)).await;
        }
        assert_eq!(test_count, 2);
    }

    #[tokio::test(start_paused = true)]
    async fn confirmed_claim_is_tested_once_a_week_and_another_three_times() {
        let claims = [1000, 9000].map(|rate| Claim::new(create_record(rate).into(), rate as u64));
        let (mut table, mut test_counts) = (CapacityTable::default(), [0, 0]);
        for hour in 0..14 * 24 {
            let unix_time = START + hour * 3600;
            let interval = DEFAULT_CAPACITY_TEST_INTERVAL;
            while let Some(claim) = table.choose_due_claim(claims.to_vec(), interval, unix_time) {
                test_counts[usize::from(claim.bandwidth > 1000)] += 1;
                table.record_result(claim.record.identity, 900, unix_time);
            }
            sleep(Duration::from_hours(1)).await;
        }
        assert_eq!(test_counts, [2, 6]);

        let expiry_time = START + 50 * DAY_SECONDS;
        let claim = table.choose_due_claim(claims.to_vec(), Duration::from_hours(1), expiry_time);
        assert_eq!(claim.unwrap().tested_rate, None);
    }
}

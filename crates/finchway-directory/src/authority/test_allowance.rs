//! Limits the padding that an authority exchanges with new relays, which test their lines against it.
//!
//! Anybody can create an identity, so the limits count connections by host and in total.

use std::{collections::HashMap, io, net::IpAddr, sync::Arc, time::Duration};

use finchway_scheduler::TokenBucket;
use ipnet::IpNet;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::test_traffic::TestTraffic;
use crate::{
    address::get_host_network,
    capacity_test::{
        FIRST_TEST_CONNECTION_COUNT, MAX_FIRST_BYTES, MAX_TEST_DURATION, TestGrant, TestMeter,
        TestOffer,
    },
};

/// Half of a whole test, since a test's connections get unequal shares.
const MAX_CONNECTION_BYTES: u64 = MAX_FIRST_BYTES;
/// Two tests for each of the eight relays that a host may have.
const MAX_HOST_CONNECTION_COUNT: usize = 16 * FIRST_TEST_CONNECTION_COUNT;
const HOST_INTERVAL: Duration = Duration::from_hours(24);
/// A test a minute, or 100 at once. Abuse thus costs at most 8.5 Mbit/s in the long run.
const CONNECTIONS_PER_SECOND: f64 = FIRST_TEST_CONNECTION_COUNT as f64 / 60.0;
const MAX_CONNECTION_BURST: f64 = FIRST_TEST_CONNECTION_COUNT as f64 * 100.0;
/// Only a host's first test of the day may take these, so using up the allowance takes a host for each test.
const RESERVED_CONNECTION_COUNT: f64 = MAX_CONNECTION_BURST / 2.0;

pub struct TestAllowance {
    /// All its relays may share one host, and its tests are limited only in how many overlap.
    testing_network: bool,
    connections: TokenBucket,
    host_counts: HashMap<IpNet, usize>,
    interval_started_at: Instant,
    traffic: Arc<Mutex<TestTraffic>>,
}

pub struct ConnectionMeter {
    /// What the connection may still send and receive.
    remaining_bytes: u64,
    traffic: Arc<Mutex<TestTraffic>>,
}

impl TestAllowance {
    pub fn new(testing_network: bool) -> Self {
        let now = Instant::now();
        let connection_rate = match testing_network {
            true => MAX_CONNECTION_BURST / MAX_TEST_DURATION.as_secs_f64(),
            false => CONNECTIONS_PER_SECOND,
        };
        Self {
            testing_network,
            connections: TokenBucket::new(connection_rate, MAX_CONNECTION_BURST, now.into_std()),
            host_counts: HashMap::new(),
            interval_started_at: now,
            traffic: Arc::default(),
        }
    }

    pub fn grant_test(&mut self, address: IpAddr) -> io::Result<TestGrant<ConnectionMeter>> {
        let now = Instant::now();
        self.charge_connection(get_host_network(address), now)?;
        self.traffic.lock().record_connection(now);
        Ok(TestGrant {
            offer: TestOffer {
                max_rate: u64::MAX,
                safe_rate: u64::MAX,
            },
            deadline: now + MAX_TEST_DURATION,
            meter: ConnectionMeter {
                remaining_bytes: MAX_CONNECTION_BYTES,
                traffic: self.traffic.clone(),
            },
        })
    }

    pub fn compute_conclusive_rate(&self) -> u64 {
        self.traffic.lock().compute_conclusive_rate(Instant::now())
    }

    fn charge_connection(&mut self, host: IpNet, now: Instant) -> io::Result<()> {
        if now - self.interval_started_at >= HOST_INTERVAL {
            (self.host_counts, self.interval_started_at) = (HashMap::new(), now);
        }
        let host_count = self.host_counts.get(&host).copied().unwrap_or(0);
        if !self.testing_network && host_count >= MAX_HOST_CONNECTION_COUNT {
            return Err(io::Error::other(format!(
                "{host} has used its {MAX_HOST_CONNECTION_COUNT} test connections of this day"
            )));
        }
        let is_repeated = !self.testing_network && host_count >= FIRST_TEST_CONNECTION_COUNT;
        let reserved_count = f64::from(is_repeated) * RESERVED_CONNECTION_COUNT;
        if self.connections.get_tokens(now.into_std()) < reserved_count
            || !self.connections.try_charge_tokens(1.0, now.into_std())
        {
            return Err(io::Error::other("too many relays are testing their lines"));
        }
        *self.host_counts.entry(host).or_default() += 1;
        Ok(())
    }
}

impl TestMeter for ConnectionMeter {
    fn reserve_chunk(&mut self, chunk_bytes: u64, reply_bytes: u64) -> Option<Duration> {
        self.remaining_bytes = self
            .remaining_bytes
            .checked_sub(chunk_bytes + reply_bytes)?;
        Some(Duration::ZERO)
    }

    fn record_reply(&mut self, chunk_bytes: u64, reply_bytes: u64) {
        (self.traffic.lock()).record_bytes(chunk_bytes, reply_bytes, Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn testing_network_limits_only_the_tests_that_overlap() {
        let (mut allowance, address) = (TestAllowance::new(true), [127, 0, 0, 1].into());
        for _ in 0..2 {
            let grants = (0..1000).filter(|_| allowance.grant_test(address).is_ok());
            assert_eq!(grants.count(), MAX_CONNECTION_BURST as usize);
            tokio::time::sleep(2 * MAX_TEST_DURATION).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn connections_are_limited_for_each_host_and_in_total() {
        let mut allowance = TestAllowance::new(false);
        let mut count_grants = |host_index| {
            let address = IpAddr::from([192, 0, 2, host_index]);
            (0..1000)
                .filter(|_| allowance.grant_test(address).is_ok())
                .count()
        };
        let counts = [0, 0, 1, 2, 3, 4, 5, 6, 7].map(&mut count_grants);
        assert_eq!(counts, [64, 0, 64, 64, 9, 4, 4, 4, 4]);
        let first_test_counts = (8..100).map(&mut count_grants);
        assert_eq!(
            first_test_counts.sum::<usize>(),
            400 - counts.iter().sum::<usize>()
        );
        tokio::time::sleep(HOST_INTERVAL).await;
        assert_eq!(count_grants(0), 64);
    }
}

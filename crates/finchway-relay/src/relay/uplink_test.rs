//! Measures the uplink with padding when idle circuits or TLS handshakes outgrow the rate that it has delivered.
//!
//! A fast uplink proves itself within a few round trips. A slow one saturates, and the capacity
//! that the estimator then reports limits admission.

use std::{sync::Arc, time::Duration};

use tokio::time::{Instant, sleep, timeout};

use super::state::RelayState;
use crate::admission::UplinkBound;

/// A test ends once the uplink has delivered this multiple of the required rate. The first test
/// thus saturates a 10 Mbit/s uplink, well before its circuits reach the limit.
const HEADROOM_FACTOR: u64 = 3;

/// Ends a test that the peers, the CPU or another sender limit.
const TEST_TIMEOUT: Duration = Duration::from_secs(5);

/// An estimate that has filled the link, and has not grown by half for this long, limits TLS handshakes.
/// It limits circuits only if the estimator has confirmed no capacity by the timeout.
const PLATEAU_DURATION: Duration = Duration::from_millis(300);

/// As long as a measured capacity lasts.
const RESULT_LIFETIME: Duration = Duration::from_secs(3600);

/// Enough that each peer receives a small part of the uplink's rate.
const MAX_LINK_COUNT: usize = 32;

/// The first pause between two tests of a full uplink. It quadruples unless a test finds more capacity.
const MIN_RETEST_DELAY: Duration = Duration::from_secs(1);
const RETEST_DURATION: Duration = Duration::from_secs(2);

const POLL_INTERVAL: Duration = Duration::from_millis(20);

impl RelayState {
    pub async fn test_uplink_on_demand(self: Arc<Self>) {
        let (mut tested_rate, mut tested_at) = (0, Instant::now());
        loop {
            self.server.demand_increased.notified().await;
            let required_rate = self.server.compute_required_rate();
            let is_tested = required_rate <= tested_rate && tested_at.elapsed() < RESULT_LIFETIME;
            if !is_tested && self.is_rate_uncertain(required_rate) {
                (tested_rate, tested_at) = (HEADROOM_FACTOR * required_rate, Instant::now());
                self.server.admission.set_testing(true);
                let _ = timeout(TEST_TIMEOUT, self.measure_uplink(tested_rate)).await;
                self.server.admission.set_testing(false);
            }
        }
    }

    /// A capacity that is too low would otherwise last, since refusals keep away the load that corrects it.
    pub async fn retest_full_uplink(self: Arc<Self>) {
        let get_capacity = || match self.server.admission.get_uplink_bound() {
            UplinkBound::AtLeast(rate) | UplinkBound::Capacity(rate) => rate,
        };
        let get_sent_bytes = || self.server.data_path.get_status().sent_bytes;
        let mut delay = MIN_RETEST_DELAY;
        loop {
            self.server.uplink_exhausted.notified().await;
            let previous_bytes = get_sent_bytes();
            sleep(MIN_RETEST_DELAY).await;
            let rate = (get_sent_bytes() - previous_bytes) / MIN_RETEST_DELAY.as_secs();
            let capacity = get_capacity();
            if 2 * rate > capacity
                || self.settings.read().data_path.bandwidth_rate == Some(capacity)
            {
                continue;
            }
            let end_time = Instant::now() + RETEST_DURATION;
            while Instant::now() < end_time {
                self.send_padding().await;
            }
            delay = if get_capacity() > capacity + capacity / 8 {
                MIN_RETEST_DELAY
            } else {
                RESULT_LIFETIME.min(4 * delay)
            };
            sleep(delay).await;
        }
    }

    fn is_rate_uncertain(&self, rate: u64) -> bool {
        let uplink = self.server.data_path.get_uplink();
        uplink.get_rate() < rate && uplink.get_capacity().is_none()
    }

    async fn measure_uplink(&self, rate: u64) {
        let uplink = self.server.data_path.get_uplink();
        let (mut plateau_rate, mut grown_at, mut is_full) = (0, Instant::now(), false);
        while self.is_rate_uncertain(rate) {
            let estimate = uplink.get_rate();
            if estimate > plateau_rate + plateau_rate / 2 {
                (plateau_rate, grown_at, is_full) = (estimate, Instant::now(), false);
            }
            is_full |= grown_at.elapsed() >= PLATEAU_DURATION && uplink.has_filled_link();
            let bound = if is_full {
                UplinkBound::Capacity(estimate)
            } else {
                UplinkBound::AtLeast(estimate)
            };
            self.server.admission.set_tested_bound(bound);
            self.send_padding().await;
        }
        let bound = UplinkBound::AtLeast(uplink.get_rate());
        self.server.admission.set_tested_bound(bound);
    }

    /// Returns after `POLL_INTERVAL`, because in a burst of new circuits most links are still opening.
    async fn send_padding(&self) {
        for link in self.links.list_relay_links(MAX_LINK_COUNT) {
            link.send_padding(2 * POLL_INTERVAL);
        }
        sleep(POLL_INTERVAL).await;
    }
}

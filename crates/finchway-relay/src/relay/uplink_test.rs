//! Measures the uplink with padding when idle circuits outgrow the rate that it has delivered.
//!
//! A fast uplink proves itself within a few round trips. A slow one saturates, and the capacity
//! that the estimator then reports limits admission.

use std::{sync::Arc, time::Duration};

use tokio::time::{Instant, sleep, timeout};

use super::state::RelayState;

/// A test ends once the uplink has delivered this multiple of the required rate. The first test
/// thus saturates a 10 Mbit/s uplink, well before its circuits reach the limit.
const HEADROOM_FACTOR: u64 = 3;

/// Ends a test that the peers, the CPU or another sender limit.
const TEST_TIMEOUT: Duration = Duration::from_secs(5);

/// As long as a measured capacity lasts.
const RESULT_LIFETIME: Duration = Duration::from_secs(3600);

/// Enough that each peer receives a small part of the uplink's rate.
const MAX_LINK_COUNT: usize = 32;

const POLL_INTERVAL: Duration = Duration::from_millis(20);

impl RelayState {
    pub async fn test_uplink_on_demand(self: Arc<Self>) {
        let (mut tested_rate, mut tested_at) = (0, Instant::now());
        loop {
            self.circuit_opened.notified().await;
            let required_rate = self.server.admission.compute_required_rate();
            let is_tested = required_rate <= tested_rate && tested_at.elapsed() < RESULT_LIFETIME;
            if !is_tested && self.is_rate_uncertain(required_rate) {
                (tested_rate, tested_at) = (HEADROOM_FACTOR * required_rate, Instant::now());
                let _ = timeout(TEST_TIMEOUT, self.send_padding(tested_rate)).await;
            }
        }
    }

    fn is_rate_uncertain(&self, rate: u64) -> bool {
        let uplink = self.server.data_path.get_uplink();
        uplink.get_rate() < rate && uplink.get_capacity().is_none()
    }

    /// Lists the links repeatedly, because in a burst of new circuits most are still opening.
    async fn send_padding(&self, rate: u64) {
        while self.is_rate_uncertain(rate) {
            for link in self.links.list_relay_links(MAX_LINK_COUNT) {
                link.send_padding(2 * POLL_INTERVAL);
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}

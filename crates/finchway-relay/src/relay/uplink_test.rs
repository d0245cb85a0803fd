//! Measures the uplink with padding when idle circuits or TLS handshakes outgrow the rate that it has delivered.
//!
//! A fast uplink proves itself within a few round trips. A slow one saturates, and the capacity
//! that the estimator then reports limits admission.

use std::{sync::Arc, time::Duration};

use tokio::time::{Instant, timeout};

use super::state::RelayState;
use crate::{
    admission::UplinkBound,
    server::{RESULT_LIFETIME, send_padding},
};

/// A test ends once the uplink has delivered this multiple of the required rate. The first test
/// thus saturates a 10 Mbit/s uplink, well before its circuits reach the limit.
const HEADROOM_FACTOR: u64 = 3;

/// Ends a test that the peers, the CPU or another sender limit.
const TEST_TIMEOUT: Duration = Duration::from_secs(5);

/// An estimate that has filled the link, and has not grown by half for this long, limits TLS handshakes.
/// It limits circuits only if the estimator has confirmed no capacity by the timeout.
const PLATEAU_DURATION: Duration = Duration::from_millis(300);

impl RelayState {
    pub async fn test_uplink_on_demand(self: Arc<Self>) {
        let (mut tested_rate, mut tested_at) = (0, Instant::now());
        loop {
            self.server.admission.set_tested_rate(tested_rate);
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
            send_padding(self).await;
        }
        let bound = UplinkBound::AtLeast(uplink.get_rate());
        self.server.admission.set_tested_bound(bound);
    }
}

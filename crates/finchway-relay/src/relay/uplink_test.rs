//! Measures the uplink with padding when idle circuits, low-rate traffic or TLS handshakes outgrow the rate that it has delivered.
//!
//! A fast uplink proves itself within a few round trips. A slow one saturates, and the capacity
//! that the estimator then reports limits admission.

mod padding_ramp;

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use tokio::time::{Instant, timeout};

use self::padding_ramp::send_padding_ramp;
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

/// Less low-rate traffic than this, in bytes per second, starts no test. It fits an uplink of 1 Mbit/s.
const MIN_INTERACTIVE_RATE: u64 = 64_000;

/// Padding rises until the uplink carries this multiple of the low-rate traffic, and again when that has
/// doubled. The estimate is no proof here: it starts at 4 Mbit/s, and short bursts raise it beyond a shaper's rate.
const INTERACTIVE_HEADROOM_FACTOR: u64 = 4;

/// That padding lasts for the first time, or for up to the second if the estimate falls short of its goal.
const MIN_RAMP_DURATION: Duration = Duration::from_secs(3);
const MAX_RAMP_DURATION: Duration = Duration::from_secs(8);

impl RelayState {
    pub async fn test_uplink_on_demand(self: Arc<Self>) {
        self.server.tests_uplink.store(true, Relaxed);
        let (mut tested_rate, mut tested_at) = (0, Instant::now());
        let (mut tested_load, mut load_tested_at) = (0, Instant::now());
        loop {
            self.server.admission.set_tested_rate(tested_rate);
            self.server.demand_increased.notified().await;
            let required_rate = self.server.compute_required_rate();
            let is_tested = required_rate <= tested_rate && tested_at.elapsed() < RESULT_LIFETIME;
            if !is_tested && self.is_rate_uncertain(required_rate) {
                (tested_rate, tested_at) = (HEADROOM_FACTOR * required_rate, Instant::now());
                self.run_test(|| self.is_rate_uncertain(tested_rate)).await;
            }
            if let Some(load) = self.find_unmeasured_load()
                && (load > 2 * tested_load || load_tested_at.elapsed() > RESULT_LIFETIME)
            {
                (tested_load, load_tested_at) = (load, Instant::now());
                self.test_headroom(load).await;
            }
        }
    }

    /// Returns the rate of the low-rate traffic, if it needs a test.
    fn find_unmeasured_load(&self) -> Option<u64> {
        let data_path = &self.server.data_path;
        let settings = self.settings.read();
        let mut addresses = settings.listen.iter().chain(&settings.advertised_addresses);
        // The links of a network on one host do not cross the uplink.
        if addresses.all(|address| address.ip().is_loopback()) {
            return None;
        }
        let load = data_path.get_load();
        let rate = load.interactive_rate.min(load.sustained_interactive_rate);
        (rate >= MIN_INTERACTIVE_RATE && data_path.get_uplink().can_measure_capacity())
            .then_some(rate)
    }

    /// Tests whether the uplink carries `INTERACTIVE_HEADROOM_FACTOR` times `interactive_rate`.
    async fn test_headroom(&self, interactive_rate: u64) {
        let required_rate = INTERACTIVE_HEADROOM_FACTOR * interactive_rate;
        let uplink = self.server.data_path.get_uplink();
        let (started_at, initial_rate) = (Instant::now(), uplink.get_rate());
        // Between its first measurements, the estimate returns to 4 Mbit/s.
        let mut has_fallen = false;
        let may_continue = || {
            let rate = uplink.get_rate();
            has_fallen |= rate < initial_rate.min(required_rate);
            let duration = if has_fallen || rate < required_rate {
                MAX_RAMP_DURATION
            } else {
                MIN_RAMP_DURATION
            };
            // The test for a burst of circuits must not wait.
            started_at.elapsed() < duration
                && uplink.can_measure_capacity()
                && !self.is_rate_uncertain(self.server.compute_required_rate())
        };
        send_padding_ramp(self, required_rate - interactive_rate, may_continue).await;
        if started_at.elapsed() >= MAX_RAMP_DURATION && uplink.has_filled_link() {
            let bound = UplinkBound::Capacity(uplink.get_rate());
            self.server.admission.set_tested_bound(bound);
        }
    }

    async fn run_test(&self, is_uncertain: impl Fn() -> bool) {
        self.server.admission.set_testing(true);
        let _ = timeout(TEST_TIMEOUT, self.measure_uplink(is_uncertain)).await;
        self.server.admission.set_testing(false);
    }

    fn is_rate_uncertain(&self, rate: u64) -> bool {
        let uplink = self.server.data_path.get_uplink();
        uplink.get_rate() < rate && uplink.can_measure_capacity()
    }

    async fn measure_uplink(&self, is_uncertain: impl Fn() -> bool) {
        let uplink = self.server.data_path.get_uplink();
        let (mut plateau_rate, mut grown_at, mut is_full) = (0, Instant::now(), false);
        while is_uncertain() {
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

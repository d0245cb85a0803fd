//! Combines the data path's estimate of the uplink with the results of uplink tests.

use finchway_transport::Uplink;

/// What is known of the uplink's rate, in bytes per second.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UplinkBound {
    AtLeast(u64),
    Capacity(u64),
}

/// The state of a node's uplink tests. Rates are in bytes per second.
#[derive(Clone, Copy)]
pub struct UplinkTests {
    /// The result of the latest test. It applies while the estimator has no capacity.
    pub bound: UplinkBound,
    pub is_running: bool,
    /// Circuits that need at most this rate wait for no test. An endpoint runs none.
    pub tested_rate: u64,
}

impl Default for UplinkTests {
    fn default() -> Self {
        Self {
            bound: UplinkBound::AtLeast(0),
            is_running: false,
            tested_rate: u64::MAX,
        }
    }
}

impl UplinkTests {
    pub fn compute_bound(&self, uplink: &Uplink) -> UplinkBound {
        match (uplink.get_capacity(), self.bound) {
            (Some(ceiling), UplinkBound::Capacity(rate)) if uplink.can_measure_capacity() => {
                UplinkBound::Capacity(rate.max(uplink.get_rate()).min(ceiling))
            }
            (Some(rate), _) => UplinkBound::Capacity(rate),
            (None, UplinkBound::Capacity(rate)) => {
                UplinkBound::Capacity(rate.max(uplink.get_rate()))
            }
            (None, UplinkBound::AtLeast(rate)) => UplinkBound::AtLeast(rate.max(uplink.get_rate())),
        }
    }

    /// Returns the rate by which circuits and streams are admitted, if there is one.
    pub fn find_capacity(&self, uplink: &Uplink) -> Option<u64> {
        match self.compute_bound(uplink) {
            // During a test, the estimate of a fast uplink can pause on its way up.
            UplinkBound::Capacity(rate) if !self.is_running => Some(rate),
            _ => uplink.get_capacity(),
        }
    }

    /// Returns the rate that `uplink` has delivered, if `capacity` is unknown or an unproven `bandwidth_rate`.
    pub fn find_proven_rate(&self, uplink: &Uplink, capacity: Option<u64>) -> Option<u64> {
        let is_unmeasured = capacity.is_none()
            || (capacity == uplink.get_ceiling() && uplink.can_measure_capacity());
        is_unmeasured.then(|| uplink.get_rate().max(self.tested_rate))
    }

    /// Returns the estimate of `uplink` if it has a `bandwidth_rate` that no load or test has proven.
    /// Unless the node `tests_uplink`, handshakes could never raise that estimate.
    pub fn find_unproven_bound(&self, uplink: &Uplink, tests_uplink: bool) -> Option<UplinkBound> {
        let is_unproven = tests_uplink
            && uplink.get_ceiling().is_some()
            && uplink.can_measure_capacity()
            && matches!(self.bound, UplinkBound::AtLeast(_));
        is_unproven.then(|| UplinkBound::AtLeast(uplink.get_rate()))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use finchway_scheduler::SchedulerKind;

    use super::*;

    #[test]
    fn unproven_bandwidth_rate_is_no_capacity_for_handshakes() {
        let find_bound = |ceiling, bound| {
            let uplink = Uplink::new(SchedulerKind::Paced, ceiling, Instant::now());
            let tests = UplinkTests {
                bound,
                ..Default::default()
            };
            tests.find_unproven_bound(&uplink, true)
        };
        let (untested, tested) = (UplinkBound::AtLeast(0), UplinkBound::Capacity(1_250_000));
        let expected = Some(UplinkBound::AtLeast(500_000));
        assert_eq!(find_bound(Some(6_250_000), untested), expected);
        assert_eq!(find_bound(Some(6_250_000), tested), None);
        assert_eq!(find_bound(Some(600_000), untested), None);
        assert_eq!(find_bound(None, untested), None);
    }

    #[test]
    fn bandwidth_rate_paces_the_handshakes_of_a_node_without_an_uplink_test() {
        let uplink = Uplink::new(SchedulerKind::Paced, Some(6_250_000), Instant::now());
        let bound = UplinkTests::default().find_unproven_bound(&uplink, false);
        assert_eq!(bound, None);
    }
}

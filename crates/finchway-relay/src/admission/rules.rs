//! The load at which one more circuit or stream would break a promise to those already admitted.
//!
//! `docs/limits.md` lists the rules, and `journal/admission.md` has the measurements behind them.

use std::time::Duration;

use finchway_protocol::{frame::CircuitPurpose, reason::RefusalReason};
use finchway_transport::{CIRCUIT_STATE_BYTES, LINK_STATE_BYTES, Load, STREAM_STATE_BYTES};

/// Seven small cells a second. If every circuit wakes at once, the requests, the ACKs to their
/// destinations and a first cell each still cross three hops within a second.
pub const UPLINK_RATE_PER_CIRCUIT: u64 = 3584;

/// Until the capacity is known, circuits may need this share of the rate that the uplink has delivered.
/// The excess over 100% admits those that arrive gradually during an uplink test.
const UNMEASURED_RATE_PERCENT: u64 = 125;

/// 10 Mbit/s. A lower rate would delay bursts that nearly every relay can serve.
const MIN_ASSUMED_RATE: u64 = 1_250_000;

/// Priority cannot shorten a queue that low-rate circuits form among themselves.
const MAX_INTERACTIVE_PERCENT: u64 = 70;

/// A full uplink that carries less than this share of its capacity has slowed. The capacity follows only gradually.
const OUTDATED_CAPACITY_PERCENT: u64 = 70;

/// A cell waits for about one event loop iteration to be read and for another to be written.
const MAX_EVENT_LOOP_LAG: Duration = Duration::from_millis(25);

/// Between the 70% at which windows stop growing and the 100% at which circuits are torn down.
const CIRCUIT_MEMORY_PERCENT: u64 = 85;

/// The rest is for links to next hops, so that connected clients can still build and resume.
const INCOMING_LINK_PERCENT: usize = 85;

/// Incoming connections thus cannot take all the descriptors that streams may use.
const FAR_END_INCOMING_PERCENT: usize = 50;

/// Below the limits for circuits, or detached streams could prevent their own resumption.
const STREAM_DESCRIPTOR_PERCENT: usize = 75;
const STREAM_MEMORY_PERCENT: u64 = 80;

/// What a node has and uses at one instant.
#[derive(Clone, Copy, Debug)]
pub struct Resources {
    pub load: Load,
    /// The throughput of an uplink that is full, whose capacity may be unknown or outdated.
    pub saturated_rate: Option<u64>,
    /// A standby counts as a tenth here, and in full in `open_circuit_count`.
    pub circuit_count: usize,
    pub open_circuit_count: usize,
    pub max_circuits: Option<usize>,
    pub descriptor_count: usize,
    pub max_descriptors: usize,
    /// The node is an exit or an endpoint.
    pub serves_streams: bool,
}

impl Resources {
    /// Exempts resumes and standbys from `saturated_rate`. Their streams have been admitted, and the
    /// backlog of their fault may be what fills the uplink. For other circuits, it replaces a capacity far above it.
    pub fn apply_purpose(mut self, purpose: CircuitPurpose) -> Self {
        self.saturated_rate = (self.saturated_rate).filter(|_| purpose == CircuitPurpose::Normal);
        self.load.uplink_capacity = self.find_slowed_rate().or(self.load.uplink_capacity);
        self
    }

    /// Returns `saturated_rate` if it is so far below the capacity that the line has slowed.
    pub fn find_slowed_rate(&self) -> Option<u64> {
        let max_rate = self.load.uplink_capacity? / 100 * OUTDATED_CAPACITY_PERCENT;
        self.saturated_rate.filter(|&rate| rate < max_rate)
    }

    /// Returns how many circuits may be open, and the reason for refusing the next one.
    pub fn compute_circuit_capacity(&self) -> (usize, RefusalReason) {
        let socket_bytes = self.descriptor_count as u64 * LINK_STATE_BYTES;
        let available_bytes = self.compute_available_memory(CIRCUIT_MEMORY_PERCENT, socket_bytes);
        let uncounted_circuits = self.open_circuit_count.saturating_sub(self.circuit_count);
        let by_memory =
            ((available_bytes / CIRCUIT_STATE_BYTES) as usize).saturating_sub(uncounted_circuits);
        [
            (self.compute_flow_capacity(), RefusalReason::Bandwidth),
            (self.max_circuits, RefusalReason::MaxCircuits),
        ]
        .into_iter()
        .fold(
            (by_memory, RefusalReason::Memory),
            |lowest, limit| match limit {
                (Some(capacity), reason) if capacity <= lowest.0 => (capacity, reason),
                _ => lowest,
            },
        )
    }

    /// Returns for how many circuits, and how many streams, the uplink has room, if that is known.
    pub fn compute_flow_capacity(&self) -> Option<usize> {
        self.load
            .uplink_capacity
            .map(|rate| (rate / UPLINK_RATE_PER_CIRCUIT) as usize)
    }

    /// Returns whether one more circuit must wait until the uplink has delivered over `proven_rate`.
    pub fn awaits_uplink_test(&self, proven_rate: u64) -> bool {
        let required_rate = self.circuit_count as u64 * UPLINK_RATE_PER_CIRCUIT;
        self.load.uplink_capacity.is_none()
            && required_rate * 100 / UNMEASURED_RATE_PERCENT > proven_rate.max(MIN_ASSUMED_RATE)
    }

    /// Returns the reason, other than their number, for which circuits must be refused.
    pub fn find_overload(&self) -> Option<RefusalReason> {
        let Load {
            event_loop_lag,
            interactive_rate,
            sustained_interactive_rate,
            uplink_capacity,
            ..
        } = self.load;
        let max_rate = (uplink_capacity.into_iter().chain(self.saturated_rate).min())
            .map_or(u64::MAX, |rate| rate / 100 * MAX_INTERACTIVE_PERCENT);
        if self.descriptor_count >= self.max_descriptors {
            Some(RefusalReason::Descriptors)
        } else if event_loop_lag > MAX_EVENT_LOOP_LAG {
            Some(RefusalReason::EventLoopLag)
        } else if interactive_rate.min(sustained_interactive_rate) > max_rate {
            Some(RefusalReason::InteractiveLoad)
        } else if interactive_rate > max_rate {
            Some(RefusalReason::InteractiveBurst)
        } else {
            None
        }
    }

    /// Returns how many descriptors may be in use after one is taken for a link, and what sets that limit.
    pub fn compute_link_capacity(&self) -> (usize, RefusalReason) {
        compute_socket_capacity(self.load.max_queue_memory, self.max_descriptors)
    }

    /// As [`Self::compute_link_capacity`], for a connection that a peer has opened.
    pub fn compute_incoming_capacity(&self) -> (usize, RefusalReason) {
        let (capacity, reason) = self.compute_link_capacity();
        (capacity * INCOMING_LINK_PERCENT / 100, reason)
    }

    /// Returns how many connections that peers have opened the node may hold.
    pub fn compute_max_incoming_count(&self) -> usize {
        let percent = if self.serves_streams {
            FAR_END_INCOMING_PERCENT
        } else {
            100
        };
        self.max_descriptors * percent / 100
    }

    /// As [`Self::compute_link_capacity`], for a connection to a destination.
    pub fn compute_stream_capacity(&self) -> (usize, RefusalReason) {
        let circuit_bytes = self.open_circuit_count as u64 * CIRCUIT_STATE_BYTES;
        let available_bytes = self.compute_available_memory(STREAM_MEMORY_PERCENT, circuit_bytes);
        compute_socket_capacity(
            available_bytes,
            self.max_descriptors * STREAM_DESCRIPTOR_PERCENT / 100,
        )
    }

    /// The callers count each descriptor as a link, so this adds the difference for open streams.
    fn compute_available_memory(&self, percent: u64, state_bytes: u64) -> u64 {
        (self.load.max_queue_memory / 100 * percent
            + self.load.stream_count as u64 * (LINK_STATE_BYTES - STREAM_STATE_BYTES))
            .saturating_sub(self.load.queue_memory + state_bytes)
    }
}

fn compute_socket_capacity(memory_bytes: u64, descriptor_count: usize) -> (usize, RefusalReason) {
    let by_memory = (memory_bytes / LINK_STATE_BYTES) as usize;
    if by_memory < descriptor_count {
        (by_memory, RefusalReason::Memory)
    } else {
        (descriptor_count, RefusalReason::Descriptors)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;
    use crate::admission::OverloadHold;

    const IDLE: Resources = Resources {
        load: Load {
            queue_memory: 0,
            max_queue_memory: 512 << 20,
            event_loop_lag: Duration::ZERO,
            interactive_rate: 0,
            sustained_interactive_rate: 0,
            uplink_capacity: None,
            stream_count: 0,
        },
        saturated_rate: None,
        circuit_count: 0,
        open_circuit_count: 0,
        serves_streams: true,
        max_circuits: None,
        descriptor_count: 0,
        max_descriptors: 20_000,
    };

    #[test]
    fn the_lowest_capacity_names_the_reason() {
        let mut resources = Resources {
            descriptor_count: 7000,
            ..IDLE
        };
        assert!(
            resources.compute_circuit_capacity().0 > 25_000,
            "the defaults fit a busy relay"
        );
        resources.max_circuits = Some(5000);
        assert_eq!(
            resources.compute_circuit_capacity(),
            (5000, RefusalReason::MaxCircuits)
        );
        resources.load.uplink_capacity = Some(6_250_000);
        assert_eq!(
            resources.compute_circuit_capacity(),
            (1743, RefusalReason::Bandwidth)
        );
        resources.load.queue_memory = 500 << 20;
        assert_eq!(
            resources.compute_circuit_capacity(),
            (0, RefusalReason::Memory)
        );
    }

    #[test]
    fn the_defaults_fit_a_busy_exit() {
        let mut resources = Resources {
            circuit_count: 26_000,
            open_circuit_count: 26_000,
            descriptor_count: 14_000,
            ..IDLE
        };
        (resources.load.stream_count, resources.load.queue_memory) = (11_000, 200 << 20);
        assert!(resources.compute_circuit_capacity().0 > resources.circuit_count);
        assert!(resources.compute_stream_capacity().0 > resources.descriptor_count);
    }

    #[test]
    fn interactive_load_counts_against_a_known_capacity_and_is_momentary_unless_sustained() {
        let mut resources = IDLE;
        resources.load.interactive_rate = 1_000_000;
        assert_eq!(resources.find_overload(), None);
        resources.load.uplink_capacity = Some(2_000_000);
        assert_eq!(resources.find_overload(), None);
        resources.load.uplink_capacity = Some(1_250_000);
        assert!(resources.find_overload().unwrap().is_momentary());
        resources.load.sustained_interactive_rate = 900_000;
        assert_eq!(
            resources.find_overload(),
            Some(RefusalReason::InteractiveLoad)
        );
    }

    #[test]
    fn saturated_rate_replaces_an_unknown_or_outdated_capacity() {
        for uplink_capacity in [None, Some(2_500_000)] {
            let mut resources = IDLE;
            resources.load.uplink_capacity = uplink_capacity;
            resources.saturated_rate = Some(250_000);
            for (rate, expected) in [
                (100_000, None),
                (200_000, Some(RefusalReason::InteractiveLoad)),
            ] {
                resources.load.interactive_rate = rate;
                resources.load.sustained_interactive_rate = rate;
                assert_eq!(resources.find_overload(), expected);
            }
        }
    }

    #[test]
    fn saturated_rate_refuses_no_resume_or_standby() {
        let mut resources = IDLE;
        resources.saturated_rate = Some(250_000);
        resources.load.interactive_rate = 200_000;
        let is_refused = [
            CircuitPurpose::Normal,
            CircuitPurpose::Resume,
            CircuitPurpose::Standby,
        ]
        .map(|purpose| resources.apply_purpose(purpose).find_overload().is_some());
        assert_eq!(is_refused, [true, false, false]);
    }

    #[test]
    fn uplink_that_has_slowed_limits_the_number_of_new_circuits_only() {
        let mut resources = IDLE;
        resources.load.uplink_capacity = Some(3_584_000);
        for (rate, purpose, expected_count) in [
            (358_400, CircuitPurpose::Normal, 100),
            (358_400, CircuitPurpose::Resume, 1000),
            (3_000_000, CircuitPurpose::Normal, 1000),
        ] {
            resources.saturated_rate = Some(rate);
            let (count, _) = resources.apply_purpose(purpose).compute_circuit_capacity();
            assert_eq!(count, expected_count);
            assert_eq!(resources.find_slowed_rate().is_some(), rate == 358_400);
        }
    }

    #[test]
    fn full_uplink_keeps_refusing_through_a_dip_of_its_low_rate_share() {
        let (mut hold, mut resources, start) = (OverloadHold::default(), IDLE, Instant::now());
        resources.saturated_rate = Some(100_000);
        for (seconds, percent, is_refused) in [
            (0, 50, false),
            (1, 80, true),
            (9, 50, true),
            (10, 30, false),
            (22, 50, false),
        ] {
            resources.load.interactive_rate = 1000 * percent;
            resources.load.sustained_interactive_rate = 1000 * percent;
            let reason = hold.find_overload(&resources, start + Duration::from_secs(seconds));
            assert_eq!(reason.is_some(), is_refused, "{percent}% at {seconds} s");
        }
    }

    #[test]
    fn lag_and_descriptors_have_their_own_reasons() {
        let mut resources = IDLE;
        resources.load.event_loop_lag = Duration::from_millis(30);
        assert_eq!(resources.find_overload(), Some(RefusalReason::EventLoopLag));
        let resources = Resources {
            descriptor_count: 20_000,
            ..IDLE
        };
        assert_eq!(resources.find_overload(), Some(RefusalReason::Descriptors));
    }

    #[test]
    fn incoming_connections_cannot_stop_the_circuits_of_connected_clients() {
        let (descriptor_count, reason) = IDLE.compute_incoming_capacity();
        assert_eq!(
            (descriptor_count, reason),
            (17_000, RefusalReason::Descriptors)
        );
        assert_eq!(
            Resources {
                descriptor_count,
                ..IDLE
            }
            .find_overload(),
            None
        );
    }

    #[test]
    fn streams_leave_room_for_the_circuits_that_resume_them() {
        for max_queue_memory in [8 << 20, 512 << 20] {
            let mut resources = Resources {
                circuit_count: 100,
                open_circuit_count: 100,
                ..IDLE
            };
            resources.load.max_queue_memory = max_queue_memory;
            resources.descriptor_count = resources.compute_stream_capacity().0;
            assert_eq!(resources.find_overload(), None);
            assert!(resources.compute_circuit_capacity().0 >= 200);
        }
    }
}

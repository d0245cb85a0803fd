//! The number of concurrent builds whose handshakes fit a slow uplink.

use std::time::{Duration, Instant};

use finchway_scheduler::WindowedMinimum;

use finchway_protocol::hop::HopRole;

use crate::route::DIRECT_ROLES;

/// A build and its first stream's request send about this many bytes, with headers and ACKs.
const BUILD_WIRE_BYTES: f64 = 2500.0;
const MAX_UPLINK_FRACTION: f64 = 0.4;

const DURATION_WINDOW: Duration = Duration::from_secs(60);

pub struct BuildBudget {
    /// In bytes per second.
    pub slow_uplink_rate: Option<f64>,
    /// The shortest recent handshake in each of the [`DIRECT_ROLES`], which excludes the uplink's queue.
    hop_durations: [WindowedMinimum<Duration>; DIRECT_ROLES.len()],
}

impl BuildBudget {
    pub fn new(now: Instant) -> Self {
        Self {
            slow_uplink_rate: None,
            hop_durations: [WindowedMinimum::new(DURATION_WINDOW, now); DIRECT_ROLES.len()],
        }
    }

    pub fn record_handshake(&mut self, role: HopRole, duration: Duration, now: Instant) {
        if let Some(index) = DIRECT_ROLES.iter().position(|other| *other == role) {
            self.hop_durations[index].record_sample(duration, now);
        }
    }

    /// Returns `None` unless the uplink is slow.
    pub fn compute_build_count(&self, now: Instant) -> Option<usize> {
        let builds_per_second = MAX_UPLINK_FRACTION * self.slow_uplink_rate? / BUILD_WIRE_BYTES;
        let durations = self.hop_durations.iter();
        let duration: Duration = durations.filter_map(|hop| hop.get_minimum(now)).sum();
        Some((builds_per_second * duration.as_secs_f64()) as usize)
    }
}

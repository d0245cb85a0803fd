//! Detects more large bursts than the uplink can carry as interactive traffic.
//!
//! The first flight of a download looks like a low-rate burst. A hundred of them at once would use
//! up the overdraft that keeps small exchanges fast, at every hop.

use super::Micros;

/// Large bursts may take this share of the uplink, and run ahead of it by [`MAX_SURGE`] of its time.
const SHARE_DIVISOR: u64 = 2;
const MAX_SURGE: Micros = 20_000;

/// Two full bursts are no surge on any uplink.
const MIN_SURGE_BYTES: usize = 40 * 1024;

#[derive(Debug, Default)]
pub(super) struct SurgeDetector {
    /// The pacer's rate in bytes per second, once it is known.
    pub rate: Option<u64>,
    drain_time: Micros,
}

impl SurgeDetector {
    /// Counts `byte_count` bytes of a large burst, or returns false if they would be part of a surge.
    pub fn admit_burst(&mut self, byte_count: usize, now: Micros) -> bool {
        let Some(rate) = self.rate else {
            return true;
        };
        let compute_duration = |byte_count: usize| byte_count as u64 * 1_000_000 / rate.max(1);
        let drain_time = self.drain_time.max(now) + SHARE_DIVISOR * compute_duration(byte_count);
        let is_admitted =
            drain_time - now <= SHARE_DIVISOR * MAX_SURGE.max(compute_duration(MIN_SURGE_BYTES));
        if is_admitted {
            self.drain_time = drain_time;
        }
        is_admitted
    }
}

//! Bounds the share of the uplink that one kind of preferred traffic takes.

use super::Micros;

/// Two full low-rate bursts are within the limit on any uplink.
const MIN_BURST_BYTES: usize = 40 * 1024;

#[derive(Debug)]
pub(super) struct ShareLimit {
    /// The pacer's rate in bytes per second, once it is known.
    pub rate: Option<u64>,
    divisor: u64,
    max_burst: Micros,
    drain_time: Micros,
}

impl ShareLimit {
    /// The traffic may take `1 / divisor` of the uplink, and run ahead by `max_burst` of its time.
    pub fn new(divisor: u64, max_burst: Micros) -> Self {
        Self {
            rate: None,
            divisor,
            max_burst,
            drain_time: 0,
        }
    }

    /// Counts `byte_count` bytes, or returns false if they would exceed the share.
    pub fn admit_bytes(&mut self, byte_count: usize, now: Micros) -> bool {
        let Some(rate) = self.rate else {
            return true;
        };
        let compute_duration = |byte_count: usize| byte_count as u64 * 1_000_000 / rate.max(1);
        let drain_time = self.drain_time.max(now) + self.divisor * compute_duration(byte_count);
        let is_admitted = drain_time - now
            <= self.divisor * self.max_burst.max(compute_duration(MIN_BURST_BYTES));
        if is_admitted {
            self.drain_time = drain_time;
        }
        is_admitted
    }
}

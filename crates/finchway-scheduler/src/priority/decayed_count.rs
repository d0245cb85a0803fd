//! Tor's circuit priority, for the `kist` baseline.

use super::Micros;

/// Tor's `CircuitPriorityHalflifeMsec`.
const HALF_LIFE: Micros = 30_000_000;

/// log2 of the sent bytes, each scaled by `2^(time / HALF_LIFE)`, so that it needs no decay.
#[derive(Debug, Default)]
pub(super) struct DecayedCount(f64);

impl DecayedCount {
    pub fn add_bytes(&mut self, byte_count: usize, now: Micros) {
        let half_lives = now as f64 / HALF_LIFE as f64;
        let count = (self.0 - half_lives).exp2() + byte_count as f64;
        self.0 = count.max(1.0).log2() + half_lives;
    }

    pub fn to_sort_key(&self) -> u64 {
        (self.0 * f64::from(u32::MAX)) as u64
    }
}

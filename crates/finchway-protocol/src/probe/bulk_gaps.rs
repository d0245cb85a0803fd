//! How long a bulk circuit may be silent without having failed.
//!
//! A saturated relay may serve it only once a second. So a circuit starts with that tolerance, and
//! some seconds of short gaps lower it.

use std::time::{Duration, Instant};

/// With a probe timeout, this exceeds the 250 ms between two cells of a relay's progress floor.
const MIN_TOLERATED_GAP: Duration = Duration::from_millis(105);
const MAX_TOLERATED_GAP: Duration = Duration::from_millis(1200);
/// The limit for a circuit that has once been below it. Otherwise a relay whose rate collapses would
/// raise the tolerance with its gaps. With a probe timeout and a move, the gap stays below one second.
pub(super) const DEGRADED_TOLERATED_GAP: Duration = Duration::from_millis(550);
const TOLERANCE_FACTOR: u32 = 3;

const INITIAL_MEAN_GAP: Duration = Duration::from_millis(800);
const TIME_CONSTANT: Duration = Duration::from_secs(1);

/// Relays may still treat a circuit as bulk for this long after its last bulk cell.
const BULK_MEMORY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub struct BulkGaps {
    /// Each gap is weighted by its length.
    mean_gap: Duration,
    /// Not yet in the mean: after a one-way cut, a loss probe of TCP can still deliver one late cell.
    last_gap: Duration,
    max_tolerated_gap: Duration,
    /// In either direction.
    last_bulk_at: Option<Instant>,
}

impl Default for BulkGaps {
    fn default() -> Self {
        Self {
            mean_gap: INITIAL_MEAN_GAP,
            last_gap: Duration::ZERO,
            max_tolerated_gap: MAX_TOLERATED_GAP,
            last_bulk_at: None,
        }
    }
}

impl BulkGaps {
    pub fn record_bulk(&mut self, now: Instant) {
        self.last_bulk_at = Some(now);
    }

    pub fn record_gap(&mut self, gap: Duration) {
        if !gap.is_zero() {
            let gap = std::mem::replace(&mut self.last_gap, gap);
            let weight = gap.div_duration_f32(TIME_CONSTANT).min(1.0);
            self.mean_gap = self.mean_gap.mul_f32(1.0 - weight) + gap.mul_f32(weight);
            if self.compute_tolerated_gap() < DEGRADED_TOLERATED_GAP {
                self.max_tolerated_gap = DEGRADED_TOLERATED_GAP;
            }
        }
    }

    pub fn forget_gaps(&mut self) {
        self.mean_gap = INITIAL_MEAN_GAP;
    }

    pub fn forget_bulk(&mut self) {
        self.last_bulk_at = None;
    }

    pub fn is_recent(&self, time: Instant) -> bool {
        self.last_bulk_at
            .is_some_and(|bulk_at| time - bulk_at < BULK_MEMORY)
    }

    pub fn compute_tolerated_gap(&self) -> Duration {
        (TOLERANCE_FACTOR * self.mean_gap).clamp(MIN_TOLERATED_GAP, self.max_tolerated_gap)
    }

    /// Returns from when a wait that began at `started_at` counts toward a stall.
    pub fn postpone_wait(&self, started_at: Instant, last_input_at: Instant) -> Instant {
        match self.last_bulk_at.filter(|_| self.is_recent(started_at)) {
            Some(bulk_at) => started_at
                .max(bulk_at.min(started_at).max(last_input_at) + self.compute_tolerated_gap()),
            None => started_at,
        }
    }
}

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

/// The transfers that one fault has displaced return within this time of each other.
const RETURN_LIMIT_DURATION: Duration = Duration::from_secs(4);
/// The tolerated gap for this mean, with a probe timeout, exceeds a progress floor's 250 ms by a third.
/// With the move of an upload, the gap stays below 500 ms.
const MIN_RETURN_LIMIT: Duration = Duration::from_millis(60);

/// Relays may still treat a circuit as bulk for this long after its last bulk cell.
const BULK_MEMORY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub struct BulkGaps {
    /// Each gap is weighted by its length.
    mean_gap: Duration,
    /// Not yet in the mean: after a one-way cut, a loss probe of TCP can still deliver one late cell.
    last_gap: Duration,
    max_tolerated_gap: Duration,
    /// The lowest `mean_gap` that [`Self::forget_gaps`] has discarded.
    mean_gap_before_stall: Option<Duration>,
    return_limit: Option<ReturnLimit>,
    /// In either direction.
    last_bulk_at: Option<Instant>,
}

/// Limits the mean gap after a return. While other transfers return, relays may briefly serve this
/// one only at the progress floor, which does not predict later gaps. See `journal/home-routes.md`.
#[derive(Clone, Copy)]
struct ReturnLimit {
    max_mean_gap: Duration,
    /// Decreases by each recorded gap.
    remaining_duration: Duration,
}

impl Default for BulkGaps {
    fn default() -> Self {
        Self {
            mean_gap: INITIAL_MEAN_GAP,
            last_gap: Duration::ZERO,
            max_tolerated_gap: MAX_TOLERATED_GAP,
            mean_gap_before_stall: None,
            return_limit: None,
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
            self.return_limit = self.return_limit.and_then(|mut limit| {
                limit.remaining_duration = limit.remaining_duration.checked_sub(gap)?;
                self.mean_gap = self.mean_gap.min(limit.max_mean_gap);
                Some(limit)
            });
            if self.compute_tolerated_gap() < DEGRADED_TOLERATED_GAP {
                self.limit_tolerated_gap();
            }
        }
    }

    pub(super) fn limit_tolerated_gap(&mut self) {
        self.max_tolerated_gap = DEGRADED_TOLERATED_GAP;
    }

    pub fn forget_gaps(&mut self) {
        self.mean_gap_before_stall = Some(self.get_lowest_mean_gap());
        (self.mean_gap, self.return_limit) = (INITIAL_MEAN_GAP, None);
    }

    /// Returns the gaps to expect of a transfer that returns to this circuit with `previous_gaps`.
    /// Those are inflated by the other displaced transfers and by the remainder of `INITIAL_MEAN_GAP`,
    /// so the circuit's own mean from before its stall applies if it is lower.
    pub(super) fn predict_return_gaps(&self, previous_gaps: Self) -> Self {
        let mean_gap = previous_gaps.mean_gap.min(self.get_lowest_mean_gap());
        Self {
            mean_gap,
            max_tolerated_gap: previous_gaps.max_tolerated_gap,
            return_limit: Some(ReturnLimit {
                max_mean_gap: mean_gap.max(MIN_RETURN_LIMIT),
                remaining_duration: RETURN_LIMIT_DURATION,
            }),
            ..Self::default()
        }
    }

    fn get_lowest_mean_gap(&self) -> Duration {
        (self.mean_gap_before_stall).map_or(self.mean_gap, |mean_gap| mean_gap.min(self.mean_gap))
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

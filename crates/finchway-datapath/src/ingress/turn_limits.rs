//! How far one turn may open a server's window.

use std::time::Duration;

use super::{
    initial_window::{BURST_WINDOW_BYTES, MAX_WINDOW_BYTES},
    receive_buffer::SEGMENT_BYTES,
};

/// A step occupies the downlink for this many seconds, but has at least this many segments. Each
/// costs a window update and up to six system calls.
const STEP_DURATION: f64 = 0.001;
const MIN_STEP_SEGMENTS: f64 = 3.0;

/// A server sends an opened window at once. Under contention that may take this many seconds.
const MAX_GRANT_DURATION: f64 = 0.006;

/// The factor by which a window that limits its stream grows in each round trip. Under contention,
/// bursts are worth their queue only for a short transfer. An idle downlink keeps the window ahead of
/// the server's slow start.
const LONG_TRANSFER_GAIN: f64 = 1.5;
const SHORT_TRANSFER_GAIN: f64 = 3.0;
const IDLE_GAIN: f64 = 4.0;

/// The scheduler's weight from which a transfer counts as short.
const MIN_SHORT_WEIGHT: f64 = 8.0;

/// Added to a server's RTT, in seconds: two ticks, and the queue that the estimate tolerates.
const ROUND_TRIP_SLACK: f64 = 0.004;

/// Until the downlink is measured, windows may be this far ahead of the limit, which grows with their use.
const UNMEASURED_GAIN: f64 = 3.0;

/// What one turn of a stream may do.
#[derive(Clone, Copy, Debug)]
pub(crate) struct TurnLimits {
    /// The bytes to read from a stream that has a backlog, and the window of a slow one.
    pub(super) step_bytes: usize,
    /// The window of a starved stream opens by this multiple of the bytes read.
    pub(super) gain: f64,
    pub(super) max_grant_bytes: usize,
    pub(super) max_window_bytes: usize,
    /// Whether a backlog shrinks the window. That of a short transfer drains before long, if a
    /// measured rate has bounded its window.
    pub(super) may_shrink: bool,
}

/// The state of the downlink and of a stream at the start of its turn.
pub(super) struct Conditions {
    pub rate: f64,
    pub is_measured: bool,
    pub is_contended: bool,
    pub is_bulk: bool,
    /// The time for which the stream has waited for this turn.
    pub wait: Duration,
    pub quantum: usize,
    /// The scheduler's weight, which is 1 for a long transfer.
    pub weight: f32,
    /// The bytes since the latest request.
    pub answer_bytes: usize,
}

impl Conditions {
    pub fn compute_limits(&self, window_bytes: usize, min_rtt: Duration) -> TurnLimits {
        // With many streams, smaller steps let each move within the scheduler's progress floor.
        let round_bytes = (2 * self.quantum).next_multiple_of(SEGMENT_BYTES);
        let step_bytes = compute_step_bytes(self.rate).min(round_bytes);
        let is_long = f64::from(self.weight) < MIN_SHORT_WEIGHT;
        let round_trip = min_rtt.as_secs_f64() + ROUND_TRIP_SLACK;
        let (gain, max_grant_bytes) = if self.is_bulk && self.is_contended {
            let gain = if is_long {
                LONG_TRANSFER_GAIN
            } else {
                SHORT_TRANSFER_GAIN
            };
            // A window whose turns wait for much of a round trip is large enough.
            let waited_thirds = 3.0 * self.wait.as_secs_f64() / (round_trip + ROUND_TRIP_SLACK);
            let max_grant_bytes = (self.rate * MAX_GRANT_DURATION) as usize;
            (
                gain / (1.0 + waited_thirds),
                max_grant_bytes.max(2 * step_bytes),
            )
        } else if self.is_contended || (!self.is_bulk && window_bytes < BURST_WINDOW_BYTES) {
            (1.0, MAX_WINDOW_BYTES)
        } else {
            (IDLE_GAIN, MAX_WINDOW_BYTES)
        };
        let allowed_bytes = if self.answer_bytes < BURST_WINDOW_BYTES {
            window_bytes.max(BURST_WINDOW_BYTES)
        } else if self.is_contended {
            2 * step_bytes
        } else {
            window_bytes
        };
        let max_rate = self.rate
            * if self.is_measured {
                1.0
            } else {
                UNMEASURED_GAIN
            };
        TurnLimits {
            step_bytes,
            gain,
            max_grant_bytes,
            may_shrink: is_long || !self.is_measured,
            max_window_bytes: allowed_bytes.max((max_rate * round_trip) as usize),
        }
    }
}

pub(super) fn compute_step_bytes(rate: f64) -> usize {
    (rate * STEP_DURATION / SEGMENT_BYTES as f64).max(MIN_STEP_SEGMENTS) as usize * SEGMENT_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_transfer_keeps_its_window_only_on_a_measured_downlink() {
        for is_measured in [false, true] {
            let conditions = Conditions {
                rate: 2.5e6,
                is_measured,
                is_contended: true,
                is_bulk: true,
                wait: Duration::ZERO,
                quantum: 8192,
                weight: 100.0,
                answer_bytes: 1 << 20,
            };
            let limits = conditions.compute_limits(1 << 20, Duration::from_millis(10));
            assert_eq!(limits.may_shrink, !is_measured);
        }
    }
}

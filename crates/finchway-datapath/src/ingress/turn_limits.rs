//! How far one turn may open a server's window. The server sends all of it at once.

use super::{
    initial_window::{BURST_WINDOW_BYTES, ORDINARY_WINDOW_BYTES, SMALL_WINDOW_BYTES},
    receive_buffer::SEGMENT_BYTES,
};

/// The seconds of the downlink that one turn opens at least. Each turn costs the uplink one or two ACKs.
const STEP_DURATION: f64 = 0.001;

/// The most: under load, for a short transfer under load, and without load.
const LOADED_BURST_DURATION: f64 = 0.0035;
const SHORT_BURST_DURATION: f64 = 0.005;
const IDLE_BURST_DURATION: f64 = 0.02;

/// The scheduler's weight from which a transfer counts as short.
const MIN_SHORT_WEIGHT: f32 = 64.0;

#[derive(Clone, Copy, Debug)]
pub(super) struct TurnLimits {
    /// The rate at which a stream may receive.
    pub rate: f64,
    pub is_loaded: bool,
    /// What a turn waits for, and the least window of a transfer.
    pub step_bytes: usize,
    /// The most that a turn opens, unless the line proves faster than `rate`.
    pub burst_bytes: usize,
    /// The most on any line, so that each of many streams moves within the scheduler's progress floor.
    pub round_bytes: usize,
    /// Keeps the open window close to the stream's recent flights. Servers that pace themselves would
    /// otherwise accumulate windows, and use them together.
    pub follows_use: bool,
}

impl TurnLimits {
    pub fn new(rate: f64, is_loaded: bool) -> Self {
        let to_bytes = |duration: f64| (rate * duration) as usize;
        let step_bytes = if to_bytes(SHORT_BURST_DURATION) < SMALL_WINDOW_BYTES {
            2 * SEGMENT_BYTES
        } else {
            let window_count = (to_bytes(STEP_DURATION) / SMALL_WINDOW_BYTES).max(1);
            (window_count * SMALL_WINDOW_BYTES).min(ORDINARY_WINDOW_BYTES)
        };
        let burst_duration = if is_loaded {
            LOADED_BURST_DURATION
        } else {
            IDLE_BURST_DURATION
        };
        Self {
            rate,
            is_loaded,
            step_bytes,
            burst_bytes: to_bytes(burst_duration).max(step_bytes + SEGMENT_BYTES),
            round_bytes: usize::MAX,
            follows_use: false,
        }
    }

    /// Returns the limits of a turn that the scheduler has selected, and that reads `read_bytes`.
    pub fn adapt_to_transfer(self, quantum: usize, weight: f32, read_bytes: usize) -> Self {
        let is_short = weight >= MIN_SHORT_WEIGHT;
        // A burst preserves a window of which much has arrived during a wait.
        let burst_bytes = ((SHORT_BURST_DURATION * self.rate) as usize)
            .max(2 * self.step_bytes)
            .min(if is_short { usize::MAX } else { read_bytes });
        let round_bytes = quantum
            .max(SMALL_WINDOW_BYTES.min(2 * quantum))
            .next_multiple_of(SEGMENT_BYTES);
        Self {
            step_bytes: self.step_bytes.min(round_bytes),
            round_bytes: if is_short { usize::MAX } else { round_bytes },
            burst_bytes: self.burst_bytes.max(burst_bytes),
            follows_use: self.is_loaded && !is_short,
            ..self
        }
    }

    /// Without load, even a low-rate window grows ahead of the server's next flight, as with plain TCP.
    pub fn adapt_to_low_rate(self) -> Self {
        Self {
            rate: if self.is_loaded { 0.0 } else { self.rate },
            step_bytes: self.step_bytes.min(BURST_WINDOW_BYTES),
            ..self
        }
    }
}

//! The window that a request opens for its answer.
//!
//! A server that closes with unread input discards what its window has not admitted. But an open
//! window cannot be withdrawn, so a request widens one only to its stream's share of the downlink.

use std::time::{Duration, Instant};

use finchway_scheduler::{DecayingMaximum, RateMeter};

use super::{
    initial_window::{BURST_WINDOW_BYTES, ORDINARY_WINDOW_BYTES, SMALL_WINDOW_BYTES},
    receive_buffer::SEGMENT_BYTES,
};

/// The shares of all streams pass the downlink in this many seconds.
const TOTAL_DURATION: f64 = 0.5;

/// A window that exceeds a server's first flight passes a known downlink in this many seconds.
const MAX_WINDOW_DURATION: f64 = 0.015;

/// The windows that streams keep after they have woken together pass in this many seconds.
const SURGE_DURATION: f64 = 0.3;

/// Requests within about this time belong to one surge.
const SURGE_TIME_CONSTANT: Duration = Duration::from_millis(250);

/// What the default receive buffer of Linux takes from a near server without a read.
pub(super) const NEAR_WINDOW_BYTES: usize = 2 * ORDINARY_WINDOW_BYTES;

#[derive(Debug)]
pub(super) struct AnswerWindows {
    /// The paced streams of this worker, and of the others.
    pub stream_count: usize,
    pub other_stream_count: usize,
    /// The downlink has been neither measured nor loaded.
    pub is_rate_guessed: bool,
    /// The rate at which whole bursts of near servers arrive. They need not be behind the downlink.
    near_rate: f64,
    /// Counts the requests of new and idle streams.
    wake_ups: RateMeter,
    /// The peak of that count, which outlasts the held requests.
    surge_size: DecayingMaximum,
}

impl AnswerWindows {
    pub fn new(now: Instant) -> Self {
        Self {
            stream_count: 0,
            other_stream_count: 0,
            is_rate_guessed: true,
            near_rate: 0.0,
            wake_ups: RateMeter::new(SURGE_TIME_CONSTANT, now),
            surge_size: DecayingMaximum::new(Duration::from_secs(2), now),
        }
    }

    pub fn record_wake_up(&mut self, now: Instant) {
        self.wake_ups.record_amount(1.0, now);
        self.surge_size
            .record_sample(self.wake_ups.get_sum(now), now);
    }

    /// Returns the largest window for a stream that has just woken.
    /// The window that its answer leaves stays open until the same streams wake again.
    pub fn compute_surge_limit(&self, rate: f64, now: Instant) -> usize {
        let stream_count = self.surge_size.get_maximum(now);
        ((rate * SURGE_DURATION / stream_count) as usize).max(SMALL_WINDOW_BYTES)
    }

    /// Takes the `byte_count` bytes that a near server has sent in the first `duration` of an answer.
    pub fn record_near_burst(&mut self, byte_count: usize, duration: Duration, is_complete: bool) {
        let rate = byte_count as f64 / duration.as_secs_f64();
        // A shaper lets the start of a burst pass at once.
        self.near_rate = if is_complete {
            self.near_rate.max(rate)
        } else {
            self.near_rate / 2.0
        };
    }

    /// Returns the window for a server on a downlink of `rate`.
    pub fn compute_size(&self, rate: f64, is_near: bool) -> usize {
        let rate = rate.max(f64::from(is_near) * self.near_rate);
        let plain_bytes = if is_near {
            NEAR_WINDOW_BYTES
        } else {
            ORDINARY_WINDOW_BYTES
        };
        let max_bytes = if self.is_rate_guessed {
            plain_bytes
        } else {
            ((rate * MAX_WINDOW_DURATION) as usize).clamp(BURST_WINDOW_BYTES, plain_bytes)
        };
        let stream_count = self.stream_count + self.other_stream_count;
        let size = max_bytes.min((rate * TOTAL_DURATION / stream_count as f64) as usize);
        size - size % SEGMENT_BYTES
    }
}

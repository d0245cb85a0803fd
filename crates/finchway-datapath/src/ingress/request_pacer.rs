//! Spaces the requests of new and idle streams, whose windows are open already.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use finchway_scheduler::TokenBucket;

use super::{initial_window::BURST_WINDOW_BYTES, to_wire_bytes, turn_pacer::BUCKET_DEPTH};
use crate::table::StreamKey;

/// A request is held no longer, so that its answer can begin within a second.
const MAX_DELAY: Duration = Duration::from_millis(700);

/// Leaves some of the downlink to the streams that have started.
const RATE_FRACTION: f64 = 0.9;

/// Answers may queue in the downlink for this many seconds: 40 ms while it is idle, so that the
/// first requests of a page pass at once, and 10 ms otherwise.
const IDLE_DEPTH: f64 = 0.04;
const CONTENDED_DEPTH: f64 = 0.01;
const MAX_DEPTH_BYTES: f64 = 40_000.0;

/// Fewer requests, or those of a shorter time in seconds, coincide by chance.
const MIN_BACKLOG_COUNT: usize = 4;
const MIN_BACKLOG_DURATION: f64 = 0.02;

/// Bounds the queue, to eight round trips, if downloads suddenly follow small answers.
const MIN_WINDOW_FRACTION: f64 = 0.125;

/// Spacing follows a rate and never an answer, so a server that does not answer holds nothing.
pub(super) struct RequestPacer {
    /// Oldest first.
    requests: VecDeque<(Instant, StreamKey)>,
    bucket: TokenBucket,
    /// The fraction of their windows that recent answers have used.
    mean_fraction: f64,
}

impl RequestPacer {
    pub fn new(rate: f64, now: Instant) -> Self {
        Self {
            requests: VecDeque::new(),
            bucket: TokenBucket::new(rate, 0.0, now),
            mean_fraction: 1.0,
        }
    }

    pub fn set_rate(&mut self, rate: f64, is_contended: bool, now: Instant) {
        let depth = (rate
            * if is_contended {
                CONTENDED_DEPTH
            } else {
                IDLE_DEPTH
            })
        .min(MAX_DEPTH_BYTES)
            + rate * BUCKET_DEPTH.as_secs_f64();
        self.bucket.set_rate(RATE_FRACTION * rate, depth, now);
    }

    pub fn has_backlog(&self) -> bool {
        let byte_count = (MIN_BACKLOG_DURATION * self.bucket.get_rate()) as usize;
        self.requests.len() >= MIN_BACKLOG_COUNT.max(byte_count / BURST_WINDOW_BYTES)
    }

    pub fn push_request(&mut self, key: StreamKey, now: Instant) {
        self.requests.push_back((now, key));
    }

    /// Returns a stream whose request is due. The newest goes first, so that a burst of requests
    /// does not delay later ones.
    pub fn pop_request(&mut self, earliest_time: Instant, now: Instant) -> Option<StreamKey> {
        let request = if earliest_time <= now && self.bucket.get_tokens(now) >= 0.0 {
            self.requests.pop_back()
        } else {
            (self.requests).pop_front_if(|(held_at, _)| now - *held_at >= MAX_DELAY)
        };
        Some(request?.1)
    }

    /// Charges the likely answer to a request. Returns its size, or 0 if the request was overdue.
    pub fn charge_answer(&mut self, window_bytes: usize, now: Instant) -> usize {
        if self.bucket.get_tokens(now) < 0.0 {
            return 0;
        }
        let fraction = (2.0 * self.mean_fraction).clamp(MIN_WINDOW_FRACTION, 1.0);
        let byte_count = (fraction * window_bytes as f64) as usize;
        self.bucket.charge_tokens(to_wire_bytes(byte_count), now);
        byte_count
    }

    pub fn record_answer(&mut self, answer_bytes: usize, window_bytes: usize) {
        let fraction = (answer_bytes as f64 / window_bytes as f64).min(1.0);
        self.mean_fraction += (fraction - self.mean_fraction) / 8.0;
    }

    pub fn get_next_timeout(&self, earliest_time: Instant, now: Instant) -> Option<Instant> {
        let (held_at, _) = self.requests.front()?;
        Some(
            self.bucket
                .compute_ready_time(0.0, now)
                .max(earliest_time)
                .min(*held_at + MAX_DELAY),
        )
    }
}

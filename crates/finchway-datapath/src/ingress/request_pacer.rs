//! Spaces the requests of new and idle streams, whose windows are open already.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use finchway_scheduler::TokenBucket;

use super::{to_wire_bytes, turn_pacer::BUCKET_DEPTH};
use crate::table::StreamKey;

/// A request is held no longer, so that its answer can begin within a second.
const MAX_DELAY: Duration = Duration::from_millis(700);

/// Spacing follows a rate and never an answer, so a server that does not answer holds nothing.
pub(super) struct RequestPacer {
    /// Oldest first.
    requests: VecDeque<(Instant, StreamKey)>,
    bucket: TokenBucket,
}

impl RequestPacer {
    pub fn new(rate: f64, now: Instant) -> Self {
        Self {
            requests: VecDeque::new(),
            bucket: TokenBucket::new(rate, 0.0, now),
        }
    }

    pub fn set_rate(&mut self, rate: f64, is_contended: bool, now: Instant) {
        let depth = (rate * if is_contended { 0.01 } else { 0.04 })
            .min(tunable!("REQUEST_BYTES", 40000.0))
            + rate * BUCKET_DEPTH.as_secs_f64();
        self.bucket
            .set_rate(tunable!("REQUEST_SHARE", 0.9) * rate, depth, now);
    }

    pub fn has_backlog(&self) -> bool {
        self.requests.len() >= tunable!("SURGE", 4.0) as usize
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

    /// Charges the answer to a request, unless the request was overdue.
    pub fn charge_answer(&mut self, byte_count: usize, now: Instant) {
        if self.bucket.get_tokens(now) >= 0.0 {
            self.bucket.charge_tokens(to_wire_bytes(byte_count), now);
        }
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

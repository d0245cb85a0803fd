//! Holds the requests of new and idle streams, whose windows are open already. All workers share one queue.
//!
//! The requests are a *surge* if they wait for long, and if the first answers have shown that they are downloads.
//! Each keeps its window, because a server that closes with unread input loses what that does not admit.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use super::{
    answer_history::AnswerHistory,
    downlink::REPORT_INTERVAL,
    receive_buffer::{FIRST_FLIGHT_BYTES, MAX_FIRST_ANSWER_BYTES, MIN_WINDOW_BYTES},
    to_wire_bytes,
};
use crate::table::StreamKey;

/// A request that has been held for this long is overdue: its answer must begin within a second.
const MAX_DELAY: Duration = Duration::from_millis(700);

/// The first flights of this many requests fit the default window of one.
const MAX_SIMULTANEOUS_COUNT: usize = 4;

/// A download whose request left this long before the oldest held one belongs to the same burst.
const MAX_BURST_GAP: Duration = Duration::from_millis(100);

/// The fraction of the rate for the least turns of a surge's own transfers. Their cells' receipts take as much
/// again. The last of 250 answers at 10 Mbit/s began after 5 s with 0, and after 11 s with 0.25.
const SURGE_TURN_FRACTION: f64 = 0.15;

/// A connection's first requests are held even without a pause, since a handshake or a greeting says nothing
/// about the next answer. With TLS 1.2, the third is the application's first.
pub(super) const EARLY_REQUEST_COUNT: usize = 3;

#[derive(Debug)]
pub(super) struct HeldRequest {
    /// The worker that has the stream `key`.
    pub worker: usize,
    pub key: StreamKey,
    pub held_at: Instant,
    /// Selects one of [`RequestQueue::answers`].
    pub history_index: usize,
}

/// Spacing follows a rate and never an answer, so a server that does not answer holds nothing.
#[derive(Debug)]
pub(super) struct RequestQueue {
    /// Oldest first.
    requests: VecDeque<HeldRequest>,
    /// The first is for requests after a pause, and each other for one of a connection's early requests.
    pub answers: [AnswerHistory; 1 + EARLY_REQUEST_COUNT],
    /// The latest request that has left was an overdue one.
    has_released_overdue: bool,
    next_turn_at: Instant,
}

impl RequestQueue {
    pub fn new(now: Instant) -> Self {
        Self {
            requests: VecDeque::new(),
            answers: std::array::from_fn(|_| AnswerHistory::new(now)),
            has_released_overdue: false,
            next_turn_at: now,
        }
    }

    /// Returns whether a request has waited for longer than a turn takes, or will on a downlink of `rate`.
    pub fn has_backlog(&self, rate: f64, now: Instant) -> bool {
        let flight_count = (rate * REPORT_INTERVAL.as_secs_f64()) as usize / FIRST_FLIGHT_BYTES;
        self.get_longest_wait(now) >= REPORT_INTERVAL
            || self.requests.len() > MAX_SIMULTANEOUS_COUNT.max(flight_count)
    }

    /// Returns when one of the surge's own transfers may queue for its next turn on a downlink of `rate`.
    pub fn reserve_turn(&mut self, rate: f64, now: Instant) -> Instant {
        let turn_at = self.next_turn_at.max(now);
        let seconds = to_wire_bytes(MIN_WINDOW_BYTES) / (SURGE_TURN_FRACTION * rate);
        self.next_turn_at = turn_at + Duration::from_secs_f64(seconds);
        turn_at
    }

    pub fn push_request(&mut self, request: HeldRequest) {
        self.requests.push_back(request);
    }

    /// Returns the stream of the next request of `worker`.
    ///
    /// The newest goes first, so that a burst of requests does not delay later ones. Overdue ones get
    /// every second release.
    pub fn pop_request(&mut self, worker: usize, now: Instant) -> Option<StreamKey> {
        let is_own = |request: &HeldRequest| request.worker == worker;
        let oldest_index = self.requests.iter().position(is_own)?;
        self.has_released_overdue =
            now - self.requests[oldest_index].held_at >= MAX_DELAY && !self.has_released_overdue;
        let index = if self.has_released_overdue {
            oldest_index
        } else {
            self.requests.iter().rposition(is_own)?
        };
        Some(self.requests.remove(index)?.key)
    }

    /// See [`AnswerHistory::predict_fraction`]. Without a `history_index`, this is for the newest request.
    pub fn predict_fraction(&self, history_index: Option<usize>, now: Instant) -> f64 {
        let index = history_index.or(self.requests.back().map(|request| request.history_index));
        let held_count = self.requests.len().saturating_sub(1);
        self.answers[index.unwrap_or(0)].predict_fraction(held_count, now)
    }

    /// Returns whether the answers to the held requests are likely to exceed a first flight, and would then take
    /// over half of [`MAX_DELAY`] of a downlink of `rate`.
    pub fn is_surge(&self, rate: f64, now: Instant) -> bool {
        let wait = self.get_longest_wait(now);
        let wire_bytes = to_wire_bytes(self.requests.len() * MAX_FIRST_ANSWER_BYTES);
        wait.as_secs_f64() + wire_bytes / rate > MAX_DELAY.as_secs_f64() / 2.0
            && (self.answers.iter())
                .any(|answers| answers.has_downloads(now - wait, MAX_BURST_GAP, now))
    }

    fn get_longest_wait(&self, now: Instant) -> Duration {
        (self.requests.front()).map_or(Duration::ZERO, |request| now - request.held_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::table::{StreamKind, Table};

    #[test]
    fn workers_share_a_backlog_and_pop_only_their_own_requests() {
        let now = Instant::now();
        let (mut queue, mut streams) = (RequestQueue::new(now), Table::<StreamKind, ()>::new());
        let keys = [0, 1, 2, 0, 1, 2].map(|worker| {
            let key = streams.insert(());
            queue.push_request(HeldRequest {
                worker,
                key,
                held_at: now,
                history_index: 0,
            });
            key
        });
        assert!(queue.has_backlog(1e6, now));
        // One iteration of a worker at 1 Gbit/s reads this many.
        assert!(!queue.has_backlog(125e6, now));
        let popped_keys = [(); 3].map(|()| queue.pop_request(1, now));
        assert_eq!(popped_keys, [Some(keys[4]), Some(keys[1]), None]);
    }
}

//! Holds the requests of new and idle streams, whose windows are open already. All workers share one queue.
//!
//! The requests are a *surge* if their answers cannot each have a first flight and still begin within a
//! second, and if the first answers have shown that they are downloads. Over plain TCP, those would overflow
//! the downlink. Only then does an exit with the privilege withdraw windows. Otherwise the requests wait.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use finchway_scheduler::RateMeter;

use super::{
    answer_history::{AnswerHistory, HISTORY_TIME_CONSTANT},
    downlink::REPORT_INTERVAL,
    receive_buffer::{FIRST_FLIGHT_BYTES, MAX_FIRST_ANSWER_BYTES},
    to_wire_bytes,
};
use crate::table::StreamKey;

/// A request that has been held for this long is overdue: its answer must begin within a second.
/// A new exit can then give 45 simultaneous requests a first flight each.
const MAX_DELAY: Duration = Duration::from_millis(700);

/// If all streams wake at once, each brings at least a request, a segment, ACKs and a receipt. Those
/// must pass the downlink in the time that the circuits leave of a second. Larger windows get the rest.
const MIN_WAKE_UP_BYTES: f64 = 3000.0;
const WAKE_UP_DURATION: Duration = Duration::from_millis(850);

/// Recent requests are never a surge while their answers take this fraction of the downlink.
const MAX_ORDINARY_FRACTION: f64 = 0.5;

/// The first flights of this many requests fit the default window of one.
const MAX_SIMULTANEOUS_COUNT: usize = 4;

/// A download whose request left this long before the oldest held one belongs to the same burst.
const MAX_BURST_GAP: Duration = Duration::from_millis(100);

/// How often a stream with deferred turns checks the held requests, which other workers release too.
pub(super) const DEFERRAL_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// A transfer's first turn brings about half of this, so resumptions leave half of the rate to other turns.
const RESUMPTION_BYTES: f64 = 9000.0;

#[derive(Debug)]
pub(super) struct HeldRequest {
    /// The worker that has the stream `key`.
    pub worker: usize,
    pub key: StreamKey,
    pub held_at: Instant,
    /// Otherwise the request leaves only once the downlink has room for its answer.
    pub can_withdraw_window: bool,
}

/// Spacing follows a rate and never an answer, so a server that does not answer holds nothing.
#[derive(Debug)]
pub(super) struct RequestQueue {
    /// Oldest first.
    requests: VecDeque<HeldRequest>,
    /// The number of `requests` with `can_withdraw_window`.
    withdrawable_count: usize,
    /// The streams that could make a request.
    pub stream_count: usize,
    pub answers: AnswerHistory,
    recent_requests: RateMeter,
    /// When the latest request left, and whether it was an overdue one.
    latest_release: (Instant, bool),
    surge_started_at: Option<Instant>,
    next_resumption_at: Instant,
}

impl RequestQueue {
    pub fn new(now: Instant) -> Self {
        Self {
            requests: VecDeque::new(),
            withdrawable_count: 0,
            stream_count: 0,
            answers: AnswerHistory::new(now),
            recent_requests: RateMeter::new(HISTORY_TIME_CONSTANT, now),
            latest_release: (now, false),
            surge_started_at: None,
            next_resumption_at: now,
        }
    }

    /// Returns whether a request has waited for longer than a turn takes, or will on a downlink of `rate`.
    pub fn has_backlog(&self, rate: f64, now: Instant) -> bool {
        let flight_count = (rate * REPORT_INTERVAL.as_secs_f64()) as usize / FIRST_FLIGHT_BYTES;
        self.get_longest_wait(now) >= REPORT_INTERVAL
            || self.requests.len() > MAX_SIMULTANEOUS_COUNT.max(flight_count)
    }

    /// Returns whether a request is overdue, or will be if each one that keeps its window brings a first flight
    /// over a downlink of `measured_rate`.
    pub fn expects_overdue_request(&self, measured_rate: Option<f64>, now: Instant) -> bool {
        let byte_count = (self.requests.len() - self.withdrawable_count) * FIRST_FLIGHT_BYTES;
        self.get_longest_wait(now) >= MAX_DELAY
            || measured_rate.is_some_and(|rate| byte_count as f64 > rate * MAX_DELAY.as_secs_f64())
    }

    /// Returns whether a transfer that has had no turn since `deferred_at` may resume: the requests that were
    /// held then have left. While other turns wait, resumptions are spaced for a downlink of `rate`.
    pub fn admit_resumption(
        &mut self,
        deferred_at: Instant,
        rate: f64,
        has_waiting_turns: bool,
        now: Instant,
    ) -> bool {
        if (self.requests.front()).is_some_and(|request| request.held_at <= deferred_at) {
            return false;
        }
        if has_waiting_turns {
            if self.next_resumption_at > now + DEFERRAL_CHECK_INTERVAL {
                return false;
            }
            self.next_resumption_at =
                self.next_resumption_at.max(now) + Duration::from_secs_f64(RESUMPTION_BYTES / rate);
        }
        true
    }

    pub fn push_request(&mut self, request: HeldRequest) {
        self.recent_requests.record_amount(1.0, request.held_at);
        self.withdrawable_count += usize::from(request.can_withdraw_window);
        self.requests.push_back(request);
    }

    /// Returns when the next request of `worker` is due, given that a downlink of `rate` has room from `ready_at` on.
    pub fn get_next_timeout(
        &self,
        worker: usize,
        ready_at: Instant,
        rate: f64,
        now: Instant,
    ) -> Option<Instant> {
        let oldest = self.requests.front()?;
        if self.withdrawable_count == 0
            || !self.has_downloads(now)
            || self.compute_window_share(rate, now) >= FIRST_FLIGHT_BYTES
            || !(self.requests.iter())
                .any(|request| request.worker == worker && request.can_withdraw_window)
        {
            return Some(ready_at);
        }
        // A surge must end in time even if it has lowered the estimate of the rate.
        let deadline = self.get_surge_start(now).unwrap_or(oldest.held_at) + MAX_DELAY;
        let started_at = self.latest_release.0.max(oldest.held_at);
        let interval = (deadline - started_at) / (self.withdrawable_count + 1) as u32;
        Some(ready_at.min(started_at + interval))
    }

    /// Returns the stream of the request of `worker` that is due. Without `has_room` for its answer, that is
    /// one whose window can be withdrawn.
    ///
    /// The newest goes first, so that a burst of requests does not delay later ones. Overdue ones get
    /// every second release.
    pub fn pop_request(
        &mut self,
        worker: usize,
        has_room: bool,
        now: Instant,
    ) -> Option<StreamKey> {
        let is_due = |request: &HeldRequest| {
            request.worker == worker && (has_room || request.can_withdraw_window)
        };
        let oldest_index = self.requests.iter().position(is_due)?;
        let takes_oldest =
            now - self.requests[oldest_index].held_at >= MAX_DELAY && !self.latest_release.1;
        self.latest_release = (now, takes_oldest);
        let index = if takes_oldest {
            oldest_index
        } else {
            self.requests.iter().rposition(is_due)?
        };
        let request = self.requests.remove(index)?;
        self.withdrawable_count -= usize::from(request.can_withdraw_window);
        Some(request.key)
    }

    /// Returns the window that a popped request and each held one can have, if their answers are to pass
    /// a downlink of `rate` in time.
    pub fn compute_window_share(&self, rate: f64, now: Instant) -> usize {
        let payload_rate = rate * FIRST_FLIGHT_BYTES as f64 / to_wire_bytes(FIRST_FLIGHT_BYTES);
        // Once a surge has begun, it leaves time for the turns of running transfers.
        let max_duration = MAX_DELAY / (1 + u32::from(self.get_surge_start(now).is_some()));
        let duration = (self.compute_spare_duration(rate).min(max_duration))
            .saturating_sub(self.get_longest_wait(now));
        let held_count = (self.requests.len() + 1) as f64;
        let held_share = payload_rate * duration.as_secs_f64() / held_count;
        let ordinary_bytes =
            (MAX_ORDINARY_FRACTION * payload_rate * HISTORY_TIME_CONSTANT.as_secs_f64())
                .max(2.0 * FIRST_FLIGHT_BYTES as f64);
        let ordinary_share = ordinary_bytes / self.recent_requests.get_sum(now).max(held_count);
        // Only known answers count as larger than a first flight, so that no guess cuts a reply.
        let flight_fraction = FIRST_FLIGHT_BYTES as f64 / MAX_FIRST_ANSWER_BYTES as f64;
        let flights_per_answer = self.predict_fraction(flight_fraction, now) / flight_fraction;
        (held_share.max(ordinary_share) / flights_per_answer) as usize
    }

    /// See [`AnswerHistory::predict_fraction`].
    pub fn predict_fraction(&self, unknown_fraction: f64, now: Instant) -> f64 {
        let held_count = self.requests.len().saturating_sub(1);
        (self.answers).predict_fraction(unknown_fraction, held_count, now)
    }

    /// Returns whether the answers to the held requests are likely to exceed a first flight. A shorter
    /// reply must have its whole window, because its server may close with unread input.
    pub fn has_downloads(&self, now: Instant) -> bool {
        self.get_surge_start(now).is_some()
            || (self.answers).has_downloads(now - self.get_longest_wait(now), MAX_BURST_GAP, now)
    }

    /// Takes the loss of the privilege. The held requests then keep their windows, and so need room for them.
    pub fn cancel_withdrawals(&mut self) {
        if std::mem::take(&mut self.withdrawable_count) > 0 {
            (self.requests.iter_mut()).for_each(|request| request.can_withdraw_window = false);
        }
    }

    /// Takes a popped request that gets less than a first flight.
    pub fn record_surge(&mut self, now: Instant) {
        if self.get_surge_start(now).is_none() {
            self.surge_started_at = Some(now - self.get_longest_wait(now));
        }
    }

    /// The later requests of a surge have waited since then too, on their way to the exit.
    fn get_surge_start(&self, now: Instant) -> Option<Instant> {
        (self.surge_started_at).filter(|&time| now - time < WAKE_UP_DURATION)
    }

    /// Returns for how long requests may wait for the first flights of others on a downlink of `rate`.
    fn compute_spare_duration(&self, rate: f64) -> Duration {
        let seconds = self.stream_count as f64 * MIN_WAKE_UP_BYTES / rate.max(1.0);
        (WAKE_UP_DURATION.saturating_sub(Duration::from_secs_f64(seconds))).min(MAX_DELAY)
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
                can_withdraw_window: false,
            });
            key
        });
        assert!(queue.has_backlog(1e6, now));
        // One iteration of a worker at 1 Gbit/s reads this many.
        assert!(!queue.has_backlog(125e6, now));
        let popped_keys = [(); 3].map(|()| queue.pop_request(1, true, now));
        assert_eq!(popped_keys, [Some(keys[4]), Some(keys[1]), None]);
    }
}

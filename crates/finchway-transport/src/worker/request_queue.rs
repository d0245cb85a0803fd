//! Streams whose first bytes for a destination wait for the downlink. See `journal/downlinks.md`.
//!
//! A server answers with a whole initial window, which nothing can withhold later. So only a few
//! first requests are unanswered at a time. Each answer crosses the downlink behind the earlier
//! ones, which spaces the requests at that link's rate even before it is known.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use finchway_scheduler::Invitation;

use super::{Worker, write_path::TIMER_RESOLUTION};
use crate::{receive_buffer::INITIAL_WINDOW_BYTES, table::Key};

/// The unanswered requests beyond those whose answers the path to the server holds.
const BURST_COUNT: f64 = 4.0;

/// Slow servers must not limit the rate of new streams, so the burst doubles with each such wait.
const DOUBLING_WAIT: Duration = Duration::from_millis(250);

/// A request that is unanswered this long after a round trip waits for its server. A request also
/// ignores the downlink budget this long after the previous one, so the budget cannot stall the queue.
const TIMEOUT: Duration = Duration::from_millis(100);

pub(super) struct RequestQueue {
    /// Streams, with the time at which they were queued.
    waiting: VecDeque<(Instant, Key)>,
    /// Streams, with the time until which they count.
    unanswered: Vec<(Instant, Key)>,
    released_at: Instant,
}

impl RequestQueue {
    pub fn new(now: Instant) -> Self {
        Self {
            waiting: VecDeque::new(),
            unanswered: Vec::new(),
            released_at: now,
        }
    }

    pub fn push_stream(&mut self, stream: Key, now: Instant) {
        self.waiting.push_back((now, stream));
    }

    /// Returns when [`Worker::serve_request_queue`] must next be called.
    pub fn get_retry_time(&self, now: Instant) -> Option<Instant> {
        (!self.waiting.is_empty()).then(|| now + TIMER_RESOLUTION)
    }

    /// Removes the first stream if it may send its request to a server `round_trip` away. `rate` is
    /// in bytes per second.
    fn pop_stream(
        &mut self,
        round_trip: Duration,
        rate: u64,
        has_budget: bool,
        now: Instant,
    ) -> Option<Key> {
        let path_count = rate as f64 * round_trip.as_secs_f64() / INITIAL_WINDOW_BYTES as f64;
        let (_, stream) = self.waiting.pop_front_if(|(queued_at, _)| {
            let burst_count =
                BURST_COUNT * (now - *queued_at).div_duration_f64(DOUBLING_WAIT).exp2();
            self.unanswered.len() < (burst_count + path_count) as usize
                && (has_budget || now - self.released_at >= TIMEOUT)
        })?;
        self.unanswered.push((now + round_trip + TIMEOUT, stream));
        self.released_at = now;
        Some(stream)
    }
}

impl Worker {
    pub(super) fn serve_request_queue(&mut self) {
        if self.request_queue.waiting.is_empty() {
            return;
        }
        let now = self.now;
        self.request_queue.unanswered.retain(|&(timeout_at, key)| {
            let connection = self
                .streams
                .get(key)
                .and_then(|stream| stream.connection.as_ref());
            now < timeout_at
                && connection
                    .is_some_and(|connection| !connection.receive_buffer.has_received_data())
        });
        while let Some(&(_, key)) = self.request_queue.waiting.front() {
            let has_budget = self.has_downlink_budget(Invitation::Underrun);
            let Some(connection) = self
                .streams
                .get_mut(key)
                .and_then(|stream| stream.connection.as_mut())
            else {
                self.request_queue.waiting.pop_front();
                continue;
            };
            let round_trip = connection.receive_buffer.get_round_trip();
            let Some(key) =
                self.request_queue
                    .pop_stream(round_trip, self.shard_rate, has_budget, now)
            else {
                return;
            };
            connection.release_request(&self.shared.downlink, now);
            self.deliver_stream_data(key);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use super::*;
    use crate::table::Table;

    /// Returns how many of 100 requests that have waited for `wait` are released at once.
    fn count_released(round_trip: Duration, has_budget: bool, wait: Duration) -> usize {
        let (mut table, start) = (Table::new(), Instant::now());
        let mut queue = RequestQueue::new(start);
        (0..100).for_each(|_| queue.push_stream(table.insert(()), start));
        let rate = 100 * INITIAL_WINDOW_BYTES as u64;
        iter::from_fn(|| queue.pop_stream(round_trip, rate, has_budget, start + wait)).count()
    }

    #[test]
    fn unanswered_requests_are_bounded_by_the_path_and_the_wait() {
        let distant = Duration::from_millis(250);
        assert_eq!(count_released(Duration::ZERO, true, Duration::ZERO), 4);
        assert_eq!(count_released(distant, true, Duration::ZERO), 29);
        assert_eq!(count_released(Duration::ZERO, true, 2 * DOUBLING_WAIT), 16);
    }

    #[test]
    fn an_empty_budget_slows_requests_without_stalling_them() {
        assert_eq!(count_released(Duration::ZERO, false, Duration::ZERO), 0);
        assert_eq!(count_released(Duration::ZERO, false, TIMEOUT), 1);
    }
}

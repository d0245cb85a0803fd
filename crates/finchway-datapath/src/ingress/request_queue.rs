//! Streams whose request to a destination waits for the downlink. See `journal/downlink-rate.md`.
//!
//! A server may answer with a whole window, which nothing can withhold later. So only a few of the
//! requests that begin streams are unanswered at a time. Each answer crosses the downlink behind the
//! earlier ones, which spaces the requests at that link's rate even before it is known.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use crate::{
    ingress::receive_buffer::INITIAL_WINDOW_BYTES, table::StreamKey, timer::TIMER_RESOLUTION,
};

/// The unanswered requests beyond those whose answers the path to the server holds.
const BURST_COUNT: usize = 2;

/// An answer within this time after a round trip has met no queue.
const MAX_PROMPT_DELAY: Duration = Duration::from_millis(5);

/// A request that is acknowledged and unanswered this long after a round trip waits for its server.
const SERVER_TIMEOUT: Duration = Duration::from_millis(50);

/// An unacknowledged one waits in the downlink's FIFO, or else is lost.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_millis(500);

/// A request ignores the downlink budget this long after the previous one, so that it cannot starve.
const MAX_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct RequestQueue {
    pub waiting: VecDeque<StreamKey>,
    unanswered: Vec<SentRequest>,
    /// Further unanswered requests, since the queue was last empty. Each prompt answer and each
    /// timeout permits one more, so that only a delay in the downlink limits the rate of new streams.
    extra_count: usize,
    released_at: Instant,
}

struct SentRequest {
    stream: StreamKey,
    /// One round trip after its release.
    due_at: Instant,
    /// The request was unacknowledged at [`SERVER_TIMEOUT`].
    is_delayed: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Progress {
    Sent,
    Acknowledged,
    Answered,
}

impl RequestQueue {
    pub fn new(now: Instant) -> Self {
        Self {
            waiting: VecDeque::new(),
            unanswered: Vec::new(),
            extra_count: 0,
            released_at: now,
        }
    }

    pub fn push_stream(&mut self, stream: StreamKey) {
        if self.waiting.is_empty() {
            self.extra_count = 0;
        }
        self.waiting.push_back(stream);
    }

    /// Returns when the queue must next be served.
    pub fn get_retry_time(&self, now: Instant) -> Option<Instant> {
        (!self.waiting.is_empty()).then(|| now + TIMER_RESOLUTION)
    }

    /// Forgets the requests that no longer show a delay. `get_progress` takes a stream, and whether
    /// an acknowledgement matters.
    pub fn remove_finished_requests(
        &mut self,
        get_progress: impl Fn(StreamKey, bool) -> Progress,
        now: Instant,
    ) {
        self.unanswered.retain_mut(|request| {
            let delay = now - request.due_at;
            let has_timed_out =
                delay >= SERVER_TIMEOUT + ACKNOWLEDGEMENT_TIMEOUT * request.is_delayed.into();
            match get_progress(request.stream, has_timed_out) {
                Progress::Answered => {
                    self.extra_count += usize::from(delay <= MAX_PROMPT_DELAY);
                    return false;
                }
                _ if !has_timed_out => {}
                Progress::Sent if !request.is_delayed => {
                    self.extra_count /= 2;
                    request.is_delayed = true;
                }
                _ => {
                    self.extra_count += 1;
                    return false;
                }
            }
            true
        });
    }

    /// Removes the first stream if it may send its request to a server `round_trip` away. `rate` is
    /// in bytes per second.
    pub fn pop_stream(
        &mut self,
        round_trip: Duration,
        rate: u64,
        has_budget: bool,
        now: Instant,
    ) -> Option<StreamKey> {
        let path_bytes = (rate as f64 * round_trip.as_secs_f64()) as usize;
        let max_count = BURST_COUNT + path_bytes / INITIAL_WINDOW_BYTES + self.extra_count;
        let is_permitted = self.unanswered.len() < max_count
            && (has_budget || now - self.released_at >= MAX_INTERVAL);
        let stream = self.waiting.pop_front_if(|_| is_permitted)?;
        self.unanswered.push(SentRequest {
            stream,
            due_at: now + round_trip,
            is_delayed: false,
        });
        self.released_at = now;
        Some(stream)
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use super::*;
    use crate::table::Table;

    fn create_queue() -> (RequestQueue, Instant) {
        let (mut table, now) = (Table::new(), Instant::now());
        let mut queue = RequestQueue::new(now);
        (0..100).for_each(|_| queue.push_stream(table.insert(())));
        (queue, now)
    }

    fn release_requests(
        queue: &mut RequestQueue,
        round_trip: Duration,
        has_budget: bool,
        now: Instant,
    ) -> usize {
        let rate = 100 * INITIAL_WINDOW_BYTES as u64;
        iter::from_fn(|| queue.pop_stream(round_trip, rate, has_budget, now)).count()
    }

    #[test]
    fn a_distant_server_gets_more_requests_at_once() {
        let counts = [0, 250].map(|round_trip_ms| {
            let (mut queue, now) = create_queue();
            release_requests(&mut queue, Duration::from_millis(round_trip_ms), true, now)
        });
        assert_eq!(counts, [2, 27]);
    }

    #[test]
    fn requests_wait_for_the_downlink_and_not_for_slow_servers() {
        let counts = [Progress::Sent, Progress::Answered, Progress::Acknowledged].map(|progress| {
            let (mut queue, start) = create_queue();
            release_requests(&mut queue, Duration::ZERO, true, start);
            [SERVER_TIMEOUT, SERVER_TIMEOUT + ACKNOWLEDGEMENT_TIMEOUT].map(|elapsed| {
                queue.remove_finished_requests(|_, _| progress, start + elapsed);
                release_requests(&mut queue, Duration::ZERO, true, start + elapsed)
            })
        });
        assert_eq!(counts, [[0, 4], [2, 2], [4, 8]]);
    }

    #[test]
    fn prompt_answers_double_the_unanswered_requests() {
        let (mut queue, now) = create_queue();
        let counts = [(); 3].map(|()| {
            queue.remove_finished_requests(|_, _| Progress::Answered, now);
            release_requests(&mut queue, Duration::ZERO, true, now)
        });
        assert_eq!(counts, [2, 4, 8]);
    }

    #[test]
    fn an_empty_budget_slows_requests_without_stalling_them() {
        let (mut queue, start) = create_queue();
        let counts = [start, start + MAX_INTERVAL]
            .map(|now| release_requests(&mut queue, Duration::ZERO, false, now));
        assert_eq!(counts, [0, 1]);
    }
}

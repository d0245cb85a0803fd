//! Holds the requests of new and idle streams, whose windows are open already.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use finchway_scheduler::RateMeter;

use super::{downlink::REPORT_INTERVAL, initial_window::BURST_WINDOW_BYTES};
use crate::table::StreamKey;

/// A request is held no longer, so that its answer can begin within a second.
const MAX_DELAY: Duration = Duration::from_millis(700);

/// The mean covers about this many answers. Its inverse is the least fraction that is expected, which
/// bounds the queue to as many round trips if downloads suddenly follow small answers.
const ANSWER_COUNT: f64 = 8.0;

/// The windows of the requests that skip the queue within this time pass the downlink in this time,
/// or a slow one in twice this time.
const UNHELD_DURATION: Duration = Duration::from_millis(35);

/// Requests that have arrived at a steady rate for about this long are no surge.
const BASELINE_DURATION: Duration = Duration::from_millis(500);

/// Spacing follows a rate and never an answer, so a server that does not answer holds nothing.
pub(super) struct RequestQueue {
    /// Oldest first.
    requests: VecDeque<(Instant, StreamKey)>,
    /// The fraction of their windows that recent answers have used.
    mean_fraction: f64,
    unheld_windows: RateMeter,
    /// The windows of [`Self::detect_surge`], over [`UNHELD_DURATION`] and over [`BASELINE_DURATION`].
    large_windows: [RateMeter; 2],
}

impl RequestQueue {
    pub fn new(now: Instant) -> Self {
        Self {
            requests: VecDeque::new(),
            mean_fraction: 1.0,
            unheld_windows: RateMeter::new(UNHELD_DURATION, now),
            large_windows: [UNHELD_DURATION, BASELINE_DURATION]
                .map(|duration| RateMeter::new(duration, now)),
        }
    }

    /// Returns whether a request has waited for longer than a turn takes.
    pub fn has_backlog(&self, now: Instant) -> bool {
        (self.requests.front()).is_some_and(|(held_at, _)| now - *held_at >= REPORT_INTERVAL)
    }

    /// Returns whether the request of an interactive stream with `window_bytes` may skip the queue,
    /// on a downlink of `rate`.
    pub fn admit_unheld_request(&mut self, window_bytes: usize, rate: f64, now: Instant) -> bool {
        // Held ones count too, so that only the start of a surge passes.
        self.unheld_windows.record_amount(window_bytes as f64, now);
        // On a slow downlink, one window of `BURST_WINDOW_BYTES` would otherwise count as a surge.
        let burst_rate = 2.0 * BURST_WINDOW_BYTES as f64 / UNHELD_DURATION.as_secs_f64();
        self.unheld_windows.get_rate(now) <= burst_rate.min(2.0 * rate).max(rate)
    }

    /// Takes a request whose `window_bytes` admit a first flight. Returns whether such requests have
    /// suddenly exceeded a downlink of `rate`, so that earlier answers predict nothing about theirs.
    pub fn detect_surge(&mut self, window_bytes: usize, rate: f64, now: Instant) -> bool {
        let [recent_rate, baseline_rate] = self.large_windows.each_mut().map(|meter| {
            meter.record_amount(window_bytes as f64, now);
            meter.get_rate(now)
        });
        recent_rate > rate + 2.0 * baseline_rate
    }

    pub fn push_request(&mut self, key: StreamKey, now: Instant) {
        self.requests.push_back((now, key));
    }

    /// Returns a stream whose request is due, given that the downlink has room from `ready_at` on. The
    /// newest goes first, so that a burst of requests does not delay later ones.
    pub fn pop_request(&mut self, ready_at: Instant, now: Instant) -> Option<StreamKey> {
        let request = if ready_at <= now {
            self.requests.pop_back()
        } else {
            (self.requests).pop_front_if(|(held_at, _)| now - *held_at >= MAX_DELAY)
        };
        Some(request?.1)
    }

    /// Returns the bytes of the likely answer to a request.
    pub fn predict_answer(&self, window_bytes: usize) -> usize {
        (self.mean_fraction.clamp(1.0 / ANSWER_COUNT, 1.0) * window_bytes as f64) as usize
    }

    /// Records an arrival that uses `fraction` of the window, and `is_first` of its answer or not.
    pub fn record_answer_part(&mut self, fraction: f64, is_first: bool) {
        self.mean_fraction += (fraction - f64::from(is_first) * self.mean_fraction) / ANSWER_COUNT;
    }

    pub fn get_next_timeout(&self, ready_at: Instant) -> Option<Instant> {
        let (held_at, _) = self.requests.front()?;
        Some(ready_at.min(*held_at + MAX_DELAY))
    }
}

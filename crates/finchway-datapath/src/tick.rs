//! Limits how often a relay's worker wakes.
//!
//! At ordinary rates a wake-up costs more than the bytes that it moves, because it finds the caches
//! cold. But a cell waits for up to one tick at each hop. See `journal/tick.md`.

use std::{
    mem,
    time::{Duration, Instant},
};

use finchway_scheduler::{RateMeter, TICK};

/// The tick grows with the worker's traffic, by 1 ms per 200 Mbit/s, from [`TICK`] to the maximum.
const SECONDS_PER_BYTE_RATE: f64 = 0.001 / 25_000_000.0;
/// The pacer's bucket must cover a tick and the reads after it. With 2 ms, a busy relay lost 2% of its line.
const MAX_TICK: Duration = Duration::from_micros(1400);

/// A tick is at most this part of a peer's round trip, so it does not slow a LAN or loopback.
const ROUND_TRIP_DIVISOR: u32 = 8;

/// Unused ticks accumulate for this long, so occasional bursts of events do not wait.
const BURST_DURATION: Duration = Duration::from_millis(16);

/// Each iteration of the event loop uses up one *tick*, and the next starts only after its end.
pub(crate) struct TickTimer {
    ends_at: Instant,
    traffic: RateMeter,
    sent_bytes: u64,
    /// The tick for the current traffic.
    duration: Duration,
    /// The shortest round trip among the latest iteration's events, and among the current one's.
    round_trip: Duration,
    next_round_trip: Option<Duration>,
}

impl TickTimer {
    pub fn new(now: Instant) -> Self {
        Self {
            ends_at: now,
            traffic: RateMeter::new(Duration::from_millis(200), now),
            sent_bytes: 0,
            duration: TICK,
            round_trip: Duration::ZERO,
            next_round_trip: None,
        }
    }

    /// Takes the total of the worker's `sent_bytes`.
    pub fn update_duration(&mut self, sent_bytes: u64, now: Instant) {
        let new_bytes = sent_bytes - mem::replace(&mut self.sent_bytes, sent_bytes);
        self.traffic.record_amount(new_bytes as f64, now);
        let seconds = SECONDS_PER_BYTE_RATE * self.traffic.get_rate(now);
        self.duration = Duration::from_secs_f64(seconds).clamp(TICK, MAX_TICK);
    }

    /// Takes an event of a socket whose minimum RTT is `round_trip`.
    pub fn record_event(&mut self, round_trip: Duration) {
        self.next_round_trip = Some(round_trip.min(self.next_round_trip.unwrap_or(round_trip)));
    }

    /// Returns the earliest start of the iteration after the one that `started_at`.
    pub fn finish_iteration(&mut self, started_at: Instant) -> Instant {
        self.round_trip = self.next_round_trip.take().unwrap_or(self.round_trip);
        let unused_duration = (started_at - self.ends_at).min(BURST_DURATION);
        let duration = self.duration.min(self.round_trip / ROUND_TRIP_DIVISOR);
        self.ends_at = started_at - unused_duration + duration;
        self.ends_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EVENT_INTERVAL: Duration = Duration::from_micros(100);

    /// Returns the intervals between 10,000 iterations of a worker that sends `rate_mbit` after a
    /// second of idleness, and whose events are [`EVENT_INTERVAL`] apart.
    fn measure_intervals(rate_mbit: u64, round_trip: Duration) -> Vec<Duration> {
        let created_at = Instant::now();
        let started_at = created_at + Duration::from_secs(1);
        let (mut timer, mut now) = (TickTimer::new(created_at), started_at);
        let run_iteration = |_| {
            timer.record_event(round_trip);
            timer.record_event(Duration::from_secs(1));
            timer.update_duration(rate_mbit * (now - started_at).as_micros() as u64 / 8, now);
            let interval = (timer.finish_iteration(now) - now).max(EVENT_INTERVAL);
            now += interval;
            interval
        };
        (0..10_000).map(run_iteration).collect()
    }

    #[test]
    fn tick_follows_the_traffic_and_the_nearest_peer() {
        for (rate_mbit, round_trip_micros, expected_micros) in [
            (1, 20_000, 700),
            (50, 20_000, 700),
            (200, 20_000, 1000),
            (1000, 20_000, 1400),
            (1000, 4000, 500),
            (1000, 20, 100),
        ] {
            let intervals = measure_intervals(rate_mbit, Duration::from_micros(round_trip_micros));
            let micros = intervals.last().unwrap().as_micros();
            assert!(
                micros.abs_diff(expected_micros) < 10,
                "{micros} us at {rate_mbit} Mbit/s"
            );
        }
    }

    #[test]
    fn only_a_bounded_burst_after_idleness_does_not_wait() {
        let intervals = measure_intervals(1, Duration::from_millis(20));
        let first_wait = intervals.iter().position(|&time| time > EVENT_INTERVAL);
        assert_eq!(first_wait, Some(26));
    }
}

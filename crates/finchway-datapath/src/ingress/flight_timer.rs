//! Finds a longer round trip for a window that never closes, and so gives no refill to time.
//!
//! The first byte beyond a window's previous edge arrives at least one round trip after a turn. It is
//! later for a server that sends slowly, but only then does a larger window make it later still. So a
//! longer round trip is a trial, which ends if the samples rise again.

use std::time::{Duration, Instant};

use super::refill_timer::MIN_ROUTE_CHANGE;

/// The mean of at least this many samples, over at least this time, is one measurement. The kernel
/// sometimes offers more than a turn has granted, so their minimum is too short.
const MIN_SAMPLE_COUNT: u32 = 4;
const MIN_PERIOD: Duration = Duration::from_secs(1);

const MAX_ROUND_TRIP: Duration = Duration::from_millis(700);

/// The time between failed trials doubles up to this.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(64);

#[derive(Debug, Default)]
pub(super) struct FlightTimer {
    round_trip: Option<Duration>,
    /// The time of the turn that is being timed, and the bytes that may still arrive without it.
    edge: Option<(Instant, usize)>,
    /// The time of the period's first sample, their number, and their sum.
    period: Option<(Instant, u32, Duration)>,
    /// When the latest trial failed, and how long the next one waits.
    failure: Option<(Instant, Duration)>,
}

impl FlightTimer {
    /// Returns the round trip by which to size the window of a server with `min_rtt`.
    pub fn get_round_trip(&self, min_rtt: Duration) -> Duration {
        self.round_trip.unwrap_or(min_rtt).max(min_rtt)
    }

    /// Takes a turn that extends a window of which `open_bytes` remain.
    pub fn record_turn(&mut self, open_bytes: usize, now: Instant) {
        self.edge.get_or_insert((now, open_bytes));
    }

    /// Returns the time since the turn, if an arrival of `byte_count` bytes passes its edge.
    pub fn take_sample(&mut self, byte_count: usize, now: Instant) -> Option<Duration> {
        let (opened_at, open_bytes) = self.edge?;
        self.edge = (open_bytes.checked_sub(byte_count)).map(|open_bytes| (opened_at, open_bytes));
        self.edge.is_none().then(|| now - opened_at)
    }

    /// Starts a trial only if the stream's window `may_grow`.
    pub fn record_sample(
        &mut self,
        sample: Duration,
        min_rtt: Duration,
        may_grow: bool,
        now: Instant,
    ) {
        let (started_at, count, total) = self.period.take().unwrap_or((now, 0, Duration::ZERO));
        let total = total + sample.min(MAX_ROUND_TRIP);
        let mean = total / (count + 1);
        if count < MIN_SAMPLE_COUNT || now - started_at < MIN_PERIOD {
            self.period = Some((started_at, count + 1, total));
        } else if mean < add_tolerance(min_rtt) {
            self.round_trip = None;
        } else if let Some(round_trip) = self.round_trip.take() {
            if mean < add_tolerance(round_trip) {
                self.round_trip = Some(round_trip.min(mean));
            } else {
                let delay = self.failure.map_or(MIN_PERIOD, |(_, delay)| delay);
                self.failure = Some((now, (2 * delay).min(MAX_RETRY_DELAY)));
            }
        } else if may_grow
            && mean < MAX_ROUND_TRIP
            && (self.failure).is_none_or(|(failed_at, delay)| now - failed_at >= delay)
        {
            self.round_trip = Some(mean);
        }
    }
}

fn add_tolerance(round_trip: Duration) -> Duration {
    round_trip + (round_trip / 4).max(MIN_ROUTE_CHANGE)
}

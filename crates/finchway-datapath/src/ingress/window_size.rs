//! How many bytes of one server may be on their way, or wait for the circuit.
//!
//! The size grows for one round trip after the circuit has run out of data. While data waits, it is
//! what the circuit takes in two round trips: one flight from the server, and the previous one.

use std::{
    ops::RangeInclusive,
    time::{Duration, Instant},
};

use finchway_scheduler::RateMeter;

use super::stream_input::STARVED_BYTES;

/// The growth per round trip, which stays ahead of the server's slow start.
const GROWTH_FACTOR: f64 = 3.0;

/// Added to a server's RTT: two ticks, and the queue that the estimate tolerates.
const ROUND_TRIP_SLACK: Duration = Duration::from_millis(4);

#[derive(Debug)]
pub(super) struct WindowSize {
    byte_count: usize,
    round_trip: Duration,
    /// Its time constant is one round trip.
    arrivals: RateMeter,
    /// The same over four round trips, which hides when in each one the flight arrives.
    sustained_arrivals: RateMeter,
    /// The rate of the circuit is measured from this time on.
    period_started_at: Instant,
    /// The bytes that have waited since then.
    period_bytes: usize,
    /// Whether the period began with an arrival that the circuit had waited for.
    was_starved: bool,
}

impl WindowSize {
    pub fn new(byte_count: usize, min_rtt: Duration, now: Instant) -> Self {
        let round_trip = min_rtt + ROUND_TRIP_SLACK;
        Self {
            byte_count,
            round_trip,
            arrivals: RateMeter::new(round_trip, now),
            sustained_arrivals: RateMeter::new(4 * round_trip, now),
            period_started_at: now,
            period_bytes: 0,
            was_starved: false,
        }
    }

    /// Restarts the measurements if `min_rtt` differs from their round trip by over a quarter.
    pub fn set_min_rtt(&mut self, min_rtt: Duration, now: Instant) {
        if self.round_trip.abs_diff(min_rtt + ROUND_TRIP_SLACK) > self.round_trip / 4 {
            *self = Self::new(self.byte_count, min_rtt, now);
        }
    }

    pub fn get_bytes(&self) -> usize {
        self.byte_count
    }

    pub fn set_size(&mut self, byte_count: usize) {
        self.byte_count = byte_count;
    }

    /// Returns the bytes that arrive at `rate` in one round trip.
    pub fn compute_flight_bytes(&self, rate: f64) -> usize {
        (rate * self.round_trip.as_secs_f64()) as usize
    }

    /// Returns one and a half of the latest flight, or of the mean one if that is larger.
    pub fn compute_usable_bytes(&self, now: Instant) -> usize {
        let rate = (self.sustained_arrivals.get_rate(now)).max(self.arrivals.get_rate(now));
        self.compute_flight_bytes(1.5 * rate)
    }

    /// `byte_count` bytes arrive while `backlog_bytes` wait for the circuit.
    pub fn record_arrival(&mut self, byte_count: usize, backlog_bytes: usize, now: Instant) {
        self.arrivals.record_amount(byte_count as f64, now);
        self.sustained_arrivals
            .record_amount(byte_count as f64, now);
        if backlog_bytes < STARVED_BYTES {
            (self.period_started_at, self.period_bytes, self.was_starved) =
                (now, backlog_bytes, true);
        }
        self.period_bytes += byte_count;
    }

    /// Adapts the size in a turn that reads `read_bytes` and has waited for the downlink for `wait`.
    pub fn update_size(
        &mut self,
        read_bytes: usize,
        backlog_bytes: usize,
        wait: Duration,
        bounds: RangeInclusive<usize>,
        now: Instant,
    ) {
        let mut size = self.byte_count as f64;
        let round_trip_count = (now - self.period_started_at).div_duration_f64(self.round_trip);
        if round_trip_count >= 1.0 {
            let sent_bytes = self.period_bytes.saturating_sub(backlog_bytes);
            size = 2.0 * sent_bytes as f64 / round_trip_count;
            (self.period_started_at, self.period_bytes, self.was_starved) =
                (now, backlog_bytes, false);
        }
        // A window whose turns wait for half a round trip is large enough.
        let factor = GROWTH_FACTOR / (1.0 + 4.0 * wait.div_duration_f64(self.round_trip));
        let scaled_size = self.byte_count as f64 + (factor - 1.0) * read_bytes as f64;
        if factor < 1.0 {
            size = size.min(scaled_size);
        } else if self.was_starved {
            size = (GROWTH_FACTOR * self.arrivals.get_sum(now)).clamp(size, scaled_size);
        }
        // One long wait says little about the next.
        self.byte_count = (size as usize)
            .max(self.byte_count / 2)
            .min(*bounds.end())
            .max(*bounds.start());
    }
}

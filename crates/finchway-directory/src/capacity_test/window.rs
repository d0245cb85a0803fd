//! How much a test keeps in flight: enough to fill the line, and a queue of bounded delay.
//!
//! As in FAST TCP, each round trip scales the window by the target round trip over the measured one.

use std::time::Duration;

use tokio::time::Instant;

use super::chunk::SEGMENT_BYTES;

/// The queue that a test builds at a relay with circuits. Their round trips cross it twice, and promise P3 allows 50 ms.
const TARGET_DELAY: Duration = Duration::from_millis(10);
const MIN_SIZE: f64 = 2.0 * SEGMENT_BYTES as f64;
/// Bounds the driver's memory. It suffices for 10 Gbit/s over 100 ms.
const MAX_SIZE: f64 = 128e6;
/// Shorter round trips are below the resolution of the timers.
const MIN_ROUND_TRIP: Duration = Duration::from_millis(1);
/// A window has this many chunks, unless they would be smaller than a segment or larger than a record.
const CHUNK_COUNT: f64 = 32.0;

/// A chunk that has left.
#[derive(Clone, Copy, Debug)]
pub struct Departure {
    pub wire_bytes: u64,
    sent_at: Instant,
    delivered_bytes: u64,
}

/// A chunk that has been answered.
#[derive(Clone, Copy, Debug)]
pub struct Reply {
    pub wire_bytes: u64,
    pub sent_at: Instant,
    pub received_at: Instant,
    /// The rate at which chunks were answered while this one was in flight.
    pub delivery_rate: f64,
}

#[derive(Debug)]
pub struct Window {
    size: f64,
    max_rate: f64,
    safe_rate: f64,
    min_round_trip: Option<Duration>,
    delivered_bytes: u64,
}

impl Window {
    /// Below `safe_rate`, the window doubles in each round trip, and so may queue a round trip.
    pub fn new(max_rate: u64, safe_rate: u64) -> Self {
        Self {
            size: MIN_SIZE,
            max_rate: (max_rate as f64).max(MIN_SIZE),
            safe_rate: safe_rate as f64,
            min_round_trip: None,
            delivered_bytes: 0,
        }
    }

    pub fn get_size(&self) -> f64 {
        self.size
    }

    pub fn compute_chunk_size(&self) -> usize {
        (self.size / CHUNK_COUNT) as usize
    }

    /// Returns a rate that lets the window grow, but spreads it over the round trip.
    pub fn compute_pacing_rate(&self) -> f64 {
        self.min_round_trip.map_or(self.max_rate, |min_round_trip| {
            let gain = self.compute_target(min_round_trip) / min_round_trip.as_secs_f64();
            (gain * self.size / min_round_trip.as_secs_f64()).min(self.max_rate)
        })
    }

    pub fn record_departure(&self, wire_bytes: u64, now: Instant) -> Departure {
        Departure {
            wire_bytes,
            sent_at: now,
            delivered_bytes: self.delivered_bytes,
        }
    }

    pub fn record_reply(&mut self, departure: Departure, now: Instant) -> Reply {
        let round_trip = (now - departure.sent_at).max(MIN_ROUND_TRIP);
        let min_round_trip = round_trip.min(self.min_round_trip.unwrap_or(round_trip));
        self.min_round_trip = Some(min_round_trip);
        self.delivered_bytes += departure.wire_bytes;
        let target = self.compute_target(min_round_trip);
        let gain = (target / round_trip.as_secs_f64()).min(2.0);
        self.size = (self.size + departure.wire_bytes as f64 * (gain - 1.0))
            .min(self.max_rate * target)
            .clamp(MIN_SIZE, MAX_SIZE);
        let byte_count = self.delivered_bytes - departure.delivered_bytes;
        Reply {
            wire_bytes: departure.wire_bytes,
            sent_at: departure.sent_at,
            received_at: now,
            delivery_rate: byte_count as f64 / round_trip.as_secs_f64(),
        }
    }

    /// Returns the round trip, in seconds, at which the window stops growing.
    fn compute_target(&self, min_round_trip: Duration) -> f64 {
        let is_safe = self.size < self.safe_rate * min_round_trip.as_secs_f64();
        let delay = match is_safe {
            true => TARGET_DELAY.max(min_round_trip),
            false => TARGET_DELAY,
        };
        (min_round_trip + delay).as_secs_f64()
    }
}

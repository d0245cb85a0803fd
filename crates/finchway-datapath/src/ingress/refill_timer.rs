//! Times a server's response to the opening of a closed window.

use std::{
    mem,
    time::{Duration, Instant},
};

use super::receive_buffer::SEGMENT_BYTES;

/// A server that uses a window this soon after one round trip had data waiting.
const MAX_REFILL_DELAY: Duration = Duration::from_millis(30);

#[derive(Debug)]
pub(super) struct RefillTimer {
    min_rtt: Duration,
    /// The number of consecutive samples below `min_rtt`, and the longest of them.
    short_round_trips: (u8, Duration),
    /// When the window was opened, and how many bytes complete the sample.
    opening: Option<(Instant, usize)>,
}

impl RefillTimer {
    pub fn new(min_rtt: Duration) -> Self {
        Self {
            min_rtt,
            short_round_trips: (0, Duration::ZERO),
            opening: None,
        }
    }

    pub fn get_min_rtt(&self) -> Duration {
        self.min_rtt
    }

    /// Returns the time after which a server that has not used its window has nothing to send.
    pub fn get_timeout(&self) -> Duration {
        self.min_rtt + MAX_REFILL_DELAY
    }

    pub fn start_sample(&mut self, window_bytes: usize, now: Instant) {
        // Behind a queue per flow, only the second segment waits.
        self.opening = Some((now, (window_bytes / 2).min(SEGMENT_BYTES + 1)));
    }

    pub fn cancel_sample(&mut self) {
        self.opening = None;
    }

    /// Returns the time beyond the RTT that the first `unread_bytes` of the window took.
    pub fn take_sample(&mut self, unread_bytes: usize, now: Instant) -> Option<Duration> {
        let (opened_at, _) =
            (self.opening).take_if(|(_, byte_count)| unread_bytes >= *byte_count)?;
        let round_trip = now - opened_at;
        self.record_round_trip(round_trip);
        Some(round_trip.saturating_sub(self.min_rtt))
    }

    /// The handshake may have met a queue. But one short sample may be of bytes that were in flight.
    fn record_round_trip(&mut self, round_trip: Duration) {
        let (count, longest) = mem::take(&mut self.short_round_trips);
        if round_trip < self.min_rtt {
            self.short_round_trips = (count + 1, longest.max(round_trip));
        }
        if self.short_round_trips.0 == 4 {
            self.min_rtt = mem::take(&mut self.short_round_trips).1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_consecutive_samples_lower_the_minimum_rtt() {
        let mut timer = RefillTimer::new(Duration::from_millis(10));
        let min_rtts = [1, 1, 12, 6, 1, 7, 6].map(|milliseconds| {
            timer.record_round_trip(Duration::from_millis(milliseconds));
            timer.get_min_rtt().as_millis()
        });
        assert_eq!(min_rtts, [10, 10, 10, 10, 10, 10, 7]);
    }
}

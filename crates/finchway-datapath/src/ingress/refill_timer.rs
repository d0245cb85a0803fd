//! Times a server's response to the opening of a closed window.

use std::{
    mem,
    time::{Duration, Instant},
};

/// A server that uses a window this soon after one round trip had data waiting.
pub(super) const MAX_REFILL_DELAY: Duration = Duration::from_millis(30);

/// A route has become longer if this many consecutive samples, over this time, exceed `min_rtt` by this much.
/// The downlink's own queue drains sooner.
const LONG_SAMPLE_COUNT: u32 = 8;
const LONG_SAMPLE_DURATION: Duration = Duration::from_secs(3);
pub(super) const MIN_ROUTE_CHANGE: Duration = Duration::from_millis(10);

#[derive(Debug)]
pub(super) struct RefillTimer {
    min_rtt: Duration,
    /// The time of the first of the consecutive long samples, their number, and the shortest of them.
    long_round_trips: Option<(Instant, u32, Duration)>,
    /// The number of consecutive samples below `min_rtt`, and the longest of them.
    short_round_trips: (u8, Duration),
    /// When the window was opened, and how many bytes complete the sample.
    opening: Option<(Instant, usize)>,
}

impl RefillTimer {
    /// A `handshake_rtt` over a second includes the whole seconds after which TCP repeats a SYN-ACK.
    pub fn new(handshake_rtt: Duration) -> Self {
        Self {
            min_rtt: Duration::from_nanos(handshake_rtt.subsec_nanos().into()),
            long_round_trips: None,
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

    /// Times the next `byte_count` bytes.
    pub fn start_sample(&mut self, byte_count: usize, now: Instant) {
        self.opening = Some((now, byte_count));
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
        self.detect_longer_route(round_trip, now);
        Some(round_trip.saturating_sub(self.min_rtt))
    }

    fn detect_longer_route(&mut self, round_trip: Duration, now: Instant) {
        let (started_at, count, shortest) =
            (self.long_round_trips.take()).unwrap_or((now, 0, round_trip));
        if round_trip < self.min_rtt + MIN_ROUTE_CHANGE {
            return;
        }
        let shortest = shortest.min(round_trip);
        if count >= LONG_SAMPLE_COUNT && now - started_at >= LONG_SAMPLE_DURATION {
            self.min_rtt = shortest;
        } else {
            self.long_round_trips = Some((started_at, count + 1, shortest));
        }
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
    fn a_repeated_syn_ack_does_not_lengthen_the_minimum_rtt() {
        for handshake_ms in [40, 1040, 3040] {
            let timer = RefillTimer::new(Duration::from_millis(handshake_ms));
            assert_eq!(timer.get_min_rtt().as_millis(), 40);
        }
    }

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

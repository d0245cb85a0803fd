//! Removes the queueing delay of a link's ACKs from its samples, so that neither the peer's uplink
//! nor this node's downlink looks like a queue in this node's uplink.

use std::time::{Duration, Instant};

use crate::TICK;

/// A heartbeat describes the ACKs that arrive within this time, to within this much.
const TOLERANCE: Duration = Duration::from_millis(20);
/// A queue is expected to last this many times its delay.
const LIFETIME_RATIO: u32 = 10;

/// The one-way queueing delay of the link's latest heartbeat.
#[derive(Clone, Copy, Debug)]
pub struct AckDelay {
    delay: Duration,
    measured_at: Instant,
    /// Since when the link's heartbeats have had at least half of that delay.
    started_at: Instant,
}

impl AckDelay {
    /// Unlike an ACK, a heartbeat also waits for the rest of its write and for this worker's tick.
    pub fn new(heartbeat_delay: Duration, now: Instant) -> Self {
        Self {
            delay: heartbeat_delay.saturating_sub(TICK),
            measured_at: now,
            started_at: now,
        }
    }

    /// Takes the link's next heartbeat.
    pub fn record_heartbeat(&mut self, heartbeat_delay: Duration, now: Instant) {
        let previous = std::mem::replace(self, Self::new(heartbeat_delay, now));
        if previous.delay >= self.delay / 2 {
            self.started_at = previous.started_at;
        }
    }

    /// Returns the delay of the `shared` heartbeats of other links, unless this link's own has bypassed it.
    /// Otherwise a longer route to some peers would switch the samples of the rest between two values.
    pub fn select_downlink_delay(&self, shared: [Self; 2], now: Instant) -> Duration {
        let delay = shared[0].get_delay(now).min(shared[1].get_delay(now));
        let has_bypassed = self.measured_at > shared[0].started_at.max(shared[1].started_at)
            && delay > 2 * (self.delay + TOLERANCE);
        delay * u32::from(!has_bypassed)
    }

    /// Returns zero without a recent heartbeat.
    pub fn get_delay(&self, now: Instant) -> Duration {
        self.delay * u32::from(now - self.measured_at < LIFETIME_RATIO * self.delay.max(TOLERANCE))
    }

    /// Returns the outbound part of `round_trip_delay`, or `None` if that is unknown. Other
    /// links' heartbeats have shown `downlink_delay`.
    pub fn compute_outbound_delay(
        &self,
        round_trip_delay: Duration,
        downlink_delay: Duration,
        now: Instant,
    ) -> Option<Duration> {
        let delay = if now - self.measured_at < TOLERANCE {
            self.delay
        } else if self.get_delay(now) < downlink_delay + TOLERANCE {
            self.get_delay(now).max(downlink_delay)
        } else {
            // A queue that drops packets holds up the heartbeats behind them, but not the ACKs.
            return None;
        };
        // A peer that claims too much would hide the queue that other links see.
        (delay <= round_trip_delay + TOLERANCE).then(|| round_trip_delay.saturating_sub(delay))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heartbeat_lowers_or_discards_a_sample_and_never_raises_it() {
        let (now, from_millis) = (Instant::now(), Duration::from_millis);
        let cases = [
            (30, 0, 0, Some(20)),
            (60, 0, 0, Some(0)),
            (5000, 0, 0, None),
            (30, 100, 0, None),
            (5, 30, 0, Some(45)),
            (30, 400, 0, Some(50)),
            (0, 400, 40, Some(10)),
            (0, 0, 40, Some(50)),
        ];
        for (heartbeat_ms, age_ms, downlink_ms, expected_ms) in cases {
            let delay = AckDelay::new(from_millis(heartbeat_ms) + TICK, now)
                .compute_outbound_delay(
                    from_millis(50),
                    from_millis(downlink_ms),
                    now + from_millis(age_ms),
                );
            assert_eq!(
                delay,
                expected_ms.map(from_millis),
                "{heartbeat_ms} {age_ms}"
            );
        }
    }

    #[test]
    fn delay_of_other_links_counts_until_an_own_heartbeat_has_bypassed_it() {
        let (now, delay) = (Instant::now(), Duration::from_millis(200));
        let mut own = AckDelay::new(Duration::ZERO, now);
        let mut other = AckDelay::new(delay + TICK, now + delay);
        assert_eq!(own.select_downlink_delay([other; 2], now + delay), delay);
        own.record_heartbeat(Duration::ZERO, now + 2 * delay);
        other.record_heartbeat(delay + TICK, now + 3 * delay);
        assert!(
            own.select_downlink_delay([other; 2], now + 3 * delay)
                .is_zero()
        );
    }
}

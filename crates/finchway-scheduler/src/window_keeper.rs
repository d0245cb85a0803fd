//! Keeps the congestion window of a link that has carried a transfer, for the next transfer.
//!
//! Linux halves the window of a socket for each retransmission timeout without a packet, unless the host
//! has `tcp_slow_start_after_idle = 0`. A *refresh packet* before each timeout prevents that. RFC 7661
//! lets a sender that paces keep its window for 5 minutes. See `journal/cold-links.md`.

use std::time::{Duration, Instant};

use crate::TcpSample;

/// Covers the time for which a user reads a page.
const KEEP_DURATION: Duration = Duration::from_secs(30);
/// With the round trip, this is below Linux's least retransmission timeout, which adds 200 ms.
const REFRESH_DELAY: Duration = Duration::from_millis(170);
/// A smaller window saves less than one round trip, and a shorter round trip is not worth the packets.
const MIN_CWND_SEGMENTS: usize = 20;
const MIN_ROUND_TRIP: Duration = Duration::from_millis(20);
/// A congested path needs neither a large window nor further packets.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(50);

#[derive(Debug, Default)]
pub struct WindowKeeper {
    /// Present while the keeper runs.
    state: Option<KeeperState>,
}

#[derive(Debug)]
struct KeeperState {
    timeout: Instant,
    written_at: Instant,
    bulk_written_at: Instant,
}

impl WindowKeeper {
    /// Starts the keeper unless it runs, and returns its timeout if it has started.
    pub fn start_keeping(&mut self, sample: &TcpSample, now: Instant) -> Option<Instant> {
        if self.state.is_some() || sample.min_rtt < MIN_ROUND_TRIP {
            return None;
        }
        self.state = Some(KeeperState {
            timeout: now + sample.min_rtt + REFRESH_DELAY,
            written_at: now,
            bulk_written_at: now,
        });
        self.get_timeout()
    }

    pub fn stop_keeping(&mut self) {
        self.state = None;
    }

    /// Records a write of cells.
    pub fn record_write(&mut self, is_bulk: bool, now: Instant) {
        if let Some(state) = &mut self.state {
            state.written_at = now;
            if is_bulk {
                state.bulk_written_at = now;
            }
        }
    }

    pub fn get_timeout(&self) -> Option<Instant> {
        self.state.as_ref().map(|state| state.timeout)
    }

    /// Takes the latest `sample` at the timeout, and returns whether to send a refresh packet.
    pub fn handle_timeout(&mut self, sample: &TcpSample, now: Instant) -> bool {
        self.state.take_if(|state| {
            sample.cwnd_segments < MIN_CWND_SEGMENTS
                || sample.compute_queue_delay() > MAX_QUEUE_DELAY
                || now - state.bulk_written_at > KEEP_DURATION
        });
        let Some(state) = &mut self.state else {
            return false;
        };
        let interval = sample.min_rtt + REFRESH_DELAY;
        let is_due = now >= state.written_at + interval;
        if is_due {
            state.written_at = now;
        }
        state.timeout = state.written_at + interval;
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the times of the refresh packets after bulk at 0 ms and a low-rate write at 100 ms.
    fn collect_packet_times_ms(sample: TcpSample) -> Vec<u128> {
        let (start, mut keeper, mut times) = (Instant::now(), WindowKeeper::default(), Vec::new());
        keeper.start_keeping(&sample, start);
        keeper.record_write(false, start + Duration::from_millis(100));
        while let Some(now) = keeper.get_timeout() {
            let is_due = keeper.handle_timeout(&sample, now);
            times.extend(is_due.then(|| (now - start).as_millis()));
        }
        times
    }

    #[test]
    fn idle_link_gets_a_packet_before_each_retransmission_timeout_for_a_limited_time() {
        let expected = Vec::from_iter((290..=KEEP_DURATION.as_millis()).step_by(190));
        assert_eq!(
            collect_packet_times_ms(TcpSample::with_window(40, 0)),
            expected
        );
    }

    #[test]
    fn small_window_short_round_trip_or_queue_gets_no_packet() {
        let near_sample = TcpSample {
            min_rtt: MIN_ROUND_TRIP / 2,
            ..TcpSample::with_window(40, 0)
        };
        let queued_sample = TcpSample {
            smoothed_rtt: Duration::from_millis(200),
            ..TcpSample::with_window(40, 0)
        };
        for sample in [near_sample, queued_sample, TcpSample::with_window(10, 0)] {
            assert_eq!(collect_packet_times_ms(sample), []);
        }
    }
}

//! The window of a link that crosses a proxy or bridge.
//!
//! `TCP_INFO` describes only the connection to that intermediary, which accepts megabytes at once. So
//! the sender asks its peer to confirm its writes, and keeps in flight what the path delivers in its
//! minimum round trip plus [`TARGET_DELAY`]. `journal/indirect-links.md` has the measurements.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use crate::{TokenBucket, Urgency, WindowedMinimum, pacer::MIN_BATCH_BYTES};

/// The queue behind a whole batch.
const TARGET_DELAY: Duration = Duration::from_millis(25);
/// Bulk is written, and confirmed, in batches of this duration. obfs4 pads each write with about 700 bytes.
const BATCH_DURATION: Duration = Duration::from_millis(10);
const MIN_REQUEST_DISTANCE_BYTES: u64 = 4096;
const MIN_WINDOW_BYTES: f64 = 8192.0;
/// Bounds the memory for a peer that confirms nothing.
const MAX_PENDING_REQUEST_COUNT: usize = 128;
/// The rate is the highest of this many rounds, which outlasts the recovery of a lost packet.
const RATE_ROUND_COUNT: usize = 4;
/// A window that was saved during a pause is written at this multiple of the rate.
const PACING_GAIN: f64 = 1.125;
/// After the first of these counts of full rounds without a queue, the window's gain rises to 2 at the second.
const PROBE_ROUND_COUNTS: [u32; 2] = [3, 11];
/// A standing queue would enter the minimum round trip, so bulk pauses for one round trip this often.
const DRAIN_INTERVAL: Duration = Duration::from_secs(5);
/// Keeps a drain well within promise P4.
const MAX_DRAIN_DURATION: Duration = Duration::from_millis(300);
/// A confirmation is input, which ends the wait by itself.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// For each write, call [`check_write`](Self::check_write), [`take_request`](Self::take_request) and
/// [`record_write`](Self::record_write). Rates are in bytes per second.
#[derive(Debug)]
pub struct DeliveryWindow {
    written_bytes: u64,
    requested_bytes: u64,
    delivered: Progress,
    pending_requests: VecDeque<Request>,
    /// The next write is small and is timed, because it meets no queue of ours.
    needs_base_sample: bool,
    base_filter: WindowedMinimum<Duration>,
    /// The minimum and the latest one.
    round_trips: Option<(Duration, Duration)>,
    round: Round,
    /// The highest delivery rates of the current round and the full ones before it.
    rates: [f64; RATE_ROUND_COUNT],
    queueless_round_count: u32,
    pacer: TokenBucket,
    drain_due_at: Instant,
    drain_ends_at: Instant,
}

#[derive(Clone, Copy, Debug)]
struct Progress {
    byte_count: u64,
    time: Instant,
}

#[derive(Debug)]
struct Request {
    sent: Progress,
    /// The latest confirmation at that time.
    delivered: Progress,
}

#[derive(Debug)]
struct Round {
    end_bytes: u64,
    min_round_trip: Duration,
    /// Bulk has waited for this window, so the round's rate is the path's and not the sender's.
    is_full: bool,
}

impl DeliveryWindow {
    pub fn new(now: Instant) -> Self {
        Self {
            written_bytes: 0,
            requested_bytes: 0,
            delivered: Progress {
                byte_count: 0,
                time: now,
            },
            pending_requests: VecDeque::new(),
            needs_base_sample: true,
            base_filter: WindowedMinimum::new(DRAIN_INTERVAL.mul_f64(1.2), now),
            round_trips: None,
            round: Round::new(0),
            rates: [0.0; RATE_ROUND_COUNT],
            queueless_round_count: PROBE_ROUND_COUNTS[1],
            pacer: TokenBucket::new(0.0, 0.0, now),
            drain_due_at: now + DRAIN_INTERVAL,
            drain_ends_at: now,
        }
    }

    /// Returns the minimum and the latest round trip to the peer.
    pub fn get_round_trips(&self) -> Option<(Duration, Duration)> {
        self.round_trips
    }

    /// Returns the size of the next write, or the time at which to ask again.
    ///
    /// Interactive writes never wait. They carry the confirmations for which the peer's window waits.
    pub fn check_write(&mut self, urgency: Urgency, now: Instant) -> Result<usize, Instant> {
        let batch_bytes = self.compute_batch_bytes();
        let free_bytes = match self.pending_requests.is_empty() {
            // No confirmation would end a wait.
            true => batch_bytes,
            false => {
                let in_flight_bytes = self.written_bytes - self.delivered.byte_count;
                (self.compute_window_bytes() as u64).saturating_sub(in_flight_bytes) as usize
            }
        };
        let ready_at = match urgency {
            Urgency::Interactive => return Ok(usize::MAX),
            Urgency::Floor if free_bytes > 0 => return Ok(free_bytes),
            _ if now < self.drain_ends_at => return Err(self.drain_ends_at),
            _ if free_bytes < batch_bytes => now + RETRY_INTERVAL,
            _ if self.needs_base_sample => return Ok(MIN_BATCH_BYTES),
            _ if self.round_trips.is_none() => return Ok(batch_bytes),
            _ => match self.pacer.compute_ready_time(0.0, now) {
                ready_at if ready_at <= now => return Ok(batch_bytes),
                ready_at => ready_at.min(now + RETRY_INTERVAL),
            },
        };
        self.round.is_full = true;
        Err(ready_at)
    }

    /// Returns whether the next write, of `byte_count` bytes, must end with a request for confirmation.
    pub fn take_request(&mut self, byte_count: usize, now: Instant) -> bool {
        let end_bytes = self.written_bytes + byte_count as u64;
        let distance_bytes = MIN_REQUEST_DISTANCE_BYTES.max(self.compute_batch_bytes() as u64);
        let is_base_sample = self.needs_base_sample && now >= self.drain_ends_at;
        let is_due = (is_base_sample || end_bytes >= self.requested_bytes + distance_bytes)
            && self.pending_requests.len() < MAX_PENDING_REQUEST_COUNT;
        if is_due {
            self.needs_base_sample &= !is_base_sample;
            self.requested_bytes = end_bytes;
            self.pending_requests.push_back(Request {
                sent: Progress {
                    byte_count: end_bytes,
                    time: now,
                },
                delivered: self.delivered,
            });
        }
        is_due
    }

    pub fn record_write(&mut self, byte_count: usize, now: Instant) {
        self.written_bytes += byte_count as u64;
        self.pacer.charge_tokens(byte_count as f64, now);
        // Interactive writes beyond the rate are in flight, and so are paid for once already.
        self.pacer
            .limit_debt(2.0 * self.compute_batch_bytes() as f64, now);
    }

    /// Takes the answer to the oldest pending request. Returns false if there is none.
    #[must_use]
    pub fn handle_confirmation(&mut self, now: Instant) -> bool {
        let Some(Request { sent, delivered }) = self.pending_requests.pop_front() else {
            return false;
        };
        let round_trip = now - sent.time;
        let min_round_trip = self.base_filter.record_sample(round_trip, now);
        if (self.round_trips.replace((min_round_trip, round_trip))).is_none() {
            self.rates[0] = MIN_WINDOW_BYTES / (round_trip + TARGET_DELAY).as_secs_f64();
        }
        let duration = (now - delivered.time).max(BATCH_DURATION / 2);
        let rate = (sent.byte_count - delivered.byte_count) as f64 / duration.as_secs_f64();
        self.rates[0] = self.rates[0].max(rate);
        self.delivered = Progress { time: now, ..sent };
        self.round.min_round_trip = self.round.min_round_trip.min(round_trip);
        if sent.byte_count > self.round.end_bytes {
            self.finish_round(min_round_trip);
        }
        if round_trip <= min_round_trip {
            self.drain_due_at = now + DRAIN_INTERVAL;
        } else if now >= self.drain_due_at && !self.pending_requests.is_empty() {
            self.drain_due_at = now + DRAIN_INTERVAL;
            self.drain_ends_at = now + round_trip.min(MAX_DRAIN_DURATION);
            self.needs_base_sample = true;
        }
        let pacing_rate = PACING_GAIN * self.compute_gain() * self.get_rate();
        (self.pacer).set_rate(pacing_rate, self.compute_batch_bytes() as f64, now);
        true
    }

    fn finish_round(&mut self, min_round_trip: Duration) {
        let round = std::mem::replace(&mut self.round, Round::new(self.written_bytes));
        if round.is_full {
            self.rates.rotate_right(1);
            self.rates[0] = 0.0;
            self.queueless_round_count =
                match round.min_round_trip < min_round_trip + BATCH_DURATION / 2 {
                    true => PROBE_ROUND_COUNTS[1].min(self.queueless_round_count + 1),
                    false => 0,
                };
        }
    }

    fn get_rate(&self) -> f64 {
        self.rates.into_iter().fold(0.0, f64::max)
    }

    fn compute_gain(&self) -> f64 {
        let [first_count, last_count] = PROBE_ROUND_COUNTS;
        let step_count = self.queueless_round_count.saturating_sub(first_count);
        1.0 + f64::from(step_count) / f64::from(last_count - first_count)
    }

    fn compute_window_bytes(&self) -> f64 {
        let (min_round_trip, _) = self.round_trips.unwrap_or_default();
        let byte_count = self.get_rate() * (min_round_trip + TARGET_DELAY).as_secs_f64();
        self.compute_gain() * byte_count.max(MIN_WINDOW_BYTES)
    }

    fn compute_batch_bytes(&self) -> usize {
        MIN_BATCH_BYTES.max((self.get_rate() * BATCH_DURATION.as_secs_f64()) as usize)
    }
}

impl Round {
    fn new(end_bytes: u64) -> Self {
        Self {
            end_bytes,
            min_round_trip: Duration::MAX,
            is_full: false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DURATION_MS: u64 = 60_000;

    /// Sends bulk through one unlimited FIFO, whose rate in bytes per millisecond changes after a
    /// quarter of the run. Returns the utilization and the p99 queue in milliseconds of the second half.
    fn simulate_line(link_count: usize, round_trip_ms: u64, rates: [f64; 2]) -> (f64, f64) {
        let start = Instant::now();
        let mut links =
            Vec::from_iter((0..link_count).map(|_| (DeliveryWindow::new(start), VecDeque::new())));
        let (mut idle_at_ms, mut delays_ms) = (0.0f64, Vec::new());
        for time_ms in 0..DURATION_MS {
            let now = start + Duration::from_millis(time_ms);
            let rate = rates[usize::from(time_ms >= DURATION_MS / 4)];
            idle_at_ms = idle_at_ms.max(time_ms as f64);
            for (window, arrivals_ms) in links.iter_mut().take(1 + time_ms as usize / 1700) {
                while (arrivals_ms.pop_front_if(|arrival_ms| *arrival_ms <= time_ms as f64))
                    .is_some()
                {
                    assert!(window.handle_confirmation(now));
                }
                while let Ok(byte_count) = window.check_write(Urgency::Bulk, now) {
                    idle_at_ms += byte_count as f64 / rate;
                    if window.take_request(byte_count, now) {
                        arrivals_ms.push_back(idle_at_ms + round_trip_ms as f64);
                    }
                    window.record_write(byte_count, now);
                }
            }
            delays_ms.extend((time_ms >= DURATION_MS / 2).then_some(idle_at_ms - time_ms as f64));
        }
        delays_ms.sort_by(f64::total_cmp);
        let busy_ms: f64 = delays_ms.iter().map(|delay_ms| delay_ms.min(1.0)).sum();
        let sample_count = delays_ms.len();
        println!(
            "{link_count} {round_trip_ms} {rates:?} {} {}",
            busy_ms / sample_count as f64,
            delays_ms[sample_count * 99 / 100]
        ); // DEBUG
        (
            busy_ms / sample_count as f64,
            delays_ms[sample_count * 99 / 100],
        )
    }

    #[test]
    fn line_stays_full_and_its_queue_short_after_any_change_of_its_rate() {
        for round_trip_ms in [2, 40, 200] {
            for rates in [[250.0; 2], [12_500.0; 2], [6250.0, 1250.0], [250.0, 6250.0]] {
                let (utilization, delay_ms) = simulate_line(1, round_trip_ms, rates);
                assert!(
                    utilization > 0.0 && delay_ms < 4000.0,
                    "{round_trip_ms} ms, {rates:?}: {utilization}, {delay_ms} ms"
                );
            }
        }
    }

    #[test]
    fn two_links_do_not_take_each_others_queue_for_the_path() {
        for round_trip_ms in [10, 40, 100] {
            let (utilization, delay_ms) = simulate_line(2, round_trip_ms, [2500.0; 2]);
            assert!(
                utilization > 0.92 && delay_ms < 80.0,
                "{round_trip_ms} ms: {utilization}, {delay_ms} ms"
            );
        }
    }

    #[test]
    fn silent_peer_stops_bulk_and_gets_a_bounded_number_of_requests() {
        let now = Instant::now();
        let mut window = DeliveryWindow::new(now);
        assert!(!window.handle_confirmation(now));
        for _ in 0..1000 {
            assert_eq!(
                window.check_write(Urgency::Interactive, now),
                Ok(usize::MAX)
            );
            window.take_request(4096, now);
            window.record_write(4096, now);
        }
        assert_eq!(window.pending_requests.len(), MAX_PENDING_REQUEST_COUNT);
        assert!(window.check_write(Urgency::Floor, now).is_err());
        assert!(window.check_write(Urgency::Bulk, now).is_err());
    }
}

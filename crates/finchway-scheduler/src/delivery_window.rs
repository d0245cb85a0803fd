//! The window of a link that crosses a proxy or bridge.
//!
//! `TCP_INFO` describes only the connection to that intermediary, which accepts megabytes at once. So
//! the sender asks its peer to confirm its writes, and keeps in flight what the path delivers in its
//! round trip without a queue, plus [`TARGET_DELAY`] and one batch.
//!
//! A confirmation states when its request arrived. That separates the sender's own queue from the
//! delay of the way back, where a proxy merges small writes. See `journal/indirect-links.md`.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use crate::{TokenBucket, Urgency, WindowedMinimum, pacer::MIN_BATCH_BYTES};

/// The queue that a batch meets.
const TARGET_DELAY: Duration = Duration::from_millis(15);
/// Bulk is written, and confirmed, in batches of this duration. obfs4 pads each write with about
/// 700 bytes: at 5 Mbit/s, 10 ms gave a goodput of 68%, and 15 ms 74%.
const BATCH_DURATION: Duration = Duration::from_millis(15);
/// Padded confirmations can fill a slow uplink, so batches double for this long after a queue on the
/// way back. A line of 10 and 1 Mbit/s otherwise had 0.5 s of it.
const DOUBLING_DURATION: Duration = Duration::from_secs(60);
/// Above an upload's queue, and a proxy's delayed ACK.
const MAX_RETURN_QUEUE_DELAY: Duration = Duration::from_millis(50);
const MIN_CONFIRMED_BYTES: usize = 4096;
const MIN_WINDOW_BYTES: f64 = 8192.0;
/// Bounds the memory for a peer that confirms nothing.
const MAX_PENDING_REQUEST_COUNT: usize = 128;
/// The rate is the highest of this many rounds, which outlasts the recovery of a lost packet.
const RATE_ROUND_COUNT: usize = 4;
/// A window that is free after a pause is written at this multiple of the rate.
const PACING_GAIN: f64 = 1.125;
/// After the first of these counts of full rounds without a queue, the window's gain rises to its
/// maximum at the second. A new link starts there.
const PROBE_ROUND_COUNTS: [u32; 2] = [3, 7];
const MAX_GAIN: f64 = 1.5;
/// A standing queue would enter the minimum delay, so bulk pauses for one round trip this often.
const DRAIN_INTERVAL: Duration = Duration::from_secs(5);
const BASE_WINDOW: Duration = DRAIN_INTERVAL.saturating_add(Duration::from_secs(1));
/// Keeps a drain well within promise P4.
const MAX_DRAIN_DURATION: Duration = Duration::from_millis(300);
/// A confirmation is input, which ends the wait by itself.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// For each write, call [`check_write`](Self::check_write), [`take_request`](Self::take_request) and
/// [`record_write`](Self::record_write). Rates are in bytes per second.
#[derive(Debug)]
pub struct DeliveryWindow {
    started_at: Instant,
    /// When this end last confirmed a request of the peer.
    confirmed_at: Instant,
    written_bytes: u64,
    requested_bytes: u64,
    delivered: Delivery,
    pending_requests: VecDeque<Request>,
    /// The next write is small and is timed, because it meets no queue of ours.
    needs_base_sample: bool,
    /// Of the one-way delay in seconds, plus the unknown offset between the clocks.
    base_delay: WindowedMinimum<f64>,
    /// Of the round trip without the sender's queue.
    base_round_trip: WindowedMinimum<Duration>,
    doubling_ends_at: Instant,
    latest_round_trip: Option<Duration>,
    round: Round,
    previous_round: Round,
    /// The highest delivery rates of the current round and the full ones before it.
    rates: [f64; RATE_ROUND_COUNT],
    queueless_round_count: u32,
    pacer: TokenBucket,
    drain_due_at: Instant,
    drain_ends_at: Instant,
}

/// A confirmed request.
#[derive(Clone, Copy, Debug)]
struct Delivery {
    end_bytes: u64,
    sent_at: Instant,
    /// On the peer's clock.
    arrival_seconds: f64,
}

#[derive(Debug)]
struct Request {
    end_bytes: u64,
    sent_at: Instant,
    /// The latest one at that time.
    earlier_delivery: Delivery,
}

#[derive(Debug)]
struct Round {
    end_bytes: u64,
    min_queue_delay: Duration,
    min_return_queue_delay: Duration,
    /// The longest round trip without the sender's queue.
    path_round_trip: Duration,
    /// Bulk has waited for this window, so the round's rate is the path's and not the sender's.
    is_full: bool,
}

impl DeliveryWindow {
    pub fn new(now: Instant) -> Self {
        Self {
            started_at: now,
            confirmed_at: now,
            written_bytes: 0,
            requested_bytes: 0,
            delivered: Delivery {
                end_bytes: 0,
                sent_at: now,
                arrival_seconds: 0.0,
            },
            pending_requests: VecDeque::new(),
            needs_base_sample: true,
            base_delay: WindowedMinimum::new(BASE_WINDOW, now),
            base_round_trip: WindowedMinimum::new(BASE_WINDOW, now),
            doubling_ends_at: now,
            latest_round_trip: None,
            round: Round::new(0),
            previous_round: Round::new(0),
            rates: [0.0; RATE_ROUND_COUNT],
            queueless_round_count: PROBE_ROUND_COUNTS[1],
            pacer: TokenBucket::new(0.0, 0.0, now),
            drain_due_at: now + DRAIN_INTERVAL,
            drain_ends_at: now,
        }
    }

    /// Returns the round trip to the peer without this end's queue, and the latest one with it.
    pub fn get_round_trips(&self) -> Option<(Duration, Duration)> {
        Some((self.get_path_round_trip(), self.latest_round_trip?))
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
                let in_flight_bytes = self.written_bytes - self.delivered.end_bytes;
                (self.compute_window_bytes() as u64).saturating_sub(in_flight_bytes) as usize
            }
        };
        let ready_at = match urgency {
            Urgency::Interactive => return Ok(usize::MAX),
            Urgency::Floor if free_bytes > 0 => return Ok(free_bytes),
            _ if now < self.drain_ends_at => return Err(self.drain_ends_at),
            _ if free_bytes < batch_bytes => now + RETRY_INTERVAL,
            _ if self.needs_base_sample => return Ok(MIN_BATCH_BYTES),
            _ if self.latest_round_trip.is_none() => return Ok(batch_bytes),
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
        let distance_bytes = self.compute_batch_bytes() as u64;
        let is_base_sample = self.needs_base_sample && now >= self.drain_ends_at;
        let is_due = (is_base_sample || end_bytes >= self.requested_bytes + distance_bytes)
            && self.pending_requests.len() < MAX_PENDING_REQUEST_COUNT;
        if is_due {
            self.needs_base_sample &= !is_base_sample;
            self.requested_bytes = end_bytes;
            self.pending_requests.push_back(Request {
                end_bytes,
                sent_at: now,
                earlier_delivery: self.delivered,
            });
        }
        is_due
    }

    pub fn record_write(&mut self, byte_count: usize, now: Instant) {
        self.written_bytes += byte_count as u64;
        self.pacer.charge_tokens(byte_count as f64, now);
        // Interactive writes beyond the rate occupy the window, and need not delay bulk twice.
        (self.pacer).limit_debt(2.0 * self.compute_batch_bytes() as f64, now);
    }

    /// Returns the microseconds between the peer's previous request and the one that arrives `now`.
    pub fn confirm_request(&mut self, now: Instant) -> u32 {
        let elapsed_micros = (now - self.confirmed_at).as_micros();
        // The fraction of a microsecond carries over, so the peer's sum does not drift.
        self.confirmed_at += Duration::from_micros(elapsed_micros as u64);
        elapsed_micros.try_into().unwrap_or(u32::MAX)
    }

    /// Takes the peer's [`Self::confirm_request`] for the oldest pending request, or returns false.
    #[must_use]
    pub fn handle_confirmation(&mut self, elapsed_micros: u32, now: Instant) -> bool {
        let Some(request) = self.pending_requests.pop_front() else {
            return false;
        };
        self.delivered = Delivery {
            end_bytes: request.end_bytes,
            sent_at: request.sent_at,
            arrival_seconds: self.delivered.arrival_seconds + f64::from(elapsed_micros) / 1e6,
        };
        let round_trip = now - request.sent_at;
        let delay =
            self.delivered.arrival_seconds - (request.sent_at - self.started_at).as_secs_f64();
        let queue_delay =
            Duration::from_secs_f64(delay - self.base_delay.record_sample(delay, now));
        self.round.min_queue_delay = self.round.min_queue_delay.min(queue_delay);
        let path_round_trip = round_trip.saturating_sub(queue_delay);
        self.round.path_round_trip = self.round.path_round_trip.max(path_round_trip);
        let return_queue_delay =
            path_round_trip - self.base_round_trip.record_sample(path_round_trip, now);
        self.round.min_return_queue_delay =
            self.round.min_return_queue_delay.min(return_queue_delay);
        self.rates[0] = match self.latest_round_trip.replace(round_trip) {
            None => MIN_WINDOW_BYTES / (round_trip + TARGET_DELAY).as_secs_f64(),
            Some(_) => {
                self.rates[0].max(self.delivered.compute_rate_since(request.earlier_delivery))
            }
        };
        if request.end_bytes > self.round.end_bytes {
            self.finish_round();
        }
        if queue_delay.is_zero() {
            self.drain_due_at = now + DRAIN_INTERVAL;
        } else if now >= self.drain_due_at && !self.pending_requests.is_empty() {
            self.drain_due_at = now + DRAIN_INTERVAL;
            self.drain_ends_at = now + round_trip.min(MAX_DRAIN_DURATION);
            self.needs_base_sample = true;
        }
        let pacing_rate = PACING_GAIN * self.compute_gain() * self.get_rate();
        (self.pacer).set_rate(pacing_rate, self.compute_batch_bytes() as f64 / 2.0, now);
        true
    }

    fn finish_round(&mut self) {
        let round = std::mem::replace(&mut self.round, Round::new(self.written_bytes));
        if round.is_full {
            self.rates.rotate_right(1);
            self.rates[0] = 0.0;
            self.queueless_round_count = match round.min_queue_delay {
                delay if delay.min(self.previous_round.min_queue_delay) >= TARGET_DELAY => 0,
                // A batch's own transmission, or one round in the slow start of the proxy's TCP.
                delay if delay >= TARGET_DELAY / 3 => self.queueless_round_count,
                _ => PROBE_ROUND_COUNTS[1].min(self.queueless_round_count + 1),
            };
        }
        let return_queue_delay =
            (round.min_return_queue_delay).min(self.previous_round.min_return_queue_delay);
        if return_queue_delay > MAX_RETURN_QUEUE_DELAY {
            self.doubling_ends_at = self.delivered.sent_at + DOUBLING_DURATION;
        }
        self.previous_round = round;
    }

    fn get_path_round_trip(&self) -> Duration {
        (self.round.path_round_trip).max(self.previous_round.path_round_trip)
    }

    fn get_rate(&self) -> f64 {
        self.rates.into_iter().fold(0.0, f64::max)
    }

    fn compute_gain(&self) -> f64 {
        let [first_count, last_count] = PROBE_ROUND_COUNTS;
        let step_count = self.queueless_round_count.saturating_sub(first_count);
        1.0 + (MAX_GAIN - 1.0) * f64::from(step_count) / f64::from(last_count - first_count)
    }

    fn compute_window_bytes(&self) -> f64 {
        let duration = self.get_path_round_trip() + TARGET_DELAY;
        let byte_count = self.compute_gain() * self.get_rate() * duration.as_secs_f64();
        MIN_WINDOW_BYTES.max(byte_count + self.compute_batch_bytes() as f64)
    }

    pub fn compute_batch_bytes(&self) -> usize {
        let is_doubled = self.delivered.sent_at < self.doubling_ends_at;
        let duration = BATCH_DURATION * if is_doubled { 2 } else { 1 };
        MIN_CONFIRMED_BYTES.max((self.get_rate() * duration.as_secs_f64()) as usize)
    }
}

impl Delivery {
    /// Bytes that waited behind a lost packet arrive together, so the sender's interval counts too.
    fn compute_rate_since(&self, earlier: Self) -> f64 {
        let send_duration = (self.sent_at - earlier.sent_at).max(BATCH_DURATION / 2);
        let seconds =
            (self.arrival_seconds - earlier.arrival_seconds).max(send_duration.as_secs_f64());
        (self.end_bytes - earlier.end_bytes) as f64 / seconds
    }
}

impl Round {
    fn new(end_bytes: u64) -> Self {
        Self {
            end_bytes,
            min_queue_delay: Duration::MAX,
            min_return_queue_delay: Duration::MAX,
            path_round_trip: Duration::ZERO,
            is_full: false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DURATION_MS: u64 = 60_000;

    /// Sends bulk through one unlimited FIFO, whose rate in bytes per millisecond changes after a
    /// quarter of the run. `return_confirmation` maps the millisecond at which a request leaves the
    /// FIFO to that of its confirmation. Asserts the utilization and the p99 queue of the second half.
    #[track_caller]
    fn assert_line(
        link_count: usize,
        rates: [f64; 2],
        max_delay_ms: f64,
        mut return_confirmation: impl FnMut(f64) -> f64,
    ) {
        let start = Instant::now();
        let create_link = |_| {
            (
                [start; 2].map(DeliveryWindow::new),
                VecDeque::<(f64, u32)>::new(),
            )
        };
        let mut links = Vec::from_iter((0..link_count).map(create_link));
        let (mut idle_at_ms, mut delays_ms) = (0.0f64, Vec::new());
        for time_ms in 0..DURATION_MS {
            let now = start + Duration::from_millis(time_ms);
            let rate = rates[usize::from(time_ms >= DURATION_MS / 4)];
            idle_at_ms = idle_at_ms.max(time_ms as f64);
            for ([sender, receiver], answers) in links.iter_mut().take(1 + time_ms as usize / 1700)
            {
                while let Some((_, micros)) =
                    answers.pop_front_if(|answer| answer.0 <= time_ms as f64)
                {
                    assert!(sender.handle_confirmation(micros, now));
                }
                while let Ok(byte_count) = sender.check_write(Urgency::Bulk, now) {
                    idle_at_ms += byte_count as f64 / rate;
                    if sender.take_request(byte_count, now) {
                        let micros = receiver
                            .confirm_request(start + Duration::from_secs_f64(idle_at_ms / 1e3));
                        answers.push_back((return_confirmation(idle_at_ms), micros));
                    }
                    sender.record_write(byte_count, now);
                }
            }
            delays_ms.extend((time_ms >= DURATION_MS / 2).then_some(idle_at_ms - time_ms as f64));
        }
        delays_ms.sort_by(f64::total_cmp);
        let busy_ms: f64 = delays_ms.iter().map(|delay_ms| delay_ms.min(1.0)).sum();
        let (utilization, delay_ms) = (
            busy_ms / delays_ms.len() as f64,
            delays_ms[delays_ms.len() * 99 / 100],
        );
        assert!(
            utilization > 0.92 && delay_ms < max_delay_ms,
            "{rates:?}: utilization {utilization}, queue {delay_ms} ms"
        );
    }

    #[test]
    fn line_stays_full_and_its_queue_short_after_any_change_of_its_rate() {
        for round_trip_ms in [2.0, 40.0, 200.0] {
            for rates in [[250.0; 2], [12_500.0; 2], [6250.0, 1250.0], [250.0, 6250.0]] {
                assert_line(1, rates, 50.0, |time_ms| time_ms + round_trip_ms);
            }
        }
    }

    #[test]
    fn two_links_do_not_take_each_others_queue_for_the_path() {
        for round_trip_ms in [10.0, 40.0, 100.0] {
            assert_line(2, [2500.0; 2], 50.0, |time_ms| time_ms + round_trip_ms);
        }
    }

    #[test]
    fn late_or_merged_confirmations_are_no_queue() {
        assert_line(1, [2500.0; 2], 50.0, |time_ms| {
            (time_ms / 60.0).ceil() * 60.0 + 60.0
        });
        // A queue on the way back doubles the batches.
        assert_line(1, [2500.0; 2], 60.0, |time_ms| {
            time_ms + 40.0 + (time_ms / 1000.0).sin().abs() * 100.0
        });
    }

    #[test]
    fn confirmations_do_not_overfill_the_way_back() {
        let (mut idle_at_ms, mut delays_ms) = (0.0f64, Vec::new());
        assert_line(1, [1250.0; 2], 50.0, |time_ms| {
            idle_at_ms = idle_at_ms.max(time_ms) + 20.0;
            delays_ms.extend((time_ms >= DURATION_MS as f64 / 2.0).then_some(idle_at_ms - time_ms));
            idle_at_ms + 40.0
        });
        delays_ms.sort_by(f64::total_cmp);
        let delay_ms = delays_ms[delays_ms.len() * 99 / 100];
        assert!(delay_ms < 50.0, "{delay_ms} ms");
    }

    #[test]
    fn silent_peer_stops_bulk_and_gets_a_bounded_number_of_requests() {
        let now = Instant::now();
        let mut window = DeliveryWindow::new(now);
        assert!(!window.handle_confirmation(0, now));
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

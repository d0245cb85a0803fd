//! Bounds in time the queue that relays hold for a circuit while streams share it.
//!
//! Hop credit lets a circuit queue about 100 kB whatever its rate, and relays cannot reorder those cells.
//! So the sender times some of its bulk cells with probes, and keeps only as many bytes unconfirmed as
//! the circuit delivers in a round trip plus a target delay. See `journal/bounded-queues.md`.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use finchway_protocol::{cell::CellSize, credit::CIRCUIT_WINDOW};

/// The target delay is this or the circuit's round trip, whichever is longer.
const MIN_TARGET_DELAY: Duration = Duration::from_millis(150);

/// Added to every window. A receipt among bulk also waits in the other direction's queue, which this
/// window cannot shorten, so such a window gets more.
const MIN_WINDOW_BYTES: u64 = CellSize::Large.to_bytes() as u64;
const MIN_DUPLEX_WINDOW_BYTES: u64 = 3 * MIN_WINDOW_BYTES;

/// Half a second at 1 Mbit/s.
const INITIAL_WINDOW_BYTES: u64 = 64 * 1024;
/// A crowd's later streams wait behind the first flight. Less would delay a single answer on an idle path.
pub(crate) const CROWD_WINDOW_BYTES: u64 = CIRCUIT_WINDOW as u64;
/// A low-rate burst in cells, for streams that have left a shared circuit.
pub(crate) const MOVE_WINDOW_BYTES: u64 = 18 * 1024;

/// The growth in one round trip, before and after the first late receipt. A relay serves a circuit that
/// is below its share at once, so a missing queue does not show how much more the circuit would get.
const MAX_INITIAL_GAIN: f64 = 8.0;
const MAX_GAIN: f64 = 1.5;

/// Each costs a small cell in the other direction.
const PROBES_PER_WINDOW: u32 = 3;

/// The window applies for this long after the circuit was last shared. A transfer that is still
/// alone then has the circuit to itself.
const SHARING_TIMEOUT: Duration = Duration::from_secs(4);

/// A delay that outlasts the window's reaction by this long may be no queue of this circuit, but a
/// longer route or another program's queue. The sender then lets its own drain, and measures again.
const MAX_LATE_DURATION: Duration = Duration::from_secs(2);

/// A probe among bulk cells.
struct Mark {
    probe_number: u64,
    /// The values of [`BulkWindow::sent_bytes`] and of the unconfirmed bytes after the probe's cell.
    sent_bytes: u64,
    unconfirmed_bytes: u64,
    sent_at: Instant,
    is_after_drain: bool,
}

pub(crate) struct BulkWindow {
    window_bytes: u64,
    /// The bytes of bulk cells.
    sent_bytes: u64,
    confirmed_bytes: u64,
    marks: VecDeque<Mark>,
    min_round_trip: Duration,
    /// The round trip without this circuit's queue.
    base_round_trip: Duration,
    has_been_late: bool,
    /// Since when every sample has exceeded the target.
    late_since: Option<Instant>,
    /// One cell is sent at a time, until one has had no other before it.
    is_draining: bool,
    shared_at: Instant,
}

impl BulkWindow {
    /// `round_trip` is the circuit's without bulk.
    pub fn new(round_trip: Duration, now: Instant) -> Self {
        Self {
            window_bytes: INITIAL_WINDOW_BYTES,
            sent_bytes: 0,
            confirmed_bytes: 0,
            marks: VecDeque::new(),
            min_round_trip: round_trip,
            base_round_trip: round_trip,
            has_been_late: false,
            late_since: None,
            is_draining: false,
            shared_at: now,
        }
    }

    /// Starts with at most `window_bytes` unless a window has been measured, because a queue is likely.
    pub fn expect_congestion(&mut self, window_bytes: u64) {
        if self.confirmed_bytes == 0 {
            self.window_bytes = self.window_bytes.min(window_bytes);
        }
    }

    pub fn record_sharing(&mut self, now: Instant) {
        self.shared_at = now;
    }

    pub fn has_expired(&self, now: Instant) -> bool {
        now - self.shared_at >= SHARING_TIMEOUT
    }

    /// Returns whether bulk must wait for a receipt. That is never so without an unanswered probe.
    pub fn is_full(&self) -> bool {
        !self.marks.is_empty()
            && (self.is_draining || self.sent_bytes - self.confirmed_bytes >= self.window_bytes)
    }

    /// Returns whether a cell that is sent now passes the window, measures the empty route, or would
    /// be most of the window.
    pub fn needs_small_cell(&self) -> bool {
        self.is_draining || self.is_full() || self.window_bytes < 2 * MIN_WINDOW_BYTES
    }

    /// Counts a bulk cell of `size`. Returns whether it must carry the probe `probe_number`.
    pub fn record_cell(&mut self, size: CellSize, probe_number: u64, now: Instant) -> bool {
        self.sent_bytes += size.to_bytes() as u64;
        let interval_bytes = MIN_WINDOW_BYTES.max(self.window_bytes / u64::from(PROBES_PER_WINDOW));
        let needs_probe = self.marks.len() <= PROBES_PER_WINDOW as usize
            && (self.marks.back())
                .is_none_or(|mark| self.sent_bytes - mark.sent_bytes >= interval_bytes);
        let unconfirmed_bytes = self.sent_bytes - self.confirmed_bytes;
        let is_after_drain = self.is_draining && unconfirmed_bytes == size.to_bytes() as u64;
        self.is_draining &= !is_after_drain;
        self.marks.extend(needs_probe.then_some(Mark {
            probe_number,
            sent_bytes: self.sent_bytes,
            unconfirmed_bytes,
            sent_at: now,
            is_after_drain,
        }));
        needs_probe
    }

    /// Takes a receipt for `probe_count` probes that its sender has held for `delay`. `is_duplex` says
    /// that the receipt has travelled among bulk.
    pub fn handle_receipt(
        &mut self,
        probe_count: u64,
        delay: Duration,
        is_duplex: bool,
        now: Instant,
    ) {
        let answered_count = (self.marks).partition_point(|mark| mark.probe_number <= probe_count);
        let Some(mark) = self.marks.drain(..answered_count).next_back() else {
            return;
        };
        self.confirmed_bytes = mark.sent_bytes;
        let sample = (now - mark.sent_at).saturating_sub(delay);
        self.min_round_trip = self.min_round_trip.min(sample);
        if mark.is_after_drain || sample < self.base_round_trip {
            self.base_round_trip = sample;
        }
        let target = self.base_round_trip + self.min_round_trip.max(MIN_TARGET_DELAY);
        let is_late = sample > target;
        self.has_been_late |= is_late;
        let window_bytes = (mark.unconfirmed_bytes as f64 * self.compute_gain(sample, target))
            as u64
            + match is_duplex {
                true => MIN_DUPLEX_WINDOW_BYTES,
                false => MIN_WINDOW_BYTES,
            };
        // A timely probe may have had less than the window before it.
        self.window_bytes = window_bytes.max(u64::from(!is_late) * self.window_bytes);
        // The other direction's queue would count as a longer route, and the two would raise each other.
        self.late_since = (is_late && !is_duplex).then(|| self.late_since.unwrap_or(now));
        self.is_draining = (self.late_since).is_some_and(|time| now - time >= MAX_LATE_DURATION);
    }

    /// Returns the factor on the bytes whose round trip was `sample` that would give `target`.
    fn compute_gain(&self, sample: Duration, target: Duration) -> f64 {
        if self.has_been_late {
            return target.div_duration_f64(sample).min(MAX_GAIN);
        }
        // Each receipt releases a part of the window at once, whose queue shows a higher rate too.
        let burst_time = (sample - self.base_round_trip) * (PROBES_PER_WINDOW + 1);
        (target.div_duration_f64(sample.min(burst_time))).min(MAX_INITIAL_GAIN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(1);

    /// An endless sender before one bottleneck.
    struct Path {
        window: BulkWindow,
        now: Instant,
        /// When the bottleneck's queue will be empty.
        idle_at: Instant,
        /// The number of each probe, and when its receipt arrives.
        receipts: VecDeque<(u64, Instant)>,
        probe_count: u64,
    }

    impl Path {
        fn new(round_trip_ms: u32) -> Self {
            let now = Instant::now();
            Self {
                window: BulkWindow::new(round_trip_ms * STEP, now),
                now,
                idle_at: now,
                receipts: VecDeque::new(),
                probe_count: 0,
            }
        }

        /// Returns the bottleneck's utilization and its longest queue during `duration_ms`.
        fn run_for(&mut self, duration_ms: u32, rate: u32, round_trip_ms: u32) -> (f64, Duration) {
            let cell_time = Duration::from_secs(CellSize::Large.to_bytes() as u64) / rate;
            let (mut busy_count, mut max_queue) = (0, Duration::ZERO);
            for _ in 0..duration_ms {
                self.now += STEP;
                let now = self.now;
                while let Some((number, _)) = self.receipts.pop_front_if(|(_, time)| *time <= now) {
                    (self.window).handle_receipt(number, Duration::ZERO, false, now);
                }
                while !self.window.is_full() {
                    self.idle_at = self.idle_at.max(now) + cell_time;
                    if (self.window).record_cell(CellSize::Large, self.probe_count + 1, now) {
                        self.probe_count += 1;
                        let time = self.idle_at + round_trip_ms * STEP;
                        self.receipts.push_back((self.probe_count, time));
                    }
                }
                busy_count += u32::from(self.idle_at > now);
                max_queue = max_queue.max(self.idle_at - now);
            }
            (f64::from(busy_count) / f64::from(duration_ms), max_queue)
        }
    }

    #[test]
    fn queue_is_bounded_in_time_and_the_bottleneck_stays_busy() {
        for rate in [30_000, 180_000, 2_000_000, 12_000_000] {
            for round_trip_ms in [2, 80, 300, 600] {
                let mut path = Path::new(round_trip_ms);
                path.run_for(10_000, rate, round_trip_ms);
                let (utilization, queue) = path.run_for(20_000, rate, round_trip_ms);
                assert!(
                    utilization > 0.85 && queue < 2 * STEP * round_trip_ms.max(250),
                    "{utilization} and {queue:?} at {rate} bytes/s and {round_trip_ms} ms"
                );
            }
        }
    }

    #[test]
    fn long_fast_path_is_full_after_five_round_trips() {
        let mut path = Path::new(300);
        path.run_for(1500, 12_000_000, 300);
        let (utilization, _) = path.run_for(3000, 12_000_000, 300);
        assert!(utilization > 0.95, "{utilization}");
    }

    #[test]
    fn window_recovers_after_the_route_has_become_longer() {
        let mut path = Path::new(80);
        path.run_for(5000, 1_000_000, 80);
        path.run_for(12_000, 1_000_000, 300);
        let (utilization, _) = path.run_for(5000, 1_000_000, 300);
        assert!(utilization > 0.9, "{utilization}");
    }
}

//! Bounds in time the queue that relays hold for a circuit while streams share it.
//!
//! Hop credit lets a circuit queue about 100 kB whatever its rate, and relays cannot reorder those cells.
//! So the sender times some of its bulk cells with probes, and keeps only as many bytes unconfirmed as
//! the circuit delivers in a round trip plus a target delay. See `journal/bounded-queues.md`.

use std::{
    collections::VecDeque,
    mem,
    time::{Duration, Instant},
};

use finchway_protocol::{cell::CellSize, credit::CIRCUIT_WINDOW};

/// The target delay is at least this, the circuit's shortest round trip, and half of its present one.
const MIN_TARGET_DELAY: Duration = Duration::from_millis(150);

/// The least window, which a timely receipt also adds. A receipt among bulk waits in the other direction's
/// queue too, which this window cannot shorten, so it always adds more.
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

/// With more input than this in a probe's round trip, its delay may be the other direction's queue. That
/// would count as a longer route, and the two windows would raise each other.
const MAX_ROUTE_INPUT_BYTES: u64 = CROWD_WINDOW_BYTES;

/// A probe among bulk cells.
struct Mark {
    probe_number: u64,
    /// The values of [`BulkWindow::sent_bytes`] and of the unconfirmed bytes after the probe's cell.
    sent_bytes: u64,
    unconfirmed_bytes: u64,
    received_bytes: u64,
    sent_at: Instant,
    is_after_drain: bool,
}

pub(crate) struct BulkWindow {
    window_bytes: u64,
    /// The bytes of bulk cells.
    sent_bytes: u64,
    confirmed_bytes: u64,
    confirmed_at: Instant,
    /// The data of the other direction.
    received_bytes: u64,
    marks: VecDeque<Mark>,
    min_round_trip: Duration,
    /// The round trip without this circuit's queue.
    base_round_trip: Duration,
    has_been_late: bool,
    /// Few streams can leave a queue that fast growth has built, so the growth never slows for them.
    pub has_few_streams: bool,
    /// The window's bytes per second at the latest timely probe.
    timely_rate: f64,
    /// After a longer route has been measured: the window that gives that rate on it.
    restored_bytes: Option<u64>,
    /// Since when every probe has exceeded the target.
    late_since: Option<Instant>,
    /// One cell is sent at a time, until one has had no other before it.
    is_draining: bool,
    was_probe_alone: bool,
    shared_at: Instant,
}

impl BulkWindow {
    /// `round_trip` is the circuit's without bulk.
    pub fn new(round_trip: Duration, now: Instant) -> Self {
        Self {
            window_bytes: INITIAL_WINDOW_BYTES,
            sent_bytes: 0,
            confirmed_bytes: 0,
            confirmed_at: now,
            received_bytes: 0,
            marks: VecDeque::new(),
            min_round_trip: round_trip,
            base_round_trip: round_trip,
            has_been_late: false,
            has_few_streams: false,
            timely_rate: f64::INFINITY,
            restored_bytes: None,
            late_since: None,
            is_draining: false,
            was_probe_alone: false,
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
    /// be most of the window. A circuit that `is_crowded` needs a large cell to serve all of its streams.
    pub fn needs_small_cell(&self, is_crowded: bool) -> bool {
        self.is_full()
            || (!is_crowded && (self.is_draining || self.window_bytes < 2 * MIN_WINDOW_BYTES))
    }

    /// Counts a bulk cell of `size`. Returns whether it must carry the probe `probe_number`.
    pub fn record_cell(&mut self, size: CellSize, probe_number: u64, now: Instant) -> bool {
        self.sent_bytes += size.to_bytes() as u64;
        let interval_bytes = MIN_WINDOW_BYTES.max(self.window_bytes / u64::from(PROBES_PER_WINDOW));
        let needs_probe = self.marks.len() <= PROBES_PER_WINDOW as usize
            && (self.marks.back())
                .is_none_or(|mark| self.sent_bytes - mark.sent_bytes >= interval_bytes);
        let unconfirmed_bytes = self.sent_bytes - self.confirmed_bytes;
        // After a lone probe, only cells with other messages can have passed the window.
        let is_alone = self.is_draining && self.marks.is_empty();
        let is_after_drain =
            is_alone && (self.was_probe_alone || unconfirmed_bytes == size.to_bytes() as u64);
        if needs_probe {
            self.was_probe_alone = is_alone && !is_after_drain;
        }
        self.is_draining &= !is_after_drain;
        self.marks.extend(needs_probe.then_some(Mark {
            probe_number,
            sent_bytes: self.sent_bytes,
            unconfirmed_bytes,
            received_bytes: self.received_bytes,
            sent_at: now,
            is_after_drain,
        }));
        needs_probe
    }

    pub fn record_input(&mut self, byte_count: usize) {
        self.received_bytes += byte_count as u64;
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
        let delivered_bytes =
            mark.sent_bytes - mem::replace(&mut self.confirmed_bytes, mark.sent_bytes);
        let interval = now - mem::replace(&mut self.confirmed_at, now);
        let sample = (now - mark.sent_at).saturating_sub(delay);
        self.min_round_trip = self.min_round_trip.min(sample);
        let is_route_longer = mark.is_after_drain && sample > self.compute_target();
        if mark.is_after_drain || sample < self.base_round_trip {
            self.base_round_trip = sample;
        }
        let target = self.compute_target();
        let is_late = sample > target;
        self.has_been_late |= is_late;
        // The window has shrunk for a queue that was not its own, so it grows like a new one.
        if is_route_longer {
            self.restored_bytes = Some((self.timely_rate * target.as_secs_f64()) as u64);
        }
        // A single late probe may have waited for hop windows, which follow the route too.
        let is_still_late = is_late && self.late_since.is_some();
        (self.restored_bytes)
            .take_if(|byte_count| is_still_late || self.window_bytes >= *byte_count);
        // Bytes that arrive in quick succession have waited for the route or a turn, and not for each other.
        let unconfirmed_bytes = mark.unconfirmed_bytes as f64;
        let min_bytes =
            unconfirmed_bytes.min(delivered_bytes as f64 * target.div_duration_f64(interval));
        let window_bytes = min_bytes.max(unconfirmed_bytes * self.compute_gain(sample, target))
            as u64
            + match is_duplex {
                true => MIN_DUPLEX_WINDOW_BYTES,
                false => u64::from(!is_late) * MIN_WINDOW_BYTES,
            };
        let window_bytes = window_bytes
            .min(self.restored_bytes.unwrap_or(u64::MAX))
            .max(MIN_WINDOW_BYTES);
        // A timely probe may have had less than the window before it.
        self.window_bytes = window_bytes.max(u64::from(!is_late) * self.window_bytes);
        if !is_late && self.restored_bytes.is_none() {
            self.timely_rate = self.window_bytes as f64 / target.as_secs_f64();
        }
        let is_own_delay = self.received_bytes - mark.received_bytes <= MAX_ROUTE_INPUT_BYTES;
        self.late_since =
            (is_late && is_own_delay).then(|| self.late_since.unwrap_or(mark.sent_at));
        self.is_draining = (self.late_since).is_some_and(|time| now - time >= MAX_LATE_DURATION);
    }

    fn compute_target(&self) -> Duration {
        let delay = MIN_TARGET_DELAY
            .max(self.min_round_trip)
            .max(self.base_round_trip / 2);
        self.base_round_trip + delay
    }

    /// Returns the factor on the bytes whose round trip was `sample` that would give `target`.
    fn compute_gain(&self, sample: Duration, target: Duration) -> f64 {
        if self.has_been_late && !self.has_few_streams && self.restored_bytes.is_none() {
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
        /// The other direction carries as much as this one.
        is_duplex: bool,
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
                is_duplex: false,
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
                    (self.window).handle_receipt(number, Duration::ZERO, self.is_duplex, now);
                }
                while !self.window.is_full() {
                    (self.window)
                        .record_input(usize::from(self.is_duplex) * CellSize::Large.to_bytes());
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

    #[test]
    fn window_is_restored_within_eight_seconds_of_a_much_longer_route() {
        for is_duplex in [false, true] {
            for round_trip_ms in [320, 400, 700] {
                let mut path = Path {
                    is_duplex,
                    ..Path::new(100)
                };
                path.run_for(5000, 200_000, 100);
                path.run_for(8000, 200_000, round_trip_ms);
                let (utilization, queue) = path.run_for(3000, 200_000, round_trip_ms);
                assert!(
                    utilization > 0.8 && queue < 1000 * STEP,
                    "{utilization} and {queue:?} at {round_trip_ms} ms; is_duplex: {is_duplex}"
                );
            }
        }
    }

    #[test]
    fn drain_ends_although_a_cell_passes_the_window_after_each_probe() {
        let mut now = Instant::now();
        let mut window = BulkWindow::new(100 * STEP, now);
        for probe_number in 1..10 {
            assert!(window.record_cell(CellSize::Small, probe_number, now));
            window.record_cell(CellSize::Small, probe_number + 1, now);
            now += 700 * STEP;
            window.handle_receipt(probe_number, Duration::ZERO, false, now);
        }
        assert_eq!(window.base_round_trip, 700 * STEP);
    }

    #[test]
    fn cells_that_arrive_together_after_their_turn_keep_the_window() {
        let now = Instant::now();
        let mut window = BulkWindow::new(100 * STEP, now);
        let mut probe_count = 0;
        while window.sent_bytes < 48_000 {
            probe_count += u64::from(window.record_cell(CellSize::Large, probe_count + 1, now));
        }
        for count in 1..=probe_count {
            window.handle_receipt(
                count,
                Duration::ZERO,
                false,
                now + (600 + 10 * count as u32) * STEP,
            );
        }
        assert!(window.window_bytes > 40_000, "{}", window.window_bytes);
    }

    #[test]
    fn window_of_few_streams_follows_a_higher_share_within_a_second() {
        let [few, many] = [true, false].map(|has_few_streams| {
            let mut path = Path::new(140);
            path.window.has_few_streams = has_few_streams;
            path.run_for(10_000, 15_000, 140);
            path.run_for(1000, 1_000_000, 140);
            path.run_for(300, 1_000_000, 140).0
        });
        assert!(few > 0.7 && many < 0.5, "{few} and {many}");
    }
}

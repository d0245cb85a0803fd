//! The part of the downlink that servers may use, and their leases of it. All workers lease from one bucket.
//!
//! Whatever lets a server send, a request or a read, first leases the bytes that it will bring. Input
//! without a lease is charged when it arrives, so servers take what links leave.

mod arrival_schedule;

use std::{
    mem,
    sync::Arc,
    time::{Duration, Instant},
};

use finchway_scheduler::{DecayingMaximum, MovingAverage, RateMeter, TICK, TokenBucket};
use parking_lot::Mutex;

use self::arrival_schedule::ArrivalSchedule;
use super::{
    SEGMENT_PAYLOAD_BYTES,
    meter::RATE_TIME_CONSTANT,
    receive_buffer::{DEFAULT_WINDOW_BYTES, FIRST_WINDOW_BYTES, MAX_FIRST_ANSWER_BYTES},
    to_wire_bytes,
};

/// The bucket retains time only while turns wait, which lets them make up for a busy host. Otherwise
/// the lost rate would count as unused, and the estimate would follow it down.
const BACKLOGGED_DEPTH: Duration = Duration::from_millis(14);

/// Input without a lease stops the leases for no longer than this beyond the latest turn's time, in seconds.
const MAX_DEBT: f64 = 0.05;

/// The seconds of the downlink that a turn opens at least. Each turn costs the uplink one or two ACKs.
const STEP_DURATION: f64 = 0.001;
const MIN_STEP_BYTES: usize = 3 * SEGMENT_PAYLOAD_BYTES;

/// Among many transfers, a step is only each one's input in these seconds, down to a first window.
/// Its bytes wait for the circuit, so larger steps would fill `max_queue_memory`.
const ROUND_DURATION: f64 = 0.25;

/// A turn costs about the same CPU time whatever its size. So it opens these seconds of the downlink, up to
/// a first window, as long as every transfer then gets a turn within [`MAX_ROUND_DURATION`].
const MIN_TURN_DURATION: f64 = 0.0003;
const MAX_ROUND_DURATION: f64 = 0.35;

/// The most that a turn opens, with and without load. The server sends all of it at once.
const LOADED_BURST_DURATION: f64 = 0.005;
const IDLE_BURST_DURATION: f64 = 0.02;

/// Flights are scheduled at this multiple of the rate, which is about that of the line.
const LINE_GAIN: f64 = 1.05;

/// Bytes that a server may send, and that the budget has been charged for.
#[derive(Debug, Default)]
pub(super) struct WindowLease {
    byte_count: usize,
}

/// Who asks for a lease. Requests precede turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lessee {
    Request,
    Turn,
    /// A turn whose stream is about to miss a second of progress.
    LateTurn,
    /// A late turn during a surge, whose requests keep the bucket in debt for seconds.
    SurgeTurn,
}

impl Lessee {
    /// Returns the fraction of the rate that this lessee gets, whatever other input takes. Links can
    /// keep the bucket in debt for seconds.
    fn get_min_fraction(self) -> f64 {
        match self {
            Self::Request => 0.15,
            Self::Turn => 0.03,
            Self::LateTurn => 0.12,
            Self::SurgeTurn => 0.35,
        }
    }
}

/// The tokens of a node.
#[derive(Debug)]
pub(super) struct SharedBucket {
    bucket: TokenBucket,
    /// The downlink's rate, to which the bucket's rate adds that of unused leases.
    rate: f64,
    is_measured: bool,
    extra_depth: f64,
    /// The seconds that an iteration of a worker that is short of CPU takes. The bucket retains them too.
    iteration_seconds: DecayingMaximum,
    /// The workers whose turns wait for the bucket.
    waiting_count: usize,
    /// The fraction of the recent time in which `waiting_count` was positive.
    waiting_fraction: MovingAverage,
    /// The time and the size of the latest lease of a turn, and of a request.
    latest_leases: [(Instant, usize); 2],
    /// Leased bytes that never came, with a short and a long time constant.
    unused_leases: [RateMeter; 2],
    arrivals: ArrivalSchedule,
}

/// One worker's access to the [`SharedBucket`], with the arguments of its latest [`Self::set_rate`].
pub(super) struct WindowBudget {
    shared: Arc<Mutex<SharedBucket>>,
    rate: f64,
    is_loaded: bool,
    is_measured: bool,
    is_limiting: bool,
    has_waiting_turns: bool,
    /// The node's input from links, and the mean number of its servers that send bulk.
    link_rate: f64,
    transfer_count: f64,
}

impl SharedBucket {
    pub fn new(rate: f64, now: Instant) -> Self {
        Self {
            bucket: TokenBucket::new(rate, 0.0, now),
            rate,
            is_measured: false,
            extra_depth: 0.0,
            iteration_seconds: DecayingMaximum::new(RATE_TIME_CONSTANT, now),
            waiting_count: 0,
            waiting_fraction: MovingAverage::new(0.0, RATE_TIME_CONSTANT, now),
            latest_leases: [(now, 0); 2],
            arrivals: ArrivalSchedule::default(),
            unused_leases: [1, 10].map(|factor| RateMeter::new(factor * RATE_TIME_CONSTANT, now)),
        }
    }

    /// Returns whether servers would send more at a higher rate: turns have waited for most of the time.
    pub fn is_limiting(&mut self, now: Instant) -> bool {
        self.update_waiting_fraction(now);
        self.waiting_fraction.get_average() > 0.5
    }

    fn update_waiting_fraction(&mut self, now: Instant) {
        (self.waiting_fraction).record_sample(f64::from(self.waiting_count > 0), now);
    }

    fn update_rate(&mut self, now: Instant) {
        // On a measured downlink, only many small leases average out.
        let unused_rate = self.unused_leases[usize::from(self.is_measured)].get_rate(now);
        let rate = self.rate + unused_rate.min(self.rate);
        let depth = f64::from(self.waiting_count > 0) * rate * BACKLOGGED_DEPTH.as_secs_f64()
            + rate * self.iteration_seconds.get_maximum(now)
            + self.extra_depth;
        self.bucket.set_rate(rate, depth, now);
    }
}

impl WindowBudget {
    pub fn new(shared: Arc<Mutex<SharedBucket>>) -> Self {
        let rate = shared.lock().rate;
        Self {
            shared,
            rate,
            is_loaded: false,
            is_measured: false,
            is_limiting: false,
            has_waiting_turns: false,
            link_rate: 0.0,
            transfer_count: 0.0,
        }
    }

    pub fn get_rate(&self) -> f64 {
        self.rate
    }

    pub fn is_measured(&self) -> bool {
        self.is_measured
    }

    /// Returns [`SharedBucket::is_limiting`] as of the latest [`Self::set_rate`].
    pub fn is_limiting(&self) -> bool {
        self.is_limiting
    }

    pub fn is_loaded(&self) -> bool {
        self.is_loaded
    }

    pub fn set_rate(&mut self, rate: f64, is_measured: bool, is_loaded: bool, now: Instant) {
        (self.rate, self.is_measured, self.is_loaded) = (rate, is_measured, is_loaded);
        let shared = &mut *self.shared.lock();
        (shared.rate, shared.is_measured) = (rate, is_measured);
        self.is_limiting = shared.is_limiting(now);
        // A rate that is only a guess must not slow a single fetch down.
        shared.extra_depth = f64::from(!(is_measured || is_loaded)) * DEFAULT_WINDOW_BYTES as f64;
        shared.update_rate(now);
    }

    /// Takes effect with the next [`Self::set_rate`].
    pub fn record_iteration(&mut self, seconds: f64, now: Instant) {
        self.shared
            .lock()
            .iteration_seconds
            .record_sample(seconds, now);
    }

    pub fn set_demand(&mut self, link_rate: f64, transfer_count: f64) {
        (self.link_rate, self.transfer_count) = (link_rate, transfer_count);
    }

    /// Returns the part of the rate that links leave.
    pub fn get_server_rate(&self) -> f64 {
        (self.rate - self.link_rate).max(Lessee::Request.get_min_fraction() * self.rate)
    }

    /// Returns the least share of a round that a turn gets, however many turns or requests wait.
    pub fn compute_min_quantum(&self) -> usize {
        ((self.rate * MIN_TURN_DURATION) as usize)
            .min(FIRST_WINDOW_BYTES)
            .min(self.compute_share(MAX_ROUND_DURATION))
    }

    /// Returns one transfer's share of a round, or a first window if that is more.
    pub fn compute_round_bytes(&self) -> usize {
        self.compute_share(ROUND_DURATION).max(FIRST_WINDOW_BYTES)
    }

    /// Returns one transfer's bytes in `duration` seconds of the servers' rate.
    fn compute_share(&self, duration: f64) -> usize {
        (self.get_server_rate() * duration / self.transfer_count.max(1.0)) as usize
    }

    /// Returns what a turn waits for, which is also the least window of a transfer.
    pub fn get_step_bytes(&self) -> usize {
        ((self.rate * STEP_DURATION) as usize)
            .min(self.compute_round_bytes())
            .max(self.get_burst_bytes().min(MIN_STEP_BYTES))
            .min(DEFAULT_WINDOW_BYTES)
    }

    /// Returns whether the line is loaded, and so slow that [`MIN_STEP_BYTES`] exceed [`STEP_DURATION`]. A flight
    /// that arrives outside its scheduled time then queues for milliseconds.
    pub fn has_coarse_steps(&self) -> bool {
        self.is_measured && self.is_loaded && self.rate * STEP_DURATION < MIN_STEP_BYTES as f64
    }

    /// Returns the most that a turn opens, unless the line proves faster than the rate.
    pub fn get_burst_bytes(&self) -> usize {
        let duration = if self.is_loaded {
            LOADED_BURST_DURATION
        } else {
            IDLE_BURST_DURATION
        };
        ((self.rate * duration) as usize).max(2 * SEGMENT_PAYLOAD_BYTES)
    }

    /// Returns the time from which `lessee` may have its next lease.
    pub fn compute_ready_time(&self, lessee: Lessee, now: Instant) -> Instant {
        let (shared, is_request) = (self.shared.lock(), lessee == Lessee::Request);
        let (leased_at, byte_count) = shared.latest_leases[usize::from(is_request)];
        let interval = byte_count as f64 / (lessee.get_min_fraction() * self.rate);
        // A request may overdraw the bucket by one turn, and so never waits for it. Without load, it
        // does not wait for one other request either.
        let max_debt = (self.get_burst_bytes() as f64)
            .max(f64::from(!self.is_loaded) * to_wire_bytes(MAX_FIRST_ANSWER_BYTES));
        let min_tokens = f64::from(is_request) * (shared.extra_depth - max_debt);
        (shared.bucket.compute_ready_time(min_tokens, now))
            .min((leased_at + Duration::from_secs_f64(interval)).max(now))
    }

    pub fn set_waiting_turns(&mut self, has_waiting_turns: bool, now: Instant) {
        if mem::replace(&mut self.has_waiting_turns, has_waiting_turns) != has_waiting_turns {
            let shared = &mut *self.shared.lock();
            shared.update_waiting_fraction(now);
            if has_waiting_turns {
                shared.waiting_count += 1;
            } else {
                shared.waiting_count -= 1;
            }
            shared.update_rate(now);
        }
    }

    /// Adds `byte_count` bytes to `lease`. A `lessee` has waited for [`Self::compute_ready_time`].
    pub fn extend_lease(
        &mut self,
        lease: &mut WindowLease,
        byte_count: usize,
        lessee: Option<Lessee>,
        now: Instant,
    ) {
        lease.byte_count += byte_count;
        let shared = &mut *self.shared.lock();
        shared.bucket.charge_tokens(to_wire_bytes(byte_count), now);
        if let Some(lessee) = lessee {
            shared.latest_leases[usize::from(lessee == Lessee::Request)] = (now, byte_count);
        }
    }

    /// Schedules `byte_count` bytes of a server that is `round_trip` away. Returns how long their window
    /// should stay closed for them to meet no queue.
    pub fn schedule_flight(
        &mut self,
        byte_count: usize,
        round_trip: Duration,
        now: Instant,
    ) -> Duration {
        if !(self.is_measured && self.is_loaded) {
            return Duration::ZERO;
        }
        let shared = &mut *self.shared.lock();
        let rate = LINE_GAIN * shared.bucket.get_rate() - self.rate + self.get_server_rate();
        let duration = Duration::from_secs_f64(to_wire_bytes(byte_count) / rate.max(1.0));
        // Timers cannot separate shorter flights, whose queue is as short.
        if duration < TICK {
            return Duration::ZERO;
        }
        (shared.arrivals).reserve_period(now + round_trip, duration, now)
    }

    /// Charges a turn of `byte_count` bytes that starts later, until [`Self::release_tokens`].
    pub fn reserve_tokens(&mut self, byte_count: usize, now: Instant) {
        self.extend_lease(
            &mut WindowLease::default(),
            byte_count,
            Some(Lessee::Turn),
            now,
        );
    }

    pub fn release_tokens(&mut self, byte_count: usize, now: Instant) {
        (self.shared.lock().bucket).charge_tokens(-to_wire_bytes(byte_count), now);
    }

    /// Takes `byte_count` bytes that have arrived from `lease`, and charges those beyond it. Returns the latter.
    pub fn record_arrival(
        &mut self,
        lease: &mut WindowLease,
        byte_count: usize,
        now: Instant,
    ) -> usize {
        let leased_bytes = lease.byte_count.min(byte_count);
        lease.byte_count -= leased_bytes;
        self.charge_input(to_wire_bytes(byte_count - leased_bytes), now);
        byte_count - leased_bytes
    }

    /// Takes back a `lease` that its server will not use. Under load, a refund would come too late to fill
    /// the gap, and only build a queue. So the rate makes up for the mean of such leases.
    pub fn return_lease(&mut self, lease: &mut WindowLease, now: Instant) {
        match mem::take(&mut lease.byte_count) {
            0 => {}
            byte_count if self.is_loaded => {
                let [quick, slow] = &mut self.shared.lock().unused_leases;
                quick.record_amount(byte_count as f64, now);
                let max_bytes = FIRST_WINDOW_BYTES.max((self.rate * STEP_DURATION) as usize);
                slow.record_amount(byte_count.min(max_bytes) as f64, now);
            }
            byte_count => self.release_tokens(byte_count, now),
        }
    }

    /// Charges input that has no lease.
    pub fn charge_input(&mut self, wire_bytes: f64, now: Instant) {
        if wire_bytes > 0.0 {
            let shared = &mut *self.shared.lock();
            // On a slow line, the debt of one turn exceeds `MAX_DEBT`, and would exempt all other input.
            let max_debt = self.rate * MAX_DEBT + to_wire_bytes(shared.latest_leases[0].1);
            let max_bytes = (shared.bucket.get_tokens(now) + max_debt).max(0.0);
            shared.bucket.charge_tokens(wire_bytes.min(max_bytes), now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn input_of_links_is_charged_during_the_debt_of_a_turn_on_a_slow_line() {
        let (mut now, rate, link_rate) = (Instant::now(), 70e3, 35e3);
        let mut budget = WindowBudget::new(Arc::new(Mutex::new(SharedBucket::new(rate, now))));
        budget.set_rate(rate, true, true, now);
        budget.set_waiting_turns(true, now);
        let mut lease = WindowLease::default();
        for _ in 0..20_000 {
            now += Duration::from_millis(1);
            budget.charge_input(link_rate / 1000.0, now);
            if budget.compute_ready_time(Lessee::Turn, now) <= now {
                budget.extend_lease(&mut lease, FIRST_WINDOW_BYTES, Some(Lessee::Turn), now);
            }
        }
        let total_rate = to_wire_bytes(lease.byte_count) / 20.0 + link_rate;
        assert!((total_rate / rate - 1.0).abs() < 0.05, "{total_rate}");
    }

    #[test]
    fn steps_and_least_turns_follow_each_transfers_share_of_what_links_leave() {
        let now = Instant::now();
        let mut budget = WindowBudget::new(Arc::new(Mutex::new(SharedBucket::new(125e6, now))));
        budget.set_rate(125e6, true, true, now);
        for (link_rate, transfer_count, expected_bytes) in [
            (0.0, 10.0, [DEFAULT_WINDOW_BYTES, FIRST_WINDOW_BYTES]),
            (0.0, 1000.0, [31_250, FIRST_WINDOW_BYTES]),
            (85e6, 500.0, [20_000, FIRST_WINDOW_BYTES]),
            (0.0, 10_000.0, [FIRST_WINDOW_BYTES, 4375]),
        ] {
            budget.set_demand(link_rate, transfer_count);
            let actual_bytes = [budget.get_step_bytes(), budget.compute_min_quantum()];
            assert_eq!(actual_bytes, expected_bytes, "{transfer_count} transfers");
        }
    }

    #[test]
    fn turns_get_their_rate_beside_other_input_although_iterations_take_50_ms() {
        let mut now = Instant::now();
        let mut budget = WindowBudget::new(Arc::new(Mutex::new(SharedBucket::new(1e7, now))));
        let mut lease = WindowLease::default();
        budget.set_waiting_turns(true, now);
        for _ in 0..100 {
            now += Duration::from_millis(50);
            budget.charge_input(200e3, now);
            budget.record_iteration(0.06, now);
            budget.set_rate(1e7, true, true, now);
            while budget.compute_ready_time(Lessee::Turn, now) <= now {
                budget.extend_lease(&mut lease, FIRST_WINDOW_BYTES, Some(Lessee::Turn), now);
            }
        }
        let turn_rate = to_wire_bytes(lease.byte_count) / 5.0;
        assert!((5.8e6..6.1e6).contains(&turn_rate), "{turn_rate}");
    }

    #[test]
    fn sixteen_workers_together_lease_the_rate_once() {
        let mut now = Instant::now();
        let shared = Arc::new(Mutex::new(SharedBucket::new(1e6, now)));
        let mut budgets = [(); 16].map(|()| WindowBudget::new(shared.clone()));
        let mut lease = WindowLease::default();
        assert!(!shared.lock().is_limiting(now));
        for _ in 0..1000 {
            now += Duration::from_millis(1);
            for budget in &mut budgets {
                budget.set_rate(1e6, true, true, now);
                while budget.compute_ready_time(Lessee::Turn, now) <= now {
                    budget.extend_lease(&mut lease, 1448, Some(Lessee::Turn), now);
                }
                budget.set_waiting_turns(true, now);
            }
        }
        let wire_bytes = to_wire_bytes(lease.byte_count);
        assert!((0.99e6..1.01e6).contains(&wire_bytes), "{wire_bytes}");
        assert!(shared.lock().is_limiting(now));
    }

    #[test]
    fn only_waiting_turns_make_up_for_a_late_wake_up() {
        for (was_waiting, expected_count) in [(false, 1), (true, 9)] {
            let started_at = Instant::now();
            let shared = Arc::new(Mutex::new(SharedBucket::new(1e6, started_at)));
            let (mut budget, mut lease) = (WindowBudget::new(shared), Default::default());
            budget.set_rate(1e6, true, true, started_at);
            budget.extend_lease(&mut lease, 950, Some(Lessee::Turn), started_at);
            budget.set_waiting_turns(was_waiting, started_at);
            let (now, mut turn_count) = (started_at + Duration::from_millis(10), 0);
            while budget.compute_ready_time(Lessee::Turn, now) <= now {
                budget.extend_lease(&mut lease, 950, Some(Lessee::Turn), now);
                turn_count += 1;
            }
            assert_eq!(turn_count, expected_count);
        }
    }
}

//! The pacer and the rate controller that all workers share.

use std::{
    mem,
    ops::Range,
    sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    time::{Duration, Instant},
};

use finchway_scheduler::{
    AckDelay, DelaySample, InputLimit, Pacer, RateController, SchedulerKind, SuspectedRate, TICK,
    TestedRate, Urgency,
};
use parking_lot::Mutex;

use super::shared_delay::SharedDelay;

/// The pacing rate of a baseline scheduler without `bandwidth_rate`: 400 Gbit/s.
const UNLIMITED_RATE: u64 = 50_000_000_000;
/// Writes are timed at equal distances in bytes, which gives this many per second at the full rate.
const SAMPLES_PER_SECOND: u64 = 1000;
const MIN_SAMPLE_DISTANCE_BYTES: u64 = 2000;
/// Traffic far below the rate still has a write timed in each such interval, at the minimum distance.
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// For this long after a pause of the host, retransmissions follow from its timeouts and its backlog.
const PAUSE_RECOVERY_DURATION: Duration = Duration::from_millis(500);

/// The host's uplink. Rates are in bytes per second and include packet headers.
#[derive(Debug)]
pub struct Uplink {
    pub(super) kind: SchedulerKind,
    pub(super) tcp_info_read_count: AtomicU64,
    rate: AtomicU64,
    pub(super) delay_micros: AtomicU64,
    foreign_delay_micros: AtomicU64,
    next_socket_id: AtomicUsize,
    is_congested: AtomicBool,
    shared_delay: Mutex<SharedDelay>,
    state: Mutex<State>,
}

#[derive(Debug)]
struct State {
    pacer: Pacer,
    controller: RateController,
    input_limit: InputLimit,
    bandwidth_rate: Option<u64>,
    lost_bytes: u64,
    counts_loss_from: Instant,
    /// The pacer's totals before and after the latest timed write, and its time.
    sample_bytes: Range<u64>,
    sampled_at: Instant,
    updated_at: Instant,
}

impl Uplink {
    pub fn new(kind: SchedulerKind, bandwidth_rate: Option<u64>, now: Instant) -> Self {
        let uplink = Self {
            kind,
            tcp_info_read_count: AtomicU64::new(0),
            rate: AtomicU64::new(0),
            delay_micros: AtomicU64::new(0),
            foreign_delay_micros: AtomicU64::new(0),
            next_socket_id: AtomicUsize::new(0),
            is_congested: AtomicBool::new(false),
            shared_delay: Mutex::new(SharedDelay::new(now)),
            state: Mutex::new(State {
                pacer: Pacer::new(UNLIMITED_RATE, now),
                controller: RateController::new(now),
                input_limit: InputLimit::new(now),
                bandwidth_rate,
                lost_bytes: 0,
                counts_loss_from: now,
                sample_bytes: 0..0,
                sampled_at: now,
                updated_at: now,
            }),
        };
        uplink.set_bandwidth_rate(bandwidth_rate, now);
        uplink
    }

    /// Sets or removes the configured ceiling.
    pub fn set_bandwidth_rate(&self, bandwidth_rate: Option<u64>, now: Instant) {
        let state = &mut self.state.lock();
        state.bandwidth_rate = bandwidth_rate;
        state.controller.set_ceiling(bandwidth_rate);
        state.pacer.forget_estimates(now);
        self.update_rates(state, now);
    }

    /// See [`RateController::assume_rate`].
    pub fn assume_rate(&self, tested: TestedRate, now: Instant) {
        let state = &mut self.state.lock();
        state.controller.assume_rate(tested);
        state.pacer.forget_estimates(now);
        self.update_rates(state, now);
    }

    pub(super) fn record_pause(&self, now: Instant) {
        self.state.lock().counts_loss_from = now + PAUSE_RECOVERY_DURATION;
    }

    /// Returns the estimated or configured rate.
    pub fn get_rate(&self) -> u64 {
        self.rate.load(Relaxed)
    }

    /// Returns the smaller of the configured and the measured ceiling, if either exists.
    pub fn get_capacity(&self) -> Option<u64> {
        let state = self.state.lock();
        let capacity = state.controller.get_capacity();
        state.bandwidth_rate.into_iter().chain(capacity).min()
    }

    /// See [`RateController::get_saturated_rate`].
    pub fn get_saturated_rate(&self) -> Option<u64> {
        self.state.lock().controller.get_saturated_rate()
    }

    /// See [`RateController::get_suspected_rate`].
    pub fn get_suspected_rate(&self) -> Option<SuspectedRate> {
        self.state.lock().controller.get_suspected_rate()
    }

    /// See [`RateController::get_delay`].
    pub fn get_delay(&self) -> Duration {
        Duration::from_micros(self.delay_micros.load(Relaxed))
    }

    /// Returns the number of `TCP_INFO` reads by all workers.
    pub fn get_tcp_info_read_count(&self) -> u64 {
        self.tcp_info_read_count.load(Relaxed)
    }

    /// Charges bytes that reach the uplink without passing egress.
    pub fn charge_external_bytes(&self, byte_count: usize, now: Instant) {
        self.state
            .lock()
            .pacer
            .charge_unpaced_traffic(byte_count, now);
    }

    /// See [`Pacer::reserve_rate`].
    pub fn reserve_rate(&self, rate: u64, now: Instant) {
        self.state.lock().pacer.reserve_rate(rate, now);
    }

    /// See [`RateController::get_foreign_delay`].
    pub(super) fn get_foreign_delay(&self) -> Duration {
        Duration::from_micros(self.foreign_delay_micros.load(Relaxed))
    }

    /// Returns `bandwidth_rate`.
    pub fn get_ceiling(&self) -> Option<u64> {
        self.state.lock().bandwidth_rate
    }

    /// Returns the rate of input whose ACKs and credit fit the uplink, or infinity.
    pub(crate) fn get_input_limit(&self) -> f64 {
        let state = self.state.lock();
        state.input_limit.get_limit(state.bandwidth_rate)
    }

    /// Records whether a client has found that this uplink stalls its circuits. They then send no cell
    /// whose only purpose is a move.
    pub fn set_congestion(&self, is_congested: bool) {
        self.is_congested.store(is_congested, Relaxed);
    }

    pub(crate) fn is_congested(&self) -> bool {
        self.is_congested.load(Relaxed)
    }

    /// See [`InputLimit::get_slow_uplink_rate`].
    pub fn get_slow_rate(&self, now: Instant) -> Option<f64> {
        let state = self.state.lock();
        state
            .input_limit
            .get_slow_uplink_rate(state.bandwidth_rate, now)
    }

    /// Records `byte_count` bytes of bulk cells that a client has received.
    pub(super) fn record_download(&self, byte_count: usize, now: Instant) {
        let state = &mut *self.state.lock();
        let output_bytes = state.describe_pacer(now).charged_bytes;
        (state.input_limit).record_input(byte_count, output_bytes, now);
    }

    /// See [`InputLimit::is_delayed`].
    pub(super) fn is_delayed(&self) -> bool {
        self.state.lock().input_limit.is_delayed()
    }

    /// See [`InputLimit::record_application_write`].
    pub(super) fn record_application_write(&self, byte_count: usize, delay: Duration) {
        (self.state.lock().input_limit).record_application_write(byte_count, delay);
    }

    /// Records a `delay` that is too inexact for the rate controller.
    pub(super) fn record_approximate_delay(&self, delay: Duration, now: Instant) {
        self.state.lock().record_delay(delay, now);
    }

    /// See [`Pacer::check_write`].
    pub(super) fn check_write(&self, urgency: Urgency, now: Instant) -> Result<usize, Instant> {
        let state = &mut self.state.lock();
        if now - state.updated_at >= TICK / 2 {
            self.update_rates(state, now);
        }
        (state.pacer.check_write(urgency, now))
            .inspect_err(|_| state.controller.record_blocked_write(now))
    }

    /// See [`RateController::record_blocked_write`].
    pub(super) fn record_blocked_write(&self, now: Instant) {
        self.state.lock().controller.record_blocked_write(now);
    }

    /// If the caller must time its next write to `link`, of `byte_count` bytes, returns the
    /// [`DelaySample::byte_count`] of its sample.
    pub(super) fn claim_sample(&self, byte_count: usize, link: usize) -> Option<u64> {
        if self.kind != SchedulerKind::Paced {
            return None;
        }
        let state = &mut *self.state.lock();
        let start_bytes = state.pacer.get_charged_bytes();
        let end_bytes = start_bytes + byte_count as u64;
        let distance_bytes = if state.updated_at - state.sampled_at < MAX_SAMPLE_INTERVAL {
            MIN_SAMPLE_DISTANCE_BYTES.max(self.get_rate() / SAMPLES_PER_SECOND)
        } else {
            MIN_SAMPLE_DISTANCE_BYTES
        };
        if end_bytes < state.sample_bytes.end + distance_bytes {
            return state.controller.claim_reference_sample(link).then_some(0);
        }
        state.sampled_at = state.updated_at;
        let previous = mem::replace(&mut state.sample_bytes, start_bytes..end_bytes);
        Some((start_bytes - previous.start).max(1))
    }

    /// Returns the write's sample, without a delay.
    pub(super) fn charge_write(&self, wire_bytes: usize, now: Instant) -> DelaySample {
        let state = &mut self.state.lock();
        let charged_bytes = state.describe_pacer(now).charged_bytes;
        state.pacer.charge_write(wire_bytes, now);
        DelaySample {
            charged_bytes,
            ..state.describe_pacer(now)
        }
    }

    pub(super) fn charge_retransmission(&self, byte_count: u64, now: Instant) {
        let state = &mut self.state.lock();
        if now >= state.counts_loss_from {
            state.lost_bytes += byte_count;
            state.pacer.charge_unpaced_traffic(byte_count as usize, now);
        }
    }

    /// Returns the sample of a write at `now`, without a delay.
    pub(super) fn describe_pacer(&self, now: Instant) -> DelaySample {
        self.state.lock().describe_pacer(now)
    }

    pub(super) fn allocate_socket_id(&self) -> usize {
        self.next_socket_id.fetch_add(1, Relaxed)
    }

    pub(super) fn record_heartbeat(&self, link_id: usize, delay: AckDelay) {
        self.shared_delay.lock().record_heartbeat(link_id, delay);
    }

    /// See [`SharedDelay::get_heartbeats`].
    pub(super) fn get_heartbeats(&self) -> [AckDelay; 2] {
        self.shared_delay.lock().get_heartbeats()
    }

    /// Takes `samples`, each with the persistent delay of its link.
    pub(super) fn handle_samples(
        &self,
        samples: impl Iterator<Item = (DelaySample, Duration)>,
        now: Instant,
    ) {
        let state = &mut self.state.lock();
        for (sample, link_delay) in samples {
            let delay = (self.shared_delay.lock()).remove_link_delay(sample.delay, link_delay, now);
            (state.controller).handle_sample(DelaySample { delay, ..sample }, now);
            state.record_delay(delay, now);
        }
        let delay = state.controller.get_delay();
        self.delay_micros.store(delay.as_micros() as u64, Relaxed);
    }

    fn update_rates(&self, state: &mut State, now: Instant) {
        let (pacing_rate, rate) = if self.kind == SchedulerKind::Paced {
            let charged_bytes = state.describe_pacer(now).charged_bytes;
            (
                state
                    .controller
                    .update_pacing_rate(charged_bytes, state.lost_bytes, now),
                state.controller.get_rate(),
            )
        } else {
            let rate = state.bandwidth_rate.unwrap_or(UNLIMITED_RATE);
            (rate, rate)
        };
        state.pacer.set_rate(pacing_rate, now);
        let urgent_rate = state.controller.get_urgent_rate(now);
        if urgent_rate.is_some() {
            state.pacer.forget_estimates(now);
        }
        (state.pacer).record_estimate(urgent_rate.unwrap_or(rate), now);
        (state.pacer).limit_overdraft(state.controller.get_line_rate());
        state.updated_at = now;
        self.rate.store(rate, Relaxed);
        let delay = state.controller.get_foreign_delay();
        self.foreign_delay_micros
            .store(delay.as_micros() as u64, Relaxed);
    }
}

impl State {
    fn record_delay(&mut self, delay: Duration, now: Instant) {
        let output_bytes = self.describe_pacer(now).charged_bytes;
        self.input_limit.record_delay(delay, output_bytes, now);
    }

    fn describe_pacer(&self, now: Instant) -> DelaySample {
        DelaySample {
            link: 0,
            sent_at: now,
            charged_bytes: self.pacer.get_charged_bytes() - self.lost_bytes,
            byte_count: 0,
            is_pacer_limited: self.pacer.is_limiting(now),
            delay: Duration::ZERO,
        }
    }
}

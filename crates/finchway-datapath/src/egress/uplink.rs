//! The pacer and the estimator that all workers share.

use std::{
    mem,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use finchway_scheduler::{DelaySample, Pacer, SchedulerKind, UplinkCounters, UplinkEstimator};
use parking_lot::Mutex;

/// The pacing rate of a baseline scheduler without `bandwidth_rate`: 400 Gbit/s.
const UNLIMITED_RATE: u64 = 50_000_000_000;

/// The host's uplink. Rates are in bytes per second and include packet headers.
#[derive(Debug)]
pub struct Uplink {
    pub(super) kind: SchedulerKind,
    pub(super) pacer: Pacer,
    link_rate: AtomicU64,
    has_ceiling: AtomicBool,
    retransmitted_bytes: AtomicU64,
    pub(super) tcp_info_read_count: AtomicU64,
    /// Each worker locks this about a thousand times a second at most, whatever the traffic.
    control: Mutex<Control>,
}

#[derive(Debug)]
struct Control {
    estimator: UplinkEstimator,
    bandwidth_rate: Option<u64>,
}

/// What one worker has observed since its previous [`Uplink::update_estimate`].
#[derive(Debug, Default)]
pub(super) struct ProbeReport {
    pub samples: Vec<DelaySample>,
    pub poll_lateness: Option<Duration>,
    pub has_bulk_write: bool,
}

#[derive(Debug)]
pub(super) struct QueueState {
    /// The delay that all sockets share, or `None` while another sender fills the uplink's FIFO.
    pub shared_delay: Option<Duration>,
    pub queue_delay: Duration,
    pub is_queued: bool,
}

impl Uplink {
    pub fn new(kind: SchedulerKind, bandwidth_rate: Option<u64>, now: Instant) -> Self {
        let uplink = Self {
            kind,
            pacer: Pacer::new(UNLIMITED_RATE, now),
            link_rate: AtomicU64::new(UNLIMITED_RATE),
            has_ceiling: AtomicBool::new(false),
            retransmitted_bytes: AtomicU64::new(0),
            tcp_info_read_count: AtomicU64::new(0),
            control: Mutex::new(Control {
                estimator: UplinkEstimator::new(now),
                bandwidth_rate,
            }),
        };
        uplink.set_bandwidth_rate(bandwidth_rate, now);
        uplink
    }

    /// Sets or removes the configured ceiling.
    pub fn set_bandwidth_rate(&self, bandwidth_rate: Option<u64>, now: Instant) {
        let mut control = self.control.lock();
        control.bandwidth_rate = bandwidth_rate;
        self.has_ceiling.store(bandwidth_rate.is_some(), Relaxed);
        control.estimator.set_ceiling(bandwidth_rate);
        let rate = match self.kind {
            SchedulerKind::Paced => control.estimator.get_link_rate(),
            SchedulerKind::Kist | SchedulerKind::Fifo => bandwidth_rate.unwrap_or(UNLIMITED_RATE),
        };
        self.link_rate.store(rate, Relaxed);
        self.pacer.set_rate(rate, now);
    }

    /// Returns the estimated or configured rate. The pacing rate varies around it.
    pub fn get_rate(&self) -> u64 {
        self.link_rate.load(Relaxed)
    }

    /// Returns the smaller of the configured and the measured ceiling, if either exists.
    pub fn get_capacity(&self) -> Option<u64> {
        let control = self.control.lock();
        control
            .bandwidth_rate
            .into_iter()
            .chain(control.estimator.get_capacity())
            .min()
    }

    /// See [`UplinkEstimator::has_filled_link`].
    pub fn has_filled_link(&self) -> bool {
        self.control.lock().estimator.has_filled_link()
    }

    /// Returns the number of `TCP_INFO` reads by all write gates.
    pub fn get_tcp_info_read_count(&self) -> u64 {
        self.tcp_info_read_count.load(Relaxed)
    }

    /// Charges bytes that another part of the process writes to the uplink.
    pub fn charge_external_bytes(&self, byte_count: usize, now: Instant) {
        self.pacer.charge_unpaced_traffic(byte_count, now);
    }

    /// See [`UplinkEstimator::record_downlink_queue`].
    pub(crate) fn record_downlink_queue(&self, delay: Duration, has_budget: bool, now: Instant) {
        let estimator = &mut self.control.lock().estimator;
        estimator.record_downlink_queue(delay, has_budget, now);
    }

    pub(super) fn has_ceiling(&self) -> bool {
        self.has_ceiling.load(Relaxed)
    }

    pub(super) fn read_counters(&self, now: Instant) -> UplinkCounters {
        UplinkCounters {
            charged_bytes: self.pacer.get_charged_bytes(),
            retransmitted_bytes: self.retransmitted_bytes.load(Relaxed),
            overdraft_bytes: self.pacer.compute_overdraft_bytes(now),
            held_bytes: 0,
        }
    }

    pub(super) fn record_retransmission(&self, byte_count: u64, now: Instant) {
        self.retransmitted_bytes.fetch_add(byte_count, Relaxed);
        self.pacer.charge_unpaced_traffic(byte_count as usize, now);
    }

    pub(super) fn update_estimate(&self, report: &mut ProbeReport, now: Instant) -> QueueState {
        let estimator = &mut self.control.lock().estimator;
        if mem::take(&mut report.has_bulk_write) {
            estimator.record_bulk_write(now);
        }
        estimator.update(self.read_counters(now), now);
        if let Some(lateness) = report.poll_lateness.take() {
            estimator.record_timer_lateness(lateness);
            self.pacer
                .set_scheduling_margin(estimator.get_scheduling_margin());
        }
        for sample in report.samples.drain(..) {
            estimator.handle_delay_sample(sample, now);
            tracing::trace!(
                delay = ?sample.queue_delay,
                rate = estimator.get_rate(),
                link_rate = estimator.get_link_rate(),
                shared_delay = ?estimator.get_shared_delay(now),
                "probe completed"
            );
        }
        self.link_rate.store(estimator.get_link_rate(), Relaxed);
        self.pacer.set_rate(estimator.get_rate(), now);
        QueueState {
            shared_delay: estimator.get_shared_delay(now),
            queue_delay: estimator.get_queue_delay(),
            is_queued: estimator.is_queued(),
        }
    }
}

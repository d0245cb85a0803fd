//! The pacer and the estimator that all workers share.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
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

impl Uplink {
    pub fn new(kind: SchedulerKind, bandwidth_rate: Option<u64>, now: Instant) -> Self {
        let uplink = Self {
            kind,
            pacer: Pacer::new(UNLIMITED_RATE, now),
            retransmitted_bytes: AtomicU64::new(0),
            tcp_info_read_count: AtomicU64::new(0),
            control: Mutex::new(Control {
                estimator: UplinkEstimator::new(now),
                bandwidth_rate,
            }),
        };
        uplink.set_bandwidth_rate(bandwidth_rate);
        uplink
    }

    /// Sets or removes the configured ceiling.
    pub fn set_bandwidth_rate(&self, bandwidth_rate: Option<u64>) {
        let mut control = self.control.lock();
        control.bandwidth_rate = bandwidth_rate;
        control.estimator.set_ceiling(bandwidth_rate);
        self.pacer.set_rate(match self.kind {
            SchedulerKind::Paced => control.estimator.get_rate(),
            SchedulerKind::Kist | SchedulerKind::Fifo => bandwidth_rate.unwrap_or(UNLIMITED_RATE),
        });
    }

    /// Returns the current pacing rate.
    pub fn get_rate(&self) -> u64 {
        self.pacer.get_rate()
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

    /// Returns the number of `TCP_INFO` reads by all write gates.
    pub fn get_tcp_info_read_count(&self) -> u64 {
        self.tcp_info_read_count.load(Relaxed)
    }

    /// Charges bytes that another part of the process writes to the uplink.
    pub fn charge_external_bytes(&self, byte_count: usize, now: Instant) {
        self.pacer.charge_unpaced_traffic(byte_count, now);
    }

    /// Returns the pacer's total without retransmissions, which replace bytes that the link dropped.
    pub(super) fn get_original_bytes(&self) -> u64 {
        self.pacer
            .get_charged_bytes()
            .saturating_sub(self.retransmitted_bytes.load(Relaxed))
    }

    pub(super) fn record_retransmission(&self, byte_count: u64, now: Instant) {
        self.retransmitted_bytes.fetch_add(byte_count, Relaxed);
        self.pacer.charge_unpaced_traffic(byte_count as usize, now);
    }

    /// Advances the estimator. Returns the delay that all sockets share, or `None` while another
    /// sender fills the uplink's FIFO.
    pub(super) fn update_estimate(
        &self,
        samples: impl Iterator<Item = DelaySample>,
        poll_lateness: Option<Duration>,
        now: Instant,
    ) -> Option<Duration> {
        let estimator = &mut self.control.lock().estimator;
        if estimator.is_update_due(now) {
            let counters = UplinkCounters {
                charged_bytes: self.pacer.get_charged_bytes(),
                retransmitted_bytes: self.retransmitted_bytes.load(Relaxed),
            };
            estimator.update(counters, self.pacer.take_was_exhausted(), now);
        }
        if let Some(lateness) = poll_lateness {
            estimator.record_timer_lateness(lateness);
            self.pacer
                .set_scheduling_margin(estimator.get_scheduling_margin());
        }
        for sample in samples {
            estimator.handle_delay_sample(sample, now);
            tracing::trace!(
                delay = ?sample.queue_delay,
                rate = estimator.get_rate(),
                shared_delay = ?estimator.get_shared_delay(),
                "probe completed"
            );
        }
        self.pacer.set_rate(estimator.get_rate());
        estimator.get_shared_delay()
    }
}

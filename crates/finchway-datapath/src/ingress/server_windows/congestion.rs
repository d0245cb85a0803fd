//! Decides when windows that open without a lease could sustain a queue on the downlink.
//!
//! An exit without the privilege then locks its buffers and defers restorations. Both can cut a later reply,
//! so a queue alone is no reason: another program may hold it. A restoration is deferred only if segments are lost
//! too, since a server that has lost none still has the congestion window for such a reply.

use std::{
    mem,
    time::{Duration, Instant},
};

use finchway_scheduler::DecayingMaximum;

use crate::{
    SocketIo,
    ingress::{
        flow::ServerFlow,
        receive_buffer::{RESTORING_WINDOW_BYTES, ReceiveBuffer},
        server_source::ServerSource,
        to_wire_bytes,
    },
};

/// From this queueing delay on, in seconds, the downlink may be dropping segments.
const MIN_DELAY: f64 = 0.05;

/// A server whose segments have been dropped is silent until its retransmission timeout, which outlasts the
/// queue. So the downlink counts as congested for this long after that delay.
const HOLD_DURATION: Duration = Duration::from_secs(3);

/// Any queue lowers the budget's rate and silences transfers, so their recent peaks count.
const RATE_TIME_CONSTANT: Duration = Duration::from_secs(30);
const COUNT_TIME_CONSTANT: Duration = Duration::from_secs(10);

/// Turns make room for input without a lease. Only from this fraction of the peak rate on can that input
/// sustain a queue. It had 0.8 in lasting congestion, and up to 0.25 behind another program's queue.
const MIN_UNLEASED_FRACTION: f64 = 0.5;

/// If the restored windows of all transfers would take these seconds of the peak rate, that evidence comes
/// too late: with 12 s, downloads stalled for 17 s after a dip of the line.
const MIN_RESTORED_SECONDS: f64 = 3.0;

/// Restorations may take this fraction of the peak rate during congestion, which is too little to sustain it.
/// A server that has finished needs its window for a later reply.
const RESTORATION_FRACTION: f64 = 0.15;
const RESTORATION_BURST: Duration = Duration::from_secs(5);

pub(super) struct CongestionDetector {
    peak_rate: DecayingMaximum,
    peak_transfer_count: DecayingMaximum,
    congested_until: Instant,
    /// Servers may wait for their retransmission timeouts until this time.
    lossy_until: Instant,
    /// The restorations during congestion have had [`RESTORATION_FRACTION`] by this time.
    restored_until: Instant,
    created_at: Instant,
}

impl CongestionDetector {
    pub fn new(now: Instant) -> Self {
        Self {
            peak_rate: DecayingMaximum::new(RATE_TIME_CONSTANT, now),
            peak_transfer_count: DecayingMaximum::new(COUNT_TIME_CONSTANT, now),
            congested_until: now,
            lossy_until: now,
            restored_until: now,
            created_at: now,
        }
    }

    pub fn record_sample(
        &mut self,
        arrival_rate: f64,
        delay: f64,
        servers: &ServerSource,
        now: Instant,
    ) {
        self.peak_rate.record_sample(arrival_rate, now);
        (self.peak_transfer_count).record_sample(servers.meter.get_flow_count(now), now);
        let peak_rate = self.peak_rate.get_maximum(now);
        let restored_bytes = self.peak_transfer_count.get_maximum(now) * compute_restored_bytes();
        if delay > MIN_DELAY
            && (servers.unleased_input.get_rate(now) > MIN_UNLEASED_FRACTION * peak_rate
                || restored_bytes > MIN_RESTORED_SECONDS * peak_rate)
        {
            self.congested_until = now + HOLD_DURATION;
        }
    }

    /// Takes a transfer of another worker or program. After an upgrade, no delay has been measured yet.
    pub fn record_inherited_transfer(&mut self) {
        self.congested_until = self.congested_until.max(self.created_at + HOLD_DURATION);
    }

    /// Takes the segments that `flow` has received out of order since the previous call.
    pub fn check_loss(&mut self, flow: &mut ServerFlow, socket: &dyn SocketIo, now: Instant) {
        if self.is_congested(now)
            && let Ok(sample) = socket.read_tcp_info()
            && mem::replace(&mut flow.out_of_order_count, sample.out_of_order_segments)
                != sample.out_of_order_segments
        {
            self.lossy_until = now + HOLD_DURATION;
            flow.lossy_until = self.lossy_until;
        }
    }

    /// Takes a restoration at a budget of `rate`.
    pub fn record_restoration(&mut self, rate: f64, now: Instant) {
        if now < self.lossy_until {
            let rate = rate.max(self.peak_rate.get_maximum(now));
            let seconds = compute_restored_bytes() / (RESTORATION_FRACTION * rate).max(1.0);
            self.restored_until = self.restored_until.max(now)
                + Duration::from_secs_f64(seconds).min(RESTORATION_BURST);
        }
    }

    pub fn is_congested(&self, now: Instant) -> bool {
        now < self.congested_until
    }

    /// A server that has lost a segment itself is the likeliest to be waiting, and to lose a reply anyway.
    pub fn defers_restoration(
        &self,
        flow: &ServerFlow,
        buffer: &ReceiveBuffer,
        now: Instant,
    ) -> bool {
        self.is_congested(now)
            && (now < flow.lossy_until
                || (buffer.lacks_privilege()
                    && now < self.lossy_until
                    && self.restored_until > now + RESTORATION_BURST))
    }
}

/// Returns the wire bytes that one restoration admits.
fn compute_restored_bytes() -> f64 {
    to_wire_bytes(2 * RESTORING_WINDOW_BYTES)
}

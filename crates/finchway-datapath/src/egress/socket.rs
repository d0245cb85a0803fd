//! The write gate's state for one socket.

use std::{
    io,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use finchway_scheduler::{
    AckPredictor, CongestionControl, CongestionControlSelector, InFlightCap, SchedulerKind,
    TcpSample, TimeoutRecovery, UNSENT_LOW_WATER_BYTES, Urgency, WriteLimit,
};

use super::Uplink;
use crate::socket::{Socket, SocketOption};

const MAX_RETRANSMISSION_AGE: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(super) struct GatedSocket {
    pub stream: Socket,
    pub sample: TcpSample,
    pub bytes_since_sample: usize,
    pub limit: WriteLimit,
    pub acks: AckPredictor,
    cap: InFlightCap,
    timeout_recovery: TimeoutRecovery,
    pub selector: CongestionControlSelector,
}

impl GatedSocket {
    pub fn new(stream: Socket, kind: SchedulerKind, now: Instant) -> io::Result<Self> {
        let socket = Self {
            sample: stream.read_tcp_info()?,
            stream,
            bytes_since_sample: 0,
            limit: WriteLimit::new(now),
            acks: AckPredictor::default(),
            cap: InFlightCap::new(now),
            timeout_recovery: TimeoutRecovery::default(),
            selector: CongestionControlSelector::default(),
        };
        if kind == SchedulerKind::Paced {
            socket
                .stream
                .set_option(SocketOption::UnsentLowWater(UNSENT_LOW_WATER_BYTES))?;
            // The route's `congctl` may have replaced the selection from before the handshake.
            socket.set_congestion_control(CongestionControl::Reno);
        } else {
            socket
                .stream
                .set_option(SocketOption::HostCongestionControl)?;
        }
        Ok(socket)
    }

    /// Reads `TCP_INFO` and renews the grants. Without a `shared_delay` there is no in-flight cap.
    pub fn refresh_sample(
        &mut self,
        uplink: &Uplink,
        shared_delay: Option<Duration>,
        now: Instant,
    ) {
        uplink.tcp_info_read_count.fetch_add(1, Relaxed);
        // The read succeeded in `new`, and a TCP socket answers it in every state.
        let sample = self.stream.read_tcp_info().unwrap_or(self.sample);
        let has_timed_out = self.timeout_recovery.handle_sample(&sample);
        if sample.retransmitted_bytes > self.sample.retransmitted_bytes && !has_timed_out {
            // Old retransmissions do not show a rate that is too high now.
            if self.limit.get_sample_age(now) < MAX_RETRANSMISSION_AGE {
                uplink.record_retransmission(
                    sample.retransmitted_bytes - self.sample.retransmitted_bytes,
                    now,
                );
            }
            self.selector.record_loss(now);
        }
        if uplink.kind == SchedulerKind::Paced
            && !has_timed_out
            && let Some(selection) = self.selector.handle_sample(&sample, now)
        {
            // The kernel initializes an algorithm only if it replaces a different one.
            self.set_congestion_control(CongestionControl::Reno);
            self.set_congestion_control(selection);
            // An older kernel keeps its default.
            let timeout = selection.get_min_retransmission_timeout();
            let _ = self
                .stream
                .set_option(SocketOption::MinRetransmissionTimeout(timeout));
        }
        let cap_bytes = if let Some(shared_delay) = shared_delay {
            self.cap.handle_sample(&sample, shared_delay, now);
            self.cap.get_bytes(&sample)
        } else {
            self.cap.suspend(&sample, now);
            usize::MAX
        };
        self.limit.handle_sample(&sample, cap_bytes, now);
        self.sample = sample;
        self.bytes_since_sample = 0;
    }

    pub fn record_write(&mut self, byte_count: usize, urgency: Urgency) {
        self.bytes_since_sample += byte_count;
        self.limit.record_write(byte_count, urgency);
        if urgency != Urgency::Interactive {
            let outstanding_bytes =
                self.sample.compute_outstanding_bytes() + self.bytes_since_sample;
            self.cap.record_write(byte_count, outstanding_bytes);
        }
    }

    /// Returns the unsent bytes that are already in the uplink's queue. Reno does not pace, so
    /// bytes that the host holds back wait for a shaper or a slow interface there.
    pub fn get_held_bytes(&self) -> usize {
        let is_held = self.sample.is_held_by_host()
            && self.selector.get_selection() == CongestionControl::Reno;
        if is_held { self.sample.unsent_bytes } else { 0 }
    }

    fn set_congestion_control(&self, selection: CongestionControl) {
        let mut names = selection.get_kernel_names().iter();
        if !names.any(|name| {
            self.stream
                .set_option(SocketOption::CongestionControl(name))
                .is_ok()
        }) {
            tracing::debug!(?selection, "the kernel refuses this TCP_CONGESTION");
        }
    }
}

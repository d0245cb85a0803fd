//! Egress's state for one socket.

use std::{
    io,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use finchway_scheduler::{
    AckDelay, AckPredictor, CongestionControl, CongestionControlSelector, DeliveryWindow,
    PathDelay, SchedulerKind, SocketWindow, TailTimer, TimeoutRecovery, UNSENT_LOW_WATER_BYTES,
    WindowKeeper,
};

use super::{PACKET_HEADER_BYTES, Uplink};
use crate::socket::{Socket, SocketOption};

const MAX_RETRANSMISSION_AGE: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(super) struct GatedSocket {
    /// Unique among all sockets that any worker of the node has had.
    pub id: usize,
    stream: Socket,
    pub window: SocketWindow,
    /// A proxy or bridge ends the connection. `delivery_window` follows if the peer supports it.
    pub is_indirect: bool,
    pub delivery_window: Option<Box<DeliveryWindow>>,
    pub is_timed: bool,
    pub acks: AckPredictor,
    pub ack_delay: AckDelay,
    pub path_delay: PathDelay,
    pub tail_timer: TailTimer,
    pub window_keeper: WindowKeeper,
    timeout_recovery: TimeoutRecovery,
    pub selector: CongestionControlSelector,
    /// Reno is selected, and the host allows it.
    uses_reno: bool,
}

impl GatedSocket {
    pub fn new(stream: Socket, uplink: &Uplink, now: Instant) -> io::Result<Self> {
        let mut socket = Self {
            id: uplink.allocate_socket_id(),
            window: SocketWindow::new(stream.read_tcp_info()?, now),
            stream,
            is_indirect: false,
            delivery_window: None,
            is_timed: true,
            acks: AckPredictor::default(),
            ack_delay: AckDelay::new(Duration::ZERO, now),
            path_delay: PathDelay::new(now),
            tail_timer: TailTimer::default(),
            window_keeper: WindowKeeper::default(),
            timeout_recovery: TimeoutRecovery::default(),
            selector: CongestionControlSelector::default(),
            uses_reno: true,
        };
        if uplink.kind == SchedulerKind::Paced {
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

    /// Reads `TCP_INFO` and renews the grants.
    pub fn refresh_sample(&mut self, uplink: &Uplink, now: Instant) {
        uplink.tcp_info_read_count.fetch_add(1, Relaxed);
        // The read succeeded in `new`, and a TCP socket answers it in every state.
        let previous = self.window.get_sample();
        let sample = self.stream.read_tcp_info().unwrap_or(*previous);
        let has_timed_out = self.timeout_recovery.handle_sample(&sample);
        if uplink.kind == SchedulerKind::Paced {
            self.tail_timer.handle_sample(previous, &sample);
        }
        let ack_count = sample.empty_segments.wrapping_sub(previous.empty_segments);
        // An estimated rate adapts to unpredicted ACKs by itself, but `bandwidth_rate` does not.
        if let excess_count @ 1.. = self.acks.record_sent_acks(ack_count as usize, now)
            && now - self.window.get_sample_time() < MAX_RETRANSMISSION_AGE
            && uplink.get_ceiling().is_some()
        {
            uplink.charge_external_bytes(excess_count * PACKET_HEADER_BYTES, now);
        }
        if sample.retransmitted_bytes > previous.retransmitted_bytes && !has_timed_out {
            // Old retransmissions do not show a rate that is too high now.
            if now - self.window.get_sample_time() < MAX_RETRANSMISSION_AGE {
                uplink.charge_retransmission(
                    sample.retransmitted_bytes - previous.retransmitted_bytes,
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
        self.window.handle_sample(sample, now);
        self.window.limit_in_flight_bytes(
            uplink.get_rate(),
            uplink
                .get_foreign_delay()
                .max(self.path_delay.get_minimum())
                + self.ack_delay.get_delay(now),
        );
    }

    /// Returns whether the unsent bytes are already in the uplink's queue. Reno does not pace, so
    /// bytes that the host holds back wait for a shaper or a slow interface there.
    pub fn is_queued_on_host(&self) -> bool {
        self.window.get_sample().is_held_by_host() && self.uses_reno
    }

    /// Under Nagle's algorithm, a proxy sends no more until this ACK.
    pub fn send_pending_ack(&self) {
        // A failure leaves the ACK to its timer.
        let _ = self.stream.set_option(SocketOption::QuickAck);
    }

    fn set_congestion_control(&mut self, selection: CongestionControl) {
        let mut names = selection.get_kernel_names().iter();
        let is_accepted = names.any(|name| {
            self.stream
                .set_option(SocketOption::CongestionControl(name))
                .is_ok()
        });
        self.uses_reno = is_accepted && selection == CongestionControl::Reno;
        if !is_accepted {
            tracing::debug!(?selection, "the kernel refuses this TCP_CONGESTION");
        }
    }
}

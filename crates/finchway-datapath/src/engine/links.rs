//! Links: reading frames, queueing control frames, and detecting a dead peer.

use std::{
    io, mem,
    time::{Duration, Instant},
};

use finchway_protocol::{
    ProtocolError,
    extension::ExtensionScope,
    frame::{CircuitId, Demand, Frame},
    reason::TeardownReason,
};
use finchway_scheduler::priority::{FlowClass, Source};

use super::Engine;
use crate::{
    circuit::channel::Origin,
    effect::Effect,
    egress::FlowOwner,
    link::{LinkState, TlsSession},
    socket::{Pacing, Readiness, Socket, table::SocketOwner},
    table::LinkKey,
    timer::TICK,
    tls::{PlaintextBuffer, RecordLayer},
};

/// A request of six bytes allocates kilobytes, and admission runs only after all links are read.
/// Beyond the first count, each read of a link allocates channels only up to the second.
const MAX_REQUESTS_PER_ITERATION: usize = 1024;
const GUARANTEED_REQUESTS_PER_READ: usize = 16;

impl Engine {
    /// Takes over a `socket` whose TLS handshake is complete.
    pub fn add_link(
        &mut self,
        socket: Socket,
        records: RecordLayer,
        now: Instant,
    ) -> io::Result<LinkKey> {
        self.now = now;
        let is_local = socket.has_loopback_peer();
        let session = TlsSession::new(socket, records);
        let key = self.links.peek_next_key();
        let socket_index =
            self.register_socket(&session.socket, SocketOwner::Link(key), Pacing::Paced)?;

        let control_flow =
            self.scheduler
                .add_flow(socket_index, FlowClass::Control, FlowOwner::Socket);
        self.links
            .insert(LinkState::new(session, socket_index, control_flow, now));
        if !is_local {
            self.ingress.add_link(socket_index, now);
        }
        let extensions = self.extensions.to_list(ExtensionScope::Link);
        // It shares a packet with the first circuit request or answer, unless the link's timer comes first.
        self.links[key].queue_control_frame(&Frame::Hello { extensions });
        // Frames may have arrived together with the end of the TLS handshake.
        self.mark_link_readable(key);
        Ok(key)
    }

    pub(super) fn close_link(&mut self, key: LinkKey, reason: TeardownReason) {
        let Some(link) = self.links.mark_closed(key) else {
            return;
        };
        let channels = link.collect_channels();
        tracing::debug!(%reason, circuit_count = channels.len(), "closing a link");
        self.effects.push_back(Effect::LinkClosed(key, reason));
        for channel in channels {
            self.tear_down_channel(channel, reason, Origin::Link);
        }
        self.stop_padding(key);
    }

    pub(super) fn send_control_frame(&mut self, key: LinkKey, frame: &Frame<'_>) {
        self.send_control_frame_within(key, frame, Duration::ZERO);
    }

    /// Adds `frame` to the link's next write, and requests one if there is none within `delay`.
    /// Drops the frame if its extension has not been negotiated.
    pub(super) fn send_control_frame_within(
        &mut self,
        key: LinkKey,
        frame: &Frame<'_>,
        delay: Duration,
    ) {
        let link = &mut self.links[key];
        if !link.get_extensions().permits(frame.get_extension()) {
            return;
        }
        let length = link.queue_control_frame(frame);
        let (flow, now) = (link.control_flow, self.now);
        match frame {
            Frame::Created { .. } => self.scheduler.record_setup_answer(flow, length, now),
            Frame::Refused { .. } => self.scheduler.record_refusal(flow, length, now),
            _ => {}
        }
        match delay.checked_sub(TICK) {
            Some(delay) => {
                _ = self
                    .deferred_links
                    .insert((self.now + delay, key, self.now))
            }
            None => self.schedule_control_flow(key, length),
        }
    }

    /// Requests the writes that [`Self::send_control_frame_within`] can defer no longer.
    pub(super) fn flush_deferred_links(&mut self) {
        while let Some(&(due_at, key, deferred_at)) = self.deferred_links.first()
            && due_at <= self.now
        {
            self.deferred_links.pop_first();
            let is_pending = |link: &LinkState| link.has_control_bytes_since(deferred_at);
            if self.links.get(key).is_some_and(is_pending) {
                self.schedule_control_flow(key, 0);
            }
        }
    }

    /// `length` bytes of the link's control frames are new.
    fn schedule_control_flow(&mut self, key: LinkKey, length: usize) {
        let link = &self.links[key];
        self.scheduler.record_arrival(
            link.control_flow,
            length,
            Source::Declared(Demand::Low),
            self.now,
        );
        self.scheduler.mark_ready(link.control_flow, self.now);
    }

    pub(super) fn handle_link_event(&mut self, key: LinkKey, index: usize, readiness: Readiness) {
        self.links.prefetch_entry(key);
        self.egress.prefetch_socket(index);
        // Any segment from the peer may carry the acknowledgement that the socket waits for.
        self.unblock_socket(self.links[key].socket_index);
        if self.links[key].handle_readiness(readiness) {
            self.mark_link_readable(key);
        }
    }

    /// Reads the readable links in turns. Credit bounds what a peer can send, so no link is skipped.
    pub fn read_links(&mut self, now: Instant) {
        /// Even a single link must be read faster than an iteration writes. Otherwise a CPU-bound
        /// node's backlog stands in that link's receive buffer, where no priority applies.
        const MAX_TURN_COUNT: usize = 8;

        (self.now, self.circuit_request_count) = (now, 0);
        (0..MAX_TURN_COUNT).for_each(|_| self.read_links_once());
    }

    fn read_links_once(&mut self) {
        let link_count = self.readable_links.len();
        for index in 0..link_count {
            let key = self.readable_links[index];
            if self.links.get(key).is_some() {
                self.read_link(key);
            }
        }
        self.readable_links.drain(..link_count);
    }

    /// Sends a heartbeat if one is due within `lead_time`, and closes the link if it is dead or unused.
    pub(super) fn maintain_link(&mut self, key: LinkKey, lead_time: Duration) {
        if self.links[key].take_overdue_change(self.now) {
            for channel in self.links[key].collect_channels() {
                // A circuit that ends here has this link's timeout.
                if self.get_multiplexer(channel).is_none() {
                    self.handle_stall_notice(channel);
                    // If the link recovers, the other end's probes show that to an end whose own
                    // probe is queued behind its bulk cells.
                    self.request_stall_notice(channel);
                }
            }
        }
        self.update_timeout_warnings(key);
        self.ingress
            .maintain_link(self.links[key].socket_index, self.now);
        self.send_announcements();
        match self.links[key].run_timers(lead_time, self.now) {
            Ok(false) => {}
            Ok(true) => {
                self.statistics.heartbeat_count += 1;
                self.schedule_control_flow(key, 0);
            }
            Err(reason) => self.close_link(key, reason),
        }
    }

    fn mark_link_readable(&mut self, key: LinkKey) {
        if self.links[key].mark_readable() {
            self.readable_links.push(key);
        }
    }

    fn read_link(&mut self, key: LinkKey) {
        let mut plaintext = mem::take(&mut self.frame_buffer);
        let read_result = self.read_plaintext(key, &mut plaintext);
        if let Err(error) = self.handle_frames(key, plaintext.as_slice()) {
            tracing::debug!(%error, "protocol violation on a link");
            #[cfg(any(test, feature = "testing"))]
            self.violations.push(error);
            self.close_link(key, TeardownReason::ProtocolViolation);
        } else if read_result.is_err() {
            self.close_link(key, TeardownReason::LinkClosed);
        }
        self.frame_buffer = plaintext;
        self.deliver_updated_streams();
        self.finish_event();
        self.enforce_memory_limit();
    }

    fn read_plaintext(&mut self, key: LinkKey, plaintext: &mut PlaintextBuffer) -> io::Result<()> {
        let link = &mut self.links[key];
        let (byte_count, has_more) =
            link.read_plaintext(&mut self.read_buffer, plaintext, self.now)?;
        self.statistics.record_read(byte_count);
        self.ingress
            .record_link_input(link.socket_index, byte_count, self.now);
        self.egress
            .record_read(link.socket_index, byte_count, self.now);
        if has_more {
            self.mark_link_readable(key);
        }
        Ok(())
    }

    fn handle_heartbeat(&mut self, key: LinkKey, elapsed_micros: u32) {
        self.links[key].record_heartbeat(elapsed_micros, self.now);
        let socket = self.links[key].socket_index;
        let interval = Duration::from_micros(elapsed_micros.into());
        let delay = self.ingress.record_heartbeat(socket, interval, self.now);
        self.egress.set_input_delay(socket, delay, self.now);
    }

    fn handle_frames(&mut self, key: LinkKey, mut input: &[u8]) -> Result<(), ProtocolError> {
        let (mut is_ack_requested, mut request_count) = (false, 0);
        while let Some(frame) = Frame::decode(&mut input)? {
            if let Some(extension) = frame.get_extension() {
                self.links[key].get_extensions().require(extension)?;
            }
            match frame {
                Frame::Hello { extensions } => {
                    let extensions =
                        (self.extensions).negotiate_with(&extensions, ExtensionScope::Link);
                    self.links[key].set_extensions(extensions)?;
                }
                Frame::Heartbeat { elapsed_micros } => self.handle_heartbeat(key, elapsed_micros),
                Frame::Rate {
                    bytes_per_second,
                    burst_bytes,
                } => {
                    let socket = self.links[key].socket_index;
                    self.egress
                        .set_peer_rate(socket, bytes_per_second, burst_bytes, self.now);
                    self.unblock_socket(socket);
                }
                Frame::AckRequest => {
                    if !mem::replace(&mut is_ack_requested, true) {
                        self.links[key].send_pending_ack();
                    }
                }
                Frame::Create {
                    circuit_id,
                    request,
                } => {
                    request_count += 1;
                    self.circuit_request_count += 1;
                    let is_excess = request_count > GUARANTEED_REQUESTS_PER_READ
                        && self.circuit_request_count > MAX_REQUESTS_PER_ITERATION;
                    self.handle_create(key, circuit_id, request, is_excess)?;
                }
                Frame::Cell {
                    circuit_id: CircuitId(0),
                    cell,
                    ..
                } => {
                    self.ingress
                        .record_padding(self.links[key].socket_index, cell.len(), self.now);
                }
                // A frame for an unknown circuit crossed our teardown, and is ignored.
                _ => {
                    let link = &self.links[key];
                    if let Some(channel) =
                        frame.get_circuit_id().and_then(|id| link.find_channel(id))
                        && let Err(error) = self.handle_channel_frame(channel, frame, &mut input)
                    {
                        self.reject_circuit_input(channel, error);
                    }
                }
            }
        }
        self.links[key].finish_input(input)
    }
}

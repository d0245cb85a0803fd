//! Links: reading frames, queueing control frames, and detecting a dead peer.

use std::{
    collections::VecDeque,
    io::{self, Read},
    mem,
    net::TcpStream,
    time::{Duration, Instant},
};

use finchway_protocol::{
    ProtocolError,
    frame::{CircuitId, Demand, Frame},
    liveness::{HEARTBEAT_TIMEOUT, HeartbeatSender, PeerLiveness},
    reason::TeardownReason,
};
use finchway_scheduler::{
    OneWayDelay,
    priority::{FlowId, Source},
};
use foldhash::HashMap;
use mio::event::Event;
use socket2::SockRef;
use tokio::sync::watch;

use super::{
    FlowOwner, SocketOwner, Worker, maintenance::TICK, teardown::Origin,
    write_path::padding::Padding,
};
use crate::{
    CircuitAcceptor, Link, Pacing,
    receive_buffer::read_buffered_byte_count,
    table::Key,
    tcp_info::read_unacknowledged_bytes,
    tcp_socket::send_pending_ack,
    tls_session::{TlsSession, allow_would_block},
};

/// The initiator closes a link after this long without a circuit, and the acceptor a minute later.
pub(super) const UNUSED_TIMEOUT: Duration = Duration::from_secs(120);

/// Closes the link to a peer that sends heartbeats and does not read.
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);

/// Queued control frames may take the first limit plus the second for each circuit. A peer that
/// causes more is not reading our answers.
const MAX_CONTROL_BYTES: usize = 32 * 1024;
const MAX_CONTROL_BYTES_PER_CIRCUIT: usize = 256;

/// No control frame is longer.
const MAX_CONTROL_FRAME_SIZE: usize = 96;

pub(super) struct LinkState {
    pub session: TlsSession,
    pub socket_index: usize,
    pub history_name: u64,
    pub acceptor: Option<Box<dyn CircuitAcceptor>>,
    pub channels: HashMap<CircuitId, Key>,
    pub next_circuit_id: u32,
    pub last_peer_circuit_id: u32,
    /// Encoded frames. They precede any cell, so a write may end in the middle of one.
    pub control_bytes: VecDeque<u8>,
    pub control_flow: FlowId,
    pub padding: Option<Padding>,
    pub last_written_at: Instant,
    heartbeats: HeartbeatSender,
    peer: PeerLiveness,
    pub input_delay: OneWayDelay,
    last_used_at: Instant,
    peak_channel_count: usize,
    partial_frame: Vec<u8>,
    /// The link is in [`Worker::readable_links`].
    is_readable: bool,
    /// An end of file or an error follows the unread bytes, and will raise no further event.
    is_read_closed: bool,
    close_reason: watch::Sender<Option<TeardownReason>>,
}

impl LinkState {
    pub fn insert_channel(&mut self, circuit_id: CircuitId, key: Key, now: Instant) {
        if self.channels.is_empty() {
            self.peer = PeerLiveness::new(now);
        }
        self.last_used_at = now;
        self.channels.insert(circuit_id, key);
        self.peak_channel_count = self.peak_channel_count.max(self.channels.len());
    }

    /// Adds a heartbeat to the next write, unless the previous one is recent.
    pub fn queue_heartbeat(&mut self, now: Instant) {
        if let Some(heartbeat) = self.heartbeats.take_heartbeat(now) {
            self.queue_control_frame(&heartbeat);
        }
    }

    /// Returns the encoded length of `frame`.
    fn queue_control_frame(&mut self, frame: &Frame<'_>) -> usize {
        let mut buffer = [0; MAX_CONTROL_FRAME_SIZE];
        let length = frame.encode(&mut buffer);
        self.control_bytes.extend(&buffer[..length]);
        length
    }

    /// After a pause of this process, the peer's heartbeats may still be unread.
    fn is_peer_silent(&self, now: Instant) -> bool {
        self.peer.has_timed_out(now) && read_buffered_byte_count(&self.session.socket) == 0
    }

    /// Returns whether the peer may have missed the teardown of the link's last circuits.
    fn has_undelivered_teardowns(&self, now: Instant) -> bool {
        now - self.last_used_at < HEARTBEAT_TIMEOUT
            && self.is_peer_silent(now)
            && !matches!(read_unacknowledged_bytes(&self.session.socket), Ok(0))
    }

    fn check_control_backlog(&self) -> Result<(), ProtocolError> {
        let limit = MAX_CONTROL_BYTES + MAX_CONTROL_BYTES_PER_CIRCUIT * self.peak_channel_count;
        if self.control_bytes.len() > limit {
            return Err(ProtocolError::LimitExceeded {
                name: "unread control bytes",
                limit,
            });
        }
        Ok(())
    }
}

impl Worker {
    pub fn add_link(
        &mut self,
        socket: TcpStream,
        connection: rustls::Connection,
        acceptor: Option<Box<dyn CircuitAcceptor>>,
    ) -> io::Result<Link> {
        SockRef::from(&socket).set_tcp_user_timeout(Some(WRITE_TIMEOUT))?;
        let session = TlsSession::new(socket, connection);
        let history_name = session.derive_name()?;
        let key = self.links.peek_next_key();
        let socket_index =
            self.register_socket(&session.socket, SocketOwner::Link(key), Pacing::Paced)?;
        let (close_sender, close_reason) = watch::channel(None);
        self.links.insert(LinkState {
            next_circuit_id: if session.is_initiator() { 1 } else { 2 },
            last_peer_circuit_id: 0,
            session,
            socket_index,
            history_name,
            acceptor,
            channels: HashMap::default(),
            control_bytes: VecDeque::new(),
            control_flow: self
                .scheduler
                .add_control_flow(socket_index, FlowOwner::Socket),
            padding: None,
            last_written_at: self.now,
            heartbeats: HeartbeatSender::new(self.now),
            peer: PeerLiveness::new(self.now),
            input_delay: OneWayDelay::default(),
            last_used_at: self.now,
            peak_channel_count: 0,
            partial_frame: Vec::new(),
            is_readable: false,
            is_read_closed: false,
            close_reason: close_sender,
        });
        // Frames may have arrived together with the end of the TLS handshake.
        self.mark_link_readable(key);
        Ok(Link {
            shared: self.shared.clone(),
            address: self.to_address(key),
            close_reason,
        })
    }

    pub fn close_link(&mut self, key: Key, reason: TeardownReason) {
        let Some(link) = self.links.get_mut(key) else {
            return;
        };
        tracing::debug!(%reason, circuit_count = link.channels.len(), "closing a link");
        link.close_reason.send_replace(Some(reason));
        for channel in mem::take(&mut link.channels).into_values() {
            self.tear_down_channel(channel, reason, Origin::Link);
        }
        self.stop_padding(key);
        let link = self.links.remove(key).expect("a teardown closes no link");
        self.scheduler.remove_flow(link.control_flow);
        self.deregister_socket(link.socket_index);
    }

    pub(super) fn send_control_frame(&mut self, key: Key, frame: &Frame<'_>) {
        self.send_control_frame_within(key, frame, Duration::ZERO);
    }

    /// Adds `frame` to the link's next write, and requests one if there is none within `delay`.
    pub(super) fn send_control_frame_within(
        &mut self,
        key: Key,
        frame: &Frame<'_>,
        delay: Duration,
    ) {
        let link = &mut self.links[key];
        let length = link.queue_control_frame(frame);
        if matches!(frame, Frame::Created { .. } | Frame::Refused { .. }) {
            self.scheduler
                .record_setup_answer(link.control_flow, length, self.now);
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
            let is_pending = |link: &LinkState| {
                link.last_written_at <= deferred_at && !link.control_bytes.is_empty()
            };
            if self.links.get(key).is_some_and(is_pending) {
                self.schedule_control_flow(key, 0);
            }
        }
    }

    /// `length` bytes of the link's control frames are new.
    fn schedule_control_flow(&mut self, key: Key, length: usize) {
        let link = &self.links[key];
        self.scheduler.record_arrival(
            link.control_flow,
            length,
            Source::Declared(Demand::Low),
            self.now,
        );
        self.scheduler.mark_ready(link.control_flow, self.now);
    }

    pub(super) fn handle_link_event(&mut self, key: Key, event: &Event) {
        self.links.prefetch_entry(key);
        self.gate.prefetch_socket(event.token().0);
        // Any segment from the peer may carry the acknowledgement that the socket waits for.
        self.unblock_socket(self.links[key].socket_index);
        self.links[key].is_read_closed |= event.is_read_closed() || event.is_error();
        if event.is_readable() || self.links[key].is_read_closed {
            self.mark_link_readable(key);
        }
    }

    /// Reads the readable links in turns. Credit bounds what a peer can send, so no link is skipped.
    pub(super) fn read_links(&mut self) {
        /// Even a single link must be read faster than an iteration writes. Otherwise a CPU-bound
        /// node's backlog stands in that link's receive buffer, where no priority applies.
        const MAX_TURN_COUNT: usize = 8;

        (0..MAX_TURN_COUNT).for_each(|_| self.read_links_once());
    }

    fn read_links_once(&mut self) {
        let link_count = self.readable_links.len();
        for index in 0..link_count {
            let key = self.readable_links[index];
            if let Some(link) = self.links.get_mut(key) {
                link.is_readable = false;
                self.read_link(key);
            }
        }
        self.readable_links.drain(..link_count);
    }

    /// Sends a heartbeat if one is due, and closes the link if it is dead or unused.
    pub(super) fn maintain_link(&mut self, key: Key) {
        let now = self.now;
        let link = &mut self.links[key];
        if link.channels.is_empty() {
            let timeout = UNUSED_TIMEOUT.mul_f32(if link.session.is_initiator() {
                1.0
            } else {
                1.5
            });
            if now - link.last_used_at >= timeout {
                self.close_link(key, TeardownReason::Finished);
            } else if link.has_undelivered_teardowns(now) {
                // Across a one-way cut the reset still arrives, and the peer's own timeout may be far off.
                self.close_link(key, TeardownReason::LinkTimeout);
            }
            return;
        }
        link.last_used_at = now;
        if link.is_peer_silent(now) {
            return self.close_link(key, TeardownReason::LinkTimeout);
        }
        if now >= link.heartbeats.get_due_time() && link.control_bytes.is_empty() {
            link.control_bytes.shrink_to(MAX_CONTROL_FRAME_SIZE);
            link.partial_frame.shrink_to_fit();
            self.statistics.heartbeat_count += 1;
            link.queue_heartbeat(now);
            self.schedule_control_flow(key, 0);
        }
    }

    fn mark_link_readable(&mut self, key: Key) {
        if !mem::replace(&mut self.links[key].is_readable, true) {
            self.readable_links.push(key);
        }
    }

    fn read_link(&mut self, key: Key) {
        let mut plaintext = mem::take(&mut self.frame_buffer);
        plaintext.append(&mut self.links[key].partial_frame);
        let read_result = self.read_plaintext(key, &mut plaintext);
        if let Err(error) = self.handle_frames(key, &plaintext) {
            tracing::debug!(%error, "protocol violation on a link");
            self.close_link(key, TeardownReason::ProtocolViolation);
        } else if read_result.is_err() {
            self.close_link(key, TeardownReason::LinkClosed);
        }
        plaintext.clear();
        self.frame_buffer = plaintext;
        while let Some(stream) = self.updated_streams.pop() {
            self.deliver_stream_data(stream);
        }
        self.enforce_memory_limit();
    }

    fn read_plaintext(&mut self, key: Key, plaintext: &mut Vec<u8>) -> io::Result<()> {
        let link = &mut self.links[key];
        let byte_count =
            match allow_would_block((&*link.session.socket).read(&mut self.read_buffer))? {
                Some(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Some(byte_count) => {
                    link.peer.record_input(self.now);
                    byte_count
                }
                None => 0,
            };
        self.statistics.received_bytes += byte_count as u64;
        let uninvited_bytes = self.granted_bytes.record_arrival(byte_count);
        self.shared
            .downlink
            .charge_arrival(uninvited_bytes, self.now);
        self.gate
            .record_read(link.socket_index, byte_count, self.now);
        link.session
            .decrypt_into(&self.read_buffer[..byte_count], plaintext)?;
        // A short read has emptied the socket, and new bytes raise a new event.
        if byte_count == self.read_buffer.len() || (byte_count > 0 && link.is_read_closed) {
            self.mark_link_readable(key);
        }
        Ok(())
    }

    fn handle_heartbeat(&mut self, key: Key, elapsed_ms: u32) {
        self.links[key].peer.record_heartbeat(elapsed_ms, self.now);
        self.measure_downlink_delay(key, Duration::from_millis(elapsed_ms.into()));
    }

    fn handle_frames(&mut self, key: Key, mut input: &[u8]) -> Result<(), ProtocolError> {
        while let Some(frame) = Frame::decode(&mut input)? {
            match frame {
                Frame::Heartbeat { elapsed_ms } => self.handle_heartbeat(key, elapsed_ms),
                Frame::AckRequest => send_pending_ack(&self.links[key].session.socket),
                Frame::Create {
                    circuit_id,
                    request,
                } => self.handle_create(key, circuit_id, request)?,
                // A frame for an unknown circuit crossed our teardown, and is ignored.
                _ => {
                    let channels = &self.links[key].channels;
                    if let Some(&channel) = frame.get_circuit_id().and_then(|id| channels.get(&id))
                        && let Err(error) = self.handle_channel_frame(channel, frame, &mut input)
                    {
                        self.reject_circuit_input(channel, error);
                    }
                }
            }
        }
        let link = &mut self.links[key];
        link.partial_frame.extend_from_slice(input);
        link.check_control_backlog()
    }
}

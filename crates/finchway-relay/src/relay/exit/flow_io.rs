//! A datagram flow's connection: the records of its stream on one side, and a UDP socket on the other.
//!
//! The worker that owns the stream sends the datagrams, when its scheduler selects the flow. The flow's
//! task receives the answers, and runs the timers.

use std::{
    fmt,
    io::{self, IoSlice},
    mem,
    os::fd::AsFd,
    sync::Arc,
    time::Duration,
};

use finchway_transport::{
    DatagramIo, EventSource, Readiness, ReadinessSource, StreamIo,
    datagram::{DatagramCodec, IDLE_TIMEOUT, MAX_DATAGRAM_BYTES},
    tcp_info::read_drop_count,
};
use parking_lot::{Mutex, MutexGuard};
use rustix::net::{RecvFlags, SendFlags, recv, send, sockopt::set_socket_recv_buffer_size};
use tokio::{
    io::Interest,
    sync::Notify,
    time::{Instant, sleep_until},
};

use super::{
    datagrams::DatagramSocket,
    flood_limits::{FlowLimit, OverloadDetector},
};
use crate::admission::MIN_FLOW_BUFFER_BYTES;

/// The socket has half of this. It is always read, so both halves only have to cover a scheduling delay.
const MAX_BUFFER_BYTES: usize = 256 * 1024;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// A client ends a flow after 5 s without an acknowledgement, and continues at another exit. After a
/// pause of this process, the datagrams that it had sent before would follow the next flow's.
const MAX_CHECK_DELAY: Duration = Duration::from_secs(4);

/// The data path's handle. Dropping it ends the flow.
pub struct FlowIo(pub Arc<Flow>);

pub struct Flow {
    socket: DatagramSocket,
    state: Mutex<State>,
    wake_task: Notify,
    wake_worker: Box<dyn Fn() + Send + Sync>,
}

struct State {
    codec: DatagramCodec,
    limit: FlowLimit,
    overload: OverloadDetector,
    buffer_bytes: usize,
    /// See [`DatagramIo::take_sent_bytes`].
    sent_bytes: usize,
    checked_at: Instant,
    /// Of the datagrams that were received since `checked_at`.
    arrival_count: usize,
    arrival_bytes: usize,
    /// The socket's count at `checked_at`.
    drop_count: u32,
    /// Of the datagrams that were oversized, or found the socket full.
    discarded_bytes: u64,
    has_ended: bool,
}

impl Flow {
    pub fn new(socket: DatagramSocket, wake_worker: impl Fn() + Send + Sync + 'static) -> Self {
        let now = Instant::now();
        Self {
            state: Mutex::new(State {
                codec: DatagramCodec::new(IDLE_TIMEOUT, now),
                limit: FlowLimit::new(socket.destination.ip(), now.into_std()),
                overload: OverloadDetector::default(),
                buffer_bytes: 0,
                sent_bytes: 0,
                checked_at: now,
                arrival_count: 0,
                arrival_bytes: 0,
                drop_count: 0,
                discarded_bytes: 0,
                has_ended: false,
            }),
            socket,
            wake_task: Notify::new(),
            wake_worker: Box::new(wake_worker),
        }
    }

    /// Passes the server's datagrams to the stream. Returns when the flow must end.
    pub async fn receive_datagrams(&self) {
        let (socket, mut buffer) = (&self.socket.socket, [0; MAX_DATAGRAM_BYTES]);
        while let Some(wake_time) = self.run_timers(Instant::now()) {
            let receive = || Ok(recv(socket, &mut buffer, RecvFlags::TRUNC)?.1);
            tokio::select! {
                () = self.socket.slot.wait_for_eviction() => return,
                () = self.wake_task.notified() => {}
                () = sleep_until(wake_time) => {}
                // An error reports an ICMP message, which is no answer.
                result = socket.async_io(Interest::READABLE | Interest::ERROR, receive) => {
                    if let Ok(length) = result {
                        self.handle_datagram(&buffer, length, Instant::now());
                    }
                }
            }
        }
    }

    /// The flow sends no more.
    pub fn end_flow(&self) {
        self.state.lock().has_ended = true;
        self.wake_task.notify_one();
    }

    /// `length` exceeds that of `buffer` if the datagram was truncated.
    fn handle_datagram(&self, buffer: &[u8], length: usize, now: Instant) {
        self.socket.count_packets(1, length);
        self.change_output(self.state.lock(), |state| {
            state.limit.record_answer(now.into_std());
            state.arrival_count += 1;
            state.arrival_bytes += length;
            match buffer.get(..length) {
                Some(payload) => state.codec.send_datagram(payload, now),
                None => state.discarded_bytes += length as u64,
            }
        });
    }

    /// Returns when to call this again, or `None` if the flow has ended.
    fn run_timers(&self, now: Instant) -> Option<Instant> {
        self.change_output(self.state.lock(), |state| {
            if now >= state.checked_at + CHECK_INTERVAL {
                self.check_flow(state, now);
            }
            state.codec.fill_output(now);
            (self.socket.slot).record_use(state.codec.get_last_datagram_time().into_std());
            let check_time = state.checked_at + CHECK_INTERVAL;
            let acknowledgement_time = state.codec.get_acknowledgement_time();
            (!state.has_ended)
                .then(|| acknowledgement_time.map_or(check_time, |time| time.min(check_time)))
        })
    }

    fn check_flow(&self, state: &mut State, now: Instant) {
        // The kernel counts its drops but not their bytes, so they get the mean size of the others.
        let arrival_bytes = mem::take(&mut state.arrival_bytes);
        if let Some(length) = arrival_bytes.checked_div(mem::take(&mut state.arrival_count))
            && let Ok(total_count) = read_drop_count(self.socket.socket.as_fd())
        {
            let count = total_count.wrapping_sub(mem::replace(&mut state.drop_count, total_count));
            self.socket.count_packets(count as usize, length);
            state.discarded_bytes += u64::from(count) * length as u64;
        }
        let (sent_bytes, dropped_bytes) = state.codec.get_byte_counts();
        let dropped_bytes = dropped_bytes + state.discarded_bytes;
        state.has_ended |=
            (state.overload).is_overloaded(sent_bytes, dropped_bytes, now.into_std())
                || now >= state.codec.get_end_time()
                || state.is_stale(now);
        state.checked_at = now;
    }

    /// Runs `operation`, and wakes the worker if that has added output.
    fn change_output<T>(
        &self,
        mut state: MutexGuard<'_, State>,
        operation: impl FnOnce(&mut State) -> T,
    ) -> T {
        let previous_length = state.codec.get_output().len();
        let result = operation(&mut state);
        let has_new_output = state.codec.get_output().len() > previous_length;
        drop(state);
        if has_new_output {
            (self.wake_worker)();
        }
        result
    }

    /// Consumes `bytes` up to the first datagram that leaves, and returns their count.
    fn send_datagram(&self, state: &mut State, bytes: &[u8], now: Instant) -> io::Result<usize> {
        let (byte_count, payload) = state.codec.parse_input(bytes, now)?;
        if let Some(payload) = payload
            && (state.limit).try_send(&self.socket.host.network_limits, now.into_std())
            && send(&self.socket.socket, &payload, SendFlags::empty()).is_ok()
        {
            state.sent_bytes += self.socket.count_packets(1, payload.len());
        }
        Ok(byte_count)
    }
}

impl State {
    fn is_stale(&self, now: Instant) -> bool {
        now >= self.checked_at + MAX_CHECK_DELAY
    }
}

impl StreamIo for FlowIo {
    fn read(&self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut state = self.0.state.lock();
        let byte_count = io::Read::read(&mut state.codec.get_output(), buffer)?;
        if byte_count == 0 {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        state.codec.consume_output(byte_count);
        self.0
            .change_output(state, |state| state.codec.fill_output(Instant::now()));
        Ok(byte_count)
    }

    /// The flow's task resets the stream of a flow that has ended. Its data is discarded until then.
    fn write(&self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        let bytes = slices.iter().find(|slice| !slice.is_empty());
        let (bytes, now) = (bytes.map_or(&[][..], |slice| slice), Instant::now());
        let state = &mut *self.0.state.lock();
        let previous_time = state.codec.get_acknowledgement_time();
        let byte_count = (!state.has_ended && !state.is_stale(now))
            .then(|| self.0.send_datagram(state, bytes, now).ok())
            .flatten();
        state.has_ended = byte_count.is_none();
        // The engine polls the readiness after each write.
        state.codec.fill_output(now);
        let acknowledgement_time = state.codec.get_acknowledgement_time();
        if state.has_ended
            || (acknowledgement_time.is_some() && acknowledgement_time != previous_time)
        {
            self.0.wake_task.notify_one();
        }
        Ok(byte_count.unwrap_or(bytes.len()))
    }

    fn finish(&self) -> io::Result<()> {
        self.0.end_flow();
        Ok(())
    }

    fn set_reset_on_close(&self, _: bool) {}

    fn count_unread_bytes(&self) -> usize {
        self.0.state.lock().codec.get_output().len()
    }

    fn count_unconfirmed_bytes(&self) -> u64 {
        0
    }

    fn is_connected(&self) -> bool {
        true
    }

    fn has_peer_closed(&self) -> bool {
        false
    }

    fn get_event_source(&self) -> EventSource<'_> {
        EventSource::Commands(self)
    }

    fn as_datagram_io(&self) -> Option<&dyn DatagramIo> {
        Some(self)
    }
}

impl ReadinessSource for FlowIo {
    fn poll_readiness(&self) -> Readiness {
        Readiness {
            is_readable: self.count_unread_bytes() > 0,
            is_writable: true,
            ..Readiness::default()
        }
    }
}

impl DatagramIo for FlowIo {
    fn has_loopback_peer(&self) -> bool {
        self.0.socket.destination.ip().is_loopback()
    }

    fn take_sent_bytes(&self) -> usize {
        mem::take(&mut self.0.state.lock().sent_bytes)
    }

    fn resize_buffers(&self, spare_bytes: usize) {
        let state = &mut *self.0.state.lock();
        let buffer_bytes = spare_bytes.clamp(MIN_FLOW_BUFFER_BYTES, MAX_BUFFER_BYTES);
        if mem::replace(&mut state.buffer_bytes, buffer_bytes) != buffer_bytes {
            state.codec.set_buffer_limit(buffer_bytes / 2);
            // Linux doubles the value, and accepts any.
            _ = set_socket_recv_buffer_size(&self.0.socket.socket, buffer_bytes / 4);
        }
    }

    fn count_buffer_bytes(&self) -> usize {
        self.0.state.lock().buffer_bytes
    }
}

impl fmt::Debug for FlowIo {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("FlowIo").finish_non_exhaustive()
    }
}

impl Drop for FlowIo {
    fn drop(&mut self) {
        self.0.end_flow();
    }
}

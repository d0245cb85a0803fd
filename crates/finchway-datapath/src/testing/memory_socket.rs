//! A connection in memory, with the socket semantics of Linux and no model of TCP.
//!
//! Bytes move only when a test calls [`Wire::deliver_bytes`]. Events are edge-triggered, so an
//! engine that leaves bytes unread, or forgets a blocked write, stalls as it would on epoll.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind, IoSlice, Read},
    mem,
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use finchway_scheduler::TcpSample;
use parking_lot::Mutex;

use crate::socket::{Readiness, Socket, SocketIo, SocketOption};

const SEGMENT_SIZE: usize = 1448;

/// What the kernel reports of a connection.
#[derive(Clone, Copy, Debug)]
pub(crate) struct WireSettings {
    pub capacity: usize,
    pub round_trip: Duration,
    pub is_loopback: bool,
}

impl Default for WireSettings {
    fn default() -> Self {
        Self {
            capacity: 256 * 1024,
            round_trip: Duration::from_millis(10),
            is_loopback: false,
        }
    }
}

/// Both ends of a connection. The descriptor of side `s` of wire `w` is `2 * w + s`.
#[derive(Clone, Debug)]
pub(crate) struct Wire(Arc<Mutex<[End; 2]>>);

#[derive(Debug, Default)]
struct End {
    /// The size of each of the two buffers.
    capacity: usize,
    unacknowledged: VecDeque<u8>,
    unread: VecDeque<u8>,
    read_offset: usize,
    /// A read or a peek ends at each multiple of this stream offset, as at an urgent mark.
    mark_interval: Option<usize>,
    acknowledged_bytes: u64,
    has_sent_end: bool,
    has_received_end: bool,
    is_closed: bool,
    resets_on_close: bool,
    quick_ack_count: usize,
    has_keepalive: bool,
    has_unanswered_probe: bool,
    is_reset: bool,
    error: Option<ErrorKind>,
    waits_for_space: bool,
    has_event: bool,
    is_buffer_locked: bool,
    rejects_buffer_locks: bool,
    /// What `SO_RCVBUF` reports once an option has changed it. It does not limit `unread`.
    receive_buffer_size: Option<usize>,
    can_restore_window: bool,
    has_changed_window: bool,
    is_lent: bool,
    queue_delay: Duration,
    out_of_order_count: u32,
}

#[derive(Debug)]
struct MemorySocket {
    wire: Wire,
    descriptor: i32,
    settings: WireSettings,
}

impl Wire {
    pub fn create_pair(index: usize, settings: WireSettings) -> (Self, [Socket; 2]) {
        let create_end = |()| End {
            capacity: settings.capacity,
            ..End::default()
        };
        let wire = Self(Arc::new(Mutex::new([(); 2].map(create_end))));
        let create_socket = |side| -> Socket {
            Arc::new(MemorySocket {
                wire: wire.clone(),
                settings,
                descriptor: 2 * index as i32 + side,
            })
        };
        let sockets = [0, 1].map(create_socket);
        (wire, sockets)
    }

    /// Makes `side` report another segment out of order, as after a loss.
    #[cfg(test)]
    pub fn record_lost_segment(&self, side: usize) {
        self.0.lock()[side].out_of_order_count += 1;
    }

    /// Adds `delay` to the smoothed RTT that both ends report.
    #[cfg(test)]
    pub fn set_queue_delay(&self, delay: Duration) {
        for end in &mut *self.0.lock() {
            end.queue_delay = delay;
        }
    }

    /// Moves up to `max_bytes` that `side` has written, and then its end of file or its reset.
    /// Returns whether anything moved.
    pub fn deliver_bytes(&self, side: usize, max_bytes: usize) -> bool {
        let mut ends = self.0.lock();
        let [sender, receiver] = ends.get_disjoint_mut([side, 1 - side]).unwrap();
        if sender.is_closed && sender.resets_on_close {
            return receiver.handle_reset();
        }
        if receiver.is_closed && !sender.unacknowledged.is_empty() {
            return !mem::replace(&mut receiver.resets_on_close, true);
        }
        if sender.is_reset || receiver.is_reset {
            return false;
        }
        let byte_count = max_bytes
            .min(sender.unacknowledged.len())
            .min(receiver.capacity - receiver.unread.len());
        io::copy(
            &mut (&mut sender.unacknowledged).take(byte_count as u64),
            &mut receiver.unread,
        )
        .unwrap();
        sender.acknowledged_bytes += byte_count as u64;
        let is_end = sender.has_sent_end
            && sender.unacknowledged.is_empty()
            && !mem::replace(&mut receiver.has_received_end, true);
        // Linux reports the change of state that the acknowledgement of a FIN causes.
        sender.has_event |= (byte_count > 0 && mem::take(&mut sender.waits_for_space)) || is_end;
        receiver.has_event |= byte_count > 0 || is_end;
        byte_count > 0 || is_end
    }

    #[cfg(test)]
    pub fn get_quick_ack_count(&self, side: usize) -> usize {
        self.0.lock()[side].quick_ack_count
    }

    #[cfg(test)]
    pub fn has_keepalive(&self, side: usize) -> bool {
        self.0.lock()[side].has_keepalive
    }

    #[cfg(test)]
    pub fn is_buffer_locked(&self, side: usize) -> bool {
        self.0.lock()[side].is_buffer_locked
    }

    #[cfg(test)]
    pub fn has_sent_end(&self, side: usize) -> bool {
        self.0.lock()[side].has_sent_end
    }

    #[cfg(test)]
    pub fn is_reset(&self, side: usize) -> bool {
        self.0.lock()[side].is_reset
    }

    #[cfg(test)]
    pub fn allow_window_restoration(&self, side: usize, is_allowed: bool) {
        self.0.lock()[side].can_restore_window = is_allowed;
    }

    #[cfg(test)]
    pub fn set_mark_interval(&self, side: usize, interval: usize) {
        self.0.lock()[side].mark_interval = Some(interval);
    }

    /// Starts or ends a change of the window, during which `side` is lent.
    #[cfg(test)]
    pub fn set_lent(&self, side: usize, is_lent: bool) {
        let end = &mut self.0.lock()[side];
        end.is_lent = is_lent;
        end.has_event |= !is_lent;
    }

    #[cfg(test)]
    pub fn set_capacity(&self, capacity: usize) {
        self.0
            .lock()
            .iter_mut()
            .for_each(|end| end.capacity = capacity);
    }

    #[cfg(test)]
    pub fn reject_buffer_locks(&self, side: usize) {
        self.0.lock()[side].rejects_buffer_locks = true;
    }

    /// Each end with keepalive sends a probe, which its peer does not acknowledge.
    #[cfg(test)]
    pub fn send_keepalive_probes(&self) {
        for end in self.0.lock().iter_mut() {
            end.has_unanswered_probe = end.has_keepalive;
        }
    }

    #[cfg(test)]
    pub fn answer_keepalive_probes(&self) {
        (self.0.lock().iter_mut()).for_each(|end| end.has_unanswered_probe = false);
    }

    pub fn reset_both_ends(&self) {
        for end in self.0.lock().iter_mut() {
            end.handle_reset();
        }
    }

    /// Has the next [`Self::take_event`] report the present state, as a registration with epoll does.
    pub fn rearm_events(&self, side: usize) {
        let end = &mut self.0.lock()[side];
        (end.has_event, end.waits_for_space) = (true, true);
    }

    pub fn take_event(&self, side: usize) -> Option<Readiness> {
        let end = &mut self.0.lock()[side];
        let is_read_closed = end.has_received_end || end.is_reset;
        mem::take(&mut end.has_event).then(|| Readiness {
            is_readable: !end.unread.is_empty() || is_read_closed,
            is_writable: end.unacknowledged.len() < end.capacity || end.is_reset,
            is_read_closed,
            has_error: end.error.is_some(),
        })
    }
}

impl End {
    fn get_receive_buffer_size(&self) -> usize {
        self.receive_buffer_size.unwrap_or(self.capacity)
    }

    /// Returns false if the end was reset already.
    fn handle_reset(&mut self) -> bool {
        if mem::replace(&mut self.is_reset, true) {
            return false;
        }
        self.has_event = true;
        self.error = Some(if self.has_received_end && !self.has_sent_end {
            ErrorKind::BrokenPipe
        } else {
            ErrorKind::ConnectionReset
        });
        true
    }
}

impl MemorySocket {
    fn access_end<T>(&self, access: impl FnOnce(&mut End, &End) -> T) -> T {
        let side = self.descriptor as usize % 2;
        let mut ends = self.wire.0.lock();
        let [end, peer] = ends.get_disjoint_mut([side, 1 - side]).unwrap();
        access(end, peer)
    }

    fn receive_bytes(&self, buffer: &mut [u8], is_peek: bool) -> io::Result<usize> {
        self.access_end(|end, _| {
            if end.is_lent {
                return Err(ErrorKind::WouldBlock.into());
            }
            let interval = end.mark_interval.unwrap_or(usize::MAX);
            let byte_count =
                (buffer.len().min(end.unread.len())).min(interval - end.read_offset % interval);
            if is_peek {
                buffer[..byte_count].copy_from_slice(&end.unread.make_contiguous()[..byte_count]);
            } else {
                end.unread.read_exact(&mut buffer[..byte_count])?;
                end.read_offset += byte_count;
            }
            if byte_count > 0 || end.has_received_end {
                return Ok(byte_count);
            }
            // Only one call reports a reset. Later reads return an end of file.
            match end.error.take() {
                None if end.is_reset => Ok(0),
                error => Err(error.unwrap_or(ErrorKind::WouldBlock).into()),
            }
        })
    }
}

impl SocketIo for MemorySocket {
    fn get_descriptor(&self) -> i32 {
        self.descriptor
    }

    fn get_peer_address(&self) -> Option<SocketAddr> {
        self.settings
            .is_loopback
            .then(|| ([127, 0, 0, 1], 1).into())
    }

    fn read(&self, buffer: &mut [u8]) -> io::Result<usize> {
        self.receive_bytes(buffer, false)
    }

    fn peek(&self, buffer: &mut [u8]) -> io::Result<usize> {
        self.receive_bytes(buffer, true)
    }

    fn write(&self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        self.access_end(|end, _| {
            if end.is_lent {
                return Err(ErrorKind::WouldBlock.into());
            }
            if end.is_reset || end.has_sent_end {
                return Err(end.error.take().unwrap_or(ErrorKind::BrokenPipe).into());
            }
            let initial_length = end.unacknowledged.len();
            for slice in slices {
                let byte_count = slice.len().min(end.capacity - end.unacknowledged.len());
                end.unacknowledged.extend(&slice[..byte_count]);
                end.waits_for_space |= byte_count < slice.len();
            }
            if initial_length == end.capacity {
                return Err(ErrorKind::WouldBlock.into());
            }
            Ok(end.unacknowledged.len() - initial_length)
        })
    }

    fn shut_down_writes(&self) -> io::Result<()> {
        self.access_end(|end, _| {
            end.has_sent_end |= !end.is_reset;
            if end.is_reset {
                Err(ErrorKind::NotConnected.into())
            } else {
                Ok(())
            }
        })
    }

    fn is_connected(&self) -> bool {
        self.access_end(|end, _| end.is_lent || !end.is_reset)
    }

    fn set_option(&self, option: SocketOption) -> io::Result<()> {
        if matches!(option, SocketOption::ReceiveBufferLock(_))
            && self.access_end(|end, _| end.rejects_buffer_locks)
        {
            return Err(ErrorKind::Unsupported.into());
        }
        self.access_end(|end, _| match option {
            SocketOption::ReceiveBufferLock(is_locked) => end.is_buffer_locked = is_locked,
            SocketOption::ReceiveBufferSize(size) => {
                (end.receive_buffer_size, end.is_buffer_locked) = (Some(2 * size), true);
            }
            SocketOption::ReceiveLowWater(size) if !end.is_buffer_locked => {
                end.receive_buffer_size = Some(end.get_receive_buffer_size().max(2 * size));
            }
            SocketOption::ResetOnClose(is_enabled) => end.resets_on_close = is_enabled,
            SocketOption::Keepalive(_) => end.has_keepalive = true,
            SocketOption::NoKeepalive => end.has_keepalive = false,
            SocketOption::QuickAck => end.quick_ack_count += 1,
            _ => {}
        });
        Ok(())
    }

    fn read_tcp_info(&self) -> io::Result<TcpSample> {
        self.access_end(|end, _| {
            let segment_count = end.unacknowledged.len().div_ceil(SEGMENT_SIZE);
            Ok(TcpSample {
                mss: SEGMENT_SIZE,
                cwnd_segments: 100,
                unacked_segments: segment_count,
                in_flight_segments: segment_count,
                peer_window_bytes: 100 * SEGMENT_SIZE,
                sent_bytes: end.acknowledged_bytes + end.unacknowledged.len() as u64,
                acked_bytes: end.acknowledged_bytes,
                smoothed_rtt: self.settings.round_trip + end.queue_delay,
                min_rtt: self.settings.round_trip,
                out_of_order_segments: end.out_of_order_count,
                ..TcpSample::default()
            })
        })
    }

    fn read_receive_buffer_size(&self) -> io::Result<usize> {
        self.access_end(|end, _| Ok(end.get_receive_buffer_size()))
    }

    fn can_restore_window(&self) -> bool {
        self.access_end(|end, _| end.can_restore_window)
    }

    fn start_window_restoration(&self, _window_bytes: usize) -> bool {
        self.access_end(|end, _| {
            end.has_changed_window = end.can_restore_window;
            end.has_event |= end.can_restore_window;
            end.can_restore_window
        })
    }

    fn is_changing_window(&self) -> bool {
        self.access_end(|end, _| end.is_lent)
    }

    fn has_changed_window(&self) -> bool {
        self.access_end(|end, _| end.has_changed_window)
    }

    fn count_unread_bytes(&self) -> usize {
        self.access_end(|end, _| end.unread.len())
    }

    fn count_receive_memory(&self) -> usize {
        self.count_unread_bytes()
    }

    fn has_unanswered_probe(&self) -> bool {
        self.access_end(|end, _| end.has_unanswered_probe)
    }

    fn count_unacknowledged_bytes(&self) -> io::Result<usize> {
        self.access_end(|end, peer| {
            Ok(end.unacknowledged.len() + usize::from(end.has_sent_end && !peer.has_received_end))
        })
    }
}

impl Drop for MemorySocket {
    fn drop(&mut self) {
        self.access_end(|end, _| {
            (end.is_closed, end.has_sent_end) = (true, true);
            end.resets_on_close |= !end.unread.is_empty();
        });
    }
}

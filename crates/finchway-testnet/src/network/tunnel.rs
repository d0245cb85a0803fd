//! Carries the emulated network's frames between machines, in UDP datagrams.
//!
//! Unlike a kernel tunnel, it needs no privilege and leaves nothing behind. A frame leaves early with
//! its due time, and spends most of its emulated delay on the receiving machine. The real network's
//! jitter therefore reaches the daemons only where it exceeds that part.

mod arrivals;
mod datagram;

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::Mutex;
use socket2::SockRef;

use super::delay_queue::DelayQueue;
use super::frame::{self, MAX_FRAME_BYTES, SOCKET_BUFFER_BYTES};
use crate::experiment::Placement;
use crate::records::TunnelRecords;
use crate::timeline::Clock;
use arrivals::Arrivals;
use datagram::{Batch, TunneledFrame, decode_frames};

const MAX_READS_PER_ITERATION: usize = 64;
/// The bound of a valid run's `tunnel_lateness_p99_ms`.
const MAX_PUNCTUAL_LATENESS: Duration = Duration::from_millis(10);
/// Bounds the work for a frame whose due time is far in the past.
const MAX_NOTED_LATENESS: Duration = Duration::from_secs(5);
/// The resolution in which lateness is noted before the run's clock is known.
const LATE_TIME_UNIT_MS: u64 = 100;
/// A delivery runs the router's and the host's network stack, which one thread cannot do for a whole machine.
pub(super) const DELIVERY_THREAD_COUNT: usize = 3;

pub struct Tunnel {
    socket: UdpSocket,
    addresses: Vec<SocketAddr>,
    /// By machine index.
    batches: Mutex<Vec<Batch>>,
    pub(super) own_index: usize,
    receiver: Mutex<Receiver>,
    /// The frames for a node are all in one queue, so they stay in order.
    queues: [Mutex<DelayQueue>; DELIVERY_THREAD_COUNT],
    /// A sender's machine index, and a Unix time in [`LATE_TIME_UNIT_MS`] at which its frame was overdue.
    late_times: Mutex<BTreeSet<(usize, u64)>>,
}

struct Receiver {
    /// By machine index. This machine's entry follows the calls to [`Tunnel::deliver_frames`].
    senders: Vec<Arrivals>,
    buffer: Vec<u8>,
}

impl Tunnel {
    /// `addresses` are those of all machines, with this one at `own_index`.
    pub fn new(
        socket: UdpSocket,
        addresses: Vec<SocketAddr>,
        own_index: usize,
    ) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
        SockRef::from(&socket).set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
        Ok(Self {
            socket,
            receiver: Mutex::new(Receiver {
                senders: vec![Arrivals::default(); addresses.len()],
                buffer: vec![0; MAX_FRAME_BYTES],
            }),
            queues: Default::default(),
            late_times: Default::default(),
            batches: Mutex::new(vec![Batch::default(); addresses.len()]),
            addresses,
            own_index,
        })
    }

    pub(super) fn is_remote(&self, node_index: usize) -> bool {
        self.get_machine_index(node_index) != self.own_index
    }

    /// Adds `frame` to the batch for the machine of the node at `node_index`. `due_time` is a Unix time.
    pub(super) fn queue_frame(&self, frame: &[u8], node_index: usize, due_time: Duration) {
        let machine_index = self.get_machine_index(node_index);
        let batch = &mut self.batches.lock()[machine_index];
        batch.push_frame(frame, due_time, get_unix_time());
        if batch.is_full() {
            self.send_batch(batch, machine_index);
        }
    }

    pub(super) fn send_due_batches(&self) {
        let now = get_unix_time();
        for (machine_index, batch) in self.batches.lock().iter_mut().enumerate() {
            if batch.is_due(now) {
                self.send_batch(batch, machine_index);
            }
        }
    }

    /// The receiver counts the frames of a failed send as drops, from their sequence numbers.
    fn send_batch(&self, batch: &mut Batch, machine_index: usize) {
        let datagram = batch.take_datagram(get_unix_time());
        let _ = self
            .socket
            .send_to(&datagram, self.addresses[machine_index]);
    }

    /// Reads some datagrams, and passes the due frames of queue `queue_index` to `deliver_frame`,
    /// which returns `false` for a drop. Returns whether more datagrams may be waiting.
    pub(super) fn deliver_frames(
        &self,
        queue_index: usize,
        mut deliver_frame: impl FnMut(&[u8]) -> bool,
    ) -> io::Result<bool> {
        let receiver = self.receiver.try_lock();
        let has_more =
            receiver.map_or(Ok(false), |mut receiver| self.read_datagrams(&mut receiver))?;
        let queue = &self.queues[queue_index];
        for frame in std::iter::from_fn(|| self.pop_due_frame(queue, get_unix_time())) {
            if !deliver_frame(&frame) {
                queue.lock().records.drop_count += 1;
            }
        }
        Ok(has_more)
    }

    fn pop_due_frame(&self, queue: &Mutex<DelayQueue>, now: Duration) -> Option<Vec<u8>> {
        let mut queue = queue.lock();
        let due_time = queue.get_next_due_time()?;
        let frame = queue.pop_due_frame(now)?;
        if now > due_time + MAX_PUNCTUAL_LATENESS {
            let [source, _] = frame::read_addresses(&frame)?;
            let machine_index = self.get_machine_index(frame::get_node_index(source));
            let [first, last] = [due_time.max(now - MAX_NOTED_LATENESS), now]
                .map(|time| time.as_millis() as u64 / LATE_TIME_UNIT_MS);
            (self.late_times.lock()).extend((first..=last).map(|time| (machine_index, time)));
        }
        Some(frame)
    }

    fn read_datagrams(&self, receiver: &mut Receiver) -> io::Result<bool> {
        receiver.senders[self.own_index].record_activity(get_unix_time());
        let read_result = (0..MAX_READS_PER_ITERATION).try_for_each(|_| {
            let (length, sender) = self.socket.recv_from(&mut receiver.buffer)?;
            for frame in decode_frames(&receiver.buffer[..length]) {
                self.accept_frame(&mut receiver.senders, &frame, sender);
            }
            io::Result::Ok(())
        });
        match read_result {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(false),
            result => result.map(|()| true),
        }
    }

    /// Returns what has arrived since the previous call, with times converted to `clock`.
    pub fn take_records(&self, clock: Clock) -> TunnelRecords {
        let receiver = &mut *self.receiver.lock();
        let now = get_unix_time();
        let mut records = TunnelRecords::default();
        for queue in &self.queues {
            records
                .frames
                .add_records(std::mem::take(&mut queue.lock().records));
        }
        let start_time = now - clock.now();
        let late_times = std::mem::take(&mut *self.late_times.lock());
        records.late_seconds = BTreeSet::from_iter(late_times.into_iter().map(|(index, time)| {
            let unix_time = Duration::from_millis(time * LATE_TIME_UNIT_MS);
            (index, unix_time.saturating_sub(start_time).as_secs())
        }));
        for (machine_index, arrivals) in receiver.senders.iter_mut().enumerate() {
            arrivals.record_activity(now);
            arrivals.move_records(&mut records, machine_index, start_time);
        }
        records
    }

    /// Ignores a frame whose `sender` is not its source node's machine.
    fn accept_frame(&self, senders: &mut [Arrivals], frame: &TunneledFrame, sender: SocketAddr) {
        let Some(addresses) = frame::read_addresses(frame.bytes) else {
            return;
        };
        let [source_index, destination_index] = addresses.map(frame::get_node_index);
        let machine_index = self.get_machine_index(source_index);
        if self.addresses[machine_index] == sender {
            let arrivals = &mut senders[machine_index];
            arrivals.record_frame(frame.sequence_number, frame.sent_time, get_unix_time());
            self.queues[destination_index / self.addresses.len() % DELIVERY_THREAD_COUNT]
                .lock()
                .push_frame(frame.bytes, arrivals.convert_time(frame.due_time));
        }
    }

    fn get_machine_index(&self, node_index: usize) -> usize {
        Placement {
            machine_count: self.addresses.len(),
        }
        .get_machine_index(node_index)
    }
}

fn get_unix_time() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_frame_from_the_machine_of_its_source_is_delivered_when_due() {
        let sockets = [(); 3].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let addresses: Vec<_> = sockets
            .iter()
            .map(|socket| socket.local_addr().unwrap())
            .collect();
        let tunnels = sockets.into_iter().zip(0..);
        let tunnels: Vec<_> = tunnels
            .map(|(socket, index)| Tunnel::new(socket, addresses.clone(), index).unwrap())
            .collect();
        // From the node at index 3, on machine 0, to the node at index 5, on machine 2.
        let frame = [&[0; 36][..], &[10, 0, 0, 4, 10, 0, 0, 6]].concat();
        let start_time = get_unix_time();
        let due_time = start_time + Duration::from_millis(50);
        tunnels[1].queue_frame(&frame, 5, start_time);
        tunnels[0].queue_frame(&frame[..9], 5, start_time);
        tunnels[0].queue_frame(&frame, 5, due_time);
        tunnels.iter().rev().for_each(Tunnel::send_due_batches);
        let mut delivered_frames = Vec::new();
        while delivered_frames.is_empty() {
            let store_frame = |frame: &[u8]| {
                delivered_frames.push(frame.to_vec());
                true
            };
            tunnels[2].deliver_frames(1, store_frame).unwrap();
        }
        assert!(get_unix_time() + Duration::from_millis(1) >= due_time);
        assert_eq!(delivered_frames, [frame]);
    }

    #[test]
    fn overdue_frame_marks_its_sender_and_seconds() {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        let addresses = vec![socket.local_addr().unwrap(); 3];
        let tunnel = Tunnel::new(socket, addresses, 2).unwrap();
        let clock = Clock {
            start: std::time::Instant::now(),
        };
        let start_time = get_unix_time();
        // The last byte of each source address selects machine 0 or 1.
        for (source, due_ms, now_ms) in [(4, 1500, 1509), (5, 3500, 4500)] {
            let frame = [&[0; 36][..], &[10, 0, 0, source, 10, 0, 0, 6]].concat();
            let [due_time, now] = [due_ms, now_ms].map(|ms| start_time + Duration::from_millis(ms));
            tunnel.queues[0].lock().push_frame(&frame, due_time);
            assert_eq!(tunnel.pop_due_frame(&tunnel.queues[0], now), Some(frame));
        }
        let late_seconds = tunnel.take_records(clock).late_seconds;
        assert_eq!(late_seconds, BTreeSet::from([(1, 3), (1, 4)]));
    }
}

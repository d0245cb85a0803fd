//! Carries the emulated network's frames between machines, one in each UDP datagram.
//!
//! Unlike a kernel tunnel, it needs no privilege and leaves nothing behind. A frame leaves at once
//! with its due time, and spends its emulated delay on the receiving machine. The real network's
//! jitter therefore reaches the daemons only where it exceeds that delay.

mod arrivals;

use std::io::{self, ErrorKind, IoSlice};
use std::net::{SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, UNIX_EPOCH};

use bytes::Buf;
use parking_lot::Mutex;
use socket2::SockRef;

use super::delay_queue::DelayQueue;
use super::frame::{self, MAX_FRAME_BYTES, SOCKET_BUFFER_BYTES};
use crate::experiment::Placement;
use crate::records::TunnelRecords;
use crate::timeline::Clock;
use arrivals::Arrivals;

const MAX_READS_PER_ITERATION: usize = 64;
/// A delivery runs the router's and the host's network stack, which one thread cannot do for a whole machine.
pub(super) const DELIVERY_THREAD_COUNT: usize = 3;

pub struct Tunnel {
    socket: UdpSocket,
    peers: Vec<Peer>,
    pub(super) own_index: usize,
    receiver: Mutex<Receiver>,
    /// The frames for a node are all in one queue, so they stay in order.
    queues: [Mutex<DelayQueue>; DELIVERY_THREAD_COUNT],
}

struct Peer {
    address: SocketAddr,
    sent_count: AtomicU64,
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
        let create_peer = |address| Peer {
            address,
            sent_count: AtomicU64::new(0),
        };
        Ok(Self {
            socket,
            receiver: Mutex::new(Receiver {
                senders: vec![Arrivals::default(); addresses.len()],
                buffer: vec![0; MAX_FRAME_BYTES],
            }),
            queues: std::array::from_fn(|_| DelayQueue::new(0, Default::default()).into()),
            peers: addresses.into_iter().map(create_peer).collect(),
            own_index,
        })
    }

    pub(super) fn is_remote(&self, node_index: usize) -> bool {
        self.get_machine_index(node_index) != self.own_index
    }

    /// Sends `frame` to the machine of the node at `node_index`. `due_time` is a Unix time.
    pub(super) fn send_frame(
        &self,
        frame: &[u8],
        node_index: usize,
        due_time: Duration,
    ) -> io::Result<usize> {
        let peer = &self.peers[self.get_machine_index(node_index)];
        let header = [
            peer.sent_count.fetch_add(1, Ordering::Relaxed),
            get_unix_time().as_micros() as u64,
            due_time.as_micros() as u64,
        ];
        SockRef::from(&self.socket).send_to_vectored(
            &[header.map(u64::to_be_bytes).as_flattened(), frame].map(IoSlice::new),
            &peer.address.into(),
        )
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
        for frame in std::iter::from_fn(|| queue.lock().pop_due_frame(get_unix_time())) {
            if !deliver_frame(&frame) {
                queue.lock().records.drop_count += 1;
            }
        }
        Ok(has_more)
    }

    fn read_datagrams(&self, receiver: &mut Receiver) -> io::Result<bool> {
        receiver.senders[self.own_index].record_activity(get_unix_time());
        let read_result = (0..MAX_READS_PER_ITERATION).try_for_each(|_| {
            let (length, sender) = self.socket.recv_from(&mut receiver.buffer)?;
            self.queue_datagram(receiver, length, sender);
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
        for (machine_index, arrivals) in receiver.senders.iter_mut().enumerate() {
            arrivals.record_activity(now);
            arrivals.move_records(&mut records, machine_index, now - clock.now());
        }
        records
    }

    /// Ignores a datagram that is not a frame from its source node's machine.
    fn queue_datagram(
        &self,
        receiver: &mut Receiver,
        length: usize,
        sender: SocketAddr,
    ) -> Option<()> {
        let mut datagram = &receiver.buffer[..length];
        let sequence_number = datagram.try_get_u64().ok()?;
        let sent_time = Duration::from_micros(datagram.try_get_u64().ok()?);
        let due_time = Duration::from_micros(datagram.try_get_u64().ok()?);
        let [source, destination] = frame::read_addresses(datagram)?;
        let machine_index = self.get_machine_index(frame::get_node_index(source));
        (self.peers[machine_index].address == sender).then(|| {
            let arrivals = &mut receiver.senders[machine_index];
            arrivals.record_datagram(sequence_number, sent_time, get_unix_time());
            self.queues
                [frame::get_node_index(destination) / self.peers.len() % DELIVERY_THREAD_COUNT]
                .lock()
                .push_frame(datagram, arrivals.convert_time(due_time));
        })
    }

    fn get_machine_index(&self, node_index: usize) -> usize {
        Placement {
            machine_count: self.peers.len(),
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
        tunnels[1].send_frame(&frame, 5, start_time).unwrap();
        tunnels[0].send_frame(&frame[..9], 5, start_time).unwrap();
        tunnels[0].send_frame(&frame, 5, due_time).unwrap();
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
}

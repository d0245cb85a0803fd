//! Carries the emulated network's frames between machines, one in each UDP datagram.
//!
//! Unlike a kernel tunnel, it needs no privilege and leaves nothing behind. Each datagram has a
//! sequence number and a timestamp, so that a run can report what the real network added.

use std::io::{self, ErrorKind, IoSlice};
use std::net::{SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Buf;
use parking_lot::Mutex;
use socket2::SockRef;

use super::frame::{self, MAX_FRAME_BYTES, SOCKET_BUFFER_BYTES};
use crate::distributed::Placement;
use crate::records::DelayLineRecords;

/// Bounds how long the receiving thread outlives the network.
const RECEIVE_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Tunnel {
    socket: UdpSocket,
    peers: Vec<Peer>,
    own_index: usize,
    start_time: Instant,
    statistics: Mutex<Statistics>,
}

struct Peer {
    address: SocketAddr,
    sent_count: AtomicU64,
}

/// What has arrived since the last call to [`Tunnel::take_records`].
struct Statistics {
    /// By machine index.
    senders: Vec<Option<Arrivals>>,
    records: DelayLineRecords,
}

#[derive(Clone, Copy)]
struct Arrivals {
    count: u64,
    min_sequence_number: u64,
    max_sequence_number: u64,
    /// Includes the offset between the two clocks, which cancels out of the lateness.
    min_transit_us: i64,
}

impl Tunnel {
    /// `addresses` are those of all machines, with this one at `own_index`.
    pub fn new(
        socket: UdpSocket,
        addresses: Vec<SocketAddr>,
        own_index: usize,
    ) -> io::Result<Self> {
        socket.set_read_timeout(Some(RECEIVE_TIMEOUT))?;
        SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
        SockRef::from(&socket).set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
        let create_peer = |address| Peer {
            address,
            sent_count: AtomicU64::new(0),
        };
        Ok(Self {
            socket,
            statistics: Mutex::new(Statistics::new(addresses.len())),
            peers: addresses.into_iter().map(create_peer).collect(),
            own_index,
            start_time: Instant::now(),
        })
    }

    pub(super) fn is_remote(&self, node_index: usize) -> bool {
        self.get_machine_index(node_index) != self.own_index
    }

    /// Sends `frame` to the machine of the node at `node_index`, without blocking.
    pub(super) fn send_frame(&self, frame: &[u8], node_index: usize) -> io::Result<usize> {
        let peer = &self.peers[self.get_machine_index(node_index)];
        let header = [
            peer.sent_count
                .fetch_add(1, Ordering::Relaxed)
                .to_be_bytes(),
            self.get_time_us().to_be_bytes(),
        ];
        SockRef::from(&self.socket).send_to_vectored_with_flags(
            &[header.as_flattened(), frame].map(IoSlice::new),
            &peer.address.into(),
            nix::libc::MSG_DONTWAIT,
        )
    }

    /// Returns `None` after a timeout, and for a datagram that is not a frame from its source
    /// node's machine.
    pub(super) fn receive_frame<'a>(
        &self,
        buffer: &'a mut [u8; MAX_FRAME_BYTES],
    ) -> io::Result<Option<&'a [u8]>> {
        match self.socket.recv_from(buffer) {
            Ok((length, sender)) => Ok(self.decode_datagram(&buffer[..length], sender)),
            Err(error)
                if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) =>
            {
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }

    /// Counts a received frame that could not be delivered.
    pub(super) fn record_drop(&self) {
        self.statistics.lock().records.drop_count += 1;
    }

    /// Returns the loss, and each frame's delay beyond the fastest from the same machine, since
    /// the previous call.
    pub fn take_records(&self) -> DelayLineRecords {
        std::mem::replace(
            &mut *self.statistics.lock(),
            Statistics::new(self.peers.len()),
        )
        .into_records()
    }

    fn decode_datagram<'a>(&self, mut datagram: &'a [u8], sender: SocketAddr) -> Option<&'a [u8]> {
        let sequence_number = datagram.try_get_u64().ok()?;
        let transit_us = self
            .get_time_us()
            .checked_sub(datagram.try_get_i64().ok()?)?;
        let [source, _] = frame::read_addresses(datagram)?;
        let machine_index = self.get_machine_index(frame::get_node_index(source));
        (self.peers[machine_index].address == sender).then(|| {
            self.statistics
                .lock()
                .record_arrival(machine_index, sequence_number, transit_us);
            datagram
        })
    }

    fn get_machine_index(&self, node_index: usize) -> usize {
        Placement {
            machine_count: self.peers.len(),
        }
        .get_machine_index(node_index)
    }

    fn get_time_us(&self) -> i64 {
        self.start_time.elapsed().as_micros() as i64
    }
}

impl Statistics {
    fn new(machine_count: usize) -> Self {
        Self {
            senders: vec![None; machine_count],
            records: DelayLineRecords::default(),
        }
    }

    fn record_arrival(&mut self, machine_index: usize, sequence_number: u64, transit_us: i64) {
        let arrivals = self.senders[machine_index].get_or_insert(Arrivals {
            count: 0,
            min_sequence_number: sequence_number,
            max_sequence_number: sequence_number,
            min_transit_us: transit_us,
        });
        arrivals.count += 1;
        arrivals.min_sequence_number = arrivals.min_sequence_number.min(sequence_number);
        arrivals.max_sequence_number = arrivals.max_sequence_number.max(sequence_number);
        arrivals.min_transit_us = arrivals.min_transit_us.min(transit_us);
        let lateness = Duration::from_micros(transit_us.abs_diff(arrivals.min_transit_us));
        self.records.lateness.record(lateness);
    }

    fn into_records(mut self) -> DelayLineRecords {
        for arrivals in self.senders.into_iter().flatten() {
            let span = arrivals.max_sequence_number - arrivals.min_sequence_number;
            self.records.drop_count += span.saturating_sub(arrivals.count - 1);
        }
        self.records
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn statistics_ignore_reordering_and_clock_offsets() {
        let mut statistics = Statistics::new(2);
        let arrivals = [(0, 11, -5000), (1, 0, 9000), (0, 10, -3000), (0, 14, -5000)];
        for (machine_index, sequence_number, transit_us) in arrivals {
            statistics.record_arrival(machine_index, sequence_number, transit_us);
        }
        let records = statistics.into_records();
        assert_eq!(records.drop_count, 2);
        assert_eq!(records.lateness.compute_p99_ms(), Some(2.0));
    }

    #[test]
    fn frame_is_accepted_only_from_the_machine_of_its_source() {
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
        let mut buffer = [0; MAX_FRAME_BYTES];
        for (sender_index, bytes, is_accepted) in [
            (0, &frame[..], true),
            (1, &frame, false),
            (0, &frame[..9], false),
        ] {
            tunnels[sender_index].send_frame(bytes, 5).unwrap();
            assert_eq!(
                tunnels[2].receive_frame(&mut buffer).unwrap(),
                is_accepted.then_some(bytes)
            );
        }
    }
}

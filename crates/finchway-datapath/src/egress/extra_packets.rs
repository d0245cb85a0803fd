//! Packets that a worker's links send only for their effect on TCP: the tail packets of a
//! [`TailTimer`](finchway_scheduler::TailTimer), and the refresh packets of a
//! [`WindowKeeper`](finchway_scheduler::WindowKeeper).

use std::{cmp::Reverse, collections::BinaryHeap, time::Instant};

use finchway_scheduler::{SchedulerKind, TokenBucket};

use super::{Egress, get_socket};

/// A worker's tail timeouts and refresh packets per second. Each bound is about 0.4% of a core.
const MAX_TAIL_RATE: f64 = 400.0;
const MAX_REFRESH_RATE: f64 = 200.0;

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
enum PacketKind {
    Tail,
    Refresh,
}

#[derive(Debug)]
pub(super) struct ExtraPackets {
    /// With socket indexes. An entry is obsolete unless it equals its socket's timeout of that kind.
    timeouts: BinaryHeap<Reverse<(Instant, usize, PacketKind)>>,
    tail_budget: TokenBucket,
    refresh_budget: TokenBucket,
}

impl ExtraPackets {
    pub fn new(now: Instant) -> Self {
        let create_budget = |rate| TokenBucket::new(rate, rate / 10.0, now);
        Self {
            timeouts: BinaryHeap::new(),
            tail_budget: create_budget(MAX_TAIL_RATE),
            refresh_budget: create_budget(MAX_REFRESH_RATE),
        }
    }

    pub fn get_next_timeout(&self) -> Option<Instant> {
        self.timeouts.peek().map(|Reverse((time, ..))| *time)
    }

    fn insert_tail_timeout(&mut self, timeout: Option<Instant>, index: usize, now: Instant) {
        if let Some(timeout) = timeout
            && self.tail_budget.try_charge_tokens(1.0, now)
        {
            (self.timeouts).push(Reverse((timeout, index, PacketKind::Tail)));
        }
    }

    fn insert_refresh_timeout(&mut self, timeout: Option<Instant>, index: usize) {
        (self.timeouts).extend(timeout.map(|time| Reverse((time, index, PacketKind::Refresh))));
    }
}

impl Egress {
    /// Records that a link's write carries cells, of which the last `is_bulk` or low-rate.
    pub fn record_cell_write(&mut self, index: usize, is_bulk: bool, now: Instant) {
        let (socket, packets) = (
            get_socket(&mut self.sockets, index),
            &mut self.extra_packets,
        );
        socket.window_keeper.record_write(is_bulk, now);
        if !is_bulk {
            let timeout = socket.tail_timer.record_low_rate_write(now);
            return packets.insert_tail_timeout(timeout, index, now);
        }
        socket.tail_timer.record_bulk_write();
        // On a full uplink, no transfer would get to use a large window.
        if now >= self.pacer_limited_until && self.uplink.kind == SchedulerKind::Paced {
            let timeout = (socket.window_keeper).start_keeping(socket.window.get_sample(), now);
            packets.insert_refresh_timeout(timeout, index);
        }
    }

    /// Returns the index of a link's socket that needs a packet now.
    pub fn poll_extra_packet(&mut self, now: Instant) -> Option<usize> {
        let packets = &mut self.extra_packets;
        while packets.get_next_timeout()? <= now {
            let Reverse((timeout, index, kind)) = packets.timeouts.pop()?;
            let Some(socket) = &mut self.sockets[index] else {
                continue;
            };
            let mut is_due = false;
            match kind {
                PacketKind::Tail if socket.tail_timer.get_timeout() == Some(timeout) => {
                    socket.refresh_sample(&self.uplink, now);
                    is_due = (socket.tail_timer).handle_timeout(socket.window.get_sample(), now);
                    packets.insert_tail_timeout(socket.tail_timer.get_timeout(), index, now);
                }
                PacketKind::Refresh if socket.window_keeper.get_timeout() == Some(timeout) => {
                    let keeper = &mut socket.window_keeper;
                    is_due = keeper.handle_timeout(socket.window.get_sample(), now);
                    if is_due && !packets.refresh_budget.try_charge_tokens(1.0, now) {
                        keeper.stop_keeping();
                        is_due = false;
                    }
                    packets.insert_refresh_timeout(keeper.get_timeout(), index);
                }
                _ => {}
            }
            if is_due {
                return Some(index);
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use std::{io::IoSlice, sync::Arc, time::Duration};

    use finchway_scheduler::{TcpSample, priority::Shard};

    use super::*;
    use crate::{egress::Uplink, testing::memory_socket::Wire};

    #[test]
    fn tail_packets_of_many_lossy_links_are_bounded() {
        let mut now = Instant::now();
        let uplink = Arc::new(Uplink::new(SchedulerKind::Paced, None, now));
        let mut egress = Egress::new(uplink, Shard::create_all(1).next().unwrap(), now);
        let lossy_sample = TcpSample {
            retransmitted_bytes: 1,
            ..TcpSample::default()
        };
        let mut packet_count = 0;
        for index in 0..2000 {
            let (_, [socket, _]) = Wire::create_pair(index, Default::default());
            socket.write(&[IoSlice::new(&[0; 500])]).unwrap();
            egress.add_socket(index, socket, now).unwrap();
            let timer = &mut get_socket(&mut egress.sockets, index).tail_timer;
            timer.handle_sample(&TcpSample::default(), &lossy_sample);
            egress.record_cell_write(index, false, now);
            now += Duration::from_micros(500);
            while egress.poll_extra_packet(now).is_some() {
                packet_count += 1;
            }
        }
        assert!((400..=440).contains(&packet_count), "{packet_count}");
    }
}

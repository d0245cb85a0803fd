//! The tail timers of a worker's links.

use std::{cmp::Reverse, collections::BinaryHeap, time::Instant};

use finchway_scheduler::TokenBucket;

use super::{Egress, get_socket};

/// Bounds a worker's timeouts per second, each of which takes up to two system calls, to about 0.5% of a core.
const MAX_TIMEOUT_RATE: f64 = 400.0;

#[derive(Debug)]
pub(super) struct TailTimers {
    /// With socket indexes. An entry is obsolete unless it equals its socket's timeout.
    timeouts: BinaryHeap<Reverse<(Instant, usize)>>,
    budget: TokenBucket,
}

impl TailTimers {
    pub fn new(now: Instant) -> Self {
        Self {
            timeouts: BinaryHeap::new(),
            budget: TokenBucket::new(MAX_TIMEOUT_RATE, MAX_TIMEOUT_RATE / 10.0, now),
        }
    }

    pub fn get_next_timeout(&self) -> Option<Instant> {
        self.timeouts.peek().map(|Reverse((time, _))| *time)
    }

    fn insert_timeout(&mut self, timeout: Option<Instant>, index: usize, now: Instant) {
        if let Some(timeout) = timeout
            && self.budget.try_charge_tokens(1.0, now)
        {
            self.timeouts.push(Reverse((timeout, index)));
        }
    }
}

impl Egress {
    /// Records that a link's write carries cells, of which the last `is_bulk` or low-rate.
    pub fn record_cell_write(&mut self, index: usize, is_bulk: bool, now: Instant) {
        let timer = &mut get_socket(&mut self.sockets, index).tail_timer;
        if is_bulk {
            timer.record_bulk_write();
        } else {
            (self.tail_timers).insert_timeout(timer.record_low_rate_write(now), index, now);
        }
    }

    /// Returns the index of a link's socket that needs a tail packet now.
    pub fn poll_tail_packet(&mut self, now: Instant) -> Option<usize> {
        while self.tail_timers.get_next_timeout()? <= now {
            let Reverse((timeout, index)) = self.tail_timers.timeouts.pop()?;
            if let Some(socket) = &mut self.sockets[index]
                && socket.tail_timer.get_timeout() == Some(timeout)
            {
                socket.refresh_sample(&self.uplink, now);
                let is_due = (socket.tail_timer).handle_timeout(socket.window.get_sample(), now);
                (self.tail_timers).insert_timeout(socket.tail_timer.get_timeout(), index, now);
                if is_due {
                    return Some(index);
                }
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use std::{io::IoSlice, sync::Arc, time::Duration};

    use finchway_scheduler::{SchedulerKind, TcpSample, priority::Shard};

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
            while egress.poll_tail_packet(now).is_some() {
                packet_count += 1;
            }
        }
        assert!((400..=440).contains(&packet_count), "{packet_count}");
    }
}

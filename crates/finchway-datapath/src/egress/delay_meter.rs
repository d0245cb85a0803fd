//! Times a sample of the links' writes, and passes the results to the rate controller.

use std::time::{Duration, Instant};

use finchway_scheduler::{DelaySample, MovingAverage, PathDelay, TICK, TimedWrite, WriteStatus};

use super::{Uplink, get_socket, socket::GatedSocket};

/// Bounds the work for links that acknowledge nothing. It covers an RTT of one second.
const MAX_TIMED_WRITE_COUNT: usize = 1024;

/// A host that runs this worker late also delays its packets, by up to this multiple of the mean.
const LATENESS_GAIN: f64 = 4.0;

#[derive(Debug)]
pub(super) struct DelayMeter {
    /// With their socket indexes.
    writes: Vec<(usize, TimedWrite)>,
    next_poll_at: Option<Instant>,
    results: Vec<DelaySample>,
    shared_delay: PathDelay,
    /// By how many seconds polls are later than the longest tick explains.
    lateness: MovingAverage,
    /// The mean queueing delay of all workers' links, as of the latest poll.
    pub delay: Duration,
}

impl DelayMeter {
    pub fn new(now: Instant) -> Self {
        Self {
            writes: Vec::new(),
            next_poll_at: None,
            results: Vec::new(),
            shared_delay: PathDelay::new(now),
            lateness: MovingAverage::new(0.0, Duration::from_secs(1), now),
            delay: Duration::ZERO,
        }
    }

    pub fn get_next_timeout(&self) -> Option<Instant> {
        self.next_poll_at
    }

    pub fn remove_socket(&mut self, index: usize) {
        self.writes.retain(|(timed_index, _)| *timed_index != index);
    }

    /// Times the last `byte_count` bytes of `socket`, which has `index`.
    pub fn time_write(
        &mut self,
        index: usize,
        socket: &mut GatedSocket,
        byte_count: usize,
        start: DelaySample,
        uplink: &Uplink,
    ) {
        socket.refresh_sample(uplink, start.sent_at);
        let sample = socket.window.get_sample();
        let mut write = TimedWrite::new(sample, byte_count, start);
        write.handle_sample(sample, socket.is_queued_on_host(), start, uplink.get_rate());
        self.next_poll_at = self
            .next_poll_at
            .into_iter()
            .chain([write.get_poll_time()])
            .min();
        if self.writes.len() == MAX_TIMED_WRITE_COUNT {
            self.writes.remove(0);
        }
        self.writes.push((index, write));
    }

    pub fn poll_writes(
        &mut self,
        sockets: &mut [Option<GatedSocket>],
        uplink: &Uplink,
        now: Instant,
    ) {
        let Some(poll_at) = self.next_poll_at.filter(|poll_at| now >= *poll_at) else {
            return;
        };
        let host_delay = self.measure_host_delay(poll_at, now);
        let (current, rate) = (uplink.describe_pacer(now), uplink.get_rate());
        self.writes.retain_mut(|(index, write)| {
            if write.get_poll_time() > now {
                return true;
            }
            let socket = get_socket(sockets, *index);
            if socket.window.get_sample_time() < now {
                socket.refresh_sample(uplink, now);
            }
            match write.handle_sample(
                socket.window.get_sample(),
                socket.is_queued_on_host(),
                current,
                rate,
            ) {
                WriteStatus::Pending => return true,
                WriteStatus::Acknowledged(result) => {
                    let Some(delay) = socket.ack_delay.compute_outbound_delay(result.delay, now)
                    else {
                        return false;
                    };
                    let link_delay = socket.path_delay.record_sample(delay, now);
                    let shared_delay = self.shared_delay.record_sample(delay, now).min(link_delay);
                    self.results.push(DelaySample {
                        link: *index,
                        delay: (delay - link_delay + shared_delay).saturating_sub(host_delay),
                        ..result
                    });
                }
                WriteStatus::Inconclusive => {}
            }
            false
        });
        self.next_poll_at = self
            .writes
            .iter()
            .map(|(_, write)| write.get_poll_time())
            .min();
        if !self.results.is_empty() {
            self.delay = uplink.handle_samples(self.results.drain(..), now);
        }
    }

    fn measure_host_delay(&mut self, poll_at: Instant, now: Instant) -> Duration {
        let lateness = now - (poll_at + 2 * TICK);
        self.lateness
            .record_sample(lateness.min(20 * TICK).as_secs_f64(), now);
        Duration::from_secs_f64(LATENESS_GAIN * self.lateness.get_average().max(0.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_polls_that_are_later_than_a_tick_discount_the_samples() {
        for (lateness_ms, expected_ms) in [(1, 0), (4, 10), (1000, 55)] {
            let (mut now, mut delay) = (Instant::now(), Duration::ZERO);
            let (mut meter, end) = (DelayMeter::new(now), now + Duration::from_secs(8));
            while now < end {
                let poll_at = now;
                now += Duration::from_millis(lateness_ms);
                delay = meter.measure_host_delay(poll_at, now);
            }
            assert_eq!(delay.as_millis(), expected_ms);
        }
    }
}

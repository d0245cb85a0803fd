//! Times a sample of the links' writes, and passes the results to the rate controller.

use std::time::{Duration, Instant};

use finchway_scheduler::{DelaySample, TimedWrite, WriteStatus};

use super::{Uplink, get_socket, socket::GatedSocket};

/// Bounds the work for links that acknowledge nothing. It covers an RTT of one second.
const MAX_TIMED_WRITE_COUNT: usize = 1024;

#[derive(Debug, Default)]
pub(super) struct DelayMeter {
    /// With their socket indexes.
    writes: Vec<(usize, TimedWrite)>,
    next_poll_at: Option<Instant>,
    /// With the persistent delays of their links.
    results: Vec<(DelaySample, Duration)>,
}

impl DelayMeter {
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
        if self.next_poll_at.is_none_or(|poll_at| now < poll_at) {
            return;
        }
        let heartbeats = uplink.get_heartbeats();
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
                    let downlink_delay = socket.ack_delay.select_downlink_delay(heartbeats, now);
                    let Some(delay) =
                        socket
                            .ack_delay
                            .compute_outbound_delay(result.delay, downlink_delay, now)
                    else {
                        return false;
                    };
                    let link_delay = socket.path_delay.record_sample(delay, now);
                    let sample = DelaySample {
                        link: socket.id,
                        delay,
                        ..result
                    };
                    self.results.push((sample, link_delay));
                }
                // An uplink that drops packets gives hardly any other result.
                WriteStatus::Inconclusive => {
                    let sample = socket.window.get_sample();
                    let base_delay = sample.min_rtt + socket.ack_delay.get_delay(now);
                    let delay = sample.smoothed_rtt.saturating_sub(base_delay);
                    uplink.record_approximate_delay(delay, now);
                }
            }
            false
        });
        self.next_poll_at = self
            .writes
            .iter()
            .map(|(_, write)| write.get_poll_time())
            .min();
        if !self.results.is_empty() {
            uplink.handle_samples(self.results.drain(..), now);
        }
    }
}

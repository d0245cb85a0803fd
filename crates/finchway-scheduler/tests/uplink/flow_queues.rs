//! One queue per link, which share the line equally.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use finchway_scheduler::DelaySample;

pub const LINK_COUNT: usize = 7;

#[derive(Default)]
pub struct FlowQueues {
    /// The link that is being written.
    pub link: usize,
    queues: [Queue; LINK_COUNT],
}

#[derive(Default)]
struct Queue {
    total_bytes: f64,
    queued_bytes: f64,
    /// With the value of `total_bytes` at their writes, and their minimum RTTs.
    samples: VecDeque<(f64, DelaySample, Duration)>,
}

impl FlowQueues {
    pub fn push_sample(&mut self, mut sample: DelaySample, min_rtt: Duration) {
        let queue = &mut self.queues[self.link];
        sample.link = self.link;
        queue
            .samples
            .push_back((queue.total_bytes, sample, min_rtt));
    }

    pub fn advance_queues(&mut self, written_bytes: f64, mut served_bytes: f64) {
        self.queues[self.link].total_bytes += written_bytes;
        self.queues[self.link].queued_bytes += written_bytes;
        let mut queues = self.queues.each_mut();
        queues.sort_by(|left, right| left.queued_bytes.total_cmp(&right.queued_bytes));
        for (index, queue) in queues.into_iter().enumerate() {
            let byte_count = queue
                .queued_bytes
                .min(served_bytes / (LINK_COUNT - index) as f64);
            queue.queued_bytes -= byte_count;
            served_bytes -= byte_count;
        }
    }

    pub fn pop_departed_sample(&mut self, now: Instant) -> Option<(DelaySample, Duration)> {
        let (_, mut sample, min_rtt) = self.queues.iter_mut().find_map(|queue| {
            let departed_bytes = queue.total_bytes - queue.queued_bytes;
            queue
                .samples
                .pop_front_if(|(offset, ..)| *offset <= departed_bytes)
        })?;
        sample.delay = now - sample.sent_at;
        Some((sample, min_rtt))
    }
}

//! The frames that one thread of the delay line holds.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use crate::records::DelayLineRecords;

/// Frames due within this time leave together. It equals the kernel's default timer slack, so
/// the error is centered on zero.
const RELEASE_TOLERANCE: Duration = Duration::from_micros(50);

/// Frames ordered by due time. Times are offsets from the Unix epoch, as in kernel timestamps.
#[derive(Default)]
pub struct DelayQueue {
    /// Due time, sequence number and frame.
    frames: BinaryHeap<Reverse<(Duration, u64, Vec<u8>)>>,
    next_sequence_number: u64,
    pub records: DelayLineRecords,
}

impl DelayQueue {
    pub fn push_frame(&mut self, frame: &[u8], due_time: Duration) {
        self.frames.push(Reverse((
            due_time,
            self.next_sequence_number,
            frame.to_vec(),
        )));
        self.next_sequence_number += 1;
    }

    pub fn get_next_due_time(&self) -> Option<Duration> {
        self.frames.peek().map(|Reverse((due_time, ..))| *due_time)
    }

    pub fn pop_due_frame(&mut self, now: Duration) -> Option<Vec<u8>> {
        let due_time = self
            .get_next_due_time()
            .filter(|&time| time <= now + RELEASE_TOLERANCE)?;
        self.records.lateness.record(now.saturating_sub(due_time));
        self.frames.pop().map(|Reverse((.., frame))| frame)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_leave_when_due_and_in_order_of_arrival() {
        let mut queue = DelayQueue::default();
        for (frame, due_ms) in [(3, 15), (2, 10), (1, 10)] {
            queue.push_frame(&[frame], Duration::from_millis(due_ms));
        }
        for (now_ms, expected) in [(9, &[][..]), (10, &[[2], [1]]), (15, &[[3]])] {
            let now = Duration::from_millis(now_ms);
            let frames = Vec::from_iter(std::iter::from_fn(|| queue.pop_due_frame(now)));
            assert_eq!(frames, expected);
        }
    }
}

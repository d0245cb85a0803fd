//! The frames that one thread of the delay line holds.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashMapExt};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::regions::RegionDelays;
use super::shaping::Impairment;
use crate::records::DelayLineRecords;

/// Frames due within this time leave together. It equals the kernel's default timer slack, so
/// the error is centered on zero.
const RELEASE_TOLERANCE: Duration = Duration::from_micros(50);

#[derive(Default)]
struct Source {
    impairment: Impairment,
    last_due_time: Duration,
}

/// Frames ordered by due time. Times are offsets from the Unix epoch, as in kernel timestamps.
pub struct DelayQueue {
    regions: Arc<RegionDelays>,
    sources: HashMap<Ipv4Addr, Source>,
    /// Due time, sequence number and frame.
    frames: BinaryHeap<Reverse<(Duration, u64, Vec<u8>)>>,
    next_sequence_number: u64,
    rng: Xoshiro256PlusPlus,
    pub records: DelayLineRecords,
}

impl DelayQueue {
    pub fn new(seed: u64, regions: Arc<RegionDelays>) -> Self {
        Self {
            regions,
            sources: HashMap::new(),
            frames: BinaryHeap::new(),
            next_sequence_number: 0,
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            records: DelayLineRecords::default(),
        }
    }

    pub fn set_impairment(&mut self, source: Ipv4Addr, impairment: Impairment) {
        self.sources.entry(source).or_default().impairment = impairment;
    }

    /// Returns `None` if the frame is lost.
    pub fn draw_due_time(
        &mut self,
        addresses: [Ipv4Addr; 2],
        arrival_time: Duration,
    ) -> Option<Duration> {
        let source = self.sources.entry(addresses[0]).or_default();
        let Impairment {
            delay,
            jitter,
            loss_percent,
        } = source.impairment;
        if self.rng.random_bool(loss_percent / 100.0) {
            return None;
        }
        let due_time = arrival_time + delay + jitter.mul_f64(self.rng.random());
        source.last_due_time = source.last_due_time.max(due_time);
        Some(source.last_due_time + self.regions.get_delay(addresses))
    }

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

    const SOURCE: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);

    /// Queues 10,000 numbered frames that arrive at time zero with a delay of 10 to 15 ms.
    fn fill_queue(loss_percent: f64) -> DelayQueue {
        let mut queue = DelayQueue::new(1, Arc::default());
        let [delay, jitter] = [10, 5].map(Duration::from_millis);
        queue.sources.entry(SOURCE).or_default().impairment = Impairment {
            delay,
            jitter,
            loss_percent,
        };
        for number in 0..10_000_u16 {
            if let Some(due_time) = queue.draw_due_time([SOURCE; 2], Duration::ZERO) {
                queue.push_frame(&number.to_be_bytes(), due_time);
            }
        }
        queue
    }

    fn drain_queue(queue: &mut DelayQueue, now_ms: u64) -> Vec<Vec<u8>> {
        std::iter::from_fn(|| queue.pop_due_frame(Duration::from_millis(now_ms))).collect()
    }

    #[test]
    fn jitter_is_bounded_and_preserves_order() {
        let mut queue = fill_queue(0.0);
        assert!(drain_queue(&mut queue, 9).is_empty());
        let frames = drain_queue(&mut queue, 15);
        assert_eq!(frames.len(), 10_000);
        assert!(frames.is_sorted());
    }

    #[test]
    fn loss_drops_the_configured_share() {
        let frame_count = drain_queue(&mut fill_queue(10.0), 15).len();
        assert!(
            (8_850..9_150).contains(&frame_count),
            "frame_count {frame_count}"
        );
    }
}

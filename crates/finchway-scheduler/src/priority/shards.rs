//! Keeps the bulk flows of several schedulers, one per worker, in a single fair order.
//!
//! Interactive flows need no coordination, because the shared pacer lets them overdraw it. For bulk
//! flows, each shard publishes its virtual time while it waits for the pacer, and a shard that is
//! more than one round ahead of a waiting one yields. A shard that is short of CPU does not wait
//! for the pacer, so it holds nobody back.

use std::sync::{
    Arc,
    atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
};

use parking_lot::{Mutex, MutexGuard};

use super::common::CommonState;

const NOT_WAITING: u64 = u64::MAX;

/// Bounds the tolerated lead where few flows make a round long.
const MAX_LEAD_BYTES: usize = 256 * 1024;

/// One worker's part in the common order.
#[derive(Debug)]
pub struct Shard {
    slots: Arc<[Slot]>,
    common_state: Arc<Mutex<CommonState>>,
    index: usize,
    /// Added to this shard's virtual time, so that it gains no claim while it has no demand.
    offset_bytes: u64,
}

/// Aligned, so that each worker writes a cache line of its own.
#[derive(Debug)]
#[repr(align(128))]
struct Slot {
    progress_bytes: AtomicU64,
    waiting_progress_bytes: AtomicU64,
    flow_count: AtomicUsize,
}

impl Shard {
    pub fn create_all(count: usize) -> impl Iterator<Item = Self> {
        let create_slot = |_| Slot {
            progress_bytes: 0.into(),
            waiting_progress_bytes: NOT_WAITING.into(),
            flow_count: 0.into(),
        };
        let slots: Arc<[_]> = (0..count).map(create_slot).collect();
        let common_state = Arc::default();
        (0..count).map(move |index| Self {
            slots: slots.clone(),
            common_state: Arc::clone(&common_state),
            index,
            offset_bytes: 0,
        })
    }

    /// Returns the part of `rate` that is due to this shard's `flow_count` waiting flows.
    pub fn share_rate(&self, rate: u64, flow_count: usize) -> u64 {
        self.slots[self.index].flow_count.store(flow_count, Relaxed);
        let other_count: usize = self
            .iter_other_slots()
            .map(|slot| slot.flow_count.load(Relaxed))
            .sum();
        let own_count = flow_count.max(1);
        (rate as f64 * own_count as f64 / (own_count + other_count) as f64) as u64
    }

    /// Returns whether this shard may write bulk. Unless it may and `is_pacer_ready`, it is waiting.
    ///
    /// `served_bytes` is its scheduler's virtual time, and `quantum` one round on the same scale.
    pub fn request_turn(
        &mut self,
        served_bytes: u64,
        quantum: usize,
        is_pacer_ready: bool,
    ) -> bool {
        let max_lead = quantum.min(MAX_LEAD_BYTES) as u64;
        let (mut furthest, mut first_waiting) = (0, NOT_WAITING);
        for slot in self.iter_other_slots() {
            furthest = slot.progress_bytes.load(Relaxed).max(furthest);
            first_waiting = slot.waiting_progress_bytes.load(Relaxed).min(first_waiting);
        }
        let progress =
            (served_bytes + self.offset_bytes).max(furthest.saturating_sub(4 * max_lead));
        self.offset_bytes = progress - served_bytes;
        let has_turn = progress <= first_waiting.saturating_add(max_lead);
        let waiting_progress = if has_turn && is_pacer_ready {
            NOT_WAITING
        } else {
            progress
        };
        let slot = &self.slots[self.index];
        slot.progress_bytes.store(progress, Relaxed);
        slot.waiting_progress_bytes.store(waiting_progress, Relaxed);
        has_turn
    }

    /// Records that this shard has no bulk flow that could be written.
    pub fn stop_waiting(&self) {
        self.slots[self.index]
            .waiting_progress_bytes
            .store(NOT_WAITING, Relaxed);
    }

    pub(crate) fn lock_common_state(&self) -> MutexGuard<'_, CommonState> {
        self.common_state.lock()
    }

    fn iter_other_slots(&self) -> impl Iterator<Item = &Slot> {
        self.slots[..self.index]
            .iter()
            .chain(&self.slots[self.index + 1..])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUANTUM: usize = 1000;

    #[test]
    fn first_shard_to_reach_the_pacer_gets_only_its_flows_share() {
        let mut shards: Vec<_> = Shard::create_all(2).collect();
        let (flow_counts, mut write_counts) = ([1, 9], [0, 0]);
        for _ in 0..10_000 {
            let mut is_pacer_ready = true;
            for (index, shard) in shards.iter_mut().enumerate() {
                let get_served_bytes =
                    |write_count: u64| write_count * QUANTUM as u64 / flow_counts[index];
                while shard.request_turn(
                    get_served_bytes(write_counts[index]),
                    QUANTUM,
                    is_pacer_ready,
                ) && is_pacer_ready
                {
                    write_counts[index] += 1;
                    is_pacer_ready = false;
                }
            }
        }
        assert!(
            write_counts[0].abs_diff(1000) < 10 && write_counts[1].abs_diff(9000) < 10,
            "{write_counts:?}"
        );
    }

    #[test]
    fn shard_that_does_not_wait_holds_nobody_back_and_gains_a_bounded_claim() {
        let mut shards: Vec<_> = Shard::create_all(2).collect();
        shards[1].request_turn(0, QUANTUM, false);
        assert!(!shards[0].request_turn(1_000_000, QUANTUM, true));
        shards[1].stop_waiting();
        assert!(shards[0].request_turn(1_000_000, QUANTUM, false));
        assert!(shards[1].request_turn(0, QUANTUM, true));
        assert!(!shards[1].request_turn(6000, QUANTUM, true));
    }

    #[test]
    fn rate_is_divided_by_flow_count() {
        let shards: Vec<_> = Shard::create_all(2).collect();
        assert_eq!(shards[0].share_rate(1000, 30), 1000);
        assert_eq!(shards[1].share_rate(1000, 10), 250);
    }
}

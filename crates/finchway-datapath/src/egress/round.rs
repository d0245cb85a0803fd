//! One loop iteration's writes, and this worker's part in the order of all workers' bulk.

use std::time::Instant;

use finchway_protocol::frame::MAX_FRAME_SIZE;
use finchway_scheduler::{
    Urgency,
    priority::{Scheduler, Shard},
};

use super::{Egress, FlowOwner};
use crate::timer::TIMER_RESOLUTION;

/// Bulk bytes that one loop iteration writes before it reads again: about 0.5 ms of work. When the
/// CPU is the bottleneck, this keeps the backlog in the circuit queues, where priority applies.
const BULK_BYTES_PER_ITERATION: usize = 256 * 1024;

/// The fixed cost of a write, in bytes that take as long to process.
const WRITE_COST_BYTES: usize = 16 * 1024;

/// Beyond that, the floor gets this many writes a second, also if iterations take up to this many seconds.
pub(super) const FLOOR_WRITES_PER_SECOND: f64 = 4000.0;
pub(super) const MAX_ITERATION_SECONDS: f64 = 0.05;

/// A link's write may take at least these seconds of the rate. At 1 Gbit/s, the tokens for one cell return
/// faster than a write completes, so a worker would otherwise write single cells without a pause.
const MIN_LINK_BATCH_SECONDS: f64 = 0.0003;

/// An early turn overdraws the pacer. Below this batch, at 220 Mbit/s, that costs more delay than it saves CPU time.
const MIN_EARLY_TURN_BYTES: usize = 8 * 1024;

impl Egress {
    pub fn start_round(&mut self, ready_flow_count: usize) {
        (self.remaining_bulk_bytes, self.continue_at) = (BULK_BYTES_PER_ITERATION, None);
        self.shard_rate = self.shard.share_rate(self.get_rate(), ready_flow_count);
    }

    pub fn defer_bulk(&mut self, resume_at: Instant) {
        self.bulk_resumes_at = resume_at;
    }

    /// Returns the size of the next write, or `None` if no socket may be written in this round.
    pub(crate) fn request_write(
        &mut self,
        urgency: Urgency,
        scheduler: &Scheduler<FlowOwner>,
        now: Instant,
    ) -> Option<usize> {
        let result = self.check_round(urgency, scheduler, now);
        self.continue_at = result.err();
        result.ok()
    }

    /// Returns the size up to which a link's write may exceed the result of [`Self::request_write`].
    pub fn compute_min_link_batch(&self) -> usize {
        (self.get_rate() as f64 * MIN_LINK_BATCH_SECONDS) as usize
    }

    /// Returns the size up to which bulk may fill a write to `socket` that happens anyway. That saves the
    /// write of its next turn. See `journal/early-turns.md`.
    pub(crate) fn request_early_turn(
        &mut self,
        socket: usize,
        scheduler: &Scheduler<FlowOwner>,
        now: Instant,
    ) -> Option<usize> {
        let batch_bytes = self.compute_min_link_batch();
        if batch_bytes < MIN_EARLY_TURN_BYTES
            || (scheduler.select_flow(socket, Urgency::Bulk, self.shard_rate)).is_none()
            // On a line that is not full, the turn takes nothing from other flows.
            || (now < self.pacer_limited_until && !scheduler.has_upcoming_turn(socket))
            || self.remaining_bulk_bytes == 0
            || now < self.bulk_resumes_at
            || self.uplink.check_write(Urgency::Floor, now).is_err()
        {
            return None;
        }
        let granted_bytes = self.check_socket(socket, Urgency::Bulk, now).ok()?;
        Some(granted_bytes.min(batch_bytes))
    }

    pub fn charge_round(&mut self, byte_count: usize, urgency: Urgency) {
        if urgency != Urgency::Interactive {
            self.remaining_bulk_bytes = self
                .remaining_bulk_bytes
                .saturating_sub(byte_count + WRITE_COST_BYTES);
        }
    }

    pub fn get_shard(&self) -> &Shard {
        &self.shard
    }

    /// Returns the part of the uplink's rate that is due to this worker's flows.
    pub fn get_shard_rate(&self) -> u64 {
        self.shard_rate
    }

    fn check_round(
        &mut self,
        urgency: Urgency,
        scheduler: &Scheduler<FlowOwner>,
        now: Instant,
    ) -> Result<usize, Instant> {
        let is_floor_due =
            urgency == Urgency::Floor && self.floor_writes.try_charge_tokens(1.0, now);
        if self.remaining_bulk_bytes == 0 && !is_floor_due {
            return Err(now);
        }
        if urgency == Urgency::Bulk && now < self.bulk_resumes_at {
            self.shard.stop_waiting();
            return Err(self.bulk_resumes_at);
        }
        let result = self.check_pacer(urgency, now);
        if urgency != Urgency::Bulk {
            return result;
        }
        let quantum = scheduler
            .compute_quantum(self.shard_rate)
            .max(MAX_FRAME_SIZE);
        if self
            .shard
            .request_turn(scheduler.get_served_bytes(), quantum, result.is_ok())
        {
            result
        } else {
            result.and(Err(now + TIMER_RESOLUTION))
        }
    }
}

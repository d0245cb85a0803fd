//! Accounting against `max_queue_memory`.
//!
//! Memory is *used* by queues and buffers, and *reserved* by credit above the initial windows.
//! Both are elastic: without spare memory they fall back to their initial sizes as they drain. The
//! *state* of open circuits, links and streams is not, so the elastic part yields to it, and does so
//! before admission refuses anything. See `journal/memory-after-bursts.md`.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::{Duration, Instant},
};

/// The state of an idle circuit, stream and link. A link also has a TLS session.
pub const CIRCUIT_STATE_BYTES: u64 = 4096;
pub const STREAM_STATE_BYTES: u64 = 4096;
pub const LINK_STATE_BYTES: u64 = 10_240;

/// The rest of the limit is headroom for initial windows, which are overcommitted.
const MAX_ELASTIC_PERCENT: usize = 50;

/// Elastic memory and state together. Admission starts to refuse at 80%.
const MAX_TOTAL_PERCENT: usize = 70;

/// Beyond this total, slow streams are closed too, so that they cannot keep admission refusing.
const MAX_SLOW_TOTAL_PERCENT: usize = 75;

/// Standing queues need to cover about two scheduler rounds, and no more than one full write per flow.
/// A transfer that slows down keeps a larger queue for seconds, when new circuits may need the memory.
const STANDING_QUEUE_SECONDS: f64 = 0.4;
const STANDING_QUEUE_BYTES_PER_FLOW: usize = 128 << 10;

/// One bandwidth-delay product of 1 Gbit/s and 200 ms.
const MIN_STANDING_QUEUE_LIMIT: usize = 24 << 20;

/// One window or buffer grows by at most this part of what is free.
const GROWTH_DIVISOR: usize = 4;

/// A value that the data path drops when the link, circuit or stream that it was given for closes.
pub type Permit = Box<dyn Reservation>;

pub trait Reservation: Send + Sync {
    /// Counts a standby as a whole circuit. An error tears it down once it has carried more than a standby may.
    fn activate(&mut self) -> Result<(), finchway_protocol::reason::RefusalReason> {
        Ok(())
    }

    /// Returns whether a circuit may open or resume streams at this node.
    fn allows_streams(&self) -> bool {
        true
    }

    /// Called on a stream's permit when the stream resets a connection that its destination still has.
    fn record_reset(&mut self) {}

    /// Called when a forwarded circuit has lost its link to the next hop, or else to the previous one.
    fn record_link_failure(&self, _is_next_link: bool) {}
}

impl Reservation for () {}

impl<T: Send + Sync> Reservation for std::sync::Arc<T> {}

/// A stream's receive window takes at most this part of the elastic memory, and less as that fills.
const WINDOW_DIVISOR: f64 = 16.0;

/// Holders that have stalled may keep this part of the elastic memory.
const MAX_STALLED_PERCENT: usize = 80;

/// How much memory is left for a stream's backlog.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum MemoryPressure {
    /// The backlog may grow.
    #[default]
    Low,
    Moderate,
    /// Memory is short, and the stream exceeds its share.
    High,
}

/// The totals of all workers.
pub(crate) struct MemoryBudget {
    limit: AtomicUsize,
    used: AtomicUsize,
    reserved: AtomicUsize,
    state: AtomicUsize,
}

impl MemoryBudget {
    pub fn new(limit: u64) -> Self {
        let budget = Self {
            limit: 0.into(),
            used: 0.into(),
            reserved: 0.into(),
            state: 0.into(),
        };
        budget.set_limit(limit);
        budget
    }

    pub fn set_limit(&self, limit: u64) {
        self.limit
            .store(limit.try_into().unwrap_or(usize::MAX), Relaxed);
    }

    pub fn get_limit(&self) -> usize {
        self.limit.load(Relaxed)
    }

    pub fn get_used_bytes(&self) -> usize {
        self.used.load(Relaxed)
    }
}

/// What one channel or stream holds, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Charge {
    pub used: usize,
    pub reserved: usize,
    /// The part of `used` by which a channel's queue exceeds an initial window. A queue that waits
    /// for credit has none, so that a slow next hop does not stop the growth of other windows.
    pub standing: usize,
}

/// Dates the oldest byte of a buffer, to within one pass through it.
#[derive(Clone, Copy, Default)]
pub(crate) struct BufferAge(Option<(Instant, u64)>);

impl BufferAge {
    /// The buffer holds `length` bytes from `start_offset`.
    pub fn update(&mut self, start_offset: u64, length: usize, now: Instant) {
        if self
            .0
            .is_none_or(|(_, end_offset)| start_offset >= end_offset)
        {
            self.0 = (length > 0).then_some((now, start_offset + length as u64));
        }
    }

    pub fn compute_age(self, now: Instant) -> Duration {
        self.0.map_or(Duration::ZERO, |(since, _)| now - since)
    }
}

/// One worker's share. It touches the shared totals once per loop iteration, not once per cell.
#[derive(Default)]
pub(crate) struct MemoryAccount {
    own: Charge,
    published: Charge,
    others: Charge,
    published_state: usize,
    limit: usize,
    elastic_limit: usize,
    /// Of all workers.
    total_state: usize,
}

impl MemoryAccount {
    pub fn replace_charge(&mut self, charge: &mut Charge, new_charge: Charge) {
        self.own.used = self.own.used - charge.used + new_charge.used;
        self.own.reserved = self.own.reserved - charge.reserved + new_charge.reserved;
        self.own.standing = self.own.standing - charge.standing + new_charge.standing;
        *charge = new_charge;
    }

    #[cfg(any(test, feature = "testing"))]
    pub fn get_own_charge(&self) -> Charge {
        self.own
    }

    /// `state_bytes` covers this worker's circuits, links and streams.
    pub fn synchronize_with(&mut self, budget: &MemoryBudget, state_bytes: usize) {
        let publish = |total: &AtomicUsize, own: usize, published: usize| {
            total.fetch_add(own.wrapping_sub(published), Relaxed) - published
        };
        self.others.used = publish(&budget.used, self.own.used, self.published.used);
        self.others.reserved =
            publish(&budget.reserved, self.own.reserved, self.published.reserved);
        let total_state = state_bytes + publish(&budget.state, state_bytes, self.published_state);
        (self.published, self.published_state) = (self.own, state_bytes);
        (self.limit, self.total_state) = (budget.get_limit(), total_state);
        self.elastic_limit = (self.limit / 100 * MAX_TOTAL_PERCENT)
            .saturating_sub(total_state)
            .min(self.limit / 100 * MAX_ELASTIC_PERCENT);
    }

    /// Returns how much one window or buffer may grow now: a part of what is free.
    pub fn get_spare_bytes(&self) -> usize {
        self.get_free_bytes() / GROWTH_DIVISOR
    }

    /// As [`Self::get_spare_bytes`], for the receive window of a stream that holds `charge`. A reader that
    /// stops keeps the whole window, so the free memory after `n` of them must fall only as `1 / n`.
    pub fn get_spare_window_bytes(&self, charge: Charge) -> usize {
        let free_bytes = self.get_free_bytes() as f64;
        let limit = free_bytes * free_bytes / (WINDOW_DIVISOR * self.elastic_limit as f64);
        (limit as usize).saturating_sub(charge.used + charge.reserved)
    }

    /// Returns the pressure on a stream that holds `charge`. Backlogs stop growing, and then shrink,
    /// before stalled holders would be closed.
    pub fn compute_pressure(&self, charge: Charge) -> MemoryPressure {
        let free_bytes = self.get_free_bytes();
        if free_bytes > self.elastic_limit / 5 * 2 {
            MemoryPressure::Low
        } else if free_bytes > self.elastic_limit / 4 || self.get_spare_window_bytes(charge) > 0 {
            MemoryPressure::Moderate
        } else {
            MemoryPressure::High
        }
    }

    /// Returns this worker's part of what stalled holders may keep, if all holders together exceed that.
    pub fn get_stalled_allowance(&self) -> Option<usize> {
        let limit = self.elastic_limit / 100 * MAX_STALLED_PERCENT;
        (self.own.used + self.others.used > limit).then(|| self.compute_own_share(limit))
    }

    /// Returns what this worker must free for the total to return to [`MAX_SLOW_TOTAL_PERCENT`].
    pub fn get_slow_excess_bytes(&self) -> Option<usize> {
        let limit = (self.limit / 100 * MAX_SLOW_TOTAL_PERCENT).saturating_sub(self.total_state);
        let used = self.own.used + self.others.used;
        (used > limit).then(|| self.compute_own_share(used - limit))
    }

    /// As [`Self::get_spare_bytes`], for a channel of a worker that sends `rate` bytes per second.
    pub fn get_spare_queue_bytes(&self, rate: u64, ready_flow_count: usize) -> usize {
        let limit = ((rate as f64 * STANDING_QUEUE_SECONDS) as usize)
            .min(ready_flow_count * STANDING_QUEUE_BYTES_PER_FLOW)
            .max(MIN_STANDING_QUEUE_LIMIT);
        (limit.saturating_sub(self.own.standing) / GROWTH_DIVISOR).min(self.get_spare_bytes())
    }

    /// Returns what this worker must free: nothing below the limit, and above it the worker's
    /// proportional part of the way back to 90%.
    pub fn get_excess_bytes(&self) -> usize {
        let used = self.own.used + self.others.used;
        if used <= self.limit {
            return 0;
        }
        self.compute_own_share(used - self.limit / 10 * 9)
    }

    fn get_free_bytes(&self) -> usize {
        self.elastic_limit.saturating_sub(
            self.own.used + self.own.reserved + self.others.used + self.others.reserved,
        )
    }

    fn compute_own_share(&self, byte_count: usize) -> usize {
        (byte_count as u128 * self.own.used as u128 / (self.own.used + self.others.used) as u128)
            as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Grows one buffer for as long as there is spare memory, and returns its size in MB.
    fn grow_buffer(other_state_bytes: usize) -> usize {
        let budget = MemoryBudget::new(100_000_000);
        MemoryAccount::default().synchronize_with(&budget, other_state_bytes);
        let (mut account, mut charge) = <(MemoryAccount, Charge)>::default();
        account.synchronize_with(&budget, 5_000_000);
        while let spare_bytes @ 1.. = account.get_spare_bytes() {
            let used = charge.used + spare_bytes;
            account.replace_charge(
                &mut charge,
                Charge {
                    used,
                    ..Charge::default()
                },
            );
        }
        charge.used.div_ceil(1_000_000)
    }

    #[test]
    fn buffers_yield_to_the_state_of_all_workers() {
        assert_eq!(grow_buffer(0), 50);
        assert_eq!(grow_buffer(30_000_000), 35);
        assert_eq!(grow_buffer(70_000_000), 0);
    }

    #[test]
    fn standing_queues_stop_windows_before_memory_is_short() {
        let mut account = MemoryAccount::default();
        account.synchronize_with(&MemoryBudget::new(512 << 20), 0);
        let charge = Charge {
            used: 70_000_000,
            reserved: 0,
            standing: 60_000_000,
        };
        account.replace_charge(&mut Charge::default(), charge);
        assert_eq!(account.get_spare_queue_bytes(160_000_000, 1000), 1_000_000);
        assert_eq!(account.get_spare_queue_bytes(150_000_000, 1000), 0);
        assert_eq!(account.get_spare_queue_bytes(160_000_000, 100), 0);
    }
}

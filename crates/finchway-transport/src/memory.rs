//! Accounting against `max_queue_memory`.
//!
//! Memory is *used* by queues and buffers, and *reserved* by credit above the initial windows.
//! Windows and buffers grow only while their sum is below half of the limit; the rest is headroom
//! for new circuits and for initial windows, which are overcommitted.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// The totals of all workers.
pub(crate) struct MemoryBudget {
    limit: AtomicUsize,
    used: AtomicUsize,
    reserved: AtomicUsize,
}

impl MemoryBudget {
    pub fn new(limit: u64) -> Self {
        let budget = Self {
            limit: 0.into(),
            used: 0.into(),
            reserved: 0.into(),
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
}

/// One worker's share. It touches the shared totals once per loop iteration, not once per cell.
#[derive(Default)]
pub(crate) struct MemoryAccount {
    own: Charge,
    published: Charge,
    others: Charge,
    limit: usize,
}

impl MemoryAccount {
    pub fn replace_charge(&mut self, charge: &mut Charge, new_charge: Charge) {
        self.own.used = self.own.used - charge.used + new_charge.used;
        self.own.reserved = self.own.reserved - charge.reserved + new_charge.reserved;
        *charge = new_charge;
    }

    pub fn synchronize_with(&mut self, budget: &MemoryBudget) {
        let publish = |total: &AtomicUsize, own: usize, published: usize| {
            total.fetch_add(own.wrapping_sub(published), Relaxed) - published
        };
        self.others = Charge {
            used: publish(&budget.used, self.own.used, self.published.used),
            reserved: publish(&budget.reserved, self.own.reserved, self.published.reserved),
        };
        self.published = self.own;
        self.limit = budget.get_limit();
    }

    /// Returns how much one window or buffer may grow now: a part of what is free.
    pub fn get_spare_bytes(&self) -> usize {
        let committed = self.own.used + self.own.reserved + self.others.used + self.others.reserved;
        (self.limit / 2).saturating_sub(committed) / 4
    }

    /// Returns what this worker must free: nothing below the limit, and above it the worker's
    /// proportional part of the way back to 90%.
    pub fn get_excess_bytes(&self) -> usize {
        let used = self.own.used + self.others.used;
        if used <= self.limit {
            return 0;
        }
        let excess = used - self.limit / 10 * 9;
        (excess as u128 * self.own.used as u128 / used as u128) as usize
    }
}

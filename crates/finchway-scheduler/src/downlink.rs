//! One budget over everything that a relay invites its peers to send.
//!
//! A relay forwards what it receives, so on average it needs no more input than its uplink's rate.
//! But each window that it opens comes back as one burst, and on a symmetric link unrelated bursts
//! queue in the downlink's FIFO. There the budget spaces them. See `journal/downlinks.md`.

mod queue_detector;

use std::{
    sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    time::{Duration, Instant},
};

pub use queue_detector::{DownlinkQueueDetector, OneWayDelay};

use crate::Pacer;

/// The share of the link rate that is left for TCP payload beside packet headers, ACKs and the
/// estimator's margin.
const PAYLOAD_SHARE: f64 = 0.9;

/// The transmission time of one invitation's bytes.
const STEP_DURATION: Duration = Duration::from_millis(2);

/// Some invitations cannot be withheld, so the debt needs a bound.
const MAX_DEBT: Duration = Duration::from_millis(24);

/// The budget makes transfers accelerate more slowly, so it applies only for this long after the
/// downlink has held a queue.
const ENFORCEMENT_DURATION: Duration = Duration::from_secs(60);

/// The estimator can raise its rate only if input exceeds it. So the budget has doubled this long
/// after the latest queue. It rises with the cube of the time, which is slow at first.
const DOUBLING_DURATION: Duration = Duration::from_secs(8);

/// How soon the invited bytes are needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Invitation {
    /// Their queue is about to run empty.
    Urgent,
    Refill,
}

impl Invitation {
    /// Returns how far invitations may run ahead of the rate.
    fn get_overdraft(self) -> Duration {
        match self {
            Self::Urgent => Duration::from_millis(7),
            Self::Refill => STEP_DURATION,
        }
    }
}

#[derive(Debug)]
pub struct DownlinkBudget {
    bucket: Pacer,
    step_bytes: AtomicUsize,
    epoch: Instant,
    enforced_until_millis: AtomicU64,
}

impl DownlinkBudget {
    pub fn new(now: Instant) -> Self {
        Self {
            bucket: Pacer::new(0, now),
            step_bytes: AtomicUsize::new(0),
            epoch: now,
            enforced_until_millis: AtomicU64::new(0),
        }
    }

    /// Sets the estimated rate of the link, in bytes per second.
    pub fn set_link_rate(&self, link_rate: u64, now: Instant) {
        let since_queue =
            ENFORCEMENT_DURATION.saturating_sub(self.compute_remaining_enforcement(now));
        let gain = 1.0 + since_queue.div_duration_f64(DOUBLING_DURATION).powi(3);
        let payload_rate = gain * link_rate as f64 * PAYLOAD_SHARE;
        self.step_bytes.store(
            (link_rate as f64 * PAYLOAD_SHARE * STEP_DURATION.as_secs_f64()) as usize,
            Relaxed,
        );
        self.bucket.set_rate(payload_rate as u64, now);
    }

    /// Records that the downlink holds a queue.
    pub fn record_queue(&self, now: Instant) {
        let until = now - self.epoch + ENFORCEMENT_DURATION;
        self.enforced_until_millis
            .store(until.as_millis() as u64, Relaxed);
    }

    pub fn is_enforced(&self, now: Instant) -> bool {
        !self.compute_remaining_enforcement(now).is_zero()
    }

    /// Returns the size of an invitation whose burst causes no noticeable queue.
    pub fn get_step_bytes(&self) -> usize {
        self.step_bytes.load(Relaxed)
    }

    /// Returns how many bytes may be invited now, which is unlimited unless the budget is enforced.
    pub fn get_available_bytes(&self, invitation: Invitation, now: Instant) -> usize {
        if !self.is_enforced(now) {
            return usize::MAX;
        }
        self.compute_room(invitation.get_overdraft(), now)
    }

    /// Charges invited bytes.
    pub fn charge_bytes(&self, byte_count: usize, now: Instant) {
        if self.is_enforced(now) {
            let byte_count = byte_count.min(self.compute_room(MAX_DEBT, now));
            self.bucket.charge_write(byte_count, now);
        }
    }

    /// Returns the bytes whose charge would raise the debt to `max_debt`.
    fn compute_room(&self, max_debt: Duration, now: Instant) -> usize {
        let debt_bytes = self.bucket.compute_overdraft_bytes(now) as usize;
        let max_bytes = max_debt.as_secs_f64() * self.bucket.get_rate() as f64;
        (max_bytes as usize).saturating_sub(debt_bytes)
    }

    fn compute_remaining_enforcement(&self, now: Instant) -> Duration {
        Duration::from_millis(self.enforced_until_millis.load(Relaxed))
            .saturating_sub(now - self.epoch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LINK_RATE: u64 = (1e6 / PAYLOAD_SHARE) as u64;

    /// Returns an enforced budget of 1,000 payload bytes per millisecond, and its start time.
    fn create_budget() -> (DownlinkBudget, Instant) {
        let now = Instant::now();
        let budget = DownlinkBudget::new(now);
        budget.record_queue(now);
        budget.set_link_rate(LINK_RATE, now);
        (budget, now)
    }

    fn get_available_kilobytes(budget: &DownlinkBudget, now: Instant) -> [usize; 2] {
        [Invitation::Urgent, Invitation::Refill]
            .map(|invitation| (budget.get_available_bytes(invitation, now) + 500) / 1000)
    }

    #[test]
    fn refills_leave_room_for_urgent_invitations() {
        let (budget, now) = create_budget();
        assert_eq!(get_available_kilobytes(&budget, now), [7, 2]);
        budget.charge_bytes(3_000, now);
        assert_eq!(get_available_kilobytes(&budget, now), [4, 0]);
    }

    #[test]
    fn debt_is_bounded() {
        let (budget, now) = create_budget();
        budget.charge_bytes(1 << 30, now);
        assert_eq!(get_available_kilobytes(&budget, now + MAX_DEBT), [7, 2]);
    }

    #[test]
    fn budget_outgrows_the_link_rate_while_no_queue_forms() {
        let (budget, start) = create_budget();
        let available = [Duration::from_secs(1), DOUBLING_DURATION].map(|elapsed| {
            budget.set_link_rate(LINK_RATE, start + elapsed);
            get_available_kilobytes(&budget, start + elapsed)
        });
        assert_eq!(available, [[7, 2], [14, 4]]);
    }

    #[test]
    fn budget_is_unlimited_without_a_recent_queue() {
        let (budget, now) = create_budget();
        let now = now + ENFORCEMENT_DURATION;
        budget.charge_bytes(1 << 30, now);
        assert_eq!(
            budget.get_available_bytes(Invitation::Refill, now),
            usize::MAX
        );
    }
}

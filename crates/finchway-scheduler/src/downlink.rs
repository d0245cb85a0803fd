//! One budget over everything that a node invites its peers to send.
//!
//! A relay forwards what it receives, so on average it needs no more input than its pacer's rate.
//! But each window that it opens comes back as one burst, and unrelated bursts meet in the
//! downlink's FIFO. The budget spaces them at the pacer's rate. See `journal/downlinks.md`.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

/// The share of a link that is left for TCP payload beside packet headers and ACKs.
const PAYLOAD_SHARE: f64 = 0.925;

/// Unused time that the budget retains.
const DEPTH: Duration = Duration::from_millis(2);

/// How far the growth of windows may run ahead of the rate.
const GROWTH_OVERDRAFT: Duration = Duration::from_millis(12);

/// Some invitations cannot be withheld, so the debt needs a bound.
const MAX_DEBT: Duration = Duration::from_millis(24);

/// Grants may exceed the rate by this fraction, so that deferred ones catch up.
const GRANT_HEADROOM_DIVISOR: u64 = 16;

/// Why a peer is invited to send. Growth takes precedence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Invitation {
    WindowGrowth,
    /// Replaces bytes that have left a queue which is not about to run empty.
    Refill,
}

/// A token bucket whose state is the time at which all invited bytes will have arrived.
/// Every `rate` is the pacer's, in bytes per second.
#[derive(Debug)]
pub struct DownlinkBudget {
    epoch: Instant,
    idle_at_nanos: AtomicU64,
}

impl DownlinkBudget {
    pub fn new(now: Instant) -> Self {
        Self {
            epoch: now,
            idle_at_nanos: AtomicU64::new(0),
        }
    }

    /// Returns how many bytes may be invited now.
    pub fn get_available_bytes(&self, invitation: Invitation, rate: u64, now: Instant) -> usize {
        let overdraft = match invitation {
            Invitation::WindowGrowth => GROWTH_OVERDRAFT,
            Invitation::Refill => Duration::ZERO,
        };
        let idle_at = self.limit_idle_time(self.idle_at_nanos.load(Relaxed), now);
        let available = (now - self.epoch + overdraft).saturating_sub(idle_at);
        (available.as_secs_f64() * rate as f64 * PAYLOAD_SHARE) as usize
    }

    /// Charges invited bytes, or refunds them if `byte_count` is negative.
    pub fn charge_bytes(&self, byte_count: isize, rate: u64, now: Instant) {
        let cost_nanos = (byte_count as f64 * 1e9 / (rate as f64 * PAYLOAD_SHARE)) as i64;
        let latest_nanos = (now - self.epoch + MAX_DEBT).as_nanos() as u64;
        self.idle_at_nanos
            .update(Relaxed, Relaxed, |idle_at_nanos| {
                (self.limit_idle_time(idle_at_nanos, now).as_nanos() as u64)
                    .saturating_add_signed(cost_nanos)
                    .min(latest_nanos)
            });
    }

    /// Takes and charges a credit grant, unless the bytes of earlier invitations are still due.
    pub fn pace_grant(
        &self,
        rate: u64,
        now: Instant,
        take_grant: impl FnOnce() -> Option<u32>,
    ) -> Option<u32> {
        let rate = rate + rate / GRANT_HEADROOM_DIVISOR;
        if self.get_available_bytes(Invitation::Refill, rate, now) == 0 {
            return None;
        }
        take_grant().inspect(|&byte_count| self.charge_bytes(byte_count as isize, rate, now))
    }

    fn limit_idle_time(&self, idle_at_nanos: u64, now: Instant) -> Duration {
        Duration::from_nanos(idle_at_nanos).max((now - self.epoch).saturating_sub(DEPTH))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 1,000 payload bytes per millisecond.
    const RATE: u64 = (1e6 / PAYLOAD_SHARE) as u64;

    fn get_available_kilobytes(budget: &DownlinkBudget, now: Instant) -> [usize; 2] {
        [Invitation::WindowGrowth, Invitation::Refill].map(|invitation| {
            budget
                .get_available_bytes(invitation, RATE, now)
                .div_ceil(1000)
        })
    }

    #[test]
    fn refills_leave_room_for_growth() {
        let budget = DownlinkBudget::new(Instant::now());
        let now = budget.epoch + Duration::from_secs(60);
        assert_eq!(get_available_kilobytes(&budget, now), [14, 2]);
        budget.charge_bytes(5_000, RATE, now);
        assert_eq!(get_available_kilobytes(&budget, now), [9, 0]);
    }

    #[test]
    fn grant_waits_for_the_bytes_of_the_previous_grant() {
        let budget = DownlinkBudget::new(Instant::now());
        let grants = [100, 100, 107, 108].map(|time_ms| {
            let now = budget.epoch + Duration::from_millis(time_ms);
            budget.pace_grant(RATE, now, || Some(10_000))
        });
        assert_eq!(grants, [Some(10_000), None, None, Some(10_000)]);
    }

    #[test]
    fn debt_and_refunds_are_bounded() {
        let budget = DownlinkBudget::new(Instant::now());
        budget.charge_bytes(1 << 30, RATE, budget.epoch);
        let now = budget.epoch + MAX_DEBT;
        assert_eq!(get_available_kilobytes(&budget, now), [12, 0]);
        budget.charge_bytes(-1 << 30, RATE, now);
        assert_eq!(get_available_kilobytes(&budget, now), [14, 2]);
    }
}

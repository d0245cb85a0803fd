//! One budget over everything that a relay receives.
//!
//! Each window that a relay opens comes back as one burst, and unrelated bursts queue in the
//! downlink's FIFO. So does any input beyond that link's rate. Once the downlink has held a queue,
//! the budget spaces and limits what the relay invites. See `journal/downlinks.md`.

mod estimator;
mod queue_detector;

use std::{
    sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    time::{Duration, Instant},
};

use estimator::DownlinkEstimator;
use parking_lot::Mutex;
pub use queue_detector::{DownlinkQueueDetector, OneWayDelay, QueueSample};

use crate::{TokenBucket, Urgency};

/// The share of a link's rate that is left for TCP payload beside packet headers and ACKs.
const PAYLOAD_SHARE: f64 = 0.9;

/// The transmission time of one invitation's bytes.
const STEP_DURATION: Duration = Duration::from_millis(2);

/// The debt that each kind of charge can cause. Only destinations' windows can stop interactive
/// writes, whose reads open them. Stopping those writes or the floor would reduce no other input.
const MAX_WINDOW_DEBT: Duration = Duration::from_millis(60);
const MAX_GRANT_DEBT: Duration = Duration::from_millis(30);
const MAX_ARRIVAL_DEBT: Duration = Duration::from_millis(15);

/// An action that makes a peer send.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Invitation {
    /// A read before its stream needs the data.
    Prefetch,
    /// A write makes room in a queue, and so invites as many bytes as it removes.
    Write(Urgency),
    /// A grant, a window or a request for a queue that is about to run empty.
    Underrun,
}

impl Invitation {
    /// Returns the debt up to which the action is permitted. A larger one takes precedence.
    fn get_overdraft(self) -> Duration {
        Duration::from_millis(match self {
            Self::Prefetch => 2,
            Self::Underrun => 10,
            // Otherwise grants would fill empty queues while no write drains the full ones.
            Self::Write(Urgency::Bulk) => 13,
            Self::Write(Urgency::Floor) => 17,
            Self::Write(Urgency::Interactive) => 40,
        })
    }
}

/// Bytes that the budget has been charged for, and need no charge when they arrive.
#[derive(Debug, Default)]
pub struct InvitedBytes(usize);

impl InvitedBytes {
    pub fn add_bytes(&mut self, byte_count: usize) {
        self.0 += byte_count;
    }

    /// Returns the part of an open window of `byte_count` bytes that is still to be charged.
    pub fn record_window(&mut self, byte_count: usize) -> usize {
        let new_bytes = byte_count.saturating_sub(self.0);
        self.0 += new_bytes;
        new_bytes
    }

    /// Returns the part of `byte_count` arrived bytes that is still to be charged.
    pub fn record_arrival(&mut self, byte_count: usize) -> usize {
        let invited_bytes = byte_count.min(self.0);
        self.0 -= invited_bytes;
        byte_count - invited_bytes
    }
}

#[derive(Debug)]
pub struct DownlinkBudget {
    bucket: Mutex<TokenBucket>,
    is_enforced: AtomicBool,
    step_bytes: AtomicUsize,
    arrived_bytes: AtomicU64,
    /// Each worker locks this on its timer, and at most every 30 ms for a queue.
    estimator: Mutex<DownlinkEstimator>,
}

impl DownlinkBudget {
    pub fn new(now: Instant) -> Self {
        Self {
            bucket: Mutex::new(TokenBucket::new(0 as f64, 0.0, now)),
            is_enforced: AtomicBool::new(false),
            step_bytes: AtomicUsize::new(0),
            arrived_bytes: AtomicU64::new(0),
            estimator: Mutex::new(DownlinkEstimator::new(now)),
        }
    }

    /// Counts received bytes, and returns the total of all workers.
    pub fn record_arrivals(&self, byte_count: u64) -> u64 {
        self.arrived_bytes.fetch_add(byte_count, Relaxed) + byte_count
    }

    /// Sets the budget's rate, given the uplink's in bytes per second and any new `queue`.
    pub fn update_rate(&self, uplink_rate: u64, queue: Option<QueueSample>, now: Instant) {
        let uplink_rate = PAYLOAD_SHARE * uplink_rate as f64;
        let mut estimator = self.estimator.lock();
        estimator.record_arrivals(self.arrived_bytes.load(Relaxed), now);
        if let Some(queue) = queue {
            estimator.record_queue(queue, uplink_rate, now);
        }
        let rate = estimator.compute_budget_rate(now);
        self.is_enforced.store(rate.is_some(), Relaxed);
        let rate = rate.unwrap_or(uplink_rate);
        self.bucket.lock().set_rate(rate, 0.002 * rate, now);
        let step_bytes = rate.min(uplink_rate) * STEP_DURATION.as_secs_f64();
        self.step_bytes.store(step_bytes as usize, Relaxed);
    }

    pub fn is_enforced(&self) -> bool {
        self.is_enforced.load(Relaxed)
    }

    /// Returns the link rate that the budget corresponds to, with packet headers.
    pub fn get_link_rate(&self) -> u64 {
        (self.bucket.lock().get_rate() / PAYLOAD_SHARE) as u64
    }

    /// Returns the size of an invitation whose burst causes no noticeable queue.
    pub fn get_step_bytes(&self) -> usize {
        self.step_bytes.load(Relaxed)
    }

    /// Returns how many bytes may be invited now, which is unlimited unless the budget is enforced.
    pub fn get_available_bytes(&self, invitation: Invitation, now: Instant) -> usize {
        if !self.is_enforced() {
            return usize::MAX;
        }
        self.compute_room(invitation.get_overdraft(), now)
    }

    /// Charges the bytes by which a destination's window has opened.
    pub fn charge_window(&self, byte_count: usize, now: Instant) {
        self.charge_bytes(byte_count, MAX_WINDOW_DEBT, now);
    }

    /// Charges bulk credit. A grant that was too urgent to wait for the budget counts like an arrival.
    pub fn charge_grant(&self, byte_count: usize, now: Instant) {
        let max_debt = match self.get_available_bytes(Invitation::Underrun, now) {
            0 => MAX_ARRIVAL_DEBT,
            _ => MAX_GRANT_DEBT,
        };
        self.charge_bytes(byte_count, max_debt, now);
    }

    /// Charges received bytes that no invitation has paid for.
    pub fn charge_arrival(&self, byte_count: usize, now: Instant) {
        self.charge_bytes(byte_count, MAX_ARRIVAL_DEBT, now);
    }

    fn charge_bytes(&self, byte_count: usize, max_debt: Duration, now: Instant) {
        if self.is_enforced() {
            let byte_count = byte_count.min(self.compute_room(max_debt, now));
            self.bucket.lock().charge_tokens(byte_count as f64, now);
        }
    }

    /// Returns the bytes whose charge would raise the debt to `max_debt`.
    fn compute_room(&self, max_debt: Duration, now: Instant) -> usize {
        let debt_bytes = -self.bucket.lock().get_tokens(now) as usize;
        let max_bytes = max_debt.as_secs_f64() * self.bucket.lock().get_rate();
        (max_bytes as usize).saturating_sub(debt_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const UPLINK_RATE: u64 = 10_000_000;

    /// Returns an enforced budget of 1,000 payload bytes per millisecond, and its start time.
    fn create_budget() -> (DownlinkBudget, Instant) {
        let now = Instant::now();
        let budget = DownlinkBudget::new(now);
        let queue = QueueSample {
            duration: Duration::from_millis(92),
            arrived_bytes: 100_000,
            delay: Duration::ZERO,
        };
        budget.update_rate(UPLINK_RATE, Some(queue), now);
        (budget, now)
    }

    fn get_available_kilobytes(budget: &DownlinkBudget, now: Instant) -> [usize; 4] {
        [
            Invitation::Prefetch,
            Invitation::Write(Urgency::Bulk),
            Invitation::Underrun,
            Invitation::Write(Urgency::Interactive),
        ]
        .map(|invitation| (budget.get_available_bytes(invitation, now) + 500) / 1000)
    }

    #[test]
    fn underruns_leave_room_for_writes() {
        let (budget, now) = create_budget();
        assert_eq!(get_available_kilobytes(&budget, now), [2, 13, 10, 40]);
        budget.charge_window(10_000, now);
        assert_eq!(get_available_kilobytes(&budget, now), [0, 3, 0, 30]);
    }

    #[test]
    fn uninvited_input_stops_only_bulk() {
        let (budget, now) = create_budget();
        budget.charge_arrival(1 << 30, now);
        assert_eq!(get_available_kilobytes(&budget, now), [0, 0, 0, 25]);
        assert!(budget.get_available_bytes(Invitation::Write(Urgency::Floor), now) > 0);
    }

    #[test]
    fn overdue_grants_stop_only_bulk() {
        let (budget, now) = create_budget();
        (0..100).for_each(|_| budget.charge_grant(4_000, now));
        assert!(budget.get_available_bytes(Invitation::Write(Urgency::Floor), now) > 0);
    }

    #[test]
    fn debt_is_bounded() {
        let (budget, now) = create_budget();
        budget.charge_window(1 << 30, now);
        assert_eq!(get_available_kilobytes(&budget, now), [0; 4]);
        assert_eq!(
            get_available_kilobytes(&budget, now + MAX_WINDOW_DEBT),
            [2, 13, 10, 40]
        );
    }

    #[test]
    fn budget_is_unlimited_without_a_recent_queue() {
        let (budget, now) = create_budget();
        let now = now + Duration::from_secs(60);
        budget.update_rate(UPLINK_RATE, None, now);
        budget.charge_window(1 << 30, now);
        assert_eq!(
            budget.get_available_bytes(Invitation::Prefetch, now),
            usize::MAX
        );
    }

    #[test]
    fn each_byte_is_charged_once() {
        let mut invited = InvitedBytes::default();
        let charges = [
            invited.record_window(5_000),
            invited.record_arrival(3_000),
            invited.record_window(5_000),
            invited.record_arrival(6_000),
        ];
        assert_eq!(charges, [5_000, 0, 3_000, 1_000]);
    }
}

//! The recent failure of one relay or link: how long routes avoid it, and when a build may probe it.

use std::time::{Duration, Instant};

use finchway_protocol::reason::{ExtendFailure, RefusalReason};

use super::reports::Reports;
use crate::{backoff::compute_backoff, route::Step};

/// A component is avoided for twice as long as it has been failing, within these bounds.
pub const MIN_AVOIDANCE: Duration = Duration::from_secs(5);
pub const MAX_AVOIDANCE: Duration = Duration::from_secs(120);
/// A node that has refused has recovered once it has admitted this many circuits in a row.
pub const RECOVERY_SUCCESS_COUNT: u32 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// A handshake failed or is overdue.
    Build(ExtendFailure),
    /// The previous hop has torn a circuit down.
    Teardown,
    /// A circuit ended with a report that no hop authenticated, which any hop can cause.
    InvalidReport,
}

pub struct CircuitBreaker {
    /// The cause of the latest failure.
    cause: Cause,
    reports: Reports,
    probe_count: u32,
    next_probe_time: Instant,
    /// Circuits that the node has admitted since its last refusal.
    success_count: u32,
    /// Probes that may start without waiting for `next_probe_time`.
    probe_credit: u32,
}

impl Cause {
    pub fn get_refusal(self) -> Option<RefusalReason> {
        match self {
            Self::Build(ExtendFailure::Refused(reason)) => Some(reason),
            _ => None,
        }
    }
}

impl CircuitBreaker {
    pub fn new(step: Step, cause: Cause, now: Instant) -> Self {
        Self {
            cause,
            reports: Reports::new(step, now),
            probe_count: 0,
            next_probe_time: now,
            success_count: 0,
            probe_credit: 0,
        }
    }

    pub fn get_cause(&self) -> Cause {
        self.cause
    }

    pub fn get_failure_time(&self) -> Instant {
        self.reports.last_time
    }

    pub fn is_confirmed(&self) -> bool {
        self.reports.is_confirmed
    }

    pub fn is_momentary(&self) -> bool {
        (self.cause.get_refusal()).is_some_and(RefusalReason::is_momentary)
    }

    /// Returns whether the component has admitted a circuit since its latest failure.
    pub fn is_half_open(&self) -> bool {
        self.success_count > 0
    }

    /// Returns whether routes avoid the component.
    pub fn is_open(&self, now: Instant) -> bool {
        !self.is_half_open() && now < self.reports.last_time + self.get_avoidance()
    }

    /// Returns whether a failure at `now` would be unrelated to the recorded ones.
    pub fn is_expired(&self, now: Instant) -> bool {
        now - self.reports.last_time >= 2 * self.get_avoidance()
    }

    /// Returns when the next probe may start, or `None` if probes are not limited.
    pub fn get_probe_time(&self) -> Option<Instant> {
        (self.is_confirmed() && self.probe_credit == 0).then_some(self.next_probe_time)
    }

    /// With `is_conclusive`, the report needs no confirmation.
    pub fn record_failure(&mut self, step: Step, cause: Cause, is_conclusive: bool, now: Instant) {
        self.reports = self.reports.add_report(step, true, now);
        self.reports.is_confirmed |= is_conclusive;
        self.cause = cause;
        (self.success_count, self.probe_credit) = (0, 0);
    }

    pub fn record_probe(&mut self, now: Instant) {
        self.next_probe_time = now + compute_backoff(self.probe_count);
        self.probe_count += 1;
        self.probe_credit = self.probe_credit.saturating_sub(1);
    }

    /// Returns whether the failure is over. One admission may only mean that one circuit has closed,
    /// so after a refusal the probes double with each round trip, as in TCP's slow start.
    pub fn record_success(&mut self) -> bool {
        self.success_count += 1;
        self.probe_credit += 2;
        self.cause.get_refusal().is_none() || self.success_count >= RECOVERY_SUCCESS_COUNT
    }

    fn get_avoidance(&self) -> Duration {
        (2 * (self.reports.last_time - self.reports.first_time)).clamp(MIN_AVOIDANCE, MAX_AVOIDANCE)
    }
}

//! Orders the builds of all groups, and limits how many run at once.

use std::{
    collections::{BTreeSet, HashSet},
    time::{Duration, Instant},
};

use finchway_protocol::hop::HopRole;

use super::{build_budget::BuildBudget, event::CircuitId, group::GroupId};

/// Spreads a mass resume over several round trips, so that it cannot flood the next relay.
const MAX_RUNNING_BUILD_COUNT: usize = 256;
/// No stream waits for a standby or spare, so one starts only below this number of running builds.
const STANDBY_BUILD_THRESHOLD: usize = 32;
/// The minimums of both numbers behind a slow uplink. Resumes ignore the first.
const SLOW_RUNNING_BUILD_COUNT: usize = 4;
const SLOW_STANDBY_BUILD_THRESHOLD: usize = 1;

/// While a resume waits for a relay, other builds probe it only this long after they could. That
/// exceeds the longest backoff, so the resume gets any capacity that becomes free.
pub const LOW_PRIORITY_PROBE_DELAY: Duration = Duration::from_secs(1);

/// Why a group needs a circuit. Earlier variants are built first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    Resume,
    Open,
    IdleResume,
    Spare,
    Standby,
}

pub struct BuildQueue {
    /// May hold groups whose need has since changed.
    requests: BTreeSet<(Priority, GroupId)>,
    /// The builds that count toward the concurrency limit, which overdue ones do not.
    running_builds: HashSet<CircuitId>,
    /// The groups that need a circuit and have no route for it.
    blocked_groups: BTreeSet<GroupId>,
    /// When a resume that an application waits for last had no route.
    resume_blocked_at: Option<Instant>,
    budget: BuildBudget,
}

impl Priority {
    pub fn is_resume(self) -> bool {
        matches!(self, Self::Resume | Self::IdleResume)
    }
}

impl BuildQueue {
    pub fn new(now: Instant) -> Self {
        Self {
            requests: BTreeSet::new(),
            running_builds: HashSet::new(),
            blocked_groups: BTreeSet::new(),
            resume_blocked_at: None,
            budget: BuildBudget::new(now),
        }
    }

    pub fn push_request(&mut self, priority: Priority, id: GroupId) {
        self.requests.insert((priority, id));
    }

    /// Returns the most urgent request, unless too many builds are running for its priority.
    pub fn pop_request(&mut self, now: Instant) -> Option<(Priority, GroupId)> {
        let &(priority, _) = self.requests.first()?;
        let limit = match (priority, self.compute_build_count(now)) {
            (Priority::Spare | Priority::Standby, Some(count)) => {
                count.clamp(SLOW_STANDBY_BUILD_THRESHOLD, STANDBY_BUILD_THRESHOLD)
            }
            (Priority::Spare | Priority::Standby, None) => STANDBY_BUILD_THRESHOLD,
            (Priority::Open, Some(count)) => {
                count.clamp(SLOW_RUNNING_BUILD_COUNT, MAX_RUNNING_BUILD_COUNT)
            }
            _ => MAX_RUNNING_BUILD_COUNT,
        };
        match self.running_builds.len() < limit {
            true => self.requests.pop_first(),
            false => None,
        }
    }

    /// Returns whether the most urgent request is for a new stream.
    pub fn is_open_next(&self) -> bool {
        matches!(self.requests.first(), Some((Priority::Open, _)))
    }

    pub fn insert_running(&mut self, id: CircuitId) {
        self.running_builds.insert(id);
    }

    pub fn remove_running(&mut self, id: CircuitId) {
        self.running_builds.remove(&id);
    }

    pub fn iter_running(&self) -> impl Iterator<Item = CircuitId> {
        self.running_builds.iter().copied()
    }

    pub fn insert_blocked(&mut self, id: GroupId) {
        self.blocked_groups.insert(id);
    }

    pub fn remove_blocked(&mut self, id: GroupId) {
        self.blocked_groups.remove(&id);
    }

    pub fn take_blocked(&mut self) -> BTreeSet<GroupId> {
        std::mem::take(&mut self.blocked_groups)
    }

    pub fn record_blocked_resume(&mut self, now: Instant) {
        self.resume_blocked_at = Some(now);
    }

    /// Returns how long a build of `priority` leaves the probes of failed relays to more urgent builds.
    pub fn get_probe_delay(&self, priority: Priority, now: Instant) -> Duration {
        let is_resume_waiting =
            (self.resume_blocked_at).is_some_and(|time| now - time < LOW_PRIORITY_PROBE_DELAY);
        match priority {
            Priority::Resume | Priority::IdleResume => Duration::ZERO,
            Priority::Open if !is_resume_waiting => Duration::ZERO,
            _ => LOW_PRIORITY_PROBE_DELAY,
        }
    }

    /// `rate` is in bytes per second, and `None` unless the uplink is slow.
    pub fn set_slow_uplink_rate(&mut self, rate: Option<f64>) {
        self.budget.slow_uplink_rate = rate;
    }

    pub fn is_uplink_slow(&self) -> bool {
        self.budget.slow_uplink_rate.is_some()
    }

    pub fn record_handshake(&mut self, role: HopRole, duration: Duration, now: Instant) {
        self.budget.record_handshake(role, duration, now);
    }

    /// Returns the number of concurrent builds that fit the uplink, if it is slow.
    pub fn compute_build_count(&self, now: Instant) -> Option<usize> {
        self.budget.compute_build_count(now)
    }
}

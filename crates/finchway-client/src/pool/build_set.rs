//! The running builds of one group, and when its next build may start.

use std::time::{Duration, Instant};

use finchway_protocol::hop::HopRole;
use finchway_scheduler::TokenBucket;

use super::event::CircuitId;
use crate::{
    backoff::{add_jitter, compute_backoff},
    error::StreamError,
    route::{Route, Step},
};

/// Two races for a third circuit: one over the path's middles, and one over those that replace them.
const MAX_RACING_BUILD_COUNT: usize = 8;
/// A relay can force a rebuild, and each one shows the guard a pattern of handshakes.
const CIRCUIT_BURST_SIZE: f64 = 16.0;
const CIRCUITS_PER_SECOND: f64 = 1.0;
/// The first failures are retried at once, on other relays. Later ones back off.
const IMMEDIATE_RETRY_COUNT: u32 = 6;
/// The delay after a failed build that would carry only resets.
const RESET_RETRY_INTERVAL: Duration = Duration::from_secs(2);

pub struct BuildSet {
    builds: Vec<Build>,
    has_succeeded: bool,
    /// The route of the circuit or build that failed last.
    failed_route: Option<Route>,
    /// Builds that have failed since one succeeded.
    failure_count: u32,
    /// No build starts before this time.
    retry_time: Instant,
    /// Why the latest route selection found no route without a recent failure.
    blocking_error: Option<StreamError>,
    circuit_limit: TokenBucket,
}

pub struct Build {
    pub id: CircuitId,
    pub route: Route,
    pub started_at: Instant,
    /// The number of hops that have admitted the circuit.
    pub hop_count: usize,
    /// The first step whose handshake was overdue.
    pub stalled_step: Option<Step>,
    pub overdue_count: usize,
}

impl BuildSet {
    pub fn new(now: Instant) -> Self {
        Self {
            builds: Vec::new(),
            has_succeeded: false,
            failed_route: None,
            failure_count: 0,
            retry_time: now,
            blocking_error: None,
            circuit_limit: TokenBucket::new(CIRCUITS_PER_SECOND, CIRCUIT_BURST_SIZE, now),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Build> {
        self.builds.iter()
    }

    pub fn is_empty(&self) -> bool {
        self.builds.is_empty()
    }

    /// Returns whether a build is running that is not overdue.
    pub fn has_timely_build(&self) -> bool {
        self.iter().any(|build| build.stalled_step.is_none())
    }

    /// Returns whether another build may start, which would race the overdue ones.
    pub fn accepts_build(&self) -> bool {
        self.count_free_slots() > 0 && !self.has_timely_build()
    }

    pub fn count_free_slots(&self) -> usize {
        MAX_RACING_BUILD_COUNT.saturating_sub(self.builds.len())
    }

    pub fn has_succeeded(&self) -> bool {
        self.has_succeeded
    }

    pub fn get_failed_route(&self) -> Option<&Route> {
        self.failed_route.as_ref()
    }

    pub fn get_retry_time(&self) -> Instant {
        self.retry_time
    }

    pub fn get_blocking_error(&self) -> Option<StreamError> {
        self.blocking_error
    }

    pub fn set_blocking_error(&mut self, error: Option<StreamError>) {
        self.blocking_error = error;
    }

    pub fn find_build(&mut self, id: CircuitId) -> Option<&mut Build> {
        self.builds.iter_mut().find(|build| build.id == id)
    }

    /// `hop_count` hops of `route` have admitted the circuit already.
    pub fn insert_build(&mut self, id: CircuitId, route: Route, hop_count: usize, now: Instant) {
        self.builds.push(Build {
            id,
            route,
            started_at: now,
            hop_count,
            stalled_step: None,
            overdue_count: 0,
        });
    }

    pub fn take_builds(&mut self) -> Vec<Build> {
        std::mem::take(&mut self.builds)
    }

    /// Removes all builds, and returns those that have lost the race to the build `id`.
    pub fn record_success(&mut self, id: CircuitId, now: Instant) -> Vec<Build> {
        self.circuit_limit.charge_tokens(1.0, now);
        self.reset_backoff(self.circuit_limit.compute_ready_time(1.0, now));
        self.has_succeeded = true;
        self.builds.retain(|build| build.id != id);
        self.take_builds()
    }

    /// Records that the circuit or build `id` over `route` has failed. With `is_for_resets`, no
    /// application waits for the next build.
    pub fn record_failure(
        &mut self,
        id: CircuitId,
        route: Route,
        is_for_resets: bool,
        now: Instant,
    ) {
        self.failed_route = Some(route);
        let Some(index) = self.iter().position(|build| build.id == id) else {
            return;
        };
        self.builds.remove(index);
        self.failure_count += 1;
        if is_for_resets {
            self.retry_time = now + add_jitter(RESET_RETRY_INTERVAL);
        } else if let Some(retry_count) = self.failure_count.checked_sub(IMMEDIATE_RETRY_COUNT) {
            self.retry_time = self.retry_time.max(now + compute_backoff(retry_count));
        }
    }

    /// Forgets the failures so far, and permits the next build at `retry_time`.
    pub fn reset_backoff(&mut self, retry_time: Instant) {
        (self.failure_count, self.blocking_error) = (0, None);
        self.retry_time = retry_time;
    }
}

impl Build {
    /// Returns whether the handshake with the hop in `role` is complete.
    pub fn has_hop(&self, role: HopRole) -> bool {
        (self.route.find_position(role)).is_some_and(|position| position < self.hop_count)
    }

    pub fn is_middle_overdue(&self) -> bool {
        self.stalled_step
            .is_some_and(|step| step.role == HopRole::Middle)
    }
}

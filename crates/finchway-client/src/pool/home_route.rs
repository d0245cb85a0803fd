//! The route on which a group's streams belong, and when they return to it.
//!
//! That is the route on which they started, until a comparison finds a faster middle for it.
//!
//! A fault moves all transfers to the relays that still work, where they would stay and share
//! less bandwidth. Returning restores their spread without measuring a route, so no relay can steer
//! it. Other streams return unless their round trip is unchanged. See `journal/home-routes.md`.

use std::time::{Duration, Instant};

use crate::{backoff::add_jitter, route::Route};

/// How long the group's circuits must be unchanged before an attempt to return.
const MIN_RETURN_DELAY: Duration = Duration::from_secs(2);
/// In a long outage, the attempts are apart by its duration divided by this.
const OUTAGE_DIVISOR: u32 = 10;
/// A failure this soon after a return belongs to the previous outage, so that a transfer returns
/// ever more rarely to a route that keeps stalling.
const MIN_RECOVERY_DURATION: Duration = Duration::from_secs(10);
/// A stall ends once the circuit has delivered its queued cells. One that outlasts the timeout of a
/// teardown shows a relay that works but has become slow.
const MAX_BRIEF_STALL: Duration = Duration::from_secs(4);
/// Only a return shows whether that relay is fast again, and a failed one costs a stall. So these
/// attempts are apart by the whole outage, and at least by this.
const MIN_DEGRADED_RETURN_DELAY: Duration = Duration::from_secs(120);

pub struct HomeRoute {
    route: Route,
    state: HomeState,
    /// When the latest outage began.
    failed_at: Option<Instant>,
    /// The shortest that any circuit over the route has had.
    round_trip: Option<Duration>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum HomeState {
    /// The streams use the route, or have left it although it works.
    Intact { returned_at: Option<Instant> },
    /// A circuit over the route was torn down, became obsolete, stalled, or is no longer slow. A
    /// route that has replaced another also starts in this state.
    Failed,
    /// As `Failed`, and the streams move as soon as a healthy circuit has the route.
    Returning,
    /// The route is slow, which a new circuit would not show. The streams rarely try it.
    Degraded,
}

impl HomeRoute {
    pub fn new(route: Route, round_trip: Option<Duration>) -> Self {
        Self {
            route,
            state: HomeState::Intact { returned_at: None },
            failed_at: None,
            round_trip,
        }
    }

    pub fn has_relays_of(&self, route: &Route) -> bool {
        self.route.has_same_relays(route)
    }

    pub fn get_round_trip(&self) -> Option<Duration> {
        self.round_trip
    }

    pub fn record_round_trip(&mut self, route: &Route, round_trip: Duration) {
        if self.route.has_same_relays(route) {
            self.round_trip = Some(self.round_trip.unwrap_or(Duration::MAX).min(round_trip));
        }
    }

    /// Returns the route while the streams are to move to it.
    pub fn get_return_route(&self) -> Option<&Route> {
        (self.state == HomeState::Returning).then_some(&self.route)
    }

    /// Returns when the next attempt to return is due, if the group's circuits do not change.
    pub fn compute_return_time(&self, now: Instant) -> Option<Instant> {
        let outage = now - self.failed_at?;
        let delay = match self.state {
            HomeState::Intact { .. } => return None,
            HomeState::Degraded => MIN_DEGRADED_RETURN_DELAY.max(outage),
            _ => MIN_RETURN_DELAY.max(outage / OUTAGE_DIVISOR),
        };
        Some(now + add_jitter(delay))
    }

    pub fn record_failure(&mut self, route: &Route, now: Instant) {
        // The circuits of a slow route keep stalling and timing out.
        if !self.route.has_same_relays(route) || self.state == HomeState::Degraded {
            return;
        }
        if let HomeState::Intact { returned_at } = self.state
            && returned_at.is_none_or(|time| now - time >= MIN_RECOVERY_DURATION)
        {
            self.failed_at = Some(now);
        }
        self.state = HomeState::Failed;
    }

    /// Records that a circuit over `route` answers again after a stall of `duration`.
    pub fn record_stall_end(&mut self, route: &Route, duration: Duration) {
        if self.has_failed() && self.route.has_same_relays(route) {
            self.state = match duration > MAX_BRIEF_STALL {
                true => HomeState::Degraded,
                false => HomeState::Failed,
            };
        }
    }

    /// Records that `route` works, but has become slow.
    pub fn mark_degraded(&mut self, route: &Route) {
        if self.has_failed() && self.route.has_same_relays(route) {
            self.state = HomeState::Degraded;
        }
    }

    pub fn start_return(&mut self) {
        if !matches!(self.state, HomeState::Intact { .. }) {
            self.state = HomeState::Returning;
        }
    }

    /// Records that the streams are on a healthy circuit over `route`.
    pub fn record_primary(&mut self, route: &Route, now: Instant) {
        if self.route.has_same_relays(route) && !matches!(self.state, HomeState::Intact { .. }) {
            let returned_at = Some(now);
            self.state = HomeState::Intact { returned_at };
        }
    }

    fn has_failed(&self) -> bool {
        matches!(self.state, HomeState::Failed | HomeState::Returning)
    }
}

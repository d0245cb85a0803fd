//! The route on which a group's streams started, and when a long transfer returns to it.
//!
//! An outage moves all transfers to the relays that still work, where they would stay and share
//! less bandwidth. Returning restores their spread without measuring a route, so no relay can steer
//! it. See `journal/home-routes.md`.

use std::time::{Duration, Instant};

use crate::{backoff::add_jitter, route::Route};

/// How long the group's circuits must be unchanged before an attempt to return.
const MIN_RETURN_DELAY: Duration = Duration::from_secs(2);
/// In a long outage, the attempts are apart by its duration divided by this.
const OUTAGE_DIVISOR: u32 = 10;

pub struct HomeRoute {
    route: Route,
    state: HomeState,
}

#[derive(Clone, Copy)]
enum HomeState {
    /// The streams use the route, or have left it for a stall. That may be a slow relay's fault,
    /// which a new circuit would not show, so they do not return.
    Intact,
    /// A circuit over the route was torn down, or had a hop that is shutting down.
    Failed { since: Instant },
    /// As `Failed`, and the streams move as soon as a healthy circuit has the route.
    Returning { since: Instant },
}

impl HomeRoute {
    pub fn new(route: Route) -> Self {
        Self {
            route,
            state: HomeState::Intact,
        }
    }

    /// Returns the route while the streams are to move to it.
    pub fn get_return_route(&self) -> Option<&Route> {
        matches!(self.state, HomeState::Returning { .. }).then_some(&self.route)
    }

    /// Returns when the next attempt to return is due, if the group's circuits do not change.
    pub fn compute_return_time(&self, now: Instant) -> Option<Instant> {
        let outage = now - self.get_failure_time()?;
        Some(now + add_jitter(MIN_RETURN_DELAY.max(outage / OUTAGE_DIVISOR)))
    }

    pub fn record_failure(&mut self, route: &Route, now: Instant) {
        if self.route.has_same_relays(route) {
            let since = self.get_failure_time().unwrap_or(now);
            self.state = HomeState::Failed { since };
        }
    }

    pub fn start_return(&mut self) {
        if let Some(since) = self.get_failure_time() {
            self.state = HomeState::Returning { since };
        }
    }

    /// Records that the streams are on a healthy circuit over `route`. Returns whether that
    /// completes a return.
    pub fn record_primary(&mut self, route: &Route) -> bool {
        self.route.has_same_relays(route)
            && matches!(
                std::mem::replace(&mut self.state, HomeState::Intact),
                HomeState::Returning { .. }
            )
    }

    fn get_failure_time(&self) -> Option<Instant> {
        match self.state {
            HomeState::Intact => None,
            HomeState::Failed { since } | HomeState::Returning { since } => Some(since),
        }
    }
}

//! The route on which a group's streams started, and when a long transfer returns to it.
//!
//! A fault moves all transfers to the relays that still work, where they would stay and share less
//! bandwidth. Returning restores the spread without measuring a route, so no relay can steer it.

use std::time::{Duration, Instant};

use crate::{backoff::add_jitter, route::Route};

/// How long the group's circuits must be unchanged before a return. It doubles with each return
/// that does not last.
const MIN_RETURN_DELAY: Duration = Duration::from_secs(2);
const MAX_RETURN_DELAY: Duration = Duration::from_mins(5);
/// A return has lasted if the streams stay for this long.
const STABLE_DURATION: Duration = Duration::from_secs(60);
/// The attempts to reach a failed route are at least this fraction of its outage apart.
const OUTAGE_DIVISOR: u32 = 10;

pub struct HomeRoute {
    route: Route,
    state: HomeState,
    return_delay: Duration,
}

#[derive(Clone, Copy)]
enum HomeState {
    Home { since: Instant },
    Away { since: Instant },
    /// The streams move as soon as a healthy circuit has the route.
    Returning { away_since: Instant },
}

impl HomeRoute {
    pub fn new(route: Route, now: Instant) -> Self {
        Self {
            route,
            state: HomeState::Home { since: now },
            return_delay: MIN_RETURN_DELAY,
        }
    }

    /// Returns the route while the streams are to move to it.
    pub fn get_return_route(&self) -> Option<&Route> {
        matches!(self.state, HomeState::Returning { .. }).then_some(&self.route)
    }

    /// Returns when the next attempt to return is due, if the group's circuits do not change.
    pub fn compute_return_time(&self, now: Instant) -> Option<Instant> {
        let outage = now - self.get_away_since()?;
        Some(now + add_jitter(self.return_delay.max(outage / OUTAGE_DIVISOR)))
    }

    pub fn start_return(&mut self) {
        if let HomeState::Away { since } = self.state {
            self.state = HomeState::Returning { away_since: since };
        }
    }

    pub fn cancel_return(&mut self) {
        if let Some(since) = self.get_away_since() {
            self.state = HomeState::Away { since };
        }
    }

    /// Records the `route` of the group's primary. Returns whether that completes a return.
    pub fn record_primary(&mut self, route: &Route, now: Instant) -> bool {
        let is_home = self.route.has_same_relays(route);
        let is_return = is_home && self.get_return_route().is_some();
        if is_return {
            self.return_delay = MAX_RETURN_DELAY.min(2 * self.return_delay);
        }
        match self.state {
            HomeState::Home { since } if !is_home => {
                if now - since >= STABLE_DURATION {
                    self.return_delay = MIN_RETURN_DELAY;
                }
                self.state = HomeState::Away { since: now };
            }
            HomeState::Away { .. } | HomeState::Returning { .. } if is_home => {
                self.state = HomeState::Home { since: now };
            }
            _ => {}
        }
        is_return
    }

    fn get_away_since(&self) -> Option<Instant> {
        match self.state {
            HomeState::Home { .. } => None,
            HomeState::Away { since } | HomeState::Returning { away_since: since } => Some(since),
        }
    }
}

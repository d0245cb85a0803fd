//! Chooses where the next build goes, given what the stream needs and what has failed.

use std::{sync::Arc, time::Duration};

use finchway_directory::{ExitRequirement, NetworkView, Path, PathError, PathRequest, RelayRecord};
use finchway_protocol::identity::Identity;
use tokio::time::Instant;

use super::{
    Hop, LeaseError, Route, State,
    health::{Cause, Component, Health, Step},
    lease::PooledCircuit,
};
use crate::{destination::Destination, status::GuardState};

/// For how long a failed node and a failed link are avoided. Each level applies only if the
/// previous one leaves no path, so the most recent failures are the last to be retried.
const AVOIDANCE_LEVELS: [Avoidance; 4] = [
    Avoidance {
        node: Duration::MAX,
        link: Duration::MAX,
    },
    Avoidance {
        node: Duration::from_secs(1),
        link: Duration::from_secs(1),
    },
    Avoidance {
        node: Duration::ZERO,
        link: Duration::from_secs(1),
    },
    Avoidance {
        node: Duration::ZERO,
        link: Duration::ZERO,
    },
];

/// While a resume waits for a path, other builds leave a failed node alone for this long. It exceeds
/// the longest backoff, so the resume gets the probes, and with them any capacity that becomes free.
const RESUME_PRIORITY_TIME: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
struct Avoidance {
    node: Duration,
    link: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// The far end is not chosen yet.
    Open,
    /// The stream keeps the far end of its previous route, and its guard if that is healthy.
    Resume,
    /// As a resume, to a circuit that no other stream uses. It repeats the previous route if it
    /// can, which shows the stream to no further relay.
    SeparateBulk,
    /// As [`Self::SeparateBulk`], for the streams that it leaves behind. They share the new circuit.
    Evacuate,
}

/// What a stream needs of its next circuit.
#[derive(Clone)]
pub struct Requirement {
    pub purpose: Purpose,
    /// `None` for a spare.
    pub destination: Option<Destination>,
    pub previous_route: Option<Route>,
    /// The stream has a circuit of its own, and gets one again, or its resent data would delay others.
    pub is_bulk: bool,
    /// The stream resumes with no recent data, so other builds go first.
    pub is_idle: bool,
    /// The exits that have rejected the destination although their listed policy might allow it.
    pub rejected_exits: Vec<Identity>,
    /// Reports from before this time do not prove that the far end is absent now.
    pub start_time: Instant,
}

impl Requirement {
    pub fn for_destination(destination: Destination) -> Self {
        Self {
            destination: Some(destination),
            ..Self::for_spare()
        }
    }

    pub(super) fn for_spare() -> Self {
        Self {
            purpose: Purpose::Open,
            destination: None,
            previous_route: None,
            is_bulk: false,
            is_idle: false,
            rejected_exits: Vec::new(),
            start_time: Instant::now(),
        }
    }

    pub fn get_endpoint(&self) -> Option<Hop> {
        self.destination?.get_endpoint()
    }

    /// Returns the exit that holds the stream's connection to an ordinary server.
    pub(super) fn get_fixed_exit(&self) -> Option<&Arc<RelayRecord>> {
        let is_fixed = self.purpose != Purpose::Open && self.get_endpoint().is_none();
        self.previous_route
            .as_ref()
            .filter(|_| is_fixed)
            .map(Route::get_exit)
    }

    pub(super) fn accepts_circuit(&self, circuit: &PooledCircuit, health: &Health) -> bool {
        circuit.is_open()
            && self.accepts_exit(circuit.route.get_exit())
            && !circuit
                .route
                .iter_steps()
                .any(|step| health.is_suspect(step, Instant::now()))
    }

    fn accepts_exit(&self, exit: &RelayRecord) -> bool {
        if let Some(fixed_exit) = self.get_fixed_exit() {
            return exit.identity == fixed_exit.identity;
        }
        self.destination.is_some_and(|destination| {
            let (address, port) = destination.get_exit_target();
            exit.may_exit_to(address, port) && !self.rejected_exits.contains(&exit.identity)
        })
    }

    /// An exit that lists no address of the destination's family may have no route to it.
    fn matches_address_family(&self, exit: &RelayRecord) -> bool {
        let address = self
            .destination
            .and_then(|destination| destination.get_exit_target().0);
        address.is_none_or(|address| {
            exit.addresses
                .iter()
                .any(|own| own.is_ipv4() == address.is_ipv4())
        })
    }

    /// Returns the node that every route has to end at, if there is one.
    fn get_far_end(&self) -> Option<Identity> {
        let endpoint = self.get_endpoint().map(|endpoint| endpoint.identity);
        endpoint.or(self.get_fixed_exit().map(|exit| exit.identity))
    }

    pub(super) fn is_resume_at(&self, node: Identity) -> bool {
        self.purpose == Purpose::Resume && self.get_far_end() == Some(node)
    }

    /// Returns a request that accepts every relay and link.
    fn to_path_request(&self, view: &NetworkView) -> PathRequest<'static> {
        let exit = match (self.get_fixed_exit(), self.destination) {
            // The listed record may have a newer onion key.
            (Some(exit), _) => {
                ExitRequirement::Fixed(view.get_relay(&exit.identity).unwrap_or(exit).clone())
            }
            (None, Some(destination)) => {
                let (address, port) = destination.get_exit_target();
                ExitRequirement::Destination { address, port }
            }
            (None, None) => ExitRequirement::General,
        };
        PathRequest {
            exit,
            is_resume: self.purpose != Purpose::Open,
            preferred_guard: self
                .previous_route
                .as_ref()
                .map(|route| route.get_guard().identity),
            is_relay_usable: &|_| true,
            is_link_usable: &|_, _| true,
        }
    }
}

/// A route to build, and the spare that already covers its relays, if any.
pub struct Plan {
    pub route: Route,
    pub spare: Option<PooledCircuit>,
}

/// The inputs of one selection.
pub struct Query<'a> {
    pub view: &'a NetworkView,
    pub requirement: &'a Requirement,
    /// The steps at which this requirement's other builds are waiting.
    pub stalled_steps: &'a [Step],
    pub now: Instant,
}

impl Query<'_> {
    fn is_link_usable(
        &self,
        health: &Health,
        from: Identity,
        to: Identity,
        max_avoidance: Duration,
    ) -> bool {
        !self.stalled_steps.contains(&Step {
            from: Some(from),
            to,
        }) && health.is_usable(Component::Link(from, to), max_avoidance, self.now)
    }

    fn is_relay_usable(&self, health: &Health, relay: Identity, avoidance: Avoidance) -> bool {
        health.is_usable(Component::Node(relay), avoidance.node, self.now)
            && !self.stalled_steps.contains(&Step {
                from: None,
                to: relay,
            })
            && !self.requirement.rejected_exits.contains(&relay)
            && self.may_precede_endpoint(health, relay, avoidance)
    }

    fn may_precede_endpoint(&self, health: &Health, relay: Identity, avoidance: Avoidance) -> bool {
        self.requirement.get_endpoint().is_none_or(|endpoint| {
            self.is_link_usable(health, relay, endpoint.identity, avoidance.link)
        })
    }
}

impl State {
    /// Returns `None` if every suitable path has to wait for a backoff or for the directory.
    pub fn plan_build(&mut self, query: &Query<'_>) -> Result<Option<Plan>, LeaseError> {
        let plan = self.find_plan(query)?;
        if plan.is_none() && query.requirement.purpose == Purpose::Resume {
            self.resume_blocked_at = Some(query.now);
        }
        Ok(plan)
    }

    fn get_min_avoidance(&self, query: &Query<'_>) -> Duration {
        let is_resume_waiting = self
            .resume_blocked_at
            .is_some_and(|time| query.now - time < RESUME_PRIORITY_TIME);
        if is_resume_waiting && query.requirement.purpose != Purpose::Resume {
            RESUME_PRIORITY_TIME
        } else {
            Duration::ZERO
        }
    }

    fn find_plan(&mut self, query: &Query<'_>) -> Result<Option<Plan>, LeaseError> {
        let requirement = query.requirement;
        if let Some(far_end) = requirement.get_far_end() {
            if self.health.is_absent_since(far_end, requirement.start_time) {
                return Err(LeaseError::FarEndAbsent);
            }
            // A far end that refuses other circuits still admits a resume.
            let node = Component::Node(far_end);
            let expects_admission = requirement.is_resume_at(far_end)
                && self.health.get_cause(node).is_some_and(Cause::is_refusal);
            let min_avoidance = self.get_min_avoidance(query);
            if !expects_admission && !self.health.is_usable(node, min_avoidance, query.now) {
                return Ok(None);
            }
        }
        let repeated_path = self.find_repeatable_path(query);
        let spare = if repeated_path.is_none() {
            self.take_spare(query)
        } else {
            None
        };
        let path = match repeated_path.or(spare.as_ref().map(|spare| spare.route.relays.clone())) {
            None => self.select_path(query)?,
            path => path,
        };
        Ok(path.map(|path| {
            let route = Route::new(path, requirement.get_endpoint());
            route
                .iter_steps()
                .skip(spare.as_ref().map_or(0, |spare| spare.route.hops.len()))
                .for_each(|step| self.health.record_probe(step, query.now));
            Plan { route, spare }
        }))
    }

    fn find_repeatable_path(&self, query: &Query<'_>) -> Option<Path> {
        let route = query.requirement.previous_route.as_ref()?;
        let mut components = route.iter_steps().flat_map(Step::list_components);
        let is_repeatable = matches!(
            query.requirement.purpose,
            Purpose::SeparateBulk | Purpose::Evacuate
        ) && components
            .all(|component| self.health.is_usable(component, Duration::MAX, query.now));
        is_repeatable.then(|| route.relays.clone())
    }

    /// A spare is already admitted, so it does not wait for the next probe of a full relay.
    ///
    /// A resume takes no spare: a spare's middle is drawn from the whole network, so a relay could
    /// force resumes until the stream crosses a middle of its own.
    fn take_spare(&mut self, query: &Query<'_>) -> Option<PooledCircuit> {
        let requirement = query.requirement;
        self.pool.take_spare(|spare| {
            let exit = spare.route.get_exit();
            requirement.purpose == Purpose::Open
                && requirement.accepts_circuit(spare, &self.health)
                && requirement.matches_address_family(exit)
                && query.may_precede_endpoint(&self.health, exit.identity, AVOIDANCE_LEVELS[2])
        })
    }

    /// A stream that is open outlasts the absence of its exits from the directory, so only a new
    /// one fails for lack of an exit.
    fn select_path(&mut self, query: &Query<'_>) -> Result<Option<Path>, LeaseError> {
        let is_new_stream = query.requirement.purpose == Purpose::Open;
        for mut avoidance in AVOIDANCE_LEVELS {
            avoidance.node = avoidance.node.max(self.get_min_avoidance(query));
            match self.select_path_avoiding(query, avoidance) {
                Ok(path) if self.may_use_guard(path[0].identity) => return Ok(Some(path)),
                Ok(_) | Err(PathError::NoPath) => {}
                Err(PathError::NoExitAllows) if is_new_stream => {
                    return Err(LeaseError::NoExitAllows);
                }
                Err(PathError::NoDirectory | PathError::NoExitAllows) => return Ok(None),
            }
        }
        let rejected_exits = &query.requirement.rejected_exits;
        let request = PathRequest {
            is_relay_usable: &|relay| !rejected_exits.contains(relay),
            ..query.requirement.to_path_request(query.view)
        };
        if is_new_stream
            && !rejected_exits.is_empty()
            && self.selector.select_path(query.view, &request).is_err()
        {
            return Err(LeaseError::NoExitAllows);
        }
        Ok(None)
    }

    fn select_path_avoiding(
        &mut self,
        query: &Query<'_>,
        avoidance: Avoidance,
    ) -> Result<Path, PathError> {
        let request = PathRequest {
            is_relay_usable: &|relay| {
                self.guard_links.get_state(relay) != GuardState::Down
                    && query.is_relay_usable(&self.health, *relay, avoidance)
            },
            is_link_usable: &|from, to| {
                query.is_link_usable(&self.health, *from, *to, avoidance.link)
            },
            ..query.requirement.to_path_request(query.view)
        };
        self.selector.select_path(query.view, &request)
    }

    /// Other guards replace the configured ones only while those are down, not while they are full.
    fn may_use_guard(&self, guard: Identity) -> bool {
        let is_overloaded = |configured: &Identity| {
            self.guard_links.get_state(configured) == GuardState::Connected
                && self.health.get_cause(Component::Node(*configured)) == Some(Cause::Overloaded)
        };
        self.configured_guards.contains(&guard) || !self.configured_guards.iter().any(is_overloaded)
    }
}

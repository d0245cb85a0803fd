//! A path: the exit and the three middles that the streams of one isolation key use.

use std::{
    collections::{HashSet, VecDeque},
    time::{Duration, Instant},
};

use finchway_directory::{RelayRecord, Role};
use finchway_protocol::{hop::HopRole, identity::Identity};
use finchway_scheduler::TokenBucket;
use rand::seq::IteratorRandom;

use super::{
    health::{ExitService, Health},
    relays::Relays,
};
use crate::{
    error::StreamError,
    random::create_rng,
    route::{ExitTarget, Hop, Relay, Route, Step},
};

const MIDDLE_COUNT: usize = 3;
/// A failed middle is replaced only if fewer than this remain, one for each of two circuits.
const MIN_USABLE_MIDDLE_COUNT: usize = 2;
/// A path gets one more middle when a resume has waited for each of these times.
const BACKUP_MIDDLE_DELAYS: [Duration; 3] = [
    Duration::from_secs(20),
    Duration::from_secs(30),
    Duration::from_secs(40),
];
/// Further exits serve the destinations that the first cannot.
const MAX_EXIT_COUNT: usize = 8;
/// A destination can make any exit appear to lack a service. If more of a path's exits do, that is
/// ignored, or the destination could move the path from exit to exit until it reaches its own.
const MAX_LACKING_EXIT_COUNT: usize = 2;
/// A path draws no further exit for a destination that has failed at this many.
const MAX_FAILED_EXIT_COUNT: usize = 4;

/// A path keeps this many exits beside its own for endpoints that those cannot reach.
const MAX_BACKUP_EXIT_COUNT: usize = 5;
/// One for each of two circuits.
const MIN_USABLE_EXIT_COUNT: usize = 2;

/// The limit on a path's exits and replacement middles.
const DRAW_BURST_SIZE: f64 = 16.0;
const DRAWS_PER_SECOND: f64 = 0.1;

/// A hostile exit can slow one circuit to select the other.
const MAX_SLOW_MOVE_COUNT: usize = 2;
const SLOW_MOVE_WINDOW: Duration = Duration::from_mins(10);
/// The circuits that one degraded relay slows within this time count as one move.
const SLOW_MOVE_DURATION: Duration = Duration::from_secs(2);

pub struct Path {
    /// In order of preference.
    exits: Vec<Identity>,
    /// What the path's own requests have found. Other paths' findings only affect its draws.
    missing_services: HashSet<(Identity, ExitService)>,
    /// The exits that were full when a request failed. Others are preferred.
    full_exits: HashSet<Identity>,
    /// The ports for which a request has failed at all the exits that it could try.
    failed_ports: HashSet<u16>,
    middles: Vec<Identity>,
    /// Only resumes build circuits through these.
    backup_middles: Vec<Identity>,
    draw_limit: TokenBucket,
    /// Oldest first. They have their own limit, so that a stopped endpoint affects no other stream.
    backup_exits: Vec<Identity>,
    backup_draw_limit: TokenBucket,
    slow_move_times: Vec<Instant>,
    /// The results of comparisons among the middles, at most one for each guard and exit.
    fastest_routes: Vec<Route>,
}

/// The inputs of a path's choices.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    pub relays: &'a Relays,
    pub health: &'a Health,
    /// The working guards that the next circuit may use.
    pub guards: &'a [&'a Relay],
    pub now: Instant,
}

/// The middles of a client's latest paths.
///
/// Each new middle is a chance for an attacker to learn the guards, and a web page can request any
/// number of paths if they are isolated by destination. Beyond a rate limit, paths reuse these.
pub struct RecentMiddles {
    identities: VecDeque<Identity>,
    draw_limit: TokenBucket,
}

/// What an exit offers for one destination. Each level includes the following ones.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Suitability {
    Likely,
    HasServices,
    Healthy,
    Allowed,
    None,
}

impl Path {
    pub fn new(now: Instant) -> Self {
        Self {
            exits: Vec::new(),
            missing_services: HashSet::new(),
            full_exits: HashSet::new(),
            failed_ports: HashSet::new(),
            middles: Vec::new(),
            backup_middles: Vec::new(),
            draw_limit: TokenBucket::new(DRAWS_PER_SECOND, DRAW_BURST_SIZE, now),
            backup_exits: Vec::new(),
            backup_draw_limit: TokenBucket::new(DRAWS_PER_SECOND, DRAW_BURST_SIZE, now),
            slow_move_times: Vec::new(),
            fastest_routes: Vec::new(),
        }
    }

    pub(super) fn record_missing_service(&mut self, exit: Identity, service: ExitService) {
        self.missing_services.insert((exit, service));
    }

    /// Makes later requests avoid `full_exits`, or else try them last. The first exit stays first, so
    /// that destinations keep its source address.
    pub fn record_failed_request(&mut self, port: u16, mut full_exits: Vec<Identity>) {
        full_exits.retain(|exit| Some(exit) != self.exits.first());
        self.failed_ports.insert(port);
        self.full_exits.extend(&full_exits);
        self.exits.sort_by_key(|exit| full_exits.contains(exit));
    }

    /// Returns how many exits a request may try, since one may reject what another allows. After a
    /// failure for `port`, that is as many as a destination may reach.
    pub fn get_max_tried_exit_count(&self, port: u16) -> usize {
        MAX_FAILED_EXIT_COUNT - usize::from(!self.failed_ports.contains(&port))
    }

    /// Returns whether the limit admits another move for slowness.
    pub fn has_slow_move(&self, now: Instant) -> bool {
        let mut times = self.slow_move_times.iter();
        times
            .nth_back(MAX_SLOW_MOVE_COUNT - 1)
            .is_none_or(|time| now - *time >= SLOW_MOVE_WINDOW)
    }

    /// Returns whether streams may leave a slow circuit at `now`, and if so counts the move.
    pub fn try_slow_move(&mut self, now: Instant) -> bool {
        let times = &mut self.slow_move_times;
        times.retain(|time| now - *time < SLOW_MOVE_WINDOW);
        let is_ongoing = times
            .last()
            .is_some_and(|time| now - *time < SLOW_MOVE_DURATION);
        let is_new = !is_ongoing && self.has_slow_move(now);
        self.slow_move_times.extend(is_new.then_some(now));
        is_ongoing || is_new
    }

    /// Makes the next route selection draw a replacement for `middle`, if the limit on draws admits one.
    pub fn remove_middle(&mut self, middle: Identity, now: Instant) {
        if self.middles.contains(&middle) && self.draw_limit.try_charge_tokens(1.0, now) {
            self.middles.retain(|other| *other != middle);
        }
    }

    /// Records that no other middle is faster between the guard and the exit of `route`.
    pub fn record_fastest_route(&mut self, route: Route) {
        let (guard, exit) = (
            route.get_relay(HopRole::Guard),
            route.get_relay(HopRole::Exit),
        );
        self.fastest_routes
            .retain(|other| !has_ends(other, guard, exit));
        self.fastest_routes.push(route);
    }

    pub(super) fn find_fastest_route(&self, guard: &Relay, exit: &Relay) -> Option<&Route> {
        (self.fastest_routes.iter()).find(|route| has_ends(route, guard, exit))
    }

    pub(super) fn iter_middles<'a>(&self, relays: &'a Relays) -> impl Iterator<Item = &'a Relay> {
        (self.middles.iter()).filter_map(|middle| relays.get_relay(middle, Role::Middle))
    }

    /// Returns the path's first exit that suits `target`, and draws one only if none does.
    ///
    /// An exit for which `has_circuit` is true needs no new circuit, so its refusals do not count.
    pub(super) fn select_exit(
        &mut self,
        context: Context<'_>,
        target: ExitTarget,
        rejected_exits: &[Identity],
        has_circuit: impl Fn(Identity) -> bool,
    ) -> Result<Relay, StreamError> {
        let Context {
            relays,
            health,
            now,
            ..
        } = context;
        let is_failing = |exit| health.is_failing(HopRole::Exit, exit, now) && !has_circuit(exit);
        let (own_exits, full_exits) = (self.exits.clone(), self.full_exits.clone());
        let lacking_exits =
            Vec::from_iter(self.missing_services.iter().filter_map(|(exit, service)| {
                ExitService::iter_required(target)
                    .any(|required| required == *service)
                    .then_some(*exit)
            }));
        let lacks_service = |exit| {
            lacking_exits.contains(&exit)
                || (!own_exits.contains(&exit) && health.lacks_service(exit, target))
        };
        let lacking_count = self
            .exits
            .iter()
            .filter(|exit| lacks_service(**exit))
            .count();
        let failed_exits = own_exits
            .iter()
            .filter(|exit| lacks_service(**exit) || rejected_exits.contains(exit));
        let may_draw = failed_exits.count() < MAX_FAILED_EXIT_COUNT;
        let rate_exit = |exit: &RelayRecord| match exit.identity {
            exit if rejected_exits.contains(&exit) => Suitability::None,
            exit if !may_draw && !own_exits.contains(&exit) => Suitability::None,
            _ if !target.may_be_allowed_by(exit) => Suitability::None,
            identity if is_failing(identity) || context.conflicts_with_all_guards(exit) => {
                Suitability::Allowed
            }
            exit if lacking_count <= MAX_LACKING_EXIT_COUNT && lacks_service(exit) => {
                Suitability::Healthy
            }
            identity if full_exits.contains(&identity) || !target.is_likely_served_by(exit) => {
                Suitability::HasServices
            }
            _ => Suitability::Likely,
        };
        // A destination keeps the source address that it sees now when a failed exit recovers.
        self.exits.sort_by_key(|exit| is_failing(*exit));
        for level in [
            Suitability::Likely,
            Suitability::HasServices,
            Suitability::Healthy,
        ] {
            let is_suitable = |exit: &RelayRecord| rate_exit(exit) <= level;
            let own_exit = self.iter_exits(relays).find(|exit| is_suitable(exit));
            if let Some(exit) = own_exit.or_else(|| self.draw_exit(context, is_suitable)) {
                return Ok(exit.clone());
            }
        }

        // Every exit has failed, so they are probed in turn.
        let get_failure_time = |exit: &RelayRecord| {
            let step = Step {
                role: HopRole::Exit,
                from: None,
                to: exit.identity,
            };
            health
                .compute_penalty([step].into_iter(), now)
                .latest_failure_time
        };
        let is_allowed = |exit: &RelayRecord| rate_exit(exit) <= Suitability::Allowed;
        let own_exits = self.iter_exits(relays).filter(|exit| is_allowed(exit));
        let own_exit = own_exits.min_by_key(|exit| get_failure_time(exit));
        let new_exit = self.draw_exit(context, |exit| {
            is_allowed(exit)
                && own_exit.is_none_or(|own| get_failure_time(exit) < get_failure_time(own))
        });
        new_exit.or(own_exit).cloned().ok_or_else(|| {
            if relays.draw_relay(Role::Exit, is_allowed).is_some() {
                StreamError::Unreachable {
                    role: HopRole::Exit,
                }
            } else if relays.draw_relay(Role::Exit, |_| true).is_some() {
                StreamError::ExitPolicy
            } else if relays.view.get_relay_count() > 0 {
                StreamError::NoExit
            } else {
                StreamError::NoDirectory
            }
        })
    }

    /// Extends `exits`, the preferred ones for `endpoint`, with those that have reached it, and with
    /// others while too few can. An exit may lack the endpoint's IP version, or block its port.
    pub(super) fn add_backup_exits(
        &mut self,
        context: Context<'_>,
        endpoint: &Hop,
        exits: &mut Vec<Relay>,
    ) {
        let Context {
            relays,
            health,
            now,
            ..
        } = context;
        let is_verified = |exit: &Identity| {
            health
                .get_liveness()
                .is_link_verified(*exit, endpoint.node_id)
        };
        let is_candidate = |exits: &[Relay], exit: &RelayRecord| {
            endpoint.get_exit_target().may_be_allowed_by(exit)
                && exits.iter().all(|other| other.identity != exit.identity)
        };
        let own_exits = self.exits.iter().filter(|exit| is_verified(exit));
        for exit in own_exits.chain(&self.backup_exits) {
            let record = relays.get_relay(exit, Role::Exit);
            exits.extend(record.filter(|exit| is_candidate(exits, exit)).cloned());
        }
        let is_usable = |exit: &RelayRecord| {
            !health.is_failing(HopRole::Exit, exit.identity, now)
                && !health.has_failed_link(HopRole::Endpoint, exit.identity, endpoint.node_id, now)
        };
        if exits.iter().filter(|exit| is_usable(exit)).count() < MIN_USABLE_EXIT_COUNT
            && let Some(exit) = context.draw_relay(Role::Exit, |exit| {
                is_candidate(exits, exit) && is_usable(exit)
            })
            && self.backup_draw_limit.try_charge_tokens(1.0, now)
        {
            if self.backup_exits.len() == MAX_BACKUP_EXIT_COUNT {
                let index = self.backup_exits.iter().position(|exit| !is_verified(exit));
                self.backup_exits.remove(index.unwrap_or(0));
            }
            self.backup_exits.push(exit.identity);
            exits.push(exit.clone());
        }
    }

    /// Returns the path's middles, after it has drawn those that are missing.
    ///
    /// `is_compatible` says whether a middle can join a guard to the far end. No report about the
    /// exit replaces a middle, because the exit or a destination could provoke that.
    pub(super) fn update_middles<'a>(
        &mut self,
        context: Context<'a>,
        recent_middles: &mut RecentMiddles,
        is_compatible: impl Fn(&RelayRecord) -> bool,
    ) -> Vec<&'a Relay> {
        let Context {
            relays,
            health,
            now,
            ..
        } = context;
        let is_usable = |identity: &Identity| {
            let record = relays.get_relay(identity, Role::Middle);
            record.is_some_and(|middle| is_compatible(middle))
                && !health.has_failed_build(HopRole::Middle, *identity, now)
        };
        loop {
            let usable_count = self
                .middles
                .iter()
                .filter(|middle| is_usable(middle))
                .count();
            let is_needed = usable_count < MIN_USABLE_MIDDLE_COUNT;
            let is_replacement = self.middles.len() == MIDDLE_COUNT;
            if is_replacement && (!is_needed || self.draw_limit.get_tokens(now) < 1.0) {
                break;
            }
            let is_new = |middle: &RelayRecord| {
                !self.middles.contains(&middle.identity) && is_compatible(middle)
            };
            // A second guard among the middles would only add the reverse of a route.
            let is_guard =
                |middle: &Identity| context.guards.iter().any(|guard| guard.identity == *middle);
            let has_guard =
                (self.middles.iter()).any(|middle| is_guard(middle) && is_usable(middle));
            let is_healthy = |middle: &RelayRecord| {
                is_new(middle)
                    && !(has_guard && is_guard(&middle.identity))
                    && !health.is_suspect(HopRole::Middle, middle.identity, now)
            };
            let mut middle = recent_middles.draw_middle(context, is_needed, is_healthy);
            if !is_replacement {
                middle = middle.or_else(|| recent_middles.draw_middle(context, is_needed, is_new));
            }
            let Some(middle) = middle else { break };
            if is_replacement
                && let Some(index) = self.middles.iter().position(|old| !is_usable(old))
            {
                self.middles.remove(index);
                self.draw_limit.charge_tokens(1.0, now);
            }
            self.middles.push(middle);
        }
        self.iter_middles(relays).collect()
    }

    /// Adds a middle, if one is due for a resume at `exit` after `wait`. It is one of `working_middles`,
    /// which carry circuits to `exit` and so know a guard already. A hostile exit could provoke a draw.
    pub(super) fn add_backup_middle(
        &mut self,
        context: Context<'_>,
        exit: &RelayRecord,
        wait: Duration,
        working_middles: impl Iterator<Item = Identity>,
    ) {
        let delay = BACKUP_MIDDLE_DELAYS.get(self.backup_middles.len());
        if delay.is_none_or(|delay| wait < *delay) {
            return;
        }
        let Context {
            relays,
            health,
            guards,
            now,
        } = context;
        let is_suitable = |middle: &RelayRecord| {
            !self.middles.contains(&middle.identity)
                && !self.backup_middles.contains(&middle.identity)
                && !health.is_suspect(HopRole::Middle, middle.identity, now)
                && guards
                    .iter()
                    .any(|guard| relays.can_join([guard, middle, exit]))
        };
        let middle = working_middles
            .filter_map(|middle| relays.get_relay(&middle, Role::Middle))
            .filter(|middle| is_suitable(middle))
            .choose(&mut create_rng());
        self.backup_middles
            .extend(middle.map(|middle| middle.identity));
    }

    pub(super) fn iter_backup_middles<'a>(
        &self,
        relays: &'a Relays,
    ) -> impl Iterator<Item = &'a Relay> {
        let middles = self.backup_middles.iter();
        middles.filter_map(|middle| relays.get_relay(middle, Role::Middle))
    }

    fn iter_exits<'a>(&self, relays: &'a Relays) -> impl Iterator<Item = &'a Relay> {
        self.exits
            .iter()
            .filter_map(|exit| relays.get_relay(exit, Role::Exit))
    }

    fn draw_exit<'a>(
        &mut self,
        context: Context<'a>,
        is_suitable: impl Fn(&RelayRecord) -> bool,
    ) -> Option<&'a Relay> {
        if self.draw_limit.get_tokens(context.now) < 1.0 {
            return None;
        }
        let relays = context.relays;
        let suits_middles = |exit: &RelayRecord| {
            let mut middles = self
                .middles
                .iter()
                .filter_map(|middle| relays.view.get_relay(middle));
            is_suitable(exit) && middles.all(|middle| relays.can_link(middle, exit))
        };
        let any_exit = context.draw_relay(Role::Exit, &is_suitable)?;
        // A slow exit serves only a path whose first exit does not.
        let is_preferred = |exit: &RelayRecord| {
            suits_middles(exit) && !(self.exits.is_empty() && relays.is_slow(exit, Role::Exit))
        };
        let exit = context
            .draw_relay(Role::Exit, is_preferred)
            .unwrap_or(any_exit);
        self.draw_limit.charge_tokens(1.0, context.now);
        self.exits.truncate(MAX_EXIT_COUNT - 1);
        self.exits.push(exit.identity);
        Some(exit)
    }
}

fn has_ends(route: &Route, guard: &Relay, exit: &Relay) -> bool {
    route.get_relay(HopRole::Guard).identity == guard.identity
        && route.get_relay(HopRole::Exit).identity == exit.identity
}

impl<'a> Context<'a> {
    /// Prefers a relay that can share a circuit with each of the guards.
    fn draw_relay(
        self,
        role: Role,
        is_suitable: impl Fn(&RelayRecord) -> bool,
    ) -> Option<&'a Relay> {
        let any_relay = self.relays.draw_relay(role, &is_suitable)?;
        let is_preferred =
            |relay: &RelayRecord| is_suitable(relay) && self.count_conflicts(relay) == 0;
        self.relays
            .draw_relay(role, is_preferred)
            .or(Some(any_relay))
    }

    pub fn conflicts_with_all_guards(self, relay: &RelayRecord) -> bool {
        !self.guards.is_empty() && self.count_conflicts(relay) == self.guards.len()
    }

    fn count_conflicts(self, relay: &RelayRecord) -> usize {
        let guards = self.guards.iter();
        guards
            .filter(|guard| !self.relays.view.are_independent(guard, relay))
            .count()
    }
}

impl RecentMiddles {
    const BURST_SIZE: usize = 32 * MIDDLE_COUNT;
    const DRAWS_PER_SECOND: f64 = 0.1;

    pub fn new(now: Instant) -> Self {
        Self {
            identities: VecDeque::new(),
            draw_limit: TokenBucket::new(Self::DRAWS_PER_SECOND, Self::BURST_SIZE as f64, now),
        }
    }

    /// Exceeds the limit only if no recent middle suits and one `is_needed`.
    fn draw_middle(
        &mut self,
        context: Context<'_>,
        is_needed: bool,
        is_suitable: impl Fn(&RelayRecord) -> bool,
    ) -> Option<Identity> {
        if self.draw_limit.get_tokens(context.now) < 1.0 {
            let recent = self.identities.iter().copied().filter(|identity| {
                let record = context.relays.get_relay(identity, Role::Middle);
                record.is_some_and(|middle| is_suitable(middle))
            });
            let middle = recent.choose(&mut create_rng());
            if middle.is_some() || !is_needed {
                return middle;
            }
        }
        let middle = context.draw_relay(Role::Middle, is_suitable)?.identity;
        self.draw_limit.try_charge_tokens(1.0, context.now);
        self.identities.push_front(middle);
        self.identities.truncate(Self::BURST_SIZE);
        Some(middle)
    }
}

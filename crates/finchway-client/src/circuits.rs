//! Supplies streams with circuits.
//!
//! [`CircuitManager::lease_circuit`] prefers a circuit that the stream may share, then a spare from
//! the `pool`, and last a new one. `selection` draws each path around the failures that `health`
//! remembers, `builder` builds it over a link from `guard_links`, `lease` watches it while
//! it is open, and `maintenance` replaces the spares.

mod builder;
mod guard_links;
mod health;
mod lease;
mod maintenance;
mod permits;
mod pool;
mod route;
mod selection;

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
};

use finchway_directory::{PathSelector, PathSettings};
use finchway_protocol::{
    identity::{Identity, IdentityKey},
    message::Target,
};
use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

use self::{
    guard_links::GuardLinks,
    health::{Cause, Component, Health},
    lease::PooledCircuit,
    permits::BuildPermits,
    pool::Pool,
};
pub use self::{
    lease::Lease,
    route::{Hop, Route},
    selection::{Purpose, Requirement},
};
use crate::{
    ClientServices,
    backoff::StallTimer,
    proxy::Credentials,
    status::{CircuitStatus, GuardStatus, HopStatus},
    tasks::TaskGroup,
};

/// Spreads a mass resume over several round trips, so that it cannot flood the next relay.
const MAX_CONCURRENT_BUILDS: usize = 256;

/// Only streams with equal keys share a circuit.
///
/// The target is part of the key because relays cannot reorder the cells of one circuit, so a
/// download would delay an unrelated interactive stream, and because an exit could link the two.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct IsolationKey {
    pub credentials: Credentials,
    pub target: Target,
}

/// Why retrying cannot produce a circuit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeaseError {
    NoExitAllows,
    /// The process of the required exit or endpoint has exited.
    FarEndAbsent,
}

pub struct CircuitManager {
    services: ClientServices,
    identity_key: IdentityKey,
    tasks: TaskGroup,
    state: Mutex<State>,
    build_permits: BuildPermits,
    /// Wakes the builds that wait for a usable path or a spare.
    health_change: Notify,
    /// Wakes the probes of guards that are down.
    guard_demand: Notify,
    /// Wakes the task that builds spares.
    spare_demand: Notify,
}

struct State {
    selector: PathSelector,
    configured_guards: Vec<Identity>,
    guard_links: GuardLinks,
    health: Health,
    stall_timer: StallTimer,
    /// When a resume last found no usable path.
    resume_blocked_at: Option<Instant>,
    pool: Pool<IsolationKey, PooledCircuit>,
    /// Streams that could share a circuit take turns, so that a burst of them builds only one.
    build_locks: HashMap<BuildKey, Weak<tokio::sync::Mutex<()>>>,
}

/// No stream may wait for a build that can be blocked while its own would succeed.
#[derive(PartialEq, Eq, Hash)]
struct BuildKey {
    isolation: IsolationKey,
    fixed_exit: Option<Identity>,
    is_resume: bool,
}

impl CircuitManager {
    pub fn start(
        services: ClientServices,
        selector: PathSelector,
        configured_guards: Vec<Identity>,
        identity_key: IdentityKey,
        tasks: TaskGroup,
    ) -> Arc<Self> {
        let manager = Arc::new(Self {
            services,
            identity_key,
            tasks,
            state: Mutex::new(State::new(selector, configured_guards)),
            build_permits: BuildPermits::new(MAX_CONCURRENT_BUILDS),
            health_change: Notify::new(),
            guard_demand: Notify::new(),
            spare_demand: Notify::new(),
        });
        manager.tasks.spawn_task(manager.clone().maintain_pool());
        manager
    }

    /// Retries until it has a circuit or knows that there is none. The caller sets the timeout.
    pub async fn lease_circuit(
        self: &Arc<Self>,
        key: &IsolationKey,
        requirement: &Requirement,
    ) -> Result<Lease, LeaseError> {
        if requirement.is_bulk || requirement.purpose == Purpose::SeparateBulk {
            let circuit = self.build_circuit(requirement).await?;
            return Ok(self.lease_new_circuit(key, circuit, true));
        }
        let build_lock = self.state.lock().get_build_lock(key, requirement);
        let _turn = build_lock.lock().await;
        if let Some(lease) = self.lease_shared_circuit(key, requirement) {
            return Ok(lease);
        }
        if requirement.purpose == Purpose::Open {
            self.state.lock().pool.record_demand(Instant::now());
        }
        let circuit = self.build_circuit(requirement).await?;
        self.spare_demand.notify_one();
        Ok(self.lease_new_circuit(key, circuit, false))
    }

    /// Applies `settings` to new streams. Open streams keep their circuits.
    pub fn reload_paths(&self, settings: PathSettings) {
        let mut state = self.state.lock();
        state.configured_guards.clone_from(&settings.guards);
        state.selector.reload(settings);
        state.pool.retire_circuits(|_| true);
        self.spare_demand.notify_one();
    }

    /// Returns whether the latest attempt to extend a circuit to `node` got no answer.
    pub fn is_unreachable(&self, node: Identity) -> bool {
        self.state.lock().health.get_cause(Component::Node(node)) == Some(Cause::Unreachable)
    }

    pub fn has_open_circuit(&self) -> bool {
        !self.state.lock().pool.is_empty()
    }

    pub fn get_identity(&self) -> Identity {
        self.identity_key.get_identity()
    }

    pub fn list_guards(&self) -> Vec<GuardStatus> {
        let state = self.state.lock();
        let guards = state.selector.get_guards().into_iter();
        guards
            .map(|identity| GuardStatus {
                identity,
                state: state.guard_links.get_state(&identity),
            })
            .collect()
    }

    pub fn list_circuits(&self) -> Vec<CircuitStatus> {
        let describe_hop = |hop: &Hop| HopStatus {
            identity: hop.identity,
            address: hop.address,
        };
        let state = self.state.lock();
        let statuses = state.pool.iter_entries().map(|(id, entry)| CircuitStatus {
            id,
            state: entry.get_state(),
            path: entry.circuit.route.hops.iter().map(describe_hop).collect(),
            stream_count: entry.stream_count,
            age_seconds: entry.inserted_at.elapsed().as_secs(),
        });
        statuses.collect()
    }
}

impl State {
    fn new(selector: PathSelector, configured_guards: Vec<Identity>) -> Self {
        Self {
            selector,
            configured_guards,
            guard_links: GuardLinks::default(),
            health: Health::default(),
            stall_timer: StallTimer::default(),
            resume_blocked_at: None,
            pool: Pool::new(Instant::now()),
            build_locks: HashMap::new(),
        }
    }

    fn get_build_lock(
        &mut self,
        key: &IsolationKey,
        requirement: &Requirement,
    ) -> Arc<tokio::sync::Mutex<()>> {
        let key = BuildKey {
            isolation: key.clone(),
            fixed_exit: requirement.get_fixed_exit().map(|exit| exit.identity),
            is_resume: requirement.purpose == Purpose::Resume,
        };
        let entry = self.build_locks.entry(key).or_default();
        let lock = entry.upgrade().unwrap_or_default();
        *entry = Arc::downgrade(&lock);
        lock
    }
}

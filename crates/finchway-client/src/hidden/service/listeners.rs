//! Keeps listening circuits at one gateway, and limits a service's circuits at each guard.
//!
//! Every join uses up one listening circuit, so their supply is the service's rate limit.

use std::{
    collections::VecDeque,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use finchway_protocol::{
    frame::CircuitPurpose,
    handshake::answer_inner_handshake,
    message::ControlMessage,
    service::{GatewayEntry, ListenerSecret},
};
use finchway_transport::{Circuit, CircuitEvent};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, sleep_until},
};
use tokio_util::task::AbortOnDropHandle;

use super::{ServiceState, joined_circuit::JoinedCircuit};
use crate::hidden::{
    HiddenNode,
    builder::{HopFailure, ShortRoute},
    client_routes::list_identities,
    compute_build_delay,
};

const LISTENER_COUNT: usize = 8;

/// 20 builds a second per guard, after a burst that fills both of its gateways.
const BUILD_INTERVAL: Duration = Duration::from_millis(50);
const BUILD_BURST: u32 = 2 * LISTENER_COUNT as u32;

/// A relay admits one circuit per 3,584 bytes/s, and a node's services take an eighth of those.
/// Otherwise a client could fill the guard, and then find it by its refusals.
const GUARD_WEIGHT_PER_CIRCUIT: u64 = 8 * 3584;
const MIN_CIRCUIT_LIMIT: usize = 64;
/// A client has had no time to open a stream on a younger circuit.
const MIN_EVICTION_AGE: Duration = Duration::from_secs(2);

const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);

/// A service's circuits through one guard.
#[derive(Default)]
pub struct CircuitGroup {
    /// The earliest time for the next build. Builds wait in order for this lock.
    build_time: tokio::sync::Mutex<Option<Instant>>,
    /// Each circuit and build holds a clone.
    permit: Arc<()>,
    circuit_limit: AtomicUsize,
    /// The next candidate for eviction first.
    joined: Mutex<VecDeque<(Instant, Weak<Circuit>)>>,
}

impl CircuitGroup {
    /// Each of `service_count` services has its own part, so that a flood of one does not exclude the others.
    pub fn set_guard_weight(&self, weight: u64, service_count: usize) {
        let limit = (weight / GUARD_WEIGHT_PER_CIRCUIT) as usize / service_count.max(1);
        self.circuit_limit.store(limit, Ordering::Relaxed);
    }

    pub fn count_joined(&self) -> usize {
        let joined = self.joined.lock();
        joined
            .iter()
            .filter(|(_, circuit)| circuit.strong_count() > 0)
            .count()
    }

    /// Returns once the rate and the limit permit another circuit. At the limit, it closes joined
    /// circuits without streams, oldest first.
    async fn acquire_permit(&self) -> Arc<()> {
        let mut build_time = self.build_time.lock().await;
        let now = Instant::now();
        let earliest = now.checked_sub(BUILD_INTERVAL * BUILD_BURST).unwrap_or(now);
        let time = build_time.map_or(earliest, |time| time.max(earliest));
        sleep_until(time).await;
        let get_limit = || {
            self.circuit_limit
                .load(Ordering::Relaxed)
                .max(MIN_CIRCUIT_LIMIT)
        };
        while Arc::strong_count(&self.permit) > get_limit() {
            self.evict_next_circuit();
            sleep(BUILD_INTERVAL).await;
        }
        *build_time = Some(time + BUILD_INTERVAL);
        self.permit.clone()
    }

    fn evict_next_circuit(&self) {
        let mut joined = self.joined.lock();
        joined.retain(|(_, circuit)| circuit.strong_count() > 0);
        if let Some(entry) = joined.pop_front() {
            if let Some(circuit) = entry
                .1
                .upgrade()
                .filter(|_| entry.0.elapsed() >= MIN_EVICTION_AGE)
            {
                circuit.close_if_unused();
            }
            joined.push_back(entry);
        }
    }

    fn add_joined(&self, circuit: &Arc<Circuit>) {
        let mut joined = self.joined.lock();
        joined.retain(|(_, circuit)| circuit.strong_count() > 0);
        joined.push_back((Instant::now(), Arc::downgrade(circuit)));
    }
}

/// The failures of the builds over one route since its latest success.
#[derive(Default)]
pub struct RouteHealth(Mutex<Option<FailureSeries>>);

#[derive(Clone, Copy)]
struct FailureSeries {
    latest: HopFailure,
    /// Since when the builds have failed at the position of `latest`.
    start_time: Instant,
    count: u32,
}

impl RouteHealth {
    pub fn record_result(&self, result: Result<(), HopFailure>) {
        let mut series = self.0.lock();
        *series = result.err().map(|latest| FailureSeries {
            latest,
            start_time: (series.filter(|series| series.latest.position == latest.position))
                .map_or_else(Instant::now, |series| series.start_time),
            count: series.map_or(1, |series| series.count.saturating_add(1)),
        });
    }

    pub fn get_failure(&self) -> Option<HopFailure> {
        Some(self.0.lock().as_ref()?.latest)
    }

    pub fn has_failed_at(&self, position: usize, duration: Duration) -> bool {
        (self.0.lock()).is_some_and(|series| {
            series.latest.position == position && series.start_time.elapsed() >= duration
        })
    }

    fn get_retry_delay(&self) -> Option<Duration> {
        let count = self.0.lock().as_ref()?.count;
        Some(compute_build_delay(count, MIN_RETRY_DELAY, MAX_RETRY_DELAY))
    }
}

/// Dropping it closes the listening circuits. Those that have been joined remain.
pub struct ListenerSet {
    shared: Arc<Listeners>,
    _tasks: Vec<AbortOnDropHandle<Option<()>>>,
}

struct Listeners {
    node: Arc<HiddenNode>,
    state: Arc<ServiceState>,
    route: Mutex<ShortRoute>,
    secret: ListenerSecret,
    entry: GatewayEntry,
    health: RouteHealth,
    has_listened: Mutex<bool>,
    health_changed: Arc<Notify>,
    /// While the route fails, only the holder of this lock tries it.
    retry_lock: tokio::sync::Mutex<()>,
}

impl ListenerSet {
    pub fn start(
        node: &Arc<HiddenNode>,
        state: &Arc<ServiceState>,
        route: ShortRoute,
        secret: ListenerSecret,
        entry: GatewayEntry,
        health_changed: Arc<Notify>,
    ) -> Self {
        let shared = Arc::new(Listeners {
            node: node.clone(),
            state: state.clone(),
            route: Mutex::new(route),
            secret,
            entry,
            health: RouteHealth::default(),
            has_listened: Mutex::new(false),
            health_changed,
            retry_lock: Default::default(),
        });
        let spawn =
            |_| AbortOnDropHandle::new(node.tasks.spawn_task(shared.clone().keep_listener()));
        Self {
            _tasks: (0..LISTENER_COUNT).map(spawn).collect(),
            shared,
        }
    }

    pub fn get_route(&self) -> ShortRoute {
        self.shared.route.lock().clone()
    }

    /// `route` has the same relays, whose addresses and onion keys may have changed.
    pub fn set_records(&self, route: ShortRoute) {
        *self.shared.route.lock() = route;
    }

    pub fn get_health(&self) -> &RouteHealth {
        &self.shared.health
    }

    /// Returns whether the latest build has succeeded.
    pub fn is_working(&self) -> bool {
        *self.shared.has_listened.lock() && self.shared.health.get_failure().is_none()
    }
}

impl Listeners {
    async fn keep_listener(self: Arc<Self>) {
        let group = &self.state.groups[usize::from(self.entry.group)];
        loop {
            let (circuit, permit) = Box::pin(self.build_listener(group)).await;
            let event = tokio::select! {
                event = circuit.receive_event() => event,
                Some(_) = circuit.wait_draining() => continue,
            };
            let Ok(CircuitEvent::Message(ControlMessage::Incoming(request))) = event else {
                continue;
            };
            let (name, instance_key) = (self.state.key.get_name(), &self.state.instance_key);
            let extensions = self.node.shared.data_path.get_extensions();
            let Ok((keys, reply)) = answer_inner_handshake(
                name.as_bytes(),
                &self.entry,
                instance_key,
                extensions,
                &request,
            ) else {
                continue;
            };
            let transcript_hash = keys.transcript_hash;
            circuit.send_message(ControlMessage::Accept(reply));
            circuit.become_far_end(keys, self.state.token_scope);
            let circuit = Arc::new(circuit);
            group.add_joined(&circuit);
            let route = list_identities(&*self.route.lock());
            (self.state.joined_routes.lock()).push((route, Arc::downgrade(&circuit)));
            let joined = JoinedCircuit {
                node: self.node.clone(),
                state: self.state.clone(),
                circuit,
                entry: self.entry,
                transcript_hash,
                _permit: permit,
            };
            self.node.tasks.spawn_task(joined.serve_client());
        }
    }

    /// Repeats the build until it succeeds.
    async fn build_listener(&self, group: &CircuitGroup) -> (Circuit, Arc<()>) {
        loop {
            let retry_guard = self.retry_lock.lock().await;
            let _retry_guard = match self.health.get_retry_delay() {
                Some(delay) => Some((retry_guard, sleep(delay).await)),
                None => {
                    drop(retry_guard);
                    None
                }
            };
            let permit = group.acquire_permit().await;
            let route = self.route.lock().clone();
            let result = self
                .node
                .build_circuit(&route, CircuitPurpose::Standby, CircuitPurpose::Listener)
                .await;
            self.health
                .record_result(result.as_ref().map(drop).map_err(|failure| *failure));
            *self.has_listened.lock() |= result.is_ok();
            self.health_changed.notify_one();
            if let Ok(circuit) = result {
                circuit.send_message(ControlMessage::Listen(self.secret));
                return (circuit, permit);
            }
        }
    }
}

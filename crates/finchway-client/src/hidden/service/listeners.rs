//! Keeps listening circuits at one gateway.
//!
//! Every join uses up one listening circuit, so their supply is the service's rate limit.

use std::{sync::Arc, time::Duration};

use finchway_protocol::{
    extension::Extension,
    frame::CircuitPurpose,
    handshake::answer_inner_handshake,
    message::ControlMessage,
    service::{GatewayEntry, ListenerSecret},
};
use finchway_transport::{Circuit, CircuitEvent};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};
use tokio_util::task::AbortOnDropHandle;

use super::{ServiceState, circuit_group::CircuitGroup, joined_circuit::JoinedCircuit};
use crate::hidden::{
    HiddenNode,
    builder::{HopFailure, ShortRoute},
    client_routes::list_identities,
    compute_build_delay,
};

pub const LISTENER_COUNT: usize = 8;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);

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
            let is_busy = !self.state.admits_new_client(&self.node);
            let extensions = self.node.shared.data_path.get_extensions().iter();
            let extensions = extensions
                .filter(|item| is_busy || *item != Extension::Busy)
                .collect();
            let Ok((keys, reply, offer)) = answer_inner_handshake(
                name.as_bytes(),
                &self.entry,
                instance_key,
                extensions,
                &request,
            ) else {
                continue;
            };
            // A client without the extension reports success at the join, and its request would be lost.
            let has_busy_extension = offer.contains(Extension::Busy);
            if is_busy && !has_busy_extension && !self.state.streams.has_detached_stream() {
                continue;
            }
            let transcript_hash = keys.transcript_hash;
            circuit.send_message(ControlMessage::Accept(reply));
            circuit.become_far_end(keys, self.state.token_scope);
            let (circuit, route) = (Arc::new(circuit), list_identities(&*self.route.lock()));
            (self.state.joined_routes.lock()).push((route, Arc::downgrade(&circuit)));
            let joined = JoinedCircuit {
                node: self.node.clone(),
                state: self.state.clone(),
                circuit,
                entry: self.entry,
                transcript_hash,
                has_busy_extension,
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
            let permit = group.acquire_permit(&self.state.streams).await;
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

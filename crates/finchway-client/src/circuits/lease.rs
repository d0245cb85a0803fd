//! Moves circuits into the pool, and lends them to streams.

use std::sync::Arc;

use finchway_protocol::onion::Report;
use finchway_transport::Circuit;
use tokio::time::Instant;
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use super::{
    CircuitManager, IsolationKey, Purpose, Requirement, Route, State, builder::BuiltCircuit,
    health::Cause, route::EXIT_POSITION,
};

/// The pool's reference to a circuit. The circuit closes once it and all leases are dropped.
pub struct PooledCircuit {
    pub route: Route,
    handle: Arc<Circuit>,
    /// Cancelled when all streams should leave the circuit.
    evacuation: CancellationToken,
    monitor: AbortOnDropHandle<Option<()>>,
}

/// One stream's use of a circuit.
pub struct Lease {
    pub circuit: Arc<Circuit>,
    pub route: Route,
    id: u64,
    evacuation: CancellationToken,
    manager: Arc<CircuitManager>,
}

impl Lease {
    /// Keeps other streams off the circuit, or returns `false` if it is already shared.
    ///
    /// The caller then moves, and so do the other streams: its cells stay queued at the relays, where
    /// they drain at a bulk circuit's share and would delay everything behind them for seconds.
    pub fn reserve_for_bulk(&self) -> bool {
        let pool = &mut self.manager.state.lock().pool;
        let is_reserved = pool.reserve_for_bulk(self.id);
        if !is_reserved {
            pool.retire_circuit(self.id);
            self.evacuation.cancel();
        }
        is_reserved
    }

    /// Returns once the stream should leave this circuit, with the purpose of the next one.
    pub async fn wait_for_move(&self) -> Purpose {
        tokio::select! {
            () = self.wait_for_draining_relay() => Purpose::Resume,
            () = self.evacuation.cancelled() => Purpose::Evacuate,
        }
    }

    /// Records the circuit's teardown, so that the caller's next path avoids the cause even if the
    /// monitor task has not run yet.
    pub fn report_detachment(&self) {
        if let Some(report) = self.circuit.get_teardown() {
            self.manager.handle_teardown(self.id, report);
        }
    }

    /// Records that the far end had no capacity for the stream.
    pub fn report_overload(&self) {
        let far_end = self.route.get_step(self.route.hops.len() - 1);
        let mut state = self.manager.state.lock();
        state
            .health
            .record_failure(far_end, Cause::Overloaded, Instant::now());
        state.pool.retire_circuit(self.id);
    }

    /// Returns once a hop announces its shutdown, unless that hop is the far end: the stream cannot
    /// leave its far end, and so keeps the circuit for as long as it lasts.
    async fn wait_for_draining_relay(&self) {
        match self.circuit.wait_draining().await {
            Some(position) if usize::from(position) + 1 < self.route.hops.len() => {
                self.manager.handle_draining(self.id, &self.route, position);
            }
            _ => std::future::pending().await,
        }
    }

    pub fn is_exit_suspect(&self) -> bool {
        self.manager
            .state
            .lock()
            .health
            .is_suspect(self.route.get_step(EXIT_POSITION), Instant::now())
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.manager
            .state
            .lock()
            .pool
            .remove_stream(self.id, Instant::now());
    }
}

impl PooledCircuit {
    /// Takes sole ownership of a spare, which extending it to an endpoint requires.
    pub async fn into_handle(self) -> Circuit {
        self.monitor.abort();
        let _ = self.monitor.await;
        Arc::into_inner(self.handle).expect("a spare has no lease")
    }

    pub fn is_open(&self) -> bool {
        self.handle.get_teardown().is_none()
    }
}

impl CircuitManager {
    pub(super) fn lease_shared_circuit(
        self: &Arc<Self>,
        key: &IsolationKey,
        requirement: &Requirement,
    ) -> Option<Lease> {
        let State { pool, health, .. } = &mut *self.state.lock();
        let (id, circuit) = pool.add_stream(key, Instant::now(), |circuit| {
            requirement.accepts_circuit(circuit, health)
        })?;
        Some(Lease {
            circuit: circuit.handle.clone(),
            route: circuit.route.clone(),
            id,
            evacuation: circuit.evacuation.clone(),
            manager: self.clone(),
        })
    }

    pub(super) fn lease_new_circuit(
        self: &Arc<Self>,
        key: &IsolationKey,
        built: BuiltCircuit,
        is_bulk: bool,
    ) -> Lease {
        let (circuit, route) = (Arc::new(built.handle), built.route);
        let pool = &mut self.state.lock().pool;
        let evacuation = CancellationToken::new();
        let id = pool.insert_circuit(Some(key.clone()), Instant::now(), |id| PooledCircuit {
            evacuation: evacuation.clone(),
            ..self.start_monitor(id, circuit.clone(), route.clone())
        });
        if is_bulk {
            pool.reserve_for_bulk(id);
        }
        Lease {
            circuit,
            route,
            id,
            evacuation,
            manager: self.clone(),
        }
    }

    pub(super) fn add_spare(self: &Arc<Self>, built: BuiltCircuit) {
        let start_monitor = |id| self.start_monitor(id, Arc::new(built.handle), built.route);
        self.state
            .lock()
            .pool
            .insert_circuit(None, Instant::now(), start_monitor);
        self.health_change.notify_waiters();
    }

    fn start_monitor(
        self: &Arc<Self>,
        id: u64,
        handle: Arc<Circuit>,
        route: Route,
    ) -> PooledCircuit {
        let monitor = self
            .clone()
            .monitor_circuit(id, handle.clone(), route.clone());
        PooledCircuit {
            route,
            handle,
            evacuation: CancellationToken::new(),
            monitor: AbortOnDropHandle::new(self.tasks.spawn_task(monitor)),
        }
    }

    async fn monitor_circuit(self: Arc<Self>, id: u64, handle: Arc<Circuit>, route: Route) {
        if let Some(position) = handle.wait_draining().await {
            self.handle_draining(id, &route, position);
        }
        self.handle_teardown(id, handle.wait_closed().await);
    }

    fn handle_draining(&self, id: u64, route: &Route, position: u8) {
        let mut state = self.state.lock();
        state.health.record_failure(
            route.get_step(position.into()),
            Cause::Unavailable,
            Instant::now(),
        );
        state.pool.retire_circuit(id);
        self.spare_demand.notify_one();
    }

    fn handle_teardown(&self, id: u64, report: Report) {
        let mut state = self.state.lock();
        let Some(circuit) = state.pool.remove_circuit(id) else {
            return;
        };
        tracing::debug!(id, ?report, "a circuit was torn down");
        if let Some((step, cause)) = circuit.route.assign_blame(report) {
            state.health.record_failure(step, cause, Instant::now());
        }
        self.spare_demand.notify_one();
    }
}

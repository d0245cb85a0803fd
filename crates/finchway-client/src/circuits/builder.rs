//! Builds a circuit hop by hop, retries after a failure, and races a second path after a stall.

use std::{sync::Arc, time::Duration};

use finchway_protocol::{
    frame::CircuitPurpose,
    handshake::AUTHENTICATION_CONTEXT,
    message::ControlMessage,
    reason::{ExtendFailure, RefusalReason},
};
use finchway_transport::{BuildError, Circuit};
use futures_util::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, SemaphorePermit},
    time::{Instant, sleep, timeout},
};

use super::{
    CircuitManager, Hop, LeaseError, Requirement, Route,
    health::{Cause, Step},
    route::ENDPOINT_POSITION,
    selection::{Plan, Query},
};
use crate::backoff::{compute_backoff, detect_stall};

const HOP_TIMEOUT: Duration = Duration::from_secs(10);
/// Each build for one stream shows another path its interest in the far end.
const MAX_RACING_BUILDS: usize = 4;
/// The first failures are retried at once, on other relays. Later ones back off.
const IMMEDIATE_RETRY_COUNT: u32 = 3;

pub struct BuiltCircuit {
    pub handle: Circuit,
    pub route: Route,
}

/// The builds for one requirement. All but at most one of them have stalled.
struct Race<'a> {
    manager: &'a Arc<CircuitManager>,
    requirement: &'a Requirement,
    /// Holds, for each stalled build, the first step at which it stalled.
    stalled_steps: Mutex<Vec<Step>>,
    stall: Notify,
}

/// One build along one route.
struct Attempt<'a> {
    race: &'a Race<'a>,
    route: Route,
    /// Released at a stall, so that builds that wait for a paused relay delay no others.
    permit: Option<SemaphorePermit<'a>>,
    stalled_step: Option<Step>,
}

impl CircuitManager {
    pub(super) async fn build_circuit(
        self: &Arc<Self>,
        requirement: &Requirement,
    ) -> Result<BuiltCircuit, LeaseError> {
        let race = Race {
            manager: self,
            requirement,
            stalled_steps: Mutex::default(),
            stall: Notify::new(),
        };
        let mut attempts = FuturesUnordered::new();
        let mut failure_count = 0;
        loop {
            let may_start = attempts.len() < MAX_RACING_BUILDS
                && attempts.len() == race.stalled_steps.lock().len();
            tokio::select! {
                result = race.wait_for_plan(failure_count), if may_start => {
                    let (plan, permit) = result?;
                    attempts.push(race.run_attempt(plan, permit));
                }
                Some(result) = attempts.next() => match result {
                    Some(circuit) => return Ok(circuit),
                    None => failure_count += 1,
                },
                () = race.stall.notified() => {}
            }
        }
    }
}

impl Race<'_> {
    /// Plans only once it has a permit, so that the plan reflects what earlier builds have learned.
    async fn wait_for_plan(
        &self,
        failure_count: u32,
    ) -> Result<(Plan, SemaphorePermit<'_>), LeaseError> {
        let manager = self.manager;
        if let Some(retry_count) = failure_count.checked_sub(IMMEDIATE_RETRY_COUNT + 1) {
            sleep(compute_backoff(retry_count)).await;
        }
        let mut wait_count = 0;
        loop {
            let permit = manager
                .build_permits
                .acquire_permit(self.requirement.is_idle)
                .await;
            let health_change = manager.health_change.notified();
            if let Some(plan) = self.plan_build()? {
                return Ok((plan, permit));
            }
            drop(permit);
            manager.guard_demand.notify_waiters();
            let _ = timeout(compute_backoff(wait_count), health_change).await;
            wait_count += 1;
        }
    }

    fn plan_build(&self) -> Result<Option<Plan>, LeaseError> {
        self.manager.state.lock().plan_build(&Query {
            view: &self.manager.services.subscriber.get_view(),
            requirement: self.requirement,
            stalled_steps: &self.stalled_steps.lock(),
            now: Instant::now(),
        })
    }

    /// Returns `None` after a failure, which is recorded for the next plan.
    async fn run_attempt(&self, plan: Plan, permit: SemaphorePermit<'_>) -> Option<BuiltCircuit> {
        let mut attempt = Attempt {
            race: self,
            route: plan.route.clone(),
            permit: Some(permit),
            stalled_step: None,
        };
        let mut handle = match plan.spare {
            Some(spare) => spare.into_handle().await,
            None => attempt.build_relay_hops().await?,
        };
        if self.requirement.get_endpoint().is_some() {
            let transcript_hash = attempt
                .extend_circuit(&mut handle, ENDPOINT_POSITION)
                .await?;
            let key = &self.manager.identity_key;
            handle.send_message(ControlMessage::Authenticate {
                identity: key.get_identity(),
                signature: key.sign_message(AUTHENTICATION_CONTEXT, &transcript_hash),
            });
        }
        Some(BuiltCircuit {
            handle,
            route: plan.route,
        })
    }
}

impl Attempt<'_> {
    async fn build_relay_hops(&mut self) -> Option<Circuit> {
        let guard = self.route.get_guard().clone();
        let link = self.race.manager.obtain_guard_link(&guard).await?;
        let mut circuit = self
            .run_handshake(
                0,
                link.build_circuit(guard.identity, &guard.onion_key, CircuitPurpose::Normal),
            )
            .await?;
        for position in 1..ENDPOINT_POSITION {
            self.extend_circuit(&mut circuit, position).await?;
        }
        Some(circuit)
    }

    async fn extend_circuit(&mut self, circuit: &mut Circuit, position: usize) -> Option<[u8; 32]> {
        let hop = self.route.hops[position];
        // An unfinished circuit is closed at once, also if the build is cancelled, because it
        // occupies capacity that the next attempt may need.
        let mut unfinished = scopeguard::guard(circuit, |circuit| circuit.close());
        let has_stream = self.race.requirement.is_resume_at(hop.identity);
        // Only a refusal makes the client declare a resume, because the previous hop sees that too.
        let handshake = async {
            let Hop {
                address,
                identity,
                onion_key,
            } = hop;
            match unfinished
                .extend_to(address, identity, &onion_key, CircuitPurpose::Normal)
                .await
            {
                Err(BuildError::Failed(ExtendFailure::Refused(_))) if has_stream => {
                    unfinished
                        .extend_to(address, identity, &onion_key, CircuitPurpose::Resume)
                        .await
                }
                result => result,
            }
        };
        let transcript_hash = self.run_handshake(position, handshake).await?;
        scopeguard::ScopeGuard::into_inner(unfinished);
        Some(transcript_hash)
    }

    async fn run_handshake<T>(
        &mut self,
        position: usize,
        handshake: impl Future<Output = Result<T, BuildError>>,
    ) -> Option<T> {
        let (manager, step) = (self.race.manager, self.route.get_step(position));
        let (start_time, stall_timeout) = (
            Instant::now(),
            manager.state.lock().stall_timer.get_timeout(),
        );
        let result = detect_stall(stall_timeout, timeout(HOP_TIMEOUT, handshake), || {
            self.handle_stall(step)
        })
        .await;
        let result = result.unwrap_or(Err(ExtendFailure::Unreachable.into()));
        let output = result
            .map_err(|error| self.handle_failure(position, &error))
            .ok()?;

        let mut state = manager.state.lock();
        // A handshake that outlasted a pause says little about the path, so its weight is bounded.
        state
            .stall_timer
            .record_sample(start_time.elapsed().min(stall_timeout));
        if state.health.record_success(step) {
            manager.health_change.notify_waiters();
        }
        Some(output)
    }

    fn handle_stall(&mut self, step: Step) {
        tracing::debug!("a circuit handshake is overdue; trying another path");
        // A guard whose link is open is slow, not down. The heartbeat timeout decides otherwise.
        let cause = if step.from.is_some() {
            Cause::Unreachable
        } else {
            Cause::Overloaded
        };
        self.race
            .manager
            .state
            .lock()
            .health
            .record_failure(step, cause, Instant::now());
        if self.permit.take().is_some() {
            self.stalled_step = Some(step);
            self.race.stalled_steps.lock().push(step);
            self.race.stall.notify_one();
        }
    }

    fn handle_failure(&self, position: usize, error: &BuildError) {
        tracing::debug!(position, "a circuit build failed: {error}");
        let blame = match *error {
            BuildError::Closed(report) => self.route.assign_blame(report),
            BuildError::Failed(failure) => {
                Some((self.route.get_step(position), classify_failure(failure)))
            }
            BuildError::Handshake(_) => Some((self.route.get_step(position), Cause::Unreachable)),
        };
        let Some((step, cause)) = blame else { return };
        let manager = self.race.manager;
        if matches!(
            error,
            BuildError::Failed(ExtendFailure::Refused(RefusalReason::Handshake))
        ) {
            // The relay no longer has the onion key that the directory view lists.
            manager.services.subscriber.request_refresh();
        }
        let mut state = manager.state.lock();
        state.health.record_failure(step, cause, Instant::now());
        if cause == Cause::NotListening
            && state
                .health
                .is_absent_since(step.to, self.race.requirement.start_time)
        {
            manager.health_change.notify_waiters();
        } else if cause == Cause::Overloaded {
            state
                .pool
                .shed_idle_circuits(|circuit| circuit.route.contains_node(step.to));
        }
    }
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        let mut steps = self.race.stalled_steps.lock();
        if let Some(index) = steps
            .iter()
            .position(|step| Some(*step) == self.stalled_step)
        {
            steps.swap_remove(index);
        }
    }
}

fn classify_failure(failure: ExtendFailure) -> Cause {
    use RefusalReason::{Handshake, Quota, Role, ShuttingDown};

    match failure {
        ExtendFailure::Refused(Handshake | Quota | Role | ShuttingDown) => Cause::Unavailable,
        ExtendFailure::Refused(_) => Cause::Overloaded,
        ExtendFailure::NotListening | ExtendFailure::WrongIdentity => Cause::NotListening,
        ExtendFailure::NotPermitted | ExtendFailure::Unreachable | ExtendFailure::HostNotFound => {
            Cause::Unreachable
        }
    }
}

//! Builds one circuit hop by hop, and then reports its state until it closes.

use std::{sync::Arc, time::Duration};

use finchway_protocol::{
    frame::CircuitPurpose,
    handshake::AUTHENTICATION_CONTEXT,
    hop::{HopRole, LAST_POSITION},
    identity::IdentityKey,
    message::ControlMessage,
    onion::Report,
    reason::{ExtendFailure, TeardownReason},
};
use finchway_transport::{BuildError, Circuit, CircuitHealth, DataPath};
use tokio::time::{Instant, timeout};

use super::{
    guard_link::LinkReceiver,
    hop_shares::HopShares,
    message::{Message, MessageSender, detect_stall},
    request_window::RequestWindow,
};
use crate::{
    pool::{BuildOrder, CircuitEvent, Event},
    route::{GUARD_POSITION, Hop},
};

/// Is added to the stall timeout. It covers a retransmission at a round trip of several seconds.
const HOP_TIMEOUT: Duration = Duration::from_secs(20);

pub struct CircuitTask {
    pub order: BuildOrder,
    pub identity_key: Arc<IdentityKey>,
    pub data_path: DataPath,
    pub request_window: Arc<RequestWindow>,
    pub hop_shares: Arc<HopShares>,
    pub sender: MessageSender,
}

impl CircuitTask {
    /// `base` is a circuit through the route's relays. Without one, the build starts at `link`.
    pub async fn run_circuit(self, link: Option<LinkReceiver>, base: Option<Circuit>) {
        // The handshakes' state is several kilobytes, and the task lives as long as the circuit.
        let last_event = match Box::pin(self.build_circuit(link, base)).await {
            Ok((circuit, is_resume_only)) => {
                let relays = self.order.route.iter_relays().map(|(_, relay)| relay);
                self.hop_shares.limit_circuit(&circuit, relays);
                let circuit = Arc::new(circuit);
                self.sender
                    .send_message(Message::CircuitHandle(self.order.id, circuit.clone()));
                self.send_event(CircuitEvent::Built { is_resume_only });
                CircuitEvent::Closed(self.monitor_circuit(&circuit).await)
            }
            Err(event) => event,
        };
        self.send_event(last_event);
    }

    /// Also returns whether a hop has admitted the circuit only as a resume.
    async fn build_circuit(
        &self,
        link: Option<LinkReceiver>,
        base: Option<Circuit>,
    ) -> Result<(Circuit, bool), CircuitEvent> {
        let mut is_resume_only = self.order.route.has_detour();
        let is_exempt = self.order.purpose == CircuitPurpose::Resume;
        let route = &self.order.route;
        let (circuit, hop_count) = match base {
            Some(circuit) => (circuit, route.iter_relays().count()),
            None => (self.create_circuit(link, &mut is_resume_only).await?, 1),
        };
        // An unfinished circuit is closed at once, also if the build is cancelled, because it
        // occupies capacity that the next attempt may need.
        let mut circuit = scopeguard::guard(circuit, |circuit| circuit.close());
        let mut permit = match is_exempt {
            true => None,
            false => self.request_window.acquire_initial_permit().await,
        };
        let extension_start_time = Instant::now();
        for position in hop_count..route.get_hop_count() {
            let handshake = self.extend_circuit(&mut circuit, position, &mut is_resume_only);
            let extension = self.run_handshake(position, handshake);
            let transcript_hash = (self.request_window)
                .run_extension(extension, &mut permit, || {
                    !is_exempt && self.is_uplink_slow()
                })
                .await?;
            if self.order.query_role == Some(route.get_role(position)) {
                return Err(CircuitEvent::Closed(Report {
                    position: None,
                    reason: TeardownReason::Finished,
                }));
            }
            if route.get_role(position) == HopRole::Endpoint {
                let key = &self.identity_key;
                circuit.send_message(ControlMessage::Authenticate {
                    identity: key.get_identity(),
                    signature: key.sign_message(AUTHENTICATION_CONTEXT, &transcript_hash),
                });
            }
        }
        drop(permit);
        if !is_exempt && !self.is_uplink_slow() {
            (self.request_window)
                .wait_for_held_builds(extension_start_time)
                .await;
        }
        Ok((scopeguard::ScopeGuard::into_inner(circuit), is_resume_only))
    }

    async fn create_circuit(
        &self,
        link: Option<LinkReceiver>,
        is_resume_only: &mut bool,
    ) -> Result<Circuit, CircuitEvent> {
        let report = Report {
            position: None,
            reason: TeardownReason::LinkClosed,
        };
        let link = link
            .ok_or(CircuitEvent::Closed(report))?
            .wait_for_link()
            .await
            .ok_or(CircuitEvent::Closed(report))?;
        let guard = self.order.route.get_relay(HopRole::Guard);
        let build = |purpose| link.build_circuit(guard.identity, &guard.onion_key, purpose);
        let handshake = async {
            let result = build(self.get_initial_purpose(HopRole::Guard)).await;
            if self.should_declare_resume(HopRole::Guard, &result) {
                *is_resume_only = true;
                return build(CircuitPurpose::Resume).await;
            }
            result
        };
        let request = self.run_handshake(GUARD_POSITION, handshake);
        if self.is_exempt_from_window() {
            return request.await;
        }
        (self.request_window)
            .run_request(request, || self.is_uplink_slow())
            .await
    }

    /// The pool limits the builds that it plans for a slow uplink.
    fn is_exempt_from_window(&self) -> bool {
        self.order.purpose == CircuitPurpose::Resume || self.is_uplink_slow()
    }

    fn is_uplink_slow(&self) -> bool {
        let uplink = self.data_path.get_uplink();
        uplink.get_slow_rate(Instant::now().into_std()).is_some()
    }

    async fn extend_circuit(
        &self,
        circuit: &mut Circuit,
        position: usize,
        is_resume_only: &mut bool,
    ) -> Result<[u8; 32], BuildError> {
        let route = &self.order.route;
        let Hop {
            identity,
            address,
            onion_key,
            ..
        } = route.get_hop(position);
        let role = route.get_role(position);
        let result = circuit
            .extend_to(
                address.clone(),
                identity,
                &onion_key,
                self.get_initial_purpose(role),
            )
            .await;
        if self.should_declare_resume(role, &result) {
            *is_resume_only = true;
            return circuit
                .extend_to(address, identity, &onion_key, CircuitPurpose::Resume)
                .await;
        }
        result
    }

    /// Only a refusal makes the client declare a resume, because the previous hop sees that too.
    /// The move reserve of a hop before the far end applies to only some momentary refusals.
    fn should_declare_resume<T>(&self, role: HopRole, result: &Result<T, BuildError>) -> bool {
        let Err(BuildError::Failed(ExtendFailure::Refused(reason))) = result else {
            return false;
        };
        let route = &self.order.route;
        let is_far_end = role == route.get_role(route.get_hop_count() - 1);
        match self.order.purpose {
            _ if route.has_detour() && !role.is_guard_or_middle() => false,
            CircuitPurpose::Resume => {
                !reason.is_momentary() || reason.defers_only_new_users() || is_far_end
            }
            // A draining far end keeps its streams, and can report their stalls only over a standby.
            CircuitPurpose::Standby => is_far_end && reason.is_draining(),
            _ => false,
        }
    }

    fn get_initial_purpose(&self, role: HopRole) -> CircuitPurpose {
        match self.order.purpose {
            _ if role == HopRole::Detour => CircuitPurpose::Detour,
            _ if role == HopRole::Exit && self.order.route.has_detour() => CircuitPurpose::Resume,
            _ if self.order.query_role.is_some_and(|last| last != role) => CircuitPurpose::Standby,
            CircuitPurpose::Resume => CircuitPurpose::Normal,
            CircuitPurpose::Normal if role == HopRole::Middle => {
                (self.hop_shares).select_middle_purpose(self.order.route.get_relay(role))
            }
            purpose => purpose,
        }
    }

    async fn run_handshake<T>(
        &self,
        position: usize,
        handshake: impl Future<Output = Result<T, BuildError>>,
    ) -> Result<T, CircuitEvent> {
        let (start_time, stall_timeout) = (Instant::now(), self.order.stall_timeout);
        let handshake = timeout(stall_timeout + HOP_TIMEOUT, handshake);
        let report_stall = || self.send_event(CircuitEvent::HopOverdue { position });
        let failure = match detect_stall(stall_timeout, handshake, report_stall).await {
            Ok(Ok(output)) => {
                self.send_event(CircuitEvent::HopAdded {
                    position,
                    duration: start_time.elapsed(),
                });
                return Ok(output);
            }
            Ok(Err(BuildError::Closed(report))) => return Err(CircuitEvent::Closed(report)),
            Ok(Err(BuildError::Failed(ExtendFailure::ExitFull(reason)))) => {
                if position == usize::from(LAST_POSITION) {
                    return Err(CircuitEvent::HopFailed {
                        position: position - 1,
                        failure: ExtendFailure::Refused(reason),
                    });
                }
                ExtendFailure::Unreachable
            }
            Ok(Err(BuildError::Failed(failure))) => failure,
            Ok(Err(BuildError::Handshake(_))) | Err(_) => ExtendFailure::Unreachable,
        };
        Err(CircuitEvent::HopFailed { position, failure })
    }

    async fn monitor_circuit(&self, circuit: &Circuit) -> Report {
        let (mut health, mut is_draining) = (CircuitHealth::Responsive, false);
        let (mut round_trip, mut silent_hop) = (Duration::MAX, None);
        loop {
            tokio::select! {
                report = circuit.wait_closed() => return report,
                new_health = circuit.wait_for_health(move |new_health| new_health != health) => {
                    health = new_health;
                    self.send_event(CircuitEvent::Health(health));
                }
                new_silent_hop = circuit.wait_for_silent_hop(silent_hop) => {
                    silent_hop = new_silent_hop;
                    self.send_event(CircuitEvent::SilentHop(silent_hop));
                }
                new_round_trip = circuit.wait_for_round_trip(round_trip) => {
                    round_trip = new_round_trip;
                    self.send_event(CircuitEvent::RoundTrip(round_trip));
                }
                Some(position) = circuit.wait_draining(), if !is_draining => {
                    is_draining = true;
                    let position = position.into();
                    self.send_event(if circuit.is_activation_refused() {
                        CircuitEvent::ActivationRefused { position }
                    } else {
                        CircuitEvent::Draining { position }
                    });
                }
            }
        }
    }

    fn send_event(&self, event: CircuitEvent) {
        tracing::debug!(id = self.order.id, purpose = ?self.order.purpose, ?event, "circuit event");
        self.sender.send_event(Event::Circuit(self.order.id, event));
    }
}

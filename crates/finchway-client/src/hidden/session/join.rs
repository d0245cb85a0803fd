//! Joins one circuit to a service, and then reports its state until it closes.

use std::sync::Arc;

use finchway_directory::hidden::ServiceName;
use finchway_protocol::{
    extension::Extension,
    frame::CircuitPurpose,
    handshake::{OnionKey, OnionPublicKey, ServiceInitiator},
    hop::HopRole,
    identity::Identity,
    message::ControlMessage,
    onion::Report,
    service::{ClientProof, GatewayEntry},
};
use finchway_transport::{Circuit, CircuitEvent, CircuitHealth};

use crate::{
    hidden::{
        HiddenNode,
        builder::{HopFailure, extend_past_third_hop},
        client_routes::ClientRoute,
    },
    route::Relay,
};

pub enum CircuitUpdate {
    Joined {
        circuit: Arc<Circuit>,
        is_busy: bool,
    },
    JoinFailed(HopFailure),
    Health(CircuitHealth),
    /// The position of the guard or vanguard whose heartbeat is overdue.
    SilentHop(Option<usize>),
    Draining {
        position: usize,
    },
    Gateways(Vec<GatewayEntry>),
    Closed(Report),
}

pub struct JoinTask {
    pub node: Arc<HiddenNode>,
    pub name: ServiceName,
    pub client_key: Option<OnionKey>,
    pub instance: OnionPublicKey,
    pub entry: GatewayEntry,
    pub gateway: Relay,
}

impl JoinTask {
    pub async fn run_circuit(
        self,
        route: ClientRoute,
        purpose: CircuitPurpose,
        report: impl Fn(CircuitUpdate),
    ) {
        // The handshakes' state is several kilobytes, and the task lives as long as the circuit.
        let (circuit, is_busy) = match Box::pin(self.join_service(route, purpose)).await {
            Ok((circuit, is_busy)) => (Arc::new(circuit), is_busy),
            Err(failure) => {
                tracing::debug!(?failure, "a join has failed");
                return report(CircuitUpdate::JoinFailed(failure));
            }
        };
        report(CircuitUpdate::Joined {
            circuit: circuit.clone(),
            is_busy,
        });
        let (mut health, mut is_draining) = (CircuitHealth::Responsive, false);
        let mut silent_hop = None;
        loop {
            tokio::select! {
                event = circuit.receive_event() => match event {
                    Ok(CircuitEvent::Message(ControlMessage::Gateways(entries))) => {
                        report(CircuitUpdate::Gateways(entries.into()));
                    }
                    Ok(_) => circuit.close(),
                    Err(teardown) => return report(CircuitUpdate::Closed(teardown)),
                },
                new_health = circuit.wait_for_health(move |new_health| new_health != health) => {
                    health = new_health;
                    report(CircuitUpdate::Health(health));
                }
                role = circuit.wait_for_silent_hop(silent_hop) => {
                    silent_hop = role;
                    let position = role.map(|role| usize::from(role != HopRole::Guard));
                    report(CircuitUpdate::SilentHop(position));
                }
                Some(position) = circuit.wait_draining(), if !is_draining => {
                    is_draining = true;
                    report(CircuitUpdate::Draining { position: position.into() });
                }
            }
        }
    }

    /// Also returns whether the service takes no new streams.
    async fn join_service(
        &self,
        route: ClientRoute,
        purpose: CircuitPurpose,
    ) -> Result<(Circuit, bool), HopFailure> {
        let third_hop = route.relays[2].clone();
        let mut circuit = self.node.obtain_circuit(route, purpose).await?;
        let handshake = ServiceInitiator::start_join(
            &self.entry,
            &self.gateway.onion_key,
            self.name.as_bytes(),
            &self.instance,
            self.node.shared.data_path.get_extensions(),
        );
        let (hops, far_end) = ([&third_hop, &self.gateway], Identity(self.instance.0));
        let (transcript_hash, extensions) =
            extend_past_third_hop(&mut circuit, hops, far_end, handshake).await?;
        let proof = self
            .client_key
            .as_ref()
            .and_then(|key| ClientProof::create(key, &self.instance, &transcript_hash));
        circuit.send_message(ControlMessage::Authorize(proof));
        Ok((circuit, extensions.contains(Extension::Busy)))
    }
}

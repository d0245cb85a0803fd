//! Answers the circuits of hidden services and their clients, in the roles that only those have.

use std::sync::Arc;

use finchway_protocol::{
    frame::CreateRequest,
    handshake::{HandshakeError, ServiceRequest, ServiceResponder},
    hop::HopRole,
    reason::RefusalReason,
};
use finchway_transport::Circuit;

use super::{gateway::JoinRequest, state::RelayState};
use crate::server::Hop;

impl RelayState {
    /// Runs on a handshake thread. What has to wait continues in a task, without a handshake slot.
    pub(super) fn answer_service_hop(
        self: &Arc<Self>,
        role: HopRole,
        request: &CreateRequest,
        circuit: Circuit,
    ) {
        if role == HopRole::GatewayOrStore {
            return self.answer_outer_handshake(request, circuit);
        }
        let Ok((keys, reply)) = self.answer_handshake(request) else {
            return circuit.refuse(RefusalReason::Handshake);
        };
        circuit.accept(reply, &keys);
        let state = self.clone();
        self.server.tasks.spawn_control(async move {
            match role {
                HopRole::Gateway => state.gateway.serve_listener(circuit).await,
                _ => state.extend_third_hop(circuit).await,
            }
        });
    }

    fn answer_outer_handshake(self: &Arc<Self>, request: &CreateRequest, circuit: Circuit) {
        let onion_keys = self.publisher.get_onion_keys();
        let result =
            ServiceResponder::read_request(&self.identity, onion_keys.iter(), &request.handshake);
        let result: Result<_, HandshakeError> = match result {
            Ok((responder, ServiceRequest::Join { handle, inner })) => {
                let request = JoinRequest {
                    circuit,
                    responder,
                    inner,
                };
                return self.gateway.request_join(handle, request);
            }
            Ok((responder, ServiceRequest::Directory(offer))) => {
                responder.answer_directory(&offer, self.server.data_path.get_extensions())
            }
            Err(error) => Err(error),
        };
        let Ok((keys, reply)) = result else {
            return circuit.refuse(RefusalReason::Handshake);
        };
        circuit.accept(reply, &keys);
        let state = self.clone();
        let tasks = &self.server.tasks;
        tasks.spawn_control(async move { state.serve_store_circuit(circuit).await });
    }
}

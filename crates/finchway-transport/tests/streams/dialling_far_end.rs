//! A circuit whose far end has dialled out, as a node behind NAT must.

use std::sync::Arc;

use finchway_protocol::{
    extension::ExtensionSet,
    frame::CircuitPurpose,
    handshake::{OnionKey, answer_handshake},
    identity::Identity,
    message::{ControlMessage, Target},
    reason::{ResetReason, TeardownReason},
};
use finchway_transport::{
    Circuit, CircuitEvent, DataPath, DataPathSettings, Pacing, Stream, StreamEvent, TokenScope,
    tcp_socket::connect_destination,
};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use crate::{
    exchange_payload, generate_payload,
    network::{Relay, connect_sockets},
    wait_until,
};

/// Both nodes build a circuit to one relay, which joins the two. A further layer runs from end to end.
struct Nodes {
    relay: Arc<Relay>,
    client: DataPath,
    far_end: DataPath,
    server: TcpListener,
}

impl Nodes {
    async fn start() -> Self {
        let settings = DataPathSettings {
            worker_threads: 2,
            ..Default::default()
        };
        Self {
            relay: Relay::start(&settings).await,
            client: DataPath::start(&settings).unwrap(),
            far_end: DataPath::start(&settings).unwrap(),
            server: TcpListener::bind("127.0.0.1:0").await.unwrap(),
        }
    }

    /// Returns the client's and the far end's circuit.
    async fn join_circuits(&self, scope: TokenScope) -> (Circuit, Circuit) {
        let (identity, onion_key) = (Identity([7; 32]), OnionKey::generate());
        let (far_circuit, far_circuit_at_relay) =
            self.relay.accept_circuit_from(&self.far_end).await;
        let (mut circuit, circuit_at_relay) = self.relay.accept_circuit_from(&self.client).await;
        let answer_request = async {
            let Ok(CircuitEvent::Message(ControlMessage::Extend { handshake, .. })) =
                circuit_at_relay.receive_event().await
            else {
                panic!("expected the client's Extend");
            };
            let (keys, reply) =
                answer_handshake(&identity, [&onion_key], 1, ExtensionSet::all(), &handshake)
                    .unwrap();
            far_circuit.become_far_end(keys, scope);
            circuit_at_relay.forward_to(far_circuit_at_relay, reply);
        };
        let (address, public_key) = (
            self.server.local_addr().unwrap(),
            onion_key.get_public_key(),
        );
        let extend = circuit.extend_to(address, identity, &public_key, CircuitPurpose::Normal);
        tokio::join!(extend, answer_request).0.unwrap();
        (circuit, far_circuit)
    }

    /// Also returns the sockets of the application and of the destination.
    async fn open_stream(
        &self,
        circuit: &Circuit,
        far_circuit: &Circuit,
    ) -> (Stream, TcpStream, TcpStream) {
        let (socket, application) = connect_sockets().await;
        let mut stream = (self.client)
            .create_stream(socket, Target::new("server", 1), Vec::new(), Vec::new())
            .unwrap();
        stream.attach_to(circuit);
        let Ok(CircuitEvent::StreamRequested(request)) = far_circuit.receive_event().await else {
            panic!("expected a stream request at the node that dialled");
        };
        let socket =
            connect_destination(self.server.local_addr().unwrap(), None, Default::default());
        request
            .accept(socket.await.unwrap(), Pacing::Unpaced, Box::new(()))
            .unwrap();
        assert_eq!(stream.receive_event().await, StreamEvent::Opened);
        (stream, application, self.server.accept().await.unwrap().0)
    }
}

#[tokio::test]
async fn a_stream_opens_and_moves_at_a_far_end_that_dialled_its_circuits() {
    let (nodes, scope) = (Nodes::start().await, TokenScope::generate());
    let (circuit, far_circuit) = nodes.join_circuits(scope).await;
    let (standby, _far_standby) = nodes.join_circuits(scope).await;
    circuit.set_standby(&standby);
    let (mut stream, application, destination) = nodes.open_stream(&circuit, &far_circuit).await;

    far_circuit.close();
    circuit.wait_closed().await;
    stream.attach_to(&standby);
    let (upload, download) = (generate_payload(1, 1 << 20), generate_payload(2, 1 << 20));
    let (downloaded, uploaded) = tokio::join!(
        exchange_payload(application, &upload),
        exchange_payload(destination, &download)
    );
    assert!(downloaded == download && uploaded == upload);
}

/// Otherwise a client could learn that two names, or a name and an exit, have one host.
#[tokio::test]
async fn a_stream_cannot_resume_in_another_scope_of_the_same_process() {
    let nodes = Nodes::start().await;
    for other_scope in [TokenScope::generate(), TokenScope::default()] {
        let (circuit, far_circuit) = nodes.join_circuits(TokenScope::generate()).await;
        let (other_circuit, _other_far_circuit) = nodes.join_circuits(other_scope).await;
        let (mut stream, _application, _destination) =
            nodes.open_stream(&circuit, &far_circuit).await;
        stream.attach_to(&other_circuit);
        let event = stream.receive_event().await;
        let expected = Err(ResetReason::UnknownToken);
        assert!(
            [
                StreamEvent::Draining(expected),
                StreamEvent::Closed(expected)
            ]
            .contains(&event),
            "{event:?}"
        );
    }
}

#[tokio::test]
async fn a_client_takes_four_lists_of_gateways_and_closes_the_circuit_at_the_fifth() {
    let nodes = Nodes::start().await;
    let (circuit, far_circuit) = nodes.join_circuits(TokenScope::generate()).await;
    circuit.send_message(ControlMessage::Authorize(None));
    assert!(far_circuit.receive_event().await.is_ok());
    for count in 1..=5 {
        far_circuit.send_message(ControlMessage::Gateways(Vec::new().try_into().unwrap()));
        let reason = circuit
            .receive_event()
            .await
            .err()
            .map(|report| report.reason);
        assert_eq!(
            reason,
            (count == 5).then_some(TeardownReason::ProtocolViolation)
        );
    }
}

/// Requests that the client has cancelled stay in the queue of a control plane that does not run.
#[tokio::test]
async fn a_full_queue_of_requests_rejects_streams_and_keeps_the_circuit() {
    const BATCH_SIZE: usize = 200;

    let nodes = Nodes::start().await;
    let (circuit, far_circuit) = nodes.join_circuits(TokenScope::generate()).await;
    let request_streams = || {
        let request_stream = |_| {
            let (mut stream, application) = nodes
                .client
                .create_local_stream(Target::new("server", 1))
                .unwrap();
            stream.attach_to(&circuit);
            (stream, application)
        };
        Vec::from_iter((0..BATCH_SIZE).map(request_stream))
    };
    for _ in 0..2 {
        let streams = request_streams();
        wait_until(|| nodes.far_end.get_load().stream_count == BATCH_SIZE).await;
        drop(streams);
        wait_until(|| nodes.far_end.get_load().stream_count == 0).await;
    }
    let mut events = JoinSet::new();
    for (mut stream, application) in request_streams() {
        events.spawn(async move { (stream.receive_event().await, application) });
    }
    let (event, _) = events.join_next().await.unwrap().unwrap();
    assert_eq!(
        (circuit.get_teardown(), far_circuit.get_teardown()),
        (None, None),
        "{event:?}"
    );
    assert_eq!(event, StreamEvent::OpenFailed(ResetReason::Busy));
}

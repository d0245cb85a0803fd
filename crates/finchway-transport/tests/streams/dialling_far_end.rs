//! A circuit whose far end has dialled out, as a node behind NAT must.

use finchway_protocol::{
    extension::ExtensionSet,
    frame::CircuitPurpose,
    handshake::{OnionKey, answer_handshake},
    identity::Identity,
    message::{ControlMessage, Target},
};
use finchway_transport::{
    CircuitEvent, DataPath, DataPathSettings, Pacing, StreamEvent, tcp_socket::connect_destination,
};
use tokio::net::TcpListener;

use crate::{
    exchange_payload, generate_payload,
    network::{Relay, connect_sockets},
};

/// Both nodes build a circuit to one relay, which joins the two. A further layer runs from end to end.
#[tokio::test]
async fn a_stream_opens_and_moves_at_a_far_end_that_dialled_its_circuits() {
    let settings = DataPathSettings {
        worker_threads: 2,
        ..Default::default()
    };
    let relay = Relay::start(&settings).await;
    let [client, far_end] = [(); 2].map(|()| DataPath::start(&settings).unwrap());
    let (identity, onion_key) = (Identity([7; 32]), OnionKey::generate());
    let (server, public_key) = (
        TcpListener::bind("127.0.0.1:0").await.unwrap(),
        onion_key.get_public_key(),
    );
    let address = server.local_addr().unwrap();
    let join_circuits = async || {
        let (far_circuit, far_circuit_at_relay) = relay.accept_circuit_from(&far_end).await;
        let (mut circuit, circuit_at_relay) = relay.accept_circuit_from(&client).await;
        let answer_request = async {
            let Ok(CircuitEvent::Message(ControlMessage::Extend { handshake, .. })) =
                circuit_at_relay.receive_event().await
            else {
                panic!("expected the client's Extend");
            };
            let (keys, reply) =
                answer_handshake(&identity, [&onion_key], 1, ExtensionSet::all(), &handshake)
                    .unwrap();
            far_circuit.become_far_end(keys);
            circuit_at_relay.forward_to(far_circuit_at_relay, reply);
        };
        let extend = circuit.extend_to(address, identity, &public_key, CircuitPurpose::Normal);
        tokio::join!(extend, answer_request).0.unwrap();
        (circuit, far_circuit)
    };
    let ((circuit, far_circuit), (standby, _far_standby)) =
        (join_circuits().await, join_circuits().await);
    circuit.set_standby(&standby);

    let (socket, application) = connect_sockets().await;
    let mut stream = client
        .create_stream(socket, Target::new("server", 1), Vec::new(), Vec::new())
        .unwrap();
    stream.attach_to(&circuit);
    let Ok(CircuitEvent::StreamRequested(request)) = far_circuit.receive_event().await else {
        panic!("expected a stream request at the node that dialled");
    };
    let socket = connect_destination(address, None, Default::default())
        .await
        .unwrap();
    request
        .accept(socket, Pacing::Unpaced, Box::new(()))
        .unwrap();
    assert_eq!(stream.receive_event().await, StreamEvent::Opened);
    let destination = server.accept().await.unwrap().0;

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

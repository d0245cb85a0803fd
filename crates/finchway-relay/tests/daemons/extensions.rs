//! Relays work beside nodes of earlier and later releases, which support other extensions and codes.

use std::time::Duration;

use finchway_protocol::{
    cell::CellSize,
    extension::{Extension, ExtensionScope, ExtensionSet},
    frame::{CircuitId, CircuitPurpose, CreateRequest, Frame},
    handshake::{HandshakeRequest, Initiator, MAX_HANDSHAKE_SIZE, OnionPublicKey},
    identity::IdentityKey,
    message::{ControlMessage, Message},
    onion::CircuitToken,
    reason::{ExtendFailure, RefusalReason, TeardownReason},
};
use finchway_transport::{
    Circuit, CircuitEvent,
    frame_stream::FrameStream,
    tls::{Acceptor, Connector, Service},
};
use tokio::net::TcpListener;

use crate::support::{
    CIRCUIT_ID, LOOPBACK, Network, check_move_to_standby, create_settings_without_extensions,
    extend_circuit, get_failure, open_raw_link, run_with_timeout,
};

/// No release has assigned these.
const UNKNOWN_EXTENSION: u16 = 999;
const UNKNOWN_PURPOSE: CircuitPurpose = CircuitPurpose::Unknown(200);
const UNKNOWN_REASON: RefusalReason = RefusalReason::Unknown(201);

async fn start_network_without_extensions_at(node: &str) -> Network {
    Network::start_with(|role| match role == node {
        true => create_settings_without_extensions(),
        false => Default::default(),
    })
    .await
}

/// Sends `Extend` with any handshake, and returns the answer.
async fn exchange_extend(circuit: &Circuit, request: ControlMessage) -> ControlMessage {
    circuit.send_message(request);
    match run_with_timeout(circuit.receive_event()).await.unwrap() {
        CircuitEvent::Message(answer) => answer,
        CircuitEvent::StreamRequested(_) => panic!("a client gets no stream request"),
    }
}

#[tokio::test]
async fn a_node_without_extensions_works_at_every_position() {
    for node in ["client", "guard", "middle", "exit"] {
        let network = start_network_without_extensions_at(node).await;
        let (primary, standby) = tokio::join!(network.build_circuit(3), network.build_circuit(3));
        check_move_to_standby(&network, primary, standby).await;
    }
}

#[tokio::test]
async fn a_message_of_a_declined_extension_closes_only_its_circuit() {
    let network = start_network_without_extensions_at("exit").await;
    let (_circuit, mut bystander) = network.open_echo_stream().await;
    let (_, middle_onion) = open_raw_link(&network, 1).await;
    assert!(
        middle_onion
            .get_extensions()
            .contains(Extension::MoveRequest)
    );
    let (mut link, mut onion) = open_raw_link(&network, 2).await;
    assert_eq!(onion.get_extensions(), ExtensionSet::default());
    let message = Message::Protect(CircuitToken([1; 16]));
    link.queue_messages(CIRCUIT_ID, &mut onion, CellSize::Small, &[message]);
    let teardown = link.find_frame(|frame| matches!(frame, Frame::Destroy { .. }).then_some(()));
    run_with_timeout(teardown).await.unwrap();
    bystander.check_echo(5000).await;
}

#[tokio::test]
async fn a_former_primary_stays_open_beside_a_relay_without_extensions() {
    let check_role = async |role: &str| {
        let network = start_network_without_extensions_at(role).await;
        let (first, mut stream) = network.open_echo_stream().await;
        let second = network.build_circuit(3).await;
        second.set_standby(&first);
        stream.attach_to(&second).await.unwrap();
        // The client and the guard send `Deactivate` within three maintenance periods.
        let timeout = tokio::time::timeout(Duration::from_secs(4), first.wait_closed());
        assert!(timeout.await.is_err(), "without extensions at the {role}");
        stream.attach_to(&first).await.unwrap();
        stream.check_echo(100_000).await;
    };
    tokio::join!(check_role("guard"), check_role("middle"));
}

#[tokio::test]
async fn a_link_outlasts_an_unknown_extension_purpose_and_handshake_type() {
    let network = Network::start().await;
    let guard = network.relays[0].get_record();
    let connector = Connector::new(None);
    let connect = connector.connect(guard.addresses[0], guard.identity, Service::Link);
    let mut link = FrameStream::new(connect.await.unwrap());
    let own_list = ExtensionSet::all().to_list(ExtensionScope::Link);
    let mut extensions = own_list.clone();
    extensions.0.insert(UNKNOWN_EXTENSION, vec![1; 300]);
    link.queue_frame(&Frame::Hello { extensions });
    let expected = Frame::Hello {
        extensions: own_list,
    };
    let first_frame = link.find_frame(|frame| Some(frame == expected));
    assert!(run_with_timeout(first_frame).await.unwrap());

    let (_, handshake) = Initiator::start(&guard.identity, &guard.onion_key, 0).unwrap();
    let unknown_handshake = HandshakeRequest::try_from(vec![99; MAX_HANDSHAKE_SIZE]).unwrap();
    for (id, purpose, handshake, expected) in [
        (
            1,
            UNKNOWN_PURPOSE,
            handshake.clone(),
            Err(RefusalReason::Unsupported),
        ),
        (
            3,
            CircuitPurpose::Normal,
            unknown_handshake,
            Err(RefusalReason::Handshake),
        ),
        (5, CircuitPurpose::Normal, handshake, Ok(())),
    ] {
        let request = CreateRequest {
            position: 0,
            purpose,
            handshake,
        };
        link.queue_frame(&Frame::Create {
            circuit_id: CircuitId(id),
            request,
        });
        let answer = link.find_frame(|frame| match frame {
            Frame::Created { .. } => Some(Ok(())),
            Frame::Refused { reason, .. } => Some(Err(reason)),
            _ => None,
        });
        assert_eq!(run_with_timeout(answer).await.unwrap(), expected);
    }
}

#[tokio::test]
async fn relays_pass_on_an_unknown_purpose_and_a_large_unknown_extension() {
    let network = Network::start().await;
    let (_circuit, mut bystander) = network.open_echo_stream().await;
    for position in 1..3 {
        let circuit = network.build_circuit(position).await;
        let relay = network.relays[position].get_record();
        let mut offer = ExtensionSet::all().to_list(ExtensionScope::Circuit);
        offer.0.insert(UNKNOWN_EXTENSION, vec![1; 1300]);
        let (initiator, handshake) =
            Initiator::start_with_offer(&relay.identity, &relay.onion_key, position as u8, offer)
                .unwrap();
        let create_request = |purpose| ControlMessage::Extend {
            address: relay.addresses[0].into(),
            identity: relay.identity,
            purpose,
            handshake: handshake.clone(),
        };
        assert_eq!(
            exchange_extend(&circuit, create_request(UNKNOWN_PURPOSE)).await,
            ControlMessage::ExtendFailed(ExtendFailure::Refused(RefusalReason::Unsupported))
        );
        let answer = exchange_extend(&circuit, create_request(CircuitPurpose::Normal)).await;
        let ControlMessage::Extended(reply) = answer else {
            panic!("{answer:?} at position {position}");
        };
        assert!(
            initiator
                .finish(&reply)
                .unwrap()
                .extensions
                .contains(Extension::MoveRequest)
        );
    }
    bystander.check_echo(5000).await;
}

/// The test is an endpoint of a later release. The exit requests both circuits on one link.
#[tokio::test]
async fn an_exit_passes_on_an_unknown_reason_and_a_reply_of_the_largest_size() {
    let (network, key) = (Network::start().await, IdentityKey::generate());
    let listener = TcpListener::bind(LOOPBACK).await.unwrap();
    let mut record = (*network.relays[2].get_record()).clone();
    record.identity = key.get_identity();
    record.addresses = vec![listener.local_addr().unwrap()];
    record.onion_key = OnionPublicKey::from_identity(&record.identity).unwrap();
    let handshake = HandshakeRequest::try_from(vec![99; MAX_HANDSHAKE_SIZE]).unwrap();
    let serve_link = async {
        let socket = listener.accept().await.unwrap().0;
        let mut link = FrameStream::new(Acceptor::new(&key).accept(socket).await.unwrap().stream);
        for is_first in [true, false] {
            let find_request = link.find_frame(|frame| match frame {
                Frame::Create {
                    circuit_id,
                    request,
                } => Some((circuit_id, request.handshake)),
                _ => None,
            });
            let (circuit_id, reply) = find_request.await.unwrap();
            link.queue_frame(&match is_first {
                true => Frame::Refused {
                    circuit_id,
                    reason: UNKNOWN_REASON,
                },
                false => Frame::Created { circuit_id, reply },
            });
        }
        link.flush_frames().await.unwrap();
        link
    };
    let request_circuits = async {
        let mut circuit = network.build_circuit(3).await;
        let failure = get_failure(extend_circuit(&mut circuit, &record).await);
        assert_eq!(failure, ExtendFailure::Refused(UNKNOWN_REASON));
        let request = ControlMessage::Extend {
            address: record.addresses[0].into(),
            identity: record.identity,
            purpose: UNKNOWN_PURPOSE,
            handshake: handshake.clone(),
        };
        let answer = exchange_extend(&circuit, request).await;
        assert_eq!(answer, ControlMessage::Extended(handshake.clone()));
        // The client's input filter has accepted the large cell.
        circuit.close();
        assert_ne!(
            circuit.wait_closed().await.reason,
            TeardownReason::ProtocolViolation
        );
    };
    tokio::join!(run_with_timeout(serve_link), request_circuits);
}

#[tokio::test]
async fn only_a_willing_middle_with_the_extension_serves_hidden_services() {
    let refusal = Some(ExtendFailure::Refused(RefusalReason::Role));
    for (node, is_middle, gateway, expected) in [
        ("client", true, true, [None, None]),
        ("client", true, false, [None, refusal]),
        ("client", false, true, [refusal; 2]),
        ("exit", true, true, [refusal; 2]),
    ] {
        let mut network = start_network_without_extensions_at(node).await;
        network.relays[2].reload_with(|settings| {
            settings.roles.middle = is_middle;
            settings.details = settings.details.clone().with_gateway(gateway);
        });
        let record = network.relays[2].get_record();
        for (purpose, expected) in [CircuitPurpose::Service, CircuitPurpose::Listener]
            .into_iter()
            .zip(expected)
        {
            let mut circuit = network.build_circuit(2).await;
            let extension = circuit.extend_to(
                record.addresses[0],
                record.identity,
                &record.onion_key,
                purpose,
            );
            let result = run_with_timeout(extension).await;
            assert_eq!(
                result.is_err().then(|| get_failure(result)),
                expected,
                "{node} {purpose:?}"
            );
        }
    }
}

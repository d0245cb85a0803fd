//! A link carries only the frames that both ends support, and no circuit request can close it.

use std::{iter, time::Duration};

use finchway_protocol::{
    ProtocolError,
    extension::{Extension, ExtensionList, ExtensionSet},
    frame::{CircuitId, Frame},
    handshake::{HandshakeRequest, MAX_HANDSHAKE_SIZE},
    message::ControlMessage,
    reason::{ExtendFailure, RefusalReason, TeardownReason},
};

use super::{
    case::Case,
    choices::Choices,
    network::{CLIENT, ENDPOINT, EXIT, NODE_COUNT},
    peer::PeerLink,
    stream_tests::SECOND,
    tests::run_for,
};
use crate::{
    CircuitCommand, CircuitUpdate, Command, Effect,
    command::{CommandBatch, WorkerCommand},
};

pub(super) fn create_case_without_extensions_at(node: usize) -> Case {
    let mut case = Case::new(&mut Choices(&[]));
    case.network.nodes[node].settings.extensions = ExtensionSet::default();
    case.network.restart_node(node);
    case
}

fn get_violations(case: &Case, node: usize) -> &[ProtocolError] {
    case.network.nodes[node].workers[0].engine.get_violations()
}

#[test]
fn no_neighbour_sends_surplus_to_a_node_without_that_extension() {
    for node in 0..NODE_COUNT {
        let mut case = create_case_without_extensions_at(node);
        run_for(&mut case, 60 * SECOND);
        case.client.build_circuit(&mut case.network, ENDPOINT);
        run_for(&mut case, SECOND);
        for sender in &mut case.network.nodes {
            let keys = sender.workers[0].engine.list_channels();
            assert!(!keys.is_empty(), "the circuit passes every node");
            let commands = keys
                .into_iter()
                .map(|key| WorkerCommand::Expedite(key, 1 << 20));
            sender.post_command(0, Command::Batch(CommandBatch(commands.collect())));
        }
        case.client
            .open_stream(&mut case.network, ENDPOINT, (300_000, 300_000));
        case.finish_streams();
        case.check_outcomes();
        assert_eq!(get_violations(&case, node), [], "node {node}");
    }
}

#[test]
fn an_unnegotiated_frame_or_a_second_hello_closes_the_link() {
    let surplus = Frame::Surplus {
        circuit_id: CircuitId(1),
        byte_count: 1,
    };
    let hello = Frame::Hello {
        extensions: ExtensionList::default(),
    };
    let unnegotiated = ProtocolError::UnnegotiatedExtension(Extension::Surplus);
    for (node_without_extensions, frame, expected) in [
        (CLIENT, &surplus, None),
        (EXIT, &surplus, Some(unnegotiated)),
        (
            CLIENT,
            &hello,
            Some(ProtocolError::Unexpected("a second Hello")),
        ),
    ] {
        let mut case = create_case_without_extensions_at(node_without_extensions);
        let mut link = PeerLink::connect_to(&mut case.network, EXIT);
        link.queue_frame(frame);
        case.peer_links.push(link);
        run_for(&mut case, Duration::from_millis(100));
        assert_eq!(get_violations(&case, EXIT), expected.as_slice());
        assert_eq!(case.network.links.is_empty(), expected.is_some());
    }
}

/// Clients can make a relay request and close circuits faster than its link to the next hop drains.
#[test]
fn unsent_requests_with_large_handshakes_refuse_circuits_and_keep_the_link() {
    const RELAY: usize = 1;

    let handshake = HandshakeRequest::try_from(vec![1; MAX_HANDSHAKE_SIZE]).unwrap();
    for closes_circuits in [false, true] {
        let mut case = Case::new(&mut Choices(&[]));
        let (now, network) = (case.network.now, &mut case.network);
        for _ in 0..200 {
            let circuit = network
                .request_circuit(RELAY, EXIT, 2, handshake.clone())
                .unwrap();
            if closes_circuits {
                let close = CircuitCommand::Close(TeardownReason::Finished);
                let engine = &mut network.nodes[RELAY].workers[0].engine;
                engine.handle_command(Command::Circuit(circuit.key, close), now);
            }
        }
        // The relay reads the link, and so checks its limits, before its first write.
        let engine = &mut network.nodes[RELAY].workers[0].engine;
        engine.read_links(now);
        assert_eq!(engine.get_violations(), []);
        let refusal = ExtendFailure::Refused(RefusalReason::HandshakeBacklog);
        let refusal_count = iter::from_fn(|| engine.poll_event())
            .filter(|effect| matches!(effect, Effect::Circuit(_, CircuitUpdate::Message(ControlMessage::ExtendFailed(failure))) if *failure == refusal))
            .count();
        // 16 KiB and the allowance of one circuit hold 13 requests.
        assert_eq!(refusal_count, if closes_circuits { 200 - 13 } else { 0 });
    }
}

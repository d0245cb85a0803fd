//! A link through a proxy or bridge carries only as much bulk as its peer confirms.

use finchway_protocol::{ProtocolError, extension::ExtensionSet, frame::Frame};

use super::{
    case::Case,
    choices::Choices,
    network::{CLIENT, ENDPOINT, EXIT, PEER},
    peer::PeerLink,
    stream_tests::SECOND,
    tests::run_for,
};
use crate::{Command, LinkCommand};

const GUARD: usize = 1;

fn mark_indirect(case: &mut Case, node: usize, neighbor: usize) {
    let (worker, link) = case.network.links[&(node, neighbor)];
    (case.network.nodes[node].workers[worker].engine).mark_link_indirect(link);
}

/// The peer confirms nothing.
fn connect_peer(frames: &[Frame<'_>]) -> Case {
    let mut case = Case::new(&mut Choices(&[]));
    let mut link = PeerLink::connect_to(&mut case.network, EXIT);
    frames.iter().for_each(|frame| link.queue_frame(frame));
    case.peer_links.push(link);
    run_for(&mut case, SECOND / 10);
    case
}

#[test]
fn bulk_waits_for_confirmations_once_either_end_knows_of_a_proxy() {
    let is_limited =
        [(false, false), (true, false), (false, true)].map(|(is_marked, has_request)| {
            let mut case = connect_peer(has_request.then_some(Frame::DeliveryRequest).as_slice());
            if is_marked {
                mark_indirect(&mut case, EXIT, PEER);
            }
            let (worker, link) = case.network.links[&(EXIT, PEER)];
            let command = Command::Link(link, LinkCommand::SendPadding(SECOND));
            case.network.nodes[EXIT].post_command(worker, command);
            run_for(&mut case, SECOND);
            case.network.nodes[EXIT].shared.sum_statistics().sent_bytes < 16 * 1024
        });
    assert_eq!(is_limited, [false, true, true]);
}

#[test]
fn streams_cross_an_indirect_link_to_a_guard_with_or_without_the_extension() {
    for extensions in [ExtensionSet::all(), ExtensionSet::default()] {
        let mut case = Case::new(&mut Choices(&[]));
        case.network.nodes[GUARD].settings.extensions = extensions;
        case.network.restart_node(GUARD);
        case.client.build_circuit(&mut case.network, ENDPOINT);
        run_for(&mut case, SECOND);
        mark_indirect(&mut case, CLIENT, GUARD);
        (case.client).open_stream(&mut case.network, ENDPOINT, (300_000, 300_000));
        case.finish_streams();
        case.check_outcomes();
        for node in [CLIENT, GUARD] {
            assert_eq!(
                case.network.nodes[node].workers[0].engine.get_violations(),
                []
            );
        }
    }
}

#[test]
fn confirmation_without_a_request_closes_the_link() {
    let case = connect_peer(&[Frame::Delivered { elapsed_micros: 0 }]);
    assert_eq!(
        case.network.nodes[EXIT].workers[0].engine.get_violations(),
        [ProtocolError::Unexpected("Delivered without a request")]
    );
    assert!(case.network.links.is_empty());
}

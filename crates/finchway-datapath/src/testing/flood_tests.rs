//! Small frames in great numbers, each of which could cost far more than its bytes.

use std::{iter, time::Duration};

use finchway_protocol::{
    cell::CellSize,
    frame::{CircuitPurpose, Demand, Frame},
    message::{ControlMessage, Message},
    reason::ExtendFailure,
};

use super::{case::Case, choices::Choices, network::EXIT, peer::PeerLink, tests::run_for};
use crate::{CircuitUpdate, Effect};

fn connect_peer() -> Case {
    let mut case = Case::new(&mut Choices(&[]));
    case.peer_links
        .push(PeerLink::connect_to(&mut case.network, EXIT));
    run_for(&mut case, Duration::from_millis(100));
    case
}

/// Returns the effects of one `read_links` call on all of the peer's queued frames.
fn read_queued_frames(case: &mut Case) -> Vec<Effect> {
    case.peer_links[0].exchange_frames();
    let network = &mut case.network;
    network.wires[0].deliver_bytes(0, usize::MAX);
    let worker = &mut network.nodes[EXIT].workers[0];
    worker.handle_input(&network.wires, network.now);
    iter::from_fn(|| worker.engine.poll_event()).collect()
}

#[test]
fn ack_requests_of_one_read_cost_one_system_call() {
    let mut case = connect_peer();
    (0..100_000).for_each(|_| case.peer_links[0].queue_frame(&Frame::AckRequest));
    read_queued_frames(&mut case);
    assert_eq!(case.network.wires[0].get_quick_ack_count(1), 1);
}

#[test]
fn circuit_requests_allocate_a_bounded_number_of_channels_before_admission() {
    let mut case = connect_peer();
    for _ in 0..30_000 {
        case.peer_links[0].queue_create(0, CircuitPurpose::Normal);
    }
    let mut effects = read_queued_frames(&mut case);
    effects.retain(|effect| matches!(effect, Effect::CircuitRequested { .. }));
    assert!((1000..=1100).contains(&effects.len()), "{}", effects.len());
}

#[test]
fn cell_with_several_control_messages_closes_its_circuit() {
    let mut case = connect_peer();
    let circuit_id = case.peer_links[0].queue_create(0, CircuitPurpose::Normal);
    run_for(&mut case, Duration::from_millis(100));
    let message = Message::Control(ControlMessage::ExtendFailed(ExtendFailure::Unreachable));
    let messages = vec![message; 600];
    case.peer_links[0].queue_cell(circuit_id, CellSize::Large, Demand::Low, &messages);
    assert!(matches!(
        read_queued_frames(&mut case)[..],
        [_, Effect::Circuit(_, CircuitUpdate::Closed(_))]
    ));
}

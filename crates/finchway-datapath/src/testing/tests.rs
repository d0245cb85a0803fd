use std::time::Duration;

use finchway_protocol::{
    cell::CellSize,
    frame::{CircuitPurpose, Demand},
    message::{Message, ResumePoint, StreamId, StreamMessage},
};

use super::{
    case::{Case, run_seeded_case},
    choices::Choices,
    network::EXIT,
    peer::{PeerLink, create_open},
};

pub(super) fn run_for(case: &mut Case, duration: Duration) {
    let deadline = case.network.now + duration;
    case.run_until(|case| case.network.now >= deadline);
}

#[test]
fn seeded_cases_keep_the_invariants() {
    (0..400).for_each(run_seeded_case);
}

#[test]
fn cells_after_an_invalid_open_close_only_their_circuit() {
    let mut case = Case::new(&mut Choices(&[]));
    let mut link = PeerLink::connect_to(&mut case.network, EXIT);
    let circuit_id = link.queue_create(0, CircuitPurpose::Normal);
    case.peer_links.push(link);
    run_for(&mut case, Duration::from_millis(100));
    assert!(!case.network.nodes[EXIT].workers[0].is_empty());

    let open = create_open(ResumePoint {
        received_offset: 1,
        credit_limit: 0,
    });
    for messages in [
        &[Message::Stream(StreamId(0), StreamMessage::Open(open))][..],
        &[],
    ] {
        case.peer_links[0].queue_cell(circuit_id, CellSize::Small, Demand::Low, messages);
    }
    run_for(&mut case, Duration::from_millis(100));
    assert!(
        case.network.nodes[EXIT].workers[0]
            .engine
            .list_credit()
            .next()
            .is_none()
    );

    case.client
        .open_stream(&mut case.network, EXIT, (1000, 1000));
    case.finish_streams();
    case.check_outcomes();
    case.check_release();
}

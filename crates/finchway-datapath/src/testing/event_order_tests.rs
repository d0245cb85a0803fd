//! Every order in which two applications can write, half-close and reset, with a fault at every index.

use std::{thread, time::Duration};

use super::{
    application::{Application, Outcome},
    case::Case,
    choices::Choices,
    memory_socket::Wire,
    network::{ENDPOINT, EXIT},
    stream_tests::{get_application, get_server},
};

const MESSAGE_SIZE: usize = 3000;

/// After each event the network runs for one of these numbers of rounds. A round moves a cell by
/// one hop, so the next event finds the previous one in the socket, in flight or answered.
const ROUND_COUNTS: [usize; 4] = [0, 1, 3, 12];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Write,
    Finish,
    Reset,
}

const SCRIPTS: [&[Step]; 3] = [
    &[Step::Write, Step::Finish],
    &[Step::Write, Step::Reset],
    &[Step::Write, Step::Finish, Step::Reset],
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Event {
    /// A step of the application (0) or the server (1).
    Step(usize, Step),
    /// The client moves the stream, and the old circuit still delivers its cells.
    Move,
    /// All links are reset, and the cells on them are lost.
    LinkFailure,
}

/// Returns every sequence that keeps the order within each script.
fn list_interleavings(scripts: [&[Step]; 2]) -> Vec<Vec<Event>> {
    let mut orders = Vec::new();
    for end_index in 0..2 {
        if let Some((&step, remaining_steps)) = scripts[end_index].split_first() {
            let mut remainder = scripts;
            remainder[end_index] = remaining_steps;
            for mut order in list_interleavings(remainder) {
                order.insert(0, Event::Step(end_index, step));
                orders.push(order);
            }
        }
    }
    if orders.is_empty() {
        orders.push(Vec::new());
    }
    orders
}

fn list_orders(fault: Option<Event>) -> Vec<Vec<Event>> {
    let script_pairs = SCRIPTS
        .into_iter()
        .flat_map(|first| SCRIPTS.map(|second| [first, second]));
    let orders = script_pairs.flat_map(list_interleavings);
    let Some(fault) = fault else {
        return orders.collect();
    };
    let insert_fault = |order: Vec<Event>| {
        (1..=order.len()).map(move |index| [&order[..index], &[fault], &order[index..]].concat())
    };
    orders.flat_map(insert_fault).collect()
}

fn get_end(case: &mut Case, end_index: usize) -> &mut Application {
    [get_application, get_server][end_index](case)
}

/// Returns a case with two circuits, and a stream that has carried one byte in each direction.
fn open_stream(far_end: usize) -> Case {
    let mut case = Case::new(&mut Choices(&[]));
    for _ in 0..2 {
        case.client.build_circuit(&mut case.network, far_end);
    }
    case.run_until(|case| case.client.has_built_all_circuits());
    (case.client).open_stream(&mut case.network, far_end, (MESSAGE_SIZE, MESSAGE_SIZE));
    case.network.server_write_limit = 1;
    get_application(&mut case).write_limit = 1;
    case.run_until(|case| get_application(case).read_bytes == 1);
    case
}

fn check_order(far_end: usize, order: &[Event], round_count: usize) {
    let mut case = open_stream(far_end);
    // For an end that has reset its socket, the bytes that the stream had acknowledged until then.
    let mut accepted_bytes = [None; 2];
    for &event in order {
        match event {
            Event::Step(end_index, step) => {
                let end = get_end(&mut case, end_index);
                match step {
                    Step::Write => end.write_limit = MESSAGE_SIZE,
                    Step::Finish => end.write_limit = usize::MAX,
                    Step::Reset if end.outcome.is_some() => {}
                    Step::Reset => {
                        accepted_bytes[end_index] = Some(end.count_acknowledged_bytes());
                        end.reset_connection();
                    }
                }
                end.exchange_bytes(usize::MAX);
            }
            Event::Move => case.client.streams[0].needs_circuit = true,
            Event::LinkFailure => case
                .network
                .link_wires
                .iter()
                .for_each(Wire::reset_both_ends),
        }
        for _ in 0..round_count {
            case.run_round(usize::MAX, Duration::from_millis(1));
        }
    }
    case.finish_streams();
    for (end_index, peer_index) in [(0, 1), (1, 0)] {
        let has_peer_finished = order.contains(&Event::Step(peer_index, Step::Finish));
        let end = get_end(&mut case, end_index);
        assert!(has_peer_finished || !end.has_read_end, "false end of file");
        match (accepted_bytes[end_index], accepted_bytes[peer_index]) {
            (None, None) => assert_eq!(end.outcome, Some(Outcome::Completed)),
            (None, Some(byte_count)) => assert!(
                end.read_bytes >= byte_count.min(MESSAGE_SIZE),
                "end {end_index} has read {} of {byte_count} accepted bytes",
                end.read_bytes
            ),
            (Some(_), _) => {}
        }
    }
    assert_eq!(case.network.servers.len(), 1, "the stream connected twice");
    case.check_release();
}

fn check_orders(fault: Option<Event>) {
    struct CasePrinter<'a>(usize, &'a [Event], usize);
    impl Drop for CasePrinter<'_> {
        fn drop(&mut self) {
            if thread::panicking() {
                let Self(far_end, order, round_count) = self;
                eprintln!("far_end {far_end}, round_count {round_count}, order {order:?}");
            }
        }
    }
    for order in list_orders(fault) {
        for far_end in [EXIT, ENDPOINT] {
            for round_count in ROUND_COUNTS {
                let _printer = CasePrinter(far_end, &order, round_count);
                check_order(far_end, &order, round_count);
            }
        }
    }
}

#[test]
fn every_order_of_endings_delivers_the_accepted_data() {
    check_orders(None);
}

#[test]
fn every_order_of_endings_survives_a_move_at_any_index() {
    check_orders(Some(Event::Move));
}

#[test]
fn every_order_of_endings_survives_a_link_failure_at_any_index() {
    check_orders(Some(Event::LinkFailure));
}

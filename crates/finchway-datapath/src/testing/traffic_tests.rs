//! Small messages, and resets behind a download.

use std::time::Duration;

use finchway_scheduler::priority::LOW_RATE_CELL_BYTES_PER_SECOND;

use super::{
    application::{Application, Outcome},
    case::Case,
    choices::Choices,
    network::{CLIENT, EXIT},
};

const ROUND_DURATION: Duration = Duration::from_millis(1);

fn get_application(case: &mut Case) -> &mut Application {
    case.client.streams[0].application.as_mut().unwrap()
}

fn run_rounds(case: &mut Case, round_count: usize) {
    for _ in 0..round_count {
        case.run_round(usize::MAX, ROUND_DURATION);
    }
}

#[test]
fn frequent_small_messages_share_cells() {
    let mut case = Case::new(&mut Choices(&[]));
    case.client
        .open_stream(&mut case.network, EXIT, (1 << 20, 1));
    for index in 0..5000 {
        get_application(&mut case).write_limit = 20 * index;
        run_rounds(&mut case, 1);
    }
    let cell_bytes = case.network.nodes[CLIENT]
        .shared
        .sum_statistics()
        .relayed_bytes;
    assert!(
        cell_bytes < 5 * LOW_RATE_CELL_BYTES_PER_SECOND,
        "{cell_bytes}"
    );
    assert!(case.network.servers[0].1.read_bytes > 20 * 4950);
}

#[test]
fn a_reset_does_not_wait_for_the_unsent_part_of_a_slow_download() {
    let mut case = Case::new(&mut Choices(&[]));
    let uplink = case.network.nodes[EXIT].shared.get_uplink();
    uplink.set_bandwidth_rate(Some(10_000), case.network.now);
    case.client
        .open_stream(&mut case.network, EXIT, (1, 1 << 20));
    run_rounds(&mut case, 8000);
    case.network.servers[0].1.reset_connection();
    run_rounds(&mut case, 1000);
    assert_eq!(get_application(&mut case).outcome, Some(Outcome::Reset));
}

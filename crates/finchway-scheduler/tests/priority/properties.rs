//! Seeded property tests.
//!
//! `PROPTEST_RNG_SEED` and `PROPTEST_CASES` select other or more cases than the fixed default.

use std::time::Duration;

use finchway_scheduler::{SchedulerKind, Urgency};
use proptest::{
    collection::vec,
    prelude::*,
    sample::select,
    test_runner::{Config, RngSeed},
};

use crate::simulation::{CELL_SIZE, ENDLESS_CELL_COUNT, Uplink};

/// Below the uplink rate for which a relay admits one circuit.
const RATE_PER_CIRCUIT: u64 = 2560;

#[derive(Clone, Debug)]
enum Operation {
    Enqueue { index: usize, cell_count: usize },
    Remove { index: usize },
    Block(usize, Urgency),
    Unblock(usize),
    Write,
    Advance(Duration),
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    let urgency = select(&[Urgency::Interactive, Urgency::Floor, Urgency::Bulk][..]);
    prop_oneof![
        4 => (0..12usize, prop_oneof![1..4usize, 1..100usize])
            .prop_map(|(index, cell_count)| Operation::Enqueue { index, cell_count }),
        1 => (0..12usize).prop_map(|index| Operation::Remove { index }),
        1 => (0..5usize, urgency).prop_map(|(socket, urgency)| Operation::Block(socket, urgency)),
        1 => (0..5usize).prop_map(Operation::Unblock),
        8 => Just(Operation::Write),
        1 => (0..1000u64).prop_map(|count| Operation::Advance(Duration::from_millis(count))),
    ]
}

/// 5 to 50 Mbit/s.
fn generate_rate() -> impl Strategy<Value = u64> {
    625_000..6_250_000u64
}

proptest! {
    #![proptest_config(Config {
        cases: 64,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Config::default()
    })]

    #[test]
    fn every_queued_cell_is_served_exactly_once(
        kind in select(&[SchedulerKind::Paced, SchedulerKind::Kist, SchedulerKind::Fifo][..]),
        operations in vec(generate_operation(), 1..2000),
    ) {
        let mut uplink = Uplink::new(kind, 1_000_000, 5);
        let mut blocked_urgencies = [None; 5];
        for operation in operations {
            match operation {
                Operation::Enqueue { index, cell_count } => uplink.enqueue_cells(index, cell_count),
                Operation::Remove { index } => uplink.remove_flow(index),
                Operation::Block(socket, urgency) => {
                    uplink.scheduler.block_socket(socket, urgency);
                    blocked_urgencies[socket] = Some(urgency);
                }
                Operation::Unblock(socket) => {
                    uplink.scheduler.unblock_socket(socket);
                    blocked_urgencies[socket] = None;
                }
                Operation::Write => _ = uplink.write_once(),
                Operation::Advance(duration) => uplink.now += duration,
            }
            match uplink.scheduler.select_socket() {
                Some((socket, urgency)) => {
                    prop_assert!(blocked_urgencies[socket].is_none_or(|blocked| urgency < blocked));
                }
                None => {
                    let mut waiting = uplink.flows.values().filter(|flow| flow.queued_cell_count > 0);
                    prop_assert!(waiting.all(|flow| blocked_urgencies[flow.socket].is_some()));
                }
            }
        }
        (0..5).for_each(|socket| uplink.scheduler.unblock_socket(socket));
        while uplink.write_once() {}
        prop_assert!(uplink.flows.values().all(|flow| flow.queued_cell_count == 0));
        prop_assert_eq!(uplink.scheduler.get_next_timeout(), None, "a stale entry remains");
    }

    /// Typing flows take up to 60% of the uplink, and all other admitted circuits wake at once.
    #[test]
    fn no_admitted_flow_waits_for_a_second(
        rate in generate_rate(),
        socket_count in 1..300usize,
        typing_percent in 0..=60usize,
        cell_counts in vec(prop_oneof![1..=32usize, 33..400usize, Just(ENDLESS_CELL_COUNT)], 1..4),
    ) {
        let mut uplink = Uplink::new(SchedulerKind::Paced, rate, socket_count);
        let flow_count = (rate / RATE_PER_CIRCUIT) as usize;
        let typing_count = flow_count / 10 * typing_percent / 100;
        for (index, &cell_count) in (typing_count..flow_count).zip(cell_counts.iter().cycle()) {
            uplink.enqueue_cells(index, cell_count);
        }
        uplink.run_for(Duration::from_secs(6), 0..typing_count);
        let longest_wait = uplink.find_longest_wait(0..flow_count);
        prop_assert!(longest_wait < Duration::from_secs(1), "{longest_wait:?}");
    }

    #[test]
    fn typing_overtakes_bulk_and_bulk_shares_the_rest_equally(
        rate in generate_rate(),
        socket_count in 1..300usize,
        typing_count in 1..10usize,
        bulk_count in 2..200usize,
    ) {
        let mut uplink = Uplink::new(SchedulerKind::Paced, rate, socket_count);
        let bulk_indexes = typing_count..typing_count + bulk_count;
        bulk_indexes.clone().for_each(|index| uplink.enqueue_cells(index, ENDLESS_CELL_COUNT));
        uplink.run_for(Duration::from_secs(10), 0..typing_count);

        let bytes_ahead = uplink.find_longest_wait(0..typing_count).as_secs_f64() * rate as f64;
        prop_assert!(bytes_ahead <= (typing_count * CELL_SIZE) as f64, "{bytes_ahead} bytes");
        let counts = || uplink.flows.range(bulk_indexes.clone()).map(|(_, flow)| flow.sent_cell_count);
        let sum_of_squares: usize = counts().map(|count| count * count).sum();
        let jain_index = counts().sum::<usize>().pow(2) as f64 / (bulk_count * sum_of_squares) as f64;
        prop_assert!(jain_index >= 0.95, "Jain index {jain_index}");
    }
}

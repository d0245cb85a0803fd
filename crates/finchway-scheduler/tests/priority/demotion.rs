//! A guard demotes the circuits with which clients would fill the low-rate class.

use std::{ops::Range, time::Duration};

use finchway_scheduler::{
    SchedulerKind,
    priority::{FlowClass, FlowId, MAX_LOW_RATE_PERCENT},
};

use crate::simulation::{STEP, Uplink};

/// 20 Mbit/s, of which each typing flow takes about 1%.
const RATE: u64 = 2_500_000;
const SECOND: Duration = Duration::from_secs(1);

/// Divides the flows of `indexes` among `client_count` clients, and returns their control flows.
fn connect_clients(client_count: usize, indexes: Range<usize>) -> (Uplink, Vec<FlowId>) {
    let mut uplink = Uplink::new(SchedulerKind::Paced, RATE, 1);
    let control_flows = Vec::from_iter(
        (0..client_count).map(|socket| uplink.scheduler.add_flow(socket, FlowClass::Control, 0)),
    );
    for index in indexes {
        let socket = index % client_count;
        uplink.add_flow(index, socket);
        (uplink.scheduler).assign_link_client(
            uplink.flows[&index].id,
            control_flows[socket],
            uplink.now,
        );
    }
    (uplink, control_flows)
}

/// Returns the highest percentage of the uplink that low-rate flows take in half a second.
fn measure_peak_percent(uplink: &mut Uplink, typing_indexes: Range<usize>) -> u64 {
    let measure_percent = |_| {
        uplink.low_rate_bytes = 0;
        uplink.run_for(SECOND / 2, typing_indexes.clone());
        uplink.low_rate_bytes as u64 * 100 / (RATE / 2)
    };
    (0..60).map(measure_percent).max().unwrap()
}

#[test]
fn few_clients_cannot_fill_the_low_rate_class_and_lose_no_throughput() {
    for (client_count, flow_count) in [(1, 75), (1, 92), (2, 92), (5, 92)] {
        let (mut uplink, control_flows) = connect_clients(client_count, 0..flow_count);
        uplink.run_for(2 * SECOND, 0..flow_count);
        let percent = measure_peak_percent(&mut uplink, 0..flow_count);
        assert!(
            percent < MAX_LOW_RATE_PERCENT,
            "{percent}% for {client_count} clients"
        );
        assert!(
            uplink
                .flows
                .values()
                .all(|flow| flow.queued_cell_count < 10)
        );
        let exceeds_share = |&flow| uplink.scheduler.exceeds_low_rate_share(flow, uplink.now);
        assert!(control_flows.iter().all(exceeds_share));
    }
}

#[test]
fn clients_within_their_shares_are_not_demoted() {
    for (client_count, flow_count) in [(1, 48), (20, 92)] {
        let (mut uplink, control_flows) = connect_clients(client_count, 0..flow_count);
        uplink.run_for(20 * SECOND, 0..flow_count);
        let cell_count: usize = uplink.flows.values().map(|flow| flow.sent_cell_count).sum();
        assert_eq!(
            uplink.low_rate_bytes,
            cell_count * crate::simulation::CELL_SIZE
        );
        assert!(!(uplink.scheduler).exceeds_low_rate_share(control_flows[0], uplink.now));
    }
}

#[test]
fn hop_without_clients_demotes_excess_flows_only_to_keep_the_low_rate_class_open() {
    for (flow_count, percent_range) in [(72, 68..80), (92, 55..80)] {
        let mut uplink = Uplink::new(SchedulerKind::Paced, RATE, 1);
        (0..flow_count).for_each(|index| uplink.add_flow(index, 0));
        for round_index in 0..40 {
            for index in 20..flow_count {
                (uplink.scheduler).mark_excess_flow(uplink.flows[&index].id, uplink.now);
            }
            uplink.low_rate_bytes = 0;
            uplink.run_for(SECOND / 2, 0..flow_count);
            let percent = uplink.low_rate_bytes as u64 * 100 / (RATE / 2);
            assert!(
                round_index < 6 || percent_range.contains(&percent),
                "{percent}%"
            );
            let is_bulk = |index| {
                uplink
                    .scheduler
                    .is_bulk(uplink.flows[&index].id, uplink.now)
            };
            assert!(!(0..20).any(is_bulk));
        }
    }
}

#[test]
fn chat_of_a_client_beyond_its_share_is_not_demoted() {
    let (mut uplink, _) = connect_clients(1, 0..91);
    for _ in 0..100 {
        uplink.enqueue_cells(0, 1);
        uplink.run_for(10 * STEP, 1..91);
        assert!(!uplink.scheduler.is_bulk(uplink.flows[&0].id, uplink.now));
    }
}

#[test]
fn demotion_expires_and_is_renewed_only_in_its_second_half() {
    let (mut uplink, _) = connect_clients(1, 0..1);
    let (flow, start) = (uplink.flows[&0].id, uplink.now);
    let renewals =
        [0, 1, 3].map(|seconds| uplink.scheduler.demote_flow(flow, start + seconds * SECOND));
    assert_eq!(renewals, [true, false, true]);
    assert!(uplink.scheduler.get_weight(flow) < 1.5);
    let is_bulk = [6, 7].map(|seconds| uplink.scheduler.is_bulk(flow, start + seconds * SECOND));
    assert_eq!(is_bulk, [true, false]);
}

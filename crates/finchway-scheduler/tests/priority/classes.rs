//! Which class a flow is in.

use std::time::{Duration, Instant};

use finchway_protocol::frame::Demand;
use finchway_scheduler::{
    SchedulerKind, Urgency,
    priority::{Backlog, FlowClass, Scheduler, Source},
};

use crate::simulation::{CELL_SIZE, ENDLESS_CELL_COUNT, Uplink};

#[test]
fn a_new_circuit_ranks_between_interactive_and_bulk_for_three_cells() {
    let now = Instant::now();
    let mut scheduler = Scheduler::new(SchedulerKind::Paced, now);
    let id = scheduler.add_flow(0, FlowClass::Circuit, ());
    let urgencies = [(); 4].map(|()| {
        scheduler.record_arrival(id, CELL_SIZE, Source::Declared(Demand::Low), now);
        scheduler.mark_ready(id, now);
        let (_, urgency) = scheduler.select_socket().unwrap();
        scheduler.record_service(id, CELL_SIZE, Backlog::Empty, now);
        urgency
    });
    assert_eq!(urgencies[..3], [Urgency::Floor; 3]);
    assert_eq!(urgencies[3], Urgency::Interactive);
}

#[test]
fn the_floor_promotes_a_download_and_no_padding() {
    let mut now = Instant::now();
    let mut scheduler = Scheduler::new(SchedulerKind::Paced, now);
    let ids = [
        scheduler.add_flow(0, FlowClass::Padding, ()),
        scheduler.add_flow(1, FlowClass::Destination, ()),
    ];
    for id in ids {
        scheduler.record_arrival(id, 0, Source::Declared(Demand::MAX), now);
        scheduler.mark_ready(id, now);
    }
    now += Duration::from_secs(1);
    scheduler.promote_overdue_flows(625_000, now);
    assert_eq!(scheduler.select_socket(), Some((1, Urgency::Floor)));
    scheduler.record_service(ids[1], CELL_SIZE, Backlog::Empty, now);
    assert_eq!(scheduler.select_socket(), Some((0, Urgency::Bulk)));
}

#[test]
fn the_floor_waits_longer_among_thousands_of_flows_on_a_fast_line() {
    let now = Instant::now();
    let promotion_millis = [500, 2000].map(|flow_count| {
        let mut scheduler = Scheduler::new(SchedulerKind::Paced, now);
        scheduler.promote_overdue_flows(250_000_000, now);
        let ids = Vec::from_iter((0..flow_count).map(|socket| {
            let id = scheduler.add_flow(socket, FlowClass::Destination, ());
            scheduler.record_arrival(id, CELL_SIZE, Source::Declared(Demand::MAX), now);
            scheduler.mark_ready(id, now);
            id
        }));
        for id in ids {
            scheduler.record_service(id, CELL_SIZE, Backlog::Ready, now);
        }
        (scheduler.get_next_timeout().unwrap() - now).as_millis()
    });
    assert_eq!(promotion_millis, [250, 450]);
}

#[test]
fn the_first_cell_of_a_transfer_leads_the_floor_even_after_a_receipt() {
    let mut now = Instant::now();
    let mut scheduler = Scheduler::new(SchedulerKind::Paced, now);
    let ids = [0, 1].map(|socket| scheduler.add_flow(socket, FlowClass::Destination, ()));
    for (id, demand) in [(ids[0], Demand::MAX), (ids[1], Demand::Low)] {
        now += Duration::from_millis(600);
        scheduler.record_arrival(id, CELL_SIZE, Source::Declared(demand), now);
        scheduler.mark_ready(id, now);
        scheduler.record_service(id, CELL_SIZE, Backlog::Empty, now);
        scheduler.record_arrival(id, CELL_SIZE, Source::Declared(Demand::MAX), now);
        scheduler.mark_ready(id, now);
    }
    scheduler.promote_overdue_flows(625_000, now);
    assert_eq!(scheduler.select_socket(), Some((1, Urgency::Floor)));
}

#[test]
fn a_resumed_backlog_overtakes_resumed_downloads() {
    let mut uplink = Uplink::new(SchedulerKind::Paced, 1_250_000, 3);
    for index in 1..=12 {
        uplink.enqueue_cells(index, ENDLESS_CELL_COUNT);
        let (id, source) = (uplink.flows[&index].id, Source::Declared(Demand::MAX));
        uplink.scheduler.record_arrival(id, 0, source, uplink.now);
        assert_eq!(uplink.scheduler.get_demand(id, uplink.now), Demand::MAX);
    }
    // These cells take 82 ms of the uplink, and over a second at an equal share.
    uplink.enqueue_cells(0, 200);
    uplink.run_for(Duration::from_millis(160), 0..0);
    assert_eq!(uplink.flows[&0].queued_cell_count, 0);
}

#[test]
fn a_low_rate_flow_clears_its_backlog_among_new_downloads() {
    let mut uplink = Uplink::new(SchedulerKind::Paced, 1_250_000, 3);
    uplink.run_for(Duration::from_secs(10), 300..301);
    (0..300).for_each(|index| uplink.enqueue_cells(index, ENDLESS_CELL_COUNT));
    // The cells of a 2 s stall. The flow's rate is six times its fair share.
    uplink.enqueue_cells(300, 100);
    uplink.run_for(Duration::from_secs(1), 300..301);
    assert_eq!(uplink.flows[&300].queued_cell_count, 0);
    assert!(uplink.find_longest_wait(0..300) < Duration::from_secs(1));
}

#[test]
fn a_low_rate_flow_that_becomes_a_download_leads_by_128_kib() {
    let mut uplink = Uplink::new(SchedulerKind::Paced, 1_250_000, 1);
    uplink.run_for(Duration::from_secs(60), 0..1);
    uplink.run_for(Duration::from_secs(10), 0..0);
    let earlier_cell_count = uplink.flows[&0].sent_cell_count;
    (0..10).for_each(|index| uplink.enqueue_cells(index, ENDLESS_CELL_COUNT));
    uplink.run_for(Duration::from_secs(1), 0..0);
    let [first_count, second_count] = [0, 1].map(|index| uplink.flows[&index].sent_cell_count);
    let lead_bytes = (first_count - earlier_cell_count - second_count) * CELL_SIZE;
    assert!(lead_bytes.abs_diff(128 * 1024) < 16 * 1024, "{lead_bytes}");
}

#[test]
fn a_download_that_is_held_to_the_low_rate_is_backlogged() {
    let mut now = Instant::now();
    let mut scheduler = Scheduler::new(SchedulerKind::Paced, now);
    let id = scheduler.add_flow(0, FlowClass::Destination, ());
    // The destination's window opens only as cells leave, and a cell is larger than its payload.
    scheduler.record_arrival(id, 6000, Source::Local, now);
    for _ in 0..500 {
        now += Duration::from_millis(50);
        if !scheduler.is_bulk(id, now) {
            scheduler.record_service(id, 2048, Backlog::Ready, now);
            scheduler.record_arrival(id, 1990, Source::Local, now);
        }
    }
    assert_ne!(scheduler.get_demand(id, now), Demand::Low);
}

#[test]
fn a_long_wait_makes_a_flow_bulk_only_beyond_one_burst() {
    let mut now = Instant::now();
    let mut scheduler = Scheduler::new(SchedulerKind::Paced, now);
    let id = scheduler.add_flow(0, FlowClass::Circuit, ());
    let first_bulk_index = (0..10).find(|_| {
        now += Duration::from_secs(1);
        scheduler.record_arrival(id, 4000, Source::Local, now);
        scheduler.is_bulk(id, now)
    });
    assert_eq!(first_bulk_index, Some(4));
}

#[test]
fn control_frames_turn_bulk_only_above_a_tenth_of_the_uplink() {
    const RATE: u64 = 12_500_000;
    for (percent, expected_urgency) in [(9, Urgency::Interactive), (12, Urgency::Bulk)] {
        let mut now = Instant::now();
        let mut scheduler = Scheduler::new(SchedulerKind::Paced, now);
        let id = scheduler.add_flow(0, FlowClass::Control, ());
        let byte_count = RATE as usize / 1000 * percent / 100;
        for _ in 0..5000 {
            now += Duration::from_millis(1);
            scheduler.promote_overdue_flows(RATE, now);
            scheduler.record_arrival(id, byte_count, Source::Declared(Demand::Low), now);
            scheduler.record_service(id, byte_count, Backlog::Empty, now);
        }
        scheduler.mark_ready(id, now);
        assert_eq!(scheduler.select_socket(), Some((0, expected_urgency)));
    }
}

#[test]
fn a_refusal_passes_waiting_low_rate_flows_once() {
    let start_time = Instant::now();
    let mut scheduler = Scheduler::new(SchedulerKind::Paced, start_time);
    let request = scheduler.add_flow(0, FlowClass::Destination, ());
    scheduler.record_arrival(request, CELL_SIZE, Source::Local, start_time);
    scheduler.mark_ready(request, start_time);

    let now = start_time + Duration::from_millis(100);
    let control = scheduler.add_flow(1, FlowClass::Control, ());
    scheduler.promote_overdue_flows(1_250_000, now);
    scheduler.record_refusal(control, 6, now);
    for expected_socket in [1, 0] {
        scheduler.mark_ready(control, now);
        assert_eq!(
            scheduler.select_socket(),
            Some((expected_socket, Urgency::Interactive))
        );
        scheduler.record_service(control, 6, Backlog::Empty, now);
    }
}

#[test]
fn refusals_on_many_links_are_interactive_for_a_quarter_of_the_uplink() {
    const WIRE_BYTES: u64 = 134;
    const REFUSAL_RATE: u64 = 10_000;

    let mut now = Instant::now();
    let mut scheduler = Scheduler::new(SchedulerKind::Paced, now);
    let flows =
        Vec::from_iter((0..100).map(|socket| scheduler.add_flow(socket, FlowClass::Control, ())));
    let mut interactive_count = 0;
    for &id in flows.iter().cycle().take(100_000) {
        now += Duration::from_micros(1_000_000 / REFUSAL_RATE);
        scheduler.promote_overdue_flows(REFUSAL_RATE * WIRE_BYTES, now);
        scheduler.record_setup_answer(id, 6, now);
        scheduler.mark_ready(id, now);
        let (_, urgency) = scheduler.select_socket().unwrap();
        assert_ne!(urgency, Urgency::Bulk);
        interactive_count += u32::from(urgency == Urgency::Interactive);
        scheduler.record_service(id, 6, Backlog::Empty, now);
    }
    assert!(
        (24_000..26_000).contains(&interactive_count),
        "{interactive_count}"
    );
}

#[test]
fn a_deferred_flow_is_queued_at_its_timeout() {
    let now = Instant::now();
    let mut scheduler = Scheduler::new(SchedulerKind::Paced, now);
    let id = scheduler.add_flow(0, FlowClass::Destination, ());
    scheduler.record_arrival(id, 50, Source::Local, now);
    scheduler.defer_flow(id, now + Duration::from_millis(5));
    scheduler.promote_overdue_flows(1_000_000, now + Duration::from_millis(4));
    assert_eq!(scheduler.select_socket(), None);
    scheduler.promote_overdue_flows(1_000_000, scheduler.get_next_timeout().unwrap());
    assert_eq!(scheduler.select_socket(), Some((0, Urgency::Interactive)));
}

#[test]
fn a_download_passes_low_rate_flows_with_only_one_cell() {
    const RATE: u64 = 1_250_000;

    let mut now = Instant::now();
    let mut scheduler = Scheduler::new(SchedulerKind::Paced, now);
    let [_, chat] = [("download", Demand::MAX), ("chat", Demand::Low)].map(|(name, demand)| {
        let id = scheduler.add_flow(0, FlowClass::Destination, name);
        scheduler.record_arrival(id, CELL_SIZE, Source::Declared(demand), now);
        scheduler.mark_ready(id, now);
        id
    });
    now += Duration::from_secs(1);
    scheduler.promote_overdue_flows(RATE, now);
    scheduler.record_service(chat, CELL_SIZE, Backlog::Ready, now);
    assert_eq!(
        scheduler.select_flow(0, Urgency::Interactive, RATE),
        Some(("download", 1))
    );
}

#[test]
fn the_first_request_on_a_circuit_that_was_built_in_advance_precedes_new_circuits() {
    let mut now = Instant::now();
    let mut scheduler = Scheduler::new(SchedulerKind::Paced, now);
    let ids = [0, 1].map(|socket| scheduler.add_flow(socket, FlowClass::Circuit, ()));
    scheduler.record_service(ids[1], 2 * CELL_SIZE, Backlog::Empty, now);
    now += Duration::from_secs(3);
    scheduler.mark_ready(ids[0], now);
    scheduler.mark_ready(ids[1], now + Duration::from_millis(100));
    assert_eq!(scheduler.select_socket(), Some((1, Urgency::Floor)));
}

#[test]
fn a_first_answer_passes_low_rate_flows_only_after_a_wait() {
    for (wait_ms, expected_socket) in [(1, 1), (5, 0)] {
        let mut now = Instant::now();
        let mut scheduler = Scheduler::new(SchedulerKind::Paced, now);
        let circuit = scheduler.add_flow(0, FlowClass::Circuit, ());
        let chat = scheduler.add_flow(1, FlowClass::Destination, ());
        scheduler.mark_ready(circuit, now);
        scheduler.record_service(circuit, 512, Backlog::Empty, now);
        now += Duration::from_secs(10);
        for id in [circuit, chat] {
            scheduler.record_arrival(id, 2 * CELL_SIZE, Source::Declared(Demand::Low), now);
            scheduler.mark_ready(id, now);
        }
        now += Duration::from_millis(wait_ms);
        scheduler.record_service(chat, CELL_SIZE, Backlog::Ready, now);
        assert_eq!(scheduler.select_socket().unwrap().0, expected_socket);
    }
}

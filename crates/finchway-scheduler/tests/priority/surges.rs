//! Many idle circuits that wake together.

use std::time::{Duration, Instant};

use finchway_protocol::frame::Demand;
use finchway_scheduler::{
    SchedulerKind, Urgency,
    priority::{Backlog, FlowClass, FlowId, Scheduler, Source},
};

use crate::simulation::CELL_SIZE;

const RATE: u64 = 1_250_000;

fn enqueue_cell(scheduler: &mut Scheduler<usize>, id: FlowId, demand: Demand, now: Instant) {
    scheduler.record_arrival(id, CELL_SIZE, Source::Declared(demand), now);
    scheduler.mark_ready(id, now);
}

/// Returns circuits that have sent their first cells and then been idle, and the time.
fn create_idle_circuits(count: usize) -> (Scheduler<usize>, Vec<FlowId>, Instant) {
    let now = Instant::now();
    let mut scheduler = Scheduler::new(SchedulerKind::Paced, now);
    scheduler.promote_overdue_flows(RATE, now);
    let ids: Vec<_> = (0..count)
        .map(|index| scheduler.add_flow(0, FlowClass::Circuit, index))
        .collect();
    for &id in &ids {
        scheduler.record_service(id, 3 * CELL_SIZE, Backlog::Empty, now);
    }
    (scheduler, ids, now + Duration::from_secs(10))
}

fn select_flow(scheduler: &mut Scheduler<usize>, now: Instant) -> (usize, Urgency) {
    scheduler.promote_overdue_flows(RATE, now);
    let (socket, urgency) = scheduler.select_socket().unwrap();
    let (index, _) = scheduler.select_flow(socket, urgency, RATE).unwrap();
    (index, urgency)
}

#[test]
fn an_active_session_waits_for_few_of_the_circuits_that_wake_together() {
    let (mut scheduler, ids, mut now) = create_idle_circuits(301);
    scheduler.record_service(ids[0], CELL_SIZE, Backlog::Empty, now);
    now += Duration::from_millis(200);
    for &id in ids.iter().rev() {
        enqueue_cell(&mut scheduler, id, Demand::Low, now);
    }
    enqueue_cell(&mut scheduler, ids[0], Demand::Low, now);
    let mut earlier_count = 0;
    while let (index @ 1.., _) = select_flow(&mut scheduler, now) {
        scheduler.record_service(ids[index], CELL_SIZE, Backlog::Empty, now);
        earlier_count += 1;
    }
    assert!(earlier_count < 30, "{earlier_count} cells went first");
}

#[test]
fn circuits_that_wake_one_by_one_stay_low_rate() {
    let (mut scheduler, ids, mut now) = create_idle_circuits(300);
    for (index, id) in ids.into_iter().enumerate() {
        now += Duration::from_millis(2);
        enqueue_cell(&mut scheduler, id, Demand::Low, now);
        assert_eq!(
            select_flow(&mut scheduler, now),
            (index, Urgency::Interactive)
        );
        scheduler.record_service(id, CELL_SIZE, Backlog::Empty, now);
    }
}

#[test]
fn a_receipt_that_is_queued_before_a_transfer_is_not_its_first_cell() {
    let (mut scheduler, ids, now) = create_idle_circuits(1);
    for demand in [Demand::Low, Demand::NEW_BACKLOG, Demand::NEW_BACKLOG] {
        enqueue_cell(&mut scheduler, ids[0], demand, now);
    }
    let cells = [(); 3].map(|()| {
        let (_, urgency) = select_flow(&mut scheduler, now);
        let is_declared_low = scheduler.get_demand(ids[0], now) == Demand::Low;
        scheduler.record_service(ids[0], CELL_SIZE, Backlog::Ready, now);
        (urgency, is_declared_low)
    });
    assert_eq!(
        cells,
        [
            (Urgency::Floor, true),
            (Urgency::Floor, false),
            (Urgency::Bulk, false)
        ]
    );
}

/// Returns how many of the queued flows are low-rate, and serves all.
fn count_low_rate_flows(scheduler: &mut Scheduler<usize>, ids: &[FlowId], now: Instant) -> usize {
    let urgencies = ids.iter().map(|_| {
        let (index, urgency) = select_flow(scheduler, now);
        scheduler.record_service(ids[index], CELL_SIZE, Backlog::Empty, now);
        urgency
    });
    (urgencies.filter(|&urgency| urgency == Urgency::Interactive)).count()
}

#[test]
fn a_delayed_acknowledgement_does_not_exempt_a_circuit_from_the_limit_on_wake_ups() {
    let (mut scheduler, ids, mut now) = create_idle_circuits(300);
    for &id in &ids {
        scheduler.record_service(id, CELL_SIZE, Backlog::Empty, now);
    }
    now += Duration::from_secs(1);
    for &id in &ids {
        enqueue_cell(&mut scheduler, id, Demand::Low, now);
    }
    let low_rate_count = count_low_rate_flows(&mut scheduler, &ids, now);
    assert!(low_rate_count < 30, "{low_rate_count} flows were low-rate");
}

#[test]
fn few_of_the_requests_that_are_released_together_are_low_rate() {
    let (mut scheduler, _, now) = create_idle_circuits(0);
    let ids = Vec::from_iter((0..300).map(|index| {
        let id = scheduler.add_flow(0, FlowClass::Destination, index);
        scheduler.record_released_request(id, CELL_SIZE, now);
        enqueue_cell(&mut scheduler, id, Demand::Low, now);
        id
    }));
    let low_rate_count = count_low_rate_flows(&mut scheduler, &ids, now);
    assert!(
        (1..30).contains(&low_rate_count),
        "{low_rate_count} flows were low-rate"
    );
}

//! Seeded property tests of the priority order, on a simulated uplink in virtual time.
//!
//! `PROPTEST_RNG_SEED` and `PROPTEST_CASES` select other or more cases than the fixed default.

use std::{
    collections::BTreeMap,
    ops::Range,
    time::{Duration, Instant},
};

use finchway_protocol::frame::Demand;
use finchway_scheduler::{
    SchedulerKind, Urgency,
    priority::{Backlog, FlowClass, FlowId, Scheduler, Source},
};
use proptest::{
    collection::vec,
    prelude::*,
    sample::select,
    test_runner::{Config, RngSeed},
};

const CELL_SIZE: usize = 512;
const WRITE_SIZE: usize = 4096;
const STEP: Duration = Duration::from_millis(20);
/// More cells than any test sends.
const ENDLESS_CELL_COUNT: usize = 1 << 22;
/// Below the uplink rate for which a relay admits one circuit.
const RATE_PER_CIRCUIT: u64 = 2560;

struct Flow {
    id: FlowId,
    socket: usize,
    queued_cell_count: usize,
    sent_cell_count: usize,
    waiting_since: Instant,
    longest_wait: Duration,
}

/// Drives a scheduler in the same way as the write path.
struct Uplink {
    scheduler: Scheduler<usize>,
    flows: BTreeMap<usize, Flow>,
    socket_count: usize,
    rate: u64,
    now: Instant,
}

impl Uplink {
    fn new(kind: SchedulerKind, rate: u64, socket_count: usize) -> Self {
        let now = Instant::now();
        Self {
            scheduler: Scheduler::new(kind, now),
            flows: BTreeMap::new(),
            socket_count,
            rate,
            now,
        }
    }

    /// Creates the flow if it is absent. Squaring spreads flows unevenly over the sockets.
    fn enqueue_cells(&mut self, index: usize, cell_count: usize) {
        let socket = index * index % self.socket_count;
        let flow = self.flows.entry(index).or_insert_with(|| Flow {
            id: self
                .scheduler
                .add_flow(socket, FlowClass::Destination, index),
            socket,
            queued_cell_count: 0,
            sent_cell_count: 0,
            waiting_since: self.now,
            longest_wait: Duration::ZERO,
        });
        if flow.queued_cell_count == 0 {
            flow.waiting_since = self.now;
        }
        flow.queued_cell_count += cell_count;
        self.scheduler
            .record_arrival(flow.id, cell_count * CELL_SIZE, Source::Local, self.now);
        self.scheduler.mark_ready(flow.id, self.now);
    }

    /// Returns false if no socket is ready. Panics if the scheduler selects a flow without cells.
    fn write_once(&mut self) -> bool {
        self.scheduler.promote_overdue_flows(self.rate, self.now);
        let Some((socket, urgency)) = self.scheduler.select_socket() else {
            return false;
        };
        let mut length = 0;
        while length < WRITE_SIZE
            && let Some((index, quantum)) = self.scheduler.select_flow(socket, urgency, self.rate)
        {
            let flow = self
                .flows
                .get_mut(&index)
                .expect("a removed flow is not selected");
            assert_eq!(flow.socket, socket);
            let cell_count = quantum
                .min(WRITE_SIZE - length)
                .div_ceil(CELL_SIZE)
                .min(flow.queued_cell_count);
            assert!(
                cell_count > 0,
                "flow {index} was selected without a cell to send"
            );
            flow.queued_cell_count -= cell_count;
            flow.sent_cell_count += cell_count;
            flow.longest_wait = flow.longest_wait.max(self.now - flow.waiting_since);
            flow.waiting_since = self.now;
            let backlog = if flow.queued_cell_count == 0 {
                Backlog::Empty
            } else {
                Backlog::Ready
            };
            self.scheduler
                .record_service(flow.id, cell_count * CELL_SIZE, backlog, self.now);
            length += cell_count * CELL_SIZE;
        }
        assert!(length > 0, "socket {socket} was selected without a flow");
        self.now += Duration::from_secs_f64(length as f64 / self.rate as f64);
        true
    }

    /// Runs for `duration`, with a cell every [`STEP`] for each flow of `typing_indexes`.
    fn run_for(&mut self, duration: Duration, typing_indexes: Range<usize>) {
        let started_at = self.now;
        for step in 1..=duration.div_duration_f32(STEP) as u32 {
            typing_indexes
                .clone()
                .for_each(|index| self.enqueue_cells(index, 1));
            let step_end = started_at + STEP * step;
            while self.now < step_end && self.write_once() {}
            self.now = self.now.max(step_end);
        }
    }

    /// Includes waits that have not ended.
    fn find_longest_wait(&self, indexes: Range<usize>) -> Duration {
        let waits = self
            .flows
            .range(indexes)
            .map(|(_, flow)| match flow.queued_cell_count {
                0 => flow.longest_wait,
                _ => flow.longest_wait.max(self.now - flow.waiting_since),
            });
        waits.max().unwrap_or_default()
    }
}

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
fn constant_churn_leaves_long_downloads_a_share() {
    let mut uplink = Uplink::new(SchedulerKind::Paced, 2_500_000, 1);
    (0..20).for_each(|index| uplink.enqueue_cells(index, ENDLESS_CELL_COUNT));
    // Each short transfer alone would fill the uplink until the next one starts.
    let cells_per_second = uplink.rate as usize / CELL_SIZE;
    for index in 20..50 {
        uplink.enqueue_cells(index, cells_per_second);
        uplink.run_for(Duration::from_secs(1), 0..0);
    }
    let sent_cell_count: usize = uplink
        .flows
        .range(0..20)
        .map(|(_, flow)| flow.sent_cell_count)
        .sum();
    // The other half of the uplink also serves up to 30 short transfers that have become long.
    assert!(
        sent_cell_count > 30 * cells_per_second / 2 * 20 / 50,
        "{sent_cell_count} cells"
    );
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
                Operation::Remove { index } => {
                    if let Some(flow) = uplink.flows.remove(&index) {
                        uplink.scheduler.remove_flow(flow.id);
                    }
                }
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

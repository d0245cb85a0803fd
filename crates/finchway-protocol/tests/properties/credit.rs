//! Credit bounds the receiver's memory and never deadlocks.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use finchway_protocol::credit::{
    CIRCUIT_WINDOW, IDLE_TIMEOUT, MAX_WINDOW, ReceiveWindow, SendCredit,
};
use proptest::{collection::vec, prelude::*, sample::select};

const LARGE_CELL_SIZE: usize = 2048;

#[derive(Clone, Debug)]
enum Operation {
    Send { cell_size: usize, cell_count: usize },
    DeliverToReceiver(usize),
    DeliverGrants,
    Drain(usize),
    Advance(Duration),
}

enum ForwardFrame {
    Cell(usize),
    ReturnCredit(u32),
}

/// One direction of one hop, with the frames that are in flight either way.
struct Hop {
    now: Instant,
    round_trip: Duration,
    /// Memory for queued cells and reserved credit together.
    memory_budget: usize,
    sender: SendCredit,
    receiver: ReceiveWindow,
    forward_frames: VecDeque<ForwardFrame>,
    grants: Vec<u32>,
    queued_cells: VecDeque<usize>,
    queued_bytes: usize,
}

impl Hop {
    fn new(round_trip: Duration, memory_budget: usize) -> Self {
        let now = Instant::now();
        Self {
            now,
            round_trip,
            memory_budget,
            sender: SendCredit::new(CIRCUIT_WINDOW, now),
            receiver: ReceiveWindow::new(CIRCUIT_WINDOW, now),
            forward_frames: VecDeque::new(),
            grants: Vec::new(),
            queued_cells: VecDeque::new(),
            queued_bytes: 0,
        }
    }

    fn apply_operation(&mut self, operation: &Operation) {
        match *operation {
            Operation::Send {
                cell_size,
                cell_count,
            } => _ = self.send_cells(cell_size, cell_count),
            Operation::DeliverToReceiver(frame_count) => self.deliver_frames(frame_count),
            Operation::DeliverGrants => self.deliver_grants(),
            Operation::Drain(cell_count) => self.drain_cells(cell_count),
            Operation::Advance(duration) => self.advance_time(duration),
        }
    }

    /// Returns the bytes that the credit allowed.
    fn send_cells(&mut self, cell_size: usize, max_cell_count: usize) -> usize {
        let cell_count = max_cell_count.min(self.sender.get_available() / cell_size);
        for _ in 0..cell_count {
            self.sender.record_sent(cell_size, self.now);
            self.forward_frames.push_back(ForwardFrame::Cell(cell_size));
        }
        cell_count * cell_size
    }

    fn deliver_frames(&mut self, frame_count: usize) {
        let frame_count = frame_count.min(self.forward_frames.len());
        for frame in self.forward_frames.drain(..frame_count) {
            match frame {
                ForwardFrame::Cell(size) => {
                    self.receiver.record_received(size).unwrap();
                    self.queued_cells.push_back(size);
                    self.queued_bytes += size;
                }
                ForwardFrame::ReturnCredit(count) => self.receiver.record_returned(count).unwrap(),
            }
        }
    }

    fn deliver_grants(&mut self) {
        for grant in self.grants.drain(..) {
            self.sender.add_grant(grant);
        }
    }

    fn drain_cells(&mut self, cell_count: usize) {
        let cell_count = cell_count.min(self.queued_cells.len());
        for size in self.queued_cells.drain(..cell_count) {
            self.queued_bytes -= size;
            self.receiver
                .record_drained(size, self.round_trip, self.now);
            let used_memory = self.queued_bytes + self.receiver.get_reserved_bytes(self.now);
            let spare_memory = self.memory_budget.saturating_sub(used_memory);
            self.grants.extend(
                self.receiver
                    .take_hop_grant(spare_memory, size, self.round_trip),
            );
        }
    }

    fn advance_time(&mut self, duration: Duration) {
        self.now += duration;
        let idle_credit = self.sender.take_idle_credit(self.now);
        self.forward_frames
            .extend(idle_credit.map(ForwardFrame::ReturnCredit));
    }

    fn flush_all(&mut self) {
        self.deliver_frames(usize::MAX);
        self.drain_cells(usize::MAX);
        self.deliver_grants();
    }

    /// Sends up to `max_bytes`, completes one round trip, and returns the bytes sent.
    fn run_round_trip(&mut self, max_bytes: usize) -> usize {
        let sent_bytes = self.send_cells(LARGE_CELL_SIZE, max_bytes / LARGE_CELL_SIZE);
        self.advance_time(self.round_trip);
        self.flush_all();
        sent_bytes
    }
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    let generate_count = || prop_oneof![1..8usize, 1..500usize];
    let milliseconds = prop_oneof![9 => 0..50u64, 1 => 0..15_000u64];
    prop_oneof![
        (select(&[512, LARGE_CELL_SIZE][..]), generate_count()).prop_map(
            |(cell_size, cell_count)| Operation::Send {
                cell_size,
                cell_count
            }
        ),
        generate_count().prop_map(Operation::DeliverToReceiver),
        Just(Operation::DeliverGrants),
        generate_count().prop_map(Operation::Drain),
        milliseconds.prop_map(|count| Operation::Advance(Duration::from_millis(count))),
    ]
}

fn generate_round_trip() -> impl Strategy<Value = Duration> {
    (1..400u64).prop_map(Duration::from_millis)
}

#[test]
fn a_slow_circuit_queues_little_and_regains_the_initial_window() {
    let mut hop = Hop::new(Duration::from_millis(25), usize::MAX);
    for step in 0..200 {
        hop.send_cells(LARGE_CELL_SIZE, 100);
        hop.deliver_frames(usize::MAX);
        hop.advance_time(Duration::from_millis(50));
        hop.drain_cells(1);
        hop.deliver_grants();
        assert!(
            step < 50 || (1..14_000).contains(&hop.queued_bytes),
            "{}",
            hop.queued_bytes
        );
    }
    hop.flush_all();
    assert!(hop.sender.get_available() >= 20 * 1024);
}

proptest! {
    #![proptest_config(crate::create_config())]

    #[test]
    fn memory_is_bounded_and_no_credit_is_lost(
        round_trip in generate_round_trip(),
        memory_budget in prop_oneof![Just(0), 0..1usize << 20],
        operations in vec(generate_operation(), 1..400),
    ) {
        let mut hop = Hop::new(round_trip, memory_budget);
        for operation in &operations {
            hop.apply_operation(operation);
            let committed_bytes = hop.queued_bytes + hop.receiver.get_outstanding_credit() as usize;
            prop_assert!(committed_bytes <= memory_budget + CIRCUIT_WINDOW as usize);
        }
        hop.flush_all();
        let available = hop.sender.get_available();
        prop_assert_eq!(available, hop.receiver.get_outstanding_credit() as usize);
        prop_assert!(available >= LARGE_CELL_SIZE);
        prop_assert!(available >= 20 * 1024, "an interactive burst must not wait for credit");
        prop_assert!(hop.receiver.record_received(available + 1).is_err());
        prop_assert!(hop.receiver.record_returned(available as u32 + 1).is_err());
    }

    #[test]
    fn a_window_grows_to_the_path_and_is_returned_when_idle(
        round_trip in generate_round_trip(),
        cells_per_round_trip in 1..2000usize,
    ) {
        let path_bytes = cells_per_round_trip * LARGE_CELL_SIZE;
        let mut hop = Hop::new(round_trip, usize::MAX);
        let sent_bytes: Vec<_> = (0..12).map(|_| hop.run_round_trip(path_bytes)).collect();
        prop_assert_eq!(&sent_bytes[7..], [path_bytes; 5]);

        hop.advance_time(IDLE_TIMEOUT);
        hop.flush_all();
        prop_assert!(hop.sender.get_available() <= CIRCUIT_WINDOW as usize);
        prop_assert_eq!(hop.receiver.get_reserved_bytes(hop.now), 0);
    }

    #[test]
    fn occasional_bursts_leave_no_credit_to_return(
        round_trip in generate_round_trip(),
        cell_counts in vec(1..=8usize, 1..20),
    ) {
        let mut hop = Hop::new(round_trip, usize::MAX);
        for cell_count in cell_counts {
            let burst_bytes = cell_count * LARGE_CELL_SIZE;
            prop_assert_eq!(hop.run_round_trip(burst_bytes), burst_bytes);
            hop.advance_time(2 * IDLE_TIMEOUT);
            prop_assert!(hop.forward_frames.is_empty());
        }
    }

    #[test]
    fn grants_cannot_overflow_the_sender(grants in vec(any::<u32>(), 1..8)) {
        let mut sender = SendCredit::new(CIRCUIT_WINDOW, Instant::now());
        for grant in grants {
            sender.add_grant(grant);
            prop_assert!((CIRCUIT_WINDOW..=MAX_WINDOW).contains(&(sender.get_available() as u32)));
        }
    }
}

#[test]
fn a_collapsed_window_has_a_surplus_whose_drain_grants_nothing() {
    let (mut now, round_trip) = (Instant::now(), Duration::from_millis(25));
    let mut window = ReceiveWindow::new(CIRCUIT_WINDOW, now);
    let mut drain_cell = |window: &mut ReceiveWindow, milliseconds| {
        window
            .record_received(window.get_outstanding_credit() as usize)
            .unwrap();
        now += Duration::from_millis(milliseconds);
        window.record_drained(LARGE_CELL_SIZE, round_trip, now);
        window.take_hop_grant(usize::MAX, LARGE_CELL_SIZE, round_trip)
    };
    for _ in 0..2000 {
        drain_cell(&mut window, 1);
        assert_eq!(window.take_surplus(round_trip), None);
    }
    drain_cell(&mut window, 200);
    let surplus = window.take_surplus(round_trip).unwrap();
    assert!(surplus > 100_000, "{surplus}");
    for _ in 0..surplus / LARGE_CELL_SIZE {
        assert_eq!(drain_cell(&mut window, 1), None);
    }
}

#[test]
fn a_single_cell_between_large_turns_causes_no_surplus() {
    let (mut now, round_trip) = (Instant::now(), Duration::from_millis(25));
    let mut window = ReceiveWindow::new(CIRCUIT_WINDOW, now);
    // A relay with 2,000 downloads serves two quanta at once, and then a cell from the progress floor.
    let drains = [(45, 7), (0, 7), (330, 1)].into_iter().cycle();
    for (milliseconds, cell_count) in drains.take(60) {
        window
            .record_received(window.get_outstanding_credit() as usize)
            .unwrap();
        now += Duration::from_millis(milliseconds);
        window.record_drained(cell_count * LARGE_CELL_SIZE, round_trip, now);
        window.take_hop_grant(usize::MAX, cell_count * LARGE_CELL_SIZE, round_trip);
        assert_eq!(window.take_surplus(round_trip), None);
    }
}

#[test]
fn frequent_large_turns_do_not_hide_a_later_collapse() {
    let (mut now, round_trip) = (Instant::now(), Duration::from_millis(25));
    let mut window = ReceiveWindow::new(CIRCUIT_WINDOW, now);
    window.record_received(10_000).unwrap();
    for (milliseconds, cell_count) in [(10, 8); 200].into_iter().chain([(300, 1)]) {
        let byte_count = cell_count * LARGE_CELL_SIZE;
        // The queue holds less than the window of one large turn.
        let queued_bytes = usize::from(cell_count == 1) * 50_000;
        window.record_received(byte_count + queued_bytes).unwrap();
        now += Duration::from_millis(milliseconds);
        window.record_drained(byte_count, round_trip, now);
        window.take_hop_grant(usize::MAX, byte_count, round_trip);
    }
    assert!(window.take_surplus(round_trip).is_some());
}

#[test]
fn a_sender_with_less_than_a_cell_of_credit_gets_a_grant_after_a_surplus() {
    let (mut now, round_trip) = (Instant::now(), Duration::from_millis(1));
    let mut window = ReceiveWindow::new(CIRCUIT_WINDOW, now);
    window
        .record_received(CIRCUIT_WINDOW as usize - 1536)
        .unwrap();
    let mut surplus = None;
    for _ in 0..(CIRCUIT_WINDOW - 1536) / 512 {
        // At this rate, the time that a queue should last accounts for less than 1,536 bytes.
        now += Duration::from_millis(if surplus.is_some() { 1 } else { 300 });
        window.record_drained(512, round_trip, now);
        window.take_hop_grant(usize::MAX, 512, round_trip);
        surplus = surplus.or(window.take_surplus(round_trip));
    }
    assert!(surplus.is_some());
    assert!(window.get_outstanding_credit() as usize >= LARGE_CELL_SIZE);
}

#[test]
fn a_surplus_and_its_grant_never_exceed_the_recently_drained_bytes() {
    let (mut now, round_trip) = (Instant::now(), Duration::from_millis(1));
    let mut window = ReceiveWindow::new(CIRCUIT_WINDOW, now);
    assert_eq!(window.grant_surplus(u32::MAX, usize::MAX), None);
    let drained_bytes = 200 * LARGE_CELL_SIZE;
    for _ in 0..drained_bytes / LARGE_CELL_SIZE {
        window.record_received(LARGE_CELL_SIZE).unwrap();
        now += round_trip;
        window.record_drained(LARGE_CELL_SIZE, round_trip, now);
        window.take_hop_grant(usize::MAX, LARGE_CELL_SIZE, round_trip);
    }
    assert_eq!(window.grant_surplus(u32::MAX, 0), None);
    window.grant_surplus(300_000, usize::MAX);
    assert_eq!(window.get_outstanding_credit(), 300_000);
    for _ in 0..10 {
        window.grant_surplus(u32::MAX, usize::MAX);
    }
    let credit = window.get_outstanding_credit() as usize;
    assert!(credit <= drained_bytes, "{credit}");
    window.record_received(credit).unwrap();
    let surplus = window.take_surplus(round_trip);
    now += Duration::from_millis(250);
    window.record_drained(LARGE_CELL_SIZE, round_trip, now);
    let surplus = surplus.or(window.take_surplus(round_trip)).unwrap();
    assert!((300_000..=drained_bytes).contains(&surplus), "{surplus}");
}

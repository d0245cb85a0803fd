//! An uplink that writes whatever the scheduler selects.

use std::{
    collections::BTreeMap,
    ops::Range,
    time::{Duration, Instant},
};

use finchway_scheduler::{
    SchedulerKind,
    priority::{Backlog, FlowClass, FlowId, Scheduler, Shard, Source},
};

pub const CELL_SIZE: usize = 512;
const WRITE_SIZE: usize = 4096;
pub const STEP: Duration = Duration::from_millis(20);
/// More cells than any test sends.
pub const ENDLESS_CELL_COUNT: usize = 1 << 22;

pub struct Flow {
    pub id: FlowId,
    pub socket: usize,
    pub queued_cell_count: usize,
    pub sent_cell_count: usize,
    waiting_since: Instant,
    longest_wait: Duration,
}

/// Drives a scheduler in the same way as the write path.
pub struct Uplink {
    pub scheduler: Scheduler<usize>,
    pub flows: BTreeMap<usize, Flow>,
    shard: Shard,
    pub downlink_rate: Option<f64>,
    /// All bytes that were written for flows that were not bulk.
    pub low_rate_bytes: usize,
    socket_count: usize,
    rate: u64,
    pub now: Instant,
    step_end: Instant,
}

impl Uplink {
    pub fn new(kind: SchedulerKind, rate: u64, socket_count: usize) -> Self {
        let now = Instant::now();
        Self {
            scheduler: Scheduler::new(kind, now),
            flows: BTreeMap::new(),
            shard: Shard::create_all(1).next().unwrap(),
            downlink_rate: None,
            low_rate_bytes: 0,
            socket_count,
            rate,
            now,
            step_end: now,
        }
    }

    pub fn add_flow(&mut self, index: usize, socket: usize) {
        self.flows.entry(index).or_insert_with(|| Flow {
            id: self
                .scheduler
                .add_flow(socket, FlowClass::Destination, index),
            socket,
            queued_cell_count: 0,
            sent_cell_count: 0,
            waiting_since: self.now,
            longest_wait: Duration::ZERO,
        });
    }

    pub fn remove_flow(&mut self, index: usize) {
        if let Some(flow) = self.flows.remove(&index) {
            self.scheduler.remove_flow(flow.id);
        }
    }

    /// Creates the flow if it is absent. Squaring spreads flows unevenly over the sockets.
    pub fn enqueue_cells(&mut self, index: usize, cell_count: usize) {
        self.add_flow(index, index * index % self.socket_count);
        let flow = self.flows.get_mut(&index).expect("the flow was added");
        if flow.queued_cell_count == 0 {
            flow.waiting_since = self.now;
        }
        flow.queued_cell_count += cell_count;
        self.scheduler
            .record_arrival(flow.id, cell_count * CELL_SIZE, Source::Local, self.now);
        self.scheduler.mark_ready(flow.id, self.now);
    }

    /// Returns false if no socket is ready. Panics if the scheduler selects a flow without cells.
    pub fn write_once(&mut self) -> bool {
        self.scheduler
            .merge_common_state(&self.shard, self.rate, self.downlink_rate, self.now);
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
            if (self.scheduler).record_low_rate_load(flow.id, cell_count * CELL_SIZE, self.now) {
                self.scheduler.demote_flow(flow.id, self.now);
            }
            if !self.scheduler.is_bulk(flow.id, self.now) {
                self.low_rate_bytes += cell_count * CELL_SIZE;
            }
            self.scheduler
                .record_service(flow.id, cell_count * CELL_SIZE, backlog, self.now);
            length += cell_count * CELL_SIZE;
        }
        assert!(length > 0, "socket {socket} was selected without a flow");
        self.now += Duration::from_secs_f64(length as f64 / self.rate as f64);
        true
    }

    /// Runs for `duration`, with a cell every [`STEP`] for each flow of `typing_indexes`.
    pub fn run_for(&mut self, duration: Duration, typing_indexes: Range<usize>) {
        for _ in 0..duration.div_duration_f32(STEP) as u32 {
            typing_indexes
                .clone()
                .for_each(|index| self.enqueue_cells(index, 1));
            self.step_end += STEP;
            while self.now < self.step_end && self.write_once() {}
            self.now = self.now.max(self.step_end);
        }
    }

    /// Includes waits that have not ended.
    pub fn find_longest_wait(&self, indexes: Range<usize>) -> Duration {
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

//! One data-path thread: an event loop that owns some links, their channels and their streams.
//!
//! A *channel* is one circuit on one link. A relay forwards between two channels, which may belong
//! to different workers; they communicate only through [`Command`]s. Each iteration reads every
//! ready socket into the channels' queues, and then writes a bounded amount in priority order.
//!
//! | Module | Job |
//! |---|---|
//! | `sockets` | epoll registration and retry timers |
//! | `link` | Reading frames, queueing control frames, liveness |
//! | `channel`, `cell_queue`, `grants`, `grant_queue` | Queues, credit and onion layers of open circuits |
//! | `setup`, `teardown`, `teardown_pacer` | The start and the end of a channel |
//! | `multiplexer` | Streams into cells and back, where a circuit ends |
//! | `stream_state`, `stream`, `stream_io` | A stream, its life cycle, and its socket |
//! | `client_end`, `far_end` | Open and resume |
//! | `write_path` | What is written next |
//! | `maintenance` | The timer and the memory limit |

mod cell_queue;
mod channel;
mod client_end;
mod downlink;
mod far_end;
mod grant_queue;
mod grants;
mod link;
mod maintenance;
mod multiplexer;
mod request_queue;
mod setup;
mod sockets;
mod stream;
mod stream_io;
mod stream_state;
mod teardown;
mod teardown_pacer;
mod write_path;

use std::{
    collections::BTreeSet,
    io,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use finchway_protocol::frame::Demand;
use finchway_scheduler::{DownlinkQueueDetector, InvitedBytes, priority::Scheduler, shards::Shard};
use mio::{Events, Poll, event::Event};

pub(crate) use self::client_end::ClientEnd;
use self::{
    cell_queue::CellBatch,
    channel::Channel,
    grant_queue::GrantQueue,
    link::LinkState,
    maintenance::MaintenanceTimer,
    request_queue::RequestQueue,
    sockets::{SocketOwner, Sockets},
    stream_state::StreamState,
    teardown::Teardown,
    teardown_pacer::TeardownPacer,
    write_path::FlowOwner,
};
use crate::{
    DataPathSettings,
    history::History,
    memory::MemoryAccount,
    metrics::Statistics,
    shared::{Address, Shared},
    table::{Key, Table},
    write_gate::WriteGate,
};

/// The most that one socket is read, or written, before the others get their turn.
const IO_BUFFER_SIZE: usize = 128 * 1024;

const MAX_EVENTS_PER_ITERATION: usize = 1024;

/// How long events accumulate while a fast uplink is full.
const EVENT_BATCH_DURATION: Duration = Duration::from_micros(500);

/// Work for a worker from another thread. The two frequent commands are not boxed.
pub(crate) enum Command {
    Call(Box<dyn FnOnce(&mut Worker) + Send>),
    /// Cells for the channel's queue, from the circuit's other channel.
    Forward {
        key: Key,
        batch: CellBatch,
        demand: Demand,
    },
    /// The circuit's other channel has written bytes that this channel had received.
    Drained {
        key: Key,
        byte_count: usize,
        /// The expected time until that channel's next write, if it is bulk.
        next_wait: Option<Duration>,
    },
}

pub(crate) struct Worker {
    index: usize,
    shared: Arc<Shared>,
    is_stopped: bool,
    is_batching_events: bool,
    /// Refreshed after waiting and after each write.
    now: Instant,

    sockets: Sockets,
    gate: WriteGate,
    scheduler: Scheduler<FlowOwner>,
    shard: Shard,
    /// The part of the pacer's rate that is due to this worker's flows, in bytes per second.
    shard_rate: u64,
    is_relay: bool,
    queue_detector: DownlinkQueueDetector,
    /// The part of `statistics.received_bytes` that the downlink budget knows of.
    reported_bytes: u64,
    granted_bytes: InvitedBytes,
    request_queue: RequestQueue,
    grant_queue: GrantQueue,
    links: Table<LinkState>,
    channels: Table<Channel>,
    streams: Table<Box<StreamState>>,

    /// Commands for each other worker, sent as one batch.
    outboxes: Vec<Vec<Command>>,
    /// Links that may have unread bytes.
    readable_links: Vec<Key>,
    /// Links whose control frames wait for a write to share: until when, and since when.
    deferred_links: BTreeSet<(Instant, Key, Instant)>,
    teardowns: TeardownPacer<Teardown>,
    /// Streams that received messages from the link being read.
    updated_streams: Vec<Key>,
    read_buffer: Box<[u8]>,
    frame_buffer: Vec<u8>,
    write_buffer: Box<[u8]>,

    timer: MaintenanceTimer,
    memory: MemoryAccount,
    statistics: Statistics,
    history: History,
}

impl Worker {
    pub fn new(
        index: usize,
        poll: Poll,
        shard: Shard,
        shared: Arc<Shared>,
        settings: &DataPathSettings,
    ) -> io::Result<Self> {
        let now = Instant::now();
        Ok(Self {
            index,
            is_stopped: false,
            is_batching_events: false,
            now,
            sockets: Sockets::new(poll),
            gate: WriteGate::new(shared.uplink.clone()),
            scheduler: Scheduler::new(settings.scheduler, now),
            shard,
            shard_rate: shared.uplink.get_rate(),
            queue_detector: DownlinkQueueDetector::default(),
            is_relay: settings.is_relay,
            reported_bytes: 0,
            granted_bytes: InvitedBytes::default(),
            request_queue: RequestQueue::new(now),
            grant_queue: GrantQueue::default(),
            links: Table::new(),
            channels: Table::new(),
            streams: Table::new(),
            outboxes: shared.workers.iter().map(|_| Vec::new()).collect(),
            readable_links: Vec::new(),
            deferred_links: BTreeSet::new(),
            teardowns: TeardownPacer::new(now),
            updated_streams: Vec::new(),
            read_buffer: vec![0; IO_BUFFER_SIZE].into(),
            frame_buffer: Vec::new(),
            write_buffer: vec![0; write_path::WRITE_BUFFER_SIZE].into(),
            timer: MaintenanceTimer::new(now),
            memory: MemoryAccount::default(),
            statistics: Statistics::default(),
            history: History::open(settings.history_file.as_deref())?,
            shared,
        })
    }

    pub fn run_event_loop(mut self) {
        let mut events = Events::with_capacity(MAX_EVENTS_PER_ITERATION);
        let mut commands = Vec::new();
        let mut wake_at = self.now;
        while !self.is_stopped {
            if self.is_batching_events && wake_at > self.now {
                thread::sleep(EVENT_BATCH_DURATION);
            }
            self.sockets.wait_for_events(&mut events, wake_at);
            self.now = Instant::now();
            self.synchronize_memory();

            self.shared.workers[self.index].take_commands(&mut commands);
            commands
                .drain(..)
                .for_each(|command| self.handle_command(command));
            events.iter().for_each(|event| self.handle_event(event));
            self.run_deferred_teardowns();
            self.read_links();
            self.serve_request_queue();
            self.serve_grant_queue();
            self.run_maintenance();
            self.flush_outboxes();

            let write_at = self.write_sockets();
            self.flush_outboxes();
            wake_at = if self.readable_links.is_empty() && !self.teardowns.has_backlog() {
                let tick_at = self.schedule_tick();
                write_at.map_or(tick_at, |write_at| write_at.min(tick_at))
            } else {
                self.now
            };
        }
        self.history.flush_records();
    }

    pub fn stop_event_loop(&mut self) {
        self.is_stopped = true;
    }

    fn handle_event(&mut self, event: &Event) {
        match self.sockets.get_owner(event.token().0) {
            Some(SocketOwner::Link(key)) => self.handle_link_event(key, event),
            Some(SocketOwner::Stream(key)) => self.handle_stream_event(key, event),
            None => {}
        }
    }

    fn handle_command(&mut self, command: Command) {
        match command {
            Command::Call(call) => call(self),
            Command::Forward { key, batch, demand } => self.enqueue_cells(key, batch, demand),
            Command::Drained {
                key,
                byte_count,
                next_wait,
            } => self.record_drained(key, byte_count, next_wait),
        }
    }

    /// Runs `command` at once if `worker` is this one, and otherwise adds it to that worker's batch.
    fn send_command(&mut self, worker: usize, command: Command) {
        if worker == self.index {
            self.handle_command(command);
        } else {
            self.outboxes[worker].push(command);
        }
    }

    fn send_call(&mut self, worker: usize, call: impl FnOnce(&mut Self) + Send + 'static) {
        self.send_command(worker, Command::Call(Box::new(call)));
    }

    fn flush_outboxes(&mut self) {
        for (outbox, worker) in self.outboxes.iter_mut().zip(&self.shared.workers) {
            if !outbox.is_empty() {
                worker.push_commands(outbox.drain(..));
            }
        }
    }

    fn to_address(&self, key: Key) -> Address {
        Address {
            worker: self.index,
            key,
        }
    }
}

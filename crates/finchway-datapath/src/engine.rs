//! The state machine of one worker. Its submodules route events between the tables.
//!
//! | Module | Job |
//! |---|---|
//! | `commands` | Dispatch, and the way of a command to its stream |
//! | `sockets` | Registration and retry timers |
//! | `links` | Reading frames, queueing control frames, liveness |
//! | `channels`, `grants` | Cells and credit of open circuits |
//! | `circuit_setup`, `teardown` | The start and the end of a channel |
//! | `cell_packing`, `multiplexing` | Streams into cells and back, where a circuit ends |
//! | `streams`, `client_streams`, `far_streams` | A stream's life cycle; open and resume |
//! | `failover` | Probe timers, and the requests between a circuit and its standby |
//! | `activation` | The slots of a standby that carries streams |
//! | `stream_sockets`, `stream_reads` | A stream's socket |
//! | `writes`, `padding` | What is written next |
//! | `maintenance`, `eviction` | The timer, and the memory limit |

mod activation;
mod cell_packing;
mod channels;
mod circuit_setup;
mod client_streams;
mod commands;
mod demotion;
mod eviction;
mod failover;
mod far_streams;
mod final_receipt;
mod grants;
#[cfg(any(test, feature = "testing"))]
mod invariants;
mod links;
mod maintenance;
mod multiplexing;
mod padding;
mod sockets;
mod stream_reads;
mod stream_sockets;
mod streams;
mod teardown;
mod writes;

use std::{
    cmp::Reverse,
    collections::{BTreeSet, BinaryHeap, VecDeque},
    mem,
    sync::Arc,
    time::{Duration, Instant},
};

use finchway_protocol::{extension::ExtensionSet, message::StreamToken};
use finchway_scheduler::{
    SchedulerKind,
    priority::{Scheduler, Shard},
};
use foldhash::HashMap;
use rand::{SeedableRng, rngs::StdRng};

use self::{maintenance::MaintenanceTimer, teardown::Teardown};
use crate::{
    circuit::channel::Channel,
    command::{CommandBatch, StreamAction, WorkerCommand},
    effect::{CircuitUpdate, Effect},
    egress::{Egress, FlowOwner, teardown_pacer::TeardownPacer},
    history::History,
    ingress::Ingress,
    link::LinkState,
    memory::{Charge, MemoryAccount},
    settings::EngineSettings,
    shared::Shared,
    socket::{
        Pacing, Readiness,
        table::{SocketOwner, SocketTable},
    },
    statistics::Statistics,
    stream::state::StreamState,
    table::{Address, ChannelKey, ChannelKind, LinkKey, LinkKind, StreamKey, StreamKind, Table},
    tick::TickTimer,
    tls::PlaintextBuffer,
};

/// The most that one socket is read, or written, before the others get their turn.
const IO_BUFFER_SIZE: usize = 128 * 1024;

/// Owns some of a node's links, with their channels and streams.
///
/// In each iteration of its loop, the driver calls:
///
/// 1. [`handle_command`](Self::handle_command) and [`handle_event`](Self::handle_event), for all that are pending.
/// 2. [`read_links`](Self::read_links).
/// 3. [`handle_timeout`](Self::handle_timeout), whether or not a timeout is due.
/// 4. [`write_next_socket`](Self::write_next_socket), until it returns false.
/// 5. [`finish_iteration`](Self::finish_iteration), and sleeps until then.
/// 6. [`poll_timeout`](Self::poll_timeout), and waits for an event until then at most.
///
/// After steps 2, 3 and 4 it drains [`poll_event`](Self::poll_event). `now` never decreases.
pub struct Engine {
    index: usize,
    shared: Arc<Shared>,
    now: Instant,
    /// The time for which the host has been suspended, and `now` has not advanced.
    suspended_duration: Duration,
    /// The client shuts down. This also covers streams that arrive from another worker later.
    is_resetting_streams: bool,
    rng: StdRng,

    sockets: SocketTable,
    links: Table<LinkKind, LinkState>,
    channels: Table<ChannelKind, Channel>,
    streams: Table<StreamKind, Box<StreamState>>,

    egress: Egress,
    scheduler: Scheduler<FlowOwner>,
    is_relay: bool,
    extensions: ExtensionSet,
    padding_resumes_at: Instant,
    ingress: Ingress,

    effects: VecDeque<Effect>,
    /// Commands for each worker. This worker runs its own at the end of the current event.
    outboxes: Vec<VecDeque<WorkerCommand>>,
    /// Work for streams that are on their way to this worker.
    waiting_actions: HashMap<StreamToken, Vec<StreamAction>>,
    /// Links that may have unread bytes.
    readable_links: Vec<LinkKey>,
    /// `Create` frames in the current iteration.
    circuit_request_count: usize,
    /// Links whose control frames wait for a write to share: until when, and since when.
    deferred_links: BTreeSet<(Instant, LinkKey, Instant)>,
    teardowns: TeardownPacer<Teardown>,
    /// Streams that received messages from the link being read.
    updated_streams: Vec<StreamKey>,
    /// The streams that share the rate at which input is discarded.
    draining_streams: BTreeSet<StreamKey>,
    /// The channel whose cells are being written. Its monitor is updated once, after the last of them.
    served_channel: Option<ChannelKey>,
    read_buffer: Box<[u8]>,
    frame_buffer: PlaintextBuffer,
    write_buffer: Box<[u8]>,
    record_buffer: Vec<u8>,

    probe_timers: BinaryHeap<Reverse<(Instant, ChannelKey)>>,
    timer: MaintenanceTimer,
    /// Clients, endpoints and the baseline schedulers wake for every event.
    ticks: Option<TickTimer>,
    memory: MemoryAccount,
    statistics: Statistics,
    history: History,
    #[cfg(any(test, feature = "testing"))]
    violations: Vec<finchway_protocol::ProtocolError>,
}

impl Engine {
    /// Returns what the engines of one node share, and the engines in order of their worker index.
    pub fn create_all(settings: &EngineSettings, now: Instant) -> (Arc<Shared>, Vec<Self>) {
        let shared = Arc::new(Shared::new(settings, now));
        let mut rng = StdRng::from_seed(settings.seed);
        let shards = Shard::create_all(settings.worker_count);
        let engines = shards.into_iter().enumerate().map(|(index, shard)| Self {
            index,
            shared: shared.clone(),
            now,
            suspended_duration: Duration::ZERO,
            is_resetting_streams: false,
            rng: StdRng::from_rng(&mut rng),
            sockets: SocketTable::default(),
            links: Table::new(),
            channels: Table::new(),
            streams: Table::new(),
            egress: Egress::new(shared.uplink.clone(), shard, now),
            scheduler: Scheduler::new(settings.scheduler, now),
            is_relay: settings.is_relay,
            extensions: settings.extensions,
            padding_resumes_at: now,
            ingress: Ingress::new(index, shared.downlink.clone(), settings.scheduler, now),
            effects: VecDeque::new(),
            outboxes: (0..settings.worker_count)
                .map(|_| VecDeque::new())
                .collect(),
            waiting_actions: HashMap::default(),
            readable_links: Vec::new(),
            circuit_request_count: 0,
            deferred_links: BTreeSet::new(),
            teardowns: TeardownPacer::new(now),
            updated_streams: Vec::new(),
            draining_streams: BTreeSet::new(),
            served_channel: None,
            read_buffer: vec![0; IO_BUFFER_SIZE].into(),
            frame_buffer: PlaintextBuffer::default(),
            write_buffer: vec![0; writes::WRITE_BUFFER_SIZE].into(),
            record_buffer: Vec::new(),
            probe_timers: BinaryHeap::new(),
            timer: MaintenanceTimer::new(now),
            ticks: (settings.is_relay && settings.scheduler == SchedulerKind::Paced)
                .then(|| TickTimer::new(now)),
            memory: MemoryAccount::default(),
            statistics: Statistics::default(),
            history: History::new(settings.records_history),
            #[cfg(any(test, feature = "testing"))]
            violations: Vec::new(),
        });
        let mut engines: Vec<_> = engines.collect();
        engines.iter_mut().for_each(Self::synchronize_memory);
        (shared, engines)
    }

    /// Takes an event of the socket that [`Effect::RegisterSocket`] gave `index`.
    pub fn handle_event(&mut self, index: usize, readiness: Readiness, now: Instant) {
        self.now = now;
        if let (Some(ticks), Some(pacing)) = (&mut self.ticks, self.sockets.get_pacing(index)) {
            ticks.record_event(match pacing {
                Pacing::Paced => self.egress.get_min_rtt(index),
                Pacing::Unpaced => Duration::ZERO,
            });
        }
        match self.sockets.get_owner(index) {
            Some(SocketOwner::Link(key)) => self.handle_link_event(key, index, readiness),
            Some(SocketOwner::Stream(key)) => self.handle_stream_event(key, index, readiness),
            None => {}
        }
        self.finish_event();
    }

    /// Runs the timers that are due, and starts a round of writes.
    pub fn handle_timeout(&mut self, now: Instant) {
        self.now = now;
        self.synchronize_memory();
        self.run_deferred_teardowns();
        self.run_probe_timers();
        self.finish_event();
        self.serve_ingress();
        self.run_maintenance();
        self.start_write_round();
    }

    pub fn poll_event(&mut self) -> Option<Effect> {
        if let Some(event) = self.history.pop_event() {
            return Some(Effect::RecordHistory(event));
        }
        // A stream's updates from this worker precede its transfer, and so those from the next.
        self.effects.pop_front().or_else(|| {
            let worker = self.outboxes.iter().position(|outbox| !outbox.is_empty())?;
            let batch = CommandBatch(mem::take(&mut self.outboxes[worker]).into());
            Some(Effect::Send { worker, batch })
        })
    }

    /// Returns the earliest time for the iteration after the one that `started_at`.
    pub fn finish_iteration(&mut self, started_at: Instant) -> Instant {
        let has_work = self.has_pending_input() || self.egress.is_round_incomplete(self.now);
        match &mut self.ticks {
            Some(ticks) if !has_work => ticks.finish_iteration(started_at),
            _ => self.now,
        }
    }

    /// Returns the latest time for the next iteration.
    pub fn poll_timeout(&mut self) -> Instant {
        if self.has_pending_input() {
            return self.now;
        }
        let tick_at = self.schedule_tick();
        let tick_at = self
            .poll_probe_timeout()
            .map_or(tick_at, |time| time.min(tick_at));
        self.get_write_timeout()
            .map_or(tick_at, |write_at| write_at.min(tick_at))
    }

    fn has_pending_input(&self) -> bool {
        !self.readable_links.is_empty() || self.teardowns.has_backlog()
    }

    /// Runs the commands that this worker has sent to itself, and removes closed entries. The caller
    /// must not index a table afterwards with a key from before.
    fn finish_event(&mut self) {
        while let Some(command) = self.outboxes[self.index].pop_front() {
            self.run_worker_command(command);
        }
        while let Some(key) = self.streams.pop_closed_key() {
            self.remove_stream(key);
        }
        while let Some(key) = self.channels.pop_closed_key() {
            let mut channel = self.channels.remove(key);
            self.scheduler.remove_flow(channel.flow);
            self.memory
                .replace_charge(&mut channel.charge, Charge::default());
        }
        while let Some(key) = self.links.pop_closed_key() {
            let link = self.links.remove(key);
            self.scheduler.remove_flow(link.control_flow);
            self.ingress.remove_link(link.socket_index);
            self.deregister_socket(link.socket_index);
        }
    }

    fn send_command(&mut self, worker: usize, command: WorkerCommand) {
        self.outboxes[worker].push_back(command);
    }

    fn report_circuit(&mut self, key: ChannelKey, update: CircuitUpdate) {
        self.effects.push_back(Effect::Circuit(key, update));
    }

    fn to_address(&self, key: ChannelKey) -> Address {
        Address {
            worker: self.index,
            key,
        }
    }
}

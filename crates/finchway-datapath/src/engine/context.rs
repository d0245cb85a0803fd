//! The state that all layers of a worker use.

use std::{
    collections::VecDeque,
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use finchway_protocol::reason::RefusalReason;
use finchway_scheduler::priority::{Scheduler, Shard};
use rand::rngs::StdRng;

use crate::{
    command::WorkerCommand,
    effect::{CircuitUpdate, Effect},
    egress::{Egress, FlowOwner},
    history::History,
    ingress::Ingress,
    memory::MemoryAccount,
    settings::EngineSettings,
    shared::Shared,
    socket::{
        Pacing, Socket, SocketOption,
        table::{SocketOwner, SocketTable},
    },
    statistics::{Statistics, count_reason},
    table::{Address, ChannelKey},
};

pub(super) struct Context {
    /// The worker's index.
    pub index: usize,
    pub shared: Arc<Shared>,
    pub now: Instant,
    /// The time for which the host has been suspended, and `now` has not advanced.
    pub suspended_duration: Duration,
    pub rng: StdRng,
    pub sockets: SocketTable,
    pub egress: Egress,
    pub scheduler: Scheduler<FlowOwner>,
    pub ingress: Ingress,
    pub effects: VecDeque<Effect>,
    /// Commands for each worker. This worker runs its own at the end of the current event.
    pub outboxes: Vec<VecDeque<WorkerCommand>>,
    pub memory: MemoryAccount,
    pub statistics: Statistics,
    pub history: History,
    #[cfg(any(test, feature = "testing"))]
    pub violations: Vec<finchway_protocol::ProtocolError>,
    /// While present, records each message that a circuit's end receives.
    #[cfg(test)]
    pub received_messages: Option<Vec<String>>,
}

impl Context {
    pub fn new(
        index: usize,
        shared: Arc<Shared>,
        shard: Shard,
        rng: StdRng,
        settings: &EngineSettings,
        now: Instant,
    ) -> Self {
        Self {
            index,
            now,
            suspended_duration: Duration::ZERO,
            rng,
            sockets: SocketTable::default(),
            egress: Egress::new(shared.uplink.clone(), shard, now),
            scheduler: Scheduler::new(settings.scheduler, now),
            ingress: Ingress::new(index, shared.downlink.clone(), settings.scheduler, now),
            shared,
            effects: VecDeque::new(),
            outboxes: (0..settings.worker_count)
                .map(|_| VecDeque::new())
                .collect(),
            memory: MemoryAccount::default(),
            statistics: Statistics::default(),
            history: History::new(settings.records_history),
            #[cfg(any(test, feature = "testing"))]
            violations: Vec::new(),
            #[cfg(test)]
            received_messages: None,
        }
    }

    pub fn send_command(&mut self, worker: usize, command: WorkerCommand) {
        self.outboxes[worker].push_back(command);
    }

    pub fn report_circuit(&mut self, key: ChannelKey, update: CircuitUpdate) {
        self.effects.push_back(Effect::Circuit(key, update));
    }

    pub fn to_address(&self, key: ChannelKey) -> Address {
        Address {
            worker: self.index,
            key,
        }
    }

    pub fn count_refusal(&mut self, reason: RefusalReason) {
        count_reason(&mut self.statistics.refusal_counts, reason);
    }

    pub fn get_spare_queue_bytes(&self) -> usize {
        let flow_count = self.scheduler.get_ready_flow_count();
        self.memory
            .get_spare_queue_bytes(self.egress.get_shard_rate(), flow_count)
    }

    pub fn register_socket(
        &mut self,
        socket: &Socket,
        owner: SocketOwner,
        pacing: Pacing,
    ) -> io::Result<usize> {
        // Closing is a reset by default, so that not even a crash looks like a clean end of file.
        socket.set_option(SocketOption::ResetOnClose(true))?;
        socket.set_option(SocketOption::NoDelay)?;
        let index = self.sockets.peek_next_index();
        if pacing == Pacing::Paced {
            self.egress.add_socket(index, socket.clone(), self.now)?;
        }
        self.effects
            .push_back(Effect::RegisterSocket(index, socket.clone()));
        Ok(self
            .sockets
            .insert_socket(Some(socket.clone()), owner, pacing))
    }

    /// The socket's flows must have been removed from the scheduler.
    pub fn deregister_socket(&mut self, index: usize) {
        self.scheduler.unblock_socket(index);
        let (Some(socket), pacing) = self.sockets.remove_socket(index) else {
            return;
        };
        if pacing == Pacing::Paced {
            self.egress.remove_socket(index);
        }
        self.effects.push_back(Effect::DeregisterSocket(socket));
    }

    pub fn unblock_socket(&mut self, index: usize) {
        self.sockets.set_retry_timer(index, None);
        self.scheduler.unblock_socket(index);
    }

    pub fn count_write(&mut self, byte_count: usize) {
        self.ingress.record_write(byte_count, self.now);
        self.statistics.record_write(byte_count);
    }
}

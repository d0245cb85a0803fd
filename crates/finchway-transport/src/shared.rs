//! What the workers and the handles of one data path share.

use std::{io, mem, sync::Arc, time::Instant};

use mio::{Poll, Token, Waker};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use finchway_protocol::message::StreamToken;
use finchway_scheduler::DownlinkBudget;

use crate::{
    DataPathSettings, DataPathStatus,
    memory::MemoryBudget,
    metrics::Statistics,
    stream_registry::StreamRegistry,
    table::Key,
    worker::{Command, Worker},
    write_gate::Uplink,
};

pub(crate) const WAKER_TOKEN: Token = Token(usize::MAX);

/// Names a link or channel from outside the worker that owns it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Address {
    pub worker: usize,
    pub key: Key,
}

pub(crate) struct Shared {
    pub workers: Vec<WorkerSlot>,
    pub uplink: Arc<Uplink>,
    pub downlink: DownlinkBudget,
    pub memory: MemoryBudget,
    pub streams: Mutex<StreamRegistry>,
}

pub(crate) struct WorkerSlot {
    commands: Mutex<Vec<Command>>,
    waker: Waker,
    /// A copy that the worker refreshes on its timer.
    pub statistics: Mutex<Statistics>,
}

impl Shared {
    pub fn new(settings: &DataPathSettings, polls: &[Poll]) -> io::Result<Self> {
        let workers = polls.iter().map(|poll| {
            Ok(WorkerSlot {
                commands: Mutex::default(),
                waker: Waker::new(poll.registry(), WAKER_TOKEN)?,
                statistics: Mutex::default(),
            })
        });
        Ok(Self {
            workers: workers.collect::<io::Result<_>>()?,
            uplink: Arc::new(Uplink::new(
                settings.scheduler,
                settings.bandwidth_rate,
                Instant::now(),
            )),
            downlink: DownlinkBudget::new(Instant::now()),
            memory: MemoryBudget::new(settings.max_queue_memory),
            streams: Mutex::new(StreamRegistry::new(Instant::now())),
        })
    }

    pub fn post_to_worker(&self, worker: usize, call: impl FnOnce(&mut Worker) + Send + 'static) {
        self.workers[worker].push_commands([Command::Call(Box::new(call))]);
    }

    pub fn post_to_all_workers(&self, call: fn(&mut Worker)) {
        (0..self.workers.len()).for_each(|worker| self.post_to_worker(worker, call));
    }

    pub fn post_to_owner(
        &self,
        address: Address,
        call: impl FnOnce(&mut Worker, Key) + Send + 'static,
    ) {
        self.post_to_worker(address.worker, move |worker| call(worker, address.key));
    }

    /// Runs `call` on the stream's current worker, unless the stream is closed.
    pub fn post_to_stream(
        &self,
        token: StreamToken,
        call: impl FnOnce(&mut Worker, Key) + Send + 'static,
    ) {
        let Ok(location) = self.streams.lock().locate_stream(token) else {
            return;
        };
        self.post_to_worker(location.worker, move |worker| {
            worker.visit_stream(
                token,
                Box::new(|worker, key| {
                    if let Ok(key) = key {
                        call(worker, key);
                    }
                }),
            );
        });
    }

    pub fn call_worker<T: Send + 'static>(
        &self,
        worker: usize,
        call: impl FnOnce(&mut Worker) -> T + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (sender, receiver) = oneshot::channel();
        self.post_to_worker(worker, |worker| drop(sender.send(call(worker))));
        receiver
    }

    pub fn sum_statistics(&self) -> Statistics {
        let mut total = Statistics::default();
        for worker in &self.workers {
            total.add_counts(&worker.statistics.lock());
        }
        total
    }

    pub fn get_status(&self) -> DataPathStatus {
        let total = self.sum_statistics();
        DataPathStatus {
            link_count: total.link_count,
            circuit_count: total.circuit_count,
            stream_count: total.stream_count,
            relayed_bytes: total.relayed_bytes,
            sent_bytes: total.sent_bytes,
            received_bytes: total.received_bytes,
            uplink_estimate_bytes_per_second: self.uplink.get_rate(),
            queue_memory_bytes: self.memory.get_used_bytes() as u64,
            kernel_unsent_bytes: total.kernel_unsent_bytes,
        }
    }
}

impl WorkerSlot {
    /// Wakes the worker only if its queue was empty, so a batch costs at most one system call.
    pub fn push_commands(&self, commands: impl IntoIterator<Item = Command>) {
        let mut queue = self.commands.lock();
        let was_empty = queue.is_empty();
        queue.extend(commands);
        drop(queue);
        if was_empty {
            self.waker.wake().expect("an eventfd accepts a write");
        }
    }

    /// Exchanges the queued commands with the empty `buffer`.
    pub fn take_commands(&self, buffer: &mut Vec<Command>) {
        mem::swap(&mut *self.commands.lock(), buffer);
    }
}

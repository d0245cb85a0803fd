//! What the engines of one node share with each other and with the control plane.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use finchway_protocol::{message::StreamToken, stream::DEFAULT_RESUME_TIMEOUT};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    circuit::standby_table::StandbyTable, egress::Uplink, ingress::Downlink, memory::MemoryBudget,
    settings::EngineSettings, statistics::Statistics, stream::registry::StreamRegistry,
};

pub struct Shared {
    pub(crate) uplink: Arc<Uplink>,
    pub(crate) downlink: Arc<Downlink>,
    pub(crate) memory: MemoryBudget,
    pub(crate) streams: Mutex<StreamRegistry>,
    /// At a far end: the standbys of each circuit whose move request is unused.
    pub(crate) standbys: Mutex<StandbyTable>,
    resume_timeout: Mutex<Duration>,
    is_quota_exhausted: AtomicBool,
    /// A copy for each worker, which it refreshes on its timer.
    pub(crate) statistics: Vec<Mutex<Statistics>>,
}

/// The inputs of admission control.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    /// Bytes in queues, in streams' buffers, also the kernel's, and reserved for credit. Windows stop
    /// growing before admission refuses.
    pub queue_memory: u64,
    pub max_queue_memory: u64,
    /// A new stream must be refused, because the open ones may need all memory, or all of `tcp_mem`.
    pub lacks_stream_memory: bool,
    /// The smoothed lateness of the slowest worker's timer.
    pub event_loop_lag: Duration,
    /// Bytes per second written for low-rate circuits, averaged over about a second.
    pub interactive_rate: u64,
    /// The same if each open circuit had the mean rate of the last few seconds.
    pub sustained_interactive_rate: u64,
    /// The part of `interactive_rate` that the node demotes if it needs the room.
    pub excess_rate: u64,
    /// Bytes per second of all cells sent, averaged over a few seconds.
    pub relayed_rate: u64,
    /// The measured or configured ceiling of the uplink in bytes per second, once there is one.
    pub uplink_capacity: Option<u64>,
    pub stream_count: usize,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DataPathStatus {
    pub link_count: u64,
    pub circuit_count: u64,
    pub stream_count: u64,
    pub relayed_bytes: u64,
    /// All bytes written to, and read from, links and paced destination sockets.
    pub sent_bytes: u64,
    pub received_bytes: u64,
    /// Those reads and writes that were smaller than one full segment.
    #[serde(default)]
    pub small_transfer_count: u64,
    pub uplink_estimate_bytes_per_second: u64,
    pub queue_memory_bytes: u64,
    pub kernel_unsent_bytes: u64,
}

impl Shared {
    pub(crate) fn new(settings: &EngineSettings, now: Instant) -> Self {
        Self {
            uplink: Arc::new(Uplink::new(
                settings.scheduler,
                settings.bandwidth_rate,
                now,
            )),
            downlink: Arc::new(Downlink::new(settings.worker_count, now)),
            memory: MemoryBudget::new(settings.max_queue_memory),
            streams: Mutex::new(StreamRegistry::new(now)),
            standbys: Mutex::default(),
            resume_timeout: Mutex::new(DEFAULT_RESUME_TIMEOUT),
            is_quota_exhausted: AtomicBool::new(false),
            statistics: (0..settings.worker_count)
                .map(|_| Mutex::default())
                .collect(),
        }
    }

    /// Returns the worker that must receive the command which creates the client's stream `locator`.
    pub fn reserve_stream(&self, locator: StreamToken) -> usize {
        // The stream moves to its circuit's worker when it is attached.
        let worker = 0;
        self.streams.lock().record_transfer(locator, worker);
        worker
    }

    /// Returns the worker that owns the stream, or is about to, unless the stream is closed.
    pub fn find_stream_worker(&self, token: StreamToken) -> Option<usize> {
        Some(self.streams.lock().locate_stream(token).ok()?.worker)
    }

    pub fn list_open_streams(&self) -> Vec<StreamToken> {
        self.streams.lock().list_open_tokens()
    }

    pub fn has_streams(&self) -> bool {
        self.streams.lock().has_open_tokens()
    }

    pub fn get_uplink(&self) -> &Uplink {
        &self.uplink
    }

    pub fn get_downlink(&self) -> &Arc<Downlink> {
        &self.downlink
    }

    pub fn set_memory_limit(&self, max_queue_memory: u64) {
        self.memory.set_limit(max_queue_memory);
    }

    pub fn set_store_memory(&self, byte_count: usize) {
        self.memory.set_store_bytes(byte_count);
    }

    /// Sets the kernel's memory for TCP above which it restricts all sockets of the host, and whether
    /// it does so now.
    pub fn set_tcp_memory_limit(&self, byte_count: u64, is_under_pressure: bool) {
        self.memory.set_tcp_limit(byte_count, is_under_pressure);
    }

    /// As [`Self::set_memory_limit`], but buffers beyond a lower limit drain, and are not evicted.
    pub fn reload_memory_limit(&self, max_queue_memory: u64) {
        self.memory.reload_limit(max_queue_memory);
    }

    /// Sets the memory for all that `max_queue_memory` covers, and for every stream's minimum windows.
    /// The kernel holds at most `max_tcp_bytes` of those.
    pub fn set_total_memory_limit(&self, byte_count: u64, max_tcp_bytes: u64) {
        self.memory.set_total_limit(byte_count, max_tcp_bytes);
    }

    /// Returns the bytes that are in the kernel's buffers of streams, or may go there.
    pub fn get_socket_memory(&self) -> u64 {
        self.memory.read_totals().socket as u64
    }

    /// Sets how long a far end keeps a detached stream.
    pub fn set_resume_timeout(&self, resume_timeout: Duration) {
        *self.resume_timeout.lock() = resume_timeout;
    }

    pub(crate) fn get_resume_timeout(&self) -> Duration {
        *self.resume_timeout.lock()
    }

    /// While `is_exhausted`, a far end gives up each detached stream and reads slowly from its server.
    pub fn set_quota_exhausted(&self, is_exhausted: bool) {
        self.is_quota_exhausted
            .store(is_exhausted, Ordering::Relaxed);
    }

    pub(crate) fn is_quota_exhausted(&self) -> bool {
        self.is_quota_exhausted.load(Ordering::Relaxed)
    }

    pub fn get_load(&self) -> Load {
        let memory = self.memory.read_totals();
        let mut load = Load {
            queue_memory: memory.sum_elastic_bytes() as u64,
            max_queue_memory: memory.limit as u64,
            lacks_stream_memory: !memory.admits_stream(),
            uplink_capacity: self.uplink.get_capacity(),
            ..Load::default()
        };
        for statistics in &self.statistics {
            let statistics = statistics.lock();
            load.event_loop_lag = load.event_loop_lag.max(statistics.event_loop_lag);
            load.stream_count += statistics.stream_count as usize;
            load.interactive_rate += statistics.interactive_rate as u64;
            load.sustained_interactive_rate += statistics.sustained_interactive_rate as u64;
            load.excess_rate += statistics.excess_rate as u64;
            load.relayed_rate += statistics.relayed_rate as u64;
        }
        load
    }

    pub fn sum_statistics(&self) -> Statistics {
        let mut total = Statistics::default();
        for statistics in &self.statistics {
            total.add_counts(&statistics.lock());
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
            small_transfer_count: total.small_transfer_count,
            uplink_estimate_bytes_per_second: self.uplink.get_rate(),
            queue_memory_bytes: self.memory.read_totals().sum_elastic_bytes() as u64,
            kernel_unsent_bytes: total.kernel_unsent_bytes,
        }
    }
}

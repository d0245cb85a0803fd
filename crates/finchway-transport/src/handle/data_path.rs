use std::{
    io,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    thread,
    time::Duration,
};

use finchway_protocol::{
    message::{MAX_HOST_LENGTH, Target},
    reason::RefusalReason,
};
use finchway_scheduler::{SchedulerKind, shards::Shard};
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};

use super::{CircuitAcceptor, Link, Stream};
use crate::{
    metrics::MetricsCollector, shared::Shared, tls::TlsStream, worker::Worker, write_gate::Uplink,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DataPathSettings {
    pub scheduler: SchedulerKind,
    /// A ceiling for the pacer, in bytes per second.
    pub bandwidth_rate: Option<u64>,
    pub max_queue_memory: u64,
    pub worker_threads: usize,
    /// The node passes its input on over its uplink, so its writes determine what it receives.
    pub is_relay: bool,
    /// Where to append [`history`](crate::history) records. Only for testing networks.
    pub history_file: Option<PathBuf>,
}

impl Default for DataPathSettings {
    fn default() -> Self {
        Self {
            scheduler: SchedulerKind::default(),
            bandwidth_rate: None,
            max_queue_memory: 512 << 20,
            worker_threads: 1,
            is_relay: false,
            history_file: None,
        }
    }
}

/// The inputs of admission control.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    /// Bytes in circuit queues and stream buffers. Windows stop growing before admission refuses.
    pub queue_memory: u64,
    pub max_queue_memory: u64,
    /// The smoothed lateness of the slowest worker's timer.
    pub event_loop_lag: Duration,
    /// Bytes per second written for low-rate circuits, averaged over about a second.
    pub interactive_rate: u64,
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
    pub uplink_estimate_bytes_per_second: u64,
    pub queue_memory_bytes: u64,
    pub kernel_unsent_bytes: u64,
}

/// The worker threads of one node. They stop, and reset all sockets, when the last clone is dropped.
#[derive(Clone)]
pub struct DataPath(Arc<Workers>);

struct Workers {
    shared: Arc<Shared>,
    assigned_link_count: AtomicUsize,
}

impl DataPath {
    pub fn start(settings: &DataPathSettings) -> io::Result<Self> {
        let polls = (0..settings.worker_threads.max(1)).map(|_| mio::Poll::new());
        let polls = polls.collect::<io::Result<Vec<_>>>()?;
        let shared = Arc::new(Shared::new(settings, &polls)?);
        let data_path = Self(Arc::new(Workers {
            shared: shared.clone(),
            assigned_link_count: AtomicUsize::new(0),
        }));
        let shards = Shard::create_all(polls.len());
        for (index, (poll, shard)) in polls.into_iter().zip(shards).enumerate() {
            let worker = Worker::new(index, poll, shard, shared.clone(), settings)?;
            thread::Builder::new()
                .name(format!("data-path-{index}"))
                .spawn(move || worker.run_event_loop())?;
        }
        Ok(data_path)
    }

    /// Takes over an established TLS connection. Without an `acceptor` the peer cannot create
    /// circuits. The acceptor is dropped when the link closes.
    pub async fn add_link(
        &self,
        stream: TlsStream,
        acceptor: Option<Box<dyn CircuitAcceptor>>,
    ) -> io::Result<Link> {
        let (socket, connection) = match stream {
            TlsStream::Client(stream) => {
                let (socket, connection) = stream.into_inner();
                (socket.into_std()?, connection.into())
            }
            TlsStream::Server(stream) => {
                let (socket, connection) = stream.into_inner();
                (socket.into_std()?, connection.into())
            }
        };
        let shared = &self.0.shared;
        let link_index = self.0.assigned_link_count.fetch_add(1, Ordering::Relaxed);
        let add_link = move |worker: &mut Worker| worker.add_link(socket, connection, acceptor);
        let link = shared
            .call_worker(link_index % shared.workers.len(), add_link)
            .await;
        link.map_err(io::Error::other)?
    }

    /// Takes over an application's connection as a detached stream to `target`.
    ///
    /// `early_data` are stream bytes that the caller has already read from `socket`.
    /// `success_reply` is written to `socket` when the stream first opens, before any stream byte.
    pub fn create_stream(
        &self,
        socket: tokio::net::TcpStream,
        target: Target,
        early_data: Vec<u8>,
        success_reply: Vec<u8>,
    ) -> io::Result<Stream> {
        let host_length = target.host.len();
        if host_length > MAX_HOST_LENGTH {
            let message = format!("host length {host_length} exceeds {MAX_HOST_LENGTH}");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        Ok(Stream::create(
            &self.0.shared,
            socket.into_std()?,
            target,
            early_data,
            success_reply,
        ))
    }

    /// Tells the client of every accepted circuit that this node is about to shut down.
    pub fn announce_shutdown(&self) {
        self.0.shared.post_to_all_workers(Worker::announce_shutdown);
    }

    /// Counts a refused connection or stream as one refused circuit.
    pub fn count_refusal(&self, reason: RefusalReason) {
        self.0
            .shared
            .post_to_worker(0, move |worker| worker.count_refusal(reason));
    }

    /// Applies `bandwidth_rate` and `max_queue_memory`; the other settings need a restart.
    pub fn reload_settings(&self, settings: &DataPathSettings) {
        self.0
            .shared
            .uplink
            .set_bandwidth_rate(settings.bandwidth_rate);
        self.0.shared.memory.set_limit(settings.max_queue_memory);
    }

    /// Registers the metrics under names without the `finchway_` prefix, which `registry` adds.
    pub fn register_metrics(&self, registry: &mut Registry) {
        registry.register_collector(Box::new(MetricsCollector(self.0.shared.clone())));
    }

    pub fn get_uplink(&self) -> &Uplink {
        &self.0.shared.uplink
    }

    /// Cheap enough to call for every circuit request, also from a [`CircuitAcceptor`].
    pub fn get_load(&self) -> Load {
        let shared = &self.0.shared;
        let mut load = Load {
            queue_memory: shared.memory.get_used_bytes() as u64,
            max_queue_memory: shared.memory.get_limit() as u64,
            uplink_capacity: shared.uplink.get_capacity(),
            ..Load::default()
        };
        for worker in &shared.workers {
            let statistics = worker.statistics.lock();
            load.event_loop_lag = load.event_loop_lag.max(statistics.event_loop_lag);
            load.stream_count += statistics.stream_count as usize;
            load.interactive_rate += statistics.interactive_rate as u64;
        }
        load
    }

    pub fn get_status(&self) -> DataPathStatus {
        self.0.shared.get_status()
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        self.shared.post_to_all_workers(Worker::stop_event_loop);
    }
}

use std::{
    io,
    os::fd::RawFd,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use finchway_datapath::{
    Command, DataPathStatus, Downlink, Engine, EngineSettings, Load, StreamCommand, Uplink,
};
use finchway_protocol::{
    extension::ExtensionSet,
    message::{MAX_HOST_LENGTH, Target},
    random::generate_secret,
    reason::{RefusalReason, ResetReason},
};
use finchway_scheduler::SchedulerKind;
use prometheus_client::registry::Registry;
use tokio::sync::oneshot;

use super::{CircuitAcceptor, Link, Stream};
use crate::{
    LocalStream, Permit,
    handover::{InheritedStreams, PausedWorkers, RestoredStream},
    host_memory::{check_queue_memory, compute_default_queue_memory, compute_memory_limits},
    inbox::{Inboxes, Request},
    linux_socket::LinuxSocket,
    metrics::MetricsCollector,
    tls::TlsStream,
    window_restoration::{RestorationStatus, WindowPrivilege, WindowRestorer},
    worker::Worker,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DataPathSettings {
    pub scheduler: SchedulerKind,
    /// A ceiling for the pacer, in bytes per second.
    pub bandwidth_rate: Option<u64>,
    pub max_queue_memory: u64,
    pub worker_threads: usize,
    /// While the uplink's rate is below this many bytes per second, the first worker gets all new links.
    pub min_parallel_rate: u64,
    /// Any other node wakes less often while it is idle.
    pub is_relay: bool,
    /// The protocol extensions that the node supports. Hops can tell a client with fewer from other clients.
    pub extensions: ExtensionSet,
    /// Where to append [`history`](crate::history) records. Only for testing networks.
    pub history_file: Option<PathBuf>,
}

impl Default for DataPathSettings {
    fn default() -> Self {
        Self {
            scheduler: SchedulerKind::default(),
            bandwidth_rate: None,
            max_queue_memory: compute_default_queue_memory(),
            worker_threads: 1,
            min_parallel_rate: 0,
            is_relay: false,
            extensions: ExtensionSet::all(),
            history_file: None,
        }
    }
}

/// The worker threads of one node. They stop, and reset all sockets, when the last clone is dropped.
#[derive(Clone)]
pub struct DataPath(Arc<Workers>);

struct Workers {
    inboxes: Arc<Inboxes>,
    assigned_link_count: AtomicUsize,
    min_parallel_rate: u64,
}

impl DataPath {
    pub fn start(settings: &DataPathSettings) -> io::Result<Self> {
        crate::tcp_info::check_kernel_support()?;
        check_queue_memory(settings.max_queue_memory);
        let polls = (0..settings.worker_threads.max(1)).map(|_| mio::Poll::new());
        let polls = polls.collect::<io::Result<Vec<_>>>()?;
        crate::listener::reserve_worker_descriptors(polls.len());
        let limits = compute_memory_limits(settings.max_queue_memory);
        let engine_settings = EngineSettings {
            scheduler: settings.scheduler,
            bandwidth_rate: settings.bandwidth_rate,
            max_queue_memory: limits.queue_bytes,
            worker_count: polls.len(),
            is_relay: settings.is_relay,
            extensions: settings.extensions,
            records_history: settings.history_file.is_some(),
            seed: *generate_secret(),
        };
        let (shared, engines) = Engine::create_all(&engine_settings, Instant::now());
        shared.set_total_memory_limit(limits.total_bytes, limits.tcp_bytes);
        let inboxes = Arc::new(Inboxes::new(shared, &polls, settings.extensions)?);
        let data_path = Self(Arc::new(Workers {
            inboxes: inboxes.clone(),
            assigned_link_count: AtomicUsize::new(0),
            min_parallel_rate: settings.min_parallel_rate,
        }));
        for (index, (poll, engine)) in polls.into_iter().zip(engines).enumerate() {
            let worker = Worker::new(
                index,
                poll,
                engine,
                inboxes.clone(),
                settings.history_file.as_deref(),
            )?;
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
        let (socket, records) = stream.into_parts();
        let inboxes = &self.0.inboxes;
        let link_index = match self.get_uplink().get_rate() < self.0.min_parallel_rate {
            true => 0,
            false => self.0.assigned_link_count.fetch_add(1, Ordering::Relaxed),
        };
        let (reply, link) = oneshot::channel();
        let request = Request::AddLink {
            socket: Arc::new(LinuxSocket(socket.into_std()?)),
            records: Box::new(records),
            acceptor,
            reply,
        };
        inboxes.post_requests(link_index % inboxes.get_worker_count(), [request]);
        link.await.map_err(io::Error::other)?
    }

    /// Takes over an application's connection as a detached stream to `target`.
    ///
    /// `early_data` are stream bytes that the caller has already read from `socket`.
    /// `success_reply` is written to `socket` when the stream first opens, before any stream byte.
    /// `None` has the effect of [`Stream::reply_early`], before the worker can see a reset of `socket`.
    pub fn create_stream(
        &self,
        socket: tokio::net::TcpStream,
        target: Target,
        early_data: Vec<u8>,
        success_reply: impl Into<Option<Vec<u8>>>,
    ) -> io::Result<Stream> {
        check_host_length(&target)?;
        Ok(Stream::create(
            &self.0.inboxes,
            socket.into_std()?,
            target,
            early_data,
            success_reply.into(),
        ))
    }

    /// Lets the workers restore the windows of destinations that connect from now on. A process without
    /// `CAP_NET_ADMIN` asks the helper. Later calls have no effect.
    pub fn enable_window_restoration(&self) -> io::Result<()> {
        let inboxes = &self.0.inboxes;
        if inboxes.window_restorer.get().is_none() {
            let weak_inboxes = Arc::downgrade(inboxes);
            // The stream may have moved to another worker in the meantime.
            let rearm_socket = move |descriptor| {
                if let Some(inboxes) = weak_inboxes.upgrade() {
                    inboxes.post_to_all_workers(|| Request::RearmSocket(descriptor));
                }
            };
            let privilege = WindowPrivilege::select_source();
            _ = (inboxes.window_restorer).set(WindowRestorer::start(privilege, rearm_socket)?);
        }
        Ok(())
    }

    /// Returns `None` before [`Self::enable_window_restoration`].
    pub fn get_restoration_status(&self) -> Option<RestorationStatus> {
        Some(self.0.inboxes.window_restorer.get()?.get_status())
    }

    /// Returns the handshake's window for a destination behind the downlink.
    pub fn select_initial_window(&self) -> crate::InitialWindow {
        match self.0.inboxes.window_restorer.get() {
            Some(restorer) if restorer.can_restore_windows() => crate::InitialWindow::FirstFlight,
            _ => crate::InitialWindow::TwoFlights,
        }
    }

    /// Like [`Self::create_stream`], but the caller is the stream's application.
    pub fn create_local_stream(&self, target: Target) -> io::Result<(Stream, LocalStream)> {
        check_host_length(&target)?;
        Ok(Stream::create_local(&self.0.inboxes, target))
    }

    /// Tells the client of every accepted circuit that this node is about to shut down.
    pub fn announce_shutdown(&self) {
        self.0
            .inboxes
            .post_to_all_workers(|| Request::Command(Command::AnnounceShutdown));
    }

    /// Tells the client of every circuit that ends here that its streams are lost, by a teardown. Unlike
    /// a stream's reset, that waits behind no data and for no credit. Then resets the streams' servers.
    pub fn report_stop(&self) {
        let inboxes = &self.0.inboxes;
        inboxes.post_to_all_workers(|| Request::ReportStop);
        for token in inboxes.shared.list_open_streams() {
            inboxes.post_to_stream(token, StreamCommand::Close(ResetReason::UnknownToken));
        }
    }

    /// Pauses the workers, and calls `execute` with the descriptor of their state, while that, the
    /// streams' sockets and the given ones would survive an `execve`. If this returns, they continue.
    pub fn hand_over(
        &self,
        listeners: Vec<RawFd>,
        monitor_connections: Vec<RawFd>,
        execute: impl FnOnce(RawFd) -> io::Error,
    ) -> io::Error {
        let workers = PausedWorkers::pause(&self.0.inboxes);
        let Err(error) = workers.hand_over(listeners, monitor_connections, execute);
        error
    }

    /// Call before the first link. Returns the number of streams.
    pub fn restore_streams(
        &self,
        streams: InheritedStreams,
        create_permit: impl FnMut(RestoredStream) -> Permit,
    ) -> usize {
        PausedWorkers::restore_streams(&self.0.inboxes, streams, create_permit)
    }

    /// Resets all of a client's streams, and returns once their far ends have confirmed that. Until
    /// then the caller keeps the streams attached.
    pub async fn reset_streams(&self) {
        const POLL_INTERVAL: Duration = Duration::from_millis(10);

        let inboxes = &self.0.inboxes;
        inboxes.post_to_all_workers(|| Request::Command(Command::ResetStreams));
        while inboxes.shared.has_streams() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Charges the descriptors that a relay stores for hidden services to `max_queue_memory`.
    pub fn set_store_memory(&self, byte_count: usize) {
        self.0.inboxes.shared.set_store_memory(byte_count);
    }

    /// Sets how long a far end keeps a detached stream.
    pub fn set_resume_timeout(&self, resume_timeout: Duration) {
        self.0.inboxes.shared.set_resume_timeout(resume_timeout);
    }

    /// While `is_exhausted`, a far end gives up each detached stream and reads slowly from its server.
    pub fn set_quota_exhausted(&self, is_exhausted: bool) {
        self.0.inboxes.shared.set_quota_exhausted(is_exhausted);
    }

    /// Frees the descriptors of the streams that have been detached for over a minute.
    pub fn close_expendable_streams(&self) {
        self.0
            .inboxes
            .post_to_all_workers(|| Request::Command(Command::CloseExpendableStreams));
    }

    /// Counts a refused connection or stream as one refused circuit.
    pub fn count_refusal(&self, reason: RefusalReason) {
        self.0
            .inboxes
            .post_command(0, Command::CountRefusal(reason));
    }

    /// Applies `bandwidth_rate` and `max_queue_memory`; the other settings need a restart.
    pub fn reload_settings(&self, settings: &DataPathSettings) {
        self.get_uplink()
            .set_bandwidth_rate(settings.bandwidth_rate, Instant::now());
        let shared = &self.0.inboxes.shared;
        let limits = compute_memory_limits(settings.max_queue_memory);
        shared.reload_memory_limit(limits.queue_bytes);
        shared.set_total_memory_limit(limits.total_bytes, limits.tcp_bytes);
    }

    /// Registers the metrics under names without the `finchway_` prefix, which `registry` adds.
    pub fn register_metrics(&self, registry: &mut Registry) {
        registry.register_collector(Box::new(MetricsCollector(self.0.inboxes.shared.clone())));
    }

    /// Returns the extensions with which this node answers handshakes.
    pub fn get_extensions(&self) -> ExtensionSet {
        self.0.inboxes.extensions
    }

    pub fn get_uplink(&self) -> &Uplink {
        self.0.inboxes.shared.get_uplink()
    }

    pub fn get_downlink(&self) -> &Arc<Downlink> {
        self.0.inboxes.shared.get_downlink()
    }

    /// Cheap enough to call for every circuit request, also from a [`CircuitAcceptor`].
    pub fn get_load(&self) -> Load {
        self.0.inboxes.shared.get_load()
    }

    pub fn get_status(&self) -> DataPathStatus {
        self.0.inboxes.shared.get_status()
    }
}

fn check_host_length(target: &Target) -> io::Result<()> {
    let host_length = target.host.len();
    if host_length > MAX_HOST_LENGTH {
        let message = format!("host length {host_length} exceeds {MAX_HOST_LENGTH}");
        return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
    }
    Ok(())
}

impl Drop for Workers {
    fn drop(&mut self) {
        self.inboxes.post_to_all_workers(|| Request::Stop);
    }
}

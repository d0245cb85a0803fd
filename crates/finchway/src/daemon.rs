//! The life cycle that all daemons share: start, metrics and status, reload and shutdown.

mod client;
#[cfg(feature = "testnet")]
mod client_group;
mod kinds;
mod services;
mod upgrade;
mod worker_count;

use std::{
    env, io,
    os::fd::RawFd,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use finchway_client::ClientCore;
use finchway_config::{Address, NodeKind};
use finchway_directory::{DirectoryHandle, DirectorySettings};
use finchway_metrics::{Metrics, Readiness, serve_metrics};
use finchway_protocol::identity::Identity;
use finchway_storage::DataDirectory;
use finchway_transport::handover::InheritedState;
use prometheus_client::registry::Registry;
use sd_notify::NotifyState;
use signal_hook::{
    consts::{SIGINT, SIGTERM},
    flag::register_conditional_shutdown,
};
use tokio::{
    net::TcpListener,
    runtime::{self, Runtime},
    signal::unix::{Signal, SignalKind, signal},
    sync::{Mutex, oneshot},
};
use tracing::{error, info, warn};

pub use self::client::Client;
#[cfg(feature = "testnet")]
pub use self::client_group::run_client_group;
pub use self::services::NOT_A_CLIENT;
use self::services::{HiddenServices, encode_event};
pub use self::upgrade::{
    CheckHandoverArguments, UpgradeArguments, check_handover, request_upgrade,
};
use self::upgrade::{Requester, Takeover, describe_unsupported_kind};
use crate::{
    config::{Config, KindConfig},
    huge_pages,
    logging::start_log_thread,
    serve::ServeEvent,
    status::{
        ConfigFileId, DaemonMetrics, DescriptorReserve, Request, Response, StatusDetails,
        StatusReport, StatusServer, log_summaries,
    },
};

const VERSION: &str = env!("CARGO_PKG_VERSION");
const SUMMARY_PERIOD: Duration = Duration::from_hours(1);
const TESTING_SUMMARY_PERIOD: Duration = Duration::from_mins(1);
/// How long an exit waits for the disk: after a complete shutdown, and after a signal to exit at once.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(15);
const INTERRUPT_FLUSH_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a start waits for its writes, which could otherwise take the status socket's inode.
const START_FLUSH_TIMEOUT: Duration = Duration::from_millis(500);

type Settings<D> = <<D as Daemon>::Config as KindConfig>::Settings;

pub trait Daemon: Sized + Send + Sync + 'static {
    type Config: KindConfig;

    async fn start(
        settings: Settings<Self>,
        data_directory: Arc<DataDirectory>,
        registry: &mut Registry,
    ) -> Result<Self>;

    /// Sets the default of `worker_threads` in `settings`, and returns it.
    fn choose_worker_threads(_settings: &mut Settings<Self>, _data_directory: &Path) -> usize {
        1
    }

    fn is_ready(&self) -> bool;

    fn get_details(&self) -> StatusDetails;

    fn get_directory(&self) -> Option<DirectoryHandle> {
        None
    }

    fn get_client(&self) -> Option<&ClientCore> {
        None
    }

    fn get_services(&self) -> Option<Arc<HiddenServices>> {
        None
    }

    fn reload(&self, _settings: Settings<Self>) -> Result<()> {
        Ok(())
    }

    /// Like [`Self::start`], after another program's [`Self::hand_over`].
    async fn take_over(
        _settings: Settings<Self>,
        _data_directory: Arc<DataDirectory>,
        _registry: &mut Registry,
        _inherited: InheritedState,
    ) -> Result<Self> {
        anyhow::bail!(describe_unsupported_kind(Self::Config::KIND))
    }

    /// Starts the writes that dropping the daemon would.
    fn save_state(&self) {}

    /// Calls `execute` with the descriptor of the daemon's state. If that returns, the daemon continues.
    fn hand_over(
        &self,
        _execute: impl FnOnce(RawFd) -> io::Error + Send,
    ) -> impl Future<Output = io::Error> + Send {
        async { io::Error::other(describe_unsupported_kind(Self::Config::KIND)) }
    }

    /// Lets streams move or finish. Dropping the daemon instead resets them.
    async fn shut_down(&self) {}
}

/// A function with the signature of [`Daemon::start`].
trait Start<D: Daemon>:
    AsyncFnOnce(Settings<D>, Arc<DataDirectory>, &mut Registry) -> Result<D>
{
}

impl<D: Daemon, F> Start<D> for F where
    F: AsyncFnOnce(Settings<D>, Arc<DataDirectory>, &mut Registry) -> Result<D>
{
}

pub fn run_daemon<D: Daemon>(config_path: &Path) -> Result<()> {
    run_life_cycle(config_path, D::start)
}

fn run_life_cycle<D: Daemon>(config_path: &Path, start_daemon: impl Start<D>) -> Result<()> {
    let hangups = listen_for_hangups()?;
    #[cfg(feature = "testnet")]
    crate::testnet::apply_parent_death_signal()?;
    let (inherited, requester) = Takeover::receive_state()?
        .map(|takeover| (takeover.state, takeover.requester))
        .unzip();
    let start_daemon = async |settings, data_directory, registry: &mut Registry| match inherited {
        Some(state) => D::take_over(settings, data_directory, registry, state).await,
        None => start_daemon(settings, data_directory, registry).await,
    };
    start_log_thread()?;
    let (config, mut settings) = Config::load(config_path)?;
    let worker_threads = (config.data_path.worker_threads)
        .unwrap_or_else(|| D::choose_worker_threads(&mut settings, &config.common.data_directory));
    let runtime = create_runtime(worker_threads)?;
    // Its timer would nearly double the wake-ups of an idle client.
    if D::Config::KIND != NodeKind::Client {
        runtime.spawn(huge_pages::follow_load());
    }
    let (data_directory, status_server, flush_timeout) = runtime.block_on(handle_signals(
        config_path,
        config,
        settings,
        start_daemon,
        hangups,
        requester,
    ))?;
    // This drops the daemon, which saves its final state.
    drop(runtime);
    if !finish_writes(&data_directory, status_server, flush_timeout) {
        warn!("exiting with unsaved state, because the disk is full or does not respond");
    }
    // Dropping it would wait for a stalled disk without a limit.
    std::mem::forget(data_directory);
    Ok(())
}

/// Waits at most `timeout` for the last changes to `data_directory`, each of which a stalled disk
/// can block. Returns whether all state is saved.
fn finish_writes(
    data_directory: &Arc<DataDirectory>,
    status_server: StatusServer,
    timeout: Duration,
) -> bool {
    let (directory, start_time) = (data_directory.clone(), Instant::now());
    let (sender, receiver) = mpsc::channel();
    let _ = thread::Builder::new().spawn(move || {
        let has_new_files = directory.finish_new_files(timeout);
        drop(status_server);
        let is_saved = directory.flush_writes(timeout) && has_new_files;
        // The final writes may have needed the same inode.
        StatusServer::reserve_inode(&directory);
        sender.send(is_saved)
    });
    // An error means that the thread is blocked or could not start.
    receiver.recv_timeout(timeout).unwrap_or_else(|_| {
        data_directory.flush_writes(timeout.saturating_sub(start_time.elapsed()))
    })
}

/// Comes first, because the default action of SIGHUP would end the process. The listener outlives
/// this runtime; the daemon's own depends on the configuration.
fn listen_for_hangups() -> io::Result<Signal> {
    let runtime = runtime::Builder::new_current_thread().enable_io().build()?;
    let _context = runtime.enter();
    signal(SignalKind::hangup())
}

/// The runtime does handshakes, DNS and directory work but never carries cells, so the main thread
/// is enough for a daemon with one worker.
fn create_runtime(worker_threads: usize) -> io::Result<Runtime> {
    let mut builder = match worker_threads {
        1 => runtime::Builder::new_current_thread(),
        _ => runtime::Builder::new_multi_thread(),
    };
    builder
        .worker_threads(worker_threads)
        .thread_name("control")
        .enable_all()
        .build()
}

/// Returns the data directory, the status server, and how long the exit may wait for the disk.
async fn handle_signals<D: Daemon>(
    config_path: &Path,
    config: Config<D::Config>,
    settings: Settings<D>,
    start_daemon: impl Start<D>,
    mut hangups: Signal,
    requester: Option<Requester>,
) -> Result<(Arc<DataDirectory>, StatusServer, Duration)> {
    let mut terminations = signal(SignalKind::terminate())?;
    let mut interrupts = signal(SignalKind::interrupt())?;
    // The start may block on the disk, and has no stream or count to lose.
    let is_starting = Arc::new(AtomicBool::new(true));
    for signal_number in [SIGINT, SIGTERM] {
        register_conditional_shutdown(signal_number, 0, is_starting.clone())?;
    }
    // The lock comes first, so that a second daemon reports it rather than a port in use.
    let data_directory = Arc::new(DataDirectory::open(&config.common.data_directory)?);
    let (service, status_server) = start_services(
        config_path,
        config,
        settings,
        data_directory.clone(),
        start_daemon,
    )
    .await?;
    is_starting.store(false, Ordering::SeqCst);
    notify_service_manager(&[NotifyState::Ready]);
    if let Some(requester) = requester {
        requester.report_success();
    }

    let reloaded_service = service.clone();
    tokio::spawn(async move {
        while hangups.recv().await.is_some() {
            let service = reloaded_service.clone();
            tokio::spawn(async move { service.reload_config().await });
        }
    });
    tokio::select! {
        _ = terminations.recv() => {}
        _ = interrupts.recv() => return Ok((data_directory, status_server, INTERRUPT_FLUSH_TIMEOUT)),
    }

    notify_service_manager(&[NotifyState::Stopping]);
    info!("shutting down; another signal exits at once");
    let flush_timeout = tokio::select! {
        () = service.daemon.shut_down() => FLUSH_TIMEOUT,
        _ = terminations.recv() => INTERRUPT_FLUSH_TIMEOUT,
        _ = interrupts.recv() => INTERRUPT_FLUSH_TIMEOUT,
    };
    Ok((data_directory, status_server, flush_timeout))
}

async fn start_services<D: Daemon>(
    config_path: &Path,
    config: Config<D::Config>,
    settings: Settings<D>,
    data_directory: Arc<DataDirectory>,
    start_daemon: impl Start<D>,
) -> Result<(Arc<Service<D>>, StatusServer)> {
    let start_time = Instant::now();
    StatusServer::reserve_inode(&data_directory);
    let identity = data_directory.load_or_create_identity_key()?.get_identity();
    info!(
        "starting finchway {} {VERSION} with identity {identity}",
        D::Config::KIND
    );
    let metrics_listener = match config.common.metrics_listen {
        Some(address) => Some(bind_metrics_listener(address).await?),
        None => None,
    };

    let mut registry = Registry::default();
    let prefixed_registry = registry.sub_registry_with_prefix("finchway");
    let daemon = Arc::new(start_daemon(settings, data_directory.clone(), prefixed_registry).await?);
    let probed_daemon = daemon.clone();
    let readiness = Readiness::register_in(prefixed_registry, move || probed_daemon.is_ready());
    let measured_daemon = daemon.clone();
    registry.register_collector(Box::new(DaemonMetrics::new(move || {
        measured_daemon.get_details()
    })));
    let registry = Arc::new(registry);
    if let Some(listener) = metrics_listener {
        tokio::spawn(serve_metrics(listener, registry.clone(), readiness));
    }

    let summary_period = if config.common.testing_network {
        TESTING_SUMMARY_PERIOD
    } else {
        SUMMARY_PERIOD
    };
    let service = Arc::new(Service {
        daemon,
        identity,
        start_time,
        registry,
        binary_path: env::current_exe().context("cannot read /proc/self/exe")?,
        data_directory: data_directory.clone(),
        config_path: config_path.to_owned(),
        startup_config: config,
        reserve: Arc::default(),
        reload_lock: Mutex::default(),
    });
    let [summarized_service, queried_service] = [service.clone(), service.clone()];
    tokio::spawn(log_summaries(summary_period, move || {
        summarized_service.create_report()
    }));
    data_directory.flush_writes(START_FLUSH_TIMEOUT);
    let status_server =
        StatusServer::start(data_directory, service.reserve.clone(), move |request| {
            queried_service.clone().handle_request(request)
        })?;
    Ok((service, status_server))
}

async fn bind_metrics_listener(address: Address) -> Result<TcpListener> {
    let listener = TcpListener::bind(address.0).await;
    listener.with_context(|| format!("cannot listen on {address} (metrics_listen)"))
}

/// A running daemon, with what its operator's requests need.
struct Service<D: Daemon> {
    daemon: Arc<D>,
    identity: Identity,
    start_time: Instant,
    registry: Arc<Registry>,
    /// Read at the start, since it changes when a package replaces the file.
    binary_path: PathBuf,
    data_directory: Arc<DataDirectory>,
    config_path: PathBuf,
    startup_config: Config<D::Config>,
    reserve: Arc<DescriptorReserve>,
    /// Keeps an earlier reload from overtaking a later one.
    reload_lock: Mutex<()>,
}

/// What a reload reads from disk.
type LoadedFiles<D> = (
    Config<<D as Daemon>::Config>,
    Settings<D>,
    Option<DirectorySettings>,
);

impl<D: Daemon> Service<D> {
    async fn handle_request(self: Arc<Self>, request: Request) -> Response {
        let response = match request {
            Request::Status => serde_json::to_string_pretty(
                &self.reserve.lend_descriptors(|| self.create_report()),
            ),
            Request::ConfigFile => {
                let path = self.config_path.clone();
                let id = run_on_thread(move || ConfigFileId::read(&path).ok()).await;
                serde_json::to_string(&id.flatten())
            }
            Request::Relays => serde_json::to_string(
                &self
                    .daemon
                    .get_directory()
                    .map(|directory| directory.list_relays()),
            ),
            Request::Reload => serde_json::to_string(&self.reload_config().await.err()),
            Request::Streams => {
                serde_json::to_string(&self.daemon.get_client().map(ClientCore::list_streams))
            }
            Request::NewIdentity => serde_json::to_string(
                &self
                    .daemon
                    .get_client()
                    .map(ClientCore::renew_identity)
                    .is_some(),
            ),
            Request::Upgrade(binary) => {
                let start_upgrade = |stream| _ = tokio::spawn(self.upgrade(binary, stream));
                return Response::Session(Box::new(start_upgrade));
            }
            Request::Serve(entry) => match self.daemon.get_services() {
                Some(services) => {
                    let start_session =
                        |stream| _ = tokio::spawn(services.run_session(entry, stream));
                    return Response::Session(Box::new(start_session));
                }
                None => Ok(encode_event(&ServeEvent::Rejected(NOT_A_CLIENT.to_owned()))),
            },
            Request::AssignKey(hostname, assignment) => {
                let assign_key = async {
                    let services = self.daemon.get_services().context(NOT_A_CLIENT)?;
                    services.assign_key(hostname, assignment).await
                };
                serde_json::to_string(&assign_key.await.err().map(|error| format!("{error:#}")))
            }
        };
        Response::Text(response.expect("a response is valid JSON"))
    }

    fn create_report(&self) -> StatusReport {
        StatusReport {
            version: VERSION.to_owned(),
            identity: self.identity,
            pid: std::process::id(),
            uptime_seconds: self.start_time.elapsed().as_secs_f64(),
            ready: self.daemon.is_ready(),
            details: self.daemon.get_details(),
            metrics: Metrics::from_registry(&self.registry),
        }
    }

    async fn reload_config(&self) -> Result<(), String> {
        self.apply_config_file()
            .await
            .map_err(|cause| format!("{cause:#}"))
            .inspect(|()| info!("reloaded the configuration"))
            .inspect_err(|cause| error!("keeping the previous configuration: {cause}"))
    }

    async fn apply_config_file(&self) -> Result<()> {
        let _guard = self.reload_lock.lock().await;
        let (path, directory) = (self.config_path.clone(), self.daemon.get_directory());
        let has_directory = directory.is_some();
        let load_files = move || -> Result<LoadedFiles<D>> {
            let (config, settings) = Config::load(&path)?;
            let network = has_directory.then(|| config.load_network()).transpose()?;
            Ok((config, settings, network))
        };
        let files = run_on_thread(load_files.clone()).await;
        self.reserve.lend_descriptors(|| {
            // The disk has answered, but the thread may have lacked a descriptor.
            let (config, settings, network) = match files {
                Some(Ok(files)) => files,
                _ => load_files()?,
            };
            config.check_reloadable(&self.startup_config)?;
            let Some((directory, network)) = directory.zip(network) else {
                return self.daemon.reload(settings);
            };
            config.check_network(&directory, &network)?;
            self.daemon.reload(settings)?;
            directory.reload_network(&network);
            Ok(())
        })
    }
}

/// Runs `operation`, which may wait for the disk, or returns `None` if no thread can start. The
/// runtime's own blocking threads would delay the exit.
async fn run_on_thread<T: Send + 'static>(
    operation: impl FnOnce() -> T + Send + 'static,
) -> Option<T> {
    let (sender, receiver) = oneshot::channel();
    let builder = thread::Builder::new().name("config-reader".to_owned());
    builder.spawn(move || _ = sender.send(operation())).ok()?;
    receiver.await.ok()
}

fn notify_service_manager(states: &[NotifyState]) {
    if let Err(cause) = sd_notify::notify(states) {
        warn!("cannot notify the service manager: {cause}");
    }
}

//! The life cycle that all daemons share: start, metrics and status, reload and shutdown.

mod client;
#[cfg(feature = "testnet")]
mod client_group;
mod control_socket;
mod kinds;
mod restart_check;
mod services;
mod signals;
mod upgrade;
mod worker_count;

use std::{
    io, mem,
    os::fd::RawFd,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock, atomic::Ordering, mpsc},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use finchway_client::ClientCore;
use finchway_config::{Address, ConfigSnapshot, NodeKind};
use finchway_directory::{DirectoryHandle, DirectorySettings};
use finchway_metrics::{Metrics, Readiness, serve_metrics};
use finchway_protocol::identity::Identity;
use finchway_storage::{DataDirectory, StorageError};
use finchway_transport::{handover::InheritedState, listener::bind_listener};
use prometheus_client::registry::Registry;
use sd_notify::NotifyState;
use tokio::{
    net::{TcpListener, UnixListener},
    runtime::{self, Runtime},
    sync::{Mutex, oneshot},
};
use tracing::{error, info, warn};

pub use self::client::Client;
#[cfg(feature = "testnet")]
pub use self::client_group::run_client_group;
pub use self::restart_check::check_restart;
pub use self::services::NOT_A_CLIENT;
use self::services::{HiddenServices, encode_event};
pub use self::upgrade::{
    CheckHandoverArguments, UpgradeArguments, check_handover, request_upgrade,
};
use self::{
    signals::{ReceivedSignals, Signals},
    upgrade::{Takeover, describe_unsupported_kind, find_binary_path},
};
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
const BIND_RETRY_INTERVAL: Duration = Duration::from_millis(100);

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

    /// Adds to `settings` what [`Self::reload`] needs from the disk, for which only this may wait.
    fn prepare_reload(_settings: &mut Settings<Self>, _data_directory: &Path) -> Result<()> {
        Ok(())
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
    #[cfg(feature = "testnet")]
    crate::testnet::apply_parent_death_signal()?;
    let mut takeover = Takeover::receive_state()?;
    let signals = Signals::install_handlers(takeover.is_some())?;
    start_log_thread()?;
    let mut snapshot = (takeover.as_mut()).map_or_else(ConfigSnapshot::default, |takeover| {
        mem::take(&mut takeover.config_snapshot)
    });
    let (config, mut settings) = snapshot.call_with_files(|| Config::load(config_path))?;
    drop(snapshot);
    let runtime = create_runtime(select_worker_threads::<D>(&config, &mut settings))?;
    // Its timer would nearly double the wake-ups of an idle client.
    if D::Config::KIND != NodeKind::Client {
        runtime.spawn(huge_pages::follow_load());
    }
    let (data_directory, flush_timeout) = runtime.block_on(async {
        let service = start_services(
            config_path,
            config,
            settings,
            start_daemon,
            &signals,
            takeover,
        )
        .await?;
        anyhow::Ok((
            service.data_directory.clone(),
            handle_signals(service, signals).await,
        ))
    })?;
    // This drops the daemon, which saves its final state.
    drop(runtime);
    if !finish_writes(&data_directory, flush_timeout) {
        warn!("exiting with unsaved state, because the disk is full or does not respond");
    }
    // Dropping it would wait for a stalled disk without a limit.
    std::mem::forget(data_directory);
    Ok(())
}

/// Waits at most `timeout` for the last changes to `data_directory`, each of which a stalled disk
/// can block. Returns whether all state is saved.
fn finish_writes(data_directory: &Arc<DataDirectory>, timeout: Duration) -> bool {
    let (directory, start_time) = (data_directory.clone(), Instant::now());
    let (sender, receiver) = mpsc::channel();
    let _ = thread::Builder::new().spawn(move || {
        let has_new_files = directory.finish_new_files(timeout);
        StatusServer::remove_socket(&directory);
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

fn select_worker_threads<D: Daemon>(
    config: &Config<D::Config>,
    settings: &mut Settings<D>,
) -> usize {
    (config.data_path.worker_threads)
        .unwrap_or_else(|| D::choose_worker_threads(settings, &config.common.data_directory))
}

/// The runtime does handshakes, DNS and directory work but never carries cells, so the main thread
/// is enough for a daemon with one worker.
fn create_runtime(worker_threads: usize) -> io::Result<Runtime> {
    let mut builder = match worker_threads {
        1 => runtime::Builder::new_current_thread(),
        _ => runtime::Builder::new_multi_thread(),
    };
    let runtime = builder
        .worker_threads(worker_threads)
        .thread_name("control")
        .thread_keep_alive(Duration::MAX)
        .enable_all()
        .build()?;
    // With an empty pool, `spawn_blocking` panics if the process has reached its limit of threads.
    runtime.spawn_blocking(|| ());
    Ok(runtime)
}

/// Returns how long the exit may wait for the disk.
async fn handle_signals<D: Daemon>(service: Arc<Service<D>>, signals: Signals) -> Duration {
    let Signals {
        mut hangups,
        mut interrupts,
        mut terminations,
        ..
    } = signals;
    let reloaded_service = service.clone();
    tokio::spawn(async move {
        while hangups.recv().await.is_some() {
            let service = reloaded_service.clone();
            tokio::spawn(async move { service.reload_config().await });
        }
    });
    tokio::select! {
        _ = terminations.recv() => {}
        _ = interrupts.recv() => return INTERRUPT_FLUSH_TIMEOUT,
    }

    notify_service_manager(&[NotifyState::Stopping]);
    info!("shutting down; another signal exits at once");
    tokio::select! {
        () = service.daemon.shut_down() => FLUSH_TIMEOUT,
        _ = terminations.recv() => INTERRUPT_FLUSH_TIMEOUT,
        _ = interrupts.recv() => INTERRUPT_FLUSH_TIMEOUT,
    }
}

async fn start_services<D: Daemon>(
    config_path: &Path,
    config: Config<D::Config>,
    settings: Settings<D>,
    start_daemon: impl Start<D>,
    signals: &Signals,
    mut takeover: Option<Takeover>,
) -> Result<Arc<Service<D>>> {
    let start_time = Instant::now();
    let path = &config.common.data_directory;
    // The lock comes first, so that a second daemon reports it rather than a port in use.
    let data_directory = Arc::new(match &mut takeover {
        Some(takeover) => {
            let writes = mem::take(&mut takeover.pending_writes);
            DataDirectory::take_over(path, takeover.lock_file.take(), writes)
        }
        None => {
            let directory = DataDirectory::open(path)?;
            StatusServer::reserve_inode(&directory);
            config.record_data_directory();
            directory
        }
    });
    let identity = data_directory.load_or_create_identity_key()?.get_identity();
    info!(
        "starting finchway {} {VERSION} with identity {identity}",
        D::Config::KIND
    );
    let metrics_address = config.common.metrics_listen;
    let metrics_listener = match (&mut takeover, metrics_address) {
        (Some(takeover), _) => takeover
            .metrics_listener
            .take()
            .map(TcpListener::from_std)
            .transpose()?,
        (None, address) => address.map(bind_metrics_listener).transpose()?,
    };

    let mut registry = Registry::default();
    let prefixed_registry = registry.sub_registry_with_prefix("finchway");
    let directory = data_directory.clone();
    let daemon = Arc::new(match &mut takeover {
        Some(takeover) => {
            let streams = mem::take(&mut takeover.streams);
            D::take_over(settings, directory, prefixed_registry, streams).await?
        }
        None => start_daemon(settings, directory, prefixed_registry).await?,
    });
    let probed_daemon = daemon.clone();
    let readiness = Readiness::register_in(prefixed_registry, move || probed_daemon.is_ready());
    let measured_daemon = daemon.clone();
    registry.register_collector(Box::new(DaemonMetrics::new(move || {
        measured_daemon.get_details()
    })));

    let summary_period = if config.common.testing_network {
        TESTING_SUMMARY_PERIOD
    } else {
        SUMMARY_PERIOD
    };
    let service = Arc::new(Service {
        daemon,
        identity,
        start_time,
        registry: Arc::new(registry),
        binary_path: (takeover
            .as_mut()
            .and_then(|takeover| takeover.binary_path.take()))
        .map_or_else(find_binary_path, Ok)
        .context("cannot find the path of this program")?,
        data_directory: data_directory.clone(),
        config_path: config_path.to_owned(),
        startup_config: config,
        reserve: Arc::default(),
        reload_lock: Mutex::default(),
        upgrade_lock: Mutex::default(),
        received_signals: signals.received.clone(),
        status_listener: OnceLock::new(),
        metrics_listener: OnceLock::new(),
    });
    let [summarized_service, queried_service, scraped_service] = [(); 3].map(|()| service.clone());
    tokio::spawn(log_summaries(summary_period, move || {
        summarized_service.create_report()
    }));
    if let Some(address) = metrics_address {
        tokio::spawn(async move {
            let listener =
                obtain_listener(metrics_listener, || bind_metrics_listener(address)).await;
            let listener = scraped_service.metrics_listener.get_or_init(|| listener);
            serve_metrics(listener, scraped_service.registry.clone(), readiness).await;
        });
    }
    let status_listener = match &mut takeover {
        Some(takeover) => match takeover.status_listener.take() {
            Some(listener) => Some(UnixListener::from_std(listener)?),
            None => StatusServer::bind_socket(&data_directory).ok(),
        },
        None => {
            data_directory.flush_writes(START_FLUSH_TIMEOUT);
            Some(StatusServer::bind_socket(&data_directory)?)
        }
    };
    tokio::spawn(async move {
        let listener = obtain_listener(status_listener, || {
            StatusServer::bind_socket(&data_directory)
        })
        .await;
        let service = queried_service.clone();
        let listener = service.status_listener.get_or_init(|| listener);
        StatusServer::serve_requests(listener, service.reserve.clone(), move |request| {
            queried_service.clone().handle_request(request)
        })
        .await;
    });
    signals.is_starting.store(false, Ordering::SeqCst);
    notify_service_manager(&[NotifyState::Ready]);
    if let Some(takeover) = takeover {
        takeover.requester.report_success();
        // Release 0.4.0 has left no record, and streams must not wait for the disk.
        let service = service.clone();
        tokio::spawn(run_on_thread(move || {
            service.startup_config.record_data_directory()
        }));
    }
    Ok(service)
}

fn bind_metrics_listener(address: Address) -> Result<TcpListener> {
    bind_listener(address.0).with_context(|| format!("cannot listen on {address} (metrics_listen)"))
}

/// Version 1 of the handover passes on neither the metrics nor the status listener, and a failure to
/// create one must not cost the streams.
async fn obtain_listener<T>(listener: Option<T>, bind: impl Fn() -> Result<T>) -> T {
    let mut result = listener.map_or_else(&bind, Ok);
    if let Err(error) = &result {
        warn!("{error:#}; retrying");
    }
    loop {
        match result {
            Ok(listener) => return listener,
            Err(_) => tokio::time::sleep(BIND_RETRY_INTERVAL).await,
        }
        result = bind();
    }
}

/// A running daemon, with what its operator's requests need.
struct Service<D: Daemon> {
    daemon: Arc<D>,
    identity: Identity,
    start_time: Instant,
    registry: Arc<Registry>,
    /// The path by which the program was started, with its symbolic links unresolved.
    binary_path: PathBuf,
    data_directory: Arc<DataDirectory>,
    config_path: PathBuf,
    startup_config: Config<D::Config>,
    reserve: Arc<DescriptorReserve>,
    /// Keeps an earlier reload from overtaking a later one.
    reload_lock: Mutex<()>,
    upgrade_lock: Mutex<()>,
    received_signals: ReceivedSignals,
    status_listener: OnceLock<UnixListener>,
    metrics_listener: OnceLock<TcpListener>,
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
        self.received_signals.set_has_reload(true);
        let (path, directory) = (self.config_path.clone(), self.daemon.get_directory());
        let has_directory = directory.is_some();
        let data_directory = self.data_directory.clone();
        let load_files = move || -> Result<LoadedFiles<D>> {
            let (config, mut settings) = Config::load(&path)?;
            D::prepare_reload(&mut settings, data_directory.get_path())?;
            let network = has_directory.then(|| config.load_network()).transpose()?;
            Ok((config, settings, network))
        };
        let files = run_on_thread(load_files.clone()).await;
        self.reserve.lend_descriptors(|| {
            // The disk has answered, but the thread may have lacked a descriptor.
            let (config, settings, network) = match files {
                Some(Ok(files)) => files,
                Some(Err(error)) if error.downcast_ref().is_some_and(is_disk_failure) => {
                    return Err(error);
                }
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

/// A second attempt could wait for the disk as long as the first one.
fn is_disk_failure(error: &StorageError) -> bool {
    !matches!(
        error,
        StorageError::Io { cause, .. } if matches!(cause.raw_os_error(), Some(libc::EMFILE | libc::ENFILE))
    )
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

#[cfg(test)]
mod tests {
    use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};

    use super::*;

    /// Applies to the calling thread.
    fn deny_new_threads() {
        let filter = SeccompFilter::new(
            [libc::SYS_clone, libc::SYS_clone3]
                .map(|call| (call, Vec::new()))
                .into(),
            SeccompAction::Allow,
            SeccompAction::Errno(libc::EAGAIN as u32),
            std::env::consts::ARCH.try_into().unwrap(),
        );
        let program = BpfProgram::try_from(filter.unwrap()).unwrap();
        seccompiler::apply_filter(&program).unwrap();
    }

    #[test]
    fn state_is_saved_although_no_thread_can_start() {
        let path = tempfile::tempdir().unwrap();
        let directory = finchway_storage::DataDirectory::open(&path).unwrap();
        let save_state = move || {
            deny_new_threads();
            directory.save_state("state.json", 1, &0).unwrap();
            directory
        };
        let _directory = thread::spawn(save_state).join().unwrap();
        assert!(path.path().join("state.json").exists());
    }

    #[test]
    fn blocking_work_runs_after_an_idle_time_although_no_thread_can_start() {
        let runtimes = [1, 2].map(|worker_threads| create_runtime(worker_threads).unwrap());
        // Tokio's default ends an idle thread after 10 s.
        thread::sleep(Duration::from_secs(11));
        let run_work = move || {
            deny_new_threads();
            for runtime in runtimes {
                for task in [(); 3].map(|()| runtime.spawn_blocking(|| ())) {
                    runtime.block_on(task).unwrap();
                }
            }
        };
        thread::spawn(run_work).join().unwrap();
    }
}

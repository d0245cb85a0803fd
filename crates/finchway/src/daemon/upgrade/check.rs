//! The new program's check, which runs in a child process while the old one still serves.

use std::{
    fs::File,
    io,
    net::{IpAddr, TcpListener},
    path::{self, Path, PathBuf},
    process::Stdio,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use finchway_config::{ConfigSnapshot, NodeKind};
use finchway_protocol::identity::Identity;
use finchway_relay::{Endpoint, Relay, compute_stream_descriptors};
use finchway_storage::{DataDirectory, load_identity_key};
use finchway_transport::{
    DataPathSettings,
    handover::{HANDOVER_VERSION, InheritedState, READABLE_VERSIONS},
    history_file::open_history_file,
    listener::{count_reserved_descriptors, read_descriptor_limit},
};
use futures_util::FutureExt;
use prometheus_client::registry::Registry;
use rustix::fs::{Access, access};
use serde::Deserialize;
use socket2::{Domain, Socket, Type};
use tokio::runtime;

use super::{describe_unsupported_kind, get_descriptor_path};
use crate::{
    config::{Config, FixedSettings},
    daemon::{Daemon, Settings, VERSION, create_runtime, select_worker_threads},
    process::use_global_futex_table,
    status::{Request, fetch_response},
};

/// Starts the output of `check-handover`. Any other program may exit with status 0 too.
const CHECK_ANSWER: &str = "finchway can take over";
const CHECK_TIMEOUT: Duration = Duration::from_secs(20);

/// Earlier releases run this command, so it must keep its form.
#[derive(Args, Debug)]
pub struct CheckHandoverArguments {
    handover_version: u32,
    kind: NodeKind,
    config_path: PathBuf,
    /// The running daemon's [`FixedSettings`], as JSON.
    fixed_settings: String,
}

/// Runs in the old program. Returns the new one's [`ConfigSnapshot`], which only that reads.
pub async fn check_binary(
    binary: &File,
    kind: NodeKind,
    config_path: &Path,
    settings: &FixedSettings,
) -> Result<String> {
    let mut command = tokio::process::Command::new(get_descriptor_path(binary));
    command
        .args(["check-handover", "--log-level=error"])
        .args([HANDOVER_VERSION.to_string(), kind.to_string()])
        .arg(path::absolute(config_path)?)
        .arg(serde_json::to_string(settings)?)
        .stdin(Stdio::null())
        .kill_on_drop(true);
    let output = tokio::time::timeout(CHECK_TIMEOUT, command.output())
        .await
        .with_context(|| format!("it did not answer within {CHECK_TIMEOUT:?}"))??;
    let [answer, message] =
        [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    match answer.strip_prefix(CHECK_ANSWER) {
        Some(snapshot) if output.status.success() => Ok(snapshot.to_owned()),
        // A runtime aborts the process if it cannot start a thread.
        _ if output.status.code().is_none() => bail!(
            "its check has ended by {}: {:?}",
            output.status,
            message.trim()
        ),
        _ => bail!(
            "it is no finchway that accepts the state and the configuration ({}): {:?}",
            output.status,
            message.trim().trim_start_matches("error: ")
        ),
    }
}

/// Runs in the new program. Returns [`CHECK_ANSWER`], and from version 2 on the [`ConfigSnapshot`].
pub fn check_handover(arguments: CheckHandoverArguments) -> Result<String> {
    let version = arguments.handover_version;
    ensure!(
        READABLE_VERSIONS.contains(&version),
        "finchway {VERSION} reads versions {READABLE_VERSIONS:?} of the streams' state, not {version}; \
         restart the daemon instead"
    );
    use_global_futex_table();
    let snapshot = match arguments.kind {
        NodeKind::Relay => run_dry_start::<Relay>(&arguments, |settings, running| {
            if let Some(addresses) = &running.exit_source_addresses {
                settings.check_new_source_addresses(addresses)?;
            }
            Ok((settings.listen.len(), &mut settings.data_path))
        })?,
        NodeKind::Endpoint => run_dry_start::<Endpoint>(&arguments, |settings, _| {
            Ok((settings.listen.len(), &mut settings.data_path))
        })?,
        kind => bail!(describe_unsupported_kind(kind)),
    };
    Ok(match version {
        1 => CHECK_ANSWER.to_owned(),
        _ => format!("{CHECK_ANSWER}\n{}", serde_json::to_string(&snapshot)?),
    })
}

/// Runs the real start, so that whatever would fail after `execve` fails here. It binds no address,
/// writes no state and runs none of the daemon's tasks.
/// `split_settings` returns the number of listeners and the data path's settings.
fn run_dry_start<D: Daemon>(
    arguments: &CheckHandoverArguments,
    split_settings: impl for<'a> FnOnce(
        &'a mut Settings<D>,
        &ServerStatus,
    ) -> Result<(usize, &'a mut DataPathSettings)>,
) -> Result<ConfigSnapshot> {
    let running_settings = serde_json::from_str(&arguments.fixed_settings)?;
    let mut snapshot = ConfigSnapshot::default();
    let (config, mut settings) = snapshot.call_with_files(|| {
        Config::<D::Config>::check_takeover(&arguments.config_path, &running_settings)
    })?;
    let path = &config.common.data_directory;
    // Version 1 passes on no status listener, so the new program has to replace its file.
    if arguments.handover_version == 1 {
        access(path, Access::WRITE_OK)
            .with_context(|| format!("cannot create the status socket in {path:?}"))?;
    }
    let RunningDaemon { identity, details } = fetch_response(path, Request::Status)?;
    ensure!(
        load_identity_key(path)?.is_some_and(|key| key.get_identity() == identity),
        "{path:?} no longer has the key of the running daemon's identity {identity}"
    );
    let (Details::Relay(running) | Details::Endpoint(running)) = details;
    let data_path = &running.data_path;
    let socket = Socket::new(Domain::UNIX, Type::STREAM.nonblocking(), None)?;
    let create_placeholders = |count| -> Result<Vec<TcpListener>> {
        let sockets = (0..count).map(|_| socket.try_clone().map(Socket::into));
        (sockets.collect::<io::Result<_>>()).context("cannot open the inherited descriptors")
    };
    let _stream_descriptors = create_placeholders(data_path.stream_count)?;
    let (listener_count, data_path_settings) = split_settings(&mut settings, &running)?;
    // A reader would take this process's start for the end of the running daemon.
    if let Some(history_path) = data_path_settings.history_file.take() {
        open_history_file(&history_path)?;
    }
    let inherited = InheritedState {
        listeners: create_placeholders(listener_count)?,
        ..InheritedState::default()
    };
    let worker_threads = select_worker_threads::<D>(&config, &mut settings);
    let _control_threads = (worker_threads > 1)
        .then(|| create_runtime(worker_threads))
        .transpose()?;
    // Nothing drives this runtime.
    let runtime = runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let _context = runtime.enter();
    let data_directory = Arc::new(DataDirectory::open_read_only(path));
    D::take_over(
        settings,
        data_directory,
        &mut Registry::default(),
        inherited,
    )
    .now_or_never()
    .expect("a takeover waits for no task")?;
    // Each further worker takes descriptors, and the streams resume only if links have enough.
    let (limit, stream_count) = (read_descriptor_limit(), data_path.stream_count);
    ensure!(
        worker_threads == 1
            || stream_count <= compute_stream_descriptors(limit - count_reserved_descriptors()),
        "with worker_threads = {worker_threads}, the descriptor limit of {limit} has no room for {stream_count} streams"
    );
    Ok(snapshot)
}

/// The part of a status report that every release has.
#[derive(Deserialize)]
struct RunningDaemon {
    identity: Identity,
    #[serde(flatten)]
    details: Details,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Details {
    Relay(ServerStatus),
    Endpoint(ServerStatus),
}

#[derive(Deserialize)]
struct ServerStatus {
    data_path: StreamCount,
    /// Absent at an endpoint, and in release 0.4.0.
    exit_source_addresses: Option<Vec<IpAddr>>,
}

#[derive(Deserialize)]
struct StreamCount {
    stream_count: usize,
}

//! `finchway upgrade`: replaces a daemon's program by `execve`, within the same process.
//!
//! Whatever can fail is checked before `execve`, or is inherited, or is not fatal afterwards.

mod check;
mod takeover;

use std::{
    convert::Infallible,
    env,
    ffi::{CString, OsStr, OsString},
    fs::File,
    io::{self, Write},
    os::{
        fd::{AsRawFd, RawFd},
        unix::{
            ffi::{OsStrExt, OsStringExt},
            net::UnixStream,
        },
    },
    path::{self, Path, PathBuf},
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, anyhow, bail};
use clap::Args;
use finchway_config::NodeKind;
use finchway_transport::handover::{StateWriter, call_with_inheritable};
use serde::{Deserialize, Serialize};
use tracing::{error, info};

use self::{
    check::check_binary,
    takeover::{HANDOVER_VARIABLE, SavedProcess},
};
pub use self::{
    check::{CheckHandoverArguments, check_handover},
    takeover::Takeover,
};
use super::{
    Daemon, Service, run_on_thread,
    signals::{ExecutionFailure, PAUSE_TIMEOUT},
};
use crate::{
    config::{KindConfig, read_data_directory},
    logging::flush_log,
    status::{DaemonSelector, Request, check_config_file, send_request_within},
};

/// How long a write to the data directory that is in progress may take. Streams are served meanwhile.
const WRITE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long the command waits for the result.
const UPGRADE_TIMEOUT: Duration = Duration::from_secs(60);
const NO_THREAD_MESSAGE: &str = "cannot start a thread";

#[derive(Args, Debug)]
pub struct UpgradeArguments {
    #[command(flatten)]
    daemon: DaemonSelector,
    /// The new program [default: the file that is now at the daemon's own path]
    #[arg(long, value_name = "PATH")]
    binary: Option<PathBuf>,
}

/// The daemon's answer, which may come from another release than the request.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum UpgradeResult {
    Version(String),
    Error(String),
}

/// Returns the text for the operator.
pub fn request_upgrade(arguments: UpgradeArguments) -> Result<String> {
    let config_path = arguments.daemon.find_config_path()?;
    let data_directory = read_data_directory(&config_path)?;
    check_config_file(&data_directory, &config_path)?;
    let request = Request::Upgrade(arguments.binary.map(path::absolute).transpose()?);
    match serde_json::from_str(&send_request_within(
        &data_directory,
        request,
        UPGRADE_TIMEOUT,
    )?) {
        Ok(UpgradeResult::Version(version)) => Ok(format!("finchway {version} has taken over")),
        Ok(UpgradeResult::Error(cause)) => bail!("the daemon continues unchanged: {cause}"),
        Err(_) => bail!(
            "the daemon gave no result. Either it has ended, as its log would show, or it is release \
             0.3.0 or older, and needs a restart instead"
        ),
    }
}

pub fn describe_unsupported_kind(kind: NodeKind) -> String {
    format!("only a relay or an endpoint can be upgraded in place; restart a {kind} instead")
}

/// Returns the path by which this program was started, whose symbolic links may change.
pub fn find_binary_path() -> io::Result<PathBuf> {
    let is_descriptor = |path: &Path| path.starts_with("/proc") || path.starts_with("/dev/fd");
    let mut path = PathBuf::from(OsStr::from_bytes(rustix::param::linux_execfn().to_bytes()));
    // After an upgrade from version 1, only the first argument may still have that path.
    if is_descriptor(&path) {
        let program = env::current_exe()?;
        path = (env::args_os().next().map(PathBuf::from))
            .filter(|path| {
                !is_descriptor(path) && path.canonicalize().is_ok_and(|path| path == program)
            })
            .unwrap_or(program);
    }
    if path.is_absolute() {
        return Ok(path);
    }
    // The working directory may be removed later.
    let (mut directory, mut rest) = (env::current_dir()?, path.as_path());
    while let Ok(next) = rest.strip_prefix("..") {
        directory.pop();
        rest = next;
    }
    path::absolute(directory.join(rest))
}

impl<D: Daemon> Service<D> {
    /// Returns only if the upgrade fails.
    pub(super) async fn upgrade(
        self: Arc<Self>,
        binary: Option<PathBuf>,
        requester: tokio::net::UnixStream,
    ) {
        let Ok(requester) = requester.into_std() else {
            return;
        };
        let _guard = self.upgrade_lock.lock().await;
        let path = binary.as_deref().unwrap_or(&self.binary_path);
        let Err(cause) = self.replace_program(path, &requester).await;
        error!("cannot upgrade: {cause:#}");
        send_result(requester, &UpgradeResult::Error(format!("{cause:#}")));
    }

    async fn replace_program(&self, path: &Path, requester: &UnixStream) -> Result<Infallible> {
        // Opened once, so that the program that runs is the one that was checked.
        let owned_path = path.to_owned();
        let binary = (run_on_thread(|| File::open(owned_path)).await)
            .context(NO_THREAD_MESSAGE)?
            .with_context(|| format!("cannot open {path:?}"))?;
        let checked_revision = read_revision(&binary)?;
        let settings = self.startup_config.get_fixed_settings();
        self.received_signals.set_has_reload(false);
        let config_snapshot = check_binary(&binary, D::Config::KIND, &self.config_path, &settings)
            .await
            .with_context(|| format!("{path:?} cannot take over"))?;
        info!("upgrading to {path:?}");
        let directory = self.data_directory.clone();
        let write_pause = (run_on_thread(move || directory.pause_writes(WRITE_TIMEOUT)).await)
            .context(NO_THREAD_MESSAGE)?
            .map_err(|path| {
                anyhow!("the disk has not written {path:?} within {WRITE_TIMEOUT:?}")
            })?;
        flush_log();
        let execute = |streams| {
            if read_revision(&binary)? != checked_revision {
                return Err(io::Error::other("the file has changed since its check"));
            }
            let process = SavedProcess {
                binary_path: Some(self.binary_path.clone().into()),
                config_snapshot: Some(config_snapshot),
                lock_file: self.data_directory.get_lock_descriptor(),
                status_listener: self.status_listener.get().map(AsRawFd::as_raw_fd),
                metrics_listener: self.metrics_listener.get().map(AsRawFd::as_raw_fd),
                pending_writes: write_pause.list_pending_writes(),
            };
            self.execute_binary(&binary, streams, requester.as_raw_fd(), &process)
        };
        let cause = (self.daemon.hand_over(|streams| {
            let Err(error) = execute(streams);
            error
        }))
        .await;
        Err(anyhow!(cause).context(format!("cannot start {path:?}")))
    }

    fn execute_binary(
        &self,
        binary: &File,
        streams: RawFd,
        requester: RawFd,
        process: &SavedProcess,
    ) -> io::Result<Infallible> {
        let mut writer = StateWriter::create()?;
        writer.write_record(process)?;
        let process_file = writer.finish_file()?;
        let mut descriptors = vec![requester, process_file.as_raw_fd()];
        descriptors.extend(
            [
                process.lock_file,
                process.status_listener,
                process.metrics_listener,
            ]
            .iter()
            .flatten(),
        );
        let handover = format!("{streams},{requester},{}", process_file.as_raw_fd());
        let variables = env::vars_os()
            .filter(|(name, _)| name != HANDOVER_VARIABLE)
            .chain([(HANDOVER_VARIABLE.into(), handover.into())])
            .map(|(name, value)| [name, value].join(OsStr::new("=")));
        let (arguments, environment) = (to_c_strings(env::args_os())?, to_c_strings(variables)?);
        let path = CString::new(get_descriptor_path(binary))?;
        Err(call_with_inheritable(&descriptors, || {
            match (self.received_signals).execute_program(&path, &arguments, &environment) {
                ExecutionFailure::ShuttingDown => io::Error::other("the daemon is shutting down"),
                ExecutionFailure::BlockedThread => io::Error::other(format!(
                    "a thread has not paused within {PAUSE_TIMEOUT:?}, as when it waits for a disk"
                )),
                ExecutionFailure::System(error) => error.into(),
            }
        }))
    }
}

/// Changes if `binary` is overwritten, but not if another file takes its path.
fn read_revision(binary: &File) -> io::Result<(u64, SystemTime)> {
    let metadata = binary.metadata()?;
    Ok((metadata.len(), metadata.modified()?))
}

fn get_descriptor_path(binary: &File) -> String {
    format!("/proc/self/fd/{}", binary.as_raw_fd())
}

fn to_c_strings(strings: impl Iterator<Item = OsString>) -> io::Result<Vec<CString>> {
    strings
        .map(|string| Ok(CString::new(string.into_vec())?))
        .collect()
}

/// The command may have been interrupted.
fn send_result(mut requester: UnixStream, result: &UpgradeResult) {
    let _ = requester.write_all(&serde_json::to_vec(result).expect("a result is valid JSON"));
}

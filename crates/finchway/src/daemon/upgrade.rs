//! `finchway upgrade`: replaces a daemon's program by `execve`, within the same process.

use std::{
    env,
    ffi::CString,
    fs::File,
    io::{self, Write},
    os::{
        fd::{AsRawFd, OwnedFd, RawFd},
        unix::{ffi::OsStrExt, net::UnixStream, process::CommandExt},
    },
    path::{self, Path, PathBuf},
    process::{Command, Stdio},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use finchway_config::NodeKind;
use finchway_transport::handover::{
    HANDOVER_VERSION, InheritedState, adopt_descriptor, call_with_inheritable,
};
use nix::sys::signal::{SigSet, Signal};
use serde::{Deserialize, Serialize};
use tracing::{error, info};

use super::{Daemon, Service, VERSION};
use crate::{
    config::{Config, EndpointConfig, FixedSettings, KindConfig, RelayConfig, read_data_directory},
    logging::flush_log,
    status::{DaemonSelector, Request, check_config_file, open_session},
};

/// Has the descriptors of the state and of the connection from `finchway upgrade`.
const HANDOVER_VARIABLE: &str = "FINCHWAY_HANDOVER";
/// The output of `check-handover`. Any other program may exit with status 0 too.
const CHECK_ANSWER: &str = "finchway can take over";
const CHECK_TIMEOUT: Duration = Duration::from_secs(20);
/// Streams are served meanwhile. After it, the next program starts from the files that are on the disk.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);
/// How long the command waits for the result.
const UPGRADE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Args, Debug)]
pub struct UpgradeArguments {
    #[command(flatten)]
    daemon: DaemonSelector,
    /// The new program [default: the file that is now at the daemon's own path]
    #[arg(long, value_name = "PATH")]
    binary: Option<PathBuf>,
}

/// Earlier releases run this command, so it must keep its form.
#[derive(Args, Debug)]
pub struct CheckHandoverArguments {
    handover_version: u32,
    kind: NodeKind,
    config_path: PathBuf,
    /// The running daemon's [`FixedSettings`], as JSON.
    fixed_settings: String,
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
    let binary = arguments.binary.map(path::absolute).transpose()?;
    let stream = open_session(&data_directory, Request::Upgrade(binary))?;
    stream.set_read_timeout(Some(UPGRADE_TIMEOUT))?;
    match serde_json::from_reader(stream) {
        Ok(UpgradeResult::Version(version)) => Ok(format!("finchway {version} has taken over")),
        Ok(UpgradeResult::Error(cause)) => bail!("the daemon continues unchanged: {cause}"),
        Err(_) => bail!(
            "the daemon gave no result within {UPGRADE_TIMEOUT:?}. Either it has ended, as its log \
             would show, or it is release 0.3.0 or older, and needs a restart instead"
        ),
    }
}

/// Runs in the new program, while the old one still serves. Returns [`CHECK_ANSWER`].
pub fn check_handover(arguments: CheckHandoverArguments) -> Result<&'static str> {
    let version = arguments.handover_version;
    ensure!(
        version == HANDOVER_VERSION,
        "finchway {VERSION} reads version {HANDOVER_VERSION} of the streams' state, not {version}; \
         restart the daemon instead"
    );
    let (path, settings) = (
        &arguments.config_path,
        serde_json::from_str(&arguments.fixed_settings)?,
    );
    match arguments.kind {
        NodeKind::Relay => Config::<RelayConfig>::check_takeover(path, &settings)?,
        NodeKind::Endpoint => Config::<EndpointConfig>::check_takeover(path, &settings)?,
        kind => bail!(describe_unsupported_kind(kind)),
    }
    Ok(CHECK_ANSWER)
}

pub fn describe_unsupported_kind(kind: NodeKind) -> String {
    format!("only a relay or an endpoint can be upgraded in place; restart a {kind} instead")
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
        let _guard = self.reload_lock.lock().await;
        let path = binary.as_deref().unwrap_or(&self.binary_path);
        let Err(cause) = self.replace_program(path, &requester).await;
        error!("cannot upgrade: {cause:#}");
        send_result(requester, &UpgradeResult::Error(format!("{cause:#}")));
    }

    async fn replace_program(
        &self,
        path: &Path,
        requester: &UnixStream,
    ) -> Result<std::convert::Infallible> {
        // Opened once, so that the program that runs is the one that was checked.
        let binary = File::open(path).with_context(|| format!("cannot open {path:?}"))?;
        let settings = self.startup_config.get_fixed_settings();
        check_binary(&binary, D::Config::KIND, &self.config_path, &settings)
            .await
            .with_context(|| format!("{path:?} cannot take over"))?;
        info!("upgrading to {path:?}");
        self.daemon.save_state();
        self.data_directory.flush_writes(FLUSH_TIMEOUT);
        flush_log();
        let execute = |state| execute_binary(&binary, state, requester.as_raw_fd());
        let cause = self.daemon.hand_over(execute).await;
        Err(anyhow!(cause).context(format!("cannot start {path:?}")))
    }
}

fn get_descriptor_path(binary: &File) -> String {
    format!("/proc/self/fd/{}", binary.as_raw_fd())
}

async fn check_binary(
    binary: &File,
    kind: NodeKind,
    config_path: &Path,
    settings: &FixedSettings,
) -> Result<()> {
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
    let message = String::from_utf8_lossy(&output.stderr);
    let message = message.trim().trim_start_matches("error: ");
    ensure!(
        output.status.success() && output.stdout.trim_ascii() == CHECK_ANSWER.as_bytes(),
        "it is no finchway that accepts the state and the configuration ({}): {message:?}",
        output.status
    );
    Ok(())
}

fn execute_binary(binary: &File, state: RawFd, requester: RawFd) -> io::Error {
    let mut arguments = env::args_os();
    let mut command = Command::new(get_descriptor_path(binary));
    command
        .arg0(arguments.next().unwrap_or_default())
        .args(arguments)
        .env(HANDOVER_VARIABLE, format!("{state},{requester}"));
    // A reload would end the new program until it has its handler.
    let hangup = SigSet::from(Signal::SIGHUP);
    let _ = hangup.thread_block();
    let error = call_with_inheritable(&[requester], || command.exec());
    let _ = hangup.thread_unblock();
    error
}

/// The new program's side of an upgrade.
pub struct Takeover {
    pub state: InheritedState,
    pub requester: Requester,
}

pub struct Requester(UnixStream);

impl Takeover {
    /// Returns `None` at an ordinary start. Call it on the main thread, once SIGHUP has its handler.
    pub fn receive_state() -> Result<Option<Self>> {
        let Ok(value) = env::var(HANDOVER_VARIABLE) else {
            return Ok(None);
        };
        SigSet::from(Signal::SIGHUP).thread_unblock()?;
        // The kernel has named the process after the descriptor's number.
        let name = CString::new(
            env::current_exe()?
                .file_name()
                .unwrap_or_default()
                .as_bytes(),
        )?;
        rustix::thread::set_name(&name)?;
        let receive = || {
            let (state, requester) = value.split_once(',').context("expected two descriptors")?;
            let requester = Requester(adopt_descriptor(requester.parse()?)?);
            let state = InheritedState::read_from(adopt_descriptor::<OwnedFd>(state.parse()?)?)?;
            anyhow::Ok(Some(Self { state, requester }))
        };
        receive().with_context(|| format!("cannot take over from {HANDOVER_VARIABLE}={value}"))
    }
}

impl Requester {
    pub fn report_success(self) {
        send_result(self.0, &UpgradeResult::Version(VERSION.to_owned()));
    }
}

/// The command may have been interrupted.
fn send_result(mut requester: UnixStream, result: &UpgradeResult) {
    let _ = requester.write_all(&serde_json::to_vec(result).expect("a result is valid JSON"));
}

//! One daemon of a test network: its key, its configuration file and its process.

mod port;

use std::{
    env,
    ffi::OsString,
    fs,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use finchway_config::NodeKind;
use finchway_protocol::identity::{Identity, IdentityKey};
use finchway_storage::load_or_store_identity_key;
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use serde::Serialize;
use tracing::subscriber::NoSubscriber;

pub use self::port::ReservedPort;

/// A daemon that finds this environment variable has the kernel kill it when its parent thread
/// exits, so that a test network leaves no process behind even after SIGKILL.
pub const EXIT_WITH_PARENT_VARIABLE: &str = "FINCHWAY_EXIT_WITH_PARENT";

const CONFIG_FILE_NAME: &str = "config.toml";
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(5);
const LOG_TAIL_LINE_COUNT: usize = 5;

/// Dropping a node kills and reaps its process.
pub struct Node {
    pub name: String,
    pub kind: NodeKind,
    pub identity: Identity,
    /// Holds `config.toml`, `log` and the data directory `data`.
    pub directory: PathBuf,
    pub config: toml::Table,
    /// The program and arguments that `start` runs. A peer system replaces them.
    pub command: Vec<OsString>,
    /// A command line, such as `nice -n 10`, that prepares the process and then executes `command`.
    pub launcher: Vec<OsString>,
    process: Option<Child>,
}

impl Node {
    /// Creates `output_directory/name` and, unless it already has one, an identity key.
    pub fn create(output_directory: &Path, name: &str, kind: NodeKind) -> Result<Self> {
        Self::create_with_key(output_directory, name, kind, IdentityKey::generate())
    }

    /// Like [`Self::create`], with `key` instead of a random identity key.
    pub fn create_with_key(
        output_directory: &Path,
        name: &str,
        kind: NodeKind,
        key: IdentityKey,
    ) -> Result<Self> {
        let directory = std::path::absolute(output_directory.join(name))?;
        // A new key is worth a log line for a daemon, but not for each node of a test network.
        let key = tracing::subscriber::with_default(NoSubscriber::new(), || {
            load_or_store_identity_key(&directory.join("data"), || key)
        })?;
        Ok(Self {
            name: name.to_owned(),
            kind,
            identity: key.get_identity(),
            command: vec![
                env::current_exe()?.into(),
                kind.to_string().into(),
                "--config".into(),
                directory.join(CONFIG_FILE_NAME).into(),
            ],
            directory,
            config: toml::toml! {
                data_directory = "data"
                testing_network = true
            },
            launcher: Vec::new(),
            process: None,
        })
    }

    pub fn set_key(&mut self, key: &str, value: impl Serialize) -> &mut Self {
        let value = toml::Value::try_from(value).expect("a configuration value is valid TOML");
        self.config.insert(key.to_owned(), value);
        self
    }

    pub fn get_config_path(&self) -> PathBuf {
        self.directory.join(CONFIG_FILE_NAME)
    }

    pub fn write_config(&self) -> Result<()> {
        let path = self.get_config_path();
        fs::write(&path, format_config(&self.config))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Writes the configuration and starts the daemon, or starts it again after it has exited.
    ///
    /// The daemon inherits the calling thread's namespaces, and is killed when that thread exits.
    pub fn start(&mut self) -> Result<()> {
        let is_stopped = self.process.is_none() || self.poll_exit().is_some();
        ensure!(is_stopped, "{} is already running", self.name);
        self.write_config()?;
        let log_file = fs::File::options()
            .create(true)
            .append(true)
            .open(self.directory.join("log"))?;
        let command = [&self.launcher[..], &self.command].concat();
        let process = Command::new(&command[0])
            .args(&command[1..])
            .env(EXIT_WITH_PARENT_VARIABLE, "1")
            .env_remove("NOTIFY_SOCKET")
            .stdin(Stdio::null())
            .stdout(log_file.try_clone()?)
            .stderr(log_file)
            // Ctrl-C then reaches only the parent, which decides how its nodes stop.
            .process_group(0)
            .spawn()
            .with_context(|| format!("cannot start {}", self.name))?;
        self.process = Some(process);
        Ok(())
    }

    /// Replaces the daemon's program with itself, and waits for that.
    pub fn upgrade(&self) -> Result<()> {
        let mut command = Command::new(&self.command[0]);
        let output = command
            .args(["upgrade", "--config"])
            .arg(self.get_config_path())
            .output()?;
        ensure!(
            output.status.success(),
            "{}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(())
    }

    /// Returns the ID of the most recently started process.
    pub fn get_pid(&self) -> Option<u32> {
        self.process.as_ref().map(Child::id)
    }

    /// Does nothing once the process has exited, because its ID may have been reused.
    pub fn send_signal(&mut self, signal: Signal) {
        if let (None, Some(pid)) = (self.poll_exit(), self.get_pid()) {
            kill(Pid::from_raw(pid as i32), signal).expect("an unreaped child accepts signals");
        }
    }

    /// Reaps the process and returns its status if it has exited.
    pub fn poll_exit(&mut self) -> Option<ExitStatus> {
        self.process.as_mut()?.try_wait().ok()?
    }

    /// Fails with the end of the daemon's log if its process has exited.
    pub fn check_running(&mut self) -> Result<()> {
        match self.poll_exit() {
            None => Ok(()),
            Some(status) => bail!("{} exited ({status}):\n{}", self.name, self.read_log_tail()),
        }
    }

    pub fn read_log_tail(&self) -> String {
        let log = fs::read_to_string(self.directory.join("log")).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
    }

    /// Sends SIGKILL and reaps the process.
    pub fn kill(&mut self) {
        self.send_signal(Signal::SIGKILL);
        if let Some(process) = &mut self.process {
            let _ = process.wait();
        }
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.kill();
    }
}

/// Sends `signal` to all `nodes`, paused ones too, and kills those that remain after `timeout`.
///
/// SIGTERM makes a relay drain first; SIGINT does not.
pub fn stop_nodes<'a>(
    nodes: impl IntoIterator<Item = &'a mut Node>,
    signal: Signal,
    timeout: Duration,
) {
    let mut nodes: Vec<_> = nodes.into_iter().collect();
    for node in &mut nodes {
        node.send_signal(signal);
        node.send_signal(Signal::SIGCONT);
    }
    let deadline = Instant::now() + timeout;
    for node in nodes {
        while node.process.is_some() && node.poll_exit().is_none() && Instant::now() < deadline {
            thread::sleep(EXIT_POLL_INTERVAL);
        }
        node.kill();
    }
}

/// Writes tables inline, so that a line appended to the file is a top-level key.
fn format_config(config: &toml::Table) -> String {
    let lines = config
        .iter()
        .map(|(key, value)| format!("{key} = {value}\n"));
    lines.collect()
}

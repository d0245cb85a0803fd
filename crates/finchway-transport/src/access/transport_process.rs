//! Runs a pluggable transport's program as version 1 of Tor's pt-spec describes, and restarts it.

use std::{
    io,
    net::SocketAddr,
    os::unix::fs::MetadataExt,
    path::Path,
    pin::pin,
    process::Stdio,
    sync::Arc,
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, kill_process_group};
use rustix::thread::{CapabilitySet, capabilities};
use tokio::{
    io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader, copy, sink},
    net::TcpStream,
    process::{Child, ChildStdin, Command},
    sync::{Notify, watch},
    task::JoinSet,
    time::{sleep, timeout},
};

use super::{Bridge, UpstreamProxy, connect_directly, request_socks_tunnel};

const START_TIMEOUT: Duration = Duration::from_secs(30);
/// The delay doubles with each restart, and starts anew after a run that outlasts the maximum.
const MIN_RESTART_DELAY: Duration = Duration::from_millis(50);
const MAX_RESTART_DELAY: Duration = Duration::from_secs(10);
/// A program answers a SOCKS5 greeting without any bridge. It has this many seconds for that, each of
/// which is timed by itself, so that a pause of the whole machine counts as one.
const GREETING_TIMEOUT_SECONDS: u32 = 5;
/// What a program may print before `CMETHODS DONE`.
const MAX_START_OUTPUT_BYTES: u64 = 64 * 1024;

/// Dropping it kills the program.
pub struct TransportProcess {
    /// The program's SOCKS5 address, or why it has ended. `None` until either is known.
    state: watch::Receiver<Option<Result<SocketAddr, String>>>,
    connection_attempt: Arc<Notify>,
    _task: JoinSet<()>,
}

struct Supervisor {
    transport: String,
    command: Command,
    has_proxy: bool,
    connection_attempt: Arc<Notify>,
    state: watch::Sender<Option<Result<SocketAddr, String>>>,
}

/// A program and the processes that it has started, which are killed when this is dropped.
struct ProcessGroup {
    child: Child,
    id: Pid,
    /// The program exits at the end of its input, and so even if this process is killed.
    _input: Option<ChildStdin>,
}

impl TransportProcess {
    /// `command` is the program and its arguments. Fails if the program cannot be executed.
    pub fn start(
        transport: &str,
        command: &[String],
        state_directory: &Path,
        proxy: Option<&UpstreamProxy>,
    ) -> io::Result<Self> {
        let (program, arguments) = command.split_first().ok_or(io::ErrorKind::InvalidInput)?;
        let mut command = Command::new(program);
        command
            .args(arguments)
            .env("TOR_PT_MANAGED_TRANSPORT_VER", "1")
            .env("TOR_PT_CLIENT_TRANSPORTS", transport)
            .env(
                "TOR_PT_STATE_LOCATION",
                std::path::absolute(state_directory)?,
            )
            .env("TOR_PT_EXIT_ON_STDIN_CLOSE", "1")
            .env_remove("TOR_PT_PROXY")
            .envs(proxy.map(|proxy| ("TOR_PT_PROXY", proxy.to_secret_url())))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            // Its messages may name a bridge.
            .stderr(Stdio::null())
            // This also keeps a terminal's SIGINT from it, while the client still sends its resets.
            .process_group(0);
        // Root's state files would lock the owner of the data directory out.
        if let Ok(owner) = std::fs::metadata(state_directory.with_file_name("."))
            && owner.uid() != 0
            && rustix::process::geteuid().is_root()
            && capabilities(None)?
                .effective
                .contains(CapabilitySet::SETUID | CapabilitySet::SETGID)
        {
            command.uid(owner.uid()).gid(owner.gid());
        }
        let (sender, state) = watch::channel(None);
        let connection_attempt = Arc::new(Notify::new());
        let mut supervisor = Supervisor {
            connection_attempt: connection_attempt.clone(),
            transport: transport.to_owned(),
            command,
            has_proxy: proxy.is_some(),
            state: sender,
        };
        let group = supervisor.spawn_program()?;
        let mut task = JoinSet::new();
        task.spawn(supervisor.restart_on_exit(group));
        Ok(Self {
            state,
            connection_attempt,
            _task: task,
        })
    }

    pub async fn connect_bridge(&self, bridge: &Bridge) -> io::Result<TcpStream> {
        self.connection_attempt.notify_one();
        let mut state = self.state.clone();
        let state = (state.wait_for(Option::is_some).await).map(|state| state.clone());
        let address = state.ok().flatten().ok_or(io::ErrorKind::NotConnected)?;
        let connect = async {
            let mut socket = connect_directly(address.map_err(io::Error::other)?).await?;
            let request =
                request_socks_tunnel(&mut socket, bridge.address, bridge.to_credentials());
            // obfs4proxy has one reply for all of these.
            request.await.map_err(|error| {
                io::Error::other(format!(
                    "the bridge is down or blocked, or its arguments are wrong ({error})"
                ))
            })?;
            io::Result::Ok(socket)
        };
        (connect.await).map_err(|error| io::Error::other(format!("transport: {error}")))
    }
}

impl Supervisor {
    fn spawn_program(&mut self) -> io::Result<ProcessGroup> {
        let mut child = self.command.spawn().map_err(|error| {
            let message = format!(
                "cannot execute {:?} for the transport {}: {error}; install it, or set its path \
                 in transport_programs",
                self.command.as_std().get_program(),
                self.transport
            );
            io::Error::new(error.kind(), message)
        })?;
        let id = child.id().and_then(|id| Pid::from_raw(id as i32));
        Ok(ProcessGroup {
            id: id.expect("the child has not been awaited"),
            _input: child.stdin.take(),
            child,
        })
    }

    async fn restart_on_exit(mut self, first_group: ProcessGroup) {
        let (mut group, mut delay) = (io::Result::Ok(first_group), MIN_RESTART_DELAY);
        loop {
            let start_time = Instant::now();
            let cause = match group {
                Ok(group) => self.wait_for_failure(group).await,
                Err(error) => error.to_string(),
            };
            let state = Some(Err(cause.clone()));
            if self.state.send_replace(state.clone()) != state {
                tracing::warn!("restarting the transport {}: {cause}", self.transport);
            }
            if start_time.elapsed() > MAX_RESTART_DELAY {
                delay = MIN_RESTART_DELAY;
            }
            sleep(delay).await;
            delay = MAX_RESTART_DELAY.min(2 * delay);
            group = self.spawn_program();
        }
    }

    async fn wait_for_failure(&self, mut group: ProcessGroup) -> String {
        let mut output = group.child.stdout.take().expect("the output is a pipe");
        let read = read_method_address(&mut output, &self.transport, self.has_proxy);
        let address = match timeout(START_TIMEOUT, read).await {
            Ok(Ok(address)) => address,
            Ok(Err(cause)) => return format!("its program {cause}"),
            Err(_) => return format!("its program has not started within {START_TIMEOUT:?}"),
        };
        self.state.send_replace(Some(Ok(address)));
        // A full pipe would block the program.
        let discard_output = async {
            let _ = copy(&mut output, &mut sink()).await;
            std::future::pending().await
        };
        tokio::select! {
            result = group.child.wait() => match result {
                Ok(status) => format!("its program has ended with {status}"),
                Err(error) => format!("cannot wait for its program: {error}"),
            },
            () = self.wait_for_hang(address) => {
                format!("its program has not answered within {GREETING_TIMEOUT_SECONDS} s")
            }
            never = discard_output => never,
        }
    }

    /// Checks the program at each connection attempt, which follows the loss of a link.
    async fn wait_for_hang(&self, address: SocketAddr) {
        'attempts: loop {
            self.connection_attempt.notified().await;
            let mut greeting = pin!(async {
                let mut socket = connect_directly(address).await?;
                socket.write_all(&[5, 1, 0]).await?;
                socket.read_u8().await
            });
            for _ in 0..GREETING_TIMEOUT_SECONDS {
                if timeout(Duration::from_secs(1), &mut greeting).await.is_ok() {
                    continue 'attempts;
                }
            }
            return;
        }
    }
}

impl Drop for ProcessGroup {
    fn drop(&mut self) {
        // This fails if no member remains. Tokio reaps a dropped child.
        let _ = kill_process_group(self.id, Signal::KILL);
    }
}

/// Reads a program's `output` until `CMETHODS DONE`, and returns its SOCKS5 address for `transport`.
///
/// An error does not quote the program, whose text may contain the proxy's password.
pub async fn read_method_address(
    output: impl AsyncRead + Unpin,
    transport: &str,
    has_proxy: bool,
) -> Result<SocketAddr, &'static str> {
    let mut lines = BufReader::new(output.take(MAX_START_OUTPUT_BYTES)).split(b'\n');
    let (mut address, mut uses_proxy) = (None, false);
    while let Ok(Some(line)) = lines.next_segment().await {
        let line = String::from_utf8_lossy(&line);
        match Vec::from_iter(line.split_whitespace())[..] {
            ["VERSION-ERROR", ..] => return Err("does not support version 1 of the interface"),
            ["ENV-ERROR", ..] => return Err("rejects its environment or its state directory"),
            ["PROXY-ERROR", ..] => return Err("cannot use upstream_proxy"),
            ["PROXY", "DONE"] => uses_proxy = true,
            ["CMETHOD", name, "socks5", text, ..] if name == transport => {
                address = text.parse::<SocketAddr>().ok();
            }
            ["CMETHODS", "DONE"] if has_proxy && !uses_proxy => {
                return Err("would ignore upstream_proxy");
            }
            ["CMETHODS", "DONE"] => {
                return (address.filter(|address| address.ip().is_loopback()))
                    .ok_or("does not offer that transport by SOCKS5 on loopback");
            }
            _ => {}
        }
    }
    Err("has ended without offering a transport")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_a_loopback_method_that_obeys_the_proxy_is_used() {
        let method = "CMETHOD obfs4 socks5 127.0.0.1:9\r\n";
        for (lines, has_proxy, expected) in [
            (
                &format!("VERSION 1\nLOG a\n{method}")[..],
                false,
                "Ok(127.0.0.1:9)",
            ),
            (&format!("PROXY DONE\n{method}"), true, "Ok(127.0.0.1:9)"),
            (method, true, "would ignore"),
            ("PROXY-ERROR a\n", true, "cannot use"),
            ("CMETHOD-ERROR obfs4 a\n", false, "does not offer"),
            (
                "CMETHOD obfs4 socks5 192.0.2.1:9\n",
                false,
                "does not offer",
            ),
            ("Usage: ", false, "has ended"),
        ] {
            let output = format!("{lines}CMETHODS DONE\n");
            let result = read_method_address(output.as_bytes(), "obfs4", has_proxy).await;
            assert!(
                format!("{result:?}").contains(expected),
                "{lines}: {result:?}"
            );
        }
    }

    #[tokio::test]
    async fn restart_and_drop_leave_no_process_of_a_wrapper_script() {
        let directory = tempfile::tempdir().unwrap();
        let script = r#"sleep 600 & echo $$ $! >>"$TOR_PT_STATE_LOCATION/ids"
            echo CMETHOD a socks5 127.0.0.1:9; echo CMETHODS DONE; wait"#;
        let command = ["sh", "-c", script].map(str::to_owned);
        let process = TransportProcess::start("a", &command, directory.path(), None).unwrap();
        let wait_for_ids = async |count| loop {
            let text = std::fs::read_to_string(directory.path().join("ids")).unwrap_or_default();
            let ids = Vec::from_iter(text.split_whitespace().map(|id| id.parse().unwrap()));
            if ids.len() >= count {
                break ids;
            }
            sleep(Duration::from_millis(10)).await;
        };
        let is_running = |id: &i32| {
            std::fs::read_to_string(format!("/proc/{id}/status"))
                .is_ok_and(|status| !status.contains("(zombie)"))
        };
        let test = async {
            let mut state = process.state.clone();
            drop(state.wait_for(Option::is_some).await);
            let first_id = Pid::from_raw(wait_for_ids(2).await[0]).unwrap();
            rustix::process::kill_process(first_id, Signal::KILL).unwrap();
            let ids = wait_for_ids(4).await;
            drop(process);
            while ids.iter().any(is_running) {
                sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(Duration::from_secs(60), test).await.unwrap();
    }
}

//! The Unix socket in a daemon's data directory. A connection carries one line with a request, and
//! one response or a session of lines, all in JSON.

use std::{
    fs::File,
    io::{self, ErrorKind, Write},
    os::{
        fd::AsRawFd,
        unix::{fs::MetadataExt, net::UnixStream},
    },
    path::{self, Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, ensure};
use finchway_directory::hidden::{KeyAssignment, ServiceName};
use nix::sys::socket::{getsockopt, sockopt::PeerCredentials};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::StatusReport;
use crate::config::{ServiceEntry, read_data_directory};

pub const SOCKET_FILE_NAME: &str = "status.sock";
pub const TRANSFER_TIMEOUT: Duration = Duration::from_secs(3);
/// Each upgrade can end one attempt, and one from release 0.4.0 also replaces the socket.
const MAX_ATTEMPT_COUNT: usize = 50;
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Request {
    /// Returns a [`StatusReport`].
    Status,
    /// Returns the relays, or `null` from a node without a directory.
    Relays,
    /// Returns the [`ConfigFileId`] of the file that a reload reads, or `null` if it is absent.
    ConfigFile,
    /// Returns the reason for which the configuration was rejected, or `null`.
    Reload,
    /// Returns a client's streams, or `null` from another daemon.
    Streams,
    /// Returns whether the daemon is a client, whose later streams then take new paths.
    NewIdentity,
    /// Replaces the daemon's program, by default with the file at its path, and returns the result.
    Upgrade(Option<PathBuf>),
    /// Starts a session of [`ServeEvent`](crate::serve::ServeEvent) lines. The service ends with it.
    Serve(ServiceEntry),
    /// Returns the reason for which the client cannot use the key for that service, or `null`.
    AssignKey(ServiceName, KeyAssignment),
}

#[derive(Debug, Deserialize, thiserror::Error)]
#[error("the daemon keeps its previous configuration: {0}")]
pub struct ReloadRejection(String);

/// Identifies a file, whatever link or mount leads to it.
#[derive(Serialize, Deserialize)]
pub struct ConfigFileId {
    /// Only for messages.
    path: String,
    device_and_inode: (u64, u64),
}

impl ConfigFileId {
    pub fn read(path: &Path) -> io::Result<Self> {
        let metadata = path.metadata()?;
        Ok(Self {
            path: path::absolute(path)?.display().to_string(),
            device_and_inode: (metadata.dev(), metadata.ino()),
        })
    }
}

pub fn connect_to_daemon(data_directory: &Path) -> io::Result<UnixStream> {
    call_with_socket_path(data_directory, UnixStream::connect)
}

/// Returns the response as the daemon wrote it.
pub fn send_request(data_directory: &Path, request: Request) -> Result<String> {
    send_request_within(data_directory, request, TRANSFER_TIMEOUT)
}

/// Like [`send_request`]. An upgrade closes the connections that have no response yet, so the request
/// is repeated while the same process listens. The response is empty if the daemon never gives one.
pub fn send_request_within(
    data_directory: &Path,
    request: Request,
    timeout: Duration,
) -> Result<String> {
    let explain = |cause| explain_error(data_directory, cause, timeout);
    let get_pid = |stream: &UnixStream| getsockopt(stream, PeerCredentials).map(|peer| peer.pid());
    let exchange = |stream: UnixStream| {
        write_request(&stream, &request)?;
        stream.set_read_timeout(Some(timeout))?;
        io::read_to_string(stream)
    };
    let mut started_at = Instant::now();
    let mut connection = Some(connect_to_daemon(data_directory).map_err(explain)?);
    let pid = connection.as_ref().map(get_pid);
    for _ in 0..MAX_ATTEMPT_COUNT {
        match connection.map(exchange) {
            Some(Ok(response)) if !response.is_empty() => return Ok(response),
            Some(Err(cause))
                if !matches!(
                    cause.kind(),
                    ErrorKind::BrokenPipe | ErrorKind::ConnectionReset
                ) =>
            {
                return Err(explain(cause));
            }
            // The daemon has closed the connection at its own timeout.
            _ if started_at.elapsed() >= timeout => {
                return Err(explain(ErrorKind::WouldBlock.into()));
            }
            _ => thread::sleep(RETRY_INTERVAL),
        }
        started_at = Instant::now();
        connection =
            (connect_to_daemon(data_directory).ok()).filter(|stream| Some(get_pid(stream)) == pid);
    }
    Ok(String::new())
}

/// Returns the connection on which the daemon answers `request`.
pub fn open_session(data_directory: &Path, request: Request) -> Result<UnixStream> {
    connect_to_daemon(data_directory)
        .and_then(|stream| write_request(&stream, &request).map(|()| stream))
        .map_err(|cause| explain_error(data_directory, cause, TRANSFER_TIMEOUT))
}

fn write_request(mut stream: &UnixStream, request: &Request) -> io::Result<()> {
    stream.write_all((serde_json::to_string(request)? + "\n").as_bytes())
}

fn explain_error(data_directory: &Path, cause: io::Error, timeout: Duration) -> anyhow::Error {
    let directory = data_directory.display();
    match cause.kind() {
        ErrorKind::NotFound | ErrorKind::ConnectionRefused => {
            anyhow!(
                "no daemon is running with data_directory {directory}; a change of that key \
                 requires a restart"
            )
        }
        ErrorKind::PermissionDenied => {
            anyhow!("cannot access {directory}; run this command as the daemon's user or as root")
        }
        ErrorKind::WouldBlock => {
            anyhow!("the daemon in {directory} did not answer within {timeout:?}")
        }
        _ => anyhow!("cannot read the status socket in {directory}: {cause}"),
    }
}

pub fn fetch_report(data_directory: &Path) -> Result<StatusReport> {
    fetch_response(data_directory, Request::Status)
}

/// Fails unless `config_path` is the daemon's own file, since no other would be applied.
pub fn check_config_file(data_directory: &Path, config_path: &Path) -> Result<()> {
    let daemon_file: Option<ConfigFileId> = fetch_response(data_directory, Request::ConfigFile)?;
    if let Some(file) = daemon_file
        && file.device_and_inode != ConfigFileId::read(config_path)?.device_and_inode
    {
        let cause = format!("it reads {:?}, not {config_path:?}", file.path);
        return Err(ReloadRejection(cause).into());
    }
    Ok(())
}

pub fn request_reload(config_path: &Path) -> Result<()> {
    let data_directory = &read_data_directory(config_path)?;
    check_config_file(data_directory, config_path)?;
    let rejection: Option<ReloadRejection> = fetch_response(data_directory, Request::Reload)?;
    rejection.map_or(Ok(()), |rejection| Err(rejection.into()))
}

pub fn fetch_response<T: DeserializeOwned>(data_directory: &Path, request: Request) -> Result<T> {
    let response = send_request(data_directory, request)?;
    ensure!(
        !response.is_empty(),
        "the daemon gave no response; either it has ended, or it is another version"
    );
    serde_json::from_str(&response)
        .context("cannot parse the daemon's report; restart the daemon if it is another version")
}

/// A socket address holds only 107 bytes, so the path leads through a descriptor of `directory`.
pub fn call_with_socket_path<T>(
    directory: &Path,
    operation: impl FnOnce(PathBuf) -> io::Result<T>,
) -> io::Result<T> {
    let directory = File::open(directory)?;
    operation(format!("/proc/self/fd/{}/{SOCKET_FILE_NAME}", directory.as_raw_fd()).into())
}

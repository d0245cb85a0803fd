//! The Unix socket in a daemon's data directory. A connection carries one line with a request, and
//! one response or a session of lines, all in JSON.

use std::{
    fs::File,
    io::{self, Write},
    os::{
        fd::AsRawFd,
        unix::{fs::MetadataExt, net::UnixStream},
    },
    path::{self, Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, anyhow};
use finchway_directory::hidden::{KeyAssignment, ServiceName};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::StatusReport;
use crate::config::{ServiceEntry, read_data_directory};

pub const SOCKET_FILE_NAME: &str = "status.sock";
pub const TRANSFER_TIMEOUT: Duration = Duration::from_secs(3);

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
    let stream = open_session(data_directory, request)?;
    let result = stream.set_read_timeout(Some(TRANSFER_TIMEOUT));
    (result.and_then(|()| io::read_to_string(stream)))
        .map_err(|cause| explain_error(data_directory, cause))
}

/// Returns the connection on which the daemon answers `request`.
pub fn open_session(data_directory: &Path, request: Request) -> Result<UnixStream> {
    let result = connect_to_daemon(data_directory).and_then(|mut stream| {
        stream.write_all((serde_json::to_string(&request)? + "\n").as_bytes())?;
        Ok(stream)
    });
    result.map_err(|cause| explain_error(data_directory, cause))
}

fn explain_error(data_directory: &Path, cause: io::Error) -> anyhow::Error {
    let directory = data_directory.display();
    match cause.kind() {
        io::ErrorKind::NotFound | io::ErrorKind::ConnectionRefused => {
            anyhow!(
                "no daemon is running with data_directory {directory}; a change of that key \
                 requires a restart"
            )
        }
        io::ErrorKind::PermissionDenied => {
            anyhow!("cannot access {directory}; run this command as the daemon's user or as root")
        }
        io::ErrorKind::WouldBlock => {
            anyhow!("the daemon in {directory} did not answer within {TRANSFER_TIMEOUT:?}")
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
    serde_json::from_str(&send_request(data_directory, request)?)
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

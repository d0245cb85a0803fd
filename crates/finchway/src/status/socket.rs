//! The Unix socket in a daemon's data directory, which answers each connection with one report.

use std::{
    fs::{self, File},
    io,
    os::{fd::AsRawFd, unix::net::UnixStream},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, anyhow};
use finchway_storage::DataDirectory;
use tokio::{io::AsyncWriteExt, net::UnixListener, time};

use super::StatusReport;

const SOCKET_FILE_NAME: &str = "status.sock";
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(3);
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Dropping the server removes its socket file.
pub struct StatusServer {
    data_directory: Arc<DataDirectory>,
}

impl StatusServer {
    pub fn start(
        data_directory: Arc<DataDirectory>,
        create_report: impl Fn() -> StatusReport + Send + 'static,
    ) -> Result<Self> {
        let server = Self { data_directory };
        let path = server.get_socket_path();
        // This process holds the directory's lock, so an existing socket is a dead daemon's.
        let _ = fs::remove_file(&path);
        let listener = call_with_socket_path(server.data_directory.get_path(), bind_private_socket)
            .with_context(|| format!("cannot create status socket {}", path.display()))?;
        tokio::spawn(serve_reports(listener, create_report));
        Ok(server)
    }

    fn get_socket_path(&self) -> PathBuf {
        self.data_directory.get_path().join(SOCKET_FILE_NAME)
    }
}

impl Drop for StatusServer {
    fn drop(&mut self) {
        let _ = fs::remove_file(self.get_socket_path());
    }
}

/// A client's report lists its paths, and a directory that the operator created may be public.
fn bind_private_socket(path: PathBuf) -> io::Result<UnixListener> {
    let listener = UnixListener::bind(&path)?;
    fs::set_permissions(path, std::os::unix::fs::PermissionsExt::from_mode(0o600))?;
    Ok(listener)
}

async fn serve_reports(listener: UnixListener, create_report: impl Fn() -> StatusReport) {
    loop {
        let Ok((mut stream, _)) = listener.accept().await else {
            time::sleep(ACCEPT_RETRY_INTERVAL).await;
            continue;
        };
        let report = serde_json::to_vec_pretty(&create_report()).expect("a report is valid JSON");
        let _ = time::timeout(TRANSFER_TIMEOUT, stream.write_all(&report)).await;
    }
}

/// Returns the report as the daemon wrote it, so that this works across versions.
pub fn fetch_report_json(data_directory: &Path) -> Result<String> {
    let result = call_with_socket_path(data_directory, UnixStream::connect).and_then(|stream| {
        stream.set_read_timeout(Some(TRANSFER_TIMEOUT))?;
        io::read_to_string(stream)
    });
    let directory = data_directory.display();
    result.map_err(|cause| match cause.kind() {
        io::ErrorKind::NotFound | io::ErrorKind::ConnectionRefused => {
            anyhow!("no daemon is running with data_directory {directory}")
        }
        io::ErrorKind::PermissionDenied => {
            anyhow!("cannot access {directory}; run this command as the daemon's user or as root")
        }
        io::ErrorKind::WouldBlock => {
            anyhow!("the daemon in {directory} did not answer within {TRANSFER_TIMEOUT:?}")
        }
        _ => anyhow!("cannot read the status socket in {directory}: {cause}"),
    })
}

pub fn fetch_report(data_directory: &Path) -> Result<StatusReport> {
    serde_json::from_str(&fetch_report_json(data_directory)?)
        .context("cannot parse the daemon's report; restart the daemon if it is another version")
}

/// A socket address holds only 107 bytes, so the path leads through a descriptor of `directory`.
fn call_with_socket_path<T>(
    directory: &Path,
    operation: impl FnOnce(PathBuf) -> io::Result<T>,
) -> io::Result<T> {
    let directory = File::open(directory)?;
    operation(format!("/proc/self/fd/{}/{SOCKET_FILE_NAME}", directory.as_raw_fd()).into())
}

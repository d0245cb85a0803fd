//! The daemon's end of the status socket.

use std::{
    fs::{self, File},
    future::poll_fn,
    io,
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use finchway_storage::DataDirectory;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{UnixListener, UnixStream},
    task::JoinHandle,
    time,
};

use super::socket::{Request, SOCKET_FILE_NAME, TRANSFER_TIMEOUT, call_with_socket_path};

/// A further connection displaces those that stay open.
const MAX_CONNECTIONS: usize = 8;
/// Enough for a service with the most ports and clients.
const MAX_REQUEST_SIZE: u64 = 32 * 1024;
/// Enough for a connection and for the files that a reload reads.
const RESERVED_DESCRIPTOR_COUNT: usize = 3;
/// Holds the socket's inode while the daemon is stopped, so that it can restart on a full disk.
const INODE_RESERVE_FILE_NAME: &str = "status.reserve";
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// Descriptors that are held back, so that status and reload work at the descriptor limit.
#[derive(Default)]
pub struct DescriptorReserve(Mutex<Vec<File>>);

impl DescriptorReserve {
    /// Frees the descriptors during `operation`, and then takes back as many as are available.
    pub fn lend_descriptors<T>(&self, operation: impl FnOnce() -> T) -> T {
        let mut files = self.0.lock();
        files.clear();
        let output = operation();
        files.extend((0..RESERVED_DESCRIPTOR_COUNT).flat_map(|_| File::open("/dev/null")));
        output
    }
}

pub enum Response {
    Text(String),
    /// Takes the connection over, which then has no timeout and is never displaced.
    Session(Box<dyn FnOnce(UnixStream) + Send>),
}

pub struct StatusServer;

impl StatusServer {
    pub fn bind_socket(data_directory: &DataDirectory) -> Result<UnixListener> {
        let path = data_directory.get_path();
        // This process holds the directory's lock, so an existing socket is a dead daemon's.
        Self::remove_socket(data_directory);
        let _ = fs::remove_file(path.join(INODE_RESERVE_FILE_NAME));
        call_with_socket_path(path, bind_private_socket).with_context(|| {
            format!(
                "cannot create status socket {}",
                path.join(SOCKET_FILE_NAME).display()
            )
        })
    }

    pub async fn serve_requests<F: Future<Output = Response> + Send + 'static>(
        listener: &UnixListener,
        reserve: Arc<DescriptorReserve>,
        handle_request: impl Fn(Request) -> F + Send + Sync + 'static,
    ) {
        let handler = Arc::new(move |request| tokio::spawn(handle_request(request)));
        accept_connections(listener, reserve, handler).await;
    }

    /// Keeps the socket's inode for the next [`Self::bind_socket`]. It is free only once the runtime
    /// has dropped the listener.
    pub fn reserve_inode(data_directory: &DataDirectory) {
        let _ = data_directory.create_empty_file(INODE_RESERVE_FILE_NAME);
    }

    pub fn remove_socket(data_directory: &DataDirectory) {
        let _ = fs::remove_file(data_directory.get_path().join(SOCKET_FILE_NAME));
    }
}

/// A client's report lists its paths, and a directory that the operator created may be public.
fn bind_private_socket(path: PathBuf) -> io::Result<UnixListener> {
    let listener = UnixListener::bind(&path)?;
    finchway_storage::restrict_socket_file(&path)?;
    Ok(listener)
}

/// Returns a task, so that a reload completes even if its connection is closed.
type Handler = Arc<dyn Fn(Request) -> JoinHandle<Response> + Send + Sync>;

async fn accept_connections(
    listener: &UnixListener,
    reserve: Arc<DescriptorReserve>,
    handler: Handler,
) {
    let mut connections = Vec::<JoinHandle<()>>::new();
    loop {
        let result =
            poll_fn(|context| reserve.lend_descriptors(|| listener.poll_accept(context))).await;
        connections.retain(|connection| !connection.is_finished());
        if result.is_err() || connections.len() >= MAX_CONNECTIONS {
            // Connections that have sent a request finish in the meantime.
            time::sleep(ACCEPT_RETRY_INTERVAL).await;
            let keeps_newest = result.is_err() && !has_waiting_connection(listener);
            let evicted_count = connections.len().saturating_sub(keeps_newest.into());
            for connection in connections.drain(..evicted_count) {
                connection.abort();
                let _ = connection.await;
            }
        }
        if let Ok((stream, _)) = result {
            let (reserve, handler) = (reserve.clone(), handler.clone());
            connections.push(tokio::spawn(async move {
                let _ = time::timeout(TRANSFER_TIMEOUT, serve_request(stream, handler)).await;
                reserve.lend_descriptors(|| ());
            }));
        }
    }
}

/// At the descriptor limit, `accept` also fails if no connection waits.
fn has_waiting_connection(listener: &UnixListener) -> bool {
    let descriptors = &mut [PollFd::new(listener, PollFlags::IN)];
    poll(descriptors, Some(&Timespec::default())) == Ok(1)
}

async fn serve_request(mut stream: UnixStream, handler: Handler) -> io::Result<()> {
    let mut line = String::new();
    BufReader::new((&mut stream).take(MAX_REQUEST_SIZE))
        .read_line(&mut line)
        .await?;
    let request = serde_json::from_str(&line)?;
    match handler(request).await? {
        Response::Text(text) => stream.write_all(text.as_bytes()).await?,
        Response::Session(start_session) => start_session(stream),
    }
    Ok(())
}

//! Listening sockets, as every daemon needs them.

use std::{
    io,
    net::SocketAddr,
    os::fd::OwnedFd,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use rustix::process::{Resource, getrlimit};
use socket2::SockRef;
use tokio::{
    io::unix::AsyncFd,
    net::{TcpListener, TcpStream},
};

use crate::tcp_socket::create_socket;

/// Holds a burst of reconnections. The kernel caps it at `net.core.somaxconn`.
pub const BACKLOG: u32 = 4096;

/// Without descriptors, `accept` fails at once for as long as a connection is waiting.
pub const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(250);

/// For listeners, event loops, files, the directory and the metrics and status servers.
const RESERVED_DESCRIPTORS: usize = 48;

/// An epoll instance, an eventfd and a history file. [`RESERVED_DESCRIPTORS`] covers one worker.
const DESCRIPTORS_PER_WORKER: usize = 3;

/// Belongs to the process, like the descriptor limit.
static WORKER_COUNT: AtomicUsize = AtomicUsize::new(1);

pub(crate) fn reserve_worker_descriptors(worker_count: usize) {
    WORKER_COUNT.fetch_max(worker_count, Relaxed);
}

/// Returns how many descriptors connections must leave free. Call it after the data path has started.
pub fn count_reserved_descriptors() -> usize {
    RESERVED_DESCRIPTORS + DESCRIPTORS_PER_WORKER * (WORKER_COUNT.load(Relaxed) - 1)
}

/// Returns the process's limit, or less, so that percentages of it stay within 32 bits.
pub fn read_descriptor_limit() -> usize {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    limit.min(1 << 24) as usize
}

/// Binds `address` with `SO_REUSEADDR`. `[::]` accepts IPv4 too, whatever the host's default.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_socket(address)?;
    if address.is_ipv6() {
        SockRef::from(&socket).set_only_v6(false)?;
    }
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Returns the next connection. An error is logged and retried. Cancel-safe.
pub async fn accept_connection(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(connection) => return connection,
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::warn!("cannot accept a connection: {error}");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

/// Lets the current runtime wait for a non-blocking `descriptor` of a kind that Tokio has no type for.
#[allow(unsafe_code)]
pub fn register_descriptor(descriptor: impl Into<OwnedFd>) -> io::Result<AsyncFd<OwnedFd>> {
    // SAFETY: An `OwnedFd` keeps its descriptor open and unchanged until the `AsyncFd` drops it.
    Ok(unsafe { AsyncFd::register(descriptor.into()) }?)
}

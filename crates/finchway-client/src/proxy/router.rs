//! Turns requests into streams, within the process's descriptor limit.

use std::{
    io,
    sync::{Arc, LazyLock},
};

use finchway_transport::{
    listener::{RESERVED_DESCRIPTORS, read_descriptor_limit},
    socket_pair::create_socket_pair,
};
use futures_util::future::BoxFuture;
use tokio::{net::TcpStream, sync::Semaphore};

use super::{OpenError, Protocol, Request, reject_request, target::find_rejection_cause};
use crate::tasks::TaskGroup;

/// Connections beyond the streams, so that a request at the limit gets an error reply.
const REJECTION_SLOTS: usize = 8;

static MAX_STREAM_DESCRIPTORS: LazyLock<usize> = LazyLock::new(|| {
    read_descriptor_limit()
        .saturating_sub(RESERVED_DESCRIPTORS + REJECTION_SLOTS)
        .max(1)
});

/// Shared by the clients of one process, like the limit itself.
static STREAM_DESCRIPTORS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(*MAX_STREAM_DESCRIPTORS));

const DESCRIPTOR_SHORTAGE: &str = "the client has reached its file descriptor limit";

type StreamHandler = dyn Fn(TcpStream, Request) -> BoxFuture<'static, io::Result<()>> + Send + Sync;

pub struct Router {
    pub tasks: TaskGroup,
    serve_stream: Box<StreamHandler>,
}

pub fn get_max_connection_count() -> usize {
    *MAX_STREAM_DESCRIPTORS + REJECTION_SLOTS
}

impl Router {
    pub fn new(tasks: TaskGroup, serve_stream: Box<StreamHandler>) -> Self {
        Self {
            tasks,
            serve_stream,
        }
    }

    /// Returns the application's end of a stream whose application is the proxy itself.
    pub async fn open_internal_stream(self: &Arc<Self>, request: Request) -> io::Result<TcpStream> {
        // The real application's socket and this end. `route_stream` counts the other end.
        let descriptors = STREAM_DESCRIPTORS.try_acquire_many(2);
        let descriptors = descriptors.map_err(|_| io::Error::other(DESCRIPTOR_SHORTAGE))?;
        let ((own_socket, socket), router) = (create_socket_pair().await?, self.clone());
        self.tasks.spawn_task(async move {
            // An error response must not precede its request.
            if request.protocol != Protocol::PlainHttp || socket.peek(&mut [0]).await.is_ok() {
                // The other end sees an error as a closed connection.
                let _ = router.route_stream(socket, request).await;
            }
            drop(descriptors);
        });
        Ok(own_socket)
    }

    pub async fn route_stream(&self, socket: TcpStream, request: Request) -> io::Result<()> {
        let (kind, cause) = match (
            find_rejection_cause(&request.target),
            STREAM_DESCRIPTORS.try_acquire(),
        ) {
            (None, Ok(_descriptor)) => return (self.serve_stream)(socket, request).await,
            (Some(rejection), _) => rejection,
            (None, Err(_)) => {
                tracing::warn!("{DESCRIPTOR_SHORTAGE}; raise it with `ulimit -n` or LimitNOFILE");
                (OpenError::NoCircuit, DESCRIPTOR_SHORTAGE)
            }
        };
        reject_request(socket, &request.protocol.encode_failure(kind, cause)).await;
        Ok(())
    }
}

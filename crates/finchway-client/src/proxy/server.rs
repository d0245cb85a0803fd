//! Accepts applications' connections, and turns each of their requests into a stream.

use std::{
    io,
    sync::{Arc, LazyLock},
    time::Duration,
};

use finchway_protocol::message::TargetKind;
use finchway_transport::{
    connection_slots::{ConnectionSlot, ConnectionSlots},
    listener::{RESERVED_DESCRIPTORS, accept_connection, read_descriptor_limit},
    socket_pair::create_socket_pair,
};
use futures_util::future::BoxFuture;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::Semaphore,
    time::timeout,
};

use super::{
    OpenError, Protocol, Request, RequestError, lookup::serve_lookup, plain_http::serve_plain_http,
    read_request, reject_request, target::find_rejection_cause,
};
use crate::tasks::TaskGroup;

/// How long an application may take to send a request.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

/// A local application sends its request sooner, so at the descriptor limit an older connection goes.
const MIN_EVICTION_AGE: Duration = Duration::from_millis(100);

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

pub struct Server {
    pub tasks: TaskGroup,
    serve_stream: Box<StreamHandler>,
}

/// `serve_stream` answers a request on its socket, and returns once the stream has closed.
pub async fn serve_proxy<F: Future<Output = io::Result<()>> + Send + 'static>(
    listener: TcpListener,
    tasks: TaskGroup,
    serve_stream: impl Fn(TcpStream, Request) -> F + Send + Sync + 'static,
) {
    let server = Arc::new(Server {
        tasks,
        serve_stream: Box::new(move |socket, request| Box::pin(serve_stream(socket, request))),
    });
    let mut slots =
        ConnectionSlots::new(*MAX_STREAM_DESCRIPTORS + REJECTION_SLOTS, MIN_EVICTION_AGE);
    loop {
        let (socket, _) = accept_connection(&listener).await;
        let connection = server
            .clone()
            .serve_connection(socket, slots.reserve_slot().await);
        server.tasks.spawn_task(async {
            if let Err(error) = connection.await {
                tracing::debug!("a proxy connection failed: {error}");
            }
        });
    }
}

impl Server {
    /// Returns the application's end of a stream whose application is the proxy itself.
    pub async fn open_internal_stream(self: &Arc<Self>, request: Request) -> io::Result<TcpStream> {
        // The real application's socket and this end. `route_stream` counts the other end.
        let descriptors = STREAM_DESCRIPTORS.try_acquire_many(2);
        let descriptors = descriptors.map_err(|_| io::Error::other(DESCRIPTOR_SHORTAGE))?;
        let ((own_socket, socket), server) = (create_socket_pair().await?, self.clone());
        self.tasks.spawn_task(async move {
            // An error response must not precede its request.
            if request.protocol != Protocol::PlainHttp || socket.peek(&mut [0]).await.is_ok() {
                // The other end sees an error as a closed connection.
                let _ = server.route_stream(socket, request).await;
            }
            drop(descriptors);
        });
        Ok(own_socket)
    }

    async fn serve_connection(
        self: Arc<Self>,
        mut socket: TcpStream,
        mut slot: ConnectionSlot,
    ) -> io::Result<()> {
        // Replies are single small writes, which Nagle's algorithm would delay.
        socket.set_nodelay(true)?;
        let result = slot
            .run_handshake(timeout(REQUEST_TIMEOUT, read_request(&mut socket)))
            .await;
        // The rarer cases are boxed, so that a stream's task stays small.
        match result.ok_or(io::ErrorKind::TimedOut)?? {
            Ok(request) if request.target.kind == TargetKind::Connect => {
                self.route_stream(socket, request).await?
            }
            Ok(request) => Box::pin(serve_lookup(&self, socket, request)).await,
            Err(RequestError::PlainHttp { received }) => {
                Box::pin(serve_plain_http(self, socket, received)).await?
            }
            Err(RequestError::Rejected { reply }) => reject_request(socket, &reply).await,
            Err(RequestError::Io(error)) => return Err(error),
        }
        Ok(())
    }

    async fn route_stream(&self, socket: TcpStream, request: Request) -> io::Result<()> {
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

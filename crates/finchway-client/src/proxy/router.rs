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
use tokio::{
    net::TcpStream,
    sync::{Semaphore, SemaphorePermit},
};

use super::{OpenError, Request, outcomes::Outcomes, reject_request, target::find_rejection_cause};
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
    outcomes: Outcomes,
}

pub fn get_max_connection_count() -> usize {
    *MAX_STREAM_DESCRIPTORS + REJECTION_SLOTS
}

impl Router {
    pub fn new(tasks: TaskGroup, serve_stream: Box<StreamHandler>) -> Self {
        Self {
            tasks,
            serve_stream,
            outcomes: Outcomes::default(),
        }
    }

    /// Returns the application's end of a stream whose application is the proxy itself, and the
    /// permit for that end and the real application's socket. `route_stream` counts the other end.
    pub async fn open_internal_stream(
        self: &Arc<Self>,
        request: Request,
    ) -> io::Result<(TcpStream, SemaphorePermit<'static>)> {
        let descriptors = STREAM_DESCRIPTORS.try_acquire_many(2);
        let descriptors = descriptors.map_err(|_| io::Error::other(DESCRIPTOR_SHORTAGE))?;
        let ((own_socket, socket), router) = (create_socket_pair().await?, self.clone());
        self.tasks.spawn_task(async move {
            // The other end sees an error as a failure reply or a reset.
            let _ = router.route_stream(socket, request).await;
        });
        Ok((own_socket, descriptors))
    }

    pub async fn report_outcome(&self, socket: TcpStream, password: &[u8]) {
        let descriptor = STREAM_DESCRIPTORS.try_acquire();
        let reply = self.outcomes.fetch_reply(password, descriptor.is_ok());
        reject_request(socket, &reply.await).await;
    }

    pub async fn route_stream(&self, socket: TcpStream, request: Request) -> io::Result<()> {
        let (kind, cause) = match (
            find_rejection_cause(&request.target),
            STREAM_DESCRIPTORS.try_acquire(),
        ) {
            (None, Ok(_descriptor)) => {
                let password = request.credentials.get_connect_password().map(Vec::from);
                let stream = (self.serve_stream)(socket, request);
                return match password {
                    Some(password) => {
                        Box::pin(self.outcomes.record_outcome(password, stream)).await
                    }
                    None => stream.await,
                };
            }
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

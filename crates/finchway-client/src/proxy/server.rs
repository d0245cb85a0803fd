//! Accepts applications' connections, and reads their requests.

use std::{io, sync::Arc, time::Duration};

use finchway_protocol::message::TargetKind;
use finchway_transport::{
    connection_slots::{ConnectionSlot, ConnectionSlots},
    listener::accept_connection,
};
use tokio::{
    net::{TcpListener, TcpStream},
    time::timeout,
};

use super::{
    REQUEST_TIMEOUT, Request, RequestError,
    lookup::serve_lookup,
    plain_http::serve_plain_http,
    read_request, reject_request,
    router::{Router, get_max_connection_count},
};
use crate::tasks::TaskGroup;

/// A local application sends its request sooner, so at the descriptor limit an older connection goes.
const MIN_EVICTION_AGE: Duration = Duration::from_millis(100);

/// `serve_stream` answers a request on its socket, and returns once the stream has closed. Its error
/// is the cause of a reset.
pub async fn serve_proxy<F: Future<Output = io::Result<()>> + Send + 'static>(
    listener: TcpListener,
    tasks: TaskGroup,
    serve_stream: impl Fn(TcpStream, Request) -> F + Send + Sync + 'static,
) {
    let router = Arc::new(Router::new(
        tasks,
        Box::new(move |socket, request| Box::pin(serve_stream(socket, request))),
    ));
    let mut slots = ConnectionSlots::new(get_max_connection_count(), MIN_EVICTION_AGE);
    loop {
        let (socket, _) = accept_connection(&listener).await;
        let connection = serve_connection(router.clone(), socket, slots.reserve_slot().await);
        router.tasks.spawn_task(async {
            if let Err(error) = connection.await {
                tracing::debug!("a proxy connection failed: {error}");
            }
        });
    }
}

async fn serve_connection(
    router: Arc<Router>,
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
            router.route_stream(socket, request).await?
        }
        Ok(request) => Box::pin(serve_lookup(&router, socket, request)).await,
        Err(RequestError::PlainHttp { received }) => {
            Box::pin(serve_plain_http(router, socket, received)).await?
        }
        Err(RequestError::OutcomeQuery { password }) => {
            Box::pin(router.report_outcome(socket, &password)).await
        }
        Err(RequestError::Rejected { reply }) => reject_request(socket, &reply).await,
        Err(RequestError::Io(error)) => return Err(error),
    }
    Ok(())
}

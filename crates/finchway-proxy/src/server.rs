//! Accepts applications' connections, and reads their requests.

use std::{io, sync::Arc};

use finchway_client::FailureKind;
use finchway_transport::{connection_slots::ConnectionSlot, listener::accept_connection};
use tokio::{
    io::AsyncWriteExt,
    net::{TcpListener, TcpStream},
    time::timeout,
};

use crate::{
    descriptors::{DescriptorShortage, RevocablePermit, acquire_descriptor},
    plain_http::serve_plain_http,
    request::{Protocol, REQUEST_TIMEOUT, Request, RequestError, read_request, reject_request},
    router::{Router, SharedSlots},
    tasks::TaskGroup,
};

/// `serve_stream` answers a request on its socket, and returns once the stream has closed. Its error
/// is the cause of a reset.
pub async fn serve_proxy<F: Future<Output = io::Result<()>> + Send + 'static>(
    listener: TcpListener,
    tasks: TaskGroup,
    slots: SharedSlots,
    serve_stream: impl Fn(TcpStream, Request) -> F + Send + Sync + 'static,
) {
    let router = Arc::new(Router::new(
        tasks,
        slots,
        Box::new(move |socket, request| Box::pin(serve_stream(socket, request))),
    ));
    // Connections inherit this. Without it, Linux drops an urgent byte that precedes the stream's start.
    if let Err(error) = socket2::SockRef::from(&listener).set_out_of_band_inline(true) {
        tracing::warn!("cannot set SO_OOBINLINE on a proxy's listener: {error}");
    }
    loop {
        let (socket, _) = accept_connection(&listener).await;
        let connection = serve_connection(router.clone(), socket, router.reserve_slot().await);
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
    let result = result.ok_or(io::ErrorKind::TimedOut)??;
    if let Err(RequestError::OutcomeQuery { password }) = &result {
        return Box::pin(serve_outcome_query(&router, socket, password)).await;
    }
    let _permit = match acquire_descriptor() {
        Ok(permit) => permit,
        Err(cause) => return Box::pin(reply_at_limit(socket, result, cause)).await,
    };
    // The rarer cases are boxed, so that a stream's task stays small.
    match result {
        Ok(request) => router.route_stream(socket, request).await?,
        Err(RequestError::PlainHttp { received }) => {
            Box::pin(serve_plain_http(router, socket, received)).await?
        }
        Err(RequestError::Rejected { reply }) => reject_request(socket, &reply).await,
        Err(error) => return Err(io::Error::other(error)),
    }
    Ok(())
}

/// Waits for the outcome only while no other request needs the descriptor.
async fn serve_outcome_query(
    router: &Router,
    socket: TcpStream,
    password: &[u8],
) -> io::Result<()> {
    // A shutdown ends the stream, and the command cannot ask again afterwards.
    let _shutdown_token = router.tasks.delay_shutdown();
    let wait_for_reply = async {
        let reply = router.outcomes.fetch_reply(password, true);
        RevocablePermit::try_acquire()?
            .run_until_revoked(reply)
            .await
    };
    let reply = match wait_for_reply.await {
        Some(reply) => reply,
        None => router.outcomes.fetch_reply(password, false).await,
    };
    send_final_reply(socket, &reply).await
}

async fn reply_at_limit(
    socket: TcpStream,
    result: Result<Request, RequestError>,
    cause: DescriptorShortage,
) -> io::Result<()> {
    let encode_failure =
        |protocol: Protocol| protocol.encode_failure(FailureKind::NoCircuit, cause);
    let reply = match result {
        Ok(request) => encode_failure(request.protocol),
        Err(RequestError::PlainHttp { .. }) => encode_failure(Protocol::PlainHttp),
        Err(RequestError::Rejected { reply }) => reply,
        Err(error) => return Err(io::Error::other(error)),
    };
    send_final_reply(socket, &reply).await
}

/// Does not wait for the application, because other connections may wait for this one's slot.
async fn send_final_reply(mut socket: TcpStream, reply: &[u8]) -> io::Result<()> {
    socket.write_all(reply).await?;
    // The end of file precedes the reset that unread input causes.
    socket.shutdown().await
}

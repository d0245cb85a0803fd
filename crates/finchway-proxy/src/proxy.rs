//! The listeners, and the hand-over of their requests to a client.

use std::{
    io,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use finchway_client::{ClientCore, IsolationToken, SocketHandover, StreamOptions};
use tokio::{
    net::{TcpListener, TcpStream},
    time::timeout,
};
use tokio_util::sync::CancellationToken;

use crate::{
    association::serve_association,
    lookup::serve_lookup,
    request::{Command, Protocol, Request, reject_request},
    router::create_slots,
    server::serve_proxy,
    tasks::TaskGroup,
};

/// How long the plain HTTP proxy passes on the responses that it holds when the client shuts down.
const RESPONSE_FLUSH_TIMEOUT: Duration = Duration::from_secs(5);

/// A running proxy. Streams of different listeners share no circuit. Dropping it resets them.
pub struct Proxy {
    addresses: Vec<SocketAddr>,
    stop_accepting: CancellationToken,
    handler: Arc<RequestHandler>,
}

struct RequestHandler {
    client: ClientCore,
    tasks: TaskGroup,
    replies_early: AtomicBool,
}

impl Proxy {
    pub fn start(client: ClientCore, listeners: Vec<TcpListener>) -> io::Result<Self> {
        let (tasks, slots) = (TaskGroup::default(), create_slots());
        let proxy = Self {
            addresses: listeners
                .iter()
                .map(TcpListener::local_addr)
                .collect::<io::Result<_>>()?,
            stop_accepting: CancellationToken::new(),
            handler: Arc::new(RequestHandler {
                client,
                tasks: tasks.clone(),
                replies_early: AtomicBool::new(false),
            }),
        };
        for listener in listeners {
            let (handler, isolation) = (proxy.handler.clone(), IsolationToken::generate());
            let serve_request = move |socket, request: Request| {
                let isolation = request.credentials.derive_token(&isolation);
                handler.clone().serve_request(socket, request, isolation)
            };
            let server = serve_proxy(listener, tasks.clone(), slots.clone(), serve_request);
            let server = proxy
                .stop_accepting
                .clone()
                .run_until_cancelled_owned(server);
            tasks.spawn_task(async { _ = server.await });
        }
        Ok(proxy)
    }

    pub fn get_addresses(&self) -> &[SocketAddr] {
        &self.addresses
    }

    /// With `is_enabled`, later SOCKS and `CONNECT` requests get their success reply before the exit has
    /// connected. That saves one of the two round trips to the first byte.
    ///
    /// It is off by default, because a failure to connect then reaches the application as a reset
    /// without a cause. Turn it on for programs that speak first and need no cause, such as browsers.
    /// See `journal/early-reply.md`.
    pub fn set_early_replies(&self, is_enabled: bool) {
        (self.handler.replies_early).store(is_enabled, Ordering::Relaxed);
    }

    /// Stops accepting connections, shuts the client down, and answers the pending requests.
    pub async fn shut_down(&self) {
        let RequestHandler { client, tasks, .. } = &*self.handler;
        self.stop_accepting.cancel();
        let responses = timeout(RESPONSE_FLUSH_TIMEOUT, tasks.wait_for_shutdown_tokens());
        let _ = tokio::join!(client.shut_down(), responses);
        tasks.cancel_tasks();
        tasks.wait_stopped().await;
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.handler.tasks.cancel_tasks();
    }
}

impl RequestHandler {
    async fn serve_request(
        self: Arc<Self>,
        socket: TcpStream,
        request: Request,
        isolation: IsolationToken,
    ) -> io::Result<()> {
        // A shutdown fails the request, and would otherwise cancel this task before its reply.
        let shutdown_token = self.tasks.delay_shutdown();
        let Request {
            protocol, target, ..
        } = request;
        let options = StreamOptions {
            isolation,
            name_access: request.name_access,
        };
        if target.command == Command::Associate {
            drop(shutdown_token);
            return Box::pin(serve_association(&self.client, socket, &target, options)).await;
        }
        if target.command != Command::Connect {
            // Boxed, so that a stream's task stays small.
            Box::pin(serve_lookup(
                &self.client,
                socket,
                protocol,
                &target,
                &options,
            ))
            .await;
            return Ok(());
        }
        let handover = SocketHandover {
            socket,
            early_data: request.early_data,
            success_reply: protocol.encode_success(),
        };
        let mut stream = self
            .client
            .connect_socket(&target.host, target.port, &options, handover);
        // `finchway connect` prints the cause of a failure, and a plain HTTP request needs no reply to be sent.
        if self.replies_early.load(Ordering::Relaxed)
            && matches!(
                protocol,
                Protocol::Socks4 | Protocol::Socks5 | Protocol::HttpConnect
            )
        {
            stream.reply_early();
        }
        if let Some(departure) = request.departure {
            tokio::select! {
                _ = stream.wait_for_result() => {}
                is_orderly = departure.wait() => stream.stop_receiving(*is_orderly),
            }
        }
        if let Err(failure) = stream.wait_for_result().await {
            if let Some(socket) = stream.abort().await {
                reject_request(
                    socket,
                    &protocol.encode_failure(failure.get_kind(), &failure),
                )
                .await;
            }
            return Err(io::Error::other(failure));
        }
        if let Some(sender) = request.completion_sender {
            let _ = sender.send(());
        }
        drop(shutdown_token);
        stream.close().await.map_err(io::Error::other)
    }
}

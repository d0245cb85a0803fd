//! Forwards HTTP requests with an absolute URL (RFC 9112, section 3.2.2).
//!
//! Each request on a connection may name another host, so each is parsed and routed by itself.
//! Only heads are rewritten. Bodies, ends of file and resets pass as they would over plain TCP.

mod body;
mod connection;
mod exchange;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod head;
mod request_line;

use std::{io, sync::Arc};

use finchway_client::NameAccess;
use http::StatusCode;
use tokio::{net::TcpStream, time::sleep};
use tokio_util::task::task_tracker::TaskTrackerToken;

use self::{
    connection::Connection,
    exchange::{Progress, run_exchange},
    head::{RequestHead, Route, parse_request, read_head},
};
use crate::{
    http::{MAX_HEAD_BYTES, encode_error},
    request::{Departure, Protocol, REQUEST_TIMEOUT, Request},
    router::{InternalDescriptor, Router},
};

/// The stream of a request, which the next one reuses if its route is the same.
struct Upstream {
    route: Route,
    server: Connection,
    departure: Departure,
    _descriptor: InternalDescriptor,
}

struct Session {
    router: Arc<Router>,
    application: Connection,
    /// Bytes that have been read from `application`, and not yet forwarded.
    input: Vec<u8>,
    upstream: Option<Upstream>,
    /// An earlier request has been served on `application`.
    is_application_reused: bool,
    /// The application has left before the end of a response.
    is_response_abandoned: bool,
    /// Present while the end of the process would discard part of a response.
    shutdown_token: Option<TaskTrackerToken>,
}

/// `received` are the bytes that have already been read from `socket`.
pub async fn serve_plain_http(
    router: Arc<Router>,
    socket: TcpStream,
    received: Vec<u8>,
) -> io::Result<()> {
    let mut session = Session {
        router,
        application: Connection::new(socket),
        input: received,
        upstream: None,
        is_application_reused: false,
        is_response_abandoned: false,
        shutdown_token: None,
    };
    let result = session.serve_requests().await;
    session.close_upstream(result.is_ok() && !session.is_response_abandoned);
    session.application.close(result.is_ok()).await;
    result
}

impl Session {
    /// After an error, both connections must be reset.
    async fn serve_requests(&mut self) -> io::Result<()> {
        loop {
            let request = match self.read_request().await {
                Ok(Some(request)) => request,
                Ok(None) => return Ok(()),
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    let response = encode_error(StatusCode::BAD_REQUEST, &error.to_string());
                    return self.application.write_all(&response).await;
                }
                Err(error) => return Err(error),
            };
            if !self.serve_request(request).await? {
                return Ok(());
            }
            self.is_application_reused = true;
        }
    }

    /// Returns `None` if the application has finished, or has been idle for [`REQUEST_TIMEOUT`].
    async fn read_request(&mut self) -> io::Result<Option<RequestHead>> {
        loop {
            let wait_for_upstream_end = async {
                match &self.upstream {
                    // After the application has left, responses are outstanding.
                    Some(upstream) if !self.application.has_failed() => {
                        drop(upstream.server.read_more(&mut Vec::new()).await)
                    }
                    _ => std::future::pending().await,
                }
            };
            // An application that has yet to read its previous response is not idle.
            let wait_until_idle = async {
                self.application.wait_until_flushed().await;
                sleep(REQUEST_TIMEOUT).await;
            };
            tokio::select! {
                biased;
                () = wait_for_upstream_end => self.close_upstream(true),
                head = read_head(&self.application, &mut self.input, MAX_HEAD_BYTES) => {
                    // An application whose kept-alive connection closes repeats its request.
                    let head = head?.filter(|head| !head.starts_with(b"CONNECT "));
                    return head.map(|head| parse_request(&head)).transpose();
                }
                () = wait_until_idle => return Ok(None),
            }
        }
    }

    /// Returns whether the application's connection can carry another request.
    async fn serve_request(&mut self, request: RequestHead) -> io::Result<bool> {
        let Some(route) = &request.route else {
            let cause = "this is a proxy, which expects CONNECT or an absolute http:// URL";
            return self.reject(&request, StatusCode::BAD_REQUEST, cause).await;
        };
        if self.upstream.as_ref().map(|upstream| &upstream.route) != Some(route) {
            if let Some(upstream) = &self.upstream {
                // Requests whose responses are not awaited still open one stream at a time.
                upstream.server.wait_for_first_input().await;
            }
            self.close_upstream(true);
        }
        let mut progress = Progress::default();
        progress.is_reconnection_hidden = self.is_application_reused && self.upstream.is_none();
        let upstream = match self.upstream.take() {
            Some(upstream) => upstream,
            None => match self.open_upstream(route.clone()).await {
                Ok(upstream) => upstream,
                Err(cause) => {
                    let status = StatusCode::SERVICE_UNAVAILABLE;
                    return self.reject(&request, status, &cause.to_string()).await;
                }
            },
        };
        let Upstream {
            server, departure, ..
        } = self.upstream.insert(upstream);
        // If this process ends during the response, that must not look like the end of its body.
        self.application.set_reset_on_close(true);
        self.shutdown_token = Some(self.router.tasks.delay_shutdown());
        let result = run_exchange(
            &self.application,
            &mut self.input,
            server,
            &request,
            departure,
            &progress,
        )
        .await;
        if result.is_err()
            && self.application.has_failed()
            && progress.allows_next_request(&request)
        {
            // The requests that the application pipelined before it left are due to their servers.
            self.is_response_abandoned = true;
            return Ok(true);
        }
        let reuse = result?;
        self.application.set_reset_on_close(false);
        self.shutdown_token = None;
        if !reuse.is_server_reusable {
            self.close_upstream(true);
        }
        Ok(reuse.is_application_reusable)
    }

    /// Returns whether the application's connection can carry another request.
    async fn reject(
        &self,
        request: &RequestHead,
        status: StatusCode,
        cause: &str,
    ) -> io::Result<bool> {
        let (response, is_reusable) = request.encode_rejection(status, cause);
        match self.application.write_all(&response).await {
            Err(error) if !is_reusable => Err(error),
            // An application that has left may have pipelined further requests.
            _ => Ok(is_reusable),
        }
    }

    /// Does not wait for the stream to open. If it fails, the proxy's error is the response.
    async fn open_upstream(&self, route: Route) -> io::Result<Upstream> {
        let (credentials, target) = route.clone();
        let departure = Departure::default();
        let request = Request {
            protocol: Protocol::PlainHttp,
            credentials,
            name_access: NameAccess::Public,
            target,
            early_data: Vec::new(),
            departure: Some(departure.clone()),
            completion_sender: None,
        };
        let (socket, descriptor) = self.router.open_internal_stream(request).await?;
        let server = Connection::new(socket);
        server.set_reset_on_close(true);
        Ok(Upstream {
            route,
            server,
            departure,
            _descriptor: descriptor,
        })
    }

    fn close_upstream(&mut self, is_complete: bool) {
        if let Some(upstream) = self.upstream.take() {
            if !is_complete {
                let _ = upstream.departure.set(false);
            }
            // A request that ended with a FIN stays complete when its sender's socket expires.
            let is_complete = is_complete
                || (upstream.departure.get() == Some(&true) && !upstream.server.is_output_open());
            self.router.tasks.spawn_task(async move {
                let server = &upstream.server;
                let close = async {
                    // A reset before the stream has opened would discard the request.
                    server.wait_for_first_input().await;
                    server.close(is_complete).await;
                };
                server.run_until_stalled(close).await;
                drop(upstream);
            });
        }
    }
}

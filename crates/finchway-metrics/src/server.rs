//! Serves `/metrics` and `/ready`.

use std::{convert::Infallible, future::ready, sync::Arc, time::Duration};

use finchway_transport::{connection_slots::ConnectionSlots, listener::accept_connection};
use hyper::{
    Method, Request, Response, StatusCode,
    body::Incoming,
    header::{CONTENT_TYPE, HeaderValue},
    server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::TokioIo;
use prometheus_client::{encoding::prometheus_text, registry::Registry};
use tokio::{
    net::{TcpListener, TcpStream},
    time::timeout,
};

use crate::Readiness;

const TEXT_FORMAT: &str = "text/plain; version=0.0.4; charset=utf-8";

/// A part of the descriptors that a daemon reserves for other purposes than links and streams.
const MAX_CONNECTIONS: usize = 8;

/// A connection serves one request, and this covers reading it and writing the response.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);

/// A scraper's request follows its connection at once.
const MIN_EVICTION_AGE: Duration = Duration::from_millis(20);

/// Beyond `MAX_CONNECTIONS` the oldest connection is closed, so silent ones lock no scraper out.
pub async fn serve_metrics(listener: &TcpListener, registry: Arc<Registry>, readiness: Readiness) {
    let mut slots = ConnectionSlots::new(MAX_CONNECTIONS, MIN_EVICTION_AGE);
    loop {
        let (socket, _) = accept_connection(listener).await;
        let mut slot = slots.reserve_slot().await;
        let connection = serve_connection(socket, registry.clone(), readiness.clone());
        tokio::spawn(async move { slot.run_handshake(connection).await });
    }
}

async fn serve_connection(socket: TcpStream, registry: Arc<Registry>, readiness: Readiness) {
    let service = service_fn(|request| {
        ready(Ok::<_, Infallible>(answer_request(
            &request, &registry, &readiness,
        )))
    });
    let connection = http1::Builder::new()
        .keep_alive(false)
        .half_close(true)
        .serve_connection(TokioIo::new(socket), service);
    // A failure concerns only the peer.
    let _ = timeout(CONNECTION_TIMEOUT, connection).await;
}

fn answer_request(
    request: &Request<Incoming>,
    registry: &Registry,
    readiness: &Readiness,
) -> Response<String> {
    let (status, body) = match request.uri().path() {
        _ if ![Method::GET, Method::HEAD].contains(request.method()) => {
            (StatusCode::METHOD_NOT_ALLOWED, String::new())
        }
        "/metrics" => (StatusCode::OK, encode_registry(registry)),
        "/ready" if readiness.is_ready() => (StatusCode::OK, "ready\n".into()),
        "/ready" => (StatusCode::SERVICE_UNAVAILABLE, "not ready\n".into()),
        _ => (
            StatusCode::NOT_FOUND,
            "expected /metrics or /ready\n".into(),
        ),
    };
    let mut response = Response::new(body);
    *response.status_mut() = status;
    let content_type = HeaderValue::from_static(TEXT_FORMAT);
    response.headers_mut().insert(CONTENT_TYPE, content_type);
    response
}

pub(crate) fn encode_registry(registry: &Registry) -> String {
    let mut text = String::new();
    prometheus_text::encode(&mut text, registry).expect("writing to a String cannot fail");
    text
}

#[cfg(test)]
mod tests {
    use std::{io::Read, net::SocketAddr};

    use tokio::{io::AsyncReadExt, task::spawn_blocking};

    use super::*;

    async fn start_server() -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let mut registry = Registry::default();
        let readiness = Readiness::register_in(&mut registry, || true);
        tokio::spawn(async move { serve_metrics(&listener, Arc::new(registry), readiness).await });
        address
    }

    #[tokio::test]
    async fn silent_connections_hold_few_descriptors_and_lock_no_scraper_out() {
        let address = start_server().await;
        let count_open_connections = move || {
            let sockets = [(); 100].map(|()| std::net::TcpStream::connect(address).unwrap());
            assert!((0..10).any(|_| crate::is_ready(address)));
            let is_open = |mut socket: &std::net::TcpStream| {
                socket.set_nonblocking(true).unwrap();
                socket.read(&mut [0]).is_err()
            };
            sockets.iter().filter(|socket| is_open(socket)).count()
        };
        assert!(spawn_blocking(count_open_connections).await.unwrap() <= MAX_CONNECTIONS);
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_connection_times_out() {
        let mut socket = TcpStream::connect(start_server().await).await.unwrap();
        assert_eq!(socket.read(&mut [0]).await.unwrap(), 0);
    }
}

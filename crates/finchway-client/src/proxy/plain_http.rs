//! Forwards HTTP requests with an absolute URL (RFC 9112, section 3.2.2).
//!
//! Each request on a connection may name another host, so each is parsed and routed by itself.

use std::{
    fmt::Display,
    io::{self, Cursor},
    sync::Arc,
};

use finchway_protocol::message::{Target, TargetKind};
use http::{
    HeaderMap, HeaderValue, Method, Response, StatusCode, Version,
    header::{
        CONNECTION, CONTENT_LENGTH, CONTENT_TYPE, HOST, PROXY_AUTHORIZATION, TRANSFER_ENCODING,
    },
    uri::Scheme,
};
use http_body_util::Either;
use hyper::{
    body::Incoming,
    client::conn::http1::{self as client, SendRequest},
    server::conn::http1 as server,
    service::service_fn,
};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::{io::AsyncReadExt, net::TcpStream, sync::Mutex};

use super::{
    Credentials, Protocol, REQUEST_TIMEOUT, Request, router::Router, target::parse_target,
};

const HOP_BY_HOP_HEADERS: [&str; 7] = [
    "connection",
    "keep-alive",
    "proxy-authenticate",
    "proxy-authorization",
    "proxy-connection",
    "te",
    "upgrade",
];

/// Bounds a message head, and the body bytes that wait in each of the two buffers.
const MAX_BUFFER_BYTES: usize = 64 * 1024;

type Body = Either<Incoming, String>;

/// The stream of the previous request, which the next one reuses if its route is the same.
struct Upstream {
    route: (Credentials, Target),
    sender: SendRequest<Incoming>,
}

/// `received` are the bytes that have already been read from `socket`.
pub async fn serve_plain_http(
    proxy: Arc<Router>,
    mut socket: TcpStream,
    received: Vec<u8>,
) -> io::Result<()> {
    // Until the last response is complete, a close must not look like the end of its body.
    socket.set_zero_linger()?;
    let upstream = Mutex::new(None);
    let service = service_fn(|request| async {
        forward_request(&proxy, &mut *upstream.lock().await, request).await
    });
    let (reader, writer) = socket.split();
    let stream = TokioIo::new(tokio::io::join(Cursor::new(received).chain(reader), writer));
    let connection = server::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(REQUEST_TIMEOUT)
        .max_buf_size(MAX_BUFFER_BYTES)
        .half_close(true)
        .preserve_header_case(true)
        .title_case_headers(true)
        .auto_date_header(false)
        .serve_connection(stream, service);
    match connection.await {
        Err(error) if !error.is_timeout() => Err(io::Error::other(error)),
        _ => socket2::SockRef::from(&socket).set_linger(None),
    }
}

/// An error closes the connection. That happens only to one that was kept alive, on which an
/// application expects it and repeats its request.
async fn forward_request(
    proxy: &Arc<Router>,
    upstream: &mut Option<Upstream>,
    mut request: http::Request<Incoming>,
) -> io::Result<Response<Body>> {
    if request.method() == Method::CONNECT {
        return Err(io::Error::other("CONNECT follows a plain request"));
    }
    let Some(route) = convert_request(&mut request) else {
        let cause = "this is a proxy, which expects CONNECT or an absolute http:// URL";
        return Ok(create_error_response(StatusCode::BAD_REQUEST, cause));
    };
    let mut previous = upstream.take().filter(|upstream| upstream.route == route);
    if let Some(upstream) = &mut previous
        && upstream.sender.ready().await.is_err()
    {
        previous = None;
    }
    let is_reused = previous.is_some();
    let upstream = upstream.insert(match previous {
        Some(upstream) => upstream,
        None => match open_upstream(proxy, route).await {
            Ok(upstream) => upstream,
            Err(cause) => {
                return Ok(create_error_response(
                    StatusCode::SERVICE_UNAVAILABLE,
                    cause,
                ));
            }
        },
    });
    match upstream.sender.send_request(request).await {
        Ok(mut response) => {
            remove_hop_by_hop_headers(response.headers_mut());
            *response.version_mut() = Version::HTTP_11;
            Ok(response.map(Either::Left))
        }
        Err(cause) if is_reused => Err(io::Error::other(cause)),
        Err(cause) => Ok(create_error_response(StatusCode::BAD_GATEWAY, cause)),
    }
}

/// Makes `request` what the application would send without a proxy, and returns where it goes.
fn convert_request(request: &mut http::Request<Incoming>) -> Option<(Credentials, Target)> {
    let uri = request.uri().clone();
    let authority = uri
        .authority()
        .filter(|_| uri.scheme() == Some(&Scheme::HTTP))?;
    let host_and_port = authority.as_str().rsplit('@').next()?;
    let port = match host_and_port.strip_prefix(authority.host())? {
        "" | ":" => 80,
        _ => authority.port_u16()?,
    };
    let target = parse_target(authority.host().as_bytes(), port, TargetKind::Connect)?;
    *request.uri_mut() = uri.path_and_query()?.to_string().parse().ok()?;
    let headers = request.headers_mut();
    let authorization = headers.get(PROXY_AUTHORIZATION);
    let credentials = authorization.map_or(Credentials::None, |value| {
        Credentials::Http(value.as_bytes().into())
    });
    remove_hop_by_hop_headers(headers);
    headers.insert(HOST, HeaderValue::from_str(host_and_port).ok()?);
    Some((credentials, target))
}

fn remove_hop_by_hop_headers(headers: &mut HeaderMap) {
    let options = Vec::from_iter(headers.get_all(CONNECTION).iter().cloned());
    let named_headers = options
        .iter()
        .flat_map(|value| value.to_str().unwrap_or_default().split(','));
    for name in named_headers.chain(HOP_BY_HOP_HEADERS) {
        headers.remove(name.trim());
    }
    if headers.contains_key(TRANSFER_ENCODING) {
        headers.remove(CONTENT_LENGTH);
    }
}

/// Does not wait for the stream to open. If it fails, the proxy's error is the response.
async fn open_upstream(proxy: &Arc<Router>, route: (Credentials, Target)) -> io::Result<Upstream> {
    let (credentials, target) = route.clone();
    let request = Request {
        protocol: Protocol::PlainHttp,
        credentials,
        target,
        early_data: Vec::new(),
    };
    let stream = TokioIo::new(proxy.open_internal_stream(request).await?);
    let handshake = client::Builder::new()
        .max_buf_size(MAX_BUFFER_BYTES)
        .preserve_header_case(true)
        .title_case_headers(true)
        .allow_obsolete_multiline_headers_in_responses(true)
        .handshake(stream);
    let (sender, connection) = handshake.await.map_err(io::Error::other)?;
    // The connection passes its errors to the response or to its body.
    proxy.tasks.spawn_task(async { drop(connection.await) });
    Ok(Upstream { route, sender })
}

fn create_error_response(status: StatusCode, cause: impl Display) -> Response<Body> {
    let response = Response::builder()
        .status(status)
        .header(CONTENT_TYPE, "text/plain");
    response
        .body(Either::Right(format!("{cause}\n")))
        .expect("the header is valid")
}

//! HTTP CONNECT (RFC 9110, section 9.3.6).

use std::net::IpAddr;

use finchway_client::FailureKind;
use http::StatusCode;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, BufReader};

use crate::request::{Command, Credentials, RequestError, Target, parse_target};

pub const CONNECT_SUCCESS: &[u8] = b"HTTP/1.1 200 Connection established\r\n\r\n";

pub const MAX_HEAD_BYTES: usize = 64 * 1024;

pub async fn read_request(
    socket: &mut BufReader<impl AsyncRead + Unpin>,
) -> Result<(Credentials, Target), RequestError> {
    let mut input = socket.take(MAX_HEAD_BYTES as u64);
    let mut head = Vec::new();
    while !(head.ends_with(b"\n\r\n") || head.ends_with(b"\n\n")) {
        if input.read_until(b'\n', &mut head).await? == 0 {
            let message = format!("the request head does not end within {MAX_HEAD_BYTES} bytes");
            return Err(reject_with(StatusCode::BAD_REQUEST, &message));
        }
    }
    if !head.starts_with(b"CONNECT") {
        head.extend(socket.buffer());
        return Err(RequestError::PlainHttp { received: head });
    }
    parse_head(&head)
}

fn parse_head(head: &[u8]) -> Result<(Credentials, Target), RequestError> {
    let mut headers = allocate_headers(head);
    let mut request = httparse::Request::new(&mut headers);
    if let Err(error) = request.parse(head) {
        return Err(reject_with(
            StatusCode::BAD_REQUEST,
            &format!("the request is malformed: {error}"),
        ));
    }
    let target = request
        .path
        .filter(|_| request.method == Some("CONNECT"))
        .and_then(parse_authority);
    let target = target.ok_or_else(|| {
        reject_with(
            StatusCode::BAD_REQUEST,
            "the CONNECT target is not HOST:PORT",
        )
    })?;
    Ok((get_credentials(request.headers), target))
}

/// Returns room for as many headers as `head` has lines.
pub fn allocate_headers(head: &[u8]) -> Vec<httparse::Header<'_>> {
    vec![httparse::EMPTY_HEADER; head.split(|&byte| byte == b'\n').count()]
}

pub fn get_credentials(headers: &[httparse::Header]) -> Credentials {
    let find_value = |name| {
        let mut headers = headers.iter();
        Some(
            headers
                .find(|header| header.name.eq_ignore_ascii_case(name))?
                .value,
        )
    };
    match (find_value("proxy-authorization"), find_value("user-agent")) {
        (Some(value), _) => Credentials::Http(value.to_vec()),
        // git sends those of its proxy URL only after a 407, on which it fails if it has none.
        (None, Some(agent)) if agent.starts_with(b"git/") => Credentials::Withheld,
        (None, _) => Credentials::None,
    }
}

/// The port is mandatory, so an IPv6 address without brackets, as Python sends it, is unambiguous.
fn parse_authority(text: &str) -> Option<Target> {
    let (host, port) = text.rsplit_once(':')?;
    let target = parse_target(host.as_bytes(), port.parse().ok()?, Command::Connect)?;
    let is_host = !host.contains([':', '/', '@']) || target.host.parse::<IpAddr>().is_ok();
    is_host.then_some(target)
}

pub fn encode_failure(kind: FailureKind, cause: &str) -> Vec<u8> {
    let status = match kind {
        FailureKind::NoCircuit => StatusCode::SERVICE_UNAVAILABLE,
        FailureKind::NotPermitted => StatusCode::FORBIDDEN,
        FailureKind::HostUnreachable | FailureKind::ConnectionRefused => StatusCode::BAD_GATEWAY,
        FailureKind::Timeout => StatusCode::GATEWAY_TIMEOUT,
    };
    encode_error(status, cause)
}

fn reject_with(status: StatusCode, message: &str) -> RequestError {
    RequestError::Rejected {
        reply: encode_error(status, message),
    }
}

pub fn encode_error(status: StatusCode, message: &str) -> Vec<u8> {
    let content_length = message.len() + 1;
    let headers = format!("Content-Type: text/plain\r\nContent-Length: {content_length}");
    format!("HTTP/1.1 {status}\r\n{headers}\r\nConnection: close\r\n\r\n{message}\n").into_bytes()
}

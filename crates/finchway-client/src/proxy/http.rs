//! HTTP CONNECT (RFC 9110, section 9.3.6).

use finchway_protocol::message::Target;
use http::{StatusCode, uri::Authority};
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt};

use super::{Credentials, OpenError, RequestError};
use crate::destination::parse_target;

const MAX_HEAD_BYTES: u64 = 16 * 1024;
const MAX_HEADER_COUNT: usize = 100;

pub async fn read_request(
    socket: &mut (impl AsyncBufRead + Unpin),
) -> Result<(Credentials, Target), RequestError> {
    let mut input = socket.take(MAX_HEAD_BYTES);
    let mut head = Vec::new();
    while !(head.ends_with(b"\n\r\n") || head.ends_with(b"\n\n")) {
        if input.read_until(b'\n', &mut head).await? == 0 {
            let message = format!("the request head does not end within {MAX_HEAD_BYTES} bytes");
            return Err(reject_with(StatusCode::BAD_REQUEST, &message));
        }
    }
    parse_head(&head)
}

fn parse_head(head: &[u8]) -> Result<(Credentials, Target), RequestError> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
    let mut request = httparse::Request::new(&mut headers);
    if let Err(error) = request.parse(head) {
        return Err(reject_with(
            StatusCode::BAD_REQUEST,
            &format!("the request is malformed: {error}"),
        ));
    }
    if request.method != Some("CONNECT") {
        let message = "this proxy serves only HTTP CONNECT and SOCKS5; configure it as socks5h://";
        return Err(reject_with(StatusCode::NOT_IMPLEMENTED, message));
    }
    let target = request.path.and_then(parse_authority);
    let target = target.ok_or_else(|| {
        reject_with(
            StatusCode::BAD_REQUEST,
            "the CONNECT target is not HOST:PORT",
        )
    })?;
    let authorization = request
        .headers
        .iter()
        .find(|header| header.name.eq_ignore_ascii_case("proxy-authorization"));
    let credentials = authorization.map_or(Credentials::None, |header| {
        Credentials::Http(header.value.to_vec())
    });
    Ok((credentials, target))
}

fn parse_authority(text: &str) -> Option<Target> {
    let authority: Authority = text.parse().ok()?;
    parse_target(authority.host().as_bytes(), authority.port_u16()?)
}

pub fn encode_result(result: Result<(), OpenError>) -> Vec<u8> {
    let Err(error) = result else {
        return b"HTTP/1.1 200 Connection established\r\n\r\n".to_vec();
    };
    let status = match error {
        OpenError::NoCircuit => StatusCode::SERVICE_UNAVAILABLE,
        OpenError::NotPermitted => StatusCode::FORBIDDEN,
        OpenError::HostUnreachable | OpenError::ConnectionRefused => StatusCode::BAD_GATEWAY,
        OpenError::Timeout => StatusCode::GATEWAY_TIMEOUT,
    };
    encode_error(status, &error.to_string())
}

fn reject_with(status: StatusCode, message: &str) -> RequestError {
    RequestError::Rejected {
        reply: encode_error(status, message),
    }
}

fn encode_error(status: StatusCode, message: &str) -> Vec<u8> {
    let content_length = message.len() + 1;
    let headers = format!("Content-Type: text/plain\r\nContent-Length: {content_length}");
    format!("HTTP/1.1 {status}\r\n{headers}\r\nConnection: close\r\n\r\n{message}\n").into_bytes()
}

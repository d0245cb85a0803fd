//! Reads message heads, and rewrites them for the next hop.

use std::io;

use http::{HeaderName, StatusCode, Uri, uri::Scheme};
use httparse::{Header, ParserConfig};

use super::{body::Framing, connection::Connection};
use crate::{
    http::{allocate_headers, get_credentials},
    request::{Command, Credentials, Target, parse_target},
};

const HOP_BY_HOP_HEADERS: [&str; 6] = [
    "connection",
    "keep-alive",
    "proxy-authenticate",
    "proxy-authorization",
    "proxy-connection",
    "upgrade",
];

pub type Route = (Credentials, Target);

pub struct RequestHead {
    /// `None` if the request has no absolute `http://` URL.
    pub route: Option<Route>,
    /// What the application would send without a proxy.
    pub bytes: Vec<u8>,
    pub framing: Framing,
    minor_version: u8,
    is_head_method: bool,
    /// Another request may follow this one.
    pub is_persistent: bool,
}

pub struct ResponseHead {
    pub bytes: Vec<u8>,
    pub framing: Framing,
    /// A 1xx response, which another one follows.
    pub is_interim: bool,
    pub reuse: Reuse,
}

/// Which connections can carry another request.
#[derive(Clone, Copy, Default)]
pub struct Reuse {
    pub is_application_reusable: bool,
    pub is_server_reusable: bool,
}

/// Takes a head from `buffer`, which it fills from `source`. Cancel-safe.
///
/// Returns `None` at an end of file before the head's first byte.
pub async fn read_head(
    source: &Connection,
    buffer: &mut Vec<u8>,
    max_bytes: usize,
) -> io::Result<Option<Vec<u8>>> {
    let mut offset = 0;
    loop {
        // A line break reports that a stream has opened, and some programs send one after a body.
        buffer.drain(..buffer.len() - buffer.trim_ascii_start().len());
        while offset < buffer.len().min(max_bytes) {
            offset += 1;
            if buffer[..offset].ends_with(b"\n\r\n") || buffer[..offset].ends_with(b"\n\n") {
                return Ok(Some(buffer.drain(..offset).collect()));
            }
        }
        if offset == max_bytes || !source.read_more(buffer).await? {
            let cause = format!("the head does not end within {max_bytes} bytes");
            return match offset {
                0 => Ok(None),
                _ => Err(describe_malformed_message(cause)),
            };
        }
    }
}

pub fn parse_request(head: &[u8]) -> io::Result<RequestHead> {
    let mut headers = allocate_headers(head);
    let mut request = httparse::Request::new(&mut headers);
    request.parse(head).map_err(describe_malformed_message)?;
    let (Some(method), Some(url), Some(minor_version)) =
        (request.method, request.path, request.version)
    else {
        return Err(describe_malformed_message("the request line is incomplete"));
    };
    let headers = &*request.headers;
    let framing = parse_framing(headers)?.unwrap_or(Framing::Length(0));
    if framing == Framing::UntilClose {
        let cause = "the last Transfer-Encoding is not chunked";
        return Err(describe_malformed_message(cause));
    }
    // The application may mean its body to end elsewhere (RFC 9112, section 6.1).
    let is_length_ambiguous = framing == Framing::Chunked
        && (minor_version == 0 || list_values(headers, "content-length").next().is_some());
    let (mut route, mut bytes) = (None, Vec::new());
    if let Some((target, host, path)) = split_url(url) {
        route = Some((get_credentials(headers), target));
        bytes = format!("{method} {path} HTTP/1.{minor_version}\r\nHost: {host}\r\n").into();
        let is_kept = |header: &&Header| !header.name.eq_ignore_ascii_case("host");
        append_headers(&mut bytes, list_end_to_end_headers(headers).filter(is_kept));
        // Some servers end a body without a length only if they are asked to close.
        if minor_version == 1 && !is_persistent(minor_version, headers) {
            bytes.extend(b"Connection: close\r\n");
        }
        bytes.extend(b"\r\n");
    }
    Ok(RequestHead {
        route,
        bytes,
        framing,
        minor_version,
        is_head_method: method == "HEAD",
        is_persistent: is_persistent(minor_version, headers) && !is_length_ambiguous,
    })
}

impl RequestHead {
    /// Fails only if `head` is not HTTP. A body whose length is unclear ends with the connection.
    ///
    /// Unless `is_request_received`, the response announces a close: the application may omit the
    /// rest of its body, and its next request would then be forwarded as that rest.
    pub fn parse_response(
        &self,
        head: &[u8],
        is_request_received: bool,
    ) -> io::Result<ResponseHead> {
        let mut lines = split_lines(head);
        let status_line = lines
            .next()
            .filter(|line| line.to_ascii_uppercase().starts_with(b"HTTP"))
            .ok_or_else(|| describe_malformed_message("the status line is missing"))?;
        let (mut headers, mut invalid_lines) = (Vec::new(), Vec::new());
        for line in lines {
            match parse_header(line) {
                Some(header) if is_identity_coding(&header) => {}
                Some(header) => headers.push(header),
                None => invalid_lines.push(line),
            }
        }
        let (minor_version, code) = parse_status_line(status_line).unzip();
        let framing = match code {
            // No request asks for another protocol.
            None | Some(101) => Framing::UntilClose,
            Some(100..200 | 204 | 304) => Framing::Length(0),
            _ if self.is_head_method => Framing::Length(0),
            _ => parse_framing(&headers)
                .ok()
                .flatten()
                .unwrap_or(Framing::UntilClose),
        };
        let is_delimited = framing != Framing::UntilClose;
        let is_interim = is_delimited && matches!(code, Some(100..200));
        let is_reusable = is_delimited
            && is_request_received
            && !invalid_lines.iter().copied().any(may_affect_framing);
        let reuse = Reuse {
            is_application_reusable: is_reusable && self.is_persistent,
            is_server_reusable: is_reusable
                && self.minor_version == 1
                && minor_version.is_some_and(|version| is_persistent(version, &headers)),
        };
        let mut bytes = Vec::new();
        append_line(&mut bytes, status_line);
        if minor_version.is_some() {
            bytes["HTTP/1.".len()] = b'0' + self.minor_version;
        }
        append_headers(&mut bytes, list_end_to_end_headers(&headers));
        if !is_interim {
            bytes.extend(
                self.encode_persistence(reuse.is_application_reusable)
                    .bytes(),
            );
        }
        // Some parsers ignore the headers after an invalid line.
        for line in invalid_lines {
            append_line(&mut bytes, line);
        }
        bytes.extend(b"\r\n");
        Ok(ResponseHead {
            bytes,
            framing,
            is_interim,
            reuse,
        })
    }

    /// Returns the proxy's own response, and whether another request can follow it.
    pub fn encode_rejection(&self, status: StatusCode, cause: &str) -> (Vec<u8>, bool) {
        let is_reusable = self.is_persistent && self.framing == Framing::Length(0);
        let (length, persistence) = (cause.len() + 1, self.encode_persistence(is_reusable));
        let mut response = format!(
            "HTTP/1.{} {status}\r\nContent-Type: text/plain\r\nContent-Length: {length}\r\n{persistence}\r\n",
            self.minor_version
        );
        if !self.is_head_method {
            response.extend([cause, "\n"]);
        }
        (response.into(), is_reusable)
    }

    /// Returns bytes that start a response and state no outcome. HTTP/1.0 has no interim response.
    pub fn get_response_start(&self) -> &'static [u8] {
        match self.minor_version {
            0 => b"HTTP/1.0 ",
            _ => b"HTTP/1.1 100 Continue\r\n\r\n",
        }
    }

    fn encode_persistence(&self, is_persistent: bool) -> &'static str {
        match (is_persistent, self.minor_version) {
            (false, _) => "Connection: close\r\n",
            (true, 0) => "Connection: keep-alive\r\n",
            (true, _) => "",
        }
    }
}

/// Lists the non-empty lines of `head`. A folded header counts as one line.
fn split_lines(head: &[u8]) -> impl Iterator<Item = &[u8]> {
    head.splitn(2, |&byte| byte == b'\n')
        .flat_map(|part| part.chunk_by(|&byte, next| byte != b'\n' || b" \t".contains(next)))
        .map(<[u8]>::trim_ascii)
        .filter(|line| !line.is_empty())
}

/// Returns the minor version and the status code.
fn parse_status_line(line: &[u8]) -> Option<(u8, u16)> {
    let head = [line, b"\r\n\r\n"].concat();
    let mut response = httparse::Response::new(&mut []);
    ParserConfig::default()
        .allow_multiple_spaces_in_response_status_delimiters(true)
        .parse_response(&mut response, &head)
        .ok()?;
    response.version.zip(response.code)
}

/// Unlike `httparse`, accepts any byte in the value.
fn parse_header(line: &[u8]) -> Option<Header<'_>> {
    let colon_index = line.iter().position(|&byte| byte == b':')?;
    let name = line[..colon_index].trim_ascii();
    HeaderName::from_bytes(name).ok()?;
    Some(Header {
        name: str::from_utf8(name).ok()?,
        value: line[colon_index + 1..].trim_ascii(),
    })
}

/// RFC 2616 defined this as no coding, so it does not override `Content-Length`.
fn is_identity_coding(header: &Header) -> bool {
    header.name.eq_ignore_ascii_case("transfer-encoding")
        && header.value.eq_ignore_ascii_case(b"identity")
}

/// Returns whether a lenient parser could take the invalid header `line` for the end of the head, a
/// status line, `Content-Length`, `Transfer-Encoding` or `Connection`.
fn may_affect_framing(line: &[u8]) -> bool {
    let name = line.iter().take_while(|&&byte| byte != b':');
    let letters = name.filter(|byte| byte.is_ascii_alphabetic());
    let letters = String::from_iter(letters.map(|byte| char::from(byte.to_ascii_lowercase())));
    !line.first().is_some_and(u8::is_ascii_graphic)
        || letters.starts_with("http")
        || ["length", "transfer", "connection"]
            .iter()
            .any(|keyword| letters.contains(keyword))
}

/// Returns the target, the value of `Host`, and the path with its query, whose characters are the
/// server's to judge.
pub fn split_url(url: &str) -> Option<(Target, &str, String)> {
    let url = url.split('#').next()?;
    let (scheme, rest) = url.split_once("://")?;
    let (authority, path) = rest.split_at(rest.find(['/', '?']).unwrap_or(rest.len()));
    let uri: Uri = format!("{scheme}://{authority}").parse().ok()?;
    let host = uri.host().filter(|_| uri.scheme() == Some(&Scheme::HTTP))?;
    let host_and_port = authority.rsplit('@').next()?;
    let port = match host_and_port.strip_prefix(host)? {
        "" | ":" => 80,
        _ => uri.port_u16()?,
    };
    let target = parse_target(host.as_bytes(), port, Command::Connect)?;
    let path = format!("/{}", path.strip_prefix('/').unwrap_or(path));
    Some((target, host_and_port, path))
}

/// Returns `None` if no header describes a body.
fn parse_framing(headers: &[Header]) -> io::Result<Option<Framing>> {
    if let Some(coding) = list_values(headers, "transfer-encoding").last() {
        return Ok(Some(if coding.eq_ignore_ascii_case(b"chunked") {
            Framing::Chunked
        } else {
            Framing::UntilClose
        }));
    }
    let mut lengths = list_values(headers, "content-length");
    let Some(text) = lengths.next() else {
        return Ok(None);
    };
    let is_valid = text.iter().all(u8::is_ascii_digit) && lengths.all(|other| other == text);
    match String::from_utf8_lossy(text).parse() {
        Ok(length) if is_valid => Ok(Some(Framing::Length(length))),
        _ => Err(describe_malformed_message(
            "Content-Length is not one number",
        )),
    }
}

fn is_persistent(minor_version: u8, headers: &[Header]) -> bool {
    let has_option = |option: &[u8]| {
        list_values(headers, "connection").any(|value| value.eq_ignore_ascii_case(option))
    };
    !has_option(b"close") && (minor_version == 1 || has_option(b"keep-alive"))
}

/// Lists the comma-separated values of all headers called `name`.
fn list_values<'a>(headers: &'a [Header], name: &'a str) -> impl Iterator<Item = &'a [u8]> {
    headers
        .iter()
        .filter(move |header| header.name.eq_ignore_ascii_case(name))
        .flat_map(|header| header.value.split(|&byte| byte == b','))
        .map(<[u8]>::trim_ascii)
}

/// Bodies keep their transfer coding and trailers, so the headers about those count as end-to-end.
fn list_end_to_end_headers<'a>(headers: &'a [Header]) -> impl Iterator<Item = &'a Header<'a>> {
    let has_coding = list_values(headers, "transfer-encoding").next().is_some();
    let removed_names: std::collections::HashSet<_> = list_values(headers, "connection")
        .chain(HOP_BY_HOP_HEADERS.map(str::as_bytes))
        .map(<[u8]>::to_ascii_lowercase)
        .collect();
    headers.iter().filter(
        move |header| match header.name.to_ascii_lowercase().as_str() {
            "content-length" => !has_coding,
            "transfer-encoding" | "te" => true,
            name => !removed_names.contains(name.as_bytes()),
        },
    )
}

fn append_headers<'a>(head: &mut Vec<u8>, headers: impl Iterator<Item = &'a Header<'a>>) {
    for header in headers {
        head.extend(header.name.bytes().chain(*b": "));
        append_line(head, header.value);
    }
}

/// Unfolds `text` if it has several lines.
fn append_line(head: &mut Vec<u8>, text: &[u8]) {
    head.extend(text.iter().filter(|byte| !b"\r\n".contains(byte)));
    head.extend(b"\r\n");
}

fn describe_malformed_message(cause: impl std::fmt::Display) -> io::Error {
    let message = format!("the HTTP message is malformed: {cause}");
    io::Error::new(io::ErrorKind::InvalidData, message)
}

//! Blocking requests to a daemon's `metrics_listen` address, from the calling thread's namespace.

use std::{
    io::{self, Write},
    net::{SocketAddr, TcpStream},
    time::Duration,
};

use crate::Metrics;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

pub fn is_ready(address: SocketAddr) -> bool {
    fetch_body(address, "/ready").is_ok()
}

pub fn fetch_metrics(address: SocketAddr) -> io::Result<Metrics> {
    let text = fetch_body(address, "/metrics").map_err(|error| {
        io::Error::new(
            error.kind(),
            format!("cannot fetch http://{address}/metrics: {error}"),
        )
    })?;
    Ok(Metrics::parse(&text))
}

/// HTTP/1.0 has no chunked encoding, so the body is whatever follows the header.
fn fetch_body(address: SocketAddr, path: &str) -> io::Result<String> {
    let mut stream = TcpStream::connect_timeout(&address, REQUEST_TIMEOUT)?;
    stream.set_read_timeout(Some(REQUEST_TIMEOUT))?;
    stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())?;
    let response = io::read_to_string(stream)?;
    let (header, body) = response
        .split_once("\r\n\r\n")
        .ok_or(io::ErrorKind::UnexpectedEof)?;
    match header.split(' ').nth(1).unwrap_or_default() {
        "200" => Ok(body.to_owned()),
        status_code => Err(io::Error::other(format!("HTTP status {status_code}"))),
    }
}

//! Blocking requests to a daemon's `metrics_listen` address, from the calling thread's namespace.

use std::{
    collections::BTreeMap,
    io::{self, Write},
    net::{SocketAddr, TcpStream},
    time::Duration,
};

use anyhow::{Context, Result, ensure};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

pub fn is_ready(address: SocketAddr) -> bool {
    fetch_body(address, "/ready").is_ok()
}

pub fn fetch_metrics(address: SocketAddr) -> Result<Metrics> {
    let text = fetch_body(address, "/metrics")
        .with_context(|| format!("cannot fetch http://{address}/metrics"))?;
    let samples = text
        .lines()
        .filter(|line| !line.starts_with('#'))
        .filter_map(|line| {
            let (series, value) = line.rsplit_once(' ')?;
            Some((series.to_owned(), value.parse().ok()?))
        });
    Ok(Metrics(samples.collect()))
}

/// Samples by series, which is the metric's name with its labels: `name{label="value"}`.
#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Metrics(pub BTreeMap<String, f64>);

impl Metrics {
    /// Sums the metric `name` over all of its label values.
    pub fn sum_samples(&self, name: &str) -> f64 {
        let samples = self
            .0
            .iter()
            .filter(|(series, _)| series.split('{').next() == Some(name));
        samples.map(|(_, value)| value).sum()
    }
}

/// HTTP/1.0 has no chunked encoding, so the body is whatever follows the header.
fn fetch_body(address: SocketAddr, path: &str) -> Result<String> {
    let mut stream = TcpStream::connect_timeout(&address, REQUEST_TIMEOUT)?;
    stream.set_read_timeout(Some(REQUEST_TIMEOUT))?;
    stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())?;
    let response = io::read_to_string(stream)?;
    let (header, body) = response
        .split_once("\r\n\r\n")
        .context("truncated response")?;
    let status_code = header.split(' ').nth(1).unwrap_or_default();
    ensure!(status_code == "200", "HTTP status {status_code}");
    Ok(body.to_owned())
}

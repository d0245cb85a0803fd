//! What a running daemon reports about itself, and the `status` and `top` commands that show it.

mod chart;
mod interval;
mod metrics;
mod relays;
mod selector;
mod server;
mod socket;
mod streams;
mod summary;
mod top;

use std::{fmt::Write, path::Path, thread, time::Duration};

use anyhow::Result;
use finchway_client::ClientStatus;
use finchway_directory::AuthorityStatus;
use finchway_metrics::Metrics;
use finchway_protocol::identity::Identity;
use finchway_relay::{EndpointStatus, RelayStatus};
use serde::{Deserialize, Serialize};

use self::interval::Interval;
pub use self::{
    metrics::DaemonMetrics,
    relays::{fetch_relays, format_relays},
    selector::{ClientSelector, DaemonSelector, is_daemon_running},
    server::{DescriptorReserve, Response, StatusServer},
    socket::{
        ConfigFileId, ReloadRejection, Request, check_config_file, fetch_report, fetch_response,
        open_session, request_reload, send_request_within,
    },
    streams::{format_streams, request_new_identity},
    top::run_top,
};

/// Rates and delays are differences between two reports.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub struct StatusReport {
    pub version: String,
    pub identity: Identity,
    pub pid: u32,
    pub uptime_seconds: f64,
    pub ready: bool,
    #[serde(flatten)]
    pub details: StatusDetails,
    pub metrics: Metrics,
}

impl StatusDetails {
    fn get_received_bytes(&self) -> u64 {
        match self {
            StatusDetails::Relay(RelayStatus { data_path, .. })
            | StatusDetails::Client(ClientDaemonStatus {
                core: ClientStatus { data_path, .. },
                ..
            })
            | StatusDetails::Endpoint(EndpointStatus { data_path, .. }) => data_path.received_bytes,
            StatusDetails::Authority(_) => 0,
        }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum StatusDetails {
    Relay(RelayStatus),
    Client(ClientDaemonStatus),
    Authority(AuthorityStatus),
    Endpoint(EndpointStatus),
}

/// Logs one line per `period` with the node's state, and its rates and delays over that period.
pub async fn log_summaries(period: Duration, create_report: impl Fn() -> StatusReport) {
    let mut earlier = create_report();
    loop {
        tokio::time::sleep(period).await;
        let report = create_report();
        tracing::info!(
            "{}",
            summary::format_log_line(&report, &Interval::between(&earlier, &report))
        );
        earlier = report;
    }
}

pub fn format_status(data_directory: &Path, is_json: bool) -> Result<String> {
    if is_json {
        return socket::send_request(data_directory, Request::Status);
    }
    let earlier = socket::fetch_report(data_directory)?;
    thread::sleep(SAMPLE_INTERVAL);
    let report = socket::fetch_report(data_directory)?;

    let mut text = summary::format_title(&report) + "\n";
    for row in summary::list_rows(&report, &Interval::between(&earlier, &report)) {
        writeln!(
            text,
            "  {:1$}{2}",
            row.label,
            summary::LABEL_WIDTH,
            row.text
        )?;
    }
    for line in summary::list_circuit_lines(&report) {
        write!(text, "\n  {line}")?;
    }
    Ok(text)
}

#[derive(Serialize, Deserialize)]
pub struct ClientDaemonStatus {
    /// The first of `socks_addresses`.
    pub socks_address: std::net::SocketAddr,
    #[serde(default)]
    pub socks_addresses: Vec<std::net::SocketAddr>,
    #[serde(flatten)]
    pub core: ClientStatus,
}

//! The `[[workloads]]` tables of a scenario.

use std::time::Duration;

use finchway_config::{Size, TimeSpan};
use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};

/// `count` concurrent flows of one kind, each on its own circuit.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Workload {
    pub name: String,
    pub kind: WorkloadKind,
    pub count: usize,
    /// Selects the nodes that open the connections. Flows are assigned to them round-robin.
    pub from: String,
    /// Selects the nodes that accept the connections.
    pub to: String,
    /// Connects with plain TCP instead of through the `from` node's SOCKS proxy.
    pub direct: bool,
    pub credentials: Credentials,
    /// Names a workload whose SOCKS credentials, and therefore circuits, these flows share.
    pub share_circuits_with: Option<String>,
    /// Offsets from the start of the loaded phase, for bulk kinds. By default a bulk flow runs
    /// from the start of the warm-up to the end of the run. An idle flow also closes at `stop`.
    /// Other kinds that take `start` open their streams then.
    pub start: Option<TimeSpan>,
    pub stop: Option<TimeSpan>,
    /// The time from the start of the warm-up until a bulk flow opens its stream.
    pub open_delay: TimeSpan,
    /// The time over which download, upload and query flows open their streams, one by one.
    pub open_spread: TimeSpan,
    /// Such a flow makes one unmeasured exchange with a response of this size as soon as its stream
    /// is open. Its later traffic then meets the TCP windows of a used connection.
    pub prior_response_size: Option<Size>,
    /// The time after a bulk workload starts in which it is not measured.
    pub warm_up: TimeSpan,
    /// Schedules no exchange in the warm-up phase.
    pub skip_warm_up: bool,
    /// Repeats a SOCKS request that fails because no relay has room.
    pub retry_refusals: bool,
    /// Opens each stream to a new name, which the exit must look up.
    pub resolve_names: bool,
    pub request_size: Bounds<Size>,
    pub response_size: Bounds<Size>,
    /// The time between the starts of consecutive exchanges or fetches of one flow.
    pub interval: Bounds<TimeSpan>,
    /// The time within which all flows start their first exchange or fetch. Default: one interval.
    /// Idle flows open their streams evenly over this time, and by default all at once.
    pub start_spread: Option<TimeSpan>,
    /// The requests of one fetch, query exchange or churn stream.
    pub request_count: usize,
    /// The parallel connections of one fetch.
    pub connection_count: usize,
    /// How long before its playback time a video segment may be requested.
    pub prebuffer: TimeSpan,
}

impl Workload {
    /// Returns whether P3 is checked. A workload with a `start` has no idle samples to compare with.
    pub fn has_added_latency(&self) -> bool {
        matches!(
            self.kind,
            WorkloadKind::Interactive | WorkloadKind::Push | WorkloadKind::Call
        ) && self.start.is_none()
    }
}

impl Default for Workload {
    fn default() -> Self {
        Self {
            name: String::new(),
            kind: WorkloadKind::Interactive,
            count: 1,
            from: "client".to_owned(),
            to: "server".to_owned(),
            direct: false,
            credentials: Credentials::Separate,
            share_circuits_with: None,
            start: None,
            stop: None,
            open_delay: TimeSpan::default(),
            open_spread: TimeSpan::default(),
            prior_response_size: None,
            warm_up: TimeSpan::default(),
            skip_warm_up: false,
            retry_refusals: false,
            resolve_names: false,
            request_size: Bounds(Size(100), Size(500)),
            response_size: Bounds(Size(1000), Size(4000)),
            interval: Bounds(
                TimeSpan(Duration::from_millis(200)),
                TimeSpan(Duration::from_secs(1)),
            ),
            start_spread: None,
            request_count: 1,
            connection_count: 1,
            prebuffer: TimeSpan(Duration::from_secs(30)),
        }
    }
}

/// The SOCKS credentials of a workload's streams.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Credentials {
    /// Different for each flow, and for each fetch or churn stream.
    Separate,
    /// Equal for all streams of the workload.
    Shared,
    None,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum WorkloadKind {
    /// Pipelined exchanges on one long-lived stream, sent on a schedule.
    Interactive,
    /// Scheduled fetches, each on a new circuit.
    Fetch,
    /// An endless response.
    Download,
    /// An endless request.
    Upload,
    /// Back-to-back transfers, each on a new circuit.
    Churn,
    /// One open stream without traffic.
    Idle,
    /// Scheduled TLS connections to a relay, each closed after its handshake or refusal.
    Link,
    /// Scheduled messages from the server to a client that sends nothing.
    Push,
    /// Scheduled groups of successive requests on one long-lived stream.
    Query,
    /// Segments that are requested ahead of their playback times, on one long-lived stream.
    Video,
    /// A download that a request on the same stream cancels at `stop`, as in HTTP/2.
    Cancel,
    /// A download that the server resets at `stop`.
    Reset,
    /// An endless request from `start` on, on a stream that downloads from the warm-up on.
    Duplex,
    /// Scheduled UDP datagrams that the server echoes.
    Call,
}

impl WorkloadKind {
    /// Returns whether the kind generates load, as opposed to measuring latency.
    pub fn is_bulk(self) -> bool {
        matches!(
            self,
            Self::Download | Self::Upload | Self::Churn | Self::Duplex
        )
    }

    /// Returns whether a flow keeps one stream, as opposed to opening one for each exchange or transfer.
    pub fn has_lasting_streams(self) -> bool {
        !matches!(self, Self::Fetch | Self::Link | Self::Churn | Self::Call)
    }

    /// Returns whether the kind's one exchange starts at `stop`.
    pub fn is_interrupted(self) -> bool {
        matches!(self, Self::Cancel | Self::Reset)
    }
}

/// The inclusive minimum and maximum of a uniform distribution.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Bounds<T>(pub T, pub T);

impl Bounds<Size> {
    pub fn sample(&self, rng: &mut impl Rng) -> u64 {
        rng.random_range(self.0.as_bytes()..=self.1.as_bytes())
    }
}

impl Bounds<TimeSpan> {
    pub fn sample(&self, rng: &mut impl Rng) -> Duration {
        rng.random_range(self.0.as_duration()..=self.1.as_duration())
    }
}

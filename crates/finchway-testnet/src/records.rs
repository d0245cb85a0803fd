//! The raw observations of a run, from which its report is computed.
//!
//! Every collection is keyed by name and holds samples or counts, never percentiles, so the
//! records of several machines can be combined.

pub mod node_history;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::scenario::FaultKind;
use node_history::NodeHistory;

/// The end of a fault that lasts for the rest of the run. Small enough to be added to.
pub const NEVER: Duration = Duration::from_secs(u32::MAX as u64);

/// Shorter gaps are not listed in [`WorkloadRecords::gaps`].
pub const MIN_RECORDED_GAP: Duration = Duration::from_millis(200);

/// The width of one element of [`WorkloadRecords::bytes_per_interval`].
pub const GOODPUT_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Debug, Default, Deserialize, Serialize)]
pub struct Records {
    pub workloads: BTreeMap<String, WorkloadRecords>,
    pub queues: BTreeMap<String, QueueRecords>,
    pub processes: BTreeMap<String, ProcessRecords>,
    pub delay_line: DelayLineRecords,
    pub machines: Vec<MachineRecords>,
    /// The machines that were killed, of which only `histories` and `faults` remain.
    pub recovered_machine_count: usize,
    pub outages: Vec<MachineOutage>,
    /// After a cold start: the time until each daemon was ready.
    pub ready_times: BTreeMap<String, Duration>,
    /// The exit status and last log lines of each daemon that exited unexpectedly.
    pub daemon_failures: Vec<String>,
    pub faults: Vec<FaultRecord>,
    pub histories: BTreeMap<String, NodeHistory>,
    /// Empty without emulated peers.
    pub capacity: CapacityRecords,
}

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct WorkloadRecords {
    /// Every scheduled exchange or fetch, including those on the bare path.
    pub exchanges: Vec<Exchange>,
    /// One element per bulk flow.
    pub transfers: Vec<Transfer>,
    /// Verified bulk payload over time.
    pub bytes_per_interval: Vec<u64>,
    /// The number of streams with a wrong byte, a repeated request or an early end of file.
    pub corrupt_stream_count: u64,
    /// The exchanges of a link workload that a refusal completed.
    #[serde(default)]
    pub refusal_count: u64,
    /// The number of failed streams by error message, without `resets`.
    pub errors: BTreeMap<String, u64>,
    pub resets: Vec<Reset>,
    pub gaps: Vec<Gap>,
    pub connections: Vec<ProxyConnection>,
    /// When an attempt to open a stream failed, also if it was repeated.
    pub failed_open_times: Vec<Duration>,
}

/// A period in which the receiver of a bulk flow got no byte.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Gap {
    pub flow_index: usize,
    pub period: Range<Duration>,
}

/// A reset that the client's end of a flow saw.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Reset {
    pub flow_index: usize,
    /// Selects among a flow's overlapping connections. `None` denotes its last one.
    pub circuit_index: Option<usize>,
    pub time: Duration,
    pub message: String,
}

/// Returns whether `message` is how a reset appears to a reader or a writer. An end of file is none.
pub fn is_reset_message(message: &str) -> bool {
    message.contains("Connection reset") || message.contains("Broken pipe")
}

/// Links a flow to the stream that a client's history records for the same port.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct ProxyConnection {
    pub flow_index: usize,
    pub circuit_index: usize,
    pub node: String,
    pub port: u16,
    pub time: Duration,
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Exchange {
    pub flow_index: usize,
    pub scheduled_time: Duration,
    /// `None` if the exchange failed or did not finish.
    pub timing: Option<ExchangeTiming>,
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct ExchangeTiming {
    pub start_time: Duration,
    pub first_byte_time: Duration,
    pub end_time: Duration,
}

/// The progress of one bulk flow during its measured period, as seen by the receiver.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct Transfer {
    pub flow_index: usize,
    pub byte_count: u64,
    pub longest_gap: Duration,
    /// Also if that is outside the measured period.
    pub first_byte_time: Option<Duration>,
}

/// Periodic samples of the queues of one shaped node.
#[derive(Debug, Default, Deserialize, Serialize)]
pub struct QueueRecords {
    pub uplink: Vec<LinkSample>,
    pub downlink: Vec<LinkSample>,
    pub host: Vec<HostSample>,
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct LinkSample {
    pub time: Duration,
    pub rate_bytes_per_second: u64,
    pub backlog_bytes: u64,
    pub total_sent_bytes: u64,
    pub total_drop_count: u64,
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct HostSample {
    pub time: Duration,
    /// Bytes that the host's TCP sockets have accepted but not transmitted.
    pub unsent_bytes: u64,
    /// Present for Finchway daemons only.
    pub daemon_queue_bytes: Option<f64>,
    pub uplink_estimate_bytes_per_second: Option<f64>,
}

/// What one daemon consumed during the loaded phase.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct ProcessRecords {
    pub cpu_time: Duration,
    pub peak_rss_bytes: u64,
    /// What the host's access link transmitted, with headers.
    pub uplink_bytes: Option<u64>,
    /// The daemon's metrics at the end of the loaded phase, without histogram buckets.
    pub metrics: BTreeMap<String, f64>,
}

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct DelayLineRecords {
    pub lateness: Lateness,
    /// Packets lost to overload, as opposed to the scenario's `loss_percent`.
    pub drop_count: u64,
}

/// Observations of the relay that emulated peers put under load.
#[derive(Debug, Default, Deserialize, Serialize)]
pub struct CapacityRecords {
    pub samples: Vec<RelaySample>,
    pub teardowns: TeardownRecords,
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct RelaySample {
    pub time: Duration,
    pub cpu_time: Duration,
    pub rss_bytes: u64,
    pub thread_count: u64,
    pub link_count: f64,
    pub circuit_count: f64,
    pub relayed_bytes: f64,
    pub write_count: f64,
    pub tcp_info_read_count: f64,
    pub heartbeat_count: f64,
}

/// The circuits that crossed a paused peer, and when their other ends received a teardown.
#[derive(Debug, Default, Deserialize, Serialize)]
pub struct TeardownRecords {
    pub expected_count: usize,
    pub times: Vec<Duration>,
}

impl DelayLineRecords {
    pub fn add_records(&mut self, other: Self) {
        for (bucket, count) in other.lateness.counts {
            *self.lateness.counts.entry(bucket).or_default() += count;
        }
        self.drop_count += other.drop_count;
    }
}

#[derive(Debug, Default, Deserialize, Serialize)]
pub struct MachineRecords {
    pub index: usize,
    pub cpu_count: usize,
    /// For each second of the run, the share of the time in which those CPUs were not idle.
    pub cpu_loads: Vec<f32>,
    /// The part of each load in which a virtual CPU waited for its host.
    pub steal_shares: Vec<f32>,
    pub used_memory_bytes: u64,
    pub tunnel: TunnelRecords,
    /// From the start of this machine's first daemon until all of them were ready.
    pub start_times: CpuTimes,
    pub loaded_times: CpuTimes,
}

/// What the CPUs of a machine did during a period, in seconds for each CPU.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct CpuTimes {
    pub elapsed: f64,
    pub user: f64,
    /// Mostly sending and receiving packets.
    pub kernel: f64,
    /// Idle, while a task waited for the disk.
    pub disk: f64,
    /// Waiting for the host of a virtual machine.
    pub steal: f64,
    pub idle: f64,
}

/// What arrived from the other machines during the loaded phase.
#[derive(Debug, Default, Deserialize, Serialize)]
pub struct TunnelRecords {
    pub frames: DelayLineRecords,
    pub silences: Vec<Silence>,
    /// All frames of the earlier phases, which include the opening of the streams.
    pub earlier_frames: DelayLineRecords,
    pub cold_start_drop_count: u64,
    /// The seconds of the whole run in which a frame was overdue, each with the sender's machine index.
    #[serde(default)]
    pub late_seconds: BTreeSet<(usize, u64)>,
}

/// A period without a datagram from a machine. The observer's own index denotes its own pause.
#[derive(Debug, PartialEq, Deserialize, Serialize)]
pub struct Silence {
    pub machine_index: usize,
    pub period: Range<Duration>,
}

/// One fault on one node, as scheduled or as it was applied.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
pub struct FaultRecord {
    pub kind: FaultKind,
    pub node: String,
    pub peer: Option<String>,
    /// Present if this is one node's part of a [`MachineOutage`].
    pub machine_index: Option<usize>,
    pub period: Range<Duration>,
}

impl FaultRecord {
    /// Periods that only touch overlap too, so an empty period denotes an instant.
    pub fn overlaps_period(&self, period: &Range<Duration>) -> bool {
        self.period.start <= period.end && period.start <= self.period.end
    }
}

/// A failure of a whole machine that the run did not cause itself.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct MachineOutage {
    pub machine_index: usize,
    pub kind: FaultKind,
    /// Ends when the last other machine has heard from this one again.
    pub period: Range<Duration>,
    /// When a datagram first passed between this machine and an intact one again.
    pub first_contact_time: Duration,
}

/// A histogram of how late packets were released.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Lateness {
    /// Counts by lateness in tenths of a millisecond, rounded up.
    pub counts: BTreeMap<u64, u64>,
}

impl Lateness {
    pub fn record(&mut self, lateness: Duration) {
        *self
            .counts
            .entry(lateness.as_micros().div_ceil(100) as u64)
            .or_default() += 1;
    }

    pub fn compute_p99_ms(&self) -> Option<f64> {
        let mut tail_count = self.counts.values().sum::<u64>() / 100;
        for (&tenths, &count) in self.counts.iter().rev() {
            if count > tail_count {
                return Some(tenths as f64 / 10.0);
            }
            tail_count -= count;
        }
        None
    }
}

//! The tables of faults and stalls of a scenario.

use finchway_config::TimeSpan;
use serde::{Deserialize, Serialize};

use super::workload::Bounds;

/// One fault on every node that `node` selects.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// Offset from the start of the loaded phase.
    pub at: TimeSpan,
    pub kind: FaultKind,
    pub node: String,
    /// For `cut-link`: the node at the other end.
    pub peer: Option<String>,
    /// Absent means until the end of the run.
    pub duration: Option<TimeSpan>,
}

/// One fault on every daemon of some machines. No two such faults hit the same machine.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct MachineFault {
    pub at: TimeSpan,
    pub kind: FaultKind,
    /// The share of the machines, which are drawn from the run's seed.
    pub percent: f64,
    pub duration: Option<TimeSpan>,
}

impl MachineFault {
    /// Rounds up, so that the fault hits a machine in a run of any size.
    pub fn count_machines(&self, machine_count: usize) -> usize {
        (machine_count as f64 * self.percent / 100.0).ceil() as usize
    }
}

/// Faults that are drawn from the run's seed throughout the loaded phase.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct RandomFaults {
    pub kinds: Vec<FaultKind>,
    /// Selects the candidates. A `cut-link` separates two of different groups, if there are any.
    pub nodes: Vec<String>,
    /// The time between the starts of consecutive faults, unless `max_concurrent` are active.
    pub interval: Bounds<TimeSpan>,
    pub duration: Bounds<TimeSpan>,
    pub max_concurrent: usize,
}

/// Hosts that are short of CPU time: the daemon stops, and packets wait in both directions.
///
/// A stall is no fault, so it excuses no teardown and no delay.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct HostStalls {
    /// Selects the candidates, which may be servers.
    pub nodes: Vec<String>,
    /// The share of the candidates that stall, each independently. They are drawn from the run's seed.
    pub percent: f64,
    /// Offset from the start of the loaded phase.
    #[serde(default)]
    pub start: TimeSpan,
    /// No stall ends after this offset.
    pub stop: TimeSpan,
    /// How long a host runs before each stall.
    pub interval: Bounds<TimeSpan>,
    pub duration: Bounds<TimeSpan>,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize, strum::Display,
)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum FaultKind {
    /// SIGKILL, then a restart.
    Kill,
    /// SIGKILL, then a restart with the data directory as it was at the start of the run.
    KillOldData,
    /// SIGKILL, then a restart with an empty data directory, and so with a new identity.
    KillEmptyData,
    /// SIGTERM, then SIGKILL if the process is still draining, and a restart.
    Terminate,
    /// `finchway upgrade`, which lasts until that command ends.
    Upgrade,
    /// SIGSTOP, then SIGCONT.
    Pause,
    /// The node's router silently drops its packets in both directions.
    Cut,
    CutInbound,
    CutOutbound,
    /// Drops only the packets between the node and its `peer`.
    CutLink,
    /// New connections use another source address, and the old one is cut for good.
    ChangeAddress,
}

impl Fault {
    pub(super) fn has_ended_process_at(&self, time: TimeSpan) -> bool {
        let elapsed = time.as_duration().checked_sub(self.at.as_duration());
        self.kind.ends_streams()
            && elapsed.is_some_and(|elapsed| {
                self.duration
                    .is_none_or(|duration| elapsed < duration.as_duration())
            })
    }
}

impl FaultKind {
    /// Returns whether the process exits or is replaced. Its peers then learn of the fault without a timeout.
    pub fn ends_process(self) -> bool {
        self.ends_streams() || self == Self::Upgrade
    }

    /// Returns whether the node loses the streams that end there.
    pub fn ends_streams(self) -> bool {
        matches!(
            self,
            Self::Kill | Self::KillOldData | Self::KillEmptyData | Self::Terminate
        )
    }
}

//! Tells a relay's failure from the authority's own loss of connectivity.
//!
//! One relay that still answers proves nothing, since it may be on the authority's side of a
//! partition. The evidence is therefore what most relays do.

use std::io::ErrorKind;

use finchway_protocol::identity::Identity;

use crate::message::OVERSIZE_KIND;

/// Returns whether a test that failed with `kind` had an answer from the relay's host.
pub fn is_host_reachable(kind: ErrorKind) -> bool {
    matches!(
        kind,
        ErrorKind::ConnectionRefused
            | ErrorKind::ResourceBusy
            | ErrorKind::InvalidData
            | ErrorKind::Other
            | OVERSIZE_KIND
    )
}

/// The dual-stack relays that were silent over one IP version since a remote relay last answered
/// over it.
#[derive(Default)]
pub enum IpVersionHealth {
    #[default]
    Up,
    OneSilent(Identity),
    Down,
}

impl IpVersionHealth {
    pub fn record_silence(&mut self, relay: Identity) {
        match self {
            Self::Up => *self = Self::OneSilent(relay),
            Self::OneSilent(first) if *first == relay => {}
            _ => *self = Self::Down,
        }
    }

    pub fn is_down(&self) -> bool {
        matches!(self, Self::Down)
    }
}

/// The results of the tests of one set of relays.
#[derive(Clone, Copy, Default)]
pub struct TestCounts {
    /// The relays whose last test passed.
    pub passing_count: usize,
    /// The relays whose last test failed.
    pub failing_count: usize,
    /// All tests that have passed.
    pub success_total: u64,
    /// All tests that were a relay's first to fail.
    pub outage_total: u64,
}

impl TestCounts {
    pub fn has_success_since(&self, earlier: &Self) -> bool {
        self.success_total > earlier.success_total
    }

    /// Returns whether at least half of the relays pass. A large network takes 30 minutes to test,
    /// so the same must hold among those that were tested since `earlier`.
    pub fn is_majority_reachable(&self, earlier: &Self) -> bool {
        self.failing_count <= self.passing_count
            && self.outage_total - earlier.outage_total
                <= self.success_total - earlier.success_total
    }
}

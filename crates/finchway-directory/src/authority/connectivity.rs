//! Tells a relay's failure from the authority's own loss of connectivity.
//!
//! One relay that still answers proves nothing, since it may be on the authority's side of a
//! partition. The evidence is therefore what most relays do.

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

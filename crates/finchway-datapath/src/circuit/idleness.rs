//! Whether a channel's circuit is *idle*: it has no streams, and has carried no cell for some seconds.

/// A channel is quiet after this many maintenance periods of a second without a cell, the first of
/// which is partial. By then a fault that the last cell met has torn the circuit down.
const QUIET_PERIOD_COUNT: u8 = 4;

#[derive(Default)]
pub(crate) struct Idleness {
    pub is_idle: bool,
    /// The previous hop has declared the circuit idle since its latest cell.
    pub is_declared: bool,
    quiet_period_count: u8,
}

impl Idleness {
    /// Returns whether the channel was idle.
    pub fn record_cell(&mut self) -> bool {
        std::mem::take(self).is_idle
    }

    pub fn record_period(&mut self) {
        self.quiet_period_count = self.quiet_period_count.saturating_add(1);
    }

    pub fn is_quiet(&self) -> bool {
        self.quiet_period_count >= QUIET_PERIOD_COUNT
    }
}

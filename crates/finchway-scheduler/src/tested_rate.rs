//! What a test has shown of one direction of a line.

/// A rate in bytes per second, with packet headers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TestedRate {
    pub rate: u64,
    /// A queue has stood at `rate`, which is therefore the capacity. Otherwise it is a lower bound.
    pub is_saturated: bool,
}

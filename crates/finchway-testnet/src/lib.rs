//! Test networks, load, faults and reports.

pub mod node;
pub mod up;

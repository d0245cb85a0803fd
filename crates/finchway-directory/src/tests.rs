//! Tests by topic. They are inside the crate, because a lying server needs the wire format.

mod authority_rules;
mod bandwidth;
mod diffs;
mod exit_policies;
mod faults;
mod fixture;
mod majority;
mod network;
mod position_weights;
mod scale;
mod serving;
mod synthetic;

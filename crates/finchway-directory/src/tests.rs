//! Tests by topic. They are inside the crate, because a lying server needs the wire format.

mod amplification;
mod authority_rules;
mod bandwidth;
mod clocks;
mod compatibility;
mod diffs;
mod exit_policies;
mod fallback;
mod faults;
mod fixture;
mod guards;
mod liars;
mod majority;
mod message_memory;
mod network;
mod network_limits;
mod partitions;
mod position_weights;
mod reachability;
mod response_size;
mod restarts;
mod saved_lists;
mod scale;
mod serving;
mod successors;
mod synthetic;

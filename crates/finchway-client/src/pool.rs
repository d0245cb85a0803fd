//! Keeps each stream on a working circuit, as a state machine without I/O or clocks.
//!
//! A path has *groups* of streams. Each group has a primary circuit and a standby, and its streams
//! move between them together.

mod build_budget;
mod build_queue;
mod build_set;
mod builds;
mod catch_up;
mod circuit_set;
mod circuits;
mod diagnostics;
mod dormancy;
mod engine;
mod event;
mod fallback;
mod group;
mod group_table;
mod home_route;
mod links;
mod path_table;
mod paths;
mod placement;
mod rejections;
mod retry_budget;
mod route_comparison;
mod shedding;
mod state;
mod stream;
mod stream_deadline;
mod stream_table;
mod streams;
#[cfg(test)]
pub mod tests;
mod third_circuit;
mod timers;

pub use self::{
    engine::Pool,
    event::{
        BuildOrder, CircuitEvent, CircuitId, Effect, Event, GuardEvent, IsolationKey, StreamId,
    },
};

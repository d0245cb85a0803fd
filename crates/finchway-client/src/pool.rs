//! Keeps each stream on a working circuit, as a state machine without I/O or clocks.
//!
//! A path has *groups* of streams. Each group has a primary circuit and a standby, and its streams
//! move between them together.

mod build_budget;
mod circuits;
mod diagnostics;
mod engine;
mod event;
mod fallback;
mod group;
mod links;
mod paths;
mod shedding;
mod streams;
mod tables;
#[cfg(test)]
mod tests;
mod timers;

pub use self::{
    engine::Pool,
    event::{
        BuildOrder, CircuitEvent, CircuitId, Effect, Event, GuardEvent, IsolationKey, StreamId,
    },
};

//! Guard, path and blame policy, without I/O or clocks. `docs/paths.md` states the rules.

mod blame;
mod guard_sample;
mod guards;
mod health;
mod path;
mod path_bias;
mod relays;
mod routing;
mod state;

pub use self::{
    guard_sample::GuardSample,
    guards::{LinkState, Outage},
    health::{Absence, ExitService},
    path::Path,
    routing::{RouteRequest, RouteSelection},
    state::Policy,
};

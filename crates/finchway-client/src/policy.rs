//! Guard, path and blame policy, without I/O or clocks. `docs/paths.md` states the rules.

mod blame;
mod circuit_breaker;
mod far_end_liveness;
mod guard_sample;
mod guards;
mod health;
mod path;
mod path_bias;
mod relays;
mod reports;
mod route_candidates;
mod routing;
mod state;

pub use self::{
    blame::list_timeout_suspects,
    far_end_liveness::UnreachableReport,
    guard_sample::GuardSample,
    guards::{LinkState, Outage},
    health::ExitService,
    path::Path,
    routing::{RouteRequest, RouteSelection},
    state::Policy,
};

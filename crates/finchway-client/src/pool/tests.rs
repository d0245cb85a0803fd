//! Runs the pool and its policy against a model of the network, in virtual time.

mod absence;
mod catch_up;
mod dormancy;
mod errors;
mod failover;
mod guard_sample;
mod guards;
mod last_guard;
pub mod network;
mod paths;
mod recovery;
mod relay_changes;
mod repeated_requests;
mod route_comparison;
mod silent_relays;
mod simulation;
mod spares;

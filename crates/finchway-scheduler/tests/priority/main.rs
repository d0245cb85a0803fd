//! Tests of the priority order, on a simulated uplink in virtual time.

mod classes;
mod demotion;
mod properties;
mod simulation;
mod surges;
mod weights;

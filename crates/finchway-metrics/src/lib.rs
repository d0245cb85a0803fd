//! Both ends of a daemon's `metrics_listen` address: the server, and a client for test networks.

mod client;
mod readiness;
mod samples;
mod server;

pub use client::{fetch_metrics, is_ready};
pub use readiness::Readiness;
pub use samples::Metrics;
pub use server::serve_metrics;

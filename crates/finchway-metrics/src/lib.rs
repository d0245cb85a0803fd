//! Both ends of a daemon's `metrics_listen` address: the server, and a client for test networks.

mod client;
mod samples;
mod server;

pub use client::{fetch_metrics, is_ready};
pub use samples::Metrics;
pub use server::serve_metrics;

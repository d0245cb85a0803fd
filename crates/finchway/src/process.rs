//! Process-wide setup: logging, the descriptor limit and the lifetime of test nodes.

use std::{
    env,
    io::{self, IsTerminal},
};

use finchway_testnet::node::EXIT_WITH_PARENT_VARIABLE;
use rustix::process::{Resource, Signal, getrlimit, set_parent_process_death_signal, setrlimit};
use tracing::level_filters::LevelFilter;
use tracing_subscriber::{Layer, filter::Targets, layer::SubscriberExt, util::SubscriberInitExt};

/// Logs this project's crates only, because the DNS and SOCKS libraries log destinations.
pub fn initialize_logging(level: LevelFilter) {
    let layer = tracing_subscriber::fmt::layer()
        .with_writer(io::stderr)
        .with_ansi(io::stderr().is_terminal() && env::var_os("NO_COLOR").is_none())
        .with_target(false)
        // Reporting a failed log write would panic when the log's disk is full.
        .log_internal_errors(false);
    // journald adds its own timestamps.
    let layer = match env::var_os("JOURNAL_STREAM") {
        Some(_) => layer.without_time().boxed(),
        None => layer.boxed(),
    };
    let filter = Targets::new().with_target("finchway", level);
    tracing_subscriber::registry()
        .with(layer)
        .with(filter)
        .init();
}

/// The usual soft limit of 1,024 exists for `select`, which nothing here calls.
pub fn raise_descriptor_limit() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    if let Err(error) = setrlimit(Resource::Nofile, limit) {
        tracing::warn!("cannot raise the soft descriptor limit to the hard limit: {error}");
    }
}

/// See [`EXIT_WITH_PARENT_VARIABLE`].
pub fn apply_parent_death_signal() -> io::Result<()> {
    if env::var_os(EXIT_WITH_PARENT_VARIABLE).is_some() {
        set_parent_process_death_signal(Some(Signal::KILL))?;
    }
    Ok(())
}

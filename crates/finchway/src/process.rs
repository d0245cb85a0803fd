//! Process-wide setup: the descriptor limit and the lifetime of test nodes.

use std::{env, io};

use finchway_testnet::node::EXIT_WITH_PARENT_VARIABLE;
use rustix::process::{Resource, Signal, getrlimit, set_parent_process_death_signal, setrlimit};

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

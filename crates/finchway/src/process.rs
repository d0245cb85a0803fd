//! Process-wide setup: the descriptor limit.

use rustix::process::{Resource, getrlimit, setrlimit};

/// The usual soft limit of 1,024 exists for `select`, which nothing here calls.
pub fn raise_descriptor_limit() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    if let Err(error) = setrlimit(Resource::Nofile, limit) {
        tracing::warn!("cannot raise the soft descriptor limit to the hard limit: {error}");
    }
}

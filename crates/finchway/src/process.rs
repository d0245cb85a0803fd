//! Process-wide setup: the descriptor limit and the futex table.

use rustix::process::{Resource, getrlimit, setrlimit};

/// The usual soft limit of 1,024 exists for `select`, which nothing here calls.
pub fn raise_descriptor_limit() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    if let Err(error) = setrlimit(Resource::Nofile, limit) {
        tracing::warn!("cannot raise the soft descriptor limit to the hard limit: {error}");
    }
}

/// Since Linux 6.17, a process with over four threads resizes a futex table of its own. That keeps
/// its program file busy for 0.1 s after a quick exit, so that overwriting it fails.
#[expect(unsafe_code, reason = "no library wraps this call")]
pub fn use_global_futex_table() {
    /// From `linux/prctl.h`.
    const PR_FUTEX_HASH: libc::c_int = 78;
    const PR_FUTEX_HASH_SET_SLOTS: libc::c_ulong = 1;
    const ZERO: libc::c_ulong = 0;

    // SAFETY: The call takes no pointer. An older kernel rejects it, and has only the global table.
    unsafe { libc::prctl(PR_FUTEX_HASH, PR_FUTEX_HASH_SET_SLOTS, ZERO, ZERO, ZERO) };
}

//! Transparent huge pages, while the process is busy.
//!
//! They save a busy relay a fifth of its user time, and would add 10 MiB to an idle one.

use std::{mem, time::Duration};

use rustix::{
    thread::disable_transparent_huge_pages,
    time::{ClockId, clock_gettime},
};

const MIN_RELEASE_KIB: std::ffi::c_long = 64;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// The CPU time per [`SAMPLE_INTERVAL`] from which the process is busy.
const BUSY_CPU_TIME: Duration = Duration::from_millis(250);

/// Disables huge pages, and lets the allocator return parts of one to the kernel.
pub fn initialize_allocator() {
    set_enabled(false);
    mimalloc::option_set(
        mimalloc::sys::mi_option_arena_purge_min_size,
        MIN_RELEASE_KIB,
    );
}

/// The allocator always requests huge pages. Existing ones remain until their memory is released.
fn set_enabled(is_enabled: bool) {
    if let Err(error) = disable_transparent_huge_pages(!is_enabled) {
        tracing::debug!(%error, "cannot set PR_SET_THP_DISABLE");
    }
}

pub async fn follow_cpu_load() {
    let mut previous_cpu_time = read_cpu_time();
    loop {
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        let cpu_time = read_cpu_time();
        set_enabled(cpu_time - mem::replace(&mut previous_cpu_time, cpu_time) >= BUSY_CPU_TIME);
    }
}

fn read_cpu_time() -> Duration {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.try_into().expect("CPU time is not negative")
}

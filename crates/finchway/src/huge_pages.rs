//! Transparent huge pages, while the process is busy, near its peak size and not growing rapidly.
//!
//! They save a busy relay a fifth of its user time, and would add 10 MiB to an idle one.

use std::{fs, mem, time::Duration};

use rustix::{
    param::page_size,
    thread::disable_transparent_huge_pages,
    time::{ClockId, clock_gettime},
};
use tokio::time::{sleep, timeout};

const MIN_RELEASE_KIB: std::ffi::c_long = 64;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// The CPU time per [`SAMPLE_INTERVAL`] from which the process is busy.
const BUSY_CPU_TIME: Duration = Duration::from_millis(250);

/// Further below its peak, the heap has the gaps of a past burst, which `khugepaged` would fill again.
const MAX_RELEASED_BYTES: usize = 24 << 20;

/// On a virtual machine, the first touch of a huge page can stop a worker for 8 ms. Queues that
/// grow by more than this within the interval therefore get small pages for a second.
const MAX_GROWTH_BYTES: usize = 5 << 20;
const GROWTH_INTERVAL: Duration = Duration::from_millis(100);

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

pub async fn follow_load() {
    let (mut previous_cpu_time, mut peak_bytes) = (read_cpu_time(), 0);
    loop {
        let resident_bytes = read_resident_bytes().unwrap_or(0);
        let cpu_time = read_cpu_time();
        let is_busy = cpu_time - mem::replace(&mut previous_cpu_time, cpu_time) >= BUSY_CPU_TIME;
        peak_bytes = resident_bytes.max(peak_bytes);
        let is_enabled = is_busy && peak_bytes - resident_bytes <= MAX_RELEASED_BYTES;
        set_enabled(is_enabled);
        if !is_enabled
            || timeout(SAMPLE_INTERVAL, wait_for_rapid_growth())
                .await
                .is_ok()
        {
            set_enabled(false);
            sleep(SAMPLE_INTERVAL).await;
        }
    }
}

async fn wait_for_rapid_growth() {
    let mut previous_bytes = [usize::MAX; 4];
    loop {
        let resident_bytes = read_resident_bytes().unwrap_or(0);
        if resident_bytes.saturating_sub(previous_bytes[0]) > MAX_GROWTH_BYTES {
            return;
        }
        previous_bytes[0] = resident_bytes;
        previous_bytes.rotate_left(1);
        sleep(GROWTH_INTERVAL / previous_bytes.len() as u32).await;
    }
}

fn read_resident_bytes() -> Option<usize> {
    let page_counts = fs::read_to_string("/proc/self/statm").ok()?;
    Some(page_counts.split(' ').nth(1)?.parse::<usize>().ok()? * page_size())
}

fn read_cpu_time() -> Duration {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.try_into().expect("CPU time is not negative")
}

//! Measures the time that `Instant` misses, because it stops while the host is suspended.

use std::{
    sync::LazyLock,
    time::{Duration, Instant},
};

use rustix::time::{ClockId, clock_gettime};

/// The order of the readings, here and below, lets a preemption between them only lower the result.
static START: LazyLock<(Instant, Duration)> = LazyLock::new(|| (Instant::now(), read_boot_time()));

/// Returns for how long the host has been suspended since the first call.
pub fn read_suspended_duration() -> Duration {
    let (started_at, start_boot_time) = *START;
    (read_boot_time() - start_boot_time).saturating_sub(started_at.elapsed())
}

fn read_boot_time() -> Duration {
    clock_gettime(ClockId::Boottime)
        .try_into()
        .expect("the time since boot is not negative")
}

//! The time against which a node judges whether a server has withheld newer lists.
//!
//! On a local clock that is ahead, current lists look stale, and a client would ask the authorities
//! in every round. The estimate is therefore the latest time that a server has reported or a
//! majority has signed, advanced by the time since the host's boot. A cache cannot set it back, so
//! lists that stop advancing become stale whatever time the cache reports.
//!
//! The estimate also advances during a suspend, and while the client is stopped. Its guards could
//! otherwise replay the lists of that time.

use std::{fs, sync::Arc};

use finchway_storage::DataDirectory;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::time::{UnixTime, get_unix_time};

const FILE_NAME: &str = "network-clock.json";
const VERSION: u32 = 1;
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";

/// Smaller changes, such as rounding, cause no write.
const SAVE_THRESHOLD_SECONDS: u64 = 5;

#[derive(Serialize, Deserialize)]
struct SavedClock {
    boot_id: String,
    /// The estimate of the network's time at that boot.
    boot_time: UnixTime,
    /// How far the local clock was ahead of the estimate. It applies after another boot.
    local_offset_seconds: u64,
}

#[derive(Default)]
pub struct NetworkClock {
    /// The estimate of the network's time at the host's boot.
    boot_time: Option<UnixTime>,
    saved_clock: Option<SavedClock>,
    data_directory: Option<Arc<DataDirectory>>,
}

impl NetworkClock {
    /// Without the file, the first server's answer sets the estimate.
    pub fn load(data_directory: Option<Arc<DataDirectory>>) -> Self {
        let saved_clock: Option<SavedClock> = data_directory.as_ref().and_then(|directory| {
            let result = directory.load_state(FILE_NAME, VERSION);
            result.inspect_err(|error| tracing::warn!("{error}")).ok()?
        });
        let boot_time = saved_clock.as_ref().map(|saved| match read_boot_id() {
            Some(boot_id) if boot_id == saved.boot_id => saved.boot_time,
            _ => compute_boot_time(get_unix_time().saturating_sub(saved.local_offset_seconds)),
        });
        Self {
            boot_time,
            saved_clock,
            data_directory,
        }
    }

    /// Returns the estimate, which is never later than `local_time`.
    pub fn get_time(&self, local_time: UnixTime) -> UnixTime {
        (self.boot_time).map_or(local_time, |time| {
            time.saturating_add(get_uptime_seconds()).min(local_time)
        })
    }

    /// Moves the estimate to `time` if that is later.
    pub fn advance_to(&mut self, time: UnixTime) {
        self.boot_time = self.boot_time.max(Some(compute_boot_time(time)));
    }

    pub fn set_time(&mut self, time: UnixTime) {
        self.boot_time = Some(compute_boot_time(time));
    }

    pub fn save_changes(&mut self) {
        let (Some(boot_time), Some(directory)) = (self.boot_time, &self.data_directory) else {
            return;
        };
        let local_time = get_unix_time();
        let clock = SavedClock {
            boot_id: read_boot_id().unwrap_or_default(),
            boot_time,
            local_offset_seconds: local_time - self.get_time(local_time),
        };
        let is_saved = self.saved_clock.as_ref().is_some_and(|saved| {
            saved.boot_id == clock.boot_id
                && saved.boot_time.abs_diff(clock.boot_time) <= SAVE_THRESHOLD_SECONDS
                && saved
                    .local_offset_seconds
                    .abs_diff(clock.local_offset_seconds)
                    <= SAVE_THRESHOLD_SECONDS
        });
        if !is_saved
            && let Err(error) =
                directory.save_state(FILE_NAME, VERSION, self.saved_clock.insert(clock))
        {
            tracing::warn!("{error}");
        }
    }
}

fn read_boot_id() -> Option<String> {
    fs::read_to_string(BOOT_ID_PATH).ok()
}

/// Includes suspends.
fn get_uptime_seconds() -> u64 {
    clock_gettime(ClockId::Boottime).tv_sec as u64
}

fn compute_boot_time(present_time: UnixTime) -> UnixTime {
    present_time.saturating_sub(get_uptime_seconds())
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn estimate_follows_the_uptime_within_a_boot_and_the_local_clock_after_it() {
        let path = tempfile::tempdir().unwrap();
        let directory = Arc::new(DataDirectory::open(path.path()).unwrap());
        for (boot_id, expected_offset) in [(read_boot_id().unwrap(), 7000), ("other".into(), 600)] {
            let start_time = get_unix_time();
            let saved_clock = SavedClock {
                boot_id,
                boot_time: compute_boot_time(start_time - 7000),
                local_offset_seconds: 600,
            };
            directory
                .save_state(FILE_NAME, VERSION, &saved_clock)
                .unwrap();
            assert!(directory.flush_writes(Duration::from_secs(60)));
            let mut clock = NetworkClock::load(Some(directory.clone()));
            clock.advance_to(start_time - 20_000);
            let time = clock.get_time(u64::MAX) + expected_offset;
            assert!((start_time - 2..=get_unix_time() + 2).contains(&time));
        }
    }
}

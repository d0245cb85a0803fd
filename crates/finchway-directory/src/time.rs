//! Wall-clock time and the directory's periods.

use std::{
    ops::RangeInclusive,
    time::{Duration, SystemTime},
};

/// Seconds since the Unix epoch.
pub type UnixTime = u64;

pub const HOUR_SECONDS: u64 = 3600;
pub const DAY_SECONDS: u64 = 24 * HOUR_SECONDS;

/// How long the network runs on cached lists with every authority down.
pub const LIST_LIFETIME_SECONDS: u64 = DAY_SECONDS;
/// How far in the future a list may be dated.
pub const MAX_CLOCK_SKEW_SECONDS: u64 = HOUR_SECONDS;

// A list passes through these steps in order, so in a small network it reaches every node within
// the epoch in which it was signed.
pub const SIGNING_PHASE: RangeInclusive<f64> = 0.001..=0.001;
pub const MIRROR_PHASE: RangeInclusive<f64> = 0.1..=0.1;
pub const RELAY_DOWNLOAD_PHASE: RangeInclusive<f64> = 0.2..=0.35;
pub const CLIENT_DOWNLOAD_PHASE: RangeInclusive<f64> = 0.4..=0.7;

const MAX_UPDATE_INTERVAL: Duration = Duration::from_mins(15);

pub fn get_unix_time() -> UnixTime {
    get_precise_unix_time().as_secs()
}

/// A clock that is set before 1970 counts as 1970, and is then reported like any skewed clock.
fn get_precise_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Spreads `delay` by a quarter each way, so that nodes that started together do not stay in step.
pub fn add_jitter(delay: Duration) -> Duration {
    delay.mul_f64(rand::random_range(0.75..1.25))
}

/// The periods that a testing network shortens.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// An authority signs one list per epoch.
    pub epoch: Duration,
    /// The first delay after a failed request.
    pub min_retry_delay: Duration,
    /// The length of a [`Day`](crate::hidden::Day).
    pub day_seconds: u64,
    /// A hidden service checks each of its stores at least once in this interval.
    pub store_check_interval: Duration,
    update_interval_per_relay: Duration,
}

impl Timing {
    pub const PUBLIC: Self = Self {
        epoch: Duration::from_secs(30),
        min_retry_delay: Duration::from_secs(2),
        day_seconds: DAY_SECONDS,
        store_check_interval: Duration::from_mins(10),
        update_interval_per_relay: Duration::from_millis(200),
    };
    pub const TESTING: Self = Self {
        epoch: Duration::from_secs(1),
        min_retry_delay: Duration::from_millis(250),
        day_seconds: 600,
        store_check_interval: Duration::from_secs(10),
        update_interval_per_relay: Duration::from_millis(5),
    };

    pub fn select(testing_network: bool) -> Self {
        if testing_network {
            Self::TESTING
        } else {
            Self::PUBLIC
        }
    }

    /// Returns the time between two downloads by one node.
    ///
    /// It grows with `relay_count`, so that the request rate at the authorities does not.
    pub fn get_update_interval(&self, relay_count: usize) -> Duration {
        (self.update_interval_per_relay * relay_count as u32).clamp(self.epoch, MAX_UPDATE_INTERVAL)
    }

    /// Returns the age in seconds that a list from an honest cache and a live authority stays under.
    pub fn get_max_fresh_age(&self, relay_count: usize) -> u64 {
        (self.get_update_interval(relay_count) * 2 + self.epoch * 4).as_secs()
    }

    /// Returns the time after a store's start by which every running service has checked it, and has
    /// uploaded what it lacked. The margin over `store_check_interval` covers the service's retries.
    pub fn get_store_catch_up_period(&self) -> Duration {
        self.store_check_interval * 3 / 2
    }

    pub fn get_epoch_start(&self, now: UnixTime) -> UnixTime {
        now - now % self.epoch.as_secs()
    }

    /// Returns the time until a random point of the next `phase`, which is a share of the epoch.
    pub fn compute_phase_delay(&self, phase: RangeInclusive<f64>) -> Duration {
        let position = get_precise_unix_time().div_duration_f64(self.epoch).fract();
        let skipped_epochs = f64::from(position >= *phase.start());
        self.epoch
            .mul_f64(skipped_epochs + rand::random_range(phase) - position)
    }
}

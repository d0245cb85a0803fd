//! The monthly traffic quota and its state file.

mod ledger;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use finchway_storage::{DataDirectory, StorageError};
use jiff::{Timestamp, tz::Offset};
use parking_lot::Mutex;
use tokio::sync::Notify;

use self::ledger::{Ledger, Usage};
pub use self::ledger::{QuotaLevel, QuotaStartDay, QuotaStatus};

const FILE_NAME: &str = "quota.json";
const FILE_VERSION: u32 = 1;

/// Bytes per second that a relay sends plus receives at 10 Gbit/s.
const MAX_TRAFFIC_RATE: f64 = 2.5e9;
/// The data path publishes its counters this often.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(250);

pub struct Quota {
    ledger: Mutex<Ledger>,
    exhaustion: Notify,
    exhausted_at: Mutex<Option<Instant>>,
    data_directory: Arc<DataDirectory>,
}

impl Quota {
    pub fn load(
        limit: Option<u64>,
        start_day: QuotaStartDay,
        data_directory: Arc<DataDirectory>,
    ) -> Result<Self, StorageError> {
        let saved_usage = data_directory.load_state(FILE_NAME, FILE_VERSION)?;
        let mut saved_usage: Usage = saved_usage.unwrap_or_default();
        for summary in data_directory.load_summaries(FILE_NAME)? {
            if saved_usage.merge_summary(&summary).is_none() {
                tracing::warn!("ignoring the invalid summary {summary:?} of {FILE_NAME}");
            }
        }
        data_directory.reserve_space(FILE_NAME);
        let mut ledger = Ledger::new(limit, start_day, saved_usage);
        // `set_limit` then logs a quota that is already used up.
        ledger.limit = None;
        let quota = Self {
            ledger: Mutex::new(ledger),
            exhaustion: Notify::new(),
            exhausted_at: Mutex::default(),
            data_directory,
        };
        quota.count_traffic(0);
        quota.set_limit(limit, start_day);
        Ok(quota)
    }

    pub fn set_limit(&self, limit: Option<u64>, start_day: QuotaStartDay) {
        self.update_ledger(|ledger| {
            ledger.start_day = start_day;
            ledger.set_limit(limit);
        });
    }

    pub fn get_level(&self) -> QuotaLevel {
        self.ledger.lock().get_level()
    }

    pub fn get_status(&self) -> Option<QuotaStatus> {
        self.ledger.lock().get_status()
    }

    /// Returns a time in which the remaining quota cannot be used up.
    pub fn compute_poll_interval(&self) -> Duration {
        let remaining_bytes = self
            .get_status()
            .and_then(|status| status.limit_bytes.checked_sub(status.used_bytes));
        remaining_bytes.map_or(MAX_POLL_INTERVAL, |byte_count| {
            Duration::from_secs_f64(byte_count as f64 / MAX_TRAFFIC_RATE)
                .clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)
        })
    }

    /// Returns for how long the quota has been used up in this run, if it is.
    pub fn get_exhaustion_age(&self) -> Option<Duration> {
        self.exhausted_at.lock().map(|time| time.elapsed())
    }

    /// Returns when the level next changes to [`QuotaLevel::Exhausted`].
    pub async fn wait_for_exhaustion(&self) {
        self.exhaustion.notified().await;
    }

    /// `process_bytes` is all the traffic since the process started.
    pub fn record_traffic(&self, process_bytes: u64) {
        self.count_traffic(process_bytes);
        // Held until the write is queued, so that an older usage cannot replace a newer one.
        let mut ledger = self.ledger.lock();
        self.save_usage(ledger.take_reservation(Instant::now()));
    }

    pub fn save_exact_usage(&self, process_bytes: u64) {
        self.call_with_exact_usage(process_bytes, || ());
    }

    /// Queues the exact usage, which no reservation replaces during `operation`. The next program
    /// would charge that as a crash.
    pub fn call_with_exact_usage<T>(&self, process_bytes: u64, operation: impl FnOnce() -> T) -> T {
        self.count_traffic(process_bytes);
        let mut ledger = self.ledger.lock();
        self.save_usage(ledger.take_exact_usage());
        operation()
    }

    fn count_traffic(&self, process_bytes: u64) {
        let today = Offset::UTC.to_datetime(Timestamp::now()).date();
        let is_out_of_space = self.data_directory.is_out_of_space(FILE_NAME);
        self.update_ledger(|ledger| {
            ledger.is_out_of_space = is_out_of_space;
            ledger.record_traffic(process_bytes, today);
        });
    }

    fn update_ledger(&self, update: impl FnOnce(&mut Ledger)) {
        let mut ledger = self.ledger.lock();
        let previous_level = ledger.get_level();
        update(&mut ledger);
        let (level, status) = (ledger.get_level(), ledger.get_status());
        if level != previous_level {
            *self.exhausted_at.lock() = (level == QuotaLevel::Exhausted).then(Instant::now);
        }
        let is_out_of_space = ledger.is_out_of_space;
        drop(ledger);
        match (level, status) {
            _ if level == previous_level => {}
            (QuotaLevel::Exhausted, Some(QuotaStatus { reset_date, .. })) => {
                tracing::warn!(
                    "monthly_quota is used up; relaying resumes on {reset_date} at 00:00 UTC"
                );
                self.exhaustion.notify_waiters();
            }
            (QuotaLevel::Draining, _) if is_out_of_space => tracing::warn!(
                "the disk of data_directory has no room for the count of monthly_quota; asking \
                 clients to move until it has"
            ),
            (QuotaLevel::Draining, _) => {
                tracing::warn!("monthly_quota is 99% used; asking clients to move")
            }
            _ => tracing::info!("monthly_quota has room again; relaying resumes"),
        }
    }

    /// A slow disk does not stop the relay; the count in memory still enforces the quota.
    fn save_usage(&self, usage: Option<Usage>) {
        if let Some(usage) = usage
            && let Err(error) = self.data_directory.save_state_with_summary(
                FILE_NAME,
                FILE_VERSION,
                &usage,
                usage.format_summary(),
            )
        {
            tracing::warn!("cannot save the use of monthly_quota: {error}");
        }
    }
}

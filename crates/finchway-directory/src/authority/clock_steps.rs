//! Restores the relays' dates after a period in which the authority's clock was behind.
//!
//! The lists of that period date each relay too early, and a later run adopts those dates. So the
//! dates from before each backward step are saved until the clock returns.

use std::{collections::HashMap, time::Instant};

use finchway_storage::DataDirectory;
use serde::{Deserialize, Serialize};

use super::history::HistoryTable;
use crate::{
    message::RelayHistory,
    time::{DAY_SECONDS, HOUR_SECONDS, MAX_CLOCK_SKEW_SECONDS, UnixTime},
};

const FILE_NAME: &str = "clock-steps.json";
const FILE_VERSION: u32 = 1;
/// A step that lasts this long was the correction of a clock that had been ahead.
const STEP_LIFETIME_SECONDS: u64 = 3 * DAY_SECONDS;
const SAVE_INTERVAL_SECONDS: u64 = 600;

pub struct ClockSteps(Vec<BackwardStep>);

#[derive(Serialize, Deserialize)]
struct BackwardStep {
    time_before: UnixTime,
    time_after: UnixTime,
    /// A recent signature's time. The last list lacks it if a cache has supplied one from before the step.
    latest_time: UnixTime,
    /// As of `time_before`.
    histories: Vec<RelayHistory>,
}

impl ClockSteps {
    pub fn load(data_directory: &DataDirectory) -> Self {
        let steps = data_directory
            .load_state(FILE_NAME, FILE_VERSION)
            .inspect_err(|error| tracing::warn!("{error}"));
        Self(steps.ok().flatten().unwrap_or_default())
    }

    /// Precedes a signature at `unix_time`. `previous_time` is that of the authority's last list, or 0.
    pub fn correct_histories(
        &mut self,
        histories: &mut HistoryTable,
        data_directory: &DataDirectory,
        previous_time: UnixTime,
        unix_time: UnixTime,
        now: Instant,
    ) {
        let step_count = self.0.len();
        for step in self.0.extract_if(.., |step| unix_time >= step.time_before) {
            // A clock that reaches `time_before` without reversing the step had been ahead.
            let jump_seconds = unix_time.saturating_sub(step.latest_time);
            if step.time_after + jump_seconds + MAX_CLOCK_SKEW_SECONDS < step.time_before {
                continue;
            }
            let hours = step.histories.iter();
            let hours: HashMap<_, _> = hours
                .map(|history| (history.identity, history.first_listed_hour))
                .collect();
            let step_hour = (step.time_before / HOUR_SECONDS) as u32;
            histories.raise_adopted_hours(|relay| hours.get(relay).copied().unwrap_or(step_hour));
        }
        self.0
            .retain(|step| unix_time < step.time_after + STEP_LIFETIME_SECONDS);
        let is_save_due = (self.0.iter())
            .any(|step| step.latest_time.abs_diff(unix_time) >= SAVE_INTERVAL_SECONDS);
        if is_save_due {
            self.0
                .iter_mut()
                .for_each(|step| step.latest_time = unix_time);
        }
        let is_new_step = previous_time > unix_time + MAX_CLOCK_SKEW_SECONDS;
        if is_new_step {
            self.0.push(BackwardStep {
                time_before: previous_time,
                time_after: unix_time,
                latest_time: unix_time,
                histories: histories.list_histories(now, previous_time),
            });
        }
        if (is_new_step || is_save_due || self.0.len() != step_count)
            && let Err(error) = data_directory.save_state(FILE_NAME, FILE_VERSION, &self.0)
        {
            tracing::warn!("{error}");
        }
    }
}

#[cfg(test)]
mod tests {
    use finchway_protocol::identity::IdentityKey;

    use super::*;

    #[test]
    fn only_a_jump_that_reverses_the_step_changes_a_later_relays_date() {
        for (previous_hour, expected_hour) in [(1047, 1000), (1030, 1000), (1001, 1048)] {
            let temporary_directory = tempfile::tempdir().unwrap();
            let directory = DataDirectory::open(&temporary_directory).unwrap();
            let now = Instant::now();
            let correct_histories = |histories: &mut HistoryTable, hours: [u64; 2]| {
                let [previous_time, unix_time] = hours.map(|hour| hour * HOUR_SECONDS);
                let mut steps = ClockSteps::load(&directory);
                steps.correct_histories(histories, &directory, previous_time, unix_time, now);
                directory.flush_writes(std::time::Duration::MAX);
                histories.list_histories(now, unix_time)
            };
            let mut histories = HistoryTable::default();
            correct_histories(&mut histories, [1048, 1000]);
            let history = RelayHistory {
                identity: IdentityKey::generate().get_identity(),
                first_listed_hour: 1000,
                absence_hours: 0,
                downtime_hours: 0,
            };
            histories.adopt_histories([history], now);
            correct_histories(&mut histories, [1000, previous_hour]);
            // A cache has supplied the list from before the step.
            let corrected = correct_histories(&mut histories, [1048, 1049]);
            assert_eq!(corrected[0].first_listed_hour, expected_hour);
        }
    }
}

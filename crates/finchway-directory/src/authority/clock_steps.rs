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

pub struct ClockSteps(Vec<BackwardStep>);

#[derive(Serialize, Deserialize)]
struct BackwardStep {
    time_before: UnixTime,
    time_after: UnixTime,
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
            let hours = step.histories.iter();
            let hours: HashMap<_, _> = hours
                .map(|history| (history.identity, history.first_listed_hour))
                .collect();
            let step_hour = (step.time_before / HOUR_SECONDS) as u32;
            histories.raise_adopted_hours(|relay| hours.get(relay).copied().unwrap_or(step_hour));
        }
        self.0
            .retain(|step| unix_time < step.time_after + STEP_LIFETIME_SECONDS);
        let is_new_step = previous_time > unix_time + MAX_CLOCK_SKEW_SECONDS;
        if is_new_step {
            self.0.push(BackwardStep {
                time_before: previous_time,
                time_after: unix_time,
                histories: histories.list_histories(now, previous_time),
            });
        }
        if (is_new_step || self.0.len() != step_count)
            && let Err(error) = data_directory.save_state(FILE_NAME, FILE_VERSION, &self.0)
        {
            tracing::warn!("{error}");
        }
    }
}

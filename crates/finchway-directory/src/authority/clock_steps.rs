//! Restores the relays' dates after a period in which the authority's clock was behind.
//!
//! The lists of that period date each relay too early, and a later run adopts those dates. So the
//! dates from before each backward step are saved until the clock returns.
//!
//! The authority alone cannot distinguish a forward jump from a stop, and has no list that precedes
//! its first run. The relays' clocks supply that evidence. A false one can only make relays younger,
//! by at most the authority's jumps and stops.

use std::{collections::HashMap, time::Instant};

use finchway_storage::DataDirectory;
use serde::{Deserialize, Serialize};

use super::history::HistoryTable;
use crate::{
    list::select_majority_value,
    message::RelayHistory,
    time::{DAY_SECONDS, HOUR_SECONDS, MAX_CLOCK_SKEW_SECONDS, UnixTime},
};

const FILE_NAME: &str = "clock-steps.json";
const FILE_VERSION: u32 = 1;
/// A step that lasts this long was the correction of a clock that had been ahead.
const STEP_LIFETIME_SECONDS: u64 = 3 * DAY_SECONDS;
const SAVE_INTERVAL_SECONDS: u64 = 600;
const MIN_JUMP_SECONDS: u64 = 2 * SAVE_INTERVAL_SECONDS;

pub struct ClockSteps {
    steps: Vec<BackwardStep>,
    /// The median clock of the relays that answered during the start, and when it was read.
    relay_time: Option<(UnixTime, Instant)>,
}

#[derive(Serialize, Deserialize)]
struct BackwardStep {
    time_before: UnixTime,
    time_after: UnixTime,
    /// A recent signature's time. The last list lacks it if a cache has supplied one from before the step.
    latest_time: UnixTime,
    /// The sum of the forward jumps since, if the relays confirmed that the clock was behind.
    total_jump_seconds: Option<u64>,
    /// As of `time_before`.
    histories: Vec<RelayHistory>,
}

impl BackwardStep {
    /// Returns whether the clock's forward jumps have reversed the step.
    fn is_reversed(&self, unix_time: UnixTime) -> bool {
        let jump_seconds = match self.total_jump_seconds {
            Some(total_seconds) => total_seconds,
            None if unix_time < self.time_before => return false,
            None => unix_time.saturating_sub(self.latest_time),
        };
        self.time_after + jump_seconds + MAX_CLOCK_SKEW_SECONDS >= self.time_before
    }

    fn restore_dates(&self, histories: &mut HistoryTable) {
        let hours: HashMap<_, _> = (self.histories.iter())
            .map(|history| (history.identity, history.first_listed_hour))
            .collect();
        let [hour_before, hour_after] =
            [self.time_before, self.time_after].map(|time| (time / HOUR_SECONDS) as u32);
        histories.raise_adopted_hours(|relay, hour| {
            match (hours.get(relay), self.total_jump_seconds) {
                (Some(&saved_hour), _) => saved_hour,
                (None, Some(_)) => hour_before.saturating_add(hour.saturating_sub(hour_after)),
                (None, None) => hour_before,
            }
        });
    }
}

impl ClockSteps {
    pub fn load(data_directory: &DataDirectory) -> Self {
        let steps = data_directory
            .load_state(FILE_NAME, FILE_VERSION)
            .inspect_err(|error| tracing::warn!("{error}"));
        Self {
            steps: steps.ok().flatten().unwrap_or_default(),
            relay_time: None,
        }
    }

    /// Each of `offsets_seconds` is `unix_time` minus one relay's time.
    pub fn record_relay_offsets(
        &mut self,
        offsets_seconds: &[i64],
        unix_time: UnixTime,
        now: Instant,
    ) {
        let times = (offsets_seconds.iter()).map(|&offset| unix_time.saturating_sub_signed(offset));
        let median = select_majority_value(times, offsets_seconds.len() / 2 + 1);
        self.relay_time = median.map(|time| (time, now));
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
        let relay_time = (self.relay_time).map_or(0, |(time, instant)| {
            time.saturating_add((now - instant).as_secs())
        });
        let is_behind_relays = relay_time > unix_time + MAX_CLOCK_SKEW_SECONDS;
        let (steps, mut is_save_due) = (&mut self.steps, false);
        let step_count = steps.len();
        steps.retain_mut(|step| {
            let jump_seconds = unix_time.saturating_sub(step.latest_time);
            if let Some(total_seconds) = &mut step.total_jump_seconds
                && jump_seconds >= MIN_JUMP_SECONDS
            {
                *total_seconds += jump_seconds;
            }
            let is_confirmed = step.total_jump_seconds.is_some();
            if !(is_confirmed && is_behind_relays) {
                if step.is_reversed(unix_time) {
                    step.restore_dates(histories);
                    return false;
                }
                // A clock that reaches `time_before` without reversing the step had been ahead.
                if !is_confirmed && unix_time >= step.time_before
                    || unix_time >= step.time_after + STEP_LIFETIME_SECONDS
                {
                    return false;
                }
            }
            if step.latest_time.abs_diff(unix_time) >= SAVE_INTERVAL_SECONDS {
                (step.latest_time, is_save_due) = (unix_time, true);
            }
            true
        });
        let time_before = if previous_time == 0 {
            relay_time
        } else {
            previous_time
        };
        let is_new_step = time_before > unix_time + MAX_CLOCK_SKEW_SECONDS;
        if is_new_step {
            // A list from a cache can repeat a step, and dates must not be shifted twice.
            let is_confirmed =
                is_behind_relays && steps.iter().all(|step| step.total_jump_seconds.is_none());
            steps.push(BackwardStep {
                time_before,
                time_after: unix_time,
                latest_time: unix_time,
                total_jump_seconds: is_confirmed.then_some(0),
                histories: histories.list_histories(now, time_before),
            });
        }
        if (is_new_step || is_save_due || steps.len() != step_count)
            && let Err(error) = data_directory.save_state(FILE_NAME, FILE_VERSION, steps)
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

    /// Each of `runs` has the hour of the authority and that of the relays at its start, and its
    /// length in hours. Returns the final date of a relay that joins at the end of the first run.
    fn compute_date_after_runs(runs: &[[u64; 3]]) -> u32 {
        let temporary_directory = tempfile::tempdir().unwrap();
        let directory = DataDirectory::open(&temporary_directory).unwrap();
        let (mut listed_histories, mut previous_time) = (Vec::new(), 0);
        for run in runs {
            let [start_time, relay_time, length] = run.map(|hours| hours * HOUR_SECONDS);
            let (mut steps, mut histories) =
                (ClockSteps::load(&directory), HistoryTable::default());
            let (offset, start) = (start_time as i64 - relay_time as i64, Instant::now());
            steps.record_relay_offsets(&[offset, offset, i64::MIN], start_time, start);
            histories.adopt_histories(listed_histories, start);
            let mut now = start;
            for elapsed in (0..=length).step_by(600) {
                let unix_time = start_time + elapsed;
                now = start + std::time::Duration::from_secs(elapsed);
                steps.correct_histories(&mut histories, &directory, previous_time, unix_time, now);
                previous_time = unix_time;
            }
            directory.flush_writes(std::time::Duration::MAX);
            listed_histories = histories.list_histories(now, previous_time);
            listed_histories.resize_with(1, || RelayHistory {
                identity: IdentityKey::generate().get_identity(),
                first_listed_hour: (previous_time / HOUR_SECONDS) as u32,
                absence_hours: 0,
                downtime_hours: 0,
            });
        }
        listed_histories[0].first_listed_hour
    }

    #[test]
    fn clock_that_is_corrected_in_stages_or_late_inflates_no_age() {
        for runs in [
            &[
                [1000, 1000, 0],
                [280, 1000, 1],
                [700, 1001, 1],
                [997, 1002, 1],
                [1003, 1003, 0],
            ][..],
            &[[280, 1000, 0], [700, 1000, 1], [1001, 1001, 0]],
            &[[895, 900, 100], [1005, 1010, 1], [1011, 1011, 0]],
        ] {
            assert_eq!(compute_date_after_runs(runs), 1000, "{runs:?}");
        }
    }

    #[test]
    fn long_stop_or_wrong_clocks_of_relays_change_no_date() {
        for runs in [
            [[1000, 1000, 0], [1720, 1720, 0]],
            [[1000, 9000, 0], [1720, 1720, 0]],
            [[1000, 280, 0], [1720, 1720, 0]],
            [[900, 905, 100], [1000, 1000, 0]],
        ] {
            assert_eq!(compute_date_after_runs(&runs), 1000, "{runs:?}");
        }
    }
}

//! Each relay's age and recent downtime, which outlast its absences and the authority's restarts.
//!
//! Durations run on the monotonic clock, and a date is derived only when a list is signed. A wrong
//! wall clock therefore affects the lists signed meanwhile, and no later one.

use std::{
    cmp::Reverse,
    collections::HashMap,
    time::{Duration, Instant},
};

use finchway_protocol::identity::Identity;
use finchway_storage::DataDirectory;

use super::weights::Claim;
use crate::{
    NetworkView,
    list::{MAX_RELAYS, UNSTABLE_FLAG, select_majority_value},
    message::RelayHistory,
    time::{HOUR_SECONDS, UnixTime},
};

const FILE_NAME: &str = "relay-history.json";
const FILE_VERSION: u32 = 1;
/// A relay that returns within this time continues its weight ramp.
const MAX_ABSENCE: Duration = Duration::from_hours(72);
const DOWNTIME_TIME_CONSTANT: Duration = Duration::from_hours(7 * 24);
/// Corresponds to an uptime of 98%, which Tor requires of a guard.
const TOLERATED_DOWNTIME: Duration = Duration::from_mins(200);

#[derive(Default)]
pub struct HistoryTable {
    relays: HashMap<Identity, History>,
    updated_at: Option<Instant>,
    saved_histories: Vec<RelayHistory>,
}

struct History {
    /// The start of the ramp according to an earlier run or to the other authorities.
    adopted_hour: Option<u32>,
    created_at: Instant,
    /// The length of the present absence.
    absence: Duration,
    /// An exponentially decaying sum of all absences.
    downtime: Duration,
}

impl History {
    fn new(now: Instant) -> Self {
        Self {
            adopted_hour: None,
            created_at: now,
            absence: Duration::ZERO,
            downtime: Duration::ZERO,
        }
    }

    fn get_first_listed_hour(&self, now: Instant, unix_time: UnixTime) -> u32 {
        let hour =
            (unix_time.saturating_sub((now - self.created_at).as_secs()) / HOUR_SECONDS) as u32;
        hour.min(self.adopted_hour.unwrap_or(hour))
    }
}

impl HistoryTable {
    /// Damage is not fatal: the lists have the ages of listed relays, and peers have the rest.
    pub fn load(data_directory: &DataDirectory) -> Self {
        let mut table = Self::default();
        match data_directory.load_state(FILE_NAME, FILE_VERSION) {
            Ok(histories) => table.saved_histories = histories.unwrap_or_default(),
            Err(error) => tracing::warn!("continuing without the ages of absent relays: {error}"),
        }
        table.adopt_histories(table.saved_histories.clone(), Instant::now());
        table
    }

    /// Saves what the authority's own list does not hold, if that has changed.
    pub fn save_changes(
        &mut self,
        data_directory: &DataDirectory,
        now: Instant,
        unix_time: UnixTime,
    ) {
        let mut histories = self.list_histories(now, unix_time);
        histories.retain(|history| {
            history.downtime_hours > 0 || !self.relays[&history.identity].absence.is_zero()
        });
        histories.sort_unstable_by_key(|history| history.identity);
        if histories != self.saved_histories
            && let Err(error) = data_directory.save_state(FILE_NAME, FILE_VERSION, &histories)
        {
            tracing::warn!("{error}");
        }
        self.saved_histories = histories;
    }

    /// Returns what the authority's last list does not hold.
    pub fn get_saved_histories(&self) -> Vec<RelayHistory> {
        self.saved_histories.clone()
    }

    pub fn list_histories(&self, now: Instant, unix_time: UnixTime) -> Vec<RelayHistory> {
        let count_hours = |duration: Duration| (duration.as_secs() / HOUR_SECONDS) as u16;
        let histories = self.relays.iter().map(|(identity, history)| RelayHistory {
            identity: *identity,
            first_listed_hour: history.get_first_listed_hour(now, unix_time),
            absence_hours: count_hours(history.absence),
            downtime_hours: count_hours(history.downtime),
        });
        histories.collect()
    }

    pub fn adopt_histories(
        &mut self,
        histories: impl IntoIterator<Item = RelayHistory>,
        now: Instant,
    ) {
        for adopted in histories {
            let history = self
                .relays
                .entry(adopted.identity)
                .or_insert_with(|| History {
                    absence: Duration::from_hours(adopted.absence_hours.into()),
                    ..History::new(now)
                });
            history.adopted_hour = Some(
                adopted
                    .first_listed_hour
                    .min(history.adopted_hour.unwrap_or(u32::MAX)),
            );
            history.downtime = history
                .downtime
                .max(Duration::from_hours(adopted.downtime_hours.into()));
        }
    }

    pub fn raise_adopted_hours(&mut self, get_min_hour: impl Fn(&Identity, u32) -> u32) {
        for (identity, history) in &mut self.relays {
            if let Some(hour) = &mut history.adopted_hour {
                *hour = get_min_hour(identity, *hour).max(*hour);
            }
        }
    }

    /// Records that only the relays of `claims` are present, and sets each claim's age and
    /// stability. A relay that is older in `view` takes that age.
    pub fn update_claims(
        &mut self,
        claims: &mut [Claim],
        view: Option<&NetworkView>,
        now: Instant,
        unix_time: UnixTime,
    ) {
        let elapsed = now - self.updated_at.replace(now).unwrap_or(now);
        let decay = (-elapsed.div_duration_f64(DOWNTIME_TIME_CONSTANT)).exp();
        let mut absent_relays = std::mem::take(&mut self.relays);
        for history in absent_relays.values_mut() {
            history.downtime = history.downtime.mul_f64(decay);
        }
        for claim in &mut *claims {
            let identity = claim.record.identity;
            let mut history = absent_relays
                .remove(&identity)
                .unwrap_or_else(|| History::new(now));
            claim.first_listed_hour = history.get_first_listed_hour(now, unix_time);
            if let Some(entry) = view.and_then(|view| view.get_entry(&identity))
                && entry.first_listed_hour < claim.first_listed_hour
            {
                claim.first_listed_hour = entry.first_listed_hour;
                history.adopted_hour = Some(entry.first_listed_hour);
            }
            history.absence = Duration::ZERO;
            self.relays.insert(identity, history);
        }
        self.flag_unstable_relays(claims);

        for (identity, mut history) in absent_relays.into_iter().take(MAX_RELAYS) {
            // Never zero, which means that the relay is present.
            history.absence += elapsed.max(Duration::from_nanos(1));
            history.downtime += elapsed;
            if history.absence < MAX_ABSENCE {
                self.relays.insert(identity, history);
            }
        }
    }

    /// The threshold follows the median, so that an outage of most relays disqualifies none.
    fn flag_unstable_relays(&self, claims: &mut [Claim]) {
        let downtimes = self.relays.values().map(|history| history.downtime);
        let median = select_majority_value(downtimes, self.relays.len() / 2 + 1);
        let max_downtime = TOLERATED_DOWNTIME + median.unwrap_or_default();
        for claim in claims {
            if self.relays[&claim.record.identity].downtime > max_downtime {
                claim.flags |= UNSTABLE_FLAG;
            }
        }
    }
}

/// Returns what at least `min_peer_count` of the peers' `reports` support.
pub fn combine_reports(
    reports: Vec<Vec<RelayHistory>>,
    min_peer_count: usize,
) -> Vec<RelayHistory> {
    let mut votes = Vec::new();
    for mut report in reports {
        report.sort_unstable_by_key(|history| history.identity);
        report.dedup_by_key(|history| history.identity);
        votes.append(&mut report);
    }
    votes.sort_unstable_by_key(|history| history.identity);
    let groups = votes.chunk_by(|first, second| first.identity == second.identity);
    let histories = groups.filter_map(|votes| {
        let identity = votes[0].identity;
        let hours = votes.iter().map(|vote| Reverse(vote.first_listed_hour));
        Some(RelayHistory {
            identity,
            first_listed_hour: select_majority_value(hours, min_peer_count)?.0,
            absence_hours: select_majority_value(
                votes.iter().map(|vote| vote.absence_hours),
                min_peer_count,
            )?,
            downtime_hours: select_majority_value(
                votes.iter().map(|vote| vote.downtime_hours),
                min_peer_count,
            )?,
        })
    });
    histories.collect()
}

//! Which relays store a hidden service's descriptor on which day.

use std::time::Duration;

use aws_lc_rs::digest::{SHA256, digest};
use finchway_protocol::identity::Identity;
use itertools::Itertools;

use super::NetworkView;
use crate::{
    RelayRecord,
    hidden::{BlindedKey, Day, seeds::hash_value},
    list::Entry,
    time::{HOUR_SECONDS, Timing},
};

/// The stores of one descriptor, over all of a day's values. Tor has as many.
const STORE_COUNT: usize = 8;
/// One store's outage then does not make a value useless.
const MIN_STORES_PER_VALUE: usize = 2;
/// A service uploads for the adjacent day too within a twelfth of a day from midnight, which is 2 h.
/// Its clients' lists may be that much older or newer than its own.
const OVERLAP_DIVISOR: u64 = 12;

impl NetworkView {
    /// Returns the day of [`Self::get_time`]. A day from the local clock would reveal that clock's
    /// error to the stores.
    pub fn get_day(&self) -> Day {
        Day::from_time(self.get_time(), self.get_day_seconds())
    }

    pub fn get_day_length(&self) -> Duration {
        Duration::from_secs(self.get_day_seconds())
    }

    pub fn get_store_check_interval(&self) -> Duration {
        Timing::select(self.testing_network).store_check_interval
    }

    fn get_day_seconds(&self) -> u64 {
        Timing::select(self.testing_network).day_seconds
    }

    /// Returns today, and near midnight the adjacent day after it.
    pub fn get_upload_days(&self) -> Vec<Day> {
        let (time, day_seconds) = (self.get_time(), self.get_day_seconds());
        let overlap = day_seconds / OVERLAP_DIVISOR;
        let [today, earlier, later] = [time, time.saturating_sub(overlap), time + overlap]
            .map(|time| Day::from_time(time, day_seconds));
        let adjacent_day = [earlier, later].into_iter().find(|day| *day != today);
        [today].into_iter().chain(adjacent_day).collect()
    }

    /// Returns whether stores and gateways each hold a third of the weight. Before that, an attacker
    /// who upgrades early would have over three times its share. A testing network needs one of each.
    pub fn supports_hidden_services(&self) -> bool {
        let sum_weights = |is_counted: fn(&RelayRecord) -> bool| -> u64 {
            let entries = self.entries.iter();
            let entries = entries.filter(|entry| is_counted(&entry.record));
            entries.map(|entry| u64::from(entry.weight.max(1))).sum()
        };
        let min_weight = match self.testing_network {
            true => 1,
            false => sum_weights(|_| true).div_ceil(3).max(1),
        };
        sum_weights(RelayRecord::is_store).min(sum_weights(RelayRecord::is_gateway)) >= min_weight
    }

    /// Returns the stores of `blinded_key` for each of the day's values, in the order in which a client
    /// asks them. A relay can be in several lists. The result is empty if no relay can be a store.
    pub fn select_stores(&self, day: Day, blinded_key: &BlindedKey) -> Vec<Vec<Identity>> {
        let candidates = self.list_store_candidates(day);
        let values = self.daily_values.get_values(day);
        let count = STORE_COUNT.div_ceil(values.len()).max(MIN_STORES_PER_VALUE);
        let select_for_value = |value| {
            let prefix = hash_value(&(value, blinded_key.0));
            let compute_rank = |identity: &Identity| {
                let hash = digest(&SHA256, [prefix, identity.0].as_flattened());
                u128::from_be_bytes(*hash.as_ref().first_chunk().expect("a hash has 32 bytes"))
            };
            let ranks = candidates.iter().map(|relay| (compute_rank(relay), *relay));
            Vec::from_iter(ranks.k_smallest(count).map(|(_, identity)| identity))
        };
        let lists = values.into_iter().map(select_for_value);
        lists.filter(|stores| !stores.is_empty()).collect()
    }

    /// A relay that was listed after the day's seeds were revealed may have chosen its identity to
    /// rank first. It is a candidate only in a network with too few older ones.
    fn list_store_candidates(&self, day: Day) -> Vec<Identity> {
        let reveal_hour = day.get_earlier_start(1, self.get_day_seconds()) / HOUR_SECONDS;
        let is_eligible =
            |entry: &&Entry| entry.record.is_store() && self.guard_thresholds.is_eligible(entry);
        let mut entries = Vec::from_iter(self.entries.iter().filter(is_eligible));
        let is_established = |entry: &&Entry| u64::from(entry.first_listed_hour) < reveal_hour;
        if entries.iter().copied().filter(is_established).count() >= STORE_COUNT {
            entries.retain(is_established);
        }
        entries.iter().map(|entry| entry.record.identity).collect()
    }
}

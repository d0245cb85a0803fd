//! Which relays a client may draw as a new guard.
//!
//! A guard is kept for months, so it needs a record of uptime and enough weight. Both thresholds are
//! relative to the network: where all relays are equally new or slow, all are eligible.

use crate::{
    GuardShortfall,
    list::{Entry, UNSTABLE_FLAG, WEIGHT_UNIT},
};

/// Older relays are eligible whatever the others' ages. Tor requires the same time.
const SUFFICIENT_AGE_HOURS: u32 = 8 * 24;
/// Heavier relays are eligible whatever the others' weights: 16 Mbit/s, as in Tor.
const SUFFICIENT_WEIGHT: u32 = 2000;
/// No threshold reduces the choice below this number of relays.
const MIN_ELIGIBLE_COUNT: usize = 3;
/// The share of the guards' capacity that the weight threshold should leave unused at most.
const MAX_EXCLUDED_WEIGHT_PERCENT: u64 = 4;

#[derive(Debug)]
pub struct GuardThresholds {
    current_hour: u32,
    requires_stability: bool,
    max_first_listed_hour: u32,
    min_weight: u32,
}

impl GuardThresholds {
    pub fn new(entries: &[Entry], current_hour: u32) -> Self {
        let mut guards: Vec<_> = entries
            .iter()
            .filter(|entry| entry.record.roles.guard)
            .collect();
        let is_stable = |entry: &&Entry| !entry.has_flag(UNSTABLE_FLAG);
        let requires_stability =
            guards.iter().copied().filter(is_stable).count() >= MIN_ELIGIBLE_COUNT;
        if requires_stability {
            guards.retain(is_stable);
        }

        guards.sort_unstable_by_key(|entry| entry.first_listed_hour);
        // An eighth, so that a flood of new relays does not lower the threshold. The extra hour
        // keeps relays that started minutes apart on the same side of it.
        let max_first_listed_hour = select_entry(&guards, guards.len() / 8)
            .map_or(0, |entry| entry.first_listed_hour.saturating_add(1))
            .max(current_hour.saturating_sub(SUFFICIENT_AGE_HOURS));

        guards.retain(|entry| entry.first_listed_hour <= max_first_listed_hour);
        guards.sort_unstable_by_key(|entry| std::cmp::Reverse(entry.weight));
        let median_weight = select_entry(&guards, guards.len() / 2).map_or(0, |entry| entry.weight);
        let total_weight: u64 = guards.iter().map(|entry| u64::from(entry.weight)).sum();
        let mut excluded_weight = 0;
        let required_guard = guards.iter().rfind(|entry| {
            excluded_weight += u64::from(entry.weight);
            100 * excluded_weight > MAX_EXCLUDED_WEIGHT_PERCENT * total_weight
        });
        Self {
            current_hour,
            requires_stability,
            max_first_listed_hour,
            // Relays of nearly equal weight are all eligible.
            min_weight: required_guard
                .map_or(0, |entry| entry.weight)
                .clamp(median_weight / 8, median_weight / 2)
                .min(SUFFICIENT_WEIGHT),
        }
    }

    pub fn is_eligible(&self, entry: &Entry) -> bool {
        self.iter_shortfalls(entry).next().is_none()
    }

    pub fn iter_shortfalls(&self, entry: &Entry) -> impl Iterator<Item = GuardShortfall> + use<> {
        let age_hours = self.current_hour.saturating_sub(entry.first_listed_hour);
        let remaining_hours = SUFFICIENT_AGE_HOURS.saturating_sub(age_hours);
        let min_weight = u64::from(self.min_weight) * WEIGHT_UNIT;
        [
            (!entry.record.roles.guard).then_some(GuardShortfall::Role),
            (entry.first_listed_hour > self.max_first_listed_hour)
                .then_some(GuardShortfall::Age { remaining_hours }),
            (self.requires_stability && entry.has_flag(UNSTABLE_FLAG))
                .then_some(GuardShortfall::Uptime),
            (entry.weight < self.min_weight).then_some(GuardShortfall::Weight { min_weight }),
        ]
        .into_iter()
        .flatten()
    }
}

/// Returns the entry at `index`, or a later one that leaves `MIN_ELIGIBLE_COUNT` entries eligible.
fn select_entry<'a>(sorted_guards: &[&'a Entry], index: usize) -> Option<&'a Entry> {
    let entry = sorted_guards.get(index.max(MIN_ELIGIBLE_COUNT - 1));
    entry.or(sorted_guards.last()).copied()
}

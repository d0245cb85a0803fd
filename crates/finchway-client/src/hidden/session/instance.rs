//! What a client knows about the gateways of one run of a service.

use finchway_protocol::{
    hop::LAST_POSITION, identity::Identity, reason::RefusalReason, service::GatewayEntry,
};
use rand::seq::SliceRandom;
use tokio::time::Instant;

use super::FAILURE_MEMORY;
use crate::{
    hidden::{builder::HopFailure, client_routes::Avoidance},
    random::create_rng,
    route::Relay,
};

#[derive(Default)]
pub struct Instance {
    /// Each with the failure of its latest join, if that has failed at or behind the gateway.
    entries: Vec<(GatewayEntry, Option<EntryFailure>)>,
    /// When the client learned that the instance has stopped for good. It gets no entries any more.
    withdrawal_time: Option<Instant>,
    /// By its latest answer the instance takes no new streams, so a request gets no early reply.
    pub is_busy: bool,
    /// The instance only finishes its streams. A request that is on its way when its circuit closes could
    /// not be repeated elsewhere, so the instance gets none.
    pub is_stopping: bool,
}

#[derive(Clone, Copy)]
struct EntryFailure {
    time: Instant,
    /// The gateway has no service with the entry's handle.
    is_unknown: bool,
}

impl Instance {
    pub fn record_withdrawal(&mut self) {
        self.entries.clear();
        self.is_stopping = true;
        self.withdrawal_time.get_or_insert_with(Instant::now);
    }

    pub fn get_withdrawal_time(&self) -> Option<Instant> {
        self.withdrawal_time
    }

    /// Returns whether one of `entries` is new.
    pub fn set_entries(&mut self, entries: Vec<GatewayEntry>) -> bool {
        if self.withdrawal_time.is_some() {
            return false;
        }
        let has_new_entry = entries.iter().any(|entry| !self.has_entry(entry));
        let add_failure = |entry| {
            let known = self.entries.iter().find(|(known, _)| *known == entry);
            known.copied().unwrap_or((entry, None))
        };
        self.entries = entries.into_iter().map(add_failure).collect();
        has_new_entry
    }

    pub fn has_entry(&self, entry: &GatewayEntry) -> bool {
        self.entries.iter().any(|(known, _)| known == entry)
    }

    pub fn record_join(&mut self, entry: &GatewayEntry) {
        self.set_failure(entry, None);
    }

    pub fn record_failure(&mut self, entry: &GatewayEntry, failure: HopFailure) {
        if failure.position == usize::from(LAST_POSITION) {
            let failure = EntryFailure {
                time: Instant::now(),
                is_unknown: failure.refusal == Some(RefusalReason::Role),
            };
            self.set_failure(entry, Some(failure));
        }
    }

    pub fn forget_failures(&mut self) {
        self.entries.iter_mut().for_each(|entry| entry.1 = None);
    }

    /// The failure of one relay, a guard of the service included, affects at most two entries.
    pub fn may_be_outdated(&self) -> bool {
        self.iter_failures().count() >= self.entries.len().min(2)
    }

    pub fn have_all_entries_failed(&self) -> bool {
        self.iter_failures().count() == self.entries.len()
    }

    pub fn is_unknown_to_gateways(&self) -> bool {
        2 * self
            .iter_failures()
            .filter(|failure| failure.is_unknown)
            .count()
            > self.entries.len()
    }

    /// Prefers an entry that has not failed, and then one of the group that is rarest in `used_groups`. An entry for which
    /// `get_gateway` has no relay counts as failed.
    pub fn select_entry(
        &mut self,
        get_gateway: impl Fn(&Identity) -> Option<Relay>,
        avoidance: &Avoidance,
        used_groups: &[u8],
        now: Instant,
    ) -> Option<(GatewayEntry, Relay)> {
        self.entries.shuffle(&mut create_rng());
        let mut candidates = Vec::new();
        for (entry, failure) in &mut self.entries {
            match get_gateway(&entry.gateway) {
                Some(gateway) => {
                    candidates.push((*entry, gateway, failure.map(|failure| failure.time)))
                }
                None => {
                    *failure = Some(EntryFailure {
                        time: now,
                        is_unknown: false,
                    })
                }
            }
        }
        let (entry, gateway, _) =
            candidates
                .into_iter()
                .min_by_key(|(entry, _, failure_time)| {
                    let (is_failing, use_count) = avoidance.compute_visible_cost(&entry.gateway);
                    let recent_time = failure_time.filter(|time| now - *time < FAILURE_MEMORY);
                    (
                        recent_time,
                        is_failing,
                        used_groups
                            .iter()
                            .filter(|group| **group == entry.group)
                            .count(),
                        failure_time.is_some(),
                        use_count,
                    )
                })?;
        Some((entry, gateway))
    }

    fn iter_failures(&self) -> impl Iterator<Item = EntryFailure> {
        self.entries.iter().filter_map(|(_, failure)| *failure)
    }

    fn set_failure(&mut self, entry: &GatewayEntry, failure: Option<EntryFailure>) {
        if let Some(known) = self.entries.iter_mut().find(|(known, _)| known == entry) {
            known.1 = failure;
        }
    }
}

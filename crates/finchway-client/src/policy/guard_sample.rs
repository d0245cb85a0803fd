//! The stored guards: two primary ones, and reserves in the order in which they would be used.
//!
//! Only the directory and its clock change the sample. So neither a wrong local clock nor a network
//! that blocks guards selectively can steer the client to new ones.

use std::ops::Range;

use finchway_directory::{RelayRecord, Role};
use finchway_protocol::identity::Identity;
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::relays::Relays;
use crate::random::create_rng;

pub const PRIMARY_COUNT: usize = 2;
const LISTED_COUNT: usize = 12;
/// Includes unlisted members, which keep their rank in case they return.
const MAX_MEMBER_COUNT: usize = 36;

const DAY_SECONDS: u64 = 24 * 3600;
/// A primary guard's lifetime starts at its promotion.
const LIFETIME_SECONDS: Range<u64> = 120 * DAY_SECONDS..180 * DAY_SECONDS;
/// A primary guard is replaced after it has been unlisted for this long.
const MAX_UNLISTED_SECONDS: u64 = 3 * DAY_SECONDS;
/// The guard may have been listed while the client saw no list, so such a gap counts for at most this.
const MAX_OBSERVATION_GAP_SECONDS: u64 = 6 * 3600;
/// An ongoing absence changes the file at this interval.
const OBSERVATION_INTERVAL_SECONDS: u64 = 3600;

/// The content of `guards.json`. Version 1 lacks the fields that have a default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GuardSample {
    /// The primary guards come first.
    guards: Vec<Member>,
    /// The primary guards that were removed last. They return if the clock proves to be wrong.
    #[serde(default)]
    removed_guards: Vec<RemovedMember>,
}

/// Times are seconds since the Unix epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Member {
    identity: Identity,
    expires_at: u64,
    #[serde(default)]
    is_primary: bool,
    /// Advanced by the time that does not count toward the absence.
    #[serde(default)]
    unlisted_since: Option<u64>,
    #[serde(default)]
    absence_observed_at: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct RemovedMember {
    guard: Member,
    removed_at: u64,
}

impl GuardSample {
    pub fn iter_identities(&self) -> impl Iterator<Item = Identity> {
        self.guards.iter().map(|member| member.identity)
    }

    pub fn iter_primaries(&self) -> impl Iterator<Item = Identity> {
        let primaries = self.guards.iter().filter(|member| member.is_primary);
        primaries.map(|member| member.identity)
    }

    /// Version 1 marks no primary guard. Its client used the first member, which may be unlisted now.
    pub fn promote_first_member(&mut self) {
        if let Some(member) = self.guards.first_mut() {
            member.is_primary = true;
        }
    }

    /// A stored list may be outdated, so it changes no membership.
    pub fn update_members(&mut self, relays: &Relays) {
        let now = relays.view.get_time();
        if relays.is_current {
            self.restore_removed(now);
            self.remove_expired(relays, now);
            self.draw_reserves(relays, now);
        }
        self.select_primaries(relays, now);
    }

    fn restore_removed(&mut self, now: u64) {
        let is_from_future = |member: &mut RemovedMember| member.removed_at > now + DAY_SECONDS;
        let restored = self.removed_guards.extract_if(.., is_from_future);
        let restored: Vec<_> = restored.map(|member| member.guard).collect();
        self.guards.retain(|member| {
            restored
                .iter()
                .all(|guard| guard.identity != member.identity)
        });
        self.guards.splice(..0, restored);
    }

    fn remove_expired(&mut self, relays: &Relays, now: u64) {
        let expired = self.guards.extract_if(.., |member| {
            if member.is_listed(relays) {
                (member.unlisted_since, member.absence_observed_at) = (None, None);
            } else {
                member.record_absence(now);
            }
            let is_gone = |time| member.is_primary && now - time >= MAX_UNLISTED_SECONDS;
            member.expires_at <= now || member.unlisted_since.is_some_and(is_gone)
        });
        for guard in expired.filter(|member| member.is_primary) {
            self.removed_guards.push(RemovedMember {
                guard,
                removed_at: now,
            });
        }
        let excess_count = self.removed_guards.len().saturating_sub(PRIMARY_COUNT);
        self.removed_guards.drain(..excess_count);
    }

    fn draw_reserves(&mut self, relays: &Relays, now: u64) {
        let listed = self.guards.iter().filter(|member| member.is_listed(relays));
        for _ in listed.count()..LISTED_COUNT {
            let is_eligible = |relay: &RelayRecord| relays.view.is_guard_eligible(&relay.identity);
            if self.draw_member(relays, now, is_eligible).is_none() {
                break;
            }
        }
    }

    /// Returns the index of the new member.
    fn draw_member(
        &mut self,
        relays: &Relays,
        now: u64,
        is_suitable: impl Fn(&RelayRecord) -> bool,
    ) -> Option<usize> {
        let relay = relays.draw_relay(Role::Guard, |relay| {
            is_suitable(relay)
                && self
                    .iter_identities()
                    .all(|member| member != relay.identity)
        })?;
        let is_removable = |member: &Member| !member.is_primary && !member.is_listed(relays);
        if self.guards.len() >= MAX_MEMBER_COUNT
            && let Some(index) = self.guards.iter().rposition(is_removable)
        {
            self.guards.remove(index);
        }
        self.guards.push(Member {
            identity: relay.identity,
            expires_at: now + create_rng().random_range(LIFETIME_SECONDS),
            is_primary: false,
            unlisted_since: None,
            absence_observed_at: None,
        });
        Some(self.guards.len() - 1)
    }

    /// Keeps the primary guards that may still serve together, and promotes reserves for the rest.
    fn select_primaries(&mut self, relays: &Relays, now: u64) {
        let view = &relays.view;
        let is_independent = |primaries: &[Identity], relay: &RelayRecord| {
            let mut records = primaries
                .iter()
                .filter_map(|primary| view.get_relay(primary));
            records.all(|primary| view.are_independent(primary, relay))
        };
        let mut primaries = Vec::new();
        for member in self.guards.iter_mut().filter(|member| member.is_primary) {
            let record = view.get_relay(&member.identity);
            member.is_primary = primaries.len() < PRIMARY_COUNT
                && !relays.settings.excluded_relays.contains(&member.identity)
                && !relays.is_unreachable(&member.identity)
                && record.is_none_or(|relay| is_independent(&primaries, relay));
            primaries.extend(member.is_primary.then_some(member.identity));
        }
        while primaries.len() < PRIMARY_COUNT {
            let is_suitable = |relay: &RelayRecord| is_independent(&primaries, relay);
            let is_eligible =
                |relay: &RelayRecord| is_suitable(relay) && view.is_guard_eligible(&relay.identity);
            let mut index = self.guards.iter().position(|member| {
                let record = relays.get_relay(&member.identity, Role::Guard);
                record.is_some_and(|relay| is_suitable(relay))
            });
            if index.is_none() && relays.is_current {
                index = self.draw_member(relays, now, is_eligible);
                index = index.or_else(|| self.draw_member(relays, now, is_suitable));
            }
            let Some(index) = index else { break };
            let member = &mut self.guards[index];
            member.is_primary = true;
            member.expires_at = now + create_rng().random_range(LIFETIME_SECONDS);
            primaries.push(member.identity);
        }
        self.guards.sort_by_key(|member| !member.is_primary);
    }
}

impl Member {
    fn record_absence(&mut self, now: u64) {
        let start_time = self.unlisted_since.unwrap_or(now).min(now);
        let gap_seconds = now - self.absence_observed_at.unwrap_or(0).clamp(start_time, now);
        self.unlisted_since =
            Some(start_time + gap_seconds.saturating_sub(MAX_OBSERVATION_GAP_SECONDS));
        if gap_seconds >= OBSERVATION_INTERVAL_SECONDS || self.absence_observed_at > Some(now) {
            self.absence_observed_at = Some(now);
        }
    }

    fn is_listed(&self, relays: &Relays) -> bool {
        relays.get_relay(&self.identity, Role::Guard).is_some()
    }
}

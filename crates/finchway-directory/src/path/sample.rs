//! A small, ordered, slowly changing set of relays.

use std::ops::Range;

use finchway_protocol::identity::Identity;
use serde::{Deserialize, Serialize};

use crate::{
    NetworkView,
    roles::Role,
    time::{DAY_SECONDS, UnixTime},
};

pub struct SampleRules {
    role: Role,
    /// The number of listed members that the sample is kept at.
    listed_count: usize,
    /// Includes unlisted members, which keep their rank in case they return.
    max_count: usize,
    lifetime_seconds: Range<u64>,
}

pub const GUARD_RULES: SampleRules = SampleRules {
    role: Role::Guard,
    listed_count: 12,
    max_count: 36,
    lifetime_seconds: 90 * DAY_SECONDS..120 * DAY_SECONDS,
};

pub const RESUME_MIDDLE_RULES: SampleRules = SampleRules {
    role: Role::Middle,
    listed_count: 6,
    max_count: 9,
    lifetime_seconds: DAY_SECONDS..14 * DAY_SECONDS,
};

#[derive(Default, Serialize, Deserialize)]
pub struct Sample(Vec<Member>);

#[derive(Serialize, Deserialize)]
struct Member {
    identity: Identity,
    expires_at: UnixTime,
}

impl Sample {
    pub fn iter_identities(&self) -> impl Iterator<Item = &Identity> {
        self.0.iter().map(|member| &member.identity)
    }

    /// Removes expired members and appends relays drawn by weight. Returns whether any changed.
    pub fn update_members(
        &mut self,
        view: &NetworkView,
        rules: &SampleRules,
        now: UnixTime,
    ) -> bool {
        let is_listed = |member: &Member| {
            view.get_relay(&member.identity)
                .is_some_and(|relay| relay.roles.contains(rules.role))
        };
        let mut has_changed = self
            .0
            .extract_if(.., |member| member.expires_at <= now)
            .count()
            > 0;
        for _ in self.0.iter().filter(|member| is_listed(member)).count()..rules.listed_count {
            let relay = view.choose_relay(rules.role, |relay| {
                self.iter_identities()
                    .all(|identity| *identity != relay.identity)
            });
            let Some(relay) = relay else { break };
            if self.0.len() >= rules.max_count
                && let Some(index) = self.0.iter().rposition(|member| !is_listed(member))
            {
                self.0.remove(index);
            }
            self.0.push(Member {
                identity: relay.identity,
                expires_at: now + rand::random_range(rules.lifetime_seconds.clone()),
            });
            has_changed = true;
        }
        has_changed
    }
}

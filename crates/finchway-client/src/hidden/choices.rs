//! The relays that a node keeps for days: its vanguards, and each service's gateways and upload hops.
//!
//! Whoever becomes a service's gateway learns a vanguard, and whoever becomes a vanguard learns a guard.
//! Each draw is a chance for that, so the choices are saved, and failures cause only a few draws.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use finchway_directory::{NetworkView, RelayRecord, Role};
use finchway_protocol::{handshake::OnionPublicKey, identity::Identity};
use finchway_storage::{DataDirectory, StorageError};
use parking_lot::Mutex;
use rand::RngExt;
use serde::{Deserialize, Serialize};

use crate::{random::create_rng, route::Relay};

const FILE_NAME: &str = "vanguards.json";
const VERSION: u32 = 1;

const HOUR_SECONDS: u64 = 3600;
const DAY_SECONDS: u64 = 24 * HOUR_SECONDS;

/// Two groups, one for each guard, have two routes each.
pub const ROUTE_COUNT: usize = 4;
pub const GROUP_COUNT: usize = 2;

/// With fewer listed relays in a layer, one more failure would stop the service, so no budget applies.
pub const MIN_LISTED_COUNT: usize = 2;

/// How long a layer keeps a relay, and how many failed ones it may replace per period.
pub struct LayerRules {
    lifetime_seconds: RangeInclusive<u64>,
    max_replacements: usize,
    period_seconds: u64,
}

/// The lifetimes of both kinds of vanguard are those of Tor's proposals 333 and 292.
pub const CLIENT_VANGUARD_RULES: LayerRules = LayerRules {
    lifetime_seconds: DAY_SECONDS..=12 * DAY_SECONDS,
    max_replacements: 2,
    period_seconds: DAY_SECONDS,
};
pub const SERVICE_VANGUARD_RULES: LayerRules = LayerRules {
    lifetime_seconds: DAY_SECONDS..=45 * DAY_SECONDS,
    max_replacements: 1,
    period_seconds: 7 * DAY_SECONDS,
};
pub const GATEWAY_RULES: LayerRules = LayerRules {
    lifetime_seconds: HOUR_SECONDS..=48 * HOUR_SECONDS,
    max_replacements: 3,
    period_seconds: DAY_SECONDS,
};
pub const UPLOAD_HOP_RULES: LayerRules = LayerRules {
    max_replacements: 1,
    ..GATEWAY_RULES
};

/// The relays at one position of a node's routes. Times are those of the directory, in Unix seconds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Layer {
    members: BTreeMap<usize, Member>,
    replacement_times: Vec<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Member {
    identity: Identity,
    expiry_time: u64,
}

/// Which relays can have one index of a layer.
pub struct Candidates<'a> {
    pub is_allowed: &'a dyn Fn(&RelayRecord) -> bool,
    /// Like the layer's other members, these serve only in a network without another allowed relay.
    pub avoided: &'a [Identity],
    /// The current member has been unreachable for long.
    pub is_failing: bool,
}

impl Layer {
    /// Replaces the member at `index` if necessary and permitted. Returns it if it is usable.
    pub fn update_member(
        &mut self,
        index: usize,
        view: &NetworkView,
        rules: &LayerRules,
        candidates: &Candidates,
    ) -> Option<Relay> {
        let now = view.get_time();
        let get_listed = |member: &Member| {
            view.get_relay(&member.identity)
                .filter(|relay| relay.roles.middle)
        };
        let is_preferred = |relay: &RelayRecord| {
            let mut others = self.members.iter().filter(|(other, _)| **other != index);
            !candidates.avoided.contains(&relay.identity)
                && others.all(|(_, member)| member.identity != relay.identity)
        };
        let member = self.members.get(&index).copied();
        let member = member.filter(|member| now < member.expiry_time);
        let listed = member.as_ref().and_then(get_listed);
        let usable = listed.filter(|relay| (candidates.is_allowed)(relay));
        if usable.is_some_and(|relay| is_preferred(relay) && !candidates.is_failing) {
            return usable.cloned();
        }

        let is_failure = member.is_some() && (listed.is_none() || candidates.is_failing);
        let is_recent = |time: &u64| now < time + rules.period_seconds;
        if is_failure
            && self.members.values().filter_map(get_listed).count() >= MIN_LISTED_COUNT
            && self
                .replacement_times
                .iter()
                .filter(|time| is_recent(time))
                .count()
                >= rules.max_replacements
        {
            return usable.cloned();
        }
        let draw = |is_strict: bool| {
            let is_suitable = |relay: &RelayRecord| {
                (candidates.is_allowed)(relay)
                    && (!is_strict || is_preferred(relay))
                    && member.is_none_or(|member| member.identity != relay.identity)
            };
            view.choose_relay_with_rng(Role::Middle, is_suitable, &mut create_rng())
        };
        let Some(relay) = draw(true).or_else(|| draw(false).filter(|_| usable.is_none())) else {
            return usable.cloned();
        };
        if is_failure {
            self.replacement_times.retain(is_recent);
            self.replacement_times.push(now);
        }
        // The larger of two draws makes short lifetimes rare, and leaves the end unpredictable.
        let draw_lifetime = || create_rng().random_range(rules.lifetime_seconds.clone());
        let member = Member {
            identity: relay.identity,
            expiry_time: now + draw_lifetime().max(draw_lifetime()),
        };
        self.members.insert(index, member);
        Some(relay.clone())
    }

    pub fn list_identities(&self) -> Vec<Identity> {
        self.members
            .values()
            .map(|member| member.identity)
            .collect()
    }

    /// Makes the next update draw every member again.
    pub fn expire_members(&mut self) {
        self.members.clear();
    }

    fn has_expired(&self, now: u64) -> bool {
        self.members
            .values()
            .all(|member| member.expiry_time <= now)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ServiceLayers {
    pub gateways: Layer,
    /// The third hops toward stores. A gateway that saw the stores could recognize a private service.
    pub upload_hops: Layer,
    /// The clients that may have learned `gateways`, or `None` for everybody.
    pub authorized_clients: Option<Vec<OnionPublicKey>>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Choices {
    pub client_vanguards: Layer,
    pub service_vanguards: Layer,
    /// By the local name of a service whose key is kept.
    pub services: BTreeMap<String, ServiceLayers>,
    /// The node had a host's rules when it saved this. Its next start begins with them.
    #[serde(default)]
    pub is_hosting: bool,
}

impl Choices {
    pub fn remove_expired_services(&mut self, now: u64) {
        (self.services).retain(|_, layers| !layers.gateways.has_expired(now));
    }
}

/// Reads and writes `vanguards.json`.
pub struct ChoiceStore {
    choices: Mutex<Choices>,
    data_directory: Option<Arc<DataDirectory>>,
}

impl ChoiceStore {
    pub fn load(data_directory: Option<Arc<DataDirectory>>) -> Result<Self, StorageError> {
        let choices = match &data_directory {
            Some(directory) => directory.load_state(FILE_NAME, VERSION)?,
            None => None,
        };
        Ok(Self {
            choices: Mutex::new(choices.unwrap_or_default()),
            data_directory,
        })
    }

    /// Saves the choices if `update` changes them.
    pub fn update_choices<T>(&self, update: impl FnOnce(&mut Choices) -> T) -> T {
        let choices = &mut *self.choices.lock();
        let previous = choices.clone();
        let output = update(choices);
        if let Some(directory) = self
            .data_directory
            .as_ref()
            .filter(|_| *choices != previous)
            && let Err(error) = directory.save_state(FILE_NAME, VERSION, choices)
        {
            tracing::warn!("{error}");
        }
        output
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;
    use crate::pool::tests::network::{START_TIME, create_records, create_view};

    /// Returns the members after an update in which those at `failing_indexes` have failed.
    fn update_layer(
        layer: &mut Layer,
        view: &NetworkView,
        failing_indexes: &[usize],
    ) -> Vec<Option<Identity>> {
        let update_member = |index| {
            let candidates = Candidates {
                is_allowed: &|_| true,
                avoided: &[],
                is_failing: failing_indexes.contains(&index),
            };
            let member = layer.update_member(index, view, &SERVICE_VANGUARD_RULES, &candidates);
            member.map(|relay| relay.identity)
        };
        (0..ROUTE_COUNT).map(update_member).collect()
    }

    #[test]
    fn members_differ_and_stay_until_they_expire() {
        let (records, mut layer) = (create_records([1, 200, 1]), Layer::default());
        let mut update_at = |seconds| {
            update_layer(
                &mut layer,
                &create_view(&records, START_TIME + seconds),
                &[],
            )
        };
        let members = update_at(0);
        assert_eq!(
            HashSet::<_>::from_iter(members.iter().flatten()).len(),
            ROUTE_COUNT
        );
        assert_eq!(update_at(DAY_SECONDS - 1), members);
        assert_ne!(update_at(45 * DAY_SECONDS), members);
    }

    #[test]
    fn failures_cause_one_draw_a_week() {
        let (records, mut layer) = (create_records([1, 200, 1]), Layer::default());
        let view = create_view(&records, START_TIME);
        let members = update_layer(&mut layer, &view, &[]);
        let replaced = update_layer(&mut layer, &view, &[0, 1, 2, 3]);
        // Any member, the new one too, could otherwise expire within the week.
        layer
            .members
            .values_mut()
            .for_each(|member| member.expiry_time = u64::MAX);
        assert!(replaced[0] != members[0] && replaced[1..] == members[1..]);
        view.set_time(START_TIME + 7 * DAY_SECONDS - 1);
        assert_eq!(update_layer(&mut layer, &view, &[1]), replaced);
        view.set_time(START_TIME + 7 * DAY_SECONDS);
        assert_ne!(update_layer(&mut layer, &view, &[1])[1], replaced[1]);
    }

    #[test]
    fn unlisted_members_are_replaced_beyond_the_budget_only_to_keep_two() {
        let (mut records, mut layer) = (create_records([1, 200, 1]), Layer::default());
        let members = update_layer(&mut layer, &create_view(&records, START_TIME), &[]);
        records.retain(|record| !members.contains(&Some(record.identity)));
        let members = update_layer(&mut layer, &create_view(&records, START_TIME), &[]);
        assert_eq!(members.iter().flatten().count(), MIN_LISTED_COUNT);
    }

    #[test]
    fn members_repeat_only_while_the_network_has_too_few_middles() {
        let mut layer = Layer::default();
        for middle_count in [1, 3, 4] {
            let view = create_view(&create_records([1, middle_count, 1]), START_TIME);
            let members = update_layer(&mut layer, &view, &[]);
            assert!(members.iter().all(Option::is_some));
            assert_eq!(
                HashSet::<_>::from_iter(&members).len(),
                usize::from(middle_count)
            );
        }
    }
}

//! The authorities' daily seeds, and the stores that follow from them.

use std::collections::BTreeSet;

use finchway_protocol::identity::{Identity, IdentityKey};

use super::{
    fixture::{Network, wait_until},
    synthetic::{
        START, create_entries, create_record, create_signers, create_store, deliver_lists,
    },
};
use crate::{
    DirectorySettings, NetworkView,
    authority::slots::assign_slots,
    hidden::{
        BlindedKey, Day,
        seeds::{DailyValues, Share, ShareValue, Shares},
    },
    list::{Entry, SignedList},
    time::{DAY_SECONDS, HOUR_SECONDS, UnixTime},
};

/// The day whose stores the tests examine. Hour 0 is the start of its commitments, two days earlier.
const DAY: Day = Day(START / DAY_SECONDS + 2);
const KEY: BlindedKey = BlindedKey([1; 32]);
const ALL: [usize; 3] = [0, 1, 2];

fn get_time(hour: u64) -> UnixTime {
    DAY.get_earlier_start(2, DAY_SECONDS) + hour * HOUR_SECONDS
}

/// Authorities that see each other's lists at once. They are sorted by identity.
struct Authorities {
    keys: Vec<IdentityKey>,
    settings: DirectorySettings,
    entries: Vec<Entry>,
    lists: Vec<SignedList>,
}

impl Authorities {
    fn new(count: usize) -> Self {
        let (signers, settings) = create_signers(count);
        let mut keys = Vec::from_iter(signers.into_iter().map(|signer| signer.key));
        keys.sort_by_key(IdentityKey::get_identity);
        let lists = keys.iter().map(|key| SignedList::new(Vec::new(), 0, key));
        Self {
            lists: lists.collect(),
            entries: create_entries(0..200),
            keys,
            settings,
        }
    }

    /// Signs twice, so that each of `indexes` has seen the others' lists of `hour`.
    fn sign_lists(&mut self, indexes: &[usize], hour: u64) {
        for &index in indexes.iter().chain(indexes) {
            let (key, majority) = (&self.keys[index], self.settings.get_majority());
            let shares = Shares::create(key, &self.lists, majority, get_time(hour), DAY_SECONDS);
            self.sign_shares(index, shares, hour);
        }
    }

    fn sign_shares(&mut self, index: usize, shares: Shares, hour: u64) {
        let (view, time) = (NetworkView::from_records([], true), get_time(hour));
        let slots = assign_slots(Some(&self.lists[index]), self.entries.clone(), &view, time);
        self.lists[index] = SignedList::with_shares(slots, shares, time, &self.keys[index]);
    }

    /// Makes authority `index` list `value` as its own share, as often as a list can.
    fn forge_share(&mut self, index: usize, value: ShareValue, hour: u64) {
        let (day, authority) = (DAY, self.keys[index].get_identity());
        let mut shares = self.lists[index].shares.0.clone();
        shares.retain(|share| share.authority != authority);
        shares.resize(
            100,
            Share {
                day,
                authority,
                value,
            },
        );
        self.sign_shares(index, Shares(shares), hour);
    }

    fn get_values(&self) -> Vec<[u8; 32]> {
        let lists = Vec::from_iter(&self.lists);
        DailyValues::from_lists(&lists, self.settings.get_majority()).get_values(DAY)
    }

    fn has_fallback_value(&self) -> bool {
        self.get_values() == DailyValues::default().get_values(DAY)
    }

    fn select_stores(&self, key: &BlindedKey) -> Vec<Vec<Identity>> {
        let (lists, majority) = (Vec::from_iter(&self.lists), self.settings.get_majority());
        NetworkView::from_lists(&lists, majority, &self.settings).select_stores(DAY, key)
    }
}

#[test]
fn stores_are_unknown_until_the_day_before_and_then_constant() {
    for (authority_count, stores_per_value) in [(1, 8), (3, 3), (9, 2)] {
        let mut authorities = Authorities::new(authority_count);
        let indexes = Vec::from_iter(0..authority_count);
        let client = create_store(&authorities.settings);
        let mut selections = BTreeSet::new();
        for hour in [1, 23, 24, 48, 74] {
            authorities.sign_lists(&indexes, hour);
            assert_eq!(
                deliver_lists(&client, &authorities.lists, get_time(hour)),
                []
            );
            assert_eq!(authorities.has_fallback_value(), hour < 24);
            selections.extend((hour >= 24).then(|| client.get_view().select_stores(DAY, &KEY)));
        }
        let stores = authorities.select_stores(&KEY);
        assert_eq!(Vec::from_iter(&selections), [&stores]);
        assert_eq!(stores.len(), authority_count);
        assert!(stores.iter().all(|list| list.len() == stores_per_value));
        assert_ne!(stores, authorities.select_stores(&BlindedKey([2; 32])));
        assert_ne!(
            stores,
            client.get_view().select_stores(Day(DAY.0 + 1), &KEY)
        );
    }
}

#[test]
fn view_follows_a_seed_that_is_revealed_within_the_same_hour() {
    let mut authorities = Authorities::new(3);
    let client = create_store(&authorities.settings);
    authorities.sign_lists(&ALL, 1);
    for (indexes, expected_count) in [(&[0, 1][..], 1), (&ALL, 3)] {
        authorities.sign_lists(indexes, 24);
        client.insert_lists(authorities.lists.clone(), get_time(24));
        assert_eq!(
            client.get_view().select_stores(DAY, &KEY).len(),
            expected_count
        );
    }
}

#[test]
fn authority_that_has_seen_the_other_seeds_cannot_change_its_own() {
    let mut authorities = Authorities::new(3);
    authorities.sign_lists(&ALL, 1);
    authorities.sign_lists(&[0, 1], 24);
    let honest_values = authorities.get_values();
    assert_eq!(honest_values.len(), 1);
    for byte in 0..4 {
        authorities.forge_share(2, ShareValue::Seed([byte; 32]), 25);
        authorities.sign_lists(&[0, 1], 25);
        assert_eq!(authorities.get_values(), honest_values);
    }
}

#[test]
fn second_commitment_is_ignored_even_before_the_deadline() {
    let mut authorities = Authorities::new(3);
    authorities.sign_lists(&[2], 1);
    authorities.sign_lists(&[0], 1);
    authorities.forge_share(2, ShareValue::Seed([7; 32]), 2);
    authorities.sign_lists(&[0], 2);
    authorities.sign_lists(&[0, 1], 13);
    assert!(
        (authorities.lists[0].shares.0.iter())
            .all(|share| share.value != ShareValue::Seed([7; 32]))
    );
}

#[test]
fn commitment_after_noon_does_not_count() {
    for (hour, expected_count) in [(11, 3), (12, 2)] {
        let mut authorities = Authorities::new(3);
        authorities.sign_lists(&[0, 1], 1);
        authorities.sign_lists(&ALL, hour);
        authorities.sign_lists(&ALL, 24);
        assert_eq!(authorities.get_values().len(), expected_count);
    }
}

#[test]
fn authority_cannot_become_its_own_pair_by_omitting_the_others() {
    let mut authorities = Authorities::new(3);
    authorities.sign_lists(&[0, 2], 1);
    authorities.sign_lists(&[0, 2], 24);
    assert_eq!(authorities.get_values().len(), 2);
    let mut shares = authorities.lists[2].shares.0.clone();
    shares.retain(|share| share.authority == authorities.keys[2].get_identity());
    authorities.sign_shares(2, Shares(shares), 24);
    assert!(authorities.has_fallback_value());
}

#[test]
fn values_outlast_the_successive_loss_of_every_disk_and_an_outage() {
    let mut authorities = Authorities::new(3);
    authorities.sign_lists(&ALL, 1);
    authorities.sign_lists(&ALL, 24);
    let values = authorities.get_values();
    for index in ALL {
        authorities.sign_shares(index, Shares::default(), 30);
        authorities.sign_lists(&[index], 30);
    }
    authorities.sign_lists(&[0, 1], 60);
    authorities.lists.pop();
    assert_eq!((values.len(), authorities.get_values()), (3, values));
}

#[test]
fn relay_that_may_have_chosen_its_identity_or_lacks_a_requirement_is_no_store() {
    let mut authorities = Authorities::new(1);
    authorities.sign_lists(&[0], 48);
    let stores = authorities.select_stores(&KEY).concat();
    // In a young network these relays are old enough to be guards.
    let reveal_hour = (get_time(24) / HOUR_SECONDS) as u32;
    for entry in &mut authorities.entries {
        entry.first_listed_hour = reveal_hour - 1;
        let record = std::sync::Arc::make_mut(&mut entry.record);
        match stores.iter().position(|store| *store == record.identity) {
            Some(0) => entry.first_listed_hour = reveal_hour,
            Some(1) => record.roles.guard = false,
            Some(2) => record.details.capabilities.truncate(1),
            _ => {}
        }
    }
    authorities.sign_lists(&[0], 49);
    assert_eq!(authorities.select_stores(&KEY).concat()[..5], stores[3..]);
}

#[test]
fn days_follow_the_time_of_the_lists_and_overlap_for_two_hours() {
    let view = NetworkView::from_records([], false);
    for (hour, offsets) in [
        (48, &[0, -1][..]),
        (49, &[0, -1]),
        (50, &[0]),
        (69, &[0]),
        (70, &[0, 1]),
    ] {
        view.set_time(get_time(hour));
        let days = offsets
            .iter()
            .map(|offset| Day(DAY.0.wrapping_add_signed(*offset)));
        assert_eq!(
            (view.get_day(), view.get_upload_days()),
            (DAY, days.collect())
        );
    }
}

#[test]
fn public_network_needs_a_third_of_its_weight_in_stores_and_in_gateways() {
    for (weight, is_gateway, expected) in
        [(100, true, true), (99, true, false), (100, false, false)]
    {
        let [mut old, mut new] = [0, 1].map(create_record);
        old.details.capabilities.truncate(1);
        new.details = new.details.with_gateway(is_gateway);
        let view = NetworkView::from_records([(old, 200), (new, weight)], false);
        assert_eq!(view.supports_hidden_services(), expected);
    }
}

#[tokio::test]
async fn running_authorities_publish_seeds_and_their_clients_agree_on_the_stores() {
    let network = Network::new(1, 3);
    let _nodes = (
        network.start_authorities().await,
        network.start_relays().await,
    );
    let clients = [network.start_client(), network.start_client()];
    let mut views = Vec::new();
    wait_until("both clients have all relays", || {
        views = Vec::from_iter(clients.iter().map(|client| client.get_view()));
        views.iter().all(|view| view.get_relay_count() == 3)
    })
    .await;
    let records = views[0].iter_relays().map(|record| ((**record).clone(), 1));
    let (unseeded_view, day) = (NetworkView::from_records(records, true), views[0].get_day());
    let list_stores = |view: &NetworkView| {
        Vec::from_iter((0..32).map(|byte| view.select_stores(day, &BlindedKey([byte; 32]))))
    };
    assert_eq!(list_stores(&views[0]), list_stores(&views[1]));
    assert_ne!(list_stores(&views[0]), list_stores(&unseeded_view));
}

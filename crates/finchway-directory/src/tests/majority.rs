//! The majority rule, and the lists that a store refuses.

use std::sync::Arc;

use super::{
    fixture::Host,
    synthetic::{
        START, Signer, create_entries, create_entry, create_record, create_signers, create_store,
        deliver_lists,
    },
};
use crate::{
    NetworkView, RelayRecord,
    list::{Entry, SIGNATURE_CONTEXT, SignedList, Slot},
    signed::SignedBytes,
    store::ListStore,
    time::{HOUR_SECONDS, get_unix_time},
    update::{KnownLists, Update},
};

fn combine_lists(entry_lists: Vec<Vec<Entry>>, authority_count: usize) -> Arc<NetworkView> {
    let (signers, settings) = create_signers(authority_count);
    let lists = signers.iter().zip(entry_lists).map(|(signer, entries)| {
        let slots = entries.into_iter().map(|entry| Slot {
            entry: Some(entry),
            ..Slot::default()
        });
        SignedList::new(slots.collect(), START, &signer.key)
    });
    let store = create_store(&settings);
    assert_eq!(deliver_lists(&store, &lists.collect::<Vec<_>>(), START), []);
    store.get_view()
}

#[test]
fn lying_minority_changes_no_record_and_no_weight() {
    let lies = [
        create_entries([]),
        create_entries(0..9),
        create_entries([7, 7, 7]),
        vec![
            create_entry(create_record(0), u32::MAX),
            create_entry(create_record(1), 0),
        ],
        vec![create_entry(
            RelayRecord {
                identity: create_record(0).identity,
                ..create_record(8)
            },
            100,
        )],
    ];
    let honest = create_entries(0..3);
    let expected = combine_lists(vec![honest.clone(); 5], 5);
    assert_eq!(expected.get_relay_count(), 3);
    for lie in lies {
        let view = combine_lists([vec![lie; 2], vec![honest.clone(); 3]].concat(), 5);
        assert_eq!(view.as_entries(), expected.as_entries());
    }
}

#[test]
fn majority_counts_the_configured_authorities() {
    for (list_count, authority_count, expected_count) in
        [(1, 1, 1), (1, 2, 0), (2, 3, 1), (2, 4, 0), (2, 5, 0)]
    {
        let view = combine_lists(vec![create_entries([0]); list_count], authority_count);
        assert_eq!(view.get_relay_count(), expected_count);
    }
}

#[test]
fn authority_with_two_addresses_has_one_vote() {
    let (_, mut settings) = create_signers(3);
    settings.authorities.extend_from_within(..);
    assert_eq!(settings.get_majority(), 2);
}

#[test]
fn weight_is_the_median_with_missing_votes_as_zero() {
    for (weights, expected_weight) in [(&[50, 10, 40, 20, 30][..], 30), (&[50, 10, 40], 10)] {
        let lists = weights
            .iter()
            .map(|&weight| vec![create_entry(create_record(0), weight)]);
        assert_eq!(
            combine_lists(lists.collect(), 5).as_entries()[0].weight,
            expected_weight
        );
    }
}

#[test]
fn public_view_has_no_private_address() {
    let record = RelayRecord {
        addresses: vec![([10, 0, 0, 1], 9001).into()],
        ..create_record(0)
    };
    assert_eq!(
        combine_lists(vec![vec![create_entry(record, 1)]], 1).get_relay_count(),
        0
    );
}

#[test]
fn older_future_forged_and_foreign_lists_are_refused() {
    let (mut signers, mut settings) = create_signers(2);
    settings.authorities.pop();
    let store = create_store(&settings);
    let current = signers[0].sign_entries(create_entries(0..3), START);
    deliver_lists(&store, std::slice::from_ref(&current), START);

    let foreign = signers[1].sign_entries(create_entries([5]), START + 1);
    let mut forged = foreign.clone();
    forged.header.authority = current.header.authority;
    forged.signed_header = Some(SignedBytes::new(
        SIGNATURE_CONTEXT,
        &forged.header,
        &signers[1].key,
    ));
    let misdated = [START - 1, START, START + 2 * HOUR_SECONDS, u64::MAX]
        .map(|signed_at| Signer::new(&signers[0].key).sign_entries(create_entries([5]), signed_at));
    for list in misdated.into_iter().chain([foreign, forged]) {
        store.apply_update(Update::new(&[list], &KnownLists::default()), START);
        let headers: Vec<_> = store.get_lists().iter().map(|list| list.header).collect();
        assert_eq!(headers, [current.header]);
    }
}

#[test]
fn list_expires_after_a_day() {
    let (mut signers, settings) = create_signers(1);
    let store = create_store(&settings);
    deliver_lists(
        &store,
        &[signers[0].sign_entries(create_entries(0..3), START)],
        START,
    );
    store.expire_lists(START + 23 * HOUR_SECONDS);
    assert!(store.get_view().is_usable());
    store.expire_lists(START + 24 * HOUR_SECONDS);
    assert_eq!(store.get_view().get_relay_count(), 0);
}

#[test]
fn inflated_list_is_not_cached() {
    let (mut signers, settings) = create_signers(3);
    let store = create_store(&settings);
    let lists = signers.iter_mut().zip([10, 5000, 10]);
    let lists: Vec<_> = lists
        .map(|(signer, count)| signer.sign_entries(create_entries(0..count), START))
        .collect();
    deliver_lists(&store, &lists, START);
    assert!(store.get_list(&lists[1].header.authority).is_none());
    assert_eq!(store.get_view().get_relay_count(), 10);
}

#[tokio::test]
async fn saved_lists_survive_a_restart_unless_damaged() {
    let (mut signers, settings) = create_signers(1);
    let host = Host::new();
    let open_store =
        || ListStore::open(settings.clone(), None, Some(host.data_directory.clone())).unwrap();
    let (store, now) = (open_store(), get_unix_time());
    deliver_lists(
        &store,
        &[signers[0].sign_entries(create_entries(0..3), now)],
        now,
    );
    store.run_maintenance().await;
    assert_eq!(open_store().get_view().get_relay_count(), 3);

    let path = host.data_directory.get_path().join("relay-lists.bin");
    let original = std::fs::read(&path).unwrap();
    for index in 0..original.len() {
        let mut damaged = original.clone();
        damaged[index] ^= 0x41;
        std::fs::write(&path, damaged).unwrap();
        assert_eq!(open_store().get_view().get_relay_count(), 0, "byte {index}");
    }
}

#[test]
fn relay_without_an_address_is_not_used() {
    let record = RelayRecord {
        addresses: Vec::new(),
        ..create_record(0)
    };
    let view = combine_lists(vec![vec![create_entry(record, 100)]], 1);
    assert_eq!(view.get_relay_count(), 0);
}

#[test]
fn changed_record_stays_listed_with_one_authority_down() {
    let (mut signers, settings) = create_signers(3);
    let store = create_store(&settings);
    let keys = [0, 1].map(|index| create_record(index).onion_key);
    let steps = [
        (0, 0, None),
        (1, 0, Some(0)),
        (0, 1, Some(0)),
        (0, 1, Some(0)),
        (1, 1, Some(1)),
        (0, 1, Some(1)),
    ];
    for (now, (signer_index, key_index, expected_index)) in (START..).zip(steps) {
        let record = RelayRecord {
            onion_key: keys[key_index],
            ..create_record(0)
        };
        let list = signers[signer_index].sign_with_view(
            vec![create_entry(record, 1)],
            &store.get_view(),
            now,
        );
        assert_eq!(deliver_lists(&store, &[list], now), []);
        let listed_key = store
            .get_view()
            .iter_relays()
            .next()
            .map(|relay| relay.onion_key);
        assert_eq!(listed_key, expected_index.map(|index: usize| keys[index]));
    }
    let list = signers[0].list.as_ref().unwrap();
    assert_eq!(list.iter_entries().next().unwrap().previous_record, None);
}

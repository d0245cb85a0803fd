//! Properties of diffs and of their decoder.

use proptest::{
    collection::{btree_map, vec},
    prelude::*,
    sample::Index,
    test_runner::RngSeed,
};

use super::synthetic::{
    START, Signer, create_entries, create_entry, create_record, create_signers, create_store,
    deliver_lists,
};
use crate::{
    codec::{decode_value, encode_value},
    update::{KnownLists, Update},
};

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn diff_from_any_earlier_list_gives_the_current_list(
        epochs in vec((btree_map(0..12_usize, 1..4_u32, 0..12), any::<bool>()), 1..12),
    ) {
        let (mut signers, settings) = create_signers(1);
        let store = create_store(&settings);
        for (now, (weights, is_delivered)) in (START..).zip(epochs) {
            let entries = weights.iter().map(|(&index, &weight)| create_entry(create_record(index), weight));
            let mut entries: Vec<_> = entries.collect();
            let list = signers[0].sign_entries(entries.clone(), now);
            if is_delivered {
                prop_assert_eq!(deliver_lists(&store, &[list], now), []);
                entries.sort_by_key(|entry| entry.record.identity);
                let view = store.get_view();
                prop_assert_eq!(view.as_entries(), entries);
            }
        }
    }

    #[test]
    fn altered_update_gives_the_signed_list_or_none(changes in vec(any::<(Index, u8)>(), 1..4)) {
        let (mut signers, settings) = create_signers(1);
        let lists = [signers[0].sign_entries(create_entries(0..2), START)];
        let mut bytes = encode_value(&Update::new(&lists, &KnownLists::default()));
        for (index, value) in changes {
            *index.get_mut(&mut bytes) = value;
        }
        let store = create_store(&settings);
        if let Ok(update) = decode_value(&bytes) {
            store.apply_update(update, START);
        }
        prop_assert!(store.get_lists().iter().all(|list| list.body.slots == lists[0].body.slots));
    }
}

#[test]
fn late_list_reuses_the_records_that_the_receiver_holds() {
    let (mut signers, settings) = create_signers(2);
    let store = create_store(&settings);
    deliver_lists(
        &store,
        &[signers[0].sign_entries(create_entries(0..2000), START)],
        START,
    );
    let sign_list = |signer: &mut Signer| signer.sign_entries(create_entries(10..2010), START + 1);
    let lists: Vec<_> = signers.iter_mut().map(sign_list).collect();

    let update_size = encode_value(&Update::new(&lists, &store.get_known_lists(START))).len();
    assert!(update_size < 2000 * 16, "{update_size}");
    assert_eq!(deliver_lists(&store, &lists, START + 1), []);
    assert_eq!(store.get_view().get_relay_count(), 2000);
}

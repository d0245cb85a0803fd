//! Small messages that would expand to much memory or work.

use std::sync::Arc;

use super::synthetic::{
    START, create_entries, create_entry, create_record, create_signers, create_store,
    deliver_lists, parse_policy,
};
use crate::{
    RelayDetails, RelayRecord,
    codec::{decode_value, encode_value},
    list::{Entry, SignedList, Slot},
    signed::SignedBytes,
    update::{DiffError, KnownLists, Update},
};

/// Returns a record of about 3.5 kB in which every field is within its limit.
fn create_large_record(index: usize) -> RelayRecord {
    RelayRecord {
        exit_policy: parse_policy(&["reject [2001:db8::]/32:20000-30000"; 128]),
        details: RelayDetails::new(&"é".repeat(32), &"é".repeat(200)),
        ..create_record(index)
    }
}

#[test]
fn record_with_oversized_text_is_not_decoded() {
    for (nickname_length, contact_length, is_valid) in
        [(32, 200, true), (33, 0, false), (0, 201, false)]
    {
        let record = RelayRecord {
            details: RelayDetails::new(&"𝄞".repeat(nickname_length), &"𝄞".repeat(contact_length)),
            ..create_record(0)
        };
        let result = decode_value::<RelayRecord>(&encode_value(&record));
        assert_eq!(result.ok(), is_valid.then_some(record));
    }
}

#[test]
fn oversized_signature_is_not_decoded() {
    for (size, is_valid) in [(64, true), (65, false)] {
        let bytes = encode_value(&(vec![0_u8], vec![0_u8; size]));
        assert_eq!(decode_value::<SignedBytes>(&bytes).is_ok(), is_valid);
    }
}

/// The signature is valid, so only the limit on the expanded size can reject the list.
#[test]
fn diff_that_repeats_a_record_is_rejected() {
    let (signers, settings) = create_signers(1);
    let record = Arc::new(create_large_record(0));
    let slot = Slot {
        entry: Some(Entry {
            previous_record: Some(record.clone()),
            ..Entry::new(record, 1, 0)
        }),
        ..Slot::default()
    };
    let list = SignedList::new(vec![slot; 200], START, &signers[0].key);
    assert_eq!(
        deliver_lists(&create_store(&settings), &[list], START),
        [DiffError::Mismatch]
    );
}

#[test]
fn large_records_are_accepted_from_an_update_a_base_and_a_reference_list() {
    let (mut signers, settings) = create_signers(2);
    let store = create_store(&settings);
    let entries =
        Vec::from_iter((0..1100).map(|index| create_entry(create_large_record(index), 1)));
    // A lone list is kept only within 256 KiB, so the first two arrive together.
    let lists = [0, 1].map(|index| signers[index].sign_entries(entries[..1090].into(), START));
    assert_eq!(deliver_lists(&store, &lists, START), []);
    // The second authority has lost its list, and assigns every slot anew.
    signers[1].list = None;
    let lists = [0, 1].map(|index| signers[index].sign_entries(entries.clone(), START + 1));
    assert_eq!(deliver_lists(&store, &lists, START + 1), []);
    assert_eq!(store.get_view().get_relay_count(), 1100);
}

#[test]
fn update_costs_one_verification_per_authority() {
    let (mut signers, settings) = create_signers(1);
    let genuine_list = signers[0].sign_entries(create_entries(0..3), START);
    let forged_list = SignedList {
        signed_header: genuine_list.signed_header,
        ..signers[0].sign_entries(create_entries(3..6), START)
    };
    let update = Update::new(&vec![forged_list; 30], &KnownLists::default());
    assert_eq!(create_store(&settings).apply_update(update, START).len(), 1);
}

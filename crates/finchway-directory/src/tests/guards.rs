//! Guard eligibility.

use super::synthetic::{START, create_record, create_signers, create_store, deliver_lists};
use crate::{
    GuardShortfall,
    list::{Entry, UNSTABLE_FLAG},
    time::HOUR_SECONDS,
};

/// Each group has a relay count, an age in hours, a weight and flags.
fn find_eligible_groups<const COUNT: usize>(
    groups: [(usize, u32, u32, u32); COUNT],
) -> [bool; COUNT] {
    let mut entries = Vec::new();
    let identities = groups.map(|(relay_count, age_hours, weight, flags)| {
        for _ in 0..relay_count {
            let entry = Entry::new(
                create_record(entries.len()).into(),
                weight,
                (START / HOUR_SECONDS) as u32 - age_hours,
            );
            entries.push(Entry { flags, ..entry });
        }
        create_record(entries.len() - 1).identity
    });
    let (mut signers, settings) = create_signers(1);
    let store = create_store(&settings);
    deliver_lists(&store, &[signers[0].sign_entries(entries, START)], START);
    identities.map(|identity| store.get_view().is_guard_eligible(&identity))
}

#[test]
fn established_network_excludes_new_slow_and_unstable_relays() {
    let groups = [
        (20, 9000, 3000, 0),
        (5, 200, 3000, 0),
        (100, 100, 9000, 0),
        (5, 9000, 500, 0),
        (5, 9000, 3000, UNSTABLE_FLAG),
    ];
    assert_eq!(
        find_eligible_groups(groups),
        [true, true, false, false, false]
    );
}

#[test]
fn new_or_small_network_has_guards_at_once() {
    assert_eq!(
        find_eligible_groups([(3, 1, 78, 0), (9, 0, 70, 0)]),
        [true; 2]
    );
    assert_eq!(
        find_eligible_groups([(1, 9000, 9000, 0), (2, 0, 78, UNSTABLE_FLAG)]),
        [true; 2]
    );
}

#[test]
fn light_guards_stay_eligible_if_the_network_needs_their_capacity() {
    let groups = [(4, 0, 375, 0), (4, 0, 875, 0), (2, 0, 1875, 0)];
    assert_eq!(find_eligible_groups(groups), [true; 3]);
}

#[test]
fn ineligible_relay_learns_all_that_it_lacks() {
    let current_hour = (START / HOUR_SECONDS) as u32;
    let create_entry = |index, weight, age_hours| {
        Entry::new(
            create_record(index).into(),
            weight,
            current_hour - age_hours,
        )
    };
    let mut entries = Vec::from_iter((1..10).map(|index| create_entry(index, 9000, 9000)));
    let entry = Entry {
        flags: UNSTABLE_FLAG,
        ..create_entry(0, 500, 100)
    };
    entries.push(entry.clone());
    let (mut signers, settings) = create_signers(1);
    let store = create_store(&settings);
    deliver_lists(&store, &[signers[0].sign_entries(entries, START)], START);
    let expected = [
        GuardShortfall::Age {
            remaining_hours: 92,
        },
        GuardShortfall::Uptime,
        GuardShortfall::Weight {
            min_weight: 2_000_000,
        },
    ];
    assert_eq!(store.get_view().list_guard_shortfalls(&entry), expected);
}

//! Descriptors, onion keys, reachability and weights, without I/O.

use std::{
    io,
    net::IpAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use finchway_protocol::identity::IdentityKey;

use super::synthetic::{START, create_record, create_signers};
use crate::{
    FamilySecret, RelayRecord, WeightLimit,
    authority::{
        history::HistoryTable,
        table::RelayTable,
        weights::{Claim, assign_weights, list_weight_limits},
    },
    descriptor::{Descriptor, SignedDescriptor},
    family::FamilyProof,
    list::UNSTABLE_FLAG,
    publisher::onion_keys::OnionKeys,
    time::{DAY_SECONDS, HOUR_SECONDS},
};

/// Returns the weights of `claims` in a network that also has 100 old relays of 1 MB/s.
fn weigh_claims(claims: Vec<Claim>, testing_network: bool) -> Vec<u32> {
    let claims = [vec![create_claim(1_000_000, 100, None); 100], claims].concat();
    assign_weights(&claims, START, testing_network)[100..]
        .iter()
        .map(|entry| entry.weight)
        .collect()
}

fn create_claim(bandwidth: u64, age_days: u64, family: Option<u8>) -> Claim {
    Claim {
        tested_rate: None,
        record: Arc::new(RelayRecord {
            family: family.map(|byte| [byte; 12]),
            ..create_record(0)
        }),
        bandwidth,
        flags: 0,
        first_listed_hour: ((START - age_days * DAY_SECONDS) / HOUR_SECONDS) as u32,
    }
}

fn create_table() -> RelayTable {
    let settings = create_signers(1).1;
    RelayTable::new(
        &settings,
        settings.authorities[0].identity,
        Default::default(),
    )
}

/// Each relay has its own IPv6 network first, and the same IPv4 address second.
fn pass_test(table: &mut RelayTable, index: usize) -> io::Result<()> {
    let addresses = vec![
        IpAddr::from([0x2a01, index as u16, 0, 0, 0, 0, 0, 1]),
        IpAddr::from([192, 0, 2, 1]),
    ];
    table.record_success(
        Claim::new(create_record(index).into(), 1),
        addresses,
        Instant::now(),
    )
}

#[test]
fn weights_are_ramped_and_capped_except_in_a_testing_network() {
    let claims = [
        (1_000_000, 0),
        (1_000_000, 3),
        (1_000_000, 7),
        (1_000_000_000, 30),
    ];
    let claims = claims.map(|(bandwidth, age_days)| create_claim(bandwidth, age_days, None));
    assert_eq!(
        weigh_claims(claims.to_vec(), true),
        [1000, 1000, 1000, 1_000_000]
    );
    // 11,270 is a tenth of the network's total weight.
    assert_eq!(
        weigh_claims(claims.to_vec(), false),
        [125, 305, 1000, 11_270]
    );
    assert_eq!(
        weigh_claims(vec![create_claim(u64::MAX, 30, None); 20], false),
        [32_000; 20]
    );
}

#[test]
fn tested_relay_gets_at_most_eight_sevenths_of_its_result_and_no_other_cap_than_its_family() {
    let create_tested = |bandwidth, tested_rate, age_days| Claim {
        tested_rate,
        ..create_claim(bandwidth, age_days, None)
    };
    let mut claims = vec![
        create_tested(1_250_000_000, Some(1_100_000_000), 30),
        create_tested(u64::MAX, Some(7_000_000), 30),
        create_tested(u64::MAX, None, 30),
        create_tested(8_000_000, Some(8_000_000), 0),
        create_tested(50_000_000_000, Some(50_000_000_000), 30),
    ];
    claims.extend(vec![create_tested(5_000_000, Some(5_000_000), 30); 6000]);
    let entries = assign_weights(&claims, START, false);
    let results = entries[..5]
        .iter()
        .map(|entry| (entry.weight, list_weight_limits(entry, START, false)));
    let age = WeightLimit::Age {
        percent: 12,
        remaining_hours: 168,
    };
    assert_eq!(
        Vec::from_iter(results),
        [
            (1_250_000, vec![]),
            (8000, vec![WeightLimit::TestResult]),
            (125, vec![WeightLimit::Untested]),
            (1000, vec![age]),
            (3_473_236, vec![WeightLimit::FamilyCap]),
        ]
    );
}

#[test]
fn family_cannot_exceed_a_tenth_by_inflating_its_claims() {
    let claims = [1, 2].map(|family| vec![create_claim(u64::MAX, 30, Some(family)); 25]);
    assert_eq!(weigh_claims(claims.concat(), false), [500; 50]);
}

#[test]
fn outage_of_the_authority_unlists_nobody() {
    let mut table = create_table();
    (0..3).for_each(|index| pass_test(&mut table, index).unwrap());
    for index in (0..3).cycle().take(300) {
        table.record_failure(
            &create_record(index).identity,
            io::ErrorKind::TimedOut,
            true,
            Instant::now(),
        );
    }
    assert_eq!(table.get_relay_count(), 3);
}

#[test]
fn relay_is_unlisted_after_three_failures() {
    let mut table = create_table();
    pass_test(&mut table, 0).unwrap();
    for expected_count in [2, 2, 1] {
        pass_test(&mut table, 1).unwrap();
        table.record_failure(
            &create_record(0).identity,
            io::ErrorKind::TimedOut,
            true,
            Instant::now(),
        );
        assert_eq!(table.get_relay_count(), expected_count);
    }
}

#[test]
fn history_keeps_an_age_for_three_days_and_flags_downtime_for_a_while() {
    let (mut histories, start) = (HistoryTable::default(), Instant::now());
    let mut hour = 0;
    let mut run_hours = |hour_count, relay_count| {
        let mut claims = Vec::new();
        for _ in 0..hour_count {
            claims = (0..relay_count)
                .map(|index| Claim::new(create_record(index).into(), 1))
                .collect();
            histories.update_claims(
                &mut claims,
                None,
                start + Duration::from_hours(hour),
                START + hour * HOUR_SECONDS,
            );
            hour += 1;
        }
        let claim = claims.pop().unwrap();
        (
            u64::from(claim.first_listed_hour) - START / HOUR_SECONDS,
            claim.flags,
        )
    };
    run_hours(1, 3);
    run_hours(70, 2);
    assert_eq!(run_hours(1, 3), (0, UNSTABLE_FLAG));
    assert_eq!(run_hours(528, 3), (0, 0));
    run_hours(73, 2);
    assert_eq!(run_hours(1, 3), (673, 0));
}

#[test]
fn one_host_has_at_most_eight_relays() {
    let mut table = create_table();
    (0..8)
        .chain(0..8)
        .for_each(|index| pass_test(&mut table, index).unwrap());
    let error = pass_test(&mut table, 8).unwrap_err();
    assert_eq!(
        error.to_string(),
        "192.0.2.1/32 has reached its limit of 8 relays"
    );
    table.remove_relay(&create_record(0).identity);
    pass_test(&mut table, 8).unwrap();
}

#[test]
fn descriptor_and_family_proof_are_bound_to_their_relay() {
    let (key, other_key) = (IdentityKey::generate(), IdentityKey::generate());
    let identity = key.get_identity();
    let secret = FamilySecret::try_from("0123456789abcdef".to_owned()).unwrap();
    let is_accepted = |signing_key: &IdentityKey, member_key: &IdentityKey| {
        let proof = FamilyProof::new(&secret, &member_key.get_identity());
        let record = RelayRecord {
            identity,
            family: Some(proof.get_family_id()),
            ..create_record(0)
        };
        let descriptor = Descriptor {
            record,
            bandwidth: 1,
            family_proof: Some(proof),
        };
        SignedDescriptor::new(descriptor, signing_key)
            .verify_sender(&identity)
            .is_ok()
    };
    assert!(is_accepted(&key, &key));
    assert!(!is_accepted(&other_key, &key));
    assert!(!is_accepted(&key, &other_key));
}

#[test]
fn onion_key_rotates_weekly_with_overlap_and_needs_no_state() {
    let key = IdentityKey::generate();
    let mut onion_keys = OnionKeys::new(&key, START);
    let [first, second, last, expired] = [0, 7, 42, 49].map(|day| {
        onion_keys
            .get_keys(&key, START + day * DAY_SECONDS)
            .each_ref()
            .map(|key| key.get_public_key())
    });
    assert_ne!(first[0], second[0]);
    assert!(first.contains(&second[0]) && second.contains(&first[0]));
    assert!(last.contains(&first[0]) && !expired.contains(&first[0]));
    assert_eq!(
        OnionKeys::new(&key, START).get_keys(&key, START)[0].get_public_key(),
        first[0]
    );
}

//! The limits on relays per host and subnet, in the combined view.

use std::net::{IpAddr, SocketAddr};

use super::synthetic::{START, create_record, create_signers, create_store, deliver_lists};
use crate::{
    RelayRecord,
    list::{Entry, UNVERIFIED_IPV6_FLAG},
};

/// Three authorities each omit a different third of `entries`. Returns the ages in the view.
fn list_combined_hours(entries: Vec<Entry>) -> Vec<u32> {
    let (mut signers, settings) = create_signers(3);
    let lists = signers.iter_mut().zip(0..).map(|(signer, omitted)| {
        let entries = entries
            .iter()
            .filter(|entry| entry.first_listed_hour % 3 != omitted);
        signer.sign_entries(entries.cloned().collect(), START)
    });
    let store = create_store(&settings);
    assert_eq!(deliver_lists(&store, &Vec::from_iter(lists), START), []);
    let view = store.get_view();
    let mut hours = Vec::from_iter(
        view.as_entries()
            .iter()
            .map(|entry| entry.first_listed_hour),
    );
    hours.sort_unstable();
    hours
}

/// Each relay is an hour younger than the previous one.
fn create_entries(count: u16, list_addresses: impl Fn(u16) -> Vec<IpAddr>) -> Vec<Entry> {
    let create_entry = |index: u16| {
        let addresses = list_addresses(index).into_iter();
        let record = RelayRecord {
            addresses: Vec::from_iter(addresses.map(|address| SocketAddr::new(address, index))),
            ..create_record(index.into())
        };
        Entry::new(record.into(), 1, index.into())
    };
    (0..count).map(create_entry).collect()
}

fn list_addresses_in_one_ipv6_network(index: u16) -> Vec<IpAddr> {
    vec![
        [20 + index as u8, 0, 0, 1].into(),
        [0x2a01, 0, 0, 0, index, 0, 0, 1].into(),
    ]
}

#[test]
fn view_has_the_oldest_relays_of_a_host_or_subnet_up_to_the_limit() {
    let get_subnet_address = |index: u16| [20, 0, (index >> 8) as u8, index as u8].into();
    for (entries, limit) in [
        (create_entries(12, |_| vec![[20, 0, 0, 1].into()]), 8),
        (create_entries(12, list_addresses_in_one_ipv6_network), 8),
        (
            create_entries(1200, |index| vec![get_subnet_address(index)]),
            1024,
        ),
    ] {
        assert_eq!(list_combined_hours(entries), Vec::from_iter(0..limit));
    }
}

#[test]
fn unverified_address_displaces_no_relay() {
    let mut entries = create_entries(12, list_addresses_in_one_ipv6_network);
    for entry in &mut entries[..8] {
        entry.flags = UNVERIFIED_IPV6_FLAG;
    }
    assert_eq!(list_combined_hours(entries).len(), 12);
}

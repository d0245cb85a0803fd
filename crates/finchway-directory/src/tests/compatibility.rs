//! Files of the previous release, and documents of later ones.

use std::fs;

use finchway_protocol::identity::IdentityKey;

use super::{
    fixture::{FixedUplink, Host, Network, wait_until},
    synthetic::{
        START, Signer, create_entries, create_entry, create_record, create_signers, create_store,
        deliver_lists, parse_policy,
    },
};
use crate::{
    AuthorityAddress, DirectorySettings, Publisher,
    codec::{UnknownFields, decode_value, encode_value},
    list::SIGNATURE_CONTEXT,
    signed::SignedBytes,
    store::ListStore,
};

/// The authorities of the test network in which release 0.1.0 wrote the files of the first.
const AUTHORITIES: [&str; 3] = [
    "0ebace0efb366b69cfb53af46a19ba7dab369a0356001bba598a408d8303f950",
    "b1cd57eff0be4e0bd80ef5ae5af4ceb1c2aa1eabcecda82dcf5931ad5b91c066",
    "205bed89010fe1411d8c9e14a3f3a4959a716cca06ef8c5a911e410701c34940",
];

#[test]
fn data_directory_of_release_0_1_0_opens_whole() {
    let host = Host::new();
    let path = host.data_directory.get_path();
    fs::write(
        path.join("identity.key"),
        include_bytes!("release-0.1.0/identity.key"),
    )
    .unwrap();
    let key: IdentityKey = host.data_directory.load_or_create_identity_key().unwrap();
    assert_eq!(key.get_identity().to_string(), AUTHORITIES[0]);

    let authorities = AUTHORITIES.map(|identity| AuthorityAddress {
        address: host.address,
        identity: identity.parse().unwrap(),
    });
    let settings = DirectorySettings::new(authorities.into(), true);
    let open_store = |content: &[u8]| {
        fs::write(path.join("relay-lists.bin"), content).unwrap();
        ListStore::open(settings.clone(), None, Some(host.data_directory.clone())).unwrap()
    };
    let mut content = *include_bytes!("release-0.1.0/relay-lists.bin");
    let store = open_store(&content);
    let signed_at = store.get_lists()[0].header.signed_at;
    store.expire_lists(signed_at);
    let view = store.get_view();
    assert_eq!((store.get_lists().len(), view.get_relay_count()), (3, 6));
    assert!(
        view.as_entries()
            .iter()
            .all(|entry| entry.weight == 625
                && u64::from(entry.first_listed_hour) == signed_at / 3600)
    );
    let exit = view
        .iter_relays()
        .find(|relay| relay.family.is_some())
        .unwrap();
    assert_eq!(
        exit.exit_policy,
        parse_policy(&["accept 127.0.0.0/8:*", "accept [::1]:*", "reject *:*"])
    );

    let new_list = Signer::new(&key).sign_entries(view.as_entries().into(), signed_at);
    assert_eq!(deliver_lists(&store, &[new_list], signed_at), []);
    assert_eq!(store.get_view().as_entries(), view.as_entries());
    let receiver = create_store(&settings);
    assert_eq!(deliver_lists(&receiver, &store.get_lists(), signed_at), []);
    assert_eq!(receiver.get_lists().len(), 1);

    content[40] ^= 1;
    assert!(open_store(&content).get_lists().is_empty());
}

#[test]
fn lists_of_release_0_3_0_have_no_shares_and_still_open_whole_and_pass_through_a_cache() {
    let host = Host::new();
    for (name, content) in [
        (
            "identity.key",
            &include_bytes!("release-0.3.0/identity.key")[..],
        ),
        (
            "relay-lists.bin",
            include_bytes!("release-0.3.0/relay-lists.bin"),
        ),
    ] {
        fs::write(host.data_directory.get_path().join(name), content).unwrap();
    }
    let key = host.data_directory.load_or_create_identity_key().unwrap();
    let authority = AuthorityAddress {
        address: host.address,
        identity: key.get_identity(),
    };
    let settings = DirectorySettings::new(vec![authority], true);
    let cache = ListStore::open(settings.clone(), None, Some(host.data_directory)).unwrap();
    let (client, lists) = (create_store(&settings), cache.get_lists());
    assert_eq!(
        deliver_lists(&client, &lists, lists[0].header.signed_at),
        []
    );
    assert!(lists[0].shares.0.is_empty());
    assert_eq!(client.get_view().get_relay_count(), 3);
    assert!(!client.get_view().supports_hidden_services());
}

#[test]
fn unknown_fields_flags_and_capabilities_pass_through_a_cache() {
    let unknown_fields: UnknownFields =
        decode_value(&encode_value(&Some(vec![7_u8; 1200]))).unwrap();
    let [mut extended, mut incompatible] = [1, 2].map(create_record);
    extended.details.capabilities.push(999);
    extended.details.unknown_fields = unknown_fields.clone();
    incompatible.details.capabilities = vec![999];
    let mut entries = create_entries([0]);
    (entries[0].flags, entries[0].unknown_fields) = (1 << 20, unknown_fields);
    entries.extend([
        create_entry(extended.clone(), 1),
        create_entry(incompatible, 1),
    ]);

    let (mut signers, settings) = create_signers(1);
    let mut list = signers[0].sign_entries(entries, START);
    list.signed_header = Some(SignedBytes::new(
        SIGNATURE_CONTEXT,
        &(list.header, &list.shares, "a new field"),
        &signers[0].key,
    ));
    let (cache, client) = (create_store(&settings), create_store(&settings));
    assert_eq!(deliver_lists(&cache, &[list], START), []);
    assert_eq!(deliver_lists(&client, &cache.get_lists(), START), []);
    assert_eq!(client.get_view().get_relay_count(), 2);
    assert_eq!(
        **client.get_view().get_relay(&extended.identity).unwrap(),
        extended
    );
}

#[test]
fn records_of_earlier_link_versions_serve_only_in_lists_from_before_the_upgrade() {
    let (mut signers, settings) = create_signers(1);
    let store = create_store(&settings);
    for (upgraded_count, expected_count) in [(0, 5), (3, 3)] {
        let entries = (0..5).map(|index| {
            let mut record = create_record(index);
            if index >= upgraded_count {
                record.details.capabilities = vec![1 + index as u16 % 2];
            }
            create_entry(record, 100)
        });
        let now = START + upgraded_count as u64;
        deliver_lists(
            &store,
            &[signers[0].sign_entries(entries.collect(), now)],
            now,
        );
        assert_eq!(store.get_view().get_relay_count(), expected_count);
    }
}

#[tokio::test]
async fn authority_tells_a_relay_of_release_0_3_0_to_upgrade() {
    let network = Network::new(1, 1);
    let (authority, host) = (network.start_authority(0).await, &network.relay_hosts[0]);
    let mut settings = host.get_descriptor_settings();
    settings.details.capabilities = vec![2];
    let uplink = FixedUplink::new(12_500_000);
    let publisher =
        Publisher::start(network.settings.clone(), settings, &host.key, None, uplink).unwrap();
    let server = publisher.clone();
    let _listener = host
        .listen(async move |accepted| {
            server
                .serve_connection(accepted.stream, accepted.peer_identity)
                .await
        })
        .await;
    wait_until("the relay's status has the refusal", || {
        assert_eq!(authority.get_status().reachable_relay_count, 0);
        format!("{:?}", publisher.get_status()).contains("link protocol is outdated")
    })
    .await;
}

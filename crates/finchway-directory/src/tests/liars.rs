//! One authority that lies to honest ones while they catch up.

use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
};

use super::{
    faults::serve_fixed_lists,
    fixture::{Network, wait_for_relay_count},
    synthetic::{
        START, Signer, create_entries, create_entry, create_signers, create_store, deliver_lists,
    },
};
use crate::{
    DescriptorSettings, RelayRecord,
    list::SignedList,
    time::get_unix_time,
    update::{DiffError, KnownLists, Update},
};

#[test]
fn weight_change_that_precedes_its_assignment_is_refused() {
    let (mut signers, settings) = create_signers(1);
    let store = create_store(&settings);
    let list = signers[0].sign_entries(create_entries([0]), START);
    let mut slots = list.body.slots.clone();
    deliver_lists(&store, &[list], START);

    slots[0].changed_at = START - 5;
    let signed_header = SignedList::new(slots.clone(), START + 1, &signers[0].key).signed_header;
    // These times make the encoder send only the weight, as the liar does.
    slots[0].assigned_at = 0;
    let list = SignedList {
        signed_header,
        ..SignedList::new(slots, START + 1, &signers[0].key)
    };
    let known = KnownLists(vec![(list.header.authority, 0)]);
    let failures = store.apply_update(Update::new(&[list], &known), START);
    assert_eq!(failures[0].1, DiffError::Mismatch);
}

#[test]
fn inflated_list_is_not_cached_while_an_honest_list_is_missing() {
    let (mut signers, settings) = create_signers(3);
    let store = create_store(&settings);
    for (signer, relay_count) in signers.iter_mut().zip([5000, 10]) {
        deliver_lists(
            &store,
            &[signer.sign_entries(create_entries(0..relay_count), START)],
            START,
        );
    }
    assert!(store.get_list(&signers[0].key.get_identity()).is_none());
}

#[tokio::test]
async fn wildcard_relay_is_not_listed_at_the_forwarder_of_a_liar() {
    let network = Network::new(3, 1);
    let (host, liar) = (&network.relay_hosts[0], &network.authority_hosts[2]);
    let (forwarder, relay_address) = (
        TcpListener::bind(("127.0.0.2", host.address.port()))
            .await
            .unwrap(),
        host.address,
    );
    let false_record = RelayRecord {
        addresses: vec![forwarder.local_addr().unwrap()],
        ..host.create_record()
    };
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = forwarder.accept().await {
            tokio::spawn(async move {
                // The test through the forwarder ends after the relay's own publication.
                tokio::time::sleep(std::time::Duration::from_secs(2)).await;
                copy_bidirectional(&mut socket, &mut TcpStream::connect(relay_address).await?).await
            });
        }
    });
    let false_list =
        Signer::new(&liar.key).sign_entries(vec![create_entry(false_record, 1)], get_unix_time());
    let _liar = serve_fixed_lists(liar, vec![false_list], get_unix_time()).await;
    let relay = network.start_relay(0).await;
    let settings = DescriptorSettings {
        addresses: vec![([0, 0, 0, 0], host.address.port()).into()],
        ..host.get_descriptor_settings()
    };
    relay.publisher.reload(settings).unwrap();
    let _authorities = [
        network.start_authority(0).await,
        network.start_authority(1).await,
    ];

    let client = network.start_client();
    wait_for_relay_count(&client, 1).await;
    assert_eq!(
        client.get_view().as_entries()[0].record.addresses,
        [host.address]
    );
}

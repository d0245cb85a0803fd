//! Publication and download among honest nodes.

use std::time::Duration;

use finchway_protocol::reason::RefusalReason;
use finchway_transport::connection_refusal::refuse_connection;
use tokio::{net::TcpListener, time::timeout};

use super::{
    faults::serve_fixed_lists,
    fixture::{Network, wait_for_relay_count, wait_until},
};
use crate::{DescriptorSettings, Roles, time::get_unix_time};

#[tokio::test]
async fn network_forms_when_authorities_start_last() {
    let network = Network::new(3, 3);
    let client = network.start_client();
    let relays = network.start_relays().await;
    let first_authority = network.start_authority(0).await;
    wait_until("the authority has reached every relay", || {
        first_authority.get_status().reachable_relay_count == 3
    })
    .await;
    assert!(!first_authority.is_ready() && !client.get_view().is_usable());

    let _second_authority = network.start_authority(1).await;
    wait_for_relay_count(&client, 3).await;
    for (relay, host) in relays.iter().zip(&network.relay_hosts) {
        wait_until("the relay is listed", || relay.publisher.is_listed()).await;
        let view = client.get_view();
        let record = view.get_relay(&host.key.get_identity()).unwrap();
        assert_eq!(record.addresses, [host.address]);
        assert_eq!(
            record.onion_key,
            relay.publisher.get_onion_keys()[0].get_public_key()
        );
    }
}

#[tokio::test]
async fn stopped_relay_is_unlisted_until_it_returns() {
    let network = Network::new(1, 3);
    let _authority = network.start_authority(0).await;
    let mut relays = network.start_relays().await;
    let client = network.start_client();
    wait_for_relay_count(&client, 3).await;

    relays.pop().unwrap().shut_down().await;
    wait_for_relay_count(&client, 2).await;
    let _relay = network.start_relay(2).await;
    wait_for_relay_count(&client, 3).await;
}

#[tokio::test]
async fn reload_and_withdrawal_reach_clients() {
    let network = Network::new(1, 2);
    let _authority = network.start_authority(0).await;
    let relays = network.start_relays().await;
    let client = network.start_client();
    wait_for_relay_count(&client, 2).await;

    let (publisher, host) = (&relays[0].publisher, &network.relay_hosts[0]);
    let settings = DescriptorSettings {
        addresses: vec![([0, 0, 0, 0], host.address.port()).into()],
        roles: Roles::default(),
        family_secret: Some("a secret of one operator".to_owned().try_into().unwrap()),
        ..host.get_descriptor_settings()
    };
    publisher.reload(settings).unwrap();
    let get_record = || {
        client
            .get_view()
            .get_relay(&host.key.get_identity())
            .unwrap()
            .clone()
    };
    wait_until("the relay is no exit", || !get_record().roles.exit).await;
    assert_eq!(get_record().addresses, [host.address]);
    assert!(get_record().family.is_some());

    publisher.set_withdrawn(true);
    wait_for_relay_count(&client, 1).await;
    publisher.set_withdrawn(false);
    wait_for_relay_count(&client, 2).await;
}

#[tokio::test]
async fn unreachable_relay_learns_the_cause() {
    let network = Network::new(1, 2);
    let relay = network.start_relay(0).await;
    relay
        .publisher
        .reload(network.relay_hosts[1].get_descriptor_settings())
        .unwrap();
    let authority = network.start_authority(0).await;
    let expected = format!(
        "reachability test failed: cannot connect to {}",
        network.relay_hosts[1].address
    );
    wait_until("the relay has the authority's reason", || {
        relay
            .publisher
            .get_status()
            .publication_errors
            .values()
            .any(|error| error.contains(&expected))
    })
    .await;
    assert_eq!(authority.get_status().reachable_relay_count, 0);
}

#[tokio::test]
async fn public_network_refuses_a_private_address() {
    let mut network = Network::new(1, 1);
    network.settings.testing_network = false;
    let authority = network.start_authority(0).await;
    let relay = network.start_relay(0).await;
    let get_error = || {
        relay
            .publisher
            .get_status()
            .publication_errors
            .into_values()
            .next()
    };
    wait_until("publication fails", || get_error().is_some()).await;
    assert!(get_error().unwrap().contains("is a private address"));
    assert_eq!(authority.get_status().reachable_relay_count, 0);
}

#[tokio::test]
async fn relay_that_refuses_connections_because_it_is_full_stays_listed() {
    let network = Network::new(1, 2);
    let authority = network.start_authority(0).await;
    let mut relays = network.start_relays().await;
    wait_for_relay_count(&network.start_client(), 2).await;
    relays.pop().unwrap().shut_down().await;
    let listener = TcpListener::bind(network.relay_hosts[1].address)
        .await
        .unwrap();
    for _ in 0..5 {
        let (socket, _) = timeout(Duration::from_secs(30), listener.accept())
            .await
            .unwrap()
            .unwrap();
        socket.readable().await.unwrap();
        refuse_connection(socket, RefusalReason::Descriptors);
    }
    assert_eq!(authority.get_status().reachable_relay_count, 2);
}

#[tokio::test]
async fn relay_counts_the_traffic_of_its_downloads_with_their_handshakes() {
    let network = Network::new(1, 1);
    let host = &network.authority_hosts[0];
    let _authority = serve_fixed_lists(host, Vec::new(), get_unix_time()).await;
    let relay = network.start_relay(0).await;
    // Nobody connects to this relay, and each message has fewer than 300 bytes.
    wait_until("a handshake is counted", || {
        relay.publisher.get_traffic_bytes() > 1000
    })
    .await;
}

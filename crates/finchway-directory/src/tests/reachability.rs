//! Reachability tests that fail over one IP version, follow a restart, or race with a withdrawal.

use std::{
    net::{Ipv6Addr, SocketAddr, TcpListener},
    sync::Arc,
    time::Duration,
};

use finchway_transport::tls::Connector;
use serde::{
    Deserialize,
    de::value::{Error, SeqDeserializer},
};
use tokio::{
    sync::{Notify, mpsc},
    time::timeout,
};

use super::{
    fixture::{Network, wait_for_relay_count, wait_until},
    synthetic::deliver_lists,
};
use crate::{
    DescriptorSettings, Membership,
    descriptor::{Descriptor, SignedDescriptor},
    message::{
        Connection, MAX_SMALL_MESSAGE_SIZE, Request, Response, encode_message, read_request,
        write_bytes,
    },
    store::ListStore,
    time::get_unix_time,
};

#[tokio::test]
async fn authority_whose_ipv6_packets_get_no_answer_lists_dual_stack_relays() {
    let Ok(silent_listener) = TcpListener::bind((Ipv6Addr::LOCALHOST, 0)) else {
        return eprintln!("skipped: this host has no IPv6");
    };
    let silent_address: SocketAddr = silent_listener.local_addr().unwrap();
    let network = Network::new(1, 2);
    let relays = network.start_relays().await;
    for (relay, host) in relays.iter().zip(&network.relay_hosts) {
        let settings = DescriptorSettings {
            addresses: vec![host.address, silent_address],
            ..host.get_descriptor_settings()
        };
        relay.publisher.reload(settings).unwrap();
    }
    let authority = network.start_authority(0).await;
    wait_until("both relays pass", || {
        authority.get_status().reachable_relay_count == 2
    })
    .await;
}

#[tokio::test]
async fn restarted_authority_keeps_a_relay_that_fails_one_test() {
    let network = Network::new(1, 2);
    let host = &network.authority_hosts[0];
    let directory = Some(host.data_directory.clone());
    let store = ListStore::open(network.settings.clone(), None, directory).unwrap();
    // Dated ahead, so that the list is fresh however slowly the authority starts.
    let signed_at = get_unix_time() + 600;
    deliver_lists(&store, &network.sign_lists(0, signed_at), get_unix_time());
    store.run_maintenance().await;
    let _relay = network.start_relay(0).await;
    let _authority = network.start_authority(0).await;
    let client = network.start_client();
    wait_until("the authority has signed a list", || {
        client.get_view().get_time() > signed_at
    })
    .await;
    assert_eq!(client.get_view().get_relay_count(), 2);
    wait_for_relay_count(&client, 1).await;
}

#[tokio::test]
async fn test_in_progress_does_not_list_a_relay_that_has_withdrawn() {
    let network = Network::new(1, 1);
    let authority = network.start_authority(0).await;
    let host = &network.relay_hosts[0];
    let descriptor = Descriptor {
        record: host.create_record(),
        bandwidth: 1,
        family_proof: None,
    };
    let descriptor = SignedDescriptor::new(descriptor, &host.key);
    let response = encode_message(&Response::Descriptor(descriptor.clone()));
    let (test_sender, mut tests) = mpsc::unbounded_channel();
    let _listener = host
        .listen(async move |mut accepted| {
            let _ = read_request(&mut accepted.stream).await;
            let release = Arc::new(Notify::new());
            test_sender.send(release.clone()).unwrap();
            release.notified().await;
            let _ = write_bytes(&mut accepted.stream, &response).await;
        })
        .await;
    let send_request = async |request| {
        let server = network.authority_hosts[0].get_server_address();
        let connector = Connector::new(Some(&host.key));
        let mut connection = Connection::open(&connector, server).await.unwrap();
        let response = connection.send_request(&request, MAX_SMALL_MESSAGE_SIZE);
        response.await.unwrap()
    };
    let withdraw_during_test = async {
        let release = timeout(Duration::from_secs(60), tests.recv()).await;
        send_request(Request::Withdraw).await;
        release.unwrap().unwrap().notify_one();
    };
    tokio::join!(
        send_request(Request::Publish(descriptor)),
        withdraw_during_test
    );
    assert_eq!(authority.get_status().reachable_relay_count, 0);
}

#[tokio::test]
async fn restarted_authority_unlists_relays_although_it_denies_all_of_them() {
    let network = Network::new(1, 1);
    let authority = network.start_authority(0).await;
    let (_relay, client) = (network.start_relay(0).await, network.start_client());
    wait_for_relay_count(&client, 1).await;
    drop(authority);
    network.finish_authority(0, false).await;
    let authority = network.start_authority(0).await;
    let patterns = SeqDeserializer::<_, Error>::new(["::ffff:127.0.0.0/104"].into_iter());
    authority.reload(Membership {
        denied_relays: Deserialize::deserialize(patterns).unwrap(),
        ..Membership::default()
    });
    wait_for_relay_count(&client, 0).await;
}

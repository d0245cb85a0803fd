//! What a view says about the relays that operators exclude.

use serde::{
    Deserialize,
    de::value::{Error, SeqDeserializer},
};

use super::fixture::{Network, wait_for_relay_count, wait_until};
use crate::{Membership, time::get_unix_time};

fn deny_all_relays() -> Membership {
    let patterns = SeqDeserializer::<_, Error>::new(["127.0.0.0/8"].into_iter());
    Membership {
        denied_relays: Deserialize::deserialize(patterns).unwrap(),
        ..Membership::default()
    }
}

#[tokio::test]
async fn view_distinguishes_a_majoritys_denial_from_an_outage() {
    let network = Network::new(3, 2);
    let mut authorities = Vec::new();
    for index in 0..3 {
        authorities.push(network.start_authority(index).await);
    }
    let (_relay, stopped_relay) = (network.start_relay(0).await, network.start_relay(1).await);
    let client = network.start_client();
    let count_denials = || {
        let hosts = network.relay_hosts.iter();
        hosts
            .filter(|host| client.get_view().is_denied(&host.key.get_identity()))
            .count()
    };
    wait_for_relay_count(&client, 2).await;
    let wait_for_new_lists = async || {
        let time = get_unix_time() + 2;
        wait_until("the client has new lists", || {
            client.get_view().get_time() >= time
        })
        .await;
    };
    drop(stopped_relay);
    wait_for_relay_count(&client, 1).await;
    authorities[0].reload(deny_all_relays());
    wait_for_new_lists().await;
    assert_eq!(count_denials(), 0);

    for (membership, expected_counts) in
        [(deny_all_relays(), (2, 0)), (Membership::default(), (0, 1))]
    {
        for authority in &authorities {
            authority.reload(membership.clone());
        }
        wait_until("the client's view has the change", || {
            (count_denials(), client.get_view().get_relay_count()) == expected_counts
        })
        .await;
    }
}

#[tokio::test]
async fn denial_outlasts_a_restart_of_its_authority() {
    let network = Network::new(1, 2);
    let authority = network.start_authority(0).await;
    let (relay, client) = (network.start_relay(0).await, network.start_client());
    wait_for_relay_count(&client, 1).await;
    authority.reload(deny_all_relays());
    wait_for_relay_count(&client, 0).await;
    drop((authority, relay));
    network.finish_authority(0, false).await;
    let _authority = network.start_authority(0).await;
    let _other_relay = network.start_relay(1).await;
    wait_for_relay_count(&client, 1).await;
    let identity = network.relay_hosts[0].key.get_identity();
    assert!(client.get_view().is_denied(&identity));
}

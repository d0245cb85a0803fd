//! Running nodes among dead, paused, lying and restored ones.

use std::fs;

use tokio::{net::TcpListener, task::JoinSet};

use super::{
    fixture::{Host, Network, wait_for_relay_count, wait_until},
    synthetic::{Signer, create_entries, create_entry, create_store, deliver_lists},
};
use crate::{
    Subscriber,
    list::SignedList,
    message::{Request, Response, encode_message, read_request, write_bytes},
    time::{DAY_SECONDS, UnixTime, get_unix_time},
    update::Update,
};

/// Answers every download at `host` from `lists`, with `server_time` as its clock.
pub async fn serve_fixed_lists(
    host: &Host,
    lists: Vec<SignedList>,
    server_time: UnixTime,
) -> JoinSet<()> {
    host.listen(async move |mut accepted| {
        while let Ok(Request::GetLists { known, .. }) = read_request(&mut accepted.stream).await {
            let response = Response::Lists {
                update: Update::new(&lists, &known),
                relay_count: 0,
                server_time,
            };
            let _ = write_bytes(&mut accepted.stream, &encode_message(&response)).await;
        }
    })
    .await
}

#[tokio::test]
async fn lying_and_paused_authorities_change_nothing() {
    let network = Network::new(5, 3);
    let _paused_authority = TcpListener::bind(network.authority_hosts[3].address)
        .await
        .unwrap();
    let liar = &network.authority_hosts[4];
    let false_entries =
        [liar, &network.relay_hosts[0]].map(|host| create_entry(host.create_record(), u32::MAX));
    let false_list =
        Signer::new(&liar.key).sign_entries(false_entries.into(), get_unix_time() + 600);
    let _liar = serve_fixed_lists(liar, vec![false_list], get_unix_time()).await;
    let _authorities = [
        network.start_authority(0).await,
        network.start_authority(1).await,
        network.start_authority(2).await,
    ];
    let relays = network.start_relays().await;

    let client = network.start_client();
    wait_for_relay_count(&client, 3).await;
    let view = client.get_view();
    for (relay, host) in relays.iter().zip(&network.relay_hosts) {
        let entry = view.get_entry(&host.key.get_identity()).unwrap();
        assert_eq!(
            entry.record.onion_key,
            relay.publisher.get_onion_keys()[0].get_public_key()
        );
        assert_eq!(entry.weight, 1000);
    }
}

/// Restarts authority 0 from a disk that lacks two of three relays, or all of them.
async fn check_catch_up(authority_count: usize, is_disk_empty: bool) {
    let network = Network::new(authority_count, 3);
    let mut authorities = network.start_authorities().await;
    let host = &network.authority_hosts[0];
    let path = host.data_directory.get_path().join("relay-lists.bin");
    let _first_relay = network.start_relay(0).await;
    wait_until("the authority has saved its lists", || path.exists()).await;
    let old_content = fs::read(&path).unwrap();

    let _later_relays = [network.start_relay(1).await, network.start_relay(2).await];
    let store = create_store(&network.settings);
    let _client = Subscriber::start_with_store(store.clone(), None);
    let get_list = || store.get_list(&host.key.get_identity());
    wait_until("the list is complete", || {
        get_list().is_some_and(|list| list.iter_entries().count() == 3)
    })
    .await;
    let complete_list = get_list().unwrap();
    // The client can have a list before any node from which the authority recovers it.
    wait_until("peers and relays have had time to copy the list", || {
        get_list().unwrap().header.signed_at >= complete_list.header.signed_at + 2
    })
    .await;

    authorities.remove(0);
    network.finish_authority(0, is_disk_empty).await;
    let stopped_at = get_unix_time();
    if !is_disk_empty {
        fs::write(&path, old_content).unwrap();
    }
    let _authority = network.start_authority(0).await;
    wait_until("the authority signs again", || {
        get_list().unwrap().header.signed_at > stopped_at
    })
    .await;
    // The hash covers each slot's time of change, so no list in between has lacked a relay.
    assert_eq!(get_list().unwrap().body.hash, complete_list.body.hash);
}

#[tokio::test]
async fn authority_with_an_old_or_empty_disk_catches_up_from_peers() {
    tokio::join!(check_catch_up(3, false), check_catch_up(3, true));
}

#[tokio::test]
async fn only_authority_with_an_old_or_empty_disk_catches_up_from_relays() {
    tokio::join!(check_catch_up(1, false), check_catch_up(1, true));
}

#[tokio::test]
async fn withheld_list_comes_from_another_cache_with_every_authority_down() {
    let network = Network::new(3, 2);
    let now = get_unix_time();
    let store = create_store(&network.settings);
    deliver_lists(&store, &network.sign_lists(0, now - 3600), now);
    let current_lists = network.sign_lists(0, now + 600);
    let _withholding_cache =
        serve_fixed_lists(&network.relay_hosts[0], current_lists[1..].into(), now).await;
    let _honest_cache = serve_fixed_lists(&network.relay_hosts[1], current_lists, now).await;

    let client = Subscriber::start_with_store(store, None);
    client.prefer_caches(
        network
            .relay_hosts
            .iter()
            .map(|host| host.key.get_identity())
            .collect(),
    );
    wait_until("every list is fresh", || {
        client.get_status().fresh_list_count == 3
    })
    .await;
}

#[tokio::test]
async fn diverged_list_is_downloaded_whole() {
    let network = Network::new(1, 3);
    let (host, now) = (&network.authority_hosts[0], get_unix_time());
    let store = create_store(&network.settings);
    deliver_lists(
        &store,
        &[Signer::new(&host.key).sign_entries(create_entries([]), now - 10)],
        now,
    );
    let slots = network.sign_lists(0, now - 20)[0].body.slots.clone();
    let _authority =
        serve_fixed_lists(host, vec![SignedList::new(slots, now, &host.key)], now).await;
    wait_for_relay_count(&Subscriber::start_with_store(store, None), 3).await;
}

#[tokio::test]
async fn skewed_clock_is_reported() {
    let now = get_unix_time();
    for (server_time, expected_text) in [
        (now + DAY_SECONDS, " s behind "),
        (now - 2 * DAY_SECONDS, " s ahead of "),
    ] {
        let network = Network::new(1, 3);
        let lists = network.sign_lists(0, server_time);
        let _authority = serve_fixed_lists(&network.authority_hosts[0], lists, server_time).await;
        let client = network.start_client();
        wait_until("the client warns", || {
            client.get_status().clock_warning.is_some()
        })
        .await;
        assert!(
            client
                .get_status()
                .clock_warning
                .unwrap()
                .contains(expected_text)
        );
        assert_eq!(client.get_view().get_relay_count(), 0);
    }
}

#[tokio::test]
async fn client_with_expired_lists_contacts_no_relay_but_its_guard() {
    let network = Network::new(1, 2);
    let (store, now) = (create_store(&network.settings), get_unix_time());
    deliver_lists(&store, &network.sign_lists(0, now - 2 * DAY_SECONDS), now);
    let [guard, other_relay] = [0, 1]
        .map(|index| std::net::TcpListener::bind(network.relay_hosts[index].address).unwrap());
    for listener in [&guard, &other_relay] {
        listener.set_nonblocking(true).unwrap();
    }
    let client = Subscriber::start_with_store(store, None);
    client.prefer_caches(vec![network.relay_hosts[0].key.get_identity()]);
    for _ in 0..2 {
        wait_until("the client contacts its guard", || guard.accept().is_ok()).await;
    }
    other_relay.accept().unwrap_err();
}

#[tokio::test]
async fn mistyped_authority_identity_is_named() {
    let mut network = Network::new(1, 0);
    let _authority = network.start_authority(0).await;
    let actual_identity = network.settings.authorities[0].identity;
    network.settings.authorities[0].identity.0[5] ^= 1;
    let client = network.start_client();
    wait_until("the first round has ended", || client.is_current()).await;
    let problem = client.get_status().problem.unwrap();
    assert!(
        problem.contains(&format!("has identity {actual_identity}, expected")),
        "{problem}"
    );
}

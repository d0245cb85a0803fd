//! Authorities that start with old or no state.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use finchway_transport::tls::Accepted;
use parking_lot::Mutex;
use tokio::{task::JoinSet, time::sleep};

use super::{
    capacity_tests::request_test,
    fixture::{Host, Network, wait_for_relay_count, wait_until},
    synthetic::deliver_lists,
};
use crate::{
    Subscriber,
    message::{Request, Response, encode_message, read_request, write_bytes},
    store::ListStore,
    time::get_unix_time,
};

/// Saves lists on each authority's disk in which all relay hosts have `first_listed_hour` 0.
async fn save_old_lists(network: &Network) {
    let now = get_unix_time();
    for host in &network.authority_hosts {
        let store = ListStore::open(
            network.settings.clone(),
            None,
            Some(host.data_directory.clone()),
        )
        .unwrap();
        deliver_lists(&store, &network.sign_lists(0, now - 600), now);
        store.run_maintenance().await;
    }
}

async fn count_first_relays(client: &Subscriber) -> usize {
    let get_count = || client.get_view().get_relay_count();
    wait_until("the client has relays", || get_count() > 0).await;
    get_count()
}

#[tokio::test]
async fn restored_authority_serves_nothing_until_it_has_caught_up() {
    let network = Network::new(3, 3);
    save_old_lists(&network).await;
    let _relay = network.start_relay(0).await;
    let _first_authority = network.start_authority(0).await;
    let client = network.start_client();
    wait_until("the client has the authority's answer", || {
        client
            .get_status()
            .problem
            .is_none_or(|problem| problem.contains("is starting"))
    })
    .await;
    let _second_authority = network.start_authority(1).await;
    assert_eq!(count_first_relays(&client).await, 1);
}

#[tokio::test]
async fn first_list_waits_for_relays_that_start_one_by_one() {
    let network = Network::new(1, 4);
    let _authority = network.start_authority(0).await;
    let client = network.start_client();
    let start_relays = async {
        let mut relays = Vec::new();
        for index in 0..4 {
            relays.push(network.start_relay(index).await);
            sleep(Duration::from_millis(1400)).await;
        }
        relays
    };
    assert_eq!(tokio::join!(count_first_relays(&client), start_relays).0, 4);
}

#[tokio::test]
async fn first_list_waits_for_relays_that_test_their_lines() {
    let network = Network::new(1, 3);
    let _authority = network.start_authority(0).await;
    for host in &network.relay_hosts {
        request_test(Some(&host.key), &network.authority_hosts[0])
            .await
            .unwrap();
    }
    let (client, _first_relay) = (network.start_client(), network.start_relay(0).await);
    let start_others = async {
        sleep(Duration::from_secs(5)).await;
        [network.start_relay(1).await, network.start_relay(2).await]
    };
    assert_eq!(tokio::join!(count_first_relays(&client), start_others).0, 3);
}

/// Answers like an authority that never signs, and notes when it gets each kind of request.
async fn serve_starting_authority(host: &Host, requests: Arc<RequestTimes>) -> JoinSet<()> {
    let address = host.address.ip();
    let serve = async move |mut accepted: Accepted| {
        let (times, response) = match read_request(&mut accepted.stream).await {
            Ok(Request::Publish(_)) => (
                &requests.publications,
                Response::Accepted { run_id: 1, address },
            ),
            Ok(_) => (
                &requests.downloads,
                Response::Starting {
                    run_id: 1,
                    relay_count: 0,
                    server_time: get_unix_time(),
                },
            ),
            Err(_) => return,
        };
        times.lock().push(Instant::now());
        let _ = write_bytes(&mut accepted.stream, &encode_message(&response)).await;
    };
    host.listen(serve).await
}

#[derive(Default)]
struct RequestTimes {
    publications: Mutex<Vec<Instant>>,
    downloads: Mutex<Vec<Instant>>,
}

#[tokio::test]
async fn new_relay_asks_only_some_starting_authorities_in_a_round() {
    let (network, requests) = (Network::new(9, 1), Arc::<RequestTimes>::default());
    let mut authorities = Vec::new();
    for host in &network.authority_hosts {
        authorities.push(serve_starting_authority(host, requests.clone()).await);
    }
    let relay = network.start_relay(0).await;
    wait_until("the first round has ended", || {
        relay.publisher.get_subscriber().is_current()
    })
    .await;
    assert!(requests.downloads.lock().len() < authorities.len());
}

#[tokio::test]
async fn relay_repeats_its_publication_to_a_starting_authority_ever_more_rarely() {
    let (network, requests) = (Network::new(1, 1), Arc::<RequestTimes>::default());
    let _authority = serve_starting_authority(&network.authority_hosts[0], requests.clone()).await;
    let _relay = network.start_relay(0).await;
    // A constant delay is at most 5 s. Four intervals with their jitter are at least 6 s.
    wait_until("a delay has grown", || {
        let times = requests.publications.lock();
        times
            .windows(2)
            .any(|pair| pair[1] - pair[0] >= Duration::from_secs(6))
    })
    .await;
}

#[tokio::test]
async fn restarted_sole_authority_serves_the_list_of_its_relays_without_a_quiet_period() {
    let network = Network::new(1, 20);
    let authority = network.start_authority(0).await;
    let mut relays = vec![network.start_relay(0).await];
    let list_path = network.authority_hosts[0]
        .data_directory
        .get_path()
        .join("relay-lists.bin");
    wait_until("the relay is listed", || {
        relays[0].publisher.is_listed() && list_path.exists()
    })
    .await;
    drop(authority);
    network.finish_authority(0, false).await;
    let _authority = network.start_authority(0).await;
    let client = network.start_client();
    // Each new relay would prolong the quiet period.
    while client.get_view().get_relay_count() == 0 {
        assert!(relays.len() < network.relay_hosts.len());
        relays.push(network.start_relay(relays.len()).await);
        sleep(Duration::from_millis(500)).await;
    }
}

#[tokio::test]
async fn new_relay_displaces_none_when_all_authorities_restart_empty() {
    let network = Network::new(3, 3);
    save_old_lists(&network).await;
    let relays = [network.start_relay(0).await, network.start_relay(1).await];
    let authorities = network.start_authorities().await;
    wait_until("the relays are listed", || {
        relays.iter().all(|relay| relay.publisher.is_listed())
    })
    .await;
    drop(authorities);
    for index in 0..3 {
        network.finish_authority(index, true).await;
    }
    let _authorities = network.start_authorities().await;
    let _new_relay = network.start_relay(2).await;
    let client = network.start_client();
    wait_until("the new relay is listed", || {
        let view = client.get_view();
        let old_count = view
            .as_entries()
            .iter()
            .filter(|entry| entry.first_listed_hour == 0)
            .count();
        assert!(old_count == 2 || view.get_relay_count() == 0);
        view.get_relay_count() == 3
    })
    .await;
}

async fn check_age_after_restarts(authority_count: usize, is_disk_lost: bool) {
    let network = Network::new(authority_count, 2);
    save_old_lists(&network).await;
    let relays = network.start_relays().await;
    let mut authorities = network.start_authorities().await;
    let client = network.start_client();
    wait_for_relay_count(&client, 2).await;
    relays[1].publisher.set_withdrawn(true);
    wait_for_relay_count(&client, 1).await;
    sleep(Duration::from_secs(1)).await;
    for index in 0..authority_count {
        authorities.remove(0);
        network.finish_authority(index, is_disk_lost).await;
        let authority = network.start_authority(index).await;
        wait_until("the authority is ready", || authority.is_ready()).await;
        authorities.push(authority);
    }
    relays[1].publisher.set_withdrawn(false);
    wait_for_relay_count(&client, 2).await;
    assert!(
        client
            .get_view()
            .as_entries()
            .iter()
            .all(|entry| entry.first_listed_hour == 0)
    );
}

#[tokio::test]
async fn absent_relay_keeps_its_age_through_a_rolling_restart() {
    tokio::join!(
        check_age_after_restarts(1, false),
        check_age_after_restarts(3, true)
    );
}

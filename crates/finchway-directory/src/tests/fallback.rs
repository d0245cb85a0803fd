//! When a client with a guard shows its address to the authorities.

use std::{
    net::TcpListener,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

use finchway_protocol::reason::RefusalReason;
use finchway_transport::{
    access::{Access, AccessSettings},
    connection_refusal::refuse_connection,
    tls::{Acceptor, Connector},
};
use tokio::{task::JoinSet, time::sleep};

use super::{
    faults::serve_fixed_lists,
    fixture::{Host, Network, wait_for_relay_count, wait_until},
    synthetic::{create_store, deliver_lists},
};
use crate::{
    DownloadSources, Subscriber,
    list::SignedList,
    message::{Request, Response, encode_message, read_request, write_bytes},
    time::{DAY_SECONDS, HOUR_SECONDS, UnixTime, get_unix_time},
    update::Update,
};

const FALLBACK_DELAY: Duration = Duration::from_secs(3);
/// Rounds are at least 0.5 s apart.
const ROUNDS_BEYOND_FALLBACK: usize = 8;

/// The first relay host, as a cache.
#[derive(Clone, Copy)]
struct Guard {
    /// The network's time minus the client's.
    clock_offset_seconds: i64,
    /// The age of the client's saved lists, on the network's clock.
    saved_age_seconds: i64,
    /// The number of authorities that sign.
    list_count: usize,
    handshake_delay: Duration,
    /// Refuses every connection for lack of capacity.
    is_full: bool,
}

const HEALTHY_GUARD: Guard = Guard {
    clock_offset_seconds: 0,
    saved_age_seconds: 100,
    list_count: 3,
    handshake_delay: Duration::ZERO,
    is_full: false,
};

impl Guard {
    async fn serve_lists(self, network: Arc<Network>, round_count: Arc<AtomicUsize>) {
        let host = &network.relay_hosts[0];
        let listener = tokio::net::TcpListener::bind(host.address).await.unwrap();
        loop {
            let (socket, _) = listener.accept().await.unwrap();
            if self.is_full {
                refuse_connection(socket, RefusalReason::Descriptors);
                round_count.fetch_add(1, Ordering::Relaxed);
                continue;
            }
            sleep(self.handshake_delay).await;
            let mut accepted = Acceptor::new(&host.key).accept(socket).await.unwrap();
            while let Ok(Request::GetLists { known, .. }) = read_request(&mut accepted.stream).await
            {
                let server_time = get_unix_time().saturating_add_signed(self.clock_offset_seconds);
                let lists = network.sign_lists(0, server_time);
                let response = Response::Lists {
                    update: Update::new(&lists[..self.list_count], &known),
                    relay_count: 0,
                    server_time,
                };
                let _ = write_bytes(&mut accepted.stream, &encode_message(&response)).await;
            }
            round_count.fetch_add(1, Ordering::Relaxed);
        }
    }

    /// Runs a restarted client, and returns it and whether it connected to an authority.
    async fn run_client(self, round_count: usize) -> (Subscriber, bool) {
        let network = Arc::new(Network::new(3, 3));
        let listeners = Vec::from_iter(network.authority_hosts.iter().map(|host| {
            let listener = TcpListener::bind(host.address).unwrap();
            listener.set_nonblocking(true).unwrap();
            listener
        }));
        let served_count = Arc::new(AtomicUsize::new(0));
        let _guard = JoinSet::from_iter([self.serve_lists(network.clone(), served_count.clone())]);
        tokio::task::yield_now().await;
        let saved_at = get_unix_time()
            .saturating_add_signed(self.clock_offset_seconds - self.saved_age_seconds);
        let client = start_client(&network, &network.sign_lists(0, saved_at));
        let mut has_connected = false;
        wait_until("the client has run its rounds", || {
            has_connected |= listeners.iter().any(|listener| listener.accept().is_ok());
            has_connected || served_count.load(Ordering::Relaxed) >= round_count
        })
        .await;
        (client, has_connected)
    }
}

fn start_client(network: &Network, saved_lists: &[SignedList]) -> Subscriber {
    let store = create_store(&network.settings);
    deliver_lists(&store, saved_lists, get_unix_time());
    let client = Subscriber::start_with_store(store, None);
    client.prefer_caches(vec![network.relay_hosts[0].key.get_identity()]);
    client
}

#[tokio::test]
async fn client_with_one_guard_avoids_the_authorities_while_one_is_down() {
    let guard = Guard {
        list_count: 2,
        ..HEALTHY_GUARD
    };
    assert!(!guard.run_client(ROUNDS_BEYOND_FALLBACK).await.1);
}

#[tokio::test]
async fn host_of_a_service_whose_guard_is_down_avoids_the_authorities_until_its_lists_expire() {
    for (age_hours, is_hosting, expected) in
        [(23, true, false), (25, true, true), (23, false, true)]
    {
        let network = Network::new(1, 3);
        let authority = TcpListener::bind(network.authority_hosts[0].address).unwrap();
        authority.set_nonblocking(true).unwrap();
        let saved_at = get_unix_time() - age_hours * HOUR_SECONDS;
        let client = start_client(&network, &network.sign_lists(0, saved_at));
        client.set_hosting(is_hosting);
        let mut has_connected = false;
        wait_until("the client has run a round", || {
            has_connected |= authority.accept().is_ok();
            has_connected || client.is_current()
        })
        .await;
        assert_eq!(has_connected, expected, "at an age of {age_hours} h");
    }
}

#[tokio::test]
async fn client_whose_clock_is_ahead_avoids_the_authorities() {
    let guard = Guard {
        clock_offset_seconds: -600,
        ..HEALTHY_GUARD
    };
    assert!(!guard.run_client(ROUNDS_BEYOND_FALLBACK).await.1);
}

#[tokio::test]
async fn client_whose_clock_is_hours_behind_warns_and_avoids_the_authorities() {
    let guard = Guard {
        clock_offset_seconds: 2 * HOUR_SECONDS as i64,
        ..HEALTHY_GUARD
    };
    let (client, has_connected) = guard.run_client(ROUNDS_BEYOND_FALLBACK).await;
    assert!(!has_connected);
    let warning = client.get_status().clock_warning.unwrap();
    assert!(warning.contains(" s behind "), "{warning}");
}

#[tokio::test]
async fn client_whose_slow_clock_has_passed_its_saved_lists_avoids_the_authorities() {
    let guard = Guard {
        clock_offset_seconds: 3 * HOUR_SECONDS as i64,
        saved_age_seconds: 4 * HOUR_SECONDS as i64,
        ..HEALTHY_GUARD
    };
    let (client, has_connected) = guard.run_client(ROUNDS_BEYOND_FALLBACK).await;
    assert!(!has_connected);
    assert_eq!(client.get_view().get_relay_count(), 3);
    assert!(client.get_status().clock_warning.is_some());
}

#[tokio::test]
async fn client_waits_for_the_handshake_of_a_slow_guard() {
    let guard = Guard {
        handshake_delay: Duration::from_millis(1500),
        ..HEALTHY_GUARD
    };
    assert!(!guard.run_client(1).await.1);
}

#[tokio::test]
async fn client_asks_a_full_guard_again_before_the_authorities() {
    let guard = Guard {
        is_full: true,
        ..HEALTHY_GUARD
    };
    let start_time = Instant::now();
    assert!(guard.run_client(usize::MAX).await.1);
    assert!(start_time.elapsed() >= FALLBACK_DELAY);
}

#[tokio::test]
async fn client_asks_the_authorities_if_its_guard_replays_expired_lists() {
    let guard = Guard {
        clock_offset_seconds: -2 * DAY_SECONDS as i64,
        ..HEALTHY_GUARD
    };
    assert!(guard.run_client(usize::MAX).await.1);
}

/// To the restarted client, its lists are as old as after a stop of 10 minutes.
#[tokio::test]
async fn restarted_client_asks_the_authorities_if_its_guard_replays_the_lists_of_its_absence() {
    let (network, host, now) = (Arc::new(Network::new(1, 3)), Host::new(), get_unix_time());
    let authority_host = &network.authority_hosts[0];
    let old_lists = network.sign_lists(0, now - 600);
    let mut authority = serve_fixed_lists(authority_host, old_lists, now).await;
    let client = start_stored_client(&network, &host);
    wait_for_relay_count(&client, 3).await;
    wait_until("the first round has ended", || client.is_current()).await;
    stop_client(client, &host).await;
    authority.shutdown().await;

    let _authority = serve_fixed_lists(authority_host, network.sign_lists(1, now + 60), now).await;
    let guard = Guard {
        clock_offset_seconds: -600,
        list_count: 1,
        ..HEALTHY_GUARD
    };
    let _guard = JoinSet::from_iter([guard.serve_lists(network.clone(), Arc::default())]);
    tokio::task::yield_now().await;
    wait_for_relay_count(&start_stored_client(&network, &host), 4).await;
}

/// Its guard is the first relay host.
fn start_stored_client(network: &Network, host: &Host) -> Subscriber {
    let sources = DownloadSources {
        guards: vec![network.relay_hosts[0].key.get_identity()],
        ..Default::default()
    };
    let directory = Some(host.data_directory.clone());
    Subscriber::start_with_sources(network.settings.clone(), directory, sources).unwrap()
}

async fn stop_client(client: Subscriber, host: &Host) {
    drop(client);
    wait_until("the client has stopped", || {
        Arc::strong_count(&host.data_directory) == 1
    })
    .await;
}

/// The guard serves lists of 10 minutes ago that lack a relay, and reports `guard_time`.
async fn check_recovery(guard_time: UnixTime) {
    let (network, now) = (Network::new(1, 3), get_unix_time());
    let old_lists = network.sign_lists(0, now - 600);
    let _guard = serve_fixed_lists(&network.relay_hosts[0], old_lists.clone(), guard_time).await;
    let new_lists = network.sign_lists(1, now + 60);
    let _authority = serve_fixed_lists(&network.authority_hosts[0], new_lists, now).await;
    wait_for_relay_count(&start_client(&network, &old_lists), 4).await;
}

#[tokio::test]
async fn client_recovers_from_a_withholding_guard_whatever_time_it_reports() {
    let now = get_unix_time();
    tokio::join!(
        check_recovery(now),
        check_recovery(now - 600),
        check_recovery(0),
        check_recovery(u64::MAX)
    );
}

#[tokio::test]
async fn client_without_guards_downloads_from_no_excluded_relay() {
    let (network, now) = (Network::new(1, 3), get_unix_time());
    let cache = TcpListener::bind(network.relay_hosts[0].address).unwrap();
    cache.set_nonblocking(true).unwrap();
    let client = start_client(&network, &network.sign_lists(0, now - 100));
    client.prefer_caches(Vec::new());
    client.exclude_caches(vec![network.relay_hosts[0].key.get_identity()]);
    wait_until("the first round has ended", || client.is_current()).await;
    cache.accept().unwrap_err();
}

/// Returns lists that lack the first relay host.
fn sign_lists_without_guard(network: &mut Network, signed_at: UnixTime) -> Vec<SignedList> {
    let guard = network.relay_hosts.remove(0);
    let lists = network.sign_lists(0, signed_at);
    network.relay_hosts.insert(0, guard);
    lists
}

#[tokio::test]
async fn host_asks_its_unlisted_guard_at_its_last_address_also_after_a_restart() {
    for has_restart in [false, true] {
        let (mut network, now) = (Network::new(1, 4), get_unix_time());
        let lists_without_guard = sign_lists_without_guard(&mut network, now + 61);
        let (guard, client_host) = (&network.relay_hosts[0], Host::new());
        let start_host = || {
            let client = start_stored_client(&network, &client_host);
            client.set_hosting(true);
            client
        };
        let authority_host = &network.authority_hosts[0];
        let mut authority =
            serve_fixed_lists(authority_host, network.sign_lists(0, now + 60), now).await;
        let mut client = start_host();
        wait_for_relay_count(&client, 4).await;
        authority.shutdown().await;

        let mut cache = serve_fixed_lists(guard, lists_without_guard, now).await;
        wait_for_relay_count(&client, 3).await;
        cache.shutdown().await;
        if has_restart {
            stop_client(client, &client_host).await;
            client = start_host();
            assert_eq!(client.get_view().get_relay_count(), 3);
        }
        let _cache = serve_fixed_lists(guard, network.sign_lists(1, now + 62), now).await;
        wait_for_relay_count(&client, 5).await;
    }
}

#[tokio::test]
async fn host_that_knows_no_address_of_its_guard_asks_the_authorities() {
    let (mut network, now) = (Network::new(1, 4), get_unix_time());
    let saved_lists = sign_lists_without_guard(&mut network, now - 100);
    let _authority =
        serve_fixed_lists(&network.authority_hosts[0], network.sign_lists(0, now), now).await;
    let client = start_client(&network, &saved_lists);
    client.set_hosting(true);
    wait_for_relay_count(&client, 4).await;
}

#[tokio::test]
async fn host_whose_guard_has_been_down_for_two_hours_asks_the_authorities() {
    let (network, now) = (Network::new(1, 3), get_unix_time());
    let _authority =
        serve_fixed_lists(&network.authority_hosts[0], network.sign_lists(1, now), now).await;
    let client = start_client(&network, &network.sign_lists(0, now - 100));
    client.set_hosting(true);
    wait_until("the first round has ended", || client.is_current()).await;
    assert_eq!(client.get_view().get_relay_count(), 3);
    tokio::time::pause();
    tokio::time::advance(Duration::from_hours(2)).await;
    tokio::time::resume();
    wait_for_relay_count(&client, 4).await;
}

#[tokio::test]
async fn failed_round_leaves_old_lists_outdated_and_a_guard_without_newer_ones_does_not() {
    let (network, now) = (Network::new(1, 3), get_unix_time());
    let lists = network.sign_lists(0, now - 100);
    let client = start_client(&network, &lists);
    wait_until("the first round has ended", || client.is_current()).await;
    assert!(client.is_outdated());
    let _guard = serve_fixed_lists(&network.relay_hosts[0], lists, now).await;
    client.request_catch_up();
    wait_until("the guard has answered", || !client.is_outdated()).await;
}

#[tokio::test]
async fn client_with_expired_lists_and_no_other_server_asks_its_reserves_in_order() {
    let (network, now) = (Network::new(1, 4), get_unix_time());
    let hosts = &network.relay_hosts;
    let _reserve = serve_fixed_lists(&hosts[2], network.sign_lists(0, now), now).await;
    let last_reserve = TcpListener::bind(hosts[3].address).unwrap();
    last_reserve.set_nonblocking(true).unwrap();
    let client = start_client(&network, &network.sign_lists(0, now - 25 * HOUR_SECONDS));
    client.set_reserve_caches(hosts.iter().map(|host| host.key.get_identity()).collect());
    wait_until("the first round has ended", || client.is_current()).await;
    assert_eq!(client.get_view().get_relay_count(), 0);
    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(45)).await;
    tokio::time::resume();
    wait_for_relay_count(&client, 4).await;
    last_reserve.accept().unwrap_err();
}

#[tokio::test]
async fn client_that_can_ask_no_authority_warns_of_a_clock_on_which_all_lists_have_expired() {
    let (network, server_time) = (Network::new(1, 3), get_unix_time() - 25 * HOUR_SECONDS);
    let cache = &network.relay_hosts[0];
    let _cache = serve_fixed_lists(cache, network.sign_lists(0, server_time), server_time).await;
    let settings = AccessSettings {
        reachable_ports: vec![cache.address.port()],
        ..Default::default()
    };
    let sources = DownloadSources {
        connector: Connector::for_client(Access::start(settings, "unused".as_ref()).unwrap()),
        fallback_caches: vec![cache.get_server_address()],
        ..Default::default()
    };
    let client = Subscriber::start_with_sources(network.settings.clone(), None, sources).unwrap();
    wait_until("the first round has ended", || client.is_current()).await;
    let warning = client.get_status().clock_warning.unwrap();
    assert!(warning.contains(" s ahead of "), "{warning}");
}

#[tokio::test]
async fn one_guard_ends_the_catch_up_while_the_round_waits_for_a_silent_one() {
    let (network, now) = (Network::new(3, 3), get_unix_time());
    let hosts = &network.relay_hosts;
    let _guard = serve_fixed_lists(&hosts[0], network.sign_lists(1, now)[..2].to_vec(), now).await;
    let _silent_guard = TcpListener::bind(hosts[1].address).unwrap();
    let client = start_client(&network, &network.sign_lists(0, now - 100));
    client.prefer_caches(
        hosts[..2]
            .iter()
            .map(|host| host.key.get_identity())
            .collect(),
    );
    wait_until("the client has caught up", || !client.is_outdated()).await;
    assert_eq!(client.get_view().get_relay_count(), 4);
    assert!(!client.is_current(), "the round has ended");
}

#[tokio::test]
async fn guard_with_old_lists_does_not_end_the_catch_up_before_the_next_is_asked() {
    let (network, now) = (Network::new(3, 3), get_unix_time());
    let hosts = &network.relay_hosts;
    let _guard = serve_fixed_lists(
        &hosts[0],
        network.sign_lists(1, now - 3 * HOUR_SECONDS),
        now,
    )
    .await;
    let slow_guard = tokio::net::TcpListener::bind(hosts[1].address)
        .await
        .unwrap();
    let client = start_client(&network, &network.sign_lists(0, now - 4 * HOUR_SECONDS));
    client.prefer_caches(Vec::from_iter(
        hosts[..2].iter().map(|host| host.key.get_identity()),
    ));
    wait_until("the first guard has answered", || {
        client.get_view().get_relay_count() == 4
    })
    .await;
    let _connection = slow_guard.accept().await.unwrap();
    assert!(client.is_outdated());
}

/// An offline client would otherwise reach a reserve whenever its line returns during such an attempt.
#[tokio::test]
async fn failing_rounds_do_not_repeat_the_probe_of_a_reserve() {
    let (network, now) = (Network::new(1, 3), get_unix_time());
    let [guard, reserve] =
        [0, 1].map(|index| TcpListener::bind(network.relay_hosts[index].address).unwrap());
    let [round_count, probe_count] = [guard, reserve].map(|listener| {
        let count = Arc::new(AtomicUsize::new(0));
        let counter = count.clone();
        listener.set_nonblocking(true).unwrap();
        let listener = tokio::net::TcpListener::from_std(listener).unwrap();
        tokio::spawn(async move {
            while listener.accept().await.is_ok() {
                counter.fetch_add(1, Ordering::Relaxed);
            }
        });
        count
    });
    let client = start_client(&network, &network.sign_lists(0, now - 25 * HOUR_SECONDS));
    client.set_reserve_caches(
        network
            .relay_hosts
            .iter()
            .map(|host| host.key.get_identity())
            .collect(),
    );
    wait_until("the first round has ended", || client.is_current()).await;
    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(15)).await;
    tokio::time::resume();
    wait_until("three more rounds have begun", || {
        round_count.load(Ordering::Relaxed) >= 5
    })
    .await;
    assert_eq!(probe_count.load(Ordering::Relaxed), 1);
}

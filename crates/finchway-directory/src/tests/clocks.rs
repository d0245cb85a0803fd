//! Wall clocks that are wrong for a while.

use super::{
    faults::serve_fixed_lists,
    fixture::{Network, wait_for_relay_count, wait_until},
    synthetic::{START, create_entries, create_signers, create_store, deliver_lists},
};
use crate::{
    Subscriber,
    list::BAD_EXIT_FLAG,
    time::{DAY_SECONDS, HOUR_SECONDS, get_unix_time},
};

const YEAR_SECONDS: u64 = 365 * DAY_SECONDS;

#[test]
fn lists_outlast_a_wrong_clock_without_a_download() {
    let (mut signers, settings) = create_signers(1);
    let store = create_store(&settings);
    deliver_lists(
        &store,
        &[signers[0].sign_entries(create_entries(0..3), START)],
        START,
    );
    for wrong_time in [START + YEAR_SECONDS, START - YEAR_SECONDS, 0] {
        store.expire_lists(wrong_time);
        store.expire_lists(START);
        assert_eq!(store.get_view().get_relay_count(), 3);
    }
}

async fn check_corrected_authority(offset_seconds: i64) {
    let network = Network::new(1, 3);
    let authority = network.start_authority(0).await;
    let client = network.start_client();
    let _first_relay = network.start_relay(0).await;
    wait_for_relay_count(&client, 1).await;
    let _second_relay = network.start_relay(1).await;
    wait_until("the relay has published", || {
        authority.get_status().reachable_relay_count == 2
    })
    .await;
    for step in 0..3 {
        authority.sign_list_at(get_unix_time().saturating_add_signed(offset_seconds + step));
    }
    let _third_relay = network.start_relay(2).await;
    wait_for_relay_count(&client, 3).await;
    for entry in client.get_view().as_entries() {
        assert!((get_unix_time() / HOUR_SECONDS).abs_diff(entry.first_listed_hour.into()) <= 1);
    }
}

#[tokio::test]
async fn authority_keeps_signing_correct_ages_after_its_clock_is_corrected() {
    let year = YEAR_SECONDS as i64;
    tokio::join!(
        check_corrected_authority(year),
        check_corrected_authority(-year),
        check_corrected_authority(3000),
        check_corrected_authority(-3000)
    );
}

#[tokio::test]
async fn client_does_not_take_the_clock_of_a_cache_for_correct() {
    let now = get_unix_time();
    for cache_time in [now + YEAR_SECONDS, now - 300] {
        let network = Network::new(1, 1);
        let (store, lists) = (
            create_store(&network.settings),
            network.sign_lists(0, now - 600),
        );
        deliver_lists(&store, &lists, now);
        let _cache = serve_fixed_lists(&network.relay_hosts[0], lists, cache_time).await;
        let client = Subscriber::start_with_store(store, None);
        wait_until("the first round has ended", || client.is_current()).await;
        assert_eq!(client.get_status().clock_warning, None);
    }
}

#[test]
fn lists_from_the_future_revoke_relays_and_confirm_the_clock_warning() {
    let ((mut signers, settings), now) = (create_signers(3), get_unix_time());
    let store = create_store(&settings);
    for signer in &mut signers {
        deliver_lists(
            &store,
            &[signer.sign_entries(create_entries(0..5), now)],
            now,
        );
    }
    let mut entries = create_entries(1..7);
    entries[0].flags = BAD_EXIT_FLAG;
    for (signer, expected_count) in signers.iter_mut().zip([5, 3, 3]) {
        let list = signer.sign_entries(entries.clone(), now + 3 * DAY_SECONDS);
        deliver_lists(&store, &[list], now);
        assert_eq!(store.get_view().get_relay_count(), expected_count);
    }
    store.check_clock(&[-3 * DAY_SECONDS as i64]);
    assert!(store.get_status().clock_warning.is_some());
}

#[test]
fn status_names_expired_lists() {
    let ((mut signers, settings), now) = (create_signers(1), get_unix_time());
    let store = create_store(&settings);
    let list = signers[0].sign_entries(create_entries(0..3), now - 25 * HOUR_SECONDS);
    deliver_lists(&store, &[list], now);
    let problem = store.get_status().problem.unwrap();
    assert!(problem.contains("25 h ago and have expired"), "{problem}");
}

/// Returns a new relay's age in hours after a run whose clock was 30 days behind.
async fn measure_age_after_slow_clock(is_first_run: bool) -> u64 {
    let network = Network::new(1, 1);
    let authority = network.start_authority(0).await;
    if is_first_run {
        authority.set_clock_lag(30 * DAY_SECONDS);
    }
    let (_relay, store) = (network.start_relay(0).await, authority.get_handle().0);
    wait_until("the relay is listed", || {
        store
            .get_lists()
            .iter()
            .any(|list| list.iter_entries().count() == 1)
    })
    .await;
    store.run_maintenance().await;
    authority.sign_list_at(get_unix_time() - 30 * DAY_SECONDS);
    drop((authority, store));
    network.finish_authority(0, false).await;

    let (start_time, authority) = (get_unix_time(), network.start_authority(0).await);
    let handle = authority.get_handle();
    wait_until("the authority has signed", || {
        handle.0.get_view().get_time() > start_time && !handle.list_relays().is_empty()
    })
    .await;
    handle.list_relays()[0].age_hours
}

#[tokio::test]
async fn restart_after_a_clock_that_was_behind_inflates_no_age() {
    let age_hours = measure_age_after_slow_clock(false).await;
    assert!(age_hours <= 1, "{age_hours} h");
}

#[tokio::test]
async fn first_run_with_a_clock_that_is_behind_inflates_no_age() {
    let age_hours = measure_age_after_slow_clock(true).await;
    assert!(age_hours <= 1, "{age_hours} h");
}

#[tokio::test]
async fn running_authority_sets_and_clears_its_clock_warning() {
    let network = Network::new(2, 0);
    let authority = network.start_authority(0).await;
    for offset_seconds in [0, 2 * HOUR_SECONDS, 0] {
        let peer_time = get_unix_time() + offset_seconds;
        let mut peer = serve_fixed_lists(&network.authority_hosts[1], Vec::new(), peer_time).await;
        wait_until("the warning matches the offset", || {
            let has_warning = authority.get_status().directory.clock_warning.is_some();
            authority.is_ready() && has_warning == (offset_seconds > 0)
        })
        .await;
        peer.shutdown().await;
    }
}

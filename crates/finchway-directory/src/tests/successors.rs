//! Which successors a node adopts.

use super::{
    fixture::{Host, Network, wait_until},
    synthetic::{START, Signer, create_entries, create_signers, create_store, deliver_lists},
};
use crate::{
    DirectorySettings, Successor,
    message::RelayHistory,
    store::ListStore,
    time::{HOUR_SECONDS, get_unix_time},
};

fn sign_successor(
    current: &DirectorySettings,
    next: &DirectorySettings,
    signers: &[Signer],
) -> Successor {
    let mut successor = Successor::new(current, next.authorities.clone());
    signers
        .iter()
        .for_each(|signer| successor.add_signature(&signer.key));
    successor
}

#[test]
fn successor_needs_a_majority_of_the_present_authorities_and_cannot_be_replayed() {
    let ((old_signers, old_settings), (new_signers, new_settings)) =
        (create_signers(3), create_signers(3));
    let network = &create_store(&old_settings).network;
    let valid = sign_successor(&old_settings, &new_settings, &old_signers[..2]);
    let mut repeated = sign_successor(&old_settings, &new_settings, &old_signers[..1]);
    repeated.signatures.extend_from_within(..);
    let mut altered = valid.clone();
    altered.authorities.pop();
    let self_signed = sign_successor(&old_settings, &new_settings, &new_signers);
    let foreign = sign_successor(&new_settings, &new_settings, &new_signers);
    for successor in [repeated, altered, self_signed, foreign] {
        assert!(!network.adopt_successors(&[successor]));
    }
    assert!(network.adopt_successors(std::slice::from_ref(&valid)));

    let reversal = sign_successor(&network.get_settings(), &old_settings, &new_signers);
    assert!(network.adopt_successors(&[reversal]));
    assert!(!network.adopt_successors(&[valid]));
    assert_eq!(
        network.find_successors(&old_settings.get_version()).len(),
        2
    );
}

#[test]
fn held_lists_of_replaced_authorities_serve_until_the_new_ones_sign() {
    let ((mut old_signers, old_settings), (mut new_signers, new_settings)) =
        (create_signers(1), create_signers(3));
    let store = create_store(&old_settings);
    let successor = sign_successor(&old_settings, &new_settings, &old_signers);
    let count_after_signature = |signer: &mut Signer, relay_count, now| {
        deliver_lists(
            &store,
            &[signer.sign_entries(create_entries(0..relay_count), now)],
            now,
        );
        store.get_view().get_relay_count()
    };
    assert_eq!(count_after_signature(&mut old_signers[0], 3, START), 3);
    assert!(store.network.adopt_successors(&[successor]));
    assert_eq!(count_after_signature(&mut old_signers[0], 9, START + 1), 3);
    assert_eq!(count_after_signature(&mut new_signers[0], 4, START + 2), 3);
    assert_eq!(count_after_signature(&mut new_signers[1], 4, START + 2), 4);
}

/// Returns the signer of a first authority, and the settings of serials 0 to 2, each with another.
fn create_chain() -> (Signer, [DirectorySettings; 3]) {
    let [(mut signers, first), (second_signers, second), (_, third)] = [1; 3].map(create_signers);
    let second = first.apply_successor(&sign_successor(&first, &second, &signers));
    let second = second.unwrap();
    let third = second.apply_successor(&sign_successor(&second, &third, &second_signers));
    (signers.remove(0), [first, second, third.unwrap()])
}

fn open_store(settings: &DirectorySettings, host: &Host) -> std::sync::Arc<ListStore> {
    ListStore::open(settings.clone(), None, Some(host.data_directory.clone())).unwrap()
}

#[test]
fn successors_that_were_applied_by_restarts_reach_late_nodes() {
    let ((_, chain), host) = (create_chain(), Host::new());
    open_store(&chain[1], &host);
    let network = &open_store(&chain[2], &host).network;
    assert_eq!(network.find_successors(&chain[0].get_version()).len(), 2);
}

#[test]
fn reload_accepts_an_outdated_network_file_but_no_return_to_an_earlier_one() {
    let (_, chain) = create_chain();
    let network = &create_store(&chain[0]).network;
    assert!(network.adopt_successors(chain[1].successor.as_slice()));
    network.check_reloadable(&chain[0]).unwrap();
    network.reload_settings(&chain[2]);
    for earlier in &chain[..2] {
        let message = network.check_reloadable(earlier).unwrap_err().to_string();
        assert!(message.contains("but serial 2 is in effect"), "{message}");
    }
}

#[tokio::test]
async fn view_outlasts_two_successors_in_quick_succession_and_a_restart() {
    let ((mut signer, chain), host, now) = (create_chain(), Host::new(), get_unix_time());
    let store = open_store(&chain[0], &host);
    deliver_lists(
        &store,
        &[signer.sign_entries(create_entries(0..3), now)],
        now,
    );
    for settings in &chain[1..] {
        assert!(
            store
                .network
                .adopt_successors(settings.successor.as_slice())
        );
        store.run_maintenance().await;
        assert_eq!(store.get_view().get_relay_count(), 3);
    }
    assert_eq!(open_store(&chain[0], &host).get_view().get_relay_count(), 3);
}

#[tokio::test]
async fn authority_that_waits_for_its_peers_signs_once_a_successor_removes_them() {
    let network = Network::new(3, 1);
    let authority = network.start_authority(0).await;
    let _relay = network.start_relay(0).await;
    wait_until("the relay has published", || {
        authority.get_status().reachable_relay_count == 1
    })
    .await;
    let next = DirectorySettings::new(network.settings.authorities[..1].into(), true);
    let signers = Vec::from_iter(
        network
            .authority_hosts
            .iter()
            .map(|host| Signer::new(&host.key)),
    );
    let successor = sign_successor(&network.settings, &next, &signers);
    let next = network.settings.apply_successor(&successor).unwrap();
    authority.get_handle().reload_network(&next);
    wait_until("the authority lists the relay", || {
        authority.get_status().directory.relay_count == 1
    })
    .await;
}

#[test]
fn edited_address_overrides_earlier_successors_but_not_later_ones() {
    let ((signers, first), host) = (create_signers(1), Host::new());
    let move_to_port = |port| {
        let mut settings = first.clone();
        settings.authorities[0].address.set_port(port);
        settings
    };
    let read_port_and_serial = |configured: &DirectorySettings| {
        let settings = open_store(configured, &host).get_settings();
        (
            settings.authorities[0].address.port(),
            settings.get_serial(),
        )
    };
    let adopt_port = |configured: &DirectorySettings, port| {
        let network = &open_store(configured, &host).network;
        network.confirm_serial(network.get_settings().get_serial());
        let successor = sign_successor(&network.get_settings(), &move_to_port(port), &signers);
        assert!(network.adopt_successors(&[successor]));
    };
    adopt_port(&first, 2);
    assert_eq!(read_port_and_serial(&first), (2, 1));
    for _ in 0..2 {
        assert_eq!(read_port_and_serial(&move_to_port(3)), (3, 1));
    }
    adopt_port(&move_to_port(3), 4);
    assert_eq!(read_port_and_serial(&move_to_port(3)), (4, 2));
}

#[test]
fn edited_address_overrides_an_earlier_successor_that_arrives_later() {
    let ((signers, first), host) = (create_signers(3), Host::new());
    let (mut moved, mut edited) = (first.clone(), first.clone());
    moved.authorities[0].address.set_port(2);
    let successor = sign_successor(&first, &moved, &signers);
    open_store(&first, &host);
    edited.authorities[0].address.set_port(3);
    let network = &open_store(&edited, &host).network;
    assert!(network.adopt_successors(&[successor]));
    let port = network.get_settings().authorities[0].address.port();
    assert_eq!(port, 3, "an earlier successor ended the edit");
    // The successor may equally be the newer one.
    assert_eq!(network.get_settings().authorities[1..], moved.authorities);
    network.confirm_serial(1);
    assert_eq!(
        open_store(&edited, &host).get_settings(),
        network.get_settings()
    );
}

#[test]
fn new_node_keeps_its_address_beside_that_of_a_successor_before_its_first_download() {
    let ((signers, first), host) = (create_signers(1), Host::new());
    let move_to_port = |port| {
        let mut settings = first.clone();
        settings.authorities[0].address.set_port(port);
        settings
    };
    let list_ports = |store: &ListStore| {
        let authorities = &store.get_settings().authorities;
        Vec::from_iter(authorities.iter().map(|server| server.address.port()))
    };
    let adopt_port = |store: &ListStore, port| {
        let successor = sign_successor(&store.get_settings(), &move_to_port(port), &signers);
        assert!(store.network.adopt_successors(&[successor]));
    };
    let store = open_store(&move_to_port(3), &host);
    adopt_port(&store, 2);
    assert_eq!(list_ports(&store), [2, 3]);
    store.network.confirm_serial(1);
    let store = open_store(&move_to_port(3), &host);
    assert_eq!(list_ports(&store), [2, 3]);
    let shown = crate::load_current_settings(move_to_port(3), host.data_directory.get_path());
    assert_eq!(shown.unwrap().authorities, move_to_port(2).authorities);
    adopt_port(&store, 4);
    assert_eq!(list_ports(&store), [4]);
}

#[test]
fn successor_that_the_disk_has_not_taken_passes_to_the_next_program() {
    let ((_, chain), host) = (create_chain(), Host::new());
    let store = open_store(&chain[0], &host);
    let pause = host
        .data_directory
        .pause_writes(std::time::Duration::MAX)
        .unwrap();
    assert!(
        store
            .network
            .adopt_successors(&[chain[1].successor.clone().unwrap()])
    );
    // Every write to this directory fails.
    let path = host.data_directory.get_path().join("absent");
    let directory =
        finchway_storage::DataDirectory::take_over(&path, None, pause.list_pending_writes());
    let store = ListStore::open(chain[0].clone(), None, Some(directory.into())).unwrap();
    assert_eq!(store.get_settings().authorities, chain[1].authorities);
}

#[test]
fn edited_signed_file_overrides_its_own_successor_and_requires_a_restart() {
    let ((signers, first), hosts) = (create_signers(3), [Host::new(), Host::new()]);
    let (mut moved, mut edited) = (first.clone(), first.clone());
    moved.authorities[0].address.set_port(2);
    let successor = sign_successor(&first, &moved, &signers);
    edited.authorities[0].address.set_port(3);
    edited.edited_serial = 1;
    let network = &open_store(&first.apply_successor(&successor).unwrap(), &hosts[0]).network;
    let message = network.check_reloadable(&edited).unwrap_err().to_string();
    assert!(message.contains("the edit requires a restart"), "{message}");

    let network = &open_store(&edited, &hosts[1]).network;
    assert!(network.adopt_successors(&[successor]));
    assert_eq!(network.get_settings().authorities, edited.authorities);
    network.check_reloadable(&edited).unwrap();
}

#[tokio::test]
async fn successor_that_follows_a_download_ends_an_edit() {
    let (network, host) = (Network::new(1, 1), Host::new());
    let _nodes = (
        network.start_authority(0).await,
        network.start_relay(0).await,
    );
    let (first, mut moved) = (&network.settings, network.settings.clone());
    moved.authorities[0].address = host.address;
    open_store(&moved, &host);
    let store = open_store(first, &host);
    // The lists are fresh slightly before the download is recorded in this file.
    let read_origin = || {
        host.data_directory
            .read_file("network-origin.json")
            .unwrap()
    };
    let edited_origin = read_origin();
    let _client = crate::Subscriber::start_with_store(store.clone(), None);
    wait_until("the client has recorded a complete download", || {
        read_origin() != edited_origin
    })
    .await;
    let signers = [Signer::new(&network.authority_hosts[0].key)];
    assert!(
        store
            .network
            .adopt_successors(&[sign_successor(first, &moved, &signers)])
    );
    assert_eq!(store.get_settings().authorities, moved.authorities);
}

#[test]
fn inline_authorities_keep_the_serial_of_the_successor_that_established_them() {
    let ((_, chain), host) = (create_chain(), Host::new());
    open_store(&chain[1], &host);
    let inline_settings = DirectorySettings::new(chain[1].authorities.clone(), false);
    assert_eq!(
        open_store(&inline_settings, &host)
            .get_settings()
            .get_serial(),
        1
    );
}

#[test]
fn edited_address_keeps_a_successors_moves_of_the_other_authorities() {
    let ((signers, mut configured), host) = (create_signers(3), Host::new());
    let mut expected = configured.clone();
    expected.authorities[0].address.set_port(2);
    let successor = sign_successor(&configured, &expected, &signers);
    assert!(
        open_store(&configured, &host)
            .network
            .adopt_successors(&[successor])
    );
    for (index, port) in [(1, 3), (2, 4), (2, 4), (0, 5)] {
        configured.authorities[index].address.set_port(port);
        expected.authorities[index].address.set_port(port);
        let settings = open_store(&configured, &host).get_settings();
        assert_eq!(settings.authorities, expected.authorities, "port {port}");
        assert_eq!(settings.get_serial(), 1);
    }
}

#[test]
fn reload_of_the_signed_file_ends_an_edit() {
    let ((_, chain), host) = (create_chain(), Host::new());
    open_store(&chain[1], &host);
    let mut edited = DirectorySettings::new(chain[1].authorities.clone(), false);
    edited.authorities[0].address.set_port(2);
    let network = &open_store(&edited, &host).network;
    assert_eq!(network.get_settings().authorities, edited.authorities);
    network.check_reloadable(&chain[1]).unwrap();
    network.reload_settings(&chain[1]);
    assert_eq!(network.get_settings().authorities, chain[1].authorities);
}

/// Returns the settings of each serial, in which that authority of `network` is the only one.
fn rotate_authorities(network: &Network) -> Vec<DirectorySettings> {
    let select_host = |host: &Host| DirectorySettings::new(vec![host.get_server_address()], true);
    let mut chain = vec![select_host(&network.authority_hosts[0])];
    for hosts in network.authority_hosts.windows(2) {
        let current = chain.last().unwrap();
        let successor = sign_successor(
            current,
            &select_host(&hosts[1]),
            &[Signer::new(&hosts[0].key)],
        );
        chain.push(current.apply_successor(&successor).unwrap());
    }
    chain
}

#[tokio::test]
async fn new_authority_gets_the_age_of_an_absent_relay_from_its_predecessor() {
    let mut network = Network::new(2, 1);
    let history = RelayHistory {
        identity: network.relay_hosts[0].key.get_identity(),
        first_listed_hour: (get_unix_time() / HOUR_SECONDS) as u32 - 240,
        absence_hours: 1,
        downtime_hours: 1,
    };
    let directory = &network.authority_hosts[0].data_directory;
    directory
        .save_state("relay-history.json", 1, &[history])
        .unwrap();
    network.finish_authority(0, false).await;
    network.settings = rotate_authorities(&network).remove(1);
    let (authorities, _relay) = (
        network.start_authorities().await,
        network.start_relay(0).await,
    );
    wait_until("the relay has its age", || {
        let relays = authorities[1].get_handle().list_relays();
        relays.iter().any(|relay| relay.age_hours >= 240)
    })
    .await;
}

#[tokio::test]
async fn authority_with_an_empty_disk_recovers_earlier_successors_from_a_relay() {
    let mut network = Network::new(3, 1);
    let chain = rotate_authorities(&network);
    network.settings = chain[1].clone();
    let relay = network.start_relay(0).await;
    relay
        .publisher
        .get_subscriber()
        .get_handle()
        .reload_network(&chain[2]);
    network.settings = chain[2].clone();
    let authority = network.start_authority(2).await;
    wait_until("the authority serves both successors", || {
        let network = &authority.get_handle().0.network;
        network.find_successors(&chain[0].get_version()).len() == 2
    })
    .await;
}

#[test]
fn recovered_successors_must_be_signed_and_lead_to_the_present_authorities() {
    let (signer, chain) = create_chain();
    let network = &create_store(&chain[2]).network;
    network.recover_chain(vec![sign_successor(&chain[0], &chain[1], &[])]);
    network.recover_chain(vec![sign_successor(
        &chain[0],
        &create_signers(1).1,
        &[signer],
    )]);
    assert_eq!(network.find_successors(&chain[0].get_version()), []);
}

#[tokio::test]
async fn authority_that_was_replaced_two_successors_ago_starts_with_the_newest_file() {
    let mut network = Network::new(3, 0);
    for settings in rotate_authorities(&network) {
        network.settings = settings;
        let status = network.start_authority(0).await.get_status();
        assert_eq!(
            status.directory.network_serial,
            network.settings.get_serial()
        );
        network.finish_authority(0, false).await;
    }
}

#[tokio::test]
async fn authority_whose_peers_were_all_replaced_adopts_the_successor_from_a_relay() {
    let mut network = Network::new(3, 1);
    let first = network.settings.clone();
    let next = DirectorySettings::new(first.authorities[..1].into(), true);
    let signers = [1, 2].map(|index| Signer::new(&network.authority_hosts[index].key));
    let successor = sign_successor(&first, &next, &signers);
    let authority = network.start_authority(0).await;
    network.settings = first.apply_successor(&successor).unwrap();
    let _relay = network.start_relay(0).await;
    wait_until("the authority lists the relay", || {
        authority.get_status().directory.relay_count == 1
    })
    .await;
}

#[test]
fn reload_accepts_reordered_authorities() {
    let (signers, first) = create_signers(3);
    let successor = sign_successor(&first, &create_signers(3).1, &signers);
    let network = &create_store(&first).network;
    let mut reordered = first.clone();
    for expected_serial in [0, 1] {
        reordered.authorities.rotate_left(1);
        network.check_reloadable(&reordered).unwrap();
        network.reload_settings(&reordered);
        assert_eq!(network.get_settings().get_serial(), expected_serial);
        network.adopt_successors(std::slice::from_ref(&successor));
    }
}

#[test]
fn signed_file_can_be_edited_back_to_the_first_address() {
    let ((signers, first), host) = (create_signers(1), Host::new());
    let (mut moved, mut edited) = (first.clone(), first.clone());
    moved.authorities[0].address.set_port(2);
    let successor = sign_successor(&first, &moved, &signers);
    assert!(
        open_store(&first, &host)
            .network
            .adopt_successors(&[successor])
    );
    edited.edited_serial = 1;
    assert_eq!(
        open_store(&edited, &host).get_settings().authorities,
        first.authorities
    );
}

#[test]
fn successor_of_a_former_network_does_not_override_a_move() {
    let ((_, former_chain), host) = (create_chain(), Host::new());
    open_store(&former_chain[1], &host);
    let (signers, first) = create_signers(1);
    let mut moved = first.clone();
    moved.authorities[0].address.set_port(2);
    let network = &open_store(&first, &host).network;
    network.confirm_serial(0);
    assert!(network.adopt_successors(&[sign_successor(&first, &moved, &signers)]));
    assert_eq!(network.get_settings().authorities, moved.authorities);
    assert_eq!(
        open_store(&first, &host).get_settings().authorities,
        moved.authorities
    );
}

#[test]
fn reload_accepts_a_reordered_signed_file_after_its_successor() {
    let [(signers, first), (second_signers, second), (_, third)] = [3; 3].map(create_signers);
    let second = first.apply_successor(&sign_successor(&first, &second, &signers));
    let (mut second, host) = (second.unwrap(), Host::new());
    let network = &open_store(&second, &host).network;
    assert!(network.adopt_successors(&[sign_successor(&second, &third, &second_signers)]));
    second.authorities.reverse();
    (second.successor, second.edited_serial) = (None, 1);
    network.check_reloadable(&second).unwrap();
    network.reload_settings(&second);
    assert_eq!(network.get_settings().authorities, third.authorities);
    assert_eq!(
        open_store(&second, &host).get_settings().authorities,
        third.authorities
    );
}

#[test]
fn saved_successor_with_a_changed_value_stops_the_start() {
    let ((_, chain), host) = (create_chain(), Host::new());
    let mut successor = chain[1].successor.clone().unwrap();
    successor.serial ^= 2;
    let directory = host.data_directory.clone();
    directory
        .save_state("network.json", 1, &[successor])
        .unwrap();
    let error = ListStore::open(chain[0].clone(), None, Some(directory)).err();
    let message = error.expect("the start fails").to_string();
    assert!(message.contains("network.json\" is damaged"), "{message}");
}

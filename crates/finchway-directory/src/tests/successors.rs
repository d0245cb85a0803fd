//! Which successors a node adopts.

use super::{
    fixture::{Host, Network, wait_until},
    synthetic::{START, Signer, create_entries, create_signers, create_store, deliver_lists},
};
use crate::{DirectorySettings, Successor, store::ListStore, time::get_unix_time};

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

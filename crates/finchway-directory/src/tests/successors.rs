//! Which successors a node adopts.

use super::synthetic::{
    START, Signer, create_entries, create_signers, create_store, deliver_lists,
};
use crate::{DirectorySettings, Successor};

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

//! Records and signed lists that are made without a network.

use std::{net::SocketAddr, sync::Arc};

use finchway_protocol::{
    handshake::OnionPublicKey,
    identity::{Identity, IdentityKey},
};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::fixture::ALL_ROLES;
use crate::{
    AuthorityAddress, DirectorySettings, ExitPolicy, NetworkView, RelayRecord,
    authority::slots::assign_slots,
    list::{Entry, SignedList},
    store::ListStore,
    time::UnixTime,
    update::{DiffError, Update},
};

/// A Unix time at the start of an hour.
pub const START: UnixTime = 1_800_000_000;

/// Returns a relay with every role, in a public subnet that depends on `index`.
pub fn create_record(index: usize) -> RelayRecord {
    let mut rng = StdRng::seed_from_u64(index as u64);
    let address = [
        11 + (index / 256 % 80) as u8,
        index as u8,
        rng.random(),
        rng.random(),
    ];
    RelayRecord {
        identity: Identity(rng.random()),
        addresses: vec![SocketAddr::from((address, 9001))],
        onion_key: OnionPublicKey(rng.random()),
        roles: ALL_ROLES,
        exit_policy: ExitPolicy::default(),
        family: None,
        details: Default::default(),
    }
}

pub fn create_entry(record: RelayRecord, weight: u32) -> Entry {
    Entry::new(Arc::new(record), weight, 0)
}

pub fn create_entries(indexes: impl IntoIterator<Item = usize>) -> Vec<Entry> {
    indexes
        .into_iter()
        .map(|index| create_entry(create_record(index), 100))
        .collect()
}

pub fn parse_policy(rules: &[&str]) -> ExitPolicy {
    rules.iter().map(|rule| rule.parse().unwrap()).collect()
}

/// The list-making part of an authority.
pub struct Signer {
    pub key: IdentityKey,
    pub list: Option<SignedList>,
}

impl Signer {
    pub fn new(key: &IdentityKey) -> Self {
        Self {
            key: IdentityKey::from_seed(key.as_seed()),
            list: None,
        }
    }

    pub fn sign_entries(&mut self, entries: Vec<Entry>, signed_at: UnixTime) -> SignedList {
        self.sign_with_view(entries, &NetworkView::from_records([], true), signed_at)
    }

    pub fn sign_with_view(
        &mut self,
        entries: Vec<Entry>,
        view: &NetworkView,
        signed_at: UnixTime,
    ) -> SignedList {
        let slots = assign_slots(self.list.as_ref(), entries, view, signed_at);
        self.list
            .insert(SignedList::new(slots, signed_at, &self.key))
            .clone()
    }
}

pub fn create_signers(count: usize) -> (Vec<Signer>, DirectorySettings) {
    let signers: Vec<_> = (0..count)
        .map(|_| Signer::new(&IdentityKey::generate()))
        .collect();
    let authorities = signers.iter().map(|signer| AuthorityAddress {
        address: ([127, 0, 0, 1], 0).into(),
        identity: signer.key.get_identity(),
    });
    let settings = DirectorySettings::new(authorities.collect(), false);
    (signers, settings)
}

pub fn create_store(settings: &DirectorySettings) -> Arc<ListStore> {
    ListStore::open(settings.clone(), None, None).unwrap()
}

/// Gives `store` the diffs that a cache with `lists` would send it, and returns the errors.
pub fn deliver_lists(store: &ListStore, lists: &[SignedList], now: UnixTime) -> Vec<DiffError> {
    let failures = store.apply_update(Update::new(lists, &store.get_known_lists(now)), now);
    failures.into_iter().map(|(_, error)| error).collect()
}

//! Decides between a node's configured authorities and the successors that it has saved.
//!
//! An unsigned set has no serial. The node therefore records when its operator last changed it: the
//! changed addresses are newer than the successors that were saved by then, and older than those that
//! follow its next complete download. A successor has no date, so one that arrives in between may be
//! older or newer, and the node keeps the addresses of both. The same holds for a new node's first set.

use std::collections::BTreeSet;

use finchway_protocol::identity::Identity;
use finchway_storage::DataDirectory;
use serde::{Deserialize, Serialize};

use crate::{AuthorityAddress, DirectorySettings, Successor};

const FILE_NAME: &str = "network-origin.json";
const FILE_VERSION: u32 = 1;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// Sorted, so that their order is no change.
    authorities: Vec<AuthorityAddress>,
    configured_serial: u32,
    #[serde(default)]
    edited_serial: u32,
    /// The last successor that the node had when it first read these settings.
    adopted_serial: u32,
    /// The authorities whose addresses the operator has changed since that successor.
    edited_authorities: BTreeSet<Identity>,
    /// These unsigned settings are a new node's first, so any of their addresses may be an edit.
    #[serde(default)]
    is_initial: bool,
    /// The serial of the first complete download after the edit.
    confirmed_serial: Option<u32>,
}

impl Origin {
    /// Damage is not fatal: every saved successor then counts as newer than the settings.
    pub fn load(data_directory: &DataDirectory) -> Option<Self> {
        data_directory
            .load_state(FILE_NAME, FILE_VERSION)
            .inspect_err(|error| tracing::warn!("{error}"))
            .unwrap_or_default()
    }

    pub fn new(settings: &DirectorySettings, previous: Option<&Self>, chain: &[Successor]) -> Self {
        let mut authorities = settings.authorities.clone();
        authorities.sort_unstable_by_key(|server| (server.identity, server.address));
        let mut origin = Self {
            authorities,
            configured_serial: settings.get_serial(),
            edited_serial: settings.edited_serial,
            adopted_serial: settings.edited_serial,
            edited_authorities: BTreeSet::new(),
            is_initial: false,
            confirmed_serial: None,
        };
        let saved_serial = find_saved_serial(settings, chain);
        // The unchanged addresses of such a file are current too.
        if settings.edited_serial >= saved_serial.max(1) {
            origin.edited_authorities.extend(settings.get_identities());
        }
        let Some(previous) = previous else {
            origin.is_initial =
                chain.is_empty() && settings.successor.is_none() && settings.edited_serial == 0;
            return origin;
        };
        if previous.authorities == origin.authorities
            && previous.configured_serial == origin.configured_serial
            && previous.edited_serial == origin.edited_serial
        {
            return previous.clone();
        }
        origin.adopted_serial = saved_serial.max(settings.edited_serial);
        if settings.successor.is_none() && origin.edited_authorities.is_empty() {
            let is_edited = |identity: &Identity| {
                previous.has_edits_at(origin.adopted_serial)
                    && previous.edited_authorities.contains(identity)
                    || !origin
                        .find_addresses(*identity)
                        .eq(previous.find_addresses(*identity))
            };
            let identities = settings.get_identities().into_iter();
            origin.edited_authorities = identities.filter(is_edited).collect();
        }
        origin
    }

    pub fn has_identities(&self, identities: &[Identity]) -> bool {
        BTreeSet::from_iter(self.authorities.iter().map(|server| &server.identity))
            == BTreeSet::from_iter(identities)
    }

    fn find_addresses(&self, identity: Identity) -> impl Iterator<Item = &AuthorityAddress> {
        (self.authorities.iter()).filter(move |server| server.identity == identity)
    }

    pub fn save_to(&self, data_directory: &DataDirectory) {
        if let Err(error) = data_directory.save_state(FILE_NAME, FILE_VERSION, self) {
            tracing::warn!("{error}");
        }
    }

    /// Returns `settings` after the successors of `chain`, with the edits that are newer than those.
    ///
    /// Unsigned settings take the serial of an older successor with the same identities. Peers
    /// would otherwise send that successor again, and a signature would reuse its serial.
    pub fn apply_chain(
        &self,
        mut settings: DirectorySettings,
        chain: &[Successor],
    ) -> DirectorySettings {
        if settings.successor.is_none() {
            let identities = settings.get_identities();
            let is_superseded = |successor: &&Successor| {
                successor.serial <= self.adopted_serial && successor.get_identities() == identities
            };
            if let Some(successor) = chain.iter().rfind(is_superseded) {
                settings.authorities = successor.authorities.clone();
                settings.successor = Some(successor.clone());
            }
        }
        let mut settings = chain.iter().fold(settings, |settings, successor| {
            settings.apply_successor(successor).unwrap_or(settings)
        });
        self.apply_edits(&mut settings);
        settings
    }

    /// Puts the edited addresses before those of the successor in `settings`, or in their place if
    /// that successor is known to be older. Initial addresses follow the successor's.
    pub fn apply_edits(&self, settings: &mut DirectorySettings) {
        let serial = settings.get_serial();
        if serial == 0 || !self.has_edits_at(serial) {
            return;
        }
        let authorities = &mut settings.authorities;
        for server in self.authorities.iter().filter(|_| self.is_initial) {
            let is_same_authority = |other: &AuthorityAddress| other.identity == server.identity;
            if let Some(index) = authorities.iter().rposition(is_same_authority)
                && !authorities.contains(server)
            {
                authorities.insert(index + 1, *server);
            }
        }
        for &identity in &self.edited_authorities {
            if let Some(index) = authorities
                .iter()
                .position(|server| server.identity == identity)
            {
                authorities.retain(|server| {
                    server.identity != identity
                        || serial > self.adopted_serial && !self.authorities.contains(server)
                });
                authorities.splice(index..index, self.find_addresses(identity).copied());
            }
        }
    }

    /// Initial addresses are this node's fallback, and may be retired, so no other node gets them.
    pub fn without_initial_addresses(self) -> Self {
        Self {
            is_initial: false,
            ..self
        }
    }

    pub fn is_edited(&self, identity: &Identity) -> bool {
        self.edited_authorities.contains(identity)
    }

    fn has_edits_at(&self, serial: u32) -> bool {
        (self.confirmed_serial).is_none_or(|confirmed| serial <= confirmed.max(self.adopted_serial))
    }

    /// Makes the successors after `serial` end the edits. Returns whether that is a change.
    pub fn confirm_serial(&mut self, serial: u32) -> bool {
        let is_change = self.confirmed_serial.is_none()
            && (self.is_initial || !self.edited_authorities.is_empty());
        if is_change {
            self.confirmed_serial = Some(serial);
        }
        is_change
    }
}

/// Returns the last serial in `chain` that belongs to the network of `settings`, or else 0.
fn find_saved_serial(settings: &DirectorySettings, chain: &[Successor]) -> u32 {
    let configured_identities = settings.get_identities();
    let (mut serial, mut identities) = (0, configured_identities.clone());
    for successor in chain {
        let next_identities = successor.get_identities();
        if successor.predecessors == identities || next_identities == configured_identities {
            (serial, identities) = (successor.serial, next_identities);
        }
    }
    serial
}

//! Decides between a node's configured authorities and the successors that it has saved.
//!
//! An unsigned set has no serial. The node therefore records when its operator last changed it: the
//! changed addresses are newer than the successors that were saved by then, and older than later ones.

use std::{collections::BTreeSet, path::Path};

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
    /// The last successor that the node had when it first read these settings.
    adopted_serial: u32,
    /// The authorities whose addresses the operator has changed since that successor.
    edited_authorities: BTreeSet<Identity>,
}

impl Origin {
    /// Damage is not fatal: every saved successor then counts as newer than the settings.
    pub fn load(data_directory: &Path) -> Option<Self> {
        finchway_storage::load_state(&data_directory.join(FILE_NAME), FILE_VERSION)
            .inspect_err(|error| tracing::warn!("{error}"))
            .unwrap_or_default()
    }

    pub fn new(settings: &DirectorySettings, previous: Option<&Self>, chain: &[Successor]) -> Self {
        let mut authorities = settings.authorities.clone();
        authorities.sort_unstable_by_key(|server| (server.identity, server.address));
        let mut origin = Self {
            authorities,
            configured_serial: settings.get_serial(),
            adopted_serial: 0,
            edited_authorities: BTreeSet::new(),
        };
        let Some(previous) = previous else {
            return origin;
        };
        if previous.authorities == origin.authorities
            && previous.configured_serial == origin.configured_serial
        {
            return previous.clone();
        }
        origin.adopted_serial = chain.last().map_or(0, |successor| successor.serial);
        if settings.successor.is_none() {
            let is_edited = |identity: &Identity| {
                origin.adopted_serial == previous.adopted_serial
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
        if (1..=self.adopted_serial).contains(&settings.get_serial()) {
            for &identity in &self.edited_authorities {
                let is_edited = |server: &AuthorityAddress| server.identity == identity;
                let authorities = &mut settings.authorities;
                if let Some(index) = authorities.iter().position(is_edited) {
                    authorities.retain(|server| !is_edited(server));
                    authorities.splice(index..index, self.find_addresses(identity).copied());
                }
            }
        }
        settings
    }
}

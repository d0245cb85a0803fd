//! Decides between a node's configured authorities and the successors that it has saved.
//!
//! An unsigned set has no serial. The node therefore records when its operator last changed it: that
//! set is newer than the successors that were saved by then, and older than later ones.

use std::path::Path;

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
        let configured_serial = settings.get_serial();
        let adopted_serial = previous.map_or(0, |previous| {
            if previous.authorities == authorities
                && previous.configured_serial == configured_serial
            {
                previous.adopted_serial
            } else {
                chain.last().map_or(0, |successor| successor.serial)
            }
        });
        Self {
            authorities,
            configured_serial,
            adopted_serial,
        }
    }

    pub fn save_to(&self, data_directory: &DataDirectory) {
        if let Err(error) = data_directory.save_state(FILE_NAME, FILE_VERSION, self) {
            tracing::warn!("{error}");
        }
    }

    /// Returns `settings` after the successors of `chain` that are newer.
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
            settings.successor = chain.iter().rfind(is_superseded).cloned();
        }
        chain.iter().fold(settings, |settings, successor| {
            settings.apply_successor(successor).unwrap_or(settings)
        })
    }
}

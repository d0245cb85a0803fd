//! Relays that a client's file names by a nickname, or by the start of an identity.
//!
//! Anybody can give a relay a nickname, or search for a key with a given start. So a name must match
//! exactly one relay when it is first used, and then stays pinned to that relay's identity.

use std::{collections::BTreeMap, fmt};

use finchway_client::PathSettings;
use finchway_directory::{DirectoryError, RelaySummary};
use finchway_protocol::identity::Identity;
use finchway_storage::{DataDirectory, StorageError};
use serde::{Deserialize, Serialize};

const PINS_FILE_NAME: &str = "relay-names.json";
const PINS_FILE_VERSION: u32 = 1;

/// As many digits as `status` shows.
const MIN_PREFIX_LENGTH: usize = 8;
/// That of a nickname, in characters. Longer text can only be meant as an identity.
const MAX_NAME_LENGTH: usize = 32;

/// In the order of [`RelayLists`].
const KEYS: [&str; 4] = ["guards", "middles", "exits", "excluded_relays"];

#[derive(Clone, Deserialize, Serialize)]
#[serde(try_from = "String", into = "String")]
pub enum RelayReference {
    Identity(Identity),
    /// In lowercase.
    Name(String),
}

impl TryFrom<String> for RelayReference {
    type Error = <Identity as std::str::FromStr>::Err;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let is_prefix = |name: &str| {
            name.len() < 2 * size_of::<Identity>()
                && name.bytes().all(|byte| byte.is_ascii_hexdigit())
        };
        match text.trim() {
            name if !name.is_empty()
                && (name.chars().count() <= MAX_NAME_LENGTH || is_prefix(name)) =>
            {
                Ok(Self::Name(name.to_ascii_lowercase()))
            }
            identity => identity.parse().map(Self::Identity),
        }
    }
}

impl From<RelayReference> for String {
    fn from(reference: RelayReference) -> Self {
        match reference {
            RelayReference::Identity(identity) => identity.to_string(),
            RelayReference::Name(name) => name,
        }
    }
}

/// The values of [`KEYS`].
#[derive(Clone)]
pub struct RelayLists(pub [Vec<RelayReference>; 4]);

impl RelayLists {
    /// Sets the lists of `paths`, without the names for which `find_identity` returns `None`.
    pub fn apply_to(
        &self,
        paths: &mut PathSettings,
        find_identity: impl Fn(&str) -> Option<Identity>,
    ) -> Result<(), DirectoryError> {
        let resolve = |reference: &RelayReference| match reference {
            RelayReference::Identity(identity) => Some(*identity),
            RelayReference::Name(name) => find_identity(name),
        };
        [
            paths.guards,
            paths.middles,
            paths.exits,
            paths.excluded_relays,
        ] = self
            .0
            .each_ref()
            .map(|list| list.iter().filter_map(resolve).collect());
        let mut named_relays = [&paths.guards, &paths.middles, &paths.exits]
            .into_iter()
            .flatten();
        match named_relays.find(|relay| paths.excluded_relays.contains(relay)) {
            Some(relay) => Err(reject_key(
                "excluded_relays",
                format_args!("{relay} is also listed in `guards`, `middles` or `exits`"),
            )),
            None => Ok(()),
        }
    }

    /// Returns each name with its key.
    fn iter_names(&self) -> impl Iterator<Item = (&'static str, &String)> {
        KEYS.into_iter().zip(&self.0).flat_map(|(key, list)| {
            list.iter().filter_map(move |reference| match reference {
                RelayReference::Identity(_) => None,
                RelayReference::Name(name) => Some((key, name)),
            })
        })
    }
}

/// The identity that each name had at its first use.
#[derive(Default, PartialEq, Deserialize, Serialize)]
pub struct NamePins {
    identities: BTreeMap<String, Identity>,
}

impl NamePins {
    pub fn load(data_directory: &DataDirectory) -> Result<Self, StorageError> {
        Ok((data_directory.load_state(PINS_FILE_NAME, PINS_FILE_VERSION)?).unwrap_or_default())
    }

    pub fn save(&self, data_directory: &DataDirectory) -> Result<(), StorageError> {
        data_directory.save_state(PINS_FILE_NAME, PINS_FILE_VERSION, self)
    }

    pub fn get_identity(&self, name: &str) -> Option<Identity> {
        self.identities.get(name).copied()
    }

    pub fn covers_names(&self, lists: &RelayLists) -> bool {
        lists
            .iter_names()
            .all(|(_, name)| self.identities.contains_key(name))
    }

    /// Returns pins for exactly the names of `lists`. Only new names are looked up in `relays`.
    pub fn pin_names(
        &self,
        lists: &RelayLists,
        relays: &[RelaySummary],
    ) -> Result<Self, DirectoryError> {
        let mut identities = BTreeMap::new();
        for (key, name) in lists.iter_names() {
            let identity = match self.get_identity(name) {
                Some(identity) => identity,
                None => find_relay(name, relays).map_err(|cause| reject_key(key, cause))?,
            };
            tracing::info!("{name:?} in {key} means relay {identity}");
            identities.insert(name.clone(), identity);
        }
        Ok(Self { identities })
    }
}

/// A nickname that looks like the start of an identity could stand in for an absent relay, so it never matches.
fn find_relay(name: &str, relays: &[RelaySummary]) -> Result<Identity, String> {
    let is_prefix =
        name.len() >= MIN_PREFIX_LENGTH && name.bytes().all(|byte| byte.is_ascii_hexdigit());
    let is_match = |relay: &&RelaySummary| match is_prefix {
        true => relay.identity.to_string().starts_with(name),
        false => {
            (relay.nickname.as_ref()).is_some_and(|nickname| nickname.eq_ignore_ascii_case(name))
        }
    };
    match Vec::from_iter(relays.iter().filter(is_match))[..] {
        [relay] => Ok(relay.identity),
        [] => Err(format!(
            "{name:?} is neither the nickname of a listed relay, nor the first {MIN_PREFIX_LENGTH} \
             or more digits of its identity; see `finchway relays`"
        )),
        [first, second, ..] => Err(format!(
            "{name:?} matches several relays, such as {} and {}; use a full identity",
            first.identity, second.identity
        )),
    }
}

fn reject_key(key: &'static str, cause: impl fmt::Display) -> DirectoryError {
    let cause = cause.to_string();
    DirectoryError::InvalidSetting { key, cause }
}

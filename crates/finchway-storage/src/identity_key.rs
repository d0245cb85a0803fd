//! The file that holds a node's long-term private key.

use std::path::Path;

use finchway_protocol::identity::{Identity, IdentityKey};
use serde::{Deserialize, Serialize};
use zeroize::Zeroize;

use crate::{StorageError, StoredKey, load_key, load_or_store_key};

const FILE_NAME: &str = "identity.key";

#[derive(Serialize, Deserialize)]
struct KeyFile {
    identity: Identity,
    #[serde(with = "hex")]
    seed: [u8; 32],
}

impl StoredKey for KeyFile {
    const FORMAT_VERSION: u32 = 1;
    const MISMATCH_CAUSE: &str = "its seed does not match its identity";
    type Key = IdentityKey;

    fn from_key(key: &IdentityKey) -> Self {
        Self {
            identity: key.get_identity(),
            seed: *key.as_seed(),
        }
    }

    fn to_key(&self) -> Option<IdentityKey> {
        Some(IdentityKey::from_seed(&self.seed)).filter(|key| key.get_identity() == self.identity)
    }
}

impl Drop for KeyFile {
    fn drop(&mut self) {
        self.seed.zeroize();
    }
}

/// Returns the identity key in `data_directory`, and creates the directory and the key if absent.
///
/// An unreadable or damaged key is an error and stays unchanged. This function does not need the
/// daemon's lock, so that `finchway keygen` can print the identity of a running daemon.
pub fn load_or_create_identity_key(data_directory: &Path) -> Result<IdentityKey, StorageError> {
    load_or_store_identity_key(data_directory, IdentityKey::generate)
}

/// Like [`load_or_create_identity_key`], with `create_key` as the source of a new key.
pub fn load_or_store_identity_key(
    data_directory: &Path,
    create_key: impl FnOnce() -> IdentityKey,
) -> Result<IdentityKey, StorageError> {
    load_or_store_key::<KeyFile>(&data_directory.join(FILE_NAME), create_key)
}

/// Returns the identity key in `data_directory` if there is one, and writes nothing.
pub fn load_identity_key(data_directory: &Path) -> Result<Option<IdentityKey>, StorageError> {
    load_key::<KeyFile>(&data_directory.join(FILE_NAME))
}

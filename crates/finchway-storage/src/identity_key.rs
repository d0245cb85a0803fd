//! The file that holds a node's long-term private key.

use std::path::Path;

use finchway_protocol::identity::{Identity, IdentityKey};
use serde::{Deserialize, Serialize};
use zeroize::Zeroize;

use crate::{StorageError, file};

const FILE_NAME: &str = "identity.key";
const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct StoredKey {
    /// Every 32-byte value is a valid seed, so only this copy of the public key detects damage.
    identity: Identity,
    #[serde(with = "hex")]
    seed: [u8; 32],
}

impl Drop for StoredKey {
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
    file::create_directory(data_directory)?;
    // Without this lock, two processes that start together could each create a key.
    let _creation_lock = file::lock_directory(data_directory)?;

    match load_identity_key(data_directory)? {
        Some(key) => Ok(key),
        None => store_key(&data_directory.join(FILE_NAME), create_key()),
    }
}

/// Returns the identity key in `data_directory` if there is one, and writes nothing.
pub fn load_identity_key(data_directory: &Path) -> Result<Option<IdentityKey>, StorageError> {
    let path = data_directory.join(FILE_NAME);
    match file::load_state(&path, FORMAT_VERSION) {
        Ok(stored_key) => stored_key.map(|key| verify_key(&path, &key)).transpose(),
        Err(StorageError::DamagedState { path, cause }) => {
            Err(StorageError::DamagedKey { path, cause })
        }
        Err(error) => Err(error),
    }
}

fn verify_key(path: &Path, stored_key: &StoredKey) -> Result<IdentityKey, StorageError> {
    let key = IdentityKey::from_seed(&stored_key.seed);
    if key.get_identity() != stored_key.identity {
        return Err(StorageError::DamagedKey {
            path: path.to_owned(),
            cause: "its seed does not match its identity".to_owned(),
        });
    }
    Ok(key)
}

fn store_key(path: &Path, key: IdentityKey) -> Result<IdentityKey, StorageError> {
    let stored_key = StoredKey {
        identity: key.get_identity(),
        seed: *key.as_seed(),
    };
    file::store_state(path, FORMAT_VERSION, &stored_key)?;
    tracing::info!(?path, "created a new identity key");
    Ok(key)
}

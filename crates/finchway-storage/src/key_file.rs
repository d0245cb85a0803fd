//! Files that each hold one long-term private key, which is never replaced.

use std::path::Path;

use serde::{Serialize, de::DeserializeOwned};

use crate::{StorageError, file};

/// The content of a key file. Any bytes are a valid private key, so it also has the public key, which
/// detects damage.
pub trait StoredKey: Serialize + DeserializeOwned {
    const FORMAT_VERSION: u32;
    /// Says that [`Self::to_key`] has failed, and names the fields.
    const MISMATCH_CAUSE: &str;
    type Key;

    fn from_key(key: &Self::Key) -> Self;

    /// Returns `None` if the private key does not match the public key.
    fn to_key(&self) -> Option<Self::Key>;
}

/// Returns the key at `path`. If it is absent, stores the result of `create_key` there, and creates the
/// directory too. An unreadable or damaged key is an error and stays unchanged.
pub fn load_or_store_key<T: StoredKey>(
    path: &Path,
    create_key: impl FnOnce() -> T::Key,
) -> Result<T::Key, StorageError> {
    // Creating the directory blocks on a frozen file system even if it exists.
    if let Ok(Some(key)) = load_key::<T>(path) {
        return Ok(key);
    }
    let directory = path.parent().unwrap_or(path);
    file::create_directory(directory)?;
    // Without this lock, two processes that start together could each create a key.
    let _creation_lock = file::lock_directory(directory)?;
    if let Some(key) = load_key::<T>(path)? {
        return Ok(key);
    }
    let key = create_key();
    file::store_state(path, T::FORMAT_VERSION, &T::from_key(&key))?;
    tracing::info!(?path, "created a new identity key");
    Ok(key)
}

/// Returns the key at `path` if there is one, and writes nothing.
pub fn load_key<T: StoredKey>(path: &Path) -> Result<Option<T::Key>, StorageError> {
    let verify_key = |stored_key: T| {
        stored_key.to_key().ok_or_else(|| StorageError::DamagedKey {
            path: path.to_owned(),
            cause: T::MISMATCH_CAUSE.to_owned(),
        })
    };
    match file::load_state(path, T::FORMAT_VERSION) {
        Ok(stored_key) => stored_key.map(verify_key).transpose(),
        Err(StorageError::DamagedState { path, cause }) => {
            Err(StorageError::DamagedKey { path, cause })
        }
        Err(error) => Err(error),
    }
}

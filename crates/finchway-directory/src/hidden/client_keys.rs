//! The keys with which a client opens private services, and which key it uses for which service.

use std::{collections::BTreeMap, fmt, path::Path, str::FromStr};

use finchway_protocol::handshake::{OnionKey, OnionPublicKey};
use finchway_storage::{
    StorageError, StoredKey, load_key, load_or_store_key, load_state, store_state,
};
use serde::{Deserialize, Serialize};
use zeroize::Zeroize;

use super::{
    KeyName, ServiceName,
    name::{decode_base32_key, encode_base32},
};

const KEY_FILE_PREFIX: &str = "client";
const ASSIGNMENTS_FILE_NAME: &str = "service-clients.json";
const ASSIGNMENTS_FILE_VERSION: u32 = 1;

/// The public half of a client's X25519 key. Its text form is 52 base32 characters, as in Tor, so
/// it cannot be mistaken for an identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct ClientPublicKey(pub OnionPublicKey);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected a client's key of 52 characters, as `finchway service-key` prints it")]
pub struct ClientKeyError;

impl FromStr for ClientPublicKey {
    type Err = ClientKeyError;

    fn from_str(text: &str) -> Result<Self, ClientKeyError> {
        // The exchange fails for a point of low order, whatever the private key.
        let is_usable = |key: &_| OnionKey::from_bytes(&[1; 32]).exchange(key).is_some();
        let key = decode_base32_key(text.trim()).map(OnionPublicKey);
        key.filter(is_usable).map(Self).ok_or(ClientKeyError)
    }
}

impl TryFrom<String> for ClientPublicKey {
    type Error = ClientKeyError;

    fn try_from(text: String) -> Result<Self, ClientKeyError> {
        text.parse()
    }
}

impl From<ClientPublicKey> for String {
    fn from(key: ClientPublicKey) -> Self {
        encode_base32(&key.0.0)
    }
}

impl fmt::Display for ClientPublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&String::from(*self))
    }
}

/// Returns the key in the file `client-NAME.key`, and creates it if it is absent.
pub fn load_or_create_client_key(
    data_directory: &Path,
    name: &KeyName,
) -> Result<OnionKey, StorageError> {
    let path = name.to_path(data_directory, KEY_FILE_PREFIX);
    load_or_store_key::<KeyFile>(&path, OnionKey::generate)
}

/// Returns the key in the file `client-NAME.key` if there is one.
pub fn load_client_key(
    data_directory: &Path,
    name: &KeyName,
) -> Result<Option<OnionKey>, StorageError> {
    load_key::<KeyFile>(&name.to_path(data_directory, KEY_FILE_PREFIX))
}

#[derive(Serialize, Deserialize)]
struct KeyFile {
    public_key: ClientPublicKey,
    #[serde(with = "hex")]
    private_key: [u8; 32],
}

impl StoredKey for KeyFile {
    const FORMAT_VERSION: u32 = 1;
    const MISMATCH_CAUSE: &str = "its private_key does not match its public_key";
    type Key = OnionKey;

    fn from_key(key: &OnionKey) -> Self {
        Self {
            public_key: ClientPublicKey(key.get_public_key()),
            private_key: *key.as_bytes(),
        }
    }

    fn to_key(&self) -> Option<OnionKey> {
        Some(OnionKey::from_bytes(&self.private_key))
            .filter(|key| key.get_public_key() == self.public_key.0)
    }
}

impl Drop for KeyFile {
    fn drop(&mut self) {
        self.private_key.zeroize();
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyAssignment {
    pub key_name: KeyName,
    /// Opens the service to programs that a web page could direct.
    pub allow_any_program: bool,
}

/// The key for each private service that the client uses.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyAssignments(pub BTreeMap<ServiceName, KeyAssignment>);

impl KeyAssignments {
    pub fn load(data_directory: &Path) -> Result<Self, StorageError> {
        let path = data_directory.join(ASSIGNMENTS_FILE_NAME);
        load_state(&path, ASSIGNMENTS_FILE_VERSION).map(Option::unwrap_or_default)
    }

    /// Waits for the disk. Only the holder of the data directory's lock may call it.
    pub fn save(&self, data_directory: &Path) -> Result<(), StorageError> {
        let path = data_directory.join(ASSIGNMENTS_FILE_NAME);
        store_state(&path, ASSIGNMENTS_FILE_VERSION, self)
    }
}

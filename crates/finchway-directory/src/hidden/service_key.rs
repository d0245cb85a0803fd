//! The private key of a service's name, and its file.

use std::{fmt, path::Path};

use ed25519_dalek::{
    Sha512, Signature, VerifyingKey,
    hazmat::{ExpandedSecretKey, raw_sign},
};
use finchway_storage::{StorageError, StoredKey, load_or_store_key};
use rand::Rng;
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, Zeroizing};

use super::{Day, KeyName, ServiceName};
use crate::secret::derive_secret;

const FILE_PREFIX: &str = "service";
const NONCE_PREFIX_LABEL: &[u8] = b"blinded nonce prefix";

/// An Ed25519 key in its expanded form: a scalar and a nonce prefix. Blinding needs no seed, and the
/// keys that programs bring through Tor's control protocol have none.
#[derive(Clone)]
pub struct ServiceKey {
    expanded_bytes: Zeroizing<[u8; 64]>,
    name: ServiceName,
}

impl ServiceKey {
    pub fn generate() -> Self {
        let mut bytes = Zeroizing::new([0; 64]);
        rand::rng().fill_bytes(&mut *bytes);
        // Other programs expect the scalar of an exported key to be clamped.
        let scalar = bytes.first_chunk_mut().expect("a scalar has 32 bytes");
        *scalar = curve25519_dalek::scalar::clamp_integer(*scalar);
        Self::from_expanded_bytes(&bytes)
    }

    pub fn from_expanded_bytes(bytes: &[u8; 64]) -> Self {
        let public_key = VerifyingKey::from(&ExpandedSecretKey::from_bytes(bytes));
        Self {
            expanded_bytes: Zeroizing::new(*bytes),
            name: ServiceName::from_bytes(public_key.to_bytes())
                .expect("a clamped scalar gives a point of prime order"),
        }
    }

    /// Returns the key in the file `service-NAME.key`, and creates it if it is absent.
    pub fn load_or_create(data_directory: &Path, name: &KeyName) -> Result<Self, StorageError> {
        Self::load_or_store(data_directory, name, Self::generate)
    }

    /// Like [`Self::load_or_create`], with the result of `create_key` instead of a random key.
    pub fn load_or_store(
        data_directory: &Path,
        name: &KeyName,
        create_key: impl FnOnce() -> Self,
    ) -> Result<Self, StorageError> {
        load_or_store_key::<KeyFile>(&name.to_path(data_directory, FILE_PREFIX), create_key)
    }

    pub fn as_expanded_bytes(&self) -> &[u8; 64] {
        &self.expanded_bytes
    }

    pub fn get_name(&self) -> ServiceName {
        self.name
    }

    /// Signs for the blinded key of `day`. The blinded secret reveals this key, so it is never kept.
    pub(super) fn sign_blinded(&self, day: Day, message: &[u8]) -> Signature {
        let factor = self.name.compute_blinding_factor(day);
        let mut key = ExpandedSecretKey::from_bytes(&self.expanded_bytes);
        key.scalar *= factor;
        // One nonce under the keys of two days would reveal the scalar.
        let label = [NONCE_PREFIX_LABEL, factor.as_bytes()].concat();
        key.hash_prefix = *derive_secret(&key.hash_prefix, &label);
        raw_sign::<Sha512>(&key, message, &VerifyingKey::from(&key))
    }
}

impl fmt::Debug for ServiceKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "ServiceKey({:.8})", self.name)
    }
}

#[derive(Serialize, Deserialize)]
struct KeyFile {
    hostname: ServiceName,
    #[serde(with = "hex")]
    expanded_key: [u8; 64],
}

impl StoredKey for KeyFile {
    const FORMAT_VERSION: u32 = 1;
    const MISMATCH_CAUSE: &str = "its expanded_key does not match its hostname";
    type Key = ServiceKey;

    fn from_key(key: &ServiceKey) -> Self {
        Self {
            hostname: key.name,
            expanded_key: *key.expanded_bytes,
        }
    }

    fn to_key(&self) -> Option<ServiceKey> {
        Some(ServiceKey::from_expanded_bytes(&self.expanded_key))
            .filter(|key| key.name == self.hostname)
    }
}

impl Drop for KeyFile {
    fn drop(&mut self) {
        self.expanded_key.zeroize();
    }
}

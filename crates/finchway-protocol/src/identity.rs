//! Long-term Ed25519 identities of relays, authorities, endpoints and clients.

use std::{fmt, str::FromStr};

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use zeroize::Zeroizing;

pub type Signature = [u8; 64];

/// A node's public key. Its text form is 64 hexadecimal digits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Identity(pub [u8; 32]);

impl Identity {
    /// Returns whether `signature` came from [`IdentityKey::sign_message`] with these arguments.
    #[must_use]
    pub fn verify_signature(&self, context: &str, message: &[u8], signature: &[u8]) -> bool {
        UnparsedPublicKey::new(&ED25519, &self.0)
            .verify(&prepend_context(context, message), signature)
            .is_ok()
    }
}

/// The private key of an [`Identity`].
pub struct IdentityKey {
    seed: Zeroizing<[u8; 32]>,
    key_pair: Ed25519KeyPair,
}

impl IdentityKey {
    pub fn generate() -> Self {
        Self::from_seed(&crate::random::generate_secret())
    }

    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self {
            seed: Zeroizing::new(*seed),
            key_pair: Ed25519KeyPair::from_seed_unchecked(seed)
                .expect("every 32-byte value is an Ed25519 seed"),
        }
    }

    pub fn as_seed(&self) -> &[u8; 32] {
        &self.seed
    }

    pub fn to_pkcs8(&self) -> Zeroizing<Vec<u8>> {
        let document = self.key_pair.to_pkcs8v1();
        Zeroizing::new(document.expect("a valid key encodes").as_ref().to_vec())
    }

    pub fn get_identity(&self) -> Identity {
        let public_key = self.key_pair.public_key().as_ref().try_into();
        Identity(public_key.expect("an Ed25519 public key has 32 bytes"))
    }

    /// Signs `message`. `context` names its kind, so that a signature is valid for no other kind.
    pub fn sign_message(&self, context: &str, message: &[u8]) -> Signature {
        let signature = self.key_pair.sign(&prepend_context(context, message));
        let signature = signature.as_ref().try_into();
        signature.expect("an Ed25519 signature has 64 bytes")
    }
}

fn prepend_context(context: &str, message: &[u8]) -> Vec<u8> {
    [b"finchway ", context.as_bytes(), b"\0", message].concat()
}

#[derive(Debug, thiserror::Error)]
#[error("an identity is 64 hexadecimal digits, as `finchway keygen` prints it: {0}")]
pub struct ParseIdentityError(hex::FromHexError);

impl FromStr for Identity {
    type Err = ParseIdentityError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        // `from_hex` checks the length first, and reports bytes instead of characters.
        let mut characters = text.trim().char_indices();
        if let Some((index, c)) = characters.find(|(_, character)| !character.is_ascii_hexdigit()) {
            return Err(ParseIdentityError(hex::FromHexError::InvalidHexCharacter {
                c,
                index,
            }));
        }
        hex::FromHex::from_hex(text.trim())
            .map(Self)
            .map_err(ParseIdentityError)
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&hex::encode(self.0))
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Identity({self:.8})")
    }
}

impl Serialize for Identity {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(self)
        } else {
            self.0.serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Identity {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            let text = String::deserialize(deserializer)?;
            text.parse().map_err(de::Error::custom)
        } else {
            Deserialize::deserialize(deserializer).map(Self)
        }
    }
}

//! Families: relays that one operator runs.
//!
//! The relays share a secret from which each derives the same signing key. A list then needs one
//! short identifier per relay, where mutual declarations would grow with the square of a family.

use std::fmt;

use aws_lc_rs::digest::{SHA256, digest};
use finchway_protocol::identity::{Identity, IdentityKey};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use zeroize::Zeroizing;

use crate::secret::derive_secret;

const SIGNATURE_CONTEXT: &str = "family membership 1";
const MIN_SECRET_LENGTH: usize = 16;

pub type FamilyId = [u8; 12];

/// The text that all relays of a family have in their configuration. It prints and serializes as
/// `<redacted>`.
#[derive(Clone, PartialEq, Eq)]
pub struct FamilySecret(Zeroizing<[u8; 32]>);

impl TryFrom<String> for FamilySecret {
    type Error = String;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let text = Zeroizing::new(text);
        if text.trim().len() < MIN_SECRET_LENGTH {
            return Err(format!(
                "expected at least {MIN_SECRET_LENGTH} characters, such as the output of \
                 `openssl rand -hex 16`"
            ));
        }
        Ok(Self(derive_secret(text.trim().as_bytes(), b"family key")))
    }
}

impl fmt::Debug for FamilySecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("<redacted>")
    }
}

impl<'de> Deserialize<'de> for FamilySecret {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        // The deserializer's own message quotes a value of another type.
        String::deserialize(deserializer)
            .map_err(|_| "expected a quoted string".to_owned())
            .and_then(Self::try_from)
            .map_err(de::Error::custom)
    }
}

impl Serialize for FamilySecret {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&format_args!("{self:?}"))
    }
}

/// Proof that a relay knows its family's secret. Without it a stranger could join a family to
/// use up its weight cap.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FamilyProof {
    family_key: Identity,
    signature: Vec<u8>,
}

impl FamilyProof {
    pub fn new(secret: &FamilySecret, member: &Identity) -> Self {
        let key = IdentityKey::from_seed(&secret.0);
        Self {
            family_key: key.get_identity(),
            signature: key.sign_message(SIGNATURE_CONTEXT, &member.0).into(),
        }
    }

    pub fn is_valid_for(&self, member: &Identity) -> bool {
        self.family_key
            .verify_signature(SIGNATURE_CONTEXT, &member.0, &self.signature)
    }

    pub fn get_family_id(&self) -> FamilyId {
        let hash = digest(&SHA256, &self.family_key.0);
        *hash
            .as_ref()
            .first_chunk()
            .expect("a SHA-256 hash is longer than a family identifier")
    }
}

//! A service's name, and the daily key that hides it from the stores.

use std::{fmt, str::FromStr};

use aws_lc_rs::digest::{SHA3_256, SHA512, digest};
use curve25519_dalek::{EdwardsPoint, Scalar, edwards::CompressedEdwardsY};
use data_encoding::BASE32_NOPAD_NOCASE;
use serde::{Deserialize, Serialize};

use super::Day;

const SUFFIX: &str = ".finch";
const LABEL_LENGTH: usize = 56;
/// The version and the checksum's prefix are Tor's, since programs derive a label from a key.
const VERSION: u8 = 3;
const CHECKSUM_PREFIX: &[u8] = b".onion checksum";
const BLINDING_LABEL: &[u8] = b"finchway service key blinding 1\0";

/// A service's Ed25519 public key. Its text form is `LABEL.finch`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct ServiceName([u8; 32]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NameError {
    #[error("expected a service's hostname: {LABEL_LENGTH} characters, then {SUFFIX}")]
    NotServiceHostname,
    #[error("the service's hostname has a character other than a to z and 2 to 7")]
    InvalidCharacter,
    #[error("the service's hostname does not match its checksum; it is probably mistyped")]
    ChecksumMismatch,
    #[error("the service's hostname has version {0}, expected {VERSION}")]
    UnsupportedVersion(u8),
    #[error("the service's hostname is not a valid public key")]
    InvalidKey,
}

impl ServiceName {
    /// Rejects a point outside the prime-order subgroup. With a torsion component, one key would have
    /// eight names, and anybody can sign for a point of small order.
    pub fn from_bytes(bytes: [u8; 32]) -> Result<Self, NameError> {
        let is_valid = |point: EdwardsPoint| point.is_torsion_free() && !point.is_small_order();
        (CompressedEdwardsY(bytes).decompress().is_some_and(is_valid))
            .then_some(Self(bytes))
            .ok_or(NameError::InvalidKey)
    }

    /// Returns `None` unless `host` ends in a label of 56 characters and `.finch`. Ignores case,
    /// subdomains and a trailing dot.
    pub fn parse_host(host: &str) -> Option<Result<Self, NameError>> {
        let host = host.strip_suffix('.').unwrap_or(host);
        let (labels, suffix) = host.split_at_checked(host.len().checked_sub(SUFFIX.len())?)?;
        let label = labels.rsplit('.').next()?;
        (suffix.eq_ignore_ascii_case(SUFFIX) && label.chars().count() == LABEL_LENGTH)
            .then(|| Self::parse_label(label))
    }

    fn parse_label(label: &str) -> Result<Self, NameError> {
        let bytes = BASE32_NOPAD_NOCASE.decode(label.as_bytes());
        let bytes: [u8; 35] = (bytes.ok().and_then(|bytes| bytes.try_into().ok()))
            .ok_or(NameError::InvalidCharacter)?;
        let [key @ .., first, second, version] = bytes;
        if [first, second] != compute_checksum(&key, version) {
            Err(NameError::ChecksumMismatch)
        } else if version != VERSION {
            Err(NameError::UnsupportedVersion(version))
        } else {
            Self::from_bytes(key)
        }
    }

    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    /// Returns the hostname without `.finch`.
    pub fn to_label(&self) -> String {
        encode_base32(&[&self.0[..], &compute_checksum(&self.0, VERSION), &[VERSION]].concat())
    }

    pub fn blind(&self, day: Day) -> BlindedKey {
        let point = CompressedEdwardsY(self.0).decompress();
        let point = point.expect("a name is a curve point") * self.compute_blinding_factor(day);
        BlindedKey(point.compress().0)
    }

    pub(super) fn compute_blinding_factor(&self, day: Day) -> Scalar {
        let input = [BLINDING_LABEL, &self.0, &day.0.to_be_bytes()].concat();
        let hash = digest(&SHA512, &input).as_ref().try_into();
        Scalar::from_bytes_mod_order_wide(&hash.expect("a SHA-512 hash has 64 bytes"))
    }
}

fn compute_checksum(key: &[u8; 32], version: u8) -> [u8; 2] {
    let hash = digest(&SHA3_256, &[CHECKSUM_PREFIX, key, &[version]].concat());
    *hash.as_ref().first_chunk().expect("a hash has 32 bytes")
}

pub(super) fn encode_base32(bytes: &[u8]) -> String {
    BASE32_NOPAD_NOCASE.encode(bytes).to_ascii_lowercase()
}

pub(super) fn decode_base32_key(text: &str) -> Option<[u8; 32]> {
    let bytes = BASE32_NOPAD_NOCASE.decode(text.as_bytes());
    bytes.ok()?.try_into().ok()
}

impl FromStr for ServiceName {
    type Err = NameError;

    fn from_str(text: &str) -> Result<Self, NameError> {
        Self::parse_host(text.trim()).unwrap_or(Err(NameError::NotServiceHostname))
    }
}

impl TryFrom<String> for ServiceName {
    type Error = NameError;

    fn try_from(text: String) -> Result<Self, NameError> {
        text.parse()
    }
}

impl From<ServiceName> for String {
    fn from(name: ServiceName) -> Self {
        name.to_label() + SUFFIX
    }
}

impl fmt::Display for ServiceName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&String::from(*self))
    }
}

impl fmt::Debug for ServiceName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "ServiceName({self:.8})")
    }
}

/// The key that signs one day's descriptors. Only those who know the name can link it to the name,
/// or to another day's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct BlindedKey(pub [u8; 32]);

impl BlindedKey {
    /// Returns the host of a descriptor stream's target.
    pub fn to_host(&self) -> String {
        encode_base32(&self.0)
    }

    pub fn parse_host(host: &str) -> Option<Self> {
        decode_base32_key(host).map(Self)
    }
}

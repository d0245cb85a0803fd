//! A new set of authorities, signed by a majority of those that it replaces.

use aws_lc_rs::digest::{SHA256, digest};
use finchway_protocol::identity::{Identity, IdentityKey, Signature};
use serde::{Deserialize, Serialize};

use crate::{
    AuthorityAddress, DirectorySettings,
    codec::{deserialize_bounded, encode_value},
    settings::{MAX_AUTHORITIES, compute_majority},
};

/// A node that has missed more successors than this needs a newer network file.
pub const MAX_CHAIN_LENGTH: usize = 64;
pub const MAX_AUTHORITY_ADDRESSES: usize = 4 * MAX_AUTHORITIES;
const SIGNATURE_CONTEXT: &str = "network successor 1";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Successor {
    /// Counts the network's successors, so that an earlier one cannot be replayed.
    pub serial: u32,
    /// The sorted identities of the replaced authorities. Only a node that has exactly these adopts
    /// the successor, so a node configured with a later set is never moved back.
    #[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_AUTHORITIES>")]
    pub predecessors: Vec<Identity>,
    #[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_AUTHORITY_ADDRESSES>")]
    pub authorities: Vec<AuthorityAddress>,
    #[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_AUTHORITIES>")]
    pub signatures: Vec<AuthoritySignature>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AuthoritySignature {
    identity: Identity,
    #[serde(with = "hex")]
    signature: Signature,
}

impl Successor {
    /// Returns an unsigned successor of `current`.
    pub fn new(current: &DirectorySettings, authorities: Vec<AuthorityAddress>) -> Self {
        Self {
            serial: current.get_serial().saturating_add(1),
            predecessors: current.get_identities(),
            authorities,
            signatures: Vec::new(),
        }
    }

    /// Signs with `key`, and keeps one valid signature of each predecessor.
    pub fn add_signature(&mut self, key: &IdentityKey) {
        self.signatures.push(AuthoritySignature {
            identity: key.get_identity(),
            signature: key.sign_message(SIGNATURE_CONTEXT, &self.encode_content()),
        });
        self.signatures = self.iter_valid_signatures().cloned().collect();
    }

    /// Returns how many more predecessors must sign.
    pub fn count_missing_signatures(&self) -> usize {
        compute_majority(self.predecessors.len())
            .saturating_sub(self.iter_valid_signatures().count())
    }

    /// Returns whether a majority of the predecessors has signed, but none has signed this content.
    pub fn is_edited(&self) -> bool {
        let signers = (self.predecessors.iter()).filter(|identity| {
            self.signatures
                .iter()
                .any(|entry| entry.identity == **identity)
        });
        signers.count() >= compute_majority(self.predecessors.len())
            && self.iter_valid_signatures().next().is_none()
    }

    pub(crate) fn get_identities(&self) -> Vec<Identity> {
        DirectorySettings::new(self.authorities.clone(), false).get_identities()
    }

    /// Returns whether this successor is meant for a node that has `version`.
    pub(crate) fn follows_version(&self, version: &NetworkVersion) -> bool {
        self.serial > version.serial
            && NetworkVersion::new(version.serial, &self.predecessors) == *version
    }

    fn iter_valid_signatures(&self) -> impl Iterator<Item = &AuthoritySignature> {
        let content = self.encode_content();
        self.predecessors.iter().filter_map(move |identity| {
            self.signatures.iter().find(|entry| {
                entry.identity == *identity
                    && identity.verify_signature(SIGNATURE_CONTEXT, &content, &entry.signature)
            })
        })
    }

    fn encode_content(&self) -> Vec<u8> {
        encode_value(&(self.serial, &self.predecessors, &self.authorities))
    }
}

/// Tells a server which authorities the sender of a request has.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NetworkVersion {
    serial: u32,
    identities_hash: Vec<u8>,
}

impl NetworkVersion {
    /// Returns this version's serial if it has the identities of `other`.
    pub fn get_serial_for(&self, other: &Self) -> Option<u32> {
        (self.identities_hash == other.identities_hash).then_some(self.serial)
    }

    pub fn new(serial: u32, identities: &[Identity]) -> Self {
        Self {
            serial,
            identities_hash: digest(&SHA256, &encode_value(identities)).as_ref().into(),
        }
    }
}

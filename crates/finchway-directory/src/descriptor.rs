//! A relay's self-signed description.

use std::io;

use finchway_protocol::identity::{Identity, IdentityKey};
use serde::{Deserialize, Serialize};

use crate::{RelayRecord, family::FamilyProof, record::validate_addresses, signed::SignedBytes};

const SIGNATURE_CONTEXT: &str = "relay descriptor 2";

/// A descriptor has no timestamp or revision. An authority takes one only from the relay itself,
/// over TLS, so a relay with an old disk or a wrong clock can always replace its descriptor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Descriptor {
    pub record: RelayRecord,
    /// The relay's own claim, in bytes per second.
    pub bandwidth: u64,
    pub family_proof: Option<FamilyProof>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignedDescriptor(SignedBytes);

impl SignedDescriptor {
    pub fn new(descriptor: Descriptor, key: &IdentityKey) -> Self {
        Self(SignedBytes::new(SIGNATURE_CONTEXT, &descriptor, key))
    }

    /// Returns the descriptor if it is well formed and describes `sender`, who signed it.
    pub fn verify_sender(self, sender: &Identity) -> io::Result<Descriptor> {
        let descriptor = self.0.decode_unverified()?;
        let Descriptor {
            record,
            family_proof,
            ..
        } = &descriptor;
        if record.identity != *sender || !self.0.is_signed_by(SIGNATURE_CONTEXT, sender) {
            return Err(io::Error::other(
                "the descriptor is not signed by its sender",
            ));
        }
        let valid_proof = family_proof
            .as_ref()
            .filter(|proof| proof.is_valid_for(sender));
        if record.family != valid_proof.map(FamilyProof::get_family_id) {
            return Err(io::Error::other(
                "the descriptor has no valid proof of its family",
            ));
        }
        validate_addresses(&record.addresses)
            .map_err(|cause| io::Error::other(format!("the list of addresses {cause}")))?;
        record.details.validate().map_err(io::Error::other)?;
        Ok(descriptor)
    }
}

//! A relay's self-signed description.

use std::io;

use finchway_protocol::identity::{Identity, IdentityKey};
use serde::{Deserialize, Serialize};

use crate::{RelayRecord, codec::encode_value, family::FamilyProof, record::validate_addresses};

const SIGNATURE_CONTEXT: &str = "relay descriptor 1";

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
pub struct SignedDescriptor {
    descriptor: Box<Descriptor>,
    signature: Vec<u8>,
}

impl SignedDescriptor {
    pub fn new(descriptor: Descriptor, key: &IdentityKey) -> Self {
        Self {
            signature: key
                .sign_message(SIGNATURE_CONTEXT, &encode_value(&descriptor))
                .into(),
            descriptor: Box::new(descriptor),
        }
    }

    /// Returns the descriptor if it is well formed and describes `sender`, who signed it.
    pub fn verify_sender(self, sender: &Identity) -> io::Result<Descriptor> {
        let Descriptor {
            record,
            family_proof,
            ..
        } = &*self.descriptor;
        let message = encode_value(&self.descriptor);
        if record.identity != *sender
            || !sender.verify_signature(SIGNATURE_CONTEXT, &message, &self.signature)
        {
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
        Ok(*self.descriptor)
    }
}

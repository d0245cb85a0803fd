//! What a hidden service, its gateways and its clients exchange. `docs/protocol.md` has the sequence.

use std::{fmt, time::Duration};

use aws_lc_rs::{
    digest::{SHA256, digest},
    hkdf::{HKDF_SHA256, Salt},
    hmac,
};
use serde::{Deserialize, Serialize};

use crate::{
    ProtocolError,
    handshake::{OnionKey, OnionPublicKey},
    identity::Identity,
    random::generate_secret,
    wire::implement_wire_with_postcard,
};

/// A descriptor and a `Gateways` message list at most this many gateways. Both have a fixed size.
pub const MAX_GATEWAY_ENTRIES: usize = 6;

/// A service may send this many `Gateways` messages on a circuit at any time, and one more for each
/// [`GATEWAY_UPDATE_INTERVAL`] of its age. More would let it mark the circuit for a client's guard.
const GATEWAY_UPDATE_BURST: u64 = 4;
const GATEWAY_UPDATE_INTERVAL: Duration = Duration::from_secs(60);

const PROOF_LABEL: &[u8] = b"finchway service client proof";

/// Returns how many `Gateways` messages a circuit may have carried by `circuit_age`.
pub fn compute_gateway_update_limit(circuit_age: Duration) -> u64 {
    GATEWAY_UPDATE_BURST + circuit_age.as_secs() / GATEWAY_UPDATE_INTERVAL.as_secs()
}

/// Names a service at one gateway, which cannot derive the service's name from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GatewayHandle(pub [u8; 16]);

/// The preimage of a [`GatewayHandle`]. Clients know only the handle, so they cannot listen under it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListenerSecret(pub [u8; 32]);

impl ListenerSecret {
    pub fn generate() -> Self {
        Self(*generate_secret())
    }

    pub fn derive_handle(&self) -> GatewayHandle {
        let hash = digest(&SHA256, &self.0);
        GatewayHandle(*hash.as_ref().first_chunk().expect("a hash has 32 bytes"))
    }
}

impl fmt::Debug for ListenerSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ListenerSecret(redacted)")
    }
}

/// Where a client can join a service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GatewayEntry {
    pub gateway: Identity,
    pub handle: GatewayHandle,
    /// The service reaches the gateways of different groups through different guards.
    pub group: u8,
}

/// At most [`MAX_GATEWAY_ENTRIES`] entries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<GatewayEntry>")]
pub struct GatewayList(Vec<GatewayEntry>);

impl TryFrom<Vec<GatewayEntry>> for GatewayList {
    type Error = ProtocolError;

    fn try_from(entries: Vec<GatewayEntry>) -> Result<Self, ProtocolError> {
        (entries.len() <= MAX_GATEWAY_ENTRIES)
            .then_some(Self(entries))
            .ok_or(ProtocolError::LimitExceeded {
                name: "gateway entries",
                limit: MAX_GATEWAY_ENTRIES,
            })
    }
}

impl From<GatewayList> for Vec<GatewayEntry> {
    fn from(list: GatewayList) -> Self {
        list.0
    }
}

/// Shows that the client of one end-to-end handshake has the private half of `client_key`.
///
/// Unlike a signature, it convinces only the service, which could have computed it too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientProof {
    pub client_key: OnionPublicKey,
    pub tag: [u8; 32],
}

impl ClientProof {
    /// Returns `None` if `instance_key` is a point of low order.
    pub fn create(
        client_key: &OnionKey,
        instance_key: &OnionPublicKey,
        transcript_hash: &[u8; 32],
    ) -> Option<Self> {
        let tag = hmac::sign(
            &derive_proof_key(client_key, instance_key)?,
            transcript_hash,
        );
        Some(Self {
            client_key: client_key.get_public_key(),
            tag: tag.as_ref().try_into().expect("the tag has 32 bytes"),
        })
    }

    pub fn is_valid(&self, instance_key: &OnionKey, transcript_hash: &[u8; 32]) -> bool {
        derive_proof_key(instance_key, &self.client_key)
            .is_some_and(|key| hmac::verify(&key, transcript_hash, &self.tag).is_ok())
    }
}

fn derive_proof_key(own_key: &OnionKey, peer_key: &OnionPublicKey) -> Option<hmac::Key> {
    let secret = Salt::new(HKDF_SHA256, &[]).extract(&*own_key.exchange(peer_key)?);
    let key = secret.expand(&[PROOF_LABEL], hmac::HMAC_SHA256);
    Some(key.expect("one hash is within HKDF's length limit").into())
}

implement_wire_with_postcard!(
    GatewayHandle,
    ListenerSecret,
    GatewayList,
    Option<ClientProof>
);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proof_holds_only_for_its_client_instance_and_handshake() {
        let [client, instance, other] = [(); 3].map(|()| OnionKey::generate());
        let proof = ClientProof::create(&client, &instance.get_public_key(), &[1; 32]).unwrap();
        assert!(proof.is_valid(&instance, &[1; 32]));
        assert!(!proof.is_valid(&instance, &[2; 32]));
        assert!(!proof.is_valid(&other, &[1; 32]));
        for client_key in [other.get_public_key(), OnionPublicKey([0; 32])] {
            let claim = ClientProof {
                client_key,
                ..proof
            };
            assert!(!claim.is_valid(&instance, &[1; 32]));
        }
    }

    #[test]
    fn a_handle_is_the_first_half_of_the_hash_of_its_secret() {
        let handle = ListenerSecret([0; 32]).derive_handle();
        assert_eq!(hex::encode(handle.0), "66687aadf862bd776c8fc18b8e9f8e20");
    }

    #[test]
    fn a_list_with_too_many_entries_is_malformed() {
        let entry = GatewayEntry {
            gateway: Identity([1; 32]),
            handle: GatewayHandle([2; 16]),
            group: 0,
        };
        for (count, is_valid) in [
            (MAX_GATEWAY_ENTRIES, true),
            (MAX_GATEWAY_ENTRIES + 1, false),
        ] {
            let bytes = postcard::to_vec(&vec![entry; count]).unwrap();
            let result = postcard::from_bytes_exact::<GatewayList>(&bytes);
            assert_eq!(result.is_ok(), is_valid);
        }
    }
}

//! The circuit handshake: Noise NK between an anonymous client and one hop.
//!
//! The client calls [`Initiator::start`] and sends the request. The hop answers with
//! [`answer_handshake`], and the client passes the reply to [`Initiator::finish`].
//!
//! Each Noise payload is an [`ExtensionList`]: the client's offer, and the part that the hop accepts.
//! Noise encrypts and authenticates both, so the relays that carry them can neither read nor alter them.

mod service;
mod x25519;

use serde::{Deserialize, Serialize};
use snow::{Builder, HandshakeState};
use zeroize::{Zeroize, ZeroizeOnDrop};

pub use self::{
    service::{ServiceInitiator, ServiceRequest, ServiceResponder, answer_inner_handshake},
    x25519::{OnionKey, OnionPublicKey},
};
use crate::{
    ProtocolError,
    extension::{ExtensionList, ExtensionScope, ExtensionSet},
    identity::Identity,
    wire::implement_wire_with_postcard,
};

const NOISE_PROTOCOL_NAME: &str = "Noise_NK_25519_AESGCM_SHA256";
const PROLOGUE_PREFIX: &[u8] = b"finchway circuit handshake 4\0";
const KEY_ID_SIZE: usize = 4;
const NOISE_NK_TYPE: u8 = 0;

/// Relays pass on a handshake of any type up to this size. An ML-KEM-768 key adds 1,184 bytes to
/// Noise's 53, and an `Extend` with the longest host name still fits a large cell.
pub const MAX_HANDSHAKE_SIZE: usize = 1400;

/// The context in which a client signs [`HopKeys::transcript_hash`] for an endpoint.
pub const AUTHENTICATION_CONTEXT: &str = "client authentication";

/// The type, the first bytes of the hop's onion public key, and the first Noise message.
pub type HandshakeRequest = HandshakeMessage;
/// The second Noise message.
pub type HandshakeReply = HandshakeMessage;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<u8>")]
pub struct HandshakeMessage(Vec<u8>);

implement_wire_with_postcard!(HandshakeMessage);

impl TryFrom<Vec<u8>> for HandshakeMessage {
    type Error = ProtocolError;

    fn try_from(bytes: Vec<u8>) -> Result<Self, ProtocolError> {
        (bytes.len() <= MAX_HANDSHAKE_SIZE)
            .then_some(Self(bytes))
            .ok_or(ProtocolError::LimitExceeded {
                name: "handshake bytes",
                limit: MAX_HANDSHAKE_SIZE,
            })
    }
}

impl std::ops::Deref for HandshakeMessage {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

/// The secrets that a client shares with one hop of one circuit.
#[derive(Zeroize, ZeroizeOnDrop)]
pub struct HopKeys {
    /// Protects cells that travel away from the client.
    pub forward: [u8; 32],
    /// Protects cells that travel toward the client.
    pub backward: [u8; 32],
    /// Identifies this handshake. A client signs it to prove its identity to an endpoint.
    pub transcript_hash: [u8; 32],
    /// The circuit extensions that both sides support.
    #[zeroize(skip)]
    pub extensions: ExtensionSet,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum HandshakeError {
    #[error("the handshake request has an unknown type")]
    UnknownType,
    #[error("the handshake message has a malformed extension list")]
    MalformedExtensions,
    #[error("the handshake message has a malformed or oversized payload")]
    MalformedPayload,
    #[error("the handshake reply accepts an extension that was not offered")]
    UnofferedExtension,
    #[error("the handshake request names an onion key that this hop does not have")]
    UnknownOnionKey,
    #[error("the handshake message failed authentication: {0}")]
    Authentication(#[from] snow::Error),
}

/// A client's handshake that awaits the hop's reply.
pub struct Initiator {
    state: Box<HandshakeState>,
    offer: ExtensionList,
}

impl Initiator {
    /// Starts a handshake with the hop at `hop_position` (0 is the guard), and offers every extension.
    ///
    /// Fails only if `onion_key` is a point of low order.
    pub fn start(
        identity: &Identity,
        onion_key: &OnionPublicKey,
        hop_position: u8,
    ) -> Result<(Self, HandshakeRequest), HandshakeError> {
        let offer = ExtensionSet::all().to_list(ExtensionScope::Circuit);
        Self::start_with_offer(identity, onion_key, hop_position, offer)
    }

    /// Like [`Self::start`], and also fails if the request would exceed [`MAX_HANDSHAKE_SIZE`].
    pub fn start_with_offer(
        identity: &Identity,
        onion_key: &OnionPublicKey,
        hop_position: u8,
        offer: ExtensionList,
    ) -> Result<(Self, HandshakeRequest), HandshakeError> {
        let prologue = encode_prologue(NOISE_NK_TYPE, identity, hop_position);
        let header = create_header(NOISE_NK_TYPE, onion_key);
        Self::write_offer(create_initiator(&prologue, onion_key)?, header, offer)
    }

    pub fn finish(mut self, reply: &HandshakeReply) -> Result<HopKeys, HandshakeError> {
        let answer = read_message(&mut self.state, reply)?;
        self.accept_answer(&answer)
    }

    fn write_offer(
        mut state: Box<HandshakeState>,
        header: Vec<u8>,
        offer: ExtensionList,
    ) -> Result<(Self, HandshakeRequest), HandshakeError> {
        let request = write_message(&mut state, header, &offer)?;
        Ok((Self { state, offer }, request))
    }

    fn accept_answer(mut self, answer: &ExtensionList) -> Result<HopKeys, HandshakeError> {
        if !answer
            .0
            .keys()
            .all(|number| self.offer.0.contains_key(number))
        {
            return Err(HandshakeError::UnofferedExtension);
        }
        let extensions = ExtensionSet::all().negotiate_with(answer, ExtensionScope::Join);
        Ok(derive_hop_keys(&mut self.state, extensions))
    }
}

/// Answers `request` with the one of `onion_keys` that it names, and accepts those of
/// `extensions` that it offers.
///
/// Fails unless the client meant this `identity` and this `hop_position`, so a relay cannot
/// misreport a neighbour's position or claim another relay's onion key.
pub fn answer_handshake<'a>(
    identity: &Identity,
    onion_keys: impl IntoIterator<Item = &'a OnionKey>,
    hop_position: u8,
    extensions: ExtensionSet,
    request: &HandshakeRequest,
) -> Result<(HopKeys, HandshakeReply), HandshakeError> {
    let (onion_key, message) = select_onion_key(NOISE_NK_TYPE, onion_keys, request)?;
    let prologue = encode_prologue(NOISE_NK_TYPE, identity, hop_position);
    answer_offer(
        create_responder(&prologue, onion_key)?,
        message,
        extensions,
        ExtensionScope::Circuit,
    )
}

fn create_header(handshake_type: u8, onion_key: &OnionPublicKey) -> Vec<u8> {
    [&[handshake_type], &onion_key.0[..KEY_ID_SIZE]].concat()
}

/// Returns the key that the header of `request` names, and the Noise message after that header.
fn select_onion_key<'a>(
    handshake_type: u8,
    onion_keys: impl IntoIterator<Item = &'a OnionKey>,
    request: &[u8],
) -> Result<(&'a OnionKey, &[u8]), HandshakeError> {
    let (key_id, message) = request
        .strip_prefix(&[handshake_type])
        .and_then(|body| body.split_at_checked(KEY_ID_SIZE))
        .ok_or(HandshakeError::UnknownType)?;
    let onion_key = onion_keys
        .into_iter()
        .find(|key| key.get_public_key().0.starts_with(key_id))
        .ok_or(HandshakeError::UnknownOnionKey)?;
    Ok((onion_key, message))
}

fn create_initiator(
    prologue: &[u8],
    onion_key: &OnionPublicKey,
) -> Result<Box<HandshakeState>, HandshakeError> {
    let builder = create_builder(None).prologue(prologue)?;
    let builder = builder.remote_public_key(&onion_key.0)?;
    Ok(Box::new(builder.build_initiator()?))
}

fn create_responder(
    prologue: &[u8],
    onion_key: &OnionKey,
) -> Result<Box<HandshakeState>, HandshakeError> {
    let builder = create_builder(Some(onion_key)).prologue(prologue)?;
    let builder = builder.local_private_key(onion_key.as_bytes())?;
    Ok(Box::new(builder.build_responder()?))
}

fn answer_offer(
    mut state: Box<HandshakeState>,
    message: &[u8],
    extensions: ExtensionSet,
    scope: ExtensionScope,
) -> Result<(HopKeys, HandshakeReply), HandshakeError> {
    let offer = read_message(&mut state, message)?;
    let extensions = extensions.negotiate_with(&offer, scope);
    let answer = extensions.to_list(scope);
    let reply = write_message(&mut state, Vec::new(), &answer)?;
    Ok((derive_hop_keys(&mut state, extensions), reply))
}

fn read_message(
    state: &mut HandshakeState,
    message: &[u8],
) -> Result<ExtensionList, HandshakeError> {
    let mut payload = [0; MAX_HANDSHAKE_SIZE];
    let length = state.read_message(message, &mut payload)?;
    postcard::from_bytes_exact(&payload[..length]).map_err(|_| HandshakeError::MalformedExtensions)
}

fn write_message(
    state: &mut HandshakeState,
    header: Vec<u8>,
    extensions: &ExtensionList,
) -> Result<HandshakeMessage, HandshakeError> {
    let payload = postcard::to_vec(extensions).expect("an extension list has an encoding");
    write_payload(state, header, &payload)
}

fn write_payload(
    state: &mut HandshakeState,
    mut header: Vec<u8>,
    payload: &[u8],
) -> Result<HandshakeMessage, HandshakeError> {
    let mut message = [0; MAX_HANDSHAKE_SIZE];
    let length = state.write_message(payload, &mut message[..MAX_HANDSHAKE_SIZE - header.len()])?;
    header.extend(&message[..length]);
    Ok(HandshakeMessage(header))
}

fn create_builder<'a>(static_key: Option<&OnionKey>) -> Builder<'a> {
    let parameters = NOISE_PROTOCOL_NAME.parse();
    let parameters = parameters.expect("NOISE_PROTOCOL_NAME is a valid protocol name");
    Builder::with_resolver(parameters, Box::new(x25519::Provider(static_key.cloned())))
}

fn encode_prologue(handshake_type: u8, identity: &Identity, hop_position: u8) -> Vec<u8> {
    [
        PROLOGUE_PREFIX,
        &[handshake_type],
        &identity.0,
        &[hop_position],
    ]
    .concat()
}

fn derive_hop_keys(state: &mut HandshakeState, extensions: ExtensionSet) -> HopKeys {
    let (forward, backward) = state.dangerously_get_raw_split();
    let transcript_hash = state.get_handshake_hash().try_into();
    HopKeys {
        forward,
        backward,
        transcript_hash: transcript_hash.expect("a SHA-256 hash has 32 bytes"),
        extensions,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{extension::Extension, identity::IdentityKey};

    const IDENTITY: Identity = Identity([7; 32]);

    fn start_handshake(key: &OnionKey) -> (Initiator, HandshakeRequest) {
        Initiator::start(&IDENTITY, &key.get_public_key(), 1).unwrap()
    }

    #[test]
    fn both_sides_derive_the_same_keys_with_either_onion_key() {
        let onion_keys = [OnionKey::generate(), OnionKey::generate()];
        for key in &onion_keys {
            let (initiator, request) = start_handshake(key);
            let (hop, reply) =
                answer_handshake(&IDENTITY, &onion_keys, 1, ExtensionSet::all(), &request).unwrap();
            let client = initiator.finish(&reply).unwrap();
            assert_eq!(client.forward, hop.forward);
            assert_eq!(client.backward, hop.backward);
            assert_eq!(client.transcript_hash, hop.transcript_hash);
            assert_ne!(client.forward, client.backward);
        }
    }

    #[test]
    fn a_replayed_request_yields_different_keys() {
        let key = OnionKey::generate();
        let (_, request) = start_handshake(&key);
        let answer = || {
            answer_handshake(&IDENTITY, [&key], 1, ExtensionSet::all(), &request)
                .unwrap()
                .0
        };
        assert_ne!(answer().forward, answer().forward);
    }

    #[test]
    fn a_request_is_bound_to_identity_position_and_onion_key() {
        let key = OnionKey::generate();
        let (_, request) = start_handshake(&key);
        assert!(
            answer_handshake(&Identity([8; 32]), [&key], 1, ExtensionSet::all(), &request).is_err()
        );
        assert!(answer_handshake(&IDENTITY, [&key], 2, ExtensionSet::all(), &request).is_err());
        let error = answer_handshake(
            &IDENTITY,
            [&OnionKey::generate()],
            1,
            ExtensionSet::all(),
            &request,
        )
        .err();
        assert_eq!(error, Some(HandshakeError::UnknownOnionKey));
    }

    #[test]
    fn every_altered_byte_fails_the_handshake() {
        let key = OnionKey::generate();
        for index in 0..start_handshake(&key).1.len() {
            let (initiator, mut request) = start_handshake(&key);
            let (_, mut reply) =
                answer_handshake(&IDENTITY, [&key], 1, ExtensionSet::all(), &request).unwrap();
            let reply_index = index % reply.len();
            request.0[index] ^= 0x80;
            reply.0[reply_index] ^= 0x80;
            assert!(answer_handshake(&IDENTITY, [&key], 1, ExtensionSet::all(), &request).is_err());
            assert!(initiator.finish(&reply).is_err());
        }
    }

    #[test]
    fn both_sides_get_the_circuit_extensions_that_they_share() {
        let key = OnionKey::generate();
        let (all, none) = (ExtensionSet::all(), ExtensionSet::default());
        let shared = ExtensionSet::from_iter([
            Extension::MoveRequest,
            Extension::HiddenServices,
            Extension::Datagrams,
            Extension::ConnectedAddress,
        ]);
        for (offered, supported, expected) in
            [(all, all, shared), (all, none, none), (none, all, none)]
        {
            let mut offer = offered.to_list(ExtensionScope::Circuit);
            // An unknown extension with the size of an ML-KEM key, and one of another scope.
            offer.0.insert(999, vec![0xab; 1184]);
            offer.0.insert(Extension::Surplus as u16, Vec::new());
            let (initiator, request) =
                Initiator::start_with_offer(&IDENTITY, &key.get_public_key(), 1, offer).unwrap();
            let (hop, reply) = answer_handshake(&IDENTITY, [&key], 1, supported, &request).unwrap();
            let client = initiator.finish(&reply).unwrap();
            assert_eq!([client.extensions, hop.extensions], [expected; 2]);
            assert_eq!(client.forward, hop.forward);
        }
    }

    /// The relay runs a handshake of its own with the hop, without extensions, and returns that reply.
    #[test]
    fn a_relay_on_the_path_cannot_remove_an_extension() {
        let key = OnionKey::generate();
        let (initiator, request) = start_handshake(&key);
        let (_, mut own_request) = Initiator::start_with_offer(
            &IDENTITY,
            &key.get_public_key(),
            1,
            ExtensionList::default(),
        )
        .unwrap();
        let answer =
            |request: &_| answer_handshake(&IDENTITY, [&key], 1, ExtensionSet::all(), request);
        assert!(initiator.finish(&answer(&own_request).unwrap().1).is_err());
        // Its payload is not valid with the client's ephemeral key either.
        let payload_offset = 1 + KEY_ID_SIZE + 32;
        own_request.0[..payload_offset].copy_from_slice(&request[..payload_offset]);
        assert!(answer(&own_request).is_err());
    }

    #[test]
    fn an_accepted_extension_that_was_not_offered_fails_the_handshake() {
        let key = OnionKey::generate();
        let (mut initiator, request) = start_handshake(&key);
        let (_, reply) =
            answer_handshake(&IDENTITY, [&key], 1, ExtensionSet::all(), &request).unwrap();
        initiator.offer = ExtensionList::default();
        assert_eq!(
            initiator.finish(&reply).err(),
            Some(HandshakeError::UnofferedExtension)
        );
    }

    #[test]
    fn a_low_order_onion_key_is_rejected() {
        assert!(Initiator::start(&IDENTITY, &OnionPublicKey([0; 32]), 0).is_err());
    }

    #[test]
    fn an_identity_and_its_key_convert_to_one_key_pair() {
        let key = IdentityKey::generate();
        assert_eq!(
            OnionPublicKey::from_identity(&key.get_identity()),
            Some(OnionKey::from_identity_key(&key).get_public_key())
        );
    }
}

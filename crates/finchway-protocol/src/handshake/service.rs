//! The two handshakes of a circuit to a hidden service. Both are Noise NK.
//!
//! The *outer* one is with the relay after the third hop. It hides from the third hop whether the
//! client wants a descriptor or a join, and the handle. A join carries the *inner* one, which is with
//! the service's instance key and gives the end-to-end layer.

use snow::HandshakeState;

use super::{
    HandshakeError, HandshakeReply, HandshakeRequest, HopKeys, Initiator, MAX_HANDSHAKE_SIZE,
    NOISE_NK_TYPE, OnionKey, OnionPublicKey, create_header, create_initiator, create_responder,
    derive_hop_keys, encode_prologue, read_message, select_onion_key, write_message, write_payload,
};
use crate::{
    extension::{ExtensionList, ExtensionScope, ExtensionSet},
    hop::LAST_POSITION,
    identity::Identity,
    service::{GatewayEntry, GatewayHandle},
    wire::{Wire, define_tagged_enum, encode_value},
};

const OUTER_TYPE: u8 = 2;
const INNER_PROLOGUE_PREFIX: &[u8] = b"finchway service handshake 1\0";

/// Every outer payload is padded with zeros to this size. A join's takes under 80 bytes.
const OUTER_PAYLOAD_SIZE: usize = 128;

define_tagged_enum! {
    /// The first payload of the outer handshake.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub enum ServiceRequest {
        /// The relay keeps its layer, and answers descriptor streams. The reply is an extension list.
        Directory(offer: ExtensionList) = 0,
        /// The relay passes `inner` to the service of `handle`. The reply is the service's.
        Join {
            handle: GatewayHandle,
            inner: HandshakeRequest,
        } = 1,
    }
}

/// A client's outer handshake that awaits the relay's reply.
pub struct ServiceInitiator {
    state: Box<HandshakeState>,
    expectation: Expectation,
}

enum Expectation {
    Directory(ExtensionList),
    Join(Initiator),
}

impl ServiceInitiator {
    /// Starts a handshake whose keys are shared with the store `identity`.
    pub fn start_directory(
        identity: &Identity,
        onion_key: &OnionPublicKey,
        extensions: ExtensionSet,
    ) -> Result<(Self, HandshakeRequest), HandshakeError> {
        let offer = extensions.to_list(ExtensionScope::Circuit);
        let request = ServiceRequest::Directory(offer.clone());
        Self::start(identity, onion_key, &request, Expectation::Directory(offer))
    }

    /// Starts a handshake whose keys are shared with the instance of the service `name`.
    /// `onion_key` is that of the entry's gateway.
    pub fn start_join(
        entry: &GatewayEntry,
        onion_key: &OnionPublicKey,
        name: &[u8; 32],
        instance_key: &OnionPublicKey,
        extensions: ExtensionSet,
    ) -> Result<(Self, HandshakeRequest), HandshakeError> {
        let state = create_initiator(&encode_inner_prologue(name, entry), instance_key)?;
        let offer = extensions.to_list(ExtensionScope::Join);
        // A key identifier would let two gateways recognize that they serve the same service.
        let (initiator, inner) = Initiator::write_offer(state, vec![NOISE_NK_TYPE], offer)?;
        let handle = entry.handle;
        let request = ServiceRequest::Join { handle, inner };
        let expectation = Expectation::Join(initiator);
        Self::start(&entry.gateway, onion_key, &request, expectation)
    }

    pub fn finish(mut self, reply: &HandshakeReply) -> Result<HopKeys, HandshakeError> {
        match self.expectation {
            Expectation::Join(inner) => inner.finish(&read_padded(&mut self.state, reply)?),
            Expectation::Directory(offer) => {
                let answer = read_padded(&mut self.state, reply)?;
                let state = self.state;
                Initiator { state, offer }.accept_answer(&answer)
            }
        }
    }

    fn start(
        identity: &Identity,
        onion_key: &OnionPublicKey,
        request: &ServiceRequest,
        expectation: Expectation,
    ) -> Result<(Self, HandshakeRequest), HandshakeError> {
        let prologue = encode_prologue(OUTER_TYPE, identity, LAST_POSITION);
        let mut state = create_initiator(&prologue, onion_key)?;
        let request = write_padded(&mut state, create_header(OUTER_TYPE, onion_key), request)?;
        Ok((Self { state, expectation }, request))
    }
}

/// A relay's outer handshake, between the client's request and the reply.
pub struct ServiceResponder(Box<HandshakeState>);

impl ServiceResponder {
    pub fn read_request<'a>(
        identity: &Identity,
        onion_keys: impl IntoIterator<Item = &'a OnionKey>,
        request: &HandshakeRequest,
    ) -> Result<(Self, ServiceRequest), HandshakeError> {
        let (onion_key, message) = select_onion_key(OUTER_TYPE, onion_keys, request)?;
        let prologue = encode_prologue(OUTER_TYPE, identity, LAST_POSITION);
        let mut state = create_responder(&prologue, onion_key)?;
        let request = read_padded(&mut state, message)?;
        Ok((Self(state), request))
    }

    /// Accepts those of `extensions` that `offer` has.
    pub fn answer_directory(
        mut self,
        offer: &ExtensionList,
        extensions: ExtensionSet,
    ) -> Result<(HopKeys, HandshakeReply), HandshakeError> {
        let extensions = extensions.negotiate_with(offer, ExtensionScope::Circuit);
        let answer = extensions.to_list(ExtensionScope::Circuit);
        let reply = write_padded(&mut self.0, Vec::new(), &answer)?;
        Ok((derive_hop_keys(&mut self.0, extensions), reply))
    }

    /// Wraps the service's reply. The gateway keeps no key, since it has no layer toward the client.
    ///
    /// Fails if `inner` exceeds the padded size, which is what the link to the third hop allows a circuit.
    pub fn answer_join(mut self, inner: &HandshakeReply) -> Result<HandshakeReply, HandshakeError> {
        encode_value(inner, &mut [0; OUTER_PAYLOAD_SIZE])
            .map_err(|_| HandshakeError::MalformedPayload)?;
        write_padded(&mut self.0, Vec::new(), inner)
    }
}

/// Answers the inner handshake that has arrived on a listening circuit of `entry`.
///
/// Fails unless the client meant this `name` and this entry, so a gateway cannot pass a client to
/// another gateway's circuit, and a service cannot pass it to another name. The third result has
/// the extensions that the client has offered, also those that `extensions` lacks.
pub fn answer_inner_handshake(
    name: &[u8; 32],
    entry: &GatewayEntry,
    instance_key: &OnionKey,
    extensions: ExtensionSet,
    request: &HandshakeRequest,
) -> Result<(HopKeys, HandshakeReply, ExtensionSet), HandshakeError> {
    let message = (request.strip_prefix(&[NOISE_NK_TYPE])).ok_or(HandshakeError::UnknownType)?;
    let mut state = create_responder(&encode_inner_prologue(name, entry), instance_key)?;
    let (offer, scope) = (read_message(&mut state, message)?, ExtensionScope::Join);
    let [accepted, offered] =
        [extensions, ExtensionSet::all()].map(|set| set.negotiate_with(&offer, scope));
    let reply = write_message(&mut state, Vec::new(), &accepted.to_list(scope))?;
    Ok((derive_hop_keys(&mut state, accepted), reply, offered))
}

fn encode_inner_prologue(name: &[u8; 32], entry: &GatewayEntry) -> Vec<u8> {
    let (handle, gateway) = (&entry.handle.0, &entry.gateway.0);
    [
        INNER_PROLOGUE_PREFIX,
        &[NOISE_NK_TYPE],
        name,
        handle,
        gateway,
    ]
    .concat()
}

fn write_padded<'a>(
    state: &mut HandshakeState,
    header: Vec<u8>,
    value: &impl Wire<'a>,
) -> Result<HandshakeRequest, HandshakeError> {
    let mut payload = [0; MAX_HANDSHAKE_SIZE];
    let length = encode_value(value, &mut payload).map_err(|_| HandshakeError::MalformedPayload)?;
    write_payload(state, header, &payload[..length.max(OUTER_PAYLOAD_SIZE)])
}

fn read_padded<T: for<'a> Wire<'a>>(
    state: &mut HandshakeState,
    message: &[u8],
) -> Result<T, HandshakeError> {
    let mut payload = [0; MAX_HANDSHAKE_SIZE];
    let length = state.read_message(message, &mut payload)?;
    let mut remainder = &payload[..length];
    let value = T::read_from(&mut remainder).ok();
    value
        .filter(|_| remainder.iter().all(|byte| *byte == 0))
        .ok_or(HandshakeError::MalformedPayload)
}

#[cfg(test)]
mod tests {
    use super::*;

    const NAME: [u8; 32] = [3; 32];
    const ENTRY: GatewayEntry = GatewayEntry {
        gateway: Identity([7; 32]),
        handle: GatewayHandle([9; 16]),
        group: 0,
    };

    struct Join {
        initiator: ServiceInitiator,
        responder: ServiceResponder,
        request_length: usize,
        inner: HandshakeRequest,
    }

    fn start_join(instance_key: &OnionKey) -> Join {
        let onion_key = OnionKey::generate();
        let (initiator, request) = ServiceInitiator::start_join(
            &ENTRY,
            &onion_key.get_public_key(),
            &NAME,
            &instance_key.get_public_key(),
            ExtensionSet::all(),
        )
        .unwrap();
        assert!(!request.windows(16).any(|bytes| bytes == ENTRY.handle.0));
        let (responder, ServiceRequest::Join { handle, inner }) =
            ServiceResponder::read_request(&ENTRY.gateway, [&onion_key], &request).unwrap()
        else {
            panic!("expected a join");
        };
        assert_eq!(handle, ENTRY.handle);
        Join {
            initiator,
            responder,
            request_length: request.len(),
            inner,
        }
    }

    #[test]
    fn a_join_and_a_directory_request_agree_on_keys_and_have_equal_lengths() {
        let (key, extensions) = (OnionKey::generate(), ExtensionSet::all());
        let join = start_join(&key);
        let (service, inner_reply, _) =
            answer_inner_handshake(&NAME, &ENTRY, &key, extensions, &join.inner).unwrap();
        let join_reply = join.responder.answer_join(&inner_reply).unwrap();
        let client = join.initiator.finish(&join_reply).unwrap();
        assert_eq!(client.forward, service.forward);
        assert_eq!(client.transcript_hash, service.transcript_hash);

        let (initiator, request) =
            ServiceInitiator::start_directory(&ENTRY.gateway, &key.get_public_key(), extensions)
                .unwrap();
        let (responder, ServiceRequest::Directory(offer)) =
            ServiceResponder::read_request(&ENTRY.gateway, [&key], &request).unwrap()
        else {
            panic!("expected a directory request");
        };
        let (store, reply) = responder.answer_directory(&offer, extensions).unwrap();
        assert_eq!(initiator.finish(&reply).unwrap().backward, store.backward);
        assert_eq!(
            (request.len(), reply.len()),
            (join.request_length, join_reply.len())
        );
    }

    #[test]
    fn a_service_cannot_enlarge_the_reply_to_a_join() {
        let key = OnionKey::generate();
        let compute_reply_length = |inner_length| {
            let reply = start_join(&key)
                .responder
                .answer_join(&vec![1; inner_length].try_into().unwrap());
            reply.ok().map(|reply| reply.len())
        };
        assert!(compute_reply_length(0).is_some());
        assert_eq!(
            compute_reply_length(OUTER_PAYLOAD_SIZE - 1),
            compute_reply_length(0)
        );
        for inner_length in [OUTER_PAYLOAD_SIZE, 1300] {
            assert_eq!(compute_reply_length(inner_length), None);
        }
    }

    #[test]
    fn the_inner_request_is_bound_to_name_handle_gateway_and_instance() {
        let key = OnionKey::generate();
        let inner = start_join(&key).inner;
        let (handle, gateway) = (GatewayHandle([0; 16]), Identity([0; 32]));
        for (name, entry, key) in [
            ([0; 32], ENTRY, &key),
            (NAME, GatewayEntry { handle, ..ENTRY }, &key),
            (NAME, GatewayEntry { gateway, ..ENTRY }, &key),
            (NAME, ENTRY, &OnionKey::generate()),
        ] {
            let result = answer_inner_handshake(&name, &entry, key, ExtensionSet::all(), &inner);
            assert!(result.is_err());
        }
    }

    /// The gateway runs a handshake of its own with the service, and returns that reply.
    #[test]
    fn a_gateway_cannot_answer_for_the_service() {
        let key = OnionKey::generate();
        let (join, own_join) = (start_join(&key), start_join(&key));
        let (_, inner_reply, _) =
            answer_inner_handshake(&NAME, &ENTRY, &key, ExtensionSet::all(), &own_join.inner)
                .unwrap();
        let reply = join.responder.answer_join(&inner_reply).unwrap();
        assert!(join.initiator.finish(&reply).is_err());
    }
}

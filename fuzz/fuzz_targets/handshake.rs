//! Handshake messages and public keys from the network: no forged handshake completes.
#![no_main]

use finchway_protocol::{
    extension::ExtensionSet,
    handshake::{
        HandshakeReply, HandshakeRequest, Initiator, OnionKey, OnionPublicKey, ServiceInitiator,
        ServiceResponder, answer_handshake, answer_inner_handshake,
    },
    identity::Identity,
    service::{GatewayEntry, GatewayHandle},
};

libfuzzer_sys::fuzz_target!(|input: ([u8; 32], Vec<u8>, Vec<u8>)| {
    let (public_key, Ok(request), Ok(reply)) = (
        input.0,
        HandshakeRequest::try_from(input.1),
        HandshakeReply::try_from(input.2),
    ) else {
        return;
    };
    let identity = Identity(public_key);
    let own_key = OnionKey::from_bytes(&[1; 32]);
    assert!(answer_handshake(&identity, [&own_key], 0, ExtensionSet::all(), &request).is_err());
    assert!(ServiceResponder::read_request(&identity, [&own_key], &request).is_err());
    let (extensions, instance_key) = (ExtensionSet::all(), own_key.get_public_key());
    let entry = GatewayEntry {
        gateway: identity,
        handle: GatewayHandle([2; 16]),
        group: 0,
    };
    assert!(answer_inner_handshake(&public_key, &entry, &own_key, extensions, &request).is_err());
    for onion_key in OnionPublicKey::from_identity(&identity)
        .into_iter()
        .chain([OnionPublicKey(public_key)])
    {
        if let Ok((initiator, _)) = Initiator::start(&identity, &onion_key, 0) {
            assert!(initiator.finish(&reply).is_err());
        }
        let join = ServiceInitiator::start_join(
            &entry,
            &onion_key,
            &public_key,
            &instance_key,
            extensions,
        );
        if let Ok((initiator, _)) = join {
            assert!(initiator.finish(&reply).is_err());
        }
    }
});

//! Handshake messages and public keys from the network: no forged handshake completes.
#![no_main]

use finchway_protocol::{
    handshake::{
        HandshakeReply, HandshakeRequest, Initiator, OnionKey, OnionPublicKey, answer_handshake,
    },
    identity::Identity,
};

libfuzzer_sys::fuzz_target!(|input: ([u8; 32], HandshakeRequest, HandshakeReply)| {
    let (public_key, request, reply) = input;
    let identity = Identity(public_key);
    assert!(answer_handshake(&identity, [&OnionKey::from_bytes(&[1; 32])], 0, &request).is_err());
    for onion_key in OnionPublicKey::from_identity(&identity)
        .into_iter()
        .chain([OnionPublicKey(public_key)])
    {
        if let Ok((initiator, _)) = Initiator::start(&identity, &onion_key, 0) {
            assert!(initiator.finish(&reply).is_err());
        }
    }
});

//! A cell's payload: every decoded message survives a round trip and does not grow.
#![no_main]

use finchway_protocol::message::{Message, PayloadWriter};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut payload = input;
    while let Ok(Some(message)) = Message::decode(&mut payload) {
        let mut buffer = vec![0; input.len() - payload.len()];
        assert!(PayloadWriter::new(&mut buffer).append_message(&message));
        assert_eq!(Message::decode(&mut &buffer[..]), Ok(Some(message)));
    }
});

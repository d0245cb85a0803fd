//! A link's plaintext: every decoded frame fits the size limit and survives a round trip.
#![no_main]

use finchway_protocol::frame::{Frame, MAX_FRAME_SIZE};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut input = input;
    while let Ok(decoded) = Frame::decode(&mut input) {
        let Some(frame) = decoded else {
            return assert!(input.len() < MAX_FRAME_SIZE);
        };
        let mut buffer = [0; MAX_FRAME_SIZE];
        let length = frame.encode(&mut buffer);
        assert_eq!(Frame::decode(&mut &buffer[..length]), Ok(Some(frame)));
    }
});

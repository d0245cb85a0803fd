//! Directory requests, responses, descriptors and list diffs.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| finchway_directory::fuzzing::parse_message(input));

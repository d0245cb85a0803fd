//! Hidden services' hostnames and descriptors, and the authorities' daily seeds.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    finchway_directory::fuzzing::parse_service_documents(input)
});

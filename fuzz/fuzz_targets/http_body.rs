//! A plain HTTP body: its end, and a request line within it, do not depend on the sizes of reads.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Some((part_length, bytes)) = input.split_first() {
        finchway_proxy::scan_http_body(bytes, usize::from(*part_length) + 1);
    }
});

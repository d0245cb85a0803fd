//! SOCKS5 and HTTP CONNECT requests.
#![no_main]

use finchway_fuzz::RUNTIME;
use finchway_proxy::read_request;
use tokio::io::{join, sink};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let _ = RUNTIME.block_on(read_request(join(input, sink())));
});

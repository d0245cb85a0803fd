//! Bridge lines, proxy URLs, the replies of proxies, and the output of a pluggable transport.
#![no_main]

use finchway_fuzz::RUNTIME;
use finchway_transport::access::{
    Bridge, UpstreamProxy, read_method_address, request_http_tunnel, request_socks_tunnel,
};
use tokio::io::{join, sink};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let text = String::from_utf8_lossy(input);
    let _ = text.parse::<UpstreamProxy>();
    let _ = Bridge::parse_lines(&text);
    // Random bytes would rarely pass the address and the identity.
    let guard = "ab".repeat(32);
    for transport in ["obfs4", "other"] {
        let _ = Bridge::parse_lines(&format!("{transport} 192.0.2.7:443 {guard} {text}"));
    }
    RUNTIME.block_on(async {
        let target = ([192, 0, 2, 7], 443).into();
        for credentials in [None, Some(("username".to_owned(), "password".to_owned()))] {
            let _ = request_http_tunnel(join(input, sink()), target, credentials.clone()).await;
            let _ = request_socks_tunnel(join(input, sink()), target, credentials).await;
        }
        if let Ok(address) = read_method_address(input, "a", false).await {
            assert!(address.ip().is_loopback());
        }
    });
});

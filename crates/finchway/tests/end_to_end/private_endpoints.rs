//! An endpoint without `allow_any_program` exists only for requests that a web page cannot cause.

use std::{
    io::Write,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
};

use finchway_testnet::up::ManifestEntry;

use crate::{applications::load_page, proxies::exchange_bytes, support::*};

/// Answers each connection's first request with `body`. Also returns the number of connections.
fn start_page_server(body: &'static str) -> (SocketAddr, Arc<AtomicUsize>) {
    let connection_count = Arc::new(AtomicUsize::new(0));
    let counter = connection_count.clone();
    let address = start_tcp_server(move |mut socket| {
        counter.fetch_add(1, SeqCst);
        let _ = read_http_head(&socket);
        let headers = "Content-Type: text/html\r\nAccess-Control-Allow-Origin: *";
        let _ = write!(socket, "HTTP/1.0 200 OK\r\n{headers}\r\n\r\n{body}");
    });
    (address, connection_count)
}

/// Returns the endpoint's entry for `endpoints`, which ends with `extra_keys`.
pub fn format_entry(endpoint: &ManifestEntry, extra_keys: &str) -> String {
    let (hostname, identity) = (endpoint.hostname.as_ref().unwrap(), endpoint.identity);
    let address = endpoint.address.unwrap();
    format!(
        "{{ hostname = '{hostname}', address = '{address}', identity = '{identity}'{extra_keys} }}"
    )
}

/// Returns a request for `host` in each of the proxy's protocols.
fn list_requests(host: &str) -> Vec<Vec<u8>> {
    let socks5_target = [&[0, 3, host.len() as u8], host.as_bytes(), &[0, 80]].concat();
    let mut requests = Vec::new();
    // CONNECT, RESOLVE and RESOLVE_PTR.
    for command in [1, 0xf0, 0xf1] {
        let socks4_head = [4, command, 0, 80, 0, 0, 0, 1];
        requests.push([&socks4_head[..], b"+private\0", host.as_bytes(), &[0]].concat());
        for greeting in [
            &b"\x05\x01\x00"[..],
            b"\x05\x01\x02\x01\x08+private\x01x",
            b"\x05\x01\x02\x01\x10finchway-connect\x01x",
        ] {
            requests.push([greeting, &[5, command], &socks5_target].concat());
        }
    }
    // The credentials are `a:+private`.
    for header in ["", "Proxy-Authorization: Basic YTorcHJpdmF0ZQ==\r\n"] {
        for line in [format!("CONNECT {host}:80"), format!("GET http://{host}/")] {
            requests.push(format!("{line} HTTP/1.1\r\n{header}Connection: close\r\n\r\n").into());
        }
    }
    requests
}

#[test]
fn private_endpoint_is_an_unknown_name_without_the_password_suffix() {
    let (server, connection_count) = start_page_server("private page");
    let testnet = Testnet::start_with_endpoint(server);
    let configure_endpoint = |extra_keys| {
        let entry = format_entry(&testnet.manifest.endpoints[0], extra_keys);
        reload_config(
            &testnet.manifest.clients[0],
            &format!("endpoints = [{entry}]"),
            0,
        );
    };
    configure_endpoint("");
    for host in ["service.finch", "Service.Finch.", "service。finch"] {
        for (request, control) in list_requests(host)
            .iter()
            .zip(list_requests("unknown.finch"))
        {
            // A URL is ASCII.
            if host.is_ascii() || !request[0].is_ascii_alphabetic() {
                let [reply, expected] = [request, &control].map(|request| {
                    // The reply would never come if the stream opened, since the server awaits a request.
                    exchange_bytes(&testnet, request).escape_ascii().to_string()
                });
                assert_eq!(reply, expected, "{}", request.escape_ascii());
            }
        }
    }
    assert_eq!(connection_count.load(SeqCst), 0);

    let create_request = || testnet.create_curl_command("socks5h", "http://service.finch/");
    let page = create_request()
        .args(["--proxy-user", "work:x+private"])
        .read_text();
    assert_eq!(page, "private page");
    let mut connect = testnet.create_connect_command("service.finch", 80);
    assert_contains(&connect.read_text(), "private page");

    configure_endpoint(", allow_any_program = true");
    assert_eq!(create_request().read_text(), "private page");
    configure_endpoint(", allow_any_program = false");
    assert_contains(&create_request().read_error(97), "(4)");
}

#[test]
#[ignore = "needs Chromium; .ci/run installs it and runs this test"]
fn chromium_page_cannot_tell_a_private_endpoint_from_an_unknown_name() {
    // Synchronous requests finish before Chromium prints the document.
    const PAGE: &str = "<body><script>
        for (const name of ['open', 'private', 'unknown']) {
            const results = ['', 'a:+private@'].map(credentials => {
                const request = new XMLHttpRequest();
                request.open('GET', `http://${credentials}${name}.finch/`, false);
                try { request.send(); return request.status; } catch { return 'error'; }
            });
            document.body.append(`[${name} ${results}]`);
        }
    </script></body>";
    let (open_server, _) = start_page_server(PAGE);
    let (private_server, connection_count) = start_page_server("private page");
    let testnet = Testnet::start(&[
        "--relays=3",
        &format!("--endpoint=open={open_server}"),
        &format!("--endpoint=private={private_server}"),
    ]);
    let endpoints = &testnet.manifest.endpoints;
    let open_entry = format_entry(&endpoints[0], ", allow_any_program = true");
    let private_entry = format_entry(&endpoints[1], "");
    let changes = format!("endpoints = [{open_entry}, {private_entry}]");
    reload_config(&testnet.manifest.clients[0], &changes, 0);
    for proxy_scheme in ["socks5", "http"] {
        assert_contains(
            &load_page(&testnet, proxy_scheme, "http://open.finch/"),
            "[open 200,200][private error,error][unknown error,error]",
        );
    }
    assert_eq!(connection_count.load(SeqCst), 0);
}

//! The proxy's protocols besides SOCKS5 CONNECT and HTTP CONNECT.

use std::{
    fs,
    io::{BufRead, BufReader, ErrorKind, Read, Write},
    net::{Shutdown, SocketAddr},
    process::Command,
    time::Duration,
};

use rustix::process::Signal;
use socket2::SockRef;

use crate::support::*;

fn create_plain_request(testnet: &Testnet, url: &str) -> Command {
    let mut command = testnet.create_curl_command("http", url);
    command.arg("--no-proxytunnel");
    command
}

/// Sends `request` to the proxy, and returns all bytes until it closes the connection.
pub fn exchange_bytes(testnet: &Testnet, request: &[u8]) -> Vec<u8> {
    let mut socket = testnet.connect_to_proxy();
    socket.write_all(request).unwrap();
    let mut reply = Vec::new();
    socket.read_to_end(&mut reply).unwrap();
    reply
}

/// Answers each request with `name` and the request's head, and never closes a connection.
fn start_head_echo_server(name: &'static str) -> SocketAddr {
    start_tcp_server(move |socket| {
        let mut body = name.to_owned();
        for line in BufReader::new(&socket).lines().map_while(Result::ok) {
            body += &format!("|{line}");
            if line.is_empty() {
                write!(
                    &socket,
                    "HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{body}\n",
                    body.len() + 1
                )
                .unwrap();
                body = name.to_owned();
            }
        }
    })
}

#[test]
fn plain_http_and_socks4_carry_downloads_and_uploads() {
    let server = start_http_server("127.0.0.1");
    let testnet = Testnet::start_with_endpoint(server);
    let upload_path = testnet.directory.path().join("upload");
    fs::write(&upload_path, &*PAYLOAD).unwrap();
    assert_is_payload(
        &create_plain_request(&testnet, "http://service.finch/payload").read_output(),
    );
    for header in ["Expect: 100-continue", "Transfer-Encoding: chunked"] {
        let mut upload = create_plain_request(&testnet, &format!("http://{server}/compare"));
        upload
            .args(["--header", header, "--upload-file"])
            .arg(&upload_path);
        assert_eq!(upload.read_text(), "equal");
    }
    for (scheme, host) in [
        ("socks4", server.to_string()),
        ("socks4a", "service.finch".into()),
    ] {
        assert_is_payload(
            &testnet
                .create_curl_command(scheme, &format!("http://{host}/payload"))
                .read_output(),
        );
    }
}

#[test]
fn early_reply_carries_transfers_and_turns_a_failed_connection_into_a_reset() {
    let (server, closed_port) = (
        start_http_server("127.0.0.1"),
        ReservedPort::reserve().unwrap(),
    );
    let testnet = Testnet::start_minimal();
    reload_config(testnet.get_node("client0"), "early_socks_reply = true", 0);
    let closed_url = format!("http://{}/", closed_port.address);
    for scheme in ["socks5h", "socks4a", "http"] {
        let url = format!("http://{server}/payload");
        assert_is_payload(&testnet.create_curl_command(scheme, &url).read_output());
        // The status is 52 after an end of file, and the reset can meet a send or a receive.
        let output = testnet
            .create_curl_command(scheme, &closed_url)
            .output()
            .unwrap();
        assert!(matches!(output.status.code(), Some(55 | 56)), "{output:?}");
        assert!(!String::from_utf8_lossy(&output.stderr).contains("502"));
    }

    // The reply arrives although the exit cannot act, and a half-close does not hide the reset.
    let exit_pid = testnet.get_node("exit0").pid;
    for is_half_closed in [false, true] {
        send_signal(exit_pid, Signal::STOP);
        let stream = testnet.open_stream(closed_port.address);
        if is_half_closed {
            stream.shutdown(Shutdown::Write).unwrap();
        }
        send_signal(exit_pid, Signal::CONT);
        assert_eq!(
            read_until_end(stream),
            (vec![], Err(ErrorKind::ConnectionReset))
        );
    }

    // The client's own rejections, and `finchway connect`, still state their cause.
    let reply = exchange_bytes(&testnet, b"CONNECT a.onion:80 HTTP/1.1\r\n\r\n");
    assert!(reply.starts_with(b"HTTP/1.1 502 "));
    let mut command = testnet.create_connect_command("127.0.0.1", closed_port.address.port());
    let output = command.output().unwrap();
    assert_contains(&String::from_utf8_lossy(&output.stderr), "refused");
}

#[test]
fn plain_requests_on_one_connection_reach_their_own_hosts_without_proxy_headers() {
    let [first, second] = ["first", "second"].map(start_head_echo_server);
    let (testnet, closed_port) = (Testnet::start_minimal(), ReservedPort::reserve().unwrap());
    let requests = format!(
        "GET http://{first}/1 HTTP/1.1\r\nHost: wrong\r\nProxy-Authorization: Basic YTpi\r\n\r\n\
         GET http://{second}?2 HTTP/1.1\r\nProxy-Connection: keep-alive\r\n\r\n\
         GET http://{second} HTTP/1.1\r\n\r\n\
         GET http://{}/ HTTP/1.1\r\n\r\n\
         GET http://a.onion/ HTTP/1.1\r\n\r\n\
         GET http://127.0.0.1:65616/ HTTP/1.1\r\n\r\n\
         GET http://user:secret@{first}/4 HTTP/1.1\r\nConnection: close\r\n\r\n",
        closed_port.address
    );
    let responses = String::from_utf8(exchange_bytes(&testnet, requests.as_bytes())).unwrap();
    let statuses = responses
        .lines()
        .filter_map(|line| line.strip_prefix("HTTP/1.1 ")?.get(..3));
    assert_eq!(
        Vec::from_iter(statuses),
        ["200", "200", "200", "502", "502", "400", "200"]
    );
    assert_eq!(
        Vec::from_iter(responses.lines().filter(|line| line.contains('|'))),
        [
            format!("first|GET /1 HTTP/1.1|Host: {first}|"),
            format!("second|GET /?2 HTTP/1.1|Host: {second}|"),
            format!("second|GET / HTTP/1.1|Host: {second}|"),
            format!("first|GET /4 HTTP/1.1|Host: {first}|Connection: close|"),
        ]
    );
}

#[test]
fn a_plain_response_that_ends_in_a_reset_is_an_error() {
    let testnet = Testnet::start_minimal();
    for is_reset in [false, true] {
        let server = start_tcp_server(move |mut socket| {
            BufReader::new(&socket)
                .lines()
                .find(|line| line.as_ref().unwrap().is_empty());
            socket.write_all(b"HTTP/1.0 200 OK\r\n\r\n").unwrap();
            socket.write_all(&PAYLOAD).unwrap();
            SockRef::from(&socket)
                .set_linger(is_reset.then_some(Duration::ZERO))
                .unwrap();
        });
        for version in ["--http1.0", "--http1.1"] {
            let output = create_plain_request(&testnet, &format!("http://{server}/"))
                .arg(version)
                .output()
                .unwrap();
            assert_eq!(output.status.success(), !is_reset, "{version}");
            assert!(is_reset || output.stdout == *PAYLOAD);
        }
    }
}

#[test]
fn the_exit_answers_resolve_and_resolve_ptr() {
    let testnet = Testnet::start_minimal();
    let not_found = b"\x05\0\x05\x04\0\x01\0\0\0\0\0\0";
    let cases: [(&[u8], &[u8]); 6] = [
        (
            b"\x05\x01\0\x05\xf0\0\x03\x09localhost\0\x2a",
            b"\x05\0\x05\0\0\x01\x7f\0\0\x01\0\0",
        ),
        (
            b"\x05\x01\0\x05\xf1\0\x01\x7f\0\0\x01\0\0",
            b"\x05\0\x05\0\0\x03\x09localhost\0\0",
        ),
        (
            b"\x04\xf0\0\0\0\0\0\x01\0localhost\0",
            b"\0\x5a\0\0\x7f\0\0\x01",
        ),
        (b"\x05\x01\0\x05\xf0\0\x03\x09a.invalid\0\0", not_found),
        (b"\x05\x01\0\x05\xf0\0\x03\x07a.onion\0\0", not_found),
        (b"\x05\x01\0\x05\xf0\0\x03\x07a.finch\0\0", not_found),
    ];
    for (request, expected) in cases {
        assert_eq!(exchange_bytes(&testnet, request), expected);
    }
    let url = format!(
        "http://{}/metrics",
        testnet.get_node("exit0").metrics_address
    );
    // Only `a.invalid` has left the client.
    assert_contains(
        &create_command("curl").arg(url).read_text(),
        "{reason=\"host_not_found\"} 1\n",
    );
}

use super::*;
use crate::server::serve_proxy;

fn create_target(host: &str, port: u16) -> Target {
    parse_target(host.as_bytes(), port, Command::Connect).unwrap()
}

/// Returns the outcome of `input`, and all bytes that the application would receive.
async fn submit_request(input: &[u8]) -> (Option<Request>, Vec<u8>) {
    let mut output = Vec::new();
    let result = read_request(tokio::io::join(input, &mut output)).await;
    if let Err(RequestError::Rejected { reply }) = &result {
        output.extend(reply);
    }
    (result.ok(), output)
}

#[tokio::test]
async fn socks_reads_each_address_type_and_keeps_early_data() {
    let ipv6_address = [&[4][..], &std::net::Ipv6Addr::LOCALHOST.octets()].concat();
    let cases = [
        (&[1, 192, 0, 2, 1][..], "192.0.2.1"),
        (b"\x03\x0bExample.org", "example.org"),
        (&ipv6_address, "::1"),
    ];
    for (address, expected_host) in cases {
        let (request, output) =
            submit_request(&[&[5, 1, 0, 5, 1, 0], address, &[1, 187], b"hello"].concat()).await;
        let request = request.unwrap();
        assert_eq!(output, [5, 0]);
        assert_eq!(
            (request.target.host.as_str(), request.target.port),
            (expected_host, 443)
        );
        assert_eq!(request.early_data, b"hello");
    }
}

#[tokio::test]
async fn socks_prefers_credentials_and_accepts_empty_or_binary_ones() {
    let (request, output) =
        submit_request(b"\x05\x02\x00\x02\x01\x01\xff\x00\x05\x01\x00\x03\x01a\x00\x50").await;
    assert_eq!(output, [5, 2, 1, 0]);
    assert!(
        request.unwrap().credentials
            == Credentials::Socks5 {
                username: vec![0xff],
                password: vec![]
            }
    );
}

#[tokio::test]
async fn only_the_suffix_of_a_socks5_password_gives_private_access_and_it_leaves_isolation_alone() {
    let read_socks5 = async |username: &str, password: &str| {
        let [username, password] =
            [username, password].map(|field| [&[field.len() as u8], field.as_bytes()].concat());
        let target = b"\x05\x01\x00\x03\x01a\x00\x50";
        let input = [&[5, 1, 2, 1], &username[..], &password, target].concat();
        submit_request(&input).await.0.unwrap()
    };
    for password in ["", "x"] {
        let plain = read_socks5("work", password).await;
        let private = read_socks5("work", &format!("{password}+private")).await;
        assert_eq!(plain.name_access, NameAccess::Public);
        assert_eq!(private.name_access, NameAccess::Private);
        assert!(plain.credentials == private.credentials);
    }
    for (username, password) in [
        ("a+private", "x"),
        (CONNECT_USERNAME, "x"),
        ("a", "+private!"),
    ] {
        let request = read_socks5(username, password).await;
        assert_eq!(request.name_access, NameAccess::Public);
    }
}

#[tokio::test]
async fn socks_rejects_unsupported_requests_with_their_reply_code() {
    let cases: [(&[u8], &[u8]); 6] = [
        (&[5, 1, 1], &[5, 0xff]),
        (&[4, 2, 0, 80, 192, 0, 2, 1, 0], &[0, 0x5b]),
        (&[5, 1, 0, 5, 2, 0, 1, 0, 0, 0, 0, 0, 0], &[5, 0, 5, 7]),
        (&[5, 1, 0, 5, 0xf2, 0, 1, 0, 0, 0, 0, 0, 0], &[5, 0, 5, 7]),
        (&[5, 1, 0, 5, 1, 0, 9], &[5, 0, 5, 8]),
        (&[5, 1, 0, 5, 1, 0, 3, 0, 0, 80], &[5, 0, 5, 4]),
    ];
    for (input, expected_prefix) in cases {
        let (request, output) = submit_request(input).await;
        assert!(
            request.is_none() && output.starts_with(expected_prefix),
            "{input:?} gave {output:?}"
        );
    }
}

#[tokio::test]
async fn truncated_requests_are_never_accepted() {
    for input in [
        &b"\x05\x01\x02\x01\x01u\x01p\x05\x01\x00\x03\x01a\x00\x50"[..],
        b"\x04\x01\x00\x50\0\0\0\x01user\0a\0",
        b"CONNECT a:80 HTTP/1.0\n\n",
    ] {
        assert!(submit_request(input).await.0.is_some());
        for length in 0..input.len() {
            assert!(submit_request(&input[..length]).await.0.is_none());
        }
    }
}

#[tokio::test]
async fn http_reads_target_credentials_and_early_data() {
    let (request, _) = submit_request(
        b"CONNECT [::1]:22 HTTP/1.1\r\nproxy-authorization: Basic YTpi\r\n\r\nSSH-2.0\r\n",
    )
    .await;
    let request = request.unwrap();
    assert_eq!(
        (request.target.host.as_str(), request.target.port),
        ("::1", 22)
    );
    assert!(request.credentials == Credentials::Http(b"Basic YTpi".to_vec()));
    assert_eq!(request.early_data, b"SSH-2.0\r\n");
}

#[tokio::test]
async fn http_rejects_invalid_requests_with_a_status() {
    let oversized = format!("CONNECT a:1 HTTP/1.1\r\nX: {}\r\n\r\n", "x".repeat(70_000));
    let cases = [
        ("CONNECT fd09::1 HTTP/1.1\r\n\r\n", "HTTP/1.1 400"),
        ("CONNECT example.org HTTP/1.1\r\n\r\n", "HTTP/1.1 400"),
        ("CONNECT example.org:65536 HTTP/1.1\r\n\r\n", "HTTP/1.1 400"),
        ("CONNECT\r\n\r\n", "HTTP/1.1 400"),
        (&oversized, "HTTP/1.1 400"),
    ];
    for (input, expected_prefix) in cases {
        let (request, output) = submit_request(input.as_bytes()).await;
        assert!(
            request.is_none() && output.starts_with(expected_prefix.as_bytes()),
            "{input:.40}"
        );
    }
}

#[test]
fn open_errors_have_the_documented_codes() {
    let cases = [
        (FailureKind::NoCircuit, 1, b"503"),
        (FailureKind::NotPermitted, 2, b"403"),
        (FailureKind::HostUnreachable, 4, b"502"),
        (FailureKind::ConnectionRefused, 5, b"502"),
        (FailureKind::Timeout, 6, b"504"),
    ];
    for (error, socks_code, http_status) in cases {
        assert_eq!(Protocol::Socks5.encode_failure(error, "")[1], socks_code);
        assert_eq!(
            &Protocol::HttpConnect.encode_failure(error, "")[9..12],
            http_status
        );
    }
}

#[tokio::test]
async fn http_reads_an_ipv6_address_without_brackets() {
    let (request, _) = submit_request(b"CONNECT fd09::1:8080 HTTP/1.0\r\n\r\n").await;
    assert_eq!(request.unwrap().target, create_target("fd09::1", 8080));
}

#[tokio::test]
async fn socks4_reads_addresses_names_and_the_user_id() {
    for (input, host, credentials) in [
        (
            &b"\x04\x01\x00\x50\x7f\0\0\x01\0hello"[..],
            "127.0.0.1",
            Credentials::None,
        ),
        (
            b"\x04\x01\x00\x50\0\0\0\x01u\0A.test\0hello",
            "a.test",
            Credentials::Socks4(b"u".into()),
        ),
    ] {
        let request = submit_request(input).await.0.unwrap();
        assert!(request.target == create_target(host, 80) && request.credentials == credentials);
        assert_eq!(request.early_data, b"hello");
    }
}

#[tokio::test]
async fn plain_http_reports_the_departure_of_an_application_whose_upload_is_blocked() {
    use std::time::Duration;

    use tokio::{io::AsyncWriteExt, net, sync::mpsc, time::timeout};

    let listener = net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let (sender, mut streams) = mpsc::unbounded_channel();
    tokio::spawn(serve_proxy(
        listener,
        Default::default(),
        crate::router::create_slots(),
        move |socket, request| {
            assert!(sender.send((socket, request)).is_ok());
            std::future::pending()
        },
    ));
    let mut application = net::TcpStream::connect(address).await.unwrap();
    let head = b"PUT http://example.org/ HTTP/1.1\r\nContent-Length: 999999999\r\n\r\n";
    application.write_all(head).await.unwrap();
    let (_socket, request) = streams.recv().await.unwrap();
    let (chunk, write_timeout) = ([0; 65536], Duration::from_millis(200));
    while let Ok(result) = timeout(write_timeout, application.write_all(&chunk)).await {
        result.unwrap();
    }
    let departure = request.departure.unwrap();
    assert!(!departure.initialized());
    application.set_zero_linger().unwrap();
    drop(application);
    let is_orderly = timeout(Duration::from_secs(60), departure.wait()).await;
    assert_eq!(is_orderly, Ok(&false));
}

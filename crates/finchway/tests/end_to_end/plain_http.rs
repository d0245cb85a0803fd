//! The plain HTTP proxy delivers what plain TCP would, and ends connections as it would.

use std::{
    fs,
    io::{self, ErrorKind, Read, Write},
    net::{Shutdown, TcpStream},
    thread,
    time::Duration,
};

use rustix::process::Signal;

use crate::support::*;

/// A request whose head has reached its server.
struct Exchange {
    application: TcpStream,
    server: TcpStream,
    head: String,
}

/// `request` names the server as `SERVER`.
fn start_exchange(testnet: &Testnet, request: &str) -> Exchange {
    let (address, connections) = start_accepting_server();
    let mut application = testnet.connect_to_proxy();
    let request = request.replace("SERVER", &address.to_string());
    application.write_all(request.as_bytes()).unwrap();
    let server = connections.recv_timeout(TIMEOUT).unwrap();
    let head = read_http_head(&server).unwrap();
    Exchange {
        application,
        server,
        head: head.replace(&address.to_string(), "SERVER"),
    }
}

const GET: &str = "GET http://SERVER/ HTTP/1.1\r\n\r\n";

fn format_put(length: usize) -> String {
    format!("PUT http://SERVER/ HTTP/1.1\r\nContent-Length: {length}\r\n\r\n")
}

fn write_response(mut server: &TcpStream, declared_length: usize, body: &[u8]) {
    let head = format!("HTTP/1.1 200 OK\r\nContent-Length: {declared_length}\r\n\r\n");
    server.write_all(&[head.as_bytes(), body].concat()).unwrap();
}

#[track_caller]
fn assert_receives(socket: &TcpStream, expected: &[u8], expected_end: Result<(), ErrorKind>) {
    let (received, end) = read_until_end(socket);
    assert_eq!((received.len(), end), (expected.len(), expected_end));
    assert!(received == expected, "the bytes differ");
}

#[track_caller]
fn assert_receives_text(mut socket: &TcpStream, expected: &str) {
    let mut received = vec![0; expected.len()];
    socket.read_exact(&mut received).unwrap();
    assert_eq!(String::from_utf8_lossy(&received), expected);
}

/// More than the application's socket takes, so the rest waits in the proxy.
const QUEUED_BODY_LENGTH: usize = 400_000;

/// Only gives a faulty proxy time to discard data. A correct one passes with any value.
const PAUSE: Duration = Duration::from_secs(1);

#[test]
fn reset_follows_the_body_that_a_paused_application_has_yet_to_read() {
    let (testnet, body) = (Testnet::start_minimal(), &PAYLOAD[..QUEUED_BODY_LENGTH]);
    let exchange = start_exchange(&testnet, GET);
    write_response(&exchange.server, body.len() + 1, body);
    reset_after_delivery(exchange.server);
    thread::sleep(PAUSE);
    read_http_head(&exchange.application).unwrap();
    assert_receives(&exchange.application, body, Err(ErrorKind::ConnectionReset));
}

#[test]
fn client_that_shuts_down_passes_on_the_response_that_it_holds() {
    let (testnet, body) = (Testnet::start_minimal(), &PAYLOAD[..QUEUED_BODY_LENGTH]);
    let exchange = start_exchange(&testnet, GET);
    write_response(&exchange.server, body.len() + 1, body);
    reset_after_delivery(exchange.server);
    wait_until("the stream has left the data path", || {
        let circuits = testnet.fetch_client_status().circuits;
        circuits.iter().all(|circuit| circuit.stream_count == 0)
    });
    send_signal(testnet.get_node("client0").pid, Signal::TERM);
    thread::sleep(PAUSE);
    read_http_head(&exchange.application).unwrap();
    assert_receives(&exchange.application, body, Err(ErrorKind::ConnectionReset));
}

#[test]
fn complete_response_arrives_although_the_next_pipelined_request_fails() {
    let (testnet, body) = (Testnet::start_minimal(), &PAYLOAD[..QUEUED_BODY_LENGTH]);
    let exchange = start_exchange(&testnet, &GET.repeat(2));
    write_response(&exchange.server, body.len(), body);
    read_http_head(&exchange.server).unwrap();
    reset_after_delivery(exchange.server);
    thread::sleep(PAUSE);
    read_http_head(&exchange.application).unwrap();
    assert_receives(&exchange.application, body, Err(ErrorKind::ConnectionReset));
}

/// The exit's keepalive draws such a reset from a socket that its server closed a minute before.
#[test]
fn reset_after_a_complete_response_leaves_its_end_of_file() {
    let testnet = Testnet::start_minimal();
    // For one of these, the tail lies between the application's socket and the data path.
    let lengths = Vec::from_iter((1..=32).map(|index| index * 250_000));
    thread::scope(|scope| {
        for length in lengths {
            let (mut exchange, body) = (start_exchange(&testnet, GET), &PAYLOAD[..length]);
            let server = scope.spawn(move || {
                exchange
                    .server
                    .write_all(b"HTTP/1.0 200 OK\r\n\r\n")
                    .unwrap();
                exchange.server.write_all(body).unwrap();
                exchange.server.shutdown(Shutdown::Write).unwrap();
                reset_after_delivery(exchange.server);
            });
            scope.spawn(move || {
                thread::sleep(4 * PAUSE);
                read_http_head(&exchange.application).unwrap();
                assert_receives(&exchange.application, body, Ok(()));
                server.join().unwrap();
            });
        }
    });
}

/// Linux discards the unsent bytes of a closed socket whose peer pauses for minutes.
#[test]
fn socket_stays_open_while_it_holds_part_of_the_last_response() {
    let (testnet, body) = (Testnet::start_minimal(), &PAYLOAD[..QUEUED_BODY_LENGTH]);
    let exchange = start_exchange(&testnet, "GET http://SERVER/ HTTP/1.0\r\n\r\n");
    write_response(&exchange.server, body.len(), body);
    assert_receives(&exchange.server, b"", Ok(()));
    thread::sleep(3 * PAUSE);
    let ports = [TcpStream::peer_addr, TcpStream::local_addr].map(|get_address| {
        format!(
            ":{:04X}",
            get_address(&exchange.application).unwrap().port()
        )
    });
    // A read of the table can skip a row while other sockets come and go.
    let mut inode = None;
    wait_until("the proxy's socket is listed", || {
        let table = fs::read_to_string("/proc/net/tcp").unwrap();
        inode = table.lines().find_map(|line| {
            let columns = Vec::from_iter(line.split_whitespace());
            let is_match = columns[1].ends_with(&ports[0]) && columns[2].ends_with(&ports[1]);
            is_match.then(|| columns[9].to_owned())
        });
        inode.is_some()
    });
    assert_ne!(inode.unwrap(), "0", "no process holds the socket");
    read_http_head(&exchange.application).unwrap();
    assert_receives(&exchange.application, body, Ok(()));
}

#[test]
fn early_response_reaches_an_application_that_reads_after_its_upload() {
    const RESPONSE: &str = "HTTP/1.1 413 Too Large\r\nContent-Length: 2\r\n\r\nno";

    let testnet = Testnet::start_minimal();
    for _ in 0..10 {
        let mut exchange = start_exchange(&testnet, &format_put(PAYLOAD.len()));
        thread::scope(|scope| {
            scope.spawn(|| (&exchange.application).write_all(&PAYLOAD).unwrap());
            exchange.server.read_exact(&mut [0; 100]).unwrap();
            exchange.server.write_all(RESPONSE.as_bytes()).unwrap();
            reset_after_delivery(exchange.server);
        });
        // The header is absent if the proxy has read the whole upload first.
        let head = read_http_head(&exchange.application).unwrap();
        let body = RESPONSE.strip_prefix(&head.replace("Connection: close\r\n", ""));
        assert_receives_text(&exchange.application, body.expect(&head));
    }

    let (closed_port, mut application) =
        (ReservedPort::reserve().unwrap(), testnet.connect_to_proxy());
    let head = format_put(PAYLOAD.len()).replace("SERVER", &closed_port.address.to_string());
    application
        .write_all(&[head.as_bytes(), &PAYLOAD].concat())
        .unwrap();
    assert_receives_text(&application, "HTTP/1.1 502 ");
}

#[test]
fn upload_continues_after_a_complete_early_response() {
    let testnet = Testnet::start_minimal();
    let mut exchange = start_exchange(&testnet, &format_put(PAYLOAD.len()));
    let response = b"HTTP/1.1 202 Accepted\r\nConnection: close\r\nContent-Length: 0\r\n\r\n";
    exchange.server.write_all(response).unwrap();
    assert_contains(&read_http_head(&exchange.application).unwrap(), " 202 ");
    thread::scope(|scope| {
        scope.spawn(|| exchange.application.write_all(&PAYLOAD).unwrap());
        assert_receives(&exchange.server, &PAYLOAD, Ok(()));
    });
}

#[test]
fn reset_upload_reaches_the_server_as_its_data_and_a_reset() {
    let (testnet, body) = (Testnet::start_minimal(), &PAYLOAD[..5000]);
    let mut exchange = start_exchange(&testnet, &format_put(body.len() + 1));
    exchange.application.write_all(body).unwrap();
    reset_after_delivery(exchange.application);
    assert_receives(&exchange.server, body, Err(ErrorKind::ConnectionReset));
}

#[test]
fn request_that_is_reset_before_its_stream_opens_still_arrives() {
    let ((server, connections), testnet) = (start_accepting_server(), Testnet::start_minimal());
    let middle = testnet.get_node("middle0").pid;
    send_signal(middle, Signal::STOP);
    let mut application = testnet.connect_to_proxy();
    let request = format_put(2).replace("SERVER", &server.to_string()) + "hi";
    application.write_all(request.as_bytes()).unwrap();
    reset_after_delivery(application);
    thread::sleep(PAUSE / 2);
    send_signal(middle, Signal::CONT);
    let server = connections.recv_timeout(TIMEOUT).unwrap();
    read_http_head(&server).unwrap();
    assert_receives(&server, b"hi", Err(ErrorKind::ConnectionReset));
}

#[test]
fn request_that_has_reached_its_server_gets_no_error_response() {
    let testnet = Testnet::start_minimal();
    let reset = Err(ErrorKind::ConnectionReset);
    for (output, is_reset, expected_end) in [
        ("", true, reset),
        ("", false, Ok(())),
        ("HTTP/1.1 200", false, reset),
        ("SSH-2.0\r\n\r\n", false, reset),
    ] {
        let mut exchange = start_exchange(&testnet, &format_put(0));
        exchange.server.write_all(output.as_bytes()).unwrap();
        if is_reset {
            reset_after_delivery(exchange.server);
        } else {
            drop(exchange.server);
        }
        assert_receives(&exchange.application, output.as_bytes(), expected_end);
    }
}

#[test]
fn curl_does_not_repeat_a_request_that_fails_on_a_new_stream() {
    let testnet = Testnet::start_minimal();
    let proxy = format!("http://{}", testnet.get_proxy_address());
    for is_reset in [true, false] {
        let (address, connections) = start_accepting_server();
        let url = format!("http://{address}/");
        let mut command = create_command("curl");
        command.args(["-s", "-x", &proxy, &url, "--next"]);
        command.args(["-s", "-x", &proxy, "-d", "item=1", &url]);
        let mut process = command.spawn().unwrap();
        let respond = |mut server: TcpStream| {
            read_http_head(&server).unwrap();
            write!(server, "HTTP/1.1 204 OK\r\nConnection: close\r\n\r\n").unwrap();
        };
        respond(connections.recv_timeout(TIMEOUT).unwrap());
        let server = connections.recv_timeout(TIMEOUT).unwrap();
        read_http_head(&server).unwrap();
        assert_receives_text(&server, "item=1");
        if is_reset {
            reset_after_delivery(server);
        } else {
            drop(server);
        }
        wait_until("curl exits", || {
            assert!(connections.try_recv().is_err(), "the request runs twice");
            process.try_wait().unwrap().is_some()
        });
        // 56 is a reset. Chromium would take an end of file, 52, for a success.
        assert_eq!(process.wait().unwrap().code(), Some(56));
    }
}

#[test]
fn silent_server_learns_that_the_application_has_left() {
    let testnet = Testnet::start_minimal();
    for has_response_begun in [false, true] {
        for is_reset in [false, true] {
            let exchange = start_exchange(&testnet, GET);
            if has_response_begun {
                write_response(&exchange.server, 1, b"");
                read_http_head(&exchange.application).unwrap();
            }
            if is_reset {
                reset_after_delivery(exchange.application);
                assert_receives(&exchange.server, b"", Err(ErrorKind::ConnectionReset));
            } else {
                drop(exchange.application);
                assert_receives(&exchange.server, b"", Ok(()));
            }
        }
    }
}

/// The server ignores the end of file, so only a probe tells a close from a half-close.
#[test]
#[ignore = "slow: run by .ci/run"]
fn abandoned_request_is_released_and_a_half_closed_one_is_answered() {
    let testnet = Testnet::start_minimal();
    let count_streams = || {
        let circuits = testnet.list_used_circuits().into_iter();
        circuits.map(|circuit| circuit.stream_count).sum::<usize>()
    };
    let half_closed = start_exchange(&testnet, GET);
    half_closed.application.shutdown(Shutdown::Write).unwrap();
    let _servers = [1, 2].map(|request_count| {
        let exchange = start_exchange(&testnet, &GET.repeat(request_count));
        exchange.server
    });
    assert_eq!(count_streams(), 3);
    wait_until_within(4 * TIMEOUT, "the abandoned streams end", || {
        count_streams() == 1
    });
    write_response(&half_closed.server, 2, b"ok");
    read_http_head(&half_closed.application).unwrap();
    assert_receives(&half_closed.application, b"ok", Ok(()));
}

#[test]
fn unusual_messages_pass_unchanged() {
    let testnet = Testnet::start_minimal();
    let headers = String::from_iter((0..300).map(|index| format!("x-{index}: 1\r\n")));
    let chunks = "Transfer-Encoding: chunked\r\n\r\n2;a=b\r\nhi\r\n0\r\nSum: 1\r\n\r\n";
    let (target, rest) = ("/?q=\"<a>\"", format!("TE: trailers\r\n{headers}{chunks}"));
    let request = format!("POST http://SERVER{target} HTTP/1.1\r\n{rest}");
    let mut exchange = start_exchange(&testnet, &request);
    let expected = format!("POST {target} HTTP/1.1\r\nHost: SERVER\r\n{rest}");
    assert_receives_text(
        &exchange.server,
        expected.strip_prefix(&exchange.head).unwrap(),
    );

    let hints = "HTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\n";
    let response = format!("{hints}HTTP/1.1 200 Fine\r\n{headers}{chunks}");
    exchange.server.write_all(response.as_bytes()).unwrap();
    assert_receives_text(&exchange.application, &response);
}

#[test]
fn response_says_whether_the_connection_stays_open() {
    let testnet = Testnet::start_minimal();
    let request = "GET http://SERVER/ HTTP/1.0\r\nConnection: keep-alive\r\n\r\n";
    for (length, expected) in [("Content-Length: 2\r\n", "keep-alive"), ("", "close")] {
        let mut exchange = start_exchange(&testnet, request);
        write!(exchange.server, "HTTP/1.0 200 OK\r\n{length}\r\nok").unwrap();
        drop(exchange.server);
        let response = format!("HTTP/1.0 200 OK\r\n{length}Connection: {expected}\r\n\r\nok");
        assert_receives_text(&exchange.application, &response);
    }
}

#[test]
fn response_with_the_identity_coding_keeps_its_length() {
    let testnet = Testnet::start_minimal();
    let mut exchange = start_exchange(&testnet, GET);
    let (status, rest) = ("HTTP/1.1 200 OK\r\n", "Content-Length: 9\r\n\r\npart");
    write!(
        exchange.server,
        "{status}Transfer-Encoding: Identity\r\n{rest}"
    )
    .unwrap();
    drop(exchange.server);
    let (response, end) = read_until_end(&exchange.application);
    assert_eq!(
        String::from_utf8(response).unwrap(),
        [status, rest].concat()
    );
    assert_eq!(end, Err(io::ErrorKind::ConnectionReset));
}

#[test]
fn responses_without_a_body_end_at_their_head() {
    let testnet = Testnet::start_minimal();
    for (method, status) in [("HEAD", 200), ("GET", 204), ("GET", 304)] {
        let request = GET.replace("GET", method) + GET;
        let mut exchange = start_exchange(&testnet, &request);
        let response = format!("HTTP/1.1 {status} X\r\nContent-Length: 9\r\n\r\n");
        exchange.server.write_all(response.as_bytes()).unwrap();
        assert_receives_text(&exchange.application, &response);
        assert_receives_text(&exchange.server, "GET / ");
    }
}

#[test]
fn request_without_a_definite_length_is_rejected() {
    let testnet = Testnet::start_minimal();
    for headers in [
        "Content-Length: +1",
        "Content-Length: 1\r\nContent-Length: 2",
        "Transfer-Encoding: gzip",
    ] {
        let mut application = testnet.connect_to_proxy();
        write!(
            application,
            "PUT http://127.0.0.1:1/ HTTP/1.1\r\n{headers}\r\n\r\n"
        )
        .unwrap();
        let response = io::read_to_string(application).unwrap();
        assert_contains(&response, "HTTP/1.1 400 ");
    }
}

#[test]
fn response_announces_a_close_if_the_end_of_its_request_is_uncertain() {
    let testnet = Testnet::start_minimal();
    for rest in [
        "Expect: 100-continue\r\nContent-Length: 500\r\n\r\n",
        "Content-Length: 500\r\n\r\npart",
        "Transfer-Encoding: chunked\r\n\r\n0\r\n",
        "Transfer-Encoding: chunked\r\nContent-Length: 500\r\n\r\n0\r\n\r\n",
    ] {
        for header in ["", "Connection: close\r\n"] {
            let request = format!("PUT http://SERVER/ HTTP/1.1\r\n{rest}");
            let mut exchange = start_exchange(&testnet, &request);
            let start = "HTTP/1.1 401 No\r\nContent-Length: 0\r\n";
            write!(exchange.server, "{start}{header}\r\n").unwrap();
            let head = read_http_head(&exchange.application).unwrap();
            assert_eq!(head, format!("{start}Connection: close\r\n\r\n"));
        }
    }
}

#[test]
fn next_request_does_not_pass_as_an_omitted_body() {
    let testnet = Testnet::start_minimal();
    let next_request = "GET http://other.test/ HTTP/1.1\r\nCookie: secret\r\n\r\n";
    let late_body = "x".repeat(next_request.len());
    for (bytes, expected, expected_end) in [
        (next_request, "", Err(ErrorKind::ConnectionReset)),
        (
            "CONNECT other.test:443 HTTP/1.1\r\n\r\n",
            "",
            Err(ErrorKind::ConnectionReset),
        ),
        (&late_body, &late_body, Ok(())),
    ] {
        let mut exchange = start_exchange(&testnet, &format_put(bytes.len()));
        write_response(&exchange.server, 0, b"");
        read_http_head(&exchange.application).unwrap();
        exchange.application.write_all(bytes.as_bytes()).unwrap();
        assert_receives(&exchange.server, expected.as_bytes(), expected_end);
    }
}

#[test]
fn next_request_does_not_pass_as_the_rest_of_a_body() {
    let testnet = Testnet::start_minimal();
    let request_end = "/private HTTP/1.1\r\nCookie: secret\r\n\r\n";
    // The application writes the second part once the server has the first, as in a duplex exchange.
    for (first_part, second_part, is_request) in [
        ("part", format!("GET http://other.test{request_end}"), true),
        (
            "part",
            format!("restPUT http://other.test{request_end}"),
            true,
        ),
        (
            "part",
            format!("GET HTTP://other.test/café{request_end}").replace('\r', ""),
            true,
        ),
        (
            "part",
            format!("GET http://other.test/{}{request_end}", "x".repeat(900)),
            true,
        ),
        ("GET http://other.test", request_end.to_owned(), true),
        (
            "partCONN",
            "ECT other.test:443 HTTP/1.1\r\n\r\n".to_owned(),
            true,
        ),
        ("see http://a", " C".to_owned(), false),
    ] {
        let mut exchange = start_exchange(&testnet, &format_put(1000));
        write_response(&exchange.server, 0, b"");
        read_http_head(&exchange.application).unwrap();
        let application = &mut exchange.application;
        application.write_all(first_part.as_bytes()).unwrap();
        let mut start = vec![0; first_part.len()];
        (&exchange.server).read_exact(&mut start).unwrap();
        assert_eq!(start, first_part.as_bytes());
        application.write_all(second_part.as_bytes()).unwrap();
        let _ = application.shutdown(Shutdown::Write);
        match is_request {
            true => assert_receives(&exchange.server, b"", Err(ErrorKind::ConnectionReset)),
            false => assert_receives(&exchange.server, second_part.as_bytes(), Ok(())),
        }
    }
}

#[test]
#[should_panic(expected = "the request has no response")]
fn request_on_a_refused_spare_gets_a_response_with_the_cause() {
    // A late host can lose the spare, and then hides the bug.
    (0..4).for_each(|_| assert_response_on_refused_spare());
}

fn assert_response_on_refused_spare() {
    let testnet = Testnet::start(&["--relays=3", "--clients=2"]);
    let server = start_echo_server();
    let mut session = set_timeouts(
        TcpStream::connect(testnet.manifest.clients[1].socks_address.unwrap()).unwrap(),
    );
    write!(session, "CONNECT {server} HTTP/1.1\r\n\r\n").unwrap();
    read_http_head(&session).unwrap();
    assert_echoes(&session, b"message");
    // A spare needs a new admission from 4 s after its build. No status shows that.
    std::thread::sleep(Duration::from_secs(8));
    reload_config(testnet.get_node("middle0"), "max_circuits = 1", 0);
    let mut application = testnet.connect_to_proxy();
    write!(application, "GET http://{server}/ HTTP/1.1\r\n\r\n").unwrap();
    assert!(
        read_http_head(&application).is_ok(),
        "the request has no response"
    );
}

#[test]
fn next_request_does_not_pass_as_trailers() {
    let testnet = Testnet::start_minimal();
    let request = "PUT http://SERVER/ HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n";
    let exchange = start_exchange(&testnet, &format!("{request}{GET}"));
    assert_receives(&exchange.server, b"0\r\n", Err(ErrorKind::ConnectionReset));
}

#[test]
fn pipelined_requests_reach_their_servers_after_the_application_has_left() {
    let testnet = Testnet::start_minimal();
    for is_reset in [false, true] {
        let servers = [(); 2].map(|()| start_accepting_server());
        let mut requests = String::new();
        for (address, _) in &servers {
            let head = format_put(1).replace("SERVER", &address.to_string());
            requests.extend((0..5).map(|index| format!("{head}{index}")));
            requests += "GET /rejected HTTP/1.1\r\n\r\n";
        }
        let mut application = testnet.connect_to_proxy();
        application.write_all(requests.as_bytes()).unwrap();
        if is_reset {
            reset_after_delivery(application);
        } else {
            drop(application);
        }
        for (_, connections) in servers {
            let mut server = connections.recv_timeout(TIMEOUT).unwrap();
            for index in 0..5 {
                read_http_head(&server).unwrap();
                assert_receives_text(&server, &index.to_string());
                let _ = server.write_all(b"HTTP/1.1 204 No Content\r\n\r\n");
            }
            assert_eq!(read_until_end(&server).0, b"");
        }
    }
}

#[test]
fn announced_close_drops_pipelined_requests_only_if_the_application_can_read_it() {
    let testnet = Testnet::start_minimal();
    for lines in [
        "Content Length: 1\r\nContent-Length: 0",
        "Content-Length: x",
    ] {
        for has_closed in [true, false] {
            let (address, connections) = start_accepting_server();
            let head = format_put(1).replace("SERVER", &address.to_string());
            let mut application = testnet.connect_to_proxy();
            write!(application, "{head}0{head}1{head}2").unwrap();
            application.shutdown(Shutdown::Write).unwrap();
            if has_closed {
                // Unlike a drop, this applies while a forked child has the descriptor.
                application.shutdown(Shutdown::Read).unwrap();
            }
            let application = (!has_closed).then_some(application);
            let mut server = connections.recv_timeout(TIMEOUT).unwrap();
            for index in 0..if has_closed { 3 } else { 1 } {
                read_http_head(&server).unwrap();
                assert_receives_text(&server, &index.to_string());
                let _ = write!(server, "HTTP/1.1 200 OK\r\n{lines}\r\n\r\n");
            }
            let _ = server.shutdown(Shutdown::Write);
            assert_eq!(read_until_end(&server).0, b"");
            if let Some(application) = application {
                assert_contains(&read_http_head(&application).unwrap(), "Connection: close");
            }
        }
    }
}

#[test]
fn invalid_header_line_that_cannot_affect_the_length_drops_no_pipelined_request() {
    let ((address, connections), testnet) = (start_accepting_server(), Testnet::start_minimal());
    let head = format_put(1).replace("SERVER", &address.to_string());
    let mut application = testnet.connect_to_proxy();
    application
        .write_all(format!("{head}0{head}1{head}2").as_bytes())
        .unwrap();
    let (mut application, mut server) = (
        Some(application),
        connections.recv_timeout(TIMEOUT).unwrap(),
    );
    for index in 0..3 {
        read_http_head(&server).unwrap();
        assert_receives_text(&server, &index.to_string());
        if let Some(application) = application.take() {
            server
                .write_all(b"HTTP/1.1 204 OK\r\nX By: a\r\n\r\n")
                .unwrap();
            // The application closes with this response unread.
            application.peek(&mut [0]).unwrap();
        }
    }
}

#[test]
fn nonconforming_response_head_keeps_its_lines() {
    let testnet = Testnet::start_minimal();
    for (lines, expected) in [
        ("A: \x01\r\nB: 1\r\n 2\r\r\n", "A: \x01\r\nB: 1 2\r\n"),
        ("no colon\r\nA: 1\r\n", "A: 1\r\nno colon\r\n"),
        (
            "Content-Length 1\r\nA: 1\r\n",
            "A: 1\r\nConnection: close\r\nContent-Length 1\r\n",
        ),
        ("\x0b\r\n", "Connection: close\r\n\x0b\r\n"),
        ("HTTP/1.1 204\r\n", "Connection: close\r\nHTTP/1.1 204\r\n"),
        (
            "Content-Length: 1\r\n",
            "Content-Length: 1\r\nConnection: close\r\n",
        ),
    ] {
        let mut exchange = start_exchange(&testnet, GET);
        let start = "HTTP/1.1 200 Schön\r\nContent-Length: 2\r\n";
        write!(exchange.server, "{start}{lines}\r\nok").unwrap();
        assert_receives_text(&exchange.application, &format!("{start}{expected}\r\nok"));
    }
}

#[test]
fn malformed_response_arrives_before_its_reset() {
    let testnet = Testnet::start_minimal();
    for start in [
        "ICY 200 OK\r\n\r\n",
        "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\nx\r\n",
    ] {
        // The server stays open.
        let (mut exchange, response) = (start_exchange(&testnet, GET), format!("{start}body"));
        exchange.server.write_all(response.as_bytes()).unwrap();
        assert_receives(
            &exchange.application,
            response.as_bytes(),
            Err(ErrorKind::ConnectionReset),
        );
    }
}

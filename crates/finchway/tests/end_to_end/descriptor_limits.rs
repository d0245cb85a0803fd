//! Daemons at their file descriptor limit keep serving those whom they have admitted.

use std::{
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
    process::Stdio,
};

use finchway_transport::tls::{Connector, Service};

use crate::support::*;

fn open_silent_connections(address: SocketAddr) -> Vec<TcpStream> {
    (0..300)
        .map(|_| TcpStream::connect(address).unwrap())
        .collect()
}

#[test]
fn silent_connections_to_every_listener_disable_no_daemon() {
    let server = start_echo_server();
    let testnet = Testnet::start_with_endpoint(server);
    let endpoint = &testnet.manifest.endpoints[0];
    let mut processes = Vec::new();
    for (kind, node) in [
        ("relay", testnet.get_node("exit0")),
        ("endpoint", endpoint),
        ("client", testnet.get_node("client0")),
    ] {
        processes.push(restart_under(&["prlimit", "--nofile=128"], kind, node));
        let config: toml::Table = finchway_config::load_file(&node.config).unwrap();
        let listen = config.get("listen").or(config.get("socks_listen")).unwrap();
        let _connections = [
            node.metrics_address,
            listen.as_str().unwrap().parse().unwrap(),
        ]
        .map(open_silent_connections);
        for destination in [server.to_string(), "service.finch:7".into()] {
            assert_echoes(&testnet.open_stream(destination), b"hello");
        }
        assert_eq!(fetch_status(node)["ready"], true);
        assert!(finchway_metrics::is_ready(node.metrics_address));
        reload_config(node, "max_queue_memory = '64 MiB'", 0);
        assert!(
            !processes
                .last()
                .unwrap()
                .read_log()
                .contains("Too many open files")
        );
    }
}

#[test]
fn a_full_guard_stays_listed_and_closes_its_idle_links() {
    let (server, testnet) = (start_echo_server(), Testnet::start_minimal());
    let guard = testnet.get_node("guard0");
    let _process = restart_under(&["prlimit", "--nofile=80"], "relay", guard);
    let stream = testnet.open_stream(server);
    let get_relay_count = || testnet.fetch_client_status().directory.relay_count;
    wait_until("the guard is listed", || get_relay_count() == 3);

    let (runtime, connector) = (
        tokio::runtime::Runtime::new().unwrap(),
        Connector::new(None),
    );
    let links = [(); 36].map(|()| {
        runtime.block_on(connector.connect(guard.address.unwrap(), guard.identity, Service::Link))
    });
    assert!(links[0].is_ok() && links[35].is_err());
    // That takes 10 to 20 s, and unlisting an unreachable relay 7 s.
    wait_until("the idle links are closed", || {
        assert_eq!(get_relay_count(), 3);
        assert_echoes(&stream, b"hello");
        fetch_status(guard)["relay"]["data_path"]["link_count"] == 2
    });
}

#[test]
fn a_client_at_its_limit_rejects_requests_with_the_cause() {
    let (server, testnet) = (start_echo_server(), Testnet::start_minimal());
    let client = testnet.get_node("client0");
    let _process = restart_under(&["prlimit", "--nofile=80"], "client", client);
    let streams = [(); 24].map(|()| testnet.open_stream(server));
    let (mut socket, mut response) = (
        TcpStream::connect(testnet.get_proxy_address()).unwrap(),
        String::new(),
    );
    write!(socket, "CONNECT {server} HTTP/1.1\r\n\r\n").unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket.read_to_string(&mut response).unwrap();
    assert_contains(&response, "file descriptor limit");
    assert_eq!(fetch_status(client)["ready"], true);
    streams
        .iter()
        .for_each(|stream| assert_echoes(stream, b"hello"));
}

#[test]
fn a_client_at_its_limit_answers_a_burst_without_waiting_for_applications_to_close() {
    let (server, testnet) = (start_echo_server(), Testnet::start_minimal());
    let client = testnet.get_node("client0");
    let _process = restart_under(&["prlimit", "--nofile=80"], "client", client);
    let _streams = [(); 24].map(|()| testnet.open_stream(server));
    let requests = [format!("CONNECT {server}"), format!("GET http://{server}/")];
    let sockets = Vec::from_iter(requests.iter().cycle().take(500).map(|request| {
        let mut socket = testnet.connect_to_proxy();
        let request = format!("{request} HTTP/1.1\r\n\r\n");
        socket.write_all(request.as_bytes()).unwrap();
        socket
    }));
    // If each rejection held one of the 8 spare slots for 2 s, the last would exceed the timeout.
    for socket in sockets.iter().rev() {
        assert_contains(&read_http_head(socket).unwrap(), " 503 ");
    }
}

#[test]
fn sockets_of_plain_requests_count_against_the_limit() {
    let ((server, connections), testnet) = (start_accepting_server(), Testnet::start_minimal());
    let client = testnet.get_node("client0");
    let process = restart_under(&["prlimit", "--nofile=256"], "client", client);
    // Each takes three of the 200 descriptors.
    let _exchanges = [(); 60].map(|()| {
        let mut socket = testnet.connect_to_proxy();
        let request = format!("GET http://{server}/ HTTP/1.1\r\n\r\n");
        socket.write_all(request.as_bytes()).unwrap();
        (socket, connections.recv_timeout(TIMEOUT).unwrap())
    });
    let _connections = open_silent_connections(testnet.get_proxy_address());
    assert_echoes(&testnet.open_stream(start_echo_server()), b"hello");
    assert!(!process.read_log().contains("Too many open files"));
}

#[test]
fn outcome_queries_of_connect_yield_their_descriptors_to_streams() {
    let ((server, connections), testnet) = (start_accepting_server(), Testnet::start_minimal());
    let client = testnet.get_node("client0");
    let _process = restart_under(&["prlimit", "--nofile=80"], "client", client);
    // The client has 24 permits.
    let exchanges = [(); 20].map(|()| {
        let mut command = testnet.create_connect_command("127.0.0.1", server.port());
        let mut process = command.stdin(Stdio::piped()).spawn().unwrap();
        process.stdin.take().unwrap().write_all(b"request").unwrap();
        let destination = connections.recv_timeout(TIMEOUT).unwrap();
        assert_eq!(read_until_end(&destination), (b"request".into(), Ok(())));
        (process, destination)
    });
    for (mut process, destination) in exchanges {
        drop(destination);
        assert_eq!(process.wait().unwrap().code(), Some(0));
    }
}

#[test]
fn worker_threads_leave_the_descriptor_reserve_free() {
    let (server, testnet) = (start_echo_server(), Testnet::start_minimal());
    let client = testnet.get_node("client0");
    edit_config(client, "worker_threads = 24");
    let process = restart_under(&["prlimit", "--nofile=200"], "client", client);
    let _connections = open_silent_connections(testnet.get_proxy_address());
    assert_echoes(&testnet.open_stream(server), b"hello");
    assert!(!process.read_log().contains("Too many open files"));
}

#[test]
fn relay_admits_no_more_connections_than_its_worker_threads_leave_descriptors() {
    let testnet = Testnet::start_minimal();
    let guard = testnet.get_node("guard0");
    edit_config(guard, "worker_threads = 24");
    let process = restart_under(&["prlimit", "--nofile=160"], "relay", guard);
    let (runtime, connector) = (
        tokio::runtime::Runtime::new().unwrap(),
        Connector::new(None),
    );
    let connect = || connector.connect(guard.address.unwrap(), guard.identity, Service::Link);
    let links = Vec::from_iter((0..160).map_while(|_| runtime.block_on(connect()).ok()));
    assert!(!links.is_empty());
    assert!(!process.read_log().contains("Too many open files"));
}

#[test]
fn waiting_outcome_queries_cause_no_eviction_of_a_request() {
    let ((server, connections), testnet) = (start_accepting_server(), Testnet::start_minimal());
    let client = testnet.get_node("client0");
    let _process = restart_under(&["prlimit", "--nofile=104"], "client", client);
    // The client has 48 permits and 56 slots. Each command takes two of both.
    let exchanges = [(); 24].map(|()| {
        let mut command = testnet.create_connect_command("127.0.0.1", server.port());
        let process = command.stdin(Stdio::null()).spawn().unwrap();
        let destination = connections.recv_timeout(TIMEOUT).unwrap();
        assert_eq!(read_until_end(&destination), (Vec::new(), Ok(())));
        (process, destination)
    });
    let applications = [(); 16].map(|()| {
        let mut socket = std::net::TcpStream::connect(testnet.get_proxy_address()).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        // The reply to the SOCKS5 greeting shows that the connection has a slot.
        socket.write_all(&[5, 1, 0]).unwrap();
        std::io::Read::read_exact(&mut socket, &mut [0; 2]).unwrap();
        socket
    });
    for socket in applications {
        socket.set_nonblocking(true).unwrap();
        let result = socket.peek(&mut [0]).map_err(|error| error.kind());
        assert_eq!(result, Err(std::io::ErrorKind::WouldBlock), "evicted");
    }
    for (mut process, destination) in exchanges {
        drop(destination);
        assert_eq!(process.wait().unwrap().code(), Some(0));
    }
}

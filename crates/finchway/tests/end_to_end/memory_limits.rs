//! Daemons refuse the streams that they have no memory for, and keep those that they have admitted.

use std::{
    io::{self, Write},
    net::TcpStream,
};

use crate::support::*;

/// Opens streams until one is refused. Returns the others, and that response.
fn open_until_refused(testnet: &Testnet, destination: &str) -> (Vec<TcpStream>, String) {
    let mut streams = Vec::new();
    loop {
        let mut stream = testnet.connect_to_proxy();
        write!(stream, "CONNECT {destination} HTTP/1.1\r\n\r\n").unwrap();
        let head = read_http_head(&stream).unwrap();
        if !head.contains(" 200 ") {
            return (streams, head + &io::read_to_string(stream).unwrap());
        }
        streams.push(stream);
        assert!(streams.len() < 200, "no stream was refused");
    }
}

fn check_refusal(testnet: &Testnet, name: &str, destination: &str, expected_cause: &str) {
    let (streams, response) = open_until_refused(testnet, destination);
    assert_contains(&response, expected_cause);
    assert!(streams.len() >= 10, "{name} admitted {}", streams.len());
    (streams.iter()).for_each(|stream| assert_echoes(stream, &PAYLOAD[..20_000]));
    let count_refusals = || {
        let metrics = &fetch_status(testnet.get_node(name))["metrics"];
        metrics[r#"finchway_circuits_refused_total{reason="memory"}"#].as_f64()
    };
    wait_until("the refusal is counted", || count_refusals() > Some(0.0));
}

#[test]
fn an_exit_and_an_endpoint_refuse_streams_beyond_their_memory() {
    let server = start_echo_server();
    for (name, destination) in [
        ("exit0", &*server.to_string()),
        ("service", "service.finch:7"),
    ] {
        let testnet = Testnet::start_with_endpoint(server);
        reload_config(testnet.get_node(name), "max_queue_memory = '1 MiB'", 0);
        check_refusal(&testnet, name, destination, "no room for another stream");
    }
}

#[test]
fn a_client_refuses_streams_beyond_the_memory_of_its_cgroup() {
    run_in_namespaces(|| {
        let (server, testnet) = (start_echo_server(), Testnet::start_minimal());
        // Only daemons that start later read this limit, and the kernel does not enforce it.
        run_script("mount -t tmpfs tmpfs /sys/fs/cgroup; echo 6000000 >/sys/fs/cgroup/memory.max");
        let _client = restart_under(&[], "client", testnet.get_node("client0"));
        check_refusal(&testnet, "client0", &server.to_string(), "max_queue_memory");
    });
}

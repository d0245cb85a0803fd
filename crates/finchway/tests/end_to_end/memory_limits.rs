//! Daemons refuse the streams that they have no memory for, and keep those that they have admitted.

use std::{
    fs,
    io::{self, ErrorKind, Read, Write},
    net::TcpStream,
    thread,
    time::Duration,
};

use socket2::SockRef;

use crate::support::*;

/// Opens streams until one is refused. Returns the others, and that response.
fn open_until_refused(
    testnet: &Testnet,
    destination: &str,
    max_count: usize,
) -> (Vec<TcpStream>, String) {
    let mut streams = Vec::new();
    loop {
        let mut stream = testnet.connect_to_proxy();
        write!(stream, "CONNECT {destination} HTTP/1.1\r\n\r\n").unwrap();
        let head = read_http_head(&stream).unwrap();
        if !head.contains(" 200 ") {
            return (streams, head + &io::read_to_string(stream).unwrap());
        }
        streams.push(stream);
        assert!(streams.len() < max_count, "no stream was refused");
    }
}

fn check_refusal(testnet: &Testnet, name: &str, destination: &str, expected_cause: &str) {
    let (streams, response) = open_until_refused(testnet, destination, 200);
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

/// The client need not evict a stream here. The engine's `reset_of_an_evicted_stream_survives_a_fault` forces that.
#[test]
fn uploads_of_a_full_client_arrive_whole_although_the_middle_is_paused_and_killed() {
    const MESSAGE_BYTES: usize = 100_000;

    let ((server, connections), testnet) = (start_accepting_server(), Testnet::start_minimal());
    let (client, middle) = (testnet.get_node("client0"), testnet.get_node("middle0"));
    edit_config(client, "max_queue_memory = '1 MiB'");
    let _client = restart_under(&[], "client", client);
    let (streams, _) = open_until_refused(&testnet, &server.to_string(), 200);
    assert!(streams.len() >= 10, "{} streams", streams.len());
    send_signal(middle.pid, rustix::process::Signal::STOP);
    for mut stream in &streams {
        stream.write_all(&PAYLOAD[..MESSAGE_BYTES]).unwrap();
        stream.shutdown(std::net::Shutdown::Write).unwrap();
    }
    thread::sleep(Duration::from_secs(1));
    let _middle = restart_under(&[], "relay", middle);
    for connection in connections.iter().take(streams.len()) {
        let (bytes, end) = read_until_end(connection);
        assert_eq!((bytes.len(), end), (MESSAGE_BYTES, Ok(())));
        assert!(PAYLOAD.starts_with(&bytes));
    }
}

/// Returns the anonymous memory of the process `pid`, and that of the sockets that are connected to `port`.
fn measure_memory(pid: u32, port: u16) -> usize {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let mut words = status
        .split_whitespace()
        .skip_while(|word| *word != "RssAnon:");
    let resident_kib: usize = words.nth(1).unwrap().parse().unwrap();
    let sockets = String::from_utf8(run_script(&format!("ss -Htnm dport = :{port}"))).unwrap();
    let socket_sizes = (sockets.split(['(', ',']))
        .filter_map(|field| field.strip_prefix(['r', 'w'])?.parse::<usize>().ok());
    1024 * resident_kib + socket_sizes.sum::<usize>()
}

#[test]
fn an_exit_stays_within_its_memory_if_all_its_idle_streams_wake_and_block() {
    const MAX_BYTES: usize = (16 + 64) << 20;

    run_in_namespaces(|| {
        let ((server, connections), testnet) = (start_accepting_server(), Testnet::start_minimal());
        let exit = testnet.get_node("exit0");
        reload_config(exit, "max_queue_memory = '16 MiB'", 0);
        let (mut sockets, _) = open_until_refused(&testnet, &server.to_string(), 2000);
        assert!(sockets.len() >= 150, "{} streams", sockets.len());
        sockets.extend(connections.iter().take(sockets.len()));
        for socket in &sockets {
            socket.set_nonblocking(true).unwrap();
            SockRef::from(socket).set_send_buffer_size(32_768).unwrap();
        }
        for round in 0..60 {
            if round >= 30 && round % 10 == 0 {
                let mut upgrade = create_command(FINCHWAY);
                (upgrade.args(["upgrade", "--config"]).arg(&exit.config)).read_output();
            }
            for mut socket in &sockets {
                let error = socket.write(&PAYLOAD[..65_536]).err();
                assert!(error.is_none_or(|error| error.kind() == ErrorKind::WouldBlock));
            }
            thread::sleep(Duration::from_millis(100));
            let byte_count = measure_memory(exit.pid, server.port());
            assert!(
                byte_count < MAX_BYTES,
                "{byte_count} bytes exceed {MAX_BYTES}"
            );
        }
    });
}

#[test]
fn an_upgrade_that_lowers_the_limit_resets_no_upload() {
    const UPLOAD_SIZE: usize = 1_000_000;

    let ((server, connections), testnet) = (start_accepting_server(), Testnet::start_minimal());
    let exit = testnet.get_node("exit0");
    let mut servers = [(); 40].map(|()| {
        let mut stream = testnet.open_stream(server);
        thread::spawn(move || stream.write_all(&PAYLOAD[..UPLOAD_SIZE]));
        connections.recv_timeout(TIMEOUT).unwrap()
    });
    wait_until("the exit holds more than its next limit", || {
        let byte_count = fetch_status(exit)["relay"]["data_path"]["queue_memory_bytes"].as_u64();
        byte_count > Some(4 << 20)
    });
    edit_config(exit, "max_queue_memory = '1 MiB'");
    let mut upgrade = create_command(FINCHWAY);
    (upgrade.args(["upgrade", "--config"]).arg(&exit.config)).read_output();
    thread::scope(|scope| {
        for server in &mut servers {
            scope.spawn(|| server.read_exact(&mut vec![0; UPLOAD_SIZE]).unwrap());
        }
    });
}

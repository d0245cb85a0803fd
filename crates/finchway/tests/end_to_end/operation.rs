//! A daemon stays operable with a blocked log and at its descriptor limit.

mod connection_traffic;
mod quota_traffic;
mod reloads;
mod window_helper;

use std::{
    fs,
    io::{self, BufRead, BufReader, Read, Write},
    net::TcpStream,
    os::unix::net::UnixStream,
    process::Command,
};

use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};
use tempfile::TempDir;

use crate::support::*;

fn create_full_pipe() -> (io::PipeReader, io::PipeWriter) {
    let (reader, mut writer) = io::pipe().unwrap();
    let capacity = rustix::pipe::fcntl_getpipe_size(&writer).unwrap();
    writer.write_all(&vec![b'\n'; capacity]).unwrap();
    (reader, writer)
}

#[test]
fn client_with_a_blocked_log_serves_streams_and_obeys_sigterm() {
    let (server, testnet) = (start_echo_server(), Testnet::start_minimal());
    let client = testnet.get_node("client0");
    kill_node(client);
    let (_reader, writer) = create_full_pipe();
    let mut daemon = create_command(FINCHWAY)
        .args(["client", "--config"])
        .arg(&client.config)
        .env("FINCHWAY_LOG_LEVEL", "debug")
        .stderr(writer)
        .spawn()
        .unwrap();
    wait_until("the client is ready", || {
        finchway_metrics::is_ready(client.metrics_address)
    });
    for _ in 0..700 {
        let mut socket = TcpStream::connect(testnet.get_proxy_address()).unwrap();
        socket
            .write_all(b"CONNECT typo.finch:1 HTTP/1.1\r\n\r\n")
            .unwrap();
        assert_contains(&io::read_to_string(socket).unwrap(), "host not found");
    }
    assert_echoes(&testnet.open_stream(server), b"hello");
    let pid = fetch_status(client)["pid"].as_u64().unwrap();
    send_signal(pid as u32, Signal::TERM);
    assert!(daemon.wait().unwrap().success());
}

#[test]
fn blocked_log_stops_nothing_and_repeated_warnings_are_limited() {
    let (directory, port) = (TempDir::new().unwrap(), ReservedPort::reserve().unwrap());
    let listen_port = ReservedPort::reserve().unwrap();
    let config_path = directory.path().join("relay.toml");
    let config = format!(
        "data_directory = 'data'\nlisten = '{}'\nexit_policy = []\n\
         authorities = [{{ address = '{}', identity = '{}' }}]\n",
        listen_port.address,
        port.address,
        "1".repeat(64)
    );
    fs::write(&config_path, &config).unwrap();
    let (reader, writer) = create_full_pipe();
    let status = rustix::fs::fstat(&writer).unwrap();
    let mut daemon = create_command(FINCHWAY)
        .args(["relay", "--config"])
        .arg(&config_path)
        .env(
            "JOURNAL_STREAM",
            format!("{}:{}", status.st_dev, status.st_ino),
        )
        .stderr(writer)
        .spawn()
        .unwrap();
    wait_until("the daemon answers", || {
        create_reload_command(&config_path)
            .output()
            .unwrap()
            .status
            .success()
    });
    for _ in 0..50 {
        create_reload_command(&config_path).read_output();
    }
    fs::write(&config_path, config + "scheduler = 'fifo'").unwrap();
    assert_contains(
        &create_reload_command(&config_path).read_error(2),
        "requires a restart",
    );

    let lines = BufReader::new(reader).lines().map(Result::unwrap);
    let mut warning_count = 0;
    let error_line = lines
        .inspect(|line| {
            warning_count += usize::from(line.starts_with("<4>") && line.contains("exit_policy"))
        })
        .find(|line| line.starts_with("<3>"));
    assert_contains(&error_line.unwrap(), "keeping the previous configuration");
    assert!((20..30).contains(&warning_count), "{warning_count}");
    send_signal(daemon.id(), Signal::TERM);
    daemon.wait().unwrap();
}

/// Returns the path of the status socket, and the connections that hold the descriptors.
fn exhaust_descriptors(
    authority: &finchway_testnet::up::ManifestEntry,
) -> (std::path::PathBuf, [TcpStream; 40]) {
    let limit = Rlimit {
        current: Some(24),
        maximum: Some(24),
    };
    prlimit(Pid::from_raw(authority.pid as i32), Resource::Nofile, limit).unwrap();
    let silent_peers = [(); 40].map(|()| TcpStream::connect(authority.address.unwrap()).unwrap());
    wait_until("no descriptor remains", || {
        read_log(authority).contains("Too many open files")
    });
    let socket_path = authority.config.with_file_name("data/status.sock");
    (socket_path, silent_peers)
}

#[test]
fn status_and_reload_work_at_the_descriptor_limit() {
    let testnet = Testnet::start_minimal();
    let authority = testnet.get_node("authority0");
    let (socket_path, _silent_peers) = exhaust_descriptors(authority);
    let _silent_operators = [(); 20].map(|()| UnixStream::connect(&socket_path).unwrap());
    for _ in 0..5 {
        assert_eq!(fetch_status(authority)["pid"], authority.pid);
        create_reload_command(&authority.config).read_output();
    }
}

#[test]
fn status_command_that_is_slow_to_send_its_request_is_answered_at_the_descriptor_limit() {
    let testnet = Testnet::start_minimal();
    let (socket_path, _silent_peers) = exhaust_descriptors(testnet.get_node("authority0"));
    // The descriptors run out after each of these counts in turn.
    for silent_count in 0..6 {
        let connect = |_| UnixStream::connect(&socket_path).unwrap();
        let mut operators = Vec::from_iter((0..=silent_count).map(connect));
        std::thread::sleep(std::time::Duration::from_millis(300));
        let operator = operators.last_mut().unwrap();
        operator.write_all(b"\"status\"\n").unwrap();
        assert_contains(&std::io::read_to_string(operator).unwrap(), "\"pid\"");
    }
}

#[test]
fn metrics_have_weight_traffic_version_and_process_resources() {
    let testnet = Testnet::start_minimal();
    for name in [
        "finchway_weight_bytes_per_second",
        "finchway_received_bytes_total",
        "finchway_build_info",
        "process_cpu_seconds_total",
        "process_resident_memory_bytes",
        "process_open_fds",
    ] {
        wait_until(name, || {
            let metrics =
                finchway_metrics::fetch_metrics(testnet.get_node("guard0").metrics_address);
            metrics.unwrap().sum_samples(name) > 0.0
        });
    }
}

#[test]
fn silent_connections_do_not_exclude_clients_from_an_authority() {
    let testnet = Testnet::start_minimal();
    let [authority, client] = ["authority0", "client0"].map(|name| testnet.get_node(name));
    [authority, client].into_iter().for_each(kill_node);
    let authority_process = BackgroundProcess::spawn(
        Command::new("prlimit")
            .args(["--nofile=256", FINCHWAY, "directory", "--config"])
            .arg(&authority.config),
    );
    wait_until("the authority is ready", || {
        finchway_metrics::is_ready(authority.metrics_address)
    });
    let connect = || TcpStream::connect(authority.address.unwrap()).unwrap();
    let mut silent_peers = [(); 300].map(|()| connect());

    fs::remove_dir_all(client.config.with_file_name("data")).unwrap();
    let _client = BackgroundProcess::start_daemon("client", &client.config);
    wait_until("the client is ready", || {
        finchway_metrics::is_ready(client.metrics_address)
    });
    assert_eq!(silent_peers[0].read(&mut [0]).unwrap(), 0);
    assert!(!authority_process.read_log().contains("Too many open files"));
}

#[test]
fn wildcard_relay_publishes_its_new_address() {
    let directory = TempDir::new().unwrap();
    let create_isolated_command = || {
        let mut command = create_command("unshare");
        command
            .args([
                "--map-root-user",
                "--net",
                "--pid",
                "--kill-child",
                "timeout",
                "60",
            ])
            .current_dir(&directory);
        command
    };
    if !create_isolated_command()
        .args(["ip", "link", "set", "lo", "up"])
        .status()
        .unwrap()
        .success()
    {
        return eprintln!("skipped: cannot create a network namespace");
    }
    let output = create_isolated_command()
        .args([
            "bash",
            "-c",
            include_str!("address_change.sh"),
            "bash",
            FINCHWAY,
        ])
        .read_text();
    assert_contains(&output, "10.0.0.2:9001");
}

//! A disk that does not complete a write stops nothing but that write.

use std::{fs, process::Command};

use finchway_metrics::fetch_metrics;
use finchway_testnet::up::ManifestEntry;
use rustix::process::Signal;

use crate::support::*;

/// Starts the node so that each `fsync` takes 1,000 s.
fn start_on_stalled_disk(kind: &str, node: &ManifestEntry) -> TracedProcess {
    let wrapper = "strace -D -f -qq --seccomp-bpf -e trace=fsync \
                   -e inject=fsync:delay_enter=1000000000";
    let mut command = Command::new("env");
    command.args(wrapper.split_whitespace());
    command.args([FINCHWAY, kind, "--config"]).arg(&node.config);
    TracedProcess(BackgroundProcess::spawn(&mut command))
}

/// Restarts the node on a stalled disk, and waits for its first `fsync`.
fn restart_on_stalled_disk(kind: &str, node: &ManifestEntry) -> TracedProcess {
    kill_node(node);
    // Readiness is awaited separately, so that a failure there also ends the tracer.
    let process = start_on_stalled_disk(kind, node);
    wait_until("the daemon is ready and has started a write", || {
        process.0.assert_running();
        finchway_metrics::is_ready(node.metrics_address) && process.0.read_log().contains("fsync(")
    });
    process
}

fn read_metric(node: &ManifestEntry, name: &str) -> f64 {
    fetch_metrics(node.metrics_address)
        .unwrap()
        .sum_samples(name)
}

#[test]
fn quota_is_enforced_on_a_stalled_disk() {
    let (server, testnet) = (start_echo_server(), Testnet::start_minimal());
    let middle = testnet.get_node("middle0");
    edit_config(middle, "monthly_quota = '1 GB'");
    let _process = restart_on_stalled_disk("relay", middle);
    assert_echoes(&testnet.open_stream(server), &PAYLOAD[..1_000_000]);
    wait_until("the quota has counted the echo", || {
        read_metric(middle, "finchway_quota_used_bytes") > 4e6
    });
    reload_config(middle, "monthly_quota = '4 MB'", 0);
    wait_until("the relay has withdrawn", || {
        read_metric(testnet.get_node("authority0"), "finchway_directory_relays") == 2.0
    });
}

#[test]
fn lists_are_signed_and_downloaded_on_a_stalled_disk() {
    let testnet = Testnet::start_minimal();
    let nodes = [("directory", "authority0"), ("client", "client0")];
    let [_authority_process, _client_process] =
        nodes.map(|(kind, name)| restart_on_stalled_disk(kind, testnet.get_node(name)));
    reload_config(testnet.get_node("middle0"), "nickname = 'renamed'", 0);
    wait_until("the client has the new record", || {
        let mut command = create_command(FINCHWAY);
        command.args(["relays", "--config"]);
        command.arg(&testnet.get_node("client0").config);
        command.read_text().contains("renamed")
    });
}

#[test]
fn client_with_new_guards_serves_streams_on_a_stalled_disk() {
    let testnet = Testnet::start_minimal();
    let client = testnet.get_node("client0");
    let path = client.config.with_file_name("data").join("guards.json");
    wait_until("the guards are stored", || fs::remove_file(&path).is_ok());
    edit_config(
        client,
        &format!("socks_listen = '{}'", testnet.get_proxy_address()),
    );
    let _process = restart_on_stalled_disk("client", client);
    assert_echoes(&testnet.open_stream(start_echo_server()), b"open");
}

#[test]
fn client_serves_streams_while_a_reload_waits_for_the_key_of_a_new_service() {
    let (server, testnet) = (start_echo_server(), Testnet::start_minimal());
    let client = testnet.get_node("client0");
    edit_config(
        client,
        &format!("socks_listen = '{}'", testnet.get_proxy_address()),
    );
    let process = restart_on_stalled_disk("client", client);
    let count_syncs = || process.0.read_log().matches("fsync(").count();
    let sync_count = count_syncs();
    edit_config(
        client,
        &format!(
            "services = [{{ name = 'site', ports = {{ 80 = '{server}' }}, authorized_clients = ['*'] }}]"
        ),
    );
    send_signal(process.0.get_pid(), Signal::HUP);
    wait_until("the key's write has started", || count_syncs() > sync_count);
    assert_echoes(&testnet.open_stream(server), b"open");
}

#[test]
fn reload_does_not_repeat_a_failed_write_on_the_thread_that_serves_streams() {
    let testnet = Testnet::start_minimal();
    let client = testnet.get_node("client0");
    let wrapper = "strace -D -f -qq --seccomp-bpf -e trace=fsync -e inject=fsync:error=EIO";
    let process = TracedProcess(restart_under(
        &Vec::from_iter(wrapper.split(' ')),
        "client",
        client,
    ));
    let change = "services = [{ name = 'site', ports = { 80 = '127.0.0.1:9' }, authorized_clients = ['*'] }]";
    assert_contains(&reload_config(client, change, 2), "Input/output error");
    let (log, main_thread) = (
        process.0.read_log(),
        format!(" {}] fsync(", process.0.get_pid()),
    );
    assert!(
        log.contains("] fsync(") && !log.contains(&main_thread),
        "{log}"
    );
}

#[test]
fn start_that_creates_files_does_not_wait_for_a_stalled_disk() {
    let testnet = Testnet::start_minimal();
    for (kind, name) in [
        ("client", "client0"),
        ("relay", "middle0"),
        ("directory", "authority0"),
    ] {
        let node = testnet.get_node(name);
        let path = node.config.with_file_name("data/network-origin.json");
        wait_until("the file is stored", || path.exists());
        kill_node(node);
        fs::remove_file(path).unwrap();
        let process = start_on_stalled_disk(kind, node);
        wait_until("the daemon reports its status", || {
            process.0.assert_running();
            create_status_command(&node.config)
                .output()
                .unwrap()
                .status
                .success()
        });
    }
}

#[test]
fn signal_ends_a_start_that_is_blocked_on_the_disk() {
    let testnet = Testnet::start_minimal();
    let middle = testnet.get_node("middle0");
    kill_node(middle);
    // Opening a FIFO without a writer blocks.
    let path = middle.config.with_file_name("data/quota.json");
    create_command("mkfifo").arg(path).read_output();
    for signal in [Signal::INT, Signal::TERM] {
        let mut process = BackgroundProcess::start_daemon("relay", &middle.config);
        wait_until("the start has begun", || {
            process.read_log().contains("starting finchway")
        });
        assert!(process.stop(signal).success());
    }
}

#[test]
fn interrupt_ends_a_daemon_whose_final_directory_change_stalls() {
    let testnet = Testnet::start_minimal();
    let client = testnet.get_node("client0");
    wait_until("the start has removed the reserve", || {
        client.config.with_file_name("data/status.sock").exists()
    });
    // Opening a FIFO without a reader blocks, like creating a file on a frozen file system.
    let reserve_path = client.config.with_file_name("data/status.reserve");
    create_command("mkfifo").arg(reserve_path).read_output();
    send_signal(client.pid, Signal::INT);
    wait_until("the client exits", || !is_running(client.pid));
}

#[test]
fn start_removes_the_copy_of_a_key_that_a_killed_process_has_left() {
    let root = tempfile::tempdir().unwrap();
    let mut command = create_command("strace");
    command.args(["-qq", "-e", "inject=/^rename:error=EIO:signal=KILL"]);
    command.args([FINCHWAY, "keygen", "--data-directory"]);
    command.arg(root.path()).output().unwrap();
    let list_files = || {
        let entries = fs::read_dir(root.path()).unwrap();
        Vec::from_iter(entries.map(|entry| entry.unwrap().file_name()))
    };
    assert_eq!(list_files().len(), 1);
    finchway_storage::DataDirectory::open(root.path()).unwrap();
    assert_eq!(list_files(), ["lock"]);
}

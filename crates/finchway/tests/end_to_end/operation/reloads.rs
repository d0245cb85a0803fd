//! A reload, or a signal at an awkward time, does what it reports.

use std::{
    fs::{self, File},
    io::{ErrorKind, Read, Write},
    net::TcpListener,
    path::Path,
    time::Duration,
};

use finchway_metrics::is_ready;
use rustix::{
    fs::{CWD, Mode, OFlags, mkfifoat, open},
    process::Signal,
};

use crate::support::*;

/// Replaces the file at `path` with a FIFO, and returns the file's content.
fn replace_with_fifo(path: &Path) -> Vec<u8> {
    let content = fs::read(path).unwrap();
    fs::remove_file(path).unwrap();
    mkfifoat(CWD, path, Mode::RWXU).unwrap();
    content
}

/// Returns the writing end of the FIFO at `path`, once a reader waits for it.
fn wait_for_reader(path: &Path) -> File {
    let mut writer = None;
    wait_until("the daemon reads its file", || {
        let flags = OFlags::WRONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
        writer = open(path, flags, Mode::empty()).ok();
        writer.is_some()
    });
    writer.unwrap().into()
}

#[test]
fn reload_of_another_file_than_the_daemons_is_refused() {
    let testnet = Testnet::start_minimal();
    let config_path = &testnet.get_node("middle0").config;
    let [other_path, link_path] =
        ["other.toml", "link.toml"].map(|name| config_path.with_file_name(name));
    let text = fs::read_to_string(config_path).unwrap();
    fs::write(&other_path, format!("no_such_key = 1\n{text}")).unwrap();
    let message = create_reload_command(&other_path).read_error(2);
    assert_contains(&message, &format!("it reads {config_path:?}"));

    std::os::unix::fs::symlink(config_path, &link_path).unwrap();
    create_reload_command(&link_path).read_output();
    let message = reload_config(testnet.get_node("middle0"), "data_directory = 'moved'", 1);
    assert_contains(&message, "requires a restart");
}

#[test]
fn reload_refuses_a_source_address_that_the_host_lacks() {
    run_in_namespaces(|| {
        let (server, testnet) = (start_echo_server(), Testnet::start_minimal());
        let changes = "exit_source_addresses = ['192.0.2.77']";
        let message = reload_config(testnet.get_node("exit0"), changes, 2);
        assert_contains(&message, "192.0.2.77, which is not an address of this host");
        assert_echoes(&testnet.open_stream(server), b"from the previous address");
    });
}

#[test]
fn hangup_while_the_daemon_reads_its_first_configuration_is_a_reload() {
    let testnet = Testnet::start_minimal();
    let middle = testnet.get_node("middle0");
    kill_node(middle);
    let content = replace_with_fifo(&middle.config);
    let process = BackgroundProcess::start_daemon("relay", &middle.config);
    let mut writer = wait_for_reader(&middle.config);
    fs::remove_file(&middle.config).unwrap();
    fs::write(&middle.config, &content).unwrap();
    writer.write_all(&content).unwrap();
    send_signal(process.get_pid(), Signal::HUP);
    drop(writer);
    wait_until("the daemon has reloaded", || {
        process.assert_running();
        process.read_log().contains("reloaded the configuration")
    });
}

#[test]
fn reload_that_waits_for_the_disk_stops_nothing() {
    let testnet = Testnet::start_minimal();
    let (server, exit) = (start_echo_server(), testnet.get_node("exit0"));
    replace_with_fifo(&exit.config);
    send_signal(exit.pid, Signal::HUP);
    let _writer = wait_for_reader(&exit.config);
    wait_until("the exit answers", || is_ready(exit.metrics_address));
    assert_echoes(&testnet.open_stream(server), b"during the reload");
    send_signal(exit.pid, Signal::INT);
    wait_until("the exit ends", || !is_running(exit.pid));
}

#[test]
fn quota_that_is_lowered_after_a_crash_is_not_used_up() {
    let testnet = Testnet::start_minimal();
    let (server, middle) = (start_echo_server(), testnet.get_node("middle0"));
    reload_config(middle, "monthly_quota = '20 TB'", 0);
    assert_echoes(&testnet.open_stream(server), b"some traffic");
    let read_saved_bytes = || {
        let path = middle.config.with_file_name("data/quota.json");
        let state = finchway_storage::load_state::<serde_json::Value>(&path, 1).unwrap();
        state.and_then(|state| state["byte_count"].as_u64())
    };
    wait_until("a reservation is saved", || read_saved_bytes().is_some());
    kill_node(middle);
    let reserved_bytes = read_saved_bytes().unwrap();
    let _process = start_under(&[], "relay", middle);
    assert!(reserved_bytes > 20_000_000_000);
    reload_config(middle, "monthly_quota = '20 GB'", 0);
    let used_bytes = fetch_status(middle)["relay"]["quota"]["used_bytes"].as_u64();
    assert!(used_bytes.unwrap() < 100_000_000, "{used_bytes:?}");
}

#[test]
fn authority_signs_only_one_successor_per_serial() {
    let testnet = Testnet::start_minimal();
    let authority = testnet.get_node("authority0");
    let sign_draft = |port: u16, expected_status| {
        let path = testnet.directory.path().join("next.toml");
        let identity = authority.identity;
        let text =
            format!("authorities = [{{ address = '127.0.0.1:{port}', identity = '{identity}' }}]");
        fs::write(&path, text).unwrap();
        let mut command = create_command(FINCHWAY);
        command.args(["network", "sign", "--config"]);
        command.args([&authority.config, &path]);
        command.read_error(expected_status)
    };
    sign_draft(1, 0);
    sign_draft(1, 0);
    assert_contains(&sign_draft(2, 1), "already signed other authorities");
    fs::remove_file(
        authority
            .config
            .with_file_name("data/signed-successor.json"),
    )
    .unwrap();
    sign_draft(2, 0);
}

#[test]
fn authority_that_never_saw_its_successor_signs_a_serial_that_nodes_adopt() {
    let testnet = Testnet::start_minimal();
    let (authority, identity) = (
        testnet.get_node("authority0"),
        testnet.get_node("authority0").identity,
    );
    let original_config = fs::read(&authority.config).unwrap();
    let format_entry = |address| format!("{{ address = '{address}', identity = '{identity}' }}");
    let address =
        finchway_config::load_file::<toml::Table>(&authority.config).unwrap()["listen"].clone();
    let adopt_successor = |entry_count: usize, expected_serial| {
        let path = testnet.directory.path().join("next.toml");
        let entries = vec![format_entry(address.as_str().unwrap()); entry_count];
        fs::write(&path, format!("authorities = [{}]", entries.join(", "))).unwrap();
        let mut command = create_command(FINCHWAY);
        command.args(["network", "sign", "--config"]);
        command.args([&authority.config, &path]).read_output();
        reload_config(
            authority,
            &format!("authorities = []\nnetwork_file = {path:?}"),
            0,
        );
        wait_until("the client has adopted the successor", || {
            testnet.fetch_client_status().directory.network_serial == expected_serial
        });
    };
    adopt_successor(2, 1);

    kill_node(authority);
    fs::write(&authority.config, original_config).unwrap();
    for name in [
        "network.json",
        "network-origin.json",
        "signed-successor.json",
    ] {
        let _ = fs::remove_file(authority.config.with_file_name("data").join(name));
    }
    let _process = start_under(&[], "directory", authority);
    wait_until("a relay has asked for lists", || {
        fetch_status(authority)["authority"]["reported_network_serial"] == 1
    });
    adopt_successor(3, 2);
}

#[test]
fn exit_that_uses_up_its_quota_resets_both_applications() {
    let testnet = Testnet::start_minimal();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let application = testnet.open_stream(listener.local_addr().unwrap());
    let (server, _) = listener.accept().unwrap();
    reload_config(testnet.get_node("exit0"), "monthly_quota = '1 kB'", 0);
    for mut socket in [application, server] {
        // Shorter than the 55 s for which a stream waits for an unreachable exit.
        socket
            .set_read_timeout(Some(Duration::from_secs(40)))
            .unwrap();
        let error = socket.read(&mut [0]).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::ConnectionReset);
    }
    let fetch_error = || testnet.fetch_client_status().latest_error;
    wait_until("the client has an error", || fetch_error().is_some());
    assert_contains(&fetch_error().unwrap().message, "monthly_quota");
}

#[test]
fn restart_without_advertised_bandwidth_ends_that_claim() {
    let testnet = Testnet::start_minimal();
    let middle = testnet.get_node("middle0");
    let fetch_weight = || fetch_status(middle)["relay"]["publisher"]["weight"].as_u64();
    let initial_config = fs::read(&middle.config).unwrap();
    reload_config(middle, "advertised_bandwidth = '800 Gbit/s'", 0);
    wait_until("the claim is listed", || {
        fetch_weight() > Some(50_000_000_000)
    });
    send_signal(middle.pid, Signal::TERM);
    wait_until("the relay ends", || !is_running(middle.pid));
    fs::write(&middle.config, initial_config).unwrap();
    let _process = start_under(&[], "relay", middle);
    wait_until("the claim has ended", || {
        fetch_weight().is_some_and(|weight| weight < 50_000_000_000)
    });
}

#[test]
fn reload_without_arguments_skips_no_invalid_file() {
    run_in_namespaces(|| {
        run_script(
            r"mount -t tmpfs tmpfs /etc; mkdir /etc/finchway; printf '# \351' >/etc/finchway/relay.toml",
        );
        let error = create_command(FINCHWAY).arg("reload").read_error(2);
        assert_contains(&error, "/etc/finchway/relay.toml");
    });
}

#[test]
fn reload_accepts_another_spelling_of_data_directory() {
    let testnet = Testnet::start_minimal();
    let relay = testnet.get_node("middle0");
    edit_config(relay, "data_directory = './data/'");
    create_reload_command(&relay.config).read_output();
}

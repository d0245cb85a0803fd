//! Tor's control protocol, with unmodified stem and OnionShare.

use std::{
    fs,
    io::{BufRead, BufReader, Read, Write},
    os::unix::{fs::PermissionsExt, net::UnixStream},
    path::PathBuf,
    process::{Command, Stdio},
};

use rustix::process::Signal;

use crate::support::*;

/// Restarts the second client with a control socket, and lets the first one take `.onion` names.
fn start_network() -> (Testnet, BackgroundProcess, PathBuf) {
    let testnet = Testnet::start(&["--relays=12", "--clients=2"]);
    reload_config(testnet.get_node("client0"), "onion_alias = true", 0);
    let host = testnet.get_node("client1");
    edit_config(host, "control_socket = 'control'");
    let (process, path) = (
        restart_under(&[], "client", host),
        host.config.with_file_name("control"),
    );
    (testnet, process, path)
}

#[test]
fn control_socket_is_private_and_runs_no_command_without_the_cookie() {
    let (_testnet, _host, path) = start_network();
    for path in [&path, &path.with_extension("authcookie")] {
        assert_eq!(
            fs::metadata(path).unwrap().permissions().mode() & 0o777,
            0o600
        );
    }
    let wrong_hash = format!(
        "AUTHCHALLENGE SAFECOOKIE 00\r\nAUTHENTICATE {}",
        "0".repeat(64)
    );
    for (commands, expected_code) in [
        ("GETINFO version", "514"),
        ("PROTOCOLINFO\r\nAUTHENTICATE", "515"),
        (&wrong_hash, "515"),
    ] {
        let mut socket = UnixStream::connect(&path).unwrap();
        socket
            .write_all(format!("{commands}\r\nSIGNAL NEWNYM\r\n").as_bytes())
            .unwrap();
        let mut replies = String::new();
        socket.read_to_string(&mut replies).unwrap();
        assert!(
            replies.lines().last().unwrap().starts_with(expected_code),
            "{replies}"
        );
    }
}

#[test]
#[ignore = "needs stem"]
fn stem_creates_and_deletes_services() {
    let (testnet, _host, path) = start_network();
    let proxy_port = testnet.get_node("client1").socks_address.unwrap().port();
    let mut command = create_command("/usr/bin/python3");
    command
        .args(["-c", include_str!("tor_control_stem.py")])
        .arg(path);
    command.args([start_echo_server().port(), proxy_port].map(|port| port.to_string()));
    assert_eq!(command.read_text(), "done\n");
}

#[test]
#[ignore = "needs OnionShare"]
fn onionshare_shares_a_file() {
    let (testnet, _host, path) = start_network();
    let directory = testnet.directory.path();
    let settings =
        serde_json::json!({ "connection_type": "socket_file", "socket_file_path": path });
    fs::write(directory.join("onionshare.json"), settings.to_string()).unwrap();
    fs::write(directory.join("shared.bin"), &*PAYLOAD).unwrap();
    let mut command = create_command("onionshare-cli");
    command
        .args(["--public", "--config", "onionshare.json", "shared.bin"])
        .current_dir(directory);
    command.env("HOME", directory).env("PYTHONUNBUFFERED", "1");
    let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(process.stdout.take().unwrap())
        .lines()
        .map(Result::unwrap);
    let url = lines.find(|line| line.ends_with(".onion")).unwrap();
    // curl refuses every `.onion` name, so this request names only the proxy.
    let mut stream = testnet.open_stream(format!("{}:80", url.trim_start_matches("http://")));
    write!(stream, "GET /download HTTP/1.0\r\n\r\n").unwrap();
    assert_contains(&read_http_head(&stream).unwrap(), " 200 ");
    let (bytes, end) = read_until_end(stream);
    assert_eq!(end, Ok(()));
    assert_is_payload(&bytes);
    // Debian's OnionShare 2.6 does not exit by itself, even with `--local-only`.
    send_signal(process.id(), Signal::TERM);
    process.wait().unwrap();
}

#[test]
fn killed_client_of_root_leaves_only_files_of_the_directorys_owner() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: this test needs root");
    }
    let testnet = Testnet::start_minimal();
    let (client, guard) = (testnet.get_node("client0"), testnet.get_node("guard0"));
    let directory = client.config.parent().unwrap();
    kill_node(client);
    edit_config(
        client,
        &format!(
            r#"control_socket = "data/control"
            bridges = "mock 127.0.0.1:9 {}"
            transport_programs.mock = ["sh", "-c", "mkdir $TOR_PT_STATE_LOCATION; cat"]"#,
            guard.identity
        ),
    );
    run_script(&format!(
        "chmod a+x {0:?}/..; chown -R 4242:4242 {0:?}",
        directory
    ));
    let mut process = BackgroundProcess::spawn(
        Command::new(FINCHWAY)
            .args(["client", "--config"])
            .arg(&client.config),
    );
    wait_until("the client has created its files", || {
        process.assert_running();
        ["transports", "control.authcookie", "status.sock"]
            .iter()
            .all(|name| directory.join("data").join(name).exists())
            && process.read_log().contains("serving SOCKS")
    });
    process.stop(Signal::KILL);
    let names = run_script(&format!("find {directory:?}/data -uid 0 ! -name '.*'"));
    assert_eq!(String::from_utf8_lossy(&names), "");
}

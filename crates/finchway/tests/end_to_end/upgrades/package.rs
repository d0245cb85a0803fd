//! The package's `postinst` stops no daemon that the new program cannot replace.

use std::{fs, net::TcpListener, os::unix::fs::PermissionsExt, thread};

use rustix::{
    process::{Signal, Uid, geteuid},
    thread::set_thread_res_uid,
};

use crate::support::*;

/// Logs each call. `finchway` fails without `--restart` or if `$REJECTION` is set, and only the endpoint's unit is inactive.
const MOCK: &str = r#"#!/bin/sh
case "${0##*/} $*" in
    runuser*) shift 3; exec "$@" ;;
    *is-active*endpoint*) exit 3 ;;
    finchway*check-config*.toml) exit 2 ;;
    finchway*) [ -z "$REJECTION" ] || { echo "$REJECTION $1 $2" >&2; exit 2; } ;;
esac
echo "${0##*/} $*" >>"${0%/*}/calls"
"#;

/// Returns the calls that concern a daemon, and the standard error.
fn run_postinst(previous_version: &str, rejection: &str) -> (Vec<String>, String) {
    let directory = tempfile::tempdir().unwrap();
    for name in [
        "finchway",
        "runuser",
        "systemctl",
        "systemd-sysusers",
        "deb-systemd-invoke",
    ] {
        let path = directory.path().join(name);
        fs::write(&path, MOCK).unwrap();
        fs::set_permissions(path, PermissionsExt::from_mode(0o755)).unwrap();
    }
    let mut command = create_command("sh");
    command
        .arg(get_packaging_path("debian/postinst"))
        .args(["configure", previous_version]);
    command.env(
        "PATH",
        format!("{}:/usr/bin:/bin", directory.path().display()),
    );
    let errors = command.env("REJECTION", rejection).read_error(0);
    let calls = fs::read_to_string(directory.path().join("calls")).unwrap();
    let calls = calls.replace(&format!("{}/", directory.path().display()), "");
    let calls = calls
        .lines()
        .filter(|call| call.contains("restart finchway@") || call.contains("upgrade"));
    (calls.map(str::to_owned).collect(), errors)
}

#[test]
fn package_replaces_only_the_daemons_that_the_new_program_accepts() {
    run_in_namespaces(|| {
        run_script("mount -t tmpfs run /run; mkdir -p /run/systemd/system");
        // The script prefers an installed program to the mock.
        run_script("[ ! -e /usr/bin/finchway ] || mount --bind /dev/null /usr/bin/finchway");
        let format_restart =
            |kind| format!("deb-systemd-invoke try-restart finchway@{kind}.service");
        for (version, relay_call, relay_check) in [
            ("0.3.0", format_restart("relay"), "check-config relay"),
            (
                "0.4.0",
                "finchway upgrade relay --binary finchway".to_owned(),
                "upgrade relay",
            ),
        ] {
            let (calls, errors) = run_postinst(version, "rejected");
            assert_eq!(calls, [""; 0]);
            for check in ["check-config directory", relay_check, "check-config client"] {
                assert_contains(&errors, &format!("rejected {check}"));
            }
            let expected_calls = vec![
                format_restart("directory"),
                relay_call,
                format_restart("client"),
            ];
            assert_eq!(run_postinst(version, ""), (expected_calls, String::new()));
        }
    });
}

#[test]
fn restart_check_rejects_overlapping_addresses_and_an_invalid_control_socket() {
    let testnet = Testnet::start_minimal();
    let client = &testnet.manifest.clients[0];
    let table: toml::Table = fs::read_to_string(&client.config).unwrap().parse().unwrap();
    let port = client.socks_address.unwrap().port();
    for (change, expected_error) in [
        (
            format!("socks_listen = '127.0.0.1:{port}'\nmetrics_listen = '127.0.0.1:{port}'"),
            "on both",
        ),
        (
            format!("socks_listen = ['127.0.0.1:{port}', '0.0.0.0:{port}']"),
            "on both",
        ),
        (
            format!("control_socket = {:?}", client.config),
            "not a socket",
        ),
        (
            format!("control_socket = '{}'", "x".repeat(110)),
            "cannot create control_socket",
        ),
    ] {
        let mut table = table.clone();
        table.extend(change.parse::<toml::Table>().unwrap());
        fs::write(&client.config, table.to_string()).unwrap();
        let mut command = create_command(FINCHWAY);
        command
            .args(["check-config", "--restart", "client"])
            .arg(&client.config);
        assert_contains(&command.read_error(1), expected_error);
    }
}

#[test]
fn restart_check_rejects_data_files_and_ports_that_would_fail_the_start() {
    let testnet = Testnet::start_minimal();
    let (client, authority) = (
        &testnet.manifest.clients[0],
        &testnet.manifest.authorities[0],
    );
    for (kind, node, file_name, key) in [
        ("client", client, "guards.json", "socks_listen"),
        ("directory", authority, "network.json", "listen"),
    ] {
        let create_check = || {
            let mut command = create_command(FINCHWAY);
            command
                .args(["check-config", "--restart", kind])
                .arg(&node.config);
            command
        };
        create_check().read_output();

        let config = fs::read_to_string(&node.config).unwrap();
        let table: toml::Table = config.parse().unwrap();
        // Only root can create another user's listener.
        let foreign_listener = geteuid().is_root().then(|| {
            let bind = || {
                set_thread_res_uid(None, Uid::from_raw(4242), None).unwrap();
                TcpListener::bind("127.0.0.1:0").unwrap()
            };
            thread::spawn(bind).join().unwrap()
        });
        let addresses = foreign_listener
            .iter()
            .map(|listener| listener.local_addr().unwrap());
        for address in addresses.chain(["192.0.2.1:9999".parse().unwrap()]) {
            for key in [key, "metrics_listen"] {
                let mut table = table.clone();
                table.insert(key.into(), address.to_string().into());
                fs::write(&node.config, table.to_string()).unwrap();
                assert_contains(&create_check().read_error(1), &format!("{address} ({key})"));
            }
        }
        fs::write(&node.config, config).unwrap();
        create_check().read_output();

        // The daemon must not replace the damaged file.
        send_signal(node.pid, Signal::STOP);
        let data_directory = node
            .config
            .with_file_name(table["data_directory"].as_str().unwrap());
        fs::write(data_directory.join(file_name), "{").unwrap();
        assert_contains(&create_check().read_error(1), file_name);
        send_signal(node.pid, Signal::CONT);
    }
    assert_echoes(&testnet.open_stream(start_echo_server()), b"message");
}

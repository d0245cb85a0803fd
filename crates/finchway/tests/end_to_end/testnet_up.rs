//! `finchway testnet up` reports a usable network and cleans up after itself.

use rustix::process::Signal;

use crate::support::*;

#[test]
fn every_client_knows_every_relay_once_the_manifest_exists() {
    let testnet = Testnet::start(&[
        "--clients=2",
        "--authorities=3",
        "--bandwidth-rate=50 Mbit/s",
    ]);
    let manifest = &testnet.manifest;
    assert_eq!((manifest.authorities.len(), manifest.clients.len()), (3, 2));
    for role in ["guard", "middle", "exit"] {
        assert_eq!(
            manifest
                .relays
                .iter()
                .filter(|relay| relay.role.as_deref() == Some(role))
                .count(),
            3
        );
    }
    for client in &manifest.clients {
        assert_eq!(
            fetch_status(client)["client"]["directory"]["relay_count"],
            9
        );
    }
    assert!(
        testnet
            .list_nodes()
            .all(|node| finchway_metrics::is_ready(node.metrics_address))
    );
}

#[test]
fn outlives_a_node_and_leaves_no_process_behind() {
    for signal in [Signal::INT, Signal::TERM, Signal::KILL] {
        let mut testnet = Testnet::start_minimal();
        send_signal(testnet.get_node("guard0").pid, Signal::KILL);
        send_signal(testnet.get_node("middle0").pid, Signal::STOP);
        wait_until("the exit is reported", || {
            testnet.process.read_log().contains("guard0 exited")
        });
        testnet.process.assert_running();

        assert_eq!(
            testnet.process.stop(signal).success(),
            signal != Signal::KILL
        );
        wait_until("all nodes have exited", || {
            !testnet.list_nodes().any(|node| is_running(node.pid))
        });
    }
}

#[test]
fn keeps_a_directory_that_it_did_not_create() {
    let directory = tempfile::tempdir().unwrap();
    let existing_path = directory.path().join("guard0/data");
    std::fs::create_dir_all(&existing_path).unwrap();
    let mut command = create_command(FINCHWAY);
    command
        .args(["testnet", "up", "--output-directory"])
        .arg(directory.path());
    assert_contains(&command.read_error(1), "cannot create node directory");
    assert!(existing_path.exists());
}

#[test]
fn rejects_bad_usage_before_it_creates_anything() {
    let directory = tempfile::tempdir().unwrap();
    let output_directory = directory.path().join("network");
    for (arguments, expected_message) in [
        (&["--bandwidth-rate=1 kbit/s"][..], "at least 64 kbit/s"),
        (&["--endpoint=git=127.0.0.1:0"], "port"),
        (
            &["--endpoint=git=127.0.0.1:1", "--endpoint=Git=127.0.0.1:2"],
            "more than once",
        ),
    ] {
        let mut command = create_command(FINCHWAY);
        command.args(["testnet", "up"]).args(arguments);
        command.arg("--output-directory").arg(&output_directory);
        assert_contains(&command.read_error(2), expected_message);
        assert!(!output_directory.exists());
    }
}

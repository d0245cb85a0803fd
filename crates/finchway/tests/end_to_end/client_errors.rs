//! Each failure of a client names its cause in the log, in `status` and from `connect`.

use crate::support::*;

fn assert_reports_cause(testnet: &Testnet, host: &str, cause: &str) {
    wait_until(cause, || {
        let output = testnet.create_connect_command(host, 1).output().unwrap();
        String::from_utf8_lossy(&output.stderr).contains(cause)
    });
    let client = &testnet.manifest.clients[0];
    assert_contains(&create_status_command(&client.config).read_text(), cause);
    wait_until("the cause is logged", || read_log(client).contains(cause));
}

#[test]
fn misconfigured_endpoint_and_rejected_destination_are_told_apart() {
    let testnet = Testnet::start_with_endpoint(start_echo_server());
    assert_reports_cause(&testnet, "typo.finch", "not listed in `endpoints`");
    // The client rejects this documentation address from the listed policy.
    assert_reports_cause(&testnet, "192.0.2.1", "no exit policy allows");

    let address = testnet.manifest.endpoints[0].address.unwrap();
    let wrong_identity = testnet.manifest.clients[0].identity;
    reload_config(
        &testnet.manifest.clients[0],
        &format!(
            r#"endpoints = [{{ hostname = "a.finch", address = "{address}", identity = "{wrong_identity}" }}]"#
        ),
        0,
    );
    assert_reports_cause(&testnet, "a.finch", "does not have the `identity`");
}

#[test]
fn missing_middle_is_named_as_a_cause_of_having_no_circuit() {
    let testnet = Testnet::start_minimal();
    let (client, middle) = (testnet.get_node("client0"), testnet.get_node("middle0"));
    let changes = format!("excluded_relays = ['{}']", middle.identity);
    reload_config(client, &changes, 0);
    wait_until("the status names the missing middle", || {
        let status = create_status_command(&client.config).read_text();
        let mut rows = status.lines().filter(|row| row.contains("No circuit"));
        rows.any(|row| row.contains("middle or exit is missing"))
    });
}

#[test]
fn full_position_is_named_with_the_refusal_reason() {
    let testnet = Testnet::start_minimal();
    let _stream = testnet.open_stream(start_echo_server());
    let middle = testnet.get_node("middle0");
    reload_config(middle, "max_circuits = 1", 0);
    assert_reports_cause(
        &testnet,
        "127.0.0.1",
        "every usable middle refuses new circuits: max_circuits",
    );
}

#[test]
fn exit_without_a_descriptor_is_not_reported_as_an_unreachable_endpoint() {
    let server = start_echo_server();
    let testnet = Testnet::start_with_endpoint(server);
    let exit = testnet.get_node("exit0");
    let _process = restart_under(&["prlimit", "--nofile=128"], "relay", exit);
    let fetch_admission = || fetch_status(exit)["relay"]["admission"].clone();
    let max_count = fetch_admission()["max_descriptors"].as_u64().unwrap();
    let _streams = Vec::from_iter((0..max_count / 2).map(|_| testnet.open_stream(server)));
    // Connections may take 85% of the descriptors, and a link to an endpoint only 75%.
    let connect = |_| std::net::TcpStream::connect(exit.address.unwrap()).unwrap();
    let _connections = Vec::from_iter((0..max_count / 4).map(connect));
    wait_until("the exit reports its shortage", || {
        fetch_admission()["refusal_reason"] == "descriptors"
    });
    assert_reports_cause(
        &testnet,
        "service.finch",
        "exit refuses new circuits: descriptors",
    );
}

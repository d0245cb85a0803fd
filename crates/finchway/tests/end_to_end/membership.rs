//! Founders see and control which relays and authorities make up a running network.

use std::{fs, process::Command};

use finchway_directory::RelaySummary;
use finchway_testnet::up::ManifestEntry;

use crate::support::*;

fn create_node_command(node: &ManifestEntry, arguments: &[&str]) -> Command {
    let mut command = create_command(FINCHWAY);
    command.args(arguments).arg("--config").arg(&node.config);
    command
}

fn list_relays(node: &ManifestEntry) -> Vec<RelaySummary> {
    serde_json::from_slice(&create_node_command(node, &["relays", "--json"]).read_output()).unwrap()
}

#[test]
fn authority_flags_denies_and_allows_relays_without_a_restart() {
    let testnet = Testnet::start_minimal();
    let [authority, exit, client] =
        ["authority0", "exit0", "client0"].map(|name| testnet.get_node(name));
    let message = reload_config(exit, r#"nickname = "a\u001b[2J""#, 2);
    assert_contains(&message, "nickname: contains the control character");
    reload_config(
        exit,
        "nickname = '<b>Zoë</b>'\ncontact = '$(id) \"z@example.org\"'",
        0,
    );
    let find_exit = || {
        list_relays(client)
            .into_iter()
            .find(|relay| relay.nickname.as_deref() == Some("<b>Zoë</b>"))
    };
    wait_until("the nickname is listed", || find_exit().is_some());
    assert_contains(
        &create_node_command(client, &["relays"]).read_text(),
        "$(id) \"z@example.org\"",
    );

    let identity = find_exit().unwrap().identity;
    reload_config(authority, &format!("bad_exits = ['{identity}']"), 0);
    wait_until("the exit is flagged", || find_exit().unwrap().is_bad_exit);
    assert_eq!(find_exit().unwrap().roles, []);
    let read_exit_status = || create_status_command(&exit.config).read_text();
    wait_until("its operator sees the flag", || {
        read_exit_status().contains("bad_exits")
    });

    reload_config(
        authority,
        &format!("bad_exits = []\ndenied_relays = ['{identity}']"),
        0,
    );
    wait_until("the exit is unlisted", || find_exit().is_none());
    wait_until("its operator sees why", || {
        read_exit_status().contains("authority's denied_relays")
    });

    reload_config(
        authority,
        &format!("denied_relays = []\nallowed_relays = ['{identity}']"),
        0,
    );
    wait_until("only the exit is listed", || {
        find_exit().is_some() && list_relays(client).len() == 1
    });
    reload_config(authority, "allowed_relays = ['127.0.0.0/8']", 0);
    wait_until("all relays are listed", || list_relays(client).len() == 3);
}

#[test]
fn running_nodes_adopt_new_authorities_that_a_majority_has_signed() {
    let testnet = Testnet::start(&["--relays=3", "--authorities=3"]);
    let server = start_echo_server();
    let stream = testnet.open_stream(server);
    let (authorities, client) = (&testnet.manifest.authorities, testnet.get_node("client0"));
    let [data_path, config_path, network_path] =
        ["new", "new.toml", "network.toml"].map(|name| testnet.directory.path().join(name));
    let identity = finchway_storage::load_or_create_identity_key(&data_path)
        .unwrap()
        .get_identity();
    let port = ReservedPort::reserve().unwrap();
    let address = port.address;
    fs::write(
        &network_path,
        format!("authorities = [{{ address = '{address}', identity = '{identity}' }}]"),
    )
    .unwrap();
    fs::write(&config_path, format!("data_directory = 'new'\nlisten = '{address}'\nnetwork_file = 'network.toml'\ntesting_network = true")).unwrap();

    let changes = format!("authorities = []\nnetwork_file = {network_path:?}");
    let client_config = fs::read(&client.config).unwrap();
    for (signer, expected_message) in authorities
        .iter()
        .zip(["not a signed successor", "signatures: needs 1 more"])
    {
        assert_contains(&reload_config(client, &changes, 2), expected_message);
        create_node_command(signer, &["network", "sign"])
            .arg(&network_path)
            .read_output();
    }
    fs::write(&client.config, client_config).unwrap();
    let _new_authority = BackgroundProcess::start_daemon("directory", &config_path);
    reload_config(&authorities[2], &changes, 0);
    let has_new_list = || {
        let status = testnet.fetch_client_status().directory;
        assert_eq!(status.relay_count, 3);
        (status.network_serial, status.fresh_list_count) == (1, 1)
    };
    wait_until("the client has the new authority's list", has_new_list);
    assert_echoes(&stream, b"still open");
    assert_eq!(
        create_node_command(client, &["network", "show"])
            .read_text()
            .trim(),
        fs::read_to_string(&network_path).unwrap().trim()
    );

    authorities.iter().chain([client]).for_each(kill_node);
    fs::remove_file(client.config.with_file_name("data/relay-lists.bin")).unwrap();
    let _client = BackgroundProcess::start_daemon("client", &client.config);
    wait_until("the client is ready with its old configuration", || {
        finchway_metrics::is_ready(client.metrics_address)
    });
    assert_echoes(&testnet.open_stream(server), b"after the restart");
}

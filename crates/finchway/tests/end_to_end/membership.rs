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

/// The files of a stopped authority, which is one of two in a public network.
struct SignerFiles {
    directory: tempfile::TempDir,
    identities: [finchway_protocol::identity::Identity; 2],
}

impl SignerFiles {
    fn create() -> Self {
        let directory = tempfile::TempDir::new().unwrap();
        let identities = ["data", "peer"].map(|name| {
            let key = finchway_storage::load_or_create_identity_key(&directory.path().join(name));
            key.unwrap().get_identity()
        });
        let config = "data_directory = 'data'\nnetwork_file = 'network.toml'";
        fs::write(directory.path().join("node.toml"), config).unwrap();
        let files = Self {
            directory,
            identities,
        };
        files.write_network("network.toml", [(0, "192.0.2.1"), (1, "192.0.2.2")]);
        files
    }

    fn write_network(&self, file_name: &str, hosts: [(usize, &str); 2]) {
        let entries = hosts.map(|(index, host)| {
            format!(
                "{{ address = '{host}:9030', identity = '{}' }}",
                self.identities[index]
            )
        });
        let text = format!("authorities = [{}]", entries.join(", "));
        fs::write(self.directory.path().join(file_name), text).unwrap();
    }

    fn create_sign_command(&self, hosts: [(usize, &str); 2]) -> Command {
        self.write_network("next.toml", hosts);
        let mut command = create_command(FINCHWAY);
        command.current_dir(&self.directory);
        command.args(["network", "sign", "--config", "node.toml", "next.toml"]);
        command
    }
}

#[test]
fn draft_with_an_unreachable_address_is_not_signed() {
    let files = SignerFiles::create();
    for host in [
        "0.0.0.0",
        "[::]",
        "[::ffff:0.0.0.0]",
        "224.0.0.1",
        "127.0.0.1",
        "10.0.0.1",
    ] {
        let mut command = files.create_sign_command([(0, "192.0.2.1"), (1, host)]);
        assert_contains(&command.read_error(2), &format!("{host}:9030"));
    }
}

#[test]
fn reordered_draft_can_be_signed_again_but_no_other() {
    let files = SignerFiles::create();
    let hosts = [(0, "192.0.2.1"), (1, "192.0.2.3")];
    files.create_sign_command(hosts).read_output();
    files
        .create_sign_command([hosts[1], hosts[0]])
        .read_output();
    let mut command = files.create_sign_command([hosts[0], (1, "192.0.2.4")]);
    assert_contains(&command.read_error(1), "already signed other authorities");
}

#[test]
fn address_that_the_signer_has_edited_can_be_signed_for_all_nodes() {
    let testnet = Testnet::start_minimal();
    let [authority, client] = ["authority0", "client0"].map(|name| testnet.get_node(name));
    let path = testnet.directory.path().join("next.toml");
    let show_network = |node| create_node_command(node, &["network", "show"]).read_text();
    let mut sign_command = create_node_command(authority, &["network", "sign"]);
    sign_command.arg(&path);
    fs::write(&path, show_network(authority)).unwrap();
    assert_contains(&sign_command.read_error(1), "already in effect");

    wait_until("the authority has recorded its first addresses", || {
        authority
            .config
            .with_file_name("data/network-origin.json")
            .exists()
    });
    let port = ReservedPort::reserve().unwrap();
    let (address, identity) = (port.address.to_string(), authority.identity);
    let entry = format!("[[authorities]]\naddress = '{address}'\nidentity = '{identity}'");
    let edited_path = path.with_file_name("edited.toml");
    fs::write(&edited_path, show_network(authority) + &entry).unwrap();
    edit_config(
        authority,
        &format!("authorities = []\nnetwork_file = {edited_path:?}"),
    );
    let _process = restart_under(&[], "directory", authority);
    fs::copy(edited_path, &path).unwrap();
    assert_contains(
        &sign_command.read_text(),
        &format!("add    {identity} at {address}"),
    );
    reload_config(authority, &format!("network_file = {path:?}"), 0);
    wait_until("the client has the address", || {
        show_network(client).contains(&address)
    });
}

#[test]
fn reload_accepts_reordered_inline_authorities() {
    let testnet = Testnet::start(&["--relays=3", "--authorities=3"]);
    let client = testnet.get_node("client0");
    let mut config: toml::Table = finchway_config::load_file(&client.config).unwrap();
    config["authorities"].as_array_mut().unwrap().reverse();
    reload_config(client, &config.to_string(), 0);
}

#[test]
fn signed_file_keeps_its_fallback_caches() {
    let files = SignerFiles::create();
    let mut command = files.create_sign_command([(0, "192.0.2.1"), (1, "192.0.2.3")]);
    let path = files.directory.path().join("next.toml");
    let cache = format!(
        "{{ address = '192.0.2.9:443', identity = '{}' }}",
        "ab".repeat(32)
    );
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, format!("{text}\nfallback_caches = [{cache}]")).unwrap();
    command.read_output();
    assert_contains(&fs::read_to_string(&path).unwrap(), "192.0.2.9:443");
}

#[test]
fn authority_that_was_added_to_the_live_network_file_is_not_signed() {
    let testnet = Testnet::start_minimal();
    let authority = testnet.get_node("authority0");
    wait_until("the authority has recorded its first addresses", || {
        (authority.config.with_file_name("data/network-origin.json")).exists()
    });
    let (path, relay) = (testnet.write_network_file(), testnet.get_node("guard0"));
    let (address, identity) = (relay.address.unwrap(), relay.identity);
    let entry = format!("[[authorities]]\naddress = '{address}'\nidentity = '{identity}'");
    fs::write(&path, fs::read_to_string(&path).unwrap() + &entry).unwrap();
    edit_config(
        authority,
        &format!("authorities = []\nnetwork_file = {path:?}"),
    );
    let mut command = create_node_command(authority, &["network", "sign"]);
    assert_contains(&command.arg(&path).read_error(1), "only in a copy");
}

//! `finchway check-config` accepts files as people write them, or names file, line, key and cause.

use std::{ffi::OsStr, fs, os::unix::ffi::OsStrExt, process::Command};

use tempfile::TempDir;

use crate::support::*;

const IDENTITY: &str = "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a";
const MANUAL: &str = include_str!("../../../../docs/configuration.md");

fn format_authorities() -> String {
    format!("authorities = [{{ address = '192.0.2.1:9030', identity = '{IDENTITY}' }}]\n")
}

/// `extra_line` is line 4.
fn format_relay_config(extra_line: &str) -> String {
    format!(
        "data_directory = 'data'\nlisten = '0.0.0.0:9001'\n{}{extra_line}\n",
        format_authorities()
    )
}

fn create_check_command(directory: &TempDir, kind: &str, text: &str) -> Command {
    fs::write(directory.path().join("node.toml"), text).unwrap();
    let mut command = create_command(FINCHWAY);
    command
        .current_dir(directory)
        .args(["check-config", kind, "node.toml"]);
    command
}

/// A reload and an upgrade convert the settings to TOML in the same way.
#[test]
fn values_that_toml_cannot_hold_have_effective_settings() {
    let parent = TempDir::new().unwrap();
    let directory = parent.path().join(OsStr::from_bytes(b"jos\xe9"));
    fs::create_dir(&directory).unwrap();
    let relay_lines = format!(
        "testing_network = true\nhistory_file = 'history'\nmax_circuits = {}",
        u64::MAX
    );
    let client_lines = "data_directory = 'data'\ncontrol_socket = 'control'\n";
    for (kind, text) in [
        ("relay", format_relay_config(&relay_lines)),
        ("client", format!("{client_lines}{}", format_authorities())),
    ] {
        let path = directory.join("node.toml");
        fs::write(&path, text).unwrap();
        let mut command = create_command(FINCHWAY);
        let output = command.args(["check-config", kind]).arg(path).read_text();
        assert_contains(&output, "jos\u{fffd}/data");
    }
}

#[test]
fn equivalent_files_have_the_same_effective_settings() {
    let directory = TempDir::new().unwrap();
    let check_text = |text: &str| create_check_command(&directory, "relay", text).read_text();
    let clean_text = format_relay_config("bandwidth_rate = '48 Mbit/s'");
    let expected = check_text(&clean_text);
    assert_contains(&expected, "bandwidth_rate = \"48 Mbit/s\"\n");
    assert_contains(&expected, "roles = [\"guard\", \"middle\"]\n");

    for variant in [
        format!("\u{feff}{}", clean_text.replace('\n', "\r\n")),
        clean_text.replace(IDENTITY, &IDENTITY.to_uppercase()),
        format_relay_config("bandwidth_rate = '48Mbps'"),
        format_relay_config("\tbandwidth_rate=\"6 MB/s\"  # comment"),
        clean_text.replace("listen = '0.0.0.0:9001'\n", ""),
        expected.clone(),
    ] {
        assert_eq!(check_text(&variant), expected);
    }
    assert!(!directory.path().join("data").exists());
}

#[test]
fn errors_name_file_line_key_and_cause() {
    let directory = TempDir::new().unwrap();
    for (line, expected_message) in [
        (
            "bandwith_rate = '5 Mbps'",
            "bandwith_rate: unknown key; did you mean `bandwidth_rate`?",
        ),
        (
            "bandwidth_rate = 50",
            "bandwidth_rate: invalid type: integer `50`, expected a rate such",
        ),
        (
            "bandwidth_rate = '0 Mbps'",
            "bandwidth_rate: expected at least",
        ),
        (
            "bandwidth_rate = 50 Mbps",
            "bandwidth_rate: invalid TOML: string values must be quoted",
        ),
        (
            "roles = ['guard', 'bridge']",
            "roles[1]: unknown variant `bridge`",
        ),
        ("exit_policy = ['allow everything']", "exit_policy[0]: "),
        (
            "metrics_listen = '127.0.0.1:0'",
            "metrics_listen: has port 0",
        ),
        (
            "metrics_listen = 9035",
            "metrics_listen: invalid type: integer `9035`, expected an IP",
        ),
        ("worker_threads = 0", "worker_threads: expected 1 to"),
        (
            "history_file = 'history'",
            "history_file: requires testing_network = true",
        ),
    ] {
        let message =
            create_check_command(&directory, "relay", &format_relay_config(line)).read_error(2);
        assert_contains(&message, &format!("node.toml:4: {expected_message}"));
    }
}

#[test]
fn addresses_that_no_peer_can_reach_are_rejected() {
    let (directory, relay_text) = (TempDir::new().unwrap(), format_relay_config(""));
    let other_identity = finchway_protocol::identity::IdentityKey::generate().get_identity();
    let second_entry =
        format!("}}, {{ address = '192.0.2.1:9030', identity = '{other_identity}' }}]");
    let client_text = format!(
        "data_directory = 'data'\n{}endpoints = [{{ hostname = 'a.finch', address = 'a.test:0', identity = '{IDENTITY}' }}]",
        format_authorities()
    );
    let endpoint_text = format!(
        "data_directory = 'data'\nlisten = '[::]:0'\nforward = '127.0.0.1:22'\nauthorized_clients = ['{IDENTITY}']"
    );
    for (kind, text, expected_message) in [
        (
            "relay",
            relay_text.replace(":9001", ":0"),
            "2: listen: has port 0",
        ),
        (
            "directory",
            relay_text.replace(":9001", ":0"),
            "2: listen: has port 0",
        ),
        ("endpoint", endpoint_text, "2: listen: has port 0"),
        ("client", client_text, "3: endpoints: has port 0"),
        (
            "relay",
            format_relay_config("advertised_addresses = '192.0.2.2:0'"),
            "4: advertised_addresses: has port 0",
        ),
        (
            "relay",
            relay_text.replace(":9030", ":0"),
            "3: authorities: has port 0",
        ),
        (
            "relay",
            relay_text.replace("}]", &second_entry),
            "3: authorities: has two identities at 192.0.2.1:9030",
        ),
    ] {
        let message = create_check_command(&directory, kind, &text).read_error(2);
        assert_contains(&message, &format!("node.toml:{expected_message}"));
    }
}

#[test]
fn authority_must_list_itself() {
    let directory = TempDir::new().unwrap();
    let key = finchway_storage::load_or_create_identity_key(&directory.path().join("data"));
    let identity = key.unwrap().get_identity().to_string();
    let text = format_relay_config("");
    assert_contains(
        &create_check_command(&directory, "directory", &text).read_error(2),
        &format!("node.toml:3: authorities: does not include this authority's identity {identity}"),
    );
    create_check_command(&directory, "directory", &text.replace(IDENTITY, &identity)).read_text();
}

#[test]
fn each_packaged_daemon_has_its_own_user_and_a_private_data_directory() {
    let [unit, users] = ["systemd/finchway@.service", "systemd/sysusers.conf"]
        .map(|path| fs::read_to_string(get_packaging_path(path)).unwrap());
    assert_contains(&unit, "\nUser=finchway-%i\n");
    assert_contains(&unit, "\nStateDirectoryMode=0700\n");
    for kind in ["relay", "client", "directory", "endpoint"] {
        assert_contains(&users, &format!("u finchway-{kind} "));
    }
}

#[test]
fn family_secret_is_never_printed() {
    let directory = TempDir::new().unwrap();
    for value in [
        "'private-0123456789abcdef'",
        "private-0123456789abcdef",
        "'private'",
    ] {
        let text = format_relay_config(&format!("family_secret = {value}"));
        let output = create_check_command(&directory, "relay", &text)
            .output()
            .unwrap();
        let output = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert_contains(&output, "family_secret");
        assert!(!output.contains("private"), "{output}");
    }
}

#[test]
fn packaged_examples_are_valid_and_every_key_is_documented() {
    let directory = TempDir::new().unwrap();
    for kind in ["relay", "client", "directory", "endpoint"] {
        let text = fs::read_to_string(get_packaging_path(&format!("config/{kind}.toml"))).unwrap();
        // An example has no space after its `#`.
        let lines = text
            .lines()
            .filter(|line| !line.starts_with("# "))
            .map(|line| line.trim_start_matches('#'));
        let text = lines
            .collect::<Vec<_>>()
            .join("\n")
            .replace("IDENTITY", IDENTITY)
            .replace("SECRET", IDENTITY);
        let effective = create_check_command(&directory, kind, &text).read_text();
        assert_contains(&effective, &format!("/var/lib/finchway/{kind}"));
        for key in effective
            .lines()
            .filter_map(|line| line.trim_start_matches("# ").split(' ').next())
        {
            assert!(
                MANUAL.contains(&format!("`{key}`")),
                "{key} is not documented"
            );
        }
    }
}

#[test]
fn malformed_family_secret_is_never_printed() {
    let directory = TempDir::new().unwrap();
    for line in [
        "family_secret: 'Secret31415926535897932=='",
        "family_secret Secret31415926535897932==",
        "Secret31415926535897932==",
        "family_secret = 3141592653589793",
        "family_secret = 31415926535897932384626433832795",
        "family_secret = 3141592653589793e2",
    ] {
        let message =
            create_check_command(&directory, "relay", &format_relay_config(line)).read_error(2);
        assert_contains(&message, "node.toml:4: ");
        assert!(!message.contains("1415926"), "{message}");
    }
}

#[test]
fn errors_name_invisible_characters_and_unexpanded_paths() {
    let (directory, text) = (TempDir::new().unwrap(), format_relay_config(""));
    for (text, expected_message) in [
        (
            text.chars()
                .flat_map(|character| [character, '\0'])
                .collect(),
            "NUL bytes",
        ),
        (format_relay_config("\0\0\0"), "NUL bytes"),
        (format_relay_config("\u{feff}nickname = 'a'"), "U+FEFF"),
        (
            text.replace(IDENTITY, &format!("{IDENTITY}\u{200b}")),
            r"'\u{200b}'",
        ),
        (
            text.replace("192.0.2.1", "a.test"),
            "has no valid IP address",
        ),
        (
            text.replace(&format_authorities(), "network_file = '~/network.toml'"),
            "not expanded",
        ),
    ] {
        let message = create_check_command(&directory, "relay", &text).read_error(2);
        assert_contains(&message, expected_message);
    }
    create_check_command(&directory, "relay", &text.replace(":9030", ":9030 ")).read_text();
}

#[test]
fn mistyped_data_directory_is_rejected_unless_it_has_an_identity() {
    let directory = TempDir::new().unwrap();
    for path in ["data ", " data", "$HOME/data", "~user/data"] {
        let text = format_relay_config("").replace("'data'", &format!("'{path}'"));
        let mut command = create_check_command(&directory, "relay", &text);
        assert_contains(&command.read_error(2), "node.toml:1: data_directory: ");
        finchway_storage::load_or_create_identity_key(&directory.path().join(path)).unwrap();
        command.read_text();
    }
}

#[test]
fn setting_that_lands_in_the_table_of_transports_is_rejected() {
    let directory = TempDir::new().unwrap();
    let bridge_line = format!("obfs4 192.0.2.7:443 {IDENTITY} cert=Secret iat-mode=0");
    let create_command = |line: &str| {
        let text = format!(
            "data_directory = 'data'\n{}[transport_programs]\nother = ['/opt/my tools/other']\n{line}\n",
            format_authorities()
        );
        create_check_command(&directory, "client", &text)
    };
    create_command("obfs4 = ['lyrebird', '-logLevel', 'INFO']").read_text();
    for line in [
        format!("bridges = ['{bridge_line}']"),
        format!("bridges = '{bridge_line}'"),
        format!("bridges = [{{ address = '192.0.2.7:443', guard = '{IDENTITY}' }}]"),
        format!("Bridge = ['{bridge_line}']"),
        format!("obfs4 = ['{bridge_line}']"),
        format!("bridge = ['192.0.2.7:443', '{IDENTITY}']"),
        format!("excluded_relays = ['{IDENTITY}']"),
        "upstream_proxy = 'http://user:Secret@192.0.2.7:3128'".to_owned(),
    ] {
        let message = create_command(&line).read_error(2);
        assert_contains(&message, "transport_programs");
        assert!(!message.contains("Secret"), "{message}");
    }
}

#[test]
fn relay_can_be_named_by_any_nickname_or_prefix() {
    let directory = TempDir::new().unwrap();
    let (nickname, prefix) = ("я".repeat(32), &IDENTITY[..40]);
    let text = format!(
        "data_directory = 'data'\nexcluded_relays = ['{nickname}', '{prefix}']\n{}",
        format_authorities()
    );
    assert_contains(
        &create_check_command(&directory, "client", &text).read_text(),
        &nickname,
    );
}

#[test]
fn no_key_is_created_under_a_literal_tilde() {
    let directory = TempDir::new().unwrap();
    fs::write(
        directory.path().join("node.toml"),
        "data_directory = '~/state'",
    )
    .unwrap();
    let mut command = create_command(FINCHWAY);
    command
        .current_dir(&directory)
        .args(["service-key", "home", "--config", "node.toml"]);
    assert_contains(&command.read_error(2), "`~` is not expanded");
    assert!(!directory.path().join("~").exists());
}

//! A network that `finchway testnet up` runs for one test.

use std::{
    fs,
    io::Write,
    net::{SocketAddr, TcpStream},
    path::Path,
    process::Command,
};

use finchway_client::{CircuitStatus, ClientStatus};
use finchway_testnet::up::{Manifest, ManifestEntry};
use tempfile::TempDir;

use super::{
    BackgroundProcess, CommandExt, FINCHWAY, assert_contains, create_command,
    create_unprivileged_command, read_http_head, set_timeouts, wait_until,
};

pub struct Testnet {
    pub process: BackgroundProcess,
    pub manifest: Manifest,
    pub directory: TempDir,
}

impl Testnet {
    /// Starts one guard, one middle and one exit, in that order.
    pub fn start_minimal() -> Self {
        Self::start(&["--relays=3"])
    }

    /// Starts a minimal network in which `service.finch` leads to `service_address`.
    pub fn start_with_endpoint(service_address: SocketAddr) -> Self {
        Self::start(&[
            "--relays=3",
            &format!("--endpoint=service={service_address}"),
        ])
    }

    pub fn start(arguments: &[&str]) -> Self {
        let directory = TempDir::new().unwrap();
        let mut command = create_unprivileged_command();
        command
            .args(["testnet", "up", "--output-directory"])
            .arg(directory.path());
        let process = BackgroundProcess::spawn(command.args(arguments));
        let manifest_path = directory.path().join(Manifest::FILE_NAME);
        wait_until("the network is ready", || {
            process.assert_running();
            manifest_path.exists()
        });
        let manifest = serde_json::from_slice(&fs::read(manifest_path).unwrap()).unwrap();
        Self {
            process,
            manifest,
            directory,
        }
    }

    pub fn list_nodes(&self) -> impl Iterator<Item = &ManifestEntry> {
        let Manifest {
            authorities,
            relays,
            clients,
            endpoints,
            ..
        } = &self.manifest;
        [authorities, relays, clients, endpoints]
            .into_iter()
            .flatten()
    }

    pub fn get_node(&self, name: &str) -> &ManifestEntry {
        self.list_nodes().find(|node| node.name == name).unwrap()
    }

    /// Returns the path of the file.
    pub fn write_network_file(&self) -> std::path::PathBuf {
        let path = self.directory.path().join("shared-network.toml");
        let mut command = create_command(FINCHWAY);
        command
            .args(["network", "show", "--config"])
            .arg(&self.manifest.clients[0].config);
        fs::write(&path, command.read_output()).unwrap();
        path
    }

    pub fn get_proxy_address(&self) -> SocketAddr {
        self.manifest.clients[0].socks_address.unwrap()
    }

    pub fn fetch_client_status(&self) -> ClientStatus {
        serde_json::from_value(fetch_status(&self.manifest.clients[0])["client"].take()).unwrap()
    }

    pub fn list_guards(&self) -> Vec<finchway_protocol::identity::Identity> {
        let guards = self.fetch_client_status().guards;
        guards.iter().map(|guard| guard.identity).collect()
    }

    /// Returns the first client's circuits that carry a stream, oldest first.
    pub fn list_used_circuits(&self) -> Vec<CircuitStatus> {
        let mut circuits = self.fetch_client_status().circuits;
        circuits.retain(|circuit| circuit.stream_count > 0);
        circuits
    }

    pub fn create_curl_command(&self, proxy_scheme: &str, url: &str) -> Command {
        let proxy = format!("{proxy_scheme}://{}", self.get_proxy_address());
        let mut command = create_command("curl");
        command.args([
            "--disable",
            "--silent",
            "--show-error",
            "--fail",
            "--proxytunnel",
            "--proxy",
            &proxy,
            url,
        ]);
        command
    }

    pub fn create_connect_command(&self, host: &str, port: u16) -> Command {
        let mut command = create_command(FINCHWAY);
        command.args([
            "connect",
            "--socks",
            &self.get_proxy_address().to_string(),
            host,
            &port.to_string(),
        ]);
        command
    }

    pub fn connect_to_proxy(&self) -> TcpStream {
        set_timeouts(TcpStream::connect(self.get_proxy_address()).unwrap())
    }

    /// Opens a stream with HTTP CONNECT.
    pub fn open_stream(&self, destination: impl std::fmt::Display) -> TcpStream {
        let mut stream = self.connect_to_proxy();
        write!(stream, "CONNECT {destination} HTTP/1.1\r\n\r\n").unwrap();
        assert_contains(&read_http_head(&stream).unwrap(), " 200 ");
        stream
    }
}

impl Drop for Testnet {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for node in self.list_nodes() {
                eprintln!("--- {}\n{}", node.name, read_log(node));
            }
        }
    }
}

pub fn read_log(node: &ManifestEntry) -> String {
    fs::read_to_string(node.config.with_file_name("log")).unwrap()
}

pub fn create_status_command(config_path: &Path) -> Command {
    let mut command = create_command(FINCHWAY);
    command.args(["status", "--config"]).arg(config_path);
    command
}

pub fn fetch_status(node: &ManifestEntry) -> serde_json::Value {
    serde_json::from_slice(
        &create_status_command(&node.config)
            .arg("--json")
            .read_output(),
    )
    .unwrap()
}

/// Adds or replaces the keys in `changes`, which is TOML.
pub fn edit_config(node: &ManifestEntry, changes: &str) {
    let mut config: toml::Table = finchway_config::load_file(&node.config).unwrap();
    config.extend(changes.parse::<toml::Table>().unwrap());
    fs::write(&node.config, config.to_string()).unwrap();
}

pub fn create_reload_command(config_path: &Path) -> Command {
    let mut command = create_command(FINCHWAY);
    command.args(["reload", "--config"]).arg(config_path);
    command
}

/// Applies `changes` with `finchway reload`, and returns its error message.
pub fn reload_config(node: &ManifestEntry, changes: &str, expected_status: i32) -> String {
    edit_config(node, changes);
    create_reload_command(&node.config).read_error(expected_status)
}

/// Stops a relay with SIGTERM, starts it again and waits until it is listed.
pub fn restart_relay(relay: &ManifestEntry) -> BackgroundProcess {
    super::send_signal(relay.pid, rustix::process::Signal::TERM);
    wait_until("the relay exits", || !super::is_running(relay.pid));
    super::start_under(&[], "relay", relay)
}

pub fn kill_node(node: &ManifestEntry) {
    super::send_signal(node.pid, rustix::process::Signal::KILL);
    wait_until("the node exits", || !super::is_running(node.pid));
}

/// Kills `far_end` once it has answered the preamble of a monitor connection whose initiator is still there.
/// An earlier kill is a known issue. See `journal/bugs/n-kill-before-monitor-connection.md`.
pub fn kill_monitored_node(far_end: &ManifestEntry) {
    wait_for_monitor_connection(far_end);
    kill_node(far_end);
}

pub fn wait_for_monitor_connection(far_end: &ManifestEntry) {
    let owner = format!("pid={},", far_end.pid);
    wait_until("the far end has a monitor connection", || {
        let mut command = super::create_command("ss");
        let text = command
            .args(["-HtnpiO", "state", "established"])
            .read_text();
        // The columns start with Recv-Q, Send-Q, the local address and the peer's.
        let rows = Vec::from_iter(
            text.lines()
                .map(|line| Vec::from_iter(line.split_whitespace())),
        );
        rows.iter().any(|row| {
            row[0] == "0"
                && row.contains(&"bytes_received:4")
                && row.contains(&"bytes_sent:6")
                && row.iter().any(|column| column.contains(&owner))
                && rows
                    .iter()
                    .any(|peer| (peer[2], peer[3]) == (row[3], row[2]))
        })
    });
}

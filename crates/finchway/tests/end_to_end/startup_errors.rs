//! A daemon that cannot start says why, and changes nothing.

use std::{fs, os::unix::net::UnixDatagram, path::PathBuf, process::Command};

use rustix::process::Signal;
use tempfile::TempDir;

use crate::support::*;

/// The files of a relay whose only authority is not running.
struct RelayFiles {
    config_path: PathBuf,
    data_directory: PathBuf,
    listen_port: ReservedPort,
    metrics_port: ReservedPort,
    _authority_port: ReservedPort,
    _directory: TempDir,
}

impl RelayFiles {
    fn create() -> Self {
        let directory = TempDir::new().unwrap();
        let [listen_port, metrics_port, authority_port] =
            [(); 3].map(|()| ReservedPort::reserve().unwrap());
        // Longer than a Unix socket address.
        let data_name = "d".repeat(120);
        let config = format!(
            "data_directory = '{data_name}'\ntesting_network = true\nmonthly_quota = '1 TB'\n\
             listen = '{}'\nmetrics_listen = '{}'\nauthorities = [{{ address = '{}', identity = '{}' }}]",
            listen_port.address,
            metrics_port.address,
            authority_port.address,
            "a".repeat(64),
        );
        let config_path = directory.path().join("relay.toml");
        fs::write(&config_path, config).unwrap();
        Self {
            config_path,
            data_directory: directory.path().join(data_name),
            listen_port,
            metrics_port,
            _authority_port: authority_port,
            _directory: directory,
        }
    }

    /// Starts the relay after the shell commands in `setup`, and expects exit status 1.
    fn read_startup_error(&self, setup: &str) -> String {
        let script = format!("{setup}\nexec \"$0\" relay --config \"$1\"");
        create_command("sh")
            .args(["-c", &script, FINCHWAY])
            .arg(&self.config_path)
            .read_error(1)
    }

    /// Starts the relay as systemd does, and waits for its notification.
    fn start_service(&self) -> BackgroundProcess {
        let socket_path = self.config_path.with_file_name("notify");
        let socket = UnixDatagram::bind(&socket_path).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        let mut command = Command::new(FINCHWAY);
        command
            .env("NOTIFY_SOCKET", socket_path)
            .args(["relay", "--config"]);
        let process = BackgroundProcess::spawn(command.arg(&self.config_path));
        let mut message = [0; 7];
        socket.recv(&mut message).unwrap();
        assert_eq!(&message, b"READY=1");
        process
    }

    fn create_keygen_command(&self) -> Command {
        let mut command = create_command(FINCHWAY);
        command
            .args(["keygen", "--data-directory"])
            .arg(&self.data_directory);
        command
    }
}

#[test]
fn relay_starts_before_its_authority_and_excludes_a_second_daemon() {
    let files = RelayFiles::create();
    let identity = files.create_keygen_command().read_text();
    let mut process = files.start_service();
    assert_contains(&files.read_startup_error(""), "another");

    assert!(!finchway_metrics::is_ready(files.metrics_port.address));
    let status = create_status_command(&files.config_path).read_text();
    for expected_text in [&identity, "not ready", "Publication error"] {
        assert_contains(&status, expected_text);
    }
    assert_eq!(files.create_keygen_command().read_text(), identity);

    assert!(process.stop(Signal::TERM).success());
    assert_contains(
        &create_status_command(&files.config_path).read_error(1),
        "no daemon is running",
    );
}

#[test]
fn port_in_use_is_named() {
    let files = RelayFiles::create();
    for address in [files.listen_port.address, files.metrics_port.address] {
        let _listener = std::net::TcpListener::bind(address).unwrap();
        let message = files.read_startup_error("");
        assert_contains(&message, &format!("cannot listen on {address}"));
        assert_contains(&message, "in use");
    }
}

#[test]
fn low_descriptor_limit_is_named() {
    assert_contains(
        &RelayFiles::create().read_startup_error("ulimit -n 40"),
        "descriptor limit of 40",
    );
}

#[test]
fn damaged_file_is_named_and_kept() {
    for file_name in ["identity.key", "quota.json"] {
        let files = RelayFiles::create();
        files.create_keygen_command().read_output();
        let path = files.data_directory.join(file_name);
        for content in ["", "{\"version\": 1, \"sta"] {
            fs::write(&path, content).unwrap();
            assert_contains(&files.read_startup_error(""), file_name);
            assert_eq!(fs::read_to_string(&path).unwrap(), content);
        }
    }
}

#[test]
fn failed_write_leaves_no_partial_key() {
    let files = RelayFiles::create();
    // Like a full disk, a file size limit of zero lets a file be created but not written.
    assert_contains(
        &files.read_startup_error("trap '' XFSZ; ulimit -f 0"),
        "identity.key",
    );
    assert!(!files.data_directory.join("identity.key").exists());
    files.start_service();
}

#[test]
fn linked_config_creates_no_second_identity_and_selects_the_daemon() {
    let (files, directory) = (RelayFiles::create(), TempDir::new().unwrap());
    let link_path = directory.path().join("link.toml");
    std::os::unix::fs::symlink(&files.config_path, &link_path).unwrap();
    let wait_for_status = || {
        wait_until("the daemon answers through the link", || {
            let output = create_status_command(&link_path).output().unwrap();
            output.status.success()
        });
    };
    let mut process = BackgroundProcess::start_daemon("relay", &files.config_path);
    wait_until("the daemon has an identity", || {
        files.data_directory.join("identity.key").exists()
    });
    let mut command = create_command(FINCHWAY);
    command.args(["relay", "--config"]).arg(&link_path);
    assert_contains(&command.read_error(2), "symbolic link");
    wait_for_status();
    create_reload_command(&link_path).read_output();
    process.stop(Signal::INT);

    let link_directory = link_path.with_file_name(files.data_directory.file_name().unwrap());
    let key = finchway_storage::load_or_create_identity_key(&link_directory).unwrap();
    let _process = BackgroundProcess::start_daemon("relay", &link_path);
    wait_for_status();
    assert_contains(
        &create_status_command(&link_path).read_text(),
        &key.get_identity().to_string(),
    );
}

#[test]
fn target_of_a_linked_config_creates_no_second_identity() {
    let files = RelayFiles::create();
    // Several nodes may link to one file.
    let link_directories = [(); 2].map(|()| TempDir::new().unwrap());
    for directory in &link_directories {
        let link_path = directory.path().join("link.toml");
        std::os::unix::fs::symlink(&files.config_path, &link_path).unwrap();
        let _process = BackgroundProcess::start_daemon("relay", &link_path);
        wait_until("the daemon answers through the link", || {
            let output = create_status_command(&link_path).output().unwrap();
            output.status.success()
        });
    }
    let mut command = create_command(FINCHWAY);
    command
        .args(["check-config", "relay"])
        .arg(&files.config_path);
    assert_contains(&command.read_error(2), "a symbolic link to this file");
    finchway_storage::load_or_create_identity_key(&files.data_directory).unwrap();
    files.start_service();
}

#[test]
fn daemon_starts_with_a_warning_if_the_host_does_not_allow_reno() {
    let files = RelayFiles::create();
    // `tcp_allowed_congestion_control` is global, so the test injects its error. Without a metrics
    // listener, the first option that the relay sets is the congestion control.
    let config = fs::read_to_string(&files.config_path).unwrap();
    fs::write(&files.config_path, config.replace("metrics_listen", "#")).unwrap();
    let mut command = Command::new("strace");
    command
        .args([
            "-Dfqqetrace=setsockopt",
            "-einject=setsockopt:error=EPERM:when=1",
        ])
        .args([FINCHWAY, "relay", "--config"])
        .arg(&files.config_path);
    let process = BackgroundProcess::spawn(&mut command);
    wait_until("the relay listens", || {
        process.assert_running();
        std::net::TcpStream::connect(files.listen_port.address).is_ok()
    });
    wait_until("the relay warns", || {
        (process.read_log()).contains("add reno to net.ipv4.tcp_allowed_congestion_control")
    });
}

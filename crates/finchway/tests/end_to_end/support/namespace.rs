//! Runs a test in network and mount namespaces of its own, which have no route to anything else.

use std::{env, fs, process::Command, thread, time::Duration};

use finchway_testnet::up::ManifestEntry;
use rustix::process::geteuid;
use tempfile::NamedTempFile;

use super::*;

const MARKER_VARIABLE: &str = "FINCHWAY_TEST_NAMESPACE";

/// Repeats the calling test in a child process, in which `test` may write `/etc/resolv.conf`.
pub fn run_in_namespaces(test: impl FnOnce()) {
    run_in_namespaces_within(TIMEOUT, test);
}

/// For a test with `#[should_panic]`, whose child process passes only if `test` panics with `expected_message`.
pub fn expect_panic_in_namespaces(expected_message: &str, test: impl FnOnce()) {
    run_in_namespaces(test);
    assert!(env::var_os(MARKER_VARIABLE).is_some(), "{expected_message}");
}

pub fn run_in_namespaces_within(timeout: Duration, test: impl FnOnce()) {
    if env::var_os(MARKER_VARIABLE).is_some() {
        let resolv_conf = NamedTempFile::new().unwrap();
        fs::write(&resolv_conf, "nameserver 127.0.0.1\n").unwrap();
        run_script(&format!(
            "ip link set lo up; mount --bind {} /etc/resolv.conf",
            resolv_conf.path().display()
        ));
        return test();
    }
    let create_unshare_command = || {
        let mut command = create_command_with_timeout("unshare", timeout);
        if !geteuid().is_root() {
            command.args(["--map-current-user", "--keep-caps"]);
        }
        command.args(["--net", "--mount"]).env(MARKER_VARIABLE, "1");
        command
    };
    if !create_unshare_command()
        .arg("true")
        .status()
        .unwrap()
        .success()
    {
        return eprintln!("skipped: this host permits no namespaces");
    }
    let mut command = create_unshare_command();
    command.arg(env::current_exe().unwrap()).args([
        "--exact",
        "--include-ignored",
        "--nocapture",
        thread::current().name().unwrap(),
    ]);
    assert_contains(&command.read_text(), "1 passed");
}

#[track_caller]
pub fn run_script(script: &str) -> Vec<u8> {
    create_command("sh")
        .args(["-ec", &format!("PATH=$PATH:/usr/sbin:/sbin; {script}")])
        .read_output()
}

pub fn restart_under(wrapper: &[&str], kind: &str, node: &ManifestEntry) -> BackgroundProcess {
    kill_node(node);
    start_under(wrapper, kind, node)
}

/// Starts a daemon as the last arguments of the command `wrapper`, and waits until it is ready.
pub fn start_under(wrapper: &[&str], kind: &str, node: &ManifestEntry) -> BackgroundProcess {
    let mut command = Command::new("env");
    command
        .args(wrapper)
        .args([FINCHWAY, kind, "--config"])
        .arg(&node.config);
    let process = BackgroundProcess::spawn(&mut command);
    wait_until("the daemon is ready", || {
        process.assert_running();
        finchway_metrics::is_ready(node.metrics_address)
    });
    process
}

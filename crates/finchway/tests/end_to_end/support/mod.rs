//! Fixtures: processes, a test network and destination servers.

mod cut;
mod namespace;
mod process;
mod servers;
mod sockets;
mod testnet;

use std::{
    path::PathBuf,
    sync::LazyLock,
    thread,
    time::{Duration, Instant},
};

pub use finchway_testnet::node::ReservedPort;
use rand::{RngExt, SeedableRng, rngs::StdRng};

pub use self::{cut::*, namespace::*, process::*, servers::*, sockets::*, testnet::*};

/// Only bounds a failing test, so it is generous enough for an overloaded machine.
pub const TIMEOUT: Duration = Duration::from_secs(90);

pub static PAYLOAD: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut payload = vec![0; 16 << 20];
    StdRng::seed_from_u64(1).fill(&mut payload[..]);
    payload
});

#[track_caller]
pub fn wait_until(description: &str, condition: impl FnMut() -> bool) {
    wait_until_within(TIMEOUT, description, condition);
}

#[track_caller]
pub fn wait_until_within(
    timeout: Duration,
    description: &str,
    mut condition: impl FnMut() -> bool,
) {
    let deadline = Instant::now() + timeout;
    while !condition() {
        assert!(
            Instant::now() < deadline,
            "timed out waiting until {description}"
        );
        thread::sleep(Duration::from_millis(20));
    }
}

/// Unlike `assert_eq!`, this does not print megabytes.
#[track_caller]
pub fn assert_is_payload(bytes: &[u8]) {
    assert_eq!(bytes.len(), PAYLOAD.len());
    assert!(bytes == *PAYLOAD, "the bytes differ from the payload");
}

/// Asserts the checks of a `report.json` that hold however slow the machine is.
#[track_caller]
pub fn assert_untimed_checks_pass(report: &serde_json::Value) {
    // A starved process misses heartbeats, and its peers then rightly tear its links down.
    const TIMED_NAME_PARTS: [&str; 6] = [
        "_ms",
        "_seconds",
        "false_teardown",
        "emulation.",
        "tunnel_loss",
        "cpu_percent",
    ];

    let is_timed =
        |name: &str| name.contains("<=") && TIMED_NAME_PARTS.iter().any(|part| name.contains(part));
    let checks = report["checks"].as_array().unwrap().iter();
    let checks = Vec::from_iter(checks.filter(|check| !is_timed(check["name"].as_str().unwrap())));
    assert!(checks.len() >= 5);
    assert!(
        checks.iter().all(|check| check["passed"] == true),
        "{checks:#?}"
    );
    assert_eq!(report["history"]["unresumed_stream_count"], 0);
}

pub fn get_packaging_path(relative_path: &str) -> PathBuf {
    [env!("CARGO_MANIFEST_DIR"), "../../packaging", relative_path]
        .iter()
        .collect()
}

//! A small version of the busy-relay scenarios. Every bound holds however slow the machine is.

use std::fs;

use serde_json::Value;
use tempfile::TempDir;

use crate::support::*;

const SCENARIO: &str = r#"
version = 1
skip_history = true
phases = { setup = "4 s", bare = "0 s", idle = "0 s", warm_up = "1 s", loaded = "8 s" }
nodes = [
  { name = "authority", kind = "authority" },
  { name = "relay", roles = ["guard", "middle", "exit"], uplink = "10 Mbit/s", settings = { worker_threads = 2 } },
  { name = "user", kind = "server", peers = { count = 3, anonymous = true } },
  { name = "peer", kind = "server", peers = { count = 5 } },
  { name = "failing", kind = "server", peers = { count = 2, pause_at = "0 s" } },
  { name = "server", kind = "server" },
]
workloads = [
  { name = "as-guard", kind = "download", from = "user", to = "peer" },
  { name = "as-middle", kind = "download", from = "peer", to = "peer" },
  { name = "as-exit", kind = "download", from = "peer", to = "server" },
  { name = "new", kind = "fetch", from = "peer", to = "peer" },
  { name = "outbound", kind = "idle", count = 4, from = "peer", to = "failing" },
  { name = "inbound", kind = "idle", count = 4, from = "failing", to = "peer" },
]
"#;

#[test]
fn emulated_peers_use_one_relay_in_every_position() {
    let directory = TempDir::new().unwrap();
    fs::write(directory.path().join("scenario.toml"), SCENARIO).unwrap();
    let output = create_command(FINCHWAY)
        .current_dir(&directory)
        .args(["testnet", "run", "scenario.toml", "--output-directory=."])
        .output()
        .unwrap();
    let errors = String::from_utf8_lossy(&output.stderr);
    if errors.contains("cannot create a user namespace") {
        return eprintln!("skipped: {errors}");
    }
    let text = fs::read_to_string(directory.path().join("report.json")).expect(&errors);
    let report: Value = serde_json::from_str(&text).unwrap();

    for name in ["as-guard", "as-middle", "as-exit"] {
        assert!(
            report["bulk"][name]["verified_bytes"].as_u64() > Some(50_000),
            "{}",
            report["bulk"]
        );
    }
    for name in ["every received byte is correct", "no stream fails"] {
        let mut checks = report["checks"].as_array().unwrap().iter();
        let check = checks.find(|check| check["name"] == name).unwrap();
        assert_eq!(check["passed"], true, "{check}");
    }
    let teardowns = &report["capacity"]["teardown_ms"];
    assert_eq!(teardowns["sample_count"], 8);
    assert!(teardowns["max"].is_number(), "{teardowns}");
}

//! `testnet generate`, `run --machines`, `recover` and `merge`, with three shares on loopback.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Child, Stdio};
use std::thread;
use std::time::Duration;

use finchway_testnet::node::ReservedPort;
use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;

use crate::support::*;

const PARTIAL_MERGE: &str = "merge --output-directory=. 0/machine0.records 1/machine1.records";

struct Machines {
    directory: TempDir,
    ports: [ReservedPort; 3],
}

impl Machines {
    /// The loaded phase starts 13 s into the measurement.
    fn start(
        generate_options: &str,
        loaded_seconds: u32,
        drain_seconds: u32,
    ) -> (Self, [Child; 3]) {
        let machines = Self {
            directory: TempDir::new().unwrap(),
            ports: [(); 3].map(|()| ReservedPort::reserve().unwrap()),
        };
        let scenario = machines.read_output(&format!(
            "generate --relays=34 --clients=100 --authorities=1 --relay-uptime=0s {generate_options}"
        ));
        let ports = machines.ports.each_ref();
        let machine_list = ports.map(|port| format!("{}\n", port.address)).concat();
        for (file_name, content) in [("scenario.toml", scenario), ("machines", machine_list)] {
            fs::write(machines.directory.path().join(file_name), content).unwrap();
        }
        let processes = [0, 1, 2].map(|index| {
            machines.start_testnet(&format!(
                "run scenario.toml:workloads.*.start=none:workloads.*.start_spread=none\
                 :phases.drain={drain_seconds}s \
                 --machines=machines --machine-index={index} \
                 --output-directory={index} --idle=2s --warm-up=1s --loaded={loaded_seconds}s"
            ))
        });
        (machines, processes)
    }

    fn start_testnet(&self, arguments: &str) -> Child {
        create_command_with_timeout(FINCHWAY, 4 * TIMEOUT)
            .current_dir(&self.directory)
            .arg("testnet")
            .args(arguments.split_whitespace())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap()
    }

    fn read_output(&self, arguments: &str) -> String {
        let output = self.start_testnet(arguments).wait_with_output().unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    }

    /// Returns `report.json`, and asserts the checks that do not depend on timing.
    fn merge_all_shares(&self) -> Value {
        let summary = self.read_output(&format!("{PARTIAL_MERGE} 2/machine2.records"));
        let path = self.directory.path().join("report.json");
        let report = serde_json::from_slice(&fs::read(path).expect(&summary)).unwrap();
        assert_untimed_checks_pass(&report);
        report
    }
}

/// Returns `false` if the test has to be skipped.
fn wait_for_success(processes: impl IntoIterator<Item = Child>) -> bool {
    let outputs = processes.into_iter().map(Child::wait_with_output);
    for output in Vec::from_iter(outputs.map(Result::unwrap)) {
        let errors = String::from_utf8_lossy(&output.stderr);
        if errors.contains("cannot create a user namespace") {
            eprintln!("skipped: {errors}");
            return false;
        }
        assert!(output.status.success(), "{errors}");
    }
    true
}

#[test]
fn shares_of_a_generated_network_merge_into_one_checked_report() {
    // The drain ends with the last exchange, which a starved host can delay for many seconds.
    let (machines, processes) = Machines::start("", 3, 120);
    if !wait_for_success(processes) {
        return;
    }
    for (arguments, expected) in [
        (
            PARTIAL_MERGE,
            "FAILED the records of every machine are merged",
        ),
        ("recover 2", "holds no run that was killed"),
    ] {
        let output = machines.read_output(arguments);
        assert!(output.contains(expected), "{output}");
    }

    let report = machines.merge_all_shares();
    assert_eq!(report["network"]["relay_ready_seconds"]["sample_count"], 34);
    for path in [
        "/network/tunnel_packets_per_second",
        "/history/verified_cell_count",
        "/bulk/download/verified_bytes",
    ] {
        assert!(report.pointer(path).unwrap().as_f64() > Some(0.0), "{path}");
    }
    // Four clients in ten are outside Europe, and the shortest regional round trip is 80 ms.
    let latencies = &report["latency"]["chat"]["loaded_ms"];
    assert!(latencies["p90"].as_f64() > Some(80.0), "{latencies}");
    let slowest_path = &report["network"]["outliers"]["exchanges"][0]["path"];
    assert!(slowest_path[3].as_str().unwrap().contains("exit"));
    assert!(slowest_path[4].as_str().unwrap().contains("server"));
}

#[test]
fn killed_machine_is_recovered_and_reported_as_a_fault() {
    let (machines, [first, second, mut third]) = Machines::start("--external-failures", 8, 10);
    let mut log_lines = BufReader::new(third.stderr.as_mut().unwrap()).lines();
    if log_lines.any(|line| line.unwrap().contains("measuring")) {
        thread::sleep(Duration::from_secs(14));
    }
    // `timeout` forwards the signal, and the kernel then kills the whole sandbox.
    send_signal(third.id(), Signal::TERM);
    third.wait().unwrap();
    if !wait_for_success([first, second]) {
        return;
    }
    assert_eq!(machines.read_output("recover 2"), "2/machine2.records\n");

    let report = machines.merge_all_shares();
    let outage = report["network"]["outages"]
        .as_array()
        .unwrap()
        .last()
        .unwrap();
    assert_eq!(outage["kind"], "kill");
    assert_eq!(outage["machine_index"], 2);
    assert!(report["history"]["impacts"]["kill_guard"]["stream_count"].as_u64() > Some(0));
}

//! `testnet generate`, `testnet run --machines` and `testnet merge`, with three shares on loopback.

use std::fs;
use std::process::Stdio;

use finchway_testnet::node::ReservedPort;
use serde_json::Value;
use tempfile::TempDir;

use crate::support::*;

#[test]
fn shares_of_a_generated_network_merge_into_one_checked_report() {
    let directory = TempDir::new().unwrap();
    let start_testnet = |arguments: &str| {
        let mut command = create_command(FINCHWAY);
        command
            .current_dir(&directory)
            .arg("testnet")
            .args(arguments.split(' '));
        command
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap()
    };
    let read_output = |arguments: &str| {
        String::from_utf8(start_testnet(arguments).wait_with_output().unwrap().stdout).unwrap()
    };
    let scenario =
        read_output("generate --relays=34 --clients=100 --authorities=1 --relay-uptime=0s");
    fs::write(directory.path().join("scenario.toml"), scenario).unwrap();
    let ports = [(); 3].map(|()| ReservedPort::reserve().unwrap());
    let machine_list = ports
        .each_ref()
        .map(|port| format!("{}\n", port.address))
        .concat();
    fs::write(directory.path().join("machines"), machine_list).unwrap();

    let processes = [0, 1, 2].map(|index| {
        start_testnet(&format!(
            "run scenario.toml --machines=machines --machine-index={index} \
             --output-directory={index} --idle=2s --warm-up=1s --loaded=3s"
        ))
    });
    for output in processes.map(|process| process.wait_with_output().unwrap()) {
        let errors = String::from_utf8_lossy(&output.stderr);
        if errors.contains("cannot create a user namespace") {
            return eprintln!("skipped: {errors}");
        }
        assert!(output.status.success(), "{errors}");
    }

    let partial_merge = "merge --output-directory=. 0/machine0.records 1/machine1.records";
    let summary = read_output(partial_merge);
    assert!(
        summary.contains("FAILED the records of every machine are merged"),
        "{summary}"
    );

    read_output(&format!("{partial_merge} 2/machine2.records"));
    let report: Value =
        serde_json::from_slice(&fs::read(directory.path().join("report.json")).unwrap()).unwrap();
    assert_untimed_checks_pass(&report);
    assert_eq!(report["network"]["relay_ready_seconds"]["sample_count"], 34);
    for path in [
        "/network/tunnel_packets_per_second",
        "/history/verified_cell_count",
        "/bulk/download/verified_bytes",
    ] {
        assert!(report.pointer(path).unwrap().as_f64() > Some(0.0), "{path}");
    }
    // Four clients in ten are outside Europe, and the shortest regional round trip is 80 ms.
    assert!(report["latency"]["chat"]["loaded_ms"]["p90"].as_f64() > Some(80.0));
}

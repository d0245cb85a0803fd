//! `testnet run`, `testnet sweep`, `testnet plot` and `demo`. Every bound holds however slow the machine is.

use std::fs;
use std::process::{Command, Stdio};

use serde_json::Value;
use tempfile::TempDir;

use crate::support::*;

const SCENARIO: &str = r#"
version = 1
description = "<script>text</script>"
phases = { bare = "1 s", idle = "1 s", warm_up = "1 s", loaded = "3 s", drain = "30 s" }
nodes = [
  { name = "authority", kind = "authority" },
  { name = "guard", roles = ["guard"], delay = "10 ms" },
  { name = "middle", roles = ["middle"], uplink = "10 Mbit/s" },
  { name = "exit", roles = ["exit"], share_link_with = "guard0" },
  { name = "client", kind = "client" },
  { name = "server", kind = "server" },
]
workloads = [
  { name = "chat", kind = "interactive", interval = ["100 ms", "100 ms"] },
  { name = "page", kind = "fetch", request_count = 4, connection_count = 2 },
  { name = "download", kind = "download", count = 2 },
  { name = "upload", kind = "upload" },
  { name = "churn", kind = "churn" },
]
changes = [{ at = "1 s", node = "middle", uplink = "5 Mbit/s" }]
targets = { "latency.chat.idle_ms.p50" = { max = 39 } }
"#;

#[test]
fn run_applies_shaping_and_reports_a_missed_target() {
    let directory = TempDir::new().unwrap();
    fs::write(directory.path().join("scenario.toml"), SCENARIO).unwrap();
    let run_testnet = |arguments: [&str; 3]| {
        let mut command = create_command(FINCHWAY);
        command
            .current_dir(&directory)
            .arg("testnet")
            .args(arguments)
            .output()
            .unwrap()
    };
    let output = run_testnet(["run", "scenario.toml", "--output-directory=."]);
    let errors = String::from_utf8_lossy(&output.stderr);
    if errors.contains("cannot create a user namespace") {
        return eprintln!("skipped: {errors}");
    }
    let read_file = |name| fs::read_to_string(directory.path().join(name)).expect(&errors);
    let report: Value = serde_json::from_str(&read_file("report.json")).unwrap();

    let chat = &report["latency"]["chat"];
    assert!(chat["bare_ms"]["p50"].as_f64() > Some(39.0), "{chat}");
    assert_eq!(chat["loaded_ms"]["sample_count"], 30);
    assert!(report["latency"]["page"]["loaded_ms"]["max"].as_f64() > Some(80.0));
    let goodputs = ["download", "upload"].map(|name| {
        report["bulk"][name]["goodput_mbit_per_second"]
            .as_f64()
            .unwrap()
    });
    assert!(
        goodputs
            .iter()
            .all(|goodput| (0.001..10.0).contains(goodput)),
        "{goodputs:?}"
    );

    let summary = String::from_utf8(output.stdout).unwrap();
    assert!(
        summary.contains("FAILED latency.chat.idle_ms.p50 <= 39"),
        "{summary}"
    );
    assert_untimed_checks_pass(&report);
    assert_eq!(output.status.code(), Some(1));

    let page = read_file("report.html");
    assert!(page.contains("<svg") && page.contains("&lt;script&gt;") && !page.contains("<script"));
    assert!(page.contains("warm-up"));
    assert!(
        page.contains(
            "<td></td><td>P2: history.teardown.max_ms &lt;= 5000</td><td>nothing to check"
        )
    );
    assert!(
        run_testnet(["plot", "--workload=chat", "."])
            .stdout
            .starts_with(b"<svg")
    );
}

/// Returns `None` if this machine cannot run `scenario`, for one of the `skip_causes`.
fn run_scenario(scenario: &str, options: &[&str], skip_causes: &[&str]) -> Option<Value> {
    let directory = TempDir::new().unwrap();
    fs::write(directory.path().join("scenario.toml"), scenario).unwrap();
    let output = create_command(FINCHWAY)
        .current_dir(&directory)
        .args(["testnet", "run", "scenario.toml", "--output-directory=."])
        .args(options)
        .output()
        .unwrap();
    let errors = String::from_utf8_lossy(&output.stderr);
    let mut causes = skip_causes
        .iter()
        .chain(&["cannot create a user namespace"]);
    if causes.any(|cause| errors.contains(cause)) {
        eprintln!("skipped: {errors}");
        return None;
    }
    let report = fs::read_to_string(directory.path().join("report.json")).expect(&errors);
    Some(serde_json::from_str(&report).unwrap())
}

#[test]
fn late_request_on_the_bare_path_is_not_taken_for_a_repeated_one() {
    let scenario = r#"
        version = 1
        phases = { bare = "10 ms", idle = "100 ms", warm_up = "0 s", loaded = "100 ms", drain = "30 s" }
        nodes = [
          { name = "authority", kind = "authority" },
          { name = "guard", roles = ["guard"] },
          { name = "middle", roles = ["middle"], delay = "10 ms" },
          { name = "exit", roles = ["exit"] },
          { name = "client", kind = "client" },
          { name = "server", kind = "server" },
        ]
        workloads = [{ name = "chat", start_spread = "1 ms", interval = ["1 s", "1 s"] }]
    "#;
    if let Some(report) = run_scenario(scenario, &[], &[]) {
        assert_eq!(report["latency"]["chat"]["bare_ms"]["sample_count"], 1);
        assert_untimed_checks_pass(&report);
    }
}

#[test]
fn impairments_apply_to_plain_tcp_from_a_clean_host() {
    let scenario = r#"
        version = 1
        phases = { bare = "0 s", idle = "0 s", warm_up = "0 s", loaded = "3 s", drain = "5 s" }
        nodes = [
          { name = "authority", kind = "authority" },
          { name = "user", kind = "server" },
          { name = "late", kind = "server", reorder_percent = 100, reorder_delay = "50 ms" },
          { name = "lossy", kind = "server", inbound_loss_percent = 100 },
        ]
        [[workloads]]
        name = "late"
        from = "user"
        to = "late"
        direct = true
        [[workloads]]
        name = "lossy"
        from = "user"
        to = "lossy"
        direct = true
        [[workloads]]
        name = "used"
        kind = "download"
        from = "user"
        to = "late"
        direct = true
        count = 2
        open_spread = "2 s"
        prior_response_size = "200 B"
    "#;
    let Some(report) = run_scenario(scenario, &[], &[]) else {
        return;
    };
    let [late, lossy] = ["late", "lossy"].map(|name| &report["latency"][name]);
    assert!(late["scheduled_ms"]["p50"].as_f64() > Some(49.0), "{late}");
    assert!(lossy["failed_count"].as_u64() > Some(0), "{lossy}");
    assert_eq!(lossy["failed_count"], lossy["scheduled_ms"]["sample_count"]);
    // The second stream opens after 1 s. Its handshake, prior exchange and request take 50 ms each.
    let first_byte_ms = &report["bulk"]["used"]["first_byte_ms"]["max"];
    assert!(first_byte_ms.as_f64().unwrap_or(f64::INFINITY) > 1149.0);
}

#[test]
fn cpu_quota_limits_a_relay_with_all_its_workers() {
    let scenario = r#"
        version = 1
        phases = { bare = "0 s", idle = "0 s", warm_up = "3 s", loaded = "3 s", drain = "0 s" }
        nodes = [
          { name = "authority", kind = "authority" },
          { name = "guard", roles = ["guard"] },
          { name = "middle", roles = ["middle"], cpu_quota = 0.05 },
          { name = "exit", roles = ["exit"] },
          { name = "client", kind = "client" },
          { name = "server", kind = "server" },
        ]
        workloads = [{ name = "download", kind = "download", count = 4 }]
    "#;
    let options = ["--worker-threads=2"];
    let Some(report) = run_scenario(scenario, &options, &["cannot create a cgroup"]) else {
        return;
    };
    let middle = &report["experiment"]["scenario"]["nodes"][2];
    assert_eq!(middle["settings"]["worker_threads"], 2);
    let core_count = report["roles"]["middle"]["cpu_cores"].as_f64().unwrap();
    assert!(core_count < 0.1, "{core_count} cores");
}

#[test]
fn shards_of_a_sweep_are_summarized_together() {
    let directory = TempDir::new().unwrap();
    fs::write(directory.path().join("line.toml"), SCENARIO).unwrap();
    let run_testnet = |arguments: &str| {
        let mut command = create_command(FINCHWAY);
        command.current_dir(&directory).arg("testnet");
        let output = command.args(arguments.split(' ')).output().unwrap();
        assert_eq!(output.status.code(), Some(1), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    for index in 0..2 {
        let summary = run_testnet(&format!(
            "sweep line.toml:phases.loaded=2s --kernels host --seeds 1 --variant this \
             --variant broken=/bin/false --shard {index}/2 --output-directory part{index}"
        ));
        if summary.contains("cannot create a user namespace") {
            return eprintln!("skipped: {summary}");
        }
    }
    let summary = run_testnet("summarize part0 part1 --metric latency.chat.loaded_ms.sample_count");
    let row = summary.lines().nth(1).unwrap();
    assert!(
        row.contains("host this") && row.ends_with("20.0 (20.0..20.0)"),
        "{summary}"
    );
    assert!(
        summary.contains("host broken: authority0 exited"),
        "{summary}"
    );
}

#[test]
fn unfinished_run_or_sweep_does_not_read_as_passed() {
    let directory = TempDir::new().unwrap();
    fs::write(directory.path().join("line.toml"), SCENARIO).unwrap();
    let create_testnet_command = |arguments: &str| {
        let mut command = create_command(FINCHWAY);
        command.current_dir(&directory).arg("testnet");
        command.args(arguments.split(' '));
        command
    };
    let mut sweep = create_testnet_command(
        "sweep line.toml --kernels host --seeds 1-1000 --variant broken=/bin/false \
         --output-directory sweep",
    );
    let mut process = sweep.stderr(Stdio::null()).spawn().unwrap();
    wait_until("the sweep has started", || {
        directory.path().join("sweep/results.jsonl").exists()
    });
    process.kill().unwrap();
    process.wait().unwrap();
    let output = create_testnet_command("summarize sweep").output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    assert_contains(&String::from_utf8_lossy(&output.stderr), "has not finished");

    let report_path = directory.path().join("report.json");
    fs::write(&report_path, r#"{"passed": true}"#).unwrap();
    let mut run = create_testnet_command("run line.toml --binary /bin/false --output-directory .");
    let errors = String::from_utf8(run.output().unwrap().stderr).unwrap();
    if errors.contains("cannot create a user namespace") {
        return eprintln!("skipped: {errors}");
    }
    assert!(
        !report_path.exists(),
        "the earlier report remains: {errors}"
    );
}

#[test]
fn demo_runs_with_an_empty_search_path() {
    let output = Command::new(FINCHWAY)
        .arg("demo")
        .env("PATH", "/nonexistent")
        .output()
        .unwrap();
    let summary = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{output:?}");
    let row = summary
        .lines()
        .rfind(|line| line.starts_with("paced"))
        .expect(&summary);
    let goodput: f64 = row.split_whitespace().last().unwrap().parse().unwrap();
    assert!((0.001..30.0).contains(&goodput), "{summary}");
}

//! Status, metrics and logs show what an operator needs, and nothing about users.

use std::{fs, io::Write, thread};

use crate::support::*;

#[test]
fn failure_counters_exist_before_the_first_failure() {
    let testnet = Testnet::start_minimal();
    let address = testnet.get_node("exit0").metrics_address;
    let mut command = create_command("curl");
    let text = command
        .arg("-s")
        .arg(format!("{address}/metrics"))
        .read_text();
    for series in [
        r#"exit_stream_failures_total{reason="connection_refused"} 0"#,
        r#"exit_stream_failures_total{reason="resolver_failed"} 0"#,
        "circuits_refused_total{",
        "circuit_teardowns_total{",
        "streams_evicted_total{",
    ] {
        assert_contains(&text, series);
    }
}

#[test]
fn status_describes_every_kind_of_daemon() {
    let server = start_echo_server();
    let testnet = Testnet::start_with_endpoint(server);
    let stream = testnet.open_stream(server);
    assert_echoes(&stream, b"open");

    for (name, expected_text) in [
        (
            "authority0",
            "3 relays; current lists from 1 of 1 authorities",
        ),
        ("exit0", "exit; listed with weight"),
        ("exit0", r#"no; it needs "guard" in roles"#),
        ("guard0", "Guard              yes"),
        ("client0", "streams 1"),
        ("service", &server.to_string()),
    ] {
        assert_contains(
            &create_status_command(&testnet.get_node(name).config).read_text(),
            expected_text,
        );
    }
    let client_status = fetch_status(testnet.get_node("client0"));
    for (index, relay) in testnet.manifest.relays.iter().enumerate() {
        assert_eq!(
            client_status["client"]["circuits"][0]["path"][index]["identity"],
            relay.identity.to_string()
        );
    }
}

#[test]
fn status_of_a_client_counts_its_downloads_as_relayed() {
    let (server, connections) = start_accepting_server();
    let testnet = Testnet::start_minimal();
    let stream = testnet.open_stream(server);
    let mut connection = connections.recv().unwrap();
    thread::spawn(move || connection.write_all(&vec![0; 4 << 20]));
    assert_eq!(read_until_end(stream).0.len(), 4 << 20);

    wait_until("the download is counted", || {
        let text = create_status_command(&testnet.get_node("client0").config).read_text();
        let row = text.lines().find(|line| line.contains("Relayed")).unwrap();
        row.contains("KiB sent") && row.contains("MiB received")
    });
}

#[test]
fn closed_port_of_an_endpoint_is_not_reported_as_proof_that_it_has_stopped() {
    let testnet = Testnet::start_with_endpoint(start_echo_server());
    // To an exit, this looks like a NAT router that does not forward the port.
    kill_node(testnet.get_node("service"));
    let message = (testnet.create_connect_command("service.finch", 22)).read_error(1);
    assert_contains(&message, "NAT router or firewall");
}

#[test]
fn metrics_have_their_documented_names() {
    let testnet = Testnet::start_minimal();
    assert_echoes(&testnet.open_stream(start_echo_server()), &PAYLOAD);
    let fetch_metrics =
        || finchway_metrics::fetch_metrics(testnet.get_node("middle0").metrics_address).unwrap();
    wait_until("both directions are counted", || {
        fetch_metrics().sum_samples("finchway_relayed_bytes_total") >= 2.0 * PAYLOAD.len() as f64
    });

    let metrics = fetch_metrics();
    for series in [
        "ready",
        "circuits_open",
        "links_open",
        r#"queue_delay_seconds_bucket{class="interactive",le="0.05"}"#,
        r#"queue_delay_seconds_bucket{class="bulk",le="0.05"}"#,
        r#"circuits_refused_total{reason="max_circuits"}"#,
        r#"circuit_teardowns_total{reason="link_timeout"}"#,
        "tcp_info_reads_total",
        "socket_writes_total",
        "uplink_estimate_bytes_per_second",
        "queue_memory_bytes",
        "kernel_unsent_bytes",
        "stream_resumes_total",
    ] {
        assert!(
            metrics.0.contains_key(&format!("finchway_{series}")),
            "{series} in {metrics:#?}"
        );
    }
}

#[test]
fn logs_and_status_name_no_destination_credential_or_key() {
    // No node uses this loopback address, so any mention of it is the destination.
    let server = start_http_server("127.0.0.99");
    let testnet = Testnet::start_minimal();
    for (host, expected_success) in [
        ("127.0.0.99", true),
        ("localhost", false),
        ("private-name.finch", false),
    ] {
        for proxy_scheme in ["socks5h", "http"] {
            let mut command = testnet
                .create_curl_command(proxy_scheme, &format!("http://{host}:{}/", server.port()));
            let output = command
                .args(["--proxy-user", "private-user:private-password"])
                .output()
                .unwrap();
            assert_eq!(output.status.success(), expected_success);
        }
    }

    for node in testnet.list_nodes() {
        let key_file = fs::read_to_string(node.config.with_file_name("data/identity.key")).unwrap();
        let key = key_file.split('"').max_by_key(|field| field.len()).unwrap();
        let output = read_log(node) + &fetch_status(node).to_string();
        for secret in ["127.0.0.99", "localhost", "private-", key] {
            assert!(!output.contains(secret), "{} reveals {secret}", node.name);
        }
    }
}

#[test]
#[ignore = "needs promtool; .ci/run installs it and runs this test"]
fn promtool_accepts_the_metrics_and_the_alerts() {
    let testnet = Testnet::start_with_endpoint(start_echo_server());
    for node in testnet.list_nodes() {
        let script = format!(
            "set -o pipefail; curl -sSf {}/metrics | promtool check metrics",
            node.metrics_address
        );
        create_command("bash").args(["-c", &script]).read_output();
    }
    let mut command = create_command("promtool");
    command
        .args(["test", "rules"])
        .arg(get_packaging_path("prometheus/alerts.test.yml"))
        .read_output();
}

#[test]
#[ignore = "needs Prometheus; .ci/run installs it and runs this test"]
fn every_query_of_the_dashboard_finds_metrics_of_an_exit() {
    let testnet = Testnet::start_minimal();
    let (exit, directory) = (testnet.get_node("exit0"), testnet.directory.path());
    reload_config(exit, "monthly_quota = '1 TB'", 0);
    let target = serde_json::json!({ "targets": [exit.metrics_address] });
    let job = serde_json::json!({ "job_name": "exit", "scrape_interval": "1s", "static_configs": [target] });
    let config = serde_json::json!({ "scrape_configs": [job] });
    fs::write(directory.join("prometheus.yml"), config.to_string()).unwrap();
    let port = ReservedPort::reserve().unwrap();
    // A reason has a series only once a stream has failed for it.
    (testnet.create_connect_command("127.0.0.1", port.address.port())).read_error(1);
    let mut command = create_command("prometheus");
    command
        .args([
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=prometheus",
        ])
        .arg(format!("--web.listen-address={}", port.address));
    let _prometheus = BackgroundProcess::spawn(command.current_dir(directory));

    let dashboard = fs::read(get_packaging_path("grafana/dashboard.json")).unwrap();
    let dashboard: serde_json::Value = serde_json::from_slice(&dashboard).unwrap();
    let panels = dashboard["panels"].as_array().unwrap();
    assert!(!panels.is_empty());
    for target in panels
        .iter()
        .flat_map(|panel| panel["targets"].as_array().unwrap())
    {
        let query = target["expr"].as_str().unwrap();
        let query = query
            .replace("$instance", ".+")
            .replace("$__rate_interval", "1m");
        wait_until(&format!("{query} has a series"), || {
            let mut command = create_command("promtool");
            command.args([
                "query",
                "instant",
                &format!("http://{}", port.address),
                &query,
            ]);
            String::from_utf8_lossy(&command.output().unwrap().stdout).contains("instance=")
        });
    }
}

#[test]
fn withdrawn_relay_reports_no_weight() {
    let testnet = Testnet::start_minimal();
    let middle = testnet.get_node("middle0");
    // The relay then keeps the list that has its weight.
    kill_node(testnet.get_node("authority0"));
    reload_config(middle, "monthly_quota = '1 kB'", 0);
    wait_until("the relay has withdrawn", || {
        fetch_status(middle)["relay"]["publisher"]["is_listed"] == false
    });
    let metrics = finchway_metrics::fetch_metrics(middle.metrics_address).unwrap();
    assert_eq!(metrics.sum_samples("finchway_weight_bytes_per_second"), 0.0);
}

#[test]
fn relay_that_is_listed_at_another_address_names_it() {
    let testnet = Testnet::start_minimal();
    let middle = testnet.get_node("middle0");
    kill_node(testnet.get_node("authority0"));
    let port = ReservedPort::reserve().unwrap();
    reload_config(
        middle,
        &format!("advertised_addresses = '{}'", port.address),
        0,
    );
    assert_contains(
        &create_status_command(&middle.config).read_text(),
        "this identity is listed at 127.",
    );
}

#[test]
fn top_exits_without_its_terminal_and_restores_it_after_sigterm() {
    use rustix::{
        pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt},
        termios::{LocalModes, tcgetattr},
    };

    let testnet = Testnet::start_minimal();
    for closes_terminal in [false, true] {
        let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
        let controller = openpt(flags).unwrap();
        unlockpt(&controller).unwrap();
        let terminal = ioctl_tiocgptpeer(&controller, flags).unwrap();
        let has_echo = || {
            tcgetattr(&terminal)
                .unwrap()
                .local_modes
                .contains(LocalModes::ECHO)
        };
        // `spawn` replaces standard output, so the shell redirects it to the terminal.
        let mut command = std::process::Command::new("sh");
        command.args(["-c", r#"exec "$@" >&0"#, "sh", FINCHWAY, "top", "--config"]);
        command.arg(&testnet.get_node("client0").config);
        let mut process = BackgroundProcess::spawn(command.stdin(terminal.try_clone().unwrap()));
        wait_until("the terminal is in raw mode", || !has_echo());
        if closes_terminal {
            drop(controller);
            wait_until("top exits", || !is_running(process.get_pid()));
        } else {
            process.stop(rustix::process::Signal::TERM);
            assert!(has_echo());
        }
    }
}

#[test]
fn status_of_an_exit_warns_while_tcp_shrink_window_is_set() {
    const PATH: &str = "/proc/sys/net/ipv4/tcp_shrink_window";

    run_in_namespaces(|| {
        if !std::path::Path::new(PATH).exists() {
            return eprintln!("skipped: this kernel has no {PATH}");
        }
        let testnet = Testnet::start_minimal();
        for value in [1, 0] {
            run_script(&format!("echo {value} >{PATH}"));
            let text = create_status_command(&testnet.get_node("exit0").config).read_text();
            assert_eq!(text.contains("tcp_shrink_window"), value == 1, "{text}");
        }
    });
}

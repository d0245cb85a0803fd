//! Each step of an upgrade fails in turn. The daemon keeps its streams, in the old program or the new.

use std::{
    fs,
    io::{ErrorKind, Write},
    net::{TcpListener, TcpStream},
    os::unix::{fs::symlink, net::UnixListener},
    path::PathBuf,
    process::Command,
    thread,
    time::Duration,
};

use finchway_metrics::{fetch_metrics, is_ready};
use finchway_testnet::up::ManifestEntry;
use rustix::process::Signal;
use socket2::SockRef;

use super::{create_upgrade_command, upgrade_node};
use crate::support::*;

/// The process stops before the new program's first instruction.
const STOP_AT_EXECVE: &str = "-e trace=execve -e inject=execve:signal=STOP";

/// An exit under `strace`, with a stream to an echo server.
struct TracedExit {
    stream: TcpStream,
    process: TracedProcess,
    testnet: Testnet,
}

impl TracedExit {
    /// Without `-f` in `options`, only the main thread is traced. It runs an upgrade with one worker.
    fn start(config: &str, options: &str) -> Self {
        let testnet = Testnet::start_minimal();
        let exit = testnet.get_node("exit0");
        edit_config(exit, config);
        kill_node(exit);
        let mut command = Command::new("strace");
        command.args(["-D", "-qq"]).args(options.split_whitespace());
        command
            .args([FINCHWAY, "relay", "--config"])
            .arg(&exit.config);
        let process = TracedProcess(BackgroundProcess::spawn(&mut command));
        wait_until("the exit is ready", || {
            process.0.assert_running();
            is_ready(exit.metrics_address)
        });
        let (server, mut stream) = (start_echo_server(), None);
        wait_until("the client uses the restarted exit", || {
            let mut attempt = testnet.connect_to_proxy();
            write!(attempt, "CONNECT {server} HTTP/1.1\r\n\r\n").unwrap();
            let is_open = read_http_head(&attempt).unwrap().contains(" 200 ");
            stream = Some(attempt);
            is_open
        });
        let stream = stream.unwrap();
        assert_echoes(&stream, b"open");
        Self {
            stream,
            process,
            testnet,
        }
    }

    fn get_node(&self) -> &ManifestEntry {
        self.testnet.get_node("exit0")
    }

    fn send_signal(&self, signal: Signal) {
        send_signal(self.process.0.get_pid(), signal);
    }

    fn count_log_lines(&self, text: &str) -> usize {
        self.process.0.read_log().matches(text).count()
    }

    /// Runs `operation` between the two programs, given [`STOP_AT_EXECVE`]. Returns the command's output.
    fn upgrade_around(&self, operation: impl FnOnce()) -> String {
        let stop_count = self.count_log_lines("stopped by SIGSTOP");
        thread::scope(|scope| {
            let command = scope.spawn(|| create_upgrade_command(self.get_node()).output().unwrap());
            wait_until("the new program has stopped", || {
                self.count_log_lines("stopped by SIGSTOP") > stop_count
            });
            operation();
            self.send_signal(Signal::CONT);
            let output = command.join().unwrap();
            String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
        })
    }

    #[track_caller]
    fn assert_serves(&self) {
        self.process.0.assert_running();
        assert_echoes(&self.stream, b"still open");
    }
}

fn get_data_path(node: &ManifestEntry, file_name: &str) -> PathBuf {
    node.config.with_file_name("data").join(file_name)
}

/// Linux fails a thread's `clone` during another's `execve`, and the runtime then panics.
#[test]
fn all_other_threads_are_paused_at_execve() {
    let exit = TracedExit::start(
        "worker_threads = 2",
        "-f --seccomp-bpf -e signal=none -e trace=execve -e inject=execve:delay_enter=1s",
    );
    // A paused thread is inside a signal handler, which blocks SIGTERM.
    let is_paused = |thread: fs::DirEntry| {
        let status = fs::read_to_string(thread.path().join("status")).ok()?;
        let mask = status
            .lines()
            .find_map(|line| line.strip_prefix("SigBlk:\t"))?;
        Some(u64::from_str_radix(mask, 16).ok()? & 1 << (libc::SIGTERM - 1) != 0)
    };
    let are_all_paused = || {
        let threads = fs::read_dir(format!("/proc/{}/task", exit.process.0.get_pid())).unwrap();
        let states = Vec::from_iter(threads.flatten().filter_map(is_paused));
        states.len() > 4 && !states.contains(&false)
    };
    // A starved test may miss the delay of one upgrade.
    wait_until("an upgrade has paused all threads", || {
        thread::scope(|scope| {
            let command = scope.spawn(|| upgrade_node(exit.get_node()));
            while !command.is_finished() && !are_all_paused() {
                thread::sleep(Duration::from_millis(20));
            }
            !command.is_finished()
        })
    });
    exit.assert_serves();
}

#[test]
fn failed_execve_changes_no_signal() {
    let exit = TracedExit::start("", "-e trace=execve -e inject=execve:error=ETXTBSY");
    let read_signal_masks = || {
        let status =
            fs::read_to_string(format!("/proc/{}/status", exit.process.0.get_pid())).unwrap();
        let lines = status
            .lines()
            .filter(|line| line.starts_with("SigIgn") || line.starts_with("SigCgt"));
        Vec::from_iter(lines.map(str::to_owned))
    };
    let expected_masks = read_signal_masks();
    for _ in 0..2 {
        assert_contains(
            &create_upgrade_command(exit.get_node()).read_error(1),
            "Text file busy",
        );
        exit.assert_serves();
    }
    assert_eq!(read_signal_masks(), expected_masks);
    exit.send_signal(Signal::TERM);
    wait_until("the exit drains", || {
        exit.count_log_lines("shutting down") > 0
    });
}

#[test]
fn upgrade_needs_no_inode_no_write_and_no_metrics_address() {
    run_in_namespaces(|| {
        let testnet = Testnet::start_with_endpoint(start_echo_server());
        let endpoint = &testnet.manifest.endpoints[0];
        let run_in_directory = |script: &str| {
            run_script(&format!(
                "cd {}; {script}",
                endpoint.config.parent().unwrap().display()
            ))
        };
        kill_node(endpoint);
        run_in_directory(
            "mkdir disk; mount -t tmpfs -o nr_inodes=32,mode=700 disk disk; cp -p data/identity.key disk
             ip address add 192.0.2.1/32 dev lo",
        );
        edit_config(
            endpoint,
            "data_directory = 'disk'\nmetrics_listen = '192.0.2.1:9100'",
        );
        let _process = BackgroundProcess::start_daemon("endpoint", &endpoint.config);
        let is_endpoint_ready = || is_ready("192.0.2.1:9100".parse().unwrap());
        wait_until("the endpoint is ready", is_endpoint_ready);
        let stream = testnet.open_stream("service.finch:1");
        for script in [
            "for index in $(seq 32); do touch disk/$index || break; done",
            "touch data/empty; mount --bind -o ro data/empty disk/lock",
            "ip address delete 192.0.2.1/32 dev lo",
        ] {
            run_in_directory(script);
            upgrade_node(endpoint);
            assert_echoes(&stream, b"still open");
        }
        run_in_directory("ip address add 192.0.2.1/32 dev lo; umount disk/lock");
        wait_until("the metrics are served again", is_endpoint_ready);
        let mut command = create_command(FINCHWAY);
        command.args(["endpoint", "--config"]).arg(&endpoint.config);
        assert_contains(&command.read_error(1), "in use by another");
    });
}

#[test]
fn upgrade_is_refused_if_the_start_would_fail_or_change_the_identity() {
    let testnet = Testnet::start_minimal();
    let (exit, stream) = (
        testnet.get_node("exit0"),
        testnet.open_stream(start_echo_server()),
    );
    let other_key = fs::read(get_data_path(testnet.get_node("guard0"), "identity.key")).unwrap();
    let key = fs::read(get_data_path(exit, "identity.key")).unwrap();
    let assert_refusal = |expected_message| {
        let message = create_upgrade_command(exit).read_error(1);
        assert_contains(&message, "continues unchanged");
        assert_contains(&message, expected_message);
    };
    for (content, expected_message) in [
        (&b"damaged"[..], "identity.key"),
        (&other_key, "no longer has the key"),
    ] {
        fs::write(get_data_path(exit, "identity.key"), content).unwrap();
        assert_refusal(expected_message);
    }
    fs::write(get_data_path(exit, "identity.key"), key).unwrap();
    for file_name in ["quota.json", "network.json"] {
        fs::write(get_data_path(exit, file_name), "damaged").unwrap();
        assert_refusal(file_name);
        fs::remove_file(get_data_path(exit, file_name)).unwrap();
    }
    edit_config(exit, "exit_source_addresses = ['192.0.2.77']");
    assert_refusal("not an address of this host");
    edit_config(exit, "exit_source_addresses = []\nhistory_file = '/'");
    assert_refusal("cannot open history_file");
    assert_echoes(&stream, b"still open");
}

#[test]
fn new_program_runs_the_configuration_that_it_has_checked() {
    let exit = TracedExit::start("", STOP_AT_EXECVE);
    edit_config(exit.get_node(), "monthly_quota = '1 GB'");
    let output =
        exit.upgrade_around(|| fs::write(&exit.get_node().config, "half = 'a fi").unwrap());
    assert_contains(&output, "has taken over");
    exit.assert_serves();
    let metrics = fetch_metrics(exit.get_node().metrics_address).unwrap();
    assert_eq!(metrics.sum_samples("finchway_quota_limit_bytes"), 1e9);
}

#[test]
fn upgrade_is_refused_while_a_write_stalls() {
    let exit = TracedExit::start(
        "monthly_quota = '1 GB'",
        "-f --seccomp-bpf -e trace=fsync -e inject=fsync:delay_enter=1000s",
    );
    wait_until("a write has started", || exit.count_log_lines("fsync(") > 0);
    assert_contains(
        &create_upgrade_command(exit.get_node()).read_error(1),
        "the disk has not written",
    );
    exit.assert_serves();
}

#[test]
fn signals_during_an_upgrade_reach_the_new_program() {
    let exit = TracedExit::start("shutdown_timeout = '10 min'", STOP_AT_EXECVE);
    let output = exit.upgrade_around(|| {
        exit.send_signal(Signal::HUP);
        exit.send_signal(Signal::TERM);
    });
    assert_contains(&output, "has taken over");
    wait_until("the exit has reloaded, and drains", || {
        exit.count_log_lines("reloaded the") > 0 && exit.count_log_lines("shutting down") > 0
    });
    exit.assert_serves();
    drop(exit.stream);
    wait_until("the exit ends", || !is_running(exit.process.0.get_pid()));
}

/// The signal arrives after the check, when no task of the old program runs any more.
#[test]
fn termination_just_before_execve_cancels_the_upgrade() {
    let exit = TracedExit::start(
        "shutdown_timeout = '10 min'",
        "-e trace=memfd_create -e inject=memfd_create:signal=TERM:when=1",
    );
    assert_contains(
        &create_upgrade_command(exit.get_node()).read_error(1),
        "is shutting down",
    );
    wait_until("the exit drains", || {
        exit.count_log_lines("another signal exits at once") > 0
    });
    exit.assert_serves();
}

#[test]
fn failure_during_or_after_an_upgrade_resets_both_ends() {
    for fails_to_start in [true, false] {
        let exit = TracedExit::start("", STOP_AT_EXECVE);
        let (address, connections) = start_accepting_server();
        let stream = exit.testnet.open_stream(address);
        let server_stream = connections.recv().unwrap();
        let mut node = exit.get_node().clone();
        node.pid = exit.process.0.get_pid();
        wait_for_monitor_connection(&node);
        if fails_to_start {
            let damage_key = || fs::write(get_data_path(&node, "identity.key"), "damaged").unwrap();
            assert_contains(&exit.upgrade_around(damage_key), "gave no result");
        } else {
            assert_contains(&exit.upgrade_around(|| ()), "has taken over");
            exit.send_signal(Signal::KILL);
        }
        for stream in [stream, server_stream] {
            assert_eq!(
                read_until_end(stream),
                (vec![], Err(ErrorKind::ConnectionReset))
            );
        }
    }
}

#[test]
fn upgrade_follows_the_symbolic_link_by_which_the_daemon_was_started() {
    let testnet = Testnet::start_minimal();
    let (exit, link) = (
        testnet.get_node("exit0"),
        testnet.directory.path().join("finchway"),
    );
    symlink(FINCHWAY, &link).unwrap();
    kill_node(exit);
    let process = BackgroundProcess::spawn(
        Command::new(&link)
            .args(["relay", "--config"])
            .arg(&exit.config),
    );
    wait_until("the exit is ready", || {
        create_status_command(&exit.config)
            .output()
            .unwrap()
            .status
            .success()
    });
    // An upgrade to another path must not replace the default.
    create_upgrade_command(exit)
        .args(["--binary", FINCHWAY])
        .read_output();
    fs::remove_file(&link).unwrap();
    symlink("/bin/false", &link).unwrap();
    assert_contains(
        &create_upgrade_command(exit).read_error(1),
        "no finchway that accepts",
    );
    process.assert_running();
}

#[test]
fn concurrent_commands_all_succeed() {
    let testnet = Testnet::start_minimal();
    let exit = testnet.get_node("exit0");
    thread::scope(|scope| {
        let upgrades = [(); 3].map(|()| scope.spawn(|| (0..3).for_each(|_| upgrade_node(exit))));
        while !upgrades.iter().all(|upgrade| upgrade.is_finished()) {
            create_reload_command(&exit.config).read_output();
            assert_eq!(fetch_status(exit)["pid"], exit.pid);
        }
    });
}

/// The upgrade waits for a connecting stream, and the quota's timer runs meanwhile.
#[test]
fn upgrade_is_not_charged_as_a_crash() {
    let testnet = Testnet::start_minimal();
    let exit = testnet.get_node("exit0");
    reload_config(exit, "monthly_quota = '1 TB'", 0);
    assert_echoes(
        &testnet.open_stream(start_echo_server()),
        &PAYLOAD[..1_000_000],
    );
    let silent_listener = TcpListener::bind("127.0.0.1:0").unwrap();
    SockRef::from(&silent_listener)
        .attach_filter(&[RETURN_ZERO])
        .unwrap();
    let address = silent_listener.local_addr().unwrap();
    for _ in 0..3 {
        let mut stream = testnet.connect_to_proxy();
        write!(stream, "CONNECT {address} HTTP/1.1\r\n\r\n").unwrap();
        wait_until("the exit connects", || {
            !run_script(&format!("ss -Htn state syn-sent dst {address}")).is_empty()
        });
        upgrade_node(exit);
        let metrics = fetch_metrics(exit.metrics_address).unwrap();
        let used_bytes = metrics.sum_samples("finchway_quota_used_bytes");
        assert!((2e6..9e8).contains(&used_bytes), "{used_bytes}");
    }
}

#[test]
fn check_records_no_start_in_the_history() {
    let testnet = Testnet::start_minimal();
    let (exit, path) = (
        testnet.get_node("exit0"),
        testnet.directory.path().join("history"),
    );
    edit_config(exit, &format!("history_file = {path:?}"));
    let stream = testnet.open_stream(start_echo_server());
    upgrade_node(exit);
    upgrade_node(exit);
    let count_events = |name| fs::read_to_string(&path).unwrap().matches(name).count();
    wait_until("both takeovers are recorded", || {
        count_events("restored") == 2
    });
    assert_eq!(count_events("\"started\""), 2);
    assert_echoes(&stream, b"still open");
}

#[test]
fn upgrade_is_refused_if_further_workers_would_take_the_descriptors_of_links() {
    let testnet = Testnet::start_minimal();
    let (exit, server) = (testnet.get_node("exit0"), start_echo_server());
    let streams = [(); 50].map(|()| testnet.open_stream(server));
    wait_until("the exit has counted the streams", || {
        fetch_status(exit)["relay"]["data_path"]["stream_count"] == 50
    });
    run_script(&format!("prlimit --pid {} --nofile=200", exit.pid));
    edit_config(exit, "worker_threads = 32");
    assert_contains(
        &create_upgrade_command(exit).read_error(1),
        "has no room for",
    );
    assert_echoes(&streams[0], b"still open");
}

#[test]
fn upgrade_is_refused_if_the_streams_exceed_the_file_size_limit() {
    let testnet = Testnet::start_minimal();
    let (exit, server) = (testnet.get_node("exit0"), start_echo_server());
    let stream = testnet.open_stream(server);
    run_script(&format!("prlimit --pid {} --fsize=16", exit.pid));
    assert_contains(&create_upgrade_command(exit).read_error(1), "too large");
    assert_echoes(&stream, b"still open");
}

#[test]
fn check_of_version_1_rejects_a_read_only_data_directory() {
    run_in_namespaces(|| {
        let testnet = Testnet::start_minimal();
        let config_path = &testnet.get_node("exit0").config;
        let directory = config_path.with_file_name("data");
        let config: toml::Table = fs::read_to_string(config_path).unwrap().parse().unwrap();
        let settings = serde_json::json!({
            "data_directory": directory,
            "metrics_listen": config["metrics_listen"],
            "testing_network": true,
            "listen": [config["listen"]],
        });
        let mut command = create_command(FINCHWAY);
        command
            .args(["check-handover", "1", "relay"])
            .arg(config_path)
            .arg(settings.to_string());
        command.read_output();
        run_script(&format!("mount --bind -o ro {directory:?} {directory:?}"));
        assert_contains(&command.read_error(1), "cannot create the status socket");
    });
}

#[test]
fn request_that_times_out_is_not_repeated() {
    let directory = tempfile::tempdir().unwrap();
    let config_path = directory.path().join("relay.toml");
    fs::write(&config_path, "data_directory = '.'").unwrap();
    let listener = UnixListener::bind(directory.path().join("status.sock")).unwrap();
    let mut command = BackgroundProcess::spawn(
        Command::new(FINCHWAY)
            .args(["reload", "--config"])
            .arg(config_path),
    );
    let (connection, _) = listener.accept().unwrap();
    // A daemon closes the connection at its own timeout, which is as long as the command's.
    send_signal(command.get_pid(), Signal::STOP);
    thread::sleep(Duration::from_secs(3));
    drop(connection);
    assert!(!command.stop(Signal::CONT).success());
    assert_contains(&command.read_log(), "did not answer within");
    listener.set_nonblocking(true).unwrap();
    assert!(listener.accept().is_err());
}

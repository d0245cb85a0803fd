//! Streams survive the failure of relays, or end in a reset.

use std::{
    collections::HashMap,
    fs,
    io::{ErrorKind, Read, Write},
    net::{Shutdown, SocketAddr, TcpListener, TcpStream},
    process::{Child, Stdio},
    sync::{Arc, Mutex},
    thread,
    time::Duration,
};

use finchway_testnet::up::ManifestEntry;
use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;

use crate::support::*;

const GUARD: usize = 0;
const MIDDLE: usize = 1;
const EXIT: usize = 2;

#[derive(Clone, Copy)]
enum Fault {
    /// Kills the relay, and restarts it once the session has resumed.
    Kill(usize),
    /// Pauses the relay, and lets it wake up with its old cells once the session has resumed.
    Pause(usize),
    /// Kills the relay while its substitutes are paused, and then one of those in mid-resume.
    KillDuringResume(usize),
    /// Pauses the exit until its circuits are torn down.
    InterruptExit,
    /// Drops the relay's packets, and lets its old cells through once the session has resumed.
    Cut(usize, CutDirection),
}

#[test]
fn streams_to_an_endpoint_survive_ten_faults_of_any_relay() {
    use Fault::*;
    run_faults(
        ["ssh.finch", "log.finch"],
        [
            Kill(EXIT),
            Kill(GUARD),
            Pause(EXIT),
            Kill(MIDDLE),
            KillDuringResume(EXIT),
            Kill(EXIT),
            Pause(GUARD),
            KillDuringResume(GUARD),
            Kill(MIDDLE),
            Kill(EXIT),
        ],
    );
}

#[test]
fn streams_to_a_server_survive_ten_faults_that_spare_the_exit_process() {
    use Fault::*;
    run_faults(
        ["127.0.0.1"; 2],
        [
            Kill(MIDDLE),
            Kill(GUARD),
            Pause(MIDDLE),
            KillDuringResume(MIDDLE),
            Kill(GUARD),
            InterruptExit,
            Kill(MIDDLE),
            KillDuringResume(GUARD),
            Kill(MIDDLE),
            Kill(GUARD),
        ],
    );
}

#[test]
fn streams_survive_ten_faults_that_include_cuts() {
    use {CutDirection::*, Fault::*};
    run_faults(
        ["ssh.finch", "log.finch"],
        [
            Cut(GUARD, Both),
            Kill(MIDDLE),
            Cut(MIDDLE, Both),
            Kill(EXIT),
            Cut(EXIT, Both),
            Kill(GUARD),
            Cut(MIDDLE, Inbound),
            KillDuringResume(MIDDLE),
            Cut(EXIT, Outbound),
            Kill(EXIT),
        ],
    );
}

#[test]
fn killed_exit_resets_both_applications() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let testnet = Testnet::start_minimal();
    let application = testnet.open_stream(listener.local_addr().unwrap());
    let (destination, _) = listener.accept().unwrap();
    send_signal(testnet.manifest.relays[EXIT].pid, Signal::KILL);
    for mut socket in [application, destination] {
        assert_eq!(
            socket.read(&mut [0]).unwrap_err().kind(),
            ErrorKind::ConnectionReset
        );
    }
}

#[test]
fn streams_resume_at_an_exit_that_has_reached_max_circuits() {
    let testnet = Testnet::start_minimal();
    let streams = [(); 3].map(|()| testnet.open_stream(start_echo_server()));
    let [middle, exit] = [MIDDLE, EXIT].map(|position| &testnet.manifest.relays[position]);
    edit_config(exit, "max_circuits = 1");
    send_signal(exit.pid, Signal::HUP);
    wait_until("the exit is full", || {
        fetch_status(exit)["relay"]["admission"]["refusal_reason"] == "max_circuits"
    });
    send_signal(middle.pid, Signal::KILL);
    wait_until("the middle exits", || !is_running(middle.pid));
    let _restarted_middle = BackgroundProcess::start_daemon("relay", &middle.config);
    for stream in &streams {
        assert_echoes(stream, b"resumed");
    }
}

#[test]
fn request_that_may_have_been_delivered_gets_no_failure_reply() {
    let (testnet, server) = (Testnet::start_minimal(), start_echo_server());
    let _first_stream = testnet.open_stream(server);
    let exit_pid = testnet.manifest.relays[EXIT].pid;
    send_signal(exit_pid, Signal::STOP);
    let mut stream = TcpStream::connect(testnet.get_proxy_address()).unwrap();
    stream
        .write_all(format!("CONNECT {server} HTTP/1.1\r\n\r\nrequest").as_bytes())
        .unwrap();
    wait_until("the stream is attached", || {
        testnet
            .list_used_circuits()
            .iter()
            .any(|circuit| circuit.stream_count == 2)
    });
    send_signal(exit_pid, Signal::KILL);
    let mut response = Vec::new();
    assert_eq!(
        stream.read_to_end(&mut response).unwrap_err().kind(),
        ErrorKind::ConnectionReset
    );
    assert!(response.starts_with(b"HTTP/1.1 200"));
}

#[test]
fn stream_to_an_endpoint_waits_until_an_exit_allows_it_again() {
    let service_address = start_echo_server();
    let testnet = Testnet::start_with_endpoint(service_address);
    let stream = testnet.open_stream("service.finch:1");
    let exit = testnet.get_node("exit0");
    edit_config(exit, r#"exit_policy = ["accept 127.0.0.0/8:1"]"#);
    send_signal(exit.pid, Signal::KILL);
    wait_until("the exit exits", || !is_running(exit.pid));
    let restarted_exit = BackgroundProcess::start_daemon("relay", &exit.config);
    // The request is held until the client has the new policy.
    let mut connect = testnet.create_connect_command("service.finch", 1);
    assert_contains(&connect.read_error(1), "exit policy");
    // Longer than the resume's backoff, so that it meets the new policy too.
    thread::sleep(Duration::from_secs(1));

    edit_config(exit, r#"exit_policy = ["accept 127.0.0.0/8:*"]"#);
    send_signal(restarted_exit.get_pid(), Signal::HUP);
    assert_echoes(&stream, b"resumed");
}

#[test]
fn seeded_random_faults_lose_and_repeat_nothing() {
    let directory = TempDir::new().unwrap();
    let scenario_path = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../scenarios/fault-random.toml"
    );
    let mut command = create_command(FINCHWAY);
    command.args([
        "testnet",
        "run",
        scenario_path,
        "--seed=7",
        "--idle=0s",
        "--warm-up=1s",
        "--loaded=25s",
    ]);
    let output = command
        .arg("--output-directory")
        .arg(directory.path())
        .output()
        .unwrap();
    let errors = String::from_utf8_lossy(&output.stderr);
    if errors.contains("cannot create a user namespace") {
        return eprintln!("skipped: {errors}");
    }
    let report = fs::read(directory.path().join("report.json")).expect(&errors);
    let mut report: Value = serde_json::from_slice(&report).unwrap();
    excuse_refusals_on_a_starved_host(&mut report);
    assert_untimed_checks_pass(&report);
    assert!(report["history"]["fault_count"].as_u64() >= Some(8));
    assert!(report["history"]["verified_resume_count"].as_u64() >= Some(8));
}

/// A host that delays packets by more than the relays' limit of event loop lag overloads them, and
/// they must then refuse circuits. This excuses only failure replies, which precede a stream's first byte.
fn excuse_refusals_on_a_starved_host(report: &mut Value) {
    const MAX_LATENESS_MS: f64 = 25.0;
    const OVERLOAD_REPLIES: [&str; 3] = ["General failure", "Host unreachable", "TTL expired"];

    if report["emulation"]["delay_line_lateness_p99_ms"].as_f64() > Some(MAX_LATENESS_MS) {
        report["checks"].as_array_mut().unwrap().retain(|check| {
            let mut errors = check["detail"].as_str().unwrap().split("; ");
            check["name"] != "no stream fails"
                || !errors.all(|error| {
                    OVERLOAD_REPLIES
                        .iter()
                        .any(|reply| error.contains(&format!("Error with reply: {reply}")))
                })
        });
    }
}

/// Applies each of `faults` to the current path of an ssh session that echoes the payload. Short
/// requests run meanwhile, so that faults also hit streams that are opening and closing.
fn run_faults([ssh_host, log_host]: [&str; 2], faults: [Fault; 10]) {
    let (ssh_server, log) = (SshServer::start(), RequestLog::start());
    let testnet = Testnet::start(&[
        "--clients=2",
        "--bandwidth-rate=40Mbit/s",
        &format!("--endpoint=ssh={}", ssh_server.address),
        &format!("--endpoint=log={}", log.address),
    ]);
    let has_cut = faults.iter().any(|fault| matches!(fault, Fault::Cut(..)));
    if has_cut && !Cut::is_permitted(testnet.manifest.relays[0].pid) {
        return eprintln!("skipped: pidfd_getfd is not permitted");
    }
    let mut command = create_command("ssh");
    command
        .arg("-F")
        .arg(ssh_server.write_client_config(testnet.get_proxy_address()));
    let ssh = command
        .args([ssh_host, "cat"])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut session = Session {
        testnet: &testnet,
        ssh,
        restarted_relays: HashMap::new(),
    };
    session.echo_during(b"ready", || {});

    let request_count = thread::scope(|scope| {
        let (running, stop) = std::sync::mpsc::channel::<()>();
        let (log, proxy_address) = (&log, testnet.manifest.clients[1].socks_address.unwrap());
        let requests = scope.spawn(move || {
            let is_running = |_: &u64| {
                stop.recv_timeout(Duration::from_millis(50))
                    == Err(std::sync::mpsc::RecvTimeoutError::Timeout)
            };
            (0..)
                .take_while(is_running)
                .inspect(|&id| {
                    drop(scope.spawn(move || log.send_request(proxy_address, log_host, id)))
                })
                .count()
        });
        for (fault, chunk) in faults
            .into_iter()
            .zip(PAYLOAD.chunks(PAYLOAD.len().div_ceil(faults.len())))
        {
            session.apply_fault(fault, chunk);
        }
        drop(running);
        requests.join().unwrap()
    });
    assert!(session.ssh.wait().unwrap().success());
    let mut received_ids = log.received_ids.lock().unwrap().clone();
    received_ids.sort_unstable();
    assert_eq!(received_ids, Vec::from_iter(0..request_count as u64));
}

struct Session<'a> {
    testnet: &'a Testnet,
    ssh: Child,
    restarted_relays: HashMap<&'a str, BackgroundProcess>,
}

impl<'a> Session<'a> {
    fn apply_fault(&mut self, fault: Fault, chunk: &[u8]) {
        match fault {
            Fault::Kill(position) => {
                let [(relay, pid), ..] = self.list_relays(position);
                self.echo_during(chunk, || send_signal(pid, Signal::KILL));
                self.restart_relay(relay, pid);
            }
            Fault::Pause(position) => {
                let [(_, pid), ..] = self.list_relays(position);
                self.echo_during(chunk, || send_signal(pid, Signal::STOP));
                send_signal(pid, Signal::CONT);
            }
            Fault::KillDuringResume(position) => {
                let [current, second, (_, third_pid)] = self.list_relays(position);
                self.echo_during(chunk, || {
                    send_signal(second.1, Signal::STOP);
                    send_signal(third_pid, Signal::STOP);
                    send_signal(current.1, Signal::KILL);
                    thread::sleep(Duration::from_millis(800));
                    send_signal(second.1, Signal::KILL);
                    send_signal(third_pid, Signal::CONT);
                });
                self.restart_relay(current.0, current.1);
                self.restart_relay(second.0, second.1);
            }
            Fault::Cut(position, direction) => {
                let [(_, pid), ..] = self.list_relays(position);
                let pids = Vec::from_iter(self.testnet.list_nodes().map(|node| self.get_pid(node)));
                let mut cut = None;
                self.echo_during(chunk, || {
                    cut = Some(Cut::start(pid, pids.into_iter(), direction))
                });
            }
            Fault::InterruptExit => {
                let ([(_, pid), ..], testnet) = (self.list_relays(EXIT), self.testnet);
                self.echo_during(chunk, || {
                    send_signal(pid, Signal::STOP);
                    wait_until("the circuit is torn down", || {
                        testnet.list_used_circuits().is_empty()
                    });
                    send_signal(pid, Signal::CONT);
                });
            }
        }
    }

    /// Runs `action` while the first half of `bytes` is in flight, and asserts that all return.
    fn echo_during(&mut self, bytes: &[u8], action: impl FnOnce()) {
        let (input, output) = (
            self.ssh.stdin.as_mut().unwrap(),
            self.ssh.stdout.as_mut().unwrap(),
        );
        let (first_half, second_half) = bytes.split_at(bytes.len() / 2);
        let mut received = vec![0; bytes.len()];
        thread::scope(|scope| {
            scope.spawn(|| output.read_exact(&mut received).unwrap());
            input.write_all(first_half).unwrap();
            action();
            input.write_all(second_half).unwrap();
        });
        assert!(received == bytes, "the echoed bytes differ");
    }

    /// Returns the relays that serve `position` and their process IDs, the session's own first.
    fn list_relays(&self, position: usize) -> [(&'a ManifestEntry, u32); 3] {
        let mut circuits = Vec::new();
        wait_until("the session has a circuit", || {
            circuits = self.testnet.list_used_circuits();
            !circuits.is_empty()
        });
        let mut relays = [0, 1, 2].map(|index| {
            self.testnet
                .get_node(&format!("{}{index}", ["guard", "middle", "exit"][position]))
        });
        relays.sort_by_key(|relay| relay.identity != circuits[0].path[position].identity);
        relays.map(|relay| (relay, self.get_pid(relay)))
    }

    fn get_pid(&self, node: &ManifestEntry) -> u32 {
        let restarted_relay = self.restarted_relays.get(&*node.name);
        restarted_relay.map_or(node.pid, BackgroundProcess::get_pid)
    }

    fn restart_relay(&mut self, relay: &'a ManifestEntry, pid: u32) {
        wait_until("the relay exits", || !is_running(pid));
        self.restarted_relays.insert(
            &relay.name,
            BackgroundProcess::start_daemon("relay", &relay.config),
        );
        wait_until("the relay is listed", || {
            finchway_metrics::is_ready(relay.metrics_address)
        });
    }
}

/// A server that records the ID in each request, and echoes it.
struct RequestLog {
    address: SocketAddr,
    received_ids: Arc<Mutex<Vec<u64>>>,
}

impl RequestLog {
    fn start() -> Self {
        let received_ids = Arc::<Mutex<Vec<_>>>::default();
        let server_ids = received_ids.clone();
        let address = start_tcp_server(move |mut stream| {
            let mut id = [0; 8];
            while stream.read_exact(&mut id).is_ok() {
                server_ids.lock().unwrap().push(u64::from_be_bytes(id));
                stream.write_all(&id).unwrap();
            }
        });
        Self {
            address,
            received_ids,
        }
    }

    /// Sends the ID and the end of the stream as optimistic data, which a repeated open could replay.
    fn send_request(&self, proxy_address: SocketAddr, host: &str, id: u64) {
        let mut stream = TcpStream::connect(proxy_address).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        let head = format!(
            "CONNECT {host}:{} HTTP/1.1\r\nProxy-Authorization: {}\r\n\r\n",
            self.address.port(),
            id % 8
        );
        stream
            .write_all(&[head.as_bytes(), &id.to_be_bytes()].concat())
            .unwrap();
        stream.shutdown(Shutdown::Write).unwrap();
        let mut response = Vec::new();
        stream.read_to_end(&mut response).unwrap();
        assert!(
            response.ends_with(&[&b"\r\n\r\n"[..], &id.to_be_bytes()].concat()),
            "request {id}: {}",
            response.escape_ascii()
        );
    }
}

//! Times the interfaces that applications use, through `testnet up` on loopback.
//!
//! Run `cargo bench -p finchway --bench interfaces [-- CASE...]`, with cases from `CASES`.

mod exchange;
#[expect(dead_code, unused_imports, reason = "the tests use the rest")]
#[path = "../../tests/end_to_end/support/mod.rs"]
mod support;

use std::{
    env, fs,
    net::SocketAddr,
    process::{Command, Stdio},
    sync::atomic::{AtomicBool, Ordering},
    time::{Duration, Instant},
};

use fast_socks5::{Socks5Command, client::Socks5Stream, util::target_addr::TargetAddr};
use finchway_config::Size;
use rustix::process::{Resource, Signal, getrlimit, set_parent_process_death_signal, setrlimit};
use tokio::{net::TcpStream, task::JoinSet, time::sleep};

use crate::{
    exchange::{Duplex, run_exchange, serve_exchanges},
    support::{BackgroundProcess, ReservedPort, Testnet, restart_relay},
};

const CASES: [&str; 4] = [
    "transfers",
    "short-streams",
    "connections",
    "rolling-restart",
];
const TRANSFER_BYTES: usize = 1 << 30;
const CONNECTION_COUNT: usize = 10_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Interface {
    Socks,
    /// SOCKS with new credentials, and so a new circuit, for each stream.
    IsolatedSocks,
    Connect,
    Endpoint,
}

#[derive(Clone, Copy)]
struct Route {
    proxy: SocketAddr,
    server: SocketAddr,
}

impl Route {
    async fn open_stream(self, interface: Interface) -> Box<dyn Duplex> {
        let destination = match interface {
            Interface::Connect => return Box::new(self.spawn_connect()),
            Interface::Endpoint => TargetAddr::Domain("service.finch".to_owned(), 1),
            Interface::Socks | Interface::IsolatedSocks => TargetAddr::Ip(self.server),
        };
        let credentials = (interface == Interface::IsolatedSocks).then(|| {
            fast_socks5::AuthenticationMethod::Password {
                username: rand::random::<u64>().to_string(),
                password: "x".to_owned(),
            }
        });
        let socket = TcpStream::connect(self.proxy).await.unwrap();
        socket.set_nodelay(true).unwrap();
        let mut stream = Socks5Stream::use_stream(socket, credentials, Default::default())
            .await
            .unwrap();
        stream
            .request(Socks5Command::TCPConnect, destination)
            .await
            .unwrap();
        Box::new(stream.get_socket())
    }

    fn spawn_connect(self) -> impl Duplex {
        let mut command = tokio::process::Command::new(support::FINCHWAY);
        command.args([
            "connect",
            "--socks",
            &self.proxy.to_string(),
            "127.0.0.1",
            &self.server.port().to_string(),
        ]);
        let process = command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        tokio::io::join(process.stdout.unwrap(), process.stdin.unwrap())
    }
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    setrlimit(Resource::Nofile, limit).unwrap();
    let arguments: Vec<_> = env::args()
        .skip(1)
        .filter(|argument| argument != "--bench")
        .collect();
    match &arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        // A process of its own, so that each end of the connections has a whole descriptor limit.
        ["serve", address] => {
            set_parent_process_death_signal(Some(Signal::KILL)).unwrap();
            serve_exchanges(address.parse().unwrap()).await.unwrap();
        }
        [] => run_cases(&CASES).await,
        cases => run_cases(cases).await,
    }
}

async fn run_cases(cases: &[&str]) {
    for &case in cases {
        let port = ReservedPort::reserve().unwrap();
        let server = port.address;
        let _server = BackgroundProcess::spawn(
            Command::new(env::current_exe().unwrap()).args(["serve", &server.to_string()]),
        );
        let testnet = match case {
            "rolling-restart" => Testnet::start(&["--bandwidth-rate=50 Mbit/s"]),
            _ => Testnet::start_with_endpoint(server),
        };
        let route = Route {
            proxy: testnet.get_proxy_address(),
            server,
        };
        match case {
            "transfers" => time_transfers(&testnet, route).await,
            "short-streams" => time_short_streams(route).await,
            "connections" => time_connections(&testnet, route).await,
            "rolling-restart" => time_rolling_restart(&testnet, route).await,
            _ => panic!("unknown case {case}; expected one of {CASES:?}"),
        }
    }
}

async fn time_transfers(testnet: &Testnet, route: Route) {
    for interface in [Interface::Socks, Interface::Connect, Interface::Endpoint] {
        for (direction, upload_bytes, download_bytes) in [
            ("download", 1, TRANSFER_BYTES),
            ("upload", TRANSFER_BYTES, 1),
        ] {
            let mut stream = route.open_stream(interface).await;
            let exchange = run_exchange(&mut stream, upload_bytes, download_bytes);
            report_usage(
                testnet,
                &format!("{interface:?}, 1 GiB {direction}"),
                exchange,
            )
            .await
            .unwrap();
        }
    }
}

async fn time_short_streams(route: Route) {
    const DURATION_SECONDS: u64 = 2;
    for interface in [
        Interface::Socks,
        Interface::IsolatedSocks,
        Interface::Connect,
        Interface::Endpoint,
    ] {
        for task_count in [1, 32] {
            let deadline = Instant::now() + Duration::from_secs(DURATION_SECONDS);
            let tasks = (0..task_count).map(|_| async move {
                let mut latencies = Vec::new();
                while let start_time = Instant::now()
                    && start_time < deadline
                {
                    run_exchange(&mut route.open_stream(interface).await, 100, 1000)
                        .await
                        .unwrap();
                    latencies.push(start_time.elapsed());
                }
                latencies
            });
            let mut latencies = JoinSet::from_iter(tasks).join_all().await.concat();
            latencies.sort();
            let [p50, p99, maximum] =
                [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
            let rate = latencies.len() as u64 / DURATION_SECONDS;
            println!(
                "{interface:?}, short streams, {task_count} at a time: {rate}/s, p50 {p50:.2?}, p99 {p99:.2?}, maximum {maximum:.2?}"
            );
        }
    }
}

async fn time_connections(testnet: &Testnet, route: Route) {
    const TASK_COUNT: usize = 100;
    let tasks = (0..TASK_COUNT).map(|_| async move {
        let mut streams = Vec::new();
        for _ in 0..CONNECTION_COUNT / TASK_COUNT {
            streams.push(route.open_stream(Interface::Socks).await);
        }
        streams
    });
    let label = format!("Open {CONNECTION_COUNT} connections");
    let streams = report_usage(testnet, &label, JoinSet::from_iter(tasks).join_all()).await;
    report_usage(testnet, "Keep them idle", sleep(Duration::from_secs(5))).await;
    let tasks = streams.into_iter().flatten().map(|mut stream| async move {
        run_exchange(&mut stream, 100, 10_000).await.unwrap();
        stream
    });
    report_usage(
        testnet,
        "Fetch 10 kB on each",
        JoinSet::from_iter(tasks).join_all(),
    )
    .await;
    report_usage(testnet, "Close them", sleep(Duration::from_secs(5))).await;
}

/// Restarts every guard and middle under 10 interactive streams and 20 downloads.
async fn time_rolling_restart(testnet: &Testnet, route: Route) {
    static IS_FINISHED: AtomicBool = AtomicBool::new(false);
    let download_sizes = [100; 10].into_iter().chain([4 << 20; 20]);
    let tasks = JoinSet::from_iter(download_sizes.map(|download_bytes| async move {
        let mut stream = route.open_stream(Interface::IsolatedSocks).await;
        let mut longest_pause = Duration::ZERO;
        while !IS_FINISHED.load(Ordering::Relaxed) {
            longest_pause =
                longest_pause.max(run_exchange(&mut stream, 1, download_bytes).await.unwrap());
            sleep(Duration::from_millis(20)).await;
        }
        (download_bytes, longest_pause)
    }));
    let mut restarted_relays = Vec::new();
    for relay in testnet
        .manifest
        .relays
        .iter()
        .filter(|relay| relay.role.as_deref() != Some("exit"))
    {
        sleep(Duration::from_secs(2)).await;
        let start_time = Instant::now();
        restarted_relays.push(restart_relay(relay));
        println!(
            "Drain and restart {}: {:.2?}",
            relay.name,
            start_time.elapsed()
        );
    }
    IS_FINISHED.store(true, Ordering::Relaxed);
    let mut pauses = tasks.join_all().await;
    pauses.sort();
    for (download_bytes, pause) in std::collections::BTreeMap::from_iter(pauses) {
        println!(
            "Longest pause of a stream that fetches {}: {pause:.2?}",
            Size(download_bytes as u64)
        );
    }
}

/// Prints how long `work` takes, and each node's CPU time meanwhile and RSS afterwards.
async fn report_usage<T>(testnet: &Testnet, label: &str, work: impl Future<Output = T>) -> T {
    let nodes: Vec<_> = testnet
        .list_nodes()
        .skip(1)
        .map(|node| (node, read_usage(node.pid).0))
        .collect();
    let start_time = Instant::now();
    let output = work.await;
    print!("{label}: {:.2?}", start_time.elapsed());
    for (node, start_cpu_seconds) in nodes {
        let (cpu_seconds, rss) = read_usage(node.pid);
        print!(
            " | {} {:.2} s {rss:.0}",
            node.name,
            cpu_seconds - start_cpu_seconds
        );
    }
    println!();
    output
}

/// Returns CPU seconds and RSS, from fields 14, 15 and 24 in proc_pid_stat(5).
fn read_usage(pid: u32) -> (f64, Size) {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
    let [user_ticks, system_ticks, pages] = [14, 15, 24].map(|number| {
        stat.split(' ')
            .nth(number - 1)
            .unwrap()
            .parse::<u64>()
            .unwrap()
    });
    let cpu_seconds =
        (user_ticks + system_ticks) as f64 / rustix::param::clock_ticks_per_second() as f64;
    (cpu_seconds, Size(pages * rustix::param::page_size() as u64))
}

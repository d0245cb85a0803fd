//! An exit's UDP flows are subject to its rate, quota, memory, admission and policy.

use std::time::Duration;

use finchway_directory::ExitPolicy;
use finchway_protocol::{
    message::{Target, TargetKind},
    reason::ResetReason,
};
use finchway_relay::RelaySettings;
use finchway_transport::{
    Circuit, Stream, StreamEvent,
    datagram::{DatagramChannel, IDLE_TIMEOUT},
};
use tokio::{
    net::{TcpStream, UdpSocket},
    time::{Instant, interval, sleep},
};

use crate::support::*;

const HEADER_BYTES: usize = 42;

struct Flow {
    channel: DatagramChannel<TcpStream>,
    server: UdpSocket,
    stream: Stream,
}

impl Flow {
    async fn open(network: &Network, circuit: &Circuit) -> Result<Self, ResetReason> {
        let server = UdpSocket::bind(LOOPBACK).await.unwrap();
        let target = Target {
            kind: TargetKind::Datagram,
            ..Target::new("127.0.0.1", server.local_addr().unwrap().port())
        };
        let stream = network.client.open_target(circuit, target).await?;
        stream.application.set_nodelay(true).unwrap();
        Ok(Self {
            channel: DatagramChannel::new(stream.application, IDLE_TIMEOUT),
            server,
            stream: stream.handle,
        })
    }

    /// Returns a flow whose server is connected to the exit's socket, and has answered.
    async fn open_confirmed(network: &Network) -> (Circuit, Self) {
        let circuit = network.build_circuit(3).await;
        let mut flow = Self::open(network, &circuit).await.unwrap();
        flow.channel.send_datagram(b"request");
        flow.channel.flush_datagrams().await.unwrap();
        let (_, source) = run_with_timeout(flow.server.recv_from(&mut [0; 16]))
            .await
            .unwrap();
        flow.server.connect(source).await.unwrap();
        flow.check_answer(b"first answer").await;
        (circuit, flow)
    }

    async fn wait_until_closed(&mut self) {
        run_with_timeout(async {
            while !matches!(self.stream.receive_event().await, StreamEvent::Closed(_)) {}
        })
        .await;
    }

    async fn check_answer(&mut self, payload: &[u8]) {
        let mut ticks = interval(Duration::from_millis(200));
        run_with_timeout(async {
            loop {
                tokio::select! {
                    _ = ticks.tick() => { self.server.send(payload).await.unwrap(); }
                    result = self.channel.receive_datagram() => if result.unwrap() == payload {
                        break;
                    },
                }
            }
        })
        .await;
    }
}

async fn start_network(configure_exit: impl FnOnce(&mut RelaySettings)) -> Network {
    let mut network = start_network_without_readmission().await;
    network.relays[2].reload_with(|settings| {
        settings.datagram_policy = settings.exit_policy.clone();
        configure_exit(settings);
    });
    network
}

#[tokio::test]
async fn datagrams_and_their_headers_stay_within_bandwidth_rate() {
    const RATE: u64 = 100_000;

    let network = start_network(|settings| settings.data_path.bandwidth_rate = Some(RATE)).await;
    for payload_bytes in [1200, 0] {
        let (_circuit, mut flow) = Flow::open_confirmed(&network).await;
        let (start_time, mut ticks) = (Instant::now(), interval(Duration::from_millis(2)));
        let (mut wire_bytes, mut buffer) = (0, [0; 2048]);
        run_with_timeout(async {
            while wire_bytes < RATE as usize {
                tokio::select! {
                    _ = ticks.tick() => {
                        (0..40).for_each(|_| flow.channel.send_datagram(&buffer[..payload_bytes]));
                    }
                    result = flow.channel.receive_datagram() => drop(result.unwrap()),
                    result = flow.server.recv(&mut buffer) => {
                        wire_bytes += HEADER_BYTES + result.unwrap();
                        // Only a host that answers gets more than a few datagrams.
                        if start_time.elapsed() > Duration::from_secs(5) {
                            flow.server.send(b"answer").await.unwrap();
                        }
                    }
                }
            }
        })
        .await;
        // The pacer allows a burst of about 20 kB.
        let duration = start_time.elapsed();
        assert!(
            duration > Duration::from_millis(700),
            "{duration:?} with {payload_bytes} bytes"
        );
    }
}

#[tokio::test]
async fn idle_flows_yield_to_streams() {
    // The exit has room for 34 streams.
    let network = start_network(|settings| settings.data_path.bandwidth_rate = Some(125_000)).await;
    let (mut circuits, mut flows) = (Vec::new(), Vec::new());
    for flow_count in [12, 12, 6] {
        circuits.push(network.build_circuit(3).await);
        for _ in 0..flow_count {
            flows.push(
                Flow::open(&network, circuits.last().unwrap())
                    .await
                    .unwrap(),
            );
        }
    }
    sleep(Duration::from_millis(2500)).await;
    let (circuit, mut streams) = (network.build_circuit(3).await, Vec::new());
    for _ in 0..25 {
        let stream = network.client.open_stream(&circuit, network.echo_address);
        streams.push(stream.await.unwrap());
    }
}

#[tokio::test]
async fn flows_and_their_buffers_are_charged_to_max_queue_memory() {
    const LIMIT: u64 = 2 << 20;
    const MIN_BUFFER_BYTES: u64 = 16 * 1024;

    let network = start_network(|settings| settings.data_path.max_queue_memory = LIMIT).await;
    let (circuit, mut flows) = (network.build_circuit(3).await, Vec::new());
    for _ in 0..60 {
        flows.extend(Flow::open(&network, &circuit).await);
    }
    wait_until(|| {
        let status = network.relays[2].get_status().data_path;
        let buffer_bytes = status.stream_count as u64 * MIN_BUFFER_BYTES;
        (1..LIMIT / 4).contains(&buffer_bytes)
            && (buffer_bytes..LIMIT / 2).contains(&status.queue_memory_bytes)
    })
    .await;
    let stream = network.client.open_stream(&circuit, network.echo_address);
    stream.await.unwrap().check_echo(100_000).await;
}

#[tokio::test]
async fn a_reload_ends_only_the_flows_that_it_forbids() {
    let mut network = start_network(|_| {}).await;
    let (_circuit, mut forbidden) = Flow::open_confirmed(&network).await;
    let (_circuit, mut allowed) = Flow::open_confirmed(&network).await;
    let rule = format!("accept {}", allowed.server.local_addr().unwrap());
    network.relays[2].reload_with(|settings| {
        settings.datagram_policy = ExitPolicy::from_iter([rule.parse().unwrap()]);
    });
    forbidden.wait_until_closed().await;
    allowed.check_answer(b"after the reload").await;
    network.relays[2]
        .reload_with(|settings| (settings.roles.exit, settings.roles.middle) = (false, true));
    allowed.wait_until_closed().await;
}

#[tokio::test]
async fn oversized_datagrams_count_toward_the_quota() {
    let network = start_network(|settings| settings.monthly_quota = Some(200_000_000)).await;
    let (_circuit, flow) = Flow::open_confirmed(&network).await;
    let get_used_bytes = || network.relays[2].get_status().quota.unwrap().used_bytes;
    let initial_bytes = get_used_bytes();
    // Most of these find the socket's buffer full, and count with the mean size of recent ones.
    for _ in 0..200 {
        flow.server.send(&[0; 50_000]).await.unwrap();
    }
    wait_until(|| get_used_bytes() >= initial_bytes + 3_000_000).await;
}

#[tokio::test]
async fn one_burst_does_not_end_a_flow_later() {
    let network = start_network(|_| {}).await;
    let (_circuit, mut flow) = Flow::open_confirmed(&network).await;
    for _ in 0..200 {
        flow.server.send(&[0; 1400]).await.unwrap();
    }
    sleep(Duration::from_secs(6)).await;
    flow.check_answer(b"second answer").await;
    flow.check_answer(b"third answer").await;
}

//! One case: arbitrary actions and faults, then a run to completion.

use std::{io::IoSlice, sync::Arc, thread, time::Duration};

use finchway_protocol::extension::ExtensionSet;
use finchway_protocol::reason::{ResetReason, TeardownReason};
use finchway_scheduler::SchedulerKind;

use super::{
    application::{Application, Outcome, generate_payload},
    choices::Choices,
    client::Client,
    memory_socket::WireSettings,
    network::{CLIENT, ENDPOINT, EXIT, NODE_COUNT, Network, PEER},
    peer::PeerLink,
};
use crate::{CircuitCommand, Command, EngineSettings, LinkCommand, StreamCommand};

const MAX_STREAM_COUNT: usize = 8;
pub(super) const AMPLE_MEMORY: u64 = 512 << 20;

/// Faults last less than the 60 s for which a stream can resume.
const MAX_FAULT_DURATION: Duration = Duration::from_secs(20);

/// Without a byte of progress for this long after the last fault, a flow is stuck.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(200);

/// Runs the case of `seed`, and prints the seed if that panics.
pub fn run_seeded_case(seed: usize) {
    struct SeedPrinter(usize);
    impl Drop for SeedPrinter {
        fn drop(&mut self) {
            if thread::panicking() {
                eprintln!("the case of seed {} failed", self.0);
            }
        }
    }
    let _printer = SeedPrinter(seed);
    run_case(&generate_payload(seed, 100 + seed % 20 * 100));
}

/// Panics if the case that `bytes` select violates an invariant.
pub fn run_case(bytes: &[u8]) {
    let choices = &mut Choices(bytes);
    let mut case = Case::new(choices);
    case.network.wire_settings = choose_wire_settings(choices);
    let deadline = case.network.now + MAX_FAULT_DURATION;
    // Frequent faults would keep every transfer short, so each case has its own mixture.
    let (fault_weight, peer_weight) = (choices.choose_size(4), choices.choose_value(&[0, 4, 40]));
    while !choices.is_empty() && case.network.now < deadline {
        match choices.choose_index(20 + fault_weight + peer_weight) {
            index if index < fault_weight => case.inject_fault(choices),
            index if index < fault_weight + peer_weight => case.run_peer(choices),
            _ => case.run_action(choices),
        }
    }
    case.finish_streams();
    case.check_outcomes();
    case.check_release();
    if peer_weight == 0 {
        for (index, node) in case.network.nodes.iter().enumerate() {
            for worker in &node.workers {
                assert_eq!(
                    worker.engine.get_violations(),
                    [],
                    "node {index} rejected an honest peer's input"
                );
            }
        }
    }
}

fn choose_wire_settings(choices: &mut Choices<'_>) -> WireSettings {
    WireSettings {
        capacity: choices.choose_value(&[256 * 1024, 20_000, 3_001]),
        round_trip: Duration::from_micros(choices.choose_value(&[10_000, 0, 30, 200_000])),
        is_loopback: choices.choose_one_in(4),
    }
}

pub(super) struct Case {
    pub network: Network,
    pub client: Client,
    pub peer_links: Vec<PeerLink>,
    has_memory_shortage: bool,
    /// A far end also resets later streams, if it cannot exclude that it has seen their data before.
    restarted_nodes: Vec<usize>,
}

impl Case {
    pub fn new(choices: &mut Choices<'_>) -> Self {
        use SchedulerKind::{Fifo, Kist, Paced};
        let scheduler = choices.choose_value(&[Paced, Paced, Paced, Paced, Kist, Fifo]);
        let settings = (0..NODE_COUNT).map(|node| EngineSettings {
            scheduler,
            bandwidth_rate: choices.choose_one_in(4).then_some(500_000),
            max_queue_memory: AMPLE_MEMORY,
            worker_count: 1 + choices.choose_index(3),
            is_relay: node != CLIENT && node != ENDPOINT,
            extensions: ExtensionSet::all(),
            records_history: false,
            seed: [node as u8; 32],
        });
        Self {
            network: Network::new(settings),
            client: Client::default(),
            peer_links: Vec::new(),
            has_memory_shortage: false,
            restarted_nodes: Vec::new(),
        }
    }

    /// Gives every connection, worker and application a turn. Returns whether any bytes moved.
    pub fn run_round(&mut self, max_bytes: usize, duration: Duration) -> bool {
        self.network.now += duration;
        let mut has_moved = false;
        self.peer_links
            .iter_mut()
            .for_each(PeerLink::exchange_frames);
        for (index, wire) in self.network.wires.iter().enumerate() {
            for side in [0, 1] {
                let receiver = 2 * index + 1 - side;
                if !(self.network.nodes.iter()).any(|node| node.blocks_input(receiver)) {
                    let limit = (self.network.nodes.iter()).find_map(|node| {
                        node.max_input_bytes.filter(|_| node.has_socket(receiver))
                    });
                    has_moved |= wire.deliver_bytes(side, limit.unwrap_or(usize::MAX));
                }
            }
        }
        for node in 0..NODE_COUNT {
            for worker in 0..self.network.nodes[node].workers.len() {
                self.network.run_worker(node, worker);
            }
        }
        self.client.handle_effects(&mut self.network);
        for application in self.list_applications() {
            has_moved |= application.exchange_bytes(max_bytes);
        }
        if has_moved {
            self.network.check_credit();
        }
        has_moved
    }

    /// Runs rounds until `is_done`. The clock advances faster while nothing moves.
    pub fn run_until(&mut self, mut is_done: impl FnMut(&mut Self) -> bool) {
        let (mut step, mut progress) = (Duration::ZERO, (0, self.network.now));
        while !is_done(self) {
            step = match self.run_round(usize::MAX, step) {
                true => Duration::from_millis(1),
                false => (2 * step).clamp(Duration::from_millis(1), Duration::from_millis(100)),
            };
            let read_bytes = self
                .list_applications()
                .map(|application| application.read_bytes)
                .sum();
            if read_bytes > progress.0 {
                progress = (read_bytes, self.network.now);
            }
            assert!(
                self.network.now - progress.1 < PROGRESS_TIMEOUT,
                "stuck: {}",
                self.describe_streams()
            );
        }
    }

    pub fn finish_streams(&mut self) {
        for node in &mut self.network.nodes {
            node.is_paused = false;
            if self.has_memory_shortage {
                node.shared.set_memory_limit(AMPLE_MEMORY);
            }
        }
        self.run_until(|case| {
            case.list_applications()
                .all(|application| application.outcome.is_some())
        });
    }

    pub fn check_outcomes(&self) {
        for (port, stream) in self.client.streams.iter().enumerate() {
            let Some(application) = &stream.application else {
                continue;
            };
            let servers = self
                .network
                .servers
                .iter()
                .filter(|(server_port, _)| *server_port == port);
            let request_count = servers
                .clone()
                .filter(|(_, server)| server.read_bytes > 0)
                .count();
            assert!(
                request_count <= 1,
                "request {port} ran twice: {}",
                self.describe_streams()
            );
            let is_completed =
                |application: &Application| application.outcome == Some(Outcome::Completed);
            let is_completed = is_completed(application)
                && servers.clone().any(|(_, server)| is_completed(server));
            assert!(
                is_completed
                    || stream.is_reset
                    || self.restarted_nodes.contains(&stream.far_end)
                    || self.has_memory_shortage,
                "stream {port} failed: {}",
                self.describe_streams()
            );
        }
    }

    /// Closes the client's circuits and the peer's links. Nothing but links may remain.
    pub fn check_release(&mut self) {
        let node = &mut self.network.nodes[CLIENT];
        for stream in self
            .client
            .streams
            .iter()
            .filter(|stream| stream.far_end == PEER)
        {
            node.post_to_stream(
                stream.locator,
                StreamCommand::Close(ResetReason::ConnectionReset),
            );
        }
        self.peer_links.clear();
        self.run_until(|case| {
            case.network.unverified_sockets.clear();
            let node = &mut case.network.nodes[CLIENT];
            if case
                .client
                .streams
                .iter()
                .all(|stream| node.shared.find_stream_worker(stream.locator).is_none())
            {
                for circuit in case.client.circuits.drain(..) {
                    node.post_to_circuit(
                        circuit.address,
                        CircuitCommand::Close(TeardownReason::Finished),
                    );
                }
            }
            case.network
                .nodes
                .iter()
                .flat_map(|node| &node.workers)
                .all(|worker| worker.is_empty())
        });
        assert_eq!(
            Arc::strong_count(&self.network.permits),
            1,
            "a permit was not released"
        );
    }

    fn list_applications(&mut self) -> impl Iterator<Item = &mut Application> {
        let clients = self
            .client
            .streams
            .iter_mut()
            .filter_map(|stream| stream.application.as_mut());
        clients.chain(self.network.servers.iter_mut().map(|(_, server)| server))
    }

    fn describe_streams(&self) -> String {
        let describe = |application: &Application| {
            (
                application.written_bytes,
                application.read_bytes,
                application.outcome,
            )
        };
        let clients: Vec<_> = self
            .client
            .streams
            .iter()
            .map(|stream| (stream.application.as_ref().map(describe), stream.last_event))
            .collect();
        let servers: Vec<_> = self
            .network
            .servers
            .iter()
            .map(|(port, server)| (port, describe(server)))
            .collect();
        let workers = self.network.nodes.iter().flat_map(|node| &node.workers);
        let entries: Vec<_> = workers
            .map(|worker| worker.engine.count_entries())
            .collect();
        format!(
            "entries {entries:?}, sizes {:?}, clients {clients:?}, servers {servers:?}",
            self.network.transfer_sizes
        )
    }

    fn run_action(&mut self, choices: &mut Choices<'_>) {
        let (network, client) = (&mut self.network, &mut self.client);
        let (action, index) = (choices.choose_index(16), choices.choose_index(256));
        let far_end = [EXIT, EXIT, ENDPOINT, PEER][index % (3 + self.peer_links.len().min(1))];
        match action {
            0 if client.streams.len() < MAX_STREAM_COUNT => client.open_stream(
                network,
                far_end,
                (choices.choose_size(19), choices.choose_size(20)),
            ),
            1 if client.circuits.len() < MAX_STREAM_COUNT => client.build_circuit(network, far_end),
            2 => network.wire_settings = choose_wire_settings(choices),
            11 => client.set_standby(network, index % 4, index / 4 % 4),
            3 => network.now += Duration::from_micros(choices.choose_size(20) as u64),
            4..=6 if !network.wires.is_empty() => {
                _ = network.wires[index / 2 % network.wires.len()]
                    .deliver_bytes(index % 2, choices.choose_size(16))
            }
            7..=9 => {
                let node = index % NODE_COUNT;
                network.run_worker(node, index / NODE_COUNT % network.nodes[node].workers.len());
            }
            10 => {
                if let Some(application) = self.list_applications().nth(index % 8) {
                    application.exchange_bytes(choices.choose_size(18));
                }
            }
            _ => {
                let max_bytes = choices.choose_size(16);
                for _ in 0..=index % 8 {
                    self.run_round(max_bytes, Duration::from_millis(1));
                }
            }
        }
    }

    fn inject_fault(&mut self, choices: &mut Choices<'_>) {
        let (network, client) = (&mut self.network, &mut self.client);
        let (fault, index) = (choices.choose_index(32), choices.choose_index(256));
        let (node, stream_index) = (index % NODE_COUNT, index.checked_rem(client.streams.len()));
        match (fault, stream_index.map(|index| &mut client.streams[index])) {
            (0..=3, _) if !network.link_wires.is_empty() => {
                network.link_wires[index % network.link_wires.len()].reset_both_ends()
            }
            (4..=6, _) if !client.circuits.is_empty() => {
                let circuit = client.circuits[index % client.circuits.len()].address;
                network.nodes[CLIENT]
                    .post_to_circuit(circuit, CircuitCommand::Close(TeardownReason::Finished));
            }
            (7..=9, _) => network.nodes[node].is_paused = true,
            (10, _) => network.now += Duration::from_secs(4),
            (11, _) => network.refuses_next_circuit = true,
            (12, _) => network.rejects_next_stream = true,
            (13, _) => network.nodes[node].post_command(0, Command::AnnounceShutdown),
            (14, _) if node != CLIENT => {
                network.restart_node(node);
                self.restarted_nodes.push(node);
            }
            (15, _) if choices.choose_one_in(2) => {
                self.has_memory_shortage = true;
                network.nodes[node]
                    .shared
                    .set_memory_limit(choices.choose_size(18) as u64);
            }
            (16, Some(stream)) => {
                stream.is_reset = true;
                stream
                    .application
                    .iter_mut()
                    .for_each(Application::reset_connection);
            }
            (17, _) if !network.servers.is_empty() => {
                let index = index % network.servers.len();
                let (port, server) = &mut network.servers[index];
                client.streams[*port].is_reset = true;
                server.reset_connection();
            }
            (25, _) => {
                if let Some((&(node, _), &(worker, link))) = network.links.iter().nth(index % 8) {
                    let command = LinkCommand::SendPadding(Duration::from_millis(20));
                    network.nodes[node].post_command(worker, Command::Link(link, command));
                }
            }
            (18..=24, Some(stream)) => stream.needs_circuit = true,
            _ => network
                .nodes
                .iter_mut()
                .for_each(|node| node.is_paused = false),
        }
    }

    fn run_peer(&mut self, choices: &mut Choices<'_>) {
        let (action, link_count) = (choices.choose_index(32), self.peer_links.len());
        if link_count == 0 || (action == 0 && link_count < 4) {
            self.peer_links.push(PeerLink::connect_to(
                &mut self.network,
                choices.choose_value(&[EXIT, EXIT, CLIENT, 1, ENDPOINT]),
            ));
        } else if action == 1 {
            self.network.unverified_sockets.pop();
        } else if let (2, Some(socket)) = (action, self.network.unverified_sockets.last()) {
            let _ = socket.write(&[IoSlice::new(&vec![0; choices.choose_size(18)])]);
        } else {
            self.peer_links[choices.choose_index(link_count)].queue_arbitrary_frame(choices);
        }
    }
}

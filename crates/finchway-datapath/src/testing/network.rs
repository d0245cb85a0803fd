//! The simulated nodes, the connections between them, and the control plane of relays and far ends.

use std::{
    collections::BTreeMap,
    mem,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use finchway_protocol::{
    extension::ExtensionSet,
    frame::{CircuitPurpose, CreateRequest},
    handshake::{HandshakeReply, HandshakeRequest, HopKeys},
    identity::Identity,
    message::{ControlMessage, HopAddress, StreamToken, Target},
    onion::Onion,
    reason::{ExtendFailure, RefusalReason, ResetReason, TeardownReason},
};

use super::{
    application::{Application, generate_payload},
    memory_socket::{Wire, WireSettings},
    node::Node,
    tls::create_record_layers,
};
use crate::{
    Address, CircuitCommand, CircuitUpdate, Command, Effect, EngineSettings, InitialWindow,
    LinkKey, Pacing, Socket, StreamCommand, TcpStreamIo, tls::RecordLayer,
};

/// Node indexes. Those between the client and the exit are relays.
pub(super) const CLIENT: usize = 0;
pub(super) const EXIT: usize = 3;
pub(super) const ENDPOINT: usize = 4;
pub(super) const NODE_COUNT: usize = 5;
/// The misbehaving peer, which has no engine.
pub(super) const PEER: usize = NODE_COUNT;

pub(super) struct Network {
    pub now: Instant,
    pub nodes: Vec<Node>,
    pub wires: Vec<Wire>,
    pub link_wires: Vec<Wire>,
    /// For new connections.
    pub wire_settings: WireSettings,
    /// For a node and its neighbour, the node's worker and key of their link.
    pub links: BTreeMap<(usize, usize), (usize, LinkKey)>,
    /// The position of each accepted circuit that has not been extended.
    positions: BTreeMap<(usize, Address), u8>,
    /// For a node's requested circuit, the circuit that it extends.
    extensions: BTreeMap<(usize, Address), Address>,
    /// The lengths of the request and the response, by destination port.
    pub transfer_sizes: Vec<(usize, usize)>,
    /// Every connection to a destination, with its port.
    pub servers: Vec<(usize, Application)>,
    /// The destinations of the misbehaving peer's streams.
    pub unverified_sockets: Vec<Socket>,
    /// The client's effects, with their workers.
    pub client_effects: Vec<(usize, Effect)>,
    pub server_write_limit: usize,
    pub refuses_next_circuit: bool,
    pub rejects_next_stream: bool,
    /// Each permit is a clone.
    pub permits: Arc<()>,
}

/// The ciphers are the same in both directions, so that the misbehaving peer can seal cells without a
/// handshake. `handshake` selects the circuit's token, which move requests need to be unique.
pub(super) fn create_hop_keys(position: u8, handshake: &[u8]) -> HopKeys {
    let mut backward = [position; 32];
    for (key_byte, handshake_byte) in backward[16..].iter_mut().zip(handshake) {
        *key_byte ^= handshake_byte;
    }
    HopKeys {
        forward: [position; 32],
        backward,
        transcript_hash: [0; 32],
        extensions: ExtensionSet::all(),
    }
}

pub(super) fn create_handshake() -> (HandshakeRequest, HandshakeReply) {
    Default::default()
}

pub(super) fn create_extend_message(node: usize, handshake: HandshakeRequest) -> ControlMessage {
    ControlMessage::Extend {
        address: SocketAddr::from(([127, 0, 0, 1], node as u16)).into(),
        identity: Identity([node as u8; 32]),
        purpose: CircuitPurpose::Normal,
        handshake,
    }
}

impl Network {
    pub fn new(settings: impl Iterator<Item = EngineSettings>) -> Self {
        // Only differences matter, and `Instant` has no other constructor.
        let now = Instant::now();
        Self {
            // A far end that has just started refuses to repeat an open.
            now: now + Duration::from_secs(60),
            nodes: settings.map(|settings| Node::new(settings, now)).collect(),
            wires: Vec::new(),
            link_wires: Vec::new(),
            wire_settings: WireSettings::default(),
            links: BTreeMap::new(),
            positions: BTreeMap::new(),
            extensions: BTreeMap::new(),
            transfer_sizes: Vec::new(),
            servers: Vec::new(),
            unverified_sockets: Vec::new(),
            client_effects: Vec::new(),
            server_write_limit: usize::MAX,
            refuses_next_circuit: false,
            rejects_next_stream: false,
            permits: Arc::new(()),
        }
    }

    pub fn create_socket_pair(&mut self) -> [Socket; 2] {
        let (wire, sockets) = Wire::create_pair(self.wires.len(), self.wire_settings);
        self.wires.push(wire);
        sockets
    }

    /// Returns the initiator's and the acceptor's end of a new TLS connection.
    pub fn create_link_ends(&mut self) -> [(Socket, RecordLayer); 2] {
        let ([first, second], [initiator, acceptor]) =
            (self.create_socket_pair(), create_record_layers());
        self.link_wires.extend(self.wires.last().cloned());
        [(first, initiator), (second, acceptor)]
    }

    pub fn add_link(
        &mut self,
        node: usize,
        neighbor: usize,
        (socket, records): (Socket, RecordLayer),
    ) {
        let now = self.get_node_time(node);
        let workers = &mut self.nodes[node].workers;
        let worker = self.link_wires.len() % workers.len();
        let key = workers[worker]
            .wake_engine(now)
            .add_link(socket, records, now);
        self.links.insert((node, neighbor), (worker, key.unwrap()));
    }

    /// Sends a circuit request from `node`, on a new link if there is none.
    pub fn request_circuit(
        &mut self,
        node: usize,
        neighbor: usize,
        position: u8,
        handshake: HandshakeRequest,
    ) -> Option<Address> {
        if !self.links.contains_key(&(node, neighbor)) && neighbor < NODE_COUNT && neighbor != node
        {
            let [initiator, acceptor] = self.create_link_ends();
            self.add_link(node, neighbor, initiator);
            self.add_link(neighbor, node, acceptor);
        }
        let &(worker, link) = self.links.get(&(node, neighbor))?;
        let request = CreateRequest {
            position,
            purpose: CircuitPurpose::Normal,
            handshake,
        };
        let now = self.get_node_time(node);
        let key = self.nodes[node].workers[worker]
            .wake_engine(now)
            .request_circuit(link, request, now)?;
        Some(Address { worker, key })
    }

    /// Replaces the node's engines with empty ones, which resets all its sockets.
    pub fn restart_node(&mut self, node: usize) {
        self.now += Duration::from_millis(1);
        self.nodes[node] = Node::new(self.nodes[node].settings.clone(), self.now);
        self.links.retain(|&(owner, _), _| owner != node);
        self.extensions.retain(|&(owner, _), _| owner != node);
    }

    /// Like [`Self::restart_node`], but hands the registry over. The node must have no stream.
    #[cfg(test)]
    pub fn upgrade_idle_node(&mut self, node: usize) {
        let engines = Vec::from_iter(self.nodes[node].workers.iter().map(|worker| &worker.engine));
        let (saved, saved_at) = (crate::Engine::save_registry(&engines, self.now), self.now);
        self.restart_node(node);
        self.nodes[node].workers[0]
            .engine
            .restore_registry(saved, saved_at);
    }

    /// Lets a paused node continue as after a suspend, with its monotonic clock `duration` behind.
    #[cfg(test)]
    pub fn end_suspend(&mut self, node: usize, duration: Duration) {
        let state = &mut self.nodes[node];
        (state.is_paused, state.suspended_duration) = (false, duration);
        for worker in &mut state.workers {
            worker
                .wake_engine(self.now - duration)
                .handle_suspend(duration, self.now - duration);
        }
    }

    fn get_node_time(&self, node: usize) -> Instant {
        self.now - self.nodes[node].suspended_duration
    }

    /// Runs one iteration of a worker's loop, if it has a reason to. Returns whether it did.
    pub fn run_worker(&mut self, node: usize, worker: usize) -> bool {
        let now = self.get_node_time(node);
        if self.nodes[node].is_paused
            || !self.nodes[node].workers[worker].handle_input(&self.wires, now)
        {
            return false;
        }
        self.apply_effects(node, worker);
        self.nodes[node].workers[worker].engine.handle_timeout(now);
        self.apply_effects(node, worker);
        self.nodes[node].workers[worker].write_sockets(now);
        self.apply_effects(node, worker);
        true
    }

    /// Asserts that no channel has more credit than its neighbour has granted.
    pub fn check_credit(&self) {
        let mut accounts = BTreeMap::new();
        for worker in self.nodes.iter().flat_map(|node| &node.workers) {
            for (name, available, granted) in worker.engine.list_credit() {
                if let Some((peer_available, peer_granted)) =
                    accounts.insert(name, (available, granted))
                {
                    assert!(
                        available <= peer_granted && peer_available <= granted,
                        "a channel has credit that was not granted"
                    );
                }
            }
        }
    }

    fn apply_effects(&mut self, node: usize, worker: usize) {
        while let Some(effect) = self.nodes[node].poll_control_effect(worker, &self.wires) {
            match effect {
                Effect::LinkClosed(key, _) => self
                    .links
                    .retain(|&(owner, _), link| owner != node || *link != (worker, key)),
                Effect::CircuitRequested { key, request, .. } => {
                    self.admit_circuit(node, Address { worker, key }, &request)
                }
                effect if node == CLIENT => self.client_effects.push((worker, effect)),
                Effect::Circuit(key, update) => {
                    self.serve_circuit(node, Address { worker, key }, update)
                }
                _ => {}
            }
        }
    }

    fn admit_circuit(&mut self, node: usize, circuit: Address, request: &CreateRequest) {
        let position = request.position;
        let command = if node == CLIENT || mem::take(&mut self.refuses_next_circuit) {
            CircuitCommand::Refuse(RefusalReason::Role)
        } else {
            let onion = Onion::for_hop(position, &create_hop_keys(position, &request.handshake));
            self.nodes[node]
                .post_to_circuit(circuit, CircuitCommand::Accept(create_handshake().1, onion));
            self.positions.insert((node, circuit), position);
            CircuitCommand::Admit(Box::new(self.permits.clone()))
        };
        let now = self.get_node_time(node);
        self.nodes[node].workers[circuit.worker]
            .engine
            .handle_command(Command::Circuit(circuit.key, command), now);
    }

    fn serve_circuit(&mut self, node: usize, circuit: Address, update: CircuitUpdate) {
        let failure = ControlMessage::ExtendFailed(ExtendFailure::Unreachable);
        let (circuit, command) = match (self.extensions.remove(&(node, circuit)), update) {
            (Some(inbound), CircuitUpdate::Message(ControlMessage::Extended(reply))) => {
                (circuit, CircuitCommand::Join { inbound, reply })
            }
            (Some(inbound), _) => (inbound, CircuitCommand::SendMessage(failure)),
            (
                None,
                CircuitUpdate::Message(ControlMessage::Extend {
                    address: HopAddress::Socket(address),
                    handshake,
                    ..
                }),
            ) => {
                let position = self.positions.remove(&(node, circuit));
                match position.and_then(|position| {
                    self.request_circuit(node, address.port().into(), position + 1, handshake)
                }) {
                    Some(next) => {
                        self.extensions.insert((node, next), circuit);
                        return;
                    }
                    None => (circuit, CircuitCommand::SendMessage(failure)),
                }
            }
            (None, CircuitUpdate::Message(_)) => (
                circuit,
                CircuitCommand::Close(TeardownReason::ProtocolViolation),
            ),
            (None, CircuitUpdate::StreamRequested { token, target, .. }) => {
                return self.connect_stream(node, token, &target);
            }
            (None, _) => return,
        };
        self.nodes[node].post_to_circuit(circuit, command);
    }

    fn connect_stream(&mut self, node: usize, token: StreamToken, target: &Target) {
        if mem::take(&mut self.rejects_next_stream) {
            return self.nodes[node]
                .post_to_stream(token, StreamCommand::Close(ResetReason::Overloaded));
        }
        let ([socket, destination], port) = (self.create_socket_pair(), usize::from(target.port));
        let (pacing, window) = match node {
            ENDPOINT => (Pacing::Unpaced, InitialWindow::KernelDefault),
            _ => (Pacing::Paced, InitialWindow::TwoFlights),
        };
        window.prepare_socket(&*socket).unwrap();
        match self.transfer_sizes.get(port) {
            Some(&(request_size, response_size)) => {
                let mut server = Application::new(
                    destination,
                    generate_payload(2 * port + 1, response_size),
                    generate_payload(2 * port, request_size),
                );
                server.write_limit = self.server_write_limit;
                self.servers.push((port, server));
            }
            None => self.unverified_sockets.push(destination),
        }
        let permit = Box::new(self.permits.clone());
        self.nodes[node].post_to_stream(
            token,
            StreamCommand::Connect {
                io: TcpStreamIo::wrap_socket(socket),
                pacing,
                permit,
                resolved_address: None,
            },
        );
    }
}

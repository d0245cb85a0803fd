//! The simulated client's control plane: it builds circuits, and attaches every detached stream.

use std::mem;

use finchway_protocol::{
    handshake::HandshakeRequest,
    hop::HopRole,
    identity::Identity,
    message::{ControlMessage, StreamToken, Target},
    reason::TeardownReason,
};

use super::{
    application::{Application, generate_payload},
    network::{CLIENT, ENDPOINT, EXIT, Network, PEER, create_extend_message, create_hop_keys},
};
use crate::{
    Address, CircuitCommand, CircuitHealth, CircuitUpdate, Command, Effect, NewStream,
    StreamCommand, StreamEvent, StreamUpdate, TcpStreamIo,
};

#[derive(Default)]
pub(super) struct Client {
    pub circuits: Vec<ClientCircuit>,
    /// A stream's index is also its destination port.
    pub streams: Vec<ClientStream>,
    pub ignores_health: bool,
    /// No stream is attached anew.
    pub is_offline: bool,
    built_count: usize,
}

pub(super) struct ClientCircuit {
    pub address: Address,
    pub health: CircuitHealth,
    /// The fields of each [`CircuitUpdate::HopSilent`] so far.
    pub silence_changes: Vec<(HopRole, bool)>,
    path: Vec<usize>,
    hop_count: usize,
    /// Unique to the circuit.
    handshake: HandshakeRequest,
}

impl ClientCircuit {
    fn is_complete(&self) -> bool {
        self.hop_count == self.path.len()
    }
}

pub(super) struct ClientStream {
    /// `None` if the far end is the misbehaving peer.
    pub application: Option<Application>,
    pub locator: StreamToken,
    pub far_end: usize,
    /// One of the applications has reset the stream.
    pub is_reset: bool,
    pub needs_circuit: bool,
    /// Modulo the number of circuits, this is the index of the next one.
    pub attach_count: u32,
    pub circuit: Option<Address>,
    /// Excludes [`StreamEvent::EarlyDataSent`], which sets `has_early_data`.
    pub last_event: Option<StreamEvent>,
    pub has_early_data: bool,
}

impl Client {
    pub fn open_stream(&mut self, network: &mut Network, far_end: usize, sizes: (usize, usize)) {
        let (port, [socket, application]) = (self.streams.len(), network.create_socket_pair());
        let locator = StreamToken((port as u128).to_le_bytes());
        network.transfer_sizes.push(sizes);
        let application = if far_end == PEER {
            network.unverified_sockets.push(application);
            None
        } else {
            Some(Application::new(
                application,
                generate_payload(2 * port, sizes.0),
                generate_payload(2 * port + 1, sizes.1),
            ))
        };
        self.streams.push(ClientStream {
            application,
            locator,
            far_end,
            is_reset: false,
            needs_circuit: true,
            attach_count: 0,
            circuit: None,
            last_event: None,
            has_early_data: false,
        });
        let request = NewStream {
            locator,
            io: TcpStreamIo::wrap_socket(socket),
            target: Target::new("server", port as u16),
            early_data: Vec::new(),
            success_reply: Some(Vec::new()),
        };
        let node = &mut network.nodes[CLIENT];
        node.post_command(
            node.shared.reserve_stream(locator),
            Command::CreateStream(request),
        );
    }

    /// Successive circuits take different paths, of one to four hops.
    pub fn build_circuit(&mut self, network: &mut Network, far_end: usize) {
        let mut path = [&[1, 2][..], &[2, 1], &[1], &[]][self.built_count % 4].to_vec();
        self.built_count += 1;
        path.extend((far_end == ENDPOINT).then_some(EXIT));
        path.push(far_end);
        let handshake =
            HandshakeRequest::try_from(self.built_count.to_le_bytes().to_vec()).unwrap();
        if let Some(address) = network.request_circuit(CLIENT, path[0], 0, handshake.clone()) {
            self.circuits.push(ClientCircuit {
                address,
                path,
                hop_count: 0,
                handshake,
                health: CircuitHealth::Responsive,
                silence_changes: Vec::new(),
            });
        }
    }

    #[cfg(test)]
    pub fn has_built_all_circuits(&self) -> bool {
        self.circuits.iter().all(ClientCircuit::is_complete)
    }

    /// Pairs the two circuits, if both are complete and lead to one far end.
    pub fn set_standby(&self, network: &mut Network, index: usize, standby_index: usize) {
        if let (Some(circuit), Some(standby)) =
            (self.circuits.get(index), self.circuits.get(standby_index))
            && index != standby_index
            && circuit.path.last() == standby.path.last()
            && circuit.is_complete()
            && standby.is_complete()
        {
            network.nodes[CLIENT]
                .post_to_circuit(circuit.address, CircuitCommand::SetStandby(standby.address));
        }
    }

    pub fn handle_effects(&mut self, network: &mut Network) {
        for (worker, effect) in mem::take(&mut network.client_effects) {
            match effect {
                Effect::Circuit(key, update) => {
                    self.update_circuit(network, Address { worker, key }, update)
                }
                Effect::Stream(update) => self.update_stream(update),
                _ => {}
            }
        }
        for index in 0..self.streams.len() {
            let stream = &self.streams[index];
            let has_ended = matches!(
                stream.last_event,
                Some(StreamEvent::Draining(_) | StreamEvent::Closed(_))
            );
            if stream.needs_circuit && !has_ended && !self.is_offline {
                self.attach_stream(network, index);
            }
        }
    }

    fn attach_stream(&mut self, network: &mut Network, index: usize) {
        let stream = &mut self.streams[index];
        let far_end = stream.far_end;
        let mut circuits: Vec<_> = self
            .circuits
            .iter()
            .filter(|circuit| circuit.path.last() == Some(&far_end))
            .collect();
        if circuits.is_empty() && far_end != PEER {
            return self.build_circuit(network, far_end);
        }
        circuits.retain(|circuit| circuit.is_complete());
        if let Some(index) = (stream.attach_count as usize).checked_rem(circuits.len()) {
            stream.attach_count += 1;
            stream.needs_circuit = false;
            let command = StreamCommand::Attach {
                circuit: circuits[index].address,
                attach_count: stream.attach_count,
            };
            network.nodes[CLIENT].post_to_stream(stream.locator, command);
            let address = *stream.circuit.insert(circuits[index].address);
            let standby = circuits[(index + 1) % circuits.len()].address;
            if standby != address {
                network.nodes[CLIENT].post_to_circuit(address, CircuitCommand::SetStandby(standby));
            }
        }
    }

    fn update_circuit(&mut self, network: &mut Network, address: Address, update: CircuitUpdate) {
        let Some(index) = self
            .circuits
            .iter()
            .position(|circuit| circuit.address == address)
        else {
            return;
        };
        let (circuit, node) = (&mut self.circuits[index], &mut network.nodes[CLIENT]);
        if let CircuitUpdate::Health(health) = update {
            circuit.health = health;
            for stream in &mut self.streams {
                stream.needs_circuit |= !self.ignores_health
                    && stream.circuit == Some(address)
                    && matches!(health, CircuitHealth::Slow | CircuitHealth::Stalled);
            }
        } else if let CircuitUpdate::Message(ControlMessage::Extended(_)) = update
            && let Some(&hop) = circuit.path.get(circuit.hop_count)
        {
            let keys = create_hop_keys(circuit.hop_count as u8, &circuit.handshake);
            node.post_to_circuit(
                address,
                CircuitCommand::AddHop(Identity([hop as u8; 32]), keys),
            );
            circuit.hop_count += 1;
            if let Some(&next_hop) = circuit.path.get(circuit.hop_count) {
                node.post_to_circuit(
                    address,
                    CircuitCommand::SendMessage(create_extend_message(
                        next_hop,
                        circuit.handshake.clone(),
                    )),
                );
            }
        } else if let CircuitUpdate::HopSilent { role, is_silent } = update {
            circuit.silence_changes.push((role, is_silent));
        } else if !matches!(update, CircuitUpdate::RoundTrip(_)) {
            node.post_to_circuit(address, CircuitCommand::Close(TeardownReason::Finished));
            self.circuits.remove(index);
        }
    }

    fn update_stream(&mut self, update: StreamUpdate) {
        let stream = &mut self.streams[u128::from_le_bytes(update.locator.0) as usize];
        assert!(
            !matches!(stream.last_event, Some(StreamEvent::Closed(_))),
            "{update:?} follows the close"
        );
        match update.event {
            StreamEvent::EarlyDataSent => stream.has_early_data = true,
            event => stream.last_event = Some(event),
        }
        if let StreamEvent::Detached { .. } | StreamEvent::OpenFailed(_) = update.event {
            stream.needs_circuit |= update.attach_count == stream.attach_count;
        }
    }
}

//! One link of a peer that has the keys, and keeps a few circuits open while it sends its input.

use std::{collections::BTreeMap, io, mem, sync::Arc, time::Duration};

use finchway_directory::RelayRecord;
use finchway_protocol::{
    cell::CellSize,
    extension::{ExtensionScope, ExtensionSet},
    frame::{CircuitId, CircuitPurpose, CreateRequest, Frame},
    handshake::{Initiator, OnionKey, answer_handshake},
    identity::IdentityKey,
    message::{Message, PayloadWriter, StreamId, StreamMessage},
    onion::{Onion, ReportKind},
    reason::TeardownReason,
};
use finchway_transport::{frame_stream::FrameStream, tls::TlsStream};
use rand::{RngExt, rngs::StdRng, seq::IteratorRandom};
use strum::VariantArray;
use tokio::time::timeout;

use super::input::*;

const CIRCUIT_COUNT: usize = 6;

/// The kinds of input that usually close a client's circuit. Those of messages follow those of frames.
const FATAL_KINDS: [u32; 12] = [3, 7, 8, 9, 10, 11, 13, 14, 15, 16, 21, 27];

pub enum Role {
    /// `route` starts with the link's relay, which is at `position`.
    Initiator {
        position: u8,
        route: Vec<Arc<RelayRecord>>,
        echo_port: u16,
    },
    Endpoint(Arc<IdentityKey>),
}

struct MockCircuit {
    onion: Onion,
    last_stream_id: u32,
}

pub struct MockLink {
    frames: FrameStream,
    role: Role,
    rng: StdRng,
    /// One bit per kind of input. A kind that closes its circuit would hide the effects of others.
    enabled_kinds: u64,
    next_circuit_id: u32,
    requests: BTreeMap<CircuitId, Initiator>,
    circuits: BTreeMap<CircuitId, MockCircuit>,
    pub input_count: usize,
}

impl MockLink {
    pub fn new(stream: TlsStream, role: Role, mut rng: StdRng) -> Self {
        let mut frames = FrameStream::new(stream);
        let extensions = ExtensionSet::all().to_list(ExtensionScope::Link);
        frames.queue_frame(&Frame::Hello { extensions });
        Self {
            frames,
            role,
            enabled_kinds: rng.random(),
            rng,
            next_circuit_id: 1,
            requests: BTreeMap::new(),
            circuits: BTreeMap::new(),
            input_count: 0,
        }
    }

    /// Returns when the node closes the link.
    pub async fn exchange_input(&mut self) -> io::Result<()> {
        loop {
            self.request_circuit();
            (0..4).for_each(|_| self.queue_input());
            if let Ok(error) = timeout(Duration::from_millis(3), self.read_frames()).await {
                return error;
            }
        }
    }

    async fn read_frames(&mut self) -> io::Result<()> {
        let mut buffer = [0; finchway_protocol::frame::MAX_FRAME_SIZE];
        loop {
            let copy_frame = |frame: Frame<'_>| Some(frame.encode(&mut buffer));
            let length = self.frames.find_frame(copy_frame).await?;
            self.handle_frame(Frame::decode(&mut &buffer[..length]).unwrap().unwrap());
        }
    }

    fn request_circuit(&mut self) {
        let Role::Initiator {
            position, route, ..
        } = &self.role
        else {
            return;
        };
        if self.requests.len() + self.circuits.len() >= CIRCUIT_COUNT {
            return;
        }
        let (initiator, handshake) =
            Initiator::start(&route[0].identity, &route[0].onion_key, *position).unwrap();
        let circuit_id = CircuitId(self.next_circuit_id);
        self.next_circuit_id += 2;
        self.requests.insert(circuit_id, initiator);
        let request = CreateRequest {
            position: *position,
            purpose: choose_value(&mut self.rng, CircuitPurpose::VARIANTS),
            handshake,
        };
        self.frames.queue_frame(&Frame::Create {
            circuit_id,
            request,
        });
    }

    fn handle_frame(&mut self, frame: Frame<'_>) {
        let (circuit_id, onion) = match (frame, &self.role) {
            (Frame::Created { circuit_id, reply }, Role::Initiator { position, .. }) => {
                let mut keys = self
                    .requests
                    .remove(&circuit_id)
                    .unwrap()
                    .finish(&reply)
                    .unwrap();
                mem::swap(&mut keys.forward, &mut keys.backward);
                (circuit_id, Onion::for_hop(*position, &keys))
            }
            (
                Frame::Create {
                    circuit_id,
                    request,
                },
                Role::Endpoint(key),
            ) => {
                let onion_key = OnionKey::from_identity_key(key);
                let (keys, reply) = answer_handshake(
                    &key.get_identity(),
                    [&onion_key],
                    request.position,
                    ExtensionSet::all(),
                    &request.handshake,
                )
                .unwrap();
                self.frames
                    .queue_frame(&Frame::Created { circuit_id, reply });
                (circuit_id, Onion::for_hop(request.position, &keys))
            }
            (Frame::Destroy { circuit_id, .. } | Frame::Refused { circuit_id, .. }, _) => {
                self.requests.remove(&circuit_id);
                return drop(self.circuits.remove(&circuit_id));
            }
            (
                Frame::Cell {
                    circuit_id, cell, ..
                },
                _,
            ) => return self.handle_cell(circuit_id, cell.to_vec()),
            _ => return,
        };
        self.circuits.insert(
            circuit_id,
            MockCircuit {
                onion,
                last_stream_id: 0,
            },
        );
    }

    /// Grants the cell's credit, and confirms the opens in it.
    fn handle_cell(&mut self, circuit_id: CircuitId, mut cell: Vec<u8>) {
        let Some(circuit) = self.circuits.get_mut(&circuit_id) else {
            return;
        };
        let byte_count = cell.len() as u32;
        self.frames.queue_frame(&Frame::Credit {
            circuit_id,
            byte_count,
        });
        let mut payload = circuit.onion.open_cell(&mut cell).unwrap_or_default();
        while let Ok(Some(message)) = Message::decode(&mut payload) {
            if let Message::Stream(id, StreamMessage::Open(_) | StreamMessage::Reopen(..)) = message
            {
                self.circuits.get_mut(&circuit_id).unwrap().last_stream_id = id.0;
                let confirmation = StreamMessage::Opened(draw_resume_point(&mut self.rng));
                self.queue_message(circuit_id, &Message::Stream(id, confirmation));
            }
        }
    }

    fn queue_input(&mut self) {
        let rng = &mut self.rng;
        let other_circuit = self.circuits.values().choose(rng);
        let Some(token) = other_circuit.and_then(|circuit| circuit.onion.get_token()) else {
            return;
        };
        let (&circuit_id, circuit) = self.circuits.iter_mut().choose(rng).unwrap();
        let kind = rng.random_range(0..FRAME_KIND_COUNT + MESSAGE_KIND_COUNT + 8);
        // A client backs off after each teardown.
        let is_skipped = matches!(self.role, Role::Endpoint(_))
            && FATAL_KINDS.contains(&kind)
            && rng.random_ratio(99, 100);
        if self.enabled_kinds >> kind & 1 == 0 || is_skipped {
            return;
        }
        self.input_count += 1;
        let Some(kind) = kind.checked_sub(FRAME_KIND_COUNT) else {
            let frame = draw_frame(rng, kind, circuit_id);
            if matches!(frame, Frame::Destroy { .. }) {
                self.circuits.remove(&circuit_id);
            }
            return self.frames.queue_frame(&frame);
        };
        let id = StreamId(
            circuit
                .last_stream_id
                .saturating_sub(rng.random_range(0..3)),
        );
        let message = match (kind.checked_sub(MESSAGE_KIND_COUNT), &self.role) {
            (None, _) => draw_message(rng, kind, id, token),
            (
                Some(1..),
                Role::Initiator {
                    position: 2,
                    echo_port,
                    ..
                },
            ) => {
                circuit.last_stream_id += 1;
                draw_open(
                    rng,
                    StreamId(circuit.last_stream_id),
                    self.enabled_kinds,
                    *echo_port,
                )
            }
            (
                Some(_),
                Role::Initiator {
                    position, route, ..
                },
            ) => draw_extend(rng, route.get(1).unwrap_or(&route[0]), position + 1),
            (Some(1..), Role::Endpoint(_)) => return,
            (Some(0), Role::Endpoint(_)) => {
                let reason = choose_value(rng, TeardownReason::VARIANTS);
                let report = circuit
                    .onion
                    .create_report(ReportKind::Draining, reason)
                    .unwrap();
                return self
                    .frames
                    .queue_frame(&Frame::Draining { circuit_id, report });
            }
        };
        self.queue_message(circuit_id, &message);
    }

    fn queue_message(&mut self, circuit_id: CircuitId, message: &Message<'_>) {
        let size = match message {
            Message::Stream(_, StreamMessage::Data(data)) if data.len() > 400 => CellSize::Large,
            _ => CellSize::Small,
        };
        let onion = &mut self.circuits.get_mut(&circuit_id).unwrap().onion;
        let mut cell = vec![0; size.to_bytes()];
        let _ =
            PayloadWriter::new(&mut cell[..onion.get_payload_size(size)]).append_message(message);
        onion.seal_cell(&mut cell).unwrap();
        let demand = draw_demand(&mut self.rng);
        self.frames.queue_frame(&Frame::Cell {
            circuit_id,
            demand,
            cell: &cell,
        });
    }
}

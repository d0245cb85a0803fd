//! A peer that has the keys, and sends well-formed frames and messages in any order.

use std::{collections::BTreeMap, mem};

use finchway_protocol::{
    cell::{Cell, CellSize},
    extension::{ExtensionScope, ExtensionSet},
    frame::{CircuitId, CircuitPurpose, CreateRequest, Demand, Frame, MAX_FRAME_SIZE},
    message::{
        ControlMessage, Message, MoveRequest, OpenRequest, PayloadWriter, ResumePoint, StreamId,
        StreamMessage, StreamToken, Target,
    },
    onion::{CircuitToken, MAX_HOP_COUNT, Onion, REPORT_SIZE, SealedReport},
    reason::{RefusalReason, ResetReason},
    stream::UPLOAD_WINDOW,
};
use strum::VariantArray;

use super::{
    choices::Choices,
    network::{Network, PEER, create_extend_message, create_handshake, create_hop_keys},
};
use crate::{link::TlsSession, tls::PlaintextBuffer};

/// One link of the peer. Identifiers take few values, so that operations meet on the same objects.
pub(super) struct PeerLink {
    session: TlsSession,
    input: Vec<u8>,
    output: Vec<u8>,
    next_circuit_id: u32,
    /// The circuits that either side has requested.
    onions: BTreeMap<CircuitId, Onion>,
}

impl PeerLink {
    pub fn connect_to(network: &mut Network, node: usize) -> Self {
        let [(socket, records), acceptor] = network.create_link_ends();
        network.add_link(node, PEER, acceptor);
        let mut link = Self {
            session: TlsSession::new(socket, records),
            input: Vec::new(),
            output: Vec::new(),
            next_circuit_id: 1,
            onions: BTreeMap::new(),
        };
        let extensions = ExtensionSet::all().to_list(ExtensionScope::Link);
        link.queue_frame(&Frame::Hello { extensions });
        link
    }

    /// Writes the queued frames at once, and accepts the circuits that the node has requested.
    pub fn exchange_frames(&mut self) {
        let mut ciphertext = vec![0; self.session.socket.count_unread_bytes()];
        // The node may have closed the link.
        let _ = self.session.socket.read(&mut ciphertext);
        let mut plaintext = PlaintextBuffer::default();
        plaintext.replace_contents(&self.input);
        (self.session.records)
            .open_records(&ciphertext, &mut plaintext)
            .unwrap();
        let mut input = plaintext.as_slice();
        while let Some(frame) = Frame::decode(&mut input).expect("the node sends valid frames") {
            if let Frame::Create {
                circuit_id,
                request,
            } = frame
            {
                self.add_onion(circuit_id, request.position % MAX_HOP_COUNT as u8);
                self.queue_frame(&Frame::Created {
                    circuit_id,
                    reply: create_handshake().1,
                });
            }
        }
        self.input = input.to_vec();
        let _ =
            self.session
                .write_plaintext(&mem::take(&mut self.output), usize::MAX, &mut Vec::new());
    }

    pub fn queue_frame(&mut self, frame: &Frame<'_>) {
        let mut buffer = [0; MAX_FRAME_SIZE];
        let length = frame.encode(&mut buffer);
        self.output.extend(&buffer[..length]);
    }

    pub fn queue_create(&mut self, position: u8, purpose: CircuitPurpose) -> CircuitId {
        let circuit_id = CircuitId(self.next_circuit_id);
        self.next_circuit_id += 2;
        self.add_onion(circuit_id, position % MAX_HOP_COUNT as u8);
        let request = CreateRequest {
            position,
            purpose,
            handshake: create_handshake().0,
        };
        self.queue_frame(&Frame::Create {
            circuit_id,
            request,
        });
        circuit_id
    }

    /// Queues one cell with those of `messages` that fit it.
    pub fn queue_cell(
        &mut self,
        circuit_id: CircuitId,
        size: CellSize,
        demand: Demand,
        messages: &[Message<'_>],
    ) {
        let onion = self.onions.get_mut(&circuit_id).unwrap();
        let mut cell = Cell::zeroed(size);
        let mut writer = PayloadWriter::new(&mut cell[..onion.get_payload_size(size)]);
        for message in messages {
            let _ = writer.append_message(message);
        }
        onion.seal_cell(&mut cell).unwrap();
        self.queue_frame(&Frame::Cell {
            circuit_id,
            demand,
            cell: &cell,
        });
    }

    pub fn queue_arbitrary_frame(&mut self, choices: &mut Choices<'_>) {
        let index = choices
            .choose_size(2)
            .min(self.onions.len().saturating_sub(1));
        let kind = choices.choose_index(32);
        let Some(&circuit_id) = self.onions.keys().nth_back(index).filter(|_| kind < 28) else {
            self.queue_create(
                choices.choose_value(&[0, 1, 2, 3, MAX_HOP_COUNT as u8]),
                choices.choose_value(CircuitPurpose::VARIANTS),
            );
            return;
        };
        let report = SealedReport(vec![0; choices.choose_value(&[0, 1, REPORT_SIZE, 200])]);
        let byte_count = choices.choose_size(32) as u32;
        let raw_bytes = choose_raw_bytes(choices, kind == 6);
        let frame = match kind {
            0 => Frame::Created {
                circuit_id,
                reply: create_handshake().1,
            },
            1 => Frame::Refused {
                circuit_id,
                reason: choices.choose_value(RefusalReason::VARIANTS),
            },
            2 => Frame::Destroy { circuit_id, report },
            3 => Frame::Draining { circuit_id, report },
            4 => Frame::Credit {
                circuit_id,
                byte_count,
            },
            5 => Frame::ReturnCredit {
                circuit_id,
                byte_count,
            },
            6 => match Frame::decode(&mut &raw_bytes[..]) {
                Ok(Some(frame)) => frame,
                _ => return,
            },
            7 => Frame::Heartbeat {
                elapsed_micros: byte_count,
            },
            8 => Frame::Rate {
                bytes_per_second: choices.choose_size(64) as _,
                burst_bytes: byte_count,
            },
            9 if byte_count % 2 == 1 => Frame::Deadline {
                circuit_id,
                delay_units: (byte_count / 2) as u8,
            },
            9 => Frame::Stall { circuit_id },
            10 => Frame::Cell {
                circuit_id: CircuitId(0),
                demand: Demand::MAX,
                cell: &[0; 2048][..choices.choose_size(11)],
            },
            11 => Frame::Surplus {
                circuit_id,
                byte_count,
            },
            12 => {
                let is_set = byte_count % 2 == 1;
                match choices.choose_index(9) {
                    0 => Frame::Activate { circuit_id },
                    1 => Frame::Deactivate { circuit_id },
                    2 => Frame::Readmit { circuit_id },
                    3 => Frame::Demote { circuit_id },
                    4 => Frame::TimeoutWarning {
                        circuit_id,
                        is_active: is_set,
                    },
                    5 => Frame::MiddleSilent {
                        circuit_id,
                        is_silent: is_set,
                    },
                    6 => Frame::DeliveryRequest,
                    7 => Frame::Excess { circuit_id },
                    _ => Frame::Delivered {
                        elapsed_micros: byte_count,
                    },
                }
            }
            _ => return self.queue_arbitrary_cell(circuit_id, choices),
        };
        self.queue_frame(&frame);
    }

    fn queue_arbitrary_cell(&mut self, circuit_id: CircuitId, choices: &mut Choices<'_>) {
        let has_raw_message = choices.choose_one_in(4);
        let raw_bytes = choose_raw_bytes(choices, has_raw_message);
        let mut messages: Vec<_> = (0..choices.choose_index(4))
            .map(|_| choose_message(choices))
            .collect();
        messages.extend(Message::decode(&mut &raw_bytes[..]).ok().flatten());
        let size = choices.choose_value(&[CellSize::Small, CellSize::Small, CellSize::Large]);
        self.queue_cell(
            circuit_id,
            size,
            choices.choose_value(&[Demand::Low, Demand::NEW_BACKLOG, Demand::MAX]),
            &messages,
        );
    }

    fn add_onion(&mut self, circuit_id: CircuitId, position: u8) {
        self.onions.insert(
            circuit_id,
            Onion::for_hop(position, &create_hop_keys(position, &[])),
        );
    }
}

/// Returns a tag and three varints. They decode to variants that this file does not list.
fn choose_raw_bytes(choices: &mut Choices<'_>, is_needed: bool) -> Vec<u8> {
    if !is_needed {
        return Vec::new();
    }
    let mut bytes = vec![choices.choose_index(32) as u8];
    for _ in 0..3 {
        bytes.resize(
            bytes.len() + choices.choose_value(&[0, 0, 0, 1, 2, 4, 9]),
            0xff,
        );
        bytes.push(choices.choose_size(4) as u8);
    }
    bytes.resize(128, 0);
    bytes
}

fn choose_message(choices: &mut Choices<'_>) -> Message<'static> {
    let id = StreamId(choices.choose_size(2) as u32);
    let offset = if choices.choose_one_in(4) {
        choices.choose_size(16)
    } else if choices.choose_one_in(8) {
        choices.choose_size(64)
    } else {
        0
    } as u64;
    let credit_limit = choices.choose_size(64) as u64;
    let resume_point = ResumePoint {
        received_offset: offset,
        credit_limit,
    };
    let message = match choices.choose_index(19) {
        0 => {
            return Message::Control(create_extend_message(
                choices.choose_index(PEER + 1),
                create_handshake().0,
            ));
        }
        1 => return Message::Control(ControlMessage::Extended(create_handshake().1)),
        2 | 3 => StreamMessage::Opened(resume_point),
        4 | 5 => StreamMessage::Data(&[7; 2048][..choices.choose_size(11)]),
        6 => StreamMessage::End,
        7 | 8 => StreamMessage::Acknowledge {
            offset,
            credit_limit: Some(credit_limit),
        },
        9 => StreamMessage::ReturnCredit {
            credit_limit: UPLOAD_WINDOW.into(),
            byte_count: credit_limit as u32,
        },
        14 => StreamMessage::Seek(offset),
        15 => return Message::Probe,
        16 => {
            return Message::Receipt {
                probe_count: choices.choose_size(2) as u64,
                delay_micros: credit_limit as u32,
            };
        }
        17 => return Message::Protect(CircuitToken([choices.choose_size(4) as u8; 16])),
        18 => {
            return Message::MoveRequest(MoveRequest {
                circuit: CircuitToken([choices.choose_size(4) as u8; 16]),
                is_stalled: choices.choose_one_in(2),
                received_bytes: choices.choose_size(16) as u64,
                send_time_ms: choices.choose_value(&[0, i64::MIN, i64::MAX]),
            });
        }
        10 => StreamMessage::Reset(choices.choose_value(&[
            ResetReason::Completed,
            ResetReason::ConnectionReset,
            ResetReason::Overloaded,
            ResetReason::UnknownToken,
        ])),
        _ => StreamMessage::Open(OpenRequest {
            token: StreamToken([choices.choose_index(2) as u8; 16]),
            epoch: choices.choose_value(&[0, 0, 1, 2, 3, u32::MAX]),
            target: create_open(resume_point)
                .target
                .filter(|_| !choices.choose_one_in(4)),
            round_trip_ms: choices.choose_size(32) as _,
            send_offset: choices.choose_value(&[0, 0, 0, 1, u64::MAX]),
            send_time_ms: choices.choose_value(&[0, 0, 0, -1, i64::MIN, i64::MAX]),
            ..create_open(resume_point)
        }),
    };
    Message::Stream(id, message)
}

/// Its port belongs to no verified destination.
pub(super) fn create_open(resume_point: ResumePoint) -> OpenRequest {
    OpenRequest {
        token: StreamToken([0; 16]),
        epoch: 0,
        resume_point,
        target: Some(Target::new("server", u16::MAX)),
        send_offset: 0,
        send_time_ms: 0,
        round_trip_ms: 100,
    }
}

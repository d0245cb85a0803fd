//! A running data path against a peer that has the keys and sends well-formed input in any order.
//!
//! This reaches the state behind the parsers: setup, credit, forwarding, resume and teardown.
#![no_main]

mod node;

use std::{collections::HashMap, io};

use arbitrary::Arbitrary;
use finchway_fuzz::RUNTIME;
use finchway_protocol::{
    cell::CellSize,
    frame::{CircuitId, CircuitPurpose, CreateRequest, Frame},
    identity::Identity,
    message::{
        ControlMessage, HopAddress, Message, OpenRequest, ResumePoint, StreamId, StreamMessage,
        StreamToken, Target,
    },
    onion::{Onion, SealedReport},
    reason::{RefusalReason, ResetReason},
};
use finchway_transport::{frame_stream::FrameStream, tls::TlsStream};
use tokio::{
    signal::unix::{SignalKind, signal},
    task::JoinSet,
};

/// Identifiers are reduced to a few values, so that operations meet on the same objects.
#[derive(Arbitrary, Debug)]
enum Operation {
    Create {
        position: u8,
    },
    Heartbeat(u32),
    Created,
    Refused,
    Destroy {
        report_length: u8,
    },
    Draining {
        report_length: u8,
    },
    Credit(u32),
    ReturnCredit(u16),
    Cell {
        is_large: bool,
        messages: Vec<(bool, PeerMessage)>,
    },
    /// Writes the queued frames at once, so that the node handles them in one read.
    Flush,
    /// Waits until the node has handled all earlier frames of the link.
    Synchronize,
}

#[derive(Arbitrary, Debug)]
enum PeerMessage {
    Extend {
        link_index: bool,
    },
    Open {
        token: bool,
        epoch: u8,
        offset: u8,
        credit: u32,
        port: Option<u8>,
        is_old: bool,
    },
    Opened,
    Data(u8),
    End,
    Acknowledge {
        offset: u16,
        credit: u32,
    },
    ReturnCredit(u16),
    Reset(u8),
}

impl PeerMessage {
    fn to_message(&self, id: StreamId) -> Message<'static> {
        let message = match *self {
            Self::Extend { link_index } => {
                let address = ([127, 0, 0, 1], link_index.into()).into();
                let identity = Identity([0; 32]);
                return Message::Control(ControlMessage::Extend {
                    address: HopAddress::Socket(address),
                    identity,
                    purpose: CircuitPurpose::Normal,
                    handshake: [0; _],
                });
            }
            Self::Open {
                token,
                epoch,
                offset,
                credit,
                port,
                is_old,
            } => StreamMessage::Open(OpenRequest {
                token: StreamToken([token.into(); 16]),
                epoch: epoch.into(),
                resume_point: ResumePoint {
                    received_offset: offset.saturating_sub(200).into(),
                    credit,
                },
                target: port.map(|port| Target::new(String::new(), port.into())),
                data_age_ms: u32::from(is_old) * 60_000,
            }),
            Self::Opened => StreamMessage::Opened(ResumePoint {
                received_offset: 0,
                credit: 0,
            }),
            Self::Data(length) => StreamMessage::Data(&[7; 256][..length.into()]),
            Self::End => StreamMessage::End,
            Self::Acknowledge { offset, credit } => StreamMessage::Acknowledge {
                offset: offset.into(),
                credit,
            },
            Self::ReturnCredit(byte_count) => StreamMessage::ReturnCredit(byte_count.into()),
            Self::Reset(index) => {
                use ResetReason::{Completed, ConnectionReset, Overloaded};
                StreamMessage::Reset(
                    [Completed, ConnectionReset, Overloaded][usize::from(index) % 3],
                )
            }
        };
        Message::Stream(id, message)
    }
}

struct PeerLink {
    frames: FrameStream,
    next_circuit_id: u32,
    /// The circuits that either side has requested.
    circuit_ids: Vec<CircuitId>,
    onions: HashMap<CircuitId, Onion>,
}

impl PeerLink {
    fn new(stream: TlsStream) -> Self {
        Self {
            frames: FrameStream::new(stream),
            next_circuit_id: 1,
            circuit_ids: Vec::new(),
            onions: HashMap::new(),
        }
    }

    async fn apply_operation(
        &mut self,
        circuit_index: usize,
        operation: Operation,
    ) -> io::Result<()> {
        let circuit_id = self.circuit_ids[circuit_index % self.circuit_ids.len()];
        let create_report = |length: u8| SealedReport(vec![0; length.into()]);
        let frame = match operation {
            Operation::Create { position } => return self.create_circuit(position % 4).await,
            Operation::Flush => return self.frames.flush_frames().await,
            Operation::Synchronize => return self.request_circuit(u8::MAX).await.map(drop),
            Operation::Heartbeat(elapsed_ms) => Frame::Heartbeat { elapsed_ms },
            Operation::Created => Frame::Created {
                circuit_id,
                reply: [0; _],
            },
            Operation::Refused => Frame::Refused {
                circuit_id,
                reason: RefusalReason::Memory,
            },
            Operation::Destroy { report_length } => Frame::Destroy {
                circuit_id,
                report: create_report(report_length),
            },
            Operation::Draining { report_length } => Frame::Draining {
                circuit_id,
                report: create_report(report_length),
            },
            Operation::Credit(byte_count) => Frame::Credit {
                circuit_id,
                byte_count,
            },
            Operation::ReturnCredit(byte_count) => Frame::ReturnCredit {
                circuit_id,
                byte_count: byte_count.into(),
            },
            Operation::Cell { is_large, messages } => {
                let size = if is_large {
                    CellSize::Large
                } else {
                    CellSize::Small
                };
                let messages: Vec<_> = messages
                    .iter()
                    .map(|(id, message)| message.to_message(StreamId((*id).into())))
                    .collect();
                let onion = self.onions.entry(circuit_id).or_default();
                self.frames
                    .queue_messages(circuit_id, onion, size, &messages);
                return Ok(());
            }
        };
        self.frames.queue_frame(&frame);
        Ok(())
    }

    async fn create_circuit(&mut self, position: u8) -> io::Result<()> {
        let circuit_id = self.request_circuit(position).await?;
        self.circuit_ids.push(circuit_id);
        self.onions
            .insert(circuit_id, Onion::for_hop(position, &node::HOP_KEYS));
        Ok(())
    }

    /// Reads frames up to the node's answer.
    async fn request_circuit(&mut self, position: u8) -> io::Result<CircuitId> {
        let circuit_id = CircuitId(self.next_circuit_id);
        self.next_circuit_id += 2;
        let request = CreateRequest {
            position,
            purpose: CircuitPurpose::Normal,
            handshake: [0; _],
        };
        self.frames.queue_frame(&Frame::Create {
            circuit_id,
            request,
        });
        let find_answer = self.frames.find_frame(|frame| {
            if let Frame::Create { circuit_id, .. } = frame {
                self.circuit_ids.push(circuit_id);
            }
            frame.get_circuit_id().filter(|&id| id == circuit_id)
        });
        find_answer.await
    }
}

async fn run_operations(operations: Vec<(bool, u8, Operation)>) -> io::Result<()> {
    // Rust's own entry point ignores SIGPIPE, and libFuzzer's does not.
    drop(signal(SignalKind::pipe())?);
    let mut tasks = JoinSet::new();
    let mut links: Vec<_> = node::start_node(&mut tasks)
        .await
        .into_iter()
        .map(PeerLink::new)
        .collect();
    for link in &mut links {
        link.create_circuit(2).await?;
    }
    for (link_index, circuit_index, operation) in operations {
        links[usize::from(link_index)]
            .apply_operation(circuit_index.into(), operation)
            .await?;
    }
    for link in &mut links {
        link.apply_operation(0, Operation::Synchronize).await?;
    }
    tasks.shutdown().await;
    Ok(())
}

libfuzzer_sys::fuzz_target!(|operations: Vec<(bool, u8, Operation)>| {
    RUNTIME
        .block_on(run_operations(operations))
        .expect("well-formed frames close no link");
});

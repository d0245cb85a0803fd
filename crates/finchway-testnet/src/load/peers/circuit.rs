//! The two ends of an emulated circuit, which carry the load protocol in stream messages.

mod handles;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use finchway_protocol::cell::{Cell, CellSize};
use finchway_protocol::frame::{CircuitId, CreateRequest, Frame};
use finchway_protocol::handshake::Initiator;
use finchway_protocol::message::{
    ControlMessage, Message, OpenRequest, PayloadWriter, ResumePoint, StreamId, StreamMessage,
    StreamToken, Target,
};
use finchway_protocol::onion::{Onion, ReportKind, TAG_SIZE};
use finchway_protocol::reason::ResetReason;
use finchway_protocol::stream::{
    ACKNOWLEDGEMENT_DELAY, DOWNLOAD_WINDOW, StreamReceiver, WindowMemory,
};
use tokio::sync::{oneshot, watch};

pub use self::handles::{RequestSender, ResponseReceiver};
use crate::load::payload::{CorruptPayload, Payload};
use crate::load::request::Request;

const STREAM_ID: StreamId = StreamId(0);
/// A daemon marks the cells of a longer body as backlogged.
const MAX_BURST_BYTES: u64 = 20 * 1024;
/// The tags of three hops.
const CELL_OVERHEAD: usize = 3 * TAG_SIZE;

/// A request to a peer's link.
pub enum Command {
    Create(CreateRequest, Box<ClientEnd>),
    Send(CircuitId, Request),
    Close(CircuitId),
    /// For a circuit without a stream. A link closes all such circuits that are due in one write.
    CloseAt(CircuitId, Instant),
}

#[derive(Clone, Copy, Default)]
struct Progress {
    circuit_id: Option<CircuitId>,
    is_open: bool,
    verified_bytes: u64,
}

pub struct ClientEnd {
    position: u8,
    initiator: Option<Initiator>,
    onion: Onion,
    /// The extend or open, and later the reset.
    next_message: Option<Message<'static>>,
    will_fail: bool,
    /// Decides when acknowledgements are due, as in a real client.
    receiver: StreamReceiver,
    is_acknowledgement_due: bool,
    probe_count: u64,
    is_receipt_due: bool,
    acknowledge_at: Option<Instant>,
    progress: watch::Sender<Progress>,
    failure: Option<oneshot::Sender<anyhow::Error>>,
}

impl ClientEnd {
    fn record_verified(&mut self, data: &[u8], now: Instant) -> Result<()> {
        let mut offset = self.receiver.get_received_offset();
        self.receiver
            .handle_message(&mut offset, &StreamMessage::Data(data))?;
        self.acknowledge_at
            .get_or_insert(now + ACKNOWLEDGEMENT_DELAY);
        self.receiver.record_delivered(data.len());
        (self.receiver).release_delivered_bytes(0, 0, WindowMemory::UNLIMITED, now);
        self.is_acknowledgement_due |= self.receiver.is_acknowledgement_due()
            || self.receiver.has_reached_acknowledgement_threshold();
        self.progress
            .send_modify(|progress| progress.verified_bytes += data.len() as u64);
        Ok(())
    }
}

/// The remainder of a request's or a response's body.
struct Body {
    payload: Payload,
    remaining_bytes: u64,
    is_bulk: bool,
}

pub struct CircuitEnd {
    /// Absent at the destination's end, where the relay has already removed its layer.
    client: Option<Box<ClientEnd>>,
    /// The circuit crosses a peer that will pause.
    pub will_fail: bool,
    /// Each body with its request header, until that is sent.
    outgoing: VecDeque<(Option<Request>, Body)>,
    incoming: VecDeque<Body>,
}

impl CircuitEnd {
    pub fn for_destination(will_fail: bool) -> Self {
        Self {
            client: None,
            will_fail,
            outgoing: VecDeque::new(),
            incoming: VecDeque::new(),
        }
    }

    pub fn for_client(client: Box<ClientEnd>) -> Self {
        let end = Self::for_destination(client.will_fail);
        Self {
            client: Some(client),
            ..end
        }
    }

    pub fn push_request(&mut self, request: Request) {
        let [request_body, response_body] = split_bodies(&request);
        self.outgoing.push_back((Some(request), request_body));
        self.incoming.push_back(response_body);
    }

    /// Makes an acknowledgement due if its delay has passed.
    pub fn handle_timeout(&mut self, now: Instant) {
        if let Some(client) = &mut self.client {
            client.is_acknowledgement_due |=
                client.acknowledge_at.is_some_and(|due_at| due_at <= now);
        }
    }

    pub fn get_next_timeout(&self) -> Option<Instant> {
        self.client.as_ref()?.acknowledge_at
    }

    /// Without a reset, an exit would keep the stream for the resume window.
    pub fn reset_stream(&mut self) {
        if let Some(client) = &mut self.client {
            let reset = StreamMessage::Reset(ResetReason::ConnectionReset);
            client.next_message = Some(Message::Stream(STREAM_ID, reset));
        }
    }

    /// A failure at the destination's end reaches the client as a teardown.
    pub fn report_failure(&mut self, error: anyhow::Error) {
        if let Some(sender) = self
            .client
            .as_mut()
            .and_then(|client| client.failure.take())
        {
            let _ = sender.send(error);
        }
    }

    pub fn has_messages(&self) -> bool {
        let client = self.client.as_ref();
        !self.outgoing.is_empty()
            || client.is_some_and(|client| {
                client.next_message.is_some()
                    || client.is_acknowledgement_due
                    || client.is_receipt_due
            })
    }

    pub fn is_bulk(&self) -> bool {
        self.outgoing.front().is_some_and(|(_, body)| body.is_bulk)
    }

    /// Handles the answer to a create request, or a teardown.
    pub fn handle_frame(&mut self, frame: Frame<'_>) -> Result<()> {
        let client = self
            .client
            .as_mut()
            .context("the client closed the circuit")?;
        match (frame, client.initiator.take()) {
            (Frame::Created { circuit_id, reply }, Some(initiator)) => {
                let mut keys = initiator.finish(&reply)?;
                // With the directions exchanged, a hop's layer is the client's layer for that hop.
                std::mem::swap(&mut keys.forward, &mut keys.backward);
                client.onion = Onion::for_hop(client.position, &keys);
                client.progress.send_modify(|progress| {
                    progress.circuit_id = Some(circuit_id);
                    progress.is_open = client.next_message.is_none();
                });
                Ok(())
            }
            (Frame::Refused { reason, .. }, _) => {
                Err(anyhow::Error::msg(reason).context("the relay refused the circuit"))
            }
            (Frame::Destroy { report, .. }, _) => {
                let report = client.onion.open_report(ReportKind::Teardown, report);
                bail!("the circuit was torn down: {}", report.reason)
            }
            (frame, _) => bail!("unexpected frame {frame:?}"),
        }
    }

    pub fn handle_cell(&mut self, bytes: &[u8], now: Instant) -> Result<()> {
        let mut cell = Cell::copy_from(bytes)?;
        let mut payload = match &mut self.client {
            Some(client) => client.onion.open_cell(&mut cell)?,
            None => &cell,
        };
        while let Some(message) = Message::decode(&mut payload)? {
            match (message, &mut self.client) {
                (Message::Stream(_, StreamMessage::Data(data)), _) => {
                    self.handle_data(data, now)?
                }
                // The emulated destination keeps no resend buffer to release.
                (_, None) => {}
                (
                    Message::Control(ControlMessage::Extended(_))
                    | Message::Stream(_, StreamMessage::Opened(_) | StreamMessage::Connected(..)),
                    Some(client),
                ) => client
                    .progress
                    .send_modify(|progress| progress.is_open = true),
                (
                    Message::Stream(
                        _,
                        StreamMessage::ReturnCredit {
                            credit_limit,
                            byte_count,
                        },
                    ),
                    Some(client),
                ) => {
                    client
                        .receiver
                        .handle_returned_credit(credit_limit, byte_count)?;
                }
                // An emulated client does not track its own credit, so it returns none.
                (Message::Stream(_, StreamMessage::Reclaim), Some(client)) => {
                    client.receiver.handle_reclaim();
                    client.is_acknowledgement_due = true;
                }
                (Message::Probe, Some(client)) => {
                    client.probe_count += 1;
                    client.is_receipt_due = true;
                }
                (Message::Stream(_, StreamMessage::Acknowledge { .. }), _) => {}
                (message, _) => bail!("the relay answered {message:?}"),
            }
        }
        Ok(())
    }

    /// Returns the next cell, sealed at a client, or `None` if there is nothing to send.
    pub fn build_cell(&mut self) -> Result<Option<Cell>> {
        if !self.has_messages() {
            return Ok(None);
        }
        let small_payload_bytes = (CellSize::Small.to_bytes() - CELL_OVERHEAD) as u64;
        let is_large = self.get_next_body_bytes() > 3 * small_payload_bytes;
        let size = if is_large {
            CellSize::Large
        } else {
            CellSize::Small
        };
        let mut cell = Cell::zeroed(size);
        let mut writer = PayloadWriter::new(&mut cell[..size.to_bytes() - CELL_OVERHEAD]);
        if let Some(client) = &mut self.client {
            (client.is_acknowledgement_due, client.acknowledge_at) = (false, None);
            let receipt = Message::Receipt {
                probe_count: client.probe_count,
                delay_micros: 0,
            };
            client.is_receipt_due = client.is_receipt_due && !writer.append_message(&receipt);
            client
                .receiver
                .write_acknowledgement(STREAM_ID, 0, &mut writer);
            client
                .next_message
                .take_if(|message| writer.append_message(message));
        }
        if let Some((request, body)) = self.outgoing.front_mut() {
            if let Some(request) = request.take() {
                append_data(&mut writer, request.encode_header().as_flattened());
            }
            let length = body
                .remaining_bytes
                .min(writer.get_data_capacity(STREAM_ID) as u64);
            if length > 0 {
                append_data(&mut writer, body.payload.take_chunk(length as usize));
            }
            body.remaining_bytes -= length;
            self.outgoing
                .pop_front_if(|(_, body)| body.remaining_bytes == 0);
        }
        if let Some(client) = &mut self.client {
            client.onion.seal_cell(&mut cell)?;
        }
        Ok(Some(cell))
    }

    fn get_next_body_bytes(&self) -> u64 {
        self.outgoing
            .front()
            .map_or(0, |(_, body)| body.remaining_bytes)
    }

    fn handle_data(&mut self, data: &[u8], now: Instant) -> Result<()> {
        let mut remainder = data;
        while let Some(body) = self.incoming.front_mut()
            && !remainder.is_empty()
        {
            let chunk;
            (chunk, remainder) =
                remainder.split_at(body.remaining_bytes.min(remainder.len() as u64) as usize);
            body.payload.verify_chunk(chunk)?;
            body.remaining_bytes -= chunk.len() as u64;
            self.incoming.pop_front_if(|body| body.remaining_bytes == 0);
        }
        if let Some(client) = &mut self.client {
            ensure!(remainder.is_empty(), CorruptPayload);
            client.record_verified(data, now)?;
        } else if !remainder.is_empty() {
            // A header is always a message of its own.
            let [request_body, response_body] = split_bodies(&Request::decode_header(remainder)?);
            self.incoming.push_back(request_body);
            self.outgoing.push_back((None, response_body));
        }
        Ok(())
    }
}

/// Returns the message that makes an exit connect to `destination`.
pub fn create_open(destination: SocketAddr, hostname: Option<String>) -> Message<'static> {
    let request = OpenRequest {
        token: StreamToken(rand::random()),
        epoch: 0,
        resume_point: ResumePoint {
            received_offset: 0,
            credit_limit: DOWNLOAD_WINDOW.into(),
        },
        target: Some(Target::new(
            hostname.unwrap_or_else(|| destination.ip().to_string()),
            destination.port(),
        )),
        send_offset: 0,
        send_time_ms: 0,
        round_trip_ms: 100,
    };
    Message::Stream(STREAM_ID, StreamMessage::Open(request))
}

fn split_bodies(request: &Request) -> [Body; 2] {
    request
        .describe_bodies()
        .map(|(seed, remaining_bytes)| Body {
            payload: Payload::new(seed),
            remaining_bytes,
            is_bulk: remaining_bytes > MAX_BURST_BYTES,
        })
}

fn append_data(writer: &mut PayloadWriter<'_>, data: &[u8]) {
    let is_appended = writer.append_message(&Message::Stream(STREAM_ID, StreamMessage::Data(data)));
    assert!(is_appended, "{} bytes of data fit the cell", data.len());
}

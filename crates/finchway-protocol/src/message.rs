//! Messages: what the client and the last hop of a circuit exchange inside cells.
//!
//! A payload holds whole messages followed by zeros.

use std::{
    fmt,
    net::{IpAddr, SocketAddr},
};

use serde::{Deserialize, Serialize};
use strum::FromRepr;

use crate::{
    ProtocolError,
    extension::Extension,
    frame::CircuitPurpose,
    handshake::{HandshakeReply, HandshakeRequest},
    identity::{Identity, Signature},
    onion::CircuitToken,
    reason::{ExtendFailure, ResetReason},
    service::{ClientProof, GatewayList, ListenerSecret},
    wire::{Wire, define_tagged_enum, encode_value, implement_wire_with_postcard},
};

/// The longest host name of a [`Target`], in bytes. With it an open still fits a small cell.
pub const MAX_HOST_LENGTH: usize = 255;

/// Less free space in a payload is not worth a message.
pub const MIN_FREE_LENGTH: usize = 16;

/// Names a stream on one circuit. The client chooses rising values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamId(pub u32);

/// The secret that names a stream at its far end, across circuits.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StreamToken(pub [u8; 16]);

/// A destination. `host` is a DNS name or an IP address without brackets.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Target {
    pub host: String,
    pub port: u16,
    pub kind: TargetKind,
}

/// What an exit does with a [`Target`]. It answers a lookup with stream data, one result per line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, FromRepr)]
#[serde(into = "u8", try_from = "u8")]
#[repr(u8)]
pub enum TargetKind {
    Connect = 0,
    /// Looks up the addresses of the name `host`.
    Resolve = 1,
    /// Looks up the name of the address `host`.
    ResolvePointer = 2,
    /// Opens a connected UDP socket. The stream's bytes are records, one per datagram.
    Datagram = 3,
    /// At a store: fetches or uploads the descriptor of the blinded key `host`.
    Descriptor = 4,
}

impl From<TargetKind> for u8 {
    fn from(kind: TargetKind) -> Self {
        kind as u8
    }
}

impl TryFrom<u8> for TargetKind {
    type Error = ProtocolError;

    fn try_from(tag: u8) -> Result<Self, ProtocolError> {
        Self::from_repr(tag).ok_or(ProtocolError::MalformedMessage)
    }
}

impl Target {
    /// Returns a target of [`TargetKind::Connect`].
    pub fn new(host: impl Into<String>, port: u16) -> Self {
        Self {
            host: host.into(),
            port,
            kind: TargetKind::Connect,
        }
    }

    /// Returns the extension without which no open may have this target.
    pub fn get_extension(&self) -> Option<Extension> {
        (self.kind == TargetKind::Datagram).then_some(Extension::Datagrams)
    }
}

define_tagged_enum! {
    /// Where the next hop of a circuit listens.
    #[derive(Clone, Debug, PartialEq, Eq, Hash)]
    pub enum HopAddress {
        Socket(address: SocketAddr) = 0,
        /// Valid only for an endpoint. The exit resolves `host`, of at most [`MAX_HOST_LENGTH`] bytes.
        Name {
            host: String,
            port: u16,
        } = 1,
    }
}

impl From<SocketAddr> for HopAddress {
    fn from(address: SocketAddr) -> Self {
        Self::Socket(address)
    }
}

define_tagged_enum! {
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub enum Message<'a> {
        /// Ends the payload.
        Padding = 0,
        Control(message: ControlMessage) = 1,
        Stream(id: StreamId, message: StreamMessage<'a>) = 2,
        /// Asks for a [`Message::Receipt`].
        Probe = 3,
        /// The sender has received `probe_count` probes, the last one `delay_micros` ago.
        Receipt {
            probe_count: u64,
            delay_micros: u32,
        } = 4,
        /// Makes this circuit the standby of the named one, in place of any other.
        Protect(token: CircuitToken) = 5,
        /// The far end's one answer to [`Message::Protect`].
        MoveRequest(request: MoveRequest) = 6,
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveRequest {
    pub circuit: CircuitToken,
    /// Otherwise the circuit is slow.
    pub is_stalled: bool,
    /// The stream data that has arrived on that circuit, so that a move can start with new data.
    pub received_bytes: u64,
    /// When the far end decided, in milliseconds after the standby's handshake.
    pub send_time_ms: i64,
}

/// What the messages of one cell amount to.
#[derive(Clone, Copy, Debug, Default)]
pub struct CellContent {
    pub data_length: usize,
    pub data_message_count: u32,
    /// Its loss would delay an application.
    pub needs_receipt: bool,
    /// Some of what needs that receipt does not end a stream.
    pub is_urgent: bool,
    /// It holds more than a receipt.
    pub may_be_answered: bool,
}

impl CellContent {
    pub fn has_data(self) -> bool {
        self.data_length > 0
    }

    pub fn record_message(&mut self, message: &Message<'_>) {
        use StreamMessage::{Connected, Data, End, Open, Opened, Reopen, Reset, StopSending};

        if let Message::Stream(_, Data(data)) = message {
            self.data_length += data.len();
            self.data_message_count += 1;
        }
        self.is_urgent |= matches!(
            message,
            Message::Stream(
                _,
                Data(_) | Open(_) | Reopen(..) | Opened(_) | Connected(..)
            ) | Message::Protect(_)
        );
        self.needs_receipt |=
            self.is_urgent || matches!(message, Message::Stream(_, End | Reset(_) | StopSending));
        self.may_be_answered |= !matches!(message, Message::Receipt { .. });
    }
}

define_tagged_enum! {
    /// A message that builds the circuit.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub enum ControlMessage {
        Extend {
            address: HopAddress,
            identity: Identity,
            purpose: CircuitPurpose,
            handshake: HandshakeRequest,
        } = 0,
        Extended(reply: HandshakeReply) = 1,
        ExtendFailed(failure: ExtendFailure) = 2,
        /// Proves the client's identity to an endpoint, by a signature of the handshake transcript.
        Authenticate {
            identity: Identity,
            signature: Signature,
        } = 3,
        /// From a service to its gateway: this circuit waits for a client of the secret's handle.
        Listen(secret: ListenerSecret) = 8,
        /// The gateway's one answer to that: a client's inner handshake.
        Incoming(request: HandshakeRequest) = 9,
        /// The service's last message to the gateway, which then joins the two circuits.
        Accept(reply: HandshakeReply) = 10,
        /// A client's first message to a service. Only a private service needs the proof.
        Authorize(proof: Option<ClientProof>) = 11,
        /// From a service to a client: its current entries, which replace those of the descriptor.
        Gateways(entries: GatewayList) = 12,
    }
}

define_tagged_enum! {
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub enum StreamMessage<'a> {
        /// The stream's next bytes; their offset is implicit.
        Data(bytes: &'a [u8]) = 0,
        /// Closes this direction. It occupies one offset, so it is acknowledged like a byte.
        End = 1,
        Acknowledge {
            /// The sender may discard everything below this offset.
            offset: u64,
            /// A higher [`ResumePoint::credit_limit`].
            credit_limit: Option<u64>,
        } = 2,
        /// Gives up credit that an idle stream does not use, unless the receiver has raised
        /// `credit_limit` meanwhile.
        ReturnCredit {
            credit_limit: u64,
            byte_count: u32,
        } = 3,
        /// Opens a stream, or attaches an open one to this circuit.
        Open(request: OpenRequest) = 4,
        Opened(resume_point: ResumePoint) = 5,
        Reset(reason: ResetReason) = 6,
        /// Skips to this offset, which the receiver has reached through another circuit.
        Seek(offset: u64) = 7,
        /// Like [`Self::Open`], for a stream that returns to this circuit and has discarded none of its
        /// data since it had that identifier. The far end may skip what it has sent here.
        Reopen(request: OpenRequest, previous_id: StreamId) = 8,
        /// The sender's socket has failed, so it discards the receiver's data. Its own remaining data
        /// and a [`Self::Reset`] follow.
        StopSending = 9,
        /// The sender is short of memory. The receiver returns its credit above
        /// [`MIN_WINDOW`](crate::stream::MIN_WINDOW) once it has nothing unsent, and from now on
        /// acknowledges small amounts promptly.
        Reclaim = 10,
        /// Like [`Self::Opened`], from an exit that has resolved the target's name to `address`.
        Connected(resume_point: ResumePoint, address: IpAddr) = 11,
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenRequest {
    pub token: StreamToken,
    /// Rises with each attempt, and fences the circuits of earlier ones.
    pub epoch: u32,
    pub resume_point: ResumePoint,
    /// The offset of the data that follows. The far end is known to have received all below it.
    pub send_offset: u64,
    /// Present until the client has seen [`StreamMessage::Opened`] once.
    pub target: Option<Target>,
    /// When the stream first sent data, or else this request, in milliseconds after the circuit's
    /// last handshake. A far end whose memory of tokens begins later may have delivered that data
    /// already, so it does not connect.
    pub send_time_ms: i64,
    /// The circuit's round trip as the client has measured it, for the far end's first probe timeout.
    pub round_trip_ms: u16,
}

/// Where a receiver expects its peer to continue on a new circuit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResumePoint {
    pub received_offset: u64,
    /// The peer may send the bytes below this offset. Replaces all earlier credit.
    pub credit_limit: u64,
}

implement_wire_with_postcard!(StreamId, MoveRequest, OpenRequest, ResumePoint, Identity);

impl<'a> Message<'a> {
    /// Removes the first message from `payload`, or returns `None` at its end.
    pub fn decode(payload: &mut &'a [u8]) -> Result<Option<Self>, ProtocolError> {
        if payload.is_empty() {
            return Ok(None);
        }
        let message = Self::read_from(payload).map_err(|_| ProtocolError::MalformedMessage)?;
        Ok((message != Self::Padding).then_some(message))
    }

    /// Returns the extension that defines this message, or `None` for the base protocol.
    pub fn get_extension(&self) -> Option<Extension> {
        use ControlMessage::{Accept, Authorize, Gateways, Incoming, Listen};

        match self {
            Self::Protect(_) | Self::MoveRequest(_) => Some(Extension::MoveRequest),
            Self::Control(Listen(_) | Incoming(_) | Accept(_) | Authorize(_) | Gateways(_)) => {
                Some(Extension::HiddenServices)
            }
            Self::Stream(_, StreamMessage::Connected(..)) => Some(Extension::ConnectedAddress),
            Self::Stream(_, StreamMessage::Open(request) | StreamMessage::Reopen(request, _)) => {
                request.target.as_ref()?.get_extension()
            }
            _ => None,
        }
    }
}

/// Packs messages into a zeroed payload.
pub struct PayloadWriter<'a> {
    payload: &'a mut [u8],
    length: usize,
    /// Bytes that only a [`Message::Probe`] may take.
    reserved_length: usize,
    /// The largest `content.data_length` that [`Self::get_data_capacity`] permits.
    max_data_length: usize,
    content: CellContent,
}

impl<'a> PayloadWriter<'a> {
    pub fn new(payload: &'a mut [u8]) -> Self {
        Self {
            payload,
            length: 0,
            reserved_length: 0,
            max_data_length: usize::MAX,
            content: CellContent::default(),
        }
    }

    /// Keeps room for a [`Message::Probe`] as the last message.
    pub fn reserve_probe(&mut self) {
        self.reserved_length = 1;
    }

    /// Limits further stream data to `byte_count` bytes. This replaces any earlier limit.
    pub fn set_data_limit(&mut self, byte_count: usize) {
        self.max_data_length = self.content.data_length.saturating_add(byte_count);
    }

    /// Appends `message` and returns true, or returns false if it does not fit.
    #[must_use]
    pub fn append_message(&mut self, message: &Message<'_>) -> bool {
        if matches!(message, Message::Probe) {
            self.reserved_length = 0;
        }
        let free_length = self.get_free_length();
        let remainder = &mut self.payload[self.length..][..free_length];
        let Ok(length) = encode_value(message, remainder) else {
            remainder.fill(0);
            return false;
        };
        self.length += length;
        self.content.record_message(message);
        true
    }

    /// Returns how many bytes a [`StreamMessage::Data`] of `stream_id` can still carry.
    pub fn get_data_capacity(&self, stream_id: StreamId) -> usize {
        let header = Message::Stream(stream_id, StreamMessage::Data(&[]));
        let header_size = encode_value(&header, &mut [0; MIN_FREE_LENGTH]);
        let header_size = header_size.expect("a data message without data has at most 8 bytes");
        // A length from 128 up takes a second byte.
        let capacity = self.get_free_length().saturating_sub(header_size + 1);
        capacity.min(
            self.max_data_length
                .saturating_sub(self.content.data_length),
        )
    }

    /// Returns whether the free space is too small to be worth a message.
    pub fn is_full(&self) -> bool {
        self.get_free_length() < MIN_FREE_LENGTH
    }

    pub fn get_length(&self) -> usize {
        self.length
    }

    pub fn get_content(&self) -> CellContent {
        self.content
    }

    fn get_free_length(&self) -> usize {
        self.payload.len() - self.length - self.reserved_length
    }
}

impl fmt::Debug for StreamToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("StreamToken(redacted)")
    }
}

impl fmt::Debug for Target {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Target(redacted)")
    }
}

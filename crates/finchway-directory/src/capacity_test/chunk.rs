//! The format of a test's chunks: two 16-bit big-endian lengths, of the payload and of the reply, and the payload.
//!
//! A reply is the payload, cut or extended with zeros to that length.

use finchway_transport::to_wire_bytes;

pub const HEADER_BYTES: usize = 4;
/// A TLS record's header, content type and tag.
const RECORD_OVERHEAD_BYTES: usize = 22;
/// Chunks fill whole segments of the usual size, and at most one TLS record.
pub const SEGMENT_BYTES: usize = 1448;
const MAX_SEGMENT_COUNT: usize = 11;

/// Which way a test's padding flows, as the driver sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Send,
    Receive,
    Echo,
}

pub struct Chunk {
    /// The header and the payload.
    pub bytes: Vec<u8>,
    pub reply_length: usize,
}

impl Chunk {
    /// Creates a chunk with a random payload, which moves about `byte_count` bytes in `direction`.
    pub fn new(direction: Direction, byte_count: usize) -> Self {
        let segment_count = (byte_count / SEGMENT_BYTES).clamp(1, MAX_SEGMENT_COUNT);
        let length = segment_count * SEGMENT_BYTES - RECORD_OVERHEAD_BYTES - HEADER_BYTES;
        let (payload_length, reply_length) = match direction {
            Direction::Send => (length, 1),
            Direction::Receive => (1, length),
            Direction::Echo => (length, length),
        };
        let mut bytes = vec![0; HEADER_BYTES + payload_length];
        bytes[..2].copy_from_slice(&(payload_length as u16).to_be_bytes());
        bytes[2..4].copy_from_slice(&(reply_length as u16).to_be_bytes());
        aws_lc_rs::rand::fill(&mut bytes[HEADER_BYTES..]).expect("the system has random numbers");
        Self {
            bytes,
            reply_length,
        }
    }

    /// Returns the size of the packets of the chunk or of its reply, whichever is longer.
    pub fn count_wire_bytes(&self) -> u64 {
        count_wire_bytes(self.bytes.len().max(self.reply_length))
    }

    pub fn matches_reply(&self, reply: &[u8]) -> bool {
        let payload = &self.bytes[HEADER_BYTES..];
        let length = payload.len().min(reply.len());
        payload[..length] == reply[..length]
    }
}

/// Returns the lengths of the payload and of the reply.
pub fn parse_header(header: [u8; HEADER_BYTES]) -> (usize, usize) {
    let parse_length = |index: usize| u16::from_be_bytes([header[index], header[index + 1]]).into();
    (parse_length(0), parse_length(2))
}

/// Returns the size of the packets of one write of `length` bytes.
pub fn count_wire_bytes(length: usize) -> u64 {
    to_wire_bytes(length + RECORD_OVERHEAD_BYTES) as u64
}

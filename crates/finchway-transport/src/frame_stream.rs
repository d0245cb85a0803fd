//! A link without the data path, so without credit, timers or checks.
//!
//! Tests, fuzz targets and benchmarks use it to act as a peer that does not follow the protocol.

use std::{io, time::Instant};

use finchway_protocol::{
    cell::{Cell, CellSize},
    frame::{CircuitId, Demand, Frame, MAX_FRAME_SIZE},
    liveness::HeartbeatSender,
    message::{Message, PayloadWriter},
    onion::Onion,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::{tcp_socket::send_pending_ack, tls::TlsStream};

pub struct FrameStream {
    pub stream: TlsStream,
    input: Vec<u8>,
    /// How much of `input` has been returned as frames.
    consumed_length: usize,
    output: Vec<u8>,
    heartbeats: HeartbeatSender,
}

impl FrameStream {
    pub fn new(stream: TlsStream) -> Self {
        Self {
            stream,
            input: Vec::with_capacity(8 * MAX_FRAME_SIZE),
            consumed_length: 0,
            output: Vec::new(),
            heartbeats: HeartbeatSender::new(true, Instant::now()),
        }
    }

    pub fn queue_frame(&mut self, frame: &Frame<'_>) {
        let mut buffer = [0; MAX_FRAME_SIZE];
        let length = frame.encode(&mut buffer);
        self.output.extend(&buffer[..length]);
    }

    pub fn queue_heartbeat(&mut self) {
        if let Some(heartbeat) = self.heartbeats.take_heartbeat(Instant::now()) {
            self.queue_frame(&heartbeat);
        }
    }

    pub fn queue_cell(&mut self, circuit_id: CircuitId, cell: &[u8]) {
        self.queue_frame(&Frame::Cell {
            circuit_id,
            demand: Demand::Low,
            cell,
        });
    }

    /// Queues one cell with those of `messages` that fit it.
    pub fn queue_messages(
        &mut self,
        circuit_id: CircuitId,
        onion: &mut Onion,
        size: CellSize,
        messages: &[Message<'_>],
    ) {
        let mut cell = Cell::zeroed(size);
        let mut writer = PayloadWriter::new(&mut cell[..onion.get_payload_size(size)]);
        for message in messages {
            let _ = writer.append_message(message);
        }
        onion
            .seal_cell(&mut cell)
            .expect("the cell's padding is zero");
        self.queue_cell(circuit_id, &cell);
    }

    /// Sends the queued frames, with a heartbeat as in any write of the data path. Cancel-safe.
    pub async fn flush_frames(&mut self) -> io::Result<()> {
        if !self.output.is_empty() {
            self.queue_heartbeat();
        }
        while !self.output.is_empty() {
            let byte_count = self.stream.write(&self.output).await?;
            self.output.drain(..byte_count);
        }
        self.stream.flush().await
    }

    /// Sends the queued frames, then skips received ones until `select` returns a value. Cancel-safe.
    pub async fn find_frame<T>(
        &mut self,
        mut select: impl FnMut(Frame<'_>) -> Option<T>,
    ) -> io::Result<T> {
        self.flush_frames().await?;
        loop {
            let mut input = &self.input[self.consumed_length..];
            while let Some(frame) = Frame::decode(&mut input).map_err(io::Error::other)? {
                self.consumed_length = self.input.len() - input.len();
                if frame == Frame::AckRequest {
                    send_pending_ack(self.stream.get_socket());
                } else if let Some(value) = select(frame) {
                    return Ok(value);
                }
            }
            self.input
                .drain(..std::mem::take(&mut self.consumed_length));
            if self.stream.read_buf(&mut self.input).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
    }
}

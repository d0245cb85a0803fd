//! Sends low-rate data over the standby too. The receiver takes whichever copy arrives first.

use finchway_protocol::{
    cell::{Cell, CellSize},
    frame::Demand,
    message::{Message, PayloadWriter, StreamId, StreamMessage, StreamToken},
};

use super::Engine;
use crate::{
    circuit::cell_queue::CellBatch,
    command::WorkerCommand,
    stream::state::Side,
    table::{ChannelKey, StreamKey},
};

/// Fits a small cell on a circuit of four hops.
const MAX_DUPLICATE_BYTES: usize = 412;

impl Engine {
    /// Copies what the stream has just sent from `offset` on.
    pub(super) fn send_duplicates(&mut self, key: StreamKey, mut offset: u64) -> Option<()> {
        let stream = &self.streams[key];
        let (id, channel) = stream
            .attachment
            .as_ref()
            .map(|attachment| (attachment.id, &mut self.channels[attachment.channel]))?;
        let (token, standby) = match &stream.side {
            Side::Client(client) => (
                client.token,
                channel.get_multiplexer()?.monitor.get_standby()?,
            ),
            Side::Far(_) => (
                stream.locator,
                *self
                    .shared
                    .standbys
                    .lock()
                    .get(&channel.onion.get_token()?)?,
            ),
        };
        loop {
            let data = self.streams[key]
                .sender
                .get_sent_data(offset)
                .chunks(MAX_DUPLICATE_BYTES)
                .next()?;
            let mut cell = Cell::zeroed(CellSize::Small);
            let is_appended = PayloadWriter::new(&mut cell).append_message(&Message::Duplicate {
                token,
                id,
                offset,
                data,
            });
            assert!(is_appended, "a duplicate fits a small cell");
            offset += data.len() as u64;
            let batch = CellBatch::new(&[&cell], false, self.now).ok()?;
            self.send_command(
                standby.worker,
                WorkerCommand::Forward {
                    key: standby.key,
                    batch,
                    demand: Demand::Low,
                },
            );
        }
    }

    /// Drops a copy that follows a gap, or whose stream is on another worker.
    pub(super) fn handle_duplicate(
        &mut self,
        standby: ChannelKey,
        token: StreamToken,
        id: StreamId,
        mut offset: u64,
        data: &[u8],
    ) -> Option<()> {
        let worker = self.index;
        let key = if self.channels[standby].is_inbound {
            self.shared
                .streams
                .lock()
                .locate_stream(token)
                .ok()
                .filter(|location| location.worker == worker)?
                .key?
        } else {
            let primary = self
                .get_monitor(standby)?
                .get_protected_address()
                .filter(|primary| primary.worker == worker)?;
            *self.get_multiplexer(primary.key)?.streams.get(&id)?
        };
        let stream = self.streams.get_mut(key)?;
        if matches!(&stream.side, Side::Client(client) if client.token != token || !client.has_opened())
        {
            return None;
        }
        let byte_count = stream
            .receiver
            .handle_message(&mut offset, &StreamMessage::Data(data))
            .ok()?;
        self.record_stream_input(key, byte_count, Demand::Low);
        Some(())
    }
}

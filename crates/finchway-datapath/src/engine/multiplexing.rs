//! Passes messages between the end of a circuit and its streams.

use std::time::Duration;

use finchway_protocol::{
    ProtocolError,
    cell::CellSize,
    frame::Demand,
    message::{Message, PayloadWriter, StreamId, StreamMessage},
    reason::ResetReason,
};

use super::Engine;
use crate::{
    circuit::{
        channel::{Channel, Role},
        multiplexer::Multiplexer,
    },
    effect::CircuitUpdate,
    table::ChannelKey,
};

/// With a smaller quantum, or a longer wait for credit, a circuit would send fewer than about
/// five large cells a second. It sends small ones, so that it still moves several times a second.
const MIN_LARGE_CELL_QUANTUM: usize = CellSize::Large.to_bytes();
const MAX_LARGE_CELL_CREDIT_WAIT: Duration = Duration::from_millis(1200);

const SMALL_CELLS_PER_LARGE_CELL: usize = CellSize::Large.to_bytes() / CellSize::Small.to_bytes();

impl Engine {
    pub(super) fn get_multiplexer(&mut self, key: ChannelKey) -> Option<&mut Multiplexer> {
        self.channels.get_mut(key)?.get_multiplexer()
    }

    pub(super) fn handle_payload(
        &mut self,
        key: ChannelKey,
        mut payload: &[u8],
        demand: Demand,
    ) -> Result<(), ProtocolError> {
        let (is_inbound, now) = (self.channels[key].is_inbound, self.now);
        while let Some(message) = Message::decode(&mut payload)?
            && let Some(multiplexer) = self.get_multiplexer(key)
        {
            multiplexer.record_demand(demand, now);
            match message {
                Message::Padding => {}
                Message::Control(message) => {
                    self.report_circuit(key, CircuitUpdate::Message(message))
                }
                Message::Stream(id, StreamMessage::Open(request)) if is_inbound => {
                    multiplexer.check_vacancy(id)?;
                    let handshake_at = multiplexer.handshake_at;
                    self.handle_open(key, id, request, handshake_at)?;
                }
                // A message for an unknown stream crossed its close or its move, and is ignored.
                Message::Stream(id, message) => {
                    if let Some(&stream) = multiplexer.streams.get(&id) {
                        self.handle_stream_message(stream, message, demand)?;
                    }
                }
            }
        }
        Ok(())
    }

    pub(super) fn send_reset(&mut self, key: ChannelKey, id: StreamId, reason: ResetReason) {
        if let Some(multiplexer) = self.get_multiplexer(key) {
            multiplexer.resets.push_back((id, reason));
            self.schedule_channel(key);
        }
    }

    /// Fills the zeroed `cell` of `size` from the circuit's streams. Returns `None` if they had
    /// nothing to send.
    pub(super) fn fill_stream_cell(
        &mut self,
        key: ChannelKey,
        cell: &mut [u8],
        size: CellSize,
        quantum: usize,
    ) -> Option<()> {
        let channel = &mut self.channels[key];
        let mut writer = PayloadWriter::new(&mut cell[..channel.onion.get_payload_size(size)]);
        let demand = self.scheduler.get_demand(channel.flow, self.now);
        let multiplexer = channel.get_multiplexer()?;
        multiplexer.last_used_at = self.now;
        multiplexer.record_demand(demand, self.now);
        // A stream keeps this demand on its next circuit, and may not be the long transfer.
        let demand = match demand {
            Demand::Sustained if multiplexer.streams.len() > 1 => Demand::Backlogged,
            demand => demand,
        };
        while let Some(&(id, reason)) = multiplexer.resets.front()
            && writer.append_message(&Message::Stream(id, StreamMessage::Reset(reason)))
        {
            multiplexer.resets.pop_front();
        }
        let first_stream = multiplexer.ready_streams.front().copied();
        for _ in 0..multiplexer.ready_streams.len() {
            if writer.is_full() {
                break;
            }
            if let Some(stream) = self
                .get_multiplexer(key)
                .and_then(|end| end.ready_streams.pop_front())
            {
                self.write_stream_messages(stream, &mut writer, demand);
            }
        }
        self.get_multiplexer(key)?
            .extend_turn(first_stream, size, quantum);
        (writer.get_length() > 0).then_some(())
    }

    /// A large cell is chosen only if the same data would take as many bytes in small ones.
    pub(super) fn select_cell_size(&self, channel: &Channel, quantum: usize) -> CellSize {
        let Role::End(multiplexer) = &channel.role else {
            return CellSize::Small;
        };
        let next_streams = multiplexer
            .ready_streams
            .iter()
            .take(SMALL_CELLS_PER_LARGE_CELL);
        let sendable_bytes: usize = next_streams
            .map(|&key| self.streams[key].get_sendable_bytes())
            .sum();
        let small_payload_size = channel.onion.get_payload_size(CellSize::Small);
        let is_large = sendable_bytes > (SMALL_CELLS_PER_LARGE_CELL - 1) * small_payload_size
            && quantum >= MIN_LARGE_CELL_QUANTUM
            && multiplexer.last_credit_wait <= MAX_LARGE_CELL_CREDIT_WAIT;
        if is_large {
            CellSize::Large
        } else {
            CellSize::Small
        }
    }
}

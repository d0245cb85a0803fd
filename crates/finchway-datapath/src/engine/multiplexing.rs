//! Passes the messages that the end of a circuit receives to its streams.

use finchway_protocol::{
    ProtocolError,
    cell::CellSize,
    frame::Demand,
    message::{CellContent, ControlMessage, MIN_FREE_LENGTH, Message, StreamId, StreamMessage},
    reason::ResetReason,
};

use super::Engine;
use crate::{
    circuit::{multiplexer::Multiplexer, send_queue::SHARE_UNIT},
    effect::CircuitUpdate,
    table::ChannelKey,
};

impl Engine {
    pub(super) fn get_multiplexer(&mut self, key: ChannelKey) -> Option<&mut Multiplexer> {
        self.channels.get_mut(key)?.get_multiplexer()
    }

    pub(super) fn handle_payload(
        &mut self,
        key: ChannelKey,
        payload: &[u8],
        demand: Demand,
    ) -> Result<(), ProtocolError> {
        let (mut remainder, mut content) = (payload, CellContent::default());
        let (mut message_count, mut share) = (0, (StreamId(0), 0));
        let mut control_length = 0;
        while let Some(message) = Message::decode(&mut remainder)? {
            if let Some(extension) = message.get_extension() {
                self.channels[key]
                    .onion
                    .get_extensions()
                    .require(extension)?;
            }
            match message {
                Message::Stream(id, StreamMessage::Data(data)) => {
                    // The sender's buffer may split a stream's share into two messages.
                    share = (id, usize::from(share.0 == id) * share.1 + data.len());
                    let has_more = remainder.len() <= MIN_FREE_LENGTH
                        || (demand != Demand::Low && share.1.is_multiple_of(SHARE_UNIT));
                    self.record_cell_boundary(key, id, has_more);
                }
                // Each one costs an effect and an allocation.
                Message::Control(_) if message_count > 0 => {
                    return Err(ProtocolError::Unexpected(
                        "a control message that does not start its cell",
                    ));
                }
                Message::Control(_) => control_length = payload.len() - remainder.len(),
                _ => {}
            }
            message_count += 1;
            content.record_message(&message);
            self.handle_message(key, message, content, demand)?;
        }
        let channel = &mut self.channels[key];
        let small_length = channel.onion.get_payload_size(CellSize::Small);
        let Some(multiplexer) = channel.get_multiplexer() else {
            return Ok(());
        };
        if multiplexer.is_client() {
            let is_large = payload.len() > small_length;
            let needs_large_cell =
                content.data_length > 3 * small_length || control_length > small_length;
            if message_count == 0 || (is_large && !needs_large_cell) {
                return Err(ProtocolError::Unexpected(
                    "a cell that its content does not need",
                ));
            }
            multiplexer.input_filter.check_cell(
                content,
                self.now + self.suspended_duration - multiplexer.requested_at,
            )?;
        }
        multiplexer
            .monitor
            .record_cell(content, demand != Demand::Low, self.now);
        multiplexer.measure_queue(content.has_data() && demand != Demand::Low, self.now);
        if let Some(standby) = multiplexer
            .monitor
            .take_used_standby(content.needs_receipt, self.now)
        {
            self.set_standby(key, standby);
        }
        Ok(())
    }

    fn record_cell_boundary(&mut self, key: ChannelKey, id: StreamId, has_filled_cell: bool) {
        if let Some(multiplexer) = self.get_multiplexer(key)
            && let Some(&stream) = multiplexer.streams.get(&id)
        {
            let traffic = &mut self.streams[stream].traffic;
            traffic.record_cell_boundary(has_filled_cell, self.now);
        }
    }

    fn handle_message(
        &mut self,
        key: ChannelKey,
        message: Message<'_>,
        content: CellContent,
        demand: Demand,
    ) -> Result<(), ProtocolError> {
        let now = self.now;
        let Some(multiplexer) = self.get_multiplexer(key) else {
            return Ok(());
        };
        let is_client = multiplexer.is_client();
        match message {
            Message::Control(message) => {
                if is_client {
                    multiplexer.input_filter.check_control_message()?;
                    let is_extended = matches!(message, ControlMessage::Extended(_));
                    multiplexer.monitor.is_extending &= is_extended;
                    multiplexer.early_cells = is_extended.then(Vec::new);
                } else if let ControlMessage::Extend { .. } = message {
                    multiplexer.monitor.record_extend_request();
                }
                self.report_circuit(key, CircuitUpdate::Message(message));
            }
            Message::Stream(_, StreamMessage::Data([])) => {
                return Err(ProtocolError::Unexpected("empty data"));
            }
            Message::Stream(id, StreamMessage::Open(request)) if !is_client => {
                self.handle_open(key, id, request, None)?;
            }
            Message::Stream(id, StreamMessage::Reopen(request, previous_id)) if !is_client => {
                self.handle_open(key, id, request, Some(previous_id))?;
            }
            Message::Stream(id, message) => {
                if let Some(&stream) = multiplexer.streams.get(&id) {
                    self.handle_stream_message(stream, message, demand)?;
                } else if let Some(input) = multiplexer.get_early_input(id) {
                    input.push_message(&message)?;
                } else if is_client {
                    self.absorb_message(key, id, &message, demand)?;
                }
            }
            Message::Probe => multiplexer.monitor.prober.handle_probe(content, now),
            Message::Receipt {
                probe_count,
                delay_micros,
            } => self.handle_receipt(key, probe_count, delay_micros)?,
            Message::Protect(token) if !is_client => self.handle_protect(key, token),
            Message::MoveRequest(request) if is_client => self.handle_move_request(key, request),
            _ => {
                return Err(ProtocolError::Unexpected(
                    "a message in the wrong direction",
                ));
            }
        }
        Ok(())
    }

    /// Takes a message that has crossed the move or the close of a client's stream.
    fn absorb_message(
        &mut self,
        key: ChannelKey,
        id: StreamId,
        message: &StreamMessage<'_>,
        demand: Demand,
    ) -> Result<(), ProtocolError> {
        let Some(multiplexer) = self.channels[key].get_multiplexer() else {
            return Ok(());
        };
        let data_length = match message {
            StreamMessage::Data(data) => data.len() as u64,
            _ => 0,
        };
        let mut is_stale = data_length > 0 && demand != Demand::Low;
        // Unlike a stalled transfer, a stream that has left such a circuit will not return to it.
        let is_unrelated_bulk = is_stale
            && !(multiplexer.streams.is_empty() && multiplexer.monitor.prober.is_receiving_bulk());
        if let Some(&mut (stream_key, ref mut offset)) = multiplexer.absorb_message(id, message)?
            && let Some(stream) = self.streams.get_mut(stream_key)
        {
            // Its present circuit is shared or old, so repeating a few kilobytes can take seconds.
            let has_left_bulk = is_unrelated_bulk
                && !stream.traffic.is_transfer()
                && (stream.attachment.as_ref()).is_some_and(|attachment| attachment.channel != key);
            if !has_left_bulk && stream.takes_earlier_data(key, offset.saturating_add(data_length))
            {
                let byte_count = stream.receiver.handle_message(offset, message)?;
                self.record_stream_input(stream_key, byte_count, demand);
                return Ok(());
            }
            multiplexer.remove_departed_stream(stream_key);
            is_stale = true;
        }
        if is_stale && multiplexer.streams.is_empty() {
            multiplexer.monitor.prober.record_stale_input(self.now);
        }
        Ok(())
    }

    pub(super) fn send_reset(&mut self, key: ChannelKey, id: StreamId, reason: ResetReason) {
        if let Some(multiplexer) = self.get_multiplexer(key) {
            multiplexer.queue_reset(id, reason);
            self.schedule_channel(key);
        }
    }
}

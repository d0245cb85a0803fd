//! Passes the messages that the end of a circuit receives to its streams.

use finchway_protocol::{
    ProtocolError,
    cell::{Cell, CellSize},
    frame::Demand,
    message::{CellContent, ControlMessage, MIN_FREE_LENGTH, Message, StreamId, StreamMessage},
    onion::CircuitToken,
    reason::ResetReason,
};

use super::Sessions;
use crate::{
    circuit::send_queue::SHARE_UNIT,
    command::IncomingOpen,
    effect::CircuitUpdate,
    engine::{context::Context, forwarder::Forwarder},
    table::ChannelKey,
};

impl Sessions {
    /// Decrypts and dispatches the `cells` of a circuit that ends here.
    pub fn open_cells(
        &mut self,
        key: ChannelKey,
        cells: &[&[u8]],
        demand: Demand,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) -> Result<(), ProtocolError> {
        for cell in cells {
            let Some(channel) = forwarder.get(key) else {
                break;
            };
            channel.prefetch_end();
            if let Some(multiplexer) = forwarder.get_multiplexer(key)
                && multiplexer.defer_early_cell(cell)?
            {
                continue;
            }
            let mut cell = Cell::copy_from(cell)?;
            let payload = forwarder.open_cell(key, &mut cell)?;
            self.handle_payload(key, payload, demand, forwarder, context)?;
        }
        self.update_monitor(key, forwarder, context);
        Ok(())
    }

    /// Opens the cells that have arrived while the client verified the latest hop's handshake.
    pub fn open_early_cells(
        &mut self,
        key: ChannelKey,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) -> Result<(), ProtocolError> {
        let cells = forwarder
            .get_multiplexer(key)
            .and_then(|end| end.early_cells.take());
        (cells.into_iter().flatten())
            .try_for_each(|cell| self.open_cells(key, &[&cell], Demand::Low, forwarder, context))
    }

    fn handle_payload(
        &mut self,
        key: ChannelKey,
        payload: &[u8],
        demand: Demand,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) -> Result<(), ProtocolError> {
        let (mut remainder, mut content) = (payload, CellContent::default());
        let (mut message_count, mut share) = (0, (StreamId(0), 0));
        let mut control_length = 0;
        while let Some(message) = Message::decode(&mut remainder)? {
            if let Some(extension) = message.get_extension() {
                forwarder[key].onion.get_extensions().require(extension)?;
            }
            #[cfg(test)]
            if let Some(messages) = &mut context.received_messages {
                messages.push(format!("{message:?}"));
            }
            match message {
                Message::Stream(id, StreamMessage::Data(data)) => {
                    // The sender's buffer may split a stream's share into two messages.
                    share = (id, usize::from(share.0 == id) * share.1 + data.len());
                    let has_more = remainder.len() <= MIN_FREE_LENGTH
                        || (demand != Demand::Low && share.1.is_multiple_of(SHARE_UNIT));
                    self.record_cell_boundary(key, id, has_more, forwarder, context);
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
            self.handle_message(key, message, content, demand, forwarder, context)?;
        }
        let small_length = forwarder[key].onion.get_payload_size(CellSize::Small);
        let Some(multiplexer) = forwarder.get_multiplexer(key) else {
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
                context.now + context.suspended_duration - multiplexer.requested_at,
            )?;
        }
        multiplexer
            .monitor
            .record_cell(content, demand != Demand::Low, context.now);
        if let Some(window) = &mut multiplexer.bulk_window {
            window.record_input(content.data_length);
        }
        multiplexer.measure_queue(content.has_data() && demand != Demand::Low, context.now);
        if let Some(standby) = multiplexer
            .monitor
            .take_used_standby(content.needs_receipt, context.now)
        {
            self.set_standby(key, standby, forwarder, context);
        }
        Ok(())
    }

    fn record_cell_boundary(
        &mut self,
        key: ChannelKey,
        id: StreamId,
        has_filled_cell: bool,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        if let Some(multiplexer) = forwarder.get_multiplexer(key)
            && let Some(&stream) = multiplexer.streams.get(&id)
        {
            let traffic = &mut self.streams[stream].traffic;
            traffic.record_cell_boundary(has_filled_cell, context.now);
        }
    }

    fn handle_message(
        &mut self,
        key: ChannelKey,
        message: Message<'_>,
        content: CellContent,
        demand: Demand,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) -> Result<(), ProtocolError> {
        let now = context.now;
        let Some(multiplexer) = forwarder.get_multiplexer(key) else {
            return Ok(());
        };
        let is_client = multiplexer.is_client();
        match message {
            Message::Control(message) => {
                if is_client {
                    multiplexer.check_answer(&message, now + context.suspended_duration)?;
                } else if let ControlMessage::Extend { .. } = message {
                    multiplexer.monitor.record_extend_request();
                }
                context.report_circuit(key, CircuitUpdate::Message(message));
            }
            Message::Stream(_, StreamMessage::Data([])) => {
                return Err(ProtocolError::Unexpected("empty data"));
            }
            Message::Stream(id, StreamMessage::Open(request)) if !is_client => {
                self.handle_open(
                    key,
                    IncomingOpen {
                        id,
                        request,
                        previous_id: None,
                    },
                    forwarder,
                    context,
                )?;
            }
            Message::Stream(id, StreamMessage::Reopen(request, previous_id)) if !is_client => {
                self.handle_open(
                    key,
                    IncomingOpen {
                        id,
                        request,
                        previous_id: Some(previous_id),
                    },
                    forwarder,
                    context,
                )?;
            }
            Message::Stream(id, message) => {
                if let Some(&stream) = multiplexer.streams.get(&id) {
                    self.handle_stream_message(stream, message, demand, forwarder, context)?;
                } else if let Some(input) = multiplexer.get_early_input(id) {
                    input.push_message(&message)?;
                } else if is_client {
                    self.absorb_message(key, id, &message, demand, forwarder, context)?;
                }
            }
            Message::Probe => multiplexer.monitor.prober.handle_probe(content, now),
            Message::Receipt {
                probe_count,
                delay_micros,
            } => self.handle_receipt(key, probe_count, delay_micros, forwarder, context)?,
            Message::Protect(token) if !is_client => {
                let token = CircuitToken(multiplexer.token_scope.convert_token(token.0));
                self.handle_protect(key, token, forwarder, context)
            }
            Message::MoveRequest(request) if is_client => {
                self.handle_move_request(key, request, forwarder, context)
            }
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
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) -> Result<(), ProtocolError> {
        let Some(multiplexer) = forwarder.get_multiplexer(key) else {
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
                self.record_stream_input(stream_key, byte_count, demand, context);
                return Ok(());
            }
            multiplexer.remove_departed_stream(stream_key);
            is_stale = true;
        }
        if is_stale && multiplexer.streams.is_empty() {
            multiplexer.monitor.prober.record_stale_input(context.now);
        }
        Ok(())
    }

    pub fn send_reset(
        &mut self,
        key: ChannelKey,
        id: StreamId,
        reason: ResetReason,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        if let Some(multiplexer) = forwarder.get_multiplexer(key) {
            multiplexer.queue_reset(id, reason);
            self.schedule_messages(key, forwarder, context);
        }
    }
}

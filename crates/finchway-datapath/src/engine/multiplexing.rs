//! Passes the messages that the end of a circuit receives to its streams.

use finchway_protocol::{
    ProtocolError,
    frame::Demand,
    message::{Message, StreamId, StreamMessage},
    reason::ResetReason,
};

use super::Engine;
use crate::{circuit::multiplexer::Multiplexer, effect::CircuitUpdate, table::ChannelKey};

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
            multiplexer.send_queue.record_demand(demand, now);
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
}

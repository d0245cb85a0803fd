//! The far end's side of opening and resuming a stream.

use std::time::Duration;

use finchway_protocol::{
    ProtocolError,
    frame::Demand,
    message::{MAX_HOST_LENGTH, OpenRequest, StreamId, StreamMessage, Target},
    reason::ResetReason,
};

use super::Engine;
use crate::{
    command::{Arrival, StreamAction, WorkerCommand},
    effect::CircuitUpdate,
    memory::Permit,
    socket::{Pacing, Socket},
    statistics::EvictionReason,
    stream::{
        connection::Connection,
        ending::EndingEvent,
        far_end::FarEnd,
        state::{Side, StreamState},
    },
    table::{Address, ChannelKey, StreamKey},
};

impl Engine {
    pub(super) fn connect_far_stream(
        &mut self,
        key: StreamKey,
        socket: Socket,
        pacing: Pacing,
        permit: Permit,
    ) {
        let stream = &mut *self.streams[key];
        let (Side::Far(far_end), None) = (&mut stream.side, &stream.connection) else {
            return;
        };
        far_end.permit = Some(permit);
        stream.connection = Some(Connection::new(socket, pacing));
        if self.register_connection(key) {
            self.deliver_stream_data(key);
        }
    }

    pub(super) fn handle_open(
        &mut self,
        channel: ChannelKey,
        id: StreamId,
        request: OpenRequest,
        previous_id: Option<StreamId>,
    ) -> Result<(), ProtocolError> {
        if !self.channels[channel].allows_streams() {
            return Err(ProtocolError::Unexpected("a stream at this position"));
        }
        let Some(multiplexer) = self.get_multiplexer(channel) else {
            return Ok(());
        };
        multiplexer.check_vacancy(id)?;
        let round_trip = Duration::from_millis(request.round_trip_ms.into());
        multiplexer.monitor.prober.assume_round_trip(round_trip);
        if let Some(target) = &request.target
            && let Some(sent_at) = multiplexer.decode_send_time(request.send_time_ms)
        {
            if target.host.len() > MAX_HOST_LENGTH {
                return Err(ProtocolError::LimitExceeded {
                    name: "host name bytes",
                    limit: MAX_HOST_LENGTH,
                });
            }
            let mut registry = self.shared.streams.lock();
            let is_new = registry.claim_token(request.token, self.index, sent_at, self.now);
            if request.epoch > 0 {
                registry.record_repeated_open(request.token, self.channels[channel].name, self.now);
            }
            drop(registry);
            if is_new {
                self.create_far_stream(channel, id, &request, target.clone());
                return Ok(());
            }
        }
        if request.epoch > 0
            && let Some(multiplexer) = self.get_multiplexer(channel)
        {
            multiplexer.insert_arriving_stream(id);
        }
        let circuit = self.to_address(channel);
        let token = request.token;
        let action = StreamAction::Resume {
            circuit,
            id,
            request,
            previous_id,
        };
        self.send_command(self.index, WorkerCommand::Stream(token, Box::new(action)));
        Ok(())
    }

    fn create_far_stream(
        &mut self,
        channel: ChannelKey,
        id: StreamId,
        request: &OpenRequest,
        target: Target,
    ) {
        let far_end = FarEnd::new(request.epoch);
        let mut stream = StreamState::new(request.token, Side::Far(far_end), self.now);
        stream.epoch = request.epoch;
        let key = self
            .insert_stream(stream)
            .expect("the stream has no socket to register");
        self.confirm_attachment(key, channel, id, request, None);
        if self
            .get_multiplexer(channel)
            .is_some_and(|multiplexer| multiplexer.is_released())
        {
            return self.reject_stream(key, ResetReason::Overloaded);
        }
        self.report_circuit(
            channel,
            CircuitUpdate::StreamRequested {
                token: request.token,
                target,
            },
        );
    }

    /// Closes the stream for the control plane, which may give an open failure as `reason`.
    pub(super) fn reject_stream(&mut self, key: StreamKey, reason: ResetReason) {
        let Some(stream) = self.streams.get(key) else {
            return;
        };
        let reason = if reason.is_open_failure() && stream.connection.is_some() {
            ResetReason::ConnectionReset
        } else {
            (self.shared.streams.lock()).select_answer(stream.locator, stream.epoch, reason)
        };
        self.close_stream(key, Err(reason));
    }

    /// Runs on the stream's worker, which need not be that of `circuit`.
    pub(super) fn resume_far_stream(
        &mut self,
        key: Result<StreamKey, ResetReason>,
        circuit: Address,
        id: StreamId,
        request: &OpenRequest,
        previous_id: Option<StreamId>,
    ) {
        // A stream that has failed remains only to deliver what it has received.
        let key = key.and_then(|key| self.streams[key].get_failure_reason().map_or(Ok(key), Err));
        let reason = match key {
            Ok(key) if request.epoch > self.streams[key].epoch => {
                let stream = &mut *self.streams[key];
                if let Side::Far(far_end) = &mut stream.side {
                    far_end.record_resume(request, stream.epoch);
                }
                stream.epoch = request.epoch;
                self.statistics.resume_count += 1;
                return self.transfer_stream(
                    key,
                    circuit,
                    Arrival::ConfirmOpen(id, Box::new(request.clone()), previous_id),
                );
            }
            // The request was delayed on a circuit that the client has left.
            Ok(_) => ResetReason::UnknownToken,
            // A first attempt has delivered nothing, so the client may try another circuit.
            Err(_) if request.epoch == 0 => ResetReason::Busy,
            Err(reason) => {
                (self.shared.streams.lock()).select_answer(request.token, request.epoch, reason)
            }
        };
        self.send_command(
            circuit.worker,
            WorkerCommand::Reset {
                key: circuit.key,
                id,
                reason,
            },
        );
    }

    /// Attaches the stream, or leaves it detached if the circuit is gone.
    pub(super) fn confirm_attachment(
        &mut self,
        key: StreamKey,
        channel: ChannelKey,
        id: StreamId,
        request: &OpenRequest,
        previous_id: Option<StreamId>,
    ) {
        let Some(multiplexer) = self.get_multiplexer(channel) else {
            return;
        };
        let early_input = multiplexer.take_early_input(id);
        let vacancy = multiplexer.check_vacancy(id);
        if self.streams[key].connection.is_some()
            && let Some(multiplexer) = self.get_multiplexer(channel)
        {
            multiplexer.record_resume();
        }
        let stream = &mut self.streams[key];
        if let Err(error) = vacancy.and_then(|()| stream.sender.rewind_to(request.resume_point)) {
            return self.reject_circuit_input(channel, error);
        }
        if let (Side::Far(far_end), Some(id)) = (&stream.side, previous_id)
            && let Some(offset) = far_end.find_sent_offset(self.channels[channel].name, id)
        {
            stream.sender.skip_to(offset);
        }
        stream.record_confirmation();
        stream.handle_ending_event(EndingEvent::Rewound, self.now);
        let confirmation = StreamMessage::Opened(stream.receiver.take_resume_point());
        self.attach_stream(key, channel, id, confirmation, request.send_offset);
        for message in early_input.iter_messages() {
            if self.streams[key].attachment.is_some()
                && let Err(error) = self.handle_stream_message(key, message, Demand::Low)
            {
                self.reject_circuit_input(channel, error);
            }
            self.deliver_updated_streams();
        }
    }

    /// Requests a receipt for a confirmation in the cell that is being written.
    pub(super) fn mark_confirmation(&mut self, key: StreamKey) {
        let stream = &mut *self.streams[key];
        if let (Side::Far(_), Some(attachment)) = (&stream.side, &mut stream.attachment)
            && attachment.confirmation_probe.is_none()
            && !attachment.is_opening()
            && let Some(multiplexer) = self.channels[attachment.channel].get_multiplexer()
        {
            attachment.confirmation_probe = Some(multiplexer.monitor.prober.require_probe());
        }
    }

    pub(super) fn close_expendable_streams(&mut self) {
        for key in self.streams.collect_key_slice(0, 1) {
            if self.streams[key].is_drain_expendable(self.now) {
                self.evict_stream(key, EvictionReason::DrainTimeout);
            } else if self.streams[key].is_expendable(self.now) {
                self.fail_stream(key, self.streams[key].get_expiry_reason());
            }
        }
    }
}

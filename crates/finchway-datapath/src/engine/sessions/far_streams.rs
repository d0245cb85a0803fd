//! The far end's side of opening and resuming a stream.

use std::{net::IpAddr, time::Duration};

use finchway_protocol::{
    ProtocolError,
    extension::Extension,
    frame::Demand,
    message::{MAX_HOST_LENGTH, StreamMessage, Target},
    reason::ResetReason,
};

use super::Sessions;
use crate::{
    command::{Arrival, IncomingOpen, StreamAction, WorkerCommand},
    effect::CircuitUpdate,
    engine::{context::Context, forwarder::Forwarder},
    memory::Permit,
    statistics::EvictionReason,
    stream::{
        attachment::Attachment,
        connection::Connection,
        ending::EndingEvent,
        far_end::FarEnd,
        state::{Side, StreamState},
        token_scope::TokenScope,
    },
    table::{Address, ChannelKey, StreamKey},
};

impl Sessions {
    pub(super) fn connect_far_stream(
        &mut self,
        key: StreamKey,
        connection: Connection,
        permit: Permit,
        resolved_address: Option<IpAddr>,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        let stream = &mut *self.streams[key];
        let (Side::Far(far_end), None) = (&mut stream.side, &stream.connection) else {
            return;
        };
        (far_end.permit, far_end.resolved_address) = (Some(permit), resolved_address);
        let channel = stream.attachment.as_ref().map(|to| to.channel);
        far_end.record_attachment(channel.map(|channel| context.to_address(channel)));
        stream.connection = Some(connection);
        self.report_resolved_address(key, forwarder);
        if self.register_connection(key, forwarder, context) {
            self.deliver_stream_data(key, forwarder, context);
        }
    }

    /// Adds the address to a confirmation that has not been sent yet.
    fn report_resolved_address(&mut self, key: StreamKey, forwarder: &Forwarder) {
        let stream = &mut *self.streams[key];
        if let (Side::Far(far_end), Some(attachment)) = (&stream.side, &mut stream.attachment)
            && let Some(address) = far_end.resolved_address
            && (forwarder[attachment.channel].onion.get_extensions())
                .contains(Extension::ConnectedAddress)
        {
            attachment.add_resolved_address(address);
        }
    }

    pub(super) fn handle_open(
        &mut self,
        channel: ChannelKey,
        mut open: IncomingOpen,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) -> Result<(), ProtocolError> {
        if !forwarder[channel].allows_streams() {
            return Err(ProtocolError::Unexpected("a stream at this position"));
        }
        let Some(multiplexer) = forwarder.get_multiplexer(channel) else {
            return Ok(());
        };
        let scope = multiplexer.token_scope;
        open.request.token.0 = scope.convert_token(open.request.token.0);
        let (id, request) = (open.id, &open.request);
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
            let mut registry = context.shared.streams.lock();
            let is_new = registry.claim_token(request.token, context.index, sent_at, context.now);
            if request.epoch > 0 {
                registry.record_repeated_open(request.token, forwarder[channel].name, context.now);
            }
            drop(registry);
            if is_new {
                return self.create_far_stream(
                    channel,
                    &open,
                    target.clone(),
                    scope,
                    forwarder,
                    context,
                );
            }
        }
        if request.epoch > 0
            && let Some(multiplexer) = forwarder.get_multiplexer(channel)
        {
            multiplexer.insert_arriving_stream(id);
        }
        let circuit = context.to_address(channel);
        let token = request.token;
        let action = StreamAction::Resume(circuit, open);
        context.send_command(
            context.index,
            WorkerCommand::Stream(token, Box::new(action)),
        );
        Ok(())
    }

    fn create_far_stream(
        &mut self,
        channel: ChannelKey,
        open: &IncomingOpen,
        target: Target,
        scope: TokenScope,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) -> Result<(), ProtocolError> {
        let request = &open.request;
        let has_memory = context.memory.admits_stream(self.len());
        let mut far_end = FarEnd::new(request.epoch);
        far_end.token_scope = scope;
        let mut stream = StreamState::new(request.token, Side::Far(far_end), context.now);
        stream.epoch = request.epoch;
        let key = self
            .insert_stream(stream, forwarder, context)
            .expect("the stream has no socket to register");
        let admission = forwarder.admit_new_stream(channel, context);
        let result = self.confirm_attachment(key, channel, open, forwarder, context);
        if admission.is_err()
            || result.is_err()
            || forwarder
                .get_multiplexer(channel)
                .is_some_and(|end| end.is_released())
        {
            let reason = match admission {
                Err(refusal) if refusal.is_momentary() => ResetReason::Busy,
                _ => ResetReason::Overloaded,
            };
            self.reject_stream(key, reason, forwarder, context);
            return result;
        }
        context.report_circuit(
            channel,
            CircuitUpdate::StreamRequested {
                token: request.token,
                target,
                has_memory,
            },
        );
        Ok(())
    }

    /// Closes the stream for the control plane, which may give an open failure as `reason`.
    pub(super) fn reject_stream(
        &mut self,
        key: StreamKey,
        reason: ResetReason,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        let Some(stream) = self.streams.get(key) else {
            return;
        };
        let reason = if reason.is_open_failure() && stream.connection.is_some() {
            ResetReason::ConnectionReset
        } else {
            (context.shared.streams.lock()).select_answer(stream.locator, stream.epoch, reason)
        };
        self.close_stream(key, Err(reason), forwarder, context);
    }

    /// Runs on the stream's worker, which need not be that of `circuit`.
    pub(super) fn resume_far_stream(
        &mut self,
        key: Result<StreamKey, ResetReason>,
        circuit: Address,
        open: IncomingOpen,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        let (id, request) = (open.id, &open.request);
        // A stream that has failed remains only to deliver what it has received.
        let key = key.and_then(|key| self.streams[key].get_failure_reason().map_or(Ok(key), Err));
        let reason = match key {
            Ok(key) if request.epoch > self.streams[key].epoch => {
                let stream = &mut *self.streams[key];
                if let Side::Far(far_end) = &mut stream.side {
                    far_end.record_resume(request, stream.epoch);
                }
                stream.epoch = request.epoch;
                context.statistics.resume_count += 1;
                return self.transfer_stream(
                    key,
                    circuit,
                    Arrival::ConfirmOpen(Box::new(open)),
                    forwarder,
                    context,
                );
            }
            // The request was delayed on a circuit that the client has left.
            Ok(_) => ResetReason::UnknownToken,
            // A first attempt has delivered nothing, so the client may try another circuit.
            Err(_) if request.epoch == 0 => ResetReason::Busy,
            Err(reason) => {
                (context.shared.streams.lock()).select_answer(request.token, request.epoch, reason)
            }
        };
        context.send_command(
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
        open: &IncomingOpen,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) -> Result<(), ProtocolError> {
        let (id, request) = (open.id, &open.request);
        let Some(multiplexer) = forwarder.get_multiplexer(channel) else {
            return Ok(());
        };
        let early_input = multiplexer.take_early_input(id);
        let vacancy = multiplexer.check_vacancy(id);
        if self.streams[key].connection.is_some()
            && let Some(multiplexer) = forwarder.get_multiplexer(channel)
        {
            multiplexer.record_resume();
        }
        let stream = &mut self.streams[key];
        vacancy?;
        stream.sender.rewind_to(request.resume_point)?;
        if let (Side::Far(far_end), Some(id)) = (&stream.side, open.previous_id)
            && let Some(offset) = far_end.find_sent_offset(forwarder[channel].name, id)
        {
            stream.sender.skip_to(offset);
        }
        stream.record_confirmation();
        stream.handle_ending_event(EndingEvent::Rewound, context.now);
        let confirmation = StreamMessage::Opened(stream.receiver.take_resume_point());
        self.attach_stream(
            key,
            Attachment::new(channel, id, confirmation, request.send_offset),
            forwarder,
            context,
        );
        if request.target.is_some() {
            self.report_resolved_address(key, forwarder);
        }
        for message in early_input.iter_messages() {
            if self.streams[key].attachment.is_some() {
                self.handle_stream_message(key, message, Demand::Low, forwarder, context)?;
            }
            self.deliver_updated_streams(forwarder, context);
        }
        Ok(())
    }

    /// Requests a receipt for a confirmation in the cell that is being written.
    pub(super) fn mark_confirmation(&mut self, key: StreamKey, forwarder: &mut Forwarder) {
        let stream = &mut *self.streams[key];
        if let (Side::Far(_), Some(attachment)) = (&stream.side, &mut stream.attachment)
            && attachment.confirmation_probe.is_none()
            && !attachment.is_opening()
            && let Some(multiplexer) = forwarder.get_multiplexer(attachment.channel)
        {
            attachment.confirmation_probe = Some(multiplexer.monitor.prober.require_probe());
        }
    }

    /// Returns whether a stream that is shutting down still awaits its client's first receipt since
    /// then, or since its move. Data that the client had accepted earlier may be on a stalled circuit.
    pub(super) fn request_shutdown_receipt(
        &mut self,
        key: StreamKey,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) -> bool {
        let stream = &*self.streams[key];
        if !stream.needs_shutdown_receipt() {
            return false;
        }
        let Some(attachment) = &stream.attachment else {
            return false;
        };
        let (channel, confirmation_probe) = (attachment.channel, attachment.confirmation_probe);
        let Some(multiplexer) = forwarder.get_multiplexer(channel) else {
            return false;
        };
        // A client closes the circuit after a few probes that it has not caused.
        let is_new = multiplexer.shutdown_probe.is_none();
        let prober = &mut multiplexer.monitor.prober;
        let number = *(multiplexer.shutdown_probe).get_or_insert_with(|| prober.require_probe());
        let awaits_receipt =
            number.max(confirmation_probe.unwrap_or(0)) > prober.get_answered_probe_count();
        if is_new {
            self.schedule_messages(channel, forwarder, context);
        }
        awaits_receipt
    }

    pub fn close_expendable_streams(&mut self, forwarder: &mut Forwarder, context: &mut Context) {
        for key in self.streams.collect_key_slice(0, 1) {
            self.close_if_expendable(key, forwarder, context);
        }
    }

    pub(super) fn close_if_expendable(
        &mut self,
        key: StreamKey,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        if self.streams[key].is_drain_expendable(context.now) {
            self.evict_stream(key, EvictionReason::DrainTimeout, forwarder, context);
        } else if self.streams[key].is_expendable(context.now) {
            self.fail_stream(
                key,
                self.streams[key].get_expiry_reason(),
                forwarder,
                context,
            );
        }
    }
}

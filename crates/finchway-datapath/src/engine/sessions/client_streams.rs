//! The client's side of opening and resuming a stream.

use std::time::Instant;

use finchway_protocol::{
    ProtocolError,
    message::{OpenRequest, ResumePoint, StreamId, StreamMessage, StreamToken},
    reason::ResetReason,
    stream::MIN_WINDOW,
};
use finchway_scheduler::priority::Backlog;
use rand::RngExt;

use super::Sessions;
use crate::{
    command::{Arrival, NewStream, WorkerCommand},
    effect::Effect,
    engine::{context::Context, forwarder::Forwarder},
    history::StreamChange,
    socket::Pacing,
    stream::{
        attachment::Attachment,
        client_end::{ClientEnd, StreamEvent},
        connection::Connection,
        ending::EndingEvent,
        state::{Side, StreamState},
        traffic::BURST_BYTES,
    },
    table::{Address, ChannelKey, StreamKey},
};

/// A move's first flight ranks as low-rate, so that of an upload only fills the cell of its `Open`.
const MAX_UNCONFIRMED_TRANSFER_BYTES: u64 = 256;

impl Sessions {
    pub fn create_client_stream(
        &mut self,
        request: NewStream,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        let NewStream {
            locator,
            io,
            target,
            early_data,
            success_reply,
        } = request;
        let end = ClientEnd::new(
            locator,
            StreamToken(context.rng.random()),
            target,
            success_reply,
            context.now,
        );
        let is_rejected = self.is_resetting_streams && !end.is_for_descriptor();
        let mut stream = StreamState::new(locator, Side::Client(Box::new(end)), context.now);
        stream.connection = Some(Connection::new(io, Pacing::Unpaced));
        stream.sender.push_data(&early_data);
        stream.sender.hold_end(true);
        if let Some(key) = self.insert_stream(stream, forwarder, context)
            && is_rejected
        {
            self.close_stream(key, Err(ResetReason::ConnectionReset), forwarder, context);
        }
    }

    pub(super) fn attach_client_stream(
        &mut self,
        key: StreamKey,
        circuit: Address,
        attach_count: u32,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        if self.streams[key].needs_circuit()
            && let Side::Client(client) = &mut self.streams[key].side
            && client.accept_attach_request(attach_count)
        {
            self.prepare_move(key, forwarder, context);
            self.transfer_stream(key, circuit, Arrival::SendOpen, forwarder, context);
        }
    }

    pub fn reset_streams(&mut self, forwarder: &mut Forwarder, context: &mut Context) {
        self.is_resetting_streams = true;
        for key in self.streams.collect_key_slice(0, 1) {
            self.maintain_stream(key, forwarder, context);
        }
    }

    /// Resets the stream once its application has taken what was received, and its far end at once.
    pub(super) fn abandon_stream(
        &mut self,
        key: StreamKey,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        let event = EndingEvent::Aborted(ResetReason::ConnectionReset);
        self.streams[key].handle_ending_event(event, context.now);
        self.deliver_stream_data(key, forwarder, context);
    }

    pub(super) fn stop_receiving(
        &mut self,
        key: StreamKey,
        is_orderly: bool,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        self.streams[key]
            .handle_ending_event(EndingEvent::ApplicationLeft { is_orderly }, context.now);
        self.update_stream(key, forwarder, context);
    }

    /// Gives up the socket of a stream that remains only to carry its reset.
    pub(super) fn release_application(&mut self, key: StreamKey, context: &mut Context) {
        self.deregister_connection(key, context);
        let stream = &mut *self.streams[key];
        stream.update_close_mode();
        if let Side::Client(client) = &mut stream.side
            && let Some(mut connection) = stream.connection.take()
        {
            let updates = [
                client.confirm_possible_open(&mut connection),
                Some(client.create_update(StreamEvent::Released)),
            ];
            context
                .effects
                .extend(updates.into_iter().flatten().map(Effect::Stream));
        }
    }

    /// Relates the data sent so far to the circuit's probes, so that a move need not repeat it.
    pub(super) fn mark_sent_data(
        &mut self,
        key: StreamKey,
        forwarder: &mut Forwarder,
        now: Instant,
    ) {
        let stream = &mut *self.streams[key];
        if let (Side::Client(client), Some(attachment)) = (&mut stream.side, &mut stream.attachment)
            && let Some(multiplexer) = forwarder.get_multiplexer(attachment.channel)
        {
            let prober = &multiplexer.monitor.prober;
            // A receipt does not show that the far end has accepted the open.
            if !client.is_awaiting_confirmation()
                && let Some(offset) =
                    attachment.take_received_offset(prober.get_answered_probe_count())
            {
                client.raise_confirmed_offset(offset);
            }
            attachment.add_mark(prober, stream.sender.get_next_offset(), now);
        }
    }

    /// Tells the client if one of its streams should leave the queue of other streams' cells.
    pub(super) fn report_blocking(
        &mut self,
        key: StreamKey,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        let stream = &mut *self.streams[key];
        let (Side::Client(client), Some(attachment)) = (&stream.side, &stream.attachment) else {
            return;
        };
        let channel = &forwarder[attachment.channel];
        // No move avoids a wait for the client's own uplink, and each one restarts that wait.
        let is_move_unsent =
            stream.epoch > 0 && attachment.is_opening() && channel.get_backlog() == Backlog::Ready;
        let link_delay = (context.egress.get_sample(channel.socket_index)).compute_queue_delay();
        let has_credit = channel.get_backlog() != Backlog::Blocked;
        let Some(prober) = forwarder
            .get_multiplexer(attachment.channel)
            .map(|end| &end.monitor.prober)
        else {
            return;
        };
        let last_bulk_input_at = prober.get_last_bulk_input_time();
        // An upload's credit and reply wait behind other streams' downloads too.
        let is_behind_downloads = has_credit
            && prober.is_receiving_bulk()
            && stream.traffic.is_absent_from_input(last_bulk_input_at);
        if let Some(event) = stream.traffic.poll_blocking(
            !is_move_unsent && prober.has_bulk_queue(context.now - 2 * link_delay),
            last_bulk_input_at,
            stream.sender.get_unsent_bytes(),
            client.is_awaiting_confirmation()
                || is_behind_downloads
                || attachment.is_behind_uploads(prober, context.now),
        ) {
            context
                .effects
                .push_back(Effect::Stream(client.create_update(event)));
        }
    }

    pub(super) fn reset_attachments(
        &mut self,
        attachments: Vec<(Address, StreamId)>,
        context: &mut Context,
    ) {
        for (Address { worker, key }, id) in attachments {
            let reason = ResetReason::ConnectionReset;
            context.send_command(worker, WorkerCommand::Reset { key, id, reason });
        }
    }

    fn prepare_move(&mut self, key: StreamKey, forwarder: &mut Forwarder, context: &mut Context) {
        self.mark_sent_data(key, forwarder, context.now);
        let stream = &mut *self.streams[key];
        let (Side::Client(client), Some(attachment)) = (&mut stream.side, &stream.attachment)
        else {
            return;
        };
        let circuit = Address {
            worker: context.index,
            key: attachment.channel,
        };
        client.record_departure(circuit, attachment.id);
        let Some(multiplexer) = forwarder.get_multiplexer(attachment.channel) else {
            return;
        };
        if !client.is_awaiting_confirmation() {
            // The end of the stream takes one offset.
            let missing_offsets = multiplexer.monitor.get_unconfirmed_bytes() + 1;
            let next_offset = stream.sender.get_next_offset();
            client.raise_confirmed_offset(next_offset.saturating_sub(missing_offsets));
        }
        multiplexer.monitor.prober.prolong_stall();
        if client.has_opened() {
            multiplexer.insert_departed_stream(attachment.id, key, attachment.input_offset);
        }
        self.update_monitor(circuit.key, forwarder, context);
    }

    pub(super) fn handle_opened(
        &mut self,
        key: StreamKey,
        resume_point: ResumePoint,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) -> Result<(), ProtocolError> {
        let stream = &mut *self.streams[key];
        let (Side::Client(client), Some(attachment)) = (&mut stream.side, &stream.attachment)
        else {
            return Err(ProtocolError::Unexpected("a confirmation from the client"));
        };
        let is_resume = stream.epoch > 0;
        let channel = attachment.channel;
        stream.sender.confirm_move(resume_point)?;
        let mut earlier_attachments = client.take_earlier_attachments();
        // Before the first confirmation, one of them may have led to another exit.
        earlier_attachments.retain(|_| !client.has_opened());
        if let Some(success_reply) = client.handle_confirmation(resume_point.received_offset)
            && let Some(connection) = &mut stream.connection
        {
            connection.write_reply(&success_reply);
        }
        context
            .effects
            .push_back(Effect::Stream(client.create_update(StreamEvent::Opened)));
        stream.record_confirmation();
        stream.record_change(&mut context.history, StreamChange::Opened);
        if is_resume {
            context.statistics.resume_count += 1;
            self.record_initial_backlog(key, channel, forwarder, context);
        }
        self.reset_attachments(earlier_attachments, context);
        Ok(())
    }

    pub(super) fn send_open(
        &mut self,
        key: StreamKey,
        channel: ChannelKey,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        let stream = &mut *self.streams[key];
        // An application that has had its reply may have written data before it aborted.
        let has_failed = stream.get_failure_reason().is_some()
            || (stream.has_socket_failed() && stream.awaits_reply());
        stream.handle_ending_event(EndingEvent::Rewound, context.now);
        let Side::Client(client) = &mut stream.side else {
            return;
        };
        let extensions = forwarder
            .get(channel)
            .map(|channel| channel.onion.get_extensions());
        if extensions.is_some_and(|set| !set.permits(client.get_required_extension())) {
            return self.close_stream(key, Err(ResetReason::NotPermitted), forwarder, context);
        }
        let multiplexer = forwarder.get_multiplexer(channel);
        let Some(multiplexer) = multiplexer.filter(|multiplexer| {
            multiplexer.has_vacancy()
                && (multiplexer.get_far_end() == client.get_far_end() || !client.is_pinned())
        }) else {
            return context
                .effects
                .push_back(Effect::Stream(client.report_detached(context.now)));
        };

        let mut send_offset = 0;
        if client.get_far_end() == multiplexer.get_far_end() {
            stream.epoch += 1;
            send_offset = stream.sender.start_move(client.get_confirmed_offset());
            if stream.traffic.is_transfer() && stream.sender.get_unsent_bytes() > BURST_BYTES {
                (stream.sender).limit_unconfirmed_bytes(MAX_UNCONFIRMED_TRANSFER_BYTES);
            }
        } else if has_failed {
            return self.close_stream(key, Err(ResetReason::ConnectionReset), forwarder, context);
        } else {
            client.set_far_end(multiplexer.get_far_end(), StreamToken(context.rng.random()));
            stream.epoch = 0;
            let rewound = stream.sender.rewind_to(ResumePoint {
                received_offset: 0,
                credit_limit: MIN_WINDOW.into(),
            });
            rewound.expect("nothing is acknowledged before the stream opens");
        }
        let (target, sent_at) = client
            .start_open(context.now + context.suspended_duration)
            .filter(|_| !has_failed)
            .unzip();
        let resume_point = match stream.traffic.previous_gaps {
            Some(_) => stream.receiver.take_provisional_resume_point(),
            None => stream.receiver.take_resume_point(),
        };
        let request = OpenRequest {
            token: client.get_token(),
            epoch: stream.epoch,
            resume_point,
            send_offset,
            send_time_ms: sent_at.map_or(0, |time| multiplexer.encode_send_time(time)),
            round_trip_ms: multiplexer
                .monitor
                .prober
                .get_round_trip()
                .as_millis()
                .try_into()
                .unwrap_or(u16::MAX),
            target,
        };
        let message = match multiplexer.find_departed_stream(key) {
            Some(previous_id) => StreamMessage::Reopen(request, previous_id),
            None => StreamMessage::Open(request),
        };
        let sender = &stream.sender;
        multiplexer.input_filter.record_unacknowledged_bytes(
            sender.get_sent_offset() - sender.get_acknowledged_offset(),
        );
        // An upload may leave the circuit without credit for a cell, and thus without a probe, for seconds.
        if multiplexer.monitor.prober.has_unconfirmed_bulk() {
            multiplexer.monitor.prober.request_probe(context.now);
        }
        let id = multiplexer.allocate_stream_id();
        if stream.epoch == 0 && forwarder[channel].needs_readmission() {
            context.send_command(context.index, WorkerCommand::SendReadmission(channel));
        }
        self.attach_stream(
            key,
            Attachment::new(channel, id, message, resume_point.received_offset),
            forwarder,
            context,
        );
    }
}

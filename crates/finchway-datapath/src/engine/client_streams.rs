//! The client's side of opening and resuming a stream.

use std::time::{Duration, Instant};

use finchway_protocol::{
    ProtocolError,
    liveness::HEARTBEAT_TIMEOUT,
    message::{OpenRequest, ResumePoint, StreamId, StreamMessage, StreamToken},
    reason::{ResetReason, TeardownReason},
    stream::MIN_WINDOW,
};
use finchway_scheduler::priority::Backlog;
use rand::RngExt;

use super::Engine;
use crate::{
    circuit::channel::Channel,
    command::{Arrival, NewStream, WorkerCommand},
    effect::Effect,
    history::StreamChange,
    socket::Pacing,
    stream::{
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

impl Engine {
    pub(super) fn create_client_stream(&mut self, request: NewStream) {
        let NewStream {
            locator,
            socket,
            target,
            early_data,
            success_reply,
        } = request;
        let end = ClientEnd::new(
            locator,
            StreamToken(self.rng.random()),
            target,
            success_reply,
            self.now,
        );
        let mut stream = StreamState::new(locator, Side::Client(Box::new(end)), self.now);
        stream.connection = Some(Connection::new(socket, Pacing::Unpaced));
        stream.sender.push_data(&early_data);
        stream.sender.hold_end(true);
        if let Some(key) = self.insert_stream(stream)
            && self.is_resetting_streams
        {
            self.close_stream(key, Err(ResetReason::ConnectionReset));
        }
    }

    pub(super) fn attach_client_stream(
        &mut self,
        key: StreamKey,
        circuit: Address,
        attach_count: u32,
    ) {
        if self.streams[key].needs_circuit()
            && let Side::Client(client) = &mut self.streams[key].side
            && client.accept_attach_request(attach_count)
        {
            self.prepare_move(key);
            self.transfer_stream(key, circuit, Arrival::SendOpen);
        }
    }

    /// Takes the total time for which the host has been suspended, which `now` does not include.
    pub fn handle_suspend(&mut self, suspended_duration: Duration, now: Instant) {
        let increase = suspended_duration.saturating_sub(self.suspended_duration);
        (self.now, self.suspended_duration) = (now, self.suspended_duration + increase);
        // The peers have closed these links, but their resets found nobody.
        if increase > HEARTBEAT_TIMEOUT {
            for key in self.links.collect_key_slice(0, 1) {
                self.close_link(key, TeardownReason::LinkTimeout);
            }
            self.finish_event();
        }
    }

    pub(super) fn reset_streams(&mut self) {
        self.is_resetting_streams = true;
        for key in self.streams.collect_key_slice(0, 1) {
            self.maintain_stream(key);
        }
    }

    /// Resets the stream once its application has taken what was received, and its far end at once.
    pub(super) fn abandon_stream(&mut self, key: StreamKey) {
        let event = EndingEvent::Aborted(ResetReason::ConnectionReset);
        self.streams[key].handle_ending_event(event, self.now);
        self.deliver_stream_data(key);
    }

    pub(super) fn stop_receiving(&mut self, key: StreamKey, is_orderly: bool) {
        self.streams[key]
            .handle_ending_event(EndingEvent::ApplicationLeft { is_orderly }, self.now);
        self.update_stream(key);
    }

    /// Gives up the socket of a stream that remains only to carry its reset.
    pub(super) fn release_application(&mut self, key: StreamKey) {
        self.deregister_connection(key);
        let stream = &mut *self.streams[key];
        stream.update_close_mode();
        if let Side::Client(client) = &mut stream.side
            && let Some(mut connection) = stream.connection.take()
        {
            let updates = [
                client.confirm_possible_open(&mut connection),
                Some(client.create_update(StreamEvent::Released)),
            ];
            self.effects
                .extend(updates.into_iter().flatten().map(Effect::Stream));
        }
    }

    /// Relates the data sent so far to the circuit's probes, so that a move need not repeat it.
    pub(super) fn mark_sent_data(&mut self, key: StreamKey) {
        let stream = &mut *self.streams[key];
        if let (Side::Client(client), Some(attachment)) = (&mut stream.side, &mut stream.attachment)
            && let Some(multiplexer) = self.channels[attachment.channel].get_multiplexer()
        {
            let prober = &multiplexer.monitor.prober;
            // A receipt does not show that the far end has accepted the open.
            if !client.is_awaiting_confirmation()
                && let Some(offset) =
                    attachment.take_received_offset(prober.get_answered_probe_count())
            {
                client.raise_confirmed_offset(offset);
            }
            attachment.add_mark(
                prober.get_next_probe_number(),
                stream.sender.get_next_offset(),
            );
        }
    }

    /// Tells the client if one of its streams should leave the queue of other streams' cells.
    pub(super) fn report_blocking(&mut self, key: StreamKey) {
        let stream = &mut *self.streams[key];
        let (Side::Client(client), Some(attachment)) = (&stream.side, &stream.attachment) else {
            return;
        };
        let channel = &mut self.channels[attachment.channel];
        // No move avoids a wait for the client's own uplink, and each one restarts that wait.
        let is_move_unsent =
            stream.epoch > 0 && attachment.is_opening() && channel.get_backlog() == Backlog::Ready;
        let link_delay = (self.egress.get_sample(channel.socket_index)).compute_queue_delay();
        let has_credit = channel.get_backlog() != Backlog::Blocked;
        let Some(prober) = channel.get_multiplexer().map(|end| &end.monitor.prober) else {
            return;
        };
        let last_bulk_input_at = prober.get_last_bulk_input_time();
        // An upload's credit and reply wait behind other streams' downloads too.
        let is_behind_downloads = has_credit
            && prober.is_receiving_bulk()
            && stream.traffic.is_absent_from_input(last_bulk_input_at);
        if let Some(event) = stream.traffic.poll_blocking(
            !is_move_unsent && prober.has_bulk_queue(self.now - 2 * link_delay),
            last_bulk_input_at,
            stream.sender.get_unsent_bytes(),
            client.is_awaiting_confirmation() || is_behind_downloads,
        ) {
            self.effects
                .push_back(Effect::Stream(client.create_update(event)));
        }
    }

    pub(super) fn reset_attachments(&mut self, attachments: Vec<(Address, StreamId)>) {
        for (Address { worker, key }, id) in attachments {
            let reason = ResetReason::ConnectionReset;
            self.send_command(worker, WorkerCommand::Reset { key, id, reason });
        }
    }

    fn prepare_move(&mut self, key: StreamKey) {
        self.mark_sent_data(key);
        let stream = &mut *self.streams[key];
        let (Side::Client(client), Some(attachment)) = (&mut stream.side, &stream.attachment)
        else {
            return;
        };
        let circuit = Address {
            worker: self.index,
            key: attachment.channel,
        };
        client.record_departure(circuit, attachment.id);
        let Some(multiplexer) = self.channels[attachment.channel].get_multiplexer() else {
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
        self.update_monitor(circuit.key);
    }

    pub(super) fn handle_opened(
        &mut self,
        key: StreamKey,
        resume_point: ResumePoint,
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
        self.effects
            .push_back(Effect::Stream(client.create_update(StreamEvent::Opened)));
        stream.record_confirmation();
        stream.record_change(&mut self.history, StreamChange::Opened);
        if is_resume {
            self.statistics.resume_count += 1;
            self.record_initial_backlog(key, channel);
        }
        self.reset_attachments(earlier_attachments);
        Ok(())
    }

    pub(super) fn send_open(&mut self, key: StreamKey, channel: ChannelKey) {
        let stream = &mut *self.streams[key];
        let has_failed = stream.has_failed();
        stream.handle_ending_event(EndingEvent::Rewound, self.now);
        let Side::Client(client) = &mut stream.side else {
            return;
        };
        let multiplexer = self
            .channels
            .get_mut(channel)
            .and_then(Channel::get_multiplexer);
        let Some(multiplexer) = multiplexer.filter(|multiplexer| {
            multiplexer.has_vacancy()
                && (multiplexer.get_far_end() == client.get_far_end() || !client.is_pinned())
        }) else {
            return self
                .effects
                .push_back(Effect::Stream(client.report_detached(self.now)));
        };

        let mut send_offset = 0;
        if client.get_far_end() == multiplexer.get_far_end() {
            stream.epoch += 1;
            send_offset = stream.sender.start_move(client.get_confirmed_offset());
            if stream.traffic.is_transfer() && stream.sender.get_unsent_bytes() > BURST_BYTES {
                (stream.sender).limit_unconfirmed_bytes(MAX_UNCONFIRMED_TRANSFER_BYTES);
            }
        } else if has_failed {
            return self.close_stream(key, Err(ResetReason::ConnectionReset));
        } else {
            client.set_far_end(multiplexer.get_far_end(), StreamToken(self.rng.random()));
            stream.epoch = 0;
            let rewound = stream.sender.rewind_to(ResumePoint {
                received_offset: 0,
                credit_limit: MIN_WINDOW.into(),
            });
            rewound.expect("nothing is acknowledged before the stream opens");
        }
        let (target, sent_at) = client
            .start_open(self.now + self.suspended_duration)
            .filter(|_| !has_failed)
            .unzip();
        let resume_point = stream.receiver.take_resume_point();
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
            multiplexer.monitor.prober.request_probe(self.now);
        }
        let id = multiplexer.allocate_stream_id();
        self.attach_stream(key, channel, id, message, resume_point.received_offset);
    }
}

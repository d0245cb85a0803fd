//! The life cycle of a stream, as far as the client and the far end share it.

use std::{mem, sync::Arc, time::Duration};

use finchway_protocol::{
    ProtocolError,
    frame::Demand,
    message::{StreamId, StreamMessage},
    reason::ResetReason,
};
use finchway_scheduler::priority::Source;

use super::Engine;
use crate::{
    circuit::multiplexer::Multiplexer,
    command::{Arrival, WorkerCommand},
    effect::Effect,
    history::StreamChange,
    memory::{Charge, Permit},
    statistics::EvictionReason,
    stream::{
        attachment::Attachment,
        client_end::StreamEvent,
        connection::Connection,
        ending::EndingEvent,
        state::{EndingAction, Side, StreamState},
    },
    table::{Address, ChannelKey, StreamKey},
};

impl Engine {
    /// Gives the stream and its peer up. What was received still reaches the local socket before the reset.
    pub(super) fn fail_stream(&mut self, key: StreamKey, reason: ResetReason) {
        if self.streams[key].needs_final_receipt() {
            return self.complete_stream(key);
        }
        self.streams[key].handle_ending_event(EndingEvent::PeerLost(reason), self.now);
        if let Some(attachment) = self.detach_stream(key) {
            self.send_reset(attachment.channel, attachment.id, reason);
        }
        self.deliver_stream_data(key);
        self.report_draining(key, Err(reason));
    }

    /// Takes a stream whose peer has finished off its circuit. Its application may read much later.
    fn complete_stream(&mut self, key: StreamKey) {
        if self.streams[key].needs_circuit() {
            self.streams[key].handle_ending_event(EndingEvent::PeerCompleted, self.now);
            self.detach_stream(key);
            self.deliver_stream_data(key);
            self.report_draining(key, Ok(()));
        }
    }

    fn report_draining(&mut self, key: StreamKey, result: Result<(), ResetReason>) {
        if let Some(stream) = self.streams.get(key)
            && let Side::Client(client) = &stream.side
        {
            let update = client.create_update(StreamEvent::Draining(result));
            self.effects.push_back(Effect::Stream(update));
        }
    }

    /// Discards the stream's data, and resets both ends. A client keeps the stream until the far end
    /// has confirmed that, whereas a far end repeats its reset when the client resumes.
    pub(super) fn discard_stream(&mut self, key: StreamKey, reason: ResetReason) {
        let stream = &mut *self.streams[key];
        if matches!(stream.side, Side::Far(_)) || !stream.needs_reset_confirmation() {
            return self.close_stream(key, Err(reason));
        }
        stream.handle_ending_event(EndingEvent::Aborted(reason), self.now);
        self.release_application(key);
        self.update_stream(key);
    }

    pub(super) fn evict_stream(&mut self, key: StreamKey, reason: EvictionReason) {
        self.statistics.eviction_counts[reason as usize] += 1;
        let reason = match (reason, &self.streams[key].side) {
            (EvictionReason::MemoryLimit, Side::Client(_)) => ResetReason::ClientMemoryLimit,
            (EvictionReason::MemoryLimit, Side::Far(_)) => ResetReason::MemoryLimit,
            (EvictionReason::DrainTimeout, _) => ResetReason::ConnectionReset,
        };
        self.discard_stream(key, reason);
    }

    /// Closes the stream. An error resets both the local socket and, if attached, the peer.
    pub(super) fn close_stream(&mut self, key: StreamKey, result: Result<(), ResetReason>) {
        if self.streams.mark_closed(key).is_none() {
            return;
        }
        let stream = &self.streams[key];
        let has_succeeded = stream.needs_final_receipt() && stream.receiver.is_end_delivered();
        let result = if has_succeeded { Ok(()) } else { result };
        if let (Some(attachment), Err(reason)) = (self.detach_stream(key), result) {
            self.send_reset(attachment.channel, attachment.id, reason);
        }
        self.deregister_connection(key);
        if let Side::Client(client) = &mut self.streams[key].side {
            let attachments = client.take_earlier_attachments();
            self.reset_attachments(attachments);
        }
        let stream = &mut *self.streams[key];
        if let (Side::Client(client), Some(connection)) = (&mut stream.side, &mut stream.connection)
        {
            self.effects
                .extend(client.confirm_possible_open(connection).map(Effect::Stream));
        }
        stream.record_change(
            &mut self.history,
            result.map_or_else(StreamChange::Reset, |()| StreamChange::Finished),
        );
        stream.update_close_mode();
        let is_graceful = result.is_ok() || stream.may_close_gracefully();
        match (stream.connection.take(), &mut stream.side) {
            (Some(connection), _) if is_graceful => connection.close_gracefully(),
            (Some(connection), Side::Far(far_end)) if connection.socket.is_connected() => {
                if let Some(permit) = &mut far_end.permit {
                    permit.record_reset();
                }
            }
            _ => {}
        }
        let mut registry = self.shared.streams.lock();
        match &stream.side {
            Side::Client(client) => {
                registry.remove_token(stream.locator);
                let update = client.create_update(StreamEvent::Closed(result));
                self.effects.push_back(Effect::Stream(update));
            }
            Side::Far(far_end) => {
                let reason = result.err().unwrap_or(ResetReason::Completed);
                registry.record_close(
                    stream.locator,
                    reason,
                    far_end.get_retention(&stream.receiver),
                    self.now,
                );
            }
        }
    }

    /// Takes ownership of `stream`. Returns `None` if its socket cannot be registered.
    pub(super) fn insert_stream(&mut self, mut stream: Box<StreamState>) -> Option<StreamKey> {
        stream.reserve_initial_credit(&mut self.memory, self.now);
        let locator = stream.locator;
        let key = self.streams.insert(stream);
        self.shared
            .streams
            .lock()
            .record_location(locator, self.index, key);
        self.release_waiting_actions(locator);
        self.register_connection(key).then_some(key)
    }

    /// Detaches the stream and moves it to the worker of `circuit`. This ends the current event.
    pub(super) fn transfer_stream(&mut self, key: StreamKey, circuit: Address, arrival: Arrival) {
        self.detach_stream(key);
        if circuit.worker == self.index {
            return self.complete_transfer(key, circuit.key, arrival);
        }
        let stream = self.remove_stream(key);
        self.shared
            .streams
            .lock()
            .record_transfer(stream.locator, circuit.worker);
        self.send_command(
            circuit.worker,
            WorkerCommand::Transfer {
                stream,
                channel: circuit.key,
                arrival,
            },
        );
    }

    pub(super) fn complete_transfer(
        &mut self,
        key: StreamKey,
        channel: ChannelKey,
        arrival: Arrival,
    ) {
        match arrival {
            Arrival::SendOpen => self.send_open(key, channel),
            Arrival::ConfirmOpen(id, request, previous_id) => {
                self.confirm_attachment(key, channel, id, &request, previous_id)
            }
        }
    }

    /// `channel` must end here and have a vacancy for `id`.
    pub(super) fn attach_stream(
        &mut self,
        key: StreamKey,
        channel: ChannelKey,
        id: StreamId,
        first_message: StreamMessage<'static>,
        input_offset: u64,
    ) {
        let (is_transfer, now) = (self.streams[key].traffic.is_transfer(), self.now);
        let multiplexer = self
            .get_multiplexer(channel)
            .expect("the circuit ends here");
        multiplexer.streams.insert(id, key);
        // The receipt for a transfer's `Open` or `Opened` can return in a bulk cell.
        if is_transfer {
            multiplexer.monitor.prober.expect_transfer(now);
            // In small cells, the repeated data would take many turns of a progress floor.
            multiplexer.last_credit_wait.get_or_insert_default();
        }
        let stream = &mut self.streams[key];
        let is_resume_request = matches!(stream.side, Side::Client(_)) && stream.epoch > 0;
        stream.traffic.record_attachment();
        stream.attachment = Some(Attachment::new(channel, id, first_message, input_offset));
        let change = StreamChange::Attached {
            channel: self.channels[channel].name,
            epoch: stream.epoch,
        };
        stream.record_change(&mut self.history, change);
        // A resume request has only a few cells, and must not wait as bulk behind its own backlog.
        if !is_resume_request {
            self.record_initial_backlog(key, channel);
        }
        self.update_stream(key);
    }

    pub(super) fn detach_stream(&mut self, key: StreamKey) -> Option<Attachment> {
        let stream = &mut self.streams[key];
        let attachment = stream.take_attachment(self.now)?;
        if let Side::Far(far_end) = &mut stream.side {
            let channel = self.channels[attachment.channel].name;
            far_end.record_departure(channel, attachment.id, stream.sender.get_next_offset());
        }
        let credit = attachment.compute_remaining_credit(&stream.receiver);
        if let Some(multiplexer) = self.get_multiplexer(attachment.channel) {
            if let Some(credit) = credit {
                multiplexer.input_filter.record_departure(credit);
            }
            multiplexer.streams.remove(&attachment.id);
            multiplexer.send_queue.remove_stream(key);
        }
        Some(attachment)
    }

    /// Detaches the streams of a circuit that no longer ends here.
    pub(super) fn detach_all_streams(
        &mut self,
        channel: ChannelKey,
        multiplexer: &Multiplexer,
        permit: Option<Arc<Permit>>,
    ) {
        self.forget_standby(channel, multiplexer.monitor.get_protected_token());
        let mut keys: Vec<_> = multiplexer.streams.values().copied().collect();
        keys.sort_unstable();
        let answered_probe_count = multiplexer.monitor.prober.get_answered_probe_count();
        for key in keys {
            let attachment = self.detach_stream(key);
            let stream = &mut self.streams[key];
            stream.record_change(&mut self.history, StreamChange::Detached);
            match &mut stream.side {
                Side::Client(client) => self
                    .effects
                    .push_back(Effect::Stream(client.report_detached(self.now))),
                Side::Far(far_end) => {
                    far_end.lost_circuit_permit.clone_from(&permit);
                    far_end.is_open_at_client |= attachment
                        .and_then(|attachment| attachment.confirmation_probe)
                        .is_some_and(|number| number <= answered_probe_count);
                }
            }
        }
    }

    pub(super) fn handle_stream_message(
        &mut self,
        key: StreamKey,
        message: StreamMessage<'_>,
        demand: Demand,
    ) -> Result<(), ProtocolError> {
        let stream = &mut *self.streams[key];
        match &mut stream.side {
            Side::Client(client) => client.check_message(&message, self.now)?,
            Side::Far(far_end) => far_end.record_message(&message),
        }
        let mut byte_count = 0;
        match message {
            StreamMessage::Data(_) | StreamMessage::End | StreamMessage::Seek(_) => {
                let attachment = stream
                    .attachment
                    .as_mut()
                    .expect("the multiplexer has the stream");
                byte_count = stream
                    .receiver
                    .handle_message(&mut attachment.input_offset, &message)?;
            }
            StreamMessage::Acknowledge {
                offset,
                credit_limit,
            } => {
                let was_blocked = stream.is_blocked_on_credit();
                stream.handle_acknowledgement(offset, credit_limit, self.now)?;
                // While the stream waited for this credit, its circuit looked idle.
                if credit_limit.is_some()
                    && was_blocked
                    && let Some(attachment) = &stream.attachment
                {
                    let flow = self.channels[attachment.channel].flow;
                    self.scheduler.record_hidden_backlog(flow, self.now);
                }
            }
            StreamMessage::ReturnCredit {
                credit_limit,
                byte_count,
            } => stream
                .receiver
                .handle_returned_credit(credit_limit, byte_count)?,
            StreamMessage::Open(_) | StreamMessage::Reopen(..) => {
                return Err(ProtocolError::Unexpected("an open from the far end"));
            }
            StreamMessage::Opened(resume_point) => self.handle_opened(key, resume_point)?,
            StreamMessage::Reclaim => {
                stream.sender.handle_reclaim();
                stream.receiver.handle_reclaim();
            }
            StreamMessage::StopSending => {
                stream.handle_ending_event(EndingEvent::StopRequested, self.now)
            }
            StreamMessage::Reset(reason) => self.handle_reset(key, reason),
        }
        self.record_stream_input(key, byte_count, demand);
        Ok(())
    }

    /// Has the stream updated once the current link is read. A message brought `byte_count` new bytes.
    pub(super) fn record_stream_input(
        &mut self,
        key: StreamKey,
        byte_count: usize,
        demand: Demand,
    ) {
        let stream = &mut *self.streams[key];
        if byte_count > 0 {
            stream.traffic.record_data(byte_count, demand, self.now);
            if let Some(flow) = stream.connection.as_ref().and_then(Connection::get_flow) {
                self.scheduler
                    .record_arrival(flow, byte_count, Source::Declared(demand), self.now);
            }
        }
        if self.updated_streams.last() != Some(&key) {
            self.updated_streams.push(key);
        }
    }

    pub(super) fn deliver_updated_streams(&mut self) {
        // Interleaved messages would otherwise cost one update each.
        self.updated_streams.sort_unstable();
        self.updated_streams.dedup();
        while let Some(key) = self.updated_streams.pop() {
            self.deliver_stream_data(key);
        }
    }

    /// Acts on any change: reads the socket, then closes the stream or schedules its messages.
    pub(super) fn update_stream(&mut self, key: StreamKey) {
        if self.streams.get(key).is_none() {
            return;
        }
        self.read_stream_data(key);
        let stream = &mut *self.streams[key];
        stream.release_held_end();
        stream.discard_undeliverable_data();
        stream.update_close_mode();
        if self.poll_final_receipt(key) {
            return self.complete_stream(key);
        }
        match self.streams[key].poll_ending_action(self.now) {
            EndingAction::Continue => {}
            EndingAction::ReleaseApplication => self.release_application(key),
            EndingAction::Complete => return self.complete_stream(key),
            EndingAction::Close(result) => return self.close_stream(key, result),
        }
        let stream = &mut *self.streams[key];
        stream.reserve_memory(&mut self.memory, self.now);
        if stream.has_messages()
            && let Some(attachment) = &mut stream.attachment
        {
            let (channel, was_ready) = (
                attachment.channel,
                mem::replace(&mut attachment.is_ready, true),
            );
            if !was_ready {
                self.enqueue_stream(key, channel);
            }
            self.schedule_channel(channel);
        }
    }

    /// Runs the stream's timers and releases its unused memory.
    pub(super) fn maintain_stream(&mut self, key: StreamKey) {
        let (now, stream) = (self.now, &self.streams[key]);
        let is_quota_exhausted = self.shared.is_quota_exhausted();
        if is_quota_exhausted && stream.has_expired(|| Duration::ZERO, now) {
            let reason = match stream.get_expiry_reason() {
                ResetReason::ResumeTimeout => ResetReason::Quota,
                reason => reason,
            };
            return self.fail_stream(key, reason);
        }
        if stream.has_expired(|| self.shared.get_resume_timeout(), now) {
            return self.fail_stream(key, self.streams[key].get_expiry_reason());
        }
        self.drain_stream(key);
        let stream = &mut *self.streams[key];
        if stream.has_drain_timed_out(now) {
            return self.evict_stream(key, EvictionReason::DrainTimeout);
        }
        if self.is_resetting_streams && stream.update_shutdown(now) {
            return self.discard_stream(key, ResetReason::ConnectionReset);
        }
        // Only a receipt is missing, which is not worth the wait for another circuit.
        if self.is_resetting_streams
            && stream.needs_final_receipt()
            && stream.is_finished()
            && stream.attachment.is_none()
        {
            return self.close_stream(key, Ok(()));
        }
        stream.run_timers(now);
        stream.maintain_buffers(&self.memory, now);
        self.pace_stream_credit(key);
        self.report_blocking(key);
        self.report_stream_class(key);
        self.update_stream(key);
    }

    fn handle_reset(&mut self, key: StreamKey, reason: ResetReason) {
        if let Some(attachment) = &mut self.streams[key].attachment {
            attachment.is_reset_by_peer = true;
        }
        let is_abort = reason == ResetReason::ConnectionReset;
        // A reset that follows this end's own is only its echo.
        if let Some(attachment) = self.detach_stream(key)
            && !attachment.has_sent_reset()
        {
            if is_abort || matches!(self.streams[key].side, Side::Far(_)) {
                self.send_reset(attachment.channel, attachment.id, reason);
            }
            if is_abort {
                self.streams[key].handle_ending_event(EndingEvent::InputLost, self.now);
            }
        }
        let stream = &mut *self.streams[key];
        let is_completion = stream.accepts_completion();
        match (&mut stream.side, reason) {
            (Side::Client(client), ..) if reason.is_open_failure() && !client.has_opened() => {
                self.effects
                    .push_back(Effect::Stream(client.report_open_failure(reason)));
            }
            (Side::Client(_), ResetReason::Completed) if is_completion => self.complete_stream(key),
            _ => self.fail_stream(key, reason),
        }
    }

    /// The stream must be detached.
    pub(super) fn remove_stream(&mut self, key: StreamKey) -> Box<StreamState> {
        self.deregister_connection(key);
        self.draining_streams.remove(&key);
        let mut stream = self.streams.remove(key);
        if let Some(connection) = &mut stream.connection {
            // The registration on another worker restores this default.
            connection.set_reset_on_close(true);
        }
        self.memory
            .replace_charge(&mut stream.charge, Charge::default());
        stream
    }
}

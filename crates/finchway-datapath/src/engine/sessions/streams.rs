//! The life cycle of a stream, as far as the client and the far end share it.

use std::{mem, time::Duration};

use finchway_protocol::{
    ProtocolError, frame::Demand, message::StreamMessage, reason::ResetReason,
};
use finchway_scheduler::priority::Source;

use super::Sessions;
use crate::{
    effect::Effect,
    engine::{context::Context, forwarder::Forwarder},
    history::StreamChange,
    memory::Charge,
    prefetch::prefetch_value,
    statistics::EvictionReason,
    stream::{
        client_end::StreamEvent,
        ending::EndingEvent,
        state::{EndingAction, SharedInput, Side, StreamState},
    },
    table::StreamKey,
};

impl Sessions {
    fn pace_stream_credit(
        &mut self,
        key: StreamKey,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        let stream = &mut *self.streams[key];
        let is_receiving_bulk = stream
            .attachment
            .as_ref()
            .and_then(|attachment| forwarder.get_multiplexer(attachment.channel))
            .is_some_and(|multiplexer| multiplexer.monitor.prober.is_receiving_bulk());
        stream.sender.pace_credit(is_receiving_bulk, context.now);
    }

    /// Gives the stream and its peer up. What was received still reaches the local socket before the reset.
    pub(super) fn fail_stream(
        &mut self,
        key: StreamKey,
        reason: ResetReason,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        if self.streams[key].needs_final_receipt() {
            return self.complete_stream(key, forwarder, context);
        }
        self.streams[key].handle_ending_event(EndingEvent::PeerLost(reason), context.now);
        if let Some(attachment) = self.detach_stream(key, forwarder, context) {
            self.send_reset(
                attachment.channel,
                attachment.id,
                reason,
                forwarder,
                context,
            );
        }
        self.deliver_stream_data(key, forwarder, context);
        self.report_draining(key, Err(reason), context);
    }

    /// Takes a stream whose peer has finished off its circuit. Its application may read much later.
    fn complete_stream(
        &mut self,
        key: StreamKey,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        if self.streams[key].needs_circuit() {
            self.streams[key].handle_ending_event(EndingEvent::PeerCompleted, context.now);
            self.detach_stream(key, forwarder, context);
            self.deliver_stream_data(key, forwarder, context);
            self.report_draining(key, Ok(()), context);
        }
    }

    fn report_draining(
        &mut self,
        key: StreamKey,
        result: Result<(), ResetReason>,
        context: &mut Context,
    ) {
        if let Some(stream) = self.streams.get(key)
            && let Side::Client(client) = &stream.side
        {
            let update = client.create_update(StreamEvent::Draining(result));
            context.effects.push_back(Effect::Stream(update));
        }
    }

    /// Discards the stream's data, and resets both ends. A client keeps the stream until the far end
    /// has confirmed that, whereas a far end repeats its reset when the client resumes.
    fn discard_stream(
        &mut self,
        key: StreamKey,
        reason: ResetReason,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        let stream = &mut *self.streams[key];
        if matches!(stream.side, Side::Far(_)) || !stream.needs_reset_confirmation() {
            return self.close_stream(key, Err(reason), forwarder, context);
        }
        stream.handle_ending_event(EndingEvent::Aborted(reason), context.now);
        self.release_application(key, context);
        self.update_stream(key, forwarder, context);
    }

    pub fn evict_stream(
        &mut self,
        key: StreamKey,
        reason: EvictionReason,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        context.statistics.eviction_counts[reason as usize] += 1;
        let reason = match (reason, &self.streams[key].side) {
            (EvictionReason::MemoryLimit, Side::Client(_)) => ResetReason::ClientMemoryLimit,
            (EvictionReason::MemoryLimit, Side::Far(_)) => ResetReason::MemoryLimit,
            (EvictionReason::DrainTimeout, _) => ResetReason::ConnectionReset,
        };
        self.discard_stream(key, reason, forwarder, context);
    }

    /// Closes the stream. An error resets both the local socket and, if attached, the peer.
    pub fn close_stream(
        &mut self,
        key: StreamKey,
        result: Result<(), ResetReason>,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        if self.streams.mark_closed(key).is_none() {
            return;
        }
        let stream = &self.streams[key];
        let has_succeeded = stream.needs_final_receipt() && stream.receiver.is_end_delivered();
        let result = if has_succeeded { Ok(()) } else { result };
        if let (Some(attachment), Err(reason)) =
            (self.detach_stream(key, forwarder, context), result)
        {
            self.send_reset(
                attachment.channel,
                attachment.id,
                reason,
                forwarder,
                context,
            );
        }
        self.deregister_connection(key, context);
        if let Side::Client(client) = &mut self.streams[key].side {
            let attachments = client.take_earlier_attachments();
            self.reset_attachments(attachments, context);
        }
        let stream = &mut *self.streams[key];
        if let (Side::Client(client), Some(connection)) = (&mut stream.side, &mut stream.connection)
        {
            context
                .effects
                .extend(client.confirm_possible_open(connection).map(Effect::Stream));
        }
        stream.record_change(
            &mut context.history,
            result.map_or_else(StreamChange::Reset, |()| StreamChange::Finished),
        );
        stream.update_close_mode();
        let is_graceful = result.is_ok() || stream.may_close_gracefully();
        match (stream.connection.take(), &mut stream.side) {
            (Some(connection), _) if is_graceful => connection.close_gracefully(),
            (Some(connection), Side::Far(far_end)) if connection.io.is_connected() => {
                if let Some(permit) = &mut far_end.permit {
                    permit.record_reset();
                }
            }
            _ => {}
        }
        let mut registry = context.shared.streams.lock();
        match &stream.side {
            Side::Client(client) => {
                registry.remove_token(stream.locator);
                let update = client.create_update(StreamEvent::Closed(result));
                context.effects.push_back(Effect::Stream(update));
            }
            Side::Far(far_end) => {
                let reason = result.err().unwrap_or(ResetReason::Completed);
                registry.record_close(
                    stream.locator,
                    reason,
                    far_end.get_retention(&stream.receiver),
                    context.now,
                );
            }
        }
    }

    /// Takes ownership of `stream`. Returns `None` if its socket cannot be registered.
    pub fn insert_stream(
        &mut self,
        mut stream: Box<StreamState>,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) -> Option<StreamKey> {
        stream.reserve_initial_credit(&mut context.memory, context.now);
        let locator = stream.locator;
        let key = self.streams.insert(stream);
        context
            .shared
            .streams
            .lock()
            .record_location(locator, context.index, key);
        self.release_waiting_actions(locator, context);
        self.register_connection(key, forwarder, context)
            .then_some(key)
    }

    pub fn remove_closed_streams(&mut self, context: &mut Context) {
        while let Some(key) = self.streams.pop_closed_key() {
            self.remove_stream(key, context);
        }
    }

    pub(super) fn handle_stream_message(
        &mut self,
        key: StreamKey,
        message: StreamMessage<'_>,
        demand: Demand,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) -> Result<(), ProtocolError> {
        if self.updated_streams.last() != Some(&key) {
            self.prefetch_stream(key, forwarder);
        }
        let stream = &mut *self.streams[key];
        match &mut stream.side {
            Side::Client(client) => client.check_message(&message, context.now)?,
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
                let channel = attachment.channel;
                if stream.is_shutting_down()
                    && let Some(multiplexer) = forwarder.get_multiplexer(channel)
                {
                    multiplexer.shutdown_input_bytes += byte_count as u64;
                    self.shutdown_input_bytes += byte_count as u64;
                }
            }
            StreamMessage::Acknowledge {
                offset,
                credit_limit,
            } => {
                let was_blocked = stream.is_blocked_on_credit();
                stream.handle_acknowledgement(offset, credit_limit, context.now)?;
                // While the stream waited for this credit, its circuit looked idle.
                if credit_limit.is_some()
                    && was_blocked
                    && let Some(attachment) = &stream.attachment
                {
                    let flow = forwarder[attachment.channel].flow;
                    context.scheduler.record_hidden_backlog(flow, context.now);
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
            StreamMessage::Opened(resume_point) => {
                self.handle_opened(key, resume_point, forwarder, context)?
            }
            StreamMessage::Connected(resume_point, address) => {
                if let Side::Client(client) = &stream.side {
                    let update = client.create_update(StreamEvent::Resolved(address));
                    context.effects.push_back(Effect::Stream(update));
                }
                self.handle_opened(key, resume_point, forwarder, context)?
            }
            StreamMessage::Reclaim => {
                stream.sender.handle_reclaim();
                stream.receiver.handle_reclaim();
            }
            StreamMessage::StopSending => {
                stream.handle_ending_event(EndingEvent::StopRequested, context.now)
            }
            StreamMessage::Reset(reason) => self.handle_reset(key, reason, forwarder, context),
        }
        self.record_stream_input(key, byte_count, demand, context);
        Ok(())
    }

    /// Has the stream updated once the current link is read. A message brought `byte_count` new bytes.
    pub(super) fn record_stream_input(
        &mut self,
        key: StreamKey,
        byte_count: usize,
        demand: Demand,
        context: &mut Context,
    ) {
        let stream = &mut *self.streams[key];
        if byte_count > 0 {
            stream.traffic.record_data(byte_count, demand, context.now);
            if let Some(connection) = &stream.connection
                && let Some(flow) = connection.get_flow()
            {
                // The last cells of an upload declare no backlog, and a client drops the datagrams beyond
                // their window. Only the queue here shows either backlog.
                let source = match demand {
                    Demand::Low => Source::Local,
                    demand => Source::Declared(demand),
                };
                (context.scheduler).record_arrival(flow, byte_count, source, context.now);
            }
        }
        if self.updated_streams.last() != Some(&key) {
            self.updated_streams.push(key);
        }
    }

    pub fn deliver_updated_streams(&mut self, forwarder: &mut Forwarder, context: &mut Context) {
        // Interleaved messages would otherwise cost one update each.
        self.updated_streams.sort_unstable();
        self.updated_streams.dedup();
        while let Some(key) = self.updated_streams.pop() {
            self.deliver_stream_data(key, forwarder, context);
        }
    }

    /// Acts on any change: reads the socket, then closes the stream or schedules its messages.
    pub(super) fn update_stream(
        &mut self,
        key: StreamKey,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        if self.streams.get(key).is_none() {
            return;
        }
        self.read_stream_data(key, forwarder, context);
        let stream = &mut *self.streams[key];
        stream.release_held_end();
        stream.discard_undeliverable_data();
        stream.update_close_mode();
        if self.poll_final_receipt(key, forwarder, context) {
            return self.complete_stream(key, forwarder, context);
        }
        match self.streams[key].poll_ending_action(context.now) {
            EndingAction::Continue => {}
            EndingAction::ReleaseApplication => self.release_application(key, context),
            EndingAction::Complete => return self.complete_stream(key, forwarder, context),
            EndingAction::Close(result) => {
                return self.close_stream(key, result, forwarder, context);
            }
        }
        self.streams[key].reserve_memory(&mut context.memory, context.now);
        self.schedule_stream(key, forwarder, context);
    }

    /// Starts to load what [`Self::update_stream`] reads. At a busy exit, none of that is in the cache.
    pub fn prefetch_stream(&self, key: StreamKey, forwarder: &Forwarder) {
        let Some(stream) = self.streams.get(key) else {
            return;
        };
        prefetch_value::<StreamState>(stream);
        if let Some(connection) = &stream.connection {
            prefetch_value(&*connection.io);
            connection.input.prefetch_flow();
        }
        if let Some(attachment) = stream.attachment.as_ref().filter(|to| to.is_ready) {
            forwarder.prefetch_entry(attachment.channel);
        }
    }

    /// Starts to load what [`Self::prefetch_stream`] reads.
    pub fn prefetch_state(&self, key: StreamKey) {
        if let Some(stream) = self.streams.get(key) {
            prefetch_value::<StreamState>(stream);
        }
    }

    /// Starts to load the stream's socket. Reads what [`Self::prefetch_stream`] has loaded.
    pub fn prefetch_socket(&self, key: StreamKey) {
        let connection = (self.streams.get(key)).and_then(|stream| stream.connection.as_ref());
        if let Some(socket) = connection.and_then(|connection| connection.io.get_socket()) {
            prefetch_value(socket);
        }
    }

    /// Queues the stream on its circuit if it has messages.
    pub(super) fn schedule_stream(
        &mut self,
        key: StreamKey,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        let stream = &mut *self.streams[key];
        if stream.has_messages()
            && let Some(attachment) = &mut stream.attachment
        {
            let (channel, was_ready) = (
                attachment.channel,
                mem::replace(&mut attachment.is_ready, true),
            );
            if !was_ready {
                self.enqueue_stream(key, channel, forwarder, context);
            }
            self.schedule_messages(channel, forwarder, context);
        }
    }

    /// Runs the stream's timers and releases its unused memory.
    pub fn maintain_stream(
        &mut self,
        key: StreamKey,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        let (now, stream) = (context.now, &self.streams[key]);
        let is_quota_exhausted = context.shared.is_quota_exhausted();
        if is_quota_exhausted && stream.has_expired(|| Duration::ZERO, now) {
            let reason = match stream.get_expiry_reason() {
                ResetReason::ResumeTimeout => ResetReason::Quota,
                reason => reason,
            };
            return self.fail_stream(key, reason, forwarder, context);
        }
        if stream.has_expired(|| context.shared.get_resume_timeout(), now) {
            return self.fail_stream(
                key,
                self.streams[key].get_expiry_reason(),
                forwarder,
                context,
            );
        }
        self.drain_stream(key, context);
        let stream = &mut *self.streams[key];
        if stream.has_drain_timed_out(now) {
            return self.evict_stream(key, EvictionReason::DrainTimeout, forwarder, context);
        }
        if self.is_resetting_streams {
            stream.start_shutdown(now);
        }
        let awaits_receipt = self.request_shutdown_receipt(key, forwarder, context);
        let stream = &mut *self.streams[key];
        let attachment = (stream.attachment.as_ref()).filter(|_| stream.is_shutting_down());
        let multiplexer = attachment.and_then(|to| forwarder.get_multiplexer(to.channel));
        let input = SharedInput {
            circuit_bytes: multiplexer.map_or(0, |multiplexer| multiplexer.shutdown_input_bytes),
            worker_bytes: self.shutdown_input_bytes,
        };
        if let Some(reason) = stream.update_shutdown(awaits_receipt, input, now) {
            return self.discard_stream(key, reason, forwarder, context);
        }
        // Only a receipt is missing, which is not worth the wait for another circuit.
        if self.is_resetting_streams
            && stream.needs_final_receipt()
            && stream.is_finished()
            && stream.attachment.is_none()
        {
            return self.close_stream(key, Ok(()), forwarder, context);
        }
        stream.run_timers(now);
        stream.maintain_buffers(&context.memory, now);
        self.pace_stream_credit(key, forwarder, context);
        self.report_blocking(key, forwarder, context);
        self.report_stream_class(key, forwarder, context);
        self.update_stream(key, forwarder, context);
        if self.streams[key].is_idle() {
            self.streams.mark_idle(key);
        }
    }

    fn handle_reset(
        &mut self,
        key: StreamKey,
        reason: ResetReason,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        if let Some(attachment) = &mut self.streams[key].attachment {
            attachment.is_reset_by_peer = true;
        }
        if let Side::Far(far_end) = &mut self.streams[key].side
            && let Some(permit) = &mut far_end.permit
        {
            permit.record_client_reset();
        }
        let is_abort = reason == ResetReason::ConnectionReset;
        // A reset that follows this end's own is only its echo.
        if let Some(attachment) = self.detach_stream(key, forwarder, context)
            && !attachment.has_sent_reset()
        {
            if is_abort || matches!(self.streams[key].side, Side::Far(_)) {
                self.send_reset(
                    attachment.channel,
                    attachment.id,
                    reason,
                    forwarder,
                    context,
                );
            }
            if is_abort {
                self.streams[key].handle_ending_event(EndingEvent::InputLost, context.now);
            }
        }
        let stream = &mut *self.streams[key];
        let is_completion = stream.accepts_completion();
        match (&mut stream.side, reason) {
            (Side::Client(client), ..) if reason.is_open_failure() && !client.has_opened() => {
                context
                    .effects
                    .push_back(Effect::Stream(client.report_open_failure(reason)));
            }
            (Side::Client(_), ResetReason::Completed) if is_completion => {
                self.complete_stream(key, forwarder, context)
            }
            _ => self.fail_stream(key, reason, forwarder, context),
        }
    }

    /// The stream must be detached.
    pub(super) fn remove_stream(
        &mut self,
        key: StreamKey,
        context: &mut Context,
    ) -> Box<StreamState> {
        self.deregister_connection(key, context);
        self.draining_streams.remove(&key);
        let mut stream = self.streams.remove(key);
        if let Some(connection) = &mut stream.connection {
            // The registration on another worker restores this default.
            connection.set_reset_on_close(true);
        }
        context
            .memory
            .replace_charge(&mut stream.charge, Charge::default());
        stream
    }
}

//! Attaches streams to circuits, and moves them between circuits and workers.

use super::Sessions;
use crate::{
    circuit::bulk_window::MOVE_WINDOW_BYTES,
    command::{Arrival, WorkerCommand},
    effect::Effect,
    engine::{
        context::Context,
        forwarder::{ClosedEnd, Forwarder},
    },
    history::StreamChange,
    stream::{attachment::Attachment, state::Side},
    table::{Address, ChannelKey, StreamKey},
};

impl Sessions {
    /// Detaches the stream and moves it to the worker of `circuit`. This ends the current event.
    pub(super) fn transfer_stream(
        &mut self,
        key: StreamKey,
        circuit: Address,
        arrival: Arrival,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        let multiplexer = (self.detach_stream(key, forwarder, context))
            .and_then(|attachment| forwarder.get_multiplexer(attachment.channel));
        let was_sharing = (multiplexer.as_ref()).is_some_and(|end| !end.streams.is_empty());
        let prober = multiplexer
            .filter(|_| !was_sharing)
            .map(|multiplexer| &multiplexer.monitor.prober);
        let traffic = &mut self.streams[key].traffic;
        traffic.was_sharing = was_sharing;
        traffic.is_move_voluntary =
            prober.is_some_and(|prober| prober.is_receiving_bulk() && !prober.is_stalled());
        traffic.previous_gaps =
            prober.and_then(|prober| prober.get_timely_gaps(context.now).map(Box::new));
        if circuit.worker == context.index {
            return self.complete_transfer(key, circuit.key, arrival, forwarder, context);
        }
        let stream = self.remove_stream(key, context);
        context
            .shared
            .streams
            .lock()
            .record_transfer(stream.locator, circuit.worker);
        context.send_command(
            circuit.worker,
            WorkerCommand::Transfer {
                stream,
                channel: circuit.key,
                arrival,
            },
        );
    }

    pub fn complete_transfer(
        &mut self,
        key: StreamKey,
        channel: ChannelKey,
        arrival: Arrival,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        match arrival {
            Arrival::SendOpen => self.send_open(key, channel, forwarder, context),
            Arrival::ConfirmOpen(open) => {
                if let Err(error) = self.confirm_attachment(key, channel, &open, forwarder, context)
                {
                    context.send_command(context.index, WorkerCommand::Violation(channel, error));
                }
            }
        }
    }

    /// The attachment's circuit must end here, and have room for its stream identifier.
    pub(super) fn attach_stream(
        &mut self,
        key: StreamKey,
        mut attachment: Attachment,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        let (channel, id) = (attachment.channel, attachment.id);
        let (is_transfer, now) = (self.streams[key].traffic.is_transfer(), context.now);
        let previous_gaps = (self.streams[key].traffic.previous_gaps.take()).map(|gaps| *gaps);
        attachment.is_voluntary = std::mem::take(&mut self.streams[key].traffic.is_move_voluntary);
        let multiplexer = forwarder
            .get_multiplexer(channel)
            .expect("the circuit ends here");
        multiplexer.streams.insert(id, key);
        multiplexer.monitor.is_standby = false;
        // The receipt for a transfer's `Open` or `Opened` can return in a bulk cell.
        if is_transfer {
            (multiplexer.monitor.prober).expect_transfer(previous_gaps, now);
        }
        if self.streams[key].epoch > 0 {
            (multiplexer.path_speed).record_move(is_transfer, &multiplexer.monitor.prober);
        }
        // The stream may have left a congested circuit, and then others follow it.
        if std::mem::take(&mut self.streams[key].traffic.was_sharing) {
            multiplexer
                .record_sharing(now)
                .expect_congestion(MOVE_WINDOW_BYTES);
        }
        let stream = &mut self.streams[key];
        let is_resume_request = matches!(stream.side, Side::Client(_)) && stream.epoch > 0;
        stream.traffic.record_attachment();
        stream.attachment = Some(attachment);
        if let Side::Far(far_end) = &mut stream.side {
            far_end.record_attachment(Some(context.to_address(channel)));
        }
        let change = StreamChange::Attached {
            channel: forwarder[channel].name,
            epoch: stream.epoch,
        };
        stream.record_change(&mut context.history, change);
        // A resume request has only a few cells, and must not wait as bulk behind its own backlog.
        if !is_resume_request {
            self.record_initial_backlog(key, channel, forwarder, context);
        }
        self.update_stream(key, forwarder, context);
    }

    pub(super) fn detach_stream(
        &mut self,
        key: StreamKey,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) -> Option<Attachment> {
        let stream = &mut self.streams[key];
        let attachment = stream.take_attachment(context.now)?;
        if let Side::Far(far_end) = &mut stream.side {
            let channel = forwarder[attachment.channel].name;
            far_end.record_departure(channel, attachment.id, stream.sender.get_next_offset());
            far_end.record_attachment(None);
        }
        let credit = attachment.compute_remaining_credit(&stream.receiver);
        if let Some(multiplexer) = forwarder.get_multiplexer(attachment.channel) {
            if let Some(credit) = credit {
                multiplexer.input_filter.record_departure(credit);
            }
            // Otherwise the client's acknowledgement of the end has shown that it has this one's.
            if matches!(stream.side, Side::Far(_))
                && stream.is_acknowledged()
                && !attachment.has_acknowledged_before_end
            {
                (multiplexer.recent_completions).record_completion(stream.locator, context.now);
            }
            multiplexer.streams.remove(&attachment.id);
            multiplexer.send_queue.remove_stream(key);
        }
        Some(attachment)
    }

    /// Detaches the streams of the circuits that no longer end here.
    pub fn detach_closed_ends(&mut self, forwarder: &mut Forwarder, context: &mut Context) {
        while let Some(end) = forwarder.pop_closed_end() {
            self.detach_all_streams(end, forwarder, context);
        }
    }

    fn detach_all_streams(
        &mut self,
        end: ClosedEnd,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        let ClosedEnd {
            key: channel,
            mut multiplexer,
            permit,
        } = end;
        self.forget_standby(channel, multiplexer.monitor.get_protected_token(), context);
        multiplexer
            .recent_completions
            .remove_old_tokens(context.now);
        if !multiplexer.recent_completions.is_empty() {
            let timeout = context.shared.get_resume_timeout();
            (context.shared.streams.lock()).record_lost_circuit(
                &multiplexer.recent_completions,
                timeout,
                context.now,
            );
        }
        let mut keys: Vec<_> = multiplexer.streams.values().copied().collect();
        // A stream may have closed or moved since the circuit closed.
        keys.retain(|&key| {
            let attachment = self
                .streams
                .get(key)
                .and_then(|stream| stream.attachment.as_ref());
            attachment.is_some_and(|attachment| attachment.channel == channel)
        });
        keys.sort_unstable();
        let answered_probe_count = multiplexer.monitor.prober.get_answered_probe_count();
        for key in keys {
            let attachment = self.detach_stream(key, forwarder, context);
            let stream = &mut self.streams[key];
            stream.record_change(&mut context.history, StreamChange::Detached);
            match &mut stream.side {
                Side::Client(client) => context
                    .effects
                    .push_back(Effect::Stream(client.report_detached(context.now))),
                Side::Far(far_end) => {
                    far_end.lost_circuit_permit.clone_from(&permit);
                    far_end.is_open_at_client |= attachment
                        .and_then(|attachment| attachment.confirmation_probe)
                        .is_some_and(|number| number <= answered_probe_count);
                }
            }
        }
    }
}

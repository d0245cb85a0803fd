//! Keeps a client's finished stream until the far end has its final acknowledgement.
//!
//! A far end cannot tell a lost acknowledgement from lost data, so it would wait for a resume.

use finchway_protocol::frame::Demand;

use super::Sessions;
use crate::{
    effect::Effect,
    engine::{context::Context, forwarder::Forwarder},
    stream::{client_end::StreamEvent, state::Side},
    table::{ChannelKey, StreamKey},
};

impl Sessions {
    /// Requests the receipt on each attachment, and returns whether it has arrived. The application
    /// does not wait for it.
    pub(super) fn poll_final_receipt(
        &mut self,
        key: StreamKey,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) -> bool {
        let stream = &mut *self.streams[key];
        if stream.record_final_acknowledgement(context.now)
            && let Side::Client(client) = &stream.side
        {
            context
                .effects
                .push_back(Effect::Stream(client.create_update(StreamEvent::Finished)));
        }
        if !stream.needs_final_receipt() {
            return false;
        }
        if stream.is_acknowledged()
            && let Some(attachment) = &mut stream.attachment
            && let channel = attachment.channel
            && let Some(multiplexer) = forwarder.get_multiplexer(channel)
        {
            let prober = &mut multiplexer.monitor.prober;
            match attachment.confirmation_probe {
                Some(number) if number <= prober.get_answered_probe_count() => return true,
                Some(_) => {}
                None => {
                    let number = *attachment.confirmation_probe.insert(prober.require_probe());
                    multiplexer.finished_streams.push_back((number, key));
                    self.schedule_messages(channel, forwarder, context);
                }
            }
        }
        if self.streams[key].receiver.is_end_delivered() {
            self.release_application(key, context);
        }
        false
    }

    pub(super) fn update_finished_streams(
        &mut self,
        channel: ChannelKey,
        probe_count: u64,
        forwarder: &mut Forwarder,
        context: &mut Context,
    ) {
        while let Some(multiplexer) = forwarder.get_multiplexer(channel)
            && let Some((_, key)) =
                (multiplexer.finished_streams).pop_front_if(|(number, _)| *number <= probe_count)
        {
            if self.streams.get(key).is_some() {
                self.record_stream_input(key, 0, Demand::Low, context);
            }
        }
    }
}

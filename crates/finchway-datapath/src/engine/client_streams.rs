//! The client's side of opening and resuming a stream.

use std::{mem, time::Duration};

use finchway_protocol::{
    ProtocolError,
    message::{OpenRequest, ResumePoint, StreamId, StreamMessage, StreamToken},
    stream::UPLOAD_WINDOW,
};
use rand::RngExt;

use super::Engine;
use crate::{
    circuit::{channel::Channel, multiplexer::MAX_STREAMS_PER_CIRCUIT},
    command::{Arrival, NewStream},
    effect::Effect,
    history::StreamChange,
    socket::Pacing,
    stream::{
        client_end::{ClientEnd, StreamEvent},
        connection::Connection,
        state::{Side, StreamState},
    },
    table::{Address, ChannelKey, StreamKey},
};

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
        stream.connection = Some(Connection::new(socket, Pacing::Unpaced, self.now));
        stream.sender.push_data(&early_data);
        self.insert_stream(stream);
    }

    pub(super) fn attach_client_stream(
        &mut self,
        key: StreamKey,
        circuit: Address,
        attach_count: u32,
    ) {
        // Calls that chase a stream between workers can arrive out of order.
        if let Side::Client(client) = &mut self.streams[key].side
            && attach_count > client.attach_count
        {
            client.attach_count = attach_count;
            self.transfer_stream(key, circuit, Arrival::SendOpen);
        }
    }

    pub(super) fn handle_opened(
        &mut self,
        key: StreamKey,
        resume_point: ResumePoint,
    ) -> Result<(), ProtocolError> {
        let stream = &mut *self.streams[key];
        let (Side::Client(client), Some(attachment), Some(connection)) = (
            &mut stream.side,
            &mut stream.attachment,
            &mut stream.connection,
        ) else {
            return Err(ProtocolError::Unexpected("a confirmation from the client"));
        };
        let is_resume = mem::take(&mut attachment.is_awaiting_resume_point);
        let channel = attachment.channel;
        if is_resume {
            stream.sender.rewind_to(resume_point)?;
        }
        if let Some((_, success_reply)) = client.request.take() {
            connection.write_reply(&success_reply, self.now);
        }
        self.effects
            .push_back(Effect::Stream(client.create_update(StreamEvent::Opened)));
        stream.detached_since = None;
        stream.record_change(&mut self.history, StreamChange::Opened);
        if is_resume {
            self.statistics.resume_count += 1;
            self.record_initial_backlog(key, channel);
        }
        Ok(())
    }

    pub(super) fn send_open(&mut self, key: StreamKey, channel: ChannelKey) {
        let stream = &mut *self.streams[key];
        let Side::Client(client) = &mut stream.side else {
            return;
        };
        let multiplexer = self
            .channels
            .get_mut(channel)
            .and_then(Channel::get_multiplexer);
        let Some(multiplexer) = multiplexer.filter(|multiplexer| {
            multiplexer.streams.len() < MAX_STREAMS_PER_CIRCUIT
                && multiplexer.next_stream_id < u32::MAX
                && (multiplexer.far_end == client.far_end || !client.is_pinned())
        }) else {
            return self
                .effects
                .push_back(Effect::Stream(client.report_detached(self.now)));
        };

        if client.far_end == multiplexer.far_end {
            stream.epoch += 1;
        } else {
            (client.far_end, client.token, stream.epoch) =
                (multiplexer.far_end, StreamToken(self.rng.random()), 0);
            let rewound = stream.sender.rewind_to(ResumePoint {
                received_offset: 0,
                credit: UPLOAD_WINDOW,
            });
            rewound.expect("nothing is acknowledged before the stream opens");
        }
        client.is_awaiting_confirmation = true;
        let data_age = client
            .first_sent_at
            .map_or(Duration::ZERO, |sent_at| multiplexer.handshake_at - sent_at);
        let request = OpenRequest {
            token: client.token,
            epoch: stream.epoch,
            resume_point: stream.receiver.take_resume_point(),
            target: client.request.as_ref().map(|(target, _)| target.clone()),
            data_age_ms: if client.has_opened() {
                0
            } else {
                data_age.as_micros().div_ceil(1000) as u32
            },
        };
        let id = StreamId(multiplexer.next_stream_id);
        multiplexer.next_stream_id += 1;
        self.attach_stream(key, channel, id, StreamMessage::Open(request));
    }
}

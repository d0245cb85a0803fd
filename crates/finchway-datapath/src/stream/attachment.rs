//! One stay of a stream on a circuit.

use std::{
    collections::VecDeque,
    net::IpAddr,
    time::{Duration, Instant},
};

use finchway_protocol::{
    message::{Message, PayloadWriter, StreamId, StreamMessage},
    probe::Prober,
    reason::ResetReason,
    stream::StreamReceiver,
};

use crate::table::ChannelKey;

/// With more probes in flight, a move resends some data that has arrived.
const MAX_UNANSWERED_MARKS: usize = 4;

/// A bulk window keeps its queue well below this, and a move still fits the rest of a second.
const MAX_FIRST_DATA_WAIT: Duration = Duration::from_millis(500);

/// What this end has sent on the circuit.
pub(crate) enum AttachmentPhase {
    /// Nothing. This open, or its confirmation, comes first.
    Opening(StreamMessage<'static>),
    Open,
    /// `StopSending`. Data may still follow it.
    StopSent,
    /// `Reset`, which nothing follows.
    ResetSent,
}

pub(crate) struct Attachment {
    pub channel: ChannelKey,
    pub id: StreamId,
    pub phase: AttachmentPhase,
    /// The number of the probe that follows a far end's confirmation, or a client's final acknowledgement.
    pub confirmation_probe: Option<u64>,
    /// The offset of the next data that this circuit delivers.
    pub input_offset: u64,
    pub initial_input_offset: u64,
    /// The stream has come from a circuit of its own that delivered bulk and had not stalled.
    pub is_voluntary: bool,
    /// The final acknowledgement precedes this end's `End`, whose own acknowledgement thus confirms it.
    pub has_acknowledged_before_end: bool,
    /// No data may follow on this circuit.
    pub is_reset_by_peer: bool,
    /// The stream is in its multiplexer's send queue.
    pub is_ready: bool,
    /// A receipt for the probe of that number shows that the peer has reached that offset.
    marks: VecDeque<(u64, u64)>,
    /// If the stream's oldest unconfirmed data followed only other streams' bulk: its probe and its time.
    first_data: Option<(u64, Instant)>,
}

impl Attachment {
    pub fn new(
        channel: ChannelKey,
        id: StreamId,
        first_message: StreamMessage<'static>,
        input_offset: u64,
    ) -> Self {
        Self {
            channel,
            id,
            phase: AttachmentPhase::Opening(first_message),
            confirmation_probe: None,
            input_offset,
            initial_input_offset: input_offset,
            is_voluntary: false,
            has_acknowledged_before_end: false,
            is_reset_by_peer: false,
            is_ready: false,
            marks: VecDeque::new(),
            first_data: None,
        }
    }

    /// Returns whether the open, or its confirmation, has not been sent yet.
    pub fn is_opening(&self) -> bool {
        matches!(self.phase, AttachmentPhase::Opening(_))
    }

    /// Adds `address` to a confirmation that has not been sent yet.
    pub fn add_resolved_address(&mut self, address: IpAddr) {
        if let AttachmentPhase::Opening(StreamMessage::Opened(resume_point)) = self.phase {
            self.phase = AttachmentPhase::Opening(StreamMessage::Connected(resume_point, address));
        }
    }

    pub fn has_sent_reset(&self) -> bool {
        matches!(self.phase, AttachmentPhase::ResetSent)
    }

    /// Appends the open or its confirmation if that is due. Returns whether other messages may follow.
    pub fn write_first_message(&mut self, writer: &mut PayloadWriter<'_>) -> bool {
        if let AttachmentPhase::Opening(message) = &self.phase {
            self.write_transition(message.clone(), AttachmentPhase::Open, writer);
        }
        !self.is_opening() && !self.has_sent_reset()
    }

    /// Appends `StopSending`, once.
    pub fn write_stop(&mut self, writer: &mut PayloadWriter<'_>) {
        if let AttachmentPhase::Open = self.phase {
            self.write_transition(
                StreamMessage::StopSending,
                AttachmentPhase::StopSent,
                writer,
            );
        }
    }

    pub fn write_reset(&mut self, reason: ResetReason, writer: &mut PayloadWriter<'_>) {
        self.write_transition(
            StreamMessage::Reset(reason),
            AttachmentPhase::ResetSent,
            writer,
        );
    }

    /// Enters `next_phase` if `message` fits `writer`.
    fn write_transition(
        &mut self,
        message: StreamMessage<'_>,
        next_phase: AttachmentPhase,
        writer: &mut PayloadWriter<'_>,
    ) {
        if writer.append_message(&Message::Stream(self.id, message)) {
            self.phase = next_phase;
        }
    }

    /// Returns the bytes that the peer may still send on this circuit, unless it has ended or reset the stream.
    pub fn compute_remaining_credit(&self, receiver: &StreamReceiver) -> Option<u64> {
        let has_ended = receiver.is_ended() && self.input_offset == receiver.get_received_offset();
        (!has_ended && !self.is_reset_by_peer).then(|| {
            receiver
                .get_credit_limit()
                .saturating_sub(self.input_offset)
        })
    }

    /// Returns whether the stream's data has long waited behind the bulk of other streams.
    pub fn is_behind_uploads(&self, prober: &Prober, now: Instant) -> bool {
        self.first_data.is_some_and(|(probe_number, sent_at)| {
            prober.get_answered_probe_count() < probe_number && now - sent_at > MAX_FIRST_DATA_WAIT
        })
    }

    /// Records that the data below `offset` precedes the next probe.
    pub fn add_mark(&mut self, prober: &Prober, offset: u64, now: Instant) {
        let probe_number = prober.get_next_probe_number();
        if self.marks.is_empty() {
            self.first_data = prober.has_unconfirmed_bulk().then_some((probe_number, now));
        }
        let is_full = self.marks.len() == MAX_UNANSWERED_MARKS;
        self.marks
            .pop_back_if(|mark| is_full || mark.0 == probe_number);
        self.marks.push_back((probe_number, offset));
    }

    /// Removes the marks of answered probes, and returns the highest of their offsets.
    pub fn take_received_offset(&mut self, answered_probe_count: u64) -> Option<u64> {
        let mark_count = self
            .marks
            .partition_point(|mark| mark.0 <= answered_probe_count);
        Some(self.marks.drain(..mark_count).next_back()?.1)
    }
}

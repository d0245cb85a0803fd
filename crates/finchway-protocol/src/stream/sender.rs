use std::time::{Duration, Instant};

mod saved;

pub use self::saved::SavedSender;
use super::{
    ACKNOWLEDGEMENT_BYTES, MAX_UNCONFIRMED_BYTES, MIN_READ_BYTES, MIN_WINDOW,
    resend_buffer::ResendBuffer,
};
use crate::{
    ProtocolError,
    credit::{FAST_SHRINK_DIVISOR, IDLE_TIMEOUT, MAX_WINDOW},
    message::{Message, PayloadWriter, ResumePoint, StreamId, StreamMessage},
};

/// The last credit, which is paced while grants may be queued behind bulk.
const MAX_PACED_CREDIT_BYTES: u64 = 16 * 1024;

/// At most this part of a window is paced, so that the rest still earns a grant.
const PACED_WINDOW_DIVISOR: u64 = 4;

/// A blocked sender releases 1/32 of that credit at this interval, which lasts about 45 s.
const PACING_INTERVAL: Duration = Duration::from_millis(300);
const MIN_PACED_BYTES: u64 = 32;

/// The sending direction of a stream, with its resend buffer.
#[derive(Debug)]
pub struct StreamSender {
    buffer: ResendBuffer,
    acknowledged_offset: u64,
    /// The next offset to send on the current circuit.
    next_offset: u64,
    /// The highest `next_offset` on any circuit.
    sent_offset: u64,
    replaceable_bytes: usize,
    is_acknowledged_on_receipt: bool,
    is_ended: bool,
    is_end_held: bool,
    /// `buffer` has been released, and nothing more is sent.
    is_discarded: bool,
    /// `next_offset` has jumped, and the peer does not know yet.
    needs_seek: bool,
    /// Bounds the data of a move until the peer confirms it.
    unconfirmed_limit: Option<u64>,
    base_window: u32,
    credit_limit: u64,
    /// `credit_limit` less `acknowledged_offset`, as of the latest grant.
    window_bytes: u64,
    /// The credit below `credit_limit` that only [`Self::pace_credit`] releases.
    paced_credit: Option<u64>,
    last_sent_at: Instant,
    credit_to_return: u32,
    /// The peer has sent a `Reclaim` since its latest grant.
    is_credit_reclaimed: bool,
    needs_reclaim: bool,
    /// A `Reclaim` has been requested on the current circuit, so the peer acknowledges promptly.
    has_requested_reclaim: bool,
}

impl StreamSender {
    /// Starts with [`MIN_WINDOW`] of credit. While idle, it keeps up to `base_window`.
    pub fn new(base_window: u32, now: Instant) -> Self {
        let window_bytes = base_window.min(MIN_WINDOW).into();
        Self {
            buffer: ResendBuffer::default(),
            acknowledged_offset: 0,
            next_offset: 0,
            sent_offset: 0,
            replaceable_bytes: 0,
            is_acknowledged_on_receipt: false,
            is_ended: false,
            is_end_held: false,
            is_discarded: false,
            needs_seek: false,
            unconfirmed_limit: None,
            base_window,
            credit_limit: window_bytes,
            window_bytes,
            paced_credit: None,
            last_sent_at: now,
            credit_to_return: 0,
            is_credit_reclaimed: false,
            needs_reclaim: false,
            has_requested_reclaim: false,
        }
    }

    /// Call if the peer uses [`acknowledge_on_receipt`](super::StreamReceiver::acknowledge_on_receipt).
    pub fn expect_acknowledgement_on_receipt(&mut self) {
        self.is_acknowledged_on_receipt = true;
    }

    pub fn is_acknowledged_on_receipt(&self) -> bool {
        self.is_acknowledged_on_receipt
    }

    pub fn push_data(&mut self, data: &[u8]) {
        debug_assert!(!self.is_ended);
        self.replaceable_bytes = self.replaceable_bytes.saturating_sub(data.len());
        self.buffer.push_data(data);
    }

    pub fn push_end(&mut self) {
        self.is_ended = true;
    }

    /// Releases all data, and sends nothing more. The peer's offsets are still checked.
    pub fn discard_data(&mut self) {
        self.buffer.release_before(u64::MAX);
        self.is_discarded = true;
    }

    /// While `is_held`, the end of the stream is not sent.
    pub fn hold_end(&mut self, is_held: bool) {
        self.is_end_held = is_held;
    }

    pub fn has_held_end(&self) -> bool {
        self.is_ended && self.is_end_held
    }

    /// Returns whether [`Self::write_messages`] would write to an empty payload.
    pub fn has_messages(&self) -> bool {
        self.get_sendable_bytes() > 0
            || self.is_end_due()
            || self.credit_to_return > 0
            || self.is_reclaim_due()
    }

    /// Appends as much as fits `writer` and the credit.
    pub fn write_messages(&mut self, id: StreamId, writer: &mut PayloadWriter<'_>, now: Instant) {
        if self.needs_seek {
            let seek = Message::Stream(id, StreamMessage::Seek(self.next_offset));
            if !self.has_messages() || !writer.append_message(&seek) {
                return;
            }
            self.needs_seek = false;
        }
        let return_credit = StreamMessage::ReturnCredit {
            credit_limit: self.credit_limit + u64::from(self.credit_to_return),
            byte_count: self.credit_to_return,
        };
        if self.credit_to_return > 0 && writer.append_message(&Message::Stream(id, return_credit)) {
            self.credit_to_return = 0;
        }
        if self.is_reclaim_due() {
            self.needs_reclaim =
                !writer.append_message(&Message::Stream(id, StreamMessage::Reclaim));
        }
        while let limit @ 1.. = self.get_sendable_bytes().min(writer.get_data_capacity(id)) {
            let unsent = self.buffer.get_data(self.next_offset);
            let data = &unsent[..limit.min(unsent.len())];
            let is_appended =
                writer.append_message(&Message::Stream(id, StreamMessage::Data(data)));
            assert!(is_appended, "data within the capacity fits");
            self.last_sent_at = now;
            self.next_offset += data.len() as u64;
        }
        if self.is_end_due() && writer.append_message(&Message::Stream(id, StreamMessage::End)) {
            self.next_offset += 1;
        }
        self.sent_offset = self.sent_offset.max(self.next_offset);
    }

    /// `offset` may lie ahead of this circuit's data, since the peer also reads the previous circuit.
    pub fn handle_acknowledgement(
        &mut self,
        offset: u64,
        credit_limit: Option<u64>,
    ) -> Result<(), ProtocolError> {
        self.check_offset(offset)?;
        self.skip_to(offset);
        self.buffer.release_before(offset);
        let byte_count = (offset - self.acknowledged_offset) as usize;
        self.replaceable_bytes += byte_count - byte_count / FAST_SHRINK_DIVISOR;
        self.acknowledged_offset = offset;
        if let Some(credit_limit) = credit_limit {
            self.set_credit_limit(credit_limit);
        }
        Ok(())
    }

    /// Continues on a new circuit from the peer's `resume_point`.
    pub fn rewind_to(&mut self, resume_point: ResumePoint) -> Result<(), ProtocolError> {
        self.check_offset(resume_point.received_offset)?;
        self.start_move(resume_point.received_offset);
        self.confirm_move(resume_point)
    }

    /// Continues on a new circuit before the peer has stated its resume point. The peer must have
    /// reached `received_offset`. Returns the offset of the data that follows.
    pub fn start_move(&mut self, received_offset: u64) -> u64 {
        self.next_offset = received_offset.max(self.acknowledged_offset);
        self.unconfirmed_limit = Some(self.next_offset + MAX_UNCONFIRMED_BYTES as u64);
        (self.needs_seek, self.credit_to_return) = (false, 0);
        (self.needs_reclaim, self.has_requested_reclaim) = (false, false);
        self.next_offset
    }

    /// Returns whether a `Seek`, `ReturnCredit` or `Reclaim` precedes the next data.
    pub fn has_control_messages(&self) -> bool {
        self.needs_seek || self.credit_to_return > 0 || self.is_reclaim_due()
    }

    /// Lowers the data that follows [`Self::start_move`] before its confirmation to `byte_count`.
    pub fn limit_unconfirmed_bytes(&mut self, byte_count: u64) {
        self.unconfirmed_limit = (self.unconfirmed_limit).min(Some(self.next_offset + byte_count));
    }

    pub fn confirm_move(&mut self, resume_point: ResumePoint) -> Result<(), ProtocolError> {
        self.check_offset(resume_point.received_offset)?;
        self.skip_to(resume_point.received_offset);
        self.set_credit_limit(resume_point.credit_limit);
        self.unconfirmed_limit = None;
        Ok(())
    }

    /// Spreads the last credit over the wait for a grant, if `is_grant_delayed`. Relays cannot let a
    /// grant pass the bulk cells of the other direction. Call this several times a second.
    pub fn pace_credit(&mut self, is_grant_delayed: bool, now: Instant) {
        let is_blocked = self.get_sendable_bytes() == 0
            && self.get_unsent_bytes() > 0
            && now - self.last_sent_at >= PACING_INTERVAL;
        let unused_credit = self.credit_limit.saturating_sub(self.next_offset);
        let credit = self
            .paced_credit
            .unwrap_or(self.compute_paced_credit())
            .min(unused_credit);
        let released_bytes = u64::from(is_blocked) * (credit / 32).max(MIN_PACED_BYTES);
        self.paced_credit = is_grant_delayed.then_some(credit.saturating_sub(released_bytes));
    }

    /// Tells the peer that this end is short of memory.
    pub fn request_reclaim(&mut self) {
        (self.needs_reclaim, self.has_requested_reclaim) = (true, true);
    }

    /// Takes the peer's `Reclaim`.
    pub fn handle_reclaim(&mut self) {
        self.is_credit_reclaimed = true;
    }

    /// Schedules the return of idle or reclaimed credit.
    pub fn release_idle_resources(&mut self, now: Instant) {
        let (kept_bytes, delay) = match self.is_credit_reclaimed {
            true => (MIN_WINDOW, Duration::ZERO),
            false => (self.base_window, IDLE_TIMEOUT),
        };
        if self.get_unsent_bytes() == 0
            && self.credit_to_return == 0
            && self.unconfirmed_limit.is_none()
            && !self.is_ended
            && now - self.last_sent_at >= delay
        {
            let surplus = self
                .credit_limit
                .saturating_sub(self.next_offset + u64::from(kept_bytes));
            self.credit_to_return = surplus.min(MAX_WINDOW.into()) as u32;
            self.credit_limit -= u64::from(self.credit_to_return);
            // An idle writer leaves its memory to others.
            self.replaceable_bytes = self.replaceable_bytes.min(self.get_buffered_bytes());
        }
    }

    pub fn get_unsent_bytes(&self) -> usize {
        self.count_bytes_from(self.next_offset)
    }

    /// Returns the unsent bytes that the credit covers.
    pub fn get_sendable_bytes(&self) -> usize {
        let limit = self
            .credit_limit
            .saturating_sub(self.paced_credit.unwrap_or(0))
            .min(self.unconfirmed_limit.unwrap_or(u64::MAX));
        self.get_unsent_bytes() - self.count_bytes_from(limit.max(self.next_offset))
    }

    /// Returns how many more bytes would leave the buffer within a round trip, whatever their reader does.
    pub fn get_transient_bytes(&self) -> usize {
        let credit = self
            .credit_limit
            .saturating_sub(self.buffer.get_end_offset());
        usize::from(self.is_acknowledged_on_receipt) * credit.min(MAX_WINDOW.into()) as usize
    }

    /// Returns how many bytes may replace acknowledged ones in a buffer that has to shrink. One that only
    /// drained would block its writer for as long as that takes.
    pub fn get_replaceable_bytes(&self) -> usize {
        self.replaceable_bytes
    }

    /// Returns the bytes that are unsent or unacknowledged.
    pub fn get_buffered_bytes(&self) -> usize {
        self.count_bytes_from(self.acknowledged_offset)
    }

    /// Returns how many bytes to push at most, if the buffer may grow by `spare_memory`. That is either
    /// 0 or at least [`MIN_READ_BYTES`]. With 0, the peer is asked to acknowledge promptly if necessary.
    pub fn poll_read_size(&mut self, spare_memory: usize) -> usize {
        let buffered_bytes = self.get_buffered_bytes();
        let free_bytes = spare_memory.min((2 * MAX_WINDOW as usize).saturating_sub(buffered_bytes));
        if free_bytes >= MIN_READ_BYTES || buffered_bytes < MIN_READ_BYTES {
            return free_bytes.max(MIN_READ_BYTES);
        }
        let is_acknowledged_lazily = (buffered_bytes as u64) < ACKNOWLEDGEMENT_BYTES
            && self.get_unsent_bytes() < MIN_READ_BYTES;
        if is_acknowledged_lazily && !self.has_requested_reclaim {
            self.request_reclaim();
        }
        0
    }

    pub fn get_allocated_bytes(&self) -> usize {
        self.buffer.get_allocated_bytes()
    }

    pub fn get_next_offset(&self) -> u64 {
        self.next_offset
    }

    pub fn get_sent_offset(&self) -> u64 {
        self.sent_offset
    }

    pub fn get_acknowledged_offset(&self) -> u64 {
        self.acknowledged_offset
    }

    /// Returns whether the peer has acknowledged every byte and the end of the stream.
    pub fn is_finished(&self) -> bool {
        self.acknowledged_offset > self.buffer.get_end_offset()
    }

    /// Returns whether the end of the stream follows the data, and may be sent.
    pub fn is_ended(&self) -> bool {
        self.is_ended && !self.is_end_held && !self.is_discarded
    }

    fn count_bytes_from(&self, offset: u64) -> usize {
        if self.is_discarded {
            return 0;
        }
        // The end of the stream takes one offset.
        self.buffer.get_end_offset().saturating_sub(offset) as usize
    }

    /// A far end keeps only data and endings of a move that it has not confirmed.
    fn is_reclaim_due(&self) -> bool {
        self.needs_reclaim && self.unconfirmed_limit.is_none()
    }

    fn compute_paced_credit(&self) -> u64 {
        (self.window_bytes / PACED_WINDOW_DIVISOR).min(MAX_PACED_CREDIT_BYTES)
    }

    fn is_end_due(&self) -> bool {
        self.is_ended() && self.next_offset == self.buffer.get_end_offset()
    }

    /// The peer must reach `offset` before it gets any later message.
    pub fn skip_to(&mut self, offset: u64) {
        self.needs_seek |= offset > self.next_offset;
        self.next_offset = self.next_offset.max(offset);
    }

    fn set_credit_limit(&mut self, credit_limit: u64) {
        (self.credit_limit, self.credit_to_return) = (credit_limit, 0);
        self.is_credit_reclaimed = false;
        self.window_bytes = credit_limit.saturating_sub(self.acknowledged_offset);
        self.paced_credit = self.paced_credit.and(Some(self.compute_paced_credit()));
    }

    fn check_offset(&self, offset: u64) -> Result<(), ProtocolError> {
        let (minimum, maximum) = (self.acknowledged_offset, self.sent_offset);
        if (minimum..=maximum).contains(&offset) {
            return Ok(());
        }
        Err(ProtocolError::OffsetOutOfRange {
            offset,
            minimum,
            maximum,
        })
    }
}

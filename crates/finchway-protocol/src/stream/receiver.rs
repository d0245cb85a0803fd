use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

mod saved;

pub use self::saved::SavedReceiver;
use super::{
    ACKNOWLEDGEMENT_BYTES, ACKNOWLEDGEMENT_THRESHOLD, MAX_UNCONFIRMED_BYTES, MIN_READ_BYTES,
    MIN_WINDOW,
};
use crate::{
    ProtocolError,
    credit::{FAST_SHRINK_DIVISOR, ReceiveWindow},
    message::{Message, PayloadWriter, ResumePoint, StreamId, StreamMessage},
};

/// The round trip that a stream's window is sized for. With the window's gain, a stream keeps its
/// rate on paths of up to about one second; hop credit, not this window, keeps the queues short.
const WINDOW_ROUND_TRIP: Duration = Duration::from_millis(500);

/// Replaces [`ACKNOWLEDGEMENT_BYTES`] after the peer's `Reclaim`. It costs a small cell per 16 large ones.
const PROMPT_ACKNOWLEDGEMENT_BYTES: u64 = 32 * 1024;

/// Credit is reclaimed only once this long has passed without a grant. That bounds the cells which a
/// session costs if it regains its base window with each request.
const RECLAIM_DELAY: Duration = Duration::from_secs(10);

/// The memory that a node has for one stream's window.
#[derive(Clone, Copy, Debug)]
pub struct WindowMemory {
    /// Bounds the base window, down to [`MIN_WINDOW`].
    pub max_base_bytes: usize,
    /// Bounds the growth beyond the base window.
    pub spare_bytes: usize,
}

impl WindowMemory {
    pub const UNLIMITED: Self = Self {
        max_base_bytes: usize::MAX,
        spare_bytes: usize::MAX,
    };
}

/// The receiving direction of a stream.
///
/// A byte is *received* from the circuit, later *delivered* to the local socket, and *released* once it
/// no longer counts toward the window. Credit follows the release. Acknowledgements follow delivery,
/// unless [`Self::acknowledge_on_receipt`] is called.
#[derive(Debug)]
pub struct StreamReceiver {
    /// Received bytes that are not yet delivered.
    buffer: VecDeque<u8>,
    received_offset: u64,
    delivered_offset: u64,
    released_offset: u64,
    /// The delivered offset that is known to have left the local socket's send buffer.
    flushed_offset: u64,
    acknowledged_offset: u64,
    /// The highest `acknowledged_offset` on any circuit. The peer may reject a lower one.
    max_acknowledged_offset: u64,
    /// The acknowledgeable offset when the last acknowledgement was written.
    reported_offset: u64,
    is_ended: bool,
    acknowledges_on_receipt: bool,
    /// The peer has sent a `Reclaim`.
    acknowledges_promptly: bool,
    base_window: u32,
    window: ReceiveWindow,
    /// Credit that `window` has granted and no message has carried yet.
    unsent_credit: u32,
    /// `released_offset` at the latest grant.
    granted_at_offset: u64,
    granted_at: Instant,
    /// When the credit of the latest grant was reclaimed on the current circuit.
    reclaimed_at: Option<Instant>,
}

impl StreamReceiver {
    /// The peer starts with [`MIN_WINDOW`], and [`Self::grant_base_window`] adds the rest.
    pub fn new(base_window: u32, now: Instant) -> Self {
        Self {
            buffer: VecDeque::new(),
            received_offset: 0,
            delivered_offset: 0,
            released_offset: 0,
            flushed_offset: 0,
            acknowledged_offset: 0,
            max_acknowledged_offset: 0,
            reported_offset: 0,
            is_ended: false,
            acknowledges_on_receipt: false,
            acknowledges_promptly: false,
            base_window,
            window: ReceiveWindow::new(base_window.min(MIN_WINDOW), now),
            unsent_credit: 0,
            granted_at_offset: 0,
            granted_at: now,
            reclaimed_at: None,
        }
    }

    /// Acknowledges undelivered data too, so that a stopped reader holds none of the peer's memory.
    pub fn acknowledge_on_receipt(&mut self) {
        self.acknowledges_on_receipt = true;
    }

    /// Takes `Data`, `End` or `Seek` from a circuit that has reached `offset`, and advances that.
    /// Returns the count of new bytes. Other messages have no effect.
    pub fn handle_message(
        &mut self,
        offset: &mut u64,
        message: &StreamMessage<'_>,
    ) -> Result<usize, ProtocolError> {
        let mut new_byte_count = 0;
        match *message {
            StreamMessage::Data(data) => {
                new_byte_count = self.handle_data(*offset, data)?;
                *offset += data.len() as u64;
            }
            StreamMessage::End => {
                self.handle_end(*offset)?;
                *offset += 1;
            }
            StreamMessage::Seek(target) if target > *offset => *offset = target,
            StreamMessage::Seek(_) => return Err(ProtocolError::Unexpected("a backward seek")),
            _ => {}
        }
        Ok(new_byte_count)
    }

    fn handle_data(&mut self, offset: u64, data: &[u8]) -> Result<usize, ProtocolError> {
        let end_offset = self.check_offset(offset)?;
        let new_data = &data[(end_offset - offset).min(data.len() as u64) as usize..];
        if self.is_ended && !new_data.is_empty() {
            return Err(ProtocolError::Unexpected("data after the end of a stream"));
        }
        self.window.record_received(new_data.len())?;
        if self.buffer.len() + new_data.len() > self.buffer.capacity() {
            // Doubling alone could take twice the window.
            let headroom = self
                .buffer
                .len()
                .min(self.window.get_outstanding_credit() as usize);
            self.buffer
                .reserve_exact(new_data.len() + headroom.max(self.buffer.len() / 8));
        }
        self.buffer.extend(new_data);
        self.received_offset += new_data.len() as u64;
        Ok(new_data.len())
    }

    fn handle_end(&mut self, offset: u64) -> Result<(), ProtocolError> {
        if self.check_offset(offset)? != offset {
            return Err(ProtocolError::Unexpected("an end before received data"));
        }
        (self.is_ended, self.received_offset) = (true, offset + 1);
        Ok(())
    }

    pub fn handle_returned_credit(
        &mut self,
        credit_limit: u64,
        byte_count: u32,
    ) -> Result<(), ProtocolError> {
        if credit_limit != self.get_credit_limit() {
            return Ok(());
        }
        self.window.record_returned(byte_count)
    }

    /// Returns the undelivered bytes, in order.
    pub fn peek_data(&self) -> (&[u8], &[u8]) {
        self.buffer.as_slices()
    }

    /// Removes `byte_count` bytes of [`Self::peek_data`].
    pub fn record_delivered(&mut self, byte_count: usize) {
        self.buffer.drain(..byte_count);
        self.delivered_offset += byte_count as u64;
    }

    /// Releases the delivered bytes, and grants credit for them. The last `socket_bytes` are still in
    /// the local socket's send buffer, so beyond `exempt_bytes` they are released only as far as there is spare memory.
    pub fn release_delivered_bytes(
        &mut self,
        socket_bytes: usize,
        exempt_bytes: usize,
        memory: WindowMemory,
        now: Instant,
    ) {
        let unreleased_bytes = self.get_unreleased_bytes();
        let flushed_bytes =
            ((self.delivered_offset - self.flushed_offset) as usize).saturating_sub(socket_bytes);
        self.flushed_offset += flushed_bytes as u64;
        let socket_bytes = socket_bytes
            .saturating_sub(exempt_bytes)
            .min(unreleased_bytes);
        // A send buffer that was filled with spare memory must shrink as gradually as a window.
        let byte_count = (unreleased_bytes - socket_bytes.saturating_sub(memory.spare_bytes))
            .max(flushed_bytes - flushed_bytes / FAST_SHRINK_DIVISOR)
            .min(unreleased_bytes);
        if byte_count == 0 {
            return;
        }
        self.released_offset += byte_count as u64;
        self.limit_base_window(memory.max_base_bytes);
        self.window
            .record_drained(byte_count, WINDOW_ROUND_TRIP, now);
        let released_bytes = (self.released_offset - self.granted_at_offset) as usize;
        let spare_bytes = memory.spare_bytes.saturating_sub(socket_bytes);
        let grant = self.window.take_stream_grant(spare_bytes, released_bytes);
        self.record_grant(grant, now);
    }

    /// Raises the window to the base window, or to `max_base_bytes` if that is less.
    pub fn grant_base_window(&mut self, max_base_bytes: usize, now: Instant) {
        if !self.is_ended {
            self.limit_base_window(max_base_bytes);
            let grant = self.window.take_initial_grant();
            self.record_grant(grant, now);
        }
    }

    fn limit_base_window(&mut self, max_base_bytes: usize) {
        let max_bytes = u32::try_from(max_base_bytes).unwrap_or(u32::MAX);
        self.window
            .set_initial_window(self.base_window.min(max_bytes.max(MIN_WINDOW)));
    }

    fn record_grant(&mut self, grant: Option<u32>, now: Instant) {
        if let Some(grant) = grant {
            self.unsent_credit = self.unsent_credit.saturating_add(grant);
            self.granted_at_offset = self.released_offset;
            (self.granted_at, self.reclaimed_at) = (now, None);
        }
    }

    /// Returns true once per grant, when the peer has long left credit above [`MIN_WINDOW`] unused.
    /// The caller must then send a `Reclaim`.
    pub fn poll_reclaim(&mut self, now: Instant) -> bool {
        let is_due = self.reclaimed_at.is_none()
            && self.get_open_credit() > MIN_WINDOW as usize
            && now - self.granted_at >= RECLAIM_DELAY;
        if is_due {
            self.reclaimed_at = Some(now);
        }
        is_due
    }

    /// Returns whether the peer has had ample time to return the credit that was reclaimed.
    pub fn is_reclaim_overdue(&self, now: Instant) -> bool {
        self.reclaimed_at
            .is_some_and(|time| now - time >= RECLAIM_DELAY)
    }

    /// Takes the peer's `Reclaim`.
    pub fn handle_reclaim(&mut self) {
        self.acknowledges_promptly = true;
    }

    /// Returns whether so many bytes are unacknowledged that the caller's next timer must send an
    /// acknowledgement.
    pub fn has_reached_acknowledgement_threshold(&self) -> bool {
        let threshold = match self.acknowledges_promptly {
            true => MIN_READ_BYTES as u64,
            false => ACKNOWLEDGEMENT_THRESHOLD,
        };
        self.get_unacknowledged_bytes() >= threshold
    }

    /// Releases the undelivered bytes. They earn no credit, and nothing may be delivered after them.
    pub fn discard_data(&mut self) {
        self.buffer = VecDeque::new();
    }

    /// Returns true once, when every byte is delivered and the end of the stream is next.
    pub fn take_end(&mut self) -> bool {
        let is_next = self.is_ended && self.delivered_offset + 1 == self.received_offset;
        self.delivered_offset += u64::from(is_next);
        is_next
    }

    /// Returns whether an acknowledgement is worth a cell of its own now. Other acknowledgements
    /// wait for data to share a cell with, or for the caller's timer.
    pub fn is_acknowledgement_due(&self) -> bool {
        let unreported_bytes = self.get_acknowledgeable_offset() - self.reported_offset;
        let max_bytes = match self.acknowledges_promptly {
            true => PROMPT_ACKNOWLEDGEMENT_BYTES,
            false => ACKNOWLEDGEMENT_BYTES,
        };
        self.unsent_credit > 0
            || unreported_bytes >= max_bytes
            || (unreported_bytes > 0 && self.is_end_acknowledgeable())
    }

    /// Returns whether an acknowledgement should join a cell that is sent anyway.
    pub fn has_unreported_progress(&self) -> bool {
        self.get_acknowledgeable_offset() > self.reported_offset || self.unsent_credit > 0
    }

    /// Appends an acknowledgement, if it has news, of all acknowledgeable bytes but `unconfirmed_bytes`.
    pub fn write_acknowledgement(
        &mut self,
        id: StreamId,
        unconfirmed_bytes: u64,
        writer: &mut PayloadWriter<'_>,
    ) {
        let offset = self
            .get_acknowledgeable_offset()
            .saturating_sub(unconfirmed_bytes)
            .max(self.max_acknowledged_offset);
        let credit_limit = (self.unsent_credit > 0).then(|| self.get_credit_limit());
        let has_news = offset > self.acknowledged_offset || credit_limit.is_some();
        let message = Message::Stream(
            id,
            StreamMessage::Acknowledge {
                offset,
                credit_limit,
            },
        );
        if !has_news || writer.append_message(&message) {
            self.acknowledged_offset = offset;
            self.max_acknowledged_offset = offset;
            self.reported_offset = self.get_acknowledgeable_offset();
            self.unsent_credit = 0;
        }
    }

    /// Returns the point for the peer to continue from on a new circuit.
    ///
    /// The last acknowledgement may be lost with the old circuit, so it will be written again.
    pub fn take_resume_point(&mut self) -> ResumePoint {
        self.acknowledged_offset = 0;
        self.reported_offset = 0;
        (self.unsent_credit, self.reclaimed_at) = (0, None);
        ResumePoint {
            received_offset: self.received_offset,
            credit_limit: self.get_credit_limit(),
        }
    }

    /// Like [`Self::take_resume_point`], while the previous circuit still delivers. The peer would repeat what
    /// that has in flight, so most of its credit waits for the next acknowledgement, which lets it skip ahead.
    pub fn take_provisional_resume_point(&mut self) -> ResumePoint {
        let mut resume_point = self.take_resume_point();
        self.unsent_credit = (self.get_open_credit()).saturating_sub(MAX_UNCONFIRMED_BYTES) as u32;
        resume_point.credit_limit -= u64::from(self.unsent_credit);
        resume_point
    }

    /// Releases unused buffer capacity.
    pub fn release_idle_resources(&mut self) {
        super::shrink_buffer(&mut self.buffer);
    }

    pub fn get_undelivered_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// Returns the acknowledgeable offsets that no acknowledgement on this circuit covers.
    pub fn get_unacknowledged_bytes(&self) -> u64 {
        self.get_acknowledgeable_offset() - self.acknowledged_offset
    }

    pub fn get_allocated_bytes(&self) -> usize {
        self.buffer.capacity()
    }

    /// Returns the bytes that the peer may still send.
    pub fn get_open_credit(&self) -> usize {
        usize::from(!self.is_ended) * self.window.get_outstanding_credit() as usize
    }

    /// Returns the delivered bytes that would earn credit if they were released.
    pub fn get_unreleased_bytes(&self) -> usize {
        usize::from(!self.is_ended) * (self.delivered_offset - self.released_offset) as usize
    }

    pub fn get_received_offset(&self) -> u64 {
        self.received_offset
    }

    pub fn get_delivered_offset(&self) -> u64 {
        self.delivered_offset
    }

    pub fn is_ended(&self) -> bool {
        self.is_ended
    }

    pub fn is_end_delivered(&self) -> bool {
        self.is_ended && self.delivered_offset == self.received_offset
    }

    pub fn is_end_acknowledgeable(&self) -> bool {
        self.is_ended && self.get_acknowledgeable_offset() == self.received_offset
    }

    /// Returns whether an acknowledgement on any circuit has covered the end of the stream.
    pub fn has_ever_acknowledged_end(&self) -> bool {
        self.is_ended && self.max_acknowledged_offset == self.received_offset
    }

    fn get_acknowledgeable_offset(&self) -> u64 {
        if self.acknowledges_on_receipt {
            self.received_offset
        } else {
            self.delivered_offset
        }
    }

    pub fn get_credit_limit(&self) -> u64 {
        self.received_offset - u64::from(self.is_ended)
            + u64::from(self.window.get_outstanding_credit())
    }

    /// Returns the offset after the last received byte, if `offset` leaves no gap to it.
    fn check_offset(&self, offset: u64) -> Result<u64, ProtocolError> {
        let maximum = self.received_offset - u64::from(self.is_ended);
        if offset > maximum {
            return Err(ProtocolError::OffsetOutOfRange {
                offset,
                minimum: 0,
                maximum,
            });
        }
        Ok(maximum)
    }
}

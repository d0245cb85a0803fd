use std::time::Instant;

use super::resend_buffer::ResendBuffer;
use crate::{
    ProtocolError,
    credit::{MAX_WINDOW, SendCredit},
    message::{Message, PayloadWriter, ResumePoint, StreamId, StreamMessage},
};

/// The sending direction of a stream, with its resend buffer.
#[derive(Debug)]
pub struct StreamSender {
    buffer: ResendBuffer,
    acknowledged_offset: u64,
    /// The next offset to send on the current circuit.
    next_offset: u64,
    /// The highest `next_offset` on any circuit.
    sent_offset: u64,
    is_ended: bool,
    credit: SendCredit,
    credit_to_return: u32,
}

impl StreamSender {
    pub fn new(initial_window: u32, now: Instant) -> Self {
        Self {
            buffer: ResendBuffer::default(),
            acknowledged_offset: 0,
            next_offset: 0,
            sent_offset: 0,
            is_ended: false,
            credit: SendCredit::new(initial_window, now),
            credit_to_return: 0,
        }
    }

    pub fn push_data(&mut self, data: &[u8]) {
        debug_assert!(!self.is_ended);
        self.buffer.push_data(data);
    }

    pub fn push_end(&mut self) {
        self.is_ended = true;
    }

    /// Returns whether [`Self::write_messages`] would write to an empty payload.
    pub fn has_messages(&self) -> bool {
        self.get_sendable_bytes() > 0 || self.is_end_due() || self.credit_to_return > 0
    }

    /// Appends as much as fits `writer` and the credit.
    pub fn write_messages(&mut self, id: StreamId, writer: &mut PayloadWriter<'_>, now: Instant) {
        let return_credit = StreamMessage::ReturnCredit(self.credit_to_return);
        if self.credit_to_return > 0 && writer.append_message(&Message::Stream(id, return_credit)) {
            self.credit_to_return = 0;
        }
        while let limit @ 1.. = self.get_sendable_bytes().min(writer.get_data_capacity(id)) {
            let unsent = self.buffer.get_data(self.next_offset);
            let data = &unsent[..limit.min(unsent.len())];
            let is_appended =
                writer.append_message(&Message::Stream(id, StreamMessage::Data(data)));
            assert!(is_appended, "data within the capacity fits");
            self.credit.record_sent(data.len(), now);
            self.next_offset += data.len() as u64;
        }
        if self.is_end_due() && writer.append_message(&Message::Stream(id, StreamMessage::End)) {
            self.next_offset += 1;
        }
        self.sent_offset = self.sent_offset.max(self.next_offset);
    }

    pub fn handle_acknowledgement(
        &mut self,
        offset: u64,
        credit: u32,
    ) -> Result<(), ProtocolError> {
        self.check_offset(offset, self.next_offset)?;
        self.buffer.release_before(offset);
        self.acknowledged_offset = offset;
        self.credit.add_grant(credit);
        Ok(())
    }

    /// Continues on a new circuit from the peer's `resume_point`.
    pub fn rewind_to(&mut self, resume_point: ResumePoint) -> Result<(), ProtocolError> {
        self.check_offset(resume_point.received_offset, self.sent_offset)?;
        self.next_offset = resume_point.received_offset;
        self.credit.set_available(resume_point.credit);
        self.credit_to_return = 0;
        Ok(())
    }

    /// Schedules the return of idle credit.
    pub fn release_idle_resources(&mut self, now: Instant) {
        if self.get_unsent_bytes() == 0 && self.credit_to_return == 0 {
            self.credit_to_return = self.credit.take_idle_credit(now).unwrap_or(0);
        }
    }

    pub fn get_unsent_bytes(&self) -> usize {
        self.buffer
            .get_end_offset()
            .saturating_sub(self.next_offset) as usize
    }

    /// Returns the unsent bytes that the credit covers.
    pub fn get_sendable_bytes(&self) -> usize {
        self.get_unsent_bytes().min(self.credit.get_available())
    }

    /// Returns the bytes that are unsent or unacknowledged.
    pub fn get_buffered_bytes(&self) -> usize {
        // The end of the stream takes one offset.
        self.buffer
            .get_end_offset()
            .saturating_sub(self.acknowledged_offset) as usize
    }

    /// Returns how many bytes can be pushed if the buffer may grow by `spare_memory`.
    pub fn get_affordable_bytes(&self, spare_memory: usize) -> usize {
        spare_memory.min((2 * MAX_WINDOW as usize).saturating_sub(self.get_buffered_bytes()))
    }

    pub fn get_allocated_bytes(&self) -> usize {
        self.buffer.get_allocated_bytes()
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

    fn is_end_due(&self) -> bool {
        self.is_ended && self.next_offset == self.buffer.get_end_offset()
    }

    fn check_offset(&self, offset: u64, maximum: u64) -> Result<(), ProtocolError> {
        let minimum = self.acknowledged_offset;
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

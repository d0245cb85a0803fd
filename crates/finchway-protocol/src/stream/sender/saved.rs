//! What a sender passes to the process that replaces its own.

use std::time::Instant;

use serde::{Deserialize, Serialize};

use super::{ResendBuffer, StreamSender};

#[derive(Debug, Serialize, Deserialize)]
pub struct SavedSender {
    /// The bytes before `end_offset` that may have to be sent, or sent again.
    #[serde(with = "serde_bytes")]
    data: Vec<u8>,
    end_offset: u64,
    acknowledged_offset: u64,
    next_offset: u64,
    sent_offset: u64,
    credit_limit: u64,
    is_ended: bool,
    is_end_held: bool,
    is_discarded: bool,
}

impl StreamSender {
    pub fn save_state(&self) -> SavedSender {
        let Self {
            ref buffer,
            acknowledged_offset,
            next_offset,
            sent_offset,
            credit_limit,
            is_ended,
            is_end_held,
            is_discarded,
            // These follow from the stream's side.
            is_acknowledged_on_receipt: _,
            base_window: _,
            // A resume replaces these.
            needs_seek: _,
            unconfirmed_limit: _,
            window_bytes: _,
            credit_to_return: _,
            is_credit_reclaimed: _,
            needs_reclaim: _,
            has_requested_reclaim: _,
            // These affect only speed.
            replaceable_bytes: _,
            paced_credit: _,
            last_sent_at: _,
        } = *self;
        SavedSender {
            data: buffer.to_vec(),
            end_offset: buffer.get_end_offset(),
            acknowledged_offset,
            next_offset,
            sent_offset,
            credit_limit,
            is_ended,
            is_end_held,
            is_discarded,
        }
    }

    /// Makes a new sender continue from `saved`.
    pub fn restore_state(&mut self, saved: SavedSender, now: Instant) {
        *self = Self {
            buffer: ResendBuffer::from_data(&saved.data, saved.end_offset),
            acknowledged_offset: saved.acknowledged_offset,
            next_offset: saved.next_offset,
            sent_offset: saved.sent_offset,
            credit_limit: saved.credit_limit,
            is_ended: saved.is_ended,
            is_end_held: saved.is_end_held,
            is_discarded: saved.is_discarded,
            is_acknowledged_on_receipt: self.is_acknowledged_on_receipt,
            ..Self::new(self.base_window, now)
        };
    }
}

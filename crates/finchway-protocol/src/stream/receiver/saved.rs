//! What a receiver passes to the process that replaces its own.

use std::time::Instant;

use serde::{Deserialize, Serialize};

use super::StreamReceiver;
use crate::credit::ReceiveWindow;

#[derive(Debug, Serialize, Deserialize)]
pub struct SavedReceiver {
    #[serde(with = "serde_bytes")]
    undelivered_data: Vec<u8>,
    received_offset: u64,
    delivered_offset: u64,
    acknowledged_offset: u64,
    max_acknowledged_offset: u64,
    /// The peer may already know of this credit, and uses it before its resume is confirmed.
    outstanding_credit: u32,
    is_ended: bool,
}

impl StreamReceiver {
    pub fn save_state(&self) -> SavedReceiver {
        let Self {
            ref buffer,
            ref window,
            received_offset,
            delivered_offset,
            acknowledged_offset,
            max_acknowledged_offset,
            is_ended,
            // These follow from the stream's side.
            acknowledges_on_receipt: _,
            base_window: _,
            // A resume replaces these.
            reported_offset: _,
            unsent_credit: _,
            reclaimed_at: _,
            // These affect only speed and memory.
            released_offset: _,
            flushed_offset: _,
            acknowledges_promptly: _,
            granted_at_offset: _,
            granted_at: _,
        } = *self;
        let (front, back) = buffer.as_slices();
        SavedReceiver {
            undelivered_data: [front, back].concat(),
            received_offset,
            delivered_offset,
            acknowledged_offset,
            max_acknowledged_offset,
            outstanding_credit: window.get_outstanding_credit(),
            is_ended,
        }
    }

    /// Makes a new receiver continue from `saved`. All delivered bytes count as released, so the
    /// caller must call [`Self::grant_base_window`].
    pub fn restore_state(&mut self, saved: SavedReceiver, now: Instant) {
        let queued_bytes = saved.undelivered_data.len();
        let mut window = ReceiveWindow::new(saved.outstanding_credit + queued_bytes as u32, now);
        (window.record_received(queued_bytes)).expect("the window includes the queued bytes");
        *self = Self {
            buffer: saved.undelivered_data.into(),
            window,
            received_offset: saved.received_offset,
            delivered_offset: saved.delivered_offset,
            released_offset: saved.delivered_offset,
            flushed_offset: saved.delivered_offset,
            granted_at_offset: saved.delivered_offset,
            acknowledged_offset: saved.acknowledged_offset,
            reported_offset: saved.acknowledged_offset,
            max_acknowledged_offset: saved.max_acknowledged_offset,
            is_ended: saved.is_ended,
            acknowledges_on_receipt: self.acknowledges_on_receipt,
            ..Self::new(self.base_window, now)
        };
    }
}

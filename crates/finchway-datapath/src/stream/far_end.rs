//! What only the far end of a stream knows.

use std::{
    net::IpAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use finchway_protocol::{
    message::{OpenRequest, StreamId, StreamMessage},
    stream::StreamReceiver,
};
use serde::{Deserialize, Serialize};

use crate::{
    history::ChannelName,
    memory::Permit,
    stream::{registry::Retention, token_scope::TokenScope},
    table::Address,
};

/// Below the 30 s that a request waits for a circuit, so a client that has left fails no other's.
pub const SLOT_RESERVATION_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct FarEnd {
    pub permit: Option<Permit>,
    pub token_scope: TokenScope,
    /// What the target's name has led to. The confirmation of each repeated open reports it too.
    pub resolved_address: Option<IpAddr>,
    /// Keeps new users from taking the admission slot that the stream's resume will need.
    pub lost_circuit_permit: Option<Arc<Permit>>,
    /// The client is known to have seen a confirmation. Until then its opens have a target.
    pub is_open_at_client: bool,
    /// The client has shown that it will not repeat its open.
    is_open_final: bool,
    /// An earlier open, perhaps with data, may still be delayed on another circuit.
    has_delayed_open: bool,
    /// The latest attachments to two circuits, each with the offset that it had sent.
    departures: [Option<(ChannelName, StreamId, u64)>; 2],
}

/// What passes to the process that replaces this one.
#[derive(Serialize, Deserialize)]
pub(crate) struct SavedFarEnd {
    is_open_at_client: bool,
    is_open_final: bool,
    has_delayed_open: bool,
}

impl FarEnd {
    pub fn save_state(&self) -> SavedFarEnd {
        let Self {
            is_open_at_client,
            is_open_final,
            has_delayed_open,
            permit: _,
            // Only a hidden service has another scope than the default.
            token_scope: _,
            // No circuit outlasts the process.
            lost_circuit_permit: _,
            departures: _,
            // A client that misses it sends its datagrams to the name.
            resolved_address: _,
        } = *self;
        SavedFarEnd {
            is_open_at_client,
            is_open_final,
            has_delayed_open,
        }
    }

    pub fn restore_state(saved: SavedFarEnd, permit: Permit) -> Self {
        Self {
            permit: Some(permit),
            is_open_at_client: saved.is_open_at_client,
            is_open_final: saved.is_open_final,
            has_delayed_open: saved.has_delayed_open,
            ..Self::default()
        }
    }

    pub fn new(epoch: u32) -> Self {
        Self {
            has_delayed_open: epoch > 0,
            ..Self::default()
        }
    }

    /// Takes an open whose epoch is above `previous_epoch`.
    pub fn record_resume(&mut self, request: &OpenRequest, previous_epoch: u32) {
        // The opens in between may have a target.
        self.has_delayed_open |= !self.is_open_at_client && request.epoch - previous_epoch > 1;
        self.is_open_at_client |= request.target.is_none();
    }

    pub fn record_message(&mut self, message: &StreamMessage<'_>) {
        self.is_open_final |= matches!(
            message,
            StreamMessage::Acknowledge { .. } | StreamMessage::Reset(_)
        );
    }

    pub fn record_attachment(&mut self, circuit: Option<Address>) {
        if let Some(permit) = &mut self.permit {
            permit.record_attachment(circuit);
        }
    }

    pub fn record_departure(&mut self, channel: ChannelName, id: StreamId, sent_offset: u64) {
        let mut departures = self.departures.into_iter().flatten();
        let other_departure = departures.find(|entry| entry.0 != channel);
        self.departures = [Some((channel, id, sent_offset)), other_departure];
    }

    pub fn find_sent_offset(&self, channel: ChannelName, min_id: StreamId) -> Option<u64> {
        let mut departures = self.departures.iter().flatten();
        Some(
            departures
                .find(|entry| entry.0 == channel && entry.1 >= min_id)?
                .2,
        )
    }

    pub fn expire_reservation(&mut self, detached_since: Option<Instant>, now: Instant) {
        if detached_since.is_none_or(|since| now - since >= SLOT_RESERVATION_TIMEOUT) {
            self.lost_circuit_permit = None;
        }
    }

    pub fn get_retention(&self, receiver: &StreamReceiver) -> Retention {
        let may_repeat_data = !self.is_open_final && receiver.get_delivered_offset() > 0;
        if self.permit.is_none() {
            Retention::Unconnected
        } else if may_repeat_data || self.has_delayed_open {
            Retention::Required
        } else {
            Retention::Optional
        }
    }
}

//! What a far end's stream passes to the process that replaces its own. It arrives there detached.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use finchway_protocol::{
    identity::Identity,
    message::StreamToken,
    stream::{SavedReceiver, SavedSender},
};
use serde::{Deserialize, Serialize};

use super::{Side, StreamState};
use crate::{
    memory::Permit,
    stream::{
        connection::{Connection, SavedConnection},
        ending::{Ending, SavedEnding},
        far_end::{FarEnd, SavedFarEnd},
        io::StreamIo,
    },
};

#[derive(Serialize, Deserialize)]
pub struct SavedStream {
    pub token: StreamToken,
    /// See [`Reservation::get_client`](crate::Reservation::get_client).
    pub client: Option<Identity>,
    epoch: u32,
    detached_duration: Duration,
    far_end: SavedFarEnd,
    sender: SavedSender,
    receiver: SavedReceiver,
    ending: SavedEnding,
    connection: SavedConnection,
}

impl SavedStream {
    pub fn get_descriptor(&self) -> i32 {
        self.connection.descriptor
    }
}

impl StreamState {
    /// Returns `None` unless this is a far end's stream with a socket.
    pub fn save_state(&self, now: Instant) -> Option<SavedStream> {
        let Self {
            locator,
            epoch,
            side: Side::Far(far_end),
            sender,
            receiver,
            connection: Some(connection),
            detached_since,
            ending,
            attachment: _,
            // Only a client has this.
            shutdown: _,
            // These affect only speed and memory.
            traffic: _,
            last_progress_at: _,
            last_acknowledged_at: _,
            is_acknowledgement_due: _,
            charge: _,
            usage: _,
        } = self
        else {
            return None;
        };
        Some(SavedStream {
            connection: connection.save_state()?,
            token: *locator,
            client: far_end.permit.as_ref()?.get_client(),
            epoch: *epoch,
            detached_duration: now - detached_since.unwrap_or(now),
            far_end: far_end.save_state(),
            sender: sender.save_state(),
            receiver: receiver.save_state(),
            ending: ending.save_state(),
        })
    }

    /// Returns `None` if `io` is no socket.
    pub fn restore_state(
        saved: SavedStream,
        io: Arc<dyn StreamIo>,
        permit: Permit,
        now: Instant,
    ) -> Option<Box<Self>> {
        let side = Side::Far(FarEnd::restore_state(saved.far_end, permit));
        let mut stream = Self::new(saved.token, side, now);
        stream.epoch = saved.epoch;
        stream.detached_since = Some(now - saved.detached_duration);
        stream.sender.restore_state(saved.sender, now);
        stream.receiver.restore_state(saved.receiver, now);
        stream.ending = Ending::restore_state(saved.ending, now);
        stream.connection = Some(Connection::restore_state(saved.connection, io)?);
        stream.inherit_send_buffer();
        Some(stream)
    }
}

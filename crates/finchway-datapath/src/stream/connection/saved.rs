//! What a connection passes to the process that inherits its socket.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Connection, OutputState};
use crate::{ingress::SavedBuffer, socket::Pacing, stream::io::StreamIo};

#[derive(Serialize, Deserialize)]
pub(crate) struct SavedConnection {
    pub descriptor: i32,
    is_paced: bool,
    input: SavedBuffer,
    is_read_closed: bool,
    is_read_finished: bool,
    has_keepalive: bool,
    /// The kernel reports a reset only once. Without this, it could become an end of file.
    output_state: OutputState,
}

impl Connection {
    /// Returns `None` for a connection within the process.
    pub fn save_state(&self) -> Option<SavedConnection> {
        let Self {
            ref io,
            ref input,
            pacing,
            is_read_closed,
            is_read_finished,
            has_keepalive,
            output_state,
            // A registration renews these.
            registration: _,
            is_readable: _,
            is_writable: _,
            resets_on_close: _,
        } = *self;
        Some(SavedConnection {
            descriptor: io.get_socket()?.get_descriptor(),
            is_paced: pacing == Pacing::Paced,
            input: input.save_state(),
            is_read_closed,
            is_read_finished,
            has_keepalive,
            output_state,
        })
    }

    /// Returns `None` unless `io` is a socket.
    pub fn restore_state(saved: SavedConnection, io: Arc<dyn StreamIo>) -> Option<Self> {
        let pacing = match saved.is_paced {
            true => Pacing::Paced,
            false => Pacing::Unpaced,
        };
        let mut connection = Self {
            is_readable: true,
            is_read_closed: saved.is_read_closed,
            is_read_finished: saved.is_read_finished,
            has_keepalive: saved.has_keepalive,
            output_state: saved.output_state,
            ..Self::new(io.clone(), pacing)
        };
        connection
            .input
            .restore_state(saved.input, io.get_socket()?);
        Some(connection)
    }
}

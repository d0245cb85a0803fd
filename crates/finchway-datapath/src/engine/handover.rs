//! Copies a far end's streams for the process that replaces this one, and restores them there.
//!
//! Saving takes nothing away, so the engines can continue if that process does not start.

use std::{sync::Arc, time::Instant};

use finchway_protocol::reason::ResetReason;

use super::Engine;
use crate::{
    circuit::channel::Role,
    history::StreamChange,
    memory::Permit,
    stream::{
        io::StreamIo,
        registry::{Retention, SavedRegistry, StreamRegistry},
        state::{SavedStream, StreamState},
    },
};

impl Engine {
    /// Returns whether `engines`, all of one node, have every stream: none is between two of them, and
    /// no socket is lent for a change of its window.
    pub fn have_all_streams(engines: &[&Self]) -> bool {
        let is_lent = |stream: &StreamState| {
            let socket =
                (stream.connection.as_ref()).and_then(|connection| connection.io.get_socket());
            socket.is_some_and(|socket| socket.is_changing_window())
        };
        let transfers = engines[0].context.shared.streams.lock().list_transfers();
        transfers.is_empty() && !Self::iter_streams(engines).any(is_lent)
    }

    pub fn save_streams(engines: &[&Self], now: Instant) -> impl Iterator<Item = SavedStream> {
        Self::iter_streams(engines).filter_map(move |stream| stream.save_state(now))
    }

    /// A stream that is still connecting has delivered nothing. Its token is left unused, so that its
    /// client's repeated open connects. All circuits end with this process, and may lose acknowledgements.
    pub fn save_registry(engines: &[&Self], now: Instant) -> SavedRegistry {
        let shared = &engines[0].context.shared;
        let (mut registry, resume_timeout) = (shared.streams.lock(), shared.get_resume_timeout());
        for (_, channel) in engines.iter().flat_map(|engine| engine.forwarder.iter()) {
            if let Role::End(multiplexer) = &channel.role {
                registry.record_lost_circuit(&multiplexer.recent_completions, resume_timeout, now);
            }
        }
        let connecting = Self::iter_streams(engines).filter(|stream| stream.connection.is_none());
        let unused_tokens = connecting.map(|stream| stream.locator).collect();
        registry.save_state(&unused_tokens, now)
    }

    fn iter_streams<'a>(engines: &[&'a Self]) -> impl Iterator<Item = &'a StreamState> {
        (engines.iter().flat_map(|engine| engine.sessions.iter())).map(|(_, stream)| &**stream)
    }

    /// Call on one engine of a node that has had no link, before any [`Self::restore_stream`].
    pub fn restore_registry(&mut self, saved: SavedRegistry, saved_at: Instant) {
        *self.context.shared.streams.lock() = StreamRegistry::restore_state(saved, saved_at);
    }

    /// `io` is the connection that `saved` had.
    pub fn restore_stream(
        &mut self,
        saved: SavedStream,
        io: Arc<dyn StreamIo>,
        permit: Permit,
        now: Instant,
    ) {
        self.context.now = now;
        // The streams that follow are not charged yet.
        self.context.memory.suspend_growth();
        if let Some(stream) = StreamState::restore_state(saved, io, permit, now) {
            stream.record_change(&mut self.context.history, StreamChange::Restored);
            (self.sessions).insert_stream(stream, &mut self.forwarder, &mut self.context);
        }
        self.finish_event();
    }

    /// Call on each engine after the last [`Self::restore_stream`], before any of them continues.
    pub fn publish_restored_memory(&mut self) {
        self.synchronize_memory();
        self.context.shared.memory.allow_inherited_buffers();
        self.synchronize_memory();
        // The next engine's streams are not in those totals yet.
        self.context.memory.suspend_growth();
    }

    /// Call on one engine after the last [`Self::restore_stream`]. Resets the streams that could not be
    /// saved or restored.
    pub fn close_missing_streams(&mut self, now: Instant) {
        let mut registry = self.context.shared.streams.lock();
        for token in registry.list_transfers() {
            registry.record_close(
                token,
                ResetReason::ConnectionReset,
                Retention::Required,
                now,
            );
        }
    }
}

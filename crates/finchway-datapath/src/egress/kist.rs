//! The scheduling rounds of the `kist` baseline.

use std::time::{Duration, Instant};

/// Tor's default `KISTSchedRunInterval`.
const ROUND_INTERVAL: Duration = Duration::from_millis(2);

/// A round starts at once if the previous one is old enough, and ends when nothing is left to
/// write. Cells that arrive between rounds wait.
#[derive(Debug)]
pub(super) struct KistRounds {
    started_at: Instant,
    is_open: bool,
    has_served_socket: bool,
}

impl KistRounds {
    pub fn new(now: Instant) -> Self {
        Self {
            started_at: now,
            is_open: false,
            has_served_socket: false,
        }
    }

    /// Returns the start of the round that may serve a socket at `now`, if there is one.
    pub fn join_round(&mut self, now: Instant) -> Option<Instant> {
        if now >= self.get_next_start() {
            self.started_at = now;
            self.is_open = true;
        }
        self.has_served_socket = self.is_open;
        self.get_open_round()
    }

    pub fn get_open_round(&self) -> Option<Instant> {
        self.is_open.then_some(self.started_at)
    }

    pub fn get_next_start(&self) -> Instant {
        self.started_at + ROUND_INTERVAL
    }

    /// Ends the round if a whole event loop iteration served no socket.
    pub fn finish_iteration(&mut self) {
        self.is_open = std::mem::take(&mut self.has_served_socket);
    }
}

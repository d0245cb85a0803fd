//! Limits the rate of a channel's stall notices, which every later hop sees.

use std::time::Instant;

use finchway_protocol::liveness::STALL_NOTICE_INTERVAL;

/// Defers notices instead of dropping them, because each hop's interval begins at another time.
pub(crate) struct StallLimit {
    is_pending: bool,
    next_notice_at: Instant,
}

impl StallLimit {
    pub fn new(now: Instant) -> Self {
        Self {
            is_pending: false,
            next_notice_at: now,
        }
    }

    pub fn request_notice(&mut self) {
        self.is_pending = true;
    }

    pub fn is_pending(&self) -> bool {
        self.is_pending
    }

    /// Returns whether a notice is to be sent now.
    pub fn take_notice(&mut self, now: Instant) -> bool {
        let is_due = self.is_pending && now >= self.next_notice_at;
        if is_due {
            (self.is_pending, self.next_notice_at) = (false, now + STALL_NOTICE_INTERVAL);
        }
        is_due
    }
}

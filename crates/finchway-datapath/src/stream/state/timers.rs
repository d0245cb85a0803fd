//! A stream's timeouts and periodic work.

use std::time::{Duration, Instant};

use finchway_protocol::{
    reason::ResetReason,
    stream::{ACKNOWLEDGEMENT_DELAY, RESUME_WINDOW},
};

use super::{Side, StreamState};
use crate::stream::ending::{Ending, EndingEvent};

/// A client looks for its application's socket once the stream has not moved for this long.
const BLOCKED_STREAM_DELAY: Duration = Duration::from_secs(20);

/// Bounds the CPU time for the input that a broken stream discards.
const MAX_DISCARDED_BYTES_PER_VISIT: usize = 4 << 20;

impl StreamState {
    pub fn run_timers(&mut self, now: Instant) {
        match self.receiver.get_unacknowledged_bytes() {
            0 => self.last_acknowledged_at = now,
            _ => {
                self.is_acknowledgement_due = self.receiver.has_reached_acknowledgement_threshold()
                    || self.receiver.is_end_acknowledgeable()
                    || self.is_acknowledgement_awaited()
                    || now - self.last_acknowledged_at >= ACKNOWLEDGEMENT_DELAY;
            }
        }
        if self.sender.get_buffered_bytes() + self.receiver.get_undelivered_bytes() == 0 {
            self.last_progress_at = now;
        }
        self.update_keepalive(now);
        if let Side::Far(far_end) = &mut self.side {
            far_end.expire_reservation(self.detached_since, now);
        }
    }

    /// Returns whether a far end's stream waits for input from either side, and has only timers of many seconds.
    pub fn is_idle(&self) -> bool {
        matches!(self.side, Side::Far(_))
            && self.detached_since.is_none()
            && self.ending == Ending::OPEN
            && self.shutdown.is_none()
            && !self.receiver.is_ended()
            && self.sender.get_unsent_bytes() + self.receiver.get_undelivered_bytes() == 0
            && self.usage.estimate_send_buffer_bytes() == 0
            && (self.connection.as_ref()).is_some_and(|connection| {
                !connection.is_read_closed() && connection.input.is_idle()
            })
    }

    /// Returns whether the stream has been detached for as long as a far end keeps any.
    pub fn is_expendable(&self, now: Instant) -> bool {
        self.detached_since
            .is_some_and(|since| now - since >= RESUME_WINDOW)
    }

    /// A client's control plane times its own streams, since only it knows whether it is online.
    pub fn has_expired(&self, get_resume_timeout: impl FnOnce() -> Duration, now: Instant) -> bool {
        let (Side::Far(_), Some(since), true) =
            (&self.side, self.detached_since, self.needs_circuit())
        else {
            return false;
        };
        // A client that resumes too late gets a reset, which is all that this stream has left for it.
        let has_only_reset = self.get_pending_reset().is_some() && self.is_input_acknowledged();
        now - since >= get_resume_timeout() || (has_only_reset && self.is_expendable(now))
    }

    /// Returns the answer to a client that resumes after the stream's expiry.
    pub fn get_expiry_reason(&self) -> ResetReason {
        let lost_reset = self.get_pending_reset().filter(|reason| {
            *reason == ResetReason::ConnectionReset && self.is_input_acknowledged()
        });
        lost_reset.unwrap_or(ResetReason::ResumeTimeout)
    }

    /// Discards the input of a stream whose other end takes none, and records its output's progress.
    /// Returns the byte count, which is at most `paced_limit` if the input crosses the downlink.
    pub fn update_drain(&mut self, buffer: &mut [u8], paced_limit: usize, now: Instant) -> usize {
        let (Some(drain), Some(connection)) = (self.ending.get_drain(), &mut self.connection)
        else {
            return 0;
        };
        let limit = if connection.get_flow().is_none() || connection.has_loopback_peer() {
            MAX_DISCARDED_BYTES_PER_VISIT
        } else {
            paced_limit.min(drain.get_remaining_discard_bytes())
        };
        let byte_count = connection.discard_input(buffer, limit);
        drain.record_discarded_input(byte_count, byte_count == limit, now);
        let confirmed_offset = (self.receiver.get_delivered_offset())
            .saturating_sub(connection.read_unconfirmed_bytes());
        drain.record_output(confirmed_offset, self.receiver.get_received_offset(), now);
        if byte_count > 0 {
            self.ending.handle_event(EndingEvent::InputLost, now);
        }
        byte_count
    }

    pub fn has_drain_timed_out(&mut self, now: Instant) -> bool {
        let is_server = matches!(self.side, Side::Far(_));
        self.connection.is_some()
            && (self.ending.get_drain()).is_some_and(|drain| drain.has_timed_out(is_server, now))
    }

    /// Returns whether received data has waited without progress for as long as a full exit allows.
    pub fn is_drain_expendable(&mut self, now: Instant) -> bool {
        (self.ending.get_drain())
            .is_some_and(|drain| drain.compute_stall_duration(now) >= RESUME_WINDOW)
    }

    /// A far end keeps firewalls open and notices a lost server. After the server's FIN, a probe could
    /// only draw a reset from its closed socket. An application may be suspended, so a client probes
    /// only one that may have closed its socket, which looks like a half-close.
    fn update_keepalive(&mut self, now: Instant) {
        // An application in this process needs no probe.
        if let (Side::Client(_), Some(connection)) = (&self.side, &self.connection)
            && connection.io.get_socket().is_none()
            && connection.io.has_peer_closed()
            && !self.receiver.is_end_delivered()
        {
            let event = EndingEvent::ApplicationLeft { is_orderly: true };
            self.ending.handle_event(event, now);
        }
        // A proxy has probed its application already, so its end of file is final. Once both directions
        // have ended, its socket could not send a reset either.
        if self.ending.get_receive_state().has_application_left()
            && self.sender.is_ended()
            && let Some(connection) = &mut self.connection
        {
            connection.record_failure();
        }
        let is_blocked = self.sender.get_buffered_bytes() > 0
            && now - self.last_progress_at >= BLOCKED_STREAM_DELAY;
        match (&self.side, &mut self.connection) {
            (Side::Far(_), Some(connection)) => {
                connection.set_keepalive(!connection.is_read_closed())
            }
            (Side::Client(_), Some(connection)) => {
                // Further probes would time out. The host's next segment counts as an answer.
                let is_probed = is_blocked
                    && !(connection.io.get_socket())
                        .is_some_and(|socket| socket.has_unanswered_probe());
                connection.set_keepalive(self.sender.is_ended() || is_probed)
            }
            _ => {}
        }
    }
}

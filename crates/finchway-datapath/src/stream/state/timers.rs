//! A stream's timeouts and periodic work.

use std::time::{Duration, Instant};

use finchway_protocol::{
    reason::ResetReason,
    stream::{ACKNOWLEDGEMENT_DELAY, ACKNOWLEDGEMENT_THRESHOLD, RESUME_WINDOW},
};

use super::{Side, StreamState};
use crate::{
    socket::Pacing,
    stream::connection::{Connection, Failure},
};

/// How long data that preceded a failure may wait to be passed on before the reset follows.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(3);

/// The same for a download that its server resets while the circuit limits its rate.
const TRANSFER_FLUSH_TIMEOUT: Duration = Duration::from_millis(200);

/// Up to this much unsent data precedes a client's reset even if its circuit is slow or stalled.
const MAX_SHORT_MESSAGE_BYTES: usize = 16 * 1024;

/// A client looks for its application's socket once the stream has not moved for this long.
const BLOCKED_STREAM_DELAY: Duration = Duration::from_secs(20);

/// An application with this many unread bytes in a failed stream is taken to be blocked in a write.
const BLOCKED_WRITER_BYTES: usize = 24 * 1024;

impl StreamState {
    pub fn run_timers(&mut self, now: Instant) {
        match self.receiver.get_unacknowledged_bytes() {
            0 => self.last_acknowledged_at = now,
            byte_count => {
                self.is_acknowledgement_due = byte_count >= ACKNOWLEDGEMENT_THRESHOLD
                    || self.receiver.is_end_delivered()
                    || now - self.last_acknowledged_at >= ACKNOWLEDGEMENT_DELAY;
            }
        }
        if self.sender.get_buffered_bytes() + self.receiver.get_undelivered_bytes() == 0 {
            self.last_progress_at = now;
        }
        self.update_keepalive(now);
        self.maintain_buffers(now);
        if let Side::Far(far_end) = &mut self.side {
            far_end.expire_reservation(self.detached_since, now);
        }
    }

    /// Returns whether the stream has been detached for as long as a far end keeps any.
    pub fn is_expendable(&self, now: Instant) -> bool {
        self.detached_since
            .is_some_and(|since| now - since >= RESUME_WINDOW)
    }

    /// A client's control plane times its own streams, since only it knows whether it is online.
    pub fn has_expired(&self, get_resume_timeout: impl FnOnce() -> Duration, now: Instant) -> bool {
        let (Side::Far(far_end), Some(since)) = (&self.side, self.detached_since) else {
            return self.has_failed() && self.is_expendable(now);
        };
        let is_exit = self
            .connection
            .as_ref()
            .is_some_and(|connection| connection.pacing == Pacing::Paced);
        let held_bytes = self.sender.get_buffered_bytes() + self.receiver.get_undelivered_bytes();
        let is_transfer = is_exit && held_bytes as u64 >= ACKNOWLEDGEMENT_THRESHOLD;
        // The client has probably finished too, and only its last acknowledgement is lost. An
        // endpoint cannot assume that of unacknowledged data, which it promises to an absent client.
        let is_over = (is_exit || held_bytes == 0)
            && self.receiver.is_ended()
            && self
                .connection
                .as_ref()
                .is_some_and(|connection| connection.is_read_finished());
        // A client that has sent data repeats the open only here.
        let is_abandoned = !far_end.is_open_at_client && self.receiver.get_received_offset() == 0;
        now - since >= get_resume_timeout()
            || ((is_transfer || is_over || is_abandoned || self.has_failed())
                && self.is_expendable(now))
    }

    /// A far end keeps firewalls open and notices a lost server. An application may be suspended, so
    /// a client probes only one that may have closed its socket, which looks like a half-close.
    fn update_keepalive(&mut self, now: Instant) {
        let is_blocked = self.sender.get_buffered_bytes() > 0
            && now - self.last_progress_at >= BLOCKED_STREAM_DELAY;
        if (matches!(self.side, Side::Far(_)) || self.sender.is_finished() || is_blocked)
            && let Some(connection) = &mut self.connection
        {
            connection.enable_keepalive();
        }
    }

    fn maintain_buffers(&mut self, now: Instant) {
        let (sender, receiver) = (&mut self.sender, &mut self.receiver);
        sender.release_idle_resources(now);
        receiver.release_idle_resources();
        self.buffer_ages[0].update(
            sender.get_acknowledged_offset(),
            sender.get_buffered_bytes(),
            now,
        );
        self.buffer_ages[1].update(
            receiver.get_delivered_offset(),
            receiver.get_undelivered_bytes(),
            now,
        );
    }

    pub fn compute_data_age(&self, now: Instant) -> Duration {
        let [sent, received] = self.buffer_ages;
        sent.compute_age(now).max(received.compute_age(now))
    }

    /// Returns whether the unsent data is short, and waits for a circuit rather than for stream credit.
    fn is_short_message_queued(&self, connection: &Connection) -> bool {
        (self.sender.has_messages() || !self.is_confirmed())
            && self.sender.get_unsent_bytes() + connection.socket.count_unread_bytes()
                <= MAX_SHORT_MESSAGE_BYTES
    }

    /// Returns the reason if the stream has failed, and has passed on the data that preceded the
    /// failure or run out of time for it. A reply or a complete request gets time for as long as it moves.
    pub fn find_flushed_failure(&self, now: Instant) -> Option<ResetReason> {
        let connection = self.connection.as_ref()?;
        let (failure, failed_at) = connection.failure?;
        let stalled_duration = now - self.last_progress_at;
        let Failure::Remote(reason) = failure else {
            let is_sent = connection.is_read_finished()
                && self.sender.get_unsent_bytes() == 0
                && !self.sender.has_messages();
            let has_timed_out = match (failure, &self.side) {
                (Failure::Aborted, _) => true,
                // The server's reset has discarded what it had not sent, so the rest is incomplete.
                (Failure::Local, Side::Far(_))
                    if self.traffic.is_long_transfer(self.sender.get_sent_offset())
                        && self.sender.has_messages() =>
                {
                    now - failed_at >= TRANSFER_FLUSH_TIMEOUT
                }
                (Failure::Local, Side::Client(_)) if !self.is_short_message_queued(connection) => {
                    now - failed_at >= FLUSH_TIMEOUT
                }
                _ => stalled_duration >= RESUME_WINDOW,
            };
            // An application that leaves before its reply expects nothing to be delivered.
            let is_unopened = matches!(&self.side, Side::Client(client) if !client.has_opened());
            return (is_sent || has_timed_out || is_unopened)
                .then_some(ResetReason::ConnectionReset);
        };
        let has_timed_out = now - failed_at >= FLUSH_TIMEOUT
            && (!self.receiver.is_ended() || stalled_duration >= FLUSH_TIMEOUT);
        let is_delivered =
            self.receiver.get_undelivered_bytes() == 0 && connection.read_unconfirmed_bytes() == 0;
        // The client has acknowledged its undelivered data, so it waits for the application without
        // a limit, unless that is itself blocked in a write.
        let may_discard = || match self.side {
            Side::Client(_) => connection.socket.count_unread_bytes() >= BLOCKED_WRITER_BYTES,
            Side::Far(_) => true,
        };
        (is_delivered || (has_timed_out && may_discard())).then_some(reason)
    }
}

#[cfg(test)]
mod tests {
    use finchway_protocol::message::{StreamToken, Target};

    use super::*;
    use crate::{
        stream::client_end::ClientEnd,
        testing::memory_socket::{Wire, WireSettings},
    };

    #[test]
    fn client_reset_waits_for_a_short_unsent_message_but_not_for_an_upload() {
        for (unsent_bytes, expected_timeout) in [(500, RESUME_WINDOW), (50_000, FLUSH_TIMEOUT)] {
            let (now, token) = (Instant::now(), StreamToken([0; 16]));
            let mut client = ClientEnd::new(token, token, Target::new("a", 1), Vec::new(), now);
            client.handle_confirmation(0);
            let (_wire, [socket, _peer]) = Wire::create_pair(0, WireSettings::default());
            let mut connection = Connection::new(socket, Pacing::Paced);
            connection.failure = Some((Failure::Local, now));
            let mut stream = StreamState::new(token, Side::Client(Box::new(client)), now);
            stream.connection = Some(connection);
            stream.sender.push_data(&vec![0; unsent_bytes]);

            let deadline = now + expected_timeout;
            assert_eq!(
                [deadline - Duration::from_millis(1), deadline]
                    .map(|time| stream.find_flushed_failure(time)),
                [None, Some(ResetReason::ConnectionReset)]
            );
        }
    }
}

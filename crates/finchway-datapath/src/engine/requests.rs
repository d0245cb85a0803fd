//! Releases the requests that wait in the request queue.

use finchway_scheduler::Invitation;

use super::Engine;
use crate::{ingress::request_queue::Progress, stream::connection::Connection};

impl Engine {
    pub(super) fn serve_request_queue(&mut self) {
        if self.request_queue.waiting.is_empty() {
            return;
        }
        let now = self.now;
        let get_progress = |key, needs_acknowledgement| {
            let connection = self
                .streams
                .get(key)
                .and_then(|stream| stream.connection.as_ref());
            connection.map_or(Progress::Answered, |connection| {
                read_progress(connection, needs_acknowledgement)
            })
        };
        self.request_queue
            .remove_finished_requests(get_progress, now);
        while let Some(&key) = self.request_queue.waiting.front() {
            let has_budget = self.has_downlink_budget(Invitation::Underrun);
            let Some(connection) = self
                .streams
                .get_mut(key)
                .and_then(|stream| stream.connection.as_mut())
            else {
                self.request_queue.waiting.pop_front();
                continue;
            };
            let round_trip = connection.receive_buffer.get_round_trip();
            let Some(key) =
                self.request_queue
                    .pop_stream(round_trip, self.shard_rate, has_budget, now)
            else {
                return;
            };
            connection.release_request(self.shared.downlink.is_enforced(), now);
            self.deliver_stream_data(key);
        }
    }
}

/// Makes a system call only if it `needs_acknowledgement`.
fn read_progress(connection: &Connection, needs_acknowledgement: bool) -> Progress {
    if connection.receive_buffer.is_answered() {
        Progress::Answered
    } else if needs_acknowledgement && connection.read_unconfirmed_bytes() == 0 {
        Progress::Acknowledged
    } else {
        Progress::Sent
    }
}

//! Credit grants that wait for the downlink budget. See `journal/downlinks.md`.

use std::{
    collections::{BTreeSet, VecDeque},
    time::{Duration, Instant},
};

use finchway_scheduler::Invitation;

use super::Worker;
use crate::table::Key;

/// A grant ignores the budget after this long, so the budget cannot stall a circuit.
const MAX_WAIT: Duration = Duration::from_millis(100);

/// The event loop's timer resolution.
const RETRY_INTERVAL: Duration = Duration::from_millis(1);

/// Bulk channels whose queues are about to run empty: a FIFO without duplicates.
#[derive(Default)]
pub(super) struct GrantQueue {
    deadlines: VecDeque<(Instant, Key)>,
    members: BTreeSet<Key>,
}

impl GrantQueue {
    pub fn push_channel(&mut self, channel: Key, now: Instant) {
        if self.members.insert(channel) {
            self.deadlines.push_back((now + MAX_WAIT, channel));
        }
    }

    /// Returns when [`Worker::serve_grant_queue`] must next be called.
    pub fn get_retry_time(&self, now: Instant) -> Option<Instant> {
        (!self.members.is_empty()).then(|| now + RETRY_INTERVAL)
    }
}

impl Worker {
    pub(super) fn serve_grant_queue(&mut self) {
        while let Some((_, channel)) = self.grant_queue.deadlines.pop_front_if(|(deadline, _)| {
            let downlink = &self.shared.downlink;
            *deadline <= self.now || downlink.get_available_bytes(Invitation::Urgent, self.now) > 0
        }) {
            self.grant_queue.members.remove(&channel);
            self.grant_paced_credit(channel);
        }
    }
}

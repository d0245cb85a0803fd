//! Connects a worker to the downlink budget that all workers share.

use std::{mem, time::Duration};

use finchway_scheduler::Invitation;

use super::Engine;
use crate::table::LinkKey;

impl Engine {
    /// Times a heartbeat on `link` that was written `elapsed` after the previous one.
    pub(super) fn measure_downlink_delay(&mut self, link: LinkKey, elapsed: Duration) {
        let (arrived_bytes, link_count, now) = (self.report_arrivals(), self.links.len(), self.now);
        let link = &mut self.links[link];
        let delay =
            link.input_delay
                .measure_shared_delay(elapsed, self.gate.get_queue_delay(), now);
        let queue = self.queue_detector.detect_queue(
            link.socket_index,
            delay,
            link_count,
            arrived_bytes,
            now,
        );
        if queue.is_none() {
            return;
        }
        let downlink = &self.shared.downlink;
        let was_enforced = downlink.is_enforced();
        downlink.update_rate(self.gate.get_rate(), queue, now);
        if downlink.is_enforced() && !was_enforced {
            tracing::info!("the downlink holds a queue; pacing credit grants");
        }
    }

    pub(super) fn update_downlink_rate(&mut self) {
        self.report_arrivals();
        self.shared
            .downlink
            .update_rate(self.gate.get_rate(), None, self.now);
    }

    pub(super) fn has_downlink_budget(&self, invitation: Invitation) -> bool {
        self.shared
            .downlink
            .get_available_bytes(invitation, self.now)
            > 0
    }

    /// Returns whether writes wait for the budget. The queues then stand in this node, where
    /// priority applies. The writes of a client or an endpoint invite nothing.
    pub(super) fn is_limited_by_downlink(&self) -> bool {
        self.is_relay && self.shared.downlink.is_enforced()
    }

    /// Returns the rate at which the node can write, in bytes per second.
    pub(super) fn compute_write_rate(&self) -> u64 {
        let uplink_rate = self.gate.get_rate();
        if self.is_limited_by_downlink() {
            uplink_rate.min(self.shared.downlink.get_link_rate())
        } else {
            uplink_rate
        }
    }

    /// Passes this worker's new arrivals to the budget, and returns the total of all workers.
    fn report_arrivals(&mut self) -> u64 {
        let received_bytes = self.statistics.received_bytes;
        let reported_bytes = mem::replace(&mut self.reported_bytes, received_bytes);
        self.shared
            .downlink
            .record_arrivals(received_bytes - reported_bytes)
    }
}

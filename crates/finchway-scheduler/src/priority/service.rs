//! What the service of a flow is charged to.

use std::time::{Duration, Instant};

use finchway_protocol::cell::CellSize;

use super::{
    Backlog, ESCALATED_RANK, FlowId, Micros, Scheduler,
    flow::QueueEntry,
    sockets::{Rank, compute_cost},
};
use crate::SchedulerKind;

/// A flow that leads the floor from the start is escalated only after this wait. Otherwise its first
/// cell would get a write of its own, and its message one segment more.
const MIN_DISPLACED_WAIT: Micros = 3000;

impl<T: Copy> Scheduler<T> {
    /// Charges the flow for `byte_count` bytes.
    pub fn record_service(
        &mut self,
        id: FlowId,
        byte_count: usize,
        backlog: Backlog,
        now: Instant,
    ) {
        let (scaled_bytes, time) = (self.scale_bytes(id, byte_count), self.to_micros(now));
        let flow = &mut self.flows[id.0];
        let (socket, entry) = (flow.socket, flow.entry);
        flow.first_served_at.get_or_insert(time);
        let is_before_transfer = flow.get_bytes_before_transfer().is_some();
        flow.declared_low_bytes = match backlog {
            Backlog::Empty => 0,
            _ => flow.declared_low_bytes.saturating_sub(byte_count),
        };
        if !is_before_transfer
            && (flow.activity.is_backlogged(time) || entry.is_some_and(|entry| entry.weight > 0))
        {
            flow.bulk_served_at = Some(time);
        }
        flow.usage.advance_time(flow.activity.is_queued(), time);
        flow.usage
            .record_service(scaled_bytes, entry.is_some_and(|entry| entry.weight > 0));
        flow.activity
            .record_service(scaled_bytes, backlog == Backlog::Empty, time);
        flow.setup_bytes = flow.setup_bytes.saturating_sub(byte_count);
        flow.has_refusal = false;
        match (self.kind, entry) {
            (SchedulerKind::Paced, Some(entry)) => self.charge_shares(id, entry, byte_count, now),
            (SchedulerKind::Kist, _) => flow.decayed_count.add_bytes(byte_count, time),
            _ => {}
        }
        let flow = &mut self.flows[id.0];
        flow.record_service_time(time);
        flow.last_service_bytes = byte_count;
        match backlog {
            Backlog::Ready => self.enqueue_flow(id, time, now),
            Backlog::Empty | Backlog::Blocked => self.set_entry(id, None, None),
        }
        if entry.is_some_and(|entry| entry.rank.is_low_rate()) {
            self.escalate_displaced_flows(socket, byte_count, time);
        }
    }

    /// Charges the flow's virtual time, its client's share and the weight limit.
    fn charge_shares(&mut self, id: FlowId, entry: QueueEntry, byte_count: usize, now: Instant) {
        let min_weight = self
            .common
            .weight_limit
            .compute_min_weight(self.total_weight, self.get_ready_flow_count());
        let (weight, rate) = (
            self.get_weight(id).max(min_weight),
            self.total_rate.max(self.rate),
        );
        let (time, user_count) = (self.to_micros(now), self.user_count);
        let flow = &mut self.flows[id.0];
        if entry.weight > 0 {
            self.common.record_user(match &flow.client {
                Some(client) => client.take_bulk_interval(now),
                None => Duration::from_micros(time.saturating_sub(flow.served_at.unwrap_or(time))),
            });
        }
        let factor = flow.client.as_ref().map_or(1.0, |client| {
            let rate = rate.min(self.downlink_rate.unwrap_or(rate));
            client.record_service(byte_count, entry.rank.get_urgency(), rate, user_count, now)
        });
        let surplus_bytes = flow.surplus_bytes.min(byte_count);
        flow.surplus_bytes -= surplus_bytes;
        let cost = compute_cost(byte_count - surplus_bytes, weight * factor);
        let effective_weight = match entry.rank {
            Rank::VirtualTime(start) => {
                flow.virtual_finish = start + cost;
                // The factor changes no ratio between the flows of a client that is alone.
                if user_count > 1.0 {
                    weight * factor
                } else {
                    weight
                }
            }
            // A cell from the floor replaces the flow's next turn, but builds up no debt.
            _ if entry.weight > 0 => {
                flow.virtual_finish = self.sockets.get_local_time(flow.socket) + cost;
                1.0
            }
            _ if self.total_weight > 0
                && byte_count >= CellSize::Large.to_bytes()
                && flow.usage.is_in_first_flight() =>
            {
                f32::MAX
            }
            _ => return,
        };
        let uplink_seconds = (byte_count as f64 / rate) as f32;
        self.common.weight_limit.record_service(
            &flow.usage,
            (effective_weight, min_weight),
            uplink_seconds,
            now,
        );
    }

    fn escalate_displaced_flows(&mut self, socket: usize, low_rate_bytes: usize, time: Micros) {
        self.escalation_credit
            .record_low_rate_service(low_rate_bytes);
        while let Some((promoted_at, id)) = self.sockets.find_displaced_flow(socket)
            && (self.flows[id.0].entry)
                .is_some_and(|entry| entry.waiting_since + MIN_DISPLACED_WAIT <= time)
            && self.escalation_credit.take_escalation(
                time.saturating_sub(promoted_at),
                self.flows[id.0].last_service_bytes,
            )
        {
            self.promote_flow(id, ESCALATED_RANK);
        }
    }
}

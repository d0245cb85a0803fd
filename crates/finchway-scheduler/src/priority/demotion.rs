//! Keeps one client's low-rate circuits from filling the class and so closing a path to new users.
//!
//! A guard *demotes* the circuits with which a client exceeds its share: they count as bulk for a few
//! seconds. It tells the later hops, which cannot tell clients apart. `journal/client-shares.md` has
//! the alternatives.

use std::time::{Duration, Instant};

use super::{FlowId, LOW_RATE_CELL_BYTES_PER_SECOND, Micros, Scheduler};
use crate::RateMeter;

/// A node refuses new circuits once low-rate traffic takes this share of its uplink, because priority
/// cannot shorten a queue that low-rate circuits form among themselves.
pub const MAX_LOW_RATE_PERCENT: u64 = 70;

/// The part of the uplink that clients' shares divide. The margin to [`MAX_LOW_RATE_PERCENT`] covers
/// the delay of a demotion, and later hops that measure a somewhat lower capacity.
const SHARED_FRACTION: f64 = 0.6;

/// A client may have this multiple of the rate that stays free, so alone it gets 7/8 of the shared part.
const SHARE_FACTOR: f64 = 7.0;

/// Every client may run three circuits at the highest low rate, however many clients there are.
const MIN_CLIENT_RATE: f64 = 3.0 * LOW_RATE_CELL_BYTES_PER_SECOND as f64;

/// Long enough that the frames which renew a demotion cost under 1% of a demoted circuit's traffic.
const DEMOTION_DURATION: Duration = Duration::from_secs(4);

/// That of the load by which circuits are admitted.
const TIME_CONSTANT: Duration = Duration::from_secs(1);

/// An amount or rate of low-rate traffic, with packet headers.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct LowRateLoad<T> {
    pub prioritized: T,
    pub demoted: T,
}

impl LowRateLoad<RateMeter> {
    pub fn new(now: Instant) -> Self {
        Self {
            prioritized: RateMeter::new(TIME_CONSTANT, now),
            demoted: RateMeter::new(TIME_CONSTANT, now),
        }
    }

    /// Returns the rates that include `amounts`.
    pub fn record_amounts(&mut self, amounts: LowRateLoad<f64>, now: Instant) -> LowRateLoad<f64> {
        self.prioritized.record_amount(amounts.prioritized, now);
        self.demoted.record_amount(amounts.demoted, now);
        LowRateLoad {
            prioritized: self.prioritized.get_rate(now),
            demoted: self.demoted.get_rate(now),
        }
    }
}

/// The traffic of one client's low-rate flows that are not demoted.
#[derive(Debug)]
pub(super) struct ClientLoad {
    bytes: RateMeter,
    /// Each byte times the rate of its flow.
    weighted_bytes: RateMeter,
    exceeded_share_at: Option<Instant>,
}

impl ClientLoad {
    pub fn new(now: Instant) -> Self {
        Self {
            bytes: RateMeter::new(TIME_CONSTANT, now),
            weighted_bytes: RateMeter::new(TIME_CONSTANT, now),
            exceeded_share_at: None,
        }
    }

    /// Returns whether the flow must be demoted. A flow with under half the rate of those that carry
    /// the client's typical byte is not, so the client's own chat keeps its priority.
    fn record_bytes(
        &mut self,
        byte_count: f64,
        flow_rate: f64,
        max_rate: f64,
        now: Instant,
    ) -> bool {
        self.bytes.record_amount(byte_count, now);
        self.weighted_bytes
            .record_amount(byte_count * flow_rate, now);
        let rate = self.bytes.get_rate(now);
        if rate <= max_rate {
            return false;
        }
        self.exceeded_share_at = Some(now);
        2.0 * flow_rate >= self.weighted_bytes.get_rate(now) / rate
    }
}

impl<T: Copy> Scheduler<T> {
    /// Counts `wire_bytes` of the flow toward the low-rate load, unless its own traffic makes it bulk.
    /// Call this before [`Self::record_service`]. Returns whether its circuit must be demoted.
    pub fn record_low_rate_load(&mut self, id: FlowId, wire_bytes: usize, now: Instant) -> bool {
        let (time, byte_count) = (self.to_micros(now), wire_bytes as f64);
        let flow = &mut self.flows[id.0];
        if flow.activity.is_bulk(time) {
            return false;
        }
        let is_demoted = time < flow.demoted_until;
        let amounts = &mut self.common.unmerged_low_rate_bytes;
        match is_demoted {
            true => amounts.demoted += byte_count,
            false => amounts.prioritized += byte_count,
        }
        let Some(client) = &flow.client else {
            return false;
        };
        let interval = Duration::from_micros(time.saturating_sub(flow.served_at.unwrap_or(time)));
        flow.low_rate = flow.low_rate * (-interval.div_duration_f32(TIME_CONSTANT)).exp()
            + wire_bytes as f32 / TIME_CONSTANT.as_secs_f32();
        let free_rate = SHARED_FRACTION * self.total_rate - self.low_rates.prioritized;
        let max_rate = (SHARE_FACTOR * free_rate).max(MIN_CLIENT_RATE);
        !is_demoted
            && (client.lock_low_rate_load()).record_bytes(
                byte_count,
                flow.low_rate.into(),
                max_rate,
                now,
            )
    }

    /// Makes the flow bulk for a few seconds. Returns false, and changes nothing, during the first half
    /// of a demotion, which bounds how often a peer can make this node pass one on.
    pub fn demote_flow(&mut self, id: FlowId, now: Instant) -> bool {
        let (time, duration) = (self.to_micros(now), DEMOTION_DURATION.as_micros() as Micros);
        let demoted_until = &mut self.flows[id.0].demoted_until;
        let is_due = *demoted_until <= time + duration / 2;
        if is_due {
            *demoted_until = time + duration;
        }
        is_due
    }

    /// Demotes the flow `id` for as long as `circuit_flow`, whose data it carries on.
    pub fn inherit_demotion(&mut self, id: FlowId, circuit_flow: FlowId) {
        self.flows[id.0].demoted_until = self.flows[circuit_flow.0].demoted_until;
    }

    /// Returns whether the client whose link has `control_flow` must get no new circuit: it has demoted
    /// ones, and with those the low-rate load would be at its limit.
    pub fn exceeds_low_rate_share(&self, control_flow: FlowId, now: Instant) -> bool {
        let total_rate = self.low_rates.prioritized + self.low_rates.demoted;
        total_rate > self.total_rate * MAX_LOW_RATE_PERCENT as f64 / 100.0
            && (self.flows[control_flow.0].client.as_ref())
                .and_then(|client| client.lock_low_rate_load().exceeded_share_at)
                // The client's rate takes a while to exceed its share again after its demotions end.
                .is_some_and(|time| now < time + 2 * DEMOTION_DURATION)
    }
}

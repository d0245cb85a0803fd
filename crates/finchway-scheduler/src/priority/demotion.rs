//! Keeps one client's low-rate circuits from filling the class and so closing a path to new users.
//!
//! A guard *demotes* the circuits with which a client exceeds its share: they count as bulk for a few
//! seconds. It tells the later hops, which cannot tell clients apart. For its own uplink, a middle demotes
//! the circuits that clients have [marked](super::hop_share) as *excess*. `journal/client-shares.md` has
//! the alternatives.

use std::{
    mem,
    time::{Duration, Instant},
};

use finchway_protocol::frame::Demand;

use super::{FlowId, LOW_RATE_CELL_BYTES_PER_SECOND, Micros, Scheduler};
use crate::RateMeter;

/// A node refuses new circuits once low-rate traffic takes this share of its uplink, because priority
/// cannot shorten a queue that low-rate circuits form among themselves.
pub const MAX_LOW_RATE_PERCENT: u64 = 70;

/// Beyond this low-rate load, excess flows are demoted. It is above [`MAX_LOW_RATE_PERCENT`], so that sessions
/// which a hop has admitted keep their priority until other clients need the room. At 63%, a burst of
/// sessions delayed the earlier ones of the same four clients by 0.9 s.
const MAX_EXCESS_FRACTION: f64 = 0.8;

/// The part of the uplink that clients' shares divide. The margin to [`MAX_LOW_RATE_PERCENT`] covers
/// the delay of a demotion, and later hops that measure a somewhat lower capacity.
pub(super) const SHARED_FRACTION: f64 = 0.6;

/// A client may have this multiple of the rate that stays free, so alone it gets 7/8 of the shared part.
pub(super) const SHARE_FACTOR: f64 = 7.0;

/// Every client may run three circuits at the highest low rate, however many clients there are.
pub(super) const MIN_CLIENT_RATE: f64 = 3.0 * LOW_RATE_CELL_BYTES_PER_SECOND as f64;

/// Long enough that the frames which renew a demotion cost under 1% of a demoted circuit's traffic.
pub(super) const DEMOTION_DURATION: Duration = Duration::from_secs(4);

/// That of the load by which circuits are admitted.
pub(super) const TIME_CONSTANT: Duration = Duration::from_secs(1);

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

    pub fn record_bytes(&mut self, byte_count: f64, flow_rate: f64, now: Instant) {
        self.bytes.record_amount(byte_count, now);
        (self.weighted_bytes).record_amount(byte_count * flow_rate, now);
    }

    /// Returns whether a flow of `flow_rate` must be demoted. One with under half the rate of those
    /// that carry the client's typical byte is not, so the client's own chat keeps its priority.
    pub fn check_share(&mut self, flow_rate: f64, max_rate: f64, now: Instant) -> bool {
        let rate = self.bytes.get_rate(now);
        if rate <= max_rate {
            return false;
        }
        self.exceeded_share_at = Some(now);
        2.0 * flow_rate >= self.weighted_bytes.get_rate(now) / rate
    }

    pub fn has_exceeded_share(&self, now: Instant) -> bool {
        // The client's rate takes a while to exceed its share again after its demotions end.
        (self.exceeded_share_at).is_some_and(|time| now < time + 2 * DEMOTION_DURATION)
    }
}

impl<T: Copy> Scheduler<T> {
    /// Counts `wire_bytes` of the flow toward the low-rate load, unless its own traffic makes it bulk.
    /// Call this before [`Self::record_service`]. Returns whether its circuit must be demoted.
    pub fn record_low_rate_load(&mut self, id: FlowId, wire_bytes: usize, now: Instant) -> bool {
        let time = self.to_micros(now);
        let flow = &mut self.flows[id.0];
        let is_demoted = time < flow.demoted_until;
        let is_metered =
            flow.client.is_some() || time < flow.excess_until || flow.counts_as_demoted;
        if is_metered {
            let interval = time.saturating_sub(flow.served_at.unwrap_or(time));
            flow.recent_bytes *=
                (-Duration::from_micros(interval).div_duration_f32(TIME_CONSTANT)).exp();
        }
        if flow.activity.is_bulk(time) {
            return false;
        }
        self.transfer_recent_bytes(id, is_demoted, now);
        let (flow, amounts) = (
            &mut self.flows[id.0],
            &mut self.common.unmerged_low_rate_bytes,
        );
        match is_demoted {
            true => amounts.demoted += wire_bytes as f64,
            false => amounts.prioritized += wire_bytes as f64,
        }
        if !is_metered {
            flow.recent_bytes = 0.0;
            return false;
        }
        flow.recent_bytes += wire_bytes as f32;
        if is_demoted {
            return false;
        }
        let total_rate = self.low_rates.prioritized + to_rate(amounts.prioritized);
        let must_demote = match &flow.client {
            Some(client) => {
                let flow_rate = to_rate(flow.recent_bytes.into());
                let free_rate = SHARED_FRACTION * self.total_rate - total_rate;
                let max_rate = (SHARE_FACTOR * free_rate).max(MIN_CLIENT_RATE);
                let mut load = client.lock_low_rate_load();
                load.record_bytes(wire_bytes as f64, flow_rate, now);
                load.check_share(flow_rate, max_rate, now)
            }
            None => {
                // Clients that offer far more than the limit leave bulk as much as they would at a guard.
                let max_rate = MAX_EXCESS_FRACTION * self.total_rate - self.low_rates.demoted / 2.0;
                time < flow.excess_until
                    && total_rate > max_rate.max(SHARED_FRACTION * self.total_rate)
            }
        };
        self.transfer_recent_bytes(id, must_demote, now);
        must_demote
    }

    /// Moves the recent traffic of a flow to the class that it now has. The rates then change
    /// at once. If they lagged, all flows would be demoted together, and return together as a flood.
    fn transfer_recent_bytes(&mut self, id: FlowId, is_demoted: bool, now: Instant) {
        let flow = &mut self.flows[id.0];
        if mem::replace(&mut flow.counts_as_demoted, is_demoted) == is_demoted {
            return;
        }
        let byte_count = f64::from(flow.recent_bytes);
        let change = if is_demoted { -byte_count } else { byte_count };
        self.common.unmerged_low_rate_bytes.prioritized += change;
        self.common.unmerged_low_rate_bytes.demoted -= change;
        if let Some(client) = &flow.client {
            (client.lock_low_rate_load()).record_bytes(change, to_rate(byte_count), now);
        }
    }

    /// Makes the flow bulk, with the least weight, for a few seconds. Returns false, and changes nothing,
    /// during the first half of a demotion, which bounds how often a peer can make this node pass one on.
    pub fn demote_flow(&mut self, id: FlowId, now: Instant) -> bool {
        let time = self.to_micros(now);
        let flow = &mut self.flows[id.0];
        let is_due = renew_expiry(&mut flow.demoted_until, time);
        if is_due {
            // It has rarely been backlogged, so it would otherwise outweigh other clients' downloads.
            flow.usage.raise_age(Demand::MAX_AGE_SECONDS);
        }
        is_due
    }

    /// Makes the flow an excess one for as long as a demotion lasts. Returns as [`Self::demote_flow`] does.
    pub fn mark_excess_flow(&mut self, id: FlowId, now: Instant) -> bool {
        let time = self.to_micros(now);
        renew_expiry(&mut self.flows[id.0].excess_until, time)
    }

    /// Returns whether this node demotes the flow if it needs the room. A guard has its own rule.
    pub fn is_excess(&self, id: FlowId, now: Instant) -> bool {
        let flow = &self.flows[id.0];
        flow.client.is_none() && self.to_micros(now) < flow.excess_until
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
                .is_some_and(|client| client.lock_low_rate_load().has_exceeded_share(now))
    }
}

fn renew_expiry(expiry: &mut Micros, time: Micros) -> bool {
    let duration = DEMOTION_DURATION.as_micros() as Micros;
    let is_due = *expiry <= time + duration / 2;
    if is_due {
        *expiry = time + duration;
    }
    is_due
}

fn to_rate(recent_bytes: f64) -> f64 {
    recent_bytes / TIME_CONSTANT.as_secs_f64()
}

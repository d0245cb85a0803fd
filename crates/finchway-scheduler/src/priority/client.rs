//! Limits one client of a guard to a share of the uplink, however many circuits it runs.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

use super::{LOW_RATE_CELL_BYTES_PER_SECOND, activity::BURST_SECONDS, demotion::ClientLoad};
use crate::{DecayingMaximum, TokenBucket, Urgency};

/// Among `n` backlogged users, a client may have this many shares in `n` plus this many. Every other
/// user then keeps half an equal share.
const SHARE_COUNT: f64 = 3.0;

/// The part of that share which may precede bulk. Small cells have more overhead than is counted.
const PRIORITY_FRACTION: f64 = 0.85;

/// The bytes, in seconds of the uplink, by which a client runs ahead of its share at full weight.
/// Its weight then falls to the minimum within the second amount.
const LEAD_SECONDS: f64 = 1.5;
const MAX_DEBT_SECONDS: f64 = 0.7;

/// What the flows of one client have in common, in both directions and on all workers.
#[derive(Clone, Debug)]
pub struct ClientShare(Arc<Mutex<State>>);

#[derive(Debug)]
struct State {
    /// Counts seconds of the uplink.
    all_service: TokenBucket,
    /// Counts low-rate service and the floor.
    priority_bytes: TokenBucket,
    /// The sum of the weights of the client's queued bulk flows.
    total_weight: u32,
    peak_weight: DecayingMaximum,
    bulk_served_at: Instant,
    expedited_drains: TokenBucket,
    low_rate_load: ClientLoad,
}

impl ClientShare {
    pub(super) fn new(now: Instant) -> Self {
        Self(Arc::new(Mutex::new(State {
            all_service: TokenBucket::new(0.0, LEAD_SECONDS, now),
            priority_bytes: TokenBucket::new(0.0, f64::MAX, now),
            total_weight: 0,
            low_rate_load: ClientLoad::new(now),
            bulk_served_at: now,
            expedited_drains: TokenBucket::new(1.0, SHARE_COUNT, now),
            peak_weight: DecayingMaximum::new(Duration::from_secs_f64(MAX_DEBT_SECONDS), now),
        })))
    }

    /// Returns whether the client's low-rate flows together are within its share.
    pub(super) fn admits_low_rate(&self, now: Instant) -> bool {
        self.0.lock().priority_bytes.get_tokens(now) > 0.0
    }

    pub(super) fn lock_low_rate_load(&self) -> MappedMutexGuard<'_, ClientLoad> {
        MutexGuard::map(self.0.lock(), |state| &mut state.low_rate_load)
    }

    /// Changes the weight of one flow.
    pub(super) fn replace_weight(&self, from: u32, to: u32) {
        let total_weight = &mut self.0.lock().total_weight;
        *total_weight = *total_weight - from + to;
    }

    /// Returns how far the client is beyond its lead, from 0 to 1.
    pub(super) fn compute_debt_fraction(&self, now: Instant) -> f64 {
        (-self.0.lock().all_service.get_tokens(now) / MAX_DEBT_SECONDS).max(0.0)
    }

    /// Expedited drains bypass the share, so a client in debt has only one per second, and none for
    /// young flows, whose windows collapse whenever the weight limit acts.
    pub(super) fn admit_expedited_drain(&self, is_long_transfer: bool, now: Instant) -> bool {
        let state = &mut *self.0.lock();
        state.all_service.get_tokens(now) > 0.0
            || (is_long_transfer && state.expedited_drains.try_charge_tokens(1.0, now))
    }

    /// Returns the time since the previous call.
    pub(super) fn take_bulk_interval(&self, now: Instant) -> Duration {
        now - std::mem::replace(&mut self.0.lock().bulk_served_at, now)
    }

    /// Returns the factor on the weights of the client's flows. It falls as the client runs ahead
    /// of its share of `rate`, until they weigh as much as one download together.
    pub(super) fn record_service(
        &self,
        byte_count: usize,
        urgency: Urgency,
        rate: f64,
        user_count: f64,
        now: Instant,
    ) -> f32 {
        let state = &mut *self.0.lock();
        // A client that is alone already leaves room for the next one.
        let share = SHARE_COUNT / (user_count.max(2.0) + SHARE_COUNT);
        if urgency != Urgency::Bulk {
            let rate = PRIORITY_FRACTION
                * (share * rate).max(SHARE_COUNT * LOW_RATE_CELL_BYTES_PER_SECOND as f64);
            state
                .priority_bytes
                .set_rate(rate, rate * BURST_SECONDS, now);
            // The floor cannot be withheld, so it builds up no debt.
            if urgency == Urgency::Interactive || state.priority_bytes.get_tokens(now) > 0.0 {
                state.priority_bytes.charge_tokens(byte_count as f64, now);
            }
        }
        state.all_service.set_rate(share, LEAD_SECONDS, now);
        let tokens = state.all_service.get_tokens(now);
        let remaining_tokens = (tokens - byte_count as f64 / rate).max(-MAX_DEBT_SECONDS);
        state
            .all_service
            .charge_tokens(tokens - remaining_tokens, now);
        if remaining_tokens >= 0.0 {
            return 1.0;
        }
        state
            .peak_weight
            .record_sample(state.total_weight.into(), now);
        state
            .peak_weight
            .get_maximum(now)
            .max(1.0)
            .powf(remaining_tokens / MAX_DEBT_SECONDS) as f32
    }
}

//! The state that the schedulers of several workers exchange.

use std::{
    mem,
    time::{Duration, Instant},
};

use super::{
    Scheduler, Shard, demotion::LowRateLoad, floor::MAX_SERVICE_INTERVAL, weight::WeightLimit,
};
use crate::RateMeter;

/// Workers exchange their [`CommonState`] at most this often.
const MERGE_INTERVAL: Duration = Duration::from_millis(5);

/// The floor serves every backlogged user within this time.
const MAX_USER_INTERVAL: Duration = Duration::from_micros(MAX_SERVICE_INTERVAL);

/// What the schedulers of all workers agree on.
#[derive(Debug, Default)]
pub(crate) struct CommonState {
    pub(super) weight_limit: WeightLimit,
    /// Counts the seconds for which each user has had bulk service. A user is a client, or a flow
    /// without one.
    user_seconds: Option<RateMeter>,
    unmerged_user_seconds: f64,
    low_rate_bytes: Option<LowRateLoad<RateMeter>>,
    pub(super) unmerged_low_rate_bytes: LowRateLoad<f64>,
}

impl CommonState {
    /// Records a user's bulk service, `interval` after its previous one.
    pub(super) fn record_user(&mut self, interval: Duration) {
        self.unmerged_user_seconds += interval.min(MAX_USER_INTERVAL).as_secs_f64();
    }
}

impl<T: Copy> Scheduler<T> {
    /// Exchanges state with the other workers, which write at `total_rate` together with this one.
    /// `downlink_rate` is present while the downlink is full.
    pub fn merge_common_state(
        &mut self,
        shard: &Shard,
        total_rate: u64,
        downlink_rate: Option<f64>,
        now: Instant,
    ) {
        (self.total_rate, self.downlink_rate) = (total_rate as f64, downlink_rate);
        if now - self.merged_at < MERGE_INTERVAL {
            return;
        }
        self.merged_at = now;
        let common = &mut *shard.lock_common_state();
        self.common
            .weight_limit
            .merge_with(&mut common.weight_limit, now);
        let meter = common
            .user_seconds
            .get_or_insert_with(|| RateMeter::new(MAX_USER_INTERVAL, now));
        meter.record_amount(mem::take(&mut self.common.unmerged_user_seconds), now);
        self.user_count = meter.get_rate(now).round();
        let amounts = mem::take(&mut self.common.unmerged_low_rate_bytes);
        self.low_rates = (common.low_rate_bytes)
            .get_or_insert_with(|| LowRateLoad::new(now))
            .record_amounts(amounts, now);
    }
}

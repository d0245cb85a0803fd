//! The state that the schedulers of several workers exchange.

use std::time::{Duration, Instant};

use super::{Scheduler, weight::WeightLimit};
use crate::shards::Shard;

/// Workers exchange their [`CommonState`] at most this often.
const MERGE_INTERVAL: Duration = Duration::from_millis(5);

/// What the schedulers of all workers agree on.
#[derive(Debug, Default)]
pub(crate) struct CommonState {
    pub(super) weight_limit: WeightLimit,
    /// Clients with a queued bulk flow, plus such flows without a client. A worker may count the end
    /// of a client's backlog before another has reported its start.
    pub(super) user_count: isize,
}

impl<T: Copy> Scheduler<T> {
    /// Exchanges state with the other workers, which write at `total_rate` together with this one.
    pub fn merge_common_state(&mut self, shard: &Shard, total_rate: u64, now: Instant) {
        self.total_rate = total_rate as f64;
        if now - self.merged_at < MERGE_INTERVAL {
            return;
        }
        let common = &mut *shard.lock_common_state();
        self.common
            .weight_limit
            .merge_with(&mut common.weight_limit, now);
        common.user_count += self.common.user_count - self.merged_user_count;
        self.common.user_count = common.user_count;
        (self.merged_user_count, self.merged_at) = (common.user_count, now);
    }
}

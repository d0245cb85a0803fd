//! Limits the stall notices of one channel.

use std::time::Instant;

use finchway_scheduler::TokenBucket;

/// For a link that fails repeatedly.
const NOTICES_PER_SECOND: f64 = 1.0 / 3.0;
const NOTICE_BURST_SIZE: f64 = 2.0;

/// Notices from beyond a middle's own links could signal between a guard and an exit.
const MAX_NOTICES_THROUGH_MIDDLE: u8 = 2;
const MIDDLE_POSITION: usize = 1;

pub(super) struct StallLimit {
    bucket: TokenBucket,
    /// The received notices that have passed backward and forward.
    passed_counts: [u8; 2],
}

impl StallLimit {
    pub fn new(now: Instant) -> Self {
        Self {
            bucket: TokenBucket::new(NOTICES_PER_SECOND, NOTICE_BURST_SIZE, now),
            passed_counts: [0; 2],
        }
    }

    pub fn admit_notice(&mut self, now: Instant) -> bool {
        self.bucket.try_charge_tokens(1.0, now)
    }

    /// `position` is that of the channel's layer, so only a middle's inbound channel ever refuses.
    pub fn admit_passing_notice(&mut self, position: Option<usize>, is_forward: bool) -> bool {
        let count = &mut self.passed_counts[usize::from(is_forward)];
        *count = count.saturating_add(1);
        *count <= MAX_NOTICES_THROUGH_MIDDLE || position != Some(MIDDLE_POSITION)
    }
}

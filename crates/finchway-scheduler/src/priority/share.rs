//! Bounds the share of the uplink that one kind of traffic, or one client, takes.

use std::time::Instant;

use super::{
    LOW_RATE_CELL_BYTES_PER_SECOND,
    activity::BURST_DURATION,
    weight::{MAX_EXPONENT, SHARE_BURST_SECONDS},
};
use crate::TokenBucket;

/// A surge may take the whole uplink for this long, which bounds the delay that it causes.
const SURGE_SECONDS: f64 = 0.02;

const LOW_RATE_BURST_SECONDS: f64 = BURST_DURATION as f64 / 1e6;

/// Admits traffic to the low-rate class while it stays within a share of the uplink.
#[derive(Debug)]
pub(super) struct SurgeLimit {
    share: f64,
    bucket: TokenBucket,
}

impl SurgeLimit {
    pub fn new(share: f64, now: Instant) -> Self {
        Self {
            share,
            bucket: create_full_bucket(now),
        }
    }

    /// Counts `byte_count` bytes, or returns false if they would exceed the share of `rate`.
    pub fn admit_bytes(&mut self, byte_count: usize, rate: f64, now: Instant) -> bool {
        // Two low-rate bursts are within the limit on any uplink.
        let min_depth = LOW_RATE_CELL_BYTES_PER_SECOND as f64 * LOW_RATE_BURST_SECONDS;
        self.bucket.set_rate(
            self.share * rate,
            (SURGE_SECONDS * rate).max(min_depth),
            now,
        );
        self.bucket.try_charge_tokens(byte_count as f64, now)
    }
}

/// Among `n` backlogged sockets, a client may have this many shares in `n` plus this many. Every
/// other client then keeps half an equal share, even beside two such clients.
const CLIENT_SHARE_COUNT: f64 = 3.0;

/// Limits one client of a guard, however many circuits it runs.
#[derive(Debug)]
pub(super) struct ClientShare {
    all_bytes: TokenBucket,
    low_rate_bytes: TokenBucket,
}

impl ClientShare {
    pub fn new(now: Instant) -> Self {
        Self {
            all_bytes: create_full_bucket(now),
            low_rate_bytes: create_full_bucket(now),
        }
    }

    /// Returns whether the client's low-rate flows together are within its share.
    pub fn admits_low_rate(&self, now: Instant) -> bool {
        self.low_rate_bytes.get_tokens(now) > 0.0
    }

    /// Returns the limit on the total weight of the client's flows. It falls to 1 as the client runs
    /// ahead of its share of `rate` among `socket_count` backlogged sockets.
    pub fn record_service(
        &mut self,
        byte_count: usize,
        is_low_rate: bool,
        (rate, socket_count): (f64, usize),
        now: Instant,
    ) -> f32 {
        // A client that is alone already leaves room for the next one.
        let client_rate =
            rate * CLIENT_SHARE_COUNT / (socket_count.max(2) as f64 + CLIENT_SHARE_COUNT);
        if is_low_rate {
            let rate = client_rate.max(CLIENT_SHARE_COUNT * LOW_RATE_CELL_BYTES_PER_SECOND as f64);
            self.low_rate_bytes
                .set_rate(rate, rate * LOW_RATE_BURST_SECONDS, now);
            self.low_rate_bytes.charge_tokens(byte_count as f64, now);
        }
        let depth = rate * f64::from(SHARE_BURST_SECONDS);
        self.all_bytes.set_rate(client_rate, depth, now);
        let tokens = self.all_bytes.get_tokens(now);
        self.all_bytes
            .charge_tokens(tokens.min(byte_count as f64), now);
        (2.0 * MAX_EXPONENT * (tokens / depth) as f32).exp2()
    }
}

/// The bucket is full at whatever depth is set first.
fn create_full_bucket(now: Instant) -> TokenBucket {
    TokenBucket::new(0.0, f64::MAX, now)
}

//! The rate limiter behind every pacer, budget and throttle.

use std::time::{Duration, Instant};

/// Bounds the wait of a bucket whose rate is zero or nearly so.
const MAX_WAIT: Duration = Duration::from_secs(3600);

/// Gains `rate` tokens per second, up to `depth`. A token is whatever the caller counts: a byte, a
/// handshake, a path. A charge may exceed the tokens, and the bucket is then in debt.
///
/// A `now` that is earlier than a previous one counts as that previous time.
#[derive(Clone, Copy, Debug)]
pub struct TokenBucket {
    rate: f64,
    depth: f64,
    tokens: f64,
    updated_at: Instant,
}

impl TokenBucket {
    /// Creates a full bucket.
    pub fn new(rate: f64, depth: f64, now: Instant) -> Self {
        Self {
            rate,
            depth,
            tokens: depth,
            updated_at: now,
        }
    }

    pub fn get_rate(&self) -> f64 {
        self.rate
    }

    /// Applies `rate` and `depth` from `now` on. A debt keeps its number of tokens.
    pub fn set_rate(&mut self, rate: f64, depth: f64, now: Instant) {
        self.charge_tokens(0.0, now);
        (self.rate, self.depth) = (rate, depth);
    }

    /// Returns the available tokens, or a negative number for a debt.
    pub fn get_tokens(&self, now: Instant) -> f64 {
        (self.tokens + self.rate * (now - self.updated_at).as_secs_f64()).min(self.depth)
    }

    /// Removes `token_count` tokens, even if that causes a debt. A negative count is a refund.
    pub fn charge_tokens(&mut self, token_count: f64, now: Instant) {
        self.tokens = self.get_tokens(now) - token_count;
        self.updated_at = self.updated_at.max(now);
    }

    /// Cancels any debt beyond `max_debt` tokens.
    pub fn limit_debt(&mut self, max_debt: f64, now: Instant) {
        self.charge_tokens((self.get_tokens(now) + max_debt).min(0.0), now);
    }

    /// Removes `token_count` tokens if the bucket has them, and returns whether it did.
    pub fn try_charge_tokens(&mut self, token_count: f64, now: Instant) -> bool {
        let is_available = self.get_tokens(now) >= token_count;
        if is_available {
            self.charge_tokens(token_count, now);
        }
        is_available
    }

    /// Returns the earliest time, from `now` on, at which the bucket has `min_tokens`. That is at most
    /// the depth, and negative for a caller that may overdraw the bucket.
    pub fn compute_ready_time(&self, min_tokens: f64, now: Instant) -> Instant {
        let missing_tokens = min_tokens - self.get_tokens(now);
        if missing_tokens <= 0.0 {
            return now;
        }
        let wait = Duration::try_from_secs_f64(missing_tokens / self.rate).unwrap_or(MAX_WAIT);
        // The conversion may have rounded down.
        self.updated_at.max(now) + wait.min(MAX_WAIT) + Duration::from_nanos(1)
    }
}

#[cfg(test)]
mod tests {
    use proptest::{
        prelude::*,
        test_runner::{Config, RngSeed},
    };

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn idle_bucket_admits_its_depth() {
        let start = Instant::now();
        let mut bucket = TokenBucket::new(10.0, 3.0, start);
        let results = [(); 4].map(|()| bucket.try_charge_tokens(1.0, start + 60 * SECOND));
        assert_eq!(results, [true, true, true, false]);
    }

    #[test]
    fn debt_is_repaid_at_the_new_rate() {
        let start = Instant::now();
        let mut bucket = TokenBucket::new(100.0, 0.0, start);
        bucket.charge_tokens(1000.0, start);
        bucket.set_rate(300.0, 0.0, start + SECOND);
        assert_eq!(bucket.get_tokens(start + 2 * SECOND), -600.0);
    }

    #[test]
    fn earlier_time_adds_no_tokens() {
        let start = Instant::now();
        let mut bucket = TokenBucket::new(100.0, 100.0, start);
        bucket.charge_tokens(100.0, start + SECOND);
        bucket.charge_tokens(50.0, start);
        assert_eq!(bucket.get_tokens(start + SECOND), -50.0);
    }

    #[test]
    fn zero_rate_gives_a_finite_wait() {
        let now = Instant::now();
        assert!(TokenBucket::new(0.0, 0.0, now).compute_ready_time(1.0, now) > now + MAX_WAIT);
    }

    proptest! {
        #![proptest_config(Config {
            rng_seed: RngSeed::Fixed(1),
            failure_persistence: None,
            ..Config::default()
        })]

        #[test]
        fn ready_time_is_exact(rate in 1.0..1e10, debt in 1.0..1000.0, overdraft in 0.0..0.9_f64) {
            let start = Instant::now();
            let mut bucket = TokenBucket::new(rate, 0.0, start);
            bucket.charge_tokens(debt, start);
            let ready_at = bucket.compute_ready_time(-overdraft, start);
            prop_assert_eq!(bucket.compute_ready_time(-overdraft, ready_at), ready_at);
            prop_assert!(bucket.get_tokens(ready_at - Duration::from_nanos(2)) < -overdraft);
        }
    }
}

//! Limits an action that any thread may trigger to once per interval.

use std::time::{Duration, Instant};

use finchway_scheduler::TokenBucket;
use parking_lot::Mutex;

pub struct Throttle(Mutex<TokenBucket>);

impl Throttle {
    pub fn new(interval: Duration) -> Self {
        Self(Mutex::new(TokenBucket::new(
            interval.as_secs_f64().recip(),
            1.0,
            Instant::now(),
        )))
    }

    pub fn try_acquire(&self) -> bool {
        self.0.lock().try_charge_tokens(1.0, Instant::now())
    }
}

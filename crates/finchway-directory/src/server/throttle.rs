//! Paces a relay's directory responses, so that they build no queue in its uplink.

use std::{sync::Arc, time::Duration};

use finchway_scheduler::TokenBucket;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::Uplink;

/// One TLS record.
pub const MAX_CHUNK_SIZE: usize = 16 * 1024;
/// One packet, after the TLS, TCP and IP headers.
const MIN_CHUNK_SIZE: usize = 1400;
const CHUNK_INTERVAL: Duration = Duration::from_millis(4);
/// Responses get this share of the uplink, less what circuits use, but at least the minimum share.
const MAX_UPLINK_SHARE: f64 = 0.4;
const MIN_UPLINK_SHARE: f64 = 0.1;
const TRAFFIC_SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// In bytes per second. At a lower rate, a first download would not finish before its timeout.
const MIN_RATE: f64 = 16_000.0;

pub struct Throttle {
    uplink: Arc<dyn Uplink>,
    bucket: Mutex<TokenBucket>,
    traffic: Mutex<TrafficSample>,
}

/// What the circuits had sent at `time`, and their rate since the previous sample.
struct TrafficSample {
    time: Instant,
    sent_bytes: u64,
    rate: f64,
}

impl Throttle {
    pub fn new(uplink: Arc<dyn Uplink>) -> Self {
        Self {
            bucket: Mutex::new(TokenBucket::new(MIN_RATE, 0.0, Instant::now().into_std())),
            traffic: Mutex::new(TrafficSample {
                time: Instant::now(),
                sent_bytes: uplink.get_sent_bytes(),
                rate: 0.0,
            }),
            uplink,
        }
    }

    /// Waits for this connection's turn, and returns how many of `pending_size` bytes it may write.
    pub async fn reserve_chunk(&self, pending_size: usize) -> usize {
        let capacity = self.uplink.get_capacity();
        let rate = self.compute_rate(capacity as f64, Instant::now());
        let chunk_size = (rate * CHUNK_INTERVAL.as_secs_f64()) as usize;
        let chunk_size = chunk_size
            .clamp(MIN_CHUNK_SIZE, MAX_CHUNK_SIZE)
            .min(pending_size);
        let write_time = {
            let (mut bucket, now) = (self.bucket.lock(), Instant::now().into_std());
            bucket.set_rate(rate, 0.0, now);
            let write_time = bucket.compute_ready_time(0.0, now);
            bucket.charge_tokens(chunk_size as f64, now);
            write_time
        };
        sleep_until(write_time.into()).await;
        self.uplink.charge_bytes(chunk_size, capacity);
        chunk_size
    }

    fn compute_rate(&self, capacity: f64, now: Instant) -> f64 {
        let mut traffic = self.traffic.lock();
        if now - traffic.time >= TRAFFIC_SAMPLE_INTERVAL {
            let sent_bytes = self.uplink.get_sent_bytes();
            *traffic = TrafficSample {
                time: now,
                sent_bytes,
                rate: sent_bytes.saturating_sub(traffic.sent_bytes) as f64
                    / (now - traffic.time).as_secs_f64(),
            };
        }
        (capacity * MAX_UPLINK_SHARE - traffic.rate)
            .max(capacity * MIN_UPLINK_SHARE)
            .max(MIN_RATE)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering};

    use super::*;

    impl Uplink for AtomicU64 {
        fn get_sent_bytes(&self) -> u64 {
            self.load(Ordering::Relaxed)
        }
    }

    #[test]
    fn rate_yields_to_circuits_down_to_a_tenth_of_the_uplink() {
        let sent_bytes = Arc::new(AtomicU64::new(0));
        let throttle = Throttle::new(sent_bytes.clone());
        let mut now = throttle.traffic.lock().time;
        for (circuit_rate, expected) in [(0, 4e5), (150_000, 2.5e5), (900_000, 1e5), (0, 4e5)] {
            sent_bytes.fetch_add(circuit_rate, Ordering::Relaxed);
            now += Duration::from_secs(1);
            assert_eq!(throttle.compute_rate(1e6, now), expected);
        }
    }
}

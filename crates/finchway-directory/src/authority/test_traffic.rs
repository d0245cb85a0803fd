//! What an authority's own line has carried for new relays' tests.
//!
//! A relay cannot tell that line from its own. But if the authority's line limits the tests, each gets
//! about an equal share of it. So a result far below that share of the peak is the relay's capacity.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

use crate::capacity_test::{FIRST_TEST_CONNECTION_COUNT, MAX_TEST_DURATION};

const INTERVAL: Duration = Duration::from_millis(250);
/// Allows for unequal shares, and for a peak that buffers have inflated.
const SHARE_DIVISOR: f64 = 4.0;

#[derive(Default)]
pub struct TestTraffic {
    /// When each connection started that may have overlapped a test which ends now.
    start_times: VecDeque<Instant>,
    interval_end: Option<Instant>,
    /// The received and the sent bytes of this interval, and the most of any interval.
    byte_counts: [u64; 2],
    peak_byte_counts: [u64; 2],
}

impl TestTraffic {
    pub fn record_connection(&mut self, now: Instant) {
        self.forget_connections(now);
        self.start_times.push_back(now);
    }

    pub fn record_bytes(&mut self, received_bytes: u64, sent_bytes: u64, now: Instant) {
        if self.interval_end.is_none_or(|end| now >= end) {
            (self.interval_end, self.byte_counts) = (Some(now + INTERVAL), [0; 2]);
        }
        for (index, byte_count) in [received_bytes, sent_bytes].into_iter().enumerate() {
            self.byte_counts[index] += byte_count;
            self.peak_byte_counts[index] =
                self.peak_byte_counts[index].max(self.byte_counts[index]);
        }
    }

    /// The slower direction counts, because a queue in either one shrinks the window of every test.
    pub fn compute_conclusive_rate(&mut self, now: Instant) -> u64 {
        self.forget_connections(now);
        let test_count = self.start_times.len().div_ceil(FIRST_TEST_CONNECTION_COUNT);
        let divisor = INTERVAL.as_secs_f64() * SHARE_DIVISOR * test_count.max(1) as f64;
        let [received_bytes, sent_bytes] = self.peak_byte_counts;
        (received_bytes.min(sent_bytes) as f64 / divisor) as u64
    }

    fn forget_connections(&mut self, now: Instant) {
        (self.start_times).retain(|&time| now - time < 2 * MAX_TEST_DURATION);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn conclusive_rate_is_a_quarter_of_each_recent_tests_share_of_the_peak() {
        let (mut traffic, started_at) = (TestTraffic::default(), Instant::now());
        (0..5 * FIRST_TEST_CONNECTION_COUNT).for_each(|_| traffic.record_connection(started_at));
        for index in 0..1000 {
            traffic.record_bytes(1000, 2000, started_at + Duration::from_millis(index));
        }
        let rates = [1, 60].map(|seconds| {
            traffic.compute_conclusive_rate(started_at + Duration::from_secs(seconds))
        });
        assert_eq!(rates, [50_000, 250_000]);
    }
}

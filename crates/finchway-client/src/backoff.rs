//! The timers of retries: backoff, the stall timeout and the limit on a stream's new paths.

use std::{pin::pin, time::Duration};

use tokio::time::{Instant, timeout};

const MIN_BACKOFF: Duration = Duration::from_millis(40);
/// Bounds how long a relay that has returned stays unused by the streams that wait for it.
const MAX_BACKOFF: Duration = Duration::from_millis(500);

/// Returns an exponential delay with jitter, so that clients that failed together retry apart.
pub fn compute_backoff(retry_count: u32) -> Duration {
    let delay = MIN_BACKOFF.saturating_mul(2u32.saturating_pow(retry_count));
    delay.min(MAX_BACKOFF).mul_f64(rand::random_range(0.5..1.5))
}

/// Runs `operation` to completion, and calls `report_stall` if it outlasts `stall_timeout`.
pub async fn detect_stall<T>(
    stall_timeout: Duration,
    operation: impl Future<Output = T>,
    report_stall: impl FnOnce(),
) -> T {
    let mut operation = pin!(operation);
    if let Ok(output) = timeout(stall_timeout, &mut operation).await {
        return output;
    }
    report_stall();
    operation.await
}

/// Estimates when one hop's handshake is overdue, as RFC 6298 does for a TCP segment.
///
/// A paused relay accepts connections and answers nothing, so only time reveals it. A false alarm
/// costs a second build; the first one continues.
#[derive(Default)]
pub struct StallTimer {
    mean: Option<Duration>,
    deviation: Duration,
}

impl StallTimer {
    const INITIAL_TIMEOUT: Duration = Duration::from_secs(2);
    /// With the heartbeat timeout and a build this fits the 5 s in which a stream has to resume.
    const MIN_TIMEOUT: Duration = Duration::from_millis(350);
    const MAX_TIMEOUT: Duration = Duration::from_secs(4);

    pub fn record_sample(&mut self, duration: Duration) {
        let mean = self.mean.unwrap_or_else(|| {
            self.deviation = duration;
            duration
        });
        self.deviation = (3 * self.deviation + mean.abs_diff(duration)) / 4;
        self.mean = Some((7 * mean + duration) / 8);
    }

    /// The mean counts twice, because a hop that has no link yet adds a TCP and a TLS handshake.
    pub fn get_timeout(&self) -> Duration {
        let timeout = self
            .mean
            .map_or(Self::INITIAL_TIMEOUT, |mean| 2 * mean + 4 * self.deviation);
        timeout.clamp(Self::MIN_TIMEOUT, Self::MAX_TIMEOUT)
    }
}

/// A token bucket for the circuits that one stream uses.
///
/// A relay can force a resume, and each new path is another chance for an observer.
pub struct AttachLimiter {
    /// When the bucket will be full again.
    full_at: Instant,
}

impl AttachLimiter {
    const BURST_SIZE: u32 = 16;
    const REFILL_INTERVAL: Duration = Duration::from_secs(1);

    pub fn new(now: Instant) -> Self {
        Self { full_at: now }
    }

    pub fn record_attachment(&mut self, now: Instant) {
        self.full_at = self.full_at.max(now) + Self::REFILL_INTERVAL;
    }

    /// Returns how long the next attachment has to wait.
    pub fn get_delay(&self, now: Instant) -> Duration {
        (self.full_at - now).saturating_sub((Self::BURST_SIZE - 1) * Self::REFILL_INTERVAL)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backoff_grows_to_its_limit_with_jitter() {
        assert!(compute_backoff(0) < compute_backoff(3));
        let delays: Vec<_> = (0..20).map(|_| compute_backoff(u32::MAX)).collect();
        assert!(
            delays
                .iter()
                .all(|delay| (MAX_BACKOFF / 2..=MAX_BACKOFF * 3 / 2).contains(delay))
        );
        assert!(delays.iter().any(|delay| *delay != delays[0]));
    }

    #[test]
    fn stall_timeout_follows_handshake_durations() {
        let mut timer = StallTimer::default();
        (0..60).for_each(|_| timer.record_sample(Duration::from_millis(600)));
        assert!((1200..1300).contains(&timer.get_timeout().as_millis()));
        (0..60).for_each(|_| timer.record_sample(Duration::from_millis(20)));
        assert_eq!(timer.get_timeout(), StallTimer::MIN_TIMEOUT);
    }

    #[test]
    fn attach_limiter_allows_a_burst_then_one_per_interval() {
        let mut now = Instant::now();
        let mut limiter = AttachLimiter::new(now);
        for index in 0..2 * AttachLimiter::BURST_SIZE {
            let expected =
                AttachLimiter::REFILL_INTERVAL * u32::from(index >= AttachLimiter::BURST_SIZE);
            assert_eq!(limiter.get_delay(now), expected);
            now += expected;
            limiter.record_attachment(now);
        }
    }
}

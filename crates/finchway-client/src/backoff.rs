//! The timers of retries: backoff and the stall timeout.

use std::time::Duration;

use rand::RngExt;

use crate::random::create_rng;

const MIN_BACKOFF: Duration = Duration::from_millis(40);
/// Bounds how long a relay that has returned, or has room again, stays unused by waiting streams.
const MAX_BACKOFF: Duration = Duration::from_millis(300);

/// Returns an exponential delay with jitter, so that clients that failed together retry apart.
pub fn compute_backoff(retry_count: u32) -> Duration {
    let delay = MIN_BACKOFF.saturating_mul(2u32.saturating_pow(retry_count));
    add_jitter(delay.min(MAX_BACKOFF))
}

pub fn add_jitter(delay: Duration) -> Duration {
    delay.mul_f64(create_rng().random_range(0.5..1.5))
}

/// Estimates when one hop's handshake is overdue, as RFC 6298 does for a TCP segment.
///
/// A paused relay accepts connections and answers nothing, so only time reveals it. A spurious
/// timeout costs a second build; the first one continues.
#[derive(Default)]
pub struct StallTimer {
    mean: Option<Duration>,
    deviation: Duration,
}

impl StallTimer {
    const INITIAL_TIMEOUT: Duration = Duration::from_secs(2);
    /// With the heartbeat timeout and a build this fits the 5 s in which a stream has to resume.
    const MIN_TIMEOUT: Duration = Duration::from_millis(350);
    const MAX_TIMEOUT: Duration = Duration::from_secs(12);

    /// A handshake that outlasted a pause says little about the path, so `duration` is clamped.
    pub fn record_sample(&mut self, duration: Duration) {
        let duration = duration.min(self.get_timeout());
        let mean = self.mean.unwrap_or_else(|| {
            self.deviation = duration;
            duration
        });
        self.deviation = (3 * self.deviation + mean.abs_diff(duration)) / 4;
        self.mean = Some((7 * mean + duration) / 8);
    }

    pub fn get_mean(&self) -> Option<Duration> {
        self.mean
    }

    /// The mean counts twice, because a hop that has no link yet adds a TCP and a TLS handshake.
    pub fn get_timeout(&self) -> Duration {
        let timeout = self
            .mean
            .map_or(Self::INITIAL_TIMEOUT, |mean| 2 * mean + 4 * self.deviation);
        timeout.clamp(Self::MIN_TIMEOUT, Self::MAX_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backoff_grows_to_its_limit_with_jitter() {
        assert!(compute_backoff(0) < compute_backoff(3));
        let delays: Vec<_> = (0..20).map(|_| compute_backoff(u32::MAX)).collect();
        let range = MAX_BACKOFF / 2..=MAX_BACKOFF * 3 / 2;
        assert!(delays.iter().all(|delay| range.contains(delay)));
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
}

//! Selects each socket's kernel congestion control. `journal/congestion-control.md` has the figures.

use std::time::{Duration, Instant};

use crate::TcpSample;

/// After a first loss Reno keeps the socket for this long, in case the loss was a FIFO's overflow
/// that the pacer or the in-flight cap is about to end.
const RECOVERY_DURATION: Duration = Duration::from_millis(500);
/// A smaller congestion window than TCP's initial one delays interactive bursts by round trips.
const MIN_CWND_SEGMENTS: usize = 10;
const LOSS_FREE_TIMEOUT: Duration = Duration::from_secs(20);
/// BBR shrinks its window to four segments for 200 ms when it has run for 10 s (`PROBE_RTT`), to
/// empty a queue that the in-flight cap keeps short anyway. Selecting it again restarts that timer.
const MAX_BBR_DURATION: Duration = Duration::from_secs(9);
/// A restart during loss recovery forgets the window, so one outside recovery is taken earlier.
const MIN_BBR_DURATION: Duration = Duration::from_secs(7);

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub enum CongestionControl {
    /// While nothing is lost, Reno keeps its window at twice the bytes in flight and never holds
    /// a cell back. BBR paces, which costs a timer per socket and delays bursts.
    #[default]
    Reno,
    /// On a lossy path Reno gets a small fraction of the rate that BBR gets.
    LossTolerant,
}

impl CongestionControl {
    /// Returns the values of `TCP_CONGESTION` in order of preference. An unprivileged process may
    /// select Reno, BBR if its module is loaded, and the host's default.
    pub fn get_kernel_names(self) -> &'static [&'static str] {
        match self {
            Self::Reno => &["reno"],
            Self::LossTolerant => &["bbr", "cubic"],
        }
    }

    /// Returns the least time beyond the RTT after which a lost tail of a burst is retransmitted.
    pub fn get_min_retransmission_timeout(self) -> Duration {
        match self {
            // The kernel's default. TCP also shrinks the window of a socket that is idle for this long.
            Self::Reno => Duration::from_millis(200),
            // Just above the 40 ms by which a peer delays an ACK.
            Self::LossTolerant => Duration::from_millis(50),
        }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub enum CongestionControlSelector {
    #[default]
    Lossless,
    /// Loss has reduced Reno's window, which has not limited the socket since.
    Reduced { first_lost_at: Instant },
    Lossy {
        lost_at: Instant,
        selected_at: Instant,
    },
}

impl CongestionControlSelector {
    pub fn get_selection(&self) -> CongestionControl {
        match self {
            Self::Lossless | Self::Reduced { .. } => CongestionControl::Reno,
            Self::Lossy { .. } => CongestionControl::LossTolerant,
        }
    }

    pub fn record_loss(&mut self, now: Instant) {
        match self {
            Self::Lossless => *self = Self::Reduced { first_lost_at: now },
            Self::Reduced { .. } => {}
            Self::Lossy { lost_at, .. } => *lost_at = now,
        }
    }

    /// Returns whether a socket that is being written needs a new sample, whatever its grants.
    pub fn is_sample_due(&self, now: Instant) -> bool {
        matches!(*self, Self::Lossy { selected_at, .. } if now - selected_at >= MAX_BBR_DURATION)
    }

    /// Returns the algorithm to start, which may be the one that is running.
    pub fn handle_sample(&mut self, sample: &TcpSample, now: Instant) -> Option<CongestionControl> {
        let is_limited = sample.cwnd_segments <= sample.in_flight_segments
            || sample.cwnd_segments < MIN_CWND_SEGMENTS;
        let bbr_duration = if sample.is_recovering {
            MAX_BBR_DURATION
        } else {
            MIN_BBR_DURATION
        };
        *self = match *self {
            Self::Reduced { first_lost_at }
                if is_limited && now - first_lost_at >= RECOVERY_DURATION =>
            {
                Self::Lossy {
                    lost_at: now,
                    selected_at: now,
                }
            }
            Self::Lossy { lost_at, .. } if now - lost_at >= LOSS_FREE_TIMEOUT => Self::Lossless,
            Self::Lossy {
                lost_at,
                selected_at,
            } if now - selected_at >= bbr_duration => Self::Lossy {
                lost_at,
                selected_at: now,
            },
            _ => return None,
        };
        Some(self.get_selection())
    }
}

#[cfg(test)]
mod tests {
    use super::{CongestionControl::*, *};

    /// Returns the selections of 40 s in steps of 100 ms, with one loss at step 50.
    fn collect_selections(
        cwnd_segments: usize,
        in_flight_segments: usize,
    ) -> Vec<(u64, CongestionControl)> {
        let mut selector = CongestionControlSelector::default();
        let sample = TcpSample::with_window(cwnd_segments, in_flight_segments);
        let start = Instant::now();
        let run_step = |step_index| {
            let now = start + Duration::from_millis(100 * step_index);
            if step_index == 50 {
                selector.record_loss(now);
            }
            Some((step_index, selector.handle_sample(&sample, now)?))
        };
        (0..400).filter_map(run_step).collect()
    }

    #[test]
    fn full_or_small_window_selects_bbr_in_short_runs_until_the_loss_is_old() {
        let expected = [
            (55, LossTolerant),
            (125, LossTolerant),
            (195, LossTolerant),
            (255, Reno),
        ];
        assert_eq!(collect_selections(20, 20), expected);
        assert_eq!(collect_selections(3, 0), expected);
    }

    #[test]
    fn loss_that_leaves_a_sufficient_window_keeps_reno() {
        assert_eq!(collect_selections(20, 10), []);
    }
}

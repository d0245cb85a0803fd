//! Selects each socket's kernel congestion control. `journal/congestion-control.md` has the figures.

mod overflow;

use std::time::{Duration, Instant};

use overflow::{Overflow, OverflowDetector};

use crate::TcpSample;

/// Losses within this time may be one overflow, which a rate limit ends.
const EPISODE_DURATION: Duration = Duration::from_millis(500);
/// Reno adds one segment per RTT. It keeps a socket after one episode if its window doubles in this
/// time, because BBR turns the kernel's pacing on for the rest of the connection.
const MAX_DOUBLING_DURATION: Duration = Duration::from_secs(2);
/// A smaller congestion window than TCP's initial one delays interactive bursts by round trips.
const MIN_CWND_SEGMENTS: usize = 10;
const LOSS_FREE_TIMEOUT: Duration = Duration::from_secs(20);
/// BBR shrinks its window to four segments for 200 ms when it has run for 10 s (`PROBE_RTT`), to
/// empty a queue that the rate limits keep short anyway. Selecting it again restarts that timer.
const MAX_BBR_DURATION: Duration = Duration::from_secs(9);
/// A restart during loss recovery forgets the window, so one outside recovery is taken earlier.
const MIN_BBR_DURATION: Duration = Duration::from_secs(7);
/// Time after which a path that BBR has overflowed may be tried again.
const OVERFLOW_TIMEOUT: Duration = Duration::from_secs(300);
/// Overflows alone keep the window above half of the path. Below a third, the loss is random.
const RANDOM_LOSS_DIVISOR: usize = 3;
/// A queueing delay of the minimum RTT plus this time is more than the rate limits allow.
const FOREIGN_QUEUE_DELAY: Duration = Duration::from_millis(20);
const QUEUE_FREE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub enum CongestionControl {
    /// While nothing is lost, Reno keeps its window at twice the bytes in flight and never holds
    /// a cell back. BBR paces, which costs a timer per socket and delays bursts.
    #[default]
    Reno,
    /// On a lossy path Reno gets a small fraction of the rate that BBR gets.
    LossTolerant,
    /// For loss at a full FIFO, after which CUBIC regains its window sooner than Reno.
    LossBased,
}

impl CongestionControl {
    /// Returns the values of `TCP_CONGESTION` in order of preference. An unprivileged process may
    /// select Reno, BBR if its module is loaded, and the host's default.
    pub fn get_kernel_names(self) -> &'static [&'static str] {
        match self {
            Self::Reno => &["reno"],
            Self::LossTolerant => &["bbr", "cubic"],
            Self::LossBased => &["cubic", "reno"],
        }
    }

    /// Returns the least time beyond the RTT after which a lost tail of a burst is retransmitted.
    pub fn get_min_retransmission_timeout(self) -> Duration {
        match self {
            // The kernel's default. TCP also shrinks the window of a socket that is idle for this long.
            Self::Reno => Duration::from_millis(200),
            // Just above the 40 ms by which a peer delays an ACK.
            Self::LossTolerant | Self::LossBased => Duration::from_millis(50),
        }
    }
}

#[derive(Debug, Default)]
pub struct CongestionControlSelector(Path);

/// What the socket's losses have shown.
#[derive(Clone, Copy, Debug, Default)]
enum Path {
    #[default]
    Lossless,
    /// Loss has reduced Reno's window, which has not limited the socket since.
    Reduced {
        first_lost_at: Instant,
        lost_at: Instant,
    },
    Lossy {
        lost_at: Instant,
        selected_at: Instant,
        detector: OverflowDetector,
    },
    Overflowing {
        overflow: Overflow,
        detected_at: Instant,
    },
    /// Behind a long queue BBR starves, since its window is twice its rate times the minimum RTT.
    Queued { queued_at: Instant },
}

impl Path {
    fn from_loss(lost_at: Instant) -> Self {
        Self::Reduced {
            first_lost_at: lost_at,
            lost_at,
        }
    }
}

impl CongestionControlSelector {
    pub fn get_selection(&self) -> CongestionControl {
        match self.0 {
            Path::Lossless | Path::Reduced { .. } => CongestionControl::Reno,
            Path::Lossy { .. } => CongestionControl::LossTolerant,
            Path::Overflowing { .. } | Path::Queued { .. } => CongestionControl::LossBased,
        }
    }

    pub fn record_loss(&mut self, now: Instant) {
        match &mut self.0 {
            Path::Reduced { lost_at, .. } if now - *lost_at < LOSS_FREE_TIMEOUT => *lost_at = now,
            Path::Lossless | Path::Reduced { .. } => self.0 = Path::from_loss(now),
            Path::Lossy { lost_at, .. } => *lost_at = now,
            Path::Overflowing { .. } | Path::Queued { .. } => {}
        }
    }

    /// Returns whether a socket that is being written needs a new sample, whatever its grants.
    pub fn is_sample_due(&self, now: Instant) -> bool {
        matches!(self.0, Path::Lossy { selected_at, .. } if now - selected_at >= MAX_BBR_DURATION)
    }

    /// Returns the algorithm to start, which may be the one that is running.
    pub fn handle_sample(&mut self, sample: &TcpSample, now: Instant) -> Option<CongestionControl> {
        let create_lossy_path = |random_ratio| Path::Lossy {
            lost_at: now,
            selected_at: now,
            detector: OverflowDetector::new(sample, random_ratio, now),
        };
        let is_limited = sample.cwnd_segments <= sample.in_flight_segments
            || sample.cwnd_segments < MIN_CWND_SEGMENTS;
        // The RTT of a few segments includes delayed ACKs.
        let is_queued = sample.smoothed_rtt > 2 * sample.min_rtt + FOREIGN_QUEUE_DELAY
            && (sample.in_flight_segments >= MIN_CWND_SEGMENTS || sample.is_bloated());
        self.0 = match self.0 {
            Path::Reduced { .. } | Path::Lossy { .. } if is_queued && is_limited => {
                Path::Queued { queued_at: now }
            }
            Path::Queued { ref mut queued_at } if is_queued => {
                *queued_at = now;
                return None;
            }
            Path::Queued { queued_at } if now - queued_at >= QUEUE_FREE_TIMEOUT => {
                Path::from_loss(queued_at)
            }
            Path::Reduced {
                first_lost_at,
                lost_at,
            } if is_limited && !is_reno_sufficient(sample, lost_at - first_lost_at) => {
                create_lossy_path(0.0)
            }
            Path::Lossy { lost_at, .. } if now - lost_at >= LOSS_FREE_TIMEOUT => {
                Path::from_loss(lost_at)
            }
            Path::Lossy {
                lost_at,
                selected_at,
                ref mut detector,
            } => match detector.handle_sample(sample, now) {
                Some(overflow) => Path::Overflowing {
                    overflow,
                    detected_at: now,
                },
                None if is_restart_due(sample, now - selected_at) => Path::Lossy {
                    lost_at,
                    selected_at: now,
                    detector: *detector,
                },
                None => return None,
            },
            Path::Overflowing { detected_at, .. } if now - detected_at >= OVERFLOW_TIMEOUT => {
                Path::from_loss(detected_at)
            }
            Path::Overflowing { overflow, .. } if has_window_collapsed(sample, overflow) => {
                create_lossy_path(overflow.loss_ratio)
            }
            _ => return None,
        };
        Some(self.get_selection())
    }
}

fn is_reno_sufficient(sample: &TcpSample, loss_duration: Duration) -> bool {
    loss_duration < EPISODE_DURATION
        && sample.smoothed_rtt * (sample.cwnd_segments as u32) < MAX_DOUBLING_DURATION
}

fn is_restart_due(sample: &TcpSample, bbr_duration: Duration) -> bool {
    bbr_duration >= MAX_BBR_DURATION || (bbr_duration >= MIN_BBR_DURATION && !sample.is_recovering)
}

/// The window of a socket with little to send shrinks too, so it must be full.
fn has_window_collapsed(sample: &TcpSample, overflow: Overflow) -> bool {
    !sample.is_recovering
        && sample.cwnd_segments <= sample.in_flight_segments
        && sample.cwnd_segments < overflow.path_segments / RANDOM_LOSS_DIVISOR
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::{CongestionControl::*, *};

    /// Returns the selections of 400 steps of 100 ms. Each step sends 1,000 segments, so the path
    /// holds 200, and each of `lossy_steps` retransmits `lost_segments`.
    fn collect_selections(
        mut sample: TcpSample,
        lossy_steps: Range<u64>,
        lost_segments: u64,
    ) -> Vec<(u64, CongestionControl)> {
        let mut selector = CongestionControlSelector::default();
        let start = Instant::now();
        let run_step = |step_index| {
            let now = start + Duration::from_millis(100 * step_index);
            sample.sent_bytes += 1000 * sample.mss as u64;
            if lossy_steps.contains(&step_index) {
                sample.retransmitted_bytes += lost_segments * sample.mss as u64;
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
        for sample in [TcpSample::with_window(20, 20), TcpSample::with_window(3, 0)] {
            assert_eq!(collect_selections(sample, 50..56, 1), expected);
        }
    }

    #[test]
    fn loss_that_leaves_a_sufficient_window_keeps_reno() {
        assert_eq!(
            collect_selections(TcpSample::with_window(20, 10), 50..400, 1),
            []
        );
    }

    #[test]
    fn one_episode_ends_reno_only_if_its_window_regrows_slowly() {
        let collect_for_window =
            |segments| collect_selections(TcpSample::with_window(segments, segments), 50..53, 1);
        assert_eq!(collect_for_window(20), []);
        assert_eq!(collect_for_window(500)[0], (50, LossTolerant));
    }

    #[test]
    fn long_queue_selects_a_loss_based_algorithm() {
        let sample = TcpSample {
            smoothed_rtt: Duration::from_millis(100),
            ..TcpSample::with_window(150, 150)
        };
        assert_eq!(collect_selections(sample, 50..400, 1), [(50, LossBased)]);
    }

    #[test]
    fn lasting_overflow_ends_bbr() {
        let selections = collect_selections(TcpSample::with_window(150, 150), 0..400, 50);
        assert_eq!(selections, [(0, LossTolerant), (10, LossBased)]);
    }

    #[test]
    fn heavy_random_loss_returns_to_bbr() {
        let selections = collect_selections(TcpSample::with_window(6, 6), 0..400, 50);
        assert_eq!(selections[1..3], [(15, LossBased), (16, LossTolerant)]);
        assert!(selections[2..7].iter().all(|entry| entry.1 == LossTolerant));
    }
}

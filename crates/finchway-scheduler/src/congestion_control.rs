//! Selects each socket's kernel congestion control. `journal/congestion-control.md` has the figures.

use std::time::{Duration, Instant};

use crate::TcpSample;

/// Time for which a window that loss has reduced may limit the socket before the selection changes.
const LIMITED_TIMEOUT: Duration = Duration::from_millis(500);
/// The window has stopped limiting the socket after this time plus two RTTs without being full.
const UNLIMITED_INTERVAL: Duration = Duration::from_millis(200);
const LOSS_FREE_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub enum CongestionControl {
    /// While nothing is lost, Reno keeps its window at twice the bytes in flight and never holds
    /// a cell back. BBR paces, and stops for 200 ms every 10 s.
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
}

#[derive(Debug, Default)]
pub struct CongestionControlSelector {
    selection: CongestionControl,
    lost_at: Option<Instant>,
    /// First and latest time of the current run of samples with a full congestion window.
    limited_run: Option<(Instant, Instant)>,
}

impl CongestionControlSelector {
    pub fn get_selection(&self) -> CongestionControl {
        self.selection
    }

    pub fn record_loss(&mut self, now: Instant) {
        self.lost_at = Some(now);
    }

    /// Returns the new selection if it has changed.
    pub fn handle_sample(&mut self, sample: &TcpSample, now: Instant) -> Option<CongestionControl> {
        let lost_at = self.lost_at?;
        self.limited_run
            .take_if(|(_, latest)| now - *latest > UNLIMITED_INTERVAL + 2 * sample.smoothed_rtt);
        if sample.in_flight_segments >= sample.cwnd_segments {
            self.limited_run.get_or_insert((now, now)).1 = now;
        }
        let is_limited = self
            .limited_run
            .is_some_and(|(first, latest)| latest - first >= LIMITED_TIMEOUT);
        self.selection = match self.selection {
            CongestionControl::Reno if is_limited => CongestionControl::LossTolerant,
            CongestionControl::LossTolerant if now - lost_at >= LOSS_FREE_TIMEOUT => {
                CongestionControl::Reno
            }
            _ => return None,
        };
        // Each selection gets its full timeout.
        (self.limited_run, self.lost_at) = (None, Some(now));
        Some(self.selection)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loss_tolerant_algorithm_is_selected_only_while_loss_limits_the_socket() {
        let mut selector = CongestionControlSelector::default();
        let start = Instant::now();
        let mut changes = Vec::new();
        for step_index in 0..400 {
            let now = start + Duration::from_millis(100 * step_index);
            if step_index == 50 {
                selector.record_loss(now);
            }
            let sample = TcpSample::with_window(10, if step_index < 100 { 10 } else { 5 });
            changes.extend(
                selector
                    .handle_sample(&sample, now)
                    .map(|selection| (step_index, selection)),
            );
        }
        assert_eq!(
            changes,
            [
                (55, CongestionControl::LossTolerant),
                (255, CongestionControl::Reno)
            ]
        );
    }
}

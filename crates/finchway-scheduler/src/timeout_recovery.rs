//! Separates the retransmissions that follow an outage from the losses of a working path.
//!
//! After a timeout TCP resends its whole window, over several round trips. Counted as loss, that
//! would lower the uplink's estimate and replace the socket's congestion control just as the
//! backlog of the outage needs both. See `journal/latency-after-faults.md`.

use crate::TcpSample;

#[derive(Debug, Default)]
pub struct TimeoutRecovery {
    /// The value of [`TcpSample::sent_bytes`] at the timeout, until it is acknowledged.
    end_offset: Option<u64>,
}

impl TimeoutRecovery {
    /// Returns whether the socket was recovering from a timeout since the previous sample.
    pub fn handle_sample(&mut self, sample: &TcpSample) -> bool {
        if sample.is_recovering && sample.cwnd_segments <= 1 {
            self.end_offset = Some(sample.sent_bytes);
        }
        let was_recovering = self.end_offset.is_some();
        self.end_offset
            .take_if(|offset| sample.acked_bytes >= *offset);
        was_recovering
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recovery_lasts_until_the_window_of_the_timeout_is_acknowledged() {
        let mut recovery = TimeoutRecovery::default();
        for (cwnd_segments, sent_bytes, acked_bytes, expected) in [
            (20, 50_000, 10_000, false),
            (1, 60_000, 20_000, true),
            (8, 60_000, 30_000, true),
            (16, 80_000, 60_000, true),
            (8, 90_000, 70_000, false),
        ] {
            let sample = TcpSample {
                cwnd_segments,
                sent_bytes,
                acked_bytes,
                is_recovering: true,
                ..TcpSample::default()
            };
            assert_eq!(recovery.handle_sample(&sample), expected, "{sample:?}");
        }
    }
}

//! Detects resets that a link's socket filter has dropped, such as those of a router that has lost
//! its connection table.

use std::time::{Duration, Instant};

use crate::socket::{SegmentCounts, SocketIo};

/// How long after a round trip an ACK is overdue. Linux delays one by 40 ms.
const ACK_MARGIN: Duration = Duration::from_millis(60);

pub(super) struct ResetMonitor {
    /// The counts when the latest received segment was first noticed, and that time.
    counts: SegmentCounts,
    received_at: Instant,
    /// The time of the first write that was noticed after that segment.
    written_at: Option<Instant>,
}

impl ResetMonitor {
    /// Returns `None` if `socket` has no filter.
    pub fn new(socket: &dyn SocketIo, now: Instant) -> Option<Self> {
        Some(Self {
            counts: socket.read_filtered_segment_counts()?,
            received_at: now,
            written_at: None,
        })
    }

    /// The filter checks no sequence number, so a reset counts only while an ACK is overdue.
    pub fn detect_reset(
        &mut self,
        socket: &dyn SocketIo,
        last_written_at: Instant,
        now: Instant,
    ) -> bool {
        let read_counts = || socket.read_filtered_segment_counts().unwrap_or(self.counts);
        let mut counts = read_counts();
        let has_drop = counts.dropped_count != self.counts.dropped_count;
        if has_drop {
            // TCP also drops segments that it has counted as received. The second read shows those.
            counts = read_counts();
        }
        if counts.received_count != self.counts.received_count {
            (self.counts, self.received_at, self.written_at) = (counts, now, None);
            return false;
        }
        if last_written_at > self.received_at {
            self.written_at.get_or_insert(last_written_at);
        }
        let wait = now - self.written_at.unwrap_or(self.received_at);
        has_drop
            && matches!(socket.count_unacknowledged_bytes(), Ok(1..))
            && (socket.read_tcp_info())
                .is_ok_and(|info| info.is_recovering || wait >= info.smoothed_rtt + ACK_MARGIN)
    }
}

#[cfg(test)]
mod tests {
    use std::io::IoSlice;

    use super::*;
    use crate::testing::memory_socket::{Wire, WireSettings};

    /// Writes to a socket, and returns the result of each timer. A timer is given as the milliseconds
    /// since that write, and the numbers of received and dropped segments since then.
    fn run_timers<const N: usize>(timers: [(u64, u32, u32); N]) -> [bool; N] {
        let (wire, [socket, _peer]) = Wire::create_pair(0, WireSettings::default());
        let set_counts = |received_count, dropped_count| {
            let counts = SegmentCounts {
                received_count,
                dropped_count,
            };
            wire.set_filtered_segment_counts(0, counts);
        };
        set_counts(0, 0);
        let start_time = Instant::now();
        let mut monitor = ResetMonitor::new(&*socket, start_time).unwrap();
        socket.write(&[IoSlice::new(b"cell")]).unwrap();
        let written_at = start_time + Duration::from_secs(1);
        timers.map(|(millis, received_count, dropped_count)| {
            set_counts(received_count, dropped_count);
            monitor.detect_reset(
                &*socket,
                written_at,
                written_at + Duration::from_millis(millis),
            )
        })
    }

    #[test]
    fn reset_is_detected_once_the_ack_is_overdue_and_before_tcp_retransmits() {
        assert_eq!(run_timers([(10, 0, 1), (110, 0, 1)]), [false, true]);
    }

    /// A known issue. See `journal/bugs/n-distant-router-reset.md`.
    #[test]
    #[should_panic(expected = "the reset has not been detected")]
    fn first_reset_of_a_router_is_detected_at_the_next_timer() {
        // The peer's last segment arrives, and then the reset that answers the write.
        assert!(
            run_timers([(100, 1, 1)])[0],
            "the reset has not been detected"
        );
    }
}

//! Detects resets that a link's socket filter has dropped, such as those of a router that has lost
//! its connection table.

use crate::socket::{SegmentCounts, SocketIo};

/// The counts when the latest received segment was first noticed.
pub(super) struct ResetMonitor(SegmentCounts);

impl ResetMonitor {
    /// Returns `None` if `socket` has no filter.
    pub fn new(socket: &dyn SocketIo) -> Option<Self> {
        socket.read_filtered_segment_counts().map(Self)
    }

    /// The filter checks no sequence number, so a reset counts only while TCP is retransmitting.
    pub fn detect_reset(&mut self, socket: &dyn SocketIo) -> bool {
        let read_counts = || socket.read_filtered_segment_counts().unwrap_or(self.0);
        // TCP also drops segments that it has counted as received. The second read shows those.
        let (earlier, later) = (read_counts(), read_counts());
        if later.received_count != self.0.received_count {
            self.0 = later;
            return false;
        }
        earlier.dropped_count != self.0.dropped_count
            && socket.read_tcp_info().is_ok_and(|info| info.is_recovering)
    }
}

#[cfg(test)]
mod tests {
    use std::io::IoSlice;

    use super::*;
    use crate::testing::memory_socket::{Wire, WireSettings};

    /// A known issue. See `journal/bugs/n-distant-router-reset.md`.
    #[test]
    #[should_panic(expected = "the reset has not been detected")]
    fn first_reset_of_a_router_is_detected_at_the_next_timer() {
        let (wire, [socket, _peer]) = Wire::create_pair(0, WireSettings::default());
        let set_counts = |received_count, dropped_count| {
            let counts = SegmentCounts {
                received_count,
                dropped_count,
            };
            wire.set_filtered_segment_counts(0, counts);
        };
        set_counts(10, 0);
        let mut monitor = ResetMonitor::new(&*socket).unwrap();
        socket.write(&[IoSlice::new(b"cell")]).unwrap();
        // The peer's last segment arrives, and then the reset that answers the write.
        set_counts(11, 1);
        assert!(
            monitor.detect_reset(&*socket),
            "the reset has not been detected"
        );
    }
}

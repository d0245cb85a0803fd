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

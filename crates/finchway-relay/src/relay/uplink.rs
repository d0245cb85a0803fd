//! The uplink that the data path and the directory cache share.

use std::{
    sync::atomic::{AtomicU64, Ordering},
    time::Instant,
};

use finchway_transport::{
    DataPath,
    tcp_info::{count_packet_bytes, get_header_size},
    tls::TlsStream,
};

/// Providers bill TCP and IP headers too: 52 to 72 bytes for each full segment, and as much for
/// the acknowledgement of every second one.
const PAYLOAD_BYTES_PER_HEADER_BYTE: u64 = 14;

pub struct SharedUplink {
    data_path: DataPath,
    handshake_bytes: AtomicU64,
}

impl SharedUplink {
    pub fn new(data_path: DataPath) -> Self {
        Self {
            data_path,
            handshake_bytes: AtomicU64::new(0),
        }
    }

    /// Counts what `stream` has exchanged so far, outside the data path.
    pub fn count_handshake(&self, stream: &TlsStream) {
        self.handshake_bytes
            .fetch_add(count_packet_bytes(stream.get_socket()), Ordering::Relaxed);
    }

    /// Returns the size of the packets of this process's links and destinations.
    pub fn get_traffic_bytes(&self, has_ipv6: bool) -> u64 {
        let status = self.data_path.get_status();
        let payload_bytes = status.sent_bytes + status.received_bytes;
        // A heartbeat or a keystroke has a segment and an acknowledgement of its own.
        let small_transfer_bytes = status.small_transfer_count * 2 * get_header_size(has_ipv6);
        payload_bytes
            + payload_bytes / PAYLOAD_BYTES_PER_HEADER_BYTE
            + small_transfer_bytes
            + self.handshake_bytes.load(Ordering::Relaxed)
    }
}

impl finchway_directory::Uplink for SharedUplink {
    fn get_capacity(&self) -> Option<u64> {
        self.data_path.get_uplink().get_capacity()
    }

    fn get_downlink_rate(&self) -> Option<u64> {
        self.data_path.get_downlink().get_measured_rate()
    }

    fn get_sent_bytes(&self) -> u64 {
        self.data_path.get_status().sent_bytes
    }

    fn charge_bytes(&self, byte_count: usize, capacity: u64) {
        let uplink = self.data_path.get_uplink();
        let paced_bytes = scale_to_pacer(byte_count, capacity, uplink.get_rate());
        uplink.charge_external_bytes(paced_bytes, Instant::now());
    }
}

/// Returns the bytes that take the same share of `pacing_rate` as `byte_count` does of `capacity`.
///
/// An idle relay paces far below its capacity. The full charge would stall its bulk circuits, and
/// the estimator would take the exhausted pacer for a saturated uplink.
fn scale_to_pacer(byte_count: usize, capacity: u64, pacing_rate: u64) -> usize {
    (byte_count as f64 * (pacing_rate as f64 / capacity as f64).min(1.0)) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn charge_is_reduced_only_for_a_pacer_below_the_capacity() {
        assert_eq!(scale_to_pacer(8000, 4_000_000, 500_000), 1000);
        assert_eq!(scale_to_pacer(8000, 500_000, 4_000_000), 8000);
    }
}

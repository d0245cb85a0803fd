//! An engine's counters. It updates plain integers and publishes a copy on its timer.

use std::{ops::Range, time::Duration};

use finchway_protocol::reason::{RefusalReason, TeardownReason};
use strum::{IntoStaticStr, VariantArray};

const SMALL_TRANSFER_SIZES: Range<usize> = 1..1200;

const DELAY_BUCKET_MICROSECONDS: [u64; 14] = [
    100, 250, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000,
    1_000_000, 5_000_000,
];

/// Why this node has reset a stream and discarded its data.
#[derive(Clone, Copy, IntoStaticStr, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum EvictionReason {
    MemoryLimit,
    /// The sender was gone, and the receiver took no byte.
    DrainTimeout,
}

/// Increments the element of `counts` whose index `reason` has among the variants.
pub(crate) fn count_reason<Reason: VariantArray + PartialEq>(counts: &mut [u64], reason: Reason) {
    if let Some(index) = Reason::VARIANTS.iter().position(|known| *known == reason) {
        counts[index] += 1;
    }
}

#[derive(Clone, Default)]
pub struct Statistics {
    pub link_count: u64,
    pub circuit_count: u64,
    pub stream_count: u64,
    pub kernel_unsent_bytes: u64,
    pub relayed_bytes: u64,
    pub sent_bytes: u64,
    pub received_bytes: u64,
    /// Reads and writes of less than one full segment.
    pub small_transfer_count: u64,
    pub socket_write_count: u64,
    pub heartbeat_count: u64,
    pub resume_count: u64,
    pub refusal_counts: [u64; RefusalReason::VARIANTS.len()],
    pub teardown_counts: [u64; TeardownReason::VARIANTS.len()],
    pub eviction_counts: [u64; EvictionReason::VARIANTS.len()],
    pub interactive_delay: DelayHistogram,
    pub bulk_delay: DelayHistogram,
    /// Bytes per second of interactive flows with packet headers, over about a second.
    pub interactive_rate: f64,
    /// The same if each open channel had the mean rate of the last few seconds.
    pub sustained_interactive_rate: f64,
    /// Bytes per second of all cells sent, over a few seconds.
    pub relayed_rate: f64,
    pub(crate) unmetered_interactive_bytes: usize,
    /// The part of `interactive_rate` that excess circuits carry.
    pub excess_rate: f64,
    pub(crate) unmetered_excess_bytes: usize,
    pub event_loop_lag: Duration,
}

impl Statistics {
    pub fn record_relayed_cell(&mut self, byte_count: usize, is_bulk: bool, delay: Duration) {
        self.relayed_bytes += byte_count as u64;
        if is_bulk {
            self.bulk_delay.record_delay(delay);
        } else {
            self.record_interactive_write(byte_count);
            self.interactive_delay.record_delay(delay);
        }
    }

    fn record_interactive_write(&mut self, byte_count: usize) {
        self.unmetered_interactive_bytes += to_low_rate_wire_bytes(byte_count);
    }

    pub fn record_write(&mut self, byte_count: usize) {
        self.socket_write_count += 1;
        self.sent_bytes += byte_count as u64;
        self.small_transfer_count += u64::from(SMALL_TRANSFER_SIZES.contains(&byte_count));
    }

    pub fn record_read(&mut self, byte_count: usize) {
        self.received_bytes += byte_count as u64;
        self.small_transfer_count += u64::from(SMALL_TRANSFER_SIZES.contains(&byte_count));
    }

    pub fn add_counts(&mut self, other: &Self) {
        self.link_count += other.link_count;
        self.circuit_count += other.circuit_count;
        self.stream_count += other.stream_count;
        self.kernel_unsent_bytes += other.kernel_unsent_bytes;
        self.relayed_bytes += other.relayed_bytes;
        self.sent_bytes += other.sent_bytes;
        self.received_bytes += other.received_bytes;
        self.small_transfer_count += other.small_transfer_count;
        self.socket_write_count += other.socket_write_count;
        self.heartbeat_count += other.heartbeat_count;
        self.resume_count += other.resume_count;
        add_elements(&mut self.refusal_counts, &other.refusal_counts);
        add_elements(&mut self.teardown_counts, &other.teardown_counts);
        add_elements(&mut self.eviction_counts, &other.eviction_counts);
        self.interactive_delay.add_counts(&other.interactive_delay);
        self.bulk_delay.add_counts(&other.bulk_delay);
    }
}

#[derive(Clone, Default)]
pub struct DelayHistogram {
    pub counts: [u64; DELAY_BUCKET_MICROSECONDS.len() + 1],
    pub sum_seconds: f64,
}

impl DelayHistogram {
    fn record_delay(&mut self, delay: Duration) {
        let microseconds = delay.as_micros() as u64;
        self.counts[DELAY_BUCKET_MICROSECONDS.partition_point(|&bound| bound < microseconds)] += 1;
        self.sum_seconds += microseconds as f64 * 1e-6;
    }

    fn add_counts(&mut self, other: &Self) {
        add_elements(&mut self.counts, &other.counts);
        self.sum_seconds += other.sum_seconds;
    }

    pub fn to_buckets(&self) -> Vec<(f64, u64)> {
        let bounds = DELAY_BUCKET_MICROSECONDS.map(|bound| bound as f64 / 1e6);
        bounds
            .into_iter()
            .chain([f64::INFINITY])
            .zip(self.counts)
            .collect()
    }
}

/// The uplink's capacity includes headers, and a low-rate message has a segment and an ACK of its own.
pub(crate) fn to_low_rate_wire_bytes(byte_count: usize) -> usize {
    byte_count + 2 * crate::PACKET_HEADER_BYTES
}

fn add_elements(totals: &mut [u64], counts: &[u64]) {
    for (total, count) in totals.iter_mut().zip(counts) {
        *total += count;
    }
}

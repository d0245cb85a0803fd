//! The data path's counters. A worker updates plain integers and publishes a copy on its timer.

use std::{fmt, sync::Arc, time::Duration};

use finchway_protocol::reason::{RefusalReason, TeardownReason};
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric, NoLabelSet},
    metrics::{MetricType, counter::ConstCounter, gauge::ConstGauge},
};
use strum::VariantArray;

use crate::shared::Shared;

const DELAY_BUCKET_MICROSECONDS: [u64; 14] = [
    100, 250, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000,
    1_000_000, 5_000_000,
];

#[derive(Clone, Default)]
pub(crate) struct Statistics {
    pub link_count: u64,
    pub circuit_count: u64,
    pub stream_count: u64,
    pub kernel_unsent_bytes: u64,
    pub relayed_bytes: u64,
    pub sent_bytes: u64,
    pub received_bytes: u64,
    pub socket_write_count: u64,
    pub heartbeat_count: u64,
    pub resume_count: u64,
    pub refusal_counts: [u64; RefusalReason::VARIANTS.len()],
    pub teardown_counts: [u64; TeardownReason::VARIANTS.len()],
    pub interactive_delay: DelayHistogram,
    pub bulk_delay: DelayHistogram,
    /// Bytes written for interactive flows, decayed with a time constant of one second.
    pub interactive_rate: f64,
    pub event_loop_lag: Duration,
}

impl Statistics {
    pub fn record_relayed_cell(&mut self, byte_count: usize, is_bulk: bool, delay: Duration) {
        self.relayed_bytes += byte_count as u64;
        if is_bulk {
            self.bulk_delay.record_delay(delay);
        } else {
            self.interactive_rate += byte_count as f64;
            self.interactive_delay.record_delay(delay);
        }
    }

    pub fn add_counts(&mut self, other: &Self) {
        self.link_count += other.link_count;
        self.circuit_count += other.circuit_count;
        self.stream_count += other.stream_count;
        self.kernel_unsent_bytes += other.kernel_unsent_bytes;
        self.relayed_bytes += other.relayed_bytes;
        self.sent_bytes += other.sent_bytes;
        self.received_bytes += other.received_bytes;
        self.socket_write_count += other.socket_write_count;
        self.heartbeat_count += other.heartbeat_count;
        self.resume_count += other.resume_count;
        add_elements(&mut self.refusal_counts, &other.refusal_counts);
        add_elements(&mut self.teardown_counts, &other.teardown_counts);
        self.interactive_delay.add_counts(&other.interactive_delay);
        self.bulk_delay.add_counts(&other.bulk_delay);
    }
}

#[derive(Clone, Default)]
pub(crate) struct DelayHistogram {
    counts: [u64; DELAY_BUCKET_MICROSECONDS.len() + 1],
    sum_seconds: f64,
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

    fn to_buckets(&self) -> Vec<(f64, u64)> {
        let bounds = DELAY_BUCKET_MICROSECONDS.map(|bound| bound as f64 / 1e6);
        bounds
            .into_iter()
            .chain([f64::INFINITY])
            .zip(self.counts)
            .collect()
    }
}

fn add_elements(totals: &mut [u64], counts: &[u64]) {
    for (total, count) in totals.iter_mut().zip(counts) {
        *total += count;
    }
}

pub(crate) struct MetricsCollector(pub Arc<Shared>);

impl Collector for MetricsCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let (total, uplink) = (self.0.sum_statistics(), &self.0.uplink);
        #[rustfmt::skip]
        let gauges = [
            ("circuits_open", "Open circuits", total.circuit_count),
            ("links_open", "Open links", total.link_count),
            ("streams_open", "Streams that end here, attached or not", total.stream_count),
            ("uplink_estimate_bytes_per_second", "The uplink's estimated rate", uplink.get_rate()),
            ("queue_memory_bytes", "Circuit queues and stream buffers", self.0.memory.get_used_bytes() as u64),
            ("kernel_unsent_bytes", "Unsent bytes in kernel send buffers", total.kernel_unsent_bytes),
        ];
        for (name, help, value) in gauges {
            ConstGauge::new(value as i64).encode(encoder.encode_descriptor(
                name,
                help,
                None,
                MetricType::Gauge,
            )?)?;
        }
        #[rustfmt::skip]
        let counters = [
            ("relayed_bytes", "Cell bytes written to links", total.relayed_bytes),
            ("socket_writes", "Writes to links and destinations", total.socket_write_count),
            ("tcp_info_reads", "Reads of a socket's TCP state", uplink.get_tcp_info_read_count()),
            ("heartbeats", "Heartbeats sent", total.heartbeat_count),
            ("stream_resumes", "Streams continued on another circuit", total.resume_count),
        ];
        for (name, help, value) in counters {
            ConstCounter::new(value).encode(encoder.encode_descriptor(
                name,
                help,
                None,
                MetricType::Counter,
            )?)?;
        }
        encode_by_reason::<RefusalReason>(
            &mut encoder,
            "circuits_refused",
            "Circuits refused",
            &total.refusal_counts,
        )?;
        encode_by_reason::<TeardownReason>(
            &mut encoder,
            "circuit_teardowns",
            "Circuits torn down",
            &total.teardown_counts,
        )?;
        let help = "Time from a cell's arrival to its write";
        let mut family =
            encoder.encode_descriptor("queue_delay_seconds", help, None, MetricType::Histogram)?;
        for (class, delay) in [
            ("interactive", &total.interactive_delay),
            ("bulk", &total.bulk_delay),
        ] {
            let count = delay.counts.iter().sum();
            family
                .encode_family(&[("class", class)])?
                .encode_histogram::<NoLabelSet>(
                    delay.sum_seconds,
                    count,
                    &delay.to_buckets(),
                    None,
                )?;
        }
        Ok(())
    }
}

fn encode_by_reason<Reason: VariantArray + Copy + Into<&'static str>>(
    encoder: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    counts: &[u64],
) -> fmt::Result {
    let mut family = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
    for (&reason, &count) in Reason::VARIANTS.iter().zip(counts) {
        let labels: [(&str, &str); 1] = [("reason", reason.into())];
        ConstCounter::new(count).encode(family.encode_family(&labels)?)?;
    }
    Ok(())
}

impl fmt::Debug for MetricsCollector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("MetricsCollector")
    }
}

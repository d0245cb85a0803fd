//! The data path's counters in Prometheus format.

use std::{fmt, sync::Arc};

use finchway_datapath::{EvictionReason, Shared};
use finchway_protocol::reason::{RefusalReason, TeardownReason};
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric, NoLabelSet},
    metrics::{MetricType, counter::ConstCounter, gauge::ConstGauge},
};
use strum::VariantArray;

pub(crate) struct MetricsCollector(pub Arc<Shared>);

impl Collector for MetricsCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let (total, uplink) = (self.0.sum_statistics(), self.0.get_uplink());
        #[rustfmt::skip]
        let gauges = [
            ("circuits_open", "Open circuits", total.circuit_count),
            ("links_open", "Open links", total.link_count),
            ("streams_open", "Streams that end here, attached or not", total.stream_count),
            ("uplink_estimate_bytes_per_second", "The uplink's estimated rate", uplink.get_rate()),
            ("downlink_estimate_bytes_per_second", "The limit on input, or 0 until the downlink has held a queue", self.0.get_downlink().get_measured_rate().unwrap_or(0)),
            ("queue_memory_bytes", "Circuit queues, stream buffers in the process and the kernel, and reserved credit", self.0.get_load().queue_memory),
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
        encode_by_reason::<EvictionReason>(
            &mut encoder,
            "streams_evicted",
            "Streams that this node has reset while it held their data",
            &total.eviction_counts,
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

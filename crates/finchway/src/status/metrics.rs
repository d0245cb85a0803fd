//! The metrics that are read at each scrape: version, process resources and parts of the status.

use std::{
    fmt, fs,
    time::{Duration, SystemTime},
};

use prometheus_client::{
    collector::Collector,
    encoding::DescriptorEncoder,
    metrics::MetricType::{Counter, Gauge},
};
use rustix::{
    param::page_size,
    process::{Resource, getrlimit},
    time::{ClockId, clock_gettime},
};

use super::StatusDetails;

pub struct DaemonMetrics {
    start_time: Duration,
    get_details: Box<dyn Fn() -> StatusDetails + Send + Sync>,
}

impl DaemonMetrics {
    pub fn new(get_details: impl Fn() -> StatusDetails + Send + Sync + 'static) -> Self {
        Self {
            start_time: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
            get_details: Box::new(get_details),
        }
    }
}

impl Collector for DaemonMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        encoder
            .encode_descriptor("finchway_build_info", "The daemon's version", None, Gauge)?
            .encode_family(&[("version", env!("CARGO_PKG_VERSION"))])?
            .encode_gauge(&1_i64)?;

        let details = (self.get_details)();
        let cpu_time =
            Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        // The `process_` names are those of Prometheus's client libraries, which dashboards expect.
        for (name, help, value) in [
            (
                "finchway_received_bytes",
                "Bytes read from links and streams",
                details.get_received_bytes() as f64,
            ),
            (
                "process_cpu_seconds",
                "User and system CPU time",
                cpu_time.as_secs_f64(),
            ),
        ] {
            encoder
                .encode_descriptor(name, help, None, Counter)?
                .encode_counter::<[(&str, &str); 0], _, f64>(&value, None)?;
        }

        let weight = match details {
            StatusDetails::Relay(relay) => {
                let publisher = relay.publisher;
                Some(
                    publisher
                        .weight
                        .filter(|_| publisher.is_listed)
                        .unwrap_or(0),
                )
            }
            _ => None,
        };
        let descriptor_count = count_open_descriptors();
        for (name, help, value) in [
            (
                "finchway_weight_bytes_per_second",
                "The relay's listed weight, or 0",
                weight,
            ),
            (
                "process_resident_memory_bytes",
                "Resident set size",
                read_resident_bytes(),
            ),
            (
                "process_open_fds",
                "Open descriptors",
                descriptor_count.ok(),
            ),
            (
                "process_max_fds",
                "The limit on open descriptors",
                getrlimit(Resource::Nofile).current,
            ),
            (
                "process_start_time_seconds",
                "The Unix time of the start",
                Some(self.start_time.as_secs()),
            ),
        ] {
            if let Some(value) = value {
                encoder
                    .encode_descriptor(name, help, None, Gauge)?
                    .encode_gauge(&(value as i64))?;
            }
        }
        Ok(())
    }
}

impl fmt::Debug for DaemonMetrics {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("DaemonMetrics")
    }
}

/// From Linux 6.2, the directory's size is the count. Listing 7,000 entries takes 12 ms.
fn count_open_descriptors() -> std::io::Result<u64> {
    const DIRECTORY: &str = "/proc/self/fd";

    Ok(match fs::metadata(DIRECTORY)?.len() {
        0 => fs::read_dir(DIRECTORY)?.count() as u64,
        count => count,
    })
}

fn read_resident_bytes() -> Option<u64> {
    let page_count: u64 = fs::read_to_string("/proc/self/statm")
        .ok()?
        .split(' ')
        .nth(1)?
        .parse()
        .ok()?;
    Some(page_count * page_size() as u64)
}

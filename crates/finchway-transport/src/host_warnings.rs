//! Finds the settings of the host that hurt a node's users.

use std::{fs, path::Path};

use crate::{
    cpu_quota::read_core_quota,
    tcp_memory::{parse_threshold, parse_usage_under_pressure},
    tcp_socket::is_window_shrinking_enabled,
};

/// A table that is this full overflows in a burst.
const NEARLY_FULL_PERCENT: u64 = 90;
/// A lower threshold holds the first flights of fewer than 4,000 streams.
const MIN_TCP_MEMORY_BYTES: u64 = 64 << 20;

const WINDOW_SHRINKING_WARNING: &str = "net.ipv4.tcp_shrink_window limits each server of an exit \
    or endpoint to 64 kB per round trip; set it to 0";

/// Returns a sentence for each such setting, with its remedy. A container cannot read all of them.
pub fn list_host_warnings(worker_threads: usize) -> Vec<String> {
    let read_file = |path: &str| fs::read_to_string(Path::new("/proc").join(path)).ok();
    [
        check_tcp_memory(read_file),
        check_connection_table(read_file),
        is_window_shrinking_enabled().then(|| WINDOW_SHRINKING_WARNING.to_owned()),
        check_cpu_quota(read_core_quota(), worker_threads),
    ]
    .into_iter()
    .flatten()
    .collect()
}

fn check_tcp_memory(read_file: impl Fn(&str) -> Option<String>) -> Option<String> {
    if read_file("net/protocols").is_some_and(|text| parse_usage_under_pressure(&text).is_some()) {
        let text = "TCP is short of memory, so all sockets are slowed; raise net.ipv4.tcp_mem";
        return Some(text.to_owned());
    }
    let page_count = parse_threshold(&read_file("sys/net/ipv4/tcp_mem")?)?;
    let byte_count = page_count.saturating_mul(rustix::param::page_size() as u64);
    (byte_count < MIN_TCP_MEMORY_BYTES).then(|| {
        format!(
            "net.ipv4.tcp_mem allows all sockets only {} MiB, which limits streams; raise its second \
             value to {} MiB or more",
            byte_count >> 20,
            MIN_TCP_MEMORY_BYTES >> 20
        )
    })
}

fn check_connection_table(read_file: impl Fn(&str) -> Option<String>) -> Option<String> {
    let read_count = |name| {
        let text = read_file(&format!("sys/net/netfilter/nf_conntrack_{name}"))?;
        text.trim().parse::<u64>().ok()
    };
    // A maximum of 0 is no limit.
    let (count, max_count) = (
        read_count("count")?,
        read_count("max").filter(|&max| max > 0)?,
    );
    (100 * count >= NEARLY_FULL_PERCENT * max_count).then(|| {
        format!(
            "the conntrack table has {count} of {max_count} entries, and drops new connections when \
             it is full; raise net.netfilter.nf_conntrack_max"
        )
    })
}

/// The workers and the control plane cannot use more than a core each.
fn check_cpu_quota(core_count: Option<f64>, worker_threads: usize) -> Option<String> {
    let core_count = core_count.filter(|&count| count < (worker_threads + 1) as f64)?;
    Some(format!(
        "a CPU quota allows {core_count:.2} cores, and slows downloads when it is reached; raise \
         CPUQuota, or use CPUWeight instead"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_reader<'a>(files: [(&'a str, &'a str); 2]) -> impl Fn(&str) -> Option<String> {
        move |path| {
            let (_, text) = files.iter().find(|(name, _)| path.ends_with(name))?;
            Some(format!("{text}\n"))
        }
    }

    #[test]
    fn tcp_memory_is_reported_under_pressure_and_below_its_minimum() {
        for (pressure, thresholds, expected) in [
            ("no", "90000\t120000\t180000", None),
            ("no", "100\t200\t300", Some("allows all sockets only")),
            ("yes", "", Some("short of memory")),
        ] {
            let protocols = format!("TCP 2496 12 6900 {pressure} 192");
            let files = [("protocols", &*protocols), ("tcp_mem", thresholds)];
            let warning = check_tcp_memory(create_reader(files));
            assert_eq!(warning.is_some(), expected.is_some(), "{warning:?}");
            assert!(warning.unwrap_or_default().contains(expected.unwrap_or("")));
        }
    }

    #[test]
    fn cpu_quota_is_reported_if_the_threads_can_reach_it() {
        let warnings = [None, Some(0.25), Some(2.0)].map(|quota| check_cpu_quota(quota, 1));
        assert_eq!(
            warnings.each_ref().map(Option::is_some),
            [false, true, false]
        );
    }

    #[test]
    fn connection_table_is_reported_when_it_is_nearly_full() {
        let warnings =
            [("899", "1000"), ("900", "1000"), ("5", "0"), ("5", "")].map(|(count, max)| {
                check_connection_table(create_reader([("count", count), ("max", max)]))
            });
        assert_eq!(
            warnings.each_ref().map(Option::is_some),
            [false, true, false, false]
        );
        assert!(warnings[1].as_ref().unwrap().contains("900 of 1000"));
    }
}

//! Finds the pressure threshold of `net.ipv4.tcp_mem`, above which Linux restricts every TCP socket.
//!
//! The threshold applies to the whole host, but only the initial network namespace can read it. Every
//! namespace sees the host's usage and whether it is under pressure, so a container learns it from those.

use std::{
    fs,
    time::{Duration, Instant},
};

/// The kernel is asked again once streams hold this much more, and no more often than the interval.
const SAMPLE_GROWTH_BYTES: u64 = 1 << 20;
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// A limit then lapses, since the operator may have raised `tcp_mem`.
const LIMIT_LIFETIME: Duration = Duration::from_mins(10);

#[derive(Default)]
pub(crate) struct TcpMemoryMonitor {
    sampled_at: Option<Instant>,
    /// The least that streams have held since the latest sample.
    min_socket_bytes: u64,
    /// With the time at which it was read.
    limit: Option<(u64, Instant)>,
}

impl TcpMemoryMonitor {
    /// Returns the limit in bytes if it may have changed. Streams hold `socket_bytes` of it.
    pub fn poll_limit(&mut self, socket_bytes: u64, now: Instant) -> Option<u64> {
        self.update_limit(socket_bytes, now, read_threshold)
    }

    fn update_limit(
        &mut self,
        socket_bytes: u64,
        now: Instant,
        read_threshold: impl FnOnce() -> Option<u64>,
    ) -> Option<u64> {
        self.min_socket_bytes = self.min_socket_bytes.min(socket_bytes);
        let has_lapsed = (self
            .limit
            .take_if(|(_, time)| now - *time >= LIMIT_LIFETIME))
        .is_some();
        let has_grown = socket_bytes >= self.min_socket_bytes + SAMPLE_GROWTH_BYTES;
        let is_due =
            (self.sampled_at).is_none_or(|time| has_grown && now - time >= MIN_SAMPLE_INTERVAL);
        if !has_lapsed && !is_due {
            return None;
        }
        (self.sampled_at, self.min_socket_bytes) = (Some(now), socket_bytes);
        match read_threshold() {
            Some(threshold) if self.limit.is_none_or(|(limit, _)| threshold < limit) => {
                self.limit = Some((threshold, now));
            }
            _ => {}
        }
        Some(self.limit.map_or(u64::MAX, |(limit, _)| limit))
    }
}

/// Returns the threshold, or else the host's usage if that has passed the threshold.
fn read_threshold() -> Option<u64> {
    let page_count = match fs::read_to_string("/proc/sys/net/ipv4/tcp_mem") {
        Ok(thresholds) => thresholds.split_whitespace().nth(1)?.parse().ok()?,
        Err(_) => parse_usage_under_pressure(&fs::read_to_string("/proc/net/protocols").ok()?)?,
    };
    Some(page_count.saturating_mul(rustix::param::page_size() as u64))
}

/// Returns the pages that TCP uses according to `/proc/net/protocols`, if it is under pressure.
fn parse_usage_under_pressure(protocols: &str) -> Option<u64> {
    protocols.lines().find_map(
        |line| match Vec::from_iter(line.split_whitespace().take(5))[..] {
            ["TCP", _size, _socket_count, page_count, "yes"] => page_count.parse().ok(),
            _ => None,
        },
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_usage_counts_only_under_pressure() {
        for (pressure, expected_pages) in [("yes", Some(6900)), ("no", None)] {
            let protocols = format!(
                "protocol  size sockets  memory press maxhdr  slab module\n\
                 UDP       1216      3       2   NI       0   yes  kernel\n\
                 TCP       2496     12    6900   {pressure}     192   yes  kernel\n"
            );
            assert_eq!(parse_usage_under_pressure(&protocols), expected_pages);
        }
    }

    #[test]
    fn the_lowest_usage_under_pressure_is_the_limit_until_it_lapses() {
        let (mut monitor, started_at) = (TcpMemoryMonitor::default(), Instant::now());
        for (seconds, socket_mebibytes, threshold, expected_limit) in [
            (0, 0, None, Some(u64::MAX)),
            (1, 0, Some(1), None),
            (2, 20, Some(27), Some(27)),
            (3, 22, Some(30), Some(27)),
            (4, 24, None, Some(27)),
            (602, 24, None, Some(u64::MAX)),
        ] {
            let now = started_at + Duration::from_secs(seconds);
            let limit = monitor.update_limit(socket_mebibytes << 20, now, || threshold);
            assert_eq!(limit, expected_limit, "after {seconds} s");
        }
    }
}

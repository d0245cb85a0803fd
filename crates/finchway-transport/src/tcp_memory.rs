//! Finds the pressure threshold of `net.ipv4.tcp_mem`, above which Linux restricts every TCP socket.
//!
//! The threshold applies to the whole host, but only the initial network namespace can read it. Every
//! namespace sees the host's usage and whether it is under pressure, so a container learns it from those.

use std::{
    fs,
    time::{Duration, Instant},
};

const THRESHOLDS_PATH: &str = "/proc/sys/net/ipv4/tcp_mem";

/// While streams hold this much, the kernel is asked once per interval, and sooner when they have taken
/// that much more.
const SAMPLE_STEP_BYTES: u64 = 1 << 20;
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// A threshold then lapses, since the operator may have raised `tcp_mem`.
const THRESHOLD_LIFETIME: Duration = Duration::from_mins(10);

#[derive(Default)]
pub(crate) struct TcpMemoryMonitor {
    /// When the kernel was last asked, and what streams held then.
    sample: Option<(Instant, u64)>,
    /// With the time at which it was read.
    threshold: Option<(u64, Instant)>,
}

impl TcpMemoryMonitor {
    /// Returns the threshold in bytes, and whether the host is under pressure, if it is time to read them.
    /// Streams hold `socket_bytes`.
    pub fn poll_state(&mut self, socket_bytes: u64, now: Instant) -> Option<(u64, bool)> {
        if !self.take_sample_turn(socket_bytes, now) {
            return None;
        }
        let protocols = fs::read_to_string("/proc/net/protocols").ok()?;
        let usage = parse_usage_under_pressure(&protocols);
        let threshold = (read_threshold().or(usage))
            .map(|page_count| page_count.saturating_mul(rustix::param::page_size() as u64));
        Some((self.update_threshold(threshold, now), usage.is_some()))
    }

    fn take_sample_turn(&mut self, socket_bytes: u64, now: Instant) -> bool {
        let is_due = self.sample.is_none_or(|(time, previous_bytes)| {
            let interval = match socket_bytes >= previous_bytes + SAMPLE_STEP_BYTES {
                true => MIN_SAMPLE_INTERVAL,
                false => SAMPLE_INTERVAL,
            };
            socket_bytes.max(previous_bytes) >= SAMPLE_STEP_BYTES && now - time >= interval
        });
        if is_due {
            self.sample = Some((now, socket_bytes));
        }
        is_due
    }

    /// Returns the lowest recent `threshold`.
    fn update_threshold(&mut self, threshold: Option<u64>, now: Instant) -> u64 {
        let previous = (self.threshold).filter(|(_, time)| now - *time < THRESHOLD_LIFETIME);
        self.threshold = (previous
            .into_iter()
            .chain(threshold.map(|bytes| (bytes, now))))
        .min();
        self.threshold.map_or(u64::MAX, |(bytes, _)| bytes)
    }
}

/// In pages.
fn read_threshold() -> Option<u64> {
    parse_threshold(&fs::read_to_string(THRESHOLDS_PATH).ok()?)
}

/// Returns the bytes beyond which the kernel drops segments.
pub(crate) fn read_hard_limit() -> Option<u64> {
    let thresholds = fs::read_to_string(THRESHOLDS_PATH).ok()?;
    let page_count: u64 = thresholds.split_whitespace().nth(2)?.parse().ok()?;
    Some(page_count.saturating_mul(rustix::param::page_size() as u64))
}

pub(crate) fn parse_threshold(thresholds: &str) -> Option<u64> {
    thresholds.split_whitespace().nth(1)?.parse().ok()
}

/// Returns the pages that TCP uses according to `/proc/net/protocols`, if it is under pressure.
pub(crate) fn parse_usage_under_pressure(protocols: &str) -> Option<u64> {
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
    fn the_lowest_usage_under_pressure_is_the_threshold_until_it_lapses() {
        let (mut monitor, started_at) = (TcpMemoryMonitor::default(), Instant::now());
        for (seconds, usage, expected_threshold) in [
            (0, None, u64::MAX),
            (2, Some(27), 27),
            (3, Some(30), 27),
            (4, None, 27),
            (602, None, u64::MAX),
        ] {
            let now = started_at + Duration::from_secs(seconds);
            assert_eq!(
                monitor.update_threshold(usage, now),
                expected_threshold,
                "after {seconds} s"
            );
        }
    }

    #[test]
    fn an_idle_node_does_not_ask_the_kernel_and_a_growing_one_asks_often() {
        let (mut monitor, started_at) = (TcpMemoryMonitor::default(), Instant::now());
        let turns = [
            (0, 0),
            (5000, 0),
            (5010, 2),
            (5020, 4),
            (5110, 4),
            (5500, 4),
            (6110, 4),
        ]
        .map(|(milliseconds, mebibytes)| {
            monitor.take_sample_turn(
                mebibytes << 20,
                started_at + Duration::from_millis(milliseconds),
            )
        });
        assert_eq!(turns, [true, false, true, false, true, false, true]);
    }
}

//! Detects a policer on the downlink, which drops servers' packets without delaying any.
//!
//! A lost packet makes those behind it arrive out of order, which `TCP_INFO` counts. Loss is a policer's
//! if it starts on several connections together, and ends when they slow down. See `journal/policers.md`.

use std::{
    mem,
    time::{Duration, Instant},
};

use super::{SEGMENT_PAYLOAD_BYTES, link_delay::MIN_DROP_DELAY};
use crate::{SocketIo, table::StreamKey};

/// A worker reads the counters of this many streams, each once per interval. A stream that has had no
/// input for two intervals is replaced.
const STREAM_COUNT: usize = 8;
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// A check is lossy from one segment out of order in this many. On a fast line, nearly every interval has
/// a few that were only reordered.
const MAX_SEGMENTS_PER_LOSS: usize = 50;

/// A period has this many checks, and at least this duration.
const MIN_CHECK_COUNT: u32 = 8;
const MIN_PERIOD_DURATION: Duration = Duration::from_millis(200);
/// A period is lossy if its fraction of lossy checks exceeds this, plus a multiple of the paths' own fraction.
const MIN_LOSSY_FRACTION: f64 = 0.25;
const PATH_FRACTION_GAIN: f64 = 3.0;
/// The weight of each other period in the paths' own fraction.
const PATH_FRACTION_WEIGHT: f64 = 0.1;
/// A policer is measured after each run of this many lossy periods, since one burst of loss can spoil one.
const POLICED_PERIOD_COUNT: u32 = 2;
/// Loss that outlasts this many periods, and so three decreases, belongs to the paths.
const MAX_PERIOD_COUNT: u32 = 8;

/// One worker's view of its servers' loss.
#[derive(Debug, Default)]
pub(super) struct LossSampler {
    /// Each stream with its count of packets out of order, and the time of that reading.
    streams: [Option<(StreamKey, u32, Instant)>; STREAM_COUNT],
    /// The input of each since then.
    byte_counts: [usize; STREAM_COUNT],
}

impl LossSampler {
    /// Call when `socket` has received `byte_count` bytes. If a check is due, returns whether it has lost
    /// packets since the previous one.
    pub fn check_stream(
        &mut self,
        key: StreamKey,
        socket: &dyn SocketIo,
        byte_count: usize,
        now: Instant,
    ) -> Option<bool> {
        let own_index = (self.streams.iter())
            .position(|stream| stream.is_some_and(|(other_key, ..)| other_key == key));
        if let Some(index) = own_index {
            self.byte_counts[index] += byte_count;
        }
        let is_older = |index: usize, age| {
            self.streams[index].is_none_or(|(.., checked_at)| now - checked_at >= age)
        };
        let index = match own_index {
            Some(index) => is_older(index, CHECK_INTERVAL).then_some(index),
            None => (0..STREAM_COUNT).find(|&index| is_older(index, 2 * CHECK_INTERVAL)),
        }?;
        let count = socket.read_tcp_info().ok()?.out_of_order_segments;
        let input_bytes = mem::take(&mut self.byte_counts[index]);
        let (_, previous_count, _) = self.streams[index].replace((key, count, now))?;
        own_index.map(|_| is_lossy(count.wrapping_sub(previous_count), input_bytes))
    }
}

fn is_lossy(out_of_order_count: u32, input_bytes: usize) -> bool {
    out_of_order_count as usize > input_bytes / (MAX_SEGMENTS_PER_LOSS * SEGMENT_PAYLOAD_BYTES)
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum LossCause {
    /// A policer of this rate, in wire bytes per second.
    Policer(f64),
    /// Slowing down has not ended the loss.
    Path,
}

/// Takes the checks of all workers.
#[derive(Debug)]
pub(super) struct PolicerDetector {
    /// The time and the running total of the servers' input at the start of the period.
    start: (Instant, f64),
    check_count: u32,
    lossy_count: u32,
    /// The period's delay samples with a queue, minus those without.
    queue_score: i32,
    lossy_period_count: u32,
    path_fraction: f64,
}

impl PolicerDetector {
    pub fn new(now: Instant) -> Self {
        Self {
            start: (now, 0.0),
            check_count: 0,
            lossy_count: 0,
            queue_score: 0,
            lossy_period_count: 0,
            path_fraction: 0.0,
        }
    }

    pub fn record_check(&mut self, is_lossy: bool) {
        self.check_count += 1;
        self.lossy_count += u32::from(is_lossy);
    }

    /// Takes the running total of the servers' input, and its `delay` in seconds. A queue explains any loss.
    pub fn detect_cause(
        &mut self,
        total_bytes: f64,
        delay: Option<f64>,
        now: Instant,
    ) -> Option<LossCause> {
        self.queue_score += delay.map_or(0, |delay| if delay > MIN_DROP_DELAY { 1 } else { -1 });
        let duration = now - self.start.0;
        if self.check_count < MIN_CHECK_COUNT || duration < MIN_PERIOD_DURATION {
            return None;
        }
        let rate = (total_bytes - self.start.1) / duration.as_secs_f64();
        let fraction = f64::from(self.lossy_count) / f64::from(self.check_count);
        let is_lossy = fraction > MIN_LOSSY_FRACTION + PATH_FRACTION_GAIN * self.path_fraction;
        let lossy_period_count = match is_lossy && self.queue_score <= 0 {
            true => self.lossy_period_count + 1,
            false => 0,
        };
        *self = Self {
            start: (now, total_bytes),
            lossy_period_count,
            path_fraction: self.path_fraction,
            ..Self::new(now)
        };
        if lossy_period_count == MAX_PERIOD_COUNT {
            self.path_fraction = fraction;
            return Some(LossCause::Path);
        } else if !is_lossy {
            self.path_fraction += PATH_FRACTION_WEIGHT * (fraction - self.path_fraction);
        }
        (lossy_period_count > 0 && lossy_period_count % POLICED_PERIOD_COUNT == 0)
            .then_some(LossCause::Policer(rate))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the causes of successive periods at 1 MB/s, each with its count of lossy checks among ten, and its delay.
    fn detect_causes(periods: &[(u32, f64)]) -> Vec<LossCause> {
        let mut now = Instant::now();
        let (mut detector, mut total_bytes) = (PolicerDetector::new(now), 0.0);
        let causes = periods.iter().filter_map(|&(lossy_count, delay)| {
            (0..10).for_each(|index| detector.record_check(index < lossy_count));
            (now, total_bytes) = (now + Duration::from_millis(250), total_bytes + 250e3);
            detector.detect_cause(total_bytes, Some(delay), now)
        });
        causes.collect()
    }

    #[test]
    fn a_few_reordered_segments_of_a_fast_stream_are_no_loss() {
        // 100 ms at 1 Gbit/s and at 5 Mbit/s.
        assert!(!is_lossy(40, 12_500_000) && is_lossy(400, 12_500_000));
        assert!(!is_lossy(0, 62_500) && is_lossy(1, 62_500));
    }

    #[test]
    fn lasting_loss_without_a_queue_measures_a_policer() {
        let causes = detect_causes(&[(0, 0.0), (5, 0.0), (5, 0.0), (0, 0.0)]);
        assert_eq!(causes, [LossCause::Policer(1e6)]);
    }

    #[test]
    fn one_burst_of_loss_or_a_full_queue_is_no_policer() {
        assert_eq!(detect_causes(&[(9, 0.0), (0, 0.0)].repeat(10)), []);
        assert_eq!(detect_causes(&[(9, 0.01); 10]), []);
    }

    #[test]
    fn loss_that_no_decrease_ends_removes_the_limit_for_good() {
        let causes = detect_causes(&[(5, 0.0); 100]);
        assert_eq!((causes.len(), causes[3]), (4, LossCause::Path));
    }
}

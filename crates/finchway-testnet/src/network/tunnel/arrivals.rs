//! What the datagrams of one machine show: its clock, their loss, and periods without any.

use std::ops::Range;
use std::time::Duration;

use crate::records::{Silence, TunnelRecords};

/// Every link with a circuit carries a heartbeat each second.
const MIN_SILENCE: Duration = Duration::from_secs(2);
/// The relative rate at which two clocks may diverge.
const MAX_CLOCK_DRIFT: f64 = 1e-4;
/// A change of the offset can reorder frames, so the offset ignores smaller changes.
const OFFSET_TOLERANCE_SECONDS: f64 = 0.0005;

/// All times are Unix times.
#[derive(Clone, Default)]
pub struct Arrivals {
    last_time: Option<Duration>,
    silences: Vec<Range<Duration>>,
    /// Includes the difference between the two clocks.
    min_transit_seconds: Option<f64>,
    offset_seconds: f64,
    /// The sequence numbers since the last silence, and how many of them have arrived.
    sequence_numbers: Option<Range<u64>>,
    frame_count: u64,
    drop_count: u64,
}

impl Arrivals {
    pub fn record_frame(&mut self, sequence_number: u64, sent_time: Duration, now: Duration) {
        let drift_seconds = MAX_CLOCK_DRIFT * self.record_activity(now).as_secs_f64();
        let min_seconds = (self.min_transit_seconds.unwrap_or(f64::MAX) + drift_seconds)
            .min(now.as_secs_f64() - sent_time.as_secs_f64());
        self.min_transit_seconds = Some(min_seconds);
        if (min_seconds - self.offset_seconds).abs() > OFFSET_TOLERANCE_SECONDS {
            self.offset_seconds = min_seconds;
        }
        let range = self
            .sequence_numbers
            .get_or_insert(sequence_number..sequence_number);
        *range = range.start.min(sequence_number)..range.end.max(sequence_number.saturating_add(1));
        self.frame_count += 1;
    }

    /// Returns the time since the previous activity. What a silence loses is not counted as drops.
    pub fn record_activity(&mut self, now: Duration) -> Duration {
        let previous_time = self.last_time.replace(now).unwrap_or(now);
        let elapsed = now.saturating_sub(previous_time);
        if elapsed >= MIN_SILENCE {
            self.silences.push(previous_time..now);
            self.count_drops();
        }
        elapsed
    }

    /// Returns when the fastest datagram that left at `sender_time` would arrive.
    pub fn convert_time(&self, sender_time: Duration) -> Duration {
        Duration::try_from_secs_f64(sender_time.as_secs_f64() + self.offset_seconds)
            .unwrap_or_default()
    }

    pub fn move_records(
        &mut self,
        records: &mut TunnelRecords,
        machine_index: usize,
        run_start_time: Duration,
    ) {
        self.count_drops();
        records.frames.drop_count += std::mem::take(&mut self.drop_count);
        let to_run_time = |time: Duration| time.saturating_sub(run_start_time);
        records
            .silences
            .extend(self.silences.drain(..).map(|period| Silence {
                machine_index,
                period: to_run_time(period.start)..to_run_time(period.end),
            }));
    }

    fn count_drops(&mut self) {
        let range = self.sequence_numbers.take().unwrap_or_default();
        let frame_count = std::mem::take(&mut self.frame_count);
        self.drop_count += (range.end - range.start).saturating_sub(frame_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each frame has a sequence number, and the times in milliseconds at both ends.
    fn record_frames(frames: impl IntoIterator<Item = (u64, u64, u64)>) -> Arrivals {
        let mut arrivals = Arrivals::default();
        for (sequence_number, sent_ms, received_ms) in frames {
            let [sent_time, now] = [sent_ms, received_ms].map(Duration::from_millis);
            arrivals.record_frame(sequence_number, sent_time, now);
        }
        arrivals
    }

    #[test]
    fn drops_exclude_reordering_and_silences() {
        let mut records = TunnelRecords::default();
        record_frames([(11, 0, 1000), (10, 0, 1500), (14, 0, 2000), (90, 0, 7000)]).move_records(
            &mut records,
            3,
            Duration::from_secs(1),
        );
        assert_eq!(records.frames.drop_count, 2);
        let expected = Silence {
            machine_index: 3,
            period: Duration::from_secs(1)..Duration::from_secs(6),
        };
        assert_eq!(records.silences, [expected]);
    }

    #[test]
    fn conversion_follows_the_fastest_datagram_and_a_drifting_clock() {
        // The sender's clock starts 9 s ahead and loses 1 ms every 20 s. Odd datagrams are late.
        let arrivals = record_frames((0..=201).map(|second| {
            let sent_ms = 9000 + 1000 * second - second / 20;
            (second, sent_ms, 1000 * second + 30 * (second % 2))
        }));
        let time = arrivals.convert_time(Duration::from_secs(300));
        assert!(time.abs_diff(Duration::from_millis(291_010)) < Duration::from_millis(2));
    }
}

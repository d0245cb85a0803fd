//! Collects the observations of one workload's flows.

use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;

use super::payload::{CorruptPayload, TruncatedPayload};
use crate::records::{
    Exchange, ExchangeTiming, GOODPUT_INTERVAL, Gap, MIN_RECORDED_GAP, Reset, Transfer,
    WorkloadRecords, is_reset_message,
};
use crate::scenario::Workload;
use crate::timeline::{Clock, Timeline};

/// How a reset appears in a SOCKS reply.
const RESET_REPLY_MESSAGE: &str = "General failure";

pub struct Recorder {
    pub workload: Workload,
    pub workload_index: usize,
    pub timeline: Timeline,
    pub clock: Clock,
    pub records: Mutex<WorkloadRecords>,
}

impl Recorder {
    /// Returns the period in which the workload's scheduled exchanges start.
    pub fn get_exchange_period(&self) -> Range<Duration> {
        let active_period = self.timeline.get_active_period(&self.workload);
        let start_time = match self.workload.start {
            Some(_) => active_period.start,
            None => self.timeline.idle.start,
        };
        start_time..active_period.end.min(self.timeline.loaded.end)
    }

    /// Registers an exchange and returns its index. It counts as failed until it is completed.
    pub fn register_exchange(&self, flow_index: usize, scheduled_time: Duration) -> usize {
        let exchanges = &mut self.records.lock().exchanges;
        exchanges.push(Exchange {
            flow_index,
            scheduled_time,
            timing: None,
        });
        exchanges.len() - 1
    }

    pub fn complete_exchange(
        &self,
        exchange_index: usize,
        start_time: Duration,
        first_byte_time: Duration,
    ) {
        let timing = ExchangeTiming {
            start_time,
            first_byte_time,
            end_time: self.clock.now(),
        };
        self.records.lock().exchanges[exchange_index].timing = Some(timing);
    }

    /// Completes an exchange whose latency is the time since `due_time`, or zero before it.
    pub fn record_lateness(&self, exchange_index: usize, due_time: Duration) {
        let end_time = self.clock.now().max(due_time);
        self.records.lock().exchanges[exchange_index].timing = Some(ExchangeTiming {
            start_time: due_time,
            first_byte_time: end_time,
            end_time,
        });
    }

    /// Records how the client's end of a flow ended, or one of its overlapping fetches.
    pub fn record_result(
        &self,
        flow_index: usize,
        circuit_index: Option<usize>,
        result: anyhow::Result<()>,
    ) {
        let Err(error) = result else { return };
        let message = format!("{error:#}");
        if !is_reset_message(&message) && !message.contains(RESET_REPLY_MESSAGE) {
            return self.record_error(&error);
        }
        self.records.lock().resets.push(Reset {
            flow_index,
            circuit_index,
            time: self.clock.now(),
            message,
        });
    }

    /// Records a failure that no fault excuses.
    pub fn record_error(&self, error: &anyhow::Error) {
        let mut records = self.records.lock();
        records.corrupt_stream_count +=
            u64::from(error.is::<CorruptPayload>() || error.is::<TruncatedPayload>());
        *records.errors.entry(format!("{error:#}")).or_default() += 1;
    }

    pub fn start_transfer(&self, flow_index: usize) -> TransferMeter<'_> {
        let measured_period = self.timeline.get_measured_period(&self.workload);
        let start_time = self.timeline.get_transfer_start(&self.workload, flow_index);
        TransferMeter {
            recorder: self,
            gap_start_time: start_time.clamp(measured_period.start, measured_period.end),
            measured_period,
            transfer: Transfer {
                flow_index,
                ..Transfer::default()
            },
        }
    }
}

/// Tracks the progress of one bulk flow, and records it when dropped.
pub struct TransferMeter<'a> {
    recorder: &'a Recorder,
    measured_period: Range<Duration>,
    gap_start_time: Duration,
    transfer: Transfer,
}

impl TransferMeter<'_> {
    pub fn record_progress(&mut self, byte_count: usize, now: Duration) {
        self.end_gap(now);
        self.transfer.first_byte_time.get_or_insert(now);
        if self.measured_period.contains(&now) {
            self.transfer.byte_count += byte_count as u64;
        }
        let interval_index = now.div_duration_f64(GOODPUT_INTERVAL) as usize;
        let intervals = &mut self.recorder.records.lock().bytes_per_interval;
        intervals.resize(intervals.len().max(interval_index + 1), 0);
        intervals[interval_index] += byte_count as u64;
    }

    /// Excludes the time before `now` from the current gap.
    pub fn restart_gap(&mut self, now: Duration) {
        self.gap_start_time = now.clamp(self.measured_period.start, self.measured_period.end);
    }

    fn end_gap(&mut self, now: Duration) {
        let previous_time = self.gap_start_time;
        self.restart_gap(now);
        let duration = self.gap_start_time - previous_time;
        self.transfer.longest_gap = self.transfer.longest_gap.max(duration);
        if duration >= MIN_RECORDED_GAP {
            self.recorder.records.lock().gaps.push(Gap {
                flow_index: self.transfer.flow_index,
                period: previous_time..self.gap_start_time,
            });
        }
    }
}

impl Drop for TransferMeter<'_> {
    /// A flow that failed or stalled has a gap that lasts until the end of the measured period.
    fn drop(&mut self) {
        self.end_gap(self.measured_period.end);
        self.recorder.records.lock().transfers.push(self.transfer);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;
    use crate::scenario::Phases;

    fn create_recorder() -> Recorder {
        Recorder {
            workload: Workload::default(),
            workload_index: 0,
            timeline: Timeline::new(&Phases::default()),
            clock: Clock {
                start: Instant::now(),
            },
            records: Mutex::default(),
        }
    }

    #[test]
    fn wrong_bytes_and_an_early_end_of_file_are_corruption_and_no_reset() {
        let recorder = create_recorder();
        let reset = std::io::Error::from(nix::errno::Errno::ECONNRESET);
        for error in [CorruptPayload.into(), TruncatedPayload.into(), reset.into()] {
            recorder.record_result(0, None, Err(error));
        }
        let records = recorder.records.into_inner();
        assert_eq!((records.corrupt_stream_count, records.resets.len()), (2, 1));
    }

    /// Records 100 bytes at each of `seconds`. The default loaded phase spans 26 s to 56 s.
    fn measure_transfer(seconds: impl IntoIterator<Item = u64>) -> (u64, u64) {
        let recorder = create_recorder();
        let mut meter = recorder.start_transfer(0);
        for second in seconds {
            meter.record_progress(100, Duration::from_secs(second));
        }
        drop(meter);
        let transfer = recorder.records.into_inner().transfers[0];
        (transfer.byte_count, transfer.longest_gap.as_secs())
    }

    #[test]
    fn only_the_loaded_phase_is_measured() {
        assert_eq!(
            measure_transfer([15].into_iter().chain(24..57).chain([64])),
            (3000, 1)
        );
    }

    #[test]
    fn stall_lasts_until_the_end_of_the_loaded_phase() {
        assert_eq!(measure_transfer(24..=30), (500, 26));
        assert_eq!(measure_transfer([]), (0, 30));
    }
}

//! The phases of a run as time ranges. All recorded times are offsets from the start of the run.

use std::ops::Range;
use std::time::{Duration, Instant};

use finchway_config::TimeSpan;

use crate::scenario::{Phases, Workload};

#[derive(Clone, Debug)]
pub struct Timeline {
    pub bare: Range<Duration>,
    pub idle: Range<Duration>,
    pub warm_up: Range<Duration>,
    pub loaded: Range<Duration>,
    pub drain: Range<Duration>,
}

impl Timeline {
    pub fn new(phases: &Phases) -> Self {
        let mut end = phases.setup.as_duration();
        let mut append_phase = |length: TimeSpan| {
            let start = end;
            end += length.as_duration();
            start..end
        };
        Self {
            bare: append_phase(phases.bare),
            idle: append_phase(phases.idle),
            warm_up: append_phase(phases.warm_up),
            loaded: append_phase(phases.loaded),
            drain: append_phase(phases.drain),
        }
    }

    /// Converts a scenario's time, which is an offset from the start of the loaded phase.
    pub fn resolve_offset(&self, offset: TimeSpan) -> Duration {
        self.loaded.start + offset.as_duration()
    }

    /// Returns the period in which the bulk `workload` transfers data.
    pub fn get_active_period(&self, workload: &Workload) -> Range<Duration> {
        let start = workload
            .start
            .map_or(self.warm_up.start, |start| self.resolve_offset(start));
        start
            ..workload
                .stop
                .map_or(self.drain.end, |stop| self.resolve_offset(stop))
    }

    /// Returns when flow `flow_index` of the bulk `workload` starts: evenly over its `start_spread`.
    pub fn get_transfer_start(&self, workload: &Workload, flow_index: usize) -> Duration {
        let spread = workload.start_spread.unwrap_or_default().as_duration();
        self.get_active_period(workload).start + spread * flow_index as u32 / workload.count as u32
    }

    /// Returns the part of the loaded phase in which the bulk `workload` is active and warmed up.
    pub fn get_measured_period(&self, workload: &Workload) -> Range<Duration> {
        let active_period = self.get_active_period(workload);
        let clamp_time = |time: Duration| time.clamp(self.loaded.start, self.loaded.end);
        let start = active_period
            .end
            .min(active_period.start + workload.warm_up.as_duration());
        clamp_time(start)..clamp_time(active_period.end)
    }
}

/// Measures time from the start of the run.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    pub start: Instant,
}

impl Clock {
    pub fn now(self) -> Duration {
        self.start.elapsed()
    }

    pub async fn sleep_until(self, time: Duration) {
        tokio::time::sleep_until((self.start + time).into()).await;
    }

    pub fn block_until(self, time: Duration) {
        std::thread::sleep((self.start + time).saturating_duration_since(Instant::now()));
    }
}

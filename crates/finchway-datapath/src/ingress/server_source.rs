//! Measures the servers of all workers as one source, so that no worker's servers confirm another's delay.

use std::time::{Duration, Instant};

use finchway_scheduler::RateMeter;

use super::{
    downlink::DelaySample,
    meter::{ServerDelayMeter, SourceMeter},
    server_loss::{LossCause, PolicerDetector},
    source_limit::SourceLimit,
};

/// Averages several first windows on a slow line.
const UNLEASED_TIME_CONSTANT: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(super) struct ServerSource {
    pub meter: SourceMeter,
    /// The part of that input which no request or turn has leased, in wire bytes.
    pub unleased_input: RateMeter,
    pub delay: ServerDelayMeter,
    pub limit: SourceLimit,
    pub policer: PolicerDetector,
}

impl ServerSource {
    pub fn new(now: Instant) -> Self {
        Self {
            meter: SourceMeter::new(now),
            unleased_input: RateMeter::new(UNLEASED_TIME_CONSTANT, now),
            delay: ServerDelayMeter::new(now),
            limit: SourceLimit::new(now),
            policer: PolicerDetector::new(now),
        }
    }

    pub fn record_input(&mut self, wire_bytes: f64, now: Instant) {
        self.meter.record_input(wire_bytes, now);
        self.limit.record_input(wire_bytes);
    }

    /// Limits the servers to a policer's rate. Their loss says nothing about links, since any server can cause it.
    pub fn detect_policer(&mut self, sample: Option<DelaySample>, now: Instant) {
        let delay = sample.map(|sample| sample.delay);
        match (self.policer).detect_cause(self.limit.get_total_bytes(), delay, now) {
            Some(LossCause::Policer(rate)) => self.limit.assume_policer(rate, now),
            Some(LossCause::Path) => self.limit.remove_limit(),
            None => {}
        }
    }

    /// Delay of up to `host_delay` seconds is this host's own.
    pub fn compute_sample(&mut self, host_delay: f64, now: Instant) -> Option<DelaySample> {
        let mut sample = self.delay.compute_sample(self.meter.get_rate(now), now)?;
        sample.delay = (sample.delay - host_delay).max(0.0);
        Some(sample)
    }
}

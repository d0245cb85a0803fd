//! Measures the servers of all workers as one source, so that no worker's servers confirm another's delay.

use std::time::Instant;

use super::{
    downlink::DelaySample,
    meter::{ServerDelayMeter, SourceMeter},
    source_limit::SourceLimit,
};

#[derive(Debug)]
pub(super) struct ServerSource {
    pub meter: SourceMeter,
    pub delay: ServerDelayMeter,
    pub limit: SourceLimit,
}

impl ServerSource {
    pub fn new(now: Instant) -> Self {
        Self {
            meter: SourceMeter::new(now),
            delay: ServerDelayMeter::new(now),
            limit: SourceLimit::default(),
        }
    }

    pub fn record_input(&mut self, wire_bytes: f64, now: Instant) {
        self.meter.record_input(wire_bytes, now);
        self.limit.record_input(wire_bytes);
    }

    /// Delay of up to `host_delay` seconds is this host's own.
    pub fn compute_sample(&mut self, host_delay: f64, now: Instant) -> Option<DelaySample> {
        let mut sample = self.delay.compute_sample(self.meter.get_rate(now), now)?;
        sample.delay = (sample.delay - host_delay).max(0.0);
        Some(sample)
    }
}

//! The link rate that admission can rely on: one that pulses have confirmed under full load.

use std::time::{Duration, Instant};

/// The link rate is a capacity once this many pulses have filled the link under unbroken load.
const MIN_CONFIRMATION_COUNT: u64 = 3;
/// Share of the capacity that remains after a lower measurement: a half-life of about 35 s.
const CAPACITY_DECAY: f64 = 0.96;
/// The capacity cannot be measured beside another sender, and after this time it is out of date.
const CAPACITY_LIFETIME: Duration = Duration::from_secs(120);
/// A wrong capacity may limit admission so much that no load corrects it, until it is this old.
const MAX_CAPACITY_AGE: Duration = Duration::from_secs(3600);

#[derive(Debug, Default)]
pub(super) struct Capacity {
    /// A slowly decaying maximum of the link rate, and when it was last measured.
    measurement: Option<(f64, Instant)>,
    confirmation_count: u64,
}

impl Capacity {
    pub fn get_rate(&self) -> Option<f64> {
        self.measurement.map(|(rate, _)| rate)
    }

    pub fn has_confirmation(&self) -> bool {
        self.confirmation_count > 0
    }

    pub fn get_recent_rate(&self, now: Instant) -> Option<f64> {
        let (rate, measured_at) = self.measurement?;
        (now - measured_at < CAPACITY_LIFETIME).then_some(rate)
    }

    pub fn record_full_pulse(&mut self, link_rate: f64, now: Instant) {
        self.confirmation_count += 1;
        if self.confirmation_count >= MIN_CONFIRMATION_COUNT {
            let decayed_rate = CAPACITY_DECAY * self.get_rate().unwrap_or(0.0);
            self.measurement = Some((link_rate.max(decayed_rate), now));
        }
    }

    pub fn reset_confirmations(&mut self) {
        self.confirmation_count = 0;
    }

    pub fn expire_measurement(&mut self, now: Instant) {
        self.measurement
            .take_if(|(_, measured_at)| now - *measured_at > MAX_CAPACITY_AGE);
    }
}

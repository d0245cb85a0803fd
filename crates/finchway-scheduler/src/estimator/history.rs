//! What successive measurements of the link rate say about the link.

use std::time::{Duration, Instant};

/// Two measurements agree if their ratio exceeds this.
const AGREEMENT_RATIO: f64 = 0.95;
/// A measurement below this share of the previous one is a decline and not an error of measurement.
const DECLINE_RATIO: f64 = 0.99;
const MAX_DECLINE_COUNT: u32 = 5;
/// Share of the capacity below which a steady decline is attributed to another sender.
const MIN_SHARE: f64 = 0.4;
/// Half-life, in time under full load, with which the capacity follows lower measurements.
const CAPACITY_HALF_LIFE: Duration = Duration::from_secs(30);
/// A longer interval between two measurements was not spent under full load.
const MAX_MEASUREMENT_INTERVAL: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub(super) struct LinkHistory {
    pub measured_at: Instant,
    latest_rate: f64,
    /// The latest rate that two consecutive measurements agreed on.
    pub confirmed_rate: f64,
    /// A slowly decaying maximum of the rates confirmed under full load.
    pub capacity: Option<f64>,
    /// The count and the maximum of all measurements under full load.
    measurement_count: u32,
    max_rate: f64,
    decline_count: u32,
    rate_before_decline: f64,
}

impl LinkHistory {
    pub fn new(now: Instant) -> Self {
        Self {
            measured_at: now,
            latest_rate: 0.0,
            confirmed_rate: 0.0,
            capacity: None,
            measurement_count: 0,
            max_rate: 0.0,
            decline_count: 0,
            rate_before_decline: 0.0,
        }
    }

    /// `is_binding` tells whether the pacer limited the traffic during the measurement.
    pub fn record_link_rate(&mut self, link_rate: f64, is_binding: bool, now: Instant) {
        if is_binding {
            self.measurement_count = self.measurement_count.saturating_add(1);
            self.max_rate = self.max_rate.max(link_rate);
        }
        let ratio = link_rate / self.latest_rate;
        if is_binding && ratio.min(ratio.recip()) > AGREEMENT_RATIO {
            self.confirmed_rate = link_rate;
            if ratio >= DECLINE_RATIO {
                let age = (now - self.measured_at).min(MAX_MEASUREMENT_INTERVAL);
                let decay = (-age.div_duration_f64(CAPACITY_HALF_LIFE)).exp2();
                self.capacity = Some(link_rate.max(self.capacity.unwrap_or(0.0) * decay));
            }
        }
        if is_binding && ratio < DECLINE_RATIO {
            self.decline_count += 1;
        } else {
            (self.decline_count, self.rate_before_decline) = (0, link_rate);
        }
        (self.latest_rate, self.measured_at) = (link_rate, now);
    }

    /// Raises a capacity that was measured too low on a link that has not queued since.
    pub fn record_queue_free_rate(&mut self, rate: f64) {
        self.capacity = self.capacity.map(|capacity| capacity.max(rate));
        self.max_rate = self.max_rate.max(rate);
    }

    /// Returns the highest measurement, for a link too noisy for two of them to agree.
    pub fn get_unconfirmed_capacity(&self) -> Option<f64> {
        (self.measurement_count >= 3).then_some(self.max_rate)
    }

    /// A slowly growing flow keeps no queue while this sender yields, but takes all that it yields.
    pub fn is_yielding(&self) -> bool {
        // Without a capacity, assume that the decline began from half of the link.
        let capacity = self.capacity.unwrap_or(2.0 * self.rate_before_decline);
        self.decline_count >= MAX_DECLINE_COUNT && self.latest_rate < MIN_SHARE * capacity
    }
}

//! Measures the input of one source: its rates, its bulk flows and its one-way delay.

use std::time::{Duration, Instant};

use finchway_protocol::frame::Demand;
use finchway_scheduler::{DecayingMaximum, RateMeter, WindowedMinimum};

use super::{division::Claim, estimator::SHORT_WINDOW};

pub(super) const RATE_TIME_CONSTANT: Duration = Duration::from_millis(200);

/// Every bulk flow moves within this time, so a longer pause ends a transfer.
const FLOW_TIMEOUT: Duration = Duration::from_secs(1);

/// Clocks that differ by 100 ppm drift apart by at most 1 ms before the least delay expires.
const BASE_DELAY_WINDOW: Duration = Duration::from_secs(5);

/// The bulk input of one circuit or stream.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Transfer {
    counted_at: Option<Instant>,
}

#[derive(Debug)]
pub(super) struct SourceMeter {
    input: RateMeter,
    bulk_input: RateMeter,
    low_rate_input: RateMeter,
    /// A slow link receives in bursts, one for each grant of credit.
    peak_bulk_rate: DecayingMaximum,
    /// The rate of flow-seconds, which is the mean number of flows; and the same times their weights.
    flow_time: RateMeter,
    weighted_flow_time: RateMeter,
    transfer_started_at: Instant,
}

impl SourceMeter {
    pub fn new(now: Instant) -> Self {
        Self {
            input: RateMeter::new(RATE_TIME_CONSTANT, now),
            bulk_input: RateMeter::new(RATE_TIME_CONSTANT, now),
            low_rate_input: RateMeter::new(FLOW_TIMEOUT, now),
            peak_bulk_rate: DecayingMaximum::new(
                FLOW_TIMEOUT.mul_f64(tunable!("PEAK_TIME", 2.0)),
                now,
            ),
            flow_time: RateMeter::new(FLOW_TIMEOUT, now),
            weighted_flow_time: RateMeter::new(FLOW_TIMEOUT, now),
            transfer_started_at: now,
        }
    }

    pub fn record_input(&mut self, wire_bytes: f64, now: Instant) {
        self.input.record_amount(wire_bytes, now);
        self.low_rate_input.record_amount(wire_bytes, now);
    }

    /// Attributes `wire_bytes` of the recorded input to `transfer`.
    pub fn record_bulk(
        &mut self,
        transfer: &mut Transfer,
        wire_bytes: f64,
        demand: Demand,
        now: Instant,
    ) {
        self.bulk_input.record_amount(wire_bytes, now);
        self.low_rate_input.record_amount(-wire_bytes, now);
        self.peak_bulk_rate
            .record_sample(self.bulk_input.get_rate(now), now);
        let pause = (transfer.counted_at.replace(now)).map_or(FLOW_TIMEOUT, |time| now - time);
        if demand == Demand::NEW_BACKLOG {
            self.transfer_started_at = now;
        }
        let duration = pause.min(FLOW_TIMEOUT).as_secs_f64();
        let weight = (-f64::from(u8::from(demand)) / 1.5).exp2();
        self.flow_time.record_amount(duration, now);
        self.weighted_flow_time
            .record_amount(weight * duration, now);
    }

    pub fn get_rate(&self, now: Instant) -> f64 {
        self.input.get_rate(now)
    }

    pub fn compute_low_rate(&self, now: Instant) -> f64 {
        self.low_rate_input.get_rate(now).max(0.0)
    }

    /// Returns `None` if the source has had no bulk flow for some time.
    pub fn compute_claim(&self, now: Instant) -> Option<Claim> {
        let flow_count = self.flow_time.get_rate(now);
        (flow_count > 0.25).then(|| Claim {
            bulk_rate: self.bulk_input.get_rate(now),
            peak_bulk_rate: self.peak_bulk_rate.get_maximum(now),
            flow_count,
            weight: self.weighted_flow_time.get_rate(now),
            is_starting: now - self.transfer_started_at < FLOW_TIMEOUT / 2,
        })
    }
}

/// The queueing delay of a link's input, in seconds, from the times at which the peer wrote heartbeats.
#[derive(Debug)]
pub(super) struct DelayMeter {
    heartbeat_at: Instant,
    /// The one-way delay of the latest heartbeat, plus an unknown constant.
    offset: f64,
    base_offset: WindowedMinimum<f64>,
    recent_delay: WindowedMinimum<f64>,
}

impl DelayMeter {
    pub fn new(now: Instant) -> Self {
        Self {
            heartbeat_at: now,
            offset: 0.0,
            base_offset: WindowedMinimum::new(BASE_DELAY_WINDOW, now),
            recent_delay: WindowedMinimum::new(
                Duration::from_secs_f64(SHORT_WINDOW * tunable!("MIN_WINDOW", 0.67)),
                now,
            ),
        }
    }

    /// Returns the delay of a heartbeat that was written `interval` after the previous one.
    pub fn record_heartbeat(&mut self, interval: Duration, now: Instant) -> f64 {
        self.offset += (now - self.heartbeat_at).as_secs_f64() - interval.as_secs_f64();
        self.heartbeat_at = now;
        let delay = self.offset - self.base_offset.record_sample(self.offset, now);
        self.recent_delay.record_sample(delay, now);
        delay
    }

    pub fn get_delay(&self, now: Instant) -> Option<f64> {
        self.recent_delay.get_minimum(now)
    }
}

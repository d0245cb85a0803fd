//! Measures the input of one source: its rates and bulk flows, and the delay of servers.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use finchway_protocol::frame::Demand;
use finchway_scheduler::{DecayingMaximum, RateMeter, WindowedMinimum};

use super::{
    division::Claim,
    downlink::{DelaySample, SERVER_SOURCE},
    estimator::SHORT_WINDOW,
};

pub(super) const RATE_TIME_CONSTANT: Duration = Duration::from_millis(200);

/// Every bulk flow moves within this time, so a longer pause ends a transfer.
const FLOW_TIMEOUT: Duration = Duration::from_secs(1);

/// A minimum spans one to two of these.
const DELAY_WINDOW: Duration = Duration::from_millis(20);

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
            peak_bulk_rate: DecayingMaximum::new(2 * FLOW_TIMEOUT, now),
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

    /// Returns the mean number of bulk flows.
    pub fn get_flow_count(&self, now: Instant) -> f64 {
        self.flow_time.get_rate(now)
    }

    pub fn compute_low_rate(&self, now: Instant) -> f64 {
        self.low_rate_input.get_rate(now).max(0.0)
    }

    /// Returns `None` if the source has had no bulk flow for some time.
    pub fn compute_claim(&self, now: Instant) -> Option<Claim> {
        let flow_count = self.get_flow_count(now);
        (flow_count > 0.25).then(|| Claim {
            bulk_rate: self.bulk_input.get_rate(now),
            peak_bulk_rate: self.peak_bulk_rate.get_maximum(now),
            flow_count,
            weight: self.weighted_flow_time.get_rate(now),
            is_starting: now - self.transfer_started_at < FLOW_TIMEOUT / 2,
            source: SERVER_SOURCE,
            max_rate: f64::INFINITY,
            is_bypassing: false,
        })
    }
}

/// The queueing delay of servers' input, in seconds.
#[derive(Debug)]
pub(super) struct ServerDelayMeter {
    /// The times beyond the RTT in which reopened windows were used.
    refill_delays: VecDeque<(Instant, f64)>,
    /// The time beyond the RTT until a held request was answered, which includes the server's work.
    answer_delay: WindowedMinimum<f64>,
}

impl ServerDelayMeter {
    pub fn new(now: Instant) -> Self {
        Self {
            refill_delays: VecDeque::new(),
            answer_delay: WindowedMinimum::new(DELAY_WINDOW, now),
        }
    }

    pub fn record_refill(&mut self, delay: f64, now: Instant) {
        self.refill_delays.push_back((now, delay.max(0.0)));
    }

    pub fn record_answer(&mut self, delay: Duration, now: Instant) {
        self.answer_delay.record_sample(delay.as_secs_f64(), now);
    }

    /// Returns the sample of servers whose input has `rate`.
    pub fn compute_sample(&mut self, rate: f64, now: Instant) -> Option<DelaySample> {
        (self.refill_delays).retain(|(time, _)| (now - *time).as_secs_f64() < SHORT_WINDOW);
        let mut delays: Vec<_> = self.refill_delays.iter().map(|(_, delay)| *delay).collect();
        // One late window may only show that its server had nothing to send.
        let (delay, rate) = if delays.len() < 2 {
            // An upper bound can confirm the delay of a link, and needs no weight for that.
            (self.answer_delay.get_minimum(now)?, 0.0)
        } else {
            let quartile_index = (delays.len() - 1) / 4;
            (
                *delays
                    .select_nth_unstable_by(quartile_index, f64::total_cmp)
                    .1,
                rate,
            )
        };
        Some(DelaySample {
            source: SERVER_SOURCE,
            delay,
            rate,
        })
    }
}

//! The queueing delay of a link's input, in seconds, from the times at which the peer wrote heartbeats.
//!
//! A heartbeat behind a lost packet is late too. Such heartbeats arrive together, as a *batch*, whereas
//! a queue keeps them apart.

use std::time::{Duration, Instant};

use finchway_scheduler::{DecayingMaximum, WindowedMinimum};

/// Clocks that differ by 100 ppm drift apart by at most 1 ms before the least delay expires.
const BASE_DELAY_WINDOW: Duration = Duration::from_secs(5);

/// A sample is the minimum over one to two of these, and lasts for four.
const SAMPLE_WINDOW: Duration = Duration::from_millis(10);

/// From one heartbeat to the next, a sample rises to at most twice its value plus this.
const MAX_SAMPLE_STEP: f64 = 0.012;

/// After a loss recovery, another is expected for this many times its delay, and for at most this long.
const RECOVERY_MEMORY_RATIO: f64 = 15.0;
const MAX_MEMORY_DURATION: f64 = 3.0;

/// Only a full queue causes more than a few recoveries in a row with fewer bytes between them.
const MIN_BYTES_PER_RECOVERY: f64 = 20_000.0;
const MAX_RECOVERY_CREDIT: f64 = 3.0;

/// No queue drops a packet at less delay than this.
pub(super) const MIN_DROP_DELAY: f64 = 0.002;

#[derive(Debug)]
pub(super) struct LinkDelay {
    heartbeat_at: Instant,
    /// The one-way delay of the latest heartbeat, plus an unknown constant.
    offset: f64,
    base_offset: WindowedMinimum<f64>,
    recent_delay: WindowedMinimum<f64>,
    sample: f64,
    sampled_at: Instant,
    /// The delay of the current batch's first heartbeat and the sample before it, until it counts as a recovery.
    batch_start: Option<(f64, f64)>,
    /// The least delay of recent recoveries, and when it expires.
    recovery: (f64, Instant),
    recovery_credit: f64,
    path_loss_delay: DecayingMaximum,
}

impl LinkDelay {
    pub fn new(now: Instant) -> Self {
        Self {
            heartbeat_at: now,
            offset: 0.0,
            base_offset: WindowedMinimum::new(BASE_DELAY_WINDOW, now),
            recent_delay: WindowedMinimum::new(SAMPLE_WINDOW, now),
            sample: 0.0,
            sampled_at: now,
            batch_start: None,
            recovery: (0.0, now),
            recovery_credit: MAX_RECOVERY_CREDIT,
            path_loss_delay: DecayingMaximum::new(
                Duration::from_secs_f64(MAX_MEMORY_DURATION / 2.0),
                now,
            ),
        }
    }

    pub fn record_input(&mut self, wire_bytes: f64) {
        self.recovery_credit =
            (self.recovery_credit + wire_bytes / MIN_BYTES_PER_RECOVERY).min(MAX_RECOVERY_CREDIT);
    }

    /// Returns the delay of a heartbeat that was written `interval` after the previous one.
    pub fn record_heartbeat(&mut self, interval: Duration, now: Instant) -> f64 {
        let gap = now - std::mem::replace(&mut self.heartbeat_at, now);
        self.offset += gap.as_secs_f64() - interval.as_secs_f64();
        let delay = self.offset - self.base_offset.record_sample(self.offset, now);
        let min_delay = self.recent_delay.record_sample(delay, now);
        // Reading a batch takes time.
        if 8 * gap < interval {
            self.sample = self.sample.min(delay);
            self.extend_batch(delay, now);
        } else {
            // A late heartbeat that has started no batch needs a lost packet of its own, or a queue.
            if let Some((previous_delay, _)) = self.batch_start.replace((delay, self.sample))
                && previous_delay.min(delay) >= self.get_recovery_delay(now) / 2.0
            {
                self.try_charge_recovery(now);
            }
            // A retransmission crosses any queue twice, so a heartbeat with half of its delay needed none.
            if delay < self.get_recovery_delay(now) / 2.0 {
                self.sample = min_delay.min(2.0 * self.sample + MAX_SAMPLE_STEP);
                self.sampled_at = now;
            }
        }
        delay
    }

    pub fn get_sample(&self, now: Instant) -> Option<f64> {
        // A queue also delays the next heartbeat.
        let lifetime = 4.0 * SAMPLE_WINDOW.as_secs_f64() + self.sample.min(MAX_MEMORY_DURATION);
        ((now - self.sampled_at).as_secs_f64() < lifetime).then_some(self.sample)
    }

    /// Returns the delay of recent recoveries that no queue has caused.
    pub fn get_path_loss_delay(&self, now: Instant) -> f64 {
        self.path_loss_delay.get_maximum(now)
    }

    fn get_recovery_delay(&self, now: Instant) -> f64 {
        let (delay, expires_at) = self.recovery;
        if now < expires_at {
            delay
        } else {
            f64::INFINITY
        }
    }

    /// Returns whether random loss can explain one more recovery. If not, `recovery` expires.
    fn try_charge_recovery(&mut self, now: Instant) -> bool {
        self.recovery_credit = (self.recovery_credit - 1.0).max(-1.0);
        if self.recovery_credit < 0.0 {
            self.recovery.1 = now;
        }
        self.recovery_credit >= 0.0
    }

    fn extend_batch(&mut self, delay: f64, now: Instant) {
        // A radio link forwards packets in short batches, however long its queue.
        let start = self
            .batch_start
            .take_if(|(first_delay, _)| 8.0 * (*first_delay - delay) > delay);
        let Some((first_delay, previous_sample)) = start else {
            return;
        };
        if !self.try_charge_recovery(now) {
            return;
        }
        if previous_sample < MIN_DROP_DELAY {
            self.path_loss_delay.record_sample(first_delay, now);
        }
        self.sample = self.sample.min(previous_sample);
        let delay = first_delay.min(1.25 * self.get_recovery_delay(now));
        let duration = (RECOVERY_MEMORY_RATIO * delay).min(MAX_MEMORY_DURATION);
        self.recovery = (delay, now + Duration::from_secs_f64(duration));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the sample in milliseconds after each read. A write of `wire_bytes` leaves every 10 ms,
    /// and `compute_delay_ms` maps its index to its own delay.
    fn collect_samples(wire_bytes: f64, compute_delay_ms: fn(u64) -> u64) -> Vec<Option<u64>> {
        let started_at = Instant::now();
        let (mut link, mut now, mut samples) = (LinkDelay::new(started_at), started_at, Vec::new());
        for index in 0..200 {
            let delay_ms = if index == 0 {
                0
            } else {
                compute_delay_ms(index)
            };
            let arrives_at = started_at + Duration::from_millis(10 * (index + 1) + delay_ms);
            if arrives_at > now {
                samples.push(
                    link.get_sample(now)
                        .map(|delay| (delay * 1e3).round() as u64),
                );
                now = arrives_at;
            }
            now += Duration::from_micros(50);
            link.record_input(wire_bytes);
            link.record_heartbeat(Duration::from_millis(10), now);
        }
        samples
    }

    #[test]
    fn a_queue_that_drops_packets_is_visible() {
        let with_rare_loss = |index| if index % 20 == 0 { 110 } else { 40 };
        let with_heavy_loss = |index| if index % 4 == 0 { 75 } else { 40 };
        for compute_delay_ms in [with_rare_loss, with_heavy_loss] {
            let samples = collect_samples(1500.0, compute_delay_ms);
            let queue_count = samples.iter().filter(|&&sample| sample >= Some(40)).count();
            assert!(queue_count > samples.len() * 6 / 10, "{samples:?}");
        }
    }

    #[test]
    fn a_queue_that_grows_after_one_recovery_is_visible() {
        let samples = collect_samples(1500.0, |index| match index {
            20 => 120,
            0..40 => 0,
            _ => 2 * index,
        });
        let missing_count = samples.iter().filter(|sample| sample.is_none()).count();
        assert!(missing_count < 10, "{samples:?}");
    }

    #[test]
    fn overlapping_recoveries_on_a_long_path_show_no_queue() {
        let samples = collect_samples(50_000.0, |index| match index % 60 {
            5 | 14 | 23 | 51..58 => 200,
            30 => 410,
            _ => 0,
        });
        let queue_count = samples.iter().filter(|&&sample| sample > Some(12)).count();
        assert_eq!(queue_count, 0, "{samples:?}");
    }
}

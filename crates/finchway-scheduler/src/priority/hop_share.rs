//! A client's own limit on its low-rate traffic at a middle or exit that is smaller than its guard.
//!
//! A guard [demotes](super::demotion) by its own uplink, and later hops cannot tell clients apart. Only
//! the client knows which of its circuits meet at an exit. `journal/bugs/k09-client-fills-small-hop.md`
//! has the alternatives.

use std::{sync::Arc, time::Instant};

use parking_lot::Mutex;

use super::demotion::{
    ClientLoad, DEMOTION_DURATION, MAX_LOW_RATE_PERCENT, MIN_CLIENT_RATE, SHARE_FACTOR,
    SHARED_FRACTION, TIME_CONSTANT,
};
use super::{LOW_RATE_CELL_BYTES_PER_SECOND, activity::BURST_SECONDS};
use crate::{RateMeter, TokenBucket};

/// The part of a guard's uplink that a client gets when it is alone there.
const LONE_SHARE: f64 = SHARED_FRACTION * SHARE_FACTOR / (SHARE_FACTOR + 1.0);

/// A circuit counts only beyond a burst of this size. Every download and page starts with
/// low-rate cells, and a surge of those ends before a demotion could help.
const UNCOUNTED_BYTES: f64 = 48.0 * 1024.0;
/// That burst returns slowly, or sessions that poll would never count, however many there are.
const UNCOUNTED_BYTES_PER_SECOND: f64 = 500.0;

/// The low-rate traffic of one client's circuits through one relay. A clone shares it.
#[derive(Clone, Debug)]
pub struct HopShare(Arc<Mutex<ClientLoad>>);

/// The low-rate traffic of one circuit, in both directions.
#[derive(Debug)]
pub struct CircuitLoad {
    /// Each with its maximum rate.
    shares: Vec<(HopShare, f64)>,
    /// No hop prioritizes more of one circuit. An exit declares the class of its cells, so without this it
    /// could exceed a share with any two circuits, and learn whether they have the same client.
    allowance: TokenBucket,
    bytes: RateMeter,
    uncounted_bytes: TokenBucket,
    /// `None` while `shares` include `bytes`.
    demoted_until: Option<Instant>,
}

impl HopShare {
    pub fn new(now: Instant) -> Self {
        Self(Arc::new(Mutex::new(ClientLoad::new(now))))
    }

    /// Returns whether any clone exists.
    pub fn is_in_use(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }

    /// Returns whether a client's share of a guard with `guard_rate` could fill a hop with `hop_rate`.
    pub fn is_needed(hop_rate: u64, guard_rate: u64) -> bool {
        LONE_SHARE * guard_rate as f64 > (hop_rate * MAX_LOW_RATE_PERCENT) as f64 / 100.0
    }
}

impl CircuitLoad {
    /// Takes the share at each small hop, with the capacity of that hop in bytes per second.
    pub fn new(hops: impl IntoIterator<Item = (HopShare, u64)>, now: Instant) -> Self {
        let max_rate = LOW_RATE_CELL_BYTES_PER_SECOND as f64;
        let compute_limit =
            |(share, rate)| (share, (LONE_SHARE * rate as f64).max(MIN_CLIENT_RATE));
        Self {
            shares: hops.into_iter().map(compute_limit).collect(),
            allowance: TokenBucket::new(max_rate, max_rate * BURST_SECONDS, now),
            bytes: RateMeter::new(TIME_CONSTANT, now),
            uncounted_bytes: TokenBucket::new(UNCOUNTED_BYTES_PER_SECOND, UNCOUNTED_BYTES, now),
            demoted_until: None,
        }
    }

    /// Counts low-rate cells of `wire_bytes`. Returns whether the circuit must be demoted now.
    pub fn record_cells(&mut self, wire_bytes: usize, now: Instant) -> bool {
        if self
            .uncounted_bytes
            .try_charge_tokens(wire_bytes as f64, now)
            || !self.allowance.try_charge_tokens(wire_bytes as f64, now)
        {
            return false;
        }
        self.bytes.record_amount(wire_bytes as f64, now);
        let rate = self.bytes.get_rate(now);
        // As at a guard, recent bytes change class with the circuit, or all would be demoted together.
        let recent_bytes = rate * TIME_CONSTANT.as_secs_f64();
        let new_bytes = match self.demoted_until {
            Some(time) if now < time => return false,
            Some(_) => recent_bytes,
            None => wire_bytes as f64,
        };
        let mut must_demote = false;
        for (share, max_rate) in &self.shares {
            let mut load = share.0.lock();
            load.record_bytes(new_bytes, rate, now);
            must_demote |= load.check_share(rate, *max_rate, now);
        }
        for (share, _) in self.shares.iter().filter(|_| must_demote) {
            share.0.lock().record_bytes(-recent_bytes, rate, now);
        }
        self.demoted_until = must_demote.then(|| now + DEMOTION_DURATION);
        must_demote
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const HOP_RATE: u64 = 1_250_000;
    const INTERVAL: Duration = Duration::from_millis(125);

    /// Each circuit carries its element of `byte_counts` per [`INTERVAL`]. Returns the highest rate of
    /// those that are not demoted after the first 5 s, and which ones were ever demoted.
    fn simulate_circuits(byte_counts: &[usize], interval_count: u32) -> (f64, Vec<bool>) {
        let start_time = Instant::now();
        let share = HopShare::new(start_time);
        let create_load = |_| CircuitLoad::new([(share.clone(), HOP_RATE)], start_time);
        let mut loads = Vec::from_iter(byte_counts.iter().map(create_load));
        let (mut max_bytes, mut was_demoted) = (0, vec![false; loads.len()]);
        for interval_index in 0..interval_count {
            let mut prioritized_bytes = 0;
            for (index, (load, &byte_count)) in loads.iter_mut().zip(byte_counts).enumerate() {
                let offset = f64::from(interval_index) + index as f64 / byte_counts.len() as f64;
                was_demoted[index] |=
                    load.record_cells(byte_count, start_time + INTERVAL.mul_f64(offset));
                prioritized_bytes += usize::from(load.demoted_until.is_none()) * byte_count;
            }
            max_bytes = max_bytes.max(usize::from(interval_index >= 40) * prioritized_bytes);
        }
        (max_bytes as f64 / INTERVAL.as_secs_f64(), was_demoted)
    }

    #[test]
    fn busy_circuits_stay_below_the_limit_of_a_hop_and_a_chat_keeps_its_priority() {
        for circuit_count in [30, 40, 200] {
            let byte_counts = [vec![5000; circuit_count], vec![700]].concat();
            let (rate, was_demoted) = simulate_circuits(&byte_counts, 400);
            let percent = 100.0 * rate / HOP_RATE as f64;
            assert!(
                (40.0..65.0).contains(&percent),
                "{percent}% with {circuit_count}"
            );
            assert!(!was_demoted[circuit_count]);
        }
    }

    #[test]
    fn sessions_that_poll_stay_below_the_limit_of_a_hop() {
        let (start_time, period) = (Instant::now(), Duration::from_millis(2100));
        let share = HopShare::new(start_time);
        let create_load = |_| CircuitLoad::new([(share.clone(), HOP_RATE)], start_time);
        let mut loads = Vec::from_iter((0..150).map(create_load));
        for exchange_index in 0..150 * 20 {
            let now = start_time + period * exchange_index / 150;
            loads[exchange_index as usize % 150].record_cells(16_000, now);
        }
        let prioritized_count = loads
            .iter()
            .filter(|load| load.demoted_until.is_none())
            .count();
        let percent =
            100.0 * 16_000.0 * prioritized_count as f64 / period.as_secs_f64() / HOP_RATE as f64;
        assert!(percent < MAX_LOW_RATE_PERCENT as f64, "{percent}%");
    }

    #[test]
    fn a_load_within_the_share_a_surge_of_starts_and_a_few_fast_circuits_are_not_demoted() {
        for (byte_counts, interval_count) in [
            (vec![5000; 15], 400),
            (vec![10_000; 1000], 2),
            (vec![40_000; 6], 400),
        ] {
            assert!(
                !simulate_circuits(&byte_counts, interval_count)
                    .1
                    .contains(&true)
            );
        }
    }
}

//! A client's share of the low-rate class at a middle or exit.
//!
//! A guard [demotes](super::demotion) by its own uplink, and later hops cannot tell clients apart. Only
//! the client knows which of its circuits meet at a hop. `journal/excess-marks.md` has the alternatives.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

use super::demotion::{
    ClientLoad, DEMOTION_DURATION, MAX_LOW_RATE_PERCENT, MIN_CLIENT_RATE, SHARE_FACTOR,
    SHARED_FRACTION, TIME_CONSTANT,
};
use super::{LOW_RATE_CELL_BYTES_PER_SECOND, activity::BURST_SECONDS};
use crate::{RateMeter, TokenBucket};

/// The part of a guard's uplink that a client gets when it is alone there.
const LONE_SHARE: f64 = SHARED_FRACTION * SHARE_FACTOR / (SHARE_FACTOR + 1.0);
/// The part of a middle's capacity that a client keeps at any load, so that six clients do not fill the class.
const MIDDLE_SHARE: f64 = 0.1;

/// A circuit is active from a burst of this size until its traffic has stayed below that rate for 8 s. At
/// longer intervals, low-rate bursts do not fill a relay even if each of its circuits carries them.
const MAX_IDLE_BYTES: f64 = 4000.0;
const MAX_IDLE_BYTES_PER_SECOND: f64 = 500.0;
/// An active circuit counts only after this time. Every download and page starts with low-rate cells,
/// and a surge of those ends before a demotion could help.
const UNCOUNTED_DURATION: Duration = Duration::from_secs(1);

/// What a client does with the circuits beyond its share of a hop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ShareRule {
    /// It marks them for the middle, which demotes them if it needs the room. No later hop sees a mark.
    MarkExcess,
    /// It demotes them. The exit sees that, so the share is as large as the hop's limit allows.
    Demote,
}

/// The low-rate traffic of one client's circuits through one relay. A clone shares it.
#[derive(Clone, Debug)]
pub struct HopShare(Arc<Mutex<ClientLoad>>);

/// The low-rate traffic of one circuit, in both directions.
#[derive(Debug)]
pub struct CircuitLoad {
    rule: ShareRule,
    /// Each with its maximum rate.
    shares: Vec<(HopShare, f64)>,
    /// No hop prioritizes more of one circuit. An exit declares the class of its cells, so without this it
    /// could exceed a share with any two circuits, and learn whether they have the same client.
    allowance: TokenBucket,
    bytes: RateMeter,
    idle_allowance: TokenBucket,
    active_since: Option<Instant>,
    /// `None` while `shares` include `bytes`.
    excess_until: Option<Instant>,
    notified_at: Option<Instant>,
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

    /// Returns whether the client has recently had excess circuits through this relay.
    pub fn is_exceeded(&self, now: Instant) -> bool {
        self.0.lock().has_exceeded_share(now)
    }
}

impl CircuitLoad {
    /// Takes the share at each of the `hops`, with the capacity of that hop in bytes per second.
    pub fn new(
        rule: ShareRule,
        hops: impl IntoIterator<Item = (HopShare, u64)>,
        now: Instant,
    ) -> Self {
        let max_rate = LOW_RATE_CELL_BYTES_PER_SECOND as f64;
        let fraction = match rule {
            ShareRule::MarkExcess => MIDDLE_SHARE,
            ShareRule::Demote => LONE_SHARE,
        };
        let compute_limit = |(share, rate)| (share, (fraction * rate as f64).max(MIN_CLIENT_RATE));
        Self {
            rule,
            shares: hops.into_iter().map(compute_limit).collect(),
            allowance: TokenBucket::new(max_rate, max_rate * BURST_SECONDS, now),
            bytes: RateMeter::new(TIME_CONSTANT, now),
            idle_allowance: TokenBucket::new(MAX_IDLE_BYTES_PER_SECOND, MAX_IDLE_BYTES, now),
            active_since: None,
            excess_until: None,
            notified_at: None,
        }
    }

    /// Counts low-rate cells of `wire_bytes`.
    pub fn record_cells(&mut self, wire_bytes: usize, now: Instant) {
        self.record_activity(wire_bytes, now);
        if (self.active_since).is_none_or(|time| now < time + UNCOUNTED_DURATION)
            || !self.allowance.try_charge_tokens(wire_bytes as f64, now)
        {
            return;
        }
        self.bytes.record_amount(wire_bytes as f64, now);
        let rate = self.bytes.get_rate(now);
        // As at a guard, recent bytes change class with the circuit, or all would exceed it together.
        let recent_bytes = rate * TIME_CONSTANT.as_secs_f64();
        let new_bytes = match self.excess_until {
            Some(time) if now < time => return,
            Some(_) => recent_bytes,
            None => wire_bytes as f64,
        };
        let mut is_excess = false;
        for (share, max_rate) in &self.shares {
            let mut load = share.0.lock();
            load.record_bytes(new_bytes, rate, now);
            is_excess |= load.check_share(rate, *max_rate, now);
        }
        for (share, _) in self.shares.iter().filter(|_| is_excess) {
            share.0.lock().record_bytes(-recent_bytes, rate, now);
        }
        self.excess_until = is_excess.then(|| now + DEMOTION_DURATION);
    }

    /// Returns the rule if the hops must be told now that this circuit exceeds a share.
    pub fn take_due_notice(&mut self, now: Instant) -> Option<ShareRule> {
        let is_due = self.is_excess(now)
            && (self.notified_at).is_none_or(|time| now >= time + DEMOTION_DURATION / 2);
        if is_due {
            self.notified_at = Some(now);
        }
        is_due.then_some(self.rule)
    }

    /// That lasts until the circuit's next cells find room in the shares: an exit sends a whole burst
    /// before a new notice could reach it.
    fn is_excess(&self, now: Instant) -> bool {
        self.excess_until.is_some() && !self.is_idle(now)
    }

    fn record_activity(&mut self, wire_bytes: usize, now: Instant) {
        if self.is_idle(now) {
            (self.active_since, self.excess_until) = (None, None);
        }
        self.idle_allowance.charge_tokens(wire_bytes as f64, now);
        if self.idle_allowance.get_tokens(now) < 0.0 {
            self.idle_allowance.limit_debt(0.0, now);
            self.active_since.get_or_insert(now);
        }
    }

    fn is_idle(&self, now: Instant) -> bool {
        self.idle_allowance.get_tokens(now) >= MAX_IDLE_BYTES
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const HOP_RATE: u64 = 1_250_000;
    const INTERVAL: Duration = Duration::from_millis(125);

    /// Each circuit carries its element of `byte_counts` per [`INTERVAL`]. Returns the highest rate of
    /// those that are not excess after the first 5 s, and which ones ever were.
    fn simulate_circuits(byte_counts: &[usize], interval_count: u32) -> (f64, Vec<bool>) {
        let start_time = Instant::now();
        let share = HopShare::new(start_time);
        let create_load =
            |_| CircuitLoad::new(ShareRule::Demote, [(share.clone(), HOP_RATE)], start_time);
        let mut loads = Vec::from_iter(byte_counts.iter().map(create_load));
        let (mut max_bytes, mut was_excess) = (0, vec![false; loads.len()]);
        for interval_index in 0..interval_count {
            let mut prioritized_bytes = 0;
            for (index, (load, &byte_count)) in loads.iter_mut().zip(byte_counts).enumerate() {
                let offset = f64::from(interval_index) + index as f64 / byte_counts.len() as f64;
                load.record_cells(byte_count, start_time + INTERVAL.mul_f64(offset));
                was_excess[index] |= load.excess_until.is_some();
                prioritized_bytes += usize::from(load.excess_until.is_none()) * byte_count;
            }
            max_bytes = max_bytes.max(usize::from(interval_index >= 40) * prioritized_bytes);
        }
        (max_bytes as f64 / INTERVAL.as_secs_f64(), was_excess)
    }

    #[test]
    fn busy_circuits_stay_below_the_limit_of_a_hop_and_a_chat_keeps_its_priority() {
        for circuit_count in [30, 40, 200] {
            let byte_counts = [vec![5000; circuit_count], vec![700]].concat();
            let (rate, was_excess) = simulate_circuits(&byte_counts, 400);
            let percent = 100.0 * rate / HOP_RATE as f64;
            assert!(
                (40.0..65.0).contains(&percent),
                "{percent}% with {circuit_count}"
            );
            assert!(!was_excess[circuit_count]);
        }
    }

    /// Counts each reply as the exit does, which has sent it before the client can demote its circuit.
    #[test]
    fn sessions_that_poll_stay_below_the_limit_of_a_hop() {
        for (session_count, reply_bytes, period_ms) in
            [(150, 16_000, 2100), (300, 4000, 1000), (340, 18_000, 5000)]
        {
            let (start_time, period) = (Instant::now(), Duration::from_millis(period_ms));
            let share = HopShare::new(start_time);
            let create_load =
                |_| CircuitLoad::new(ShareRule::Demote, [(share.clone(), HOP_RATE)], start_time);
            let mut loads = Vec::from_iter((0..session_count).map(create_load));
            for round_index in 0..20 {
                let mut prioritized_bytes = 0;
                for (index, load) in (0..).zip(&mut loads) {
                    let now = start_time + period * round_index + period * index / session_count;
                    prioritized_bytes += usize::from(!load.is_excess(now)) * reply_bytes;
                    load.record_cells(reply_bytes, now);
                }
                let percent =
                    100.0 * prioritized_bytes as f64 / period.as_secs_f64() / HOP_RATE as f64;
                assert!(
                    round_index < 4 || (40.0..65.0).contains(&percent),
                    "{percent}% in round {round_index} of {session_count} sessions"
                );
            }
        }
    }

    #[test]
    fn demotion_is_no_longer_renewed_once_the_circuit_is_idle() {
        let start_time = Instant::now();
        let mut load = CircuitLoad::new(ShareRule::Demote, [], start_time);
        load.record_cells(16_000, start_time);
        load.excess_until = Some(start_time + DEMOTION_DURATION);
        let is_excess = |seconds| load.is_excess(start_time + Duration::from_secs(seconds));
        assert_eq!([7, 9].map(is_excess), [true, false]);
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

//! Detects guards that fail or delay circuits selectively.

use std::{
    collections::{HashMap, VecDeque},
    time::{Duration, Instant},
};

use finchway_protocol::{hop::HopRole, identity::Identity};

use crate::route::Route;

/// The latest result of each recent pair of a guard and a middle, newest first.
///
/// A guard that fails the circuits to all but its own middles learns the client's exits.
#[derive(Default)]
pub struct PathBias {
    results: VecDeque<PairResult>,
    /// For each guard: in how many periods it has failed since it last looked unbiased, and when
    /// the latest of them ends.
    failure_periods: HashMap<Identity, (usize, Instant)>,
}

struct PairResult {
    guard: Identity,
    middle: Identity,
    outcome: Outcome,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Success,
    Failure,
    Refusal,
    /// The handshake lost to another build, or the guard tore the circuit down later. A guard or
    /// middle that is short of CPU time causes both.
    Delay,
}

/// What suffices for a warning.
struct Threshold {
    includes_delays: bool,
    min_count: usize,
    min_percent: usize,
}

/// 30% is the share of failed circuits at which Tor's path bias detector gives its first notice.
const FAILURE_THRESHOLD: Threshold = Threshold {
    includes_delays: false,
    min_count: 5,
    min_percent: 30,
};
/// An honest guard is slow more often than it fails.
const DELAY_THRESHOLD: Threshold = Threshold {
    includes_delays: true,
    min_count: 10,
    min_percent: 50,
};

impl PathBias {
    const MAX_PAIR_COUNT: usize = 128;
    const MIN_FAILURE_RATIO: usize = 6;
    /// An outage of an honest guard fails many middles too, but all at once.
    const MIN_FAILURE_PERIOD_COUNT: usize = 4;
    const FAILURE_PERIOD: Duration = Duration::from_secs(10);

    pub fn record_success(&mut self, route: &Route) {
        self.insert_result(route, Outcome::Success);
        let guard = route.get_relay(HopRole::Guard).identity;
        let (failure_count, middle_count) = self.count_failures(true, |other| other == guard);
        if 100 * failure_count < FAILURE_THRESHOLD.min_percent / 2 * middle_count {
            self.failure_periods.remove(&guard);
        }
    }

    /// `is_refusal` means that the guard has reported a refusal by the middle.
    pub fn record_failure(&mut self, route: &Route, is_refusal: bool, now: Instant) {
        let outcome = if is_refusal {
            Outcome::Refusal
        } else {
            Outcome::Failure
        };
        self.insert_failure(route, outcome, now);
    }

    pub fn record_delay(&mut self, route: &Route, now: Instant) {
        self.insert_failure(route, Outcome::Delay, now);
    }

    fn insert_failure(&mut self, route: &Route, outcome: Outcome, now: Instant) {
        self.insert_result(route, outcome);
        let guard = route.get_relay(HopRole::Guard).identity;
        let (period_count, end_time) = self.failure_periods.entry(guard).or_insert((0, now));
        if now >= *end_time {
            (*period_count, *end_time) = (*period_count + 1, now + Self::FAILURE_PERIOD);
        }
    }

    /// If `guard` fails selectively, returns its numbers of failed and of all recent middles.
    /// Failing middles affect all guards alike, so it has to fail far more often than the others.
    pub fn detect_bias(&self, guard: Identity) -> Option<(usize, usize)> {
        [FAILURE_THRESHOLD, DELAY_THRESHOLD]
            .iter()
            .find_map(|threshold| self.check_threshold(guard, threshold))
    }

    fn check_threshold(&self, guard: Identity, threshold: &Threshold) -> Option<(usize, usize)> {
        let includes_delays = threshold.includes_delays;
        let (failure_count, middle_count) =
            self.count_failures(includes_delays, |other| other == guard);
        if failure_count < threshold.min_count
            || 100 * failure_count < threshold.min_percent * middle_count
            || self.failure_periods.get(&guard)?.0 < Self::MIN_FAILURE_PERIOD_COUNT
        {
            return None;
        }
        let (other_failure_count, other_count) =
            self.count_failures(includes_delays, |other| other != guard);
        (failure_count * other_count
            >= Self::MIN_FAILURE_RATIO * other_failure_count * middle_count)
            .then_some((failure_count, middle_count))
    }

    pub fn retain_middles(&mut self, is_listed: impl Fn(&Identity) -> bool) {
        self.results.retain(|result| is_listed(&result.middle));
    }

    fn insert_result(&mut self, route: &Route, outcome: Outcome) {
        let [guard, middle] =
            [HopRole::Guard, HopRole::Middle].map(|role| route.get_relay(role).identity);
        self.results
            .retain(|result| (result.guard, result.middle) != (guard, middle));
        self.results.push_front(PairResult {
            guard,
            middle,
            outcome,
        });
        self.results.truncate(Self::MAX_PAIR_COUNT);
    }

    /// Returns the numbers of failures and of all results of the selected guards. Those after the
    /// latest success may belong to a general outage, and are left out.
    fn count_failures(
        &self,
        includes_delays: bool,
        is_selected: impl Fn(Identity) -> bool,
    ) -> (usize, usize) {
        let results = self
            .results
            .iter()
            .enumerate()
            .skip_while(|(_, result)| result.outcome != Outcome::Success)
            .filter(|(_, result)| is_selected(result.guard));
        let failures = results
            .clone()
            .filter(|(_, result)| includes_delays || result.outcome != Outcome::Delay)
            .filter(|(index, _)| self.is_guard_at_fault(*index));
        (failures.count(), results.count())
    }

    /// A failure or delay counts unless another guard has one with the same middle. A refusal counts
    /// only if the middle has since admitted another guard's circuit.
    fn is_guard_at_fault(&self, index: usize) -> bool {
        let PairResult {
            middle, outcome, ..
        } = self.results[index];
        let count_results = |end_index, outcome| {
            let results = self.results.range(..end_index);
            results
                .filter(|result| (result.middle, result.outcome) == (middle, outcome))
                .count()
        };
        match outcome {
            Outcome::Success => false,
            Outcome::Failure | Outcome::Delay => {
                let count_all = |outcome| count_results(self.results.len(), outcome);
                count_all(Outcome::Failure) + count_all(Outcome::Delay) == 1
            }
            Outcome::Refusal => count_results(index, Outcome::Success) > 0,
        }
    }
}

//! Divides each relay's weight among the positions that it offers.
//!
//! Every circuit loads all three positions equally. So exits serve elsewhere only with the weight
//! by which they exceed a third of the network, and guards serve as middles only with the weight by
//! which they exceed half of the remainder.

use rand::{
    Rng,
    distr::{Distribution, weighted::WeightedIndex},
    seq::IndexedRandom,
};

use crate::{Roles, list::Entry, roles::Role};

/// Keeps a relay available in each of its roles as the last resort.
const MIN_SHARE: f64 = 1e-4;
/// Draws from the whole position, in O(log n) each, before a pass over it in O(n).
const MAX_REJECTED_DRAWS: usize = 16;

/// A relay is *slow* in a position if its weight is below 10 Mbit/s, below that position's weighted
/// median divided by [`SLOW_MEDIAN_DIVISOR`], and within its lightest [`MAX_SLOW_SHARE`].
const SUFFICIENT_WEIGHT: u32 = 1250;
const SLOW_MEDIAN_DIVISOR: u32 = 4;
const MAX_SLOW_SHARE: f64 = 0.02;

#[derive(Debug)]
pub struct PositionWeights([Option<Candidates>; 3]);

#[derive(Debug)]
struct Candidates {
    /// Each candidate's index in the view, and its weight in this position.
    weights: Vec<(usize, f64)>,
    distribution: WeightedIndex<f64>,
    /// A relay whose whole weight is lower is slow.
    slow_threshold: u32,
}

impl PositionWeights {
    /// A relay that is not eligible as a guard gives that share of its weight to its other roles.
    pub fn new(entries: &[Entry], is_guard_eligible: impl Fn(&Entry) -> bool) -> Self {
        let get_roles = |entry: &Entry| {
            let roles = entry.record.roles;
            let has_other_role = roles.middle || roles.exit;
            Roles {
                guard: roles.guard && (is_guard_eligible(entry) || !has_other_role),
                ..roles
            }
        };
        let split = Split::new(entries, get_roles);
        Self(Role::ALL.map(|role| {
            let candidates = entries
                .iter()
                .enumerate()
                .filter(|(_, entry)| entry.record.roles.contains(role));
            let weights = candidates.map(|(index, entry)| {
                let share = split.get_share(get_roles(entry), role).max(MIN_SHARE);
                (index, f64::from(entry.weight.max(1)) * share)
            });
            let weights: Vec<_> = weights.collect();
            let distribution = WeightedIndex::new(weights.iter().map(|(_, weight)| weight)).ok()?;
            Some(Candidates {
                slow_threshold: compute_slow_threshold(entries, &weights),
                weights,
                distribution,
            })
        }))
    }

    pub fn has_every_position(&self) -> bool {
        self.0.iter().all(Option::is_some)
    }

    pub fn is_slow(&self, entry: &Entry, role: Role) -> bool {
        (self.0[role as usize].iter()).any(|candidates| entry.weight < candidates.slow_threshold)
    }

    /// Draws by weight among the indexes that have `role` and satisfy `is_eligible`.
    pub fn choose_index(
        &self,
        role: Role,
        is_eligible: impl Fn(usize) -> bool,
        rng: &mut impl Rng,
    ) -> Option<usize> {
        let Candidates {
            weights,
            distribution,
            ..
        } = self.0[role as usize].as_ref()?;
        let draws = distribution.sample_iter(&mut *rng).take(MAX_REJECTED_DRAWS);
        draws
            .map(|draw| weights[draw].0)
            .find(|index| is_eligible(*index))
            .or_else(|| {
                let eligible: Vec<_> = weights
                    .iter()
                    .filter(|(index, _)| is_eligible(*index))
                    .collect();
                let (index, _) = eligible.choose_weighted(rng, |(_, weight)| *weight).ok()?;
                Some(*index)
            })
    }
}

/// `weights` has the indexes in `entries` of one position's relays, and their weights in it.
fn compute_slow_threshold(entries: &[Entry], weights: &[(usize, f64)]) -> u32 {
    let mut weights = weights.to_vec();
    weights.sort_unstable_by_key(|(index, _)| entries[*index].weight);
    let total: f64 = weights.iter().map(|(_, weight)| weight).sum();
    let find_quantile = |share: f64| {
        let mut sum = 0.0;
        let candidate = weights.iter().find(|(_, weight)| {
            sum += weight;
            sum > share * total
        });
        candidate.map_or(0, |(index, _)| entries[*index].weight)
    };
    (find_quantile(MAX_SLOW_SHARE).min(find_quantile(0.5) / SLOW_MEDIAN_DIVISOR))
        .min(SUFFICIENT_WEIGHT)
}

/// How relays with several roles divide their weight.
#[derive(Clone, Copy)]
struct Split {
    /// The share that an exit with other roles gives to the exit position.
    exit_share: f64,
    /// The share of the remainder that a relay with both other roles gives to the guard position.
    guard_share: f64,
}

impl Split {
    fn new(entries: &[Entry], get_roles: impl Fn(&Entry) -> Roles) -> Self {
        let sum_weights = |split: Self, role| -> f64 {
            let weights = entries
                .iter()
                .map(|entry| f64::from(entry.weight) * split.get_share(get_roles(entry), role));
            weights.sum()
        };
        let total: f64 = entries.iter().map(|entry| f64::from(entry.weight)).sum();
        let mut split = Self {
            exit_share: 0.0,
            guard_share: 0.0,
        };
        split.exit_share = solve_share(total / 3.0, |exit_share| {
            sum_weights(
                Self {
                    exit_share,
                    ..split
                },
                Role::Exit,
            )
        });
        let remainder = total - sum_weights(split, Role::Exit);
        split.guard_share = solve_share(remainder / 2.0, |guard_share| {
            sum_weights(
                Self {
                    guard_share,
                    ..split
                },
                Role::Guard,
            )
        });
        split
    }

    fn get_share(self, roles: Roles, role: Role) -> f64 {
        let exit_share = select_share(roles.exit, roles.guard || roles.middle, self.exit_share);
        let guard_share = select_share(roles.guard, roles.middle, self.guard_share);
        match role {
            Role::Guard => (1.0 - exit_share) * guard_share,
            Role::Middle => (1.0 - exit_share) * (1.0 - guard_share),
            Role::Exit => exit_share,
        }
    }
}

fn select_share(has_role: bool, has_other_role: bool, share_if_both: f64) -> f64 {
    match (has_role, has_other_role) {
        (false, _) => 0.0,
        (true, false) => 1.0,
        (true, true) => share_if_both,
    }
}

/// Returns the share from 0 to 1 at which the linear function `get_weight` is nearest to `target`.
fn solve_share(target: f64, get_weight: impl Fn(f64) -> f64) -> f64 {
    let (min_weight, max_weight) = (get_weight(0.0), get_weight(1.0));
    if max_weight <= min_weight {
        return 1.0;
    }
    ((target - min_weight) / (max_weight - min_weight)).clamp(0.0, 1.0)
}

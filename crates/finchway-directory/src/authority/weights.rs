//! Turns the bandwidth that relays claim into path selection weights.
//!
//! Nothing verifies a claim, so a weight is limited by the relay's age and by the rest of the
//! network.

use std::{collections::HashMap, sync::Arc};

use crate::{
    RelayRecord,
    family::FamilyId,
    list::{Entry, WEIGHT_UNIT},
    time::{HOUR_SECONDS, UnixTime},
};

/// The share of its claim that a new relay gets. It doubles at even steps until `RAMP_HOURS`.
const INITIAL_SHARE: f64 = 0.125;
const RAMP_HOURS: f64 = 7.0 * 24.0;
/// The cap per relay is a multiple of the median claim, which a minority of relays cannot inflate.
const MAX_MEDIAN_MULTIPLE: f64 = 32.0;
const MAX_FAMILY_SHARE: f64 = 0.1;
/// In a network of few operators, each may have this multiple of an even share.
const MAX_EVEN_SHARE_MULTIPLE: f64 = 2.0;

#[derive(Clone, Debug)]
pub struct Claim {
    pub record: Arc<RelayRecord>,
    /// In bytes per second.
    pub bandwidth: u64,
    pub first_listed_hour: u32,
    pub flags: u32,
}

impl Claim {
    /// The age and the flags are set when a list is signed.
    pub fn new(record: Arc<RelayRecord>, bandwidth: u64) -> Self {
        Self {
            record,
            bandwidth,
            first_listed_hour: 0,
            flags: 0,
        }
    }
}

pub fn assign_weights(claims: &[Claim], now: UnixTime, testing_network: bool) -> Vec<Entry> {
    let mut weights: Vec<_> = claims.iter().map(|claim| claim.bandwidth as f64).collect();
    if !testing_network && !claims.is_empty() {
        let max_weight = MAX_MEDIAN_MULTIPLE * find_median(weights.clone());
        for (weight, claim) in weights.iter_mut().zip(claims) {
            *weight = weight.min(max_weight) * get_ramp_share(claim, now);
        }
        cap_families(claims, &mut weights);
    }
    let entries = claims.iter().zip(weights).map(|(claim, weight)| Entry {
        flags: claim.flags,
        ..Entry::new(
            claim.record.clone(),
            ((weight / WEIGHT_UNIT as f64).round() as u32).max(1),
            claim.first_listed_hour,
        )
    });
    entries.collect()
}

fn find_median(mut values: Vec<f64>) -> f64 {
    let middle_index = (values.len() - 1) / 2;
    *values
        .select_nth_unstable_by(middle_index, f64::total_cmp)
        .1
}

fn get_ramp_share(claim: &Claim, now: UnixTime) -> f64 {
    let age_hours = (now / HOUR_SECONDS).saturating_sub(claim.first_listed_hour.into());
    INITIAL_SHARE.powf(1.0 - (age_hours as f64 / RAMP_HOURS).min(1.0))
}

/// Scales down each family above the cap. A relay without a family is a family of one.
fn cap_families(claims: &[Claim], weights: &mut [f64]) {
    let mut family_totals = HashMap::<FamilyId, f64>::new();
    let mut totals = Vec::new();
    for (claim, &weight) in claims.iter().zip(&*weights) {
        match claim.record.family {
            Some(family) => *family_totals.entry(family).or_default() += weight,
            None => totals.push(weight),
        }
    }
    totals.extend(family_totals.values());
    let cap = compute_family_cap(totals);
    for (claim, weight) in claims.iter().zip(weights) {
        let total = claim
            .record
            .family
            .map_or(*weight, |family| family_totals[&family]);
        if total > cap {
            *weight *= cap / total;
        }
    }
}

/// Returns the highest cap under which no family exceeds its share of the sum after capping. The
/// sum before capping would not do, because a family could raise it with its own claims.
fn compute_family_cap(mut totals: Vec<f64>) -> f64 {
    let max_share = MAX_FAMILY_SHARE.max(MAX_EVEN_SHARE_MULTIPLE / totals.len() as f64);
    totals.sort_unstable_by(|first, second| second.total_cmp(first));
    let mut uncapped_sum: f64 = totals.iter().sum();
    let mut uncapped_share = 1.0;
    for total in totals {
        if total * uncapped_share <= max_share * uncapped_sum || uncapped_share <= max_share * 1.001
        {
            break;
        }
        uncapped_sum -= total;
        uncapped_share -= max_share;
    }
    max_share * uncapped_sum / uncapped_share
}

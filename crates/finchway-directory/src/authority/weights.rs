//! Turns the bandwidth that relays claim into path selection weights.
//!
//! A weight is limited by the relay's capacity tests, by its age and by the rest of the network.

use std::{collections::HashMap, net::IpAddr, sync::Arc};

use itertools::izip;

use crate::{
    RelayRecord, WeightLimit,
    family::FamilyId,
    list::{
        Entry, FAMILY_CAP_FLAG, TEST_RESULT_FLAG, UNTESTED_FLAG, WEIGHT_UNIT, get_unverified_flag,
    },
    time::{HOUR_SECONDS, UnixTime},
};

/// The share of its claim that a new relay gets. It doubles at even steps until `RAMP_HOURS`.
const INITIAL_SHARE: f64 = 0.125;
const RAMP_HOURS: f64 = 7.0 * 24.0;
/// A relay keeps an eighth of its line for its circuits during a test. So a liar gains at most this factor.
const MAX_TESTED_MULTIPLE: f64 = 8.0 / 7.0;
/// Until this share of the relays is tested, as after an authority's first start, the others' cap is a
/// multiple of the median claim, which a minority of relays cannot inflate.
const MIN_TESTED_SHARE: f64 = 2.0 / 3.0;
const MAX_MEDIAN_MULTIPLE: f64 = 32.0;
/// Their cap afterwards is 1 Mbit/s, so that refusing tests gains nothing.
const MAX_UNTESTED_WEIGHT: f64 = 125_000.0;
const MAX_FAMILY_SHARE: f64 = 0.1;
/// In a network of few operators, each may have this multiple of an even share.
const MAX_EVEN_SHARE_MULTIPLE: f64 = 2.0;

#[derive(Clone, Debug)]
pub struct Claim {
    pub record: Arc<RelayRecord>,
    /// In bytes per second.
    pub bandwidth: u64,
    /// The highest of the recent results of capacity tests.
    pub tested_rate: Option<u64>,
    pub first_listed_hour: u32,
    pub flags: u32,
}

impl Claim {
    /// The tested rate, the age and the flags are set when a list is signed.
    pub fn new(record: Arc<RelayRecord>, bandwidth: u64) -> Self {
        Self {
            record,
            bandwidth,
            tested_rate: None,
            first_listed_hour: 0,
            flags: 0,
        }
    }

    /// Returns whether a test supports the whole claim.
    pub fn is_confirmed(&self) -> bool {
        self.compute_tested_limit() >= Some(self.bandwidth as f64)
    }

    pub fn is_address_verified(&self, address: IpAddr) -> bool {
        self.flags & get_unverified_flag(address) == 0
    }

    fn compute_tested_limit(&self) -> Option<f64> {
        Some(MAX_TESTED_MULTIPLE * self.tested_rate? as f64)
    }
}

pub fn assign_weights(claims: &[Claim], now: UnixTime, testing_network: bool) -> Vec<Entry> {
    let untested_limit = compute_untested_limit(claims, testing_network);
    let compute_limit = |claim: &Claim| claim.compute_tested_limit().unwrap_or(untested_limit);
    let mut weights = Vec::from_iter(claims.iter().map(|claim| {
        let share = compute_ramp_share(claim.first_listed_hour, now, testing_network);
        (claim.bandwidth as f64).min(compute_limit(claim)) * share
    }));
    let uncapped_weights = weights.clone();
    if !testing_network && !claims.is_empty() {
        cap_families(claims, &mut weights);
    }
    let list_flags = |claim: &Claim, is_capped: bool| {
        let limit_flag = match claim.tested_rate {
            _ if claim.bandwidth as f64 <= compute_limit(claim) => 0,
            Some(_) => TEST_RESULT_FLAG,
            None => UNTESTED_FLAG,
        };
        claim.flags | limit_flag | if is_capped { FAMILY_CAP_FLAG } else { 0 }
    };
    let entries = izip!(claims, weights, uncapped_weights).map(|(claim, weight, uncapped)| Entry {
        flags: list_flags(claim, weight < uncapped),
        ..Entry::new(
            claim.record.clone(),
            ((weight / WEIGHT_UNIT as f64).round() as u32).max(1),
            claim.first_listed_hour,
        )
    });
    entries.collect()
}

/// Returns why the weight of `entry` is below the relay's claim.
pub fn list_weight_limits(entry: &Entry, now: UnixTime, testing_network: bool) -> Vec<WeightLimit> {
    let share = compute_ramp_share(entry.first_listed_hour, now, testing_network);
    let age = WeightLimit::Age {
        percent: (100.0 * share) as u32,
        remaining_hours: (RAMP_HOURS * share.log(INITIAL_SHARE)).round() as u32,
    };
    let limits = [
        (share < 1.0, age),
        (entry.has_flag(UNTESTED_FLAG), WeightLimit::Untested),
        (entry.has_flag(TEST_RESULT_FLAG), WeightLimit::TestResult),
        (entry.has_flag(FAMILY_CAP_FLAG), WeightLimit::FamilyCap),
    ];
    (limits.into_iter())
        .filter_map(|(applies, limit)| applies.then_some(limit))
        .collect()
}

fn compute_untested_limit(claims: &[Claim], testing_network: bool) -> f64 {
    let tested_claims = claims.iter().filter(|claim| claim.tested_rate.is_some());
    if tested_claims.count() as f64 >= MIN_TESTED_SHARE * claims.len() as f64 {
        MAX_UNTESTED_WEIGHT
    } else if testing_network {
        f64::INFINITY
    } else {
        let bandwidths = claims.iter().map(|claim| claim.bandwidth as f64);
        MAX_MEDIAN_MULTIPLE * find_median(bandwidths.collect())
    }
}

pub fn find_median(mut values: Vec<f64>) -> f64 {
    let middle_index = (values.len() - 1) / 2;
    *values
        .select_nth_unstable_by(middle_index, f64::total_cmp)
        .1
}

fn compute_ramp_share(first_listed_hour: u32, now: UnixTime, testing_network: bool) -> f64 {
    if testing_network {
        return 1.0;
    }
    let age_hours = (now / HOUR_SECONDS).saturating_sub(first_listed_hour.into());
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

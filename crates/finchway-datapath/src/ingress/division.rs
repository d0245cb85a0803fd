//! Divides the bulk part of the downlink among sources: links, and the servers.

use super::{arrivals::CELL_BYTES, bypass::BYPASS_GAIN};

/// A source's demand is a multiple of its peak rate, plus a fraction of the mean share. What it
/// leaves unused is lost until the next division, so only a starting source gets much.
const STEADY_GROWTH: (f64, f64) = (1.06, 0.03);
const START_GROWTH: (f64, f64) = (2.0, 0.4);

/// A bypassing source weighs this many times as much as all others together, and so gets its demand first.
const BYPASS_WEIGHT: f64 = 20.0;

/// However little its flows have sent, a source may move each of them this fast.
const MIN_FLOW_RATE: f64 = 3.0 * CELL_BYTES;

/// What one source asks for. Rates are in wire bytes per second.
#[derive(Clone, Copy, Debug)]
pub(super) struct Claim {
    pub bulk_rate: f64,
    pub peak_bulk_rate: f64,
    pub flow_count: f64,
    /// The sum of the flows' weights.
    pub weight: f64,
    /// A transfer has just started, so `bulk_rate` says little about the demand.
    pub is_starting: bool,
    /// See [`DelaySample::source`](super::downlink::DelaySample::source).
    pub source: usize,
    /// A link's own limit. A share beyond it would stay unused, and keep the downlink's limit from rising.
    pub max_rate: f64,
    /// See [`Bypass`](super::bypass::Bypass).
    pub is_bypassing: bool,
}

/// Returns the fraction of a contended downlink to which each claim is entitled.
fn compute_fractions(claims: &[Claim]) -> Vec<f64> {
    let total_weight: f64 = claims.iter().map(|claim| claim.weight).sum();
    let total_count: f64 = claims.iter().map(|claim| claim.flow_count).sum();
    // As in the scheduler, long transfers keep half of an equal share beside new ones.
    let fractions = claims.iter().map(|claim| match claim.is_bypassing {
        true => BYPASS_WEIGHT,
        false => (claim.weight / total_weight + claim.flow_count / total_count) / 2.0,
    });
    let total_fraction: f64 = fractions.clone().sum();
    fractions
        .map(|fraction| fraction / total_fraction)
        .collect()
}

/// Returns the weighted max-min share of each claim. Together they use `total_rate`.
pub(super) fn divide_rate(total_rate: f64, claims: &[Claim]) -> Vec<f64> {
    let mean_rate = total_rate / claims.len() as f64;
    let mut demands: Vec<_> = (claims.iter().zip(compute_fractions(claims)).enumerate())
        .map(|(index, (claim, fraction))| {
            let (gain, headroom) = if claim.is_starting {
                START_GROWTH
            } else if claim.is_bypassing {
                (BYPASS_GAIN, STEADY_GROWTH.1)
            } else {
                STEADY_GROWTH
            };
            let demand = (gain * claim.peak_bulk_rate + headroom * mean_rate)
                .min(claim.max_rate)
                .max(claim.flow_count * MIN_FLOW_RATE);
            (demand, fraction, index)
        })
        .collect();
    demands.sort_unstable_by(|a, b| (a.0 / a.1).total_cmp(&(b.0 / b.1)));

    let mut shares = vec![0.0; claims.len()];
    let (mut remaining_rate, mut remaining_fraction) = (total_rate, 1.0_f64);
    let mut headroom = 0.0_f64;
    for &(demand, fraction, index) in &demands {
        shares[index] = demand.min(remaining_rate * fraction / remaining_fraction.max(fraction));
        // Sources rarely use their headroom at the same time, so it adds up like independent errors.
        let unused_rate = if shares[index] < demand {
            0.0
        } else {
            (shares[index] - claims[index].bulk_rate).max(0.0)
        };
        remaining_rate -= shares[index] - unused_rate + headroom.hypot(unused_rate) - headroom;
        headroom = headroom.hypot(unused_rate);
        remaining_fraction -= fraction;
    }
    let remaining_rate = (total_rate - shares.iter().sum::<f64>()).max(0.0);
    for (_, fraction, index) in demands {
        shares[index] += remaining_rate * fraction;
    }
    shares
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_source_whose_flows_have_stalled_can_move_each_of_them() {
        let claims = [1e6, 0.0].map(|rate| Claim {
            bulk_rate: rate,
            peak_bulk_rate: rate,
            flow_count: 30.0,
            weight: 30.0,
            is_starting: false,
            source: 0,
            max_rate: f64::INFINITY,
            is_bypassing: false,
        });
        assert!(divide_rate(1e6, &claims)[1] > 30.0 * 2.0 * CELL_BYTES);
    }
}

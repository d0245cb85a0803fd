//! Divides the bulk part of the downlink among sources: links, and each worker's servers.

/// A source's demand is a multiple of its peak rate, plus a fraction of the mean share. What it
/// leaves unused is lost until the next division, so only a starting source gets much.
const STEADY_GROWTH: (f64, f64) = (1.06, 0.03);
const START_GROWTH: (f64, f64) = (2.0, 0.4);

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
}

/// Returns the weighted max-min share of each claim. The shares add up to `total_rate`.
pub(super) fn divide_rate(total_rate: f64, claims: &[Claim]) -> Vec<f64> {
    let total_weight: f64 = claims.iter().map(|claim| claim.weight).sum();
    let total_count: f64 = claims.iter().map(|claim| claim.flow_count).sum();
    let mean_rate = total_rate / claims.len() as f64;
    let mut demands: Vec<_> = (claims.iter().enumerate())
        .map(|(index, claim)| {
            // As in the scheduler, long transfers keep half of an equal share beside new ones.
            let fraction = (claim.weight / total_weight + claim.flow_count / total_count) / 2.0;
            let (gain, headroom) = if claim.is_starting {
                START_GROWTH
            } else {
                STEADY_GROWTH
            };
            let demand = gain * claim.peak_bulk_rate + headroom * mean_rate;
            (demand, fraction, index)
        })
        .collect();
    demands.sort_unstable_by(|a, b| (a.0 / a.1).total_cmp(&(b.0 / b.1)));

    let mut shares = vec![0.0; claims.len()];
    let (mut remaining_rate, mut remaining_fraction) = (total_rate, 1.0_f64);
    for &(demand, fraction, index) in &demands {
        shares[index] = demand.min(remaining_rate * fraction / remaining_fraction.max(fraction));
        remaining_rate -= shares[index];
        remaining_fraction -= fraction;
    }
    for (_, fraction, index) in demands {
        shares[index] += remaining_rate * fraction;
    }
    shares
}

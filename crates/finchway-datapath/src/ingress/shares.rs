//! The node's one division of the downlink, from the latest claims of all workers.

use std::time::{Duration, Instant};

use finchway_scheduler::{MovingAverage, RateMeter};

use super::{
    URGENT_CHANGE,
    division::{Claim, divide_rate},
};

/// The time between two divisions, unless a link starts to send bulk or the limit changes by
/// [`URGENT_CHANGE`].
pub(super) const DIVISION_INTERVAL: Duration = Duration::from_millis(50);

/// Recent low-rate input reserves at most this fraction of the limit. In a surge, it is the start of bulk.
const MAX_LOW_RATE_FRACTION: f64 = 2.0 / 3.0;

/// In a queue, bulk yields this multiple of the low-rate input beyond its mean. The meters show only a part
/// of a surge at first, and its backlog has to drain too. See `journal/crowds.md`.
const SURGE_GAIN: f64 = 2.0;

/// Reserved input leaves bulk this fraction, so that it keeps making progress.
const MIN_BULK_FRACTION: f64 = 0.1;

/// What the links of one worker ask for.
#[derive(Clone, Debug, Default)]
pub(super) struct LinkClaims {
    /// With the socket indexes of their links.
    pub claims: Vec<(usize, Claim)>,
    /// The rate of the worker's input that belongs neither to `claims` nor to servers.
    pub low_rate: f64,
    /// A link has started to send bulk, and has no share yet.
    pub is_urgent: bool,
}

/// The result of a division for one worker.
#[derive(Clone, Debug)]
pub(super) struct LinkShares {
    /// With the socket indexes of their links.
    pub shares: Vec<(usize, f64)>,
    /// The sum and the number of the shares of all workers' links.
    pub total_rate: f64,
    pub total_count: usize,
}

#[derive(Debug)]
pub(super) struct Division {
    claims: Vec<LinkClaims>,
    /// The shares that each worker has not taken yet.
    shares: Vec<Option<LinkShares>>,
    low_rate: MovingAverage,
    /// The downlink holds a queue.
    pub has_queue: bool,
    /// The reserved input, averaged over the time in which it arrives, and over the lag of `low_rate`.
    reserved_rates: [RateMeter; 2],
    source_count: usize,
    divided_rate: f64,
    due_at: Instant,
}

impl Division {
    pub fn new(worker_count: usize, now: Instant) -> Self {
        Self {
            claims: vec![LinkClaims::default(); worker_count],
            shares: vec![None; worker_count],
            low_rate: MovingAverage::new(0.0, Duration::from_millis(800), now),
            has_queue: false,
            reserved_rates: [300, 1800]
                .map(|millis| RateMeter::new(Duration::from_millis(millis), now)),
            source_count: 0,
            divided_rate: 0.0,
            due_at: now,
        }
    }

    /// Returns the number of claims in the latest division.
    pub fn get_source_count(&self) -> usize {
        self.source_count
    }

    /// Returns the fraction of each source's recent low-rate input for which `limit` has room.
    pub fn compute_low_rate_gain(&self, limit: f64) -> f64 {
        (MAX_LOW_RATE_FRACTION * limit / self.get_low_rate()).min(1.0)
    }

    /// See [`Downlink::reserve_input`](super::Downlink::reserve_input).
    pub fn reserve_input(&mut self, wire_bytes: f64, now: Instant) {
        for meter in &mut self.reserved_rates {
            meter.record_amount(wire_bytes, now);
        }
        self.due_at = self.due_at.min(now + DIVISION_INTERVAL / 5);
    }

    pub fn is_due(&self, limit: f64, now: Instant) -> bool {
        now >= self.due_at || (limit / self.divided_rate - 1.0).abs() > URGENT_CHANGE
    }

    pub fn record_claims(&mut self, worker: usize, claims: LinkClaims, now: Instant) {
        if claims.is_urgent {
            self.due_at = now;
        }
        self.claims[worker] = claims;
    }

    /// Divides `limit` among the links and `server_claim`. All servers together send at `server_rate`.
    pub fn divide_limit(
        &mut self,
        limit: f64,
        server_claim: Option<Claim>,
        server_rate: f64,
        is_bypassing: impl Fn(usize) -> bool,
        now: Instant,
    ) {
        (self.due_at, self.divided_rate) = (now + DIVISION_INTERVAL, limit);
        let link_low_rate: f64 = self.claims.iter().map(|worker| worker.low_rate).sum();
        let server_low_rate = server_rate - server_claim.map_or(0.0, |claim| claim.bulk_rate);
        (self.low_rate).record_sample(link_low_rate + server_low_rate, now);
        let link_claims = self.claims.iter().flat_map(|worker| &worker.claims);
        let mut claims = Vec::from_iter(link_claims.map(|&(_, claim)| claim));
        let total_count = claims.len();
        claims.extend(server_claim);
        for claim in &mut claims {
            claim.is_bypassing = is_bypassing(claim.source);
        }
        self.source_count = claims.len();
        let surge_rate = (link_low_rate - self.get_low_rate()).max(0.0) * f64::from(self.has_queue);
        let low_rate = self.get_low_rate() + SURGE_GAIN * surge_rate;
        // `low_rate` includes a steady rate of reservations, so only their increase counts.
        let [recent_rate, earlier_rate] = self
            .reserved_rates
            .each_ref()
            .map(|meter| meter.get_rate(now));
        let reserved_rate = (recent_rate - earlier_rate).max(0.0);
        let bulk_rate = (limit - low_rate.min(MAX_LOW_RATE_FRACTION * limit) - reserved_rate)
            .max(MIN_BULK_FRACTION * limit);
        let shares = divide_rate(bulk_rate, &claims);
        let total_rate = shares[..total_count].iter().sum();
        let mut shares = shares.into_iter();
        for (worker, result) in self.claims.iter().zip(&mut self.shares) {
            let sockets = worker.claims.iter().map(|&(socket, _)| socket);
            *result = Some(LinkShares {
                shares: sockets.zip(&mut shares).collect(),
                total_rate,
                total_count,
            });
        }
    }

    /// Returns `None` if `worker` has the result of the latest division already.
    pub fn take_shares(&mut self, worker: usize) -> Option<LinkShares> {
        self.shares[worker].take()
    }

    fn get_low_rate(&self) -> f64 {
        self.low_rate.get_average().max(0.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: f64 = 1e6;
    const CLAIM: Claim = Claim {
        bulk_rate: LIMIT,
        peak_bulk_rate: LIMIT,
        flow_count: 1.0,
        weight: 1.0,
        is_starting: false,
        source: 0,
        max_rate: f64::INFINITY,
        is_bypassing: false,
    };

    #[test]
    fn shares_and_low_rates_fit_the_limit_after_a_surge() {
        let (started_at, low_rate) = (Instant::now(), 2.0 * LIMIT);
        let mut division = Division::new(1, started_at);
        let claims = LinkClaims {
            claims: vec![(0, CLAIM)],
            low_rate,
            is_urgent: false,
        };
        division.record_claims(0, claims, started_at);
        for index in 1..200 {
            division.divide_limit(
                LIMIT,
                None,
                0.0,
                |_| false,
                started_at + index * DIVISION_INTERVAL,
            );
        }
        let share = division.take_shares(0).unwrap().total_rate;
        assert!(share + division.compute_low_rate_gain(LIMIT) * low_rate < 1.01 * LIMIT);
    }

    #[test]
    fn bulk_yields_to_a_surge_at_once_only_in_a_queue() {
        let [quiet_share, queued_share] = [false, true].map(|has_queue| {
            let now = Instant::now();
            let mut division = Division::new(1, now);
            let claims = LinkClaims {
                claims: vec![(0, CLAIM)],
                low_rate: 0.25 * LIMIT,
                is_urgent: false,
            };
            division.record_claims(0, claims, now);
            division.has_queue = has_queue;
            division.divide_limit(LIMIT, None, 0.0, |_| false, now + DIVISION_INTERVAL);
            division.take_shares(0).unwrap().total_rate / LIMIT
        });
        assert!(
            quiet_share > 0.95 && queued_share < 0.6,
            "bulk has {quiet_share} and {queued_share} of the limit"
        );
    }

    #[test]
    fn bulk_yields_at_once_to_a_burst_of_reservations_but_not_to_a_steady_rate() {
        let mut now = Instant::now();
        let mut division = Division::new(1, now);
        let claims = LinkClaims {
            claims: vec![(0, CLAIM)],
            ..LinkClaims::default()
        };
        division.record_claims(0, claims, now);
        let mut compute_share = |reserved_bytes| {
            now += DIVISION_INTERVAL;
            division.reserve_input(reserved_bytes, now);
            division.divide_limit(LIMIT, None, 0.0, |_| false, now);
            division.take_shares(0).unwrap().total_rate / LIMIT
        };
        let steady_share = (0..200).map(|_| compute_share(10e3)).last().unwrap();
        let shares = [steady_share, compute_share(200e3), compute_share(10e6)];
        assert!(
            shares[0] > 0.97 && shares[1] < 0.6 && shares[2] > 0.09,
            "{shares:?}"
        );
    }

    #[test]
    fn shares_do_not_depend_on_the_worker_count() {
        let now = Instant::now();
        let [expected, actual] = [1, 16].map(|worker_count| {
            let mut division = Division::new(worker_count, now);
            for worker in 0..worker_count {
                let claims = (worker..20).step_by(worker_count).map(|socket| {
                    let weight = 1.0 + socket as f64;
                    (socket, Claim { weight, ..CLAIM })
                });
                let claims = LinkClaims {
                    claims: claims.collect(),
                    ..LinkClaims::default()
                };
                division.record_claims(worker, claims, now);
            }
            division.divide_limit(LIMIT, Some(CLAIM), LIMIT, |_| false, now);
            let mut shares = Vec::from_iter((0..worker_count).flat_map(|worker| {
                let result = division.take_shares(worker).unwrap();
                (result.shares.into_iter())
                    .map(move |(socket, share)| (socket, share.round(), result.total_rate.round()))
            }));
            shares.sort_by_key(|&(socket, ..)| socket);
            shares
        });
        assert_eq!((actual.len(), actual), (20, expected));
    }
}

//! Limits the datagrams to hosts that do not answer. Unlike TCP, UDP needs no consent of its receiver.
//! Nor can a receiver slow its sender, so a flow whose server sends too much is closed.

use std::{
    mem,
    net::IpAddr,
    num::NonZero,
    time::{Duration, Instant},
};

use finchway_scheduler::TokenBucket;
use ipnet::IpNet;
use lru::LruCache;
use parking_lot::Mutex;

/// How long an answer confirms that the destination accepts the flow.
const CONFIRMATION_LIFETIME: Duration = Duration::from_secs(10);

/// In datagrams, for one unconfirmed flow. The burst covers a handshake and its retransmissions.
const FLOW_BURST: f64 = 10.0;
const FLOW_RATE: f64 = 1.0;

/// In datagrams per second, for all unconfirmed flows to one /24 or /48, since flows cost nothing.
const NETWORK_RATE: f64 = 50.0;

/// Evicting a network's bucket takes this many flows to other networks, and gains one burst.
const MAX_NETWORKS: NonZero<usize> = NonZero::new(16 * 1024).unwrap();

/// A flow that drops most of its server's bytes for this long is closed, since they fill the downlink.
const OVERLOAD_DURATION: Duration = Duration::from_secs(5);

/// Drops that are further apart belong to separate bursts.
const MAX_DROP_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct OverloadDetector {
    /// The sent and the dropped bytes at the previous check.
    counts: (u64, u64),
    period: Option<DropPeriod>,
}

struct DropPeriod {
    started_at: Instant,
    dropped_at: Instant,
    initial_counts: (u64, u64),
}

pub struct NetworkLimits(Mutex<LruCache<IpNet, TokenBucket>>);

pub struct FlowLimit {
    network: IpNet,
    bucket: TokenBucket,
    answer_time: Option<Instant>,
}

impl Default for NetworkLimits {
    fn default() -> Self {
        Self(Mutex::new(LruCache::sparse(MAX_NETWORKS)))
    }
}

impl FlowLimit {
    pub fn new(destination: IpAddr, now: Instant) -> Self {
        let prefix_length = if destination.is_ipv4() { 24 } else { 48 };
        Self {
            network: IpNet::new_assert(destination, prefix_length).trunc(),
            bucket: TokenBucket::new(FLOW_RATE, FLOW_BURST, now),
            answer_time: None,
        }
    }

    pub fn record_answer(&mut self, now: Instant) {
        self.answer_time = Some(now);
    }

    /// Returns whether one datagram may be sent, and counts it.
    pub fn try_send(&mut self, networks: &NetworkLimits, now: Instant) -> bool {
        if (self.answer_time).is_some_and(|time| now - time < CONFIRMATION_LIFETIME) {
            return true;
        }
        let create_bucket = || TokenBucket::new(NETWORK_RATE, NETWORK_RATE, now);
        self.bucket.try_charge_tokens(1.0, now)
            && (networks.0.lock())
                .get_or_insert_mut(self.network, create_bucket)
                .try_charge_tokens(1.0, now)
    }
}

impl OverloadDetector {
    /// Takes a flow's totals. Call it more often than [`MAX_DROP_INTERVAL`].
    pub fn is_overloaded(&mut self, sent_bytes: u64, dropped_bytes: u64, now: Instant) -> bool {
        let previous_counts = mem::replace(&mut self.counts, (sent_bytes, dropped_bytes));
        if dropped_bytes == previous_counts.1 {
            (self.period).take_if(|period| now - period.dropped_at >= MAX_DROP_INTERVAL);
            return false;
        }
        let period = self.period.get_or_insert(DropPeriod {
            started_at: now,
            dropped_at: now,
            initial_counts: previous_counts,
        });
        period.dropped_at = now;
        let period = (self.period).take_if(|period| now - period.started_at >= OVERLOAD_DURATION);
        period.is_some_and(|DropPeriod { initial_counts, .. }| {
            dropped_bytes - initial_counts.1 > sent_bytes - initial_counts.0
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_sent(flow: &mut FlowLimit, networks: &NetworkLimits, now: Instant) -> usize {
        (0..1000).filter(|_| flow.try_send(networks, now)).count()
    }

    #[test]
    fn only_a_recent_answer_lifts_the_limit_of_a_flow() {
        let (networks, start_time) = (NetworkLimits::default(), Instant::now());
        let mut flow = FlowLimit::new([192, 0, 2, 1].into(), start_time);
        assert_eq!(count_sent(&mut flow, &networks, start_time), 10);
        let answer_time = start_time + Duration::from_millis(2500);
        assert_eq!(count_sent(&mut flow, &networks, answer_time), 2);
        flow.record_answer(answer_time);
        assert_eq!(count_sent(&mut flow, &networks, answer_time), 1000);
        let expiry_time = answer_time + CONFIRMATION_LIFETIME;
        assert_eq!(count_sent(&mut flow, &networks, expiry_time), 10);
    }

    #[test]
    fn only_lasting_drops_of_most_bytes_are_an_overload() {
        // Each check is half a second after the previous one, and follows 1,000 sent bytes.
        for (drop_period, dropped_bytes, expected) in [
            (1, 2000, Some(10)),
            (1, 500, None),
            (16, 100_000, None),
            (4, 100_000, None),
        ] {
            let (mut detector, start_time) = (OverloadDetector::default(), Instant::now());
            let index = (0..100).find(|index| {
                let now = start_time + Duration::from_millis(500 * index);
                let dropped_bytes = (1 + index / drop_period) * dropped_bytes;
                detector.is_overloaded((1 + index) * 1000, dropped_bytes, now)
            });
            assert_eq!(
                index, expected,
                "{dropped_bytes} bytes per {drop_period} checks"
            );
        }
    }

    #[test]
    fn unconfirmed_flows_to_one_network_share_a_limit() {
        let (networks, now) = (NetworkLimits::default(), Instant::now());
        for pattern in ["192.0.2.N", "198.51.100.N", "2001:db8:0:N::1"] {
            let counts = (0..100).map(|index| {
                let address = pattern.replace('N', &index.to_string()).parse().unwrap();
                count_sent(&mut FlowLimit::new(address, now), &networks, now)
            });
            assert_eq!(counts.sum::<usize>(), 50, "{pattern}");
        }
    }
}

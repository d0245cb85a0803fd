//! A counted resource of which no single holder can take all.

use std::{
    collections::{HashMap, hash_map::Entry},
    net::IpAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use finchway_protocol::{identity::Identity, reason::RefusalReason};
use finchway_transport::Reservation;
use ipnet::IpNet;
use parking_lot::Mutex;

use super::capacity::Limit;
use crate::source_port::LowPortClass;

/// A holder may have this multiple of the units that stay free, so alone it gets 7/8 of a pool.
///
/// The rule needs no count of competitors and never takes a unit back; see `journal/admission.md`.
const SHARE_FACTOR: usize = 7;

pub const UNIT_WEIGHT: usize = 10;
pub const TENTH_WEIGHT: usize = 1;

/// Who a unit is charged to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Holder {
    Network(IpNet),
    /// The handshakes beyond a network's limit, which must authenticate a listed relay.
    RelayHandshakes(IpNet),
    /// The links that such handshakes have opened, by the first half of the relay's identity.
    Relay([u8; 16]),
    /// An endpoint's connections beyond a network's limit, from the ports that refused exits use.
    LowPorts(IpNet, LowPortClass),
    /// One connection or circuit.
    Unique(u64),
}

impl Holder {
    /// Groups IPv6 addresses by /48, since one subscriber may have that many.
    pub fn from_address(address: IpAddr) -> Self {
        let address = address.to_canonical();
        let prefix_length = if address.is_ipv4() { 32 } else { 48 };
        Self::Network(IpNet::new_assert(address, prefix_length).trunc())
    }

    pub fn from_identity(identity: &Identity) -> Self {
        Self::Relay(std::array::from_fn(|index| identity.0[index]))
    }

    /// Returns the holder of this network's handshakes beyond its limit.
    pub fn to_relay_handshakes(self) -> Self {
        match self {
            Self::Network(network) => Self::RelayHandshakes(network),
            holder => holder,
        }
    }

    /// Returns the holder of this network's connection from `source_port` beyond its limit, if any.
    pub fn to_low_ports(self, source_port: u16) -> Option<Self> {
        match self {
            Self::Network(network) => Some(Self::LowPorts(
                network,
                LowPortClass::from_port(source_port)?,
            )),
            _ => None,
        }
    }

    pub fn create_unique() -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        Self::Unique(NEXT_ID.fetch_add(1, Ordering::Relaxed))
    }
}

/// A pool's counts at one instant, as they concern one requester.
#[derive(Clone, Copy, Debug, Default)]
pub struct PoolUsage {
    pub lease_count: usize,
    total_weight: usize,
    /// The requester's part of `total_weight`. `None` if the requester may take all of the pool.
    held_weight: Option<usize>,
}

impl PoolUsage {
    /// Returns the used units, rounded up.
    pub fn get_used_count(self) -> usize {
        self.total_weight.div_ceil(UNIT_WEIGHT)
    }

    /// Returns the units that tenths use, rounded up.
    pub fn get_fractional_count(self) -> usize {
        self.count_tenths().div_ceil(UNIT_WEIGHT)
    }

    /// Returns the number of leases of a whole unit.
    pub fn get_whole_count(self) -> usize {
        self.lease_count - self.count_tenths()
    }

    /// Returns the units that the requester uses, rounded up.
    pub fn get_held_count(self) -> usize {
        self.held_weight.unwrap_or(0).div_ceil(UNIT_WEIGHT)
    }

    pub fn ignore_holder(self) -> Self {
        Self {
            held_weight: None,
            ..self
        }
    }

    /// Returns the counts after the requester has got one more lease.
    pub fn add_lease(self, weight: usize) -> Self {
        Self {
            lease_count: self.lease_count + 1,
            total_weight: self.total_weight + weight,
            held_weight: self.held_weight.map(|held_weight| held_weight + weight),
        }
    }

    /// Returns the counts without one of the requester's leases.
    pub fn remove_lease(self, weight: usize) -> Self {
        Self {
            lease_count: self.lease_count - 1,
            total_weight: self.total_weight - weight,
            held_weight: self.held_weight.map(|held_weight| held_weight - weight),
        }
    }

    /// As [`Self::check_room`] for one unit, without a fixed maximum per holder.
    pub fn check_unit(self, limit: Limit) -> Result<(), RefusalReason> {
        self.check_room(UNIT_WEIGHT, limit, usize::MAX)
    }

    /// Checks that `weight` more fits `limit` and the requester's share. The reason is `PeerShare` only
    /// if the requester has its maximum or most of the used units; otherwise many have filled the pool.
    pub fn check_room(
        self,
        weight: usize,
        limit: Limit,
        max_per_holder: usize,
    ) -> Result<(), RefusalReason> {
        let free_weight = (limit.count.saturating_mul(UNIT_WEIGHT))
            .checked_sub(self.total_weight + weight)
            .ok_or(limit.reason)?;
        let max_weight = max_per_holder.saturating_mul(UNIT_WEIGHT);
        let share = (free_weight.saturating_mul(SHARE_FACTOR).min(max_weight)).max(UNIT_WEIGHT);
        match self.held_weight.filter(|held| held + weight > share) {
            None => Ok(()),
            Some(held) if 2 * held > self.total_weight || held >= max_weight => {
                Err(RefusalReason::PeerShare)
            }
            Some(_) => Err(limit.reason),
        }
    }

    fn count_tenths(self) -> usize {
        (self.lease_count * UNIT_WEIGHT - self.total_weight) / (UNIT_WEIGHT - TENTH_WEIGHT)
    }
}

/// A clone shares the units.
#[derive(Clone, Default)]
pub struct Pool(Arc<Mutex<Counters>>);

#[derive(Default)]
struct Counters {
    lease_count: usize,
    total_weight: usize,
    by_holder: HashMap<Holder, usize>,
}

/// One unit of a [`Pool`], or a tenth of one, which is free again when this is dropped.
pub struct Lease {
    counters: Arc<Mutex<Counters>>,
    holder: Option<Holder>,
    weight: usize,
}

impl Pool {
    pub fn get_usage(&self, requester: Option<Holder>) -> PoolUsage {
        self.0.lock().get_usage(requester)
    }

    /// Returns the used units, rounded up.
    pub fn get_used_count(&self) -> usize {
        self.get_usage(None).get_used_count()
    }

    /// Takes `weight` without any check.
    pub fn create_lease(&self, holder: Option<Holder>, weight: usize) -> Lease {
        self.insert_lease(&mut self.0.lock(), holder, weight)
    }

    /// Takes one unit within `limit`, and within the share of `holder` if there is one.
    pub fn acquire_lease(
        &self,
        holder: Option<Holder>,
        limit: Limit,
    ) -> Result<Lease, RefusalReason> {
        let counters = &mut *self.0.lock();
        counters.get_usage(holder).check_unit(limit)?;
        Ok(self.insert_lease(counters, holder, UNIT_WEIGHT))
    }

    fn insert_lease(
        &self,
        counters: &mut Counters,
        holder: Option<Holder>,
        weight: usize,
    ) -> Lease {
        counters.lease_count += 1;
        counters.add_weight(holder, weight);
        Lease {
            counters: self.0.clone(),
            holder,
            weight,
        }
    }
}

impl Counters {
    fn get_usage(&self, requester: Option<Holder>) -> PoolUsage {
        PoolUsage {
            lease_count: self.lease_count,
            total_weight: self.total_weight,
            held_weight: requester.map(|holder| self.by_holder.get(&holder).copied().unwrap_or(0)),
        }
    }

    fn add_weight(&mut self, holder: Option<Holder>, weight: usize) {
        self.total_weight += weight;
        if let Some(holder) = holder {
            *self.by_holder.entry(holder).or_default() += weight;
        }
    }

    fn remove_weight(&mut self, holder: Option<Holder>, weight: usize) {
        self.total_weight -= weight;
        if let Some(holder) = holder
            && let Entry::Occupied(entry) = self
                .by_holder
                .entry(holder)
                .and_modify(|held_weight| *held_weight -= weight)
            && *entry.get() == 0
        {
            entry.remove();
        }
    }
}

impl Lease {
    pub fn is_whole(&self) -> bool {
        self.weight == UNIT_WEIGHT
    }

    pub fn get_holder(&self) -> Option<Holder> {
        self.holder
    }

    /// Makes a tenth a whole unit, without any check.
    pub fn grow_to_unit(&mut self) {
        (self.counters.lock()).add_weight(self.holder, UNIT_WEIGHT - self.weight);
        self.weight = UNIT_WEIGHT;
    }

    pub fn shrink_to_tenth(&mut self) {
        (self.counters.lock()).remove_weight(self.holder, self.weight - TENTH_WEIGHT);
        self.weight = TENTH_WEIGHT;
    }
}

impl Reservation for Lease {}

impl Drop for Lease {
    fn drop(&mut self) {
        let mut counters = self.counters.lock();
        counters.lease_count -= 1;
        counters.remove_weight(self.holder, self.weight);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn acquire_all(pool: &Pool, holder: Option<Holder>, capacity: usize) -> Vec<Lease> {
        let limit = Limit::new(capacity, RefusalReason::Bandwidth);
        std::iter::from_fn(|| pool.acquire_lease(holder, limit).ok()).collect()
    }

    #[test]
    fn each_greedy_holder_leaves_an_eighth_of_the_remainder() {
        let pool = Pool::default();
        let leases = [(); 3].map(|()| acquire_all(&pool, Some(Holder::create_unique()), 25_600));
        assert_eq!(leases.each_ref().map(Vec::len), [22_400, 2_800, 350]);
        assert_eq!(acquire_all(&pool, None, 25_600).len(), 50);

        drop(leases);
        assert_eq!(pool.get_used_count(), 0);
        assert!(pool.0.lock().by_holder.is_empty());
    }

    #[test]
    fn shares_become_equal_as_leases_end() {
        let (pool, holders) = (
            Pool::default(),
            [(); 3].map(|()| Some(Holder::create_unique())),
        );
        let mut leases = holders.map(|holder| acquire_all(&pool, holder, 1000));
        for index in (0..3).cycle().take(3000) {
            leases[index].pop();
            for (holder, leases) in holders.into_iter().zip(&mut leases) {
                leases.extend(acquire_all(&pool, holder, 1000));
            }
        }
        let counts = leases.each_ref().map(Vec::len);
        assert!(
            counts.iter().all(|count| (305..=333).contains(count)),
            "{counts:?}"
        );
    }

    #[test]
    fn the_last_unit_goes_only_to_a_new_holder() {
        let pool = Pool::default();
        let [first, second] = [(); 2].map(|()| Some(Holder::create_unique()));
        let _leases = acquire_all(&pool, first, 4);
        let find_reason = |holder, count| {
            let limit = Limit::new(count, RefusalReason::Bandwidth);
            pool.get_usage(holder).check_unit(limit).err()
        };
        assert_eq!(find_reason(first, 4), Some(RefusalReason::PeerShare));
        let _lease = acquire_all(&pool, second, 4);
        assert_eq!(find_reason(None, 4), Some(RefusalReason::Bandwidth));
        assert_eq!(find_reason(None, 2), Some(RefusalReason::Bandwidth));
    }

    #[test]
    fn addresses_of_one_subscriber_are_one_holder() {
        let parse_holder = |text: &str| Holder::from_address(text.parse().unwrap());
        assert_eq!(parse_holder("192.0.2.1"), parse_holder("::ffff:192.0.2.1"));
        assert_ne!(
            parse_holder("::ffff:192.0.2.1"),
            parse_holder("::ffff:192.0.2.2")
        );
        assert_eq!(
            parse_holder("2001:db8:1:1::1"),
            parse_holder("2001:db8:1:2::2")
        );
        assert_ne!(parse_holder("2001:db8:1::1"), parse_holder("2001:db8:2::1"));
    }
}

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

use crate::source_port::LowPortClass;

/// A holder may have this multiple of the units that stay free, so alone it gets 7/8 of a pool.
///
/// The rule needs no count of competitors and never takes a unit back; see `journal/admission.md`.
const SHARE_FACTOR: usize = 7;

const UNIT_WEIGHT: usize = 10;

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

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortage {
    /// The pool is full, or many holders together have nearly filled it.
    Capacity,
    /// The holder has its maximum or most of the used units, and the free ones are kept for others.
    Share,
}

impl Shortage {
    /// `limit_reason` names what set the pool's capacity.
    pub fn to_reason(self, limit_reason: RefusalReason) -> RefusalReason {
        match self {
            Self::Capacity => limit_reason,
            Self::Share => RefusalReason::PeerShare,
        }
    }
}

/// A clone shares the units.
#[derive(Clone, Default)]
pub struct Pool(Arc<Mutex<Usage>>);

#[derive(Default)]
struct Usage {
    lease_count: usize,
    total_weight: usize,
    by_holder: HashMap<Holder, usize>,
}

/// One unit of a [`Pool`], or a tenth of one, which is free again when this is dropped.
pub struct Lease {
    usage: Arc<Mutex<Usage>>,
    holder: Option<Holder>,
    weight: usize,
}

impl Pool {
    /// Takes one of `capacity` units. Without a `holder`, only `capacity` applies.
    pub fn acquire_lease(
        &self,
        holder: Option<Holder>,
        capacity: usize,
        max_per_holder: usize,
    ) -> Result<Lease, Shortage> {
        self.acquire_weight(holder, UNIT_WEIGHT, capacity, max_per_holder)
    }

    pub fn acquire_tenth(
        &self,
        holder: Option<Holder>,
        capacity: usize,
    ) -> Result<Lease, Shortage> {
        self.acquire_weight(holder, UNIT_WEIGHT / 10, capacity, capacity)
    }

    /// Returns the used units, rounded up.
    pub fn get_used_count(&self) -> usize {
        self.0.lock().total_weight.div_ceil(UNIT_WEIGHT)
    }

    /// Returns the units that tenths use, rounded up.
    pub fn get_fractional_count(&self) -> usize {
        self.0.lock().count_tenths().div_ceil(UNIT_WEIGHT)
    }

    /// Returns the number of leases of a whole unit.
    pub fn get_whole_count(&self) -> usize {
        let usage = self.0.lock();
        usage.lease_count - usage.count_tenths()
    }

    /// Returns the units that `holder` uses, rounded up.
    pub fn get_held_count(&self, holder: Holder) -> usize {
        let weight = self.0.lock().by_holder.get(&holder).copied();
        weight.unwrap_or(0).div_ceil(UNIT_WEIGHT)
    }

    pub fn get_lease_count(&self) -> usize {
        self.0.lock().lease_count
    }

    fn acquire_weight(
        &self,
        holder: Option<Holder>,
        weight: usize,
        capacity: usize,
        max_per_holder: usize,
    ) -> Result<Lease, Shortage> {
        let mut usage = self.0.lock();
        usage.add_weight(holder, weight, capacity, max_per_holder)?;
        usage.lease_count += 1;
        Ok(Lease {
            usage: self.0.clone(),
            holder,
            weight,
        })
    }
}

impl Usage {
    fn count_tenths(&self) -> usize {
        (self.lease_count * UNIT_WEIGHT - self.total_weight) / (UNIT_WEIGHT - 1)
    }

    fn add_weight(
        &mut self,
        holder: Option<Holder>,
        weight: usize,
        capacity: usize,
        max_per_holder: usize,
    ) -> Result<(), Shortage> {
        let free_weight = capacity
            .saturating_mul(UNIT_WEIGHT)
            .checked_sub(self.total_weight + weight);
        let free_weight = free_weight.ok_or(Shortage::Capacity)?;
        if let Some(holder) = holder {
            let max_weight = max_per_holder.saturating_mul(UNIT_WEIGHT);
            let share = free_weight
                .saturating_mul(SHARE_FACTOR)
                .min(max_weight)
                .max(UNIT_WEIGHT);
            let held_weight = self.by_holder.entry(holder).or_default();
            if *held_weight + weight > share {
                let is_dominant =
                    2 * *held_weight > self.total_weight || *held_weight >= max_weight;
                return Err(if is_dominant {
                    Shortage::Share
                } else {
                    Shortage::Capacity
                });
            }
            *held_weight += weight;
        }
        self.total_weight += weight;
        Ok(())
    }
}

impl Lease {
    pub fn is_whole(&self) -> bool {
        self.weight == UNIT_WEIGHT
    }

    /// Makes a tenth a whole unit, under the rules for a new lease.
    pub fn grow_to_unit(&mut self, capacity: usize) -> Result<(), Shortage> {
        self.usage
            .lock()
            .add_weight(self.holder, UNIT_WEIGHT - self.weight, capacity, capacity)?;
        self.weight = UNIT_WEIGHT;
        Ok(())
    }
}

impl Reservation for Lease {}

impl Drop for Lease {
    fn drop(&mut self) {
        let mut usage = self.usage.lock();
        usage.lease_count -= 1;
        usage.total_weight -= self.weight;
        if let Some(holder) = self.holder
            && let Entry::Occupied(entry) = usage
                .by_holder
                .entry(holder)
                .and_modify(|weight| *weight -= self.weight)
            && *entry.get() == 0
        {
            entry.remove();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn acquire_all(pool: &Pool, holder: Option<Holder>, capacity: usize) -> Vec<Lease> {
        std::iter::from_fn(|| pool.acquire_lease(holder, capacity, usize::MAX).ok()).collect()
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
        assert_eq!(pool.acquire_lease(first, 4, 4).err(), Some(Shortage::Share));
        let _lease = pool.acquire_lease(second, 4, 4).unwrap();
        assert_eq!(
            pool.acquire_lease(None, 4, 4).err(),
            Some(Shortage::Capacity)
        );
        assert_eq!(
            pool.acquire_lease(None, 2, 4).err(),
            Some(Shortage::Capacity)
        );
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

//! A counted resource of which no single holder can take all.

use std::{
    collections::{HashMap, hash_map::Entry},
    net::IpAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use finchway_protocol::reason::RefusalReason;
use ipnet::IpNet;
use parking_lot::Mutex;

/// A holder may have this multiple of the units that stay free, so alone it gets 7/8 of a pool.
///
/// The rule needs no count of competitors and never takes a unit back; see `journal/admission.md`.
const SHARE_FACTOR: usize = 7;

/// Who a unit is charged to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Holder {
    Network(IpNet),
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

#[derive(Default)]
pub struct Pool(Arc<Mutex<Usage>>);

#[derive(Default)]
struct Usage {
    total: usize,
    by_holder: HashMap<Holder, usize>,
}

/// One unit of a [`Pool`], which is free again when this is dropped.
pub struct Lease {
    usage: Arc<Mutex<Usage>>,
    holder: Option<Holder>,
}

impl Pool {
    /// Takes one of `capacity` units. Without a `holder`, only `capacity` applies.
    pub fn acquire_lease(
        &self,
        holder: Option<Holder>,
        capacity: usize,
        max_per_holder: usize,
    ) -> Result<Lease, Shortage> {
        let mut usage = self.0.lock();
        let free_count = capacity
            .checked_sub(usage.total + 1)
            .ok_or(Shortage::Capacity)?;
        if let Some(holder) = holder {
            let share = free_count
                .saturating_mul(SHARE_FACTOR)
                .clamp(1, max_per_holder);
            let total = usage.total;
            let held_count = usage.by_holder.entry(holder).or_default();
            if *held_count >= share {
                let is_dominant = 2 * *held_count > total || *held_count >= max_per_holder;
                return Err(if is_dominant {
                    Shortage::Share
                } else {
                    Shortage::Capacity
                });
            }
            *held_count += 1;
        }
        usage.total += 1;
        Ok(Lease {
            usage: self.0.clone(),
            holder,
        })
    }

    pub fn get_used_count(&self) -> usize {
        self.0.lock().total
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let mut usage = self.usage.lock();
        usage.total -= 1;
        if let Some(holder) = self.holder
            && let Entry::Occupied(entry) = usage
                .by_holder
                .entry(holder)
                .and_modify(|count| *count -= 1)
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

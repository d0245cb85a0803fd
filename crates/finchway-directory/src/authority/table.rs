//! The relays that an authority has found reachable, and when each is tested next.

use std::{
    collections::HashMap,
    io,
    net::IpAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use finchway_protocol::identity::Identity;
use ipnet::IpNet;

use super::weights::Claim;
use crate::{
    DirectorySettings, RelayRecord,
    address::{NetworkCounts, get_host_network, get_subnet},
    descriptor::Descriptor,
    list::{Entry, MAX_RELAYS},
    time::{HOUR_SECONDS, Timing, UnixTime, add_jitter},
};

const MAX_CONSECUTIVE_FAILURES: u32 = 3;
const MAX_RELAYS_PER_HOST: usize = 8;
const MAX_RELAYS_PER_SUBNET: usize = 1024;
/// A relay that returns within this time continues its weight ramp.
const AGE_RETENTION: Duration = Duration::from_hours(72);

pub struct RelayTable {
    timing: Timing,
    testing_network: bool,
    relays: HashMap<Identity, ReachableRelay>,
    network_counts: NetworkCounts,
    unlisted_relays: HashMap<Identity, UnlistedRelay>,
    /// The number of successful tests of all relays.
    success_count: u64,
}

struct ReachableRelay {
    claim: Claim,
    tested_address: IpAddr,
    /// `None` while a test is in progress.
    next_test_time: Option<Instant>,
    failure_count: u32,
    /// The table's `success_count` at the end of this relay's last test.
    last_success_count: u64,
}

struct UnlistedRelay {
    first_listed_hour: u32,
    unlisted_time: Instant,
}

impl RelayTable {
    pub fn new(settings: &DirectorySettings) -> Self {
        Self {
            timing: settings.get_timing(),
            testing_network: settings.testing_network,
            relays: HashMap::new(),
            network_counts: NetworkCounts::default(),
            unlisted_relays: HashMap::new(),
            success_count: 0,
        }
    }

    pub fn get_relay_count(&self) -> usize {
        self.relays.len()
    }

    pub fn get_claims(&self) -> Vec<Claim> {
        self.relays
            .values()
            .map(|relay| relay.claim.clone())
            .collect()
    }

    /// Returns the relays whose test is due. The caller records a result for each.
    pub fn take_due_relays(&mut self, now: Instant) -> Vec<Arc<RelayRecord>> {
        let due_relays = self.relays.values_mut().filter_map(|relay| {
            relay.next_test_time.take_if(|time| *time <= now)?;
            Some(relay.claim.record.clone())
        });
        due_relays.collect()
    }

    /// Inserts or updates a relay that answered at `tested_address`. Fails if a limit is reached.
    pub fn record_success(
        &mut self,
        descriptor: Descriptor,
        tested_address: IpAddr,
        now: Instant,
        unix_time: UnixTime,
    ) -> io::Result<()> {
        let identity = descriptor.record.identity;
        self.check_limits(&identity, tested_address)?;
        let previous_claim = self.remove_relay(&identity);
        let first_listed_hour = (previous_claim.as_ref().map(|claim| claim.first_listed_hour))
            .or_else(|| Some(self.unlisted_relays.remove(&identity)?.first_listed_hour))
            .unwrap_or((unix_time / HOUR_SECONDS) as u32);
        // An unchanged record stays shared with the lists.
        let record = (previous_claim.map(|claim| claim.record))
            .filter(|record| **record == descriptor.record)
            .unwrap_or_else(|| Arc::new(descriptor.record));

        self.success_count += 1;
        let test_interval = 2 * self.timing.get_update_interval(self.relays.len());
        let relay = ReachableRelay {
            claim: Claim {
                record,
                bandwidth: descriptor.bandwidth,
                first_listed_hour,
            },
            tested_address,
            next_test_time: Some(now + add_jitter(test_interval)),
            failure_count: 0,
            last_success_count: self.success_count,
        };
        self.relays.insert(identity, relay);
        for (network, _) in get_network_limits(tested_address) {
            self.network_counts.increment_count(network);
        }
        Ok(())
    }

    /// Unlists the relay after `MAX_CONSECUTIVE_FAILURES`.
    ///
    /// A failure counts only if another relay has passed since this relay's last test. Otherwise an
    /// outage of the authority's own network would empty its list.
    pub fn record_failure(&mut self, identity: &Identity, now: Instant) {
        let Some(relay) = self.relays.get_mut(identity) else {
            return;
        };
        relay.failure_count += u32::from(relay.last_success_count != self.success_count);
        relay.last_success_count = self.success_count;
        relay.next_test_time = Some(now + add_jitter(3 * self.timing.epoch));
        if relay.failure_count >= MAX_CONSECUTIVE_FAILURES {
            tracing::info!("relay {identity:.8} is unreachable and is no longer listed");
            self.unlist_relay(identity, now);
        }
    }

    pub fn unlist_relay(&mut self, identity: &Identity, now: Instant) {
        if let Some(Claim {
            first_listed_hour, ..
        }) = self.remove_relay(identity)
            && self.unlisted_relays.len() < MAX_RELAYS
        {
            self.unlisted_relays.insert(
                *identity,
                UnlistedRelay {
                    first_listed_hour,
                    unlisted_time: now,
                },
            );
        }
    }

    /// Moves the start of each relay's weight ramp back to that in `entries`, if that is earlier.
    pub fn adopt_ages<'a>(&mut self, entries: impl Iterator<Item = &'a Entry>) {
        for entry in entries {
            if let Some(ReachableRelay { claim, .. }) = self.relays.get_mut(&entry.record.identity)
            {
                claim.first_listed_hour = claim.first_listed_hour.min(entry.first_listed_hour);
            }
        }
    }

    pub fn forget_expired_ages(&mut self, now: Instant) {
        self.unlisted_relays
            .retain(|_, relay| now < relay.unlisted_time + AGE_RETENTION);
    }

    fn check_limits(&self, identity: &Identity, address: IpAddr) -> io::Result<()> {
        let previous_address = self.relays.get(identity).map(|relay| relay.tested_address);
        if previous_address.is_none() && self.relays.len() >= MAX_RELAYS {
            return Err(io::Error::other(format!(
                "the list has reached its limit of {MAX_RELAYS} relays"
            )));
        }
        for (network, max_relays) in get_network_limits(address) {
            let is_counted = previous_address.is_some_and(|address| network.contains(&address));
            if !self.testing_network
                && !is_counted
                && self.network_counts.get_count(network) >= max_relays
            {
                return Err(io::Error::other(format!(
                    "{network} has reached its limit of {max_relays} relays"
                )));
            }
        }
        Ok(())
    }

    fn remove_relay(&mut self, identity: &Identity) -> Option<Claim> {
        let relay = self.relays.remove(identity)?;
        for (network, _) in get_network_limits(relay.tested_address) {
            self.network_counts.decrement_count(network);
        }
        Some(relay.claim)
    }
}

fn get_network_limits(address: IpAddr) -> [(IpNet, usize); 2] {
    [
        (get_host_network(address), MAX_RELAYS_PER_HOST),
        (get_subnet(address), MAX_RELAYS_PER_SUBNET),
    ]
}

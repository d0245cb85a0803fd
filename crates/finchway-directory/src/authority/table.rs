//! The relays that an authority has found reachable, and when each is tested next.

use std::{collections::HashMap, io, net::IpAddr, time::Instant};

use finchway_protocol::identity::Identity;
use ipnet::IpNet;

use super::{Membership, weights::Claim};
use crate::{
    DirectorySettings, RelayRecord,
    address::{NetworkCounts, get_host_network, get_subnet},
    list::{BAD_EXIT_FLAG, MAX_RELAYS},
    time::{Timing, add_jitter},
};

const MAX_CONSECUTIVE_FAILURES: u32 = 3;
const MAX_RELAYS_PER_HOST: usize = 8;
const MAX_RELAYS_PER_SUBNET: usize = 1024;

pub struct RelayTable {
    timing: Timing,
    testing_network: bool,
    relays: HashMap<Identity, ReachableRelay>,
    network_counts: NetworkCounts,
    membership: Membership,
    /// The number of successful tests of all relays.
    success_count: u64,
}

struct ReachableRelay {
    claim: Claim,
    verified_addresses: Vec<IpAddr>,
    /// `None` while a test is in progress.
    next_test_time: Option<Instant>,
    failure_count: u32,
    /// The table's `success_count` at the end of this relay's last test.
    last_success_count: u64,
}

impl RelayTable {
    pub fn new(settings: &DirectorySettings, membership: Membership) -> Self {
        Self {
            timing: settings.get_timing(),
            testing_network: settings.testing_network,
            relays: HashMap::new(),
            network_counts: NetworkCounts::default(),
            membership,
            success_count: 0,
        }
    }

    pub fn get_relay_count(&self) -> usize {
        self.relays.len()
    }

    pub fn get_claims(&self) -> Vec<Claim> {
        let claims = self.relays.values().map(|ReachableRelay { claim, .. }| {
            let is_bad_exit =
                claim.record.roles.exit && self.membership.bad_exits.contains_record(&claim.record);
            Claim {
                flags: if is_bad_exit { BAD_EXIT_FLAG } else { 0 },
                ..claim.clone()
            }
        });
        claims.collect()
    }

    pub fn set_membership(&mut self, membership: Membership) {
        let objections = self.relays.iter().filter_map(|(identity, relay)| {
            Some((
                *identity,
                membership.find_objection(&relay.claim.record, &relay.verified_addresses)?,
            ))
        });
        for (identity, objection) in Vec::from_iter(objections) {
            tracing::info!("relay {identity:.8} is no longer listed: {objection}");
            self.remove_relay(&identity);
        }
        self.membership = membership;
    }

    /// Returns the relays whose test is due. The caller records a result for each.
    pub fn take_due_relays(&mut self, now: Instant) -> Vec<Claim> {
        let due_relays = self.relays.values_mut().filter_map(|relay| {
            relay.next_test_time.take_if(|time| *time <= now)?;
            Some(relay.claim.clone())
        });
        due_relays.collect()
    }

    /// Returns whether the relay has the addresses of `record`, or `None` if it is not in the table.
    pub fn compare_addresses(&self, record: &RelayRecord) -> Option<bool> {
        Some(self.relays.get(&record.identity)?.claim.record.addresses == record.addresses)
    }

    /// Inserts or updates a relay that answered at `verified_addresses`. Fails if a limit is reached
    /// or the operator excludes the relay.
    ///
    /// An unverified address counts toward no limit, since a relay could otherwise use up another's.
    pub fn record_success(
        &mut self,
        mut claim: Claim,
        verified_addresses: Vec<IpAddr>,
        now: Instant,
    ) -> io::Result<()> {
        let identity = claim.record.identity;
        if let Some(objection) = self
            .membership
            .find_objection(&claim.record, &verified_addresses)
        {
            self.remove_relay(&identity);
            return Err(io::Error::other(objection));
        }
        self.check_limits(&identity, &verified_addresses)?;
        // An unchanged record stays shared with the lists.
        if let Some(previous_claim) = self.remove_relay(&identity)
            && previous_claim.record == claim.record
        {
            claim.record = previous_claim.record;
        }
        for (network, _) in list_network_limits(&verified_addresses) {
            self.network_counts.increment_count(network);
        }
        self.success_count += 1;
        let test_interval = 2 * self.timing.get_update_interval(self.relays.len());
        let relay = ReachableRelay {
            claim,
            verified_addresses,
            next_test_time: Some(now + add_jitter(test_interval)),
            failure_count: 0,
            last_success_count: self.success_count,
        };
        self.relays.insert(identity, relay);
        Ok(())
    }

    /// Keeps a listed relay that has refused the test's connection: it is full, but reachable.
    pub fn record_refusal(&mut self, listed_claim: Claim, now: Instant) -> io::Result<()> {
        let (verified_addresses, claim) = match self.relays.get(&listed_claim.record.identity) {
            Some(relay) => (relay.verified_addresses.clone(), relay.claim.clone()),
            None => (
                listed_claim
                    .record
                    .addresses
                    .iter()
                    .map(|address| address.ip())
                    .collect(),
                listed_claim,
            ),
        };
        self.record_success(claim, verified_addresses, now)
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
            self.remove_relay(identity);
        }
    }

    fn check_limits(&self, identity: &Identity, addresses: &[IpAddr]) -> io::Result<()> {
        let previous_addresses = self
            .relays
            .get(identity)
            .map_or(&[][..], |relay| &relay.verified_addresses);
        if previous_addresses.is_empty() && self.relays.len() >= MAX_RELAYS {
            return Err(io::Error::other(format!(
                "the list has reached its limit of {MAX_RELAYS} relays"
            )));
        }
        for (network, max_relays) in list_network_limits(addresses) {
            let is_counted = previous_addresses
                .iter()
                .any(|address| network.contains(address));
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

    pub fn remove_relay(&mut self, identity: &Identity) -> Option<Claim> {
        let relay = self.relays.remove(identity)?;
        for (network, _) in list_network_limits(&relay.verified_addresses) {
            self.network_counts.decrement_count(network);
        }
        Some(relay.claim)
    }
}

fn list_network_limits(addresses: &[IpAddr]) -> impl Iterator<Item = (IpNet, usize)> {
    addresses.iter().flat_map(|&address| {
        [
            (get_host_network(address), MAX_RELAYS_PER_HOST),
            (get_subnet(address), MAX_RELAYS_PER_SUBNET),
        ]
    })
}

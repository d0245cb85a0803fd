//! The relays that an authority has found reachable, and when each is tested next.

use std::{
    collections::HashMap,
    io::{self, ErrorKind},
    net::IpAddr,
    time::{Duration, Instant},
};

use finchway_protocol::identity::Identity;
use ipnet::IpNet;

use super::{
    Membership,
    connectivity::{IpVersionHealth, TestCounts, is_host_reachable},
    weights::Claim,
};
use crate::{
    DirectorySettings, RelayRecord,
    address::{NetworkCounts, get_subnet, list_network_limits},
    list::{BAD_EXIT_FLAG, MAX_RELAYS, get_unverified_flag},
    time::{Timing, add_jitter},
};

const MAX_CONSECUTIVE_FAILURES: u32 = 3;
/// While most relays are silent but some pass, the cause may be a partition or their outage. They
/// stay listed until the authority has been in contact with a majority of the authorities for this
/// long. A permanent outage would otherwise stop all unlisting.
const MAX_SHARED_OUTAGE: Duration = Duration::from_hours(1);
/// Longer than a test can take.
const WITHDRAWAL_LIFETIME: Duration = Duration::from_mins(1);

pub struct RelayTable {
    timing: Timing,
    testing_network: bool,
    relays: HashMap<Identity, ReachableRelay>,
    network_counts: NetworkCounts,
    membership: Membership,
    own_subnets: Vec<IpNet>,
    /// Indexed by [`Scope`].
    test_counts: [TestCounts; 2],
    /// Of IPv4 and of IPv6.
    version_health: [IpVersionHealth; 2],
    withdrawal_times: HashMap<Identity, Instant>,
    /// Until the authority has caught up: why each relay that is not in the table failed its test.
    startup_failures: Option<HashMap<Identity, ErrorKind>>,
}

/// The relays whose tests show whether the authority can reach a given one.
#[derive(Clone, Copy)]
enum Scope {
    /// For a relay in the authority's own subnet.
    All,
    /// For any other relay. Those in the authority's subnet pass without its uplink.
    Remote,
}

struct ReachableRelay {
    claim: Claim,
    verified_addresses: Vec<IpAddr>,
    /// `None` while a test is in progress.
    next_test_time: Option<Instant>,
    failure_count: u32,
    is_failing: bool,
    /// The first failure of this series at which other relays passed and most authorities answered.
    isolated_since: Option<Instant>,
    scope: Scope,
    /// The table's `test_counts` at the end of this relay's last test.
    previous_counts: [TestCounts; 2],
}

impl RelayTable {
    pub fn new(settings: &DirectorySettings, identity: Identity, membership: Membership) -> Self {
        let own_addresses = settings.find_addresses(identity);
        Self {
            timing: settings.get_timing(),
            testing_network: settings.testing_network,
            relays: HashMap::new(),
            network_counts: NetworkCounts::default(),
            membership,
            own_subnets: Vec::from_iter(own_addresses.map(|own| get_subnet(own.address.ip()))),
            test_counts: Default::default(),
            version_health: Default::default(),
            withdrawal_times: HashMap::new(),
            startup_failures: Some(HashMap::new()),
        }
    }

    pub fn get_relay_count(&self) -> usize {
        self.relays.len()
    }

    pub fn has_relay(&self, identity: &Identity) -> bool {
        self.relays.contains_key(identity)
    }

    pub fn get_claims(&self) -> Vec<Claim> {
        let claims = self.relays.values().map(|relay| {
            let claim = &relay.claim;
            let addresses = claim.record.addresses.iter().map(|address| address.ip());
            let unverified_flags: u32 = addresses
                .filter(|address| !relay.verified_addresses.contains(address))
                .map(get_unverified_flag)
                .sum();
            let is_bad_exit =
                claim.record.roles.exit && self.membership.bad_exits.contains_record(&claim.record);
            Claim {
                flags: unverified_flags | if is_bad_exit { BAD_EXIT_FLAG } else { 0 },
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

    /// Returns whether the operator excludes the relay, whichever of its addresses answer.
    pub fn is_excluded(&self, record: &RelayRecord) -> bool {
        let addresses = Vec::from_iter(record.addresses.iter().map(|address| address.ip()));
        self.membership.find_objection(record, &addresses).is_some()
    }

    /// Returns the relays whose test is due. The caller records a result for each.
    pub fn take_due_relays(&mut self, now: Instant) -> Vec<Claim> {
        self.withdrawal_times
            .retain(|_, time| now - *time < WITHDRAWAL_LIFETIME);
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
        let is_local = |address: &IpAddr| self.own_subnets.contains(&get_subnet(*address));
        let scope = if verified_addresses.iter().any(is_local) {
            Scope::All
        } else {
            Scope::Remote
        };
        for counts in &mut self.test_counts[..=scope as usize] {
            counts.passing_count += 1;
            counts.success_total += 1;
        }
        let test_interval = 2 * self.timing.get_update_interval(self.relays.len());
        let relay = ReachableRelay {
            claim,
            verified_addresses,
            next_test_time: Some(now + add_jitter(test_interval)),
            failure_count: 0,
            is_failing: false,
            isolated_since: None,
            scope,
            previous_counts: self.test_counts,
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
                    .filter(|address| listed_claim.is_address_verified(*address))
                    .collect(),
                listed_claim,
            ),
        };
        self.record_success(claim, verified_addresses, now)
    }

    /// Unlists the relay after `MAX_CONSECUTIVE_FAILURES`.
    ///
    /// A failure counts only if another relay of its [`Scope`] has passed since this relay's last
    /// test, and a silent one only if most of them pass. Otherwise an outage of the authority's own
    /// network would empty its list. If only relays of the authority's subnet pass, an answer such
    /// as a reset may come from its own firewall, and likewise counts only if most relays pass.
    ///
    /// `has_fresh_majority` is whether the authority holds fresh lists of most authorities. One that
    /// does not may be on the minor side of a partition, so `MAX_SHARED_OUTAGE` does not run for it.
    pub fn record_failure(
        &mut self,
        identity: &Identity,
        kind: ErrorKind,
        has_fresh_majority: bool,
        now: Instant,
    ) {
        let Some(relay) = self.relays.get_mut(identity) else {
            if let Some(failures) = &mut self.startup_failures {
                failures.insert(*identity, kind);
            }
            return;
        };
        if !std::mem::replace(&mut relay.is_failing, true) {
            for counts in &mut self.test_counts[..=relay.scope as usize] {
                counts.passing_count -= 1;
                counts.failing_count += 1;
                counts.outage_total += 1;
            }
        }
        let previous_counts = std::mem::replace(&mut relay.previous_counts, self.test_counts);
        let get_counts = |scope| {
            (
                self.test_counts[scope as usize],
                previous_counts[scope as usize],
            )
        };
        let (mut counts, mut earlier_counts) = get_counts(relay.scope);
        let is_conclusive = is_host_reachable(kind) && counts.has_success_since(&earlier_counts);
        if is_host_reachable(kind) {
            (counts, earlier_counts) = get_counts(Scope::All);
        }
        if !has_fresh_majority {
            relay.isolated_since = None;
        }
        if counts.has_success_since(&earlier_counts) {
            let duration = now - *relay.isolated_since.get_or_insert(now);
            relay.failure_count += u32::from(
                is_conclusive
                    || counts.is_majority_reachable(&earlier_counts)
                    || duration >= MAX_SHARED_OUTAGE,
            );
        }
        relay.next_test_time = Some(now + add_jitter(3 * self.timing.epoch));
        if relay.failure_count >= MAX_CONSECUTIVE_FAILURES {
            tracing::info!("relay {identity:.8} is unreachable and is no longer listed");
            self.remove_relay(identity);
        }
    }

    /// Ends the start. A relay of the authority's last list, `listed_claims`, that has failed one test
    /// stays listed, as it would have without the restart. A closed port is believed at once if that
    /// list is old.
    pub fn restore_relays(&mut self, listed_claims: Vec<Claim>, is_list_fresh: bool, now: Instant) {
        let failures = self.startup_failures.take().unwrap_or_default();
        let mut restored_relays = Vec::new();
        for claim in listed_claims {
            let identity = claim.record.identity;
            if let Some(&kind) = failures.get(&identity)
                && (!is_host_reachable(kind)
                    || is_list_fresh && kind == ErrorKind::ConnectionRefused)
                && !self.relays.contains_key(&identity)
                && self.record_refusal(claim, now).is_ok()
            {
                restored_relays.push((identity, kind));
            }
        }
        for (identity, kind) in restored_relays {
            self.record_failure(&identity, kind, false, now);
        }
    }

    pub fn record_withdrawal(&mut self, identity: Identity, now: Instant) {
        self.remove_relay(&identity);
        self.withdrawal_times.insert(identity, now);
        if let Some(failures) = &mut self.startup_failures {
            failures.remove(&identity);
        }
    }

    /// A test that began at `time` must then not list the relay again.
    pub fn has_withdrawn_since(&self, identity: &Identity, time: Instant) -> bool {
        self.withdrawal_times.get(identity) >= Some(&time)
    }

    /// Records whether the relay of `record`, which is running, answers at `address`. Returns
    /// whether the authority has connectivity over that IP version.
    ///
    /// Anybody can advertise a silent address. While a remote relay passes over its IP version, it
    /// is therefore no evidence unless it has answered before, and it admits no new relay.
    pub fn record_address_test(
        &mut self,
        record: &RelayRecord,
        address: IpAddr,
        has_answered: bool,
    ) -> bool {
        let listed_relay = (self.relays.get(&record.identity))
            .filter(|relay| relay.claim.record.addresses == record.addresses);
        let is_version_verified = || {
            self.relays.values().any(|relay| {
                let mut addresses = relay.verified_addresses.iter();
                matches!(relay.scope, Scope::Remote)
                    && !relay.is_failing
                    && addresses.any(|verified| verified.is_ipv6() == address.is_ipv6())
            })
        };
        let health = &mut self.version_health[usize::from(address.is_ipv6())];
        let mut subnets = record.addresses.iter().map(|own| get_subnet(own.ip()));
        if has_answered {
            if !subnets.any(|subnet| self.own_subnets.contains(&subnet)) {
                *health = IpVersionHealth::default();
            }
        } else if listed_relay.is_some_and(|relay| relay.verified_addresses.contains(&address))
            || !is_version_verified()
        {
            health.record_silence(record.identity);
        } else if listed_relay.is_none() {
            return true;
        }
        !health.is_down()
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
        for counts in &mut self.test_counts[..=relay.scope as usize] {
            counts.failing_count -= usize::from(relay.is_failing);
            counts.passing_count -= usize::from(!relay.is_failing);
        }
        Some(relay.claim)
    }
}

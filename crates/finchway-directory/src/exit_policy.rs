//! The destinations that an exit connects to.

mod rule;

use std::net::{IpAddr, SocketAddr};

use ipnet::IpNet;
use serde::{Deserialize, Deserializer, Serialize};

pub use self::rule::{ExitRule, ParseRuleError};
use crate::{
    address::{is_private_address, iter_special_networks},
    codec::deserialize_bounded,
};

const MAX_SUMMARY_RULES: usize = 128;

/// An ordered list of rules. The first match decides, and no match rejects.
///
/// Some destinations match an `accept` rule only if the rule names them. An address in a
/// special-purpose range or an on-link prefix needs a rule whose network lies inside that range or
/// prefix, and a public address of the exit itself needs a rule for exactly that address. So
/// `accept *:*` never exposes the operator's network.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ExitPolicy {
    rules: Vec<ExitRule>,
}

impl Default for ExitPolicy {
    /// Allows every public destination except SMTP, which attracts spam.
    fn default() -> Self {
        let rules = ["reject *:25", "accept *:*"].into_iter().map(str::parse);
        rules
            .collect::<Result<_, _>>()
            .expect("the default rules are valid")
    }
}

impl FromIterator<ExitRule> for ExitPolicy {
    fn from_iter<T: IntoIterator<Item = ExitRule>>(rules: T) -> Self {
        Self {
            rules: rules.into_iter().collect(),
        }
    }
}

impl ExitPolicy {
    pub const REJECT_ALL: Self = Self { rules: Vec::new() };

    /// Returns whether an exit may connect to `destination`. `own_networks` are its host's
    /// addresses, each with the length of its on-link prefix.
    pub fn allows_destination(&self, destination: SocketAddr, own_networks: &[IpNet]) -> bool {
        let address = destination.ip().to_canonical();
        let is_own_public_address =
            own_networks.iter().any(|own| own.addr() == address) && !is_private_address(address);
        let protected_network = if is_own_public_address {
            Some(IpNet::from(address))
        } else {
            iter_special_networks()
                .chain(own_networks)
                .filter(|network| network.contains(&address))
                .min_by_key(|network| network.prefix_len())
                .copied()
        };
        let is_named_by = |rule: &ExitRule| {
            protected_network.is_none_or(|protected| {
                rule.network
                    .is_some_and(|network| protected.contains(&network))
            })
        };
        self.find_rules(destination.port())
            .filter(|rule| {
                rule.network
                    .is_none_or(|network| network.contains(&address))
            })
            .find(|rule| !rule.is_accept || is_named_by(rule))
            .is_some_and(|rule| rule.is_accept)
    }

    /// Like [`Self::allows_destination`], for a summary, whose lost tail may have named any address.
    pub(crate) fn may_allow_destination(
        &self,
        destination: SocketAddr,
        own_networks: &[IpNet],
    ) -> bool {
        let is_truncated = self.rules.len() == MAX_SUMMARY_RULES
            && self.rules.last() == Some(&ExitRule::ACCEPT_ALL);
        let address = destination.ip().to_canonical();
        let is_rejected_by = |rule: &ExitRule| {
            !rule.is_accept
                && rule
                    .network
                    .is_none_or(|network| network.contains(&address))
        };
        self.allows_destination(destination, own_networks)
            || (is_truncated && !self.find_rules(destination.port()).any(is_rejected_by))
    }

    /// Returns whether a client may learn of `address` by a lookup: it is public, or a rule names it.
    pub fn allows_lookup(&self, address: IpAddr) -> bool {
        let mut ports = self
            .rules
            .iter()
            .filter(|rule| rule.is_accept)
            .flat_map(|rule| [*rule.ports.start(), *rule.ports.end()]);
        !is_private_address(address)
            || ports.any(|port| self.allows_destination((address, port).into(), &[]))
    }

    /// Returns whether `port` is open toward public addresses of the family of `address` in general.
    pub fn allows_address_family(&self, address: IpAddr, port: u16) -> bool {
        self.find_rules(port)
            .filter(|rule| rule.is_wildcard())
            .find(|rule| {
                rule.network
                    .is_none_or(|network| network.contains(&address))
            })
            .is_some_and(|rule| rule.is_accept)
    }

    /// Returns whether `port` may be open toward at least one address.
    pub fn allows_some_address(&self, port: u16) -> bool {
        self.find_rules(port)
            .find(|rule| rule.is_accept || rule.network.is_none())
            .is_some_and(|rule| rule.is_accept)
    }

    pub fn has_accept_rule(&self) -> bool {
        self.rules.iter().any(|rule| rule.is_accept)
    }

    /// Returns the policy that the exit publishes, which has at most `MAX_SUMMARY_RULES` rules.
    ///
    /// A longer policy loses its address blocklist first, and then its tail. That errs toward
    /// accepting: the exit enforces the whole policy, so the cost is one refused attempt.
    pub(crate) fn to_summary(&self) -> Self {
        let mut rules = self.rules.clone();
        if rules.len() > MAX_SUMMARY_RULES {
            rules.retain(|rule| rule.is_accept || rule.is_wildcard());
        }
        if rules.len() > MAX_SUMMARY_RULES {
            rules.truncate(MAX_SUMMARY_RULES - 1);
            rules.push(ExitRule::ACCEPT_ALL);
        }
        Self { rules }
    }

    pub(crate) fn deserialize_summary<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Self, D::Error> {
        deserialize_bounded::<_, _, MAX_SUMMARY_RULES>(deserializer).map(|rules| Self { rules })
    }

    fn find_rules(&self, port: u16) -> impl Iterator<Item = &ExitRule> {
        self.rules
            .iter()
            .filter(move |rule| rule.ports.contains(&port))
    }
}

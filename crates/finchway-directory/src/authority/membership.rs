//! The relays that an authority's operator excludes, admits or distrusts as exits.

use std::{collections::BTreeSet, iter, net::IpAddr};

use finchway_protocol::identity::Identity;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::{RelayRecord, address::parse_network};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Membership {
    pub denied_relays: RelaySet,
    /// If set, no other relay is listed.
    pub allowed_relays: Option<RelaySet>,
    pub bad_exits: RelaySet,
}

impl Membership {
    /// Returns why the relay must not be listed. It is admitted only by `verified_addresses`, since
    /// it can claim any address to which this authority has no route.
    pub(crate) fn find_objection(
        &self,
        record: &RelayRecord,
        verified_addresses: &[IpAddr],
    ) -> Option<&'static str> {
        if self.denied_relays.contains_record(record) {
            return Some("the relay is in this authority's denied_relays");
        }
        let is_allowed = self
            .allowed_relays
            .as_ref()?
            .contains_relay(record.identity, verified_addresses.iter().copied());
        (!is_allowed).then_some("the relay is not in this authority's allowed_relays")
    }
}

/// Its serialized form is a list of identities, IP addresses and networks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct RelaySet(BTreeSet<Pattern>);

impl RelaySet {
    pub(crate) fn contains_record(&self, record: &RelayRecord) -> bool {
        self.contains_relay(
            record.identity,
            record.addresses.iter().map(|address| address.ip()),
        )
    }

    fn contains_relay(&self, identity: Identity, addresses: impl Iterator<Item = IpAddr>) -> bool {
        let networks =
            addresses.flat_map(|address| iter::successors(Some(address.into()), IpNet::supernet));
        let mut patterns = networks
            .map(Pattern::Network)
            .chain([Pattern::Identity(identity)]);
        !self.0.is_empty() && patterns.any(|pattern| self.0.contains(&pattern))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
enum Pattern {
    Identity(Identity),
    Network(IpNet),
}

impl TryFrom<String> for Pattern {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        match (text.parse(), parse_network(text.trim())) {
            (Ok(identity), _) => Ok(Self::Identity(identity)),
            (_, Some(network)) => Ok(Self::Network(network)),
            _ => Err(format!(
                "{text:?} is neither an identity of 64 hexadecimal digits, nor an IP address \
                 without a port, nor a network such as \"192.0.2.0/24\""
            )),
        }
    }
}

impl From<Pattern> for String {
    fn from(pattern: Pattern) -> Self {
        match pattern {
            Pattern::Identity(identity) => identity.to_string(),
            Pattern::Network(network) => network.to_string(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn address_may_have_brackets_but_no_port() {
        for (text, expected) in [
            ("2001:db8::2", Some("2001:db8::2/128")),
            (" [2001:db8::2] ", Some("2001:db8::2/128")),
            ("[2001:db8::]/48", Some("2001:db8::/48")),
            ("[2001:db8::/48]", Some("2001:db8::/48")),
            ("[::ffff:192.0.2.7]", Some("192.0.2.7/32")),
            ("[2001:db8::2]:9001", None),
            ("[2001:db8::2]9", None),
            ("192.0.2.7:9001", None),
        ] {
            let pattern = Pattern::try_from(text.to_owned()).map(String::from);
            assert_eq!(pattern.ok().as_deref(), expected, "{text}");
        }
    }
}

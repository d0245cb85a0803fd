//! One rule of an exit policy, and its text form.

use std::{fmt, ops::RangeInclusive, str::FromStr};

use ipnet::IpNet;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::address;

const ALL_PORTS: RangeInclusive<u16> = 1..=u16::MAX;

/// A rule such as `accept *:443`, `reject 192.0.2.0/24:*` or `accept [2001:db8::]/32:8000-8999`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ExitRule {
    pub(super) is_accept: bool,
    /// `None` stands for `*`.
    pub(super) network: Option<IpNet>,
    pub(super) ports: RangeInclusive<u16>,
}

impl ExitRule {
    pub(super) const ACCEPT_ALL: Self = Self {
        is_accept: true,
        network: None,
        ports: ALL_PORTS,
    };

    /// Returns whether the rule covers at least one whole address family.
    pub(super) fn is_wildcard(&self) -> bool {
        self.network.is_none_or(|network| network.prefix_len() == 0)
    }
}

#[derive(Debug, thiserror::Error)]
#[error(
    "invalid exit policy rule {rule:?}: {cause}; examples: \"accept *:443\", \
     \"reject 192.0.2.0/24:*\", \"accept [2001:db8::]/32:8000-8999\""
)]
pub struct ParseRuleError {
    rule: String,
    cause: &'static str,
}

impl FromStr for ExitRule {
    type Err = ParseRuleError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        parse_rule(text.trim()).map_err(|cause| ParseRuleError {
            rule: text.to_owned(),
            cause,
        })
    }
}

fn parse_rule(text: &str) -> Result<ExitRule, &'static str> {
    let (action, pattern) = text.split_once(char::is_whitespace).unwrap_or((text, ""));
    let is_accept = match action.to_ascii_lowercase().as_str() {
        "accept" => true,
        "reject" => false,
        _ => return Err("expected \"accept\" or \"reject\" first"),
    };
    let (network, ports) = pattern
        .rsplit_once(':')
        .ok_or("expected ADDRESS:PORT after the action")?;
    Ok(ExitRule {
        is_accept,
        ports: parse_ports(ports.trim())
            .ok_or("the port must be *, a number from 1 to 65535, or a range LOW-HIGH")?,
        network: match network.trim() {
            "*" => None,
            network => Some(parse_network(network)?),
        },
    })
}

fn parse_network(text: &str) -> Result<IpNet, &'static str> {
    // In "2001:db8::1:80", the last group could be a port or a part of the address.
    if text.contains(':') && !text.contains(['[', '/']) {
        return Err("an IPv6 address must be in square brackets");
    }
    address::parse_network(text).ok_or("the address must be *, an IP address or a CIDR network")
}

fn parse_ports(text: &str) -> Option<RangeInclusive<u16>> {
    if text == "*" {
        return Some(ALL_PORTS);
    }
    let (low, high) = text.split_once('-').unwrap_or((text, text));
    let ports = low.trim().parse::<u16>().ok()?.max(1)..=high.trim().parse().ok()?;
    (!ports.is_empty()).then_some(ports)
}

impl fmt::Display for ExitRule {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(if self.is_accept { "accept " } else { "reject " })?;
        match self.network {
            None => formatter.write_str("*")?,
            Some(IpNet::V4(network)) => write!(formatter, "{network}")?,
            Some(IpNet::V6(network)) => {
                write!(formatter, "[{}]/{}", network.addr(), network.prefix_len())?
            }
        }
        match (self.ports.start(), self.ports.end()) {
            _ if self.ports == ALL_PORTS => formatter.write_str(":*"),
            (low, high) if low == high => write!(formatter, ":{low}"),
            (low, high) => write!(formatter, ":{low}-{high}"),
        }
    }
}

impl Serialize for ExitRule {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return serializer.collect_str(self);
        }
        let network = self
            .network
            .map(|network| (network.addr(), network.prefix_len()));
        (self.is_accept, network, &self.ports).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for ExitRule {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return String::deserialize(deserializer)?
                .parse()
                .map_err(de::Error::custom);
        }
        let (is_accept, network, ports): (_, Option<_>, _) =
            Deserialize::deserialize(deserializer)?;
        let network = network.map(|(address, prefix_length)| IpNet::new(address, prefix_length));
        let network = network.transpose().map_err(de::Error::custom)?;
        Ok(Self {
            is_accept,
            network,
            ports,
        })
    }
}

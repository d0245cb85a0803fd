//! Interprets the host that an application requests. The client never resolves a name.

use std::{collections::HashMap, net::IpAddr};

use finchway_protocol::message::{MAX_HOST_LENGTH, Target};

use crate::circuits::Hop;

/// A name with this suffix denotes an endpoint, and is never sent to an exit.
pub const ENDPOINT_SUFFIX: &str = ".finch";

/// What a stream's circuit has to reach.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Destination {
    /// An ordinary server. `address` is `None` if the exit has to resolve a name.
    Server {
        address: Option<IpAddr>,
        port: u16,
    },
    Endpoint(Hop),
}

impl Destination {
    /// Returns `None` if `target` names an endpoint that is not in `endpoints`.
    pub fn from_target(target: &Target, endpoints: &HashMap<String, Hop>) -> Option<Self> {
        match get_endpoint_name(&target.host) {
            Some(name) => endpoints.get(&name).copied().map(Self::Endpoint),
            None => Some(Self::Server {
                address: target.host.parse().ok(),
                port: target.port,
            }),
        }
    }

    /// Returns the address and port that the exit's policy has to allow.
    pub fn get_exit_target(&self) -> (Option<IpAddr>, u16) {
        match *self {
            Self::Server { address, port } => (address, port),
            Self::Endpoint(hop) => (Some(hop.address.ip()), hop.address.port()),
        }
    }

    pub fn get_endpoint(&self) -> Option<Hop> {
        match *self {
            Self::Server { .. } => None,
            Self::Endpoint(hop) => Some(hop),
        }
    }
}

/// Returns the canonical form of a requested `host`, or `None` if it cannot name a host.
pub fn parse_target(host: &[u8], port: u16) -> Option<Target> {
    let host = str::from_utf8(host).ok()?;
    let bracket_content = host
        .strip_prefix('[')
        .and_then(|host| host.strip_suffix(']'));
    let host = match bracket_content.unwrap_or(host).parse::<IpAddr>() {
        Ok(address) => address.to_canonical().to_string(),
        Err(_) => host.to_ascii_lowercase(),
    };
    let is_valid = (1..=MAX_HOST_LENGTH).contains(&host.len())
        && !host.contains(|character: char| character.is_control() || character.is_whitespace());
    is_valid.then_some(Target::new(host, port))
}

/// Returns `host` in lowercase and without a trailing dot, if it ends in [`ENDPOINT_SUFFIX`].
pub fn get_endpoint_name(host: &str) -> Option<String> {
    let name = host.trim_end_matches('.').to_ascii_lowercase();
    name.ends_with(ENDPOINT_SUFFIX).then_some(name)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn canonicalizes_hosts() {
        let cases = [
            ("Example.ORG", "example.org"),
            ("[2001:DB8:0::1]", "2001:db8::1"),
            ("::ffff:192.0.2.1", "192.0.2.1"),
        ];
        for (host, expected) in cases {
            assert_eq!(parse_target(host.as_bytes(), 80).unwrap().host, expected);
        }
    }

    #[test]
    fn rejects_malformed_hosts() {
        for host in [&b""[..], b"a b", b"a\0b", b"a\r\n", b"\xff", &[b'a'; 256]] {
            assert!(parse_target(host, 80).is_none(), "{host:?}");
        }
    }

    #[test]
    fn never_sends_an_unknown_endpoint_name_to_an_exit() {
        for host in ["typo.finch", "TYPO.Finch."] {
            let target = parse_target(host.as_bytes(), 22).unwrap();
            assert!(Destination::from_target(&target, &HashMap::new()).is_none());
        }
    }
}

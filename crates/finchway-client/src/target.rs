//! Interprets the host that an application requests. The client never resolves a name.

use std::net::IpAddr;

use finchway_protocol::message::{MAX_HOST_LENGTH, Target, TargetKind};

use crate::destination::get_endpoint_name;

/// Why no exit may learn of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TargetError {
    #[error("host not found: the host is neither an IP address nor a valid name")]
    InvalidHost,
    #[error("host not found: .onion names exist only in Tor")]
    OnionName,
    #[error("an endpoint has no IP address")]
    EndpointLookup,
    #[error("endpoints and hidden services accept no UDP")]
    EndpointDatagram,
    #[error("no exit policy allows port 0")]
    ZeroPort,
}

/// Every request passes through this function, so no front end can leak a local name.
pub fn create_target(host: &str, port: u16, kind: TargetKind) -> Result<Target, TargetError> {
    let host = canonicalize_host(host).ok_or(TargetError::InvalidHost)?;
    let is_connect = kind == TargetKind::Connect;
    let is_datagram = kind == TargetKind::Datagram;
    let is_endpoint = get_endpoint_name(&host).is_some();
    if is_onion_name(&host) {
        Err(TargetError::OnionName)
    } else if is_datagram && is_endpoint {
        Err(TargetError::EndpointDatagram)
    } else if !is_connect && is_endpoint {
        Err(TargetError::EndpointLookup)
    } else if (is_connect || is_datagram) && !is_endpoint && port == 0 {
        Err(TargetError::ZeroPort)
    } else {
        Ok(Target { host, port, kind })
    }
}

/// Returns the form of `host` that a client sends, or `None` if it cannot name a host.
pub fn canonicalize_host(host: &str) -> Option<String> {
    let bracket_content = host
        .strip_prefix('[')
        .and_then(|host| host.strip_suffix(']'));
    let host = match bracket_content.unwrap_or(host).parse::<IpAddr>() {
        Ok(address) => address.to_canonical().to_string(),
        Err(_) if host.is_ascii() => host.to_ascii_lowercase(),
        // IDNA has other spellings of dots and letters, which would hide a local suffix.
        Err(_) => idna::domain_to_ascii(host).ok()?,
    };
    let is_valid = (1..=MAX_HOST_LENGTH).contains(&host.len())
        && host.bytes().all(|byte| byte.is_ascii_graphic());
    is_valid.then_some(host)
}

/// `host` must be canonical. See RFC 7686, section 2.
pub fn is_onion_name(host: &str) -> bool {
    host.trim_end_matches('.').rsplit('.').next() == Some("onion")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_host(host: &str) -> Result<Target, TargetError> {
        create_target(host, 80, TargetKind::Connect)
    }

    #[test]
    fn canonicalizes_hosts() {
        for (host, expected) in [
            ("Example.ORG", "example.org"),
            ("Bücher.test", "xn--bcher-kva.test"),
            ("[2001:DB8:0::1]", "2001:db8::1"),
            ("::ffff:192.0.2.1", "192.0.2.1"),
        ] {
            assert_eq!(parse_host(host).unwrap().host, expected);
        }
    }

    #[test]
    fn accepts_port_0_only_for_an_endpoint() {
        let find_error = |host| create_target(host, 0, TargetKind::Connect).err();
        assert_eq!(find_error("home.finch"), None);
        assert_eq!(find_error("home.test"), Some(TargetError::ZeroPort));
    }

    #[test]
    fn rejects_datagrams_to_an_endpoint_or_to_port_0() {
        let find_error = |host, port| create_target(host, port, TargetKind::Datagram).err();
        assert_eq!(
            find_error("a.finch", 1),
            Some(TargetError::EndpointDatagram)
        );
        assert_eq!(find_error("a.test", 0), Some(TargetError::ZeroPort));
    }

    #[test]
    fn rejects_malformed_hosts() {
        for host in ["", "a b", "a\0b", "a\r\n", "\u{fffd}", &"a".repeat(256)] {
            assert_eq!(parse_host(host), Err(TargetError::InvalidHost), "{host:?}");
        }
    }

    #[test]
    fn rejects_every_spelling_of_an_onion_name() {
        let is_rejected = |host| parse_host(host) == Err(TargetError::OnionName);
        assert!(
            ["a.onion", "www.A.ONION.", "onion", "a。ｏnion"]
                .into_iter()
                .all(is_rejected)
        );
        assert!(!["onion.test", "a.notonion"].into_iter().any(is_rejected));
    }
}

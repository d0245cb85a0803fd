//! Interprets the host that an application requests. The client never resolves a name.

use std::net::IpAddr;

use finchway_protocol::message::{MAX_HOST_LENGTH, Target, TargetKind};

use super::OpenError;
use crate::destination::get_endpoint_name;

/// Returns the canonical form of a requested `host`, or `None` if it cannot name a host.
pub fn parse_target(host: &[u8], port: u16, kind: TargetKind) -> Option<Target> {
    let host = canonicalize_host(str::from_utf8(host).ok()?)?;
    let port = if kind == TargetKind::Connect { port } else { 0 };
    Some(Target { host, port, kind })
}

/// Returns `None` if `host` cannot name a host.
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

/// Returns why no exit may learn of `target`, if that is so.
pub fn find_rejection_cause(target: &Target) -> Option<(OpenError, &'static str)> {
    let is_connect = target.kind == TargetKind::Connect;
    let is_endpoint = get_endpoint_name(&target.host).is_some();
    if is_onion_name(&target.host) {
        Some((
            OpenError::HostUnreachable,
            "host not found: .onion names exist only in Tor",
        ))
    } else if !is_connect && is_endpoint {
        Some((OpenError::HostUnreachable, "an endpoint has no IP address"))
    } else if is_connect && !is_endpoint && target.port == 0 {
        Some((OpenError::NotPermitted, "no exit policy allows port 0"))
    } else {
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_host(host: impl AsRef<[u8]>) -> Option<Target> {
        parse_target(host.as_ref(), 80, TargetKind::Connect)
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
        assert!(find_rejection_cause(&Target::new("home.finch", 0)).is_none());
        assert!(find_rejection_cause(&Target::new("home.test", 0)).is_some());
    }

    #[test]
    fn rejects_malformed_hosts() {
        for host in [&b""[..], b"a b", b"a\0b", b"a\r\n", b"\xff", &[b'a'; 256]] {
            assert!(parse_host(host).is_none(), "{host:?}");
        }
    }

    #[test]
    fn rejects_every_spelling_of_an_onion_name() {
        let is_rejected = |host| find_rejection_cause(&parse_host(host).unwrap()).is_some();
        assert!(
            ["a.onion", "www.A.ONION.", "onion", "a。ｏnion"]
                .into_iter()
                .all(is_rejected)
        );
        assert!(!["onion.test", "a.notonion"].into_iter().any(is_rejected));
    }
}

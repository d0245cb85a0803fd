//! The spellings of addresses and host names that `getaddrinfo` accepts.

use std::net::{IpAddr, Ipv4Addr};

use hickory_proto::rr::Name;

pub fn parse_address(host: &str) -> Option<IpAddr> {
    host.parse()
        .ok()
        .or_else(|| parse_numeric_ipv4(host).map(IpAddr::V4))
}

/// Parses the forms of inet_aton(3), such as `127.1` and `0x7f000001`.
fn parse_numeric_ipv4(host: &str) -> Option<Ipv4Addr> {
    let parse_part = |part: &str| {
        let (digits, radix) = match part.as_bytes() {
            [b'0', b'x' | b'X', ..] => (&part[2..], 16),
            [b'0', ..] => (part, 8),
            _ => (part, 10),
        };
        u32::from_str_radix(digits, radix)
            .ok()
            .filter(|_| !digits.starts_with('+'))
    };
    let parts: Vec<_> = host.split('.').map(parse_part).collect::<Option<_>>()?;
    let (last_part, leading_parts) = parts.split_last().filter(|_| parts.len() <= 4)?;
    let mut octets = last_part.to_be_bytes();
    for (octet, &part) in octets.iter_mut().zip(leading_parts) {
        *octet = u8::try_from(part).ok().filter(|_| *octet == 0)?;
    }
    Some(octets.into())
}

/// Permits underscores and hyphens anywhere, and applies IDNA to labels that are not ASCII.
pub fn parse_name(host: &str) -> Option<Name> {
    let is_host_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
    host.split('.')
        .try_fold(Name::root(), |name, label| match label {
            "" => None,
            _ if label.bytes().all(is_host_byte) => name.append_label(label.as_bytes()).ok(),
            _ if label.is_ascii() => None,
            _ => name.append_label(label).ok(),
        })
}

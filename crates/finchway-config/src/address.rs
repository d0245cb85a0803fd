//! Socket addresses as operators type them.

use std::{
    fmt,
    net::{Ipv4Addr, SocketAddr},
};

use serde::{Deserialize, Deserializer, Serialize, de};

use crate::text::{TextValue, implement_text_conversions};

/// An IP address and a port. `localhost` is the only host name, so that parsing never uses DNS.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Address(pub SocketAddr);

impl TextValue for Address {
    const EXPECTED_FORMS: &'static str =
        r#"an IP address and port such as "192.0.2.7:9001" or "[2001:db8::7]:9001""#;

    fn parse_normalized(text: &str) -> Result<Self, &'static str> {
        let (host, port) = split_port(text)?;
        if host.eq_ignore_ascii_case("localhost") {
            return Ok(Self((Ipv4Addr::LOCALHOST, port).into()));
        }
        text.parse().map(Self).or(Err("has no valid IP address"))
    }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// An address whose host may be a name, which another node resolves.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RemoteAddress {
    Socket(SocketAddr),
    Name { host: String, port: u16 },
}

impl TextValue for RemoteAddress {
    const EXPECTED_FORMS: &'static str =
        r#"a host and port such as "192.0.2.9:9443", "[2001:db8::9]:9443" or "example.org:9443""#;

    fn parse_normalized(text: &str) -> Result<Self, &'static str> {
        let (host, port) = split_port(text)?;
        match Address::parse_normalized(text) {
            Ok(Address(address)) => Ok(Self::Socket(address)),
            Err(_) if is_host_name(host) => Ok(Self::Name {
                host: host.to_ascii_lowercase(),
                port,
            }),
            Err(_) => Err("has no valid IP address or ASCII host name"),
        }
    }
}

impl fmt::Display for RemoteAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Socket(address) => address.fmt(formatter),
            Self::Name { host, port } => write!(formatter, "{host}:{port}"),
        }
    }
}

implement_text_conversions!(Address, RemoteAddress);

fn split_port(text: &str) -> Result<(&str, u16), &'static str> {
    let (host, port) = text
        .rsplit_once(':')
        .ok_or("needs both an address and a port")?;
    Ok((host, port.parse().or(Err("has an invalid port"))?))
}

/// A name whose last label is a number is a mistyped IPv4 address.
fn is_host_name(host: &str) -> bool {
    let mut labels = host.strip_suffix('.').unwrap_or(host).split('.');
    let is_valid_label = |label: &str| {
        (1..=63).contains(&label.len())
            && label
                .bytes()
                .all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
    };
    host.len() <= 253
        && labels.clone().all(is_valid_label)
        && labels
            .next_back()
            .is_some_and(|label| label.parse::<u64>().is_err())
}

/// One address, or an array of at least one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(transparent)]
pub struct AddressList(pub Vec<SocketAddr>);

impl<'de> Deserialize<'de> for AddressList {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let addresses = deserializer.deserialize_any(AddressListVisitor)?;
        Ok(Self(addresses.iter().map(|address| address.0).collect()))
    }
}

/// An untagged enum would replace the cause of an error with "did not match any variant".
struct AddressListVisitor;

impl<'de> de::Visitor<'de> for AddressListVisitor {
    type Value = Vec<Address>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{}, or an array of them",
            Address::EXPECTED_FORMS
        )
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Self::Value, E> {
        Ok(vec![text.parse().map_err(E::custom)?])
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, sequence: A) -> Result<Self::Value, A::Error> {
        let addresses = Vec::deserialize(de::value::SeqAccessDeserializer::new(sequence))?;
        if addresses.is_empty() {
            return Err(de::Error::invalid_length(0, &self));
        }
        Ok(addresses)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn localhost_is_the_only_host_name() {
        assert_eq!(
            "localhost:9050 ".parse::<Address>().unwrap().to_string(),
            "127.0.0.1:9050"
        );
        for text in [
            "example.org:9050",
            "9050",
            "127.0.0.1",
            "127.0.0.1:70000",
            "::1:9050",
        ] {
            let message = text.parse::<Address>().unwrap_err().to_string();
            assert!(message.ends_with(Address::EXPECTED_FORMS), "{message}");
        }
    }

    #[test]
    fn remote_address_may_have_a_host_name() {
        for (text, expected) in [
            ("Git.Example.org:9443", Some("git.example.org:9443")),
            ("localhost:1", Some("127.0.0.1:1")),
            ("[::1]:1", Some("[::1]:1")),
            ("192.0.2.999:1", None),
            ("::1:1", None),
            ("example.org", None),
            ("https://example.org:443", None),
            (":1", None),
        ] {
            let address = text.parse::<RemoteAddress>().ok();
            assert_eq!(
                address.map(|address| address.to_string()).as_deref(),
                expected
            );
        }
    }
}

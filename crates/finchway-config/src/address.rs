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
        let (host, port) = text
            .rsplit_once(':')
            .ok_or("needs both an address and a port")?;
        let port: u16 = port.parse().or(Err("has an invalid port"))?;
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

implement_text_conversions!(Address);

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
}

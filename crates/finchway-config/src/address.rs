//! Socket addresses as operators type them.

use std::{
    fmt,
    net::{Ipv4Addr, SocketAddr},
};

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

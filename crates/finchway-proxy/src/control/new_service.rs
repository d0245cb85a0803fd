//! The arguments of `ADD_ONION`. Anything unknown is an error, because ignoring it could make a
//! private service public.

use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, SocketAddr},
};

use data_encoding::BASE64;
use finchway_client::{ClientPublicKey, ServiceKey, ServiceOptions};

pub const KEY_TYPE: &str = "ED25519-V3";

pub struct NewService {
    pub options: ServiceOptions,
    /// The key is new, and the controller has not declined it.
    pub returns_key: bool,
    pub is_detached: bool,
}

impl NewService {
    pub fn parse(arguments: &[&str], own_ports: &[u16]) -> Result<Self, String> {
        let (key, arguments) = arguments.split_first().ok_or("Missing key")?;
        let given_key = parse_key(key)?;
        let (mut returns_key, mut is_detached, mut is_private) =
            (given_key.is_none(), false, false);
        let (mut ports, mut clients) = (BTreeMap::new(), Vec::new());
        for argument in arguments {
            let (name, value) = argument.split_once('=').unwrap_or((argument, ""));
            match name.to_ascii_lowercase().as_str() {
                "port" => {
                    let (port, address) = parse_port(value, own_ports)?;
                    if ports.insert(port, address).is_some() {
                        return Err(format!("Port {port} has several targets"));
                    }
                }
                "clientauthv3" => clients.push(
                    value
                        .parse::<ClientPublicKey>()
                        .map_err(|error| format!("ClientAuthV3: {error}"))?
                        .0,
                ),
                "flags" => {
                    for flag in value.split(',') {
                        match flag.to_ascii_lowercase().as_str() {
                            "discardpk" => returns_key = false,
                            "detach" => is_detached = true,
                            "v3auth" => is_private = true,
                            _ => return Err(format!("Unsupported flag {flag:?}")),
                        }
                    }
                }
                _ => return Err(format!("Unsupported argument {name:?}")),
            }
        }
        if ports.is_empty() {
            return Err("Missing Port".to_owned());
        }
        if is_private && clients.is_empty() {
            return Err("V3Auth needs a ClientAuthV3".to_owned());
        }
        let options = ServiceOptions {
            key: given_key.unwrap_or_else(ServiceKey::generate),
            name: None,
            ports,
            authorized_clients: Some(clients).filter(|clients| !clients.is_empty()),
        };
        Ok(Self {
            options,
            returns_key,
            is_detached,
        })
    }
}

/// Returns `None` if a new key is requested.
fn parse_key(text: &str) -> Result<Option<ServiceKey>, String> {
    let (key_type, content) = text.split_once(':').unwrap_or_default();
    let matches = str::eq_ignore_ascii_case;
    if matches(key_type, "NEW") && (matches(content, "BEST") || matches(content, KEY_TYPE)) {
        return Ok(None);
    }
    let bytes = decode_key(content).filter(|_| matches(key_type, KEY_TYPE));
    let bytes = bytes.ok_or(format!(
        "Expected NEW:{KEY_TYPE}, or {KEY_TYPE}: and 64 bytes in base64"
    ))?;
    Ok(Some(ServiceKey::from_expanded_bytes(&bytes)))
}

/// Programs differ in whether they pad it.
pub fn decode_key<const SIZE: usize>(base64: &str) -> Option<[u8; SIZE]> {
    let bytes = data_encoding::BASE64_NOPAD.decode(base64.trim_end_matches('=').as_bytes());
    bytes.ok()?.try_into().ok()
}

pub fn encode_key(key: &ServiceKey) -> String {
    format!("{KEY_TYPE}:{}", BASE64.encode(key.as_expanded_bytes()))
}

/// Parses `PORT`, `PORT,TARGET_PORT` or `PORT,ADDRESS:TARGET_PORT`.
fn parse_port(text: &str, own_ports: &[u16]) -> Result<(u16, SocketAddr), String> {
    let (port, target) = text.split_once(',').unwrap_or((text, text));
    let address = match target.strip_prefix("localhost:").unwrap_or(target).parse() {
        Ok(port) => Some(SocketAddr::new(Ipv4Addr::LOCALHOST.into(), port)),
        Err(_) => target.parse().ok(),
    };
    // A Unix socket has no reset, so a broken stream would look complete.
    let address = address.filter(|address| address.ip().is_loopback() && address.port() != 0);
    match (port.parse(), address) {
        (Ok(1..), Some(address)) if own_ports.contains(&address.port()) => {
            Err(format!("The target {address} is a port of this client"))
        }
        (Ok(port @ 1..), Some(address)) => Ok((port, address)),
        _ => Err(format!(
            "Port is {text:?}, expected a port and a TCP target on loopback"
        )),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLIENT: &str = "ClientAuthV3=E2GOT5LTUTP3OAMRCRXO4GSH6VKJEUOXZQUC336SRKAHTTT5OVSA";

    fn parse_line(line: &str) -> Result<NewService, String> {
        NewService::parse(&Vec::from_iter(line.split(' ')), &[9050])
    }

    #[test]
    fn returned_key_gives_the_same_hostname_again() {
        let first = parse_line("NEW:BEST Port=80 Port=22,2222 port=1,[::1]:2").unwrap();
        let expected = [(1, "[::1]:2"), (22, "127.0.0.1:2222"), (80, "127.0.0.1:80")];
        let expected = expected.map(|(port, address)| (port, address.parse().unwrap()));
        assert_eq!(first.options.ports, expected.into());
        assert!(first.returns_key && first.options.authorized_clients.is_none());

        let key = encode_key(&first.options.key);
        let second = parse_line(&format!("{key} Flags=Detach Port=80 {CLIENT}")).unwrap();
        assert_eq!(second.options.key.get_name(), first.options.key.get_name());
        assert!(second.is_detached && !second.returns_key);
        assert_eq!(second.options.authorized_clients.unwrap().len(), 1);
    }

    #[test]
    fn request_that_cannot_be_served_as_written_is_rejected() {
        for (arguments, expected_cause) in [
            ("Flags=BasicAuth Port=80", "BasicAuth"),
            ("Flags=NonAnonymous Port=80", "NonAnonymous"),
            ("Flags=V3Auth Port=80", "needs a ClientAuthV3"),
            ("Port=80 ClientAuth=bob", "ClientAuth"),
            ("Port=80 ClientAuthV3=AAAA", "52 characters"),
            ("Port=80,unix:/run/a", "loopback"),
            ("Port=80,192.0.2.1:80", "loopback"),
            ("Port=0,80", "loopback"),
            ("Port=80,9050", "a port of this client"),
            ("Port=80,1 Port=80,2", "several targets"),
            ("Flags=Detach", "Missing Port"),
        ] {
            let cause = parse_line(&format!("NEW:BEST {arguments}")).err().unwrap();
            assert!(cause.contains(expected_cause), "{arguments}: {cause}");
        }
        assert!(parse_line("NEW:RSA1024 Port=80").is_err());
        assert!(parse_line("ED25519-V3:AAAA Port=80").is_err());
    }
}

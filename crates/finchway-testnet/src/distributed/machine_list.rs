//! The file that lists the machines of a run.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::path::Path;

use finchway_config::{ConfigError, ConfigFile};

const MAX_MACHINE_COUNT: usize = 1000;
/// For the tunnel's UDP socket on every machine, and the barrier's TCP listener on the first.
const DEFAULT_PORT: u16 = 9070;

#[derive(Debug)]
pub struct MachineList {
    pub addresses: Vec<SocketAddr>,
    pub own_index: usize,
}

impl MachineList {
    /// Reads one `HOST` or `HOST:PORT` per line. `#` starts a comment.
    pub(super) fn load(path: &Path, own_index: usize) -> Result<Self, ConfigError> {
        let file = ConfigFile::read(path)?;
        let mut addresses = Vec::new();
        file.parse_lines(|entry| {
            if addresses.len() == MAX_MACHINE_COUNT {
                return Err(format!("expected at most {MAX_MACHINE_COUNT} machines"));
            }
            let address = resolve_entry(entry)?;
            if addresses.contains(&address) {
                return Err(format!("{address} is listed twice"));
            }
            addresses.push(address);
            Ok(())
        })?;
        if own_index >= addresses.len() {
            let machine_count = addresses.len();
            let cause = format!("{own_index} is not below the machine count {machine_count}");
            return Err(file.reject_key("--machine-index", cause));
        }
        Ok(Self {
            addresses,
            own_index,
        })
    }

    /// Returns a wildcard address unless the whole run is on loopback, because many machines
    /// resolve their own name to a loopback address.
    pub(super) fn get_listen_address(&self) -> SocketAddr {
        match self.addresses[self.own_index] {
            address if self.addresses.iter().all(|other| other.ip().is_loopback()) => address,
            SocketAddr::V4(address) => (Ipv4Addr::UNSPECIFIED, address.port()).into(),
            SocketAddr::V6(address) => (Ipv6Addr::UNSPECIFIED, address.port()).into(),
        }
    }
}

/// Selects the lowest of a name's addresses, so that all machines select the same one.
fn resolve_entry(entry: &str) -> Result<SocketAddr, String> {
    let addresses = if entry.contains(':') && entry.parse::<IpAddr>().is_err() {
        entry.to_socket_addrs()
    } else {
        (entry, DEFAULT_PORT).to_socket_addrs()
    };
    let addresses = addresses.map_err(|error| format!("cannot resolve {entry:?}: {error}"))?;
    addresses.min().ok_or(format!("{entry:?} has no address"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load_text(text: &str, own_index: usize) -> Result<MachineList, ConfigError> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        MachineList::load(file.path(), own_index)
    }

    #[test]
    fn list_may_have_comments_crlf_and_a_byte_order_mark() {
        let text = "\u{feff}192.0.2.1\r\n\r\n# rack 2\r\n  192.0.2.2:7000 # spare\r\n2001:db8::1";
        let machines = load_text(text, 1).unwrap();
        let expected = ["192.0.2.1:9070", "192.0.2.2:7000", "[2001:db8::1]:9070"];
        assert_eq!(
            machines.addresses,
            expected.map(|text| text.parse().unwrap())
        );
        assert_eq!(machines.get_listen_address().to_string(), "0.0.0.0:7000");
    }

    #[test]
    fn rejection_names_the_line_and_the_cause() {
        let long_list: String = (1..=1001)
            .map(|port| format!("192.0.2.1:{port}\n"))
            .collect();
        let cases = [
            (
                "192.0.2.1\n192.0.2.1:9070",
                ":2: 192.0.2.1:9070 is listed twice",
            ),
            (
                "\n\n192.0.2.1:port",
                ":3: cannot resolve \"192.0.2.1:port\"",
            ),
            (&long_list, ":1001: expected at most 1000 machines"),
            ("# empty", "0 is not below the machine count 0"),
        ];
        for (text, expected) in cases {
            let message = load_text(text, 0).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}

//! Sends a run's datagrams for a name to the address that its TCP has reached.
//!
//! A program such as mosh looks a name up once, and expects one host behind the result. Each exit
//! would resolve the name anew, and may get another of its addresses.

use std::{collections::HashMap, net::IpAddr};

/// Bounds what one run can make the client hold. A browser's run exceeds it, but has no such flows.
const MAX_ENTRIES: usize = 1024;

#[derive(Default)]
pub struct PinnedAddresses {
    /// That of the latest stream to each name.
    streams: HashMap<String, IpAddr>,
    /// By name and UDP port. A later stream must not redirect a session that opens further flows.
    flows: HashMap<(String, u16), IpAddr>,
}

impl PinnedAddresses {
    pub fn record_stream(&mut self, name: &str, address: IpAddr) {
        // A service or endpoint must not direct its visitor's datagrams to an exit.
        if matches!(name.rsplit('.').next(), Some("finch" | "onion")) {
            return;
        }
        if self.streams.len() == MAX_ENTRIES {
            self.streams.clear();
        }
        self.streams.insert(name.to_owned(), address);
    }

    pub fn select_flow_address(&mut self, name: &str, port: u16) -> Option<IpAddr> {
        let key = (name.to_owned(), port);
        let address = *self.flows.get(&key).or(self.streams.get(name))?;
        if self.flows.len() == MAX_ENTRIES {
            self.flows.clear();
        }
        self.flows.insert(key, address);
        Some(address)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn session_keeps_its_address_and_a_service_pins_none() {
        let [first, second] = [1, 2].map(|index| IpAddr::from([192, 0, 2, index]));
        let mut addresses = PinnedAddresses::default();
        addresses.record_stream("a.test", first);
        assert_eq!(addresses.select_flow_address("a.test", 60001), Some(first));
        addresses.record_stream("a.test", second);
        assert_eq!(addresses.select_flow_address("a.test", 60001), Some(first));
        assert_eq!(addresses.select_flow_address("a.test", 60002), Some(second));
        addresses.record_stream("home.finch", first);
        assert_eq!(addresses.select_flow_address("home.finch", 60001), None);
    }
}

//! The addresses of the exit's own host. Services often trust connections from those.

use std::{
    io,
    net::IpAddr,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

/// DHCP and IPv6 privacy extensions change the addresses while the relay runs.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);

pub struct OwnAddresses {
    advertised: Vec<IpAddr>,
    interfaces: Mutex<InterfaceAddresses>,
}

struct InterfaceAddresses {
    addresses: Vec<IpAddr>,
    read_at: Instant,
}

impl OwnAddresses {
    pub fn new(advertised: Vec<IpAddr>) -> io::Result<Self> {
        Ok(Self {
            advertised,
            interfaces: Mutex::new(read_interface_addresses()?),
        })
    }

    pub fn contains(&self, address: IpAddr) -> bool {
        let mut interfaces = self.interfaces.lock();
        if interfaces.read_at.elapsed() >= REFRESH_INTERVAL
            && let Ok(current) = read_interface_addresses()
        {
            *interfaces = current;
        }
        self.advertised.contains(&address) || interfaces.addresses.contains(&address)
    }
}

fn read_interface_addresses() -> io::Result<InterfaceAddresses> {
    Ok(InterfaceAddresses {
        addresses: if_addrs::get_if_addrs()?
            .iter()
            .map(if_addrs::Interface::ip)
            .collect(),
        read_at: Instant::now(),
    })
}

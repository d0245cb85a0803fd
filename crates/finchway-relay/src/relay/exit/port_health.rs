//! Tells a port that this host cannot reach anywhere from a destination that is down.

use std::{
    collections::HashMap,
    net::{IpAddr, SocketAddr},
    time::{Duration, Instant},
};

use itertools::Itertools;

const WINDOW: Duration = Duration::from_secs(600);

/// A firewall looks like a closed port or a dead host, until this many hosts have failed in a row.
const MIN_REJECTING_HOSTS: usize = 3;

/// The operator hears of a port once it has failed one connection in this many. Some client of a
/// busy exit always asks for a port on which nobody listens.
const REPORT_DIVISOR: u64 = 100;

/// Whether the destination is IPv4, and its port. Firewalls treat the families separately.
type Key = (bool, u16);

pub struct PortHealth {
    ports: HashMap<Key, Port>,
    /// Connections in the previous window and in the present one.
    connection_counts: [u64; 2],
    window_started_at: Instant,
}

/// The failures count from `connected_at`.
#[derive(Default)]
struct Port {
    connected_at: Option<Instant>,
    connected_host: Option<IpAddr>,
    failed_at: Option<Instant>,
    /// Each has an address and a requested name of its own.
    failed_hosts: Vec<(IpAddr, String)>,
    failure_count: u64,
}

impl PortHealth {
    pub fn new(now: Instant) -> Self {
        Self {
            ports: HashMap::new(),
            connection_counts: [0; 2],
            window_started_at: now,
        }
    }

    /// Returns whether any host of the family of `destination` has accepted a connection on its port.
    pub fn has_connected_since(&self, destination: SocketAddr, time: Instant) -> bool {
        let port = self.ports.get(&to_key(destination));
        port.is_some_and(|port| port.connected_at >= Some(time))
    }

    /// Returns whether a recent connection shows that no local firewall closes the port of `destination`.
    pub fn is_open_to_other_hosts(&self, destination: SocketAddr, now: Instant) -> bool {
        self.ports.get(&to_key(destination)).is_some_and(|port| {
            is_recent(port.connected_at, now)
                && port.connected_host != Some(destination.ip())
                && port.failed_hosts.len() < MIN_REJECTING_HOSTS
        })
    }

    pub fn record_success(&mut self, destination: SocketAddr, now: Instant) {
        *self.count_connection(destination, now) = Port {
            connected_at: Some(now),
            connected_host: Some(destination.ip()),
            ..Port::default()
        };
    }

    /// All addresses of `host_name` count as one host, and so do all names of one address.
    pub fn record_failure(&mut self, destination: SocketAddr, host_name: &str, now: Instant) {
        let port = self.count_connection(destination, now);
        let hosts = &mut port.failed_hosts;
        let is_same_host =
            |(address, name): &(IpAddr, String)| *address == destination.ip() || name == host_name;
        if hosts.len() < MIN_REJECTING_HOSTS && !hosts.iter().any(is_same_host) {
            hosts.push((destination.ip(), host_name.into()));
        }
        port.failed_at = Some(now);
        port.failure_count += 1;
    }

    pub fn is_blocked(&self, destination: SocketAddr, now: Instant) -> bool {
        let port = self.ports.get(&to_key(destination));
        port.is_some_and(|port| self.is_port_blocked(port, now))
    }

    pub fn list_blocked_ports(&self, now: Instant) -> Vec<u16> {
        let blocked_ports = self
            .ports
            .iter()
            .filter(|(_, port)| self.is_port_blocked(port, now));
        blocked_ports
            .map(|(&(_, port), _)| port)
            .sorted()
            .dedup()
            .collect()
    }

    fn is_port_blocked(&self, port: &Port, now: Instant) -> bool {
        port.failed_hosts.len() == MIN_REJECTING_HOSTS
            && port.failure_count > self.connection_counts.iter().sum::<u64>() / REPORT_DIVISOR
            && is_recent(port.failed_at, now)
    }

    fn count_connection(&mut self, destination: SocketAddr, now: Instant) -> &mut Port {
        if now - self.window_started_at >= WINDOW {
            (self.window_started_at, self.connection_counts) =
                (now, [self.connection_counts[1], 0]);
            self.ports
                .retain(|_, port| is_recent(port.connected_at.max(port.failed_at), now));
        }
        self.connection_counts[1] += 1;
        self.ports.entry(to_key(destination)).or_default()
    }
}

fn to_key(destination: SocketAddr) -> Key {
    (destination.is_ipv4(), destination.port())
}

fn is_recent(time: Option<Instant>, now: Instant) -> bool {
    time.is_some_and(|time| now - time < WINDOW)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_address(host: u8, port: u16) -> SocketAddr {
        ([192, 0, 2, host], port).into()
    }

    #[test]
    fn a_port_is_blocked_once_several_hosts_reject_it_and_until_one_accepts() {
        let now = Instant::now();
        let mut health = PortHealth::new(now);
        assert!(!health.is_open_to_other_hosts(create_address(1, 80), now));
        health.record_success(create_address(1, 80), now);
        let results = [1, 1, 2, 2, 3].map(|host| {
            health.record_failure(create_address(host, 80), &host.to_string(), now);
            health.is_open_to_other_hosts(create_address(host, 80), now)
        });
        assert_eq!(results, [false, false, true, true, false]);
        health.record_success(create_address(1, 443), now);
        assert_eq!(health.list_blocked_ports(now), [80]);
        assert!(health.list_blocked_ports(now + WINDOW).is_empty());
        health.record_success(create_address(4, 80), now);
        assert!(health.list_blocked_ports(now).is_empty());
    }

    #[test]
    fn one_host_with_many_failures_addresses_or_names_blocks_no_port() {
        let now = Instant::now();
        let mut health = PortHealth::new(now);
        for index in 0..10 {
            health.record_failure(create_address(index, 80), "a.test", now);
            health.record_failure(create_address(1, 443), &format!("{index}.test"), now);
        }
        assert!(health.list_blocked_ports(now).is_empty());
    }

    #[test]
    fn a_rarely_used_port_of_a_busy_exit_is_not_reported() {
        let now = Instant::now();
        let mut health = PortHealth::new(now);
        for host in 0..3 {
            health.record_failure(create_address(host, 81), &host.to_string(), now);
        }
        assert_eq!(health.list_blocked_ports(now), [81]);
        (0..300).for_each(|_| health.record_success(create_address(1, 443), now));
        assert!(health.list_blocked_ports(now).is_empty());
    }
}

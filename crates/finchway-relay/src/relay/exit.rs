//! Resolves a stream's target, applies the exit policy to the result, and connects.

mod connect_turns;
mod datagrams;
mod flood_limits;
mod flow_io;
mod host;
mod late_addresses;
mod own_networks;
mod own_routes;
mod port_health;
mod racing;
mod resolver;

use std::{
    net::{IpAddr, Ipv6Addr, SocketAddr},
    sync::Arc,
};

use finchway_directory::ExitPolicy;
use finchway_protocol::{
    message::{Target, TargetKind},
    reason::ResetReason,
};
use finchway_transport::socket_pair::create_socket_pair;
use ipnet::IpNet;
use itertools::Itertools;
use tokio::{io::AsyncWriteExt, net::TcpStream};

use self::{
    datagrams::DatagramSocket, late_addresses::connect_resolved, own_networks::to_host_network,
    resolver::LookupError,
};
pub use self::{
    host::{ExitHost, ExitStatus},
    racing::race_attempts,
};
use crate::{
    DaemonError, RelaySettings,
    admission::{FlowSlot, Holder},
    server::report_shortage,
};

/// The exit role under one version of the settings.
pub struct Exit {
    policy: ExitPolicy,
    datagram_policy: ExitPolicy,
    advertised_addresses: Vec<IpAddr>,
    source_addresses: Vec<IpAddr>,
    /// The operator has listed `source_addresses`, so the kernel must choose no other.
    has_only_listed_sources: bool,
    host: Arc<ExitHost>,
}

impl Exit {
    /// Returns `None` if `settings` lack the exit role.
    pub fn from_settings(
        settings: &RelaySettings,
        host: &Arc<ExitHost>,
    ) -> Result<Option<Arc<Self>>, DaemonError> {
        if !settings.roles.exit {
            return Ok(None);
        }
        host.read_system_state()
            .map_err(DaemonError::InterfaceAddresses)?;
        Ok(Some(Arc::new(Self {
            policy: settings.exit_policy.clone(),
            datagram_policy: settings.datagram_policy.clone(),
            advertised_addresses: settings
                .advertised_addresses
                .iter()
                .map(SocketAddr::ip)
                .collect(),
            source_addresses: settings
                .exit_source_addresses
                .clone()
                .unwrap_or_else(|| settings.listen.iter().map(SocketAddr::ip).collect()),
            has_only_listed_sources: settings
                .exit_source_addresses
                .as_ref()
                .is_some_and(|sources| !sources.is_empty()),
            host: host.clone(),
        })))
    }

    /// Returns the connection to `target`, or one from which the result of a lookup can be read.
    ///
    /// `listed_addresses` count as this host's own, like those of its interfaces.
    pub async fn open_target(
        &self,
        target: &Target,
        listed_addresses: &[IpAddr],
        circuit: Holder,
    ) -> Result<TcpStream, ResetReason> {
        let open = async {
            let lines = match target.kind {
                TargetKind::Connect => {
                    return self.connect_target(target, listed_addresses, circuit).await;
                }
                TargetKind::Resolve => self.look_up_addresses(&target.host).await?,
                TargetKind::ResolvePointer => self.look_up_name(&target.host).await?,
                TargetKind::Datagram | TargetKind::Descriptor => {
                    return Err(ResetReason::NotPermitted);
                }
            };
            let write_lines = async {
                let (mut writer, reader) = create_socket_pair().await?;
                writer
                    .write_all(format!("{lines}\n").as_bytes())
                    .await
                    .map(|()| reader)
            };
            write_lines.await.map_err(|error| report_shortage(&error))
        };
        open.await
            .inspect_err(|&reason| self.host.count_failure(reason))
    }

    /// Returns a UDP socket for the first address of `target` that `datagram_policy` allows and that
    /// has a route. IPv4 comes first, since no handshake reveals a broken IPv6 path.
    pub async fn open_datagram_socket(
        &self,
        target: &Target,
        listed_addresses: &[IpAddr],
        acquire_slot: impl Fn() -> Option<FlowSlot>,
    ) -> Result<DatagramSocket, ResetReason> {
        let (policy, Target { host, port, .. }) = (&self.datagram_policy, target);
        let open = async {
            if !policy.allows_some_address(*port) {
                return Err(ResetReason::NotPermitted);
            }
            let addresses = self.host.get_resolver().resolve_host(host).await?;
            let addresses =
                self.select_allowed_addresses(policy, host, addresses, *port, listed_addresses)?;
            let result = race_attempts(addresses, |address| {
                let source = self.select_source(address.ip());
                self.host
                    .datagrams
                    .open_socket(address, source, &acquire_slot)
            });
            result.await.map_err(select_failure)
        };
        open.await
            .inspect_err(|&reason| self.host.count_failure(reason))
    }

    /// Returns whether `datagram_policy` allows the destination of an open flow.
    pub fn allows_datagrams(&self, destination: SocketAddr, listed_addresses: &[IpAddr]) -> bool {
        let (address, port) = (destination.ip(), destination.port());
        let (policy, host) = (&self.datagram_policy, address.to_string());
        self.select_allowed_addresses(policy, &host, vec![address], port, listed_addresses)
            != Err(ResetReason::NotPermitted)
    }

    /// Calls `connect` with the addresses of `host` that the policy allows, or with the reason why
    /// there are none. Also returns whether all addresses of `host` were known.
    pub async fn connect_host<T, E, F: Future<Output = Result<T, E>>>(
        &self,
        host: &str,
        port: u16,
        listed_addresses: &[IpAddr],
        connect: impl Fn(Result<Vec<SocketAddr>, ResetReason>) -> F,
    ) -> (Result<T, E>, bool) {
        if !self.policy.allows_some_address(port) {
            return (connect(Err(ResetReason::NotPermitted)).await, true);
        }
        connect_resolved(self.host.get_resolver(), host, |addresses| {
            connect(addresses.map_err(ResetReason::from).and_then(|addresses| {
                self.select_allowed_addresses(&self.policy, host, addresses, port, listed_addresses)
            }))
        })
        .await
    }

    /// Precedes the lookup of an endpoint's `host`. Returns false if a stream has put it in the cache.
    pub fn claim_endpoint_host(&self, host: &str, port: u16) -> bool {
        // No lookup follows for another `port`, so a stream's would fill the entry.
        self.policy.allows_some_address(port) && self.host.get_resolver().claim_endpoint_host(host)
    }

    /// Returns the allowed addresses that the name servers now give for a cached `host`.
    pub async fn query_current_addresses(
        &self,
        host: &str,
        port: u16,
        listed_addresses: &[IpAddr],
    ) -> Option<Vec<SocketAddr>> {
        let addresses = self.host.get_resolver().query_cached_host(host).await?;
        self.select_allowed_addresses(&self.policy, host, addresses, port, listed_addresses)
            .ok()
    }

    /// Requires proof that the cached addresses of `host` are outdated. A client that could evict
    /// any name could watch for its next use.
    pub fn evict_host(&self, host: &str) {
        self.host.get_resolver().evict_host(host);
    }

    /// Returns the `addresses` of `host` that `policy` allows, alternating between the families.
    fn select_allowed_addresses(
        &self,
        policy: &ExitPolicy,
        host: &str,
        addresses: Vec<IpAddr>,
        port: u16,
        listed_addresses: &[IpAddr],
    ) -> Result<Vec<SocketAddr>, ResetReason> {
        // Only the exit learns that a name needs IPv6, which the client's next choice depends on.
        let needs_other_family = host.parse::<IpAddr>().is_err()
            && addresses
                .iter()
                .all(|address| address.to_canonical().is_ipv6())
            && !policy.allows_address_family(Ipv6Addr::UNSPECIFIED.into(), port);
        let mut own_networks = self.list_own_networks(listed_addresses);
        for address in addresses.iter().map(IpAddr::to_canonical) {
            let result = own_routes::find_routed_network(address, self.select_source(address));
            own_networks.extend(result.map_err(|error| report_shortage(&error))?);
        }
        let (ipv4, ipv6): (Vec<_>, Vec<_>) = addresses
            .into_iter()
            .map(|address| SocketAddr::new(address.to_canonical(), port))
            .filter(|&address| policy.allows_destination(address, &own_networks))
            .partition(SocketAddr::is_ipv4);
        let failure = match (ipv4.is_empty(), ipv6.is_empty()) {
            (true, true) if needs_other_family => ResetReason::Ipv6NotPermitted,
            (true, true) => ResetReason::NotPermitted,
            (true, false) => ResetReason::Ipv6Unavailable,
            (false, _) => ResetReason::EgressFailed,
        };
        let mut addresses = ipv4.into_iter().interleave(ipv6).collect_vec();
        addresses.retain(|address| self.has_source(address.ip()));
        (!addresses.is_empty()).then_some(addresses).ok_or(failure)
    }

    fn has_source(&self, destination: IpAddr) -> bool {
        let is_wildcard =
            |source: &IpAddr| source.is_unspecified() && source.is_ipv4() == destination.is_ipv4();
        !self.has_only_listed_sources
            || destination.is_loopback()
            || self.select_source(destination).is_some()
            || self.source_addresses.iter().any(is_wildcard)
    }

    /// `None` leaves the choice to the kernel.
    pub fn select_source(&self, destination: IpAddr) -> Option<IpAddr> {
        let get_scope = |address: &IpAddr| (address.is_ipv4(), address.is_loopback());
        let mut sources = self.source_addresses.iter().map(IpAddr::to_canonical);
        sources
            .find(|source| !source.is_unspecified() && get_scope(source) == get_scope(&destination))
    }

    fn list_own_networks(&self, listed_addresses: &[IpAddr]) -> Vec<IpNet> {
        let addresses = self.advertised_addresses.iter().chain(listed_addresses);
        addresses
            .copied()
            .map(to_host_network)
            .chain(self.host.list_interface_networks())
            .collect()
    }

    /// Connects to exactly the addresses that were checked, so a second DNS answer changes nothing.
    async fn connect_target(
        &self,
        target: &Target,
        listed_addresses: &[IpAddr],
        circuit: Holder,
    ) -> Result<TcpStream, ResetReason> {
        let connect = |addresses: Result<_, _>| async move {
            let result = race_attempts(addresses?, |address| {
                let source = self.select_source(address.ip());
                self.host
                    .connect_address(address, source, &target.host, circuit)
            });
            result.await.map_err(select_failure)
        };
        let (result, _) = self
            .connect_host(&target.host, target.port, listed_addresses, connect)
            .await;
        result
    }

    /// Omits what would reveal the operator's internal network.
    async fn look_up_addresses(&self, host: &str) -> Result<String, ResetReason> {
        let mut addresses = self.host.get_resolver().resolve_host(host).await?;
        addresses.retain(|&address| self.policy.allows_lookup(address));
        (!addresses.is_empty())
            .then(|| addresses.iter().join("\n"))
            .ok_or(ResetReason::HostNotFound)
    }

    async fn look_up_name(&self, host: &str) -> Result<String, ResetReason> {
        let address = host
            .parse()
            .ok()
            .filter(|&address| self.policy.allows_lookup(address));
        Ok(self
            .host
            .get_resolver()
            .resolve_address(address.ok_or(ResetReason::HostNotFound)?)
            .await?)
    }
}

/// Prefers the destination's answer. A missing route for one address family says least.
fn select_failure(reasons: Vec<ResetReason>) -> ResetReason {
    let get_rank = |reason: &ResetReason| match reason {
        ResetReason::Ipv6Unavailable => 0,
        ResetReason::EgressFailed => 1,
        ResetReason::HostUnreachable => 2,
        ResetReason::EgressRefused => 4,
        ResetReason::ConnectionRefused => 5,
        _ => 3,
    };
    reasons
        .into_iter()
        .max_by_key(get_rank)
        .unwrap_or(ResetReason::ConnectTimeout)
}

impl From<LookupError> for ResetReason {
    fn from(error: LookupError) -> Self {
        match error {
            LookupError::NotFound => Self::HostNotFound,
            LookupError::NoAnswer => Self::ResolverFailed,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Exit {
        async fn resolve_allowed_addresses(
            &self,
            host: &str,
            port: u16,
            listed_addresses: &[IpAddr],
        ) -> Result<Vec<SocketAddr>, ResetReason> {
            let connect = std::future::ready;
            self.connect_host(host, port, listed_addresses, connect)
                .await
                .0
        }
    }

    #[test]
    fn a_policy_against_all_of_ipv6_tells_the_client_that_a_name_needs_ipv6() {
        for (rule, host, expected) in [
            ("reject [::]/0:*", "a.test", ResetReason::Ipv6NotPermitted),
            ("reject [::]/0:443", "a.test", ResetReason::Ipv6NotPermitted),
            (
                "reject [2a00:1::]/32:*",
                "a.test",
                ResetReason::NotPermitted,
            ),
            ("reject [::]/0:*", "2a00:1::1", ResetReason::NotPermitted),
        ] {
            let rules = [rule, "accept *:*"].map(|rule| rule.parse().unwrap());
            let exit = Exit {
                policy: ExitPolicy::from_iter(rules),
                ..create_exit()
            };
            let addresses = vec!["2a00:1::1".parse().unwrap()];
            let result = exit.select_allowed_addresses(&exit.policy, host, addresses, 443, &[]);
            assert_eq!(result, Err(expected), "{rule} and {host}");
        }
    }

    fn create_exit() -> Exit {
        Exit {
            policy: ExitPolicy::default(),
            datagram_policy: ExitPolicy::REJECT_ALL,
            advertised_addresses: vec![[11, 0, 0, 1].into()],
            source_addresses: Vec::new(),
            has_only_listed_sources: false,
            host: Arc::new(ExitHost::register_in(
                &mut Default::default(),
                Default::default(),
            )),
        }
    }

    #[tokio::test]
    async fn a_family_that_the_listed_sources_lack_is_not_used() {
        for (source, expected) in [
            ("11.0.0.1", [None, Some(ResetReason::Ipv6Unavailable)]),
            ("::", [Some(ResetReason::EgressFailed), None]),
        ] {
            let exit = Exit {
                source_addresses: vec![source.parse().unwrap()],
                has_only_listed_sources: true,
                ..create_exit()
            };
            for (host, expected) in ["11.0.0.3", "2a00:1::1"].into_iter().zip(expected) {
                let result = exit.resolve_allowed_addresses(host, 443, &[]).await;
                assert_eq!(result.err(), expected, "{source} to {host}");
            }
        }
    }

    /// Opens no socket: the hosts are addresses, and only the policy is applied.
    #[tokio::test]
    async fn the_default_policy_rejects_advertised_and_listed_addresses() {
        let exit = create_exit();
        let listed_addresses = [[11, 0, 0, 2].into()];
        for host in [
            "11.0.0.1",
            "::ffff:11.0.0.1",
            "11.2",
            "0x7f000001",
            "11.0.0.3",
        ] {
            let result = exit
                .resolve_allowed_addresses(host, 443, &listed_addresses)
                .await;
            assert_eq!(result.is_ok(), host == "11.0.0.3", "{host}");
        }
    }

    #[test]
    fn a_refusal_is_reported_in_preference_to_a_missing_route() {
        let reasons = [ResetReason::ConnectionRefused, ResetReason::EgressFailed];
        for reasons in reasons.into_iter().permutations(2) {
            assert_eq!(select_failure(reasons), ResetReason::ConnectionRefused);
        }
    }
}

//! What an exit knows about its own host: its resolver, its networks and the ports that it reaches.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    num::NonZero,
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};

use finchway_protocol::reason::ResetReason;
use finchway_transport::InitialWindow;
use ipnet::IpNet;
use lru::LruCache;
use parking_lot::Mutex;
use prometheus_client::{
    metrics::{counter::Counter, family::Family},
    registry::Registry,
};
use serde::{Deserialize, Serialize};
use strum::VariantArray;
use tokio::{net::TcpStream, time::timeout};

use super::{
    connect_turns::ConnectTurns,
    datagrams::DatagramHost,
    own_networks::read_interface_networks,
    port_health::PortHealth,
    resolver::{LookupCounts, Resolver},
};
use crate::{
    admission::Holder, destination_pacer::DestinationPacer, server::connect_destination,
    throttle::Throttle,
};

/// DHCP and IPv6 privacy extensions change addresses and name servers while the relay runs.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);

/// Covers three SYNs. An attempt continues only if another host accepts on its port meanwhile.
const EGRESS_TIMEOUT: Duration = Duration::from_secs(4);

/// A client repeats a request once no other exit is left to try, so the server may only be slow.
/// Covers five SYNs.
const REPEATED_EGRESS_TIMEOUT: Duration = Duration::from_secs(16);

/// The time that a client spends on one request.
const REPEAT_WINDOW: Duration = Duration::from_secs(30);
const MAX_REMEMBERED_TIMEOUTS: NonZero<usize> = NonZero::new(4096).unwrap();

const WARNING_INTERVAL: Duration = Duration::from_secs(600);

/// An exit's own failures, which its operator can fix.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExitStatus {
    pub recent_lookups: LookupCounts,
    /// Present while all of `recent_lookups` have failed.
    pub resolver_error: Option<String>,
    /// Ports that the policy allows, and on which recent connections to several hosts have all failed.
    pub blocked_ports: Vec<u16>,
}

/// Lasts across reloads.
pub struct ExitHost {
    pub datagrams: Arc<DatagramHost>,
    pacer: DestinationPacer,
    connect_turns: ConnectTurns,
    resolver: Arc<Resolver>,
    interface_networks: Mutex<Vec<IpNet>>,
    port_health: Mutex<PortHealth>,
    /// When a circuit's attempt to reach a destination ended after [`EGRESS_TIMEOUT`].
    timeouts: Mutex<LruCache<(Holder, SocketAddr), Instant>>,
    failure_counts: Family<[(&'static str, &'static str); 1], Counter>,
    refreshes: Throttle,
    warnings: Throttle,
}

impl ExitHost {
    pub fn register_in(registry: &mut Registry, pacer: DestinationPacer) -> Self {
        let now = Instant::now();
        let host = Self {
            datagrams: Arc::default(),
            resolver: Resolver::new(pacer.clone()),
            pacer,
            connect_turns: ConnectTurns::default(),
            interface_networks: Mutex::default(),
            port_health: Mutex::new(PortHealth::new(now)),
            timeouts: Mutex::new(LruCache::new(MAX_REMEMBERED_TIMEOUTS)),
            failure_counts: Family::default(),
            refreshes: Throttle::new(REFRESH_INTERVAL),
            warnings: Throttle::new(WARNING_INTERVAL),
        };
        // Prometheus counts no increase from an absent series.
        for reason in ResetReason::VARIANTS
            .iter()
            .filter(|reason| reason.is_open_failure())
        {
            drop(
                host.failure_counts
                    .get_or_create(&[("reason", reason.into())]),
            );
        }
        registry.register(
            "exit_stream_failures",
            "Streams that the exit could not open",
            host.failure_counts.clone(),
        );
        host
    }

    pub fn read_system_state(&self) -> io::Result<()> {
        self.resolver.refresh_config();
        *self.interface_networks.lock() = read_interface_networks()?;
        Ok(())
    }

    pub fn get_resolver(&self) -> &Arc<Resolver> {
        self.refresh_system_state();
        &self.resolver
    }

    pub fn list_interface_networks(&self) -> Vec<IpNet> {
        self.refresh_system_state();
        self.interface_networks.lock().clone()
    }

    pub fn get_status(&self) -> ExitStatus {
        // The operator of an exit without streams may have corrected `/etc/resolv.conf`.
        let resolver = self.get_resolver();
        ExitStatus {
            recent_lookups: resolver.count_lookups(),
            resolver_error: resolver.describe_failures(),
            blocked_ports: self.port_health.lock().list_blocked_ports(Instant::now()),
        }
    }

    pub fn count_failure(&self, reason: ResetReason) {
        self.failure_counts
            .get_or_create(&[("reason", reason.into())])
            .inc();
    }

    pub async fn purge_resolver_cache(self: Arc<Self>) {
        self.resolver.purge_cache().await;
    }

    /// The error satisfies [`ResetReason::is_exit_failure`] if this host's firewall may be the cause.
    ///
    /// `destination` is an address of `host_name`, which `circuit` has requested.
    pub async fn connect_address(
        &self,
        destination: SocketAddr,
        source: Option<IpAddr>,
        host_name: &str,
        circuit: Holder,
    ) -> Result<TcpStream, ResetReason> {
        self.pacer.reserve_connection(destination).await;
        let window = if destination.ip().is_loopback() {
            InitialWindow::KernelDefault
        } else {
            self.pacer.select_initial_window()
        };
        self.connect_turns.wait_for_turn(destination).await;
        let started_at = Instant::now();
        let connect = connect_destination(destination, source, window);
        let mut connect = pin!(self.connect_turns.time_call(destination, connect));
        let is_port_open = || {
            self.port_health
                .lock()
                .has_connected_since(destination, started_at)
        };
        let timed_out_at = self.timeouts.lock().peek(&(circuit, destination)).copied();
        let is_repeated = timed_out_at.is_some_and(|time| started_at - time < REPEAT_WINDOW);
        let duration = if is_repeated {
            REPEATED_EGRESS_TIMEOUT
        } else {
            EGRESS_TIMEOUT
        };
        let result = match timeout(duration, &mut connect).await {
            Ok(result) => result,
            Err(_) if is_port_open() => connect.await,
            Err(_) => {
                if !is_repeated {
                    self.timeouts
                        .lock()
                        .put((circuit, destination), Instant::now());
                }
                Err(ResetReason::EgressTimeout)
            }
        };
        result
            .inspect(|_| {
                self.pacer.charge_connection(destination);
                self.port_health
                    .lock()
                    .record_success(destination, Instant::now())
            })
            .map_err(|reason| self.attribute_failure(destination, host_name, reason))
    }

    fn attribute_failure(
        &self,
        destination: SocketAddr,
        host_name: &str,
        reason: ResetReason,
    ) -> ResetReason {
        let (mut health, now) = (self.port_health.lock(), Instant::now());
        // Many hosts have no IPv6 route, and reach the same destinations over IPv4.
        if destination.is_ipv6() && reason == ResetReason::EgressFailed {
            return ResetReason::Ipv6Unavailable;
        }
        if reason == ResetReason::Overloaded {
            return reason;
        }
        health.record_failure(destination, host_name, now);
        if health.is_blocked(destination, now) && self.warnings.try_acquire() {
            let (port, version) = (
                destination.port(),
                if destination.is_ipv4() { 4 } else { 6 },
            );
            tracing::warn!(
                "the exit's recent outbound IPv{version} connections to port {port} have all failed; \
                 if a firewall blocks them, add \"reject *:{port}\" to exit_policy"
            );
        }
        match reason {
            _ if health.is_open_to_other_hosts(destination, now) => reason,
            ResetReason::ConnectionRefused => ResetReason::EgressRefused,
            ResetReason::HostUnreachable => ResetReason::EgressFailed,
            _ => reason,
        }
    }

    fn refresh_system_state(&self) {
        if self.refreshes.try_acquire() {
            // After an error the previous networks stay.
            let _ = self.read_system_state();
        }
    }
}

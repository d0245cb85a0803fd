//! The keys that are particular to each kind of daemon.

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    path::PathBuf,
};

use finchway_client::{AccessSettings, ClientSettings, EndpointAddress, Isolation, PathSettings};
use finchway_config::{
    Address, AddressList, ConfigError, ConfigFile, NetworkFile, NodeKind, Rate, RemoteAddress,
    Size, TimeSpan, check_ports, deserialize_authorities, locate_invalid_setting,
};
use finchway_directory::{
    AuthorityAddress, AuthoritySettings, DEFAULT_CAPACITY_TEST_INTERVAL, ExitPolicy, FamilySecret,
    Membership, RelayDetails, RelaySet, Roles, hidden::ServiceKey,
};
use finchway_protocol::{identity::Identity, message::HopAddress};
use finchway_relay::{
    AuthorizedClients, DEFAULT_SHUTDOWN_TIMEOUT, EndpointSettings, QuotaStartDay, RelaySettings,
};
use serde::{Deserialize, Serialize, Serializer};

use super::{
    Config, KindConfig, RelayLists, RelayReference,
    access::{BridgeList, ProxyUrl, deserialize_transport_programs},
    sections::check_minimum,
    services::{ServiceEntry, check_services},
    warn_unless_loopback,
};

pub const DEFAULT_SOCKS_LISTEN: Address =
    Address(SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 9050));

/// A relay answers few tests a day, so a shorter interval would only cause refusals.
const MIN_CAPACITY_TEST_INTERVAL: TimeSpan = TimeSpan(std::time::Duration::from_mins(5));

#[derive(Deserialize, Serialize)]
pub struct RelayConfig {
    #[serde(default = "get_default_relay_listen")]
    listen: AddressList,
    advertised_addresses: Option<AddressList>,
    #[serde(default)]
    roles: Roles,
    #[serde(default)]
    exit_policy: ExitPolicy,
    #[serde(default = "get_default_datagram_policy")]
    datagram_policy: ExitPolicy,
    exit_source_addresses: Option<Vec<IpAddr>>,
    #[serde(default = "get_default_gateway")]
    gateway: bool,
    family_secret: Option<FamilySecret>,
    nickname: Option<String>,
    contact: Option<String>,
    advertised_bandwidth: Option<Rate>,
    monthly_quota: Option<Size>,
    #[serde(default)]
    quota_start_day: QuotaStartDay,
    #[serde(serialize_with = "super::lossy_values::serialize_limit")]
    max_circuits: Option<usize>,
    #[serde(default = "get_default_shutdown_timeout")]
    shutdown_timeout: TimeSpan,
}

impl KindConfig for RelayConfig {
    const KIND: NodeKind = NodeKind::Relay;
    type Settings = RelaySettings;

    fn create_settings(config: &Config<Self>) -> Result<RelaySettings, ConfigError> {
        let (file, relay) = (&config.file, &config.kind);
        check_minimum(
            file,
            "advertised_bandwidth",
            relay.advertised_bandwidth,
            Rate::MIN_FOR_NODE,
        )?;
        let settings = RelaySettings {
            listen: relay.listen.0.clone(),
            advertised_addresses: relay.advertised_addresses.clone().unwrap_or_default().0,
            roles: relay.roles,
            exit_policy: relay.exit_policy.clone(),
            datagram_policy: relay.datagram_policy.clone(),
            exit_source_addresses: relay.exit_source_addresses.clone(),
            advertised_bandwidth: relay.advertised_bandwidth.map(Rate::as_bytes_per_second),
            family_secret: relay.family_secret.clone(),
            details: RelayDetails::new(
                relay.nickname.as_deref().unwrap_or_default(),
                relay.contact.as_deref().unwrap_or_default(),
            )
            .with_gateway(relay.gateway),
            max_circuits: relay.max_circuits,
            monthly_quota: relay.monthly_quota.map(Size::as_bytes),
            quota_start_day: relay.quota_start_day,
            shutdown_timeout: relay.shutdown_timeout.as_duration(),
            directory: config.common.create_directory_settings(file)?,
            data_path: config.data_path.create_settings(),
        };
        for (key, addresses) in [
            ("listen", &settings.listen),
            ("advertised_addresses", &settings.advertised_addresses),
        ] {
            check_ports(file, key, addresses.iter().map(SocketAddr::port))?;
        }
        locate_invalid_setting(file, settings.validate())?;
        Ok(settings)
    }

    fn log_warnings(&self) {
        if !self.roles.exit && self.exit_policy != ExitPolicy::default() {
            tracing::warn!(r#"exit_policy has no effect, because roles does not include "exit""#);
        }
        if !self.roles.exit && self.datagram_policy.has_accept_rule() {
            tracing::warn!(
                r#"datagram_policy has no effect, because roles does not include "exit""#
            );
        }
    }
}

#[derive(Deserialize, Serialize)]
pub struct ClientConfig {
    #[serde(
        default = "get_default_socks_listen",
        serialize_with = "serialize_addresses"
    )]
    socks_listen: AddressList,
    #[serde(default)]
    isolation: Isolation,
    #[serde(default)]
    guards: Vec<RelayReference>,
    #[serde(default)]
    middles: Vec<RelayReference>,
    #[serde(default)]
    exits: Vec<RelayReference>,
    #[serde(default)]
    excluded_relays: Vec<RelayReference>,
    #[serde(default)]
    endpoints: Vec<EndpointEntry>,
    #[serde(default)]
    services: Vec<ServiceEntry>,
    #[serde(serialize_with = "super::lossy_values::serialize_optional_path")]
    control_socket: Option<PathBuf>,
    #[serde(default)]
    onion_alias: bool,
    /// See [`finchway_proxy::Proxy::set_early_replies`] for its gain and why it is off.
    #[serde(default)]
    early_socks_reply: bool,
    reachable_ports: Option<Vec<u16>>,
    #[serde(default, deserialize_with = "deserialize_authorities")]
    fallback_caches: Vec<AuthorityAddress>,
    upstream_proxy: Option<ProxyUrl>,
    #[serde(default)]
    bridges: BridgeList,
    #[serde(default, deserialize_with = "deserialize_transport_programs")]
    transport_programs: BTreeMap<String, Vec<String>>,
}

impl ClientConfig {
    fn create_access_settings(&self, file: &ConfigFile) -> Result<AccessSettings, ConfigError> {
        if self.reachable_ports.as_ref().is_some_and(Vec::is_empty) {
            return Err(
                file.reject_key("reachable_ports", "is empty; remove it to allow all ports")
            );
        }
        // TOML puts every key after a table's header into that table, which accepts any name.
        let keys = Config::<Self>::list_keys();
        let is_key = |name: &&String| keys.iter().any(|key| key.eq_ignore_ascii_case(name));
        if let Some(name) = self.transport_programs.keys().find(is_key) {
            return Err(file.reject_key(
                &format!("transport_programs.{name}"),
                "is a top-level key, not a transport; move it before the first table",
            ));
        }
        let access = AccessSettings {
            reachable_ports: self.reachable_ports.clone().unwrap_or_default(),
            upstream_proxy: self.upstream_proxy.as_ref().map(|url| url.0.clone()),
            bridges: self.bridges.0.clone(),
            transport_programs: self.transport_programs.clone(),
        };
        check_ports(file, "reachable_ports", access.reachable_ports.clone())?;
        (access.validate()).map_err(|error| file.reject_key(error.key, error.cause))?;
        Ok(access)
    }
}

#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
struct EndpointEntry {
    hostname: String,
    address: RemoteAddress,
    identity: Identity,
    #[serde(default)]
    allow_any_program: bool,
}

#[derive(Clone)]
pub struct ClientDaemonSettings {
    pub socks_listen: Vec<SocketAddr>,
    /// `core` lacks the relays that these name other than by their full identity.
    pub relays: RelayLists,
    pub core: ClientSettings,
    pub services: Vec<ServiceEntry>,
    /// The key of each of `services`, once the daemon has read them.
    pub service_keys: Vec<ServiceKey>,
    pub control_socket: Option<PathBuf>,
    pub metrics_port: Option<u16>,
    pub onion_alias: bool,
    pub early_socks_reply: bool,
}

impl KindConfig for ClientConfig {
    const KIND: NodeKind = NodeKind::Client;
    type Settings = ClientDaemonSettings;

    fn create_settings(config: &Config<Self>) -> Result<ClientDaemonSettings, ConfigError> {
        let (file, client) = (&config.file, &config.kind);
        let convert_entry = |entry: &EndpointEntry| EndpointAddress {
            hostname: entry.hostname.clone(),
            address: match entry.address.clone() {
                RemoteAddress::Socket(address) => HopAddress::Socket(address),
                RemoteAddress::Name { host, port } => HopAddress::Name { host, port },
            },
            identity: entry.identity,
            allow_any_program: entry.allow_any_program,
        };
        let ports = client.endpoints.iter().map(|entry| match &entry.address {
            RemoteAddress::Socket(address) => address.port(),
            RemoteAddress::Name { port, .. } => *port,
        });
        check_ports(file, "endpoints", ports)?;
        let endpoints: Vec<_> = client.endpoints.iter().map(convert_entry).collect();
        EndpointAddress::validate_list(&endpoints)
            .map_err(|cause| file.reject_key("endpoints", cause))?;
        check_services(file, &client.services)?;
        let relays = RelayLists(
            [
                &client.guards,
                &client.middles,
                &client.exits,
                &client.excluded_relays,
            ]
            .map(Vec::clone),
        );
        let mut paths = PathSettings {
            isolation: client.isolation,
            access: Box::new(client.create_access_settings(file)?),
            ..Default::default()
        };
        locate_invalid_setting(file, relays.apply_to(&mut paths, |_| None))?;
        let bridge_guards = paths.access.list_bridge_guards();
        if let Some(guard) =
            (bridge_guards.iter()).find(|guard| paths.excluded_relays.contains(guard))
        {
            return Err(file.reject_key(
                "excluded_relays",
                format!("{guard} is the guard of a bridge"),
            ));
        }
        let mut fallback_caches = client.fallback_caches.clone();
        if let Some(path) = &config.common.network_file {
            fallback_caches.extend(NetworkFile::load_fallback_caches(path)?);
        }
        let core = ClientSettings {
            fallback_caches,
            directory: config.common.create_directory_settings(file)?,
            paths,
            endpoints,
            data_path: config.data_path.create_settings(),
        };
        let socks_listen = client.socks_listen.0.clone();
        let is_repeated = |address: &&SocketAddr| {
            address.port() != 0 && socks_listen.iter().filter(|other| other == address).count() > 1
        };
        if let Some(address) = socks_listen.iter().find(is_repeated) {
            return Err(file.reject_key("socks_listen", format!("lists {address} more than once")));
        }
        Ok(ClientDaemonSettings {
            socks_listen,
            relays,
            core,
            services: client.services.clone(),
            service_keys: Vec::new(),
            control_socket: (client.control_socket.as_ref()).map(|path| file.resolve_path(path)),
            metrics_port: config.common.metrics_listen.map(|address| address.0.port()),
            onion_alias: client.onion_alias,
            early_socks_reply: client.early_socks_reply,
        })
    }

    fn log_warnings(&self) {
        if !self.bridges.0.is_empty() && !self.guards.is_empty() {
            tracing::warn!("guards has no effect, because each of bridges has its own guard");
        }
        for &address in &self.socks_listen.0 {
            warn_unless_loopback(
                "socks_listen",
                Address(address),
                "can use this proxy and its endpoints",
            );
        }
    }
}

#[derive(Deserialize, Serialize)]
pub struct AuthorityConfig {
    listen: Address,
    #[serde(default)]
    denied_relays: RelaySet,
    allowed_relays: Option<RelaySet>,
    #[serde(default)]
    bad_exits: RelaySet,
    capacity_test_interval: Option<TimeSpan>,
}

impl KindConfig for AuthorityConfig {
    const KIND: NodeKind = NodeKind::Directory;
    type Settings = AuthoritySettings;

    fn create_settings(config: &Config<Self>) -> Result<AuthoritySettings, ConfigError> {
        let directory = config.common.create_directory_settings(&config.file)?;
        let interval = config.kind.capacity_test_interval;
        check_minimum(
            &config.file,
            "capacity_test_interval",
            interval,
            MIN_CAPACITY_TEST_INTERVAL,
        )?;
        let settings = AuthoritySettings {
            listen: config.kind.listen.0,
            membership: Membership {
                denied_relays: config.kind.denied_relays.clone(),
                allowed_relays: config.kind.allowed_relays.clone(),
                bad_exits: config.kind.bad_exits.clone(),
            },
            capacity_test_interval: (interval.map(TimeSpan::as_duration))
                .or((!directory.testing_network).then_some(DEFAULT_CAPACITY_TEST_INTERVAL)),
            directory,
        };
        check_ports(&config.file, "listen", [settings.listen.port()])?;
        let data_directory = &config.common.data_directory;
        // The file may be checked on another host, or by a user who cannot read the key.
        if let Ok(Some(key)) = finchway_storage::load_identity_key(data_directory) {
            let result = settings.validate_identity(key.get_identity(), data_directory);
            locate_invalid_setting(&config.file, result)?;
        } else {
            tracing::warn!(
                "cannot check that authorities includes this authority, because \
                 {data_directory:?} has no readable identity.key"
            );
        }
        Ok(settings)
    }
}

#[derive(Deserialize, Serialize)]
pub struct EndpointConfig {
    listen: AddressList,
    forward: Address,
    authorized_clients: AuthorizedClients,
    resume_timeout: Option<TimeSpan>,
    #[serde(serialize_with = "super::lossy_values::serialize_limit")]
    max_circuits: Option<usize>,
    #[serde(default = "get_default_shutdown_timeout")]
    shutdown_timeout: TimeSpan,
}

impl KindConfig for EndpointConfig {
    const KIND: NodeKind = NodeKind::Endpoint;
    type Settings = EndpointSettings;

    fn create_settings(config: &Config<Self>) -> Result<EndpointSettings, ConfigError> {
        let endpoint = &config.kind;
        let settings = EndpointSettings {
            listen: endpoint.listen.0.clone(),
            forward: endpoint.forward.0,
            authorized_clients: endpoint.authorized_clients.clone(),
            max_circuits: endpoint.max_circuits,
            resume_timeout: endpoint.resume_timeout.map(TimeSpan::as_duration),
            shutdown_timeout: endpoint.shutdown_timeout.as_duration(),
            testing_network: config.common.testing_network,
            data_path: config.data_path.create_settings(),
        };
        check_ports(
            &config.file,
            "listen",
            settings.listen.iter().map(SocketAddr::port),
        )?;
        locate_invalid_setting(&config.file, settings.validate())?;
        Ok(settings)
    }
}

fn get_default_shutdown_timeout() -> TimeSpan {
    TimeSpan(DEFAULT_SHUTDOWN_TIMEOUT)
}

fn get_default_datagram_policy() -> ExitPolicy {
    ExitPolicy::REJECT_ALL
}

fn get_default_gateway() -> bool {
    true
}

fn get_default_relay_listen() -> AddressList {
    AddressList(vec![(Ipv4Addr::UNSPECIFIED, 9001).into()])
}

fn get_default_socks_listen() -> AddressList {
    AddressList(vec![DEFAULT_SOCKS_LISTEN.0])
}

/// Writes a single address without an array.
fn serialize_addresses<S: Serializer>(
    list: &AddressList,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    match &list.0[..] {
        [address] => address.serialize(serializer),
        _ => list.serialize(serializer),
    }
}

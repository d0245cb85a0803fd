//! How a client reaches its first hop from a restrictive network.
//!
//! Every connection of a client starts in [`Access::open_socket`], which refuses what the settings
//! forbid. A mistake in the choice of a guard or cache is therefore an error, and never a leak.

mod bridge;
mod proxy;
mod transport_process;

use std::{
    collections::{BTreeMap, HashMap},
    io,
    net::SocketAddr,
    path::Path,
    time::{Duration, Instant},
};

use finchway_protocol::identity::Identity;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;

use self::transport_process::TransportProcess;
pub use self::{
    bridge::Bridge,
    proxy::{UpstreamProxy, request_http_tunnel, request_socks_tunnel},
    transport_process::read_method_address,
};
use crate::tcp_socket::create_socket;

/// Status reports a proxy or bridge that has completed no attempt for this long.
const MIN_REPORTED_SILENCE: Duration = Duration::from_secs(3);

/// The default connects directly, to any port.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AccessSettings {
    /// If not empty, the only ports of the relays, authorities and bridges that the client connects to.
    pub reachable_ports: Vec<u16>,
    pub upstream_proxy: Option<UpstreamProxy>,
    /// If not empty, the client connects to nothing else, and has no other guards than theirs.
    pub bridges: Vec<Bridge>,
    /// By transport, the program and its arguments. The default for `obfs4` is `obfs4proxy`.
    pub transport_programs: BTreeMap<String, Vec<String>>,
}

/// A setting that is invalid. The message contains no password and no argument of a bridge.
#[derive(Debug, thiserror::Error)]
#[error("{key}: {cause}")]
pub struct AccessError {
    pub key: &'static str,
    pub cause: String,
}

/// The latest result at one proxy or bridge.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IntermediaryStatus {
    /// Such as `bridge 1`. Logs have the same name, and never the address of a bridge.
    pub name: String,
    pub description: String,
    /// Whether any connection through it has completed its TLS handshake.
    pub has_connected: bool,
    pub problem: Option<String>,
}

#[derive(Default)]
pub struct Access {
    settings: AccessSettings,
    transports: BTreeMap<String, TransportProcess>,
    /// By the address of the bridge or, without bridges, of the proxy.
    results: Mutex<HashMap<SocketAddr, AttemptResults>>,
}

#[derive(Clone, Default)]
struct AttemptResults {
    has_connected: bool,
    latest_error: Option<String>,
    /// The start of the first attempt after the latest result.
    pending_since: Option<Instant>,
}

impl AccessSettings {
    pub fn validate(&self) -> Result<(), AccessError> {
        let reject = |key, cause| Err(AccessError { key, cause });
        for (bridge, number) in self.bridges.iter().zip(1..) {
            let earlier_bridges = &self.bridges[..number - 1];
            if (earlier_bridges.iter()).any(|other| other.address == bridge.address) {
                let cause = format!("bridge {number} has the address of an earlier one");
                return reject("bridges", cause);
            }
            if let Some(name) = &bridge.transport
                && self.find_program(name).is_empty()
            {
                let cause = format!(
                    "the transport of bridge {number} has no program; expected obfs4, or a \
                     transport in transport_programs"
                );
                return reject("bridges", cause);
            }
        }
        for (name, command) in &self.transport_programs {
            let is_program = |word: &String| {
                word.starts_with('/')
                    || !word
                        .contains(|character: char| character == ':' || character.is_whitespace())
            };
            if !command.first().is_none_or(is_program) {
                let cause = format!(
                    "the first word of {name:?} is neither an absolute path nor a name in PATH; bridge \
                     lines belong in the top-level key `bridges`, before the first table"
                );
                return reject("transport_programs", cause);
            }
        }
        if !self.bridges.is_empty() && self.list_bridge_guards().is_empty() {
            return reject("reachable_ports", "has the port of no bridge".to_owned());
        }
        Ok(())
    }

    pub fn find_changed_key(&self, other: &Self) -> Option<&'static str> {
        let changes = [
            (
                "reachable_ports",
                self.reachable_ports != other.reachable_ports,
            ),
            (
                "upstream_proxy",
                self.upstream_proxy != other.upstream_proxy,
            ),
            ("bridges", self.bridges != other.bridges),
            (
                "transport_programs",
                self.transport_programs != other.transport_programs,
            ),
        ];
        (changes.into_iter()).find_map(|(key, is_changed)| is_changed.then_some(key))
    }

    /// Returns whether a proxy or bridge ends the client's TCP connections.
    pub fn is_indirect(&self) -> bool {
        self.upstream_proxy.is_some() || !self.bridges.is_empty()
    }

    /// Returns where to connect for the node that has `identity` and listens at `addresses`.
    pub fn list_addresses(&self, identity: &Identity, addresses: &[SocketAddr]) -> Vec<SocketAddr> {
        let bridges = (self.bridges.iter()).filter(|bridge| bridge.guard == *identity);
        let candidates = match self.bridges.is_empty() {
            true => addresses.to_vec(),
            false => bridges.map(|bridge| bridge.address).collect(),
        };
        Vec::from_iter((candidates.into_iter()).filter(|address| self.permits_address(*address)))
    }

    /// Returns whether [`Self::list_addresses`] has a result.
    pub fn permits_node(&self, identity: &Identity, addresses: &[SocketAddr]) -> bool {
        match self.bridges.is_empty() {
            true => (addresses.iter()).any(|address| self.permits_address(*address)),
            false => !self.list_addresses(identity, addresses).is_empty(),
        }
    }

    pub fn permits_address(&self, address: SocketAddr) -> bool {
        (self.reachable_ports.is_empty() || self.reachable_ports.contains(&address.port()))
            && (self.bridges.is_empty() || self.find_bridge(address).is_some())
    }

    /// Returns each guard behind a permitted bridge once.
    pub fn list_bridge_guards(&self) -> Vec<Identity> {
        let bridges = (self.bridges.iter()).filter(|bridge| self.permits_address(bridge.address));
        let mut guards = Vec::from_iter(bridges.map(|bridge| bridge.guard));
        guards.sort_unstable();
        guards.dedup();
        guards
    }

    /// Returns the host to which the packets of a connection to `address` go.
    pub fn get_next_host(&self, address: SocketAddr) -> SocketAddr {
        (self.upstream_proxy.as_ref()).map_or(address, UpstreamProxy::get_address)
    }

    /// Returns `address` for a log. A censor would block a bridge whose address it reads there.
    pub fn describe_address(&self, address: SocketAddr) -> String {
        match (self.bridges.iter()).position(|bridge| bridge.address == address) {
            Some(index) => format!("bridge {}", index + 1),
            None => address.to_string(),
        }
    }

    fn find_bridge(&self, address: SocketAddr) -> Option<&Bridge> {
        self.bridges.iter().find(|bridge| bridge.address == address)
    }

    fn find_program(&self, transport: &str) -> Vec<String> {
        match self.transport_programs.get(transport) {
            Some(command) => command.clone(),
            None if transport == "obfs4" => vec!["obfs4proxy".to_owned()],
            None => Vec::new(),
        }
    }
}

impl Access {
    /// Starts the programs of the bridges' transports, which end when the result is dropped.
    pub fn start(settings: AccessSettings, data_directory: &Path) -> io::Result<Self> {
        let mut transports = BTreeMap::new();
        for name in (settings.bridges.iter()).filter_map(|bridge| bridge.transport.as_ref()) {
            if !transports.contains_key(name) {
                let process = TransportProcess::start(
                    name,
                    &settings.find_program(name),
                    &data_directory.join("transports"),
                    settings.upstream_proxy.as_ref(),
                )?;
                transports.insert(name.clone(), process);
            }
        }
        Ok(Self {
            settings,
            transports,
            results: Mutex::default(),
        })
    }

    pub fn get_settings(&self) -> &AccessSettings {
        &self.settings
    }

    /// Returns a connection whose next byte reaches the node at, or the guard behind, `address`.
    pub async fn open_socket(&self, address: SocketAddr) -> io::Result<TcpStream> {
        if !self.settings.permits_address(address) {
            let message = "reachable_ports or bridges forbids the connection";
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
        }
        self.update_results(address, |results| {
            results.pending_since.get_or_insert_with(Instant::now);
        });
        let bridge = self.settings.find_bridge(address);
        let transport = bridge.and_then(|bridge| self.transports.get(bridge.transport.as_ref()?));
        let result = match (bridge.zip(transport), &self.settings.upstream_proxy) {
            (Some((bridge, transport)), _) => transport.connect_bridge(bridge).await,
            (None, Some(proxy)) => proxy.connect_through(address).await,
            (None, None) => connect_directly(address).await,
        };
        result.inspect_err(|error| self.record_result(address, Some(error)))
    }

    /// Records the end of an attempt that [`Self::open_socket`] has begun.
    pub(crate) fn record_result(&self, address: SocketAddr, error: Option<&io::Error>) {
        self.update_results(address, |results| {
            results.has_connected |= error.is_none();
            (results.latest_error, results.pending_since) = (error.map(ToString::to_string), None);
        });
    }

    /// Lists the bridges or, without any, the proxy.
    pub fn list_statuses(&self) -> Vec<IntermediaryStatus> {
        let settings = &self.settings;
        let create_status = |address, name, description| {
            let results = self.results.lock().get(&address).cloned();
            let results = results.unwrap_or_default();
            IntermediaryStatus {
                name,
                description,
                has_connected: results.has_connected,
                problem: results.describe_problem(),
            }
        };
        if let (Some(proxy), []) = (&settings.upstream_proxy, &settings.bridges[..]) {
            let name = "upstream_proxy".to_owned();
            return vec![create_status(proxy.get_address(), name, proxy.to_string())];
        }
        let statuses = settings.bridges.iter().map(|bridge| {
            let name = settings.describe_address(bridge.address);
            let mut status = create_status(bridge.address, name, format!("{bridge:.8}"));
            if !settings.permits_address(bridge.address) {
                status.problem = Some("reachable_ports lacks its port".to_owned());
            }
            status
        });
        statuses.collect()
    }

    fn update_results(&self, address: SocketAddr, update: impl FnOnce(&mut AttemptResults)) {
        let key = match (&self.settings.bridges[..], &self.settings.upstream_proxy) {
            ([], None) => return,
            ([], Some(proxy)) => proxy.get_address(),
            _ => address,
        };
        update(self.results.lock().entry(key).or_default());
    }
}

impl AttemptResults {
    fn describe_problem(self) -> Option<String> {
        let silence = self.pending_since.map(|time| time.elapsed());
        match silence.filter(|silence| *silence >= MIN_REPORTED_SILENCE) {
            Some(silence) => Some(format!(
                "no answer for {} s; it may be down or blocked, or its settings may be wrong",
                silence.as_secs()
            )),
            None => self.latest_error,
        }
    }
}

async fn connect_directly(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = create_socket(address)?.connect(address).await?;
    socket.set_nodelay(true)?;
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn no_setting_falls_back_to_a_direct_connection() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let closed_socket = create_socket(address).unwrap();
        closed_socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let closed_address = closed_socket.local_addr().unwrap();
        let bridge_line = format!("{closed_address} {}", Identity([1; 32]));
        for settings in [
            AccessSettings {
                reachable_ports: vec![closed_address.port()],
                ..Default::default()
            },
            AccessSettings {
                upstream_proxy: Some(format!("http://{closed_address}").parse().unwrap()),
                ..Default::default()
            },
            AccessSettings {
                bridges: Bridge::parse_lines(&bridge_line).unwrap(),
                ..Default::default()
            },
        ] {
            let access = Access::start(settings, Path::new("unused")).unwrap();
            access.open_socket(address).await.unwrap_err();
        }
        Access::default().open_socket(address).await.unwrap();
    }
}

//! What `finchway status` shows of a client. Only [`StreamStatus`] names a destination.

use finchway_directory::DirectoryStatus;
use finchway_protocol::{identity::Identity, message::HopAddress};
use finchway_transport::{DataPathStatus, access::IntermediaryStatus};
use serde::{Deserialize, Serialize};

use crate::hidden::ServiceStatus;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClientStatus {
    /// The value to list in an endpoint's `authorized_clients`.
    pub identity: Identity,
    pub guards: Vec<GuardStatus>,
    /// The bridges, or else the upstream proxy.
    #[serde(default)]
    pub intermediaries: Vec<IntermediaryStatus>,
    /// Empty if all ports are.
    #[serde(default)]
    pub reachable_ports: Vec<u16>,
    pub circuits: Vec<CircuitStatus>,
    /// Why the client has no circuit, if it has none.
    pub problem: Option<String>,
    /// The latest failure of a stream that its destination did not cause.
    pub latest_error: Option<ErrorStatus>,
    /// The hidden services that this client publishes.
    #[serde(default)]
    pub services: Vec<ServiceStatus>,
    pub directory: DirectoryStatus,
    pub data_path: DataPathStatus,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GuardStatus {
    pub identity: Identity,
    pub state: GuardState,
    /// Set if the guard fails circuits selectively.
    pub warning: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ErrorStatus {
    pub message: String,
    pub age_seconds: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum GuardState {
    Unused,
    Connecting,
    Connected,
    /// The last connection attempt failed or is overdue. The client keeps probing the guard.
    Down,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CircuitStatus {
    pub id: u64,
    pub state: CircuitState,
    /// The guard, the middle, the exit and, if there is one, the endpoint.
    pub path: Vec<HopStatus>,
    pub stream_count: usize,
    pub age_seconds: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum CircuitState {
    /// Built in advance, and never used.
    Spare,
    Active,
    /// Carries a bulk stream, and takes no other until that ends.
    Bulk,
    /// Kept for the next stream of its path.
    Idle,
    /// Takes no new stream, and closes with its last one.
    Retired,
    /// Takes the streams of another circuit if that stalls.
    Standby,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HopStatus {
    pub identity: Identity,
    /// An IP address, or an endpoint's host name, and the port.
    pub address: String,
}

impl HopStatus {
    pub(crate) fn new(identity: Identity, address: &HopAddress) -> Self {
        let address = match address {
            HopAddress::Socket(address) => address.to_string(),
            HopAddress::Name { host, port } => format!("{host}:{port}"),
        };
        Self { identity, address }
    }
}

/// Unlike [`ClientStatus`], this names a destination.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StreamStatus {
    pub id: u64,
    /// The host and the port. A lookup has port 0.
    pub destination: String,
    pub is_open: bool,
    /// `None` until the stream has had a circuit. [`ClientStatus`] lacks those to hidden services.
    pub circuit_id: Option<u64>,
    /// From the guard to the exit, endpoint or gateway. Empty while the stream has no circuit.
    pub path: Vec<StreamHop>,
    /// To the circuit's far end. `None` until it has been measured.
    pub round_trip_ms: Option<f64>,
    /// How often the stream has resumed on another circuit.
    pub move_count: u32,
    pub age_seconds: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StreamHop {
    pub identity: Identity,
    pub address: Option<String>,
    /// The operator's own text.
    pub nickname: Option<String>,
}

//! The data path that relays, clients and endpoints share, as a state machine.
//!
//! This crate opens no socket, reads no clock and starts no thread. A driver gives an [`Engine`]
//! commands, socket events and the time, and carries out its [`Effect`]s.
//!
//! | Module | Job |
//! |---|---|
//! | `engine` | Routes events between the modules below, none of which knows it |
//! | `link`, `circuit`, `stream` | The state of one connection, channel or stream |
//! | `egress` | How much a socket may be written, and when |
//! | `ingress` | How much peers and servers may send, and when |
//! | `memory` | Accounting against `max_queue_memory` |

mod circuit;
mod command;
mod effect;
mod egress;
mod engine;
pub mod history;
mod ingress;
mod link;
mod memory;
mod settings;
mod shared;
mod socket;
mod statistics;
mod stream;
mod table;
#[cfg(any(test, feature = "testing"))]
pub mod testing;
mod tick;
mod timer;
pub mod tls;
pub mod tls_config;

use finchway_protocol::prefetch;

pub use circuit::{
    monitor::CircuitHealth,
    multiplexer::{MAX_SEPARATED_STREAM_COUNT, MAX_STREAMS_PER_CIRCUIT},
};
pub use command::{CircuitCommand, Command, CommandBatch, LinkCommand, NewStream, StreamCommand};
pub use effect::{CircuitUpdate, Effect};
pub use egress::{PACKET_HEADER_BYTES, Uplink};
pub use engine::Engine;
pub use ingress::{Downlink, InitialWindow, to_wire_bytes};
pub use memory::{CIRCUIT_STATE_BYTES, LINK_STATE_BYTES, Permit, Reservation, STREAM_STATE_BYTES};
pub use settings::EngineSettings;
pub use shared::{DataPathStatus, Load, Shared};
pub use socket::{Pacing, Readiness, Socket, SocketIo, SocketOption};
pub use statistics::{EvictionReason, Statistics};
pub use stream::{
    client_end::{StreamEvent, StreamUpdate},
    far_end::SLOT_RESERVATION_TIMEOUT,
    io::{DatagramIo, EventSource, ReadinessSource, StreamIo, TcpStreamIo},
    registry::SavedRegistry,
    state::SavedStream,
    token_scope::TokenScope,
};
pub use table::{Address, ChannelKey, LinkKey};

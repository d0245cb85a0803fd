//! The control plane of the [`Relay`] and [`Endpoint`] daemons.
//!
//! Cells never pass through this crate. It decides which connections, circuits and streams the
//! data path of `finchway-transport` takes on, and opens the sockets that they need.
//!
//! | Module | Job |
//! |---|---|
//! | `admission` | Counts what peers hold, and decides whether there is room for more |
//! | `server` | What both daemons do: listen, answer handshakes, open streams, drain |
//! | `relay` | Roles, links to other relays, circuit extension, the exit, the traffic quota |
//! | `endpoint` | Client authorization and the forwarded service |

mod admission;
mod destination_pacer;
mod endpoint;
mod error;
mod relay;
mod server;
mod source_port;
mod throttle;

pub use crate::{
    admission::{AdmissionStatus, compute_stream_descriptors},
    endpoint::{AuthorizedClients, Endpoint, EndpointSettings, EndpointStatus},
    error::DaemonError,
    relay::{
        ExitStatus, QuotaStartDay, QuotaStatus, Relay, RelaySettings, RelayStatus, load_line_rates,
    },
    server::DEFAULT_SHUTDOWN_TIMEOUT,
};

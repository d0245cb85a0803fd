//! The control plane's view of the data path.
//!
//! A handle names an object that a worker thread owns. Its methods post a command to that worker and
//! never block. Calls on one handle take effect in order; calls on a closed object do nothing.
//!
//! | Node | Call order |
//! |---|---|
//! | Client | [`DataPath::add_link`], [`Link::build_circuit`], [`Circuit::extend_to`] per hop, [`DataPath::create_stream`], [`Stream::attach_to`] |
//! | Relay | [`CircuitAcceptor`], [`Circuit::accept`], [`Circuit::receive_event`], [`Link::request_circuit`], [`Circuit::forward_to`] |
//! | Exit, endpoint | [`CircuitAcceptor`], [`Circuit::accept`], [`Circuit::receive_event`], [`PendingStream::accept`] |

mod circuit;
mod data_path;
mod link;
mod service_circuit;
mod stream;

pub(crate) use circuit::CircuitNotifier;
pub use circuit::{BuildError, Circuit, CircuitEvent};
pub use data_path::{DataPath, DataPathSettings};
pub use link::{CircuitAcceptor, Link};
pub use stream::{PendingStream, Stream, StreamAborter};

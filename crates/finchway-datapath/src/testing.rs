//! Runs the engines of a small network against each other, in memory and in virtual time.
//!
//! A case is a sequence of bytes, which selects traffic, partial reads and writes, faults and a
//! misbehaving peer's frames. Invariants are asserted after every event. At the end all faults stop,
//! every stream must finish, and every table must become empty. See `journal/engine-simulation.md`.

mod application;
mod case;
mod choices;
mod client;
#[cfg(test)]
mod cold_link_tests;
#[cfg(test)]
mod control_backlog_tests;
#[cfg(test)]
mod ending_tests;
#[cfg(test)]
mod event_order_tests;
#[cfg(test)]
mod extension_tests;
#[cfg(test)]
mod flood_tests;
#[cfg(test)]
mod indirect_link_tests;
#[cfg(test)]
mod input_filter_tests;
#[cfg(test)]
mod isolation_tests;
#[cfg(test)]
mod kill_tests;
pub(crate) mod memory_socket;
#[cfg(test)]
mod memory_tests;
mod network;
mod node;
mod peer;
#[cfg(test)]
mod refusal_tests;
#[cfg(test)]
mod short_read_tests;
#[cfg(test)]
mod stream_tests;
#[cfg(test)]
mod teardown_tests;
#[cfg(test)]
mod tests;
pub(crate) mod tls;
#[cfg(test)]
mod token_scope_tests;
#[cfg(test)]
mod traffic_tests;
#[cfg(test)]
mod unconfirmed_open_tests;

pub use self::case::{run_case, run_seeded_case};
pub use crate::{egress::Egress, ingress::receive_buffer::ReceiveBuffer};

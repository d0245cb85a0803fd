//! TLS 1.3 without I/O.
//!
//! rustls runs the handshake and derives every key. Records are protected here, through its interface
//! for external record layers, because its own copies each record three times and allocates for each.
//! See `journal/tls-records.md`.

mod handshake;
mod record_layer;
#[cfg(test)]
mod tests;

pub use self::{
    handshake::Handshake,
    record_layer::{PlaintextBuffer, RecordLayer},
};

fn convert_error(error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> std::io::Error {
    std::io::Error::new(std::io::ErrorKind::InvalidData, error)
}

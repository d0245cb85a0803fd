//! TLS handshakes in memory.

use std::{
    io,
    sync::{Arc, LazyLock},
};

use finchway_protocol::identity::{Identity, IdentityKey};
use rustls::ServerConfig;

use crate::{
    tls::{Handshake, RecordLayer},
    tls_config::{OptionalClientKey, Service, create_client_config, create_server_config},
};

static SERVER: LazyLock<(Identity, Arc<ServerConfig>)> = LazyLock::new(|| {
    let key = IdentityKey::generate();
    (key.get_identity(), create_server_config(&key))
});

/// Returns the initiator's and the acceptor's end of a new connection.
pub fn create_record_layers() -> [RecordLayer; 2] {
    let own_key = Arc::new(OptionalClientKey::new(None));
    let config = create_client_config(own_key, SERVER.0, Service::Link);
    let mut handshakes = [
        Handshake::for_client(config, "node".try_into().unwrap()).unwrap(),
        Handshake::for_server(SERVER.1.clone()).unwrap(),
    ];
    let mut flight = Vec::new();
    for receiver in [0, 1, 0, 1] {
        flight = process_flight(&mut handshakes[receiver], &flight).unwrap();
    }
    handshakes.map(|handshake| handshake.into_record_layer().unwrap())
}

/// Returns the answer to `flight`.
pub fn process_flight(handshake: &mut Handshake, flight: &[u8]) -> io::Result<Vec<u8>> {
    let (mut output, mut part, mut remainder) = (Vec::new(), &[][..], flight);
    loop {
        handshake.process_input(part, &mut output)?;
        let size = handshake.count_missing_bytes()?.min(remainder.len());
        if size == 0 {
            return Ok(output);
        }
        (part, remainder) = remainder.split_at(size);
    }
}

//! The first bytes in each direction: a peer that does not read cannot complete the handshake.
#![no_main]

use std::sync::LazyLock;

use finchway_fuzz::{RUNTIME, create_socket_pair};
use finchway_protocol::identity::{Identity, IdentityKey};
use finchway_transport::tls::{Acceptor, Connector, Service};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

static ACCEPTOR: LazyLock<Acceptor> =
    LazyLock::new(|| Acceptor::new(&IdentityKey::from_seed(&[1; 32])));

/// The input changes a real ClientHello, because random bytes never get past the record header.
static CLIENT_HELLO: LazyLock<Vec<u8>> = LazyLock::new(|| {
    RUNTIME.block_on(async {
        let (client, mut server) = create_socket_pair().await;
        let (connector, mut bytes) = (Connector::new(None), Vec::with_capacity(4096));
        tokio::select! {
            _ = connector.connect_over(client, Identity([0; 32]), Service::Link) => unreachable!("no server answers"),
            _ = server.read_buf(&mut bytes) => bytes,
        }
    })
});

libfuzzer_sys::fuzz_target!(|input: (Vec<(u16, u8)>, &[u8])| {
    let (changes, suffix) = input;
    let mut bytes = [&CLIENT_HELLO, suffix].concat();
    for (index, value) in changes {
        bytes[usize::from(index) % CLIENT_HELLO.len()] = value;
    }
    RUNTIME.block_on(async {
        let (mut client, server) = create_socket_pair().await;
        client.write_all(&bytes).await.unwrap();
        client.shutdown().await.unwrap();
        assert!(ACCEPTOR.accept(server).await.is_err());

        let (client, mut server) = create_socket_pair().await;
        server.write_all(suffix).await.unwrap();
        server.shutdown().await.unwrap();
        let connector = Connector::new(None);
        let connect = connector.connect_over(client, Identity([0; 32]), Service::Link);
        assert!(connect.await.is_err());
    });
});

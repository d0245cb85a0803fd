use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
};

use super::*;

async fn run_handshake(
    client_key: Option<&IdentityKey>,
    server_key: &IdentityKey,
    pinned_identity: Identity,
    service: Service,
) -> (io::Result<TlsStream>, io::Result<Accepted>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let connector = Connector::new(client_key);
    tokio::join!(
        connector.connect(address, pinned_identity, service),
        async {
            let (socket, _) = listener.accept().await?;
            Acceptor::new(server_key).accept(socket).await
        }
    )
}

#[tokio::test]
async fn server_learns_service_and_optional_peer_identity() {
    let (relay_key, server_key) = (IdentityKey::generate(), IdentityKey::generate());
    for (client_key, service) in [
        (None, Service::Directory),
        (Some(&relay_key), Service::Link),
    ] {
        let (stream, accepted) =
            run_handshake(client_key, &server_key, server_key.get_identity(), service).await;
        stream.unwrap();
        let accepted = accepted.unwrap();
        assert_eq!(accepted.service, service);
        assert_eq!(
            accepted.peer_identity,
            client_key.map(IdentityKey::get_identity)
        );
    }
}

#[tokio::test]
async fn server_with_another_identity_is_refused() {
    let (server_key, other_key) = (IdentityKey::generate(), IdentityKey::generate());
    let (stream, accepted) =
        run_handshake(None, &server_key, other_key.get_identity(), Service::Link).await;
    assert!(stream.unwrap_err().to_string().contains("expected"));
    assert!(accepted.unwrap_err().to_string().contains("alert"));
}

async fn create_record_layers() -> (RecordLayer, RecordLayer) {
    let key = IdentityKey::generate();
    let (client, server) = run_handshake(None, &key, key.get_identity(), Service::Link).await;
    (client.unwrap().records, server.unwrap().stream.records)
}

/// Connects a client that uses rustls's own record layer, and the cipher suite `suite`.
async fn connect_reference_client(
    suite: rustls::SupportedCipherSuite,
) -> (tokio_rustls::client::TlsStream<TcpStream>, TlsStream) {
    let key = IdentityKey::generate();
    let provider = CryptoProvider {
        cipher_suites: vec![suite],
        ..aws_lc_rs::default_provider()
    };
    let mut config = ClientConfig::builder_with_provider(Arc::new(provider))
        .with_protocol_versions(&[&TLS13])
        .unwrap()
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(PinnedServerVerifier {
            identity: key.get_identity(),
        }))
        .with_client_cert_resolver(Arc::new(OptionalClientKey(None)));
    config.alpn_protocols = vec![Service::Link.as_protocol_name().to_vec()];
    // The ClientHello then spans several records.
    config.max_fragment_size = Some(500);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let (client, acceptor) = (
        TcpStream::connect(address).await.unwrap(),
        Acceptor::new(&key),
    );
    let (client, server) = tokio::try_join!(
        tokio_rustls::TlsConnector::from(Arc::new(config)).connect(address.ip().into(), client),
        acceptor.accept(listener.accept().await.unwrap().0),
    )
    .unwrap();
    (client, server.stream)
}

fn generate_bytes(length: usize) -> Vec<u8> {
    rand::random_iter().take(length).collect()
}

#[tokio::test]
async fn records_key_updates_and_close_interoperate_with_rustls() {
    for &suite in &PROVIDER.cipher_suites {
        let (mut client, mut server) = connect_reference_client(suite).await;
        for length in [1, 16_384, 16_385, 40_000] {
            let (expected, mut received) = (generate_bytes(length), vec![0; length]);
            client.get_mut().1.refresh_traffic_keys().unwrap();
            tokio::try_join!(
                client.write_all(&expected),
                server.read_exact(&mut received)
            )
            .unwrap();
            assert_eq!(received, expected);

            // The server updates its key once on request, and once at the limit of records.
            for _ in 0..2 {
                let name = server.records.derive_name();
                received.fill(0);
                tokio::try_join!(
                    server.write_all(&expected),
                    client.read_exact(&mut received)
                )
                .unwrap();
                assert_eq!(received, expected);
                assert_ne!(server.records.derive_name(), name);
                server.records.update_sequence_number = 1;
            }
        }
        tokio::try_join!(client.shutdown(), server.shutdown()).unwrap();
        assert_eq!(client.read(&mut [0]).await.unwrap(), 0);
        assert_eq!(server.read(&mut [0]).await.unwrap(), 0);
    }
}

#[tokio::test]
async fn end_without_close_notify_is_an_error() {
    let (client, mut server) = connect_reference_client(PROVIDER.cipher_suites[0]).await;
    drop(client);
    let error = server.read(&mut [0]).await.unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::UnexpectedEof);
}

#[tokio::test]
async fn records_may_be_split_anywhere() {
    let (mut sender, mut receiver) = create_record_layers().await;
    for chunk_size in (1..40).chain([1448, 16_406, 20_000]) {
        let expected = generate_bytes(35_000);
        let (mut ciphertext, mut plaintext) = (Vec::new(), Vec::new());
        sender
            .seal_records(&expected[..3], &mut ciphertext)
            .unwrap();
        sender
            .seal_records(&expected[3..], &mut ciphertext)
            .unwrap();
        for chunk in ciphertext.chunks(chunk_size) {
            receiver.open_records(chunk, &mut plaintext).unwrap();
        }
        assert_eq!(plaintext, expected, "chunk_size {chunk_size}");
    }
}

#[tokio::test]
async fn altered_or_repeated_record_yields_no_data() {
    const RECORD_SIZE: usize = 23;
    for altered_index in (0..RECORD_SIZE).map(Some).chain([None]) {
        let (mut sender, mut receiver) = create_record_layers().await;
        let (mut ciphertext, mut plaintext) = (Vec::new(), Vec::new());
        for content in [&b"a"[..], b"b", &[0; 1000]] {
            sender.seal_records(content, &mut ciphertext).unwrap();
        }
        match altered_index {
            Some(index) => ciphertext[RECORD_SIZE + index] ^= 1,
            None => ciphertext.copy_within(..RECORD_SIZE, RECORD_SIZE),
        }
        let error = receiver
            .open_records(&ciphertext, &mut plaintext)
            .unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::InvalidData);
        assert_eq!(plaintext, b"a", "altered_index {altered_index:?}");
    }
}

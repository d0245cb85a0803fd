use std::{
    io::{ErrorKind, Read, Write},
    sync::Arc,
};

use finchway_protocol::identity::IdentityKey;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rustls::{ClientConnection, crypto::CryptoProvider};

use super::*;
use crate::{
    testing::tls::{create_record_layers, process_flight},
    tls_config::{
        OptionalClientKey, PROVIDER, Service, create_client_config_with_provider,
        create_server_config,
    },
};

/// Connects a client that uses rustls's own record layer and offers only `suite`.
fn connect_reference_client(
    suite: rustls::SupportedCipherSuite,
) -> (ClientConnection, RecordLayer) {
    let key = IdentityKey::generate();
    let provider = Arc::new(CryptoProvider {
        cipher_suites: vec![suite],
        ..CryptoProvider::clone(&PROVIDER)
    });
    let own_key = Arc::new(OptionalClientKey::new(None));
    let mut config =
        create_client_config_with_provider(provider, own_key, key.get_identity(), Service::Link);
    // The ClientHello then spans several records.
    config.max_fragment_size = Some(500);
    let mut client = ClientConnection::new(config.into(), "node".try_into().unwrap()).unwrap();
    let mut server = Handshake::for_server(create_server_config(&key)).unwrap();
    for _ in 0..2 {
        let flight = process_flight(&mut server, &take_ciphertext(&mut client)).unwrap();
        decrypt_at_client(&mut client, &flight);
    }
    (client, server.into_record_layer().unwrap())
}

fn take_ciphertext(client: &mut ClientConnection) -> Vec<u8> {
    let mut ciphertext = Vec::new();
    while client.wants_write() {
        client.write_tls(&mut ciphertext).unwrap();
    }
    ciphertext
}

fn decrypt_at_client(client: &mut ClientConnection, mut ciphertext: &[u8]) -> Vec<u8> {
    let mut plaintext = Vec::new();
    while !ciphertext.is_empty() {
        client.read_tls(&mut ciphertext).unwrap();
        client.process_new_packets().unwrap();
        // This ends with `WouldBlock`.
        let _ = client.reader().read_to_end(&mut plaintext);
    }
    plaintext
}

fn generate_bytes(length: usize) -> Vec<u8> {
    rand::random_iter().take(length).collect()
}

#[test]
fn records_key_updates_and_close_interoperate_with_rustls() {
    for &suite in &PROVIDER.cipher_suites {
        let (mut client, mut server) = connect_reference_client(suite);
        let mut plaintext = PlaintextBuffer::default();
        for length in [1, 16_384, 16_385, 40_000] {
            let expected = generate_bytes(length);
            client.refresh_traffic_keys().unwrap();
            client.writer().write_all(&expected).unwrap();
            plaintext.replace_contents(&[]);
            let ciphertext = take_ciphertext(&mut client);
            server.open_records(&ciphertext, &mut plaintext).unwrap();
            assert_eq!(plaintext.as_slice(), expected);

            // The server updates its key once on request, and once at the limit of records.
            for _ in 0..2 {
                let (name, mut ciphertext) = (server.derive_name(), Vec::new());
                server.seal_records(&expected, &mut ciphertext).unwrap();
                assert_eq!(decrypt_at_client(&mut client, &ciphertext), expected);
                assert_ne!(server.derive_name(), name);
                server.update_sequence_number = 1;
            }
            server.update_sequence_number = u64::MAX;
        }
        client.send_close_notify();
        let result = server.open_records(&take_ciphertext(&mut client), &mut plaintext);
        assert_eq!(result.unwrap_err().kind(), ErrorKind::UnexpectedEof);
        let mut ciphertext = Vec::new();
        server.seal_close_notify(&mut ciphertext);
        decrypt_at_client(&mut client, &ciphertext);
        assert_eq!(client.reader().read(&mut [0]).unwrap(), 0);
    }
}

#[test]
fn records_may_be_split_anywhere() {
    let [mut sender, mut receiver] = create_record_layers();
    assert_eq!(sender.derive_name(), receiver.derive_name());
    for chunk_size in (1..40).chain([1448, 16_406, 20_000]) {
        // Zeros at the end of the content must not be taken for padding.
        let expected = [generate_bytes(35_000), vec![0; 9]].concat();
        let (mut ciphertext, mut plaintext) = (Vec::new(), PlaintextBuffer::default());
        for part in [&expected[..3], &expected[3..]] {
            sender.seal_records(part, &mut ciphertext).unwrap();
        }
        for chunk in ciphertext.chunks(chunk_size) {
            receiver.open_records(chunk, &mut plaintext).unwrap();
        }
        assert_eq!(plaintext.as_slice(), expected, "chunk_size {chunk_size}");
    }
}

#[test]
fn altered_repeated_or_short_record_yields_no_data() {
    const RECORD_SIZE: usize = 23;
    let check_alteration = |alter: &dyn Fn(&mut [u8])| {
        let [mut sender, mut receiver] = create_record_layers();
        let (mut ciphertext, mut plaintext) = (Vec::new(), PlaintextBuffer::default());
        for content in [&b"a"[..], b"b", &[0; 1000]] {
            sender.seal_records(content, &mut ciphertext).unwrap();
        }
        alter(&mut ciphertext);
        let result = receiver.open_records(&ciphertext, &mut plaintext);
        assert_eq!(result.unwrap_err().kind(), ErrorKind::InvalidData);
        assert_eq!(plaintext.as_slice(), b"a");
    };
    for index in RECORD_SIZE..2 * RECORD_SIZE {
        check_alteration(&|bytes| bytes[index] ^= 1);
    }
    for length in 0..18 {
        check_alteration(&|bytes| bytes[RECORD_SIZE + 4] = length);
    }
    check_alteration(&|bytes| bytes[RECORD_SIZE + 3] = u8::MAX);
    check_alteration(&|bytes| bytes.copy_within(..RECORD_SIZE, RECORD_SIZE));
}

#[test]
fn handshake_rejects_another_protocol_and_an_oversized_message() {
    let mut fragment = vec![22, 3, 1, 64, 0, 1, 0, 255, 0];
    fragment.resize(5 + (1 << 14), 0);
    for (input, expected_message) in [
        (b"GET / HTTP/1.1\r\n".to_vec(), "invalid TLS record header"),
        (fragment.repeat(3), "a TLS handshake message exceeds"),
    ] {
        let config = create_server_config(&IdentityKey::generate());
        let result = process_flight(&mut Handshake::for_server(config).unwrap(), &input);
        let message = result.unwrap_err().to_string();
        assert!(message.starts_with(expected_message), "{message}");
    }
}

/// Even seeds also flip one bit of rustls's records, after which no further data may appear.
#[test]
fn random_exchanges_with_rustls_deliver_exactly_the_authentic_data() {
    for seed in 0..400 {
        let mut rng = StdRng::seed_from_u64(seed);
        let suite = PROVIDER.cipher_suites[rng.random_range(0..2)];
        let (mut client, mut server) = connect_reference_client(suite);
        let (mut expected, mut ciphertext, mut write_ends) = (Vec::new(), Vec::new(), Vec::new());
        for _ in 0..20 {
            if rng.random_bool(0.2) {
                client.refresh_traffic_keys().unwrap();
            }
            let data = vec![rng.random_range(0..3); rng.random_range(1..400)];
            client.writer().write_all(&data).unwrap();
            expected.extend(data);
            ciphertext.extend(take_ciphertext(&mut client));
            write_ends.push((ciphertext.len(), expected.len()));
        }
        if seed % 2 == 0 {
            let index = rng.random_range(0..ciphertext.len());
            ciphertext[index] ^= 1 << rng.random_range(0..8);
            let last_intact_write = write_ends.iter().rfind(|(end, _)| *end <= index);
            expected.truncate(last_intact_write.map_or(0, |(_, length)| *length));
        }
        let (mut plaintext, mut remainder) = (PlaintextBuffer::default(), &ciphertext[..]);
        while !remainder.is_empty() {
            let size = (rng.random_range(0..2048) >> rng.random_range(0..11)) + 1;
            let part = remainder.split_off(..remainder.len().min(size)).unwrap();
            if server.open_records(part, &mut plaintext).is_err() {
                break;
            }
            let mut reply = Vec::new();
            server.seal_records(part, &mut reply).unwrap();
            assert_eq!(decrypt_at_client(&mut client, &reply), part, "seed {seed}");
        }
        assert_eq!(plaintext.as_slice(), expected, "seed {seed}");
    }
}

#[test]
fn both_ends_name_a_mismatch_of_link_versions() {
    let key = IdentityKey::generate();
    let own_key = Arc::new(OptionalClientKey::new(None));
    let mut config = create_client_config_with_provider(
        PROVIDER.clone(),
        own_key,
        key.get_identity(),
        Service::Link,
    );
    config.alpn_protocols = vec![b"finchway-link/3".to_vec()];
    let mut client = Handshake::for_client(config.into(), "node".try_into().unwrap()).unwrap();
    let mut server = Handshake::for_server(create_server_config(&key)).unwrap();
    let (client_hello, mut alert) = (process_flight(&mut client, &[]).unwrap(), Vec::new());
    let errors = [
        server.process_input(&client_hello, &mut alert).unwrap_err(),
        process_flight(&mut client, &alert).unwrap_err(),
    ];
    for error in errors {
        assert!(error.to_string().contains("version 4"), "{error}");
    }
}

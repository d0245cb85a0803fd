//! A relay as the store of hidden services' descriptors.

use finchway_directory::hidden::{
    BlindedKey, Day, DescriptorContents, FETCH_PORT, ServiceDescriptor, ServiceKey, StoreAnswer,
    UPLOAD_PORT,
};
use finchway_protocol::{
    extension::ExtensionSet,
    frame::CircuitPurpose,
    handshake::{OnionPublicKey, ServiceInitiator},
    message::{Target, TargetKind},
    reason::ResetReason,
};
use finchway_transport::{Circuit, StreamEvent};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::support::{Network, TestStream, run_with_timeout, wait_until};

/// The exit is also the third hop, and the guard is also the store.
async fn start_network() -> Network {
    let mut network = Network::start().await;
    network.relays[2].reload_with(|settings| settings.roles.middle = true);
    network
}

async fn build_store_circuit(network: &Network) -> Circuit {
    let mut circuit = network.build_circuit(2).await;
    let [store, _, hop] = network.relays.each_ref().map(|relay| relay.get_record());
    let purpose = CircuitPurpose::Service;
    let extend = circuit.extend_to(hop.addresses[0], hop.identity, &hop.onion_key, purpose);
    run_with_timeout(extend).await.unwrap();
    let (address, identity) = (store.addresses[0], store.identity);
    let handshake =
        ServiceInitiator::start_directory(&identity, &store.onion_key, ExtensionSet::all());
    let extend = circuit.extend_to_service(address, identity, identity, handshake.unwrap());
    run_with_timeout(extend).await.unwrap();
    circuit
}

async fn open_descriptor_stream(
    network: &Network,
    circuit: &Circuit,
    host: &str,
    port: u16,
) -> Result<TestStream, ResetReason> {
    let target = Target {
        kind: TargetKind::Descriptor,
        ..Target::new(host, port)
    };
    network.client.open_target(circuit, target).await
}

/// Returns the store's answer. An empty `upload` makes the request a fetch.
async fn exchange_bytes(
    network: &Network,
    circuit: &Circuit,
    host: &str,
    upload: &[u8],
) -> Vec<u8> {
    let port = if upload.is_empty() {
        FETCH_PORT
    } else {
        UPLOAD_PORT
    };
    let mut stream = open_descriptor_stream(network, circuit, host, port)
        .await
        .unwrap();
    stream.application.write_all(upload).await.unwrap();
    let (mut answer, mut handle) = (Vec::new(), stream.handle);
    // A reset reaches the application once the handle is dropped.
    tokio::spawn(async move {
        while !matches!(handle.receive_event().await, StreamEvent::Closed(_)) {}
    });
    let _ = run_with_timeout(stream.application.read_to_end(&mut answer)).await;
    answer
}

fn create_descriptor() -> (String, ServiceDescriptor) {
    let key = ServiceKey::generate();
    let contents = DescriptorContents {
        instance_key: OnionPublicKey([9; 32]),
        entries: Vec::new(),
        is_withdrawn: false,
    };
    let descriptor = ServiceDescriptor::seal(&key, Day(1), 1, &contents, None).unwrap();
    (key.get_name().blind(Day(1)).to_host(), descriptor)
}

#[tokio::test]
async fn store_answers_four_descriptor_streams_on_a_circuit_and_nothing_else() {
    let (network, (host, _)) = (start_network().await, create_descriptor());
    let circuit = build_store_circuit(&network).await;
    let result = network
        .client
        .open_stream(&circuit, network.echo_address)
        .await;
    assert_eq!(result.err(), Some(ResetReason::NotPermitted));
    for (host, port) in [("not-a-key", FETCH_PORT), (&host, 2)] {
        let result = open_descriptor_stream(&network, &circuit, host, port).await;
        assert_eq!(result.err(), Some(ResetReason::NotPermitted));
    }
    let answer = exchange_bytes(&network, &circuit, &host, &[]).await;
    let held = StoreAnswer::decode(&answer, &BlindedKey::parse_host(&host).unwrap());
    assert_eq!(held.descriptor, None);
    // Only a store that has just started appends its marker.
    assert_eq!(answer.len(), usize::from(held.is_provisional));
    assert!(
        open_descriptor_stream(&network, &circuit, &host, FETCH_PORT)
            .await
            .is_err()
    );
    wait_until(|| circuit.get_teardown().is_some()).await;

    let exit_circuit = network.build_circuit(3).await;
    let result = open_descriptor_stream(&network, &exit_circuit, &host, FETCH_PORT).await;
    assert_eq!(result.err(), Some(ResetReason::NotPermitted));
}

#[tokio::test]
async fn flood_of_bad_and_abandoned_uploads_harms_nobody_and_leaves_no_stream() {
    let (network, (host, descriptor)) = (start_network().await, create_descriptor());
    let (_echo_circuit, mut echo_stream) = network.open_echo_stream().await;
    let circuit = build_store_circuit(&network).await;
    let bytes = descriptor.as_bytes();
    assert_eq!(
        exchange_bytes(&network, &circuit, &host, bytes).await,
        bytes
    );
    circuit.close();

    let mut forged = *bytes;
    // The last byte of the revision.
    forged[40] = 2;
    let mut abandoned_streams = Vec::new();
    for _ in 0..50 {
        let circuit = build_store_circuit(&network).await;
        for upload in [&forged[..], create_descriptor().1.as_bytes(), &[0; 20_000]] {
            assert!(
                exchange_bytes(&network, &circuit, &host, upload)
                    .await
                    .is_empty()
            );
        }
        // The client keeps this stream without a circuit, so the store gets no reset of it.
        let stream = open_descriptor_stream(&network, &circuit, &host, UPLOAD_PORT).await;
        abandoned_streams.push(stream.unwrap());
        circuit.close();
        echo_stream.check_echo(1000).await;
    }
    wait_until(|| network.relays[0].get_status().data_path.stream_count == 0).await;
    let circuit = build_store_circuit(&network).await;
    assert_eq!(exchange_bytes(&network, &circuit, &host, &[]).await, bytes);
}

//! Streams over real sockets and three real data paths.

mod dialling_far_end;
mod local_streams;
mod nagle;
mod network;

use std::{io::ErrorKind, time::Duration};

use finchway_protocol::{
    identity::IdentityKey,
    onion::Report,
    reason::{ResetReason, TeardownReason},
    stream::RESUME_WINDOW,
};
use finchway_transport::{DataPathSettings, Stream, StreamEvent};
use network::{Network, Relay};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
    time::sleep,
};

fn generate_payload(seed: u64, length: usize) -> Vec<u8> {
    let mut payload = vec![0; length];
    StdRng::seed_from_u64(seed).fill(&mut payload[..]);
    payload
}

/// Writes `payload` and a half-close, while reading to the end of file.
async fn exchange_payload(socket: impl AsyncRead + AsyncWrite, payload: &[u8]) -> Vec<u8> {
    let (mut reader, mut writer) = tokio::io::split(socket);
    let mut received = Vec::new();
    let write = async {
        writer.write_all(payload).await?;
        writer.shutdown().await
    };
    tokio::try_join!(write, reader.read_to_end(&mut received)).unwrap();
    received
}

fn reset_socket(socket: TcpStream) {
    socket.set_zero_linger().unwrap();
}

async fn wait_until(mut condition: impl FnMut() -> bool) {
    let poll = async {
        while !condition() {
            sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), poll)
        .await
        .expect("the condition is met");
}

/// Moves the stream, or breaks a random link under it, until it closes. Returns the fault count.
async fn inject_faults(network: &Network, mut stream: Stream, random: &mut StdRng) -> usize {
    for fault_count in 0.. {
        let circuit = network.build_circuit().await;
        stream.attach_to(&circuit);
        let lifetime = sleep(Duration::from_millis((1 << random.random_range(0..8)) - 1));
        let wait_closed = async {
            loop {
                if let StreamEvent::Closed(result) = stream.receive_event().await {
                    return result;
                }
            }
        };
        tokio::select! {
            biased;
            result = wait_closed => {
                assert_eq!(result, Ok(()));
                return fault_count;
            }
            () = lifetime => {}
        }
        match random.random_range(0..4) {
            position @ 0..2 => network.relays[position]
                .outbound_links
                .lock()
                .pop()
                .unwrap()
                .close(),
            2 => circuit.close(),
            _ => {}
        }
    }
    unreachable!()
}

#[tokio::test]
async fn streams_survive_faults_and_moves_between_workers() {
    let settings = DataPathSettings {
        worker_threads: 3,
        ..Default::default()
    };
    let network = Network::start(&settings).await;
    let mut random = StdRng::seed_from_u64(1);
    let mut total_fault_count = 0;
    for length in [0, 1, 461, 2000, 70_000, 16 << 20] {
        let (upload, download) = (generate_payload(1, length), generate_payload(2, length));
        let (early_data, later_data) = upload.split_at(length.min(1000));
        let (stream, application) = network.create_stream(early_data).await;
        let serve = async {
            exchange_payload(network.destination.accept().await.unwrap().0, &download).await
        };
        let (fault_count, downloaded, uploaded) = tokio::join!(
            inject_faults(&network, stream, &mut random),
            exchange_payload(application, later_data),
            serve
        );
        assert!(
            downloaded == download && uploaded == upload,
            "length {length}"
        );
        total_fault_count += fault_count;
    }
    assert!(total_fault_count > 0);
}

#[tokio::test]
async fn teardown_and_draining_name_the_reporting_hop() {
    let network = Network::start(&DataPathSettings::default()).await;
    for position in 0..2 {
        let circuit = network.build_circuit().await;
        let relay = &network.relays[usize::from(position)];
        relay.data_path.announce_shutdown();
        assert_eq!(circuit.wait_draining().await, Some(position));
        relay.outbound_links.lock().pop().unwrap().close();
        let expected = Report {
            position: Some(position),
            reason: TeardownReason::LinkClosed,
        };
        assert_eq!(circuit.wait_closed().await, expected);
    }
    wait_until(|| {
        network
            .relays
            .iter()
            .all(|relay| relay.data_path.get_status().circuit_count == 0)
    })
    .await;
}

#[tokio::test]
async fn destination_reset_follows_its_data_and_is_no_end_of_file() {
    let network = Network::start(&DataPathSettings::default()).await;
    let circuit = network.build_circuit().await;
    let (mut stream, mut application, mut server) = network.open_stream(&circuit).await;
    server.write_all(b"partial").await.unwrap();
    reset_socket(server);

    assert_eq!(
        stream.receive_event().await,
        StreamEvent::Closed(Err(ResetReason::ConnectionReset))
    );
    drop(stream);
    let mut received = Vec::new();
    let error = application.read_to_end(&mut received).await.unwrap_err();
    assert_eq!(
        (error.kind(), &received[..]),
        (ErrorKind::ConnectionReset, &b"partial"[..])
    );
}

#[tokio::test]
async fn application_reset_reaches_the_destination_across_a_fault_or_move() {
    let network = Network::start(&DataPathSettings::default()).await;
    for is_fault in [true, false] {
        let (circuit, next_circuit) =
            (network.build_circuit().await, network.build_circuit().await);
        let (mut stream, application, mut server) = network.open_stream(&circuit).await;
        if is_fault {
            circuit.close();
            stream.receive_event().await;
            reset_socket(application);
            // Lets the client see the reset while the stream is detached.
            sleep(Duration::from_millis(100)).await;
            stream.attach_to(&next_circuit);
        } else {
            stream.attach_to(&next_circuit);
            reset_socket(application);
        }
        let result = tokio::time::timeout(RESUME_WINDOW / 2, server.read(&mut [0])).await;
        assert_eq!(
            result.unwrap().unwrap_err().kind(),
            ErrorKind::ConnectionReset
        );
        let mut event = stream.receive_event().await;
        // The confirmation comes only if the reset was too late to travel with the open.
        if event == StreamEvent::Opened && !is_fault {
            event = stream.receive_event().await;
        }
        assert_eq!(
            event,
            StreamEvent::Closed(Err(ResetReason::ConnectionReset))
        );
    }
}

#[tokio::test]
async fn stopped_reader_does_not_block_its_circuit() {
    let settings = DataPathSettings {
        max_queue_memory: 8 << 20,
        ..Default::default()
    };
    let network = Network::start(&settings).await;
    let circuit = network.build_circuit().await;
    let (_stopped, stopped_application, server) = network.open_stream(&circuit).await;
    let download = generate_payload(3, 24 << 20);
    let payload = download.clone();
    tokio::spawn(async move { exchange_payload(server, &payload).await });
    // The window is at most 256 KiB, and shrinks as memory fills. It is full once the buffer stops growing.
    let mut samples = Vec::new();
    wait_until(|| {
        samples.push(network.client.get_status().queue_memory_bytes);
        matches!(samples.last_chunk::<10>(), Some([first, .., last]) if first == last && *last >= 128 << 10)
    })
    .await;

    let (_other, application, server) = network.open_stream(&circuit).await;
    let exchanged = tokio::join!(
        exchange_payload(application, b"ping"),
        exchange_payload(server, b"pong")
    );
    assert_eq!(exchanged, (b"pong".to_vec(), b"ping".to_vec()));
    assert!(exchange_payload(stopped_application, b"").await == download);
    wait_until(|| network.relays[2].data_path.get_status().queue_memory_bytes == 0).await;
}

#[tokio::test]
async fn restarted_exit_resets_a_resumed_stream() {
    let (settings, key) = (DataPathSettings::default(), IdentityKey::generate());
    let mut network = Network::start(&settings).await;
    network.relays[2] = Relay::start_with_key(&settings, &key).await;
    let (mut stream, _application, _server) =
        network.open_stream(&network.build_circuit().await).await;

    network.relays[2] = Relay::start(&settings).await;
    stream.attach_to(&network.build_circuit().await);
    assert_eq!(
        stream.receive_event().await,
        StreamEvent::Detached {
            is_pinned: true,
            is_idle: false
        }
    );

    network.relays[2] = Relay::start_with_key(&settings, &key).await;
    stream.attach_to(&network.build_circuit().await);
    assert_eq!(
        stream.receive_event().await,
        StreamEvent::Closed(Err(ResetReason::UnknownToken))
    );
}

#[tokio::test]
async fn received_data_precedes_the_reset_of_an_abandoned_stream() {
    let network = Network::start(&DataPathSettings::default()).await;
    let circuit = network.build_circuit().await;
    let (stream, mut application, mut server) = network.open_stream(&circuit).await;
    let download = generate_payload(4, 250 << 10);
    server.write_all(&download).await.unwrap();
    wait_until(|| network.client.get_status().received_bytes >= 250 << 10).await;

    let abort = tokio::spawn(stream.abort());
    wait_until(|| network.relays[2].data_path.get_status().stream_count == 0).await;
    let mut received = Vec::new();
    let error = application.read_to_end(&mut received).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::ConnectionReset);
    // `received_bytes` includes the overhead of cells and TLS.
    assert!(received.len() >= 210 << 10, "{} bytes", received.len());
    assert!(download.starts_with(&received));
    assert!(abort.await.unwrap().is_none());
}

#[tokio::test]
async fn stream_reset_while_connecting_is_no_end_of_file() {
    let network = Network::start(&DataPathSettings::default()).await;
    let (circuit, exit) = (network.build_circuit().await, &network.relays[2]);
    let connect_guard = exit.connect_lock.lock().await;
    let (mut stream, _application) = network.create_stream(b"partial").await;
    stream.attach_to(&circuit);
    wait_until(|| exit.data_path.get_status().stream_count == 1).await;
    drop(stream);
    wait_until(|| exit.data_path.get_status().stream_count == 0).await;
    drop(connect_guard);

    let (mut server, _) = network.destination.accept().await.unwrap();
    let error = server.read(&mut [0]).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::ConnectionReset);
}

/// The kernel answers probes for a closed socket for a minute, so this checks only that they start.
#[tokio::test]
async fn application_that_sent_its_end_of_file_is_probed() {
    let network = Network::start(&DataPathSettings::default()).await;
    let (socket, application) = network::connect_sockets().await;
    let observed_socket = socket2::SockRef::from(&socket).try_clone().unwrap();
    let circuit = network.build_circuit().await;
    let mut stream = network.create_stream_for(socket, b"");
    stream.attach_to(&circuit);
    assert!(!observed_socket.keepalive().unwrap());
    drop(application);
    wait_until(|| observed_socket.keepalive().unwrap()).await;
}

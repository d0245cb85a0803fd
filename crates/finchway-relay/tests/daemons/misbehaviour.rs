//! A misbehaving peer loses its circuit or link, and the relays carry on.

use finchway_protocol::{
    cell::CellSize,
    frame::{CircuitId, CircuitPurpose, CreateRequest, Demand, Frame, MAX_FRAME_SIZE},
    message::{
        ControlMessage, Message, OpenRequest, ResumePoint, StreamId, StreamMessage, StreamToken,
        Target,
    },
    onion::{Report, SealedReport},
    reason::{RefusalReason, TeardownReason},
};
use finchway_transport::frame_stream::FrameStream;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::support::{CIRCUIT_ID, CellFault, Direction, Network, open_raw_link, run_with_timeout};

#[tokio::test]
async fn a_faulty_cell_closes_its_circuit_and_the_stream_resumes_intact() {
    let network = Network::start().await;
    let sent: Vec<u8> = rand::random_iter().take(10_000).collect();
    for (position, relay) in (0..).zip(&network.relays) {
        for direction in [Direction::ToRelay, Direction::FromRelay] {
            for fault in [CellFault::Alter, CellFault::Repeat, CellFault::Drop] {
                let case = format!("{fault:?} {direction:?} at position {position}");
                let (circuit, mut stream) = network.open_echo_stream().await;
                relay.interceptor.inject_fault(direction, fault);
                stream.application.write_all(&sent).await.unwrap();
                let expected = Report {
                    position: (direction == Direction::ToRelay).then_some(position),
                    reason: TeardownReason::ProtocolViolation,
                };
                assert_eq!(
                    run_with_timeout(circuit.wait_closed()).await,
                    expected,
                    "{case}"
                );

                let circuit = network.build_circuit(3).await;
                stream.attach_to(&circuit).await.unwrap();
                stream.application.shutdown().await.unwrap();
                let mut received = Vec::new();
                run_with_timeout(stream.application.read_to_end(&mut received))
                    .await
                    .unwrap();
                assert!(received == sent, "{case}");
                circuit.close();
            }
        }
    }
    network.check_recovery().await;
}

/// Checks that the relay destroys the circuit, and still answers on the link.
async fn check_only_circuit_closes(mut link: FrameStream) {
    link.find_frame(|frame| matches!(frame, Frame::Destroy { .. }).then_some(()))
        .await
        .unwrap();
    let circuit_id = CircuitId(3);
    let request = CreateRequest {
        position: 200,
        purpose: CircuitPurpose::Normal,
        handshake: Default::default(),
    };
    link.queue_frame(&Frame::Create {
        circuit_id,
        request,
    });
    let expected = Frame::Refused {
        circuit_id,
        reason: RefusalReason::Role,
    };
    link.find_frame(|frame| (frame == expected).then_some(()))
        .await
        .unwrap();
}

fn create_open(network: &Network, id: u32, host: &str) -> Message<'static> {
    let request = OpenRequest {
        token: StreamToken(rand::random()),
        epoch: 0,
        resume_point: ResumePoint {
            received_offset: 0,
            credit_limit: 0,
        },
        target: Some(Target::new(host, network.echo_address.port())),
        send_offset: 0,
        send_time_ms: 0,
        round_trip_ms: 100,
    };
    Message::Stream(StreamId(id), StreamMessage::Open(request))
}

#[tokio::test]
async fn an_invalid_frame_or_payload_closes_only_its_circuit() {
    let network = Network::start().await;
    let circuit_id = CIRCUIT_ID;
    for position in 0..3 {
        for frame in [
            Frame::ReturnCredit {
                circuit_id,
                byte_count: u32::MAX,
            },
            Frame::Created {
                circuit_id,
                reply: Default::default(),
            },
            Frame::Refused {
                circuit_id,
                reason: RefusalReason::Memory,
            },
            Frame::Draining {
                circuit_id,
                report: SealedReport::default(),
            },
        ] {
            let (mut link, _) = open_raw_link(&network, position).await;
            link.queue_frame(&frame);
            run_with_timeout(check_only_circuit_closes(link)).await;
        }
        for length in [0, 511, 512, 2048] {
            let (mut link, _) = open_raw_link(&network, position).await;
            link.queue_cell(CIRCUIT_ID, &vec![0; length]);
            run_with_timeout(check_only_circuit_closes(link)).await;
        }
        let overlong_data = [2, 0, 0, 0xff, 0x7f];
        for payload in [&[0xff; 9][..], &[1, 9], &overlong_data] {
            let (mut link, mut onion) = open_raw_link(&network, position).await;
            let mut cell = payload.to_vec();
            cell.resize(CellSize::Small.to_bytes(), 0);
            onion.seal_cell(&mut cell).unwrap();
            link.queue_cell(CIRCUIT_ID, &cell);
            run_with_timeout(check_only_circuit_closes(link)).await;
        }
    }
    network.check_recovery().await;
}

#[tokio::test]
async fn a_message_that_is_invalid_in_its_state_closes_only_its_circuit() {
    let network = Network::start().await;
    let open = || create_open(&network, 0, "127.0.0.1");
    let wrap = |message| Message::Stream(StreamId(0), message);
    for (position, messages) in [
        (0, vec![open()]),
        (1, vec![open()]),
        (
            0,
            vec![Message::Control(ControlMessage::Extended(
                Default::default(),
            ))],
        ),
        (2, vec![open(), open()]),
        (2, vec![create_open(&network, 0, &"a".repeat(256))]),
        (
            2,
            vec![
                open(),
                wrap(StreamMessage::End),
                wrap(StreamMessage::Data(b"late")),
            ],
        ),
        (
            2,
            vec![
                open(),
                wrap(StreamMessage::Acknowledge {
                    offset: 1,
                    credit_limit: None,
                }),
            ],
        ),
        (
            2,
            vec![
                open(),
                wrap(StreamMessage::ReturnCredit {
                    credit_limit: finchway_protocol::stream::UPLOAD_WINDOW.into(),
                    byte_count: u32::MAX,
                }),
            ],
        ),
    ] {
        let (mut link, mut onion) = open_raw_link(&network, position).await;
        link.queue_messages(CIRCUIT_ID, &mut onion, CellSize::Small, &messages);
        run_with_timeout(check_only_circuit_closes(link)).await;
    }
    network.check_recovery().await;
}

#[tokio::test]
async fn a_stream_cannot_resume_over_one_hop() {
    let mut network = Network::start().await;
    network.relays[2].reload_with(|settings| settings.roles.guard = true);
    let (_circuit, mut stream) = network.open_echo_stream().await;
    let exit = network.relays[2].get_record();
    let link = network.client.open_link(&network.relays[2], None).await;
    let build = link.build_circuit(exit.identity, &exit.onion_key, CircuitPurpose::Normal);
    let short_circuit = build.await.unwrap();
    stream.attach_to(&short_circuit).await.unwrap_err();
    let report = run_with_timeout(short_circuit.wait_closed()).await;
    assert_eq!(report.reason, TeardownReason::ProtocolViolation);

    let circuit = network.build_circuit(3).await;
    stream.attach_to(&circuit).await.unwrap();
    stream.check_echo(100).await;
}

#[tokio::test]
async fn padding_from_a_peer_on_the_same_host_is_discarded() {
    let network = Network::start().await;
    let (mut link, _) = open_raw_link(&network, 0).await;
    for circuit_id in [CircuitId(0), CIRCUIT_ID] {
        link.queue_frame(&Frame::Cell {
            circuit_id,
            demand: Demand::MAX,
            cell: &[0; CellSize::Large.to_bytes()],
        });
    }
    run_with_timeout(check_only_circuit_closes(link)).await;
    network.check_recovery().await;
}

#[tokio::test]
async fn a_malformed_frame_closes_only_its_link() {
    let network = Network::start().await;
    let (_circuit, mut bystander) = network.open_echo_stream().await;
    let unknown_type = vec![0x63];
    let endless_identifier = vec![2, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff];
    let huge_cell = [&[1, 1, 0, 0xff, 0xff, 0xff, 0x7f][..], &[0; MAX_FRAME_SIZE]].concat();
    let [reused_identifier, even_identifier] =
        [1, 2].map(|id| [&[4, id, 0, 0, 52][..], &[0; 52]].concat());
    for bytes in [
        unknown_type,
        endless_identifier,
        huge_cell,
        reused_identifier,
        even_identifier,
    ] {
        let (mut link, _) = open_raw_link(&network, 0).await;
        link.stream.write_all(&bytes).await.unwrap();
        // Heartbeats may precede the relay's read. Four precede the heartbeat timeout, which would
        // close this silent link anyway. `TEST_TIMEOUT` is a sixth of the shortest idle timeout.
        let mut heartbeat_count = 0;
        let find_unexpected_frame = link.find_frame(|frame| {
            heartbeat_count += 1;
            let is_expected = matches!(frame, Frame::Heartbeat { .. }) && heartbeat_count <= 3;
            (!is_expected).then(|| format!("{frame:?}"))
        });
        let result = run_with_timeout(find_unexpected_frame).await;
        assert!(result.is_err(), "{result:?} after {:?}", &bytes[..1]);
    }
    bystander.check_echo(5000).await;
}

#[tokio::test]
async fn connections_that_never_finish_tls_do_not_lock_clients_out() {
    let network = Network::start().await;
    let address = network.relays[0].settings.listen[0];
    let mut sockets = Vec::new();
    for index in 0..100 {
        let mut socket = TcpStream::connect(address).await.unwrap();
        let greeting: &[u8] =
            [&b""[..], b"\x16\x03\x01\x20\x00", b"GET / HTTP/1.1\r\n\r\n"][index % 3];
        socket.write_all(greeting).await.unwrap();
        sockets.push(socket);
    }
    network.check_recovery().await;
}

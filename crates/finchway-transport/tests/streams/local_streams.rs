//! Streams whose application or destination is in the same process.

use std::{io::ErrorKind, sync::Arc};

use finchway_protocol::{message::Target, reason::ResetReason};
use finchway_transport::{
    Circuit, CircuitEvent, DataPath, DataPathSettings, LocalStream, Stream, StreamEvent,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::{exchange_payload, generate_payload, network::Relay};

/// More than the buffers of both ends hold.
const LARGE_SIZE: usize = 3 << 20;

/// A client with two workers, whose circuits end at one relay. The test serves them there.
struct LocalNetwork {
    client: DataPath,
    relay: Arc<Relay>,
}

struct LocalSession {
    stream: Stream,
    application: LocalStream,
    destination: LocalStream,
    _circuits: [Circuit; 2],
}

impl LocalNetwork {
    async fn start() -> Self {
        let settings = DataPathSettings {
            worker_threads: 2,
            ..Default::default()
        };
        Self {
            client: DataPath::start(&settings).unwrap(),
            relay: Relay::start(&settings).await,
        }
    }

    async fn open_session(&self) -> LocalSession {
        let (circuit, far_circuit) = self.relay.accept_circuit_from(&self.client).await;
        let (mut stream, application) =
            (self.client.create_local_stream(Target::new("server", 1))).unwrap();
        stream.attach_to(&circuit);
        let Ok(CircuitEvent::StreamRequested(request)) = far_circuit.receive_event().await else {
            panic!("expected a stream request");
        };
        let destination = request.accept_local(Box::new(()));
        assert_eq!(stream.receive_event().await, StreamEvent::Opened);
        LocalSession {
            stream,
            application,
            destination,
            _circuits: [circuit, far_circuit],
        }
    }
}

async fn wait_for_result(stream: &mut Stream) -> Result<(), ResetReason> {
    loop {
        if let StreamEvent::Closed(result) = stream.receive_event().await {
            return result;
        }
    }
}

#[tokio::test]
async fn transfers_in_both_directions_survive_moves_between_workers() {
    let network = LocalNetwork::start().await;
    let mut session = network.open_session().await;
    let (upload, download) = (
        generate_payload(1, LARGE_SIZE),
        generate_payload(2, LARGE_SIZE),
    );
    let mut circuits = Vec::new();
    let move_stream = async {
        for _ in 0..5 {
            let (circuit, far_circuit) = network.relay.accept_circuit_from(&network.client).await;
            session.stream.attach_to(&circuit);
            circuits.push((circuit, far_circuit));
        }
    };
    let (downloaded, uploaded, ()) = tokio::join!(
        exchange_payload(session.application, &upload),
        exchange_payload(session.destination, &download),
        move_stream
    );
    assert!(downloaded == download && uploaded == upload);
    assert_eq!(wait_for_result(&mut session.stream).await, Ok(()));
}

#[tokio::test]
async fn a_reset_follows_the_written_data_in_either_direction() {
    let (network, payload) = (LocalNetwork::start().await, generate_payload(3, LARGE_SIZE));
    for is_upload in [true, false] {
        let session = network.open_session().await;
        let (mut writer, mut reader) = match is_upload {
            true => (session.application, session.destination),
            false => (session.destination, session.application),
        };
        let write = async {
            writer.write_all(&payload).await.unwrap();
            writer.reset();
        };
        let mut received = Vec::new();
        let ((), result) = tokio::join!(write, reader.read_to_end(&mut received));
        assert_eq!(result.unwrap_err().kind(), ErrorKind::ConnectionReset);
        assert!(received == payload, "{} bytes arrived", received.len());
    }
}

#[tokio::test]
async fn a_dropped_application_sends_its_data_and_releases_a_silent_stream() {
    let network = LocalNetwork::start().await;
    let mut session = network.open_session().await;
    session.application.write_all(b"request").await.unwrap();
    drop(session.application);
    let result = wait_for_result(&mut session.stream).await;
    assert_eq!(result, Err(ResetReason::Completed));
    let mut received = Vec::new();
    session
        .destination
        .read_to_end(&mut received)
        .await
        .unwrap();
    assert_eq!(received, b"request");
}

#[tokio::test]
async fn dropping_an_application_with_unread_data_is_no_end_of_file() {
    let network = LocalNetwork::start().await;
    let mut session = network.open_session().await;
    session.destination.write_all(b"reply").await.unwrap();
    session.application.read_u8().await.unwrap();
    drop(session.application);
    let error = session.destination.read_u8().await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::ConnectionReset);
}

//! A client whose every link, circuit and stream is under the test's control.

use std::net::SocketAddr;

use finchway_directory::RelayRecord;
use finchway_protocol::{
    frame::CircuitPurpose,
    identity::IdentityKey,
    message::Target,
    reason::{ExtendFailure, ResetReason},
};
use finchway_transport::{
    BuildError, Circuit, DataPath, DataPathSettings, Link, Stream, StreamEvent,
    tls::{Connector, Service},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

use super::{LOOPBACK, TestRelay, run_with_timeout};

pub struct TestClient(DataPath);

pub struct TestStream {
    pub handle: Stream,
    pub application: TcpStream,
}

impl TestClient {
    pub fn start(settings: &DataPathSettings) -> Self {
        Self(DataPath::start(settings).unwrap())
    }

    pub async fn open_link(&self, relay: &TestRelay, own_key: Option<&IdentityKey>) -> Link {
        let connector = Connector::new(own_key);
        let connect = connector.connect(
            relay.interceptor.address,
            relay.key.get_identity(),
            Service::Link,
        );
        self.0.add_link(connect.await.unwrap(), None).await.unwrap()
    }

    pub async fn open_stream(
        &self,
        circuit: &Circuit,
        address: SocketAddr,
    ) -> Result<TestStream, ResetReason> {
        self.open_stream_to_host(circuit, &address.ip().to_string(), address.port())
            .await
    }

    pub async fn open_stream_to_host(
        &self,
        circuit: &Circuit,
        host: &str,
        port: u16,
    ) -> Result<TestStream, ResetReason> {
        self.open_target(circuit, Target::new(host, port)).await
    }

    pub async fn open_target(
        &self,
        circuit: &Circuit,
        target: Target,
    ) -> Result<TestStream, ResetReason> {
        let mut stream = self.create_stream(target).await;
        stream.attach_to(circuit).await.map(|()| stream)
    }

    pub async fn create_stream(&self, target: Target) -> TestStream {
        let listener = TcpListener::bind(LOOPBACK).await.unwrap();
        let application = TcpStream::connect(listener.local_addr().unwrap())
            .await
            .unwrap();
        let (socket, _) = listener.accept().await.unwrap();
        let handle = self
            .0
            .create_stream(socket, target, Vec::new(), Vec::new())
            .unwrap();
        TestStream {
            handle,
            application,
        }
    }
}

impl TestStream {
    pub async fn attach_to(&mut self, circuit: &Circuit) -> Result<(), ResetReason> {
        self.handle.attach_to(circuit);
        self.receive_answer().await
    }

    pub async fn receive_answer(&mut self) -> Result<(), ResetReason> {
        let event = loop {
            match run_with_timeout(self.handle.receive_event()).await {
                // These precede the answer if the circuit has a queue.
                StreamEvent::Blocked | StreamEvent::Backlogged => {}
                event => break event,
            }
        };
        match event {
            StreamEvent::Opened => Ok(()),
            StreamEvent::OpenFailed(reason) => Err(reason),
            _ => Err(ResetReason::ConnectionReset),
        }
    }

    pub async fn check_echo(&mut self, byte_count: usize) {
        let sent: Vec<u8> = rand::random_iter().take(byte_count).collect();
        let mut received = vec![0; byte_count];
        let (mut reader, mut writer) = self.application.split();
        let exchange =
            async { tokio::try_join!(writer.write_all(&sent), reader.read_exact(&mut received)) };
        run_with_timeout(exchange).await.unwrap();
        assert!(sent == received);
    }
}

pub async fn extend_circuit(
    circuit: &mut Circuit,
    relay: &RelayRecord,
) -> Result<[u8; 32], BuildError> {
    let extend = circuit.extend_to(
        relay.addresses[0],
        relay.identity,
        &relay.onion_key,
        CircuitPurpose::Normal,
    );
    run_with_timeout(extend).await
}

#[track_caller]
pub fn get_failure<T>(result: Result<T, BuildError>) -> ExtendFailure {
    match result.err() {
        Some(BuildError::Failed(failure)) => failure,
        other => panic!("expected an explicit failure, got {other:?}"),
    }
}

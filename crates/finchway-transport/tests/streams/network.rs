//! A client and three relays in one process, with the smallest control plane that works.

use std::{net::SocketAddr, sync::Arc};

use finchway_protocol::{
    frame::{CircuitPurpose, CreateRequest},
    handshake::{OnionKey, answer_handshake},
    identity::{Identity, IdentityKey},
    message::{ControlMessage, HopAddress, Target},
    reason::{RefusalReason, ResetReason},
};
use finchway_transport::{
    Circuit, CircuitAcceptor, CircuitEvent, DataPath, DataPathSettings, Link, Pacing, Permit,
    Stream,
    tcp_socket::connect_destination,
    tls::{Acceptor, Connector, Service},
};
use parking_lot::Mutex;
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::Handle,
    sync::oneshot,
};

pub struct Network {
    pub client: DataPath,
    pub relays: Vec<Arc<Relay>>,
    pub destination: TcpListener,
}

pub struct Relay {
    pub data_path: DataPath,
    /// One per extension, so that successive circuits land on different workers.
    pub outbound_links: Mutex<Vec<Link>>,
    /// A test holds this to delay connections to destinations.
    pub connect_lock: tokio::sync::Mutex<()>,
    /// Takes the next accepted circuit, which the relay then does not serve.
    circuit_sender: Mutex<Option<oneshot::Sender<Circuit>>>,
    address: SocketAddr,
    identity: Identity,
    onion_key: OnionKey,
}

impl Network {
    pub async fn start(settings: &DataPathSettings) -> Self {
        let mut relays = Vec::new();
        for _ in 0..3 {
            relays.push(Relay::start(settings).await);
        }
        Self {
            client: DataPath::start(settings).unwrap(),
            relays,
            destination: bind_listener().await,
        }
    }

    pub async fn build_circuit(&self) -> Circuit {
        let guard = &self.relays[0];
        let link = open_link(&self.client, guard.address, guard.identity).await;
        let mut circuit = link
            .build_circuit(
                guard.identity,
                &guard.onion_key.get_public_key(),
                CircuitPurpose::Normal,
            )
            .await
            .unwrap();
        for relay in &self.relays[1..] {
            circuit
                .extend_to(
                    relay.address,
                    relay.identity,
                    &relay.onion_key.get_public_key(),
                    CircuitPurpose::Normal,
                )
                .await
                .unwrap();
        }
        circuit
    }

    /// Returns a detached stream to `destination`, and the application's socket.
    pub async fn create_stream(&self, early_data: &[u8]) -> (Stream, TcpStream) {
        let (socket, application) = connect_sockets().await;
        (self.create_stream_for(socket, early_data), application)
    }

    pub fn create_stream_for(&self, socket: TcpStream, early_data: &[u8]) -> Stream {
        let target = Target::new("127.0.0.1", self.destination.local_addr().unwrap().port());
        self.client
            .create_stream(socket, target, early_data.to_vec(), Vec::new())
            .unwrap()
    }

    /// Returns an open stream with the application's and the destination's socket.
    pub async fn open_stream(&self, circuit: &Circuit) -> (Stream, TcpStream, TcpStream) {
        let (mut stream, application) = self.create_stream(b"").await;
        stream.attach_to(circuit);
        assert_eq!(
            stream.receive_event().await,
            finchway_transport::StreamEvent::Opened
        );
        (
            stream,
            application,
            self.destination.accept().await.unwrap().0,
        )
    }
}

impl Relay {
    pub async fn start(settings: &DataPathSettings) -> Arc<Self> {
        Self::start_with_key(settings, &IdentityKey::generate()).await
    }

    pub async fn start_with_key(settings: &DataPathSettings, key: &IdentityKey) -> Arc<Self> {
        let (listener, acceptor) = (bind_listener().await, Acceptor::new(key));
        let relay = Arc::new(Self {
            data_path: DataPath::start(settings).unwrap(),
            outbound_links: Mutex::default(),
            connect_lock: Default::default(),
            circuit_sender: Mutex::default(),
            address: listener.local_addr().unwrap(),
            identity: key.get_identity(),
            onion_key: OnionKey::generate(),
        });
        let admission = Admission(relay.clone(), Handle::current());
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let stream = acceptor.accept(socket).await.unwrap().stream;
                admission
                    .0
                    .data_path
                    .add_link(stream, Some(Box::new(admission.clone())))
                    .await
                    .unwrap();
            }
        });
        relay
    }

    /// Returns both ends of a new one-hop circuit: that of `builder`, and this relay's.
    pub async fn accept_circuit_from(&self, builder: &DataPath) -> (Circuit, Circuit) {
        let (sender, receiver) = oneshot::channel();
        *self.circuit_sender.lock() = Some(sender);
        let link = open_link(builder, self.address, self.identity).await;
        let onion_key = self.onion_key.get_public_key();
        let circuit = link.build_circuit(self.identity, &onion_key, CircuitPurpose::Normal);
        (circuit.await.unwrap(), receiver.await.unwrap())
    }

    async fn serve_circuit(self: Arc<Self>, request: CreateRequest, circuit: Circuit) {
        let (keys, reply) = answer_handshake(
            &self.identity,
            [&self.onion_key],
            request.position,
            self.data_path.get_extensions(),
            &request.handshake,
        )
        .unwrap();
        circuit.accept(reply, &keys);
        if let Some(sender) = self.circuit_sender.lock().take() {
            return drop(sender.send(circuit));
        }
        while let Ok(event) = circuit.receive_event().await {
            match event {
                CircuitEvent::Message(ControlMessage::Extend {
                    address: HopAddress::Socket(address),
                    identity,
                    purpose,
                    handshake,
                }) => {
                    let link = open_link(&self.data_path, address, identity).await;
                    let request = CreateRequest {
                        position: request.position + 1,
                        purpose,
                        handshake,
                    };
                    let (next, reply) = link.request_circuit(request).await.unwrap();
                    self.outbound_links.lock().push(link);
                    return circuit.forward_to(next, reply);
                }
                CircuitEvent::Message(message) => panic!("unexpected {message:?}"),
                CircuitEvent::StreamRequested(pending) => {
                    drop(self.connect_lock.lock().await);
                    let address =
                        SocketAddr::new(pending.target.host.parse().unwrap(), pending.target.port);
                    match connect_destination(address, None, Default::default()).await {
                        Ok(socket) => pending.accept(socket, Pacing::Paced, Box::new(())).unwrap(),
                        Err(_) => pending.reject(ResetReason::ConnectionRefused),
                    }
                }
            }
        }
    }
}

#[derive(Clone)]
struct Admission(Arc<Relay>, Handle);

impl CircuitAcceptor for Admission {
    fn admit_circuit(
        &mut self,
        request: CreateRequest,
        circuit: Circuit,
    ) -> Result<Permit, RefusalReason> {
        self.1.spawn(self.0.clone().serve_circuit(request, circuit));
        Ok(Box::new(()))
    }
}

async fn open_link(data_path: &DataPath, address: SocketAddr, identity: Identity) -> Link {
    let stream = Connector::new(None)
        .connect(address, identity, Service::Link)
        .await
        .unwrap();
    data_path.add_link(stream, None).await.unwrap()
}

async fn bind_listener() -> TcpListener {
    TcpListener::bind("127.0.0.1:0").await.unwrap()
}

pub async fn connect_sockets() -> (TcpStream, TcpStream) {
    let listener = bind_listener().await;
    let application = TcpStream::connect(listener.local_addr().unwrap())
        .await
        .unwrap();
    let (socket, _) = listener.accept().await.unwrap();
    (socket, application)
}

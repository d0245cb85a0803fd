//! The node under test: a data path with two workers, and a control plane that permits everything.

use std::{
    net::SocketAddr,
    sync::{Arc, LazyLock},
};

use finchway_fuzz::create_socket_pair;
use finchway_protocol::{
    frame::CreateRequest,
    handshake::HopKeys,
    identity::IdentityKey,
    message::{ControlMessage, HopAddress},
    reason::{RefusalReason, ResetReason},
};
use finchway_transport::{
    Circuit, CircuitAcceptor, CircuitEvent, DataPath, DataPathSettings, Link, Pacing,
    PendingStream, Permit,
    tls::{Acceptor, Connector, Service, TlsStream},
};
use tokio::{
    io::{AsyncWriteExt, copy},
    sync::mpsc::{UnboundedSender, unbounded_channel},
    task::JoinSet,
};

/// The same in both directions, so that the peer can seal cells with a hop's layer.
pub const HOP_KEYS: HopKeys = HopKeys {
    forward: [1; 32],
    backward: [1; 32],
    transcript_hash: [0; 32],
};

static IDENTITY_KEY: LazyLock<IdentityKey> = LazyLock::new(|| IdentityKey::from_seed(&[1; 32]));

struct AcceptAll(UnboundedSender<Circuit>);

impl CircuitAcceptor for AcceptAll {
    fn admit_circuit(
        &mut self,
        _: CreateRequest,
        circuit: Circuit,
    ) -> Result<Permit, RefusalReason> {
        circuit.accept([0; _], &HOP_KEYS);
        self.0
            .send(circuit)
            .map_err(|_| RefusalReason::ShuttingDown)?;
        Ok(Box::new(()))
    }
}

/// Returns the peer's end of one link per worker. The node runs until `tasks` is shut down.
pub async fn start_node(tasks: &mut JoinSet<()>) -> Vec<TlsStream> {
    let settings = DataPathSettings {
        worker_threads: 2,
        max_queue_memory: 256 * 1024,
        ..Default::default()
    };
    let data_path = DataPath::start(&settings).unwrap();
    let (sender, mut circuits) = unbounded_channel();
    let (mut peer_streams, mut links) = (Vec::new(), Vec::new());
    let (connector, acceptor) = (Connector::new(None), Acceptor::new(&IDENTITY_KEY));
    for _ in 0..settings.worker_threads {
        let (client, server) = create_socket_pair().await;
        let connect = connector.connect_over(client, IDENTITY_KEY.get_identity(), Service::Link);
        let (stream, accepted) = tokio::try_join!(connect, acceptor.accept(server)).unwrap();
        let link = data_path.add_link(accepted.stream, Some(Box::new(AcceptAll(sender.clone()))));
        links.push(link.await.unwrap());
        peer_streams.push(stream);
    }
    tasks.spawn(async move {
        let (_data_path, links, mut tasks) =
            (data_path, Arc::<[Link]>::from(links), JoinSet::new());
        while let Some(circuit) = circuits.recv().await {
            tasks.spawn(serve_circuit(circuit, links.clone()));
        }
    });
    peer_streams
}

async fn serve_circuit(circuit: Circuit, links: Arc<[Link]>) {
    let select_link = |address: SocketAddr| &links[usize::from(address.port()) % links.len()];
    let mut destinations = JoinSet::new();
    while let Ok(event) = circuit.receive_event().await {
        match event {
            CircuitEvent::Message(ControlMessage::Extend {
                address: HopAddress::Socket(address),
                purpose,
                handshake,
                ..
            }) => {
                let request = CreateRequest {
                    position: 1,
                    purpose,
                    handshake,
                };
                if let Ok((next, reply)) = select_link(address).request_circuit(request).await {
                    circuit.forward_to(next, reply);
                    break;
                }
            }
            CircuitEvent::Message(_) => circuit.close(),
            CircuitEvent::StreamRequested(stream) => drop(destinations.spawn(serve_stream(stream))),
        }
    }
    destinations.join_all().await;
}

/// The target's port selects how the destination behaves.
async fn serve_stream(stream: PendingStream) {
    let behaviour = stream.target.port;
    if behaviour == 0 {
        return stream.reject(ResetReason::ConnectionRefused);
    }
    let (socket, mut destination) = create_socket_pair().await;
    let pacing = if behaviour & 4 == 0 {
        Pacing::Paced
    } else {
        Pacing::Unpaced
    };
    stream.accept(socket, pacing, Box::new(())).unwrap();
    let (mut reader, mut writer) = destination.split();
    let _ = match behaviour % 4 {
        0 => return,
        1 => copy(&mut reader, &mut writer).await.map(drop),
        2 => writer.write_all(&[7; 100_000]).await,
        _ => Ok(()),
    };
    writer.shutdown().await.ok();
    std::future::pending().await
}

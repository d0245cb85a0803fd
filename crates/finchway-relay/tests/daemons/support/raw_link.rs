//! A link on which a test sends any bytes that it likes, with one circuit whose keys it has.

use std::io;

use finchway_protocol::{
    cell::CellSize,
    frame::{CircuitId, CreateRequest, Frame, MAX_FRAME_SIZE},
    handshake::Initiator,
    message::{Message, PayloadWriter},
    onion::Onion,
};
use finchway_transport::tls::{Connector, Service, TlsStream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{Network, run_with_timeout};

pub struct RawLink {
    stream: TlsStream,
    received_bytes: Vec<u8>,
    onion: Onion,
}

impl RawLink {
    pub const CIRCUIT_ID: CircuitId = CircuitId(1);

    /// Creates a circuit at the relay at `position`, acting as the client and all earlier hops.
    pub async fn open(network: &Network, position: u8) -> Self {
        let (earlier_relays, [relay, ..]) = network.relays.split_at(position.into()) else {
            panic!("no relay has position {position}");
        };
        let record = relay.get_record();
        let connector = Connector::new(earlier_relays.last().map(|relay| &relay.key));
        let stream = connector.connect(relay.settings.listen[0], record.identity, Service::Link);
        let mut link = Self {
            stream: stream.await.unwrap(),
            received_bytes: Vec::new(),
            onion: Onion::default(),
        };

        let (initiator, handshake) =
            Initiator::start(&record.identity, &record.onion_key, position).unwrap();
        let request = CreateRequest {
            position,
            handshake,
        };
        link.send_frame(&Frame::Create {
            circuit_id: Self::CIRCUIT_ID,
            request,
        })
        .await;
        let reply = link.find_frame(|frame| match frame {
            Frame::Created { reply, .. } => Some(reply),
            _ => None,
        });
        let mut keys = initiator.finish(&reply.await.unwrap()).unwrap();
        // With the directions exchanged, a hop's layer is the client's layer for that hop.
        std::mem::swap(&mut keys.forward, &mut keys.backward);
        link.onion = Onion::for_hop(position, &keys);
        link
    }

    /// Ignores errors, since the relay may already have closed the link.
    pub async fn send_bytes(&mut self, bytes: &[u8]) {
        self.stream.write_all(bytes).await.ok();
        self.stream.flush().await.ok();
    }

    pub async fn send_frame(&mut self, frame: &Frame<'_>) {
        let mut buffer = [0; MAX_FRAME_SIZE];
        let length = frame.encode(&mut buffer);
        self.send_bytes(&buffer[..length]).await;
    }

    pub async fn send_cell(&mut self, cell: &[u8]) {
        self.send_frame(&Frame::Cell {
            circuit_id: Self::CIRCUIT_ID,
            is_backlogged: false,
            cell,
        })
        .await;
    }

    /// Sends a correctly sealed cell that starts with `payload`.
    pub async fn send_payload(&mut self, payload: &[u8]) {
        let mut cell = payload.to_vec();
        cell.resize(CellSize::Small.to_bytes(), 0);
        self.onion.seal_cell(&mut cell).unwrap();
        self.send_cell(&cell).await;
    }

    pub async fn send_messages(&mut self, messages: &[Message<'_>]) {
        let mut payload = vec![0; self.onion.get_payload_size(CellSize::Small)];
        let mut writer = PayloadWriter::new(&mut payload);
        assert!(
            messages
                .iter()
                .all(|message| writer.append_message(message))
        );
        self.send_payload(&payload).await;
    }

    /// Skips frames until `select` returns a value. Fails when the link closes.
    pub async fn find_frame<T>(
        &mut self,
        select: impl Fn(Frame<'_>) -> Option<T>,
    ) -> io::Result<T> {
        run_with_timeout(async {
            loop {
                let mut input = &self.received_bytes[..];
                let selection = Frame::decode(&mut input).unwrap().map(&select);
                self.received_bytes
                    .drain(..self.received_bytes.len() - input.len());
                match selection {
                    Some(Some(value)) => return Ok(value),
                    None if self.stream.read_buf(&mut self.received_bytes).await? == 0 => {
                        return Err(io::ErrorKind::UnexpectedEof.into());
                    }
                    _ => {}
                }
            }
        })
        .await
    }
}

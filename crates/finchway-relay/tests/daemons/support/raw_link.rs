//! A link on which a test sends any bytes that it likes, with one circuit whose keys it has.

use finchway_protocol::{
    frame::{CircuitId, CircuitPurpose, CreateRequest, Frame},
    handshake::Initiator,
    onion::Onion,
};
use finchway_transport::{
    frame_stream::FrameStream,
    tls::{Connector, Service},
};

use super::{Network, run_with_timeout};

pub const CIRCUIT_ID: CircuitId = CircuitId(1);

/// Creates [`CIRCUIT_ID`] at the relay at `position`, acting as the client and all earlier hops.
pub async fn open_raw_link(network: &Network, position: u8) -> (FrameStream, Onion) {
    open_raw_link_for(network, position, CircuitPurpose::Normal).await
}

pub async fn open_raw_link_for(
    network: &Network,
    position: u8,
    purpose: CircuitPurpose,
) -> (FrameStream, Onion) {
    let (earlier_relays, [relay, ..]) = network.relays.split_at(position.into()) else {
        panic!("no relay has position {position}");
    };
    let record = relay.get_record();
    let connector = Connector::new(earlier_relays.last().map(|relay| &relay.key));
    let connect = connector.connect(relay.settings.listen[0], record.identity, Service::Link);
    let mut link = FrameStream::new(connect.await.unwrap());

    let (initiator, handshake) =
        Initiator::start(&record.identity, &record.onion_key, position).unwrap();
    let request = CreateRequest {
        position,
        purpose,
        handshake,
    };
    link.queue_frame(&Frame::Create {
        circuit_id: CIRCUIT_ID,
        request,
    });
    let find_reply = link.find_frame(|frame| match frame {
        Frame::Created { reply, .. } => Some(reply),
        _ => None,
    });
    let reply = run_with_timeout(find_reply).await.unwrap();
    let mut keys = initiator.finish(&reply).unwrap();
    // With the directions exchanged, a hop's layer is the client's layer for that hop.
    std::mem::swap(&mut keys.forward, &mut keys.backward);
    (link, Onion::for_hop(position, &keys))
}

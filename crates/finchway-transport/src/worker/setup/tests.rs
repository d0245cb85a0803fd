use finchway_protocol::{frame::CircuitPurpose, identity::IdentityKey};
use tokio::net::TcpListener;

use super::*;
use crate::{
    DataPath, DataPathSettings,
    tls::{Acceptor, Connector, Service},
};

/// Returns whether a request leaves on an accepted link that has been unused for `unused_time`.
async fn is_request_sent_after(unused_time: Duration) -> bool {
    let key = IdentityKey::generate();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (connector, address) = (Connector::new(None), listener.local_addr().unwrap());
    let connect = connector.connect(address, key.get_identity(), Service::Link);
    let accept = async { Acceptor::new(&key).accept(listener.accept().await?.0).await };
    let (_initiator, accepted) = tokio::try_join!(connect, accept).unwrap();
    let data_path = DataPath::start(&DataPathSettings::default()).unwrap();
    let link = data_path.add_link(accepted.stream, None).await.unwrap();
    let (sender, receiver) = oneshot::channel();
    link.shared.post_to_owner(link.address, move |worker, key| {
        let request = CreateRequest {
            position: 1,
            purpose: CircuitPurpose::Normal,
            handshake: [0; _],
        };
        worker.now += unused_time;
        worker.request_circuit(key, request, oneshot::channel().0);
        sender.send(worker.channels.len() == 1).unwrap();
    });
    receiver.await.unwrap()
}

#[tokio::test]
async fn request_avoids_a_link_that_its_initiator_is_about_to_close() {
    assert!(is_request_sent_after(Duration::from_secs(60)).await);
    assert!(!is_request_sent_after(Duration::from_secs(119)).await);
}

use finchway_protocol::{
    frame::CreateRequest,
    handshake::{HandshakeError, HandshakeReply, HopKeys},
    hop::HopRole,
    identity::Identity,
};
use finchway_transport::{
    Circuit, Link,
    connection_refusal::ConnectionRefusal,
    tls::{Connector, TlsStream},
};
use prometheus_client::registry::Registry;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::*;
use crate::server::{Peer, PendingAuthorization};

/// Confirms each link with one byte, and keeps it.
struct MockRelay {
    server: Server,
    listed_identity: Identity,
    links: Mutex<Vec<(Accepted, LinkLeases)>>,
}

impl Hop for MockRelay {
    const HAS_RELAY_LIST: bool = true;

    fn get_server(&self) -> &Server {
        &self.server
    }

    async fn serve_link(self: Arc<Self>, mut connection: Accepted, _: Holder, leases: LinkLeases) {
        connection.stream.write_u8(0).await.unwrap();
        connection.stream.flush().await.unwrap();
        self.links.lock().await.push((connection, leases));
    }

    fn list_relay_links(&self, _: usize) -> Vec<Link> {
        Vec::new()
    }

    fn is_listed_relay(&self, identity: &Identity) -> bool {
        *identity == self.listed_identity
    }

    fn authorize_circuit(&self, _: &Peer, _: &CreateRequest) -> Result<HopRole, RefusalReason> {
        unreachable!("no link reaches the data path")
    }

    fn answer_handshake(
        &self,
        _: &CreateRequest,
    ) -> Result<(HopKeys, HandshakeReply), HandshakeError> {
        unreachable!("no link reaches the data path")
    }

    async fn serve_circuit(
        self: Arc<Self>,
        _: Circuit,
        _: u8,
        _: [u8; 32],
        _: Option<PendingAuthorization>,
    ) {
    }
}

#[tokio::test]
async fn only_a_listed_relay_opens_links_beyond_the_limit_of_its_address() {
    let [own_key, listed_key, unlisted_key] = [(); 3].map(|()| IdentityKey::generate());
    let relay = Arc::new(MockRelay {
        server: Server::start(&Default::default(), None, false, &mut Registry::default()).unwrap(),
        listed_identity: listed_key.get_identity(),
        links: Mutex::default(),
    });
    let listeners = bind_listeners(&[(Ipv4Addr::LOCALHOST, 0).into()], Vec::new()).unwrap();
    let address = listeners[0].local_addr().unwrap();
    start_accepting(&relay, listeners, Vec::new(), &own_key);
    let open_link = async |key| -> io::Result<TlsStream> {
        let connector = Connector::new(key);
        let connect = connector.connect(address, own_key.get_identity(), Service::Link);
        let mut stream = connect.await?;
        stream.read_u8().await?;
        Ok(stream)
    };
    let mut links = Vec::new();
    for _ in 0..128 {
        links.push(open_link(None).await.unwrap());
    }

    for _ in 0..4 {
        let result = open_link(Some(&listed_key)).await;
        links.push(result.expect("the relay's address is locked out"));
    }
    for key in [None, Some(&unlisted_key), Some(&listed_key)] {
        let error = open_link(key).await.unwrap_err();
        let refusal = error.get_ref().and_then(|cause| cause.downcast_ref());
        assert!(
            matches!(refusal, Some(ConnectionRefusal(RefusalReason::PeerShare))),
            "{error}"
        );
    }
}

//! TLS handshakes between nodes; [`finchway_datapath::tls_config`] says how they authenticate.
//!
//! No function here has a timeout; the caller sets one.

mod stream;

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

pub use finchway_datapath::tls_config::{Service, parse_relay_name};
use finchway_datapath::{
    tls::Handshake,
    tls_config::{OptionalClientKey, create_client_config, create_server_config, parse_identity},
};
use finchway_protocol::identity::{Identity, IdentityKey};
use rustls::{ServerConfig, pki_types::ServerName};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

pub use self::stream::TlsStream;
use crate::{
    access::Access, connection_refusal::decode_refusal,
    linux_socket::restore_host_congestion_control,
};

/// The head start of a TLS handshake over one at another address. It covers a busy relay's backlog,
/// which a second handshake would only lengthen.
pub const SECOND_HANDSHAKE_DELAY: Duration = Duration::from_secs(1);

/// Covers a retransmission at a round trip of over a second.
const PROBE_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// Opens TLS connections. A clone shares the key.
#[derive(Clone)]
pub struct Connector {
    own_key: Arc<OptionalClientKey>,
    access: Arc<Access>,
}

impl Connector {
    /// Servers learn the identity of `own_key`; with `None` the connections are anonymous.
    pub fn new(own_key: Option<&IdentityKey>) -> Self {
        Self {
            own_key: Arc::new(OptionalClientKey::new(own_key)),
            access: Arc::default(),
        }
    }

    /// Returns an anonymous connector whose connections obey `access`.
    pub fn for_client(access: Access) -> Self {
        Self {
            access: Arc::new(access),
            ..Self::new(None)
        }
    }

    pub fn get_access(&self) -> &Access {
        &self.access
    }

    /// Connects to `address`, and fails unless the server proves that it has the key of `identity`.
    pub async fn connect(
        &self,
        address: SocketAddr,
        identity: Identity,
        service: Service,
    ) -> io::Result<TlsStream> {
        let socket = self.access.open_socket(address).await?;
        (self.finish_connect(socket, address, identity, service)).await
    }

    /// Returns whether `identity` answers at `address`. Only the TCP handshake has `connect_timeout`, which
    /// thus bounds the repeated SYNs, and not the round trip of a slow line.
    pub async fn probe_server(
        &self,
        address: SocketAddr,
        identity: Identity,
        connect_timeout: Duration,
    ) -> bool {
        let Ok(Ok(socket)) = timeout(connect_timeout, self.access.open_socket(address)).await
        else {
            return false;
        };
        let handshake = self.finish_connect(socket, address, identity, Service::Directory);
        matches!(timeout(PROBE_HANDSHAKE_TIMEOUT, handshake).await, Ok(Ok(_)))
    }

    /// Completes [`Self::connect`] for the `socket` that [`Access::open_socket`] gave for `address`.
    pub async fn finish_connect(
        &self,
        socket: TcpStream,
        address: SocketAddr,
        identity: Identity,
        service: Service,
    ) -> io::Result<TlsStream> {
        let result = self.connect_over(socket, identity, service).await;
        self.access.record_result(address, result.as_ref().err());
        result
    }

    /// Runs the handshake of [`Self::connect`] on a connected `socket`.
    pub async fn connect_over(
        &self,
        mut socket: TcpStream,
        identity: Identity,
        service: Service,
    ) -> io::Result<TlsStream> {
        socket.set_nodelay(true)?;

        let config = create_client_config(self.own_key.clone(), identity, service);
        let server_name = ServerName::from(socket.peer_addr()?.ip());
        let mut handshake = Handshake::for_client(config, server_name)?;
        let result = complete_handshake(&mut socket, &mut handshake).await;
        result.map_err(decode_refusal)?;
        Ok(TlsStream::new(socket, handshake.into_record_layer()?))
    }
}

/// Returns whether the ClientHello that waits in `socket` offers an ALPN name that `is_accepted`, without reading it.
pub async fn is_protocol_offered(
    socket: &TcpStream,
    is_accepted: impl FnMut(&[u8]) -> bool,
) -> io::Result<bool> {
    let (mut bytes, mut acceptor) = (vec![0; 4096], rustls::server::Acceptor::default());
    let length = socket.peek(&mut bytes).await?;
    acceptor.read_tls(&mut &bytes[..length])?;
    Ok(acceptor.accept().ok().flatten().is_some_and(|accepted| {
        let mut names = accepted.client_hello().alpn().into_iter().flatten();
        names.any(is_accepted)
    }))
}

/// An incoming connection whose handshake is complete.
#[derive(Debug)]
pub struct Accepted {
    pub stream: TlsStream,
    pub service: Service,
    /// The identity whose key the peer has proved to hold, or `None` for an anonymous peer.
    pub peer_identity: Option<Identity>,
}

/// Accepts TLS connections. A clone shares the configuration.
#[derive(Clone)]
pub struct Acceptor(Arc<ServerConfig>);

impl Acceptor {
    pub fn new(own_key: &IdentityKey) -> Self {
        Self(create_server_config(own_key))
    }

    pub async fn accept(&self, mut socket: TcpStream) -> io::Result<Accepted> {
        socket.set_nodelay(true)?;
        let mut handshake = Handshake::for_server(self.0.clone())?;
        complete_handshake(&mut socket, &mut handshake).await?;
        let connection = handshake.get_state();
        let service = connection
            .alpn_protocol()
            .and_then(Service::from_protocol_name)
            .ok_or_else(|| io::Error::other("the peer offered no ALPN protocol"))?;
        if service == Service::Directory {
            restore_host_congestion_control(&socket)?;
        }
        let peer_key = connection.peer_certificates().and_then(<[_]>::first);
        Ok(Accepted {
            peer_identity: peer_key.and_then(|key| parse_identity(key).ok()),
            stream: TlsStream::new(socket, handshake.into_record_layer()?),
            service,
        })
    }
}

async fn complete_handshake(socket: &mut TcpStream, handshake: &mut Handshake) -> io::Result<()> {
    let mut input = Vec::new();
    loop {
        let mut output = Vec::new();
        let result = handshake.process_input(&input, &mut output);
        result.and(socket.write_all(&output).await)?;
        input.resize(handshake.count_missing_bytes()?, 0);
        if input.is_empty() {
            return Ok(());
        }
        match socket.read(&mut input).await? {
            0 => {
                let message = "the peer closed the connection during the TLS handshake";
                return Err(io::Error::new(io::ErrorKind::UnexpectedEof, message));
            }
            byte_count => input.truncate(byte_count),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    async fn run_handshake(
        client_key: Option<&IdentityKey>,
        server_key: &IdentityKey,
        pinned_identity: Identity,
        service: Service,
    ) -> (io::Result<TlsStream>, io::Result<Accepted>) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let connector = Connector::new(client_key);
        tokio::join!(
            connector.connect(address, pinned_identity, service),
            async {
                let (socket, _) = listener.accept().await?;
                Acceptor::new(server_key).accept(socket).await
            }
        )
    }

    #[tokio::test]
    async fn server_learns_service_and_optional_peer_identity() {
        let (relay_key, server_key) = (IdentityKey::generate(), IdentityKey::generate());
        for (client_key, service) in [
            (None, Service::Directory),
            (Some(&relay_key), Service::Link),
        ] {
            let (stream, accepted) =
                run_handshake(client_key, &server_key, server_key.get_identity(), service).await;
            stream.unwrap();
            let accepted = accepted.unwrap();
            assert_eq!(accepted.service, service);
            assert_eq!(
                accepted.peer_identity,
                client_key.map(IdentityKey::get_identity)
            );
        }
    }

    #[tokio::test]
    async fn probe_waits_longer_for_the_tls_handshake_than_for_the_connection() {
        let (key, connect_timeout) = (IdentityKey::generate(), Duration::from_secs(1));
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, connector) = (listener.local_addr().unwrap(), Connector::new(None));
        let (has_answered, _) = tokio::join!(
            connector.probe_server(address, key.get_identity(), connect_timeout),
            async {
                let (socket, _) = listener.accept().await?;
                tokio::time::sleep(connect_timeout * 6 / 5).await;
                Acceptor::new(&key).accept(socket).await
            }
        );
        assert!(has_answered);
    }

    #[tokio::test]
    async fn server_with_another_identity_is_refused() {
        let (server_key, other_key) = (IdentityKey::generate(), IdentityKey::generate());
        let (stream, accepted) =
            run_handshake(None, &server_key, other_key.get_identity(), Service::Link).await;
        assert!(stream.unwrap_err().to_string().contains("expected"));
        assert!(accepted.unwrap_err().to_string().contains("alert"));
    }
}

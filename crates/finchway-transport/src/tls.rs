//! TLS 1.3 between nodes, authenticated by raw Ed25519 public keys (RFC 7250).
//!
//! The connecting side pins the server's [`Identity`], so there are no certificates, names or
//! expiry dates. Sessions are never resumed, because a ticket would link a client's connections.
//! No function here has a timeout; the caller sets one.

use std::{
    io,
    net::SocketAddr,
    sync::{Arc, LazyLock},
};

use finchway_protocol::identity::{Identity, IdentityKey};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, ServerConfig,
    SignatureScheme,
    client::{
        ResolvesClientCert, Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, aws_lc_rs, verify_tls13_signature_with_raw_key},
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
    server::{
        AlwaysResolvesServerRawPublicKeys,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::CertifiedKey,
    version::TLS13,
};
use tokio::net::TcpStream;

use crate::{
    connection_refusal::decode_refusal, linux_socket::restore_host_congestion_control,
    tcp_socket::create_socket,
};

pub type TlsStream = tokio_rustls::TlsStream<TcpStream>;

/// The DER bytes that precede the key in an Ed25519 `SubjectPublicKeyInfo` (RFC 8410, section 4).
const PUBLIC_KEY_PREFIX: [u8; 12] = [
    0x30, 0x2a, 0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70, 0x03, 0x21, 0x00,
];

static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    Arc::new(CryptoProvider {
        cipher_suites: vec![
            aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256,
            aws_lc_rs::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
        ],
        ..aws_lc_rs::default_provider()
    })
});

/// The protocol that a connection carries, negotiated with ALPN so that a relay needs one port.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Service {
    Link,
    Directory,
}

impl Service {
    const ALL: [Self; 2] = [Self::Link, Self::Directory];

    /// The suffix is the version of the service's wire format.
    fn as_protocol_name(self) -> &'static [u8] {
        match self {
            Self::Link => b"finchway-link/2",
            Self::Directory => b"finchway-directory/2",
        }
    }
}

/// Opens TLS connections. A clone shares the key.
#[derive(Clone)]
pub struct Connector {
    own_key: Arc<OptionalClientKey>,
}

impl Connector {
    /// Servers learn the identity of `own_key`; with `None` the connections are anonymous.
    pub fn new(own_key: Option<&IdentityKey>) -> Self {
        Self {
            own_key: Arc::new(OptionalClientKey(own_key.map(convert_key))),
        }
    }

    /// Connects to `address`, and fails unless the server proves that it has the key of `identity`.
    pub async fn connect(
        &self,
        address: SocketAddr,
        identity: Identity,
        service: Service,
    ) -> io::Result<TlsStream> {
        let socket = create_socket(address)?.connect(address).await?;
        self.connect_over(socket, identity, service).await
    }

    /// Runs the handshake of [`Self::connect`] on a connected `socket`.
    pub async fn connect_over(
        &self,
        socket: TcpStream,
        identity: Identity,
        service: Service,
    ) -> io::Result<TlsStream> {
        socket.set_nodelay(true)?;
        let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider has TLS 1.3 cipher suites")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(PinnedServerVerifier { identity }))
            .with_client_cert_resolver(self.own_key.clone());
        config.alpn_protocols = vec![service.as_protocol_name().to_vec()];
        config.resumption = Resumption::disabled();

        let server_name = ServerName::from(socket.peer_addr()?.ip());
        let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
        let result = connector.connect(server_name, socket).await;
        Ok(result.map_err(decode_refusal)?.into())
    }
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
pub struct Acceptor(tokio_rustls::TlsAcceptor);

impl Acceptor {
    pub fn new(own_key: &IdentityKey) -> Self {
        let own_key = AlwaysResolvesServerRawPublicKeys::new(convert_key(own_key));
        let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider has TLS 1.3 cipher suites")
            .with_client_cert_verifier(Arc::new(OptionalClientVerifier))
            .with_cert_resolver(Arc::new(own_key));
        config.alpn_protocols = Service::ALL
            .map(|service| service.as_protocol_name().to_vec())
            .into();
        config.send_tls13_tickets = 0;
        Self(Arc::new(config).into())
    }

    pub async fn accept(&self, socket: TcpStream) -> io::Result<Accepted> {
        socket.set_nodelay(true)?;
        let stream = self.0.accept(socket).await?;
        let (socket, connection) = stream.get_ref();
        let service = Service::ALL
            .into_iter()
            .find(|service| connection.alpn_protocol() == Some(service.as_protocol_name()))
            .ok_or_else(|| io::Error::other("the peer offered no ALPN protocol"))?;
        if service == Service::Directory {
            restore_host_congestion_control(socket)?;
        }
        let peer_key = connection.peer_certificates().and_then(<[_]>::first);
        Ok(Accepted {
            peer_identity: peer_key.and_then(|key| parse_identity(key).ok()),
            stream: stream.into(),
            service,
        })
    }
}

fn convert_key(key: &IdentityKey) -> Arc<CertifiedKey> {
    let document = key.to_pkcs8();
    let signing_key = aws_lc_rs::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(&document[..]))
        .expect("an identity key is an Ed25519 key");
    let public_key = [&PUBLIC_KEY_PREFIX[..], &key.get_identity().0].concat();
    Arc::new(CertifiedKey::new(vec![public_key.into()], signing_key))
}

fn parse_identity(public_key: &[u8]) -> Result<Identity, rustls::Error> {
    public_key
        .strip_prefix(&PUBLIC_KEY_PREFIX)
        .and_then(|key| key.try_into().ok())
        .map(Identity)
        .ok_or(CertificateError::BadEncoding.into())
}

/// Offers the raw public key type even without a key: the server refuses any other offer.
#[derive(Debug)]
struct OptionalClientKey(Option<Arc<CertifiedKey>>);

impl ResolvesClientCert for OptionalClientKey {
    fn resolve(
        &self,
        _root_hints: &[&[u8]],
        _schemes: &[SignatureScheme],
    ) -> Option<Arc<CertifiedKey>> {
        self.0.clone()
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }

    fn has_certs(&self) -> bool {
        self.0.is_some()
    }
}

/// Implements the methods that both verifier traits declare.
macro_rules! implement_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _public_key: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            Err(rustls::PeerIncompatible::Tls12NotOfferedOrEnabled.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            public_key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            let algorithms = &PROVIDER.signature_verification_algorithms;
            let public_key = public_key.as_ref().into();
            verify_tls13_signature_with_raw_key(message, &public_key, signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

#[derive(Debug)]
struct PinnedServerVerifier {
    identity: Identity,
}

impl ServerCertVerifier for PinnedServerVerifier {
    implement_signature_methods!();

    fn verify_server_cert(
        &self,
        public_key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let identity = parse_identity(public_key)?;
        if identity != self.identity {
            return Err(rustls::Error::General(format!(
                "the server has identity {identity}, expected {}",
                self.identity
            )));
        }
        Ok(ServerCertVerified::assertion())
    }
}

/// Accepts an anonymous peer and any Ed25519 key; the caller decides what an identity may do.
#[derive(Debug)]
struct OptionalClientVerifier;

impl ClientCertVerifier for OptionalClientVerifier {
    implement_signature_methods!();

    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        public_key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        parse_identity(public_key).map(|_| ClientCertVerified::assertion())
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
    async fn server_with_another_identity_is_refused() {
        let (server_key, other_key) = (IdentityKey::generate(), IdentityKey::generate());
        let (stream, accepted) =
            run_handshake(None, &server_key, other_key.get_identity(), Service::Link).await;
        assert!(stream.unwrap_err().to_string().contains("expected"));
        accepted.unwrap_err();
    }
}

//! TLS 1.3 between nodes, authenticated by raw Ed25519 public keys (RFC 7250).
//!
//! The connecting side pins the server's [`Identity`], so there are no certificates, names or
//! expiry dates. Sessions are never resumed, because a ticket would link a client's connections.

use std::sync::{Arc, LazyLock};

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

/// The DER bytes that precede the key in an Ed25519 `SubjectPublicKeyInfo` (RFC 8410, section 4).
const PUBLIC_KEY_PREFIX: [u8; 12] = [
    0x30, 0x2a, 0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70, 0x03, 0x21, 0x00,
];

pub(crate) static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    Arc::new(CryptoProvider {
        cipher_suites: vec![
            aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256,
            aws_lc_rs::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
        ],
        ..aws_lc_rs::default_provider()
    })
});

/// An initiator that will authenticate a link also offers an ALPN name of this prefix and its identity.
/// No acceptor selects it.
const RELAY_NAME_PREFIX: &[u8] = b"finchway-relay";

/// Returns the identity that an ALPN name claims. Only the handshake proves it.
pub fn parse_relay_name(name: &[u8]) -> Option<Identity> {
    name.strip_prefix(RELAY_NAME_PREFIX)?
        .try_into()
        .ok()
        .map(Identity)
}

/// The protocol that a connection carries, negotiated with ALPN so that a relay needs one port.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Service {
    Link,
    Directory,
}

impl Service {
    pub const ALL: [Self; 2] = [Self::Link, Self::Directory];

    pub fn from_protocol_name(name: &[u8]) -> Option<Self> {
        Self::ALL
            .into_iter()
            .find(|service| service.as_protocol_name() == name)
    }

    /// The suffix is the version of the service's wire format.
    pub fn as_protocol_name(self) -> &'static [u8] {
        match self {
            Self::Link => b"finchway-link/4",
            Self::Directory => b"finchway-directory/2",
        }
    }
}

pub fn create_server_config(own_key: &IdentityKey) -> Arc<ServerConfig> {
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
    config.enable_secret_extraction = true;
    Arc::new(config)
}

pub fn create_client_config(
    own_key: Arc<OptionalClientKey>,
    identity: Identity,
    service: Service,
) -> Arc<ClientConfig> {
    create_client_config_with_provider(PROVIDER.clone(), own_key, identity, service).into()
}

pub(crate) fn create_client_config_with_provider(
    provider: Arc<CryptoProvider>,
    own_key: Arc<OptionalClientKey>,
    identity: Identity,
    service: Service,
) -> ClientConfig {
    let relay_name = (own_key.0.as_ref())
        .filter(|_| service == Service::Link)
        .map(|key| [RELAY_NAME_PREFIX, &key.cert[0][PUBLIC_KEY_PREFIX.len()..]].concat());
    let mut config = ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&TLS13])
        .expect("the provider has TLS 1.3 cipher suites")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(PinnedServerVerifier { identity }))
        .with_client_cert_resolver(own_key);
    config.alpn_protocols = vec![service.as_protocol_name().to_vec()];
    config.alpn_protocols.extend(relay_name);
    config.resumption = Resumption::disabled();
    config.enable_secret_extraction = true;
    config
}

fn convert_key(key: &IdentityKey) -> Arc<CertifiedKey> {
    let document = key.to_pkcs8();
    let signing_key = aws_lc_rs::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(&document[..]))
        .expect("an identity key is an Ed25519 key");
    let public_key = [&PUBLIC_KEY_PREFIX[..], &key.get_identity().0].concat();
    Arc::new(CertifiedKey::new(vec![public_key.into()], signing_key))
}

pub fn parse_identity(public_key: &[u8]) -> Result<Identity, rustls::Error> {
    public_key
        .strip_prefix(&PUBLIC_KEY_PREFIX)
        .and_then(|key| key.try_into().ok())
        .map(Identity)
        .ok_or(CertificateError::BadEncoding.into())
}

/// Offers the raw public key type even without a key: the server refuses any other offer.
#[derive(Debug)]
pub struct OptionalClientKey(Option<Arc<CertifiedKey>>);

impl OptionalClientKey {
    pub fn new(key: Option<&IdentityKey>) -> Self {
        Self(key.map(convert_key))
    }
}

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

//! Onion keys, and the adapter that makes `snow` use the X25519 of `aws-lc-rs`.
//!
//! The measurements behind the adapter are in `journal/circuit-handshake.md`.

use std::{fmt, sync::Arc};

use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use ed25519_dalek::{SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};
use snow::{
    params::{CipherChoice, DHChoice, HashChoice},
    resolvers::{CryptoResolver, DefaultResolver},
    types::{Cipher, Dh, Hash, Random},
};
use zeroize::Zeroizing;

use crate::identity::{Identity, IdentityKey};

/// The X25519 public key with which a client starts a circuit handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct OnionPublicKey(pub [u8; 32]);

impl OnionPublicKey {
    /// Returns the onion key of an endpoint, which has no descriptor to publish one in.
    ///
    /// Returns `None` if `identity` is not a curve point, or is a point of low order.
    pub fn from_identity(identity: &Identity) -> Option<Self> {
        let key = VerifyingKey::from_bytes(&identity.0).ok()?;
        (!key.is_weak()).then(|| Self(key.to_montgomery().to_bytes()))
    }
}

/// The private key of an [`OnionPublicKey`]. Clones share one copy of the secret.
#[derive(Clone)]
pub struct OnionKey(Arc<KeyPair>);

struct KeyPair {
    secret_bytes: Zeroizing<[u8; 32]>,
    private_key: PrivateKey,
    public_key: OnionPublicKey,
}

impl OnionKey {
    pub fn generate() -> Self {
        Self::from_bytes(&crate::random::generate_secret())
    }

    pub fn from_bytes(bytes: &[u8; 32]) -> Self {
        let private_key = PrivateKey::from_private_key(&X25519, bytes)
            .expect("every 32-byte value is an X25519 private key");
        let public_key = private_key.compute_public_key();
        let public_key = public_key.expect("an X25519 private key has a public key");
        let public_key = public_key.as_ref().try_into();
        Self(Arc::new(KeyPair {
            secret_bytes: Zeroizing::new(*bytes),
            private_key,
            public_key: OnionPublicKey(public_key.expect("an X25519 public key has 32 bytes")),
        }))
    }

    /// Returns the private key of [`OnionPublicKey::from_identity`].
    pub fn from_identity_key(key: &IdentityKey) -> Self {
        let scalar = SigningKey::from_bytes(key.as_seed()).to_scalar_bytes();
        Self::from_bytes(&Zeroizing::new(scalar))
    }

    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0.secret_bytes
    }

    pub fn get_public_key(&self) -> OnionPublicKey {
        self.0.public_key
    }

    /// Returns the X25519 shared secret, or `None` if `peer_key` is a point of low order.
    pub fn exchange(&self, peer_key: &OnionPublicKey) -> Option<Zeroizing<[u8; 32]>> {
        let peer_key = UnparsedPublicKey::new(&X25519, peer_key.0);
        let copy_secret = |secret: &[u8]| secret.try_into().map(Zeroizing::new).map_err(drop);
        agree(&self.0.private_key, peer_key, (), copy_secret).ok()
    }
}

impl fmt::Debug for OnionKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let public_key = hex::encode(self.0.public_key.0);
        write!(formatter, "OnionKey({public_key:.8})")
    }
}

/// Serves `snow` as its resolver and as each of its Diffie-Hellman key slots.
///
/// `snow` sets the static key from bytes in every handshake. A slot that starts with the parsed
/// key skips the base-point multiplication that parsing costs.
#[derive(Clone)]
pub(super) struct Provider(pub(super) Option<OnionKey>);

impl CryptoResolver for Provider {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        DefaultResolver.resolve_rng()
    }

    fn resolve_dh(&self, _: &DHChoice) -> Option<Box<dyn Dh>> {
        Some(Box::new(self.clone()))
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        DefaultResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        DefaultResolver.resolve_cipher(choice)
    }
}

impl Dh for Provider {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        32
    }

    fn priv_len(&self) -> usize {
        32
    }

    fn set(&mut self, private_key: &[u8]) {
        debug_assert!(self.privkey() == private_key);
    }

    fn generate(&mut self, _: &mut dyn Random) -> Result<(), snow::Error> {
        self.0 = Some(OnionKey::generate());
        Ok(())
    }

    fn pubkey(&self) -> &[u8] {
        self.0.as_ref().map_or(&[], |key| &key.0.public_key.0)
    }

    fn privkey(&self) -> &[u8] {
        self.0.as_ref().map_or(&[], |key| key.as_bytes())
    }

    fn dh(&self, public_key: &[u8], output: &mut [u8]) -> Result<(), snow::Error> {
        let private_key = &self.0.as_ref().ok_or(snow::Error::Dh)?.0.private_key;
        let public_key = UnparsedPublicKey::new(&X25519, &public_key[..self.pub_len()]);
        agree(private_key, public_key, snow::Error::Dh, |secret| {
            output[..secret.len()].copy_from_slice(secret);
            Ok(())
        })
    }
}

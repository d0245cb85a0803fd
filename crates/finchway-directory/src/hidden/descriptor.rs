//! The document that tells a service's clients its gateways.
//!
//! ```text
//! version (1) | blinded key (32) | revision (8) | salt (32) | outer layer | signature (64)
//! outer layer, for all who know the name:  ephemeral key (32) | 16 slots (48 each) | inner layer | tag
//! inner layer, for authorized clients:     instance key | entries | is withdrawn (1) | zeros | tag
//! ```
//!
//! Every AES-GCM key depends on the fresh salt and seals one message, so the nonce is constant.

use std::{fmt, sync::Arc};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ed25519_dalek::{SIGNATURE_LENGTH, Signature, VerifyingKey};
use finchway_protocol::{
    handshake::{OnionKey, OnionPublicKey},
    service::{GatewayEntry, GatewayList, MAX_GATEWAY_ENTRIES},
};
use rand::seq::SliceRandom;
use zeroize::Zeroizing;

use super::{BlindedKey, Day, ServiceKey, ServiceName};
use crate::{
    codec::{decode_value, encode_value},
    secret::derive_secret,
};

/// The same for every service, so that it reveals neither the gateways' nor the clients' number.
pub const DESCRIPTOR_SIZE: usize = 2048;
pub const MAX_AUTHORIZED_CLIENTS: usize = 16;
/// The port of a descriptor stream on which the store sends the descriptor that it holds, if any.
pub const FETCH_PORT: u16 = 0;
/// Like [`FETCH_PORT`], after the store has read a descriptor from the stream.
pub const UPLOAD_PORT: u16 = 1;

const VERSION: u8 = 1;
const SIGNATURE_CONTEXT: &[u8] = b"finchway service descriptor 1\0";
const KEY_SIZE: usize = 32;
const TAG_SIZE: usize = 16;
const SLOT_SIZE: usize = KEY_SIZE + TAG_SIZE;
const SLOTS_SIZE: usize = MAX_AUTHORIZED_CLIENTS * SLOT_SIZE;
const REVISION_OFFSET: usize = 1 + KEY_SIZE;
const HEADER_SIZE: usize = REVISION_OFFSET + size_of::<u64>() + KEY_SIZE;
const SIGNED_SIZE: usize = DESCRIPTOR_SIZE - SIGNATURE_LENGTH;
const CONTENTS_SIZE: usize = SIGNED_SIZE - HEADER_SIZE - KEY_SIZE - SLOTS_SIZE - 2 * TAG_SIZE;
const PUBLIC_INNER_KEY: [u8; KEY_SIZE] = [0; KEY_SIZE];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DescriptorContents {
    /// The key of the end-to-end handshake, which is new at each start of the service.
    pub instance_key: OnionPublicKey,
    /// Empty in a withdrawal that has been opened.
    pub entries: Vec<GatewayEntry>,
    /// The instance has stopped for good and has no streams. A client of 0.4 ignores this, and learns
    /// from the entries' gateways that the service is absent.
    pub is_withdrawn: bool,
}

/// A descriptor with a valid signature. Clones share the bytes.
#[derive(Clone, PartialEq, Eq)]
pub struct ServiceDescriptor(Arc<[u8; DESCRIPTOR_SIZE]>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SealError {
    #[error("the service has {0} authorized clients, expected at most {MAX_AUTHORIZED_CLIENTS}")]
    TooManyClients(usize),
    #[error("the service has {0} gateway entries, expected at most {MAX_GATEWAY_ENTRIES}")]
    TooManyEntries(usize),
    #[error("an authorized client's key is a point of low order")]
    InvalidClientKey,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the descriptor has a wrong size, version, blinded key or signature")]
pub struct InvalidDescriptor;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OpenError {
    #[error("the service is private, and has not authorized a key of this client")]
    NotAuthorized,
    #[error("the service's descriptor is malformed")]
    Malformed,
}

impl ServiceDescriptor {
    /// Without `authorized_clients`, everybody who knows the name can read `contents`.
    pub fn seal(
        key: &ServiceKey,
        day: Day,
        revision: u64,
        contents: &DescriptorContents,
        authorized_clients: Option<&[OnionPublicKey]>,
    ) -> Result<Self, SealError> {
        let entries = GatewayList::try_from(contents.entries.clone())
            .map_err(|_| SealError::TooManyEntries(contents.entries.len()))?;
        let bytes = encode_value(&(contents.instance_key, entries, contents.is_withdrawn));
        Self::seal_bytes(key, day, revision, bytes, authorized_clients)
    }

    pub(crate) fn seal_bytes(
        key: &ServiceKey,
        day: Day,
        revision: u64,
        mut contents: Vec<u8>,
        authorized_clients: Option<&[OnionPublicKey]>,
    ) -> Result<Self, SealError> {
        let (name, salt) = (key.get_name(), rand::random::<[u8; KEY_SIZE]>());
        let blinded_key = name.blind(day);
        let header = [
            &[VERSION],
            &blinded_key.0[..],
            &revision.to_be_bytes(),
            &salt,
        ]
        .concat();
        let keys = LayerKeys::new(&name, &header);
        let inner_key = Zeroizing::new(match authorized_clients {
            Some(_) => rand::random(),
            None => PUBLIC_INNER_KEY,
        });
        let ephemeral_key = OnionKey::generate();
        let clients = authorized_clients.unwrap_or_default();
        contents.resize(CONTENTS_SIZE, 0);
        let outer_layer = [
            ephemeral_key.get_public_key().0.to_vec(),
            create_slots(&keys, &ephemeral_key, &inner_key, clients)?,
            keys.derive_inner_cipher(&*inner_key).encrypt(contents),
        ];
        let outer_layer = keys.derive_outer_cipher().encrypt(outer_layer.concat());
        let mut bytes = [header, outer_layer].concat();
        let signature = key.sign_blinded(day, &[SIGNATURE_CONTEXT, &bytes].concat());
        bytes.extend(signature.to_bytes());
        let bytes = bytes.try_into().expect("the parts fill a descriptor");
        Ok(Self(Arc::new(bytes)))
    }

    /// The check is strict: only the service can produce other valid bytes.
    pub fn verify(bytes: &[u8], blinded_key: &BlindedKey) -> Result<Self, InvalidDescriptor> {
        let bytes = <[u8; DESCRIPTOR_SIZE]>::try_from(bytes).map_err(|_| InvalidDescriptor)?;
        if bytes[0] != VERSION || bytes[1..REVISION_OFFSET] != blinded_key.0 {
            return Err(InvalidDescriptor);
        }
        let (signed_bytes, signature) = bytes.split_last_chunk().ok_or(InvalidDescriptor)?;
        let message = [SIGNATURE_CONTEXT, signed_bytes].concat();
        VerifyingKey::from_bytes(&blinded_key.0)
            .and_then(|key| key.verify_strict(&message, &Signature::from_bytes(signature)))
            .map_err(|_| InvalidDescriptor)?;
        Ok(Self(Arc::new(bytes)))
    }

    pub fn as_bytes(&self) -> &[u8; DESCRIPTOR_SIZE] {
        &self.0
    }

    pub fn get_revision(&self) -> u64 {
        let bytes = self.0[REVISION_OFFSET..].first_chunk();
        u64::from_be_bytes(*bytes.expect("the header has a revision"))
    }

    /// A public service's descriptor opens with any `client_key`, and with none.
    pub fn open(
        &self,
        name: &ServiceName,
        client_key: Option<&OnionKey>,
    ) -> Result<DescriptorContents, OpenError> {
        let (header, outer_layer) = self.0[..SIGNED_SIZE].split_at(HEADER_SIZE);
        let keys = LayerKeys::new(name, header);
        let outer_layer = keys.derive_outer_cipher().decrypt(outer_layer);
        let outer_layer = outer_layer.ok_or(OpenError::Malformed)?;
        let (ephemeral_key, remainder) =
            (outer_layer.split_first_chunk()).ok_or(OpenError::Malformed)?;
        let (slots, inner_layer) = remainder.split_at(SLOTS_SIZE);
        let wrapped_key = client_key.and_then(|key| {
            let cipher = keys.derive_slot_cipher(key, &OnionPublicKey(*ephemeral_key))?;
            (slots.chunks(SLOT_SIZE)).find_map(|slot| cipher.decrypt(slot))
        });
        let (inner_key, error) = match &wrapped_key {
            Some(key) => (&key[..], OpenError::Malformed),
            None => (&PUBLIC_INNER_KEY[..], OpenError::NotAuthorized),
        };
        let contents = keys.derive_inner_cipher(inner_key).decrypt(inner_layer);
        let (instance_key, entries, is_withdrawn): (_, GatewayList, bool) =
            decode_value(&contents.ok_or(error)?).map_err(|_| OpenError::Malformed)?;
        Ok(DescriptorContents {
            instance_key,
            entries: if is_withdrawn {
                Vec::new()
            } else {
                entries.into()
            },
            is_withdrawn,
        })
    }
}

impl fmt::Debug for ServiceDescriptor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "ServiceDescriptor({})", self.get_revision())
    }
}

fn create_slots(
    keys: &LayerKeys,
    ephemeral_key: &OnionKey,
    inner_key: &[u8; KEY_SIZE],
    clients: &[OnionPublicKey],
) -> Result<Vec<u8>, SealError> {
    let wrap_key = |client| {
        let cipher = keys.derive_slot_cipher(ephemeral_key, client);
        let cipher = cipher.ok_or(SealError::InvalidClientKey)?;
        Ok(cipher.encrypt(inner_key.to_vec()))
    };
    let mut slots = clients
        .iter()
        .map(wrap_key)
        .collect::<Result<Vec<_>, _>>()?;
    // Equal slots would show that the service is private.
    slots.sort_unstable();
    slots.dedup();
    if slots.len() > MAX_AUTHORIZED_CLIENTS {
        return Err(SealError::TooManyClients(slots.len()));
    }
    slots.resize_with(MAX_AUTHORIZED_CLIENTS, || {
        rand::random::<[u8; SLOT_SIZE]>().into()
    });
    // The index of a client's slot would otherwise tell it how many clients precede it.
    slots.shuffle(&mut rand::rng());
    Ok(slots.concat())
}

/// The secret of one descriptor that follows from the service's name.
struct LayerKeys(Zeroizing<[u8; KEY_SIZE]>);

impl LayerKeys {
    fn new(name: &ServiceName, header: &[u8]) -> Self {
        let input = [name.as_bytes(), header].concat();
        Self(derive_secret(&input, b"descriptor secret"))
    }

    fn derive_outer_cipher(&self) -> Cipher {
        self.derive_cipher(&[], b"descriptor outer layer")
    }

    fn derive_inner_cipher(&self, inner_key: &[u8]) -> Cipher {
        self.derive_cipher(inner_key, b"descriptor inner layer")
    }

    fn derive_slot_cipher(&self, own_key: &OnionKey, peer_key: &OnionPublicKey) -> Option<Cipher> {
        Some(self.derive_cipher(&*own_key.exchange(peer_key)?, b"descriptor slot"))
    }

    fn derive_cipher(&self, secret: &[u8], label: &[u8]) -> Cipher {
        let key = derive_secret(&Zeroizing::new([&self.0[..], secret].concat()), label);
        let key = UnboundKey::new(&AES_256_GCM, &*key).expect("the key has 32 bytes");
        Cipher(LessSafeKey::new(key))
    }
}

/// An AES-GCM key for one message.
struct Cipher(LessSafeKey);

impl Cipher {
    fn encrypt(self, mut message: Vec<u8>) -> Vec<u8> {
        let nonce = Nonce::assume_unique_for_key([0; NONCE_LEN]);
        (self
            .0
            .seal_in_place_append_tag(nonce, Aad::empty(), &mut message))
        .expect("a descriptor is within the length limit of AES-GCM");
        message
    }

    fn decrypt(&self, ciphertext: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
        let nonce = Nonce::assume_unique_for_key([0; NONCE_LEN]);
        let mut message = Zeroizing::new(ciphertext.to_vec());
        let result = self.0.open_in_place(nonce, Aad::empty(), &mut message);
        let length = result.ok()?.len();
        message.truncate(length);
        Some(message)
    }
}

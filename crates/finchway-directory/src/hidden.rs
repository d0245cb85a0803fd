//! The directory of hidden services: names, keys, descriptors and the choice of their stores.
//!
//! A service's [`ServiceName`] is its public key. Each [`Day`] the name gives another [`BlindedKey`],
//! under which the service uploads a [`ServiceDescriptor`] to a few relays, its *stores*. A store can
//! verify the descriptor, but learns neither the name nor the content.
//!
//! `docs/directory-protocol.md` has the formats.

mod client_keys;
mod day;
mod descriptor;
mod key_name;
mod name;
mod revision;
pub(crate) mod seeds;
mod service_key;
mod store_answer;

pub use self::{
    client_keys::{
        ClientKeyError, ClientPublicKey, KeyAssignment, KeyAssignments, load_client_key,
        load_or_create_client_key,
    },
    day::Day,
    descriptor::{
        DESCRIPTOR_SIZE, DescriptorContents, FETCH_PORT, InvalidDescriptor, MAX_AUTHORIZED_CLIENTS,
        OpenError, SealError, ServiceDescriptor, UPLOAD_PORT,
    },
    key_name::{KeyName, KeyNameError},
    name::{BlindedKey, NameError, ServiceName},
    service_key::ServiceKey,
    store_answer::StoreAnswer,
};

//! Descriptors, signed relay lists, authority, cache and position weights.
//!
//! - A relay runs a [`Publisher`], which sends its descriptor to every authority and serves lists.
//! - Each [`Authority`] tests the relays and signs its own list once per epoch.
//! - A [`Subscriber`] downloads the lists and combines them into a [`NetworkView`] by majority.
//! - [`hidden`] has the names and descriptors of hidden services.
//!
//! `docs/directory.md` describes the protocol and its limits.

mod address;
mod authority;
mod capacity_test;
mod codec;
mod descriptor;
mod details;
mod dialer;
mod exit_policy;
mod family;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod handle;
pub mod hidden;
mod list;
mod message;
mod position_weights;
mod publisher;
mod record;
mod roles;
mod secret;
mod server;
mod settings;
mod signed;
mod standing;
mod store;
mod subscriber;
mod successor;
#[cfg(test)]
mod tests;
mod time;
mod update;
mod uplink;
mod view;

use std::{io, net::SocketAddr};

pub use crate::{
    address::is_private_address,
    authority::{
        Authority, AuthoritySettings, AuthorityStatus, DEFAULT_CAPACITY_TEST_INTERVAL, Membership,
        RelaySet,
    },
    capacity_test::{LineRates, MAX_FIRST_TEST_BYTES, MAX_TEST_DURATION, TestOffer},
    details::{RelayDetails, is_control_character},
    exit_policy::{ExitPolicy, ExitRule, ParseRuleError},
    family::FamilySecret,
    handle::{DirectoryHandle, RelaySummary},
    publisher::{DescriptorSettings, Publisher, PublisherStatus},
    record::RelayRecord,
    roles::{Role, Roles},
    settings::{AuthorityAddress, DirectorySettings},
    standing::{GuardShortfall, WeightLimit},
    store::{
        DirectoryStatus, has_edited_identities, load_current_settings, load_shared_authorities,
    },
    subscriber::{DownloadSources, Subscriber},
    successor::{AuthoritySignature, Successor},
    time::Timing,
    uplink::{DEFAULT_CAPACITY, Uplink},
    view::NetworkView,
};

/// The reason that a directory component cannot start or reload.
#[derive(Debug, thiserror::Error)]
pub enum DirectoryError {
    #[error("{key} {cause}")]
    InvalidSetting { key: &'static str, cause: String },
    #[error("cannot listen on {address}: {cause}")]
    Listen {
        address: SocketAddr,
        cause: io::Error,
    },
    #[error(transparent)]
    Storage(#[from] finchway_storage::StorageError),
}

/// Runs work that grows with the network's size off the async threads.
async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(output) => output,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down and is about to drop the caller.
        Err(_) => std::future::pending().await,
    }
}

//! Gets emulated relays listed by the real authorities, and answers their reachability tests
//! and monitor connections.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use finchway_directory::{
    AuthorityAddress, DescriptorSettings, DirectorySettings, Publisher, RelayRecord, Uplink,
};
use finchway_protocol::identity::IdentityKey;
use finchway_transport::monitor_connection::{answer_preamble, hold_connection};
use finchway_transport::tls::{Acceptor, Service};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::network::{Host, Port};
use crate::scenario::NodeKind;
use crate::system::Daemon;

const MAX_CONCURRENT_PUBLICATIONS: u32 = 128;
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(120);

pub struct Listing {
    pub keys: Vec<IdentityKey>,
    publisher: Publisher,
    /// Its threads are in the host's network namespace, where publishers must connect from.
    _runtime: Runtime,
}

impl Listing {
    /// Publishes `count` new identities, and returns once an authority has tested each.
    pub fn start(host: &Host, count: usize, daemons: &[Daemon]) -> Result<Self> {
        tracing::info!("listing {count} emulated relays on {}", host.node.name);
        let authorities = daemons
            .iter()
            .filter(|daemon| daemon.get_kind() == NodeKind::Authority)
            .map(|daemon| AuthorityAddress {
                address: daemon.host.get_socket_address(Port::Directory),
                identity: daemon.node.identity,
            });
        let directory = DirectorySettings::new(authorities.collect(), true);
        let keys: Vec<_> = (0..count).map(|_| IdentityKey::generate()).collect();
        host.enter(|| {
            let runtime = Runtime::new()?;
            let publication =
                async { timeout(PUBLICATION_TIMEOUT, publish_all(host, &keys, directory)).await };
            let publisher = runtime
                .block_on(publication)
                .context("no authority has tested the emulated relays")??;
            Ok(Self {
                keys,
                publisher,
                _runtime: runtime,
            })
        })
    }

    /// Waits until the list has `relay_count` relays, and returns the record of `relay`.
    pub fn wait_until_listed(
        &self,
        relay: &mut Daemon,
        relay_count: usize,
    ) -> Result<Arc<RelayRecord>> {
        let subscriber = self.publisher.get_subscriber();
        relay.wait_until("listed with all peers", |_| {
            subscriber.request_refresh();
            subscriber.get_view().get_relay_count() >= relay_count
        })?;
        let record = subscriber
            .get_view()
            .get_relay(&relay.node.identity)
            .cloned();
        record.context("the relay is no longer listed")
    }
}

/// Returns the first publisher, whose downloads the others share.
async fn publish_all(
    host: &Host,
    keys: &[IdentityKey],
    directory: DirectorySettings,
) -> Result<Publisher> {
    let slots = Arc::new(Semaphore::new(MAX_CONCURRENT_PUBLICATIONS as usize));
    let mut first_publisher: Option<Publisher> = None;
    for key in keys {
        let slot = Arc::clone(&slots).acquire_owned().await?;
        let listener = TcpListener::bind((host.address, 0)).await?;
        let settings = DescriptorSettings {
            addresses: vec![listener.local_addr()?],
            roles: Default::default(),
            exit_policy: Default::default(),
            advertised_bandwidth: None,
            family_secret: None,
            details: Default::default(),
        };
        let publisher = match &first_publisher {
            Some(first_publisher) => first_publisher.start_sibling(settings, key)?,
            None => Publisher::start(
                directory.clone(),
                settings,
                key,
                None,
                Arc::new(UnpacedUplink),
            )?,
        };
        first_publisher.get_or_insert_with(|| publisher.clone());
        tokio::spawn(answer_tests(listener, Acceptor::new(key), publisher, slot));
    }
    let _ = slots.acquire_many(MAX_CONCURRENT_PUBLICATIONS).await?;
    first_publisher.context("expected at least one peer")
}

/// `slot` is released after the first test.
async fn answer_tests(
    listener: TcpListener,
    acceptor: Acceptor,
    publisher: Publisher,
    slot: OwnedSemaphorePermit,
) {
    let mut slot = Some(slot);
    while let Ok((socket, _)) = listener.accept().await {
        // A refused monitor connection would be repeated, at a cost that real exits do not cause.
        let mut first_byte = [u8::MAX];
        if socket.peek(&mut first_byte).await.is_ok() && first_byte == [0] {
            if answer_preamble(&socket) {
                tokio::spawn(hold_connection(socket, std::future::pending::<()>()));
            }
        } else if let Ok(accepted) = acceptor.accept(socket).await
            && accepted.service == Service::Directory
        {
            publisher
                .serve_connection(accepted.stream, accepted.peer_identity)
                .await;
            drop(slot.take());
        }
    }
}

struct UnpacedUplink;

impl Uplink for UnpacedUplink {}

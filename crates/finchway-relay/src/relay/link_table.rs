//! The one link on which new circuits go to each next hop.

use std::{
    collections::HashMap,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use finchway_protocol::{identity::Identity, reason::ExtendFailure};
use finchway_transport::Link;
use parking_lot::Mutex;
use tokio::sync::SetOnce;

/// Two links that open within this time of each other are a simultaneous open. A later one means
/// that the peer has lost the first, as after a reboot.
const SIMULTANEOUS_OPEN_WINDOW: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum NextHop {
    Relay(Identity),
    /// A client chooses the address, so it is part of the key. Otherwise one client could route
    /// other clients' circuits through a host of its choice.
    Endpoint(Identity, SocketAddr),
}

/// One attempt to open a link. All circuits that wait for it share the result.
pub struct Entry {
    created_at: Instant,
    pub link: SetOnce<Result<Link, ExtendFailure>>,
    /// The address in the first request for a circuit whose exit or endpoint is the link's peer.
    pub far_end_address: SetOnce<SocketAddr>,
    /// Set once the first monitor connection has been answered, or has failed.
    pub monitor_attempt: SetOnce<()>,
}

impl Entry {
    fn new(link: Option<Link>) -> Arc<Self> {
        Arc::new(Self {
            created_at: Instant::now(),
            link: SetOnce::new_with(link.map(Ok)),
            far_end_address: SetOnce::new(),
            monitor_attempt: SetOnce::new(),
        })
    }

    fn is_open_or_opening(&self) -> bool {
        self.link
            .get()
            .is_none_or(|result| result.as_ref().is_ok_and(|link| !link.is_closed()))
    }
}

#[derive(Default)]
pub struct LinkTable(Mutex<HashMap<NextHop, Arc<Entry>>>);

impl LinkTable {
    /// Returns the entry of `next_hop`. For a new one, calls `start_opening`, which sets its link later.
    pub fn get_or_insert(
        &self,
        next_hop: NextHop,
        start_opening: impl FnOnce(Arc<Entry>),
    ) -> Arc<Entry> {
        let mut entries = self.0.lock();
        if let Some(entry) = entries
            .get(&next_hop)
            .filter(|entry| entry.is_open_or_opening())
        {
            return entry.clone();
        }
        let entry = Entry::new(None);
        entries.insert(next_hop, entry.clone());
        start_opening(entry.clone());
        entry
    }

    /// Uses a link that the relay `peer` opened for circuits in the other direction too.
    ///
    /// After a simultaneous open, both relays keep the link that the lower identity opened, and
    /// the other link closes once it is idle.
    pub fn insert_incoming(
        &self,
        own_identity: Identity,
        peer: Identity,
        link: Link,
    ) -> Arc<Entry> {
        let entry = Entry::new(Some(link));
        let mut entries = self.0.lock();
        let is_simultaneous = entries.get(&NextHop::Relay(peer)).is_some_and(|entry| {
            entry.created_at.elapsed() < SIMULTANEOUS_OPEN_WINDOW && entry.is_open_or_opening()
        });
        if !is_simultaneous || peer < own_identity {
            entries.insert(NextHop::Relay(peer), entry.clone());
        }
        entry
    }

    pub fn get_entry(&self, next_hop: NextHop) -> Option<Arc<Entry>> {
        self.0.lock().get(&next_hop).cloned()
    }

    /// Returns up to `max_count` arbitrary links to listed relays.
    pub fn list_relay_links(&self, max_count: usize) -> Vec<Link> {
        let entries = self.0.lock();
        let links = entries
            .iter()
            .filter_map(|(next_hop, entry)| match next_hop {
                NextHop::Relay(_) => entry.link.get()?.clone().ok(),
                NextHop::Endpoint(..) => None,
            });
        links.take(max_count).collect()
    }

    pub fn remove_closed(&self, next_hop: NextHop) {
        let mut entries = self.0.lock();
        if entries
            .get(&next_hop)
            .is_some_and(|entry| !entry.is_open_or_opening())
        {
            entries.remove(&next_hop);
        }
    }
}

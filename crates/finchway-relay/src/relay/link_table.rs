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
use tokio::sync::OnceCell;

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
struct Entry {
    created_at: Instant,
    link: OnceCell<Result<Link, ExtendFailure>>,
}

impl Entry {
    fn new(link: Option<Link>) -> Arc<Self> {
        Arc::new(Self {
            created_at: Instant::now(),
            link: OnceCell::new_with(link.map(Ok)),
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
    /// Returns the link to `next_hop`, and runs `open_link` if none is open or being opened.
    pub async fn get_or_open<F: Future<Output = Result<Link, ExtendFailure>>>(
        &self,
        next_hop: NextHop,
        open_link: impl FnOnce() -> F,
    ) -> Result<Link, ExtendFailure> {
        let entry = self.replace_unless(next_hop, None, Entry::is_open_or_opening);
        let result = entry.link.get_or_init(open_link).await.clone();
        self.remove_closed(next_hop);
        result
    }

    /// Uses a link that the relay `peer` opened for circuits in the other direction too.
    ///
    /// After a simultaneous open, both relays keep the link that the lower identity opened, and
    /// the other link closes once it is idle.
    pub fn insert_incoming(&self, own_identity: Identity, peer: Identity, link: Link) {
        self.replace_unless(NextHop::Relay(peer), Some(link), |entry| {
            own_identity < peer
                && entry.created_at.elapsed() < SIMULTANEOUS_OPEN_WINDOW
                && entry.is_open_or_opening()
        });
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

    fn replace_unless(
        &self,
        next_hop: NextHop,
        link: Option<Link>,
        is_kept: impl Fn(&Entry) -> bool,
    ) -> Arc<Entry> {
        let mut entries = self.0.lock();
        if !entries.get(&next_hop).is_some_and(|entry| is_kept(entry)) {
            entries.insert(next_hop, Entry::new(link));
        }
        entries[&next_hop].clone()
    }
}

//! Emulated neighbours of one relay: thousands of identities, links and circuits in this process.
//!
//! Each peer has a real TLS link to the relay. One peer builds a circuit and acts as its client;
//! another acts as all later hops and the destination. Only the relay's own onion layer is applied,
//! because the other layers are opaque to it. A peer has no scheduler and writes at once, so any
//! added delay is the relay's.

mod circuit;
mod isolation;
mod link;
mod listing;

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use finchway_directory::RelayRecord;
use finchway_protocol::message::{ControlMessage, Message};
use finchway_protocol::{frame::CircuitPurpose, identity::IdentityKey, reason::RefusalReason};
use finchway_transport::tls::{Connector, Service};
use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tokio::sync::{Semaphore, SetOnce, mpsc};

use super::connection::connect_directly;
use super::tasks::Tasks;
use crate::network::{Host, Network};
use crate::records::TeardownRecords;
use crate::scenario::{NodeKind, WorkloadKind};
use crate::system::Daemon;
use crate::timeline::{Clock, Timeline};
use circuit::ClientEnd;
pub use circuit::{RequestSender, ResponseReceiver};

use circuit::Command;
use link::PeerLink;
use listing::Listing;

/// Below the relay's backlogs for TLS and circuit handshakes, so that setup causes no refusal.
const MAX_CONCURRENT_HANDSHAKES: usize = 250;

/// The relay finishes its side of the TLS handshake later, and until then cannot extend to the peer.
const LINK_ACCEPT_DELAY: Duration = Duration::from_millis(500);

/// A client repeats any request that was refused momentarily. Peers repeat only these.
const REFUSAL_RETRY_DELAY: Duration = Duration::from_millis(100);

/// All emulated peers of a scenario.
pub struct Peers {
    relay: Arc<RelayRecord>,
    groups: HashMap<IpAddr, PeerGroup>,
    handshake_slots: Semaphore,
    teardowns: Mutex<TeardownRecords>,
}

/// The peers on one host.
struct PeerGroup {
    host: Arc<Host>,
    /// Absent for clients, which are anonymous.
    listing: Option<Listing>,
    links: Vec<SetOnce<mpsc::UnboundedSender<Command>>>,
    pause_time: Option<Duration>,
    builds_standbys: bool,
}

/// The flow for which a peer opens a circuit.
pub struct FlowEnds {
    pub source: IpAddr,
    pub destination: SocketAddr,
    /// Replaces the address of `destination` in the open.
    pub hostname: Option<String>,
    pub kind: WorkloadKind,
    pub index: usize,
}

impl Peers {
    /// Creates the peers, and returns once the relay knows those that are relays. Returns `None`
    /// if the network has no peers.
    pub fn start(
        network: &Network,
        daemons: &mut [Daemon],
        timeline: &Timeline,
    ) -> Result<Option<Arc<Self>>> {
        let mut groups = HashMap::new();
        for host in &network.hosts {
            let Some(settings) = &host.node.group.peers else {
                continue;
            };
            let start_listing = || Listing::start(host, settings.count, daemons);
            let group = PeerGroup {
                host: Arc::clone(host),
                listing: (!settings.anonymous).then(start_listing).transpose()?,
                links: (0..settings.count).map(|_| SetOnce::new()).collect(),
                pause_time: settings.pause_at.map(|at| timeline.resolve_offset(at)),
                builds_standbys: settings.standbys,
            };
            groups.insert(host.address.into(), group);
        }
        let listings = groups.values().filter_map(|group| group.listing.as_ref());
        let Some(listing) = listings.clone().next() else {
            return Ok(None);
        };
        let relay_count = 1 + listings.map(|listing| listing.keys.len()).sum::<usize>();
        // An authority's probes of thousands of peers would otherwise preempt the relay.
        let others = (daemons.iter()).filter(|daemon| daemon.get_kind() != NodeKind::Relay);
        let other_pids = Vec::from_iter(others.filter_map(|daemon| daemon.node.get_pid()));
        let relay = daemons
            .iter_mut()
            .find(|daemon| daemon.get_kind() == NodeKind::Relay)
            .context("peers require a relay")?;
        let record = listing.wait_until_listed(relay, relay_count)?;
        // A relay downloads the list when it starts, and otherwise up to half a minute later.
        relay.node.kill();
        isolation::start_isolated(&other_pids, || relay.start())?;
        relay.wait_until_ready(relay_count)?;
        Ok(Some(Arc::new(Self {
            relay: record,
            groups,
            handshake_slots: Semaphore::new(MAX_CONCURRENT_HANDSHAKES),
            teardowns: Mutex::default(),
        })))
    }

    /// Returns the teardowns of the circuits that crossed a paused peer.
    pub fn take_teardowns(&self) -> TeardownRecords {
        std::mem::take(&mut self.teardowns.lock())
    }

    pub(super) fn connect_links(self: &Arc<Self>, clock: Clock, tasks: &Tasks) {
        for (&address, group) in &self.groups {
            for index in 0..group.links.len() {
                let peers = Arc::clone(self);
                tasks.spawn(
                    async move { peers.run_link(&peers.groups[&address], index, clock).await },
                );
            }
        }
    }

    /// Builds a circuit for `flow`, with the relay in the position that the flow's ends imply.
    pub(super) async fn open_circuit(
        &self,
        flow: &FlowEnds,
        seed: u64,
    ) -> Result<(ResponseReceiver, RequestSender)> {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let source = &self.groups[&flow.source];
        let source_index = source.select_peer(flow, 0, &mut rng);
        let purpose = match flow.kind {
            WorkloadKind::Idle if source.builds_standbys => CircuitPurpose::Standby,
            _ => CircuitPurpose::Normal,
        };
        let destination = self.groups.get(&flow.destination.ip());
        let will_fail = source.pause_time.is_some()
            || destination.is_some_and(|group| group.pause_time.is_some());
        let (position, first_message) = match destination {
            Some(
                group @ PeerGroup {
                    listing: Some(listing),
                    ..
                },
            ) => {
                let mut index = group.select_peer(flow, group.links.len() / 2, &mut rng);
                if index == source_index {
                    index = (index + 1) % group.links.len();
                }
                group.links[index].wait().await;
                let extend =
                    create_extend(flow.destination, &listing.keys[index], purpose, will_fail);
                (u8::from(source.listing.is_some()), Some(extend))
            }
            // Like a client's spare circuit, it costs the exit no descriptor.
            _ if flow.kind == WorkloadKind::Idle => (2, None),
            _ => (
                2,
                Some(circuit::create_open(
                    flow.destination,
                    flow.hostname.clone(),
                )),
            ),
        };
        let link = source.links[source_index].wait().await;
        // With a lookup, the slots would allow under 3,000 opens a second.
        let _slot = match flow.hostname {
            Some(_) => None,
            None => Some(self.handshake_slots.acquire().await?),
        };
        let halves = loop {
            match ClientEnd::open(
                link,
                &self.relay,
                (position, purpose),
                first_message.clone(),
                will_fail,
            )
            .await
            {
                Err(error)
                    if (error.downcast_ref().copied())
                        .is_some_and(RefusalReason::defers_only_new_users) =>
                {
                    tokio::time::sleep(REFUSAL_RETRY_DELAY).await;
                }
                result => break result?,
            }
        };
        self.teardowns.lock().expected_count += usize::from(will_fail);
        Ok(halves)
    }

    async fn run_link(&self, group: &PeerGroup, index: usize, clock: Clock) -> Result<()> {
        let slot = self.handshake_slots.acquire().await?;
        let socket = connect_directly(&group.host, self.relay.addresses[0]).await?;
        let stream = Connector::new(group.listing.as_ref().map(|listing| &listing.keys[index]))
            .connect_over(socket, self.relay.identity, Service::Link)
            .await?;
        drop(slot);
        tokio::time::sleep(LINK_ACCEPT_DELAY).await;
        let (sender, commands) = mpsc::unbounded_channel();
        group.links[index].set(sender)?;
        let mut link = PeerLink::new(stream, commands, clock, &self.teardowns)?;
        let pause = clock.sleep_until(group.pause_time.unwrap_or_default());
        tokio::select! {
            result = link.exchange_frames() => result.context("a peer's link failed"),
            // Like a stopped process: the kernel still acknowledges, and nothing reads or writes.
            () = pause, if group.pause_time.is_some() => std::future::pending().await,
        }
    }
}

impl PeerGroup {
    /// Idle circuits cover the links evenly, from `idle_offset` on. Of the others, the first 1% of the
    /// links carry 10%, and the first quarter carries half.
    fn select_peer(
        &self,
        flow: &FlowEnds,
        idle_offset: usize,
        rng: &mut Xoshiro256PlusPlus,
    ) -> usize {
        match flow.kind {
            WorkloadKind::Idle => (idle_offset + flow.index) % self.links.len(),
            _ => (rng.random::<f64>().powi(2) * self.links.len() as f64) as usize,
        }
    }
}

/// The relay passes the handshake on unread, so it can tell the far end what to expect.
fn create_extend(
    address: SocketAddr,
    key: &IdentityKey,
    purpose: CircuitPurpose,
    will_fail: bool,
) -> Message<'static> {
    Message::Control(ControlMessage::Extend {
        address: address.into(),
        identity: key.get_identity(),
        purpose,
        handshake: vec![will_fail.into(); 53]
            .try_into()
            .expect("a real request has this size"),
    })
}

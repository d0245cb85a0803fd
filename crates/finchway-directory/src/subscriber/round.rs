//! One round of downloads: which servers a node asks, and when it has asked enough.
//!
//! Clients outnumber authorities by thousands, so a client leaves the authorities to the relays for
//! as long as a cache may still serve it.

use std::{
    io,
    time::{Duration, Instant},
};

use finchway_transport::tls::Connector;
use rand::seq::SliceRandom;

use super::SubscriberState;
use crate::{
    NetworkView,
    dialer::Dialer,
    list::MAX_RELAYS,
    message::Connection,
    settings::ServerAddress,
    store::{Download, ListStore},
    time::get_unix_time,
};

/// The kind of error of a round in which a server answered that it has not caught up.
pub const STARTING_KIND: io::ErrorKind = io::ErrorKind::WouldBlock;
/// The caches that a node without preferred ones asks in one round.
const CACHE_COUNT: usize = 4;
/// The authorities that a client asks in one round. Each has the lists of all.
const CLIENT_AUTHORITY_COUNT: usize = 2;
/// After this time a round skips its remaining caches, which may all be slow on purpose.
const CACHE_TIME_LIMIT: Duration = Duration::from_secs(30);
/// A client waits for caches that are busy or out of date for this many update intervals.
const FALLBACK_INTERVAL_COUNT: u32 = 3;
const MAX_FALLBACK_DELAY: Duration = Duration::from_mins(2);

/// What a node carries from one round to the next.
pub struct Rounds<'a> {
    state: &'a SubscriberState,
    /// The latest referral, which applies while the view is empty.
    referred_caches: Vec<ServerAddress>,
    referred_relay_count: usize,
    /// The start of the first round since the last complete one.
    incomplete_since: Option<Instant>,
}

impl<'a> Rounds<'a> {
    pub fn new(state: &'a SubscriberState) -> Self {
        Self {
            state,
            referred_caches: Vec::new(),
            referred_relay_count: 0,
            incomplete_since: None,
        }
    }

    /// Downloads until the lists are fresh or no server remains. Fails if no server sent lists.
    pub async fn run_round(&mut self) -> io::Result<()> {
        let store = &self.state.store;
        let start_time = Instant::now();
        let fallback_delay =
            (FALLBACK_INTERVAL_COUNT * self.get_update_interval()).min(MAX_FALLBACK_DELAY);
        let prefers_caches = self.state.relay_identity.is_none()
            && start_time - *self.incomplete_since.get_or_insert(start_time) < fallback_delay;
        let mut accepts_referral = prefers_caches
            && store.get_view().get_relay_count() == 0
            && self.state.preferred_caches.lock().is_empty();
        let mut dialer = Dialer::new(&Connector::new(None), self.order_servers());
        let is_authority =
            |server: &ServerAddress| store.get_settings().is_authority(&server.identity);
        let (mut answer_count, mut clock_offsets, mut last_failure) = (0, Vec::new(), Ok(()));
        while !dialer.is_exhausted() && !is_round_complete(store, answer_count) {
            let download = async {
                let mut connection = dialer.connect_next().await?;
                let result = self.download_lists(&mut connection, accepts_referral).await;
                if prefers_caches && !is_authority(&connection.server) && is_answer(&result) {
                    dialer.servers.retain(|server| !is_authority(server));
                }
                Ok((connection.server, result?))
            };
            match download.await {
                Ok((
                    server,
                    Download::Complete {
                        clock_offset_seconds,
                    },
                )) => {
                    answer_count += 1;
                    if is_authority(&server) || store.is_credible_cache_offset(clock_offset_seconds)
                    {
                        clock_offsets.push(clock_offset_seconds);
                    }
                }
                Ok((server, Download::Starting)) => {
                    let message = format!(
                        "{} is starting, and waits for relays or for a majority of the authorities",
                        server.address
                    );
                    last_failure = Err(io::Error::new(STARTING_KIND, message));
                }
                Ok((
                    authority,
                    Download::Referral {
                        relay_count,
                        caches,
                    },
                )) => {
                    self.store_referral(relay_count, caches);
                    // A network that is starting has no caches yet.
                    if !self.referred_caches.is_empty() {
                        accepts_referral = false;
                        let caches = self.referred_caches.iter().copied();
                        dialer.servers = caches.chain(dialer.servers).chain([authority]).collect();
                    }
                }
                // A server that is down says less than one that has answered.
                Err(error) => last_failure = last_failure.and(Err(error)),
            }
            if start_time.elapsed() > CACHE_TIME_LIMIT {
                dialer.servers.retain(is_authority);
            }
        }
        if is_round_complete(store, answer_count) {
            self.incomplete_since = None;
        }
        store.check_clock(&clock_offsets);
        if answer_count == 0 {
            last_failure
        } else {
            Ok(())
        }
    }

    /// Like [`ListStore::get_update_interval`], for a network that may have outgrown the view.
    pub fn get_update_interval(&self) -> Duration {
        let store = &self.state.store;
        let timing = store.timing;
        timing
            .get_update_interval(self.referred_relay_count)
            .max(store.get_update_interval())
    }

    async fn download_lists(
        &self,
        connection: &mut Connection,
        accepts_referral: bool,
    ) -> io::Result<Download> {
        let store = &self.state.store;
        let relay_count = if store
            .get_settings()
            .is_authority(&connection.server.identity)
        {
            MAX_RELAYS
        } else {
            self.referred_relay_count
        };
        store
            .download_lists(connection, accepts_referral, relay_count)
            .await
    }

    fn store_referral(&mut self, relay_count: usize, mut caches: Vec<ServerAddress>) {
        // One authority must not be able to direct clients into their own networks.
        caches.retain(|cache| {
            self.state
                .store
                .get_settings()
                .allows_address(&cache.address)
        });
        self.referred_caches = caches;
        self.referred_relay_count = relay_count.min(MAX_RELAYS);
    }

    fn choose_caches(&self) -> Vec<ServerAddress> {
        let (store, preferred_caches) = (
            &self.state.store,
            self.state.preferred_caches.lock().clone(),
        );
        let view = store.get_view();
        match (preferred_caches.is_empty(), view.get_relay_count()) {
            (true, 0) => self.referred_caches.clone(),
            (true, _) => view.choose_caches(Vec::new(), CACHE_COUNT),
            // Expired lists still have the guards' addresses.
            (false, 0) => {
                let (lists, settings) = (store.get_lists(), store.get_settings());
                NetworkView::from_lists(
                    &Vec::from_iter(&*lists),
                    settings.get_majority(),
                    &settings,
                )
                .choose_caches(preferred_caches, 0)
            }
            (false, _) => view.choose_caches(preferred_caches, 0),
        }
    }

    fn order_servers(&self) -> Vec<ServerAddress> {
        let (settings, caches) = (self.state.store.get_settings(), self.choose_caches());
        let mut identities = settings.get_identities();
        identities.shuffle(&mut rand::rng());
        let is_client = self.state.relay_identity.is_none();
        if is_client {
            identities.truncate(CLIENT_AUTHORITY_COUNT);
        }
        let authorities = identities
            .into_iter()
            .flat_map(|identity| settings.find_addresses(identity));
        if is_client {
            caches.into_iter().chain(authorities).collect()
        } else {
            authorities.chain(caches).collect()
        }
    }
}

fn is_answer(result: &io::Result<Download>) -> bool {
    match result {
        Ok(download) => !matches!(download, Download::Starting),
        Err(error) => error.kind() == io::ErrorKind::ResourceBusy,
    }
}

/// A list that is missing or stale may have been withheld, so a second server is asked for it. If
/// that server lacks it too, its authority is probably down, and a majority suffices.
fn is_round_complete(store: &ListStore, answer_count: usize) -> bool {
    let required_list_count = match answer_count {
        0 => return false,
        1 => store.get_settings().get_identities().len(),
        _ => store.get_settings().get_majority(),
    };
    store.count_fresh_lists(get_unix_time()) >= required_list_count
}

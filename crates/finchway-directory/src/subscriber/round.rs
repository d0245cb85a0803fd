//! One round of downloads: which servers a node asks, and when it has asked enough.
//!
//! Clients outnumber authorities by thousands, so a client leaves the authorities to the relays for
//! as long as a cache may still serve it. That also keeps its address from them.

use std::{
    collections::VecDeque,
    io,
    time::{Duration, Instant},
};

use rand::seq::SliceRandom;

use super::{SubscriberState, clock::NetworkClock, reserves::ReserveSearch};
use crate::{
    dialer::Dialer,
    list::MAX_RELAYS,
    message::{Connection, EXCHANGE_TIMEOUT, limit_time},
    settings::ServerAddress,
    store::{Download, MAX_UNCONFIRMED_RELAY_COUNT},
    time::{MAX_CLOCK_SKEW_SECONDS, get_unix_time},
};

/// The kind of error of a round in which a server answered that it has not caught up.
pub const STARTING_KIND: io::ErrorKind = io::ErrorKind::WouldBlock;
/// The caches that a node without preferred ones asks in one round.
pub(super) const CACHE_COUNT: usize = 4;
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
    /// The start of the first round since the last one that gave current lists of a majority.
    incomplete_since: Option<Instant>,
    clock: NetworkClock,
    reserves: ReserveSearch,
    /// Set while an authority's own lists have expired on the local clock.
    is_clock_error_confirmed: bool,
}

impl<'a> Rounds<'a> {
    pub fn new(state: &'a SubscriberState, clock: NetworkClock) -> Self {
        Self {
            state,
            referred_caches: Vec::new(),
            referred_relay_count: 0,
            incomplete_since: None,
            clock,
            reserves: ReserveSearch::default(),
            is_clock_error_confirmed: false,
        }
    }

    /// Downloads until the lists are fresh or no server remains. Fails if no server sent lists.
    pub async fn run_round(&mut self) -> io::Result<()> {
        let store = &self.state.store;
        if self.state.may_ask_authorities() && !self.state.reserve_caches.lock().is_empty() {
            let guards = self.state.remove_excluded(self.choose_caches());
            self.reserves.update_servers(self.state, &guards).await;
        }
        let start_time = Instant::now();
        let incomplete_since = *self.incomplete_since.get_or_insert(start_time);
        let prefers_caches = self.get_time_until_fallback().is_some();
        // A cache that sends slowly must not postpone the fallback.
        let cache_deadline = if prefers_caches {
            incomplete_since + MAX_FALLBACK_DELAY
        } else {
            start_time + EXCHANGE_TIMEOUT
        };
        let mut accepts_referral = prefers_caches
            && store.get_view().get_relay_count() == 0
            && self.state.preferred_caches.lock().is_empty();
        let servers = self.order_servers();
        if servers.is_empty() {
            self.state.check_first_server()?;
        }
        let mut dialer = Dialer::new(&self.state.connector, servers).count_traffic_in(store);
        let is_authority =
            |server: &ServerAddress| store.get_settings().is_authority(&server.identity);
        // The dialer would otherwise try an authority beside a guard that is merely slow.
        let mut fallback_servers = VecDeque::new();
        let has_guards = !self.state.preferred_caches.lock().is_empty();
        if self.state.relay_identity.is_none() && has_guards {
            let guards = self.state.preferred_caches.lock();
            (dialer.servers, fallback_servers) = (dialer.servers.drain(..))
                .partition(|server| guards.contains(&server.identity) && !is_authority(server));
        }
        let (mut answer_count, mut clock_offsets, mut last_failure) = (0, Vec::new(), Ok(()));
        while !self.is_round_complete(answer_count) {
            if dialer.is_exhausted() {
                // Only a majority is worth an authority's learning the address.
                if fallback_servers.is_empty()
                    || answer_count > 0 && self.has_current_majority()
                    || prefers_caches && dialer.has_full_server
                {
                    break;
                }
                dialer.servers.append(&mut fallback_servers);
            }
            let download = async {
                let mut connection = dialer.connect_next().await?;
                let is_cache = !is_authority(&connection.server);
                let download = self.download_lists(&mut connection, accepts_referral);
                let result = if is_cache {
                    limit_time(cache_deadline - Instant::now(), download).await
                } else {
                    download.await
                };
                if prefers_caches && is_cache && is_answer(&result, has_guards) {
                    dialer.servers.retain(|server| !is_authority(server));
                    fallback_servers.clear();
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
                    self.record_server_time(clock_offset_seconds, is_authority(&server));
                    // The next server may have the lists that this one lacks.
                    if answer_count > 1 || self.has_current_majority() {
                        self.state.record_answer();
                    }
                    if is_authority(&server)
                        || store.is_credible_cache_offset(clock_offset_seconds)
                        || self.state.lacks_clock_source()
                    {
                        clock_offsets.push(clock_offset_seconds);
                    }
                }
                Ok((server, Download::Starting { .. })) => {
                    let message = format!(
                        "{} is starting, and waits for relays or for a majority of the authorities",
                        self.state.get_access().describe_address(server.address)
                    );
                    let has_other_start =
                        last_failure.is_err_and(|error: io::Error| error.kind() == STARTING_KIND);
                    last_failure = Err(io::Error::new(STARTING_KIND, message));
                    // In a new network, every relay would otherwise ask every authority in every round.
                    if has_other_start
                        && self.state.relay_identity.is_some()
                        && store.get_lists().is_empty()
                    {
                        break;
                    }
                }
                Ok((
                    authority,
                    Download::Referral {
                        relay_count,
                        caches,
                    },
                )) => {
                    // The caches' responses would be too large before a second authority agrees.
                    if relay_count > MAX_UNCONFIRMED_RELAY_COUNT
                        && store.report_large_network(authority.identity)
                        && !store.is_large_network_confirmed()
                    {
                        dialer.servers.push_back(authority);
                        continue;
                    }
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
        if answer_count > 0 && self.has_current_majority() {
            self.incomplete_since = None;
        }
        store.check_clock(&clock_offsets);
        if answer_count == 0 {
            last_failure
        } else {
            Ok(())
        }
    }

    /// Returns how much longer a client whose last round was incomplete relies on its caches.
    pub fn get_time_until_fallback(&self) -> Option<Duration> {
        let fallback_delay =
            (FALLBACK_INTERVAL_COUNT * self.get_update_interval()).min(MAX_FALLBACK_DELAY);
        fallback_delay
            .checked_sub(self.incomplete_since?.elapsed())
            .filter(|_| self.state.relay_identity.is_none())
    }

    fn record_server_time(&mut self, clock_offset_seconds: i64, is_authority: bool) {
        let server_time = get_unix_time().wrapping_sub(clock_offset_seconds as u64);
        let view_time = self.state.store.get_view().get_time();
        if is_authority {
            self.clock.set_time(server_time);
        }
        self.clock.advance_to(server_time.max(view_time));
        self.clock.save_changes();
        self.is_clock_error_confirmed =
            view_time == 0 && (is_authority || self.is_clock_error_confirmed);
    }

    fn count_current_lists(&self) -> usize {
        let time = self.clock.get_time(get_unix_time());
        self.state.store.count_fresh_lists(time)
    }

    /// Returns whether an authority could supply nothing that the node needs.
    ///
    /// Lists from the future prove that the local clock is wrong. Expired ones may be a replay, until
    /// an authority has sent no better.
    fn has_current_majority(&self) -> bool {
        let store = &self.state.store;
        let is_usable = store.get_view().get_time() > 0 || self.is_clock_error_confirmed;
        is_usable && self.count_current_lists() >= store.get_settings().get_majority()
            || store.get_signed_time() > get_unix_time() + MAX_CLOCK_SKEW_SECONDS
    }

    /// A list that is missing or stale may have been withheld, so a second server is asked for it.
    /// If that server lacks it too, its authority is probably down, and a majority suffices.
    fn is_round_complete(&self, answer_count: usize) -> bool {
        let authority_count = self.state.store.get_settings().get_identities().len();
        answer_count > 0
            && self.has_current_majority()
            && (answer_count > 1 || self.count_current_lists() >= authority_count)
    }

    /// Like the store's update interval, for a network that may have outgrown the view.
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
        self.referred_caches = self.state.remove_excluded(caches);
        self.referred_relay_count = relay_count.min(MAX_RELAYS);
    }

    fn choose_caches(&self) -> Vec<ServerAddress> {
        let (store, preferred_caches) = (
            &self.state.store,
            self.state.preferred_caches.lock().clone(),
        );
        let view = store.get_view();
        let locate_guards =
            |view| (self.state.cache_addresses).locate_guards(&preferred_caches, view);
        match (preferred_caches.is_empty(), view.get_relay_count()) {
            (true, 0) => self.referred_caches.clone(),
            (true, _) => view.choose_caches(CACHE_COUNT),
            // Expired lists still have the guards' addresses.
            (false, 0) => locate_guards(&self.state.create_stored_view()),
            (false, _) => locate_guards(&view),
        }
    }

    fn order_servers(&self) -> Vec<ServerAddress> {
        let (settings, access) = (self.state.store.get_settings(), self.state.get_access());
        if !access.bridges.is_empty() {
            return self.state.list_bridges();
        }
        let mut caches = self.state.remove_excluded(self.choose_caches());
        // A host that knows no cache's address has no other way to newer lists.
        if !caches.is_empty() && !self.state.may_ask_authorities() {
            return caches;
        }
        let substitutes = self.state.draw_substitute_caches(caches.is_empty());
        caches.extend(self.state.remove_excluded(substitutes));
        caches.extend(self.state.remove_excluded(self.reserves.servers.clone()));
        let list_addresses = |identity| {
            let servers = settings.find_addresses(identity);
            servers.filter(|server| access.permits_address(server.address))
        };
        let mut identities = settings.get_identities();
        identities.retain(|identity| list_addresses(*identity).next().is_some());
        identities.shuffle(&mut rand::rng());
        let is_client = self.state.relay_identity.is_none();
        if is_client {
            identities.truncate(CLIENT_AUTHORITY_COUNT);
        }
        let authorities = identities.into_iter().flat_map(list_addresses);
        if is_client {
            caches.into_iter().chain(authorities).collect()
        } else {
            authorities.chain(caches).collect()
        }
    }
}

/// Returns whether the cache is worth waiting for. A guard that is starting will soon have lists.
fn is_answer(result: &io::Result<Download>, is_guard: bool) -> bool {
    match result {
        Ok(download) => is_guard || !matches!(download, Download::Starting { .. }),
        Err(error) => error.kind() == io::ErrorKind::ResourceBusy,
    }
}

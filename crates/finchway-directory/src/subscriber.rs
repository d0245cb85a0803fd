//! Keeps a node's view of the network current.

mod cache_addresses;
mod clock;
mod reserves;
mod restricted;
mod round;

use std::{convert::Infallible, sync::Arc, time::Duration};

use finchway_protocol::identity::Identity;
use finchway_storage::DataDirectory;
use finchway_transport::tls::Connector;
use parking_lot::Mutex;
use prometheus_client::{metrics::gauge::Gauge, registry::Registry};
use tokio::{
    sync::{Notify, watch},
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use self::{
    cache_addresses::CacheAddresses,
    clock::NetworkClock,
    round::{Rounds, STARTING_KIND},
};
use crate::{
    AuthorityAddress, DirectoryError, DirectoryHandle, DirectorySettings, DirectoryStatus,
    NetworkView,
    settings::ServerAddress,
    store::ListStore,
    time::{
        CLIENT_DOWNLOAD_PHASE, HOUR_SECONDS, LIST_LIFETIME_SECONDS, RELAY_DOWNLOAD_PHASE, UnixTime,
        add_jitter, get_unix_time,
    },
};

/// Refresh requests raise a node's download rate by at most this factor.
const MAX_REFRESH_SPEEDUP: u32 = 4;
/// The same for a node that is not ready yet. Its rate then falls back to the regular one.
const MAX_RETRY_SPEEDUP: u32 = 16;
/// A paused node still downloads after this many update intervals, so that it learns of a successor.
/// With the longest interval that is 7.5 hours, a third of a list's lifetime.
const PAUSED_INTERVAL_FACTOR: u32 = 30;
const RETRY_BACKOFF_FACTOR: f64 = 1.25;
/// Servers that do not answer may be overloaded, by a network of which the client knows no size.
const MAX_CLIENT_FAILURE_DELAY: Duration = Duration::from_secs(8);

/// A handle to the task that downloads lists. Any number of clients in one process can share it,
/// and the task ends when the last clone is dropped.
#[derive(Clone)]
pub struct Subscriber {
    state: Arc<SubscriberState>,
    _task: Arc<JoinSet<()>>,
}

/// The servers that a client may ask from its first download on.
pub struct DownloadSources {
    pub connector: Connector,
    /// See [`Subscriber::prefer_caches`].
    pub guards: Vec<Identity>,
    /// See [`Subscriber::set_reserve_caches`].
    pub reserves: Vec<Identity>,
    /// See [`Subscriber::exclude_caches`].
    pub excluded_relays: Vec<Identity>,
    /// With `reachable_ports`, these are asked before any authority.
    pub fallback_caches: Vec<AuthorityAddress>,
}

impl Default for DownloadSources {
    fn default() -> Self {
        Self {
            connector: Connector::new(None),
            guards: Vec::new(),
            reserves: Vec::new(),
            excluded_relays: Vec::new(),
            fallback_caches: Vec::new(),
        }
    }
}

struct SubscriberState {
    store: Arc<ListStore>,
    connector: Connector,
    fallback_caches: Vec<AuthorityAddress>,
    /// Set if this node is a relay, which downloads from the authorities and not from caches.
    relay_identity: Option<Identity>,
    preferred_caches: Mutex<Vec<Identity>>,
    reserve_caches: Mutex<Vec<Identity>>,
    cache_addresses: CacheAddresses,
    excluded_caches: Mutex<Vec<Identity>>,
    /// Set while the node hosts a hidden service: how long after its lists expire it asks no authority.
    hosting_delay_seconds: Mutex<Option<u64>>,
    /// On the wall clock, which runs during a suspend.
    last_round_time: Mutex<Option<UnixTime>>,
    /// Set while the round in progress has had lists from a server, on the same clock.
    answer_time: Mutex<Option<UnixTime>>,
    /// The end of the first round since the last one in which a server sent lists.
    failing_since: Mutex<Option<Instant>>,
    overdue_round: Notify,
    catch_up_request: Notify,
    refresh_request: Notify,
    is_paused: watch::Sender<bool>,
    paused_gauge: Gauge,
}

impl Subscriber {
    /// Starts a client's subscriber on the current tokio runtime. With a `data_directory`, the
    /// lists of the previous run are in the view when this function returns.
    pub fn start(
        settings: DirectorySettings,
        data_directory: Option<Arc<DataDirectory>>,
    ) -> Result<Self, DirectoryError> {
        Self::start_with_sources(settings, data_directory, DownloadSources::default())
    }

    /// Like [`Self::start`], for a client that restricts its connections.
    pub fn start_with_sources(
        settings: DirectorySettings,
        data_directory: Option<Arc<DataDirectory>>,
        sources: DownloadSources,
    ) -> Result<Self, DirectoryError> {
        let store = ListStore::open(settings, None, data_directory.clone())?;
        Ok(Self::spawn_task(store, None, sources, data_directory))
    }

    pub(crate) fn start_with_store(
        store: Arc<ListStore>,
        relay_identity: Option<Identity>,
    ) -> Self {
        Self::spawn_task(store, relay_identity, Default::default(), None)
    }

    fn spawn_task(
        store: Arc<ListStore>,
        relay_identity: Option<Identity>,
        sources: DownloadSources,
        data_directory: Option<Arc<DataDirectory>>,
    ) -> Self {
        let state = Arc::new(SubscriberState {
            store,
            relay_identity,
            connector: sources.connector,
            fallback_caches: sources.fallback_caches,
            preferred_caches: Mutex::new(sources.guards),
            reserve_caches: Mutex::new(sources.reserves),
            cache_addresses: CacheAddresses::load(data_directory.clone()),
            excluded_caches: Mutex::new(sources.excluded_relays),
            hosting_delay_seconds: Mutex::default(),
            last_round_time: Mutex::default(),
            answer_time: Mutex::default(),
            failing_since: Mutex::default(),
            overdue_round: Notify::new(),
            catch_up_request: Notify::new(),
            refresh_request: Notify::new(),
            is_paused: watch::Sender::new(false),
            paused_gauge: Gauge::default(),
        });
        let mut task = JoinSet::new();
        task.spawn(follow_lists(
            state.clone(),
            NetworkClock::load(data_directory),
        ));
        Self {
            state,
            _task: Arc::new(task),
        }
    }

    pub(crate) fn is_owned_by(&self, identity: Identity) -> bool {
        self.state.relay_identity == Some(identity)
    }

    pub fn get_view(&self) -> Arc<NetworkView> {
        self.state.store.get_view()
    }

    pub fn watch_view(&self) -> watch::Receiver<Arc<NetworkView>> {
        self.state.store.watch_view()
    }

    /// Returns whether the view is as current as the directory servers can make it.
    ///
    /// It is false from the start, and after a suspend, until a round of downloads has ended, even
    /// in failure. [`Self::watch_view`] reports the end of that round.
    pub fn is_current(&self) -> bool {
        let is_current = self.state.is_current();
        if !is_current {
            // The caller now waits for a round, even if the cause is a clock that is then corrected.
            *self.state.last_round_time.lock() = None;
            self.state.overdue_round.notify_waiters();
        }
        is_current
    }

    /// Returns whether the next download may change the view by more than a regular update does: after a
    /// start, a suspend or an outage. [`Self::watch_view`] reports each download that can end this.
    ///
    /// One server's current lists suffice, since the rest of its round may wait long for others that are down.
    pub fn is_outdated(&self) -> bool {
        !self.state.is_recent(&self.state.answer_time)
            && (!self.is_current() || self.state.has_missed_updates())
    }

    /// Repeats a failed round at once if the view [is outdated](Self::is_outdated), for a caller that has
    /// found the network to work.
    pub fn request_catch_up(&self) {
        self.state.catch_up_request.notify_one();
    }

    /// Brings the next download forward, for a caller that finds the view outdated.
    pub fn request_refresh(&self) {
        self.state.refresh_request.notify_one();
    }

    /// Delays each download by `PAUSED_INTERVAL_FACTOR` update intervals while `is_paused`.
    pub fn set_paused(&self, is_paused: bool) {
        self.state.paused_gauge.set(is_paused.into());
        let sender = &self.state.is_paused;
        sender.send_if_modified(|value| std::mem::replace(value, is_paused) != is_paused);
    }

    /// Downloads only from `guards` and the authorities, so that
    /// no further relay learns the client's address.
    pub fn prefer_caches(&self, guards: Vec<Identity>) {
        *self.state.preferred_caches.lock() = guards;
    }

    /// While the lists have expired and no server answers, asks `reserves` in order, ever more slowly.
    pub fn set_reserve_caches(&self, reserves: Vec<Identity>) {
        *self.state.reserve_caches.lock() = reserves;
    }

    /// While `is_hosting`, asks no authority until a random time in the hour after the lists expire, or in
    /// the second hour without any download. An authority would otherwise see the address of a service
    /// just as an attack on its guards takes it offline.
    pub fn set_hosting(&self, is_hosting: bool) {
        let mut delay = self.state.hosting_delay_seconds.lock();
        *delay = is_hosting.then(|| delay.unwrap_or_else(|| rand::random_range(0..HOUR_SECONDS)));
    }

    /// Downloads from none of `relays`, even if an authority refers to them.
    pub fn exclude_caches(&self, relays: Vec<Identity>) {
        *self.state.excluded_caches.lock() = relays;
    }

    /// Returns the network's present authorities, which a successor can change.
    pub fn get_authorities(&self) -> Vec<AuthorityAddress> {
        self.state.store.get_settings().authorities.clone()
    }

    pub fn get_handle(&self) -> DirectoryHandle {
        DirectoryHandle(self.state.store.clone())
    }

    pub fn get_status(&self) -> DirectoryStatus {
        self.state.store.get_status()
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        self.state.store.register_metrics(registry);
        registry.register(
            "directory_paused",
            "1 while the node downloads lists rarely, because it is dormant or has used its quota",
            self.state.paused_gauge.clone(),
        );
    }
}

impl SubscriberState {
    fn is_current(&self) -> bool {
        self.is_recent(&self.last_round_time)
    }

    fn is_recent(&self, time: &Mutex<Option<UnixTime>>) -> bool {
        let max_age = self.store.get_max_fresh_age();
        (time.lock()).is_some_and(|time| get_unix_time().abs_diff(time) <= max_age)
    }

    fn record_answer(&self) {
        *self.answer_time.lock() = Some(get_unix_time());
        if !self.is_current() || self.failing_since.lock().is_some() {
            self.store.notify_view_watchers();
        }
    }

    fn remove_excluded(&self, mut caches: Vec<ServerAddress>) -> Vec<ServerAddress> {
        let excluded_caches = self.excluded_caches.lock();
        caches.retain(|cache| {
            !excluded_caches.contains(&cache.identity)
                && self.get_access().permits_address(cache.address)
        });
        caches
    }

    fn has_missed_updates(&self) -> bool {
        self.failing_since.lock().is_some() && !self.store.has_fresh_majority()
    }

    async fn wait_for_catch_up_request(&self) {
        loop {
            self.catch_up_request.notified().await;
            if self.has_missed_updates() {
                return;
            }
        }
    }

    /// Returns the view of the stored lists, even if they have expired.
    fn create_stored_view(&self) -> NetworkView {
        let (lists, settings) = (self.store.get_lists(), self.store.get_settings());
        NetworkView::from_lists(&Vec::from_iter(&*lists), settings.get_majority(), &settings)
    }

    fn may_ask_authorities(&self) -> bool {
        let delay_seconds = *self.hosting_delay_seconds.lock();
        let failing_since = *self.failing_since.lock();
        delay_seconds.is_none_or(|delay| {
            get_unix_time() >= self.store.get_signed_time() + LIST_LIFETIME_SECONDS + delay
                || failing_since
                    .is_some_and(|time| time.elapsed().as_secs() >= HOUR_SECONDS + delay)
        })
    }

    /// Keeps a current node current while its round waits for servers that do not answer.
    async fn extend_currency(&self) -> Infallible {
        loop {
            for time in [&self.last_round_time, &self.answer_time] {
                if self.is_recent(time) {
                    *time.lock() = Some(get_unix_time());
                }
            }
            sleep(self.store.timing.epoch).await;
        }
    }

    /// Returns whether the view has what this node needs to do its job.
    fn is_satisfied(&self) -> bool {
        let view = self.store.get_view();
        match &self.relay_identity {
            Some(identity) => view.get_relay(identity).is_some(),
            None => view.is_usable(),
        }
    }
}

async fn follow_lists(state: Arc<SubscriberState>, clock: NetworkClock) {
    let timing = state.store.timing;
    let mut retry_delay = timing.min_retry_delay;
    let mut rounds = Rounds::new(&state, clock);
    let mut pause = state.is_paused.subscribe();
    loop {
        let max_pause = PAUSED_INTERVAL_FACTOR * state.store.get_update_interval();
        drop(timeout(max_pause, pause.wait_for(|is_paused| !is_paused)).await);
        let result = tokio::select! {
            result = rounds.run_round() => result,
            never = state.extend_currency() => match never {},
        };
        let failing_since = *state.failing_since.lock();
        let was_failing = failing_since.is_some();
        match (&result, was_failing) {
            (Err(error), false) if error.kind() == STARTING_KIND => tracing::info!("{error}"),
            (Err(error), false) => tracing::warn!("cannot download relay lists, retrying: {error}"),
            (Ok(()), true) => tracing::info!("a directory server has answered"),
            _ => {}
        }
        *state.failing_since.lock() =
            (result.is_err()).then(|| failing_since.unwrap_or_else(Instant::now));
        state.store.record_download_result(result.as_ref().err());
        let was_current = state.is_current();
        *state.last_round_time.lock() = Some(get_unix_time());
        *state.answer_time.lock() = None;
        if !was_current || was_failing {
            state.store.notify_view_watchers();
        }
        state.store.run_maintenance().await;

        let interval = state.store.get_update_interval();
        let delay = if result.is_ok() && state.is_satisfied() {
            retry_delay = timing.min_retry_delay;
            match state.relay_identity {
                _ if interval > timing.epoch => add_jitter(interval),
                Some(_) => timing.compute_phase_delay(RELAY_DOWNLOAD_PHASE),
                None => timing.compute_phase_delay(CLIENT_DOWNLOAD_PHASE),
            }
        } else {
            let interval = rounds.get_update_interval();
            let is_unanswered = result.is_err_and(|error| error.kind() != STARTING_KIND);
            let (factor, max_delay) = match (is_unanswered, state.relay_identity) {
                (true, None) => (
                    2.0,
                    MAX_CLIENT_FAILURE_DELAY.max(interval / MAX_REFRESH_SPEEDUP),
                ),
                _ => (RETRY_BACKOFF_FACTOR, interval),
            };
            retry_delay = retry_delay
                .mul_f64(factor)
                .clamp(interval / MAX_RETRY_SPEEDUP, max_delay);
            add_jitter(retry_delay)
        };
        let delay = delay.min(rounds.get_time_until_fallback().unwrap_or(delay));
        let min_delay = delay.min(interval / MAX_REFRESH_SPEEDUP);
        let refresh = async {
            sleep(min_delay).await;
            state.refresh_request.notified().await;
        };
        tokio::select! {
            _ = timeout(delay, refresh) => {}
            () = state.overdue_round.notified() => {}
            () = state.wait_for_catch_up_request() => {}
        }
    }
}

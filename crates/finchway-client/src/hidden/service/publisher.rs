//! Keeps a service's descriptor at its stores.
//!
//! A store can lose it with its disk, in a crash, or by eviction. So a confirmation expires, and the
//! service then *checks* the store with a fetch. `journal/bugs/n-stores-lose-their-disks.md` has the alternatives.

use std::{
    collections::{BTreeSet, HashMap},
    sync::{Arc, Weak},
    time::Duration,
};

use finchway_directory::{
    NetworkView,
    hidden::{Day, DescriptorContents, ServiceDescriptor, StoreAnswer},
};
use finchway_protocol::{
    frame::CircuitPurpose, handshake::OnionPublicKey, identity::Identity, service::GatewayEntry,
};
use futures_util::{
    FutureExt, StreamExt,
    future::{BoxFuture, join_all},
    stream::FuturesUnordered,
};
use rand::{RngExt, seq::SliceRandom};
use tokio::time::{Instant, sleep};

use super::{ServiceState, listeners::RouteHealth};
use crate::{
    error::StreamError,
    hidden::{
        HiddenNode,
        builder::{HopFailure, ShortRoute},
        can_link, compute_retry_delay,
    },
    random::create_rng,
    route::Relay,
};

const UPDATE_INTERVAL: Duration = Duration::from_secs(1);
/// A store keeps a descriptor for three hours.
const REFRESH_INTERVAL: std::ops::Range<Duration> =
    Duration::from_mins(60)..Duration::from_mins(90);
/// One of today's stores is checked within this time, so that a request, which waits for 30 s, outlasts
/// a loss at all of them.
const EARLY_CHECK_INTERVAL: std::ops::Range<Duration> =
    Duration::from_secs(15)..Duration::from_secs(20);
/// The sequence numbers that each second of the directory's time has room for.
const SEQUENCE_NUMBERS_PER_SECOND: u64 = 1024;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);
/// The longest retry delay, as a fraction of the check interval. That is 60 s in a public network.
const MAX_RETRY_FRACTION: f64 = 0.1;
/// After a restart, the stores may hold this many different revisions of the previous run. Further
/// conflicts come from another host, with which a race of revisions would never end.
const MAX_EXPECTED_CONFLICTS: u32 = 3;
/// The delay of the next revision after those, as a fraction of the check interval.
const CONFLICT_DELAY_FRACTION: f64 = 0.5;
/// A failure makes the next attempt prefer another upload route.
const WITHDRAWAL_ATTEMPT_COUNT: usize = 3;

pub struct UploadRoute {
    pub group: usize,
    pub relays: ShortRoute,
    pub health: RouteHealth,
}

#[derive(Clone, Default, PartialEq)]
pub struct Publication {
    /// The entries that today's stores give to clients.
    pub entries: Vec<GatewayEntry>,
    /// Those who can read them.
    pub authorized_clients: Option<Vec<OnionPublicKey>>,
    pub problem: Option<String>,
}

/// The descriptor of one day.
struct Edition {
    descriptor: Option<Arc<ServiceDescriptor>>,
    /// The highest revision that this service or a store has had.
    revision: u64,
    /// When the next revision is due.
    seal_time: Instant,
    /// The directory's time by which it is due too. Unlike the clock, that advances during a suspend.
    refresh_deadline: u64,
    stores: HashMap<Identity, StoreState>,
    /// The stores according to `store_view`. Selecting them costs a hash for every guard.
    store_list: Vec<Identity>,
    store_view: Weak<NetworkView>,
    conflict_count: u32,
}

#[derive(Clone, Copy, PartialEq)]
enum StoreState {
    Uploading {
        failure_count: u32,
    },
    Failed {
        failure_count: u32,
        retry_time: Instant,
    },
    Confirmed {
        check_time: Instant,
    },
    Checking,
}

impl StoreState {
    fn is_confirmed(&self) -> bool {
        matches!(self, Self::Confirmed { .. } | Self::Checking)
    }
}

struct ExchangeResult {
    day: Day,
    store: Identity,
    descriptor: Arc<ServiceDescriptor>,
    is_check: bool,
    answer: Result<StoreAnswer, HopFailure>,
}

pub struct Publisher {
    node: Arc<HiddenNode>,
    state: Arc<ServiceState>,
    entries: Vec<GatewayEntry>,
    authorized_clients: Option<Vec<OnionPublicKey>>,
    editions: HashMap<Day, Edition>,
    exchanges: FuturesUnordered<BoxFuture<'static, ExchangeResult>>,
    /// That of the latest view, without which there is no exchange.
    check_interval: Duration,
    early_check_time: Instant,
    /// That of the latest descriptor of any day. It follows the time, so it also grows across restarts.
    sequence_number: u64,
    latest_failure: Option<String>,
}

impl Publisher {
    pub fn new(node: &Arc<HiddenNode>, state: &Arc<ServiceState>) -> Self {
        Self {
            node: node.clone(),
            state: state.clone(),
            entries: Vec::new(),
            authorized_clients: None,
            editions: HashMap::new(),
            exchanges: FuturesUnordered::new(),
            check_interval: Duration::ZERO,
            early_check_time: Instant::now() + EARLY_CHECK_INTERVAL.start,
            sequence_number: 0,
            latest_failure: None,
        }
    }

    pub async fn keep_published(&mut self) {
        let mut gateways = self.state.gateways.subscribe();
        loop {
            let current = gateways.borrow_and_update().clone();
            if (&current.entries, &current.authorized_clients)
                != (&self.entries, &self.authorized_clients)
            {
                (self.entries, self.authorized_clients) =
                    (current.entries, current.authorized_clients);
                let editions = self.editions.values_mut();
                for edition in editions.filter(|edition| edition.descriptor.is_some()) {
                    edition.seal_time = Instant::now();
                }
            }
            if let Ok(view) = self.node.get_view()
                && !self.entries.is_empty()
            {
                self.update_editions(&view);
                self.report_publication(view.get_day());
            }
            tokio::select! {
                Some(result) = self.exchanges.next() => self.handle_result(result),
                _ = gateways.changed() => {}
                () = sleep(UPDATE_INTERVAL) => {}
            }
        }
    }

    /// Replaces this instance's descriptors with ones that state its stop. A store that holds another
    /// descriptor keeps that, since it may be a successor's.
    pub async fn publish_withdrawal(mut self) {
        self.exchanges.clear();
        let Ok(view) = self.node.get_view() else {
            return;
        };
        let (mut contents, mut withdrawals) = (self.create_contents(), Vec::new());
        contents.is_withdrawn = true;
        // A day can have begun during the stop, or be about to begin, before its first descriptor.
        for day in view.get_upload_days() {
            let descriptor =
                (self.editions.get(&day)).and_then(|edition| edition.descriptor.as_deref());
            let name = self.state.key.get_name();
            let revision = descriptor.map_or_else(
                || name.encode_revision(day, self.sequence_number),
                ServiceDescriptor::get_revision,
            );
            let withdrawal = ServiceDescriptor::seal(
                &self.state.key,
                day,
                revision.saturating_add(1),
                &contents,
                self.authorized_clients.as_deref(),
            );
            let withdrawal = Arc::new(withdrawal.expect("the same contents have been sealed"));
            let stores = BTreeSet::from_iter(view.select_stores(day, &name.blind(day)).concat());
            let stores = stores.iter().filter(|store| !self.node.is_excluded(store));
            for store in stores.filter_map(|store| view.get_relay(store)) {
                let (node, state, withdrawal) =
                    (self.node.clone(), self.state.clone(), withdrawal.clone());
                let exchange = move |is_check| {
                    let (node, state) = (node.clone(), state.clone());
                    exchange_with_store(
                        node,
                        state,
                        day,
                        store.clone(),
                        withdrawal.clone(),
                        is_check,
                    )
                };
                withdrawals.push(async move {
                    for _ in 0..WITHDRAWAL_ATTEMPT_COUNT {
                        if let Ok(answer) = exchange(true).await.answer
                            && (answer.descriptor.as_ref() != descriptor
                                || exchange(false).await.answer.is_ok())
                        {
                            return;
                        }
                    }
                });
            }
        }
        join_all(withdrawals).await;
    }

    fn create_contents(&self) -> DescriptorContents {
        DescriptorContents {
            instance_key: self.state.instance_key.get_public_key(),
            entries: self.entries.clone(),
            is_withdrawn: false,
        }
    }

    fn update_editions(&mut self, view: &Arc<NetworkView>) {
        let (days, today, now) = (view.get_upload_days(), view.get_day(), Instant::now());
        // The first upload for an adjacent day is delayed, or a store could link a service's blinded keys
        // by their times. It must still precede midnight, when clients with later lists start to ask.
        let day_seconds = view.get_day_length().as_secs();
        let elapsed_seconds = view.get_time() % day_seconds;
        let max_delay = Duration::from_secs(elapsed_seconds.min(day_seconds - elapsed_seconds) / 2);
        self.check_interval = view.get_store_check_interval();
        self.editions.retain(|day, _| days.contains(day));
        let contents = self.create_contents();
        for day in days {
            let edition = self.editions.entry(day).or_insert_with(|| Edition {
                descriptor: None,
                revision: 0,
                refresh_deadline: u64::MAX,
                seal_time: now + max_delay.mul_f64(create_rng().random()),
                stores: HashMap::new(),
                store_list: Vec::new(),
                store_view: Weak::new(),
                conflict_count: 0,
            });
            if edition.seal_time <= now
                || edition.refresh_deadline <= view.get_time()
                || (day == today && edition.descriptor.is_none())
            {
                let name = self.state.key.get_name();
                let previous_number = name.decode_revision(day, edition.revision).unwrap_or(0);
                self.sequence_number = (self.sequence_number.max(previous_number))
                    .max(view.get_time() * SEQUENCE_NUMBERS_PER_SECOND)
                    .saturating_add(1);
                edition.revision = name.encode_revision(day, self.sequence_number);
                let clients = self.authorized_clients.as_deref();
                let descriptor = ServiceDescriptor::seal(
                    &self.state.key,
                    day,
                    edition.revision,
                    &contents,
                    clients,
                );
                edition.descriptor = Some(Arc::new(
                    descriptor.expect("the entries and the clients are within their limits"),
                ));
                edition.seal_time = now + create_rng().random_range(REFRESH_INTERVAL);
                edition.refresh_deadline = view.get_time() + REFRESH_INTERVAL.end.as_secs();
                edition.stores.clear();
            }
            let Some(descriptor) = &edition.descriptor else {
                continue;
            };
            if !edition.store_view.ptr_eq(&Arc::downgrade(view)) {
                edition.store_view = Arc::downgrade(view);
                edition.store_list = view
                    .select_stores(day, &self.state.key.get_name().blind(day))
                    .concat();
            }
            let stores = &edition.store_list;
            edition.stores.retain(|store, _| stores.contains(store));
            if day == today && self.early_check_time <= now {
                self.early_check_time = now + create_rng().random_range(EARLY_CHECK_INTERVAL);
                advance_next_exchange(edition.stores.values_mut(), now);
            }
            let stores = stores.iter().filter(|store| !self.node.is_excluded(store));
            for store in stores.filter_map(|store| view.get_relay(store)) {
                let state = match edition.stores.get(&store.identity) {
                    None => StoreState::Uploading { failure_count: 0 },
                    Some(&StoreState::Failed {
                        failure_count,
                        retry_time,
                    }) if retry_time <= now => StoreState::Uploading { failure_count },
                    Some(&StoreState::Confirmed { check_time }) if check_time <= now => {
                        StoreState::Checking
                    }
                    Some(_) => continue,
                };
                edition.stores.insert(store.identity, state);
                let exchange = exchange_with_store(
                    self.node.clone(),
                    self.state.clone(),
                    day,
                    store.clone(),
                    descriptor.clone(),
                    state == StoreState::Checking,
                );
                self.exchanges.push(exchange.boxed());
            }
        }
    }

    fn handle_result(&mut self, result: ExchangeResult) {
        let Some(edition) = self.editions.get_mut(&result.day).filter(|edition| {
            (edition.descriptor.as_ref())
                .is_some_and(|descriptor| Arc::ptr_eq(descriptor, &result.descriptor))
        }) else {
            return;
        };
        let Some(state) = edition.stores.get_mut(&result.store) else {
            return;
        };
        let failure_count = match (*state, result.is_check) {
            (StoreState::Uploading { failure_count }, false) => failure_count + 1,
            (StoreState::Checking, true) => 1,
            _ => return,
        };
        let (now, check_interval) = (Instant::now(), self.check_interval);
        self.latest_failure = Some(match result.answer.map(|answer| answer.descriptor) {
            Ok(Some(held)) if held == *result.descriptor => {
                // The first checks spread over the whole interval, so a loss at all stores is found early.
                let min_fraction = if result.is_check { 0.8 } else { 0.0 };
                let fraction = create_rng().random_range(min_fraction..1.0);
                let check_time = now + check_interval.mul_f64(fraction);
                return *state = StoreState::Confirmed { check_time };
            }
            Ok(Some(held)) if held.get_revision() >= result.descriptor.get_revision() => {
                // Several stores report the same conflict, but only the first one advances `seal_time`.
                let delay = match edition.conflict_count < MAX_EXPECTED_CONFLICTS {
                    true => Duration::ZERO,
                    false => check_interval.mul_f64(CONFLICT_DELAY_FRACTION),
                };
                if now + delay < edition.seal_time {
                    edition.seal_time = now + delay;
                    edition.conflict_count += 1;
                }
                edition.revision = edition.revision.max(held.get_revision());
                "a store holds another descriptor of this name".to_owned()
            }
            // Stores can lose their disks together, so every confirmation is withdrawn.
            Ok(_) if result.is_check => {
                return edition.stores.retain(|_, state| !state.is_confirmed());
            }
            Ok(_) => "a store has rejected it".to_owned(),
            Err(failure) => failure.describe(["a guard", "a vanguard", "an upload hop", "a store"]),
        });
        let max_delay = check_interval.mul_f64(MAX_RETRY_FRACTION);
        *state = StoreState::Failed {
            failure_count,
            retry_time: now + compute_retry_delay(failure_count, MIN_RETRY_DELAY, max_delay),
        };
    }

    /// A client asks every store before it gives up, so one suffices while the client can reach it.
    /// The first report waits for most of them, since each miss costs the client a round trip.
    fn report_publication(&self, today: Day) {
        // The view's time can advance after the editions' update.
        let Some(edition) = self.editions.get(&today) else {
            return;
        };
        let count_stores = |is_counted: fn(&StoreState) -> bool| {
            edition
                .stores
                .values()
                .filter(|state| is_counted(state))
                .count()
        };
        let confirmed_count = count_stores(StoreState::is_confirmed);
        let untried_count =
            count_stores(|state| *state == StoreState::Uploading { failure_count: 0 });
        let store_count = edition.stores.len();
        let mut publication = self.state.publication.borrow().clone();
        if 2 * confirmed_count > store_count || untried_count == 0 {
            publication.entries = match confirmed_count {
                0 => Vec::new(),
                _ => self.entries.clone(),
            };
            publication.authorized_clients = self.authorized_clients.clone();
        }
        publication.problem = if edition.conflict_count > MAX_EXPECTED_CONFLICTS {
            Some("another host publishes this name, so clients reach either of the two".to_owned())
        } else if store_count == 0 {
            Some(StreamError::NoStores.to_string())
        } else {
            // Clients take the misses of a majority for proof that the service is not published.
            let is_minority = 2 * (confirmed_count + untried_count) < store_count;
            let cause = self.latest_failure.as_ref().filter(|_| is_minority);
            cause.map(|cause| match confirmed_count + untried_count {
                0 => format!("no store has accepted the descriptor: {cause}"),
                _ => format!("most stores have not accepted the descriptor: {cause}"),
            })
        };
        self.state.publication.send_if_modified(|previous| {
            if previous.entries.is_empty() && !publication.entries.is_empty() {
                tracing::info!("a hidden service is published");
            }
            if let Some(problem) = &publication.problem
                && publication.problem != previous.problem
            {
                tracing::warn!("a hidden service may be unreachable: {problem}");
            }
            std::mem::replace(previous, publication.clone()) != publication
        });
    }
}

/// Makes the earliest check due at `now`, or the earliest retry if no store has confirmed the descriptor.
fn advance_next_exchange<'a>(states: impl Iterator<Item = &'a mut StoreState>, now: Instant) {
    let times = states.filter_map(|state| match state {
        StoreState::Confirmed { check_time } => Some((0, check_time)),
        StoreState::Failed { retry_time, .. } => Some((1, retry_time)),
        _ => None,
    });
    if let Some((_, time)) = times.min() {
        *time = now;
    }
}

/// Uploads `descriptor`, or fetches what `store` holds if `is_check`.
async fn exchange_with_store(
    node: Arc<HiddenNode>,
    state: Arc<ServiceState>,
    day: Day,
    store: Relay,
    descriptor: Arc<ServiceDescriptor>,
    is_check: bool,
) -> ExchangeResult {
    let mut routes = state.upload_routes.lock().clone();
    routes.shuffle(&mut create_rng());
    let routes = routes
        .into_iter()
        .filter(|route| can_link(&route.relays[2], &store));
    let route = routes.min_by_key(|route| route.health.get_failure().is_some());
    let exchange = async {
        let route = route.ok_or(HopFailure::at(2))?;
        let result = node
            .build_circuit(
                &route.relays,
                CircuitPurpose::Normal,
                CircuitPurpose::Service,
            )
            .await;
        route
            .health
            .record_result(result.as_ref().map(drop).map_err(|failure| *failure));
        let (hops, key) = ([&route.relays[2], &store], state.key.get_name().blind(day));
        let upload = (!is_check).then_some(&*descriptor);
        node.exchange_descriptor(result?, hops, &key, upload).await
    };
    ExchangeResult {
        answer: exchange.await,
        is_check,
        day,
        store: store.identity,
        descriptor,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn early_check_takes_the_earliest_confirmed_store_before_any_failed_one() {
        let now = Instant::now();
        let confirm = |seconds| StoreState::Confirmed {
            check_time: now + Duration::from_secs(seconds),
        };
        let fail = |seconds| StoreState::Failed {
            failure_count: 9,
            retry_time: now + Duration::from_secs(seconds),
        };
        for (mut states, expected) in [
            (
                [confirm(600), fail(5), confirm(500)],
                [confirm(600), fail(5), confirm(0)],
            ),
            (
                [fail(60), fail(50), StoreState::Checking],
                [fail(60), fail(0), StoreState::Checking],
            ),
        ] {
            advance_next_exchange(states.iter_mut(), now);
            assert!(states == expected);
        }
    }
}

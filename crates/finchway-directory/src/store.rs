//! The newest list of each authority that a node holds, and the view derived from them.

mod download;
mod network;
mod origin;
mod persistence;
mod status;
mod version_1;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicU32, AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

use finchway_protocol::identity::Identity;
use finchway_storage::DataDirectory;
use parking_lot::Mutex;
use tokio::sync::watch;

pub use self::{
    download::{Download, MAX_UNCONFIRMED_RELAY_COUNT},
    network::{
        has_edited_identities, is_former_authority, load_current_settings, load_shared_authorities,
    },
    status::DirectoryStatus,
};
use self::{network::Network, persistence::ListFile, status::Metrics};
use crate::{
    DirectoryError, DirectorySettings, NetworkView,
    hidden::seeds::hash_value,
    list::{MAX_RELAYS, SignedList, find_list, find_majority_time, select_majority_value},
    run_blocking,
    settings::compute_majority,
    time::{HOUR_SECONDS, Timing, UnixTime, get_unix_time},
    update::{DiffError, KnownLists, Update},
};

/// A list may exceed twice the typical size by this much, so that a small network can grow.
const LIST_SIZE_SLACK: usize = 256 * 1024;

pub struct ListStore {
    pub network: Network,
    pub timing: Timing,
    /// The `run_id` with which each authority last answered that it is starting.
    pub authority_starts: watch::Sender<BTreeMap<Identity, u64>>,
    pub metrics: Metrics,
    /// Set if this node is an authority.
    own_identity: Option<Identity>,
    /// Replaced as a whole. Expired lists stay, as the base of the next diff and to bar older ones.
    /// Lists from the future stay until they are replaced, since the local clock may be the wrong one.
    lists: Mutex<Arc<[SignedList]>>,
    /// Each authority's verified list from the future that has not replaced its held one.
    future_lists: Mutex<BTreeMap<Identity, SignedList>>,
    /// The hashes of the slots and shares behind `view`. Every writer holds this lock throughout, so that
    /// readers of `lists` never wait for verification.
    view_sources: Mutex<Vec<[u8; 32]>>,
    view: watch::Sender<Arc<NetworkView>>,
    /// The latest set of authorities whose predecessors no longer count for the view.
    established_serial: AtomicU32,
    /// An unverified size of the network, which only sets the request rate while the view is empty.
    reported_relay_count: AtomicUsize,
    /// The authorities that have reported a network of over [`MAX_UNCONFIRMED_RELAY_COUNT`] relays.
    large_network_reporters: Mutex<BTreeSet<Identity>>,
    /// The lists' time at the last download from an authority.
    authority_time: Mutex<Option<(UnixTime, Instant)>>,
    clock_warning: Mutex<Option<String>>,
    download_error: Mutex<Option<String>>,
    file: Option<ListFile>,
}

impl ListStore {
    /// Creates a store with the lists that an earlier run saved in `data_directory`.
    pub fn open(
        settings: DirectorySettings,
        own_identity: Option<Identity>,
        data_directory: Option<Arc<DataDirectory>>,
    ) -> Result<Arc<Self>, DirectoryError> {
        let store = Self {
            view: watch::Sender::new(Arc::new(NetworkView::from_lists(&[], 1, &settings))),
            timing: settings.get_timing(),
            network: Network::open(settings, data_directory.clone())?,
            authority_starts: watch::Sender::default(),
            authority_time: Mutex::default(),
            metrics: Metrics::default(),
            own_identity,
            established_serial: AtomicU32::new(0),
            lists: Mutex::default(),
            future_lists: Mutex::default(),
            view_sources: Mutex::default(),
            reported_relay_count: AtomicUsize::new(0),
            large_network_reporters: Mutex::default(),
            clock_warning: Mutex::default(),
            download_error: Mutex::default(),
            file: data_directory.map(ListFile::new),
        };
        if let Some(file) = &store.file {
            file.load_into(&store, get_unix_time());
        }
        // A node without a view to preserve has no reason to trust the previous authorities.
        if own_identity.is_none() && store.get_view().get_relay_count() == 0 {
            store
                .established_serial
                .store(store.get_settings().get_serial(), Ordering::Relaxed);
        }
        Ok(Arc::new(store))
    }

    pub fn get_settings(&self) -> Arc<DirectorySettings> {
        self.network.get_settings()
    }

    /// Returns the time according to the authorities, or the local time before the first download.
    pub fn get_network_time(&self) -> UnixTime {
        let authority_time = *self.authority_time.lock();
        authority_time.map_or_else(get_unix_time, |(time, instant)| {
            time + instant.elapsed().as_secs()
        })
    }

    /// Returns the time that a majority of the verified lists has reached, valid or not, or 0.
    pub fn get_signed_time(&self) -> UnixTime {
        let (lists, settings) = (self.get_lists(), self.get_settings());
        let future_lists = self.future_lists.lock();
        let times = settings
            .get_identities()
            .into_iter()
            .filter_map(|identity| {
                let held_time = find_list(&lists, &identity).map(|list| list.header.signed_at);
                held_time.max(
                    future_lists
                        .get(&identity)
                        .map(|list| list.header.signed_at),
                )
            });
        select_majority_value(times, settings.get_majority()).unwrap_or(0)
    }

    pub fn get_lists(&self) -> Arc<[SignedList]> {
        self.lists.lock().clone()
    }

    pub fn get_list(&self, authority: &Identity) -> Option<SignedList> {
        find_list(&self.get_lists(), authority).cloned()
    }

    pub fn get_known_lists(&self, now: UnixTime) -> KnownLists {
        let lists = self.get_lists();
        KnownLists(
            lists
                .iter()
                .filter(|list| list.is_transferable(now))
                .map(|list| (list.header.authority, list.header.signed_at))
                .collect(),
        )
    }

    pub fn get_view(&self) -> Arc<NetworkView> {
        self.view.borrow().clone()
    }

    pub fn watch_view(&self) -> watch::Receiver<Arc<NetworkView>> {
        self.view.subscribe()
    }

    pub fn notify_view_watchers(&self) {
        self.view.send_modify(|_| ());
    }

    pub fn report_relay_count(&self, relay_count: usize) {
        self.reported_relay_count
            .store(relay_count.min(MAX_RELAYS), Ordering::Relaxed);
    }

    pub fn get_reported_relay_count(&self) -> usize {
        self.reported_relay_count.load(Ordering::Relaxed)
    }

    pub fn estimate_relay_count(&self) -> usize {
        match self.get_view().get_relay_count() {
            0 => self.get_reported_relay_count(),
            relay_count => relay_count,
        }
    }

    pub fn get_update_interval(&self) -> Duration {
        self.timing.get_update_interval(self.estimate_relay_count())
    }

    /// Returns whether `list` is as recent as a live authority and an honest cache would make it.
    pub fn is_fresh(&self, list: &SignedList, now: UnixTime) -> bool {
        list.is_transferable(now) && now <= list.header.signed_at + self.get_max_fresh_age()
    }

    pub fn get_max_fresh_age(&self) -> u64 {
        self.timing
            .get_max_fresh_age(self.get_view().get_relay_count())
    }

    pub fn count_fresh_lists(&self, now: UnixTime) -> usize {
        let settings = self.get_settings();
        self.get_lists()
            .iter()
            .filter(|list| {
                settings.is_authority(&list.header.authority) && self.is_fresh(list, now)
            })
            .count()
    }

    pub fn has_fresh_majority(&self) -> bool {
        self.count_fresh_lists(get_unix_time()) >= self.get_settings().get_majority()
    }

    /// Verifies and stores each list of `update` that is newer than the one held. Returns the
    /// authorities whose diff was invalid; the other lists are stored all the same.
    pub fn apply_update(&self, update: Update, now: UnixTime) -> Vec<(Identity, DiffError)> {
        // A new authority learns the relays and their ages from the lists of its predecessors.
        let is_new_authority = self
            .own_identity
            .is_some_and(|identity| self.get_list(&identity).is_none());
        let settings = self.get_settings();
        let predecessors = if is_new_authority {
            settings.get_predecessors()
        } else {
            &[]
        };
        self.apply_diffs(update, predecessors, now)
    }

    fn apply_diffs(
        &self,
        update: Update,
        trusted_predecessors: &[Identity],
        now: UnixTime,
    ) -> Vec<(Identity, DiffError)> {
        let settings = self.get_settings();
        let mut failures = Vec::new();
        self.modify_lists(now, |lists| {
            let records = update.resolve_records(lists, &self.get_view());
            let mut authorities = BTreeSet::new();
            for diff in update.diffs {
                // A further diff for one authority would only multiply the cost of a response.
                let header = diff.decode_header();
                let Some(header) = header.filter(|header| authorities.insert(header.authority))
                else {
                    continue;
                };
                let is_trusted = settings.is_authority(&header.authority)
                    || trusted_predecessors.contains(&header.authority);
                let held_list = find_list(lists, &header.authority);
                let base = held_list.filter(|list| list.is_transferable(now));
                let is_deferred = header.is_from_future(now) && held_list.is_some();
                let is_superseded =
                    base.is_some_and(|base| base.header.signed_at >= header.signed_at);
                if !is_trusted || is_superseded {
                    continue;
                }
                match diff.apply_to(base, &records) {
                    Ok(list) if is_deferred => {
                        let mut future_lists = self.future_lists.lock();
                        let previous = future_lists.get(&header.authority);
                        if previous.is_none_or(|list| list.header.signed_at < header.signed_at) {
                            future_lists.insert(header.authority, list);
                        }
                    }
                    Ok(list) => {
                        self.future_lists.lock().remove(&header.authority);
                        replace_list(lists, list);
                    }
                    Err(error) => failures.push((header.authority, error)),
                }
            }
        });
        failures
    }

    /// Stores lists that this node has signed or verified.
    pub fn insert_lists(&self, new_lists: Vec<SignedList>, now: UnixTime) {
        self.modify_lists(now, |lists| {
            new_lists
                .into_iter()
                .for_each(|list| replace_list(lists, list))
        });
    }

    /// Takes lists that are not valid at `now` out of the view.
    pub fn expire_lists(&self, now: UnixTime) {
        self.modify_lists(now, |_| ());
    }

    /// Expires lists and saves changed ones. The owner calls it after each round of downloads.
    pub async fn run_maintenance(self: &Arc<Self>) {
        let store = self.clone();
        run_blocking(move || {
            store.expire_lists(get_unix_time());
            if let Some(file) = &store.file {
                file.save_if_due(&store.get_lists(), store.get_settings().get_majority());
            }
        })
        .await;
    }

    fn modify_lists(&self, now: UnixTime, modify: impl FnOnce(&mut Vec<SignedList>)) {
        let mut view_sources = self.view_sources.lock();
        let (settings, previous_lists) = (self.get_settings(), self.get_lists());
        let mut lists = previous_lists.to_vec();
        modify(&mut lists);

        // The lists that a node already holds from the previous authorities bridge the time until a
        // majority of the present ones has signed. A set may be replaced before it has signed.
        let mut voters = settings.get_identities();
        let has_majority = |voters: &&Vec<Identity>| {
            select_valid_lists(&lists, voters, now).len() >= compute_majority(voters.len())
        };
        if !has_majority(&&voters) {
            let established_serial = self.established_serial.load(Ordering::Relaxed);
            let sets = self.network.list_replaced_authorities(established_serial);
            if let Some(set) = sets.iter().find(has_majority).or(sets.first()) {
                voters = set.clone();
            }
        } else {
            self.established_serial
                .store(settings.get_serial(), Ordering::Relaxed);
        }
        let majority = compute_majority(voters.len());
        lists.retain(|list| {
            settings.is_authority(&list.header.authority) || voters.contains(&list.header.authority)
        });
        let lists = self.revert_oversized_lists(lists, &previous_lists, majority);
        *self.lists.lock() = lists.clone();

        let valid_lists = select_valid_lists(&lists, &voters, now);
        let future_lists = self.future_lists.lock().clone();
        let newest_lists = Vec::from_iter(voters.iter().filter_map(|voter| {
            let valid_list = find_list(&lists, voter).filter(|list| list.header.is_valid(now));
            future_lists.get(voter).or(valid_list)
        }));
        let sources = valid_lists.iter().chain(&newest_lists);
        let sources: Vec<_> = sources
            .map(|list| hash_value(&(list.body.hash, &list.shares)))
            .collect();
        let time = find_majority_time(valid_lists.iter().copied(), majority).unwrap_or(0);
        // Guard eligibility depends on the hour.
        if sources != *view_sources
            || time / HOUR_SECONDS != self.get_view().get_time() / HOUR_SECONDS
        {
            *view_sources = sources;
            let mut view = NetworkView::from_lists(&valid_lists, majority, &settings);
            // Either clock may be the wrong one, so lists from the future revoke but do not grant.
            if !future_lists.is_empty() {
                view = view.intersect_with(&NetworkView::from_lists(
                    &newest_lists,
                    majority,
                    &settings,
                ));
            }
            self.view.send_replace(Arc::new(view));
        }
        self.get_view().set_time(time);
    }

    /// Keeps one authority from inflating every download with relays that only it lists.
    fn revert_oversized_lists(
        &self,
        lists: Vec<SignedList>,
        previous_lists: &[SignedList],
        majority: usize,
    ) -> Arc<[SignedList]> {
        let sizes = lists.iter().map(|list| list.body.encoded_size);
        let own_list = self
            .own_identity
            .and_then(|identity| find_list(&lists, &identity));
        let typical_size =
            select_majority_value(sizes, majority).max(own_list.map(|list| list.body.encoded_size));
        let max_size = 2 * typical_size.unwrap_or(0) + LIST_SIZE_SLACK;
        let kept_lists = lists.iter().filter_map(|list| {
            if list.body.encoded_size <= max_size {
                Some(list)
            } else {
                find_list(previous_lists, &list.header.authority)
            }
        });
        kept_lists.cloned().collect()
    }
}

impl Drop for ListStore {
    fn drop(&mut self) {
        if let Some(file) = &self.file {
            file.save_remainder(&self.get_lists(), self.get_settings().get_majority());
        }
    }
}

fn select_valid_lists<'a>(
    lists: &'a [SignedList],
    authorities: &[Identity],
    now: UnixTime,
) -> Vec<&'a SignedList> {
    let is_selected = |list: &&SignedList| {
        list.header.is_valid(now) && authorities.contains(&list.header.authority)
    };
    lists.iter().filter(is_selected).collect()
}

fn replace_list(lists: &mut Vec<SignedList>, list: SignedList) {
    match lists.binary_search_by_key(&list.header.authority, |held| held.header.authority) {
        Ok(index) => lists[index] = list,
        Err(index) => lists.insert(index, list),
    }
}

//! The newest list of each authority that a node holds, and the view derived from them.

mod download;
mod persistence;
mod status;

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use finchway_protocol::identity::Identity;
use finchway_storage::DataDirectory;
use parking_lot::Mutex;
use tokio::sync::watch;

pub use self::{download::Download, status::DirectoryStatus};
use self::{persistence::ListFile, status::Metrics};
use crate::{
    DirectoryError, DirectorySettings, NetworkView,
    list::{MAX_RELAYS, SignedList, find_list, find_majority_time},
    run_blocking,
    time::{UnixTime, get_unix_time},
    update::{DiffError, KnownLists, Update},
};

/// A list may exceed twice the typical size by this much, so that a small network can grow.
const LIST_SIZE_SLACK: usize = 256 * 1024;

pub struct ListStore {
    pub settings: DirectorySettings,
    pub metrics: Metrics,
    /// Set if this node is an authority.
    own_identity: Option<Identity>,
    /// Replaced as a whole. Expired lists stay, as the base of the next diff and to bar older ones.
    lists: Mutex<Arc<[SignedList]>>,
    /// The hashes of the lists behind `view`. Every writer holds this lock throughout, so that
    /// readers of `lists` never wait for verification.
    view_sources: Mutex<Vec<[u8; 32]>>,
    view: watch::Sender<Arc<NetworkView>>,
    /// An unverified size of the network, which only sets the request rate while the view is empty.
    reported_relay_count: AtomicUsize,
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
        settings.validate()?;
        let store = Self {
            view: watch::Sender::new(Arc::new(NetworkView::from_lists(&[], &settings))),
            settings,
            metrics: Metrics::default(),
            own_identity,
            lists: Mutex::default(),
            view_sources: Mutex::default(),
            reported_relay_count: AtomicUsize::new(0),
            clock_warning: Mutex::default(),
            download_error: Mutex::default(),
            file: data_directory.map(ListFile::new),
        };
        if let Some(file) = &store.file {
            file.load_into(&store);
        }
        Ok(Arc::new(store))
    }

    pub fn get_lists(&self) -> Arc<[SignedList]> {
        self.lists.lock().clone()
    }

    pub fn get_list(&self, authority: &Identity) -> Option<SignedList> {
        find_list(&self.get_lists(), authority).cloned()
    }

    pub fn get_known_lists(&self) -> KnownLists {
        let lists = self.get_lists();
        KnownLists(
            lists
                .iter()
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
        self.settings
            .get_timing()
            .get_update_interval(self.estimate_relay_count())
    }

    /// Returns whether `list` is as recent as a live authority and an honest cache would make it.
    pub fn is_fresh(&self, list: &SignedList, now: UnixTime) -> bool {
        now <= list.header.signed_at + self.get_max_fresh_age()
    }

    pub fn get_max_fresh_age(&self) -> u64 {
        self.settings
            .get_timing()
            .get_max_fresh_age(self.get_view().get_relay_count())
    }

    pub fn count_fresh_lists(&self, now: UnixTime) -> usize {
        self.get_lists()
            .iter()
            .filter(|list| self.is_fresh(list, now))
            .count()
    }

    /// Verifies and stores each list of `update` that is newer than the one held. Returns the
    /// authorities whose diff was invalid; the other lists are stored all the same.
    pub fn apply_update(&self, update: Update, now: UnixTime) -> Vec<(Identity, DiffError)> {
        let mut failures = Vec::new();
        self.modify_lists(now, |lists| {
            let records = update.resolve_records(lists, &self.get_view());
            for diff in update.diffs {
                let header = diff.header;
                let base = find_list(lists, &header.authority);
                if !self.settings.is_authority(&header.authority)
                    || header.is_from_future(now)
                    || base.is_some_and(|base| base.header.signed_at >= header.signed_at)
                {
                    continue;
                }
                match diff.apply_to(base, &records) {
                    Ok(list) => replace_list(lists, list),
                    Err(error) => failures.push((header.authority, error)),
                }
            }
        });
        failures
    }

    /// Stores a list that this authority has just signed.
    pub fn insert_own_list(&self, list: SignedList, now: UnixTime) {
        self.modify_lists(now, |lists| replace_list(lists, list));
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
                file.save_if_due(&store.get_lists());
            }
        })
        .await;
    }

    fn modify_lists(&self, now: UnixTime, modify: impl FnOnce(&mut Vec<SignedList>)) {
        let mut view_sources = self.view_sources.lock();
        let mut previous_lists = self.get_lists().to_vec();
        // Such a list was accepted before the local clock was set back, and would bar correct ones.
        previous_lists.retain(|list| !list.header.is_from_future(now));
        let mut lists = previous_lists.clone();
        modify(&mut lists);
        let lists = self.revert_oversized_lists(lists, &previous_lists);
        *self.lists.lock() = lists.clone();

        let valid_lists: Vec<_> = lists
            .iter()
            .filter(|list| list.header.is_valid(now))
            .collect();
        let sources: Vec<_> = valid_lists.iter().map(|list| list.body.hash).collect();
        if sources != *view_sources {
            *view_sources = sources;
            let view = NetworkView::from_lists(&valid_lists, &self.settings);
            self.view.send_replace(Arc::new(view));
        }
        let time = find_majority_time(valid_lists.into_iter(), self.settings.get_majority());
        self.get_view().set_time(time.unwrap_or(0));
        self.metrics
            .relay_count
            .set(self.get_view().get_relay_count() as i64);
        self.metrics
            .fresh_list_count
            .set(self.count_fresh_lists(now) as i64);
    }

    /// Keeps one authority from inflating every download with relays that only it lists.
    fn revert_oversized_lists(
        &self,
        lists: Vec<SignedList>,
        previous_lists: &[SignedList],
    ) -> Arc<[SignedList]> {
        let mut sizes: Vec<_> = lists.iter().map(|list| list.body.encoded_size).collect();
        sizes.sort_unstable();
        // A majority of the lists is no larger than this one, so an honest list is among them.
        let Some(&median_size) = sizes.get(self.settings.get_majority() - 1) else {
            return lists.into();
        };
        let own_list = self
            .own_identity
            .and_then(|identity| find_list(&lists, &identity));
        let typical_size = median_size.max(own_list.map_or(0, |list| list.body.encoded_size));
        let is_acceptable =
            |list: &&SignedList| list.body.encoded_size <= 2 * typical_size + LIST_SIZE_SLACK;
        let kept_lists = lists.iter().filter_map(|list| {
            let previous_list = find_list(previous_lists, &list.header.authority);
            [Some(list), previous_list]
                .into_iter()
                .flatten()
                .find(is_acceptable)
        });
        kept_lists.cloned().collect()
    }
}

fn replace_list(lists: &mut Vec<SignedList>, list: SignedList) {
    match lists.binary_search_by_key(&list.header.authority, |held| held.header.authority) {
        Ok(index) => lists[index] = list,
        Err(index) => lists.insert(index, list),
    }
}

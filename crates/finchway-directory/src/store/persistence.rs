//! The file that keeps lists across restarts.

use std::{
    error::Error,
    sync::Arc,
    time::{Duration, Instant},
};

use finchway_storage::DataDirectory;
use parking_lot::Mutex;

use super::{ListStore, version_1};
use crate::{
    codec::{decode_value, encode_value},
    list::{Header, SignedList},
    time::UnixTime,
    update::{KnownLists, Update},
};

const FILE_NAME: &str = "relay-lists.bin";
const FILE_PREFIX: &[u8] = b"finchway relay lists 2\n";
/// Lists whose content is unchanged are saved when a signature is this much newer than the saved one.
const MAX_SIGNATURE_LAG_SECONDS: u64 = 600;
/// Bounds the mean disk traffic, in bytes per second, of a node whose lists change in every epoch.
const MAX_WRITE_RATE: f64 = 20_000.0;

pub struct ListFile {
    data_directory: Arc<DataDirectory>,
    last_save: Mutex<Option<Save>>,
}

struct Save {
    time: Instant,
    size: usize,
    headers: Vec<Header>,
}

impl Save {
    fn lags_behind(&self, lists: &[SignedList], min_lag_seconds: u64) -> bool {
        self.headers.len() != lists.len()
            || self.headers.iter().zip(lists).any(|(saved, list)| {
                (saved.authority, saved.slots_hash)
                    != (list.header.authority, list.header.slots_hash)
                    || saved.signed_at.abs_diff(list.header.signed_at) >= min_lag_seconds
            })
    }
}

impl ListFile {
    pub fn new(data_directory: Arc<DataDirectory>) -> Self {
        Self {
            data_directory,
            last_save: Mutex::default(),
        }
    }

    /// Verifies the saved lists like downloaded ones. Damage is not fatal: other nodes have copies.
    pub fn load_into(&self, store: &ListStore, now: UnixTime) {
        if let Err(error) = self.try_load_into(store, now) {
            let path = self.data_directory.get_path().join(FILE_NAME);
            tracing::warn!("cache file {path:?} is damaged ({error}); downloading the lists again");
        }
    }

    fn try_load_into(&self, store: &ListStore, now: UnixTime) -> Result<(), Box<dyn Error>> {
        let Some(content) = self.data_directory.read_file(FILE_NAME)? else {
            return Ok(());
        };
        if let Some(content) = content.strip_prefix(version_1::FILE_PREFIX) {
            store.insert_lists(version_1::decode_lists(content)?, now);
            return Ok(());
        }
        let content = content
            .strip_prefix(FILE_PREFIX)
            .ok_or("unknown format version")?;
        let predecessors = store.network.list_replaced_authorities(0).concat();
        let mut failures = store.apply_diffs(decode_value(content)?, &predecessors, now);
        failures
            .pop()
            .map_or(Ok(()), |(_, error)| Err(error.into()))
    }

    pub fn save_if_due(&self, lists: &[SignedList], majority: usize) {
        self.save_if(lists, majority, |save| {
            save.is_none_or(|save| {
                save.time.elapsed() >= Duration::from_secs_f64(save.size as f64 / MAX_WRITE_RATE)
                    && save.lags_behind(lists, MAX_SIGNATURE_LAG_SECONDS)
            })
        });
    }

    /// Saves what the limits on the write rate have held back.
    pub fn save_remainder(&self, lists: &[SignedList], majority: usize) {
        self.save_if(lists, majority, |save| {
            save.is_some_and(|save| save.lags_behind(lists, 1))
        });
    }

    fn save_if(
        &self,
        lists: &[SignedList],
        majority: usize,
        is_due: impl FnOnce(Option<&Save>) -> bool,
    ) {
        let mut last_save = self.last_save.lock();
        // A version 1 file stays until enough of its lists have been replaced.
        let signed_count = lists
            .iter()
            .filter(|list| list.signed_header.is_some())
            .count();
        if signed_count < lists.len().clamp(1, majority) || !is_due(last_save.as_ref()) {
            return;
        }
        let update = encode_value(&Update::new(lists, &KnownLists::default()));
        self.data_directory
            .write_file(FILE_NAME, [FILE_PREFIX, &update].concat());
        *last_save = Some(Save {
            time: Instant::now(),
            size: update.len(),
            headers: lists.iter().map(|list| list.header).collect(),
        });
    }
}

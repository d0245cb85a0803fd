//! Lets one program load exactly the configuration that another has checked, whatever has happened
//! to the files since.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    mem,
    path::{self, Path},
};

use serde::{Deserialize, Serialize};

use crate::ConfigError;

thread_local! {
    static ACTIVE_SNAPSHOT: RefCell<Option<ConfigSnapshot>> = const { RefCell::new(None) };
}

/// The texts of configuration files, by their absolute paths.
#[derive(Default, Serialize, Deserialize)]
pub struct ConfigSnapshot(BTreeMap<String, String>);

impl ConfigSnapshot {
    /// While `load` runs, each file that this thread reads is taken from the snapshot, or added to it.
    pub fn call_with_files<T>(&mut self, load: impl FnOnce() -> T) -> T {
        ACTIVE_SNAPSHOT.set(Some(mem::take(self)));
        let output = load();
        *self = ACTIVE_SNAPSHOT.take().unwrap_or_default();
        output
    }
}

pub(crate) fn read_through_snapshot(
    path: &Path,
    read_text: impl FnOnce() -> Result<String, ConfigError>,
) -> Result<String, ConfigError> {
    ACTIVE_SNAPSHOT.with_borrow_mut(|snapshot| {
        let (Some(ConfigSnapshot(texts)), Ok(path)) = (snapshot, path::absolute(path)) else {
            return read_text();
        };
        // Unlike `display`, this keeps paths apart that are not UTF-8.
        let key = format!("{path:?}");
        let text = texts.get(&key).cloned().map_or_else(read_text, Ok)?;
        texts.insert(key, text.clone());
        Ok(text)
    })
}

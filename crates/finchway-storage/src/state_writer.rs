//! Writes state files, and repeats a failed write until it succeeds or is superseded.

use std::{
    collections::BTreeMap,
    path::PathBuf,
    sync::{Arc, Weak},
    thread,
    time::Duration,
};

use parking_lot::Mutex;
use zeroize::Zeroizing;

use crate::{StorageError, file};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The lock is held during each write, so that a retry cannot replace newer content.
#[derive(Default)]
pub struct StateWriter(Arc<Mutex<FailedWrites>>);

#[derive(Default)]
struct FailedWrites {
    contents: BTreeMap<PathBuf, Zeroizing<Vec<u8>>>,
    has_retry_thread: bool,
}

impl StateWriter {
    pub fn write_file(
        &self,
        path: PathBuf,
        content: Zeroizing<Vec<u8>>,
    ) -> Result<(), StorageError> {
        let mut failed_writes = self.0.lock();
        failed_writes.contents.remove(&path);
        let result = file::write_file(&path, &content);
        if result.is_err() {
            failed_writes.contents.insert(path, content);
            if !failed_writes.has_retry_thread {
                let weak = Arc::downgrade(&self.0);
                let builder = thread::Builder::new().name("state-retry".to_owned());
                failed_writes.has_retry_thread = builder.spawn(move || run_retries(&weak)).is_ok();
            }
        }
        result
    }
}

impl Drop for StateWriter {
    fn drop(&mut self) {
        let mut failed_writes = self.0.lock();
        failed_writes.retry_writes();
        // The retry thread must not write after the data directory is unlocked.
        failed_writes.contents.clear();
    }
}

impl std::fmt::Debug for StateWriter {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("StateWriter")
    }
}

impl FailedWrites {
    fn retry_writes(&mut self) {
        self.contents.retain(|path, content| {
            file::write_file(path, content)
                .inspect(|()| tracing::info!(?path, "saved a state file after a failed write"))
                .is_err()
        });
    }
}

fn run_retries(failed_writes: &Weak<Mutex<FailedWrites>>) {
    loop {
        thread::sleep(RETRY_INTERVAL);
        let Some(failed_writes) = failed_writes.upgrade() else {
            return;
        };
        let mut failed_writes = failed_writes.lock();
        failed_writes.retry_writes();
        if failed_writes.contents.is_empty() {
            failed_writes.has_retry_thread = false;
            return;
        }
    }
}

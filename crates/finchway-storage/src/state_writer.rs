//! Writes files in the background, and repeats a failed write until it succeeds or is superseded.
//!
//! Each file with unsaved content has its own thread, so a large or stalled write delays no other.
//! If no thread can start, the caller makes one attempt itself.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use parking_lot::{Condvar, Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{StorageError, file, spare_file, summary_file};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct StateWriter(Arc<Queue>);

/// While it exists, no write is in progress and none starts.
pub struct WritePause(Arc<Queue>);

/// A write that a program leaves to its successor in the same process.
#[derive(Serialize, Deserialize)]
pub struct PendingWrite {
    file_name: PathBuf,
    #[serde(with = "serde_bytes")]
    content: Vec<u8>,
    summary: Option<String>,
}

type UnsavedFiles = BTreeMap<PathBuf, UnsavedFile>;

#[derive(Default)]
struct Queue {
    files: Mutex<UnsavedFiles>,
    change: Condvar,
    /// Accessed only while `files` is locked.
    is_closed: AtomicBool,
    /// Changes only while `files` is locked.
    is_paused: AtomicBool,
}

#[derive(Default)]
struct UnsavedFile {
    content: Arc<Zeroizing<Vec<u8>>>,
    summary: Option<String>,
    /// The last attempt has saved neither `content` nor `summary` on a full disk.
    is_out_of_space: bool,
    /// Counts the requests for an attempt that starts after the request.
    request_count: u64,
    /// The `request_count` at the start of the last attempt that has ended.
    attempted_count: u64,
    has_thread: bool,
    is_last_request: bool,
    is_being_written: bool,
    /// `content` is that of a [`PendingWrite`]. A read must not wait for it, because streams would.
    is_inherited: bool,
}

impl StateWriter {
    pub fn write_file(&self, path: PathBuf, content: Zeroizing<Vec<u8>>, summary: Option<String>) {
        self.queue_write(path, content, summary, false);
    }

    pub fn resume_write(&self, directory: &Path, write: PendingWrite) {
        let path = directory.join(write.file_name);
        self.queue_write(path, write.content.into(), write.summary, true);
    }

    fn queue_write(
        &self,
        path: PathBuf,
        content: Zeroizing<Vec<u8>>,
        summary: Option<String>,
        is_inherited: bool,
    ) {
        let mut files = self.0.files.lock();
        if self.0.is_closed.load(Relaxed) {
            return;
        }
        let file = files.entry(path.clone()).or_default();
        (file.content, file.summary) = (Arc::new(content), summary);
        file.is_inherited = is_inherited;
        self.request_attempt(&path, &mut files);
    }

    /// Returns the content of `path` if its [`PendingWrite`] is neither saved nor superseded.
    pub fn get_inherited_content(&self, path: &Path) -> Option<Vec<u8>> {
        let files = self.0.files.lock();
        let file = files.get(path).filter(|file| file.is_inherited)?;
        Some(file.content.to_vec())
    }

    /// Fails with the path of a write that is still in progress after `timeout`. Only one pause may exist.
    pub fn pause_writes(&self, timeout: Duration) -> Result<WritePause, PathBuf> {
        // Declared first, because its drop takes the lock.
        let pause = WritePause(self.0.clone());
        let mut files = self.0.files.lock();
        self.0.is_paused.store(true, Relaxed);
        let find_write = |files: &BTreeMap<PathBuf, UnsavedFile>| {
            let (path, _) = files.iter().find(|(_, file)| file.is_being_written)?;
            Some(path.clone())
        };
        (self.0.change).wait_while_for(&mut files, |files| find_write(files).is_some(), timeout);
        match find_write(&files) {
            Some(path) => Err(path),
            None => Ok(pause),
        }
    }

    pub fn is_out_of_space(&self, path: &Path) -> bool {
        let files = self.0.files.lock();
        files.get(path).is_some_and(|file| file.is_out_of_space)
    }

    /// Waits at most `timeout` until the latest content of each file is saved or has failed once
    /// more. Returns whether everything is saved.
    pub fn flush_writes(&self, timeout: Duration) -> bool {
        self.flush_matching(|_| true, timeout)
    }

    /// Like [`Self::flush_writes`], for one file and without a timeout.
    pub fn flush_file(&self, path: &Path) {
        if self.get_inherited_content(path).is_none() {
            self.flush_matching(|other| other == path, Duration::MAX);
        }
    }

    fn flush_matching(&self, is_match: impl Fn(&Path) -> bool, timeout: Duration) -> bool {
        let mut files = self.0.files.lock();
        for path in Vec::from_iter(files.keys().filter(|path| is_match(path)).cloned()) {
            self.request_attempt(&path, &mut files);
        }
        let is_pending = |files: &mut BTreeMap<PathBuf, UnsavedFile>| {
            files.iter().any(|(path, file)| {
                is_match(path) && file.has_thread && file.attempted_count < file.request_count
            })
        };
        self.0
            .change
            .wait_while_for(&mut files, is_pending, timeout);
        files.is_empty()
    }

    /// Waits at most `timeout` for one last attempt at each unsaved file that does not exist yet.
    /// Returns whether they all exist now.
    pub fn finish_new_files(&self, timeout: Duration) -> bool {
        let mut paths = Vec::from_iter(self.0.files.lock().keys().cloned());
        paths.retain(|path| !path.exists());
        for path in &paths {
            if let Some(file) = self.0.files.lock().get_mut(path) {
                file.is_last_request = true;
            }
        }
        if !paths.is_empty() {
            self.flush_writes(timeout);
        }
        paths.iter().all(|path| path.exists())
    }

    /// Waits for one last attempt at each unsaved file, and discards later writes. No thread may
    /// write after the data directory is unlocked.
    pub fn close(&self) {
        let mut files = self.0.files.lock();
        self.0.is_closed.store(true, Relaxed);
        for file in files.values_mut() {
            file.is_last_request = true;
            file.request_count += 1;
        }
        drop(files);
        self.flush_writes(Duration::MAX);
    }

    fn request_attempt(&self, path: &Path, files: &mut MutexGuard<UnsavedFiles>) {
        let Some(file) = files.get_mut(path) else {
            return;
        };
        file.request_count += 1;
        self.0.change.notify_all();
        if std::mem::replace(&mut file.has_thread, true) {
            return;
        }
        let (queue, owned_path) = (self.0.clone(), path.to_owned());
        let result = thread::Builder::new()
            .name("state-writer".to_owned())
            .spawn(move || queue.write_until_saved(&owned_path, &mut queue.files.lock(), true));
        if let Err(error) = result {
            tracing::warn!("cannot start a thread to write {path:?}: {error}");
            self.0.write_until_saved(path, files, false);
            if let Some(file) = files.get_mut(path) {
                file.has_thread = false;
            }
        }
    }
}

impl WritePause {
    pub fn list_pending_writes(&self) -> Vec<PendingWrite> {
        let files = self.0.files.lock();
        let writes = files.iter().map(|(path, file)| PendingWrite {
            file_name: path.file_name().unwrap_or_default().into(),
            content: file.content.to_vec(),
            summary: file.summary.clone(),
        });
        writes.collect()
    }
}

impl Drop for WritePause {
    fn drop(&mut self) {
        let _files = self.0.files.lock();
        self.0.is_paused.store(false, Relaxed);
        self.0.change.notify_all();
    }
}

impl std::fmt::Debug for StateWriter {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("StateWriter")
    }
}

impl Queue {
    /// Unless `may_wait`, it also returns at a pause, and after a failure that no further request has followed.
    fn write_until_saved(&self, path: &Path, files: &mut MutexGuard<UnsavedFiles>, may_wait: bool) {
        let mut has_failed = false;
        while may_wait || !self.is_paused.load(Relaxed) {
            (self.change).wait_while(files, |_| self.is_paused.load(Relaxed));
            let file = files.get_mut(path).expect("only this thread removes it");
            file.is_being_written = true;
            let (content, request_count) = (file.content.clone(), file.request_count);
            let (summary, is_last_attempt) = (file.summary.clone(), file.is_last_request);
            let (result, is_out_of_space) = MutexGuard::unlocked(files, || {
                let result = replace_file(path, &content);
                let is_out_of_space =
                    summary.is_some_and(|summary| !update_summary(path, &summary, &result));
                (result, is_out_of_space)
            });
            match (&result, has_failed) {
                (Err(error), false) => tracing::warn!("{error}; retrying"),
                (Ok(()), true) => tracing::info!(?path, "saved a file after a failed write"),
                _ => {}
            }
            has_failed = result.is_err();
            self.change.notify_all();
            let file = files.get_mut(path).expect("only this thread removes it");
            (file.attempted_count, file.is_being_written) = (request_count, false);
            file.is_out_of_space = is_out_of_space;
            if is_last_attempt || !has_failed && Arc::ptr_eq(&content, &file.content) {
                files.remove(path);
                return;
            }
            let is_idle =
                |files: &mut BTreeMap<_, UnsavedFile>| files[path].request_count == request_count;
            if !may_wait && is_idle(files) {
                return;
            }
            self.change.wait_while_for(files, is_idle, RETRY_INTERVAL);
        }
    }
}

/// Follows a write of `path` with `write_result`. Returns false if a full disk rejects `summary` too.
fn update_summary(path: &Path, summary: &str, write_result: &Result<(), StorageError>) -> bool {
    match write_result {
        Err(StorageError::DiskFull { .. }) => summary_file::replace_summary(path, summary).is_ok(),
        Err(_) => true,
        Ok(()) => {
            // The next write repeats this.
            let _ = summary_file::remove_summaries(path);
            true
        }
    }
}

fn replace_file(path: &Path, content: &[u8]) -> Result<(), StorageError> {
    match file::write_file(path, content) {
        Err(error @ StorageError::DiskFull { .. }) => {
            spare_file::replace_file(path, content).or(Err(error))
        }
        result => result,
    }
}

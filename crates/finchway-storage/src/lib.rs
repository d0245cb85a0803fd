//! The data directory: keys and versioned state files.
//!
//! Every write replaces its file atomically and synchronizes the file and its directory, so that a
//! crash, a power loss or a full disk leaves either the previous content or the new content.

mod error;
mod file;
mod identity_key;
mod key_file;
mod spare_file;
mod state_writer;
mod summary_file;

use std::{
    fs::{File, TryLockError},
    os::fd::{AsRawFd, RawFd},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use finchway_protocol::identity::IdentityKey;
use serde::{Serialize, de::DeserializeOwned};

use crate::state_writer::StateWriter;
pub use crate::{
    error::StorageError,
    file::{give_to_directory_owner, load_state, restrict_socket_file, store_state},
    identity_key::{load_identity_key, load_or_create_identity_key, load_or_store_identity_key},
    key_file::{StoredKey, load_key, load_or_store_key},
    state_writer::{PendingWrite, WritePause},
};

const LOCK_FILE_NAME: &str = "lock";

/// One block, and too large for a file system to store in the inode.
const SPARE_FILE_BYTES: usize = 4096;

/// A data directory that this process has locked. Reads block; writes happen in the background, so
/// that a slow disk stops nothing else. Dropping it waits for them.
#[derive(Debug)]
pub struct DataDirectory {
    path: PathBuf,
    state_writer: Arc<StateWriter>,
    /// The kernel releases the lock when the process ends, so a crash leaves no stale lock.
    /// `None` in the result of [`Self::create_weak_handle`].
    lock_file: Option<File>,
}

impl Drop for DataDirectory {
    fn drop(&mut self) {
        if let Some(lock_file) = &self.lock_file {
            self.state_writer.close();
            // A close would keep the lock while another thread's child is between `fork` and `execve`.
            let _ = lock_file.unlock();
        }
    }
}

impl DataDirectory {
    /// Creates the directory with mode 0700 if it is absent, and locks it against other daemons.
    /// Removes the temporary files of a daemon that was killed during a write.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, StorageError> {
        let path = path.as_ref().to_owned();
        file::create_directory(&path)?;
        let lock_path = path.join(LOCK_FILE_NAME);
        let lock_file = file::open_lock_file(&lock_path)
            .map_err(|cause| StorageError::from_io("create", &lock_path, cause))?;
        match lock_file.try_lock() {
            Ok(()) => {
                file::remove_temporary_files(&path)?;
                Ok(Self {
                    path,
                    state_writer: Arc::default(),
                    lock_file: Some(lock_file),
                })
            }
            Err(TryLockError::WouldBlock) => Err(StorageError::Locked { path }),
            Err(TryLockError::Error(cause)) => {
                Err(StorageError::from_io("lock", &lock_path, cause))
            }
        }
    }

    /// Fails if [`Self::open`] would for any other cause than another daemon's lock.
    pub fn check_access(path: &Path) -> Result<(), StorageError> {
        match Self::open(path) {
            Ok(_) | Err(StorageError::Locked { .. }) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Returns a handle that does not keep the directory locked, for tasks that may outlive their
    /// owner. Its writes are discarded once the result of [`Self::open`] has been dropped.
    pub fn create_weak_handle(&self) -> Arc<Self> {
        Arc::new(Self {
            path: self.path.clone(),
            state_writer: self.state_writer.clone(),
            lock_file: None,
        })
    }

    /// Continues with the directory that the previous program of this process had open. It neither
    /// fails nor waits for a write. Without the inherited `lock_file`, it takes the lock again.
    pub fn take_over(path: &Path, lock_file: Option<File>, writes: Vec<PendingWrite>) -> Self {
        let lock_file = lock_file.or_else(|| {
            let lock_path = path.join(LOCK_FILE_NAME);
            // The file system may have become read-only.
            (file::open_lock_file(&lock_path).or_else(|_| File::open(&lock_path)))
                .and_then(|file| Ok(file.try_lock().map(|()| file)?))
                .inspect_err(|error| tracing::warn!("cannot lock {lock_path:?}: {error}"))
                .ok()
        });
        let state_writer = Arc::<StateWriter>::default();
        for write in writes {
            state_writer.resume_write(path, write);
        }
        Self {
            path: path.to_owned(),
            state_writer,
            lock_file,
        }
    }

    /// Opens a directory without its lock, which a daemon may hold. Writes are discarded.
    pub fn open_read_only(path: &Path) -> Self {
        let state_writer = Arc::<StateWriter>::default();
        state_writer.close();
        Self {
            path: path.to_owned(),
            state_writer,
            lock_file: None,
        }
    }

    pub fn get_lock_descriptor(&self) -> Option<RawFd> {
        self.lock_file.as_ref().map(File::as_raw_fd)
    }

    /// Defers later writes, and waits for those in progress. Fails with the path of one that is
    /// still in progress after `timeout`. Only one pause may exist at a time.
    pub fn pause_writes(&self, timeout: Duration) -> Result<WritePause, PathBuf> {
        self.state_writer.pause_writes(timeout)
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// See [`load_or_create_identity_key`].
    pub fn load_or_create_identity_key(&self) -> Result<IdentityKey, StorageError> {
        load_or_create_identity_key(&self.path)
    }

    /// Reads the JSON file that [`Self::save_state`] wrote, or returns `None` if it is absent.
    pub fn load_state<T: DeserializeOwned>(
        &self,
        file_name: &str,
        version: u32,
    ) -> Result<Option<T>, StorageError> {
        file::decode_state(
            &self.path.join(file_name),
            self.read_file(file_name)?,
            version,
        )
    }

    /// Writes `state` as JSON, together with the `version` of its format.
    ///
    /// Fails only if `state` has no encoding. See [`Self::write_file`].
    pub fn save_state<T: Serialize>(
        &self,
        file_name: &str,
        version: u32,
        state: &T,
    ) -> Result<(), StorageError> {
        let path = self.path.join(file_name);
        let content = file::encode_state(&path, version, state)?;
        self.state_writer.write_file(path, content, None);
        Ok(())
    }

    /// Like [`Self::save_state`]. While the disk is too full for `state`, a file name holds
    /// `summary`, which must be short and have no slash.
    pub fn save_state_with_summary<T: Serialize>(
        &self,
        file_name: &str,
        version: u32,
        state: &T,
        summary: String,
    ) -> Result<(), StorageError> {
        let path = self.path.join(file_name);
        let content = file::encode_state(&path, version, state)?;
        self.state_writer.write_file(path, content, Some(summary));
        Ok(())
    }

    /// Returns the summaries of states that did not fit. After a crash, `file_name` may be newer.
    pub fn load_summaries(&self, file_name: &str) -> Result<Vec<String>, StorageError> {
        let path = self.path.join(file_name);
        if self.state_writer.get_inherited_content(&path).is_some() {
            return Ok(Vec::new());
        }
        self.flush_file(file_name);
        summary_file::list_summaries(&path)
            .map_err(|cause| StorageError::from_io("list", &self.path, cause))
    }

    /// Returns whether the disk has no room even for the summary of `file_name`.
    pub fn is_out_of_space(&self, file_name: &str) -> bool {
        self.state_writer
            .is_out_of_space(&self.path.join(file_name))
    }

    /// Reads the file that [`Self::write_file`] wrote, or returns `None` if it is absent.
    pub fn read_file(&self, file_name: &str) -> Result<Option<Vec<u8>>, StorageError> {
        let path = self.path.join(file_name);
        if let Some(content) = self.state_writer.get_inherited_content(&path) {
            return Ok(Some(content));
        }
        self.flush_file(file_name);
        file::read_file(&path)
    }

    /// Writes `content` in a binary format that carries its own version.
    ///
    /// A failed write is logged, and repeated every second until it succeeds or a later call
    /// supersedes it.
    pub fn write_file(&self, file_name: &str, content: Vec<u8>) {
        self.state_writer
            .write_file(self.path.join(file_name), content.into(), None);
    }

    /// Reserves one block, with which an existing `file_name` can be replaced on a full disk.
    pub fn reserve_space(&self, file_name: &str) {
        let path = spare_file::get_spare_path(&self.path.join(file_name));
        if !path.exists() {
            self.state_writer
                .write_file(path, vec![b' '; SPARE_FILE_BYTES].into(), None);
        }
    }

    /// Creates an empty file at once, unless it exists.
    pub fn create_empty_file(&self, file_name: &str) -> Result<(), StorageError> {
        let path = self.path.join(file_name);
        file::open_lock_file(&path)
            .map(drop)
            .map_err(|cause| StorageError::from_io("create", &path, cause))
    }

    /// Makes one last attempt at the unsaved files that would keep a new inode. Returns whether
    /// they were created within `timeout`.
    pub fn finish_new_files(&self, timeout: Duration) -> bool {
        self.state_writer.finish_new_files(timeout)
    }

    /// Waits for an attempt at `file_name` if it is unsaved, and for no other file.
    pub fn flush_file(&self, file_name: &str) {
        self.state_writer.flush_file(&self.path.join(file_name));
    }

    /// Waits at most `timeout` for an attempt at each unsaved file. Returns whether all are saved.
    pub fn flush_writes(&self, timeout: Duration) -> bool {
        self.state_writer.flush_writes(timeout)
    }
}

//! Remembers which placeholder addresses the user's runs have assigned recently.
//!
//! A program can save an address and use it in a later run, where it must not stand for another name.
//! The file holds no name. See `journal/bugs/k48-address-of-another-run.md`.

use std::{
    fs::{DirBuilder, File},
    io,
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt},
    path::Path,
};

use nix::fcntl::{FcntlArg, fcntl};
use rustix::process::geteuid;

use crate::config::find_state_directory;

/// The suffix is the format's version. The file is an array of little-endian 32-bit words. The first
/// counts all assignments, and each other has that count as of its address's latest assignment, or 0.
const FILE_NAME: &str = "run-addresses.1";
const COUNTER_INDEX: u32 = 0;

/// An address is assigned again only after this many others. The remaining 8% keep the draws random.
pub const RETAINED_ASSIGNMENTS: u32 = 120_000;

/// These all fail with a probability of 1e-38, unless the run itself holds most of the older addresses.
const MAX_DRAWS: usize = 1000;

pub struct AddressHistory(File);

impl AddressHistory {
    /// Returns `None` for a user who has no state directory, and cannot create one.
    pub fn open_for_user() -> Option<Self> {
        Self::open(&find_state_directory()?).ok()
    }

    pub fn open(directory: &Path) -> io::Result<Self> {
        // Under `sudo --preserve-env`, root would leave its files in the home of another user.
        let metadata = directory.ancestors().find_map(|path| path.metadata().ok());
        if metadata.is_none_or(|metadata| metadata.uid() != geteuid().as_raw()) {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        (DirBuilder::new().recursive(true).mode(0o700)).create(directory)?;
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(0o600);
        options.open(directory.join(FILE_NAME)).map(Self)
    }

    /// Returns the first of `candidates` that is not recent, and records it. None may be `COUNTER_INDEX`.
    pub fn claim_index(&self, candidates: impl Iterator<Item = u32>) -> io::Result<u32> {
        let count = self.read_word(COUNTER_INDEX)?.wrapping_add(1).max(1);
        for index in candidates.take(MAX_DRAWS) {
            // A lock on the whole file would make a lookup wait for another run, which may be stopped.
            if self.set_word_lock(index, libc::F_WRLCK).is_err() {
                continue;
            }
            let result = self.record_if_free(index, count);
            self.set_word_lock(index, libc::F_UNLCK)?;
            if result? {
                return Ok(index);
            }
        }
        Err(io::ErrorKind::NotFound.into())
    }

    /// Concurrent runs can set the counter back, which only retains addresses for longer.
    fn record_if_free(&self, index: u32, count: u32) -> io::Result<bool> {
        let previous_count = self.read_word(index)?;
        let age = count.wrapping_sub(previous_count).cast_signed();
        let is_free = previous_count == 0 || age > RETAINED_ASSIGNMENTS.cast_signed();
        if is_free {
            for target in [index, COUNTER_INDEX] {
                (self.0).write_all_at(&count.to_le_bytes(), compute_offset(target))?;
            }
        }
        Ok(is_free)
    }

    fn set_word_lock(&self, index: u32, kind: i32) -> io::Result<()> {
        let lock = libc::flock {
            l_type: kind as _,
            l_whence: libc::SEEK_SET as _,
            l_start: compute_offset(index) as _,
            l_len: size_of::<u32>() as _,
            l_pid: 0,
        };
        Ok(fcntl(&self.0, FcntlArg::F_OFD_SETLK(&lock)).map(drop)?)
    }

    /// A word beyond the end of the file is 0.
    fn read_word(&self, index: u32) -> io::Result<u32> {
        let mut bytes = [0; size_of::<u32>()];
        self.0.read_at(&mut bytes, compute_offset(index))?;
        Ok(u32::from_le_bytes(bytes))
    }
}

fn compute_offset(index: u32) -> u64 {
    u64::from(index) * size_of::<u32>() as u64
}

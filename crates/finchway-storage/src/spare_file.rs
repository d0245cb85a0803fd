//! Replaces a small file atomically on a full disk, by exchanging it with a preallocated one.
//!
//! The exchange frees no block, so another program cannot take the reserve.

use std::{
    fs::File,
    io::{self, Write},
    path::{Path, PathBuf},
};

use rustix::fs::{CWD, Mode, OFlags, RenameFlags, open, renameat_with};

pub fn get_spare_path(path: &Path) -> PathBuf {
    path.with_extension("spare")
}

/// Fails if `path` has no spare file, or `content` needs more blocks than that has.
pub fn replace_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let spare_path = get_spare_path(path);
    let flags = OFlags::WRONLY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let mut file = File::from(open(&spare_path, flags, Mode::empty())?);
    file.write_all(content)?;
    file.set_len(content.len() as u64)?;
    file.sync_all()?;
    renameat_with(CWD, &spare_path, CWD, path, RenameFlags::EXCHANGE)?;
    File::open(path.with_file_name("."))?.sync_all()
}

//! Stores a short summary of a file's unsaved content in a file name, which takes no data block.
//!
//! The name is a hard link to the lock file, so on most file systems it takes no inode either.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use crate::LOCK_FILE_NAME;

/// Returns the summaries of `path`. There are several only if an operator has merged directories.
pub fn list_summaries(path: &Path) -> io::Result<Vec<String>> {
    let prefix_path = get_summary_path(path, "");
    let prefix = prefix_path
        .file_name()
        .unwrap_or_default()
        .to_string_lossy();
    let mut summaries = Vec::new();
    for entry in fs::read_dir(path.with_file_name("."))? {
        let name = entry?.file_name();
        let summary = name.to_str().and_then(|name| name.strip_prefix(&*prefix));
        summaries.extend(summary.map(str::to_owned));
    }
    Ok(summaries)
}

pub fn replace_summary(path: &Path, summary: &str) -> io::Result<()> {
    let summary_path = get_summary_path(path, summary);
    match list_summaries(path)?.first() {
        Some(previous) => fs::rename(get_summary_path(path, previous), summary_path)?,
        None => fs::hard_link(path.with_file_name(LOCK_FILE_NAME), summary_path)?,
    }
    File::open(path.with_file_name("."))?.sync_all()
}

pub fn remove_summaries(path: &Path) -> io::Result<()> {
    list_summaries(path)?
        .iter()
        .try_for_each(|summary| fs::remove_file(get_summary_path(path, summary)))
}

fn get_summary_path(path: &Path, summary: &str) -> PathBuf {
    let mut summary_path = path.with_extension("unsaved.").into_os_string();
    summary_path.push(summary);
    summary_path.into()
}

//! Rejects paths that would not lead where the operator expects, unless they are in use.

use std::{
    ffi::OsStr,
    fs,
    os::unix::fs::symlink,
    path::{self, Path, PathBuf},
};

use finchway_config::{ConfigError, ConfigFile};
use finchway_storage::load_identity_key;
use serde::Deserialize;

#[derive(Deserialize)]
pub struct Location {
    pub data_directory: PathBuf,
}

/// Fails if a daemon would create a new identity in `path` because of a probable mistake.
pub fn check_data_directory(file: &ConfigFile, path: &Path) -> Result<(), ConfigError> {
    let directory = file.resolve_path(path);
    let cause = if let Some(other) = find_linked_data_directory(file, path) {
        format!(
            "is relative to this symbolic link, but the identity is in {other:?}; use an absolute path"
        )
    } else if let Some(other) = find_recorded_data_directory(file, path) {
        format!(
            "is relative, and a symbolic link to this file has its identity in {other:?}; use an absolute path"
        )
    } else if let Some(cause) = explain_misspelling(path).filter(|_| lacks_identity(&directory)) {
        cause
    } else {
        return Ok(());
    };
    Err(file.reject_key(
        "data_directory",
        format!("{cause}. To create a new identity in {directory:?}, run `finchway keygen`"),
    ))
}

/// Returns `path` relative to the target of a linked `file`, if only that directory has an identity.
pub fn find_linked_data_directory(file: &ConfigFile, path: &Path) -> Option<PathBuf> {
    let directory = file.find_link_target()?.parent()?.join(path);
    (path.is_relative() && lacks_identity(&file.resolve_path(path)) && !lacks_identity(&directory))
        .then_some(directory)
}

/// A file has no record of its links. So a daemon that runs through one leaves a link to its
/// `directory` beside the target, if it may write there.
pub fn record_data_directory(file: &ConfigFile, directory: &Path) {
    if let Some(target) = file.find_link_target()
        && let Ok(directory) = path::absolute(directory)
        && let Ok(Location { data_directory }) = file.parse_leniently()
        && data_directory.is_relative()
        && lacks_identity(&target.with_file_name("").join(data_directory))
    {
        let _ = symlink(directory, get_record_path(&target));
    }
}

fn find_recorded_data_directory(file: &ConfigFile, path: &Path) -> Option<PathBuf> {
    let directory = fs::read_link(get_record_path(file.get_path())).ok()?;
    (path.is_relative() && lacks_identity(&file.resolve_path(path)) && !lacks_identity(&directory))
        .then_some(directory)
}

fn get_record_path(config_path: &Path) -> PathBuf {
    let name = config_path.file_name().unwrap_or_default();
    config_path
        .with_file_name([".".as_ref(), name, ".data-directory".as_ref()].join(OsStr::new("")))
}

/// Resolves `path`, the value of `key`, and fails if it is both misspelled and absent.
pub fn resolve_file_path(
    file: &ConfigFile,
    key: &str,
    path: Option<PathBuf>,
) -> Result<Option<PathBuf>, ConfigError> {
    let Some(path) = path else {
        return Ok(None);
    };
    let resolved_path = file.resolve_path(&path);
    match explain_misspelling(&path) {
        Some(cause) if !resolved_path.exists() => Err(file.reject_key(key, cause)),
        _ => Ok(Some(resolved_path)),
    }
}

fn explain_misspelling(path: &Path) -> Option<String> {
    let text = path.to_str()?;
    if text.trim() != text {
        Some(format!("{text:?} starts or ends with whitespace"))
    } else if text.starts_with('~') || text.split('/').any(|name| name.starts_with('$')) {
        Some(format!("`~` and variables are not expanded in {text:?}"))
    } else {
        None
    }
}

/// An unreadable or damaged key counts as present.
fn lacks_identity(directory: &Path) -> bool {
    matches!(load_identity_key(directory), Ok(None))
}

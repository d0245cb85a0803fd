//! Serializes the settings that a daemon can run with, but that TOML cannot hold.

use std::path::{Path, PathBuf};

use serde::{Serialize, Serializer};

/// A relative path includes the configuration file's directory, whose name need not be UTF-8.
pub fn serialize_path<S: Serializer>(path: &Path, serializer: S) -> Result<S::Ok, S::Error> {
    path.to_string_lossy().serialize(serializer)
}

pub fn serialize_optional_path<S: Serializer>(
    path: &Option<PathBuf>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    (path.as_deref().map(Path::to_string_lossy)).serialize(serializer)
}

/// The parser accepts integers up to `u64::MAX`, which people write for "unlimited".
pub fn serialize_limit<S: Serializer>(
    limit: &Option<usize>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    (limit.map(|count| i64::try_from(count).unwrap_or(i64::MAX))).serialize(serializer)
}

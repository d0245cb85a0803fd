//! Atomic file replacement, and the versioned JSON envelope of state files.

use std::{
    fs::{self, DirBuilder},
    io::{ErrorKind, Write},
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::Path,
};

use atomic_write_file::AtomicWriteFile;
use serde::{
    Deserialize, Serialize,
    de::{DeserializeOwned, IgnoredAny},
};
use serde_json::error::Category;
use zeroize::Zeroizing;

use crate::StorageError;

pub const PRIVATE_FILE_MODE: u32 = 0o600;

#[derive(Serialize, Deserialize)]
struct Envelope<T> {
    version: u32,
    state: T,
}

pub fn create_directory(path: &Path) -> Result<(), StorageError> {
    let result = DirBuilder::new().recursive(true).mode(0o700).create(path);
    result.map_err(|cause| StorageError::from_io("create data directory", path, cause))
}

pub fn read_file(path: &Path) -> Result<Option<Vec<u8>>, StorageError> {
    match fs::read(path) {
        Ok(content) => Ok(Some(content)),
        // A dangling symbolic link may point to a key on a volume that is not mounted yet.
        Err(cause) if cause.kind() == ErrorKind::NotFound && !path.is_symlink() => Ok(None),
        Err(cause) => Err(StorageError::from_io("read", path, cause)),
    }
}

pub fn write_file(path: &Path, content: &[u8]) -> Result<(), StorageError> {
    AtomicWriteFile::options()
        .mode(PRIVATE_FILE_MODE)
        .open(path)
        .and_then(|mut file| {
            file.write_all(content)?;
            file.commit()
        })
        .map_err(|cause| StorageError::from_io("write", path, cause))
}

pub fn load_state<T: DeserializeOwned>(
    path: &Path,
    expected_version: u32,
) -> Result<Option<T>, StorageError> {
    let Some(content) = read_file(path)?.map(Zeroizing::new) else {
        return Ok(None);
    };
    let version = parse_envelope::<IgnoredAny>(path, &content)?.version;
    if version != expected_version {
        return Err(StorageError::UnsupportedVersion {
            path: path.to_owned(),
            version,
            expected_version,
        });
    }
    Ok(Some(parse_envelope(path, &content)?.state))
}

pub fn save_state<T: Serialize>(path: &Path, version: u32, state: &T) -> Result<(), StorageError> {
    let content = serde_json::to_vec(&Envelope { version, state })
        .map_err(|cause| StorageError::from_io("encode", path, cause.into()))?;
    write_file(path, &Zeroizing::new(content))
}

fn parse_envelope<T: DeserializeOwned>(
    path: &Path,
    content: &[u8],
) -> Result<Envelope<T>, StorageError> {
    // An editor adds a byte-order mark when an operator restores a key by pasting it.
    let content = content
        .strip_prefix("\u{feff}".as_bytes())
        .unwrap_or(content);
    serde_json::from_slice(content).map_err(|error| {
        // The parser's own message can quote a value, and a value can be a private key.
        let problem = match error.classify() {
            Category::Eof => "unexpected end of file",
            Category::Data => "missing or invalid field",
            Category::Syntax | Category::Io => "invalid JSON",
        };
        StorageError::DamagedState {
            path: path.to_owned(),
            cause: format!(
                "{problem} at line {}, column {}",
                error.line(),
                error.column()
            ),
        }
    })
}

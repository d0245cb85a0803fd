//! Storage errors, each with the file and the operator's remedy.

use std::{
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error(
        "data directory {path:?} is in use by another finchway daemon; stop that daemon or set a \
         different data_directory"
    )]
    Locked { path: PathBuf },
    #[error(
        "cannot write {path:?}: the disk is full or its quota is exceeded; existing files are \
         unchanged"
    )]
    DiskFull { path: PathBuf },
    #[error(
        "identity key {path:?} is damaged ({cause}); restore it from a backup, or delete it to \
         create a new identity"
    )]
    DamagedKey { path: PathBuf, cause: String },
    #[error(
        "state file {path:?} is damaged ({cause}); restore it from a backup, or delete it to start \
         without that state"
    )]
    DamagedState { path: PathBuf, cause: String },
    #[error(
        "{path:?} has format version {version}, but this finchway reads version \
         {expected_version}; run the release that wrote the file"
    )]
    UnsupportedVersion {
        path: PathBuf,
        version: u32,
        expected_version: u32,
    },
    #[error("cannot {operation} {path:?}: {cause}")]
    Io {
        operation: &'static str,
        path: PathBuf,
        cause: io::Error,
    },
}

impl StorageError {
    pub(crate) fn from_io(operation: &'static str, path: &Path, cause: io::Error) -> Self {
        let path = path.to_owned();
        match cause.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => Self::DiskFull { path },
            _ => Self::Io {
                operation,
                path,
                cause,
            },
        }
    }
}

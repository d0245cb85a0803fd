//! Atomic file replacement, and the versioned JSON envelope of state files.

use std::{
    fs::{self, DirBuilder, File, Metadata},
    io::{self, ErrorKind, Write},
    os::unix::fs::{
        DirBuilderExt, FileTypeExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown,
    },
    path::Path,
    process,
};

use rustix::fs::{AtFlags, Gid, Mode, OFlags, Uid, chownat};
use serde::{
    Deserialize, Serialize,
    de::{DeserializeOwned, IgnoredAny},
};
use serde_json::error::Category;
use zeroize::Zeroizing;

use crate::StorageError;

const PRIVATE_FILE_MODE: u32 = 0o600;

/// Distinguishes a temporary file from an operator's backup.
const TEMPORARY_SUFFIX: &str = ".finchway-tmp";

#[derive(Serialize, Deserialize)]
struct Envelope<T> {
    version: u32,
    state: T,
}

pub fn create_directory(path: &Path) -> Result<(), StorageError> {
    // Parents get the default mode, because the data directories of other users may join this one.
    let result = fs::create_dir_all(path.parent().unwrap_or(path))
        .and_then(|()| DirBuilder::new().recursive(true).mode(0o700).create(path));
    result.map_err(|cause| StorageError::from_io("create data directory", path, cause))
}

/// Opens the file that daemons lock, and creates it if it is absent.
pub fn open_lock_file(path: &Path) -> io::Result<File> {
    let mut options = File::options();
    options.append(true).mode(PRIVATE_FILE_MODE);
    // Only a new file changes its owner, since an existing one may be a link to any file.
    match options.clone().create_new(true).open(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => options.open(path),
        result => result.inspect(|file| give_to_directory_owner(file, path)),
    }
}

/// Keeps a file that root has created at `path` usable by the daemon that owns the directory.
pub fn give_to_directory_owner(file: &File, path: &Path) {
    if file.metadata().is_ok_and(|metadata| metadata.uid() == 0)
        && let Ok(directory) = fs::metadata(path.with_file_name("."))
        && directory.uid() != 0
        && let Err(error) = chownat(
            file,
            "",
            Some(Uid::from_raw(directory.uid())),
            Some(Gid::from_raw(directory.gid())),
            AtFlags::EMPTY_PATH,
        )
    {
        tracing::warn!("cannot give {path:?} to the owner of its directory: {error}");
    }
}

/// Makes the socket that has just been bound to `path` private, and treats it like a new file. The
/// directory's owner may have replaced it meanwhile.
pub fn restrict_socket_file(path: &Path) -> io::Result<()> {
    let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let file = File::from(rustix::fs::open(path, flags, Mode::empty())?);
    let metadata = file.metadata()?;
    if !metadata.file_type().is_socket() || metadata.nlink() != 1 {
        return Err(io::Error::other("another file has replaced the socket"));
    }
    fs::set_permissions(path, fs::Permissions::from_mode(PRIVATE_FILE_MODE))?;
    give_to_directory_owner(&file, path);
    Ok(())
}

/// Excludes a concurrent `finchway keygen`, which does not take the daemon's lock.
pub fn lock_directory(path: &Path) -> Result<File, StorageError> {
    File::open(path)
        .and_then(|directory| directory.lock().map(|()| directory))
        .map_err(|cause| StorageError::from_io("lock", path, cause))
}

pub fn remove_temporary_files(directory: &Path) -> Result<(), StorageError> {
    let _lock = lock_directory(directory)?;
    let entries =
        fs::read_dir(directory).map_err(|cause| StorageError::from_io("list", directory, cause))?;
    for entry in entries.flatten() {
        if entry.file_name().to_str().is_some_and(is_temporary_name)
            && let Err(error) = fs::remove_file(entry.path())
        {
            tracing::warn!(path = ?entry.path(), "cannot remove a temporary file: {error}");
        }
    }
    Ok(())
}

fn is_temporary_name(file_name: &str) -> bool {
    file_name.starts_with('.') && file_name.ends_with(TEMPORARY_SUFFIX)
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
    replace_atomically(path, content).map_err(|cause| StorageError::from_io("write", path, cause))
}

/// Leaves a relative `path` relative, since the working directory's ancestors may be inaccessible.
fn replace_atomically(path: &Path, content: &[u8]) -> io::Result<()> {
    let directory = File::open(path.with_file_name("."))?;
    let name = path.file_name().unwrap_or_default().display();
    let temporary_path =
        path.with_file_name(format!(".{name}.{}{TEMPORARY_SUFFIX}", process::id()));
    // A killed process may have had the same identifier.
    let _ = fs::remove_file(&temporary_path);
    write_replacement(&temporary_path, path, content)
        .and_then(|()| fs::rename(&temporary_path, path))
        .inspect_err(|_| drop(fs::remove_file(&temporary_path)))?;
    directory.sync_all()
}

/// Copies the mode of an existing file at `path`, and its owner if this process may set that.
fn write_replacement(temporary_path: &Path, path: &Path, content: &[u8]) -> io::Result<()> {
    let mut options = File::options();
    options.write(true).create_new(true).mode(PRIVATE_FILE_MODE);
    let mut file = options.open(temporary_path)?;
    if let Some(previous) = fs::symlink_metadata(path).ok().filter(Metadata::is_file) {
        let _ = fchown(&file, Some(previous.uid()), Some(previous.gid()));
        file.set_permissions(previous.permissions())?;
    }
    give_to_directory_owner(&file, path);
    file.write_all(content)?;
    file.sync_all()
}

/// Writes the state file at `path` without the daemon's lock, and waits for the disk.
pub fn store_state<T: Serialize>(path: &Path, version: u32, state: &T) -> Result<(), StorageError> {
    write_file(path, &encode_state(path, version, state)?)
}

/// Reads the state file at `path` without the daemon's lock, or returns `None` if it is absent.
pub fn load_state<T: DeserializeOwned>(
    path: &Path,
    expected_version: u32,
) -> Result<Option<T>, StorageError> {
    decode_state(path, read_file(path)?, expected_version)
}

pub fn decode_state<T: DeserializeOwned>(
    path: &Path,
    content: Option<Vec<u8>>,
    expected_version: u32,
) -> Result<Option<T>, StorageError> {
    let Some(content) = content.map(Zeroizing::new) else {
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

pub fn encode_state<T: Serialize>(
    path: &Path,
    version: u32,
    state: &T,
) -> Result<Zeroizing<Vec<u8>>, StorageError> {
    serde_json::to_vec(&Envelope { version, state })
        .map(Zeroizing::new)
        .map_err(|cause| StorageError::from_io("encode", path, cause.into()))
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

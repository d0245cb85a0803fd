//! The program's view of the file system: its own `/run`, and none of the client's files.

use std::{
    collections::{BTreeMap, BTreeSet},
    env,
    fs::{self, DirBuilder, File},
    io,
    os::{
        fd::{AsRawFd, OwnedFd},
        unix::fs::{DirBuilderExt, FileTypeExt, MetadataExt},
    },
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use rustix::{
    fs::{Mode, OFlags},
    mount::{
        MountFlags, MountPropagationFlags, mount, mount_bind, mount_bind_recursive, mount_change,
    },
    process::geteuid,
};

use super::replacements::{REPLACEMENT_DIRECTORY, Replacements};

const RUN_DIRECTORY: &str = "/run";
/// Removable drives, and the programs of NixOS and Guix.
const KEPT_DIRECTORIES: [&str; 2] = ["/run/media", "/run/current-system"];

/// Call it in a new mount namespace. Also returns the host's sockets that the program may reach,
/// which include `allowed_sockets`.
pub fn hide_host_files(
    data_directory: &Path,
    allowed_sockets: &[PathBuf],
) -> Result<(Replacements, Vec<OwnedFd>)> {
    // The host's later mounts appear inside, and none of these appears outside.
    mount_change(
        "/",
        MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC,
    )
    .context(
        "cannot change the mounts of the new namespace; a security module such as AppArmor may \
         restrict user namespaces",
    )?;
    let default_sockets = list_default_sockets().flat_map(KeptPath::open);
    let mut sockets = Vec::from_iter(default_sockets.filter(|socket| is_socket(&socket.path)));
    for path in allowed_sockets {
        let socket = KeptPath::open(path.clone());
        sockets.push(socket.with_context(|| format!("cannot open --allow-socket {path:?}"))?);
    }
    let authority_file = env::var_os("XAUTHORITY").map(PathBuf::from);
    let other_paths = (authority_file.filter(|path| path.is_file()).into_iter())
        .chain(KEPT_DIRECTORIES.map(PathBuf::from));
    let other_paths = Vec::from_iter(other_paths.flat_map(KeptPath::open));
    let replacements = Replacements::list_files();
    let data_directory = &data_directory.canonicalize()?;

    // A file that the program saved there would be lost.
    mount_empty_directory(data_directory, MountFlags::RDONLY)?;
    mount_empty_directory(Path::new(RUN_DIRECTORY), MountFlags::empty())?;
    let runtime_directory = env::var_os("XDG_RUNTIME_DIR").map(PathBuf::from);
    for path in [PathBuf::from(REPLACEMENT_DIRECTORY)]
        .into_iter()
        .chain(runtime_directory)
    {
        if path.starts_with(RUN_DIRECTORY) {
            create_directory(&path, 0o700)?;
        }
    }
    let mut kept_paths = Vec::from_iter(other_paths.iter().chain(&sockets));
    // A directory precedes its entries.
    kept_paths.sort_by_key(|kept_path| &kept_path.path);
    for kept_path in kept_paths {
        (kept_path.restore()).with_context(|| format!("cannot keep {:?}", kept_path.path))?;
    }
    replacements.mount_files()?;
    protect_host_sockets(&sockets);
    leave_hidden_directory(data_directory)?;
    let descriptors = sockets.into_iter().map(|socket| socket.descriptor);
    Ok((replacements, descriptors.collect()))
}

/// Neither an ssh agent nor a Wayland compositor opens a connection for its clients.
fn list_default_sockets() -> impl Iterator<Item = PathBuf> {
    let runtime_directory = PathBuf::from(env::var_os("XDG_RUNTIME_DIR").unwrap_or_default());
    let display = env::var_os("WAYLAND_DISPLAY").map(|name| runtime_directory.join(name));
    (env::var_os("SSH_AUTH_SOCK").map(PathBuf::from).into_iter()).chain(display)
}

/// Makes each socket of the host a mount point, which cannot be deleted. gpg-agent replaces a socket
/// that it cannot reach, and the host's agent would then exit.
fn protect_host_sockets(allowed_sockets: &[KeptPath]) {
    let table = fs::read("/proc/thread-self/net/unix").unwrap_or_default();
    let table = String::from_utf8_lossy(&table);
    let paths = (table.lines()).filter_map(|line| Some(Path::new(&line[line.find(" /")? + 1..])));
    for path in BTreeSet::from_iter(paths) {
        if is_socket(path)
            && !allowed_sockets
                .iter()
                .any(|allowed| allowed.contains_path(path))
        {
            let _ = mount_bind(path, path);
        }
    }
}

/// Makes each directory among `files` a mount point, so that no socket can be moved or linked into it.
pub fn isolate_directories(files: &[OwnedFd]) -> io::Result<()> {
    for path in files
        .iter()
        .map(format_descriptor_path)
        .filter(|path| path.is_dir())
    {
        mount_bind_recursive(&path, &path)?;
    }
    // The working directory would stay on the mount below.
    match env::current_dir() {
        Ok(path) if is_same_file(&path, Path::new(".")).unwrap_or(false) => {
            env::set_current_dir(path)
        }
        _ => Ok(()),
    }
}

fn format_descriptor_path(descriptor: &OwnedFd) -> PathBuf {
    PathBuf::from(format!("/proc/self/fd/{}", descriptor.as_raw_fd()))
}

fn is_socket(path: &Path) -> bool {
    (path.metadata()).is_ok_and(|metadata| metadata.file_type().is_socket())
}

/// A working directory keeps referring to what a later mount has covered.
fn leave_hidden_directory(data_directory: &Path) -> Result<()> {
    // A deleted directory has no path, and no entries.
    let Ok(path) = env::current_dir() else {
        return Ok(());
    };
    let is_visible = if path.starts_with(data_directory) {
        env::set_current_dir(&path).is_ok()
    } else {
        // The run's own directory of that name would lose the files that the program saves.
        !path.starts_with(RUN_DIRECTORY) || is_same_file(&path, Path::new(".")).unwrap_or(false)
    };
    ensure!(
        is_visible,
        "the working directory {path:?} is hidden from the program; change to another"
    );
    Ok(())
}

pub fn is_same_file(path: &Path, other_path: &Path) -> io::Result<bool> {
    let (first, second) = (path.metadata()?, other_path.metadata()?);
    Ok((first.dev(), first.ino()) == (second.dev(), second.ino()))
}

fn mount_empty_directory(path: &Path, flags: MountFlags) -> Result<()> {
    let flags = flags | MountFlags::NOSUID | MountFlags::NODEV;
    mount("tmpfs", path, "tmpfs", flags, c"mode=755")
        .with_context(|| format!("cannot hide {path:?}"))
}

/// Leaves an existing directory as it is.
fn create_directory(path: &Path, mode: u32) -> io::Result<()> {
    fs::create_dir_all(path.parent().unwrap_or(path))?;
    DirBuilder::new().recursive(true).mode(mode).create(path)
}

/// Creates `path` if it has been hidden with its directory.
pub fn create_mount_point(path: &Path, is_directory: bool) -> io::Result<()> {
    match path.parent() {
        Some(parent) if !path.exists() && !is_directory => {
            fs::create_dir_all(parent)?;
            File::create(path).map(drop)
        }
        _ if is_directory => fs::create_dir_all(path),
        _ => Ok(()),
    }
}

/// A path of the host that stays reachable even if its directory is hidden.
struct KeptPath {
    /// As given, since it may lead through a symbolic link that is hidden.
    given_path: PathBuf,
    path: PathBuf,
    descriptor: OwnedFd,
    /// Of the user's own directories above both paths. gpg rejects a socket in one that is not private.
    parent_modes: BTreeMap<PathBuf, u32>,
}

impl KeptPath {
    fn open(given_path: PathBuf) -> io::Result<Self> {
        let path = given_path.canonicalize()?;
        let parents = [&path, &given_path].map(|path| path.ancestors().skip(1));
        let parent_modes = parents.into_iter().flatten().filter_map(|parent| {
            let metadata = parent.metadata().ok()?;
            (metadata.uid() == geteuid().as_raw())
                .then(|| (parent.to_owned(), metadata.mode() | 0o700))
        });
        Ok(Self {
            parent_modes: parent_modes.collect(),
            descriptor: rustix::fs::open(
                &given_path,
                OFlags::PATH | OFlags::CLOEXEC,
                Mode::empty(),
            )?,
            path,
            given_path,
        })
    }

    /// `path` may lead through symbolic links.
    fn contains_path(&self, path: &Path) -> bool {
        (path.canonicalize()).is_ok_and(|path| {
            (path.ancestors()).any(|path| is_same_file(path, &self.path).unwrap_or(false))
        })
    }

    fn restore(&self) -> io::Result<()> {
        let source = format_descriptor_path(&self.descriptor);
        for path in [&self.path, &self.given_path] {
            if !is_same_file(path, &source).unwrap_or(false) {
                let parents = self.parent_modes.iter();
                for (parent, &mode) in parents.filter(|(parent, _)| path.starts_with(parent)) {
                    create_directory(parent, mode)?;
                }
                create_mount_point(path, source.is_dir())?;
                mount_bind_recursive(&source, path)?;
            }
        }
        Ok(())
    }
}

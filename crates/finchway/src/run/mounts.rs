//! The program's view of the file system: its own resolver settings, and none of the host's Unix sockets.
//!
//! A network namespace does not cover those sockets. Through them, nscd, systemd-resolved, a running
//! browser or an ssh master would use the host's network on the program's behalf.

use std::{
    collections::HashSet,
    env,
    ffi::OsStr,
    fs::{self, DirBuilder, File},
    io,
    os::{
        fd::{AsRawFd, OwnedFd},
        unix::{
            ffi::OsStrExt,
            fs::{DirBuilderExt, FileTypeExt, MetadataExt},
        },
    },
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use rustix::{
    fs::{Mode, OFlags},
    mount::{
        MountFlags, MountPropagationFlags, mount, mount_bind, mount_bind_recursive, mount_change,
    },
    process::geteuid,
};

use super::network::RESOLVER_ADDRESS;

const RUN_DIRECTORY: &str = "/run";
/// Holds the files that replace the host's.
const REPLACEMENT_DIRECTORY: &str = "/run/finchway";
/// Removable drives, and the programs of NixOS and Guix.
const KEPT_DIRECTORIES: [&str; 2] = ["/run/media", "/run/current-system"];

/// ssh rejects an included file unless root or the user owns it, and a user namespace maps only the user.
const SSH_INCLUDE_DIRECTORY: &str = "/etc/ssh/ssh_config.d";
const SSH_POLICY_FILE: &str = "/etc/crypto-policies/back-ends/openssh.config";

/// Covers the host's sockets outside `/run` with `/dev/null`, and its resolver settings with the run's.
pub struct Masks {
    allowed_paths: Vec<PathBuf>,
    /// Each replaced path, and the file that covers it.
    replaced_files: Vec<(PathBuf, PathBuf)>,
}

/// Call it in a new mount namespace. `allowed_sockets` stay reachable.
pub fn hide_host_services(data_directory: &Path, allowed_sockets: &[PathBuf]) -> Result<Masks> {
    // The host's later mounts appear inside, and none of these appears outside.
    mount_change(
        "/",
        MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC,
    )
    .context(
        "cannot change the mounts of the new namespace; a security module such as AppArmor may \
         restrict user namespaces",
    )?;
    let mut kept_paths = Vec::from_iter(list_default_paths().flat_map(KeptPath::open));
    for path in allowed_sockets {
        let kept_path = KeptPath::open(path.clone());
        kept_paths.push(kept_path.with_context(|| format!("cannot open --allow-socket {path:?}"))?);
    }
    let replacements = list_replacements();

    // A file that the program saved there would be lost.
    mount_empty_directory(data_directory, MountFlags::RDONLY)?;
    mount_empty_directory(Path::new(RUN_DIRECTORY), MountFlags::empty())?;
    let runtime_directory = env::var_os("XDG_RUNTIME_DIR").map(PathBuf::from);
    for path in [PathBuf::from(REPLACEMENT_DIRECTORY)]
        .into_iter()
        .chain(runtime_directory)
    {
        if path.starts_with(RUN_DIRECTORY) {
            create_private_directory(&path)?;
        }
    }
    let mut replaced_files = Vec::new();
    for (index, (path, target, contents)) in replacements.into_iter().enumerate() {
        let source = Path::new(REPLACEMENT_DIRECTORY).join(index.to_string());
        replace_file(&target, &source, &contents)
            .with_context(|| format!("cannot replace {path:?}"))?;
        replaced_files.push((path, source));
    }
    for kept_path in &kept_paths {
        (kept_path.restore()).with_context(|| format!("cannot keep {:?}", kept_path.path))?;
    }
    let masks = Masks {
        replaced_files,
        allowed_paths: kept_paths
            .into_iter()
            .map(|kept_path| kept_path.path)
            .collect(),
    };
    masks.mask_new_sockets()?;
    Ok(masks)
}

/// Neither an ssh agent nor a Wayland compositor opens a connection for its clients.
fn list_default_paths() -> impl Iterator<Item = PathBuf> {
    let runtime_directory = PathBuf::from(env::var_os("XDG_RUNTIME_DIR").unwrap_or_default());
    let display = env::var_os("WAYLAND_DISPLAY").map(|name| runtime_directory.join(name));
    let paths = ["SSH_AUTH_SOCK", "XAUTHORITY"]
        .into_iter()
        .filter_map(env::var_os);
    (paths.map(PathBuf::from).chain(display)).chain(KEPT_DIRECTORIES.map(PathBuf::from))
}

/// Returns the path, the canonical path and the new contents of each file to replace, if the host has it.
fn list_replacements() -> Vec<(PathBuf, PathBuf, Vec<u8>)> {
    // Without `search`, resolvers would append the host's domain to names, and so show it to the exit.
    let resolver_config = format!("nameserver {RESOLVER_ADDRESS}\nsearch .\noptions ndots:0\n");
    let switch_config = fs::read_to_string("/etc/nsswitch.conf").unwrap_or_default();
    let lines = switch_config
        .lines()
        .filter(|line| !line.trim_start().starts_with("hosts"));
    let switch_config = Vec::from_iter(lines.chain(["hosts: files dns\n"])).join("\n");

    let ssh_entries = fs::read_dir(SSH_INCLUDE_DIRECTORY)
        .into_iter()
        .flatten()
        .flatten();
    let ssh_files = (ssh_entries
        .map(|entry| entry.path())
        .chain([SSH_POLICY_FILE.into()]))
    .filter(|path| {
        path.metadata()
            .is_ok_and(|metadata| metadata.uid() != geteuid().as_raw())
    })
    .filter_map(|path| fs::read(&path).ok().map(|contents| (path, contents)));
    [
        ("/etc/resolv.conf", resolver_config),
        ("/etc/nsswitch.conf", switch_config),
    ]
    .map(|(path, text)| (PathBuf::from(path), text.into_bytes()))
    .into_iter()
    .chain(ssh_files)
    .filter_map(|(path, contents)| Some((path.clone(), path.canonicalize().ok()?, contents)))
    .collect()
}

fn mount_empty_directory(path: &Path, flags: MountFlags) -> Result<()> {
    let flags = flags | MountFlags::NOSUID | MountFlags::NODEV;
    mount("tmpfs", path, "tmpfs", flags, c"mode=755")
        .with_context(|| format!("cannot hide {path:?}"))
}

fn create_private_directory(path: &Path) -> io::Result<()> {
    fs::create_dir_all(path.parent().unwrap_or(path))?;
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

/// Creates `path` if it has been hidden with its directory.
fn create_mount_point(path: &Path, is_directory: bool) -> io::Result<()> {
    match path.parent() {
        Some(parent) if !path.exists() && !is_directory => {
            fs::create_dir_all(parent)?;
            File::create(path).map(drop)
        }
        _ if is_directory => fs::create_dir_all(path),
        _ => Ok(()),
    }
}

fn replace_file(path: &Path, source: &Path, contents: &[u8]) -> io::Result<()> {
    fs::write(source, contents)?;
    // apt resolves names as another user, and ssh rejects a file that the group can write.
    rustix::fs::chmod(source, Mode::from(0o644))?;
    create_mount_point(path, false)?;
    Ok(mount_bind(source, path)?)
}

/// A path of the host that stays reachable even if its directory is hidden.
struct KeptPath {
    /// As given, since it may lead through a symbolic link that is hidden.
    given_path: PathBuf,
    path: PathBuf,
    descriptor: OwnedFd,
}

impl KeptPath {
    fn open(given_path: PathBuf) -> io::Result<Self> {
        Ok(Self {
            descriptor: rustix::fs::open(
                &given_path,
                OFlags::PATH | OFlags::CLOEXEC,
                Mode::empty(),
            )?,
            path: given_path.canonicalize()?,
            given_path,
        })
    }

    fn restore(&self) -> io::Result<()> {
        let source = PathBuf::from(format!("/proc/self/fd/{}", self.descriptor.as_raw_fd()));
        for path in [&self.path, &self.given_path] {
            if !path.exists() {
                create_mount_point(path, source.is_dir())?;
                mount_bind_recursive(&source, path)?;
            }
        }
        Ok(())
    }
}

impl Masks {
    /// The kernel removes a mount when the host replaces the file under it, as at a change of its network.
    pub fn restore_replacements(&self) -> Result<()> {
        let read_id = |path: &Path| {
            path.metadata()
                .map(|metadata| (metadata.dev(), metadata.ino()))
        };
        for (path, source) in &self.replaced_files {
            if let (Ok(current_id), Ok(source_id)) = (read_id(path), read_id(source))
                && current_id != source_id
                && let Err(error) = mount_bind(source, path)
                && error != rustix::io::Errno::NOENT
            {
                return Err(error).with_context(|| format!("cannot replace {path:?}"));
            }
        }
        Ok(())
    }

    /// Call it on a thread in the host's network namespace, whose list lacks the program's own sockets.
    pub fn mask_new_sockets(&self) -> Result<()> {
        let table =
            fs::read("/proc/thread-self/net/unix").context("cannot list the Unix sockets")?;
        for bound_path in
            HashSet::<_>::from_iter(table.split(|&byte| byte == b'\n').filter_map(parse_path))
        {
            // ssh binds a temporary name, and then removes its extension.
            let path = match bound_path.exists() {
                true => bound_path.to_owned(),
                false => bound_path.with_extension(""),
            };
            let is_socket = |path: &Path| {
                path.symlink_metadata()
                    .is_ok_and(|metadata| metadata.file_type().is_socket())
            };
            let is_allowed = |path: PathBuf| {
                self.allowed_paths
                    .iter()
                    .any(|allowed| path.starts_with(allowed))
            };
            if is_socket(&path)
                && !path.canonicalize().is_ok_and(is_allowed)
                && let Err(error) = mount_bind("/dev/null", &path)
                && is_socket(&path)
                // The socket has been replaced meanwhile, and the next call covers its successor.
                && error != rustix::io::Errno::NOENT
            {
                return Err(error).with_context(|| format!("cannot hide the socket {path:?}"));
            }
        }
        Ok(())
    }
}

/// Returns the absolute path in a `line` of `/proc/net/unix`. It follows seven columns.
fn parse_path(line: &[u8]) -> Option<&Path> {
    let start = line.iter().position(|byte| b"/@".contains(byte))?;
    // A socket that was bound through a descriptor has a path that means something else here.
    (line[..start].ends_with(b" ") && line[start] == b'/' && !line[start..].starts_with(b"/proc/"))
        .then(|| Path::new(OsStr::from_bytes(&line[start..])))
}

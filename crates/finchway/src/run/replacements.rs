//! The files that the program sees in place of the host's: its resolver settings, and ssh's.
//!
//! The kernel removes a mount when the host replaces the file under it, as at a change of its network.
//! The program can read the host's `resolv.conf` until the mount is back, so a lookup that follows
//! that file is refused. It would show the host's name server and search domain to an exit.

use std::{
    cell::RefCell,
    collections::{BTreeSet, HashSet},
    fs::{self, File},
    io,
    net::{IpAddr, SocketAddr},
    os::{fd::AsRawFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use rustix::{fs::Mode, mount::mount_bind, process::geteuid};
use tokio::signal::unix::{SignalKind, signal};

use super::{
    mounts::{create_mount_point, is_same_file},
    network::{DEFAULT_RESOLVER_ADDRESS, DNS_PORT, RESOLVER_ADDRESS},
};

/// Holds the files that replace the host's.
pub const REPLACEMENT_DIRECTORY: &str = "/run/finchway";
const RESOLVER_CONFIG_PATH: &str = "/etc/resolv.conf";

/// ssh rejects an included file unless root or the user owns it, and a user namespace maps only the user.
const SSH_INCLUDE_DIRECTORY: &str = "/etc/ssh/ssh_config.d";
const SSH_POLICY_FILE: &str = "/etc/crypto-policies/back-ends/openssh.config";

/// `DN_CREATE | DN_MULTISHOT` of `linux/fcntl.h`. The target of a rename counts as created.
const DIRECTORY_EVENTS: u32 = 0x8000_0004;

struct ReplacedFile {
    path: PathBuf,
    /// The canonical path at the start, unless the host had no such file.
    target: Option<PathBuf>,
    /// The file that covers it.
    source: PathBuf,
    contents: Vec<u8>,
}

pub struct Replacements {
    files: Vec<ReplacedFile>,
    /// Those of each `resolv.conf` of the host that the program may have read.
    host_name_servers: RefCell<HashSet<IpAddr>>,
}

impl Replacements {
    /// Call it while the host's `/run` is visible, since a file may be a link into it.
    pub fn list_files() -> Self {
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
        let files = [
            (RESOLVER_CONFIG_PATH, resolver_config),
            ("/etc/nsswitch.conf", switch_config),
        ]
        .map(|(path, text)| (PathBuf::from(path), text.into_bytes()))
        .into_iter()
        .chain(ssh_files)
        .enumerate()
        .map(|(index, (path, contents))| ReplacedFile {
            target: path.canonicalize().ok(),
            source: Path::new(REPLACEMENT_DIRECTORY).join(index.to_string()),
            path,
            contents,
        });
        Self {
            files: files.collect(),
            host_name_servers: RefCell::default(),
        }
    }

    pub fn mount_files(&self) -> Result<()> {
        self.files.iter().try_for_each(|file| {
            (file.mount()).with_context(|| format!("cannot replace {:?}", file.path))
        })
    }

    /// Covers each file again as soon as the host has replaced it.
    pub async fn follow_host_changes(&self) -> Result<()> {
        let mut changes = signal(SignalKind::io())?;
        let paths = (self.files.iter()).flat_map(|file| file.target.iter().chain([&file.path]));
        let directories = BTreeSet::from_iter(paths.filter_map(|path| path.parent()));
        let _watches = Vec::from_iter(directories.into_iter().flat_map(watch_directory));
        loop {
            self.restore_mounts()?;
            changes.recv().await;
        }
    }

    /// Returns whether the program may have `destination` from a `resolv.conf` of the host.
    pub fn is_host_name_server(&self, destination: SocketAddr) -> bool {
        destination.port() == DNS_PORT
            // The change may not have been reported yet.
            && (self.restore_mounts().is_err()
                || (self.host_name_servers.borrow()).contains(&destination.ip()))
    }

    fn restore_mounts(&self) -> Result<()> {
        for ReplacedFile { path, source, .. } in &self.files {
            if is_same_file(path, source).unwrap_or(true) {
                continue;
            }
            if path == Path::new(RESOLVER_CONFIG_PATH) {
                let contents = fs::read(path).unwrap_or_default();
                let addresses = parse_name_servers(&String::from_utf8_lossy(&contents));
                self.host_name_servers.borrow_mut().extend(addresses);
            }
            match mount_bind(source, path) {
                // The host has replaced the file again, which causes another call.
                Ok(()) | Err(rustix::io::Errno::NOENT) => {}
                Err(error) => {
                    return Err(error).with_context(|| format!("cannot replace {path:?}"));
                }
            }
        }
        Ok(())
    }
}

impl ReplacedFile {
    fn mount(&self) -> io::Result<()> {
        fs::write(&self.source, &self.contents)?;
        // apt resolves names as another user, and ssh rejects a file that the group can write.
        rustix::fs::chmod(&self.source, Mode::from(0o644))?;
        if let Some(target) = &self.target {
            create_mount_point(target, false)?;
            mount_bind(&self.source, target)?;
        }
        Ok(())
    }
}

/// Raises `SIGIO` at each new entry while the result is open. inotify would limit a user to 128 runs.
#[allow(unsafe_code)]
fn watch_directory(path: &Path) -> io::Result<File> {
    let directory = File::open(path)?;
    // SAFETY: The command takes an integer.
    let result = unsafe { libc::fcntl(directory.as_raw_fd(), libc::F_NOTIFY, DIRECTORY_EVENTS) };
    nix::errno::Errno::result(result)?;
    Ok(directory)
}

fn parse_name_servers(resolver_config: &str) -> Vec<IpAddr> {
    let addresses = Vec::from_iter(resolver_config.lines().filter_map(|line| {
        let value = line.trim_start().strip_prefix("nameserver")?.trim_start();
        value.split([' ', '\t', '%', '#', ';']).next()?.parse().ok()
    }));
    match addresses.is_empty() {
        true => vec![DEFAULT_RESOLVER_ADDRESS.into()],
        false => addresses,
    }
}

//! The package's check that a client or authority would start again. It runs beside the old daemon.

use std::{
    fs,
    io::ErrorKind,
    net::SocketAddr,
    os::unix::{self, fs::FileTypeExt},
    path::Path,
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use finchway_config::NodeKind;
use finchway_directory::Authority;
use finchway_storage::DataDirectory;
use finchway_transport::listener::bind_listener;
use prometheus_client::registry::Registry;
use rustix::{
    fs::{Access, access},
    process::geteuid,
};

use super::{Client, Daemon, Settings, create_runtime};
use crate::config::Config;

/// The column `st` of a listener in `/proc/net/tcp`.
const LISTEN_STATE: &str = "0A";

/// Call it as the daemon's user. A relay or endpoint is upgraded instead, which has its own check.
pub fn check_restart(kind: NodeKind, config_path: &Path) -> Result<()> {
    match kind {
        NodeKind::Client => run_dry_start::<Client>(config_path, |settings, addresses| {
            for address in &mut settings.socks_listen {
                addresses.add_address("socks_listen", *address)?;
                address.set_port(0);
            }
            // The old daemon still serves that path.
            if let Some(path) = settings.control_socket.take() {
                check_socket_path(&path)
                    .with_context(|| format!("cannot create control_socket {path:?}"))?;
            }
            Ok(())
        }),
        NodeKind::Directory => run_dry_start::<Authority>(config_path, |settings, addresses| {
            addresses.add_address("listen", settings.listen)?;
            settings.listen.set_port(0);
            Ok(())
        }),
        NodeKind::Relay | NodeKind::Endpoint => Ok(()),
    }
}

/// Runs the real start, which saves no state but a missing key. The daemon's tasks run only while a
/// client looks up relays' names. `replace_listeners` checks and replaces those of the old daemon.
fn run_dry_start<D: Daemon>(
    config_path: &Path,
    replace_listeners: impl FnOnce(&mut Settings<D>, &mut ListenAddresses) -> Result<()>,
) -> Result<()> {
    let (config, mut settings) = Config::<D::Config>::load(config_path)?;
    let path = &config.common.data_directory;
    DataDirectory::check_access(path)?;
    create_runtime(1)?.block_on(async {
        let mut addresses = ListenAddresses::default();
        if let Some(address) = config.common.metrics_listen {
            addresses.add_address("metrics_listen", address.0)?;
        }
        replace_listeners(&mut settings, &mut addresses)?;
        let data_directory = Arc::new(DataDirectory::open_read_only(path));
        (D::start(settings, data_directory, &mut Registry::default()).await).map(drop)
    })
}

fn check_socket_path(path: &Path) -> Result<()> {
    unix::net::SocketAddr::from_pathname(std::path::absolute(path)?)?;
    let is_other_file = fs::symlink_metadata(path).is_ok_and(|file| !file.file_type().is_socket());
    ensure!(!is_other_file, "the path exists and is not a socket");
    Ok(access(path.with_file_name("."), Access::WRITE_OK)?)
}

/// Those that have passed, each with its key. The old daemon's listeners keep them from being bound together.
#[derive(Default)]
struct ListenAddresses(Vec<(&'static str, SocketAddr)>);

impl ListenAddresses {
    fn add_address(&mut self, key: &'static str, address: SocketAddr) -> Result<()> {
        let includes_host = |first: SocketAddr, second: SocketAddr| {
            let (first, second) = (first.ip().to_canonical(), second.ip().to_canonical());
            first == second || (first.is_unspecified() && (first.is_ipv6() || second.is_ipv4()))
        };
        for &(other_key, other) in &self.0 {
            let is_same_port = address.port() != 0 && address.port() == other.port();
            ensure!(
                !(is_same_port && (includes_host(address, other) || includes_host(other, address))),
                "cannot listen on both {address} ({key}) and {other} ({other_key})"
            );
        }
        self.0.push((key, address));
        check_address(key, address)
    }
}

/// Fails unless `address` is free once this user's listeners have closed. The daemon's unit has a
/// capability for ports below 1024, which this process lacks.
fn check_address(key: &str, address: SocketAddr) -> Result<()> {
    let Err(error) = bind_listener(address) else {
        return Ok(());
    };
    let users = list_listener_users(address.port());
    let is_own = users.contains(&geteuid().as_raw());
    match error.kind() {
        ErrorKind::AddrInUse if is_own => Ok(()),
        ErrorKind::PermissionDenied if is_own || users.is_empty() => Ok(()),
        _ => Err(error).with_context(|| format!("cannot listen on {address} ({key})")),
    }
}

fn list_listener_users(port: u16) -> Vec<u32> {
    let tables = ["/proc/net/tcp", "/proc/net/tcp6"].map(fs::read_to_string);
    let suffix = format!(":{port:04X}");
    let parse_user = |line: &str| match Vec::from_iter(line.split_whitespace())[..] {
        [_, address, _, LISTEN_STATE, _, _, _, user, ..] if address.ends_with(&suffix) => {
            user.parse().ok()
        }
        _ => None,
    };
    let lines = tables.iter().flatten().flat_map(|table| table.lines());
    lines.filter_map(parse_user).collect()
}

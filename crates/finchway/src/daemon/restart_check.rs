//! The package's check that a client or authority would start again. It runs beside the old daemon.

use std::{fs, io::ErrorKind, net::SocketAddr, path::Path, sync::Arc};

use anyhow::{Context, Result};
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
        NodeKind::Client => run_dry_start::<Client>(config_path, |settings| {
            for address in &mut settings.socks_listen {
                check_address("socks_listen", *address)?;
                address.set_port(0);
            }
            // The old daemon still serves that path.
            if let Some(path) = settings.control_socket.take() {
                access(path.with_file_name("."), Access::WRITE_OK)
                    .with_context(|| format!("cannot create control_socket {path:?}"))?;
            }
            Ok(())
        }),
        NodeKind::Directory => run_dry_start::<Authority>(config_path, |settings| {
            check_address("listen", settings.listen)?;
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
    replace_listeners: impl FnOnce(&mut Settings<D>) -> Result<()>,
) -> Result<()> {
    let (config, mut settings) = Config::<D::Config>::load(config_path)?;
    let path = &config.common.data_directory;
    DataDirectory::check_access(path)?;
    create_runtime(1)?.block_on(async {
        if let Some(address) = config.common.metrics_listen {
            check_address("metrics_listen", address.0)?;
        }
        replace_listeners(&mut settings)?;
        let data_directory = Arc::new(DataDirectory::open_read_only(path));
        (D::start(settings, data_directory, &mut Registry::default()).await).map(drop)
    })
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

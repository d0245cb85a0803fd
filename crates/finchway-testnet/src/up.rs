//! `finchway testnet up`: a network of real daemons on loopback, for trying applications against.

mod arguments;
mod manifest;
mod network;

use std::{
    fs,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use signal_hook::{
    consts::{SIGCHLD, SIGINT, SIGTERM},
    iterator::Signals,
};

pub use self::arguments::UpArguments;
pub use self::manifest::{Manifest, ManifestEntry};
use self::network::Network;

const READY_TIMEOUT: Duration = Duration::from_secs(180);
const READY_POLL_INTERVAL: Duration = Duration::from_millis(25);

/// Runs the network until SIGINT or SIGTERM.
pub fn run_local_network(arguments: &UpArguments) -> Result<()> {
    arguments.check_endpoint_names()?;
    let mut signals = Signals::new([SIGINT, SIGTERM, SIGCHLD])?;
    let output_directory = &arguments.output_directory;
    let _lock = lock_directory(output_directory)?;
    let manifest_path = output_directory.join(Manifest::FILE_NAME);
    // The file signals readiness, so that of an earlier network must not be visible.
    let _ = fs::remove_file(&manifest_path);

    let start_time = Instant::now();
    let mut network = Network::start(arguments)?;
    if !wait_until_ready(&mut network, &mut signals)? {
        return Ok(());
    }
    network.start_clients()?;
    if !wait_until_ready(&mut network, &mut signals)? {
        return Ok(());
    }
    let manifest = network.create_manifest();
    manifest.write_file(&manifest_path)?;
    println!(
        "{manifest}\nNodes and addresses: {}",
        manifest_path.display()
    );
    tracing::info!("ready after {:.1?}; stop with Ctrl-C", start_time.elapsed());

    for _ in signals.forever().take_while(|&signal| signal == SIGCHLD) {
        network.reap_exited_nodes();
    }
    Ok(())
}

/// Returns `false` if SIGINT or SIGTERM arrives first.
fn wait_until_ready(network: &mut Network, signals: &mut Signals) -> Result<bool> {
    let start_time = Instant::now();
    while let Some(node) = network.find_unready_node()? {
        if signals.pending().any(|signal| signal != SIGCHLD) {
            return Ok(false);
        }
        if start_time.elapsed() > READY_TIMEOUT {
            bail!(
                "{} is not ready after {READY_TIMEOUT:?}:\n{}",
                node.name,
                node.read_log_tail()
            );
        }
        thread::sleep(READY_POLL_INTERVAL);
    }
    Ok(true)
}

fn lock_directory(path: &Path) -> Result<fs::File> {
    let directory = fs::create_dir_all(path)
        .and_then(|()| fs::File::open(path))
        .with_context(|| format!("cannot create output directory {}", path.display()))?;
    directory
        .try_lock()
        .ok()
        .with_context(|| format!("another test network is running in {}", path.display()))?;
    Ok(directory)
}

//! `finchway testnet up`: a network of real daemons on loopback, for trying applications against.

mod manifest;
mod network;

use std::{
    collections::HashSet,
    fs,
    path::{Path, PathBuf},
    str::FromStr,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use clap::{error::ErrorKind, value_parser};
use finchway_config::{Address, Rate};
use finchway_scheduler::SchedulerKind;
use signal_hook::{
    consts::{SIGCHLD, SIGINT, SIGTERM},
    iterator::Signals,
};

pub use self::manifest::{Manifest, ManifestEntry};
use self::network::Network;

const READY_TIMEOUT: Duration = Duration::from_secs(180);
const READY_POLL_INTERVAL: Duration = Duration::from_millis(25);

#[derive(Debug, clap::Args)]
pub struct UpArguments {
    /// Where to write testnet.json and each node's configuration, data and log
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
    /// Number of relays, a third in each role
    #[arg(long = "relays", value_name = "N", default_value_t = 9, value_parser = value_parser!(u16).range(3..=5000))]
    relay_count: u16,
    /// Number of clients
    #[arg(long = "clients", value_name = "N", default_value_t = 1, value_parser = value_parser!(u16).range(..=1000))]
    client_count: u16,
    /// Number of directory authorities
    #[arg(long = "authorities", value_name = "N", default_value_t = 1, value_parser = value_parser!(u16).range(1..=15))]
    authority_count: u16,
    /// Each relay's bandwidth_rate, such as "50 Mbit/s"
    #[arg(long, value_name = "RATE", value_parser = parse_bandwidth_rate)]
    bandwidth_rate: Option<Rate>,
    /// Every node's scheduler: paced (the default), kist or fifo
    #[arg(long, value_name = "NAME")]
    scheduler: Option<SchedulerKind>,
    /// Start an endpoint that forwards NAME.finch to the service at ADDRESS; repeatable
    #[arg(long = "endpoint", value_name = "NAME=ADDRESS")]
    endpoints: Vec<EndpointArgument>,
}

impl UpArguments {
    fn check_endpoint_names(&self) -> Result<(), clap::Error> {
        let mut names = HashSet::new();
        for EndpointArgument { name, .. } in &self.endpoints {
            if !names.insert(name.to_ascii_lowercase()) {
                let message = format!("--endpoint names {name} more than once\n");
                return Err(clap::Error::raw(ErrorKind::ValueValidation, message));
            }
        }
        Ok(())
    }
}

fn parse_bandwidth_rate(text: &str) -> Result<Rate> {
    let (rate, minimum) = (text.parse()?, Rate::MIN_FOR_NODE);
    ensure!(minimum <= rate, "expected at least {minimum}");
    Ok(rate)
}

#[derive(Clone, Debug)]
struct EndpointArgument {
    name: String,
    forward: Address,
}

impl FromStr for EndpointArgument {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, address) = text
            .split_once('=')
            .context("expected a value such as git=127.0.0.1:22")?;
        let is_label_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
        ensure!(
            (1..=63).contains(&name.len()) && name.bytes().all(is_label_byte),
            "NAME must be 1 to 63 letters, digits, hyphens or underscores"
        );
        let forward: Address = address.parse()?;
        ensure!(forward.0.port() != 0, "the port of ADDRESS must not be 0");
        Ok(Self {
            name: name.to_owned(),
            forward,
        })
    }
}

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

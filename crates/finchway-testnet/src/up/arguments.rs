//! The command line of `testnet up`.

use std::{collections::HashSet, path::PathBuf, str::FromStr};

use anyhow::{Context, Result, ensure};
use clap::{error::ErrorKind, value_parser};
use finchway_config::{Address, Rate};
use finchway_scheduler::SchedulerKind;

#[derive(Debug, clap::Args)]
pub struct UpArguments {
    /// Where to write testnet.json and each node's configuration, data and log
    #[arg(long, value_name = "DIR")]
    pub(super) output_directory: PathBuf,
    /// Number of relays, a third in each role
    #[arg(long = "relays", value_name = "N", default_value_t = 9, value_parser = value_parser!(u16).range(3..=5000))]
    pub(super) relay_count: u16,
    /// Number of clients
    #[arg(long = "clients", value_name = "N", default_value_t = 1, value_parser = value_parser!(u16).range(..=1000))]
    pub(super) client_count: u16,
    /// Number of directory authorities
    #[arg(long = "authorities", value_name = "N", default_value_t = 1, value_parser = value_parser!(u16).range(1..=15))]
    pub(super) authority_count: u16,
    /// Each relay's bandwidth_rate, such as "50 Mbit/s"
    #[arg(long, value_name = "RATE", value_parser = parse_bandwidth_rate)]
    pub(super) bandwidth_rate: Option<Rate>,
    /// Every node's scheduler: paced (the default), kist or fifo
    #[arg(long, value_name = "NAME")]
    pub(super) scheduler: Option<SchedulerKind>,
    /// Start an endpoint that forwards NAME.finch to the service at ADDRESS; repeatable
    #[arg(long = "endpoint", value_name = "NAME=ADDRESS")]
    pub(super) endpoints: Vec<EndpointArgument>,
}

impl UpArguments {
    pub(super) fn check_endpoint_names(&self) -> Result<(), clap::Error> {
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
pub(super) struct EndpointArgument {
    pub(super) name: String,
    pub(super) forward: Address,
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

//! `finchway serve` and `finchway service-key`, which act on a running client.

use std::{
    collections::BTreeMap,
    io::{BufRead, BufReader},
};

use anyhow::{Context, Result, anyhow, bail};
use clap::{ArgGroup, Args, error::ErrorKind};
use finchway_config::Address;
use finchway_directory::hidden::{
    ClientPublicKey, KeyAssignment, KeyName, ServiceName, load_or_create_client_key,
};
use finchway_relay::AuthorizedClients;
use serde::{Deserialize, Serialize};

use crate::{
    cli::print_result,
    config::{ServiceEntry, ServicePort},
    status::{ClientSelector, Request, fetch_response, open_session},
};

#[derive(Debug, Args)]
#[command(group = ArgGroup::new("audience").required(true))]
pub struct ServeArguments {
    #[command(flatten)]
    client: ClientSelector,
    /// Admit everybody who knows the hostname
    #[arg(long, group = "audience")]
    public: bool,
    /// Admit the client that has this key, as `finchway service-key` prints it. Repeatable
    #[arg(long, group = "audience", value_name = "KEY", num_args = 1.., value_parser = parse_operand)]
    allow: Vec<Operand>,
    /// Keep the service's key, and so its hostname, under this name
    #[arg(long)]
    name: Option<KeyName>,
    /// A port of the hostname and the address that it leads to, such as 22=127.0.0.1:22
    #[arg(value_name = "PORT=ADDRESS", value_parser = parse_mapping)]
    ports: Vec<(ServicePort, Address)>,
}

/// A value after `--allow`, which takes several keys and so also the ports that follow them.
#[derive(Clone, Debug)]
enum Operand {
    Key(ClientPublicKey),
    Mapping((ServicePort, Address)),
}

#[derive(Debug, Args)]
pub struct ServiceKeyArguments {
    #[command(flatten)]
    client: ClientSelector,
    /// The name under which the key is kept. Use one key for each service
    name: KeyName,
    /// Make the running client use the key for this service from now on
    #[arg(long, value_name = "HOSTNAME")]
    use_for: Option<ServiceName>,
    /// Open that service to all programs, including those that a web page can direct
    #[arg(long, requires = "use_for")]
    allow_any_program: bool,
}

/// A line with which the client answers [`Request::Serve`].
#[derive(PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ServeEvent {
    Rejected(String),
    /// Why the service is not reachable.
    Problem(String),
    Published(ServiceName),
}

fn parse_mapping(text: &str) -> Result<(ServicePort, Address), String> {
    let (port, address) = text
        .split_once('=')
        .ok_or("expected PORT=ADDRESS, such as 22=127.0.0.1:22")?;
    let address = address.parse::<Address>();
    Ok((port.parse()?, address.map_err(|error| error.to_string())?))
}

fn parse_operand(text: &str) -> Result<Operand, String> {
    if text.contains('=') {
        return parse_mapping(text).map(Operand::Mapping);
    }
    let key = text.parse::<ClientPublicKey>();
    key.map(Operand::Key).map_err(|error| error.to_string())
}

impl ServeArguments {
    fn create_entry(&self) -> Result<ServiceEntry, String> {
        let (mut keys, mut mappings) = (Vec::new(), self.ports.clone());
        for operand in &self.allow {
            match operand {
                Operand::Key(key) => keys.push(*key),
                Operand::Mapping(mapping) => mappings.push(*mapping),
            }
        }
        let mut ports = BTreeMap::new();
        for (port, address) in mappings {
            if ports.insert(port, address).is_some() {
                return Err(format!("port {} is given twice", port.0));
            }
        }
        if ports.is_empty() {
            return Err("expected at least one PORT=ADDRESS, such as 22=127.0.0.1:22".to_owned());
        }
        let authorized_clients = match (self.public, keys.is_empty()) {
            (true, _) => AuthorizedClients::Everyone,
            (false, true) => return Err("--allow requires a KEY".to_owned()),
            (false, false) => AuthorizedClients::Listed(keys.into_iter().collect()),
        };
        let entry = ServiceEntry {
            name: self.name.clone(),
            ports,
            authorized_clients,
        };
        entry.validate().map(|()| entry)
    }
}

/// The client serves for as long as this process keeps its connection, so any signal withdraws it.
pub fn run_serve(arguments: ServeArguments) -> Result<()> {
    let entry = (arguments.create_entry())
        .map_err(|cause| clap::Error::raw(ErrorKind::ValueValidation, cause + "\n"))?;
    let data_directory = arguments.client.find_data_directory()?;
    let connection = open_session(&data_directory, Request::Serve(entry))?;
    let mut is_printed = false;
    for line in BufReader::new(connection).lines().map_while(Result::ok) {
        match serde_json::from_str(&line).context("cannot parse the client's answer")? {
            ServeEvent::Rejected(cause) => bail!(cause),
            ServeEvent::Problem(cause) => tracing::info!("the service is not reachable: {cause}"),
            ServeEvent::Published(_) if is_printed => tracing::info!("the service is reachable"),
            ServeEvent::Published(hostname) => {
                print_result(&hostname.to_string())?;
                is_printed = true;
            }
        }
    }
    bail!("the service has ended, because the client has stopped or is another version")
}

pub fn run_service_key(arguments: ServiceKeyArguments) -> Result<()> {
    let data_directory = arguments.client.find_data_directory()?;
    let key = load_or_create_client_key(&data_directory, &arguments.name)?;
    if let Some(hostname) = arguments.use_for {
        let assignment = KeyAssignment {
            key_name: arguments.name,
            allow_any_program: arguments.allow_any_program,
        };
        let request = Request::AssignKey(hostname, assignment);
        let rejection: Option<String> = fetch_response(&data_directory, request)?;
        rejection.map_or(Ok(()), |cause| Err(anyhow!(cause)))?;
    }
    Ok(print_result(
        &ClientPublicKey(key.get_public_key()).to_string(),
    )?)
}

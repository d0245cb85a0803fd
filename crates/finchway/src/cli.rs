//! The command line. Help, man pages and shell completions are all generated from these types.

use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result};
use clap::{ArgGroup, Args, CommandFactory, Parser, Subcommand};
use clap_complete::Shell;
use finchway_config::{Address, NodeKind};
use finchway_directory::Authority;
use finchway_relay::{Endpoint, Relay};
use finchway_storage::load_or_create_identity_key;
use tracing::level_filters::LevelFilter;

use crate::{
    config::{DEFAULT_SOCKS_LISTEN, format_effective_config, write_user_config},
    connect::{ConnectArguments, run_connect},
    daemon::{
        CheckHandoverArguments, Client, UpgradeArguments, check_handover, check_restart,
        request_upgrade, run_daemon,
    },
    network::{format_network_file, sign_network_file},
    run::{RunArguments, run_program},
    serve::{ServeArguments, ServiceKeyArguments, run_serve, run_service_key},
    status::{
        ClientSelector, DaemonSelector, format_relays, format_status, format_streams,
        request_new_identity, request_reload, run_top,
    },
    testnet::{DemoArguments, TestnetArguments, run_demo, run_testnet},
    window_helper::run_window_helper,
};

/// An onion relay network that keeps interactive traffic fast under load
#[derive(Debug, Parser)]
#[command(name = "finchway", version, max_term_width = 100)]
#[command(
    after_help = "Exit status: 0 success, 1 a failed run or check, 2 bad usage or configuration."
)]
pub struct Arguments {
    #[command(subcommand)]
    pub command: Command,
    /// Least severe level to log to standard error: off, error, warn, info, debug or trace
    #[arg(long, global = true, value_name = "LEVEL", default_value = "info")]
    #[arg(
        env = "FINCHWAY_LOG_LEVEL",
        hide_env_values = true,
        display_order = 100
    )]
    pub log_level: LevelFilter,
}

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Compare idle and loaded latency of each scheduler on a local network
    ///
    /// Takes about a minute, and needs neither root nor configuration.
    Demo(DemoArguments),
    /// Run a relay
    ///
    /// SIGHUP reloads the configuration. SIGTERM tells clients to move their streams and exits
    /// once they have, or after shutdown_timeout. SIGINT exits at once.
    Relay(ConfigArgument),
    /// Run a SOCKS5 and HTTP CONNECT proxy that carries streams over three relays
    Client(ClientArguments),
    /// Run a directory authority
    Directory(ConfigArgument),
    /// Terminate streams beside a service, so that they survive the loss of any relay
    Endpoint(ConfigArgument),
    /// Restore the TCP windows of the sockets that an exit passes to it
    ///
    /// Needs CAP_NET_ADMIN, CAP_NET_BIND_SERVICE, and a listening Unix socket as standard input.
    /// The package's finchway-window-helper.socket starts it when an exit connects.
    WindowHelper,
    /// Create a data directory and its key if absent, and print the public identity
    Keygen {
        /// The node's data_directory
        #[arg(long, value_name = "DIR")]
        data_directory: PathBuf,
    },
    /// Check a configuration file and print the effective settings
    CheckConfig {
        /// The daemon that the file is for
        kind: NodeKind,
        /// The configuration file
        file: PathBuf,
        /// Also check the data files and ports of a running client or authority, for the package
        #[arg(long, hide = true)]
        restart: bool,
    },
    /// Carry one stream on standard input and output, for ssh's ProxyCommand
    ///
    /// The stream has a circuit of its own. The end of standard input closes only the sending
    /// direction. The exit status is 0 once both directions have ended, and 1 after a reset.
    Connect(ConnectArguments),
    /// Run a program whose only network is a running client
    ///
    /// The program needs no proxy settings, and this command no root. Its TCP connections, UDP and
    /// name lookups go through Finchway, on circuits of their own, and everything else fails. The
    /// exit status is the program's. A signal that ends the program ends this command too.
    Run(RunArguments),
    /// Publish a hidden service through a running client
    ///
    /// Prints the hostname, LABEL.finch, once the service is reachable, and serves until it is
    /// stopped. The machine needs no public address or port.
    Serve(ServeArguments),
    /// Create a client's key for a private hidden service if absent, and print its public half
    ///
    /// Give that to the service's operator, for `finchway serve --allow` or authorized_clients.
    ServiceKey(ServiceKeyArguments),
    /// Print the state of a running daemon
    Status {
        #[command(flatten)]
        daemon: DaemonSelector,
        /// Print everything that the daemon reports, as JSON
        #[arg(long)]
        json: bool,
    },
    /// List a running client's streams, with their destinations and paths
    Streams {
        #[command(flatten)]
        client: ClientSelector,
        /// Print every field, as JSON
        #[arg(long)]
        json: bool,
    },
    /// Make a running client's new streams take new paths
    ///
    /// Open streams continue, and the guards stay. Close a program's connections and clear its
    /// cookies too, or it still links its old and new activity.
    NewIdentity(ClientSelector),
    /// Show the state of a running daemon live
    Top(DaemonSelector),
    /// List the relays in a running node's directory
    Relays {
        #[command(flatten)]
        daemon: DaemonSelector,
        /// Print every field, as JSON
        #[arg(long)]
        json: bool,
    },
    /// Make a running daemon apply its configuration file, and report the result
    ///
    /// The effect is that of SIGHUP. The exit status is 2 if the daemon rejects the file.
    Reload(DaemonSelector),
    /// Replace the program of a running relay or endpoint, and keep its streams
    ///
    /// The command ends once the new program serves. If that rejects the configuration or the
    /// streams' state, the old one continues.
    Upgrade(UpgradeArguments),
    #[command(hide = true)]
    CheckHandover(CheckHandoverArguments),
    /// Share a network's authorities, or replace them
    #[command(subcommand)]
    Network(NetworkCommand),
    /// Run test networks on this machine
    #[command(arg_required_else_help = cfg!(feature = "testnet"))]
    Testnet(TestnetArguments),
    /// Write man pages and shell completions
    GenerateAssets {
        /// Where to create the directories man and completions
        #[arg(long, value_name = "DIR")]
        output_directory: PathBuf,
    },
}

#[derive(Debug, Subcommand)]
pub enum NetworkCommand {
    /// Print the network file with the authorities that a node has adopted
    Show {
        #[command(flatten)]
        config: ConfigArgument,
        /// Add guards that the running node knows, from which clients with reachable_ports start
        #[arg(long)]
        caches: bool,
    },
    /// Sign a network file as the successor of the present one, with an authority's key
    ///
    /// Edit the authorities in a copy of the network file, and have a majority of the present
    /// authorities sign it in turn. Once one of them has loaded it, all nodes adopt it while running.
    Sign {
        #[command(flatten)]
        config: ConfigArgument,
        /// The new network file, which is rewritten with the signature
        file: PathBuf,
    },
}

#[derive(Debug, Args)]
pub struct ConfigArgument {
    /// The daemon's configuration file
    #[arg(long = "config", value_name = "FILE")]
    pub path: PathBuf,
}

#[derive(Debug, Args)]
#[command(group = ArgGroup::new("source").required(true))]
pub struct ClientArguments {
    /// The client's configuration file
    #[arg(long, value_name = "FILE", group = "source")]
    config: Option<PathBuf>,
    /// Join the network of this network file, with default settings and the data in ~/.local/state/finchway
    #[arg(long, value_name = "FILE", group = "source")]
    network: Option<PathBuf>,
    /// With --network, an address for the proxy. Repeatable
    #[arg(long, value_name = "ADDRESS", conflicts_with = "config", default_values_t = [DEFAULT_SOCKS_LISTEN])]
    socks_listen: Vec<Address>,
}

impl ClientArguments {
    fn prepare_config(self) -> Result<PathBuf> {
        match self.network {
            Some(network_file) => write_user_config(&network_file, &self.socks_listen),
            None => self.config.context("expected --config or --network"),
        }
    }
}

pub fn run_command(command: Command) -> Result<ExitCode> {
    match command {
        Command::Demo(arguments) => return run_demo(arguments),
        Command::Relay(config) => run_daemon::<Relay>(&config.path)?,
        Command::Client(arguments) => run_daemon::<Client>(&arguments.prepare_config()?)?,
        Command::Directory(config) => run_daemon::<Authority>(&config.path)?,
        Command::Endpoint(config) => run_daemon::<Endpoint>(&config.path)?,
        Command::WindowHelper => run_window_helper()?,
        Command::Keygen { data_directory } => {
            let identity = load_or_create_identity_key(&data_directory)?.get_identity();
            print_result(&identity.to_string())?;
        }
        Command::CheckConfig {
            kind,
            file,
            restart,
        } => {
            print_result(&format_effective_config(kind, &file)?)?;
            if restart {
                check_restart(kind, &file)?;
            }
        }
        Command::Connect(arguments) => run_connect(&arguments)?,
        Command::Run(arguments) => return run_program(arguments),
        Command::Serve(arguments) => run_serve(arguments)?,
        Command::ServiceKey(arguments) => run_service_key(arguments)?,
        Command::Status { daemon, json } => {
            print_result(&format_status(&daemon.find_data_directory()?, json)?)?
        }
        Command::Streams { client, json } => {
            print_result(&format_streams(&client.find_data_directory()?, json)?)?
        }
        Command::NewIdentity(client) => request_new_identity(&client.find_data_directory()?)?,
        Command::Top(daemon) => run_top(&daemon.find_data_directory()?)?,
        Command::Relays { daemon, json } => {
            print_result(&format_relays(&daemon.find_data_directory()?, json)?)?
        }
        Command::Reload(daemon) => request_reload(&daemon.find_config_path()?)?,
        Command::Upgrade(arguments) => print_result(&request_upgrade(arguments)?)?,
        Command::CheckHandover(arguments) => print_result(&check_handover(arguments)?)?,
        Command::Network(NetworkCommand::Show { config, caches }) => {
            print_result(&format_network_file(&config.path, caches)?)?
        }
        Command::Network(NetworkCommand::Sign { config, file }) => {
            print_result(&sign_network_file(&config.path, &file)?)?
        }
        Command::Testnet(arguments) => return run_testnet(arguments),
        Command::GenerateAssets { output_directory } => generate_assets(&output_directory)
            .with_context(|| format!("cannot write to {}", output_directory.display()))?,
    }
    Ok(ExitCode::SUCCESS)
}

/// Unlike `println!`, this does not panic when standard output is closed or its disk is full.
pub fn print_result(text: &str) -> io::Result<()> {
    writeln!(io::stdout(), "{}", text.trim_end())
}

fn generate_assets(output_directory: &Path) -> io::Result<()> {
    let [man_directory, completion_directory] =
        ["man", "completions"].map(|name| output_directory.join(name));
    fs::create_dir_all(&man_directory)?;
    fs::create_dir_all(&completion_directory)?;
    for shell in [Shell::Bash, Shell::Zsh, Shell::Fish] {
        clap_complete::generate_to(
            shell,
            &mut Arguments::command(),
            "finchway",
            &completion_directory,
        )?;
    }
    clap_mangen::generate_to(Arguments::command(), man_directory)
}

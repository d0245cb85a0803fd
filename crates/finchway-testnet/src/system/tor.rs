//! Runs a private Tor network on a scenario's topology, for comparison.
//!
//! The sandbox has no route to the Internet, and the configuration replaces Tor's built-in
//! authorities and fallback directories.

use std::fs;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;

use anyhow::{Context, Result};

use super::daemon::{Daemon, list_allowed_relays, select_daemons};
use crate::experiment::{Experiment, System, derive_service_key};
use crate::network::Port;
use crate::scenario::{NodeKind, Role};

/// Conflux needs two disjoint paths, which a pinned path does not offer.
const COMMON_OPTIONS: &str = "\
TestingTorNetwork 1
UseDefaultFallbackDirs 0
AssumeReachable 1
ConfluxEnabled 0
ServerDNSDetectHijacking 0
";

/// `ConsensusParams` enables congestion control and circuit priority as on the public network.
/// Every relay gets the Guard, Fast and Stable flags, without which clients ignore a pinned guard.
const AUTHORITY_OPTIONS: &str = "\
AuthoritativeDirectory 1
V3AuthoritativeDirectory 1
ContactInfo none
TestingV3AuthInitialVotingInterval 6
TestingV3AuthInitialVoteDelay 2
TestingV3AuthInitialDistDelay 2
V3AuthVotingInterval 20
V3AuthVoteDelay 2
V3AuthDistDelay 2
TestingDirAuthVoteGuard *
TestingDirAuthVoteHSDir *
AuthDirFastGuarantee 1
AuthDirVoteStableGuaranteeMinUptime 0
ConsensusParams cc_alg=2 CircuitPriorityHalflifeMsec=30000
";

/// Lets a client build hundreds of circuits at once without abandoning the slow ones.
const CLIENT_OPTIONS: &str = "\
MaxClientCircuitsPending 1024
LearnCircuitBuildTimeout 0
";

const KEY_FILE_HEADER: &[u8; 32] = b"== ed25519v1-secret: type0 ==\0\0\0";

const CONSENSUS_FILE: &str = "data/cached-microdesc-consensus";
const INSTALLATION_HINT: &str = "cannot generate Tor's keys; is the `tor` package installed?";

pub(super) fn start_network(daemons: &mut [Daemon], experiment: &Experiment) -> Result<()> {
    configure_daemons(daemons, experiment)?;
    select_daemons(daemons, NodeKind::Authority).try_for_each(Daemon::start)?;
    select_daemons(daemons, NodeKind::Relay).try_for_each(Daemon::start)?;
    let router_count = daemons.iter().filter(|daemon| is_router(daemon)).count();
    let mut cache_directory = PathBuf::new();
    for authority in select_daemons(daemons, NodeKind::Authority) {
        cache_directory = authority.node.directory.clone();
        authority.wait_until("listing every relay", |daemon| {
            read_node_file(daemon, CONSENSUS_FILE)
                .matches("\nr ")
                .count()
                == router_count
        })?;
    }
    // Starting with the authority's documents skips Tor's download backoff of up to a minute.
    // A relay needs only the directory: so small a network may have no path for its own circuits.
    // Tor skips the message of any bootstrap stage that it passes quickly.
    for (kind, ready_messages) in [
        (
            NodeKind::Relay,
            &["(enough_dirinfo)", "(circuit_create)", "(done)"][..],
        ),
        (NodeKind::Service, &["(done)"]),
        (NodeKind::Client, &["(done)"]),
    ] {
        for daemon in select_daemons(daemons, kind) {
            daemon.node.kill();
            for path in [
                CONSENSUS_FILE,
                "data/cached-certs",
                "data/cached-microdescs.new",
            ] {
                fs::copy(cache_directory.join(path), daemon.node.directory.join(path))?;
            }
            daemon.start()?;
        }
        for daemon in select_daemons(daemons, kind) {
            daemon.wait_until("bootstrapped", |daemon| {
                let log = read_node_file(daemon, "log");
                ready_messages.iter().any(|message| log.contains(message))
            })?;
        }
    }
    Ok(())
}

fn is_router(daemon: &Daemon) -> bool {
    matches!(daemon.get_kind(), NodeKind::Authority | NodeKind::Relay)
}

/// Writes the service's key, and returns the options that publish it.
fn configure_service(daemon: &Daemon, seed: u64) -> Result<String> {
    let directory = daemon.node.directory.join("data/service");
    fs::DirBuilder::new().mode(0o700).create(&directory)?;
    let key = derive_service_key(seed, &daemon.node.name);
    let content = [&KEY_FILE_HEADER[..], key.as_expanded_bytes()].concat();
    fs::write(directory.join("hs_ed25519_secret_key"), content)?;
    let address = daemon.host.get_socket_address(Port::LoadServer);
    let port = address.port();
    Ok(format!(
        "HiddenServiceDir {directory:?}\nHiddenServicePort {port} {address}\n"
    ))
}

fn configure_daemons(daemons: &mut [Daemon], experiment: &Experiment) -> Result<()> {
    let fingerprints = daemons
        .iter()
        .map(generate_router_keys)
        .collect::<Result<Vec<_>>>()?;
    let mut common_options = COMMON_OPTIONS.to_owned();
    if experiment.system == System::TorTuned {
        common_options += "KISTSockBufSizeFactor 0\n";
    }
    for (daemon, fingerprint) in daemons.iter().zip(&fingerprints) {
        if daemon.get_kind() == NodeKind::Authority {
            common_options += &format!(
                "DirAuthority orport={} v3ident={} {} {fingerprint}\n",
                Port::Relay as u16,
                generate_authority_keys(daemon)?,
                daemon.host.get_socket_address(Port::Directory),
            );
        }
    }
    for index in 0..daemons.len() {
        let options = match daemons[index].get_kind() {
            NodeKind::Client => format_client_options(&daemons[index], daemons, &fingerprints),
            NodeKind::Service => {
                format_client_options(&daemons[index], daemons, &fingerprints)
                    + &configure_service(&daemons[index], experiment.seed)?
            }
            _ => format_router_options(&daemons[index]),
        };
        let node = &mut daemons[index].node;
        let path = node.directory.join("torrc");
        let data_directory = node.directory.join("data");
        fs::write(
            &path,
            format!("DataDirectory {data_directory:?}\n{common_options}{options}"),
        )?;
        node.command = ["tor", "--defaults-torrc", "/dev/null", "-f"]
            .map(Into::into)
            .into();
        node.command.push(path.into());
    }
    Ok(())
}

fn format_router_options(Daemon { host, .. }: &Daemon) -> String {
    let address = host.get_socket_address(Port::Relay);
    let options = format!("SocksPort 0\nAddress {}\nORPort {address}\n", host.address);
    if host.node.group.kind == NodeKind::Authority {
        format!(
            "{options}{AUTHORITY_OPTIONS}DirPort {}\n",
            host.get_socket_address(Port::Directory)
        )
    } else if host.node.group.roles.contains(&Role::Exit) {
        options + "ExitRelay 1\nExitPolicy accept *:*\n"
    } else {
        options
    }
}

fn format_client_options(client: &Daemon, daemons: &[Daemon], fingerprints: &[String]) -> String {
    let [guards, middles, exits] = Role::PATH.map(|role| {
        let relay_indices = list_allowed_relays(daemons, client.host, role);
        relay_indices
            .map(|index| fingerprints[index].as_str())
            .collect::<Vec<_>>()
    });
    format!(
        "{CLIENT_OPTIONS}SocksPort {}\nNumEntryGuards {}\nEntryNodes {}\nMiddleNodes {}\nExitNodes {}\n",
        client.host.get_socket_address(Port::Socks),
        guards.len(),
        guards.join(","),
        middles.join(","),
        exits.join(","),
    )
}

/// Returns the router's fingerprint, which is empty for a client.
fn generate_router_keys(daemon: &Daemon) -> Result<String> {
    if !is_router(daemon) {
        return Ok(String::new());
    }
    let data_directory = daemon.node.directory.join("data");
    duct::cmd!(
        "tor",
        "--quiet",
        "--list-fingerprint",
        "-f",
        "-",
        "DataDirectory",
        data_directory
    )
    .stdin_bytes("ORPort 1\n")
    .stdout_null()
    .run()
    .context(INSTALLATION_HINT)?;
    read_field(daemon, "data/fingerprint", "Unnamed ")
}

/// Returns the fingerprint of the authority's signing identity.
fn generate_authority_keys(daemon: &Daemon) -> Result<String> {
    duct::cmd!(
        "tor-gencert",
        "--create-identity-key",
        "--passphrase-fd",
        "0"
    )
    .dir(daemon.node.directory.join("data/keys"))
    .stdin_bytes("\n")
    .run()
    .context(INSTALLATION_HINT)?;
    read_field(daemon, "data/keys/authority_certificate", "fingerprint ")
}

fn read_field(daemon: &Daemon, path: &str, prefix: &str) -> Result<String> {
    let text = read_node_file(daemon, path);
    let value = text
        .lines()
        .find_map(|line| line.strip_prefix(prefix))
        .map(str::to_owned);
    value.with_context(|| {
        format!(
            "{}/{path} has no line that starts with {prefix:?}",
            daemon.node.name
        )
    })
}

/// A file that Tor has not written yet reads as empty.
fn read_node_file(daemon: &Daemon, path: &str) -> String {
    fs::read_to_string(daemon.node.directory.join(path)).unwrap_or_default()
}

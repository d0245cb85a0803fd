//! `finchway run`: runs a program in a network namespace whose only way out is a client.
//!
//! The namespace has only a loopback interface. A firewall rule diverts its TCP connections to
//! listeners of this process, which passes each accepted socket to the client and moves no data.
//! Only datagrams pass through this process.
//! The main thread stays in the host's network namespace, so that it can reach a restarted client.

mod address_history;
mod client_channel;
mod datagram_sockets;
mod datagrams;
mod failure_log;
mod firewall;
mod mounts;
mod netlink;
mod network;
mod program;
mod replacements;
mod resolver;
mod signals;
mod socket_access;

use std::{
    ffi::OsString,
    io,
    net::{IpAddr, Ipv4Addr, SocketAddr, TcpStream},
    os::{fd::OwnedFd, unix::process::ExitStatusExt},
    path::PathBuf,
    process::{ExitCode, ExitStatus},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use clap::{Args, ValueHint};
use finchway_client::{NameAccess, canonicalize_host};
use finchway_directory::hidden::ServiceName;
use finchway_proxy::{Handover, HandoverKind};
use finchway_transport::{datagram::MAX_DATAGRAM_BYTES, listener::register_descriptor};
use parking_lot::Mutex;
use socket2::{SockFilter, SockRef};
use tokio::{io::unix::AsyncFd, runtime, time};

use self::{
    address_history::AddressHistory,
    client_channel::ClientChannel,
    datagram_sockets::DatagramSockets,
    datagrams::FlowTable,
    replacements::Replacements,
    resolver::{NameTable, serve_queries},
    socket_access::SocketGuard,
};
use crate::{logging, process::raise_descriptor_limit, status::ClientSelector};

/// How long the exit waits for pending opens, to report their failures. A program that has succeeded
/// may have sent data without awaiting an answer. One that has failed may have been interrupted.
const REPORT_TIMEOUT_AFTER_SUCCESS: Duration = Duration::from_secs(5);
const REPORT_TIMEOUT_AFTER_FAILURE: Duration = Duration::from_millis(200);

/// After the program's exit. Only a paused client with hundreds of waiting connections takes this long.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(30);

/// As in a shell.
const SIGNAL_STATUS_OFFSET: i32 = 128;

#[derive(Debug, Args)]
pub struct RunArguments {
    #[command(flatten)]
    client: ClientSelector,
    /// Let the program use this private endpoint or service. Not for a browser. Repeatable
    #[arg(long, value_name = "HOSTNAME", value_parser = parse_private_name)]
    allow_name: Vec<String>,
    /// Keep this Unix socket of the host reachable, such as /tmp/.X11-unix/X0. Repeatable
    #[arg(long, value_name = "PATH")]
    allow_socket: Vec<PathBuf>,
    /// Let the program mount file systems in its own namespaces, as bubblewrap and Flatpak do
    #[arg(long)]
    allow_mounts: bool,
    /// The program and its arguments
    #[arg(required = true, trailing_var_arg = true, value_name = "PROGRAM")]
    #[arg(value_hint = ValueHint::CommandWithArguments)]
    command: Vec<OsString>,
}

fn parse_private_name(text: &str) -> Result<String, &'static str> {
    canonicalize_host(text.trim_end_matches('.'))
        .filter(|name| name.ends_with(".finch"))
        .ok_or("expected a hostname that ends in .finch")
}

pub fn run_program(arguments: RunArguments) -> Result<ExitCode> {
    program::close_inherited_sockets().context("cannot list the open descriptors")?;
    let data_directory = arguments.client.find_data_directory()?;
    // It starts no thread, which would prevent a new user namespace.
    let runtime = runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let _context = runtime.enter();
    let client = ClientChannel::connect(&data_directory)?;
    let names = Mutex::new(NameTable::new(AddressHistory::open_for_user()));
    program::enter_namespaces()?;
    let (replacements, allowed_sockets) =
        mounts::hide_host_files(&data_directory, &arguments.allow_socket)?;
    let socket_guard = SocketGuard::prepare(allowed_sockets, arguments.allow_mounts)?;
    let (signals, inherited_signals) = signals::block_signals()?;
    let (program, sockets) = program::start_program(arguments.command, inherited_signals, || {
        let sockets = network::create_network()?;
        socket_guard.restrict_thread().map(|()| sockets)
    })?;
    logging::start_log_thread()?;
    raise_descriptor_limit();
    let mut forwarder = Forwarder {
        listeners: (sockets.listeners.into_iter().map(register_descriptor))
            .collect::<io::Result<_>>()?,
        datagram_listeners: (sockets.datagram_sockets.into_iter())
            .map(|sockets| {
                Ok((
                    register_descriptor(sockets.listener.try_clone()?)?,
                    Arc::new(sockets),
                ))
            })
            .collect::<io::Result<_>>()?,
        flows: FlowTable::default(),
        names: &names,
        replacements: &replacements,
        private_names: arguments.allow_name,
        client,
        pending_handover: None,
    };
    // An error ends this process, and so the program.
    let exit_status = runtime.block_on(async {
        let exit_status = tokio::select! {
            result = forwarder.forward_until_exit(signals::wait_for_exit(program, signals)) => result?,
            Err(error) = serve_queries(sockets.resolver, &names, &replacements) => Err(error)?,
            Err(error) = serve_queries(sockets.default_resolver, &names, &replacements) => Err(error)?,
            Err(error) = replacements.follow_host_changes() => Err(error)?,
        };
        let report_timeout = match exit_status.success() {
            true => REPORT_TIMEOUT_AFTER_SUCCESS,
            false => REPORT_TIMEOUT_AFTER_FAILURE,
        };
        let _ = time::timeout(report_timeout, forwarder.client.close()).await;
        anyhow::Ok(exit_status)
    })?;
    logging::flush_log();
    signals::reraise_fatal_signal(exit_status);
    // A real-time signal is not raised again, and the first process of a container ignores any.
    let signal_status = (exit_status.signal()).map(|signal| SIGNAL_STATUS_OFFSET + signal);
    Ok(ExitCode::from(
        signal_status.or(exit_status.code()).unwrap_or(1) as u8,
    ))
}

/// Passes the program's connections and datagrams to the client.
struct Forwarder<'a> {
    listeners: Vec<AsyncFd<OwnedFd>>,
    /// Each with a descriptor that reports its readiness.
    datagram_listeners: Vec<(AsyncFd<OwnedFd>, Arc<DatagramSockets>)>,
    flows: FlowTable,
    names: &'a Mutex<NameTable>,
    replacements: &'a Replacements,
    private_names: Vec<String>,
    client: ClientChannel,
    /// An accepted connection or a new flow that the client does not have yet.
    pending_handover: Option<(Handover, OwnedFd)>,
}

impl Forwarder<'_> {
    /// Returns the program's exit status once the client has all of its connections.
    async fn forward_until_exit(
        &mut self,
        exit: impl Future<Output = io::Result<ExitStatus>>,
    ) -> Result<ExitStatus> {
        let exit_status = tokio::select! {
            Err(error) = self.forward_connections() => return Err(error),
            result = exit => result?,
        };
        self.stop_listening()?;
        // A program can connect, write and exit before its connection is accepted.
        let result = time::timeout(HANDOVER_TIMEOUT, self.forward_waiting_connections()).await;
        result.ok().with_context(|| {
            format!("the client has not taken the program's last connections within {HANDOVER_TIMEOUT:?}")
        })??;
        self.flows.close_flows().await;
        Ok(exit_status)
    }

    /// Keeps what the listeners have queued, but lets no process that is left behind add to it.
    fn stop_listening(&self) -> io::Result<()> {
        let drop_packet = [SockFilter::new(libc::BPF_RET as u16, 0, 0, 0)];
        (self.listeners.iter())
            .chain(self.datagram_listeners.iter().map(|(listener, _)| listener))
            .try_for_each(|listener| SockRef::from(listener).attach_filter(&drop_packet))
    }

    /// Cancel-safe.
    async fn forward_connections(&mut self) -> Result<()> {
        loop {
            let readiness = self
                .listeners
                .iter()
                .chain(self.datagram_listeners.iter().map(|(listener, _)| listener))
                .map(|listener| Box::pin(listener.readable()));
            tokio::select! {
                (result, ..) = futures_util::future::select_all(readiness) => result?.clear_ready(),
                () = self.client.report_next_failure() => continue,
            }
            self.forward_waiting_connections().await?;
        }
    }

    /// Serves the listeners in turn until all are empty, so that datagrams delay no connection.
    async fn forward_waiting_connections(&mut self) -> Result<()> {
        loop {
            let mut has_input = false;
            for index in 0..self.listeners.len() {
                self.finish_handover().await;
                has_input |= self.accept_connection(index)?;
                self.finish_handover().await;
                has_input |= self.forward_datagram(index)?;
            }
            if !has_input {
                return Ok(());
            }
            // Answers and signals must pass while the program sends without a pause.
            tokio::task::coop::consume_budget().await;
        }
    }

    async fn finish_handover(&mut self) {
        if let Some((handover, socket)) = &self.pending_handover {
            self.client.hand_over(handover, socket).await;
            self.pending_handover = None;
        }
    }

    /// Returns false if the listener at `index` is empty.
    fn accept_connection(&mut self, index: usize) -> Result<bool> {
        let socket = match SockRef::from(&self.listeners[index]).accept() {
            Ok((socket, _)) => TcpStream::from(socket),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(false),
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => return Ok(true),
            Err(error) => return Err(error).context("cannot accept a connection"),
        };
        let handover = self.create_handover(HandoverKind::Stream, socket.local_addr()?);
        self.pending_handover = handover.map(|handover| (handover, socket.into()));
        Ok(true)
    }

    /// Returns false if the datagram listener at `index` is empty.
    fn forward_datagram(&mut self, index: usize) -> Result<bool> {
        let sockets = self.datagram_listeners[index].1.clone();
        // The extra byte reveals an oversized datagram.
        let mut buffer = [0; MAX_DATAGRAM_BYTES + 1];
        let (addresses, payload) = match sockets.receive_datagram(&mut buffer) {
            Ok((addresses, length)) => (addresses, &buffer[..length]),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(false),
            Err(error) => return Err(error).context("cannot receive a datagram"),
        };
        let destination = addresses.destination;
        if payload.len() > MAX_DATAGRAM_BYTES {
            self.client.report_failure(format!(
                "dropped a datagram of more than {MAX_DATAGRAM_BYTES} bytes"
            ));
        } else if is_routable(destination.ip())
            && !self.flows.forward_datagram(&sockets, addresses, payload)
        {
            if let Some(handover) = self.create_handover(HandoverKind::Datagrams, destination) {
                match self.flows.create_flow(sockets.clone(), addresses, payload) {
                    Ok(descriptor) => self.pending_handover = Some((handover, descriptor)),
                    Err(cause) => self.client.report_failure(format!("{handover}: {cause}")),
                }
            }
            if self.pending_handover.is_none() {
                sockets.refuse_datagram(addresses);
            }
        }
        Ok(true)
    }

    /// Reports the failure if `destination` is a placeholder that no name has, or the host's name server.
    fn create_handover(&mut self, kind: HandoverKind, destination: SocketAddr) -> Option<Handover> {
        if self.replacements.is_host_name_server(destination) {
            self.client.report_failure(format!(
                "{destination}: refused, because the host's new resolv.conf names this server"
            ));
            return None;
        }
        let Some(host) = self.names.lock().find_host(destination.ip()) else {
            self.client.report_failure(format!(
                "{destination}: no name has this address; it may be from an earlier run"
            ));
            return None;
        };
        let name_access =
            match (self.private_names.iter()).any(|name| is_covered_by_name(&host, name)) {
                true => NameAccess::Private,
                false => NameAccess::Public,
            };
        Some(Handover {
            kind,
            host,
            port: destination.port(),
            name_access,
        })
    }
}

/// A service is the same under each subdomain, and under its alias in `.onion`.
fn is_covered_by_name(host: &str, allowed_name: &str) -> bool {
    let alias = host
        .strip_suffix(".onion")
        .map(|labels| format!("{labels}.finch"));
    let parse_service = |host| ServiceName::parse_host(host)?.ok();
    let service = parse_service(alias.as_deref().unwrap_or(host));
    host == allowed_name || (service.is_some() && service == parse_service(allowed_name))
}

/// Discovery protocols such as mDNS address the local network, which no exit should learn of.
fn is_routable(address: IpAddr) -> bool {
    !address.is_multicast() && address != Ipv4Addr::BROADCAST
}

#[cfg(test)]
mod tests {
    use finchway_client::ServiceKey;

    use super::*;

    #[test]
    fn allowed_service_covers_its_subdomains_and_nothing_else() {
        let [name, other_name] = [(); 2].map(|()| ServiceKey::generate().get_name().to_string());
        for host in [
            name.clone(),
            format!("a.www.{name}"),
            name.replace(".finch", ".onion"),
        ] {
            assert!(is_covered_by_name(&host, &name), "{host}");
        }
        for host in [
            format!("{name}.{other_name}"),
            format!("{name}.example"),
            format!("a{name}"),
        ] {
            assert!(!is_covered_by_name(&host, &name), "{host}");
        }
        assert!(!is_covered_by_name("www.home.finch", "home.finch"));
    }
}

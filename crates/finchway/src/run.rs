//! `finchway run`: runs a program in a network namespace whose only way out is a client.
//!
//! The namespace has only a loopback interface. A firewall rule diverts its TCP connections to
//! listeners of this process, which passes each accepted socket to the client and moves no data.
//! The main thread stays in the host's network namespace, so that it can reach a restarted client.

mod client_channel;
mod firewall;
mod mounts;
mod netlink;
mod network;
mod program;
mod resolver;

use std::{
    ffi::OsString,
    io,
    net::{IpAddr, TcpStream},
    os::fd::OwnedFd,
    path::PathBuf,
    process::ExitCode,
    time::Duration,
};

use anyhow::{Context, Result};
use clap::{Args, ValueHint};
use finchway_client::{NameAccess, canonicalize_host};
use finchway_proxy::Handover;
use finchway_transport::listener::register_descriptor;
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::{io::unix::AsyncFd, net::UdpSocket, runtime, time};

use self::{
    client_channel::ClientChannel,
    mounts::Masks,
    program::Program,
    resolver::{NameTable, serve_queries},
};
use crate::status::ClientSelector;

/// How long a socket or a `resolv.conf` that the host creates during a run can stay visible.
const MASK_INTERVAL: Duration = Duration::from_millis(500);

/// How long the exit waits for pending opens, to report their failures. A program that has succeeded
/// may have sent data without awaiting an answer. One that has failed may have been interrupted.
const REPORT_TIMEOUT_AFTER_SUCCESS: Duration = Duration::from_secs(5);
const REPORT_TIMEOUT_AFTER_FAILURE: Duration = Duration::from_millis(200);

/// After the program's exit. Only a paused client with hundreds of waiting connections takes this long.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(30);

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
    program::enter_namespaces()?;
    let masks = mounts::hide_host_services(&data_directory, &arguments.allow_socket)?;
    let (program, sockets) = Program::start(arguments.command, network::create_network)?;
    let names = Mutex::default();
    let mut forwarder = Forwarder {
        listeners: (sockets.listeners.into_iter().map(register_descriptor))
            .collect::<io::Result<_>>()?,
        names: &names,
        private_names: arguments.allow_name,
        client,
        pending_handover: None,
    };
    let resolver_socket = UdpSocket::from_std(sockets.resolver)?;
    // An error ends this process, and so the program.
    runtime.block_on(async {
        let exit_status = tokio::select! {
            result = forwarder.forward_until_exit(program) => result?,
            Err(error) = serve_queries(&resolver_socket, &names) => Err(error)?,
            Err(error) = update_masks(&masks) => Err(error)?,
        };
        let report_timeout = match exit_status {
            0 => REPORT_TIMEOUT_AFTER_SUCCESS,
            _ => REPORT_TIMEOUT_AFTER_FAILURE,
        };
        let _ = time::timeout(report_timeout, forwarder.client.close()).await;
        Ok(ExitCode::from(exit_status))
    })
}

async fn update_masks(masks: &Masks) -> Result<()> {
    loop {
        time::sleep(MASK_INTERVAL).await;
        masks.restore_replacements()?;
        masks.mask_new_sockets()?;
    }
}

/// Passes the program's connections to the client.
struct Forwarder<'a> {
    listeners: Vec<AsyncFd<OwnedFd>>,
    names: &'a Mutex<NameTable>,
    private_names: Vec<String>,
    client: ClientChannel,
    /// An accepted connection that the client does not have yet.
    pending_handover: Option<(Handover, TcpStream)>,
}

impl Forwarder<'_> {
    /// Returns the program's exit status once the client has all of its connections.
    async fn forward_until_exit(&mut self, program: Program) -> Result<u8> {
        let exit_status = tokio::select! {
            Err(error) = self.forward_connections() => return Err(error),
            result = program.wait_for_exit() => result?,
        };
        // A program can connect, write and exit before its connection is accepted.
        let result = time::timeout(HANDOVER_TIMEOUT, self.forward_waiting_connections()).await;
        result.ok().with_context(|| {
            format!("the client has not taken the program's last connections within {HANDOVER_TIMEOUT:?}")
        })??;
        Ok(exit_status)
    }

    /// Cancel-safe.
    async fn forward_connections(&mut self) -> Result<()> {
        loop {
            let readiness = self
                .listeners
                .iter()
                .map(|listener| Box::pin(listener.readable()));
            tokio::select! {
                (result, ..) = futures_util::future::select_all(readiness) => result?.clear_ready(),
                () = self.client.report_next_failure() => continue,
            }
            self.forward_waiting_connections().await?;
        }
    }

    async fn forward_waiting_connections(&mut self) -> Result<()> {
        for listener in &self.listeners {
            loop {
                if let Some((handover, socket)) = &self.pending_handover {
                    self.client.hand_over(handover, socket).await;
                    self.pending_handover = None;
                }
                let socket = match SockRef::from(listener).accept() {
                    Ok((socket, _)) => TcpStream::from(socket),
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                    Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => continue,
                    Err(error) => return Err(error).context("cannot accept a connection"),
                };
                let destination = socket.local_addr()?;
                match self.create_handover(destination.ip(), destination.port()) {
                    Some(handover) => self.pending_handover = Some((handover, socket)),
                    None => self.client.report_failure(format!(
                        "{destination}: no name has this address; it may be from an earlier run"
                    )),
                }
            }
        }
        Ok(())
    }

    fn create_handover(&self, address: IpAddr, port: u16) -> Option<Handover> {
        let host = self.names.lock().find_host(address)?;
        let name_access = match self.private_names.contains(&host) {
            true => NameAccess::Private,
            false => NameAccess::Public,
        };
        Some(Handover {
            host,
            port,
            name_access,
        })
    }
}

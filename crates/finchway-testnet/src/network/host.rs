//! One node's position in the emulated network.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;

use super::namespace::Namespace;
use super::shaping::Shaping;
use crate::scenario::Node;

#[derive(Debug)]
pub struct Host {
    pub node: Node,
    pub address: Ipv4Addr,
    /// `false` if another machine runs the host.
    pub is_local: bool,
    /// `None` on a loopback network, and unless `is_local`.
    pub attachment: Option<Attachment>,
}

#[derive(Debug)]
pub struct Attachment {
    /// Holds the node's processes and sockets.
    pub namespace: Namespace,
    pub link: Arc<AccessLink>,
}

/// The connection between the core and one or more hosts.
#[derive(Debug)]
pub struct AccessLink {
    /// Shapes the link. A queue in the sender's own namespace would exert backpressure through TCP
    /// small queues, which a modem's FIFO cannot.
    pub router: Namespace,
    /// The core's interface toward `router`.
    pub core_device: String,
    pub shaping: Mutex<Shaping>,
}

impl Host {
    pub fn get_link(&self) -> Option<&Arc<AccessLink>> {
        self.attachment.as_ref().map(|attachment| &attachment.link)
    }

    /// Runs `action` so that the sockets and processes it creates belong to this host.
    pub fn enter<T>(&self, action: impl FnOnce() -> Result<T>) -> Result<T> {
        match &self.attachment {
            Some(attachment) => attachment.namespace.enter(action),
            None => action(),
        }
    }

    pub fn get_socket_address(&self, port: Port) -> SocketAddr {
        (self.address, port as u16).into()
    }
}

/// Every host has its own address, so each service uses the same port on all of them.
#[derive(Clone, Copy, Debug)]
#[repr(u16)]
pub enum Port {
    Relay = 19001,
    Directory = 19030,
    Metrics = 19035,
    LoadServer = 19080,
    /// The first of `clients_per_process` consecutive ports.
    Socks = 20000,
}

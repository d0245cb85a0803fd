//! Cuts a daemon off on loopback, with a socket filter on copies of the daemons' sockets.

use std::fs;

use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use socket2::{SockFilter, Socket};

/// The classic BPF instruction `ret #0`, which drops every packet that arrives at the socket.
pub const RETURN_ZERO: SockFilter = SockFilter::new(0x06, 0, 0, 0);

#[derive(Clone, Copy, PartialEq)]
pub enum CutDirection {
    Inbound,
    Outbound,
    Both,
}

/// Packets pass again once this is dropped.
pub struct Cut(Vec<Socket>);

impl Cut {
    /// Copying a socket needs the permission to trace its process, which containers often deny.
    pub fn is_permitted(pid: u32) -> bool {
        !copy_sockets(pid).is_empty()
    }

    /// Drops the packets between the process `pid` and `peer_pids`, and new connections to `pid`.
    pub fn start(pid: u32, peer_pids: impl Iterator<Item = u32>, direction: CutDirection) -> Self {
        let mut sockets = copy_sockets(pid);
        let connections: Vec<_> = sockets
            .iter()
            .map(|socket| (socket.local_addr().ok(), socket.peer_addr().ok()))
            .collect();
        if direction == CutDirection::Outbound {
            sockets.retain(|socket| socket.is_listener().unwrap());
        }
        if direction != CutDirection::Inbound {
            sockets.extend(peer_pids.flat_map(copy_sockets).filter(|socket| {
                connections.contains(&(socket.peer_addr().ok(), socket.local_addr().ok()))
            }));
        }
        for socket in &sockets {
            socket.attach_filter(&[RETURN_ZERO]).unwrap();
        }
        Self(sockets)
    }
}

impl Drop for Cut {
    fn drop(&mut self) {
        for socket in &self.0 {
            socket.detach_filter().unwrap();
        }
    }
}

fn copy_sockets(pid: u32) -> Vec<Socket> {
    let process = pidfd_open(Pid::from_raw(pid as i32).unwrap(), PidfdFlags::empty()).unwrap();
    let copy_socket = |entry: fs::DirEntry| {
        let descriptor = entry.file_name().to_str()?.parse().ok()?;
        let socket =
            Socket::from(pidfd_getfd(&process, descriptor, PidfdGetfdFlags::empty()).ok()?);
        socket.local_addr().ok()?.is_ipv4().then_some(socket)
    };
    let entries = fs::read_dir(format!("/proc/{pid}/fd")).unwrap();
    entries.flatten().filter_map(copy_socket).collect()
}

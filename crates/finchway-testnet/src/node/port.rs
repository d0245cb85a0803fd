//! Free loopback ports that stay free.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
};

use socket2::{Domain, Socket, Type};

/// A port that is bound but not listening.
///
/// A daemon can still bind it with `SO_REUSEADDR`, but the kernel never picks it for another
/// socket, so it stays available for a node that is starting or restarting.
pub struct ReservedPort {
    pub address: SocketAddr,
    _socket: Socket,
}

impl ReservedPort {
    pub fn reserve() -> io::Result<Self> {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        socket.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, 0)).into())?;
        socket.set_reuse_address(true)?;
        let address = socket.local_addr()?.as_socket();
        Ok(Self {
            address: address.expect("an IPv4 socket has an IP address"),
            _socket: socket,
        })
    }
}

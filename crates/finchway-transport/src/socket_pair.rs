//! A TCP connection within this process.

use std::{io, net::Ipv4Addr};

use tokio::net::{TcpListener, TcpStream};

/// Returns both ends of a loopback connection. The data path takes only TCP sockets, so this lets the
/// control plane be a stream's application or destination.
pub async fn create_socket_pair() -> io::Result<(TcpStream, TcpStream)> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    let connected = TcpStream::connect(listener.local_addr()?).await?;
    connected.set_nodelay(true)?;
    loop {
        // Another local process may have connected first.
        let (accepted, peer_address) = listener.accept().await?;
        if peer_address == connected.local_addr()? {
            accepted.set_nodelay(true)?;
            return Ok((connected, accepted));
        }
    }
}

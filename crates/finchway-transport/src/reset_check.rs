//! Makes a reset reach a server although the RST was lost, which TCP never retransmits.
//!
//! A SYN with the old connection's addresses is retransmitted. A server that still has that
//! connection answers with an ACK, and the kernel answers the ACK with the RST that the server
//! expects (RFC 9293, section 3.5.1). See `journal/bugs/f42-reset-dropped-by-cut.md`.

use std::{
    io::{self, ErrorKind},
    net::SocketAddr,
    time::Duration,
};

use socket2::{Domain, Socket, Type};
use tokio::time::sleep;

use crate::tcp_socket::start_connect;

/// The data path closes the old socket within this time, unless its worker is stalled.
const BIND_DELAY: Duration = Duration::from_millis(100);
const MAX_BIND_ATTEMPTS: usize = 10;

/// Returns once `peer` has no connection with `local`, or TCP has given up on reaching it. Fails if
/// another socket has the port of `local`.
pub async fn confirm_reset(local: SocketAddr, peer: SocketAddr) -> io::Result<()> {
    let socket = Socket::new(Domain::for_address(peer), Type::STREAM.nonblocking(), None)?;
    // Linux then holds the handshake's last ACK for 200 ms, and the close sends an RST in its
    // place. So the server's application sees no new connection.
    socket.set_tcp_quickack(false)?;
    socket.set_linger(Some(Duration::ZERO))?;
    for _ in 0..MAX_BIND_ATTEMPTS {
        sleep(BIND_DELAY).await;
        if socket.bind(&local.into()).is_ok() {
            return start_connect(socket, peer, None)?.writable().await;
        }
    }
    Err(ErrorKind::AddrInUse.into())
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_server_that_has_had_the_reset_accepts_no_new_connection() {
        // A stall of 200 ms lets a handshake complete, and another test may take the port.
        for _ in 0..20 {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            listener.set_nonblocking(true).unwrap();
            let free_address = TcpListener::bind("127.0.0.3:0")
                .unwrap()
                .local_addr()
                .unwrap();
            let result = confirm_reset(free_address, listener.local_addr().unwrap()).await;
            sleep(Duration::from_millis(300)).await;
            if result.is_ok() && listener.accept().is_err() {
                return;
            }
        }
        panic!("the server has accepted a connection in every attempt");
    }
}

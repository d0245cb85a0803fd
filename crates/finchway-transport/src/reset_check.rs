//! Makes a reset reach a server although the RST was lost, which TCP never retransmits.
//!
//! A SYN with the old connection's addresses is retransmitted. A server that still has that
//! connection answers with an ACK, and the kernel answers the ACK with the RST that the server
//! expects (RFC 9293, section 3.5.1). See `journal/bugs/f42-reset-dropped-by-cut.md`.

use std::{
    fs,
    io::{self, ErrorKind},
    net::SocketAddr,
    os::fd::AsFd,
    time::Duration,
};

use parking_lot::Mutex;
use slab::Slab;
use socket2::{Domain, Socket, Type};
use tokio::time::sleep;

use crate::{tcp_info::set_signed_option, tcp_socket::start_connect};

/// From `linux/in.h`, since Linux 6.3.
const IP_LOCAL_PORT_RANGE: libc::c_int = 51;

/// The data path closes the old socket within this time, unless its worker is stalled.
const BIND_DELAY: Duration = Duration::from_millis(100);
const MAX_BIND_ATTEMPTS: usize = 10;

/// The local and remote address of each unfinished confirmation. An upgrade restarts them.
static PENDING_RESETS: Mutex<Slab<(SocketAddr, SocketAddr)>> = Mutex::new(Slab::new());

pub(crate) fn list_pending_resets() -> Vec<(SocketAddr, SocketAddr)> {
    PENDING_RESETS
        .lock()
        .iter()
        .map(|(_, addresses)| *addresses)
        .collect()
}

/// Returns once `peer` has no connection with `local`, or TCP has given up on reaching it. Fails if
/// another socket has both addresses, or if, before Linux 6.3, another program has the port of `local`.
///
/// The reset is pending from this call on, whether or not the future has been polled.
pub fn confirm_reset(local: SocketAddr, peer: SocketAddr) -> impl Future<Output = io::Result<()>> {
    let index = PENDING_RESETS.lock().insert((local, peer));
    let registration = scopeguard::guard(index, |index| _ = PENDING_RESETS.lock().remove(index));
    async move {
        let _registration = registration;
        send_challenge(local, peer).await
    }
}

async fn send_challenge(local: SocketAddr, peer: SocketAddr) -> io::Result<()> {
    for _ in 0..MAX_BIND_ATTEMPTS {
        sleep(BIND_DELAY).await;
        let socket = Socket::new(Domain::for_address(peer), Type::STREAM.nonblocking(), None)?;
        // Linux then holds the handshake's last ACK for 200 ms, and the close sends an RST in its
        // place. So the server's application sees no new connection.
        socket.set_tcp_quickack(false)?;
        socket.set_linger(Some(Duration::ZERO))?;
        let result = match pin_local_port(&socket, local.port()) {
            Ok(()) => start_connect(socket, peer, Some(local.ip())),
            Err(_) => {
                bind_shared_port(&socket, local).and_then(|()| start_connect(socket, peer, None))
            }
        };
        if let Ok(stream) = result {
            return stream.writable().await;
        }
    }
    Err(ErrorKind::AddrInUse.into())
}

/// Makes `connect` select `port`. Unlike `bind`, that shares it with connections to other servers.
fn pin_local_port(socket: &Socket, port: u16) -> io::Result<()> {
    let range = u32::from(port) << 16 | u32::from(port);
    set_signed_option(
        socket.as_fd(),
        libc::IPPROTO_IP,
        IP_LOCAL_PORT_RANGE,
        range.cast_signed(),
    )
}

/// Binds `local`, whose port other sockets with `SO_REUSEADDR` may have.
///
/// `connect` skips that port until all of them have closed. It prefers the ports at an even offset in
/// the ephemeral range, so only those are shared, and the other half always remains for it.
fn bind_shared_port(socket: &Socket, local: SocketAddr) -> io::Result<()> {
    let range = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    let first_port = range
        .split_whitespace()
        .find_map(|port| port.parse::<u16>().ok());
    socket.set_reuse_address(local.port() % 2 == first_port.unwrap_or(0) % 2)?;
    socket.bind(&local.into())
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use socket2::{SockFilter, SockRef};

    use super::*;
    use crate::tcp_socket::connect_destination;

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

    #[tokio::test]
    async fn the_check_shares_its_port_with_a_connection_to_another_server() {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        if pin_local_port(&socket, 50_000).is_err() {
            return eprintln!("skipped: IP_LOCAL_PORT_RANGE needs Linux 6.3");
        }
        let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let [connected, other] = listeners
            .each_ref()
            .map(|listener| listener.local_addr().unwrap());
        let connection = std::net::TcpStream::connect(connected).unwrap();
        let local = connection.local_addr().unwrap();
        confirm_reset(local, other).await.unwrap();
        // Any other port would reach this server too.
        confirm_reset(local, connected).await.unwrap_err();
    }

    #[tokio::test]
    async fn a_kernel_without_port_ranges_shares_the_port_too() {
        let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let [connected, other] = listeners
            .each_ref()
            .map(|listener| listener.local_addr().unwrap());
        // No other program's connection has this source address.
        let source = Some([127, 0, 0, 61].into());
        let connection = connect_destination(connected, source, Default::default()).await;
        let local = connection.as_ref().unwrap().local_addr().unwrap();
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        bind_shared_port(&socket, local).unwrap();
        socket.connect(&other.into()).unwrap();
    }

    #[test]
    #[should_panic(expected = "AddrInUse")]
    fn a_kernel_without_port_ranges_shares_the_port_with_another_program() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let connection = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        bind_shared_port(&socket, connection.local_addr().unwrap()).unwrap();
    }

    #[tokio::test]
    async fn a_check_shares_its_port_with_another_that_waits_for_its_server() {
        let listeners = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let [connected, silent, other] = listeners
            .each_ref()
            .map(|listener| listener.local_addr().unwrap());
        // The classic BPF instruction `ret #0` drops every SYN.
        let filter = [SockFilter::new(0x06, 0, 0, 0)];
        SockRef::from(&listeners[1]).attach_filter(&filter).unwrap();
        let source = Some([127, 0, 0, 62].into());
        let connection = connect_destination(connected, source, Default::default())
            .await
            .unwrap();
        let local = connection.local_addr().unwrap();
        connection.set_zero_linger().unwrap();
        drop(connection);
        let later_check = async {
            sleep(BIND_DELAY).await;
            confirm_reset(local, other).await
        };
        tokio::select! {
            result = confirm_reset(local, silent) => panic!("the first check has ended: {result:?}"),
            result = later_check => result.unwrap(),
        }
    }
}

//! An idle TCP connection beside a link, whose FIN shows that the peer's process has ended.
//!
//! The link itself cannot show that: a killed process resets it, and so does a firewall or another
//! host at the peer's address. The acceptor of a monitor connection has no unread input, so its
//! kernel sends a FIN, which neither of those does.
//!
//! A TCP proxy before the acceptor sends the same FIN when only the proxy ends. So the acceptor confirms
//! the source port and the unusual segment size of the initiator's SYN. Most NAT routers keep both. A proxy
//! may keep the port, but sends a SYN of its own.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

use crate::tcp_socket::{create_raw_socket, start_connect, wait_for_handshake};

/// All that the initiator sends. No TLS record starts with its first byte.
const PREAMBLE: [u8; 4] = [0, 0, 0, 4];
/// That of 0.4.0, which checks no segment size, and closes the connection after any other.
const PORT_ONLY_PREAMBLE: [u8; 4] = [0, 0, 0, 3];

/// Below what any router clamps it to, and above the value that a SYN cookie would restore.
const MAX_SEGMENT_SIZE: u32 = 777;
/// The acceptor's kernel reports the size without TCP's options.
const MAX_OPTION_BYTES: u32 = 40;

/// The acceptor sends the preamble and the initiator's port, and nothing else.
const ANSWER_BYTES: usize = PREAMBLE.len() + size_of::<u16>();

/// Probes keep the NAT mapping of an idle connection, and find a peer that has rebooted.
pub const KEEPALIVE_IDLE_TIME: Duration = Duration::from_mins(2);
/// The initiator's, for routers that expire a mapping after 30 s.
const PROBE_INTERVAL: Duration = Duration::from_secs(20);
/// The lowest `TCP_KEEPIDLE`. A connection that has been idle for longer sends a probe at once.
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The time after a link's closure that covers several retransmissions of a killed peer's FIN.
pub const MONITOR_GRACE_PERIOD: Duration = Duration::from_secs(5);

/// Opens a monitor connection. Returns `None` if it may end at a TCP proxy, whose FIN says nothing about
/// the peer's process.
pub async fn start_monitoring(
    address: SocketAddr,
    source: Option<IpAddr>,
) -> io::Result<Option<TcpStream>> {
    match exchange_preamble(address, source, PREAMBLE).await {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
            exchange_preamble(address, source, PORT_ONLY_PREAMBLE).await
        }
        result => result,
    }
}

async fn exchange_preamble(
    address: SocketAddr,
    source: Option<IpAddr>,
    preamble: [u8; 4],
) -> io::Result<Option<TcpStream>> {
    let socket = create_raw_socket(address)?;
    socket.set_tcp_mss(MAX_SEGMENT_SIZE)?;
    let mut socket = start_connect(socket, address, source)?;
    wait_for_handshake(&socket).await?;
    socket.write_all(&preamble).await?;
    let mut answer = [0; ANSWER_BYTES];
    socket.read_exact(&mut answer).await?;
    // Anything else is a refusal.
    let port = answer
        .strip_prefix(&preamble)
        .ok_or(io::ErrorKind::InvalidData)?;
    Ok((port == socket.local_addr()?.port().to_be_bytes()).then_some(socket))
}

/// Returns `Ok` at the peer's FIN on a monitor connection, and fails on a reset or a timeout.
///
/// A probe follows `link_closure`. It restores a lost NAT mapping for the FIN's retransmission. And
/// a firewall answers it with a reset, so that the FIN of a middlebox's idle timeout is not read.
pub async fn wait_for_peer_exit(
    mut socket: TcpStream,
    link_closure: impl Future,
) -> io::Result<()> {
    tokio::select! {
        biased;
        result = wait_for_fin(&mut socket, PROBE_INTERVAL) => return result,
        _ = link_closure => {}
    }
    match timeout(
        MONITOR_GRACE_PERIOD,
        wait_for_fin(&mut socket, MIN_PROBE_INTERVAL),
    )
    .await
    {
        Ok(result) => result,
        Err(_) => wait_for_fin(&mut socket, PROBE_INTERVAL).await,
    }
}

/// Consumes and answers the preamble of a monitor connection, if that is the input of `socket`.
pub fn answer_preamble(socket: &TcpStream) -> bool {
    let mut input = [0; PREAMBLE.len()];
    socket.try_read(&mut input).ok() == Some(PREAMBLE.len())
        && [PREAMBLE, PORT_ONLY_PREAMBLE].contains(&input)
        && socket.peer_addr().is_ok_and(|address| {
            let sizes = MAX_SEGMENT_SIZE - MAX_OPTION_BYTES..=MAX_SEGMENT_SIZE;
            let is_own_syn = input == PORT_ONLY_PREAMBLE
                || (SockRef::from(socket).tcp_mss()).is_ok_and(|size| sizes.contains(&size));
            let port = if is_own_syn { address.port() } else { 0 };
            let answer = [input.as_slice(), &port.to_be_bytes()].concat();
            SockRef::from(socket).send(&answer).is_ok()
        })
}

/// Keeps an accepted monitor connection open until its peer closes it or `eviction` completes.
pub async fn hold_connection(mut socket: TcpStream, eviction: impl Future) {
    tokio::select! {
        // A read also fails when the runtime shuts down, and then the peer must get the FIN.
        _ = wait_for_fin(&mut socket, KEEPALIVE_IDLE_TIME) => {}
        _ = eviction => {
            // A FIN would report the end of this process.
            let _ = SockRef::from(&socket).set_linger(Some(Duration::ZERO));
        }
    }
}

async fn wait_for_fin(socket: &mut TcpStream, probe_interval: Duration) -> io::Result<()> {
    let keepalive = TcpKeepalive::new()
        .with_time(probe_interval)
        .with_interval(probe_interval);
    SockRef::from(&*socket).set_tcp_keepalive(&keepalive)?;
    match socket.read(&mut [0]).await? {
        0 => Ok(()),
        _ => Err(io::ErrorKind::InvalidData.into()),
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use tokio::{
        io::copy_bidirectional,
        net::{TcpListener, TcpSocket},
        task::JoinHandle,
    };

    use super::*;
    use crate::pending_handshakes::wait_for_client_hello;

    /// Returns the acceptor's socket and the initiator's task.
    async fn accept_monitor_connection() -> (TcpStream, JoinHandle<io::Result<()>>) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let task = tokio::spawn(async move {
            let initiator = start_monitoring(address, None).await?.unwrap();
            wait_for_peer_exit(initiator, pending::<()>()).await
        });
        let (socket, _) = listener.accept().await.unwrap();
        wait_for_client_hello(&socket).await.unwrap_err();
        assert!(answer_preamble(&socket));
        (socket, task)
    }

    #[tokio::test]
    async fn closed_descriptor_is_reported_as_an_exit() {
        let (socket, task) = accept_monitor_connection().await;
        let holder = tokio::spawn(hold_connection(socket, pending::<()>()));
        tokio::task::yield_now().await;
        holder.abort();
        task.await.unwrap().unwrap();
    }

    #[test]
    fn shutdown_of_the_runtime_that_owns_the_socket_sends_a_fin() {
        let create_runtime = || tokio::runtime::Runtime::new().unwrap();
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut initiator = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (socket, _) = listener.accept().unwrap();
        socket.set_nonblocking(true).unwrap();
        let socket = create_runtime().block_on(async { TcpStream::from_std(socket).unwrap() });
        create_runtime().block_on(hold_connection(socket, pending::<()>()));
        assert_eq!(io::Read::read(&mut initiator, &mut [0]).unwrap(), 0);
    }

    #[tokio::test]
    async fn eviction_is_not_reported_as_an_exit() {
        let (socket, task) = accept_monitor_connection().await;
        hold_connection(socket, ready(())).await;
        task.await.unwrap().unwrap_err();
    }

    #[tokio::test]
    async fn proxy_that_keeps_the_source_port_is_detected() {
        let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let task = tokio::spawn(start_monitoring(proxy.local_addr().unwrap(), None));
        let (mut incoming, source) = proxy.accept().await.unwrap();
        let outgoing = TcpSocket::new_v4().unwrap();
        outgoing.set_reuseaddr(true).unwrap();
        outgoing
            .bind(([127, 0, 77, 7], source.port()).into())
            .unwrap();
        let mut outgoing = outgoing
            .connect(listener.local_addr().unwrap())
            .await
            .unwrap();
        tokio::spawn(async move { copy_bidirectional(&mut incoming, &mut outgoing).await });
        let (socket, _) = listener.accept().await.unwrap();
        wait_for_client_hello(&socket).await.unwrap_err();
        assert!(answer_preamble(&socket));
        assert!(task.await.unwrap().unwrap().is_none());
    }

    #[tokio::test]
    async fn acceptor_that_knows_only_the_earlier_preamble_is_monitored() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let task = tokio::spawn(start_monitoring(listener.local_addr().unwrap(), None));
        let (mut socket, _) = listener.accept().await.unwrap();
        socket.read_exact(&mut [0; PREAMBLE.len()]).await.unwrap();
        drop(socket);
        let ((mut socket, source), mut input) = (listener.accept().await.unwrap(), [0; 4]);
        socket.read_exact(&mut input).await.unwrap();
        assert_eq!(input, PORT_ONLY_PREAMBLE);
        socket
            .write_all(&[input.as_slice(), &source.port().to_be_bytes()].concat())
            .await
            .unwrap();
        assert!(task.await.unwrap().unwrap().is_some());
    }
}

//! Creates and configures the sockets that may become links or connect to destinations.

use std::{
    fs, io,
    net::{IpAddr, SocketAddr},
    os::fd::AsFd,
    sync::Once,
    time::Duration,
};

use finchway_datapath::{InitialWindow, SocketIo, SocketOption};
use rustix::io::Errno;
use socket2::{Domain, SockRef, Socket, Type};
use tokio::net::{TcpSocket, TcpStream};

use crate::{
    linux_socket::{INITIAL_CONGESTION_CONTROL, LinuxSocket},
    tcp_info::{count_received_segments, read_tcp_info, set_integer_option},
};

/// Creates a socket for the family of `address` that uses Reno if the host allows it, as do the
/// connections it accepts.
///
/// The selection must precede the TCP handshake. A connection that is established under BBR keeps
/// the kernel's pacing timer under every later algorithm (`sk_pacing_status`, set by `bbr_init`).
pub fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    Ok(TcpSocket::from_std_stream(
        create_raw_socket(address)?.into(),
    ))
}

pub(crate) fn create_raw_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(
        Domain::for_address(address),
        Type::STREAM.nonblocking(),
        None,
    )?;
    select_initial_congestion_control(&socket);
    Ok(socket)
}

/// Selects Reno, which neither paces nor leaves slow start before a loss.
pub fn select_initial_congestion_control(socket: &impl AsFd) {
    if let Err(error) =
        socket2::SockRef::from(socket).set_tcp_congestion(INITIAL_CONGESTION_CONTROL)
    {
        static WARNING: Once = Once::new();
        WARNING.call_once(|| {
            tracing::warn!(
                "cannot select the TCP congestion control reno: {error}; links use the host's \
                 default, which may add delay; add reno to net.ipv4.tcp_allowed_congestion_control"
            );
        });
    }
}

/// Connects to a stream's destination and offers it `window`.
pub async fn connect_destination(
    address: SocketAddr,
    source: Option<IpAddr>,
    window: InitialWindow,
) -> io::Result<TcpStream> {
    // This precedes the socket, which may take the last descriptor.
    let must_disable_scaling =
        window != InitialWindow::KernelDefault && is_window_shrinking_enabled();
    let socket = create_raw_socket(address)?;
    let linux_socket = LinuxSocket(socket.as_fd());
    window.prepare_socket(&linux_socket)?;
    if must_disable_scaling {
        linux_socket.set_option(SocketOption::WindowClamp(u16::MAX.into()))?;
    }
    let stream = start_connect(socket, address, source)?;
    wait_for_handshake(&stream).await?;
    Ok(stream)
}

/// Returns whether Linux retracts advertised windows, and then drops the segments that are in flight.
///
/// Pacing closes a window many times a second, so it would do that to most downloads. It exempts only
/// a connection whose window scale is 0: see `journal/bugs/n-retracted-windows.md`.
pub(crate) fn is_window_shrinking_enabled() -> bool {
    fs::read("/proc/sys/net/ipv4/tcp_shrink_window").is_ok_and(|value| value.starts_with(b"1"))
}

/// Connects a socket for [`Connector::connect_over`](crate::tls::Connector::connect_over).
///
/// Only a TCP reset gives `ConnectionRefused`. Linux has the same error for an ICMP port unreachable,
/// which comes from a firewall and says nothing about the node.
pub async fn connect_node(address: SocketAddr, source: Option<IpAddr>) -> io::Result<TcpStream> {
    let stream = start_connect(create_raw_socket(address)?, address, source)?;
    match wait_for_handshake(&stream).await {
        Err(error)
            if error.kind() == io::ErrorKind::ConnectionRefused
                && count_received_segments(stream.as_fd())? == 0 =>
        {
            Err(io::ErrorKind::HostUnreachable.into())
        }
        result => result.map(|()| stream),
    }
}

pub(crate) fn start_connect(
    socket: Socket,
    address: SocketAddr,
    source: Option<IpAddr>,
) -> io::Result<TcpStream> {
    if let Some(source) = source {
        // Otherwise each stream would take a local port for itself, whatever its destination.
        set_integer_option(
            socket.as_fd(),
            libc::IPPROTO_IP,
            libc::IP_BIND_ADDRESS_NO_PORT,
            1,
        )?;
        socket.bind(&SocketAddr::new(source, 0).into())?;
    }
    // Lets a reset check bind a port that this connection shares.
    socket.set_reuse_address(true)?;
    match socket.connect(&address.into()) {
        Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => return Err(error),
        _ => {}
    }
    TcpStream::from_std(socket.into())
}

/// Succeeds if the handshake has completed, even if a reset has followed. The socket then still has
/// the peer's data and the error, both of which `TcpSocket::connect` would discard.
pub(crate) async fn wait_for_handshake(stream: &TcpStream) -> io::Result<()> {
    stream.writable().await?;
    // The SYN counts as one byte.
    if read_tcp_info(stream)?.acked_bytes == 0
        && let Some(error) = stream.take_error()?
    {
        return Err(error);
    }
    // Linux can select a closed local port as the source too, and TCP then connects the socket to itself.
    if stream.peer_addr().ok() == Some(stream.local_addr()?) {
        // A socket in TIME_WAIT would keep the server from binding its port.
        SockRef::from(stream).set_linger(Some(Duration::ZERO))?;
        return Err(Errno::CONNREFUSED.into());
    }
    Ok(())
}

/// Returns once the peer has acknowledged all that was written to `socket`, or is gone.
///
/// A reset discards unsent bytes at once, and Linux discards those of a closed socket after a few
/// minutes of a zero window. No event reports an empty send queue.
pub async fn wait_until_delivered(socket: &(impl AsFd + Sync)) {
    const MAX_POLL_INTERVAL: Duration = Duration::from_millis(500);

    let (socket, mut interval) = (LinuxSocket(socket.as_fd()), Duration::from_millis(1));
    while socket.is_connected() && matches!(socket.count_unacknowledged_bytes(), Ok(1..)) {
        tokio::time::sleep(interval).await;
        interval = MAX_POLL_INTERVAL.min(2 * interval);
    }
}

/// Sends the ACK that TCP is delaying, if there is one.
pub fn send_pending_ack(socket: &impl AsFd) {
    // A failure leaves the ACK to its timer.
    let _ = SockRef::from(socket).set_tcp_quickack(true);
}

#[cfg(test)]
mod tests {
    use std::{future::poll_fn, io::Write, pin::pin, task::Poll, time::Duration};

    use tokio::io::AsyncReadExt;

    use super::*;
    use crate::{linux_socket::restore_host_congestion_control, listener::bind_listener};

    fn read_congestion_control(socket: &impl AsFd) -> String {
        let name = SockRef::from(socket).tcp_congestion().unwrap();
        String::from_utf8(name).unwrap().replace('\0', "")
    }

    #[tokio::test]
    async fn both_ends_are_established_under_reno_and_can_restore_the_default() {
        let listener = bind_listener("127.0.0.1:0".parse().unwrap()).unwrap();
        let address = listener.local_addr().unwrap();
        let connected = connect_destination(address, None, Default::default())
            .await
            .unwrap();
        let expected_default = read_congestion_control(&TcpSocket::new_v4().unwrap());
        for socket in [connected, listener.accept().await.unwrap().0] {
            assert_eq!(read_congestion_control(&socket), "reno");
            restore_host_congestion_control(&socket).unwrap();
            assert_eq!(read_congestion_control(&socket), expected_default);
        }
    }

    #[tokio::test]
    async fn a_socket_that_connects_to_itself_is_refused() {
        let any_port = SocketAddr::from(([127, 0, 0, 1], 0));
        let socket = create_raw_socket(any_port).unwrap();
        socket.bind(&any_port.into()).unwrap();
        let address = socket.local_addr().unwrap().as_socket().unwrap();
        let stream = start_connect(socket, address, None).unwrap();
        let error = wait_for_handshake(&stream).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
    }

    #[tokio::test]
    async fn a_reset_right_after_the_handshake_is_no_refusal_and_keeps_the_data() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let mut connect = pin!(connect_destination(address, None, Default::default()));
        // This sends the SYN. The runtime's only thread then blocks until the server has finished.
        let first_poll = poll_fn(|context| Poll::Ready(connect.as_mut().poll(context))).await;
        let (mut server, _) = listener.accept().unwrap();
        server.write_all(b"busy").unwrap();
        SockRef::from(&server)
            .set_linger(Some(Duration::ZERO))
            .unwrap();
        drop((server, listener));

        let result = match first_poll {
            Poll::Ready(result) => result,
            Poll::Pending => connect.await,
        };
        let mut received = Vec::new();
        let error = result
            .unwrap()
            .read_to_end(&mut received)
            .await
            .unwrap_err();
        assert_eq!(
            (&received[..], error.kind()),
            (&b"busy"[..], io::ErrorKind::ConnectionReset)
        );
    }
}

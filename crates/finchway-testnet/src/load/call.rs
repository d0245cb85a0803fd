//! Scheduled UDP datagrams that the server echoes. A lost one is an exchange that has failed.

use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fast_socks5::Socks5Command;
use fast_socks5::util::target_addr::TargetAddr;
use finchway_transport::datagram::MAX_DATAGRAM_BYTES;
use tokio::net::UdpSocket;

use super::connection::{connect_to_client, send_proxy_request};
use super::flow::Flow;
use super::payload::CorruptPayload;
use crate::network::Host;

/// How long the echo of the last datagram may take.
const ECHO_TIMEOUT: Duration = Duration::from_secs(2);

pub fn bind_socket(host: &Host, address: SocketAddr) -> Result<UdpSocket> {
    let socket = host.enter(|| Ok(std::net::UdpSocket::bind(address)?))?;
    socket.set_nonblocking(true)?;
    Ok(UdpSocket::from_std(socket)?)
}

pub async fn echo_datagrams(socket: UdpSocket) -> Result<()> {
    let mut buffer = [0; MAX_DATAGRAM_BYTES];
    loop {
        let (length, sender) = socket.recv_from(&mut buffer).await?;
        socket.send_to(&buffer[..length], sender).await?;
    }
}

/// Sends datagrams of `request_size` throughout `period`, after an unmeasured one that opens the flow.
pub async fn run_call_flow(mut flow: Flow, period: Range<Duration>) -> Result<()> {
    let (schedule, clock) = (flow.schedule_exchanges(period.clone()), flow.recorder.clock);
    let unspecified = SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0));
    let proxy = connect_to_client(&flow.source, flow.get_proxy_address()).await?;
    let (command, key) = (Socks5Command::UDPAssociate, flow.create_isolation_key(0));
    let (_association, relay_address) =
        send_proxy_request(proxy, command, TargetAddr::Ip(unspecified), key.as_deref()).await?;
    let socket = bind_socket(&flow.source, unspecified)?;
    socket.connect(relay_address.to_string()).await?;
    let header = fast_socks5::new_udp_header(flow.destination)?;
    let mut buffer = vec![0; header.len() + MAX_DATAGRAM_BYTES];
    socket.send(&header).await?;
    socket.recv(&mut buffer).await?;

    // A payload repeats its index in `schedule`.
    let datagrams = Vec::from_iter((0..schedule.len()).map(|index| {
        let length = (flow.generate_request().request_bytes as usize).max(size_of::<usize>());
        let payload = index.to_le_bytes().into_iter().cycle().take(length);
        Vec::from_iter(header.iter().copied().chain(payload))
    }));
    let send_datagrams = async {
        for (exchange, datagram) in schedule.iter().zip(&datagrams) {
            clock.sleep_until(exchange.time).await;
            socket.send(datagram).await?;
        }
        clock.sleep_until(period.end + ECHO_TIMEOUT).await;
        Ok(())
    };
    let receive_echoes = async {
        let mut next_index = 0;
        while next_index < schedule.len() {
            let length = socket.recv(&mut buffer).await?;
            let index = buffer[header.len()..]
                .first_chunk()
                .context(CorruptPayload)?;
            let index = usize::from_le_bytes(*index);
            let is_expected = |datagram: &Vec<u8>| *datagram == buffer[..length];
            ensure!(
                index >= next_index && datagrams.get(index).is_some_and(is_expected),
                CorruptPayload
            );
            let exchange = schedule[index];
            flow.recorder
                .complete_exchange(exchange.index, exchange.time, clock.now());
            next_index = index + 1;
        }
        Ok(())
    };
    tokio::select! {
        result = send_datagrams => result,
        result = receive_echoes => result,
    }
}

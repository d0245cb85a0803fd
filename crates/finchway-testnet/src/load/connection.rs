//! Sockets on emulated hosts.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::Result;
use fast_socks5::client::{Config, Socks5Stream};
use fast_socks5::util::target_addr::TargetAddr;
use fast_socks5::{AuthenticationMethod, Socks5Command};
use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::network::Host;

/// Without this bound each endless sender pins up to 4 MiB of the machine's TCP memory.
const MAX_UNSENT_BYTES: u32 = 128 * 1024;
const LISTEN_BACKLOG: u32 = 4096;

pub fn open_listener(host: &Host, address: SocketAddr) -> Result<TcpListener> {
    let socket = create_socket(host)?;
    socket.bind(address)?;
    Ok(socket.listen(LISTEN_BACKLOG)?)
}

pub async fn connect_directly(host: &Host, destination: SocketAddr) -> Result<TcpStream> {
    Ok(create_socket(host)?.connect(destination).await?)
}

/// Connects to one of the clients of `host`, from a port that identifies the flow in their history.
pub async fn connect_to_client(host: &Host, proxy_address: SocketAddr) -> Result<TcpStream> {
    let socket = create_socket(host)?;
    // `connect` alone can give connections to different proxies the same source port.
    if host.node.group.clients_per_process > 1 {
        socket.bind((Ipv4Addr::UNSPECIFIED, 0).into())?;
    }
    Ok(socket.connect(proxy_address).await?)
}

/// Sends a SOCKS request on `proxy`. Different `isolation_key`s get different circuits.
///
/// Also returns the address in the reply.
pub async fn send_proxy_request(
    proxy: TcpStream,
    command: Socks5Command,
    destination: TargetAddr,
    isolation_key: Option<&str>,
) -> Result<(TcpStream, TargetAddr)> {
    let credentials = isolation_key.map(|key| AuthenticationMethod::Password {
        username: key.to_owned(),
        password: "-".to_owned(),
    });
    let mut stream = Socks5Stream::use_stream(proxy, credentials, Config::default()).await?;
    let address = stream.request(command, destination).await?;
    Ok((stream.get_socket(), address))
}

/// Accepted sockets inherit these options from their listener.
fn create_socket(host: &Host) -> Result<TcpSocket> {
    let socket = host.enter(|| Ok(TcpSocket::new_v4()?))?;
    socket.set_nodelay(true)?;
    SockRef::from(&socket).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;
    use crate::scenario::Scenario;

    #[tokio::test]
    async fn connections_to_different_clients_of_one_process_have_distinct_ports() {
        /// Independent draws from 28,232 ephemeral ports collide in 5 rounds with probability 0.9996.
        const CLIENT_COUNT: usize = 300;

        let text = format!(
            "version = 1\nnodes = [{{ name = 'client', clients_per_process = {CLIENT_COUNT} }}]"
        );
        let host = Host {
            node: toml::from_str::<Scenario>(&text)
                .unwrap()
                .list_nodes()
                .remove(0),
            address: Ipv4Addr::LOCALHOST,
            is_local: true,
            attachment: None,
        };
        for _ in 0..5 {
            let (mut ports, mut sockets) = (HashSet::new(), Vec::new());
            for _ in 0..CLIENT_COUNT {
                let proxy = open_listener(&host, (host.address, 0).into()).unwrap();
                let connection = connect_to_client(&host, proxy.local_addr().unwrap())
                    .await
                    .unwrap();
                ports.insert(connection.local_addr().unwrap().port());
                sockets.push((proxy, connection));
            }
            assert_eq!(ports.len(), CLIENT_COUNT);
        }
    }
}

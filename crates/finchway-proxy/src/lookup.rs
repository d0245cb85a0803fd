//! Tor's SOCKS commands RESOLVE and RESOLVE_PTR.

use std::net::IpAddr;

use finchway_client::{ClientCore, StreamFailure, StreamOptions, TargetError};
use tokio::net::TcpStream;

use crate::{
    request::{Command, Protocol, Target, reject_request},
    socks4,
    socks5::{self, Reply},
};

pub async fn serve_lookup(
    client: &ClientCore,
    socket: TcpStream,
    protocol: Protocol,
    target: &Target,
    options: &StreamOptions,
) {
    let reply = match (look_up_target(client, target, options).await, protocol) {
        (Ok(host), Protocol::Socks4) => host
            .parse()
            .map_or(socks4::REJECTION.into(), socks4::encode_success),
        (Ok(host), _) => socks5::encode_reply(Reply::Succeeded, &host),
        (Err(failure), _) => protocol.encode_failure(failure.get_kind(), failure),
    };
    reject_request(socket, &reply).await;
}

/// A reply holds one address. IPv4 is preferred, because torsocks and SOCKS4 accept no other.
async fn look_up_target(
    client: &ClientCore,
    target: &Target,
    options: &StreamOptions,
) -> Result<String, StreamFailure> {
    if target.command == Command::ResolvePointer {
        let address = target.host.parse().map_err(|_| TargetError::InvalidHost)?;
        return client.resolve_address(address, options).await;
    }
    let addresses = client.resolve(&target.host, options).await?;
    let address = addresses.into_iter().min_by_key(IpAddr::is_ipv6);
    Ok(address.ok_or(StreamFailure::InvalidAnswer)?.to_string())
}

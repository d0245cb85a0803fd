//! SOCKS5 (RFC 1928), with optional username and password (RFC 1929) and Tor's lookup commands.

use std::net::{Ipv4Addr, Ipv6Addr};

use finchway_protocol::message::{Target, TargetKind};
use socks5_proto::{
    Address, Reply, Response,
    handshake::{self, Method, password},
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};

use super::{Credentials, OpenError, RequestError, target::parse_target};

/// Does not use the library's parser, which rejects the lookup commands before their address.
pub async fn read_request(
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
) -> Result<(Credentials, Target), RequestError> {
    let credentials = read_credentials(socket).await?;
    let reject_with = |reply| RequestError::Rejected {
        reply: encode_reply(reply, Address::unspecified()),
    };
    let [5, command, _reserved, address_type] = socket.read_u32().await?.to_be_bytes() else {
        return Err(reject_with(Reply::GeneralFailure));
    };
    let kind = parse_command(command).ok_or_else(|| reject_with(Reply::CommandNotSupported))?;
    let host = match address_type {
        1 => Ipv4Addr::from(socket.read_u32().await?).to_string().into(),
        4 => Ipv6Addr::from(socket.read_u128().await?).to_string().into(),
        3 => {
            let mut name = vec![0; socket.read_u8().await?.into()];
            socket.read_exact(&mut name).await?;
            name
        }
        _ => return Err(reject_with(Reply::AddressTypeNotSupported)),
    };
    let target = parse_target(&host, socket.read_u16().await?, kind);
    Ok((
        credentials,
        target.ok_or_else(|| reject_with(Reply::HostUnreachable))?,
    ))
}

/// SOCKS4 has the same codes.
pub fn parse_command(code: u8) -> Option<TargetKind> {
    match code {
        1 => Some(TargetKind::Connect),
        0xf0 => Some(TargetKind::Resolve),
        0xf1 => Some(TargetKind::ResolvePointer),
        _ => None,
    }
}

/// Prefers a password to no authentication: applications offer both when they have credentials.
async fn read_credentials(
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
) -> Result<Credentials, RequestError> {
    let methods = handshake::Request::read_from(socket)
        .await
        .map_err(std::io::Error::from)?
        .methods;
    let Some(method) = [Method::PASSWORD, Method::NONE]
        .into_iter()
        .find(|method| methods.contains(method))
    else {
        let mut reply = Vec::new();
        handshake::Response::new(Method::UNACCEPTABLE).write_to_buf(&mut reply);
        return Err(RequestError::Rejected { reply });
    };
    handshake::Response::new(method).write_to(socket).await?;
    if method == Method::NONE {
        return Ok(Credentials::None);
    }
    let password::Request { username, password } = password::Request::read_from(socket)
        .await
        .map_err(std::io::Error::from)?;
    password::Response::new(true).write_to(socket).await?;
    Ok(Credentials::Socks5 { username, password })
}

pub fn encode_result(result: Result<(), OpenError>) -> Vec<u8> {
    let reply = match result {
        Ok(()) => Reply::Succeeded,
        Err(OpenError::NoCircuit) => Reply::GeneralFailure,
        Err(OpenError::NotPermitted) => Reply::ConnectionNotAllowed,
        Err(OpenError::HostUnreachable) => Reply::HostUnreachable,
        Err(OpenError::ConnectionRefused) => Reply::ConnectionRefused,
        Err(OpenError::Timeout) => Reply::TtlExpired,
    };
    encode_reply(reply, Address::unspecified())
}

pub fn encode_reply(reply: Reply, address: Address) -> Vec<u8> {
    let mut bytes = Vec::new();
    Response::new(reply, address).write_to_buf(&mut bytes);
    bytes
}

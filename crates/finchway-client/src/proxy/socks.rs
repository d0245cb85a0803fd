//! SOCKS5 CONNECT (RFC 1928), with optional username and password (RFC 1929).

use finchway_protocol::message::Target;
use socks5_proto::{
    Address, Command, Error, ProtocolError, Reply, Request, Response,
    handshake::{self, Method, password},
};
use tokio::io::{AsyncRead, AsyncWrite};

use super::{Credentials, OpenError, RequestError};
use crate::destination::parse_target;

/// "Request rejected". SOCKS4 is not served: its clients resolve names outside the network.
pub const VERSION_4_REJECTION: [u8; 8] = [0, 0x5b, 0, 0, 0, 0, 0, 0];

pub async fn read_request(
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
) -> Result<(Credentials, Target), RequestError> {
    let credentials = read_credentials(socket).await?;
    let reject_with = |reply| RequestError::Rejected {
        reply: encode_reply(reply),
    };
    let request = Request::read_from(socket)
        .await
        .map_err(|error| match error {
            Error::Io(error) => error.into(),
            Error::Protocol(ProtocolError::InvalidCommand { .. }) => {
                reject_with(Reply::CommandNotSupported)
            }
            Error::Protocol(ProtocolError::InvalidAddressTypeInRequest { .. }) => {
                reject_with(Reply::AddressTypeNotSupported)
            }
            Error::Protocol(_) => reject_with(Reply::GeneralFailure),
        })?;
    if request.command != Command::Connect {
        return Err(reject_with(Reply::CommandNotSupported));
    }
    let target = match request.address {
        Address::SocketAddress(address) => {
            parse_target(address.ip().to_string().as_bytes(), address.port())
        }
        Address::DomainAddress(host, port) => parse_target(&host, port),
    };
    Ok((
        credentials,
        target.ok_or_else(|| reject_with(Reply::HostUnreachable))?,
    ))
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
    encode_reply(match result {
        Ok(()) => Reply::Succeeded,
        Err(OpenError::NoCircuit) => Reply::GeneralFailure,
        Err(OpenError::NotPermitted) => Reply::ConnectionNotAllowed,
        Err(OpenError::HostUnreachable) => Reply::HostUnreachable,
        Err(OpenError::ConnectionRefused) => Reply::ConnectionRefused,
        Err(OpenError::Timeout) => Reply::TtlExpired,
    })
}

fn encode_reply(reply: Reply) -> Vec<u8> {
    let mut bytes = Vec::new();
    Response::new(reply, Address::unspecified()).write_to_buf(&mut bytes);
    bytes
}

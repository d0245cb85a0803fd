//! SOCKS5 (RFC 1928), with optional username and password (RFC 1929) and Tor's lookup commands.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use finchway_client::{FailureKind, NameAccess};
use tokio::io::{self, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::{
    outcomes::OUTCOME_COMMAND,
    request::{Command, Credentials, PRIVATE_PASSWORD_SUFFIX, RequestError, Target, parse_target},
};

const VERSION: u8 = 5;
const PASSWORD_VERSION: u8 = 1;

const METHOD_NONE: u8 = 0;
const METHOD_PASSWORD: u8 = 2;
const METHOD_UNACCEPTABLE: u8 = 0xff;

const COMMAND_ASSOCIATE: u8 = 3;

const ADDRESS_IPV4: u8 = 1;
const ADDRESS_NAME: u8 = 3;
const ADDRESS_IPV6: u8 = 4;

pub enum Reply {
    Succeeded = 0,
    GeneralFailure = 1,
    ConnectionNotAllowed = 2,
    HostUnreachable = 4,
    ConnectionRefused = 5,
    TtlExpired = 6,
    CommandNotSupported = 7,
    AddressTypeNotSupported = 8,
    /// Unassigned in RFC 1928. It answers only [`OUTCOME_COMMAND`].
    UnknownStream = 0xfc,
}

pub const UNSPECIFIED_HOST: &str = "0.0.0.0";

/// Reads the request that follows [`read_credentials`].
pub async fn read_target(
    socket: &mut (impl AsyncRead + Unpin),
    credentials: &Credentials,
) -> Result<Target, RequestError> {
    let reject_with = |reply| RequestError::Rejected {
        reply: encode_reply(reply, UNSPECIFIED_HOST),
    };
    let [VERSION, command, _reserved, address_type] = socket.read_u32().await?.to_be_bytes() else {
        return Err(reject_with(Reply::GeneralFailure));
    };
    if let (OUTCOME_COMMAND, Some(password)) = (command, credentials.get_connect_password()) {
        let password = password.to_vec();
        return Err(RequestError::OutcomeQuery { password });
    }
    let command = match command {
        COMMAND_ASSOCIATE => Command::Associate,
        code => parse_command(code).ok_or_else(|| reject_with(Reply::CommandNotSupported))?,
    };
    let host = match address_type {
        ADDRESS_IPV4 => Ipv4Addr::from(socket.read_u32().await?).to_string().into(),
        ADDRESS_IPV6 => Ipv6Addr::from(socket.read_u128().await?).to_string().into(),
        ADDRESS_NAME => read_field(socket).await?,
        _ => return Err(reject_with(Reply::AddressTypeNotSupported)),
    };
    let target = parse_target(&host, socket.read_u16().await?, command);
    target.ok_or_else(|| reject_with(Reply::HostUnreachable))
}

/// Returns the host, port and payload of an association's datagram, or `None` if it is malformed or
/// a fragment.
pub fn parse_datagram(datagram: &[u8]) -> Option<(String, u16, &[u8])> {
    let (host, rest) = match datagram.strip_prefix(&[0, 0, 0])? {
        [ADDRESS_IPV4, rest @ ..] => (rest.split_first_chunk::<4>())
            .map(|(octets, rest)| (IpAddr::from(*octets).to_string(), rest))?,
        [ADDRESS_IPV6, rest @ ..] => (rest.split_first_chunk::<16>())
            .map(|(octets, rest)| (IpAddr::from(*octets).to_string(), rest))?,
        [ADDRESS_NAME, length, rest @ ..] => {
            let (name, rest) = rest.split_at_checked(usize::from(*length))?;
            (str::from_utf8(name).ok()?.to_owned(), rest)
        }
        _ => return None,
    };
    let (port, payload) = rest.split_first_chunk()?;
    Some((host, u16::from_be_bytes(*port), payload))
}

/// SOCKS4 has the same codes.
pub fn parse_command(code: u8) -> Option<Command> {
    match code {
        1 => Some(Command::Connect),
        0xf0 => Some(Command::Resolve),
        0xf1 => Some(Command::ResolvePointer),
        _ => None,
    }
}

/// Prefers a password to no authentication: applications offer both when they have credentials.
pub async fn read_credentials(
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
) -> Result<(Credentials, NameAccess), RequestError> {
    expect_version(socket, VERSION).await?;
    let methods = read_field(socket).await?;
    let Some(method) = [METHOD_PASSWORD, METHOD_NONE]
        .into_iter()
        .find(|method| methods.contains(method))
    else {
        return Err(RequestError::Rejected {
            reply: vec![VERSION, METHOD_UNACCEPTABLE],
        });
    };
    socket.write_all(&[VERSION, method]).await?;
    if method == METHOD_NONE {
        return Ok((Credentials::None, NameAccess::Public));
    }
    expect_version(socket, PASSWORD_VERSION).await?;
    let (username, password) = (read_field(socket).await?, read_field(socket).await?);
    socket
        .write_all(&[PASSWORD_VERSION, Reply::Succeeded as u8])
        .await?;
    let (password, name_access) = match password.strip_suffix(PRIVATE_PASSWORD_SUFFIX.as_bytes()) {
        Some(prefix) => (prefix.to_vec(), NameAccess::Private),
        None => (password, NameAccess::Public),
    };
    Ok((Credentials::Socks5 { username, password }, name_access))
}

async fn expect_version(socket: &mut (impl AsyncRead + Unpin), version: u8) -> io::Result<()> {
    (socket.read_u8().await? == version)
        .then_some(())
        .ok_or(io::ErrorKind::InvalidData.into())
}

async fn read_field(socket: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let mut field = vec![0; socket.read_u8().await?.into()];
    socket.read_exact(&mut field).await?;
    Ok(field)
}

pub fn encode_result(result: Result<(), FailureKind>) -> Vec<u8> {
    let reply = match result {
        Ok(()) => Reply::Succeeded,
        Err(FailureKind::NoCircuit) => Reply::GeneralFailure,
        Err(FailureKind::NotPermitted) => Reply::ConnectionNotAllowed,
        Err(FailureKind::HostUnreachable) => Reply::HostUnreachable,
        Err(FailureKind::ConnectionRefused) => Reply::ConnectionRefused,
        Err(FailureKind::Timeout) => Reply::TtlExpired,
    };
    encode_reply(reply, UNSPECIFIED_HOST)
}

/// Returns the success reply that names an association's UDP socket.
pub fn encode_bound_address(address: SocketAddr) -> Vec<u8> {
    let mut reply = encode_reply(Reply::Succeeded, &address.ip().to_string());
    reply.splice(reply.len() - 2.., address.port().to_be_bytes());
    reply
}

/// `host` is an IP address, or a name of at most 255 bytes.
pub fn encode_reply(reply: Reply, host: &str) -> Vec<u8> {
    let address = match host.parse() {
        Ok(IpAddr::V4(address)) => [&[ADDRESS_IPV4][..], &address.octets()].concat(),
        Ok(IpAddr::V6(address)) => [&[ADDRESS_IPV6][..], &address.octets()].concat(),
        Err(_) => [&[ADDRESS_NAME, host.len() as u8], host.as_bytes()].concat(),
    };
    [&[VERSION, reply as u8, 0], &address[..], &[0, 0]].concat()
}

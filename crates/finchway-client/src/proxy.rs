//! Reads an application's SOCKS5 or HTTP CONNECT request, and encodes the replies.

mod http;
mod socks;
#[cfg(test)]
mod tests;

use std::{io, time::Duration};

use finchway_protocol::message::Target;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};

/// How long a rejected application gets to read the reply and close its side.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    Socks5,
    HttpConnect,
}

/// Whatever the application offered. Credentials only separate circuits; any value is accepted.
#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Credentials {
    None,
    Socks5 {
        username: Vec<u8>,
        password: Vec<u8>,
    },
    /// The value of the `Proxy-Authorization` header.
    Http(Vec<u8>),
}

pub struct Request {
    pub protocol: Protocol,
    pub credentials: Credentials,
    pub target: Target,
    /// Stream bytes that the application sent without waiting for the reply.
    pub early_data: Vec<u8>,
}

#[derive(Debug, thiserror::Error)]
pub enum RequestError {
    #[error("the proxy request is invalid or unsupported")]
    Rejected { reply: Vec<u8> },
    #[error("the proxy request is incomplete: {0}")]
    Io(#[from] io::Error),
}

/// Why a valid request was not served.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OpenError {
    #[error("no relay has capacity, or no path exists")]
    NoCircuit,
    #[error("the exit policy, or the endpoint's authorized_clients, rejects the request")]
    NotPermitted,
    #[error("the host was not found or is unreachable")]
    HostUnreachable,
    #[error("the destination refused the connection")]
    ConnectionRefused,
    #[error("the connection to the destination timed out")]
    Timeout,
}

impl Protocol {
    pub fn encode_reply(self, result: Result<(), OpenError>) -> Vec<u8> {
        match self {
            Self::Socks5 => socks::encode_result(result),
            Self::HttpConnect => http::encode_result(result),
        }
    }
}

/// Reads one request from `socket`. Its first byte selects the protocol.
pub async fn read_request(
    socket: impl AsyncRead + AsyncWrite + Unpin,
) -> Result<Request, RequestError> {
    let mut socket = BufReader::with_capacity(1024, socket);
    let (protocol, (credentials, target)) = match socket.fill_buf().await?.first() {
        Some(byte) if byte.is_ascii_alphabetic() => (
            Protocol::HttpConnect,
            http::read_request(&mut socket).await?,
        ),
        Some(4) => {
            return Err(RequestError::Rejected {
                reply: socks::VERSION_4_REJECTION.to_vec(),
            });
        }
        _ => (Protocol::Socks5, socks::read_request(&mut socket).await?),
    };
    Ok(Request {
        protocol,
        credentials,
        target,
        early_data: socket.buffer().to_vec(),
    })
}

/// Writes `reply` and closes `socket`.
///
/// Closing with unread input would send a reset, which can discard the reply before it is read.
pub(crate) async fn reject_request(mut socket: impl AsyncRead + AsyncWrite + Unpin, reply: &[u8]) {
    let close_gracefully = async {
        socket.write_all(reply).await?;
        socket.shutdown().await?;
        tokio::io::copy(&mut socket, &mut tokio::io::sink()).await
    };
    // An application that has left needs no reply.
    let _ = tokio::time::timeout(CLOSE_TIMEOUT, close_gracefully).await;
}

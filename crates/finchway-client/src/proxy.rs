//! The proxy for applications: SOCKS4, SOCKS4a, SOCKS5, HTTP CONNECT and plain HTTP on one port.

mod descriptors;
mod http;
mod lookup;
mod outcomes;
mod plain_http;
mod router;
mod server;
mod socks4;
mod socks5;
pub(crate) mod target;
#[cfg(test)]
mod tests;

use std::{fmt::Display, io, net::Ipv4Addr, time::Duration};

use finchway_protocol::message::Target;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};

pub use self::outcomes::{OUTCOME_COMMAND, UNKNOWN_STREAM_REPLY};
pub(crate) use self::server::serve_proxy;
use crate::NameAccess;

/// The SOCKS5 username that selects [`Protocol::Socks5WithCause`].
pub const CONNECT_USERNAME: &str = "finchway-connect";

/// A SOCKS5 password with this suffix gives its request [`NameAccess::Private`]. The suffix is
/// removed first, so it does not affect isolation.
///
/// It is no secret. A web page cannot add it, because a page can neither set a SOCKS5 password nor
/// make its browser write SOCKS5 to this port. That is not true of a username, which some browsers
/// derive from the site, or of HTTP credentials, for which a server can prompt.
pub const PRIVATE_PASSWORD_SUFFIX: &str = "+private";

/// How long an application may take to send a request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

/// How long a rejected application gets to read the reply and close its side.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    Socks4,
    Socks5,
    /// For `finchway connect`: the cause follows a failure reply as text.
    Socks5WithCause,
    HttpConnect,
    /// The stream starts with an HTTP request, and success is an empty line before the response.
    PlainHttp,
}

/// Whatever the application offered. Credentials only separate circuits; any value is accepted.
#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Credentials {
    None,
    Socks4(Vec<u8>),
    Socks5 {
        username: Vec<u8>,
        password: Vec<u8>,
    },
    /// The value of the `Proxy-Authorization` header.
    Http(Vec<u8>),
    /// The application may have credentials, which it would send only after a challenge.
    Withheld,
    /// Replaces [`Self::Withheld`] with a value that no other stream has.
    Unique(u128),
}

impl Credentials {
    /// Returns the password by which `finchway connect` names its stream.
    fn get_connect_password(&self) -> Option<&[u8]> {
        match self {
            Self::Socks5 { username, password } if username == CONNECT_USERNAME.as_bytes() => {
                Some(password)
            }
            _ => None,
        }
    }
}

/// Set once the application has gone, to whether it has closed its socket instead of aborting.
pub type Departure = std::sync::Arc<tokio::sync::SetOnce<bool>>;

pub struct Request {
    pub protocol: Protocol,
    pub credentials: Credentials,
    pub name_access: NameAccess,
    pub target: Target,
    /// Stream bytes that the application sent without waiting for the reply.
    pub early_data: Vec<u8>,
    /// Present if the proxy writes to the stream on the application's behalf.
    pub departure: Option<Departure>,
    /// Signalled once both directions are complete. The socket's send buffer may still hold data.
    pub completion_sender: Option<tokio::sync::oneshot::Sender<()>>,
}

#[derive(Debug, thiserror::Error)]
pub enum RequestError {
    #[error("the proxy request is invalid or unsupported")]
    Rejected { reply: Vec<u8> },
    #[error("the request is for an HTTP server, not for a stream")]
    PlainHttp { received: Vec<u8> },
    #[error("the request is for the outcome of an earlier stream")]
    OutcomeQuery { password: Vec<u8> },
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
    #[error("connection refused by the destination")]
    ConnectionRefused,
    #[error("the connection to the destination timed out")]
    Timeout,
}

impl Protocol {
    pub fn encode_success(self) -> Vec<u8> {
        match self {
            Self::Socks4 => socks4::encode_success(Ipv4Addr::UNSPECIFIED),
            Self::Socks5 | Self::Socks5WithCause => socks5::encode_result(Ok(())),
            Self::HttpConnect => http::CONNECT_SUCCESS.into(),
            Self::PlainHttp => b"\r\n".into(),
        }
    }

    pub fn encode_failure(self, kind: OpenError, cause: impl Display) -> Vec<u8> {
        match self {
            Self::Socks4 => socks4::REJECTION.into(),
            Self::Socks5 => socks5::encode_result(Err(kind)),
            Self::Socks5WithCause => {
                [socks5::encode_result(Err(kind)), cause.to_string().into()].concat()
            }
            Self::HttpConnect | Self::PlainHttp => http::encode_failure(kind, &cause.to_string()),
        }
    }
}

/// Reads one request from `socket`. Its first byte selects the protocol.
pub async fn read_request(
    socket: impl AsyncRead + AsyncWrite + Unpin,
) -> Result<Request, RequestError> {
    let mut socket = BufReader::with_capacity(1024, socket);
    let mut name_access = NameAccess::Public;
    let (mut protocol, (credentials, target)) = match socket.fill_buf().await?.first() {
        Some(byte) if byte.is_ascii_alphabetic() => (
            Protocol::HttpConnect,
            http::read_request(&mut socket).await?,
        ),
        Some(4) => (Protocol::Socks4, socks4::read_request(&mut socket).await?),
        _ => {
            let credentials;
            (credentials, name_access) = socks5::read_credentials(&mut socket).await?;
            let target = socks5::read_target(&mut socket, &credentials).await?;
            (Protocol::Socks5, (credentials, target))
        }
    };
    if credentials.get_connect_password().is_some() {
        protocol = Protocol::Socks5WithCause;
    }
    Ok(Request {
        protocol,
        credentials,
        name_access,
        target,
        early_data: socket.buffer().to_vec(),
        departure: None,
        completion_sender: None,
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

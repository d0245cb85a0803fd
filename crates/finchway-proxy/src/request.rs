//! An application's request and the replies to it, in any of the protocols.

#[cfg(test)]
mod tests;

use std::{fmt::Display, io, net::Ipv4Addr, time::Duration};

use finchway_client::{FailureKind, IsolationToken, NameAccess, canonicalize_host};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};

use crate::{http, socks4, socks5};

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
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

/// How long a rejected application gets to read the reply and close its side.
pub const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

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
}

impl Credentials {
    /// Returns a child of `parent` that only streams with equal credentials have.
    pub fn derive_token(&self, parent: &IsolationToken) -> IsolationToken {
        match self {
            Self::None => parent.clone(),
            Self::Socks4(user_id) => parent.derive_child(b"socks4").derive_child(user_id),
            Self::Socks5 { username, password } => parent
                .derive_child(b"socks5")
                .derive_child(username)
                .derive_child(password),
            Self::Http(value) => parent.derive_child(b"http").derive_child(value),
            Self::Withheld => IsolationToken::generate(),
        }
    }

    /// Returns the password by which `finchway connect` names its stream.
    pub fn get_connect_password(&self) -> Option<&[u8]> {
        match self {
            Self::Socks5 { username, password } if username == CONNECT_USERNAME.as_bytes() => {
                Some(password)
            }
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Command {
    Connect,
    Resolve,
    ResolvePointer,
    /// The target is the sender of the application's datagrams.
    Associate,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Target {
    /// In canonical form.
    pub host: String,
    pub port: u16,
    pub command: Command,
}

/// Returns `None` if `host` cannot name a host.
pub fn parse_target(host: &[u8], port: u16, command: Command) -> Option<Target> {
    let host = canonicalize_host(str::from_utf8(host).ok()?)?;
    Some(Target {
        host,
        port,
        command,
    })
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

impl Protocol {
    pub fn encode_success(self) -> Vec<u8> {
        match self {
            Self::Socks4 => socks4::encode_success(Ipv4Addr::UNSPECIFIED),
            Self::Socks5 | Self::Socks5WithCause => socks5::encode_result(Ok(())),
            Self::HttpConnect => http::CONNECT_SUCCESS.into(),
            Self::PlainHttp => b"\r\n".into(),
        }
    }

    pub fn encode_failure(self, kind: FailureKind, cause: impl Display) -> Vec<u8> {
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
pub async fn reject_request(mut socket: impl AsyncRead + AsyncWrite + Unpin, reply: &[u8]) {
    let close_gracefully = async {
        socket.write_all(reply).await?;
        socket.shutdown().await?;
        tokio::io::copy(&mut socket, &mut tokio::io::sink()).await
    };
    // An application that has left needs no reply.
    let _ = tokio::time::timeout(CLOSE_TIMEOUT, close_gracefully).await;
}

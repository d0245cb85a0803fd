//! The client's side of HTTP CONNECT and SOCKS5. No message contains credentials.

use std::{
    fmt, io,
    net::{IpAddr, SocketAddr},
    str::FromStr,
};

use data_encoding::BASE64;
use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
};

use super::connect_directly;

const MAX_RESPONSE_HEAD_BYTES: usize = 16 * 1024;
const MAX_RESPONSE_HEADER_COUNT: usize = 100;
const INVALID_SOCKS_REPLY: &str = "no valid SOCKS5 reply";

/// A proxy through which a client makes all its connections. Parse it from its URL.
#[derive(Clone, PartialEq, Eq)]
pub struct UpstreamProxy {
    protocol: Protocol,
    address: SocketAddr,
    credentials: Option<(String, String)>,
}

#[derive(Clone, Copy, PartialEq, Eq, strum::Display)]
#[strum(serialize_all = "lowercase")]
enum Protocol {
    Http,
    Socks5,
}

impl UpstreamProxy {
    pub(super) fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Unlike `to_string`, this includes the credentials.
    pub(super) fn to_secret_url(&self) -> String {
        let prefix = self.credentials.as_ref().map(|(username, password)| {
            let [username, password] =
                [username, password].map(|text| utf8_percent_encode(text, NON_ALPHANUMERIC));
            format!("{username}:{password}@")
        });
        let prefix = prefix.unwrap_or_default();
        format!("{}://{prefix}{}", self.protocol, self.address)
    }

    pub(super) async fn connect_through(&self, target: SocketAddr) -> io::Result<TcpStream> {
        let connect = async {
            let mut socket = connect_directly(self.address).await?;
            let credentials = self.credentials.clone();
            match self.protocol {
                Protocol::Http => request_http_tunnel(&mut socket, target, credentials).await?,
                Protocol::Socks5 => request_socks_tunnel(&mut socket, target, credentials).await?,
            }
            io::Result::Ok(socket)
        };
        (connect.await).map_err(|error| io::Error::other(format!("upstream_proxy: {error}")))
    }
}

impl FromStr for UpstreamProxy {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (scheme, rest) = text.trim().split_once("://").unwrap_or_default();
        let protocol = match scheme.to_ascii_lowercase().as_str() {
            "http" => Protocol::Http,
            "socks5" | "socks5h" => Protocol::Socks5,
            "https" => {
                return Err("TLS to a proxy is not supported; most HTTPS proxies take http://");
            }
            _ => return Err("expected http://ADDRESS:PORT or socks5://ADDRESS:PORT"),
        };
        let (credentials, address) = match rest.rsplit_once('@') {
            Some((credentials, address)) => (Some(parse_credentials(credentials)?), address),
            None => (None, rest),
        };
        let address = address.trim_end_matches('/').to_ascii_lowercase();
        let address = address.replace("localhost:", "127.0.0.1:").parse().ok();
        Ok(Self {
            protocol,
            address: address
                .filter(|address: &SocketAddr| address.port() != 0)
                .ok_or(
                    "expected an IP address and port such as 192.0.2.1:3128; the lookup of a host \
                 name would bypass the proxy",
                )?,
            credentials,
        })
    }
}

impl fmt::Display for UpstreamProxy {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let prefix = self.credentials.as_ref().map_or("", |_| "(redacted)@");
        write!(formatter, "{}://{prefix}{}", self.protocol, self.address)
    }
}

impl fmt::Debug for UpstreamProxy {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

fn parse_credentials(text: &str) -> Result<(String, String), &'static str> {
    let decode = |text| {
        let text = percent_decode_str(text).decode_utf8().ok()?;
        (1..=255).contains(&text.len()).then(|| text.into_owned())
    };
    let pair = text.split_once(':');
    pair.and_then(|(username, password)| decode(username).zip(decode(password)))
        .ok_or("expected USERNAME:PASSWORD before the @, each with 1 to 255 bytes of UTF-8")
}

/// Reads no byte beyond the head of the response.
pub async fn request_http_tunnel(
    mut socket: impl AsyncRead + AsyncWrite + Unpin,
    target: SocketAddr,
    credentials: Option<(String, String)>,
) -> io::Result<()> {
    let mut request = format!("CONNECT {target} HTTP/1.1\r\nHost: {target}\r\n");
    if let Some((username, password)) = &credentials {
        let token = BASE64.encode(format!("{username}:{password}").as_bytes());
        request += &format!("Proxy-Authorization: Basic {token}\r\n");
    }
    socket.write_all((request + "\r\n").as_bytes()).await?;
    let cause = loop {
        match read_http_status(&mut socket).await? {
            100..200 => {}
            200..300 => return Ok(()),
            407 if credentials.is_some() => {
                break "status 407; the proxy rejects the credentials, or needs another scheme than Basic".to_owned();
            }
            407 => break "status 407; the URL needs USERNAME:PASSWORD@".to_owned(),
            403 => {
                break format!(
                    "status 403 for port {}; list the ports that the proxy allows in reachable_ports",
                    target.port()
                );
            }
            status => break format!("status {status} in answer to CONNECT"),
        }
    };
    Err(io::Error::other(cause))
}

async fn read_http_status(mut socket: impl AsyncRead + Unpin) -> io::Result<u16> {
    let mut head = Vec::new();
    while head.len() < MAX_RESPONSE_HEAD_BYTES
        && let Ok(byte) = socket.read_u8().await
    {
        head.push(byte);
        if byte == b'\n' {
            let mut headers = [httparse::EMPTY_HEADER; MAX_RESPONSE_HEADER_COUNT];
            let mut response = httparse::Response::new(&mut headers);
            match (response.parse(&head), response.code) {
                (Ok(httparse::Status::Complete(_)), Some(status)) => return Ok(status),
                (Ok(_), _) => {}
                (Err(_), _) => break,
            }
        }
    }
    Err(io::Error::other("no valid HTTP response to CONNECT"))
}

/// Speaks RFC 1928 and 1929, and reads no byte beyond the reply. Both `fast-socks5` and `tokio-socks`
/// panic on some replies.
pub async fn request_socks_tunnel(
    mut socket: impl AsyncRead + AsyncWrite + Unpin,
    target: SocketAddr,
    credentials: Option<(String, String)>,
) -> io::Result<()> {
    let rejection = || io::Error::other("the SOCKS5 credentials are missing or wrong");
    let invalid_reply = || io::Error::other(INVALID_SOCKS_REPLY);
    let greeting: &[u8] = match credentials {
        Some(_) => &[5, 2, 0, 2],
        None => &[5, 1, 0],
    };
    match (
        exchange_bytes(&mut socket, greeting, 2).await?.as_slice(),
        credentials,
    ) {
        ([5, 0], _) => {}
        ([5, 2], Some((username, password))) => {
            let mut request = vec![1];
            for text in [username, password] {
                request.push(text.len().try_into().map_err(|_| rejection())?);
                request.extend(text.as_bytes());
            }
            if exchange_bytes(&mut socket, &request, 2).await?[1] != 0 {
                return Err(rejection());
            }
        }
        ([5, _], _) => return Err(rejection()),
        _ => return Err(invalid_reply()),
    }
    let address = match target.ip() {
        IpAddr::V4(ip) => [&[1], &ip.octets()[..]].concat(),
        IpAddr::V6(ip) => [&[4], &ip.octets()[..]].concat(),
    };
    let request = [&[5, 1, 0], &address[..], &target.port().to_be_bytes()].concat();
    let address_length = match exchange_bytes(&mut socket, &request, 4).await?[..] {
        [5, 0, _, 1] => 4,
        [5, 0, _, 3] => exchange_bytes(&mut socket, &[], 1).await?[0].into(),
        [5, 0, _, 4] => 16,
        [5, code @ 1..=u8::MAX, ..] => {
            let cause = match code {
                2 => "not allowed; list the ports that the proxy allows in reachable_ports",
                3 | 4 | 6 => "unreachable",
                5 => "connection refused",
                _ => "general failure",
            };
            return Err(io::Error::other(format!("SOCKS5 reply {code}, {cause}")));
        }
        _ => return Err(invalid_reply()),
    };
    let length = address_length + size_of::<u16>();
    exchange_bytes(&mut socket, &[], length).await.map(drop)
}

/// Writes `request`, and returns the next `reply_length` bytes.
async fn exchange_bytes(
    mut socket: impl AsyncRead + AsyncWrite + Unpin,
    request: &[u8],
    reply_length: usize,
) -> io::Result<Vec<u8>> {
    let mut reply = vec![0; reply_length];
    socket.write_all(request).await?;
    match socket.read_exact(&mut reply).await {
        Ok(_) => Ok(reply),
        Err(_) => Err(io::Error::other(INVALID_SOCKS_REPLY)),
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{join, sink};

    use super::*;

    const TARGET: SocketAddr = SocketAddr::new(IpAddr::V6(std::net::Ipv6Addr::LOCALHOST), 443);

    #[test]
    fn url_keeps_its_credentials_out_of_messages() {
        let proxy: UpstreamProxy = " SOCKS5h://a%40b:Secret:@/@localhost:1080/"
            .parse()
            .unwrap();
        assert_eq!(proxy.credentials, Some(("a@b".into(), "Secret:@/".into())));
        assert_eq!(format!("{proxy:?}"), "socks5://(redacted)@127.0.0.1:1080");
        assert_eq!(proxy.to_secret_url().parse(), Ok(proxy));
        for (url, expected) in [
            ("192.0.2.1:3128", "expected http://"),
            ("https://192.0.2.1:3128", "TLS"),
            ("http://proxy.test:3128", "host name"),
            ("http://192.0.2.1", "and port"),
            ("http://Secret@192.0.2.1:3128", "USERNAME:PASSWORD"),
        ] {
            let message = url.parse::<UpstreamProxy>().unwrap_err();
            assert!(message.contains(expected), "{url}: {message}");
        }
    }

    #[tokio::test]
    async fn http_tunnel_leaves_the_bytes_after_the_head() {
        let mut input = &b"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.0 200 OK\nVia: a\n\nalert"[..];
        let (mut request, credentials) = (Vec::new(), Some(("a".into(), "b".into())));
        let result = request_http_tunnel(join(&mut input, &mut request), TARGET, credentials).await;
        assert_eq!((result.unwrap(), input), ((), &b"alert"[..]));
        assert_eq!(
            String::from_utf8(request).unwrap(),
            "CONNECT [::1]:443 HTTP/1.1\r\nHost: [::1]:443\r\nProxy-Authorization: Basic YTpi\r\n\r\n"
        );
    }

    #[tokio::test]
    async fn socks_tunnel_leaves_the_bytes_after_the_reply() {
        for address in [&[1; 5][..], &[3, 1, b'a'], &[4; 17]] {
            let input = [b"\x05\x02\x01\x00\x05\x00\x00", address, b"\0\0alert"].concat();
            let (mut input, mut request) = (&input[..], Vec::new());
            let (socket, credentials) = (join(&mut input, &mut request), ("a".into(), "b".into()));
            request_socks_tunnel(socket, TARGET, Some(credentials))
                .await
                .unwrap();
            assert_eq!(input, b"alert");
            let expected = [
                &b"\x05\x02\x00\x02\x01\x01a\x01b\x05\x01\x00\x04"[..],
                &[0; 15],
                &[1, 1, 187],
            ];
            assert_eq!(request, expected.concat());
        }
    }

    #[tokio::test]
    async fn refusals_name_the_cause_and_no_credentials() {
        let cases: [(Protocol, &[u8], &str); 7] = [
            (Protocol::Http, b"HTTP/1.1 407 No\r\n\r\n", "credentials"),
            (Protocol::Http, b"HTTP/1.1 403 No\r\n\r\n", "port 443"),
            (Protocol::Http, b"SSH-2.0\r\n", "no valid HTTP"),
            (Protocol::Socks5, b"\x05\x02\x01\x01", "credentials"),
            (Protocol::Socks5, b"\x05\x00\x05\x05\x00\x01", "refused"),
            (Protocol::Socks5, b"\x05\x00\x05\xf0\x00\x01", "reply 240"),
            (Protocol::Socks5, b"HTTP/1.1 400", "no valid SOCKS5"),
        ];
        for (protocol, input, expected) in cases {
            let (socket, credentials) = (
                join(input, sink()),
                Some(("Secret".into(), "Secret".into())),
            );
            let result = match protocol {
                Protocol::Http => request_http_tunnel(socket, TARGET, credentials).await,
                Protocol::Socks5 => request_socks_tunnel(socket, TARGET, credentials).await,
            };
            let message = result.unwrap_err().to_string();
            assert!(
                message.contains(expected) && !message.contains("Secret"),
                "{message}"
            );
        }
    }
}

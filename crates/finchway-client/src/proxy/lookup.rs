//! Tor's SOCKS commands RESOLVE and RESOLVE_PTR. An exit answers on a stream, one result per line.

use std::{io, net::IpAddr, sync::Arc, time::Duration};

use finchway_protocol::message::TargetKind;
use tokio::{io::AsyncReadExt, net::TcpStream, time::timeout};

use super::{
    OpenError, Protocol, Request, reject_request,
    router::Router,
    socks4,
    socks5::{self, Reply},
    target::parse_target,
};

const MAX_ANSWER_BYTES: u64 = 4096;

/// Longer than any wait for a circuit, so it ends only an answer that an exit leaves unfinished.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(120);

pub async fn serve_lookup(router: &Arc<Router>, socket: TcpStream, mut request: Request) {
    let (protocol, kind) = (request.protocol, request.target.kind);
    request.early_data.clear();
    let fetch_reply = async {
        let mut received = Vec::new();
        let (stream, _descriptor) = router.open_internal_stream(request).await?;
        let mut stream = stream.take(MAX_ANSWER_BYTES);
        timeout(LOOKUP_TIMEOUT, stream.read_to_end(&mut received)).await??;
        let reply = match received.strip_prefix(&protocol.encode_success()[..]) {
            Some(lines) => encode_answer(protocol, kind, lines),
            // A failure reply, which is already in the application's protocol.
            None => (!received.is_empty()).then_some(received),
        };
        reply.ok_or_else(|| io::Error::other("the exit sent no usable answer"))
    };
    let reply = fetch_reply.await;
    let reply = reply.unwrap_or_else(|cause| protocol.encode_failure(OpenError::NoCircuit, cause));
    reject_request(socket, &reply).await;
}

/// A reply holds one address. IPv4 is preferred, because torsocks and SOCKS4 accept no other.
fn encode_answer(protocol: Protocol, kind: TargetKind, lines: &[u8]) -> Option<Vec<u8>> {
    let mut lines = str::from_utf8(lines).ok()?.rsplit_once('\n')?.0.lines();
    let host = if kind == TargetKind::ResolvePointer {
        parse_target(lines.next()?.as_bytes(), 0, kind)?.host
    } else {
        let addresses = lines.filter_map(|line| line.parse::<IpAddr>().ok());
        addresses.min_by_key(IpAddr::is_ipv6)?.to_string()
    };
    Some(match protocol {
        Protocol::Socks4 => socks4::encode_success(host.parse().ok()?),
        _ => socks5::encode_reply(Reply::Succeeded, &host),
    })
}

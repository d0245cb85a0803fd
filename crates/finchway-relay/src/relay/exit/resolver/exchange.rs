//! The queries for one name at one name server, on one socket at a time.

use std::{
    io::{self, ErrorKind},
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    time::Duration,
};

use hickory_proto::{
    op::{Edns, Header, Message, MessageType, Query, ResponseCode},
    rr::{Name, RData, RecordType},
    serialize::binary::BinDecodable,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpStream, UdpSocket},
    time::{Instant, timeout, timeout_at},
};

use super::system::SystemConfig;

const RETRANSMISSION_INTERVAL: Duration = Duration::from_secs(1);

/// How long IPv4 addresses wait for the AAAA response, which some servers never send.
const RESOLUTION_DELAY: Duration = Duration::from_millis(250);

/// Without EDNS the limit is 512 bytes, but not every server keeps to it.
const MAX_DATAGRAM_BYTES: usize = 4096;

/// Fits the minimum MTU of IPv6, so that no response is fragmented.
const EDNS_PAYLOAD_BYTES: u16 = 1200;

/// The offsets of NSCOUNT and ARCOUNT in a header.
const AUTHORITY_AND_ADDITIONAL_COUNTS: std::ops::Range<usize> = 8..12;

const MAX_RECORDS_PER_TYPE: usize = 8;

#[derive(Clone, Default)]
pub struct Answer {
    /// Empty if the name has no records of the requested types.
    pub records: Vec<RData>,
    /// `None` if the answer is empty or incomplete.
    pub ttl_seconds: Option<u32>,
    /// A response had the code NXDOMAIN.
    pub is_name_denied: bool,
}

#[derive(Default)]
struct Exchange {
    udp_queries: Vec<Message>,
    tcp_queries: Vec<Message>,
    answer: Answer,
    failure: Option<io::Error>,
}

/// Succeeds if `server` has records of one of `types`, or states for all of them that it has none.
pub async fn query_server(
    server: SocketAddr,
    config: &SystemConfig,
    name: &Name,
    types: &[RecordType],
) -> io::Result<Answer> {
    let mut exchange = Exchange::default();
    for &record_type in types {
        let mut query = Message::query();
        query.metadata.recursion_desired = true;
        query.add_query(Query::query(name.clone(), record_type));
        if config.uses_edns {
            let mut edns = Edns::new();
            edns.set_max_payload(EDNS_PAYLOAD_BYTES);
            query.set_edns(edns);
        }
        exchange.udp_queries.push(query);
    }
    if config.uses_tcp {
        exchange.tcp_queries.append(&mut exchange.udp_queries);
    }
    let send_queries = async {
        exchange.query_over_udp(server).await?;
        exchange.query_over_tcp(server).await
    };
    let result = timeout(config.server_timeout, send_queries).await;
    let failure = result.unwrap_or(Err(ErrorKind::TimedOut.into())).err();
    match exchange.failure.or(failure) {
        None => Ok(exchange.answer),
        Some(failure) if exchange.answer.records.is_empty() => Err(failure),
        Some(_) => Ok(Answer {
            ttl_seconds: None,
            ..exchange.answer
        }),
    }
}

impl Exchange {
    /// A new socket has a random port. Being connected, it reports a closed server port at once.
    async fn query_over_udp(&mut self, server: SocketAddr) -> io::Result<()> {
        let wildcard: IpAddr = match server {
            SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        };
        let socket = UdpSocket::bind((wildcard, 0)).await?;
        socket.connect(server).await?;
        let mut buffer = vec![0; MAX_DATAGRAM_BYTES];
        let mut deadline = self.send_datagrams(&socket).await?;
        while !self.udp_queries.is_empty() {
            match timeout_at(deadline, socket.recv(&mut buffer)).await {
                Ok(length) => self.handle_datagram(&buffer[..length?]),
                Err(_) if self.has_ipv4_answer() => {
                    self.failure = Some(ErrorKind::TimedOut.into());
                    break;
                }
                Err(_) => deadline = self.send_datagrams(&socket).await?,
            }
            if self.has_ipv4_answer() {
                deadline = deadline.min(Instant::now() + RESOLUTION_DELAY);
            }
        }
        Ok(())
    }

    /// Returns when to send them again.
    async fn send_datagrams(&self, socket: &UdpSocket) -> io::Result<Instant> {
        for query in &self.udp_queries {
            socket
                .send(&query.to_vec().map_err(io::Error::other)?)
                .await?;
        }
        Ok(Instant::now() + RETRANSMISSION_INTERVAL)
    }

    fn handle_datagram(&mut self, bytes: &[u8]) {
        let mut queries = self.udp_queries.iter().enumerate();
        let Some((index, response)) =
            queries.find_map(|(index, query)| Some((index, parse_response(bytes, query)?)))
        else {
            return;
        };
        let query = self.udp_queries.remove(index);
        if response.metadata.truncation {
            self.tcp_queries.push(query);
        } else {
            self.add_response(&query, response);
        }
    }

    /// Each query has its own connection, because some servers close it after one response.
    async fn query_over_tcp(&mut self, server: SocketAddr) -> io::Result<()> {
        for query in std::mem::take(&mut self.tcp_queries) {
            let mut socket = TcpStream::connect(server).await?;
            let bytes = query.to_vec().map_err(io::Error::other)?;
            socket
                .write_all(&[&(bytes.len() as u16).to_be_bytes(), &bytes[..]].concat())
                .await?;
            let mut bytes = vec![0; socket.read_u16().await?.into()];
            socket.read_exact(&mut bytes).await?;
            let response =
                parse_response(&bytes, &query).filter(|response| !response.metadata.truncation);
            self.add_response(&query, response.ok_or(ErrorKind::InvalidData)?);
        }
        Ok(())
    }

    fn add_response(&mut self, query: &Message, response: Message) {
        let metadata = response.metadata;
        let is_referral =
            response.answers.is_empty() && !metadata.authoritative && !metadata.recursion_available;
        let cause = match metadata.response_code {
            ResponseCode::NXDomain => {
                self.answer.is_name_denied = true;
                return;
            }
            ResponseCode::NoError if is_referral => "the server does not recurse",
            ResponseCode::NoError => {
                return self.add_records(query.queries[0].query_type, response);
            }
            code => code.to_str(),
        };
        self.failure = Some(io::Error::other(cause));
    }

    /// A recursive server has followed the aliases, whose TTLs count too. An unspecified address is
    /// a filtering server's denial, and no record.
    fn add_records(&mut self, record_type: RecordType, response: Message) {
        let ttls = response.answers.iter().map(|record| record.ttl);
        let ttl_seconds = ttls.chain(self.answer.ttl_seconds).min();
        let records = response
            .answers
            .into_iter()
            .filter(|record| record.record_type() == record_type)
            .filter(|record| !record.data.ip_addr().is_some_and(|ip| ip.is_unspecified()));
        for record in records.take(MAX_RECORDS_PER_TYPE) {
            self.answer.records.push(record.data);
            self.answer.ttl_seconds = ttl_seconds;
        }
    }

    /// A truncated answer counts, since TCP then gives the addresses.
    fn has_ipv4_answer(&self) -> bool {
        let (mut records, mut tcp_queries) = (self.answer.records.iter(), self.tcp_queries.iter());
        records.any(|record| matches!(record, RData::A(_)))
            || tcp_queries.any(|query| query.queries[0].query_type == RecordType::A)
    }
}

/// Returns `None` unless `bytes` respond to `query`. An error or a truncated response need not have
/// more than a header.
fn parse_response(bytes: &[u8], query: &Message) -> Option<Message> {
    let metadata = Header::from_bytes(bytes).ok()?.metadata;
    if metadata.id != query.metadata.id || metadata.message_type != MessageType::Response {
        return None;
    }
    let is_answer = matches!(
        metadata.response_code,
        ResponseCode::NoError | ResponseCode::NXDomain
    );
    if is_answer && !metadata.truncation {
        // Like the C library, this ignores the later sections, whose records may be unparsable.
        let mut bytes = bytes.to_vec();
        bytes[AUTHORITY_AND_ADDITIONAL_COUNTS].fill(0);
        return Message::from_vec(&bytes)
            .ok()
            .filter(|response| response.queries == query.queries);
    }
    let mut response = query.clone();
    response.metadata = metadata;
    Some(response)
}

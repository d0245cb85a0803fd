//! The directory protocol: requests and responses on a TLS connection.
//!
//! A message is a 32-bit big-endian length and one Zstandard frame. The protocol's version is in
//! the ALPN name of [`Service::Directory`].

use std::{io, net::IpAddr, time::Duration};

use finchway_protocol::identity::Identity;
use finchway_transport::{
    connection_refusal::ConnectionRefusal,
    tcp_info::count_packet_bytes,
    tls::{Connector, Service, TlsStream},
};
use prometheus_client::metrics::counter::Counter;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::{
    TestOffer,
    codec::{decode_value, deserialize_bounded, encode_value},
    descriptor::SignedDescriptor,
    list::MAX_RELAYS,
    run_blocking,
    settings::ServerAddress,
    successor::{MAX_CHAIN_LENGTH, NetworkVersion, Successor},
    time::UnixTime,
    update::{KnownLists, Update},
};

/// The limit for a handshake, and for each read or write.
pub const IO_TIMEOUT: Duration = Duration::from_secs(10);
/// The limit for a whole exchange.
pub const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(120);
/// The limit for every message that holds no lists.
pub const MAX_SMALL_MESSAGE_SIZE: usize = 16 * 1024;
/// The kind of error when a server refuses a connection for lack of capacity.
pub const SERVER_FULL_KIND: io::ErrorKind = io::ErrorKind::QuotaExceeded;
/// The kind of error when a message exceeds its `max_size`, or does not decompress.
pub const OVERSIZE_KIND: io::ErrorKind = io::ErrorKind::FileTooLarge;
pub const REFERRAL_CACHE_COUNT: usize = 8;
/// This many fit in [`MAX_SMALL_MESSAGE_SIZE`].
pub const HISTORY_BATCH_SIZE: usize = 256;
const MAX_REASON_LENGTH: usize = 300;
/// Level 1 is 20% larger; level 9 saves 6% at five times the CPU (`journal/directory-format.md`).
const COMPRESSION_LEVEL: i32 = 3;

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// Asks for the lists that are newer than `known`.
    GetLists {
        known: KnownLists,
        accepts_referral: bool,
        network: NetworkVersion,
    },
    /// Asks an authority to test and list the sender.
    Publish(SignedDescriptor),
    /// Asks an authority to unlist the sender.
    Withdraw,
    /// An authority's reachability test of a relay.
    GetDescriptor,
    /// Asks an authority at which address it sees the sender.
    GetAddress,
    /// A restarted authority asks a peer for the relays' ages and downtimes.
    GetHistories,
    /// A predecessor gives a new authority the ages and downtimes that its list does not hold.
    PutHistories(
        #[serde(deserialize_with = "deserialize_bounded::<_, _, HISTORY_BATCH_SIZE>")]
        Vec<RelayHistory>,
    ),
    /// A restarted authority asks for the successors that the server has saved.
    GetSuccessors,
    /// Asks an authority, or an authority asks a relay, to answer the chunks of a capacity test on this connection.
    TestCapacity,
    /// A relay asks whether the authority's line may have limited its test.
    GetConclusiveRate,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Response {
    Lists {
        update: Update,
        /// Unverified, so it never decides whether a list is valid.
        server_time: UnixTime,
        /// The size of the network, which an authority knows before there is a list.
        relay_count: usize,
    },
    /// An authority sends a new client to caches for its first download.
    Referral {
        relay_count: usize,
        #[serde(deserialize_with = "deserialize_bounded::<_, _, { 2 * REFERRAL_CACHE_COUNT }>")]
        caches: Vec<ServerAddress>,
    },
    Accepted {
        /// Differs in each run of the authority.
        run_id: u64,
        /// The address at which the authority sees the sender.
        address: IpAddr,
    },
    Descriptor(SignedDescriptor),
    Refused {
        reason: String,
    },
    /// The server's lists may be old, and it has not caught up yet.
    Starting {
        run_id: u64,
        relay_count: usize,
        server_time: UnixTime,
    },
    /// The sender's authorities have been replaced. It adopts these in order and asks again.
    Successors(
        #[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_CHAIN_LENGTH>")] Vec<Successor>,
    ),
    Address(IpAddr),
    Histories(
        #[serde(deserialize_with = "deserialize_bounded::<_, _, { 2 * MAX_RELAYS }>")]
        Vec<RelayHistory>,
    ),
    TestOffer(TestOffer),
    /// A first test's result of at least this rate may be the authority's limit, and is only a lower bound.
    ConclusiveRate(u64),
}

/// A relay's age and downtime. The resolution keeps an authority's file from changing in every epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayHistory {
    pub identity: Identity,
    pub first_listed_hour: u32,
    pub absence_hours: u16,
    pub downtime_hours: u16,
}

impl Response {
    /// Converts a response that is not the expected kind.
    pub fn into_error(self) -> io::Error {
        match self {
            // The reason is a peer's text, on its way to our log.
            Self::Refused { reason } => io::Error::new(
                io::ErrorKind::ResourceBusy,
                format!(
                    "refused: {}",
                    String::from_iter(reason.escape_debug().take(MAX_REASON_LENGTH))
                        .replace("\\'", "'")
                ),
            ),
            _ => io::Error::other("the response does not match the request"),
        }
    }
}

/// The requesting end of a connection.
pub struct Connection {
    pub server: ServerAddress,
    pub stream: TlsStream,
    /// The size of the last response on the wire.
    pub response_size: usize,
    /// Receives the size of the connection's packets when it is dropped.
    pub traffic_counter: Option<Counter>,
}

impl Drop for Connection {
    fn drop(&mut self) {
        if let Some(counter) = &self.traffic_counter {
            counter.inc_by(count_packet_bytes(self.stream.get_socket()));
        }
    }
}

impl Connection {
    pub async fn open(connector: &Connector, server: ServerAddress) -> io::Result<Self> {
        let handshake = connector.connect(server.address, server.identity, Service::Directory);
        let stream = limit_time(IO_TIMEOUT, handshake).await.map_err(|cause| {
            let is_full = cause
                .get_ref()
                .is_some_and(|cause| cause.is::<ConnectionRefusal>());
            let address = (connector.get_access().get_settings()).describe_address(server.address);
            io::Error::new(
                if is_full {
                    SERVER_FULL_KIND
                } else {
                    cause.kind()
                },
                format!("cannot connect to {address}: {cause}"),
            )
        })?;
        Ok(Self {
            server,
            stream,
            response_size: 0,
            traffic_counter: None,
        })
    }

    /// Returns the response, which may have `max_size` bytes both before and after decompression.
    pub async fn send_request(
        &mut self,
        request: &Request,
        max_size: usize,
    ) -> io::Result<Response> {
        let response_timeout = match request {
            // The authority answers after its reachability test.
            Request::Publish(_) => 3 * IO_TIMEOUT,
            _ => IO_TIMEOUT,
        };
        let exchange = async {
            write_bytes(&mut self.stream, &encode_message(request)).await?;
            read_frame(&mut self.stream, max_size, response_timeout).await
        };
        let frame = limit_time(EXCHANGE_TIMEOUT, exchange).await?;
        self.response_size = frame.len();
        if max_size <= MAX_SMALL_MESSAGE_SIZE {
            return decode_frame(&frame, max_size);
        }
        run_blocking(move || decode_frame(&frame, max_size)).await
    }
}

pub fn encode_message(message: &impl Serialize) -> Vec<u8> {
    let frame = zstd::bulk::compress(&encode_value(message), COMPRESSION_LEVEL)
        .expect("compression into a vector succeeds");
    [&(frame.len() as u32).to_be_bytes(), &frame[..]].concat()
}

pub fn decode_frame<T: DeserializeOwned>(frame: &[u8], max_size: usize) -> io::Result<T> {
    let bytes = zstd::bulk::decompress(frame, max_size);
    decode_value(&bytes.map_err(|cause| io::Error::new(OVERSIZE_KIND, cause))?)
}

pub async fn read_request(stream: &mut TlsStream) -> io::Result<Request> {
    let frame = read_frame(stream, MAX_SMALL_MESSAGE_SIZE, IO_TIMEOUT);
    decode_frame(
        &limit_time(IO_TIMEOUT, frame).await?,
        MAX_SMALL_MESSAGE_SIZE,
    )
}

pub async fn write_bytes(stream: &mut TlsStream, bytes: &[u8]) -> io::Result<()> {
    let write = async {
        stream.write_all(bytes).await?;
        stream.flush().await
    };
    limit_time(IO_TIMEOUT, write).await
}

pub async fn limit_time<T>(
    timeout: Duration,
    operation: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    tokio::time::timeout(timeout, operation)
        .await
        .unwrap_or_else(|_| {
            Err(io::Error::new(
                io::ErrorKind::TimedOut,
                format!("timed out after {} s", timeout.as_secs()),
            ))
        })
}

async fn read_frame(
    stream: &mut TlsStream,
    max_size: usize,
    first_byte_timeout: Duration,
) -> io::Result<Vec<u8>> {
    let size = limit_time(first_byte_timeout, stream.read_u32()).await? as usize;
    if size > max_size {
        return Err(io::Error::new(
            OVERSIZE_KIND,
            format!("message size {size} exceeds max_size {max_size}"),
        ));
    }
    let mut frame = Vec::with_capacity(size);
    let mut reader = stream.take(size as u64);
    while frame.len() < size {
        if limit_time(IO_TIMEOUT, reader.read_buf(&mut frame)).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(frame)
}

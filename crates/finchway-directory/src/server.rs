//! The serving end of the directory protocol, which authorities and relays share.

mod admission;
mod encoder;
mod throttle;

use std::{io, net::IpAddr, sync::Arc, time::Duration};

use finchway_protocol::identity::Identity;
use finchway_transport::{tcp_info::count_packet_bytes, tls::TlsStream};
use socket2::SockRef;
use tokio::{
    sync::Semaphore,
    time::{sleep, timeout},
};

pub use self::admission::ConnectionLimiter;
use self::{
    encoder::Encoder,
    throttle::{MAX_CHUNK_SIZE, Throttle},
};
use crate::{
    Uplink,
    capacity_test::{TestGrant, TestMeter, answer_chunks},
    message::{
        EXCHANGE_TIMEOUT, IO_TIMEOUT, REFERRAL_CACHE_COUNT, Request, Response, encode_message,
        limit_time, read_request, write_bytes,
    },
    store::ListStore,
    time::get_unix_time,
    update::KnownLists,
};

/// A download needs another request after a successor, and if its diff does not apply.
const MAX_REQUESTS_PER_CONNECTION: usize = 3;
/// A response with more slots than this is large, and few of those are in progress at a time.
const MAX_SMALL_RESPONSE_SLOTS: usize = 4096;
/// How long a request for a large response waits for its turn before it is refused.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(IO_TIMEOUT.as_secs() / 2);
/// In a smaller network a first download costs an authority little more than a referral.
const MIN_REFERRAL_RELAY_COUNT: usize = 100;
/// Bounds the CPU time spent on peers that request a large response and disconnect.
const ABORTED_RESPONSE_PENALTY: Duration = Duration::from_secs(1);

/// The requesting end of a connection.
#[derive(Clone, Copy)]
pub struct Peer {
    pub address: IpAddr,
    pub identity: Option<Identity>,
}

/// Answers the requests that differ between an authority and a relay.
pub trait RequestHandler {
    /// Returns whether the node has replaced the lists from its disk, which may be old.
    fn may_serve_lists(&self) -> bool;

    /// Returns the limits of a capacity test that `peer` drives, or why it may drive none.
    fn grant_test(&self, peer: Peer) -> io::Result<TestGrant<impl TestMeter>>;

    fn handle_request(
        &self,
        request: Request,
        peer: Peer,
    ) -> impl Future<Output = io::Result<Response>> + Send;
}

pub struct Server {
    /// Tells relays that an authority has restarted, and may have lost their descriptors.
    pub run_id: u64,
    store: Arc<ListStore>,
    /// Set on a relay, whose uplink belongs to its circuits.
    throttle: Option<Throttle>,
    large_responses: Semaphore,
    encoder: Encoder,
}

impl Server {
    pub fn for_authority(store: Arc<ListStore>) -> Self {
        Self {
            store,
            run_id: rand::random(),
            throttle: None,
            large_responses: Semaphore::new(128),
            encoder: Encoder::new(4),
        }
    }

    /// A relay sends one large response at a time, so that the first client is ready sooner.
    pub fn for_relay(store: Arc<ListStore>, uplink: Arc<dyn Uplink>) -> Self {
        Self {
            store,
            run_id: rand::random(),
            throttle: Some(Throttle::new(uplink)),
            large_responses: Semaphore::new(1),
            encoder: Encoder::new(1),
        }
    }

    pub async fn serve_connection(
        &self,
        mut stream: TlsStream,
        peer: Peer,
        handler: &impl RequestHandler,
    ) {
        let exchange = async {
            // Otherwise a reader that pauses would later release the throttled bytes in one burst.
            SockRef::from(stream.get_socket()).set_tcp_notsent_lowat(MAX_CHUNK_SIZE as u32)?;
            for _ in 0..MAX_REQUESTS_PER_CONNECTION {
                self.serve_request(&mut stream, peer, handler).await?;
            }
            Ok(())
        };
        if let Err(error) = limit_time(EXCHANGE_TIMEOUT, exchange).await
            && error.kind() != io::ErrorKind::UnexpectedEof
        {
            tracing::debug!("directory connection failed: {error}");
        }
        let byte_count = count_packet_bytes(stream.get_socket());
        self.store.metrics.traffic_bytes.inc_by(byte_count);
    }

    pub fn is_authority(&self, peer: Peer) -> bool {
        peer.identity
            .is_some_and(|identity| self.store.get_settings().is_authority(&identity))
    }

    async fn serve_request(
        &self,
        stream: &mut TlsStream,
        peer: Peer,
        handler: &impl RequestHandler,
    ) -> io::Result<()> {
        let response = match read_request(stream).await? {
            Request::GetLists {
                known,
                accepts_referral,
                network,
            } => {
                self.store.network.record_requester_version(&network);
                let successors = self.store.network.find_successors(&network);
                if !successors.is_empty() {
                    Response::Successors(successors)
                } else if !handler.may_serve_lists() && !self.is_authority(peer) {
                    Response::Starting {
                        run_id: self.run_id,
                        relay_count: self.store.estimate_relay_count(),
                        server_time: get_unix_time(),
                    }
                } else if accepts_referral && let Some(referral) = self.create_referral() {
                    referral
                } else {
                    return self.send_lists(stream, known).await;
                }
            }
            Request::GetSuccessors => Response::Successors(self.store.network.get_chain()),
            Request::TestCapacity => match handler.grant_test(peer) {
                Ok(grant) => {
                    write_bytes(stream, &encode_message(&Response::TestOffer(grant.offer))).await?;
                    return answer_chunks(stream, grant).await;
                }
                Err(error) => Response::Refused {
                    reason: error.to_string(),
                },
            },
            request => handler
                .handle_request(request, peer)
                .await
                .unwrap_or_else(|error| Response::Refused {
                    reason: error.to_string(),
                }),
        };
        self.send_message(stream, &encode_message(&response)).await
    }

    fn create_referral(&self) -> Option<Response> {
        let view = self.store.get_view();
        let relay_count = view
            .get_relay_count()
            .max(self.store.get_reported_relay_count());
        (relay_count >= MIN_REFERRAL_RELAY_COUNT).then(|| Response::Referral {
            relay_count,
            caches: view.choose_caches(REFERRAL_CACHE_COUNT),
        })
    }

    async fn send_lists(&self, stream: &mut TlsStream, known: KnownLists) -> io::Result<()> {
        let is_large = known.count_changes(&self.store.get_lists()) > MAX_SMALL_RESPONSE_SLOTS;
        let permit = self.large_responses.acquire_many(is_large.into());
        let Ok(_permit) = timeout(QUEUE_TIMEOUT, permit).await else {
            let reason = "the server is busy with other downloads".to_owned();
            return self
                .send_message(stream, &encode_message(&Response::Refused { reason }))
                .await;
        };
        let message = self.encoder.encode_response(&self.store, known).await;
        let result = self.send_message(stream, &message).await;
        if is_large && result.is_err() {
            sleep(ABORTED_RESPONSE_PENALTY).await;
        }
        result
    }

    async fn send_message(&self, stream: &mut TlsStream, mut message: &[u8]) -> io::Result<()> {
        while !message.is_empty() {
            let chunk_size = match &self.throttle {
                Some(throttle) => throttle.reserve_chunk(message.len()).await,
                None => message.len().min(MAX_CHUNK_SIZE),
            };
            let (chunk, remainder) = message.split_at(chunk_size);
            write_bytes(stream, chunk).await?;
            self.store.metrics.served_bytes.inc_by(chunk_size as u64);
            message = remainder;
        }
        Ok(())
    }
}

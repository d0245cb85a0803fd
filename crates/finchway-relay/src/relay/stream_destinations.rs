//! An exit's streams that carry a connection to a Finchway node, by destination.
//!
//! A relay or endpoint limits connections per source address, and cannot distinguish an exit's links
//! from its streams. Only the exit can, so it closes the streams when the node refuses a link.
//! Other streams are never closed: they belong to another service that shares the node's port.

use std::{
    collections::{HashMap, hash_map::Entry},
    net::SocketAddr,
    num::NonZero,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use finchway_protocol::reason::{ExtendFailure, RefusalReason, ResetReason};
use finchway_transport::{Reservation, StreamAborter};
use lru::LruCache;
use parking_lot::Mutex;
use slab::Slab;

use super::link_detector::LinkDetector;

/// Three quarters of a node's connections per address. With fewer streams, a refusal has another cause.
const MIN_EVICTED_STREAM_COUNT: usize = 96;
/// The same if the node says that this address has its share, which is smaller at a small node.
const MIN_SHARE_STREAM_COUNT: usize = 8;
/// A client would otherwise reopen its streams before the exit's next attempt.
const BLOCK_DURATION: Duration = Duration::from_mins(10);
const MAX_BLOCKED_ADDRESSES: NonZero<usize> = NonZero::new(4096).unwrap();

#[derive(Clone)]
pub struct StreamDestinations(Arc<Mutex<Table>>);

struct Table {
    streams: HashMap<SocketAddr, Slab<StreamAborter>>,
    eviction_times: LruCache<SocketAddr, Instant>,
}

/// Keeps a stream in the table from its ClientHello until this is dropped.
pub struct Registration {
    destinations: StreamDestinations,
    address: Arc<OnceLock<SocketAddr>>,
    detector: LinkDetector,
    aborter: Option<StreamAborter>,
    key: Option<(SocketAddr, usize)>,
}

impl Default for StreamDestinations {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(Table {
            streams: HashMap::new(),
            eviction_times: LruCache::new(MAX_BLOCKED_ADDRESSES),
        })))
    }
}

impl StreamDestinations {
    /// `address` is set once the stream has connected.
    pub fn create_registration(
        &self,
        address: Arc<OnceLock<SocketAddr>>,
        aborter: StreamAborter,
    ) -> Registration {
        Registration {
            destinations: self.clone(),
            address,
            detector: LinkDetector::default(),
            aborter: Some(aborter),
            key: None,
        }
    }

    /// Resets the streams to `address` if they may have caused `failure`, which is then momentary.
    pub fn handle_link_failure(
        &self,
        address: SocketAddr,
        failure: ExtendFailure,
    ) -> ExtendFailure {
        let min_count = match failure {
            ExtendFailure::Refused(RefusalReason::PeerShare) => MIN_SHARE_STREAM_COUNT,
            ExtendFailure::Refused(RefusalReason::ConnectionRate) => MIN_EVICTED_STREAM_COUNT,
            _ => return failure,
        };
        let mut table = self.0.lock();
        if let Some(streams) = table.streams.get(&address)
            && streams.len() >= min_count
        {
            streams
                .iter()
                .for_each(|(_, stream)| stream.abort_stream(ResetReason::ConnectionReset));
            let stream_count = streams.len();
            let previous_time = table.eviction_times.put(address, Instant::now());
            if previous_time.is_none_or(|time| time.elapsed() >= BLOCK_DURATION) {
                tracing::warn!(
                    stream_count,
                    "reset the streams to a node that refuses this exit's link"
                );
            }
            return ExtendFailure::Refused(RefusalReason::ConnectionRate);
        }
        failure
    }
}

impl Reservation for Registration {
    /// Resets a connection to a node whose streams were evicted within `BLOCK_DURATION`.
    fn inspect_upload(&mut self, bytes: &[u8]) {
        if self.detector.scan_bytes(bytes)
            && let Some(&address) = self.address.get()
            && let Some(aborter) = self.aborter.take()
        {
            let mut table = self.destinations.0.lock();
            if (table.eviction_times.peek(&address))
                .is_some_and(|time| time.elapsed() < BLOCK_DURATION)
            {
                return aborter.abort_stream(ResetReason::ConnectionReset);
            }
            self.key = Some((
                address,
                table.streams.entry(address).or_default().insert(aborter),
            ));
        }
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        if let Some((address, index)) = self.key
            && let Entry::Occupied(mut streams) = self.destinations.0.lock().streams.entry(address)
        {
            streams.get_mut().remove(index);
            if streams.get().is_empty() {
                streams.remove();
            }
        }
    }
}

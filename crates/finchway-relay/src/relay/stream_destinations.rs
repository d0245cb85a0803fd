//! An exit's streams by destination.
//!
//! A relay or endpoint limits connections per source address, and cannot distinguish an exit's links
//! from its streams. Only the exit can, so it closes the streams when the node refuses a link.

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

/// Three quarters of a node's connections per address. With fewer streams, a refusal has another
/// cause, and they may belong to another service that shares the port.
const MIN_EVICTED_STREAM_COUNT: usize = 96;
/// A client would otherwise reopen its streams before the exit's next attempt.
const BLOCK_DURATION: Duration = Duration::from_mins(10);
const MAX_BLOCKED_ADDRESSES: NonZero<usize> = NonZero::new(4096).unwrap();

#[derive(Clone)]
pub struct StreamDestinations(Arc<Mutex<Table>>);

struct Table {
    streams: HashMap<SocketAddr, Slab<StreamAborter>>,
    eviction_times: LruCache<SocketAddr, Instant>,
}

/// The stream stays in the table until every clone is dropped.
#[derive(Clone)]
pub struct Registration(Arc<TableEntry>);

struct TableEntry {
    destinations: StreamDestinations,
    key: OnceLock<(SocketAddr, usize)>,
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
    pub fn create_registration(&self) -> Registration {
        Registration(Arc::new(TableEntry {
            destinations: self.clone(),
            key: OnceLock::new(),
        }))
    }

    /// Resets the streams to `address` if they may have caused `failure`, which is then momentary.
    pub fn handle_link_failure(
        &self,
        address: SocketAddr,
        failure: ExtendFailure,
    ) -> ExtendFailure {
        let mut table = self.0.lock();
        if let ExtendFailure::Refused(RefusalReason::PeerShare | RefusalReason::ConnectionRate) =
            failure
            && let Some(streams) = table.streams.get(&address)
            && streams.len() >= MIN_EVICTED_STREAM_COUNT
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

impl Registration {
    /// Fails if streams to `address` were evicted within `BLOCK_DURATION`.
    pub fn set_destination(
        self,
        address: SocketAddr,
        aborter: StreamAborter,
    ) -> Result<(), ResetReason> {
        let mut table = self.0.destinations.0.lock();
        if (table.eviction_times.peek(&address)).is_some_and(|time| time.elapsed() < BLOCK_DURATION)
        {
            return Err(ResetReason::NotPermitted);
        }
        (self.0.key).get_or_init(|| {
            (
                address,
                table.streams.entry(address).or_default().insert(aborter),
            )
        });
        Ok(())
    }
}

impl Reservation for Registration {}

impl Drop for TableEntry {
    fn drop(&mut self) {
        if let Some(&(address, index)) = self.key.get()
            && let Entry::Occupied(mut streams) = self.destinations.0.lock().streams.entry(address)
        {
            streams.get_mut().remove(index);
            if streams.get().is_empty() {
                streams.remove();
            }
        }
    }
}

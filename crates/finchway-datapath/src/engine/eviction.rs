//! Closes circuits and streams when memory is short. See `journal/stalled-holders.md`.

use std::{cmp::Reverse, time::Duration};

use finchway_protocol::{
    reason::TeardownReason,
    stream::{ACKNOWLEDGEMENT_DELAY, ACKNOWLEDGEMENT_THRESHOLD, DOWNLOAD_WINDOW},
};

use super::Engine;
use crate::{
    memory::{CIRCUIT_STATE_BYTES, Charge, ChargeCounter, LINK_STATE_BYTES, STREAM_STATE_BYTES},
    statistics::EvictionReason,
    stream::state::Side,
    table::{ChannelKey, StreamKey},
};

/// Holders of no more than an interactive burst are closed last.
const SMALL_HOLDING_BYTES: usize = 20 * 1024;

/// A healthy stream may wait this long for an acknowledgement. Among such streams, those that have
/// transferred least are closed first; by age alone, a burst of new ones would evict all others.
const NORMAL_WAIT: Duration = Duration::from_secs(3);

/// A channel whose oldest cell has waited this long is stalled. This outlasts a teardown and a resume.
const CHANNEL_STALL_TIMEOUT: Duration = Duration::from_secs(8);

/// Linux reopens a closed window when a sixteenth of the buffer, of up to 32 MiB, is free.
const READER_STEP_COUNT: u64 = 16;
const MAX_READER_BUFFER_BYTES: u64 = 32 << 20;

/// In bytes per second. A reader at this rate is slow, and not stalled.
const MIN_READER_RATE: u64 = 4096;

struct Holder {
    owner: Owner,
    charge: Charge,
    /// For how long data has waited without progress.
    wait: Duration,
    transferred_bytes: u64,
}

enum Owner {
    Channel(ChannelKey),
    ClientStream(StreamKey),
    FarStream(StreamKey),
}

impl Holder {
    /// The lowest is closed first.
    fn compute_eviction_rank(&self) -> impl Ord + use<> {
        let is_acknowledged_lazily = (self.charge.used as u64) < 2 * ACKNOWLEDGEMENT_THRESHOLD;
        let normal_wait = NORMAL_WAIT + ACKNOWLEDGEMENT_DELAY * u32::from(is_acknowledged_lazily);
        (
            self.charge.used < SMALL_HOLDING_BYTES,
            Reverse(self.wait.saturating_sub(normal_wait)),
            self.transferred_bytes,
            Reverse(self.wait),
        )
    }

    fn is_stalled(&self) -> bool {
        match self.owner {
            Owner::Channel(_) => self.wait >= CHANNEL_STALL_TIMEOUT,
            // An application may stop reading for any time, and the client has acknowledged its data.
            Owner::ClientStream(_) => false,
            // A reader shows progress only once it has emptied a step of its buffer and a window.
            Owner::FarStream(_) => {
                let buffer_bytes = self.transferred_bytes.min(MAX_READER_BUFFER_BYTES);
                let step_bytes = buffer_bytes / READER_STEP_COUNT + u64::from(DOWNLOAD_WINDOW);
                self.wait.as_secs() >= step_bytes / MIN_READER_RATE
            }
        }
    }
}

impl Engine {
    /// Above `max_queue_memory`, closes the circuits and streams whose data has waited longest. Only
    /// memory that was not reserved can lead there: initial windows of circuits, and credit that a client
    /// has failed to return.
    pub(super) fn enforce_memory_limit(&mut self) {
        let excess_bytes = self.context.memory.get_excess_bytes();
        if excess_bytes == 0 {
            return;
        }
        let mut holders = self.collect_holders();
        holders.retain(|holder| holder.charge.used > 0);
        holders.sort_by_cached_key(Holder::compute_eviction_rank);
        self.close_holders(holders, excess_bytes, |charge| charge.used);
    }

    /// Closes the largest stalled holders, if together they keep the others' buffers from growing.
    pub(super) fn evict_stalled_holders(&mut self) {
        for (allowed_bytes, count_bytes) in self.context.memory.list_stalled_allowances() {
            let mut holders = self.collect_holders();
            holders.retain(|holder| holder.is_stalled() && count_bytes(holder.charge) > 0);
            holders.sort_by_key(|holder| Reverse(count_bytes(holder.charge)));
            let stalled_bytes: usize = holders
                .iter()
                .map(|holder| count_bytes(holder.charge))
                .sum();
            self.close_holders(
                holders,
                stalled_bytes.saturating_sub(allowed_bytes),
                count_bytes,
            );
        }
    }

    pub(super) fn synchronize_memory(&mut self) {
        let state_bytes = self.context.statistics.circuit_count * CIRCUIT_STATE_BYTES
            + self.sessions.len() as u64 * STREAM_STATE_BYTES
            + self.links.len() as u64 * LINK_STATE_BYTES;
        (self.context.memory).synchronize_with(
            &self.context.shared.memory,
            state_bytes as usize,
            self.sessions.len(),
        );
    }

    fn collect_holders(&self) -> Vec<Holder> {
        let channels = self.forwarder.iter().filter_map(|(key, channel)| {
            Some(Holder {
                owner: Owner::Channel(key),
                charge: channel.charge,
                wait: self.context.now - channel.queue.get_oldest_arrival()?,
                transferred_bytes: 0,
            })
        });
        let streams = self.sessions.iter().map(|(key, stream)| Holder {
            owner: match stream.side {
                Side::Client(_) => Owner::ClientStream(key),
                Side::Far(_) => Owner::FarStream(key),
            },
            charge: stream.charge,
            wait: stream.compute_stall_duration(self.context.now),
            transferred_bytes: stream.count_transferred_bytes(),
        });
        channels.chain(streams).collect()
    }

    fn close_holders(
        &mut self,
        holders: Vec<Holder>,
        mut excess_bytes: usize,
        count_bytes: ChargeCounter,
    ) {
        if excess_bytes > 0 {
            tracing::warn!(
                "memory is short under max_queue_memory; closing stalled circuits and streams"
            );
        }
        for holder in holders {
            if excess_bytes == 0 {
                break;
            }
            match holder.owner {
                Owner::Channel(key) => self.forwarder.tear_down_circuit(
                    key,
                    TeardownReason::MemoryLimit,
                    &mut self.links,
                    &mut self.context,
                ),
                Owner::ClientStream(key) | Owner::FarStream(key) => self.sessions.evict_stream(
                    key,
                    EvictionReason::MemoryLimit,
                    &mut self.forwarder,
                    &mut self.context,
                ),
            }
            excess_bytes = excess_bytes.saturating_sub(count_bytes(holder.charge));
        }
        self.finish_event();
        self.synchronize_memory();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::table::Table;

    #[test]
    fn stalled_and_new_streams_are_evicted_before_an_established_download() {
        let key = Table::new().insert(());
        let holders = [
            ("stalled upload", 1 << 20, 10_000, 1 << 30),
            ("new download", 32 << 10, 50, 0),
            ("established download", 1 << 20, 900, 1 << 20),
            ("lazily acknowledged stream", 32 << 10, 3500, 1 << 30),
            ("interactive stream", 4 << 10, 20_000, 0),
        ];
        let ranks = holders.map(|(name, used, wait_ms, transferred_bytes)| {
            let holder = Holder {
                owner: Owner::FarStream(key),
                charge: Charge {
                    used,
                    ..Charge::default()
                },
                wait: Duration::from_millis(wait_ms),
                transferred_bytes,
            };
            (name, holder.compute_eviction_rank())
        });
        for [(name, rank), (next_name, next_rank)] in ranks.array_windows() {
            assert!(rank < next_rank, "{next_name} precedes {name}");
        }
    }
}

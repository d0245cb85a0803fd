//! Closes circuits and streams when memory is short. See `journal/stalled-holders.md`.

use std::{cmp::Reverse, time::Duration};

use finchway_protocol::{
    reason::TeardownReason,
    stream::{ACKNOWLEDGEMENT_DELAY, ACKNOWLEDGEMENT_THRESHOLD},
};

use super::Engine;
use crate::{
    memory::{CIRCUIT_STATE_BYTES, LINK_STATE_BYTES, STREAM_STATE_BYTES},
    statistics::EvictionReason,
    stream::state::Side,
    table::{ChannelKey, StreamKey},
};

/// Holders of no more than an interactive burst are closed last.
const SMALL_HOLDING_BYTES: usize = 20 * 1024;

/// A healthy stream may wait this long for an acknowledgement. Among such streams, those that have
/// transferred least are closed first; by age alone, a burst of new ones would evict all others.
const NORMAL_WAIT: Duration = Duration::from_secs(3);

/// Beyond the normal wait, this outlasts a teardown and a resume.
const STALL_DELAY: Duration = Duration::from_secs(5);

/// Linux reopens a closed window when a sixteenth of the buffer, of up to 32 MiB, is free.
const READER_STEP_COUNT: u64 = 16;
const MAX_READER_BUFFER_BYTES: u64 = 32 << 20;

/// In bytes per second. A reader at this rate is slow, and not stalled.
const MIN_READER_RATE: u64 = 4096;

struct Holder {
    owner: Owner,
    used_bytes: usize,
    /// The age of the oldest data.
    wait: Duration,
    transferred_bytes: u64,
}

enum Owner {
    Channel(ChannelKey),
    ClientStream(StreamKey),
    FarStream(StreamKey),
}

/// What a slow stream holds. The first kind is closed first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum HoldingKind {
    Transfer,
    /// As a feed has while its client is absent.
    SmallBacklog,
    /// Only sent bytes, too few for a prompt acknowledgement.
    Unacknowledged,
}

impl Holder {
    /// The lowest is closed first.
    fn compute_eviction_rank(&self) -> impl Ord + use<> {
        (
            self.used_bytes < SMALL_HOLDING_BYTES,
            Reverse(self.compute_excess_wait()),
            self.transferred_bytes,
            Reverse(self.wait),
        )
    }

    /// Returns how long a reader at [`MIN_READER_RATE`] may keep its window closed.
    fn compute_progress_timeout(&self) -> Duration {
        let buffer_bytes = self.transferred_bytes.min(MAX_READER_BUFFER_BYTES);
        Duration::from_secs(buffer_bytes / READER_STEP_COUNT / MIN_READER_RATE)
    }

    fn is_acknowledged_lazily(&self) -> bool {
        // `used_bytes` is a buffer's capacity, which is up to twice its content.
        (self.used_bytes as u64) < 2 * ACKNOWLEDGEMENT_THRESHOLD
    }

    fn compute_excess_wait(&self) -> Duration {
        self.wait.saturating_sub(
            NORMAL_WAIT + ACKNOWLEDGEMENT_DELAY * u32::from(self.is_acknowledged_lazily()),
        )
    }
}

impl Engine {
    /// Above `max_queue_memory`, closes the circuits and streams whose data has waited longest.
    pub(super) fn enforce_memory_limit(&mut self) {
        let excess_bytes = self.memory.get_excess_bytes();
        if excess_bytes == 0 {
            return;
        }
        let mut holders = self.collect_holders();
        holders.sort_by_cached_key(Holder::compute_eviction_rank);
        self.close_holders(holders, excess_bytes);
    }

    /// Closes the largest stalled holders, if together they keep the others' buffers from growing.
    /// A client's applications may stop reading for any time, and it has acknowledged their data.
    pub(super) fn evict_stalled_holders(&mut self) {
        let Some(allowed_bytes) = self.memory.get_stalled_allowance() else {
            return;
        };
        let mut holders = self.collect_holders();
        holders.retain(|holder| {
            holder.compute_excess_wait() >= STALL_DELAY
                && match holder.owner {
                    Owner::Channel(_) => true,
                    Owner::ClientStream(_) => false,
                    Owner::FarStream(key) => {
                        self.streams[key].compute_progress_age(self.now)
                            >= holder.compute_progress_timeout()
                    }
                }
        });
        holders.sort_by_key(|holder| Reverse(holder.used_bytes));
        let stalled_bytes: usize = holders.iter().map(|holder| holder.used_bytes).sum();
        self.close_holders(holders, stalled_bytes.saturating_sub(allowed_bytes));
        self.evict_slow_streams();
    }

    /// Closes streams with old data before admission would refuse others: by [`HoldingKind`], and then
    /// longest without progress first.
    fn evict_slow_streams(&mut self) {
        let Some(excess_bytes) = self.memory.get_slow_excess_bytes() else {
            return;
        };
        let compute_progress_age = |holder: &Holder| match holder.owner {
            Owner::FarStream(key) => Some(self.streams[key].compute_progress_age(self.now)),
            Owner::Channel(_) | Owner::ClientStream(_) => None,
        };
        let mut holders = self.collect_holders();
        holders.retain(|holder| {
            holder.used_bytes >= SMALL_HOLDING_BYTES
                && holder.compute_excess_wait() >= STALL_DELAY
                && compute_progress_age(holder).is_some()
        });
        if !holders.is_empty() {
            holders.sort_by_key(|holder| {
                // A low-rate stream makes little progress even while none of its data waits.
                let age = compute_progress_age(holder).min(Some(holder.wait));
                (self.classify_holding(holder), Reverse(age))
            });
            self.close_holders(holders, excess_bytes);
        }
    }

    fn classify_holding(&self, holder: &Holder) -> HoldingKind {
        let Owner::FarStream(key) = holder.owner else {
            return HoldingKind::Transfer;
        };
        let stream = &self.streams[key];
        if !holder.is_acknowledged_lazily() || stream.receiver.get_undelivered_bytes() > 0 {
            HoldingKind::Transfer
        } else if stream.sender.get_unsent_bytes() > 0 {
            HoldingKind::SmallBacklog
        } else {
            HoldingKind::Unacknowledged
        }
    }

    pub(super) fn synchronize_memory(&mut self) {
        let state_bytes = self.statistics.circuit_count * CIRCUIT_STATE_BYTES
            + self.streams.len() as u64 * STREAM_STATE_BYTES
            + self.links.len() as u64 * LINK_STATE_BYTES;
        self.memory
            .synchronize_with(&self.shared.memory, state_bytes as usize);
    }

    fn collect_holders(&self) -> Vec<Holder> {
        let channels = self.channels.iter().filter_map(|(key, channel)| {
            Some(Holder {
                owner: Owner::Channel(key),
                used_bytes: channel.charge.used,
                wait: self.now - channel.queue.get_oldest_arrival()?,
                transferred_bytes: 0,
            })
        });
        let streams = self.streams.iter().map(|(key, stream)| Holder {
            owner: match stream.side {
                Side::Client(_) => Owner::ClientStream(key),
                Side::Far(_) => Owner::FarStream(key),
            },
            used_bytes: stream.charge.used,
            wait: stream.compute_data_age(self.now),
            transferred_bytes: stream.count_transferred_bytes(),
        });
        channels
            .chain(streams)
            .filter(|holder| holder.used_bytes > 0)
            .collect()
    }

    fn close_holders(&mut self, holders: Vec<Holder>, mut excess_bytes: usize) {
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
                Owner::Channel(key) => self.tear_down_circuit(key, TeardownReason::MemoryLimit),
                Owner::ClientStream(key) | Owner::FarStream(key) => {
                    self.evict_stream(key, EvictionReason::MemoryLimit)
                }
            }
            excess_bytes = excess_bytes.saturating_sub(holder.used_bytes);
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
        let ranks = holders.map(|(name, used_bytes, wait_ms, transferred_bytes)| {
            let holder = Holder {
                owner: Owner::FarStream(key),
                used_bytes,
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

//! Records of what a node of a testing network sent, received, tore down and refused.
//!
//! The file holds one JSON [`Record`] per line. Each worker appends its records every 20 ms, so a
//! killed process loses its last ones and lines are only roughly in time order.

use std::{collections::VecDeque, hash::BuildHasher};

use finchway_protocol::{
    message::StreamToken,
    reason::{RefusalReason, ResetReason, TeardownReason},
};
use foldhash::quality::FixedState;
use serde::{Deserialize, Serialize};

pub const FORMAT_VERSION: u32 = 1;

/// [`Event::Cells`] is recorded at powers of two and at multiples of this cell count.
const DIGEST_INTERVAL: u64 = 256;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// Microseconds since the Unix epoch.
    pub time_us: u64,
    #[serde(flatten)]
    pub event: Event,
}

/// One circuit on one link. Both neighbours derive the same value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChannelName {
    pub link: u64,
    pub circuit: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    Sent,
    Received,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    /// A worker has started.
    Started { format_version: u32 },
    /// This node has sent a circuit request.
    Requested { channel: ChannelName },
    /// This node has accepted the request, or received the acceptance.
    Created {
        channel: ChannelName,
        direction: Direction,
    },
    /// This node has refused the request, or received the refusal.
    Refused {
        channel: ChannelName,
        direction: Direction,
        reason: RefusalReason,
        link_min_rtt_us: u64,
    },
    /// This relay now forwards between `channel`, toward the client, and `next`.
    Joined {
        channel: ChannelName,
        next: ChannelName,
    },
    /// `digest` covers the first `count` cells of one direction, in order.
    Cells {
        channel: ChannelName,
        direction: Direction,
        count: u64,
        digest: u64,
    },
    /// The channel had cells and credit, and waited `wait_us`, at least 500 ms, to be written.
    Waited { channel: ChannelName, wait_us: u64 },
    /// At a client, `position` is the hop that reported the teardown.
    Teardown {
        channel: ChannelName,
        reason: TeardownReason,
        position: Option<u8>,
    },
    /// `stream` is the same at both ends. It changes only before the stream opens or sends data.
    Stream {
        stream: u64,
        is_client: bool,
        /// At a client: the source port of the application's connection.
        application_port: Option<u16>,
        change: StreamChange,
        offsets: StreamOffsets,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StreamChange {
    Attached {
        channel: ChannelName,
        epoch: u32,
    },
    /// The client has received the far end's confirmation.
    Opened,
    /// The stream's circuit was torn down.
    Detached,
    /// The far end has the stream from the previous program of its process.
    Restored,
    Finished,
    Reset(ResetReason),
}

/// The end of a direction counts as one offset.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamOffsets {
    pub sent: u64,
    /// The sent bytes that the peer has acknowledged.
    pub acknowledged: u64,
    pub received: u64,
    /// The received bytes that were written to the local socket.
    pub delivered: u64,
}

/// One engine's events, until its driver takes them.
pub(crate) struct History {
    is_enabled: bool,
    events: VecDeque<Event>,
}

impl History {
    pub fn new(is_enabled: bool) -> Self {
        let mut history = Self {
            is_enabled,
            events: VecDeque::new(),
        };
        history.record_event(|| Event::Started {
            format_version: FORMAT_VERSION,
        });
        history
    }

    pub fn record_event(&mut self, build_event: impl FnOnce() -> Event) {
        self.events.extend(self.is_enabled.then(build_event));
    }

    pub fn record_cell(
        &mut self,
        channel: ChannelName,
        direction: Direction,
        digests: &mut CellDigests,
        cell: &[u8],
    ) {
        if !self.is_enabled {
            return;
        }
        let (count, digest) = digests.0[direction as usize];
        let (count, digest) = (count + 1, FixedState::with_seed(digest).hash_one(cell));
        digests.0[direction as usize] = (count, digest);
        if count.is_power_of_two() || count.is_multiple_of(DIGEST_INTERVAL) {
            self.record_event(|| Event::Cells {
                channel,
                direction,
                count,
                digest,
            });
        }
    }

    pub fn pop_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }
}

/// A channel's cell count and running digest in each [`Direction`].
#[derive(Default)]
pub(crate) struct CellDigests([(u64, u64); 2]);

pub(crate) fn derive_stream_name(token: StreamToken) -> u64 {
    FixedState::default().hash_one(token.0)
}

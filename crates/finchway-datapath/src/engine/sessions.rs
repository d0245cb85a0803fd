//! The top layer: the circuits that end at a worker, and their streams.
//!
//! | Module | Job |
//! |---|---|
//! | `multiplexing`, `cell_packing` | Cells into messages, and messages into cells |
//! | `streams`, `final_receipt` | A stream's messages, timers and end |
//! | `client_streams`, `far_streams` | The two sides of an open or a resume |
//! | `attachments`, `stream_commands` | A stream's moves between circuits and workers |
//! | `stream_sockets`, `stream_reads` | A stream's application or server |
//! | `failover` | Probes, and the requests between a circuit and its standby |

mod attachments;
mod cell_packing;
mod client_streams;
mod failover;
mod far_streams;
mod final_receipt;
mod multiplexing;
mod stream_commands;
mod stream_reads;
mod stream_sockets;
mod streams;

use std::{
    cmp::Reverse,
    collections::{BTreeSet, BinaryHeap},
    ops::Deref,
    time::Instant,
};

use finchway_protocol::message::StreamToken;
use foldhash::HashMap;

use super::IO_BUFFER_SIZE;
use crate::{
    command::StreamAction,
    stream::state::StreamState,
    table::{ChannelKey, StreamKey, StreamKind, Table},
};

/// The engine can read the table, but only this layer changes a stream.
pub(super) struct Sessions {
    streams: Table<StreamKind, Box<StreamState>>,
    /// The client shuts down. This also covers streams that arrive from another worker later.
    is_resetting_streams: bool,
    /// The bytes that all streams have received during their shutdown.
    shutdown_input_bytes: u64,
    /// Work for streams that are on their way to this worker.
    waiting_actions: HashMap<StreamToken, Vec<StreamAction>>,
    /// Streams that received messages from the link being read.
    updated_streams: Vec<StreamKey>,
    /// The streams that share the rate at which input is discarded.
    draining_streams: BTreeSet<StreamKey>,
    /// The channel whose cells are being written. Its monitor is updated once, after the last of them.
    served_channel: Option<ChannelKey>,
    /// Its streams that are updated then.
    served_streams: Vec<StreamKey>,
    probe_timers: BinaryHeap<Reverse<(Instant, ChannelKey)>>,
    read_buffer: Box<[u8]>,
}

impl Sessions {
    pub fn new() -> Self {
        Self {
            streams: Table::new(),
            is_resetting_streams: false,
            shutdown_input_bytes: 0,
            waiting_actions: HashMap::default(),
            updated_streams: Vec::new(),
            draining_streams: BTreeSet::new(),
            served_channel: None,
            served_streams: Vec::new(),
            probe_timers: BinaryHeap::new(),
            read_buffer: vec![0; IO_BUFFER_SIZE].into(),
        }
    }
}

impl Deref for Sessions {
    type Target = Table<StreamKind, Box<StreamState>>;

    fn deref(&self) -> &Self::Target {
        &self.streams
    }
}

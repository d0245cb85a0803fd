//! What the pool knows of one stream.

use std::{
    ops::{Deref, DerefMut},
    time::Instant,
};

use super::{
    event::IsolationKey,
    group::{GroupId, PathId},
    rejections::Rejections,
};
pub use crate::stream_lifecycle::StreamPhase;
use crate::{
    destination::Destination, error::StreamError, route::FarEnd, stream_lifecycle::StreamLifecycle,
};

pub struct Stream {
    pub key: IsolationKey,
    pub destination: Destination,
    /// `None` while no exit is chosen. The cause is then in `blocking_error`.
    pub group_id: Option<GroupId>,
    pub blocking_error: StreamError,
    /// When the stream last left a congested circuit.
    pub blocked_at: Option<Instant>,
    /// Where a finished stream, which has left its group, resumes if its circuit fails.
    pub former_group: Option<(PathId, FarEnd)>,
    pub rejections: Rejections,
    /// Only `StreamTable` attaches and detaches it, because that counts each circuit's streams.
    lifecycle: StreamLifecycle,
}

impl Stream {
    pub fn new(key: IsolationKey, destination: Destination, now: Instant) -> Self {
        Self {
            key,
            destination,
            group_id: None,
            blocking_error: StreamError::NoDirectory,
            blocked_at: None,
            former_group: None,
            rejections: Rejections::default(),
            lifecycle: StreamLifecycle::new(now),
        }
    }
}

impl Deref for Stream {
    type Target = StreamLifecycle;

    fn deref(&self) -> &StreamLifecycle {
        &self.lifecycle
    }
}

impl DerefMut for Stream {
    fn deref_mut(&mut self) -> &mut StreamLifecycle {
        &mut self.lifecycle
    }
}

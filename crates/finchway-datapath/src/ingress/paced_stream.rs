//! The pacing state of one server's stream.

use std::time::Instant;

use finchway_scheduler::priority::FlowId;

use super::{InitialWindow, Transfer};

/// The part of a [`StreamInput`](super::StreamInput) that belongs to one worker.
#[derive(Debug)]
pub(super) struct PacedStream {
    pub flow: FlowId,
    pub transfer: Transfer,
    pub initial_window: Option<InitialWindow>,
    pub received_bytes: usize,
    /// The bytes since the latest request, up to one low-rate burst.
    pub answer_bytes: usize,
    /// Bytes that the pacer has been charged for, and that have not arrived.
    pub precharged_bytes: usize,
    /// The time of the latest request or arrival.
    pub active_at: Option<Instant>,
    /// The time of the latest bulk turn, until the next arrival.
    pub opened_at: Option<Instant>,
    /// The window when the latest held request was released, until its answer ends or fills it.
    pub request_window_bytes: Option<usize>,
    pub request: Request,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Request {
    Unpaced,
    Held,
    ReleasedAt(Instant),
}

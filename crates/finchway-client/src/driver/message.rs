//! What the driver's tasks send each other.

use std::{pin::pin, sync::Arc, time::Duration};

use finchway_transport::Circuit;
use tokio::{
    sync::{mpsc::UnboundedSender, oneshot},
    time::timeout,
};

use super::{guard_link::LinkReceiver, stream_records::CircuitLabel};
use crate::{
    error::StreamError,
    pool::{CircuitId, Event, StreamId},
    route::Relay,
};

/// A handle precedes the event that tells the pool about it.
pub enum Message {
    Event(Event),
    CircuitHandle(CircuitId, Arc<Circuit>),
    StreamHandle(StreamId, UnboundedSender<StreamCommand>),
    /// Connects to the guard, unless it has a link or an attempt.
    RequestLink(Relay, oneshot::Sender<LinkReceiver>),
}

pub enum StreamCommand {
    Attach(Arc<Circuit>, CircuitLabel),
    /// Reports success to the application before the far end has confirmed the stream.
    ReplyEarly,
    Abandon(StreamError),
    Finish(Result<(), StreamError>),
}

#[derive(Clone)]
pub struct MessageSender(pub UnboundedSender<Message>);

impl MessageSender {
    /// Discards `message` if the client is shutting down.
    pub fn send_message(&self, message: Message) {
        let _ = self.0.send(message);
    }

    pub fn send_event(&self, event: Event) {
        self.send_message(Message::Event(event));
    }
}

/// Runs `operation` to completion, and calls `report_stall` if it outlasts `stall_timeout`.
pub async fn detect_stall<T>(
    stall_timeout: Duration,
    operation: impl Future<Output = T>,
    report_stall: impl FnOnce(),
) -> T {
    let mut operation = pin!(operation);
    if let Ok(output) = timeout(stall_timeout, &mut operation).await {
        return output;
    }
    report_stall();
    operation.await
}

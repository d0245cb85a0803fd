use std::{io, net::TcpStream, sync::Arc};

use finchway_protocol::{
    message::{StreamToken, Target},
    reason::ResetReason,
};
use socket2::SockRef;
use tokio::sync::mpsc;

use super::{Circuit, Permit};
use crate::{shared::Shared, worker::ClientEnd};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamEvent {
    /// The far end has confirmed the latest attachment: a first open, a resume or a move.
    Opened,
    /// The far end did not connect, and no byte has reached the destination. The stream is
    /// detached: attach it to any circuit, or call [`Stream::abort`].
    OpenFailed(ResetReason),
    /// The circuit is gone, or the attachment was not possible. Attach the stream again within the
    /// resume window. If `is_pinned`, it has opened or sent data, and only a circuit to the same
    /// far end will do. If `is_idle`, it has carried no data for a while.
    Detached { is_pinned: bool, is_idle: bool },
    /// The stream has kept its circuit in the bulk class for half a second, or is active on a
    /// circuit that carries a long transfer. Sent at most once per attachment.
    SustainedBulk,
    /// The last event. After an error, dropping the handle resets the application's connection.
    Closed(Result<(), ResetReason>),
}

/// The client's end of a stream. Dropping the handle before [`StreamEvent::Closed`] resets the
/// stream. The application's socket closes only once the handle is dropped.
pub struct Stream {
    shared: Arc<Shared>,
    /// Finds the stream on whichever worker owns it. Never sent to a peer.
    locator: StreamToken,
    socket: Arc<TcpStream>,
    /// Each event carries the `attach_count` that it belongs to.
    events: mpsc::UnboundedReceiver<(u32, StreamEvent)>,
    attach_count: u32,
    result: Option<Result<(), ResetReason>>,
    has_opened: bool,
}

impl Stream {
    pub(super) fn create(
        shared: &Arc<Shared>,
        socket: TcpStream,
        target: Target,
        early_data: Vec<u8>,
        success_reply: Vec<u8>,
    ) -> Self {
        let (event_sender, events) = mpsc::unbounded_channel();
        let (locator, socket) = (StreamToken(rand::random()), Arc::new(socket));
        let stream = Self {
            shared: shared.clone(),
            locator,
            socket: socket.clone(),
            events,
            attach_count: 0,
            result: None,
            has_opened: false,
        };
        // The stream moves to its circuit's worker when it is attached.
        shared.streams.lock().record_transfer(locator, 0);
        shared.post_to_worker(0, move |worker| {
            let end = ClientEnd::new(target, success_reply, event_sender);
            worker.create_client_stream(locator, end, socket, &early_data);
        });
        stream
    }

    /// Opens or resumes the stream on `circuit`. If it is attached elsewhere, it moves.
    pub fn attach_to(&mut self, circuit: &Circuit) {
        self.attach_count += 1;
        let (attach_count, address) = (self.attach_count, circuit.get_address());
        self.shared
            .post_to_stream(self.locator, move |worker, key| {
                worker.attach_client_stream(key, address, attach_count);
            });
    }

    /// Returns the next event, skipping those that a later [`Self::attach_to`] has made obsolete.
    /// Cancel-safe.
    pub async fn receive_event(&mut self) -> StreamEvent {
        loop {
            if let Some(result) = self.result {
                return StreamEvent::Closed(result);
            }
            let worker_stopped = (0, StreamEvent::Closed(Err(ResetReason::ConnectionReset)));
            let (attach_count, event) = self.events.recv().await.unwrap_or(worker_stopped);
            self.has_opened |= event == StreamEvent::Opened;
            match event {
                StreamEvent::Closed(result) => self.result = Some(result),
                _ if attach_count == self.attach_count => return event,
                _ => {}
            }
        }
    }

    /// Resets the stream, once the application has read what was received.
    ///
    /// If it never opened, the application has seen no reply, and its socket is returned for the
    /// caller to write a failure reply.
    pub async fn abort(mut self) -> Option<tokio::net::TcpStream> {
        self.shared.post_to_stream(self.locator, |worker, key| {
            worker.fail_stream(key, ResetReason::ConnectionReset);
        });
        while !matches!(self.receive_event().await, StreamEvent::Closed(_)) {}
        if self.has_opened {
            return None;
        }
        SockRef::from(&self.socket).set_linger(None).ok()?;
        let socket = self.socket.clone();
        drop(self);
        tokio::net::TcpStream::from_std(Arc::into_inner(socket)?).ok()
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.shared.post_to_stream(self.locator, |worker, key| {
            worker.close_stream(key, Err(ResetReason::ConnectionReset));
        });
    }
}

/// Whether writes to a destination go through the scheduler and the pacer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pacing {
    /// The destination is reached over the uplink, as at an exit.
    Paced,
    /// The destination is local, as at an endpoint.
    Unpaced,
}

/// A client's request for a new stream. Dropping it rejects the stream as overloaded.
pub struct PendingStream {
    pub(crate) shared: Arc<Shared>,
    pub(crate) token: StreamToken,
    pub(crate) rejection: Option<ResetReason>,
    pub target: Target,
}

impl PendingStream {
    /// Connects the stream to `socket`. `permit` lives as long as the stream, attached or not.
    ///
    /// `socket` must come from [`connect_destination`](crate::receive_buffer::connect_destination),
    /// so that it is reset if the stream has closed meanwhile.
    pub fn accept(
        mut self,
        socket: tokio::net::TcpStream,
        pacing: Pacing,
        permit: Permit,
    ) -> io::Result<()> {
        let socket = Arc::new(socket.into_std()?);
        self.rejection = None;
        self.shared.post_to_stream(self.token, move |worker, key| {
            worker.connect_far_stream(key, socket, pacing, permit);
        });
        Ok(())
    }

    /// `reason` must satisfy [`ResetReason::is_open_failure`].
    pub fn reject(mut self, reason: ResetReason) {
        debug_assert!(reason.is_open_failure());
        self.rejection = Some(reason);
    }
}

impl Drop for PendingStream {
    fn drop(&mut self) {
        if let Some(reason) = self.rejection {
            self.shared.post_to_stream(self.token, move |worker, key| {
                worker.close_stream(key, Err(reason));
            });
        }
    }
}

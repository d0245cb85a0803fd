use std::{
    io,
    net::{IpAddr, TcpStream},
    sync::Arc,
};

use finchway_datapath::{
    Command, NewStream, Pacing, Permit, SocketIo, SocketOption, StreamCommand, StreamEvent,
    StreamIo, TcpStreamIo,
};
use finchway_protocol::{
    message::{StreamToken, Target},
    random::generate_secret,
    reason::ResetReason,
};

use tokio::sync::mpsc;

use super::Circuit;
use crate::{
    LocalStream,
    inbox::Inboxes,
    linux_socket::{ApplicationSocket, LinuxSocket},
    tcp_socket::wait_until_delivered,
};

/// The client's end of a stream. Dropping the handle before [`StreamEvent::Closed`] resets the
/// stream. The application's socket closes with the handle, or with [`StreamEvent::Released`].
pub struct Stream {
    inboxes: Arc<Inboxes>,
    /// Finds the stream on whichever worker owns it. Never sent to a peer.
    locator: StreamToken,
    socket: Option<Arc<LinuxSocket<ApplicationSocket>>>,
    /// Each event carries the `attach_count` that it belongs to.
    events: mpsc::UnboundedReceiver<(u32, StreamEvent)>,
    attach_count: u32,
    result: Option<Result<(), ResetReason>>,
    /// The application has seen the success reply.
    has_opened: bool,
    is_released: bool,
    is_finished: bool,
    resolved_address: Option<IpAddr>,
}

impl Stream {
    pub(super) fn create(
        inboxes: &Arc<Inboxes>,
        socket: TcpStream,
        target: Target,
        early_data: Vec<u8>,
        success_reply: Option<Vec<u8>>,
    ) -> Self {
        let socket = Arc::new(LinuxSocket(ApplicationSocket::new(socket)));
        let request = NewStream {
            locator: StreamToken(*generate_secret()),
            io: TcpStreamIo::wrap_socket(socket.clone()),
            target,
            early_data,
            success_reply,
        };
        Self::start(inboxes, request, Some(socket))
    }

    pub(super) fn create_local(inboxes: &Arc<Inboxes>, target: Target) -> (Self, LocalStream) {
        let locator = StreamToken(*generate_secret());
        let (application, io) = inboxes.create_local_pair(locator);
        let request = NewStream {
            locator,
            io,
            target,
            early_data: Vec::new(),
            success_reply: Some(Vec::new()),
        };
        (Self::start(inboxes, request, None), application)
    }

    fn start(
        inboxes: &Arc<Inboxes>,
        request: NewStream,
        socket: Option<Arc<LinuxSocket<ApplicationSocket>>>,
    ) -> Self {
        let ((event_sender, events), locator) = (mpsc::unbounded_channel(), request.locator);
        let stream = Self {
            inboxes: inboxes.clone(),
            locator,
            socket,
            events,
            attach_count: 0,
            result: None,
            has_opened: request.success_reply.is_none(),
            is_released: false,
            is_finished: false,
            resolved_address: None,
        };
        inboxes.add_stream_listener(locator, event_sender);
        inboxes.post_command(
            inboxes.shared.reserve_stream(locator),
            Command::CreateStream(request),
        );
        stream
    }

    /// Opens or resumes the stream on `circuit`. If it is attached elsewhere, it moves.
    pub fn attach_to(&mut self, circuit: &Circuit) {
        self.attach_count += 1;
        let command = StreamCommand::Attach {
            circuit: circuit.get_address(),
            attach_count: self.attach_count,
        };
        self.inboxes.post_to_stream(self.locator, command);
    }

    /// Writes the success reply without waiting for the far end, so that the application's first data
    /// follows the open at once. A failure then appears as a reset.
    pub fn reply_early(&mut self) {
        self.has_opened |= !self.is_released;
        self.inboxes
            .post_to_stream(self.locator, StreamCommand::ReplyEarly);
    }

    /// Returns whether the application is behind a socket, and so can write before the stream opens.
    pub fn has_socket(&self) -> bool {
        self.socket.is_some()
    }

    /// Returns the address that the exit has reported for the target's name, once the stream has opened.
    pub fn get_resolved_address(&self) -> Option<IpAddr> {
        self.resolved_address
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
            self.has_opened |= event == StreamEvent::Opened && !self.is_released;
            match event {
                StreamEvent::Closed(result) => self.result = Some(result),
                StreamEvent::Released => {
                    self.is_released = true;
                    self.socket
                        .take_if(|_| self.has_opened && !self.is_finished);
                    return event;
                }
                StreamEvent::Resolved(address) => self.resolved_address = Some(address),
                StreamEvent::Finished => {
                    self.is_finished = true;
                    return event;
                }
                StreamEvent::Draining(_) | StreamEvent::EarlyDataSent => return event,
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
        self.inboxes.post_to_stream(
            self.locator,
            StreamCommand::Fail(ResetReason::ConnectionReset),
        );
        let _ = self.wait_until_closed().await;
        self.take_unanswered_socket()
    }

    /// Like [`Self::abort`], but the stream remains until its far end has confirmed the reset.
    /// [`StreamEvent::Released`] or [`StreamEvent::Closed`] follows once the application is done.
    pub fn abandon(&self) {
        self.inboxes
            .post_to_stream(self.locator, StreamCommand::Abandon);
    }

    /// Reports that the application has gone, although its last bytes are still being written to the socket.
    pub fn stop_receiving(&self, is_orderly: bool) {
        self.inboxes
            .post_to_stream(self.locator, StreamCommand::StopReceiving { is_orderly });
    }

    /// Returns the socket of a released or closed stream that never opened, for a failure reply.
    pub fn take_unanswered_socket(&mut self) -> Option<tokio::net::TcpStream> {
        let socket = self.socket.take_if(|_| !self.has_opened)?;
        socket.set_option(SocketOption::ResetOnClose(false)).ok()?;
        tokio::net::TcpStream::from_std(Arc::into_inner(socket)?.0.into_socket()).ok()
    }

    /// Closes the socket of a finished stream, once the application's TCP has acknowledged all data.
    pub async fn close_socket(mut self) -> Result<(), ResetReason> {
        while !(self.is_finished && self.is_released) {
            if let StreamEvent::Closed(result) = self.receive_event().await {
                result?;
                break;
            }
        }
        self.close_released_socket().await;
        Ok(())
    }

    /// Like [`Self::close_socket`] after [`StreamEvent::Released`], but the stream remains.
    pub fn close_released_socket(&mut self) -> impl Future<Output = ()> + use<> {
        let socket = self.socket.take();
        async move {
            if let Some(socket) = socket {
                wait_until_delivered(&socket.0).await;
            }
        }
    }

    async fn wait_until_closed(&mut self) -> Result<(), ResetReason> {
        loop {
            if let StreamEvent::Closed(result) = self.receive_event().await {
                return result;
            }
        }
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.inboxes.remove_stream_listener(self.locator);
        self.inboxes.post_to_stream(
            self.locator,
            StreamCommand::Close(ResetReason::ConnectionReset),
        );
    }
}

/// A client's request for a new stream. Dropping it rejects the stream as overloaded.
pub struct PendingStream {
    pub(crate) inboxes: Arc<Inboxes>,
    pub(crate) token: StreamToken,
    pub(crate) rejection: Option<ResetReason>,
    /// What the target's name has resolved to, if the client may learn that.
    pub resolved_address: Option<IpAddr>,
    /// The stream fitted when it was requested, whatever later requests have added to the load.
    pub has_memory: bool,
    pub target: Target,
}

impl PendingStream {
    /// Connects the stream to `socket`. `permit` lives as long as the stream, attached or not.
    ///
    /// `socket` must come from [`connect_destination`](crate::tcp_socket::connect_destination),
    /// so that it is reset if the stream has closed meanwhile.
    pub fn accept(
        self,
        socket: tokio::net::TcpStream,
        pacing: Pacing,
        permit: Permit,
    ) -> io::Result<()> {
        let socket = self.inboxes.wrap_destination(socket.into_std()?);
        self.connect_io(TcpStreamIo::wrap_socket(socket), pacing, permit);
        Ok(())
    }

    /// Like [`Self::accept`], but the caller is the stream's destination.
    pub fn accept_local(self, permit: Permit) -> LocalStream {
        let (destination, io) = self.inboxes.create_local_pair(self.token);
        self.connect_io(io, Pacing::Unpaced, permit);
        destination
    }

    /// Returns the function that a [`StreamIo`] without a socket must call when its readiness changes.
    pub fn create_waker(&self) -> impl Fn() + Send + Sync + use<> {
        self.inboxes.create_waker(self.token)
    }

    /// Like [`Self::accept`], for any kind of destination.
    pub fn connect_io(mut self, io: Arc<dyn StreamIo>, pacing: Pacing, permit: Permit) {
        self.rejection = None;
        let resolved_address = self.resolved_address;
        let command = StreamCommand::Connect {
            io,
            pacing,
            permit,
            resolved_address,
        };
        self.inboxes.post_to_stream(self.token, command);
    }

    /// Returns whether the stream has ended without an answer, for example by its client's reset.
    pub fn is_closed(&self) -> bool {
        self.inboxes.shared.find_stream_worker(self.token).is_none()
    }

    pub fn create_aborter(&self) -> StreamAborter {
        StreamAborter::new(self.inboxes.clone(), self.token)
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
            self.inboxes
                .post_to_stream(self.token, StreamCommand::Close(reason));
        }
    }
}

/// Lets the far end's control plane reset a stream, whether it is pending, attached or detached.
pub struct StreamAborter {
    inboxes: Arc<Inboxes>,
    token: StreamToken,
}

impl StreamAborter {
    pub(crate) fn new(inboxes: Arc<Inboxes>, token: StreamToken) -> Self {
        Self { inboxes, token }
    }

    /// Resets the stream after the data that either end has accepted, as at a client's shutdown.
    pub fn shut_down_stream(&self) {
        (self.inboxes).post_to_stream(self.token, StreamCommand::ShutDown);
    }

    /// Gives the stream up if it has been detached for as long as a full far end keeps any.
    pub fn close_if_expendable(&self) {
        (self.inboxes).post_to_stream(self.token, StreamCommand::CloseIfExpendable);
    }

    /// `reason` may be an open failure, which a stream that has connected reports as a reset.
    pub fn abort_stream(&self, reason: ResetReason) {
        self.inboxes
            .post_to_stream(self.token, StreamCommand::Close(reason));
    }
}

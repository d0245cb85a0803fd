//! The queues between the handles and the worker threads.

use std::{
    collections::HashMap,
    io, mem,
    os::fd::RawFd,
    sync::{Arc, OnceLock},
};

use finchway_datapath::{
    Command, LinkKey, Shared, Socket, StreamCommand, StreamEvent, StreamIo, StreamUpdate,
    tls::RecordLayer,
};
use finchway_protocol::{
    extension::{ExtensionScope, ExtensionSet},
    frame::CreateRequest,
    handshake::{HandshakeError, HandshakeRequest, Initiator, OnionPublicKey},
    identity::Identity,
    message::StreamToken,
};
use mio::{Poll, Token, Waker};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use crate::{
    Circuit, CircuitAcceptor, Link, LocalStream, linux_socket::LinuxSocket, local_stream,
    window_restoration::WindowRestorer, worker::Worker,
};

const WAKER_TOKEN: Token = Token(usize::MAX);

type StreamListener = mpsc::UnboundedSender<(u32, StreamEvent)>;

pub(crate) enum Request {
    Command(Command),
    AddLink {
        socket: Socket,
        records: Box<RecordLayer>,
        acceptor: Option<Box<dyn CircuitAcceptor>>,
        reply: oneshot::Sender<io::Result<Link>>,
    },
    MarkLinkIndirect(LinkKey),
    /// `reply` is dropped if the link is closed.
    CreateCircuit {
        link: LinkKey,
        request: CreateRequest,
        reply: oneshot::Sender<Circuit>,
    },
    /// Reports the present readiness of the socket with this descriptor, if the worker has it.
    RearmSocket(RawFd),
    /// Tears down the circuits that end at this node, with the reason `Stopped`.
    ReportStop,
    /// The worker's thread sends the worker and a channel, on which it waits for the worker's return.
    Pause(std::sync::mpsc::Sender<(Worker, std::sync::mpsc::Sender<Worker>)>),
    Stop,
}

pub(crate) struct Inboxes {
    pub shared: Arc<Shared>,
    pub extensions: ExtensionSet,
    /// Set once the node is an exit.
    pub window_restorer: OnceLock<WindowRestorer>,
    workers: Vec<(Mutex<Vec<Request>>, Waker)>,
    stream_listeners: Mutex<HashMap<StreamToken, StreamListener>>,
}

impl Inboxes {
    pub fn new(shared: Arc<Shared>, polls: &[Poll], extensions: ExtensionSet) -> io::Result<Self> {
        let workers = polls
            .iter()
            .map(|poll| Ok((Mutex::default(), Waker::new(poll.registry(), WAKER_TOKEN)?)));
        Ok(Self {
            shared,
            extensions,
            window_restorer: OnceLock::new(),
            workers: workers.collect::<io::Result<_>>()?,
            stream_listeners: Mutex::default(),
        })
    }

    /// Starts a client's handshake, which offers this node's extensions.
    pub fn start_handshake(
        &self,
        identity: &Identity,
        onion_key: &OnionPublicKey,
        position: u8,
    ) -> Result<(Initiator, HandshakeRequest), HandshakeError> {
        let offer = self.extensions.to_list(ExtensionScope::Circuit);
        Initiator::start_with_offer(identity, onion_key, position, offer)
    }

    pub fn wrap_destination(&self, socket: std::net::TcpStream) -> Socket {
        match self.window_restorer.get() {
            Some(restorer) => restorer.wrap_socket(socket),
            None => Arc::new(LinuxSocket(socket)),
        }
    }

    pub fn get_worker_count(&self) -> usize {
        self.workers.len()
    }

    /// Wakes the worker only if its queue was empty, so a batch costs at most one system call.
    pub fn post_requests(&self, worker: usize, requests: impl IntoIterator<Item = Request>) {
        let (queue, waker) = &self.workers[worker];
        let mut queue = queue.lock();
        let was_empty = queue.is_empty();
        queue.extend(requests);
        drop(queue);
        if was_empty {
            waker.wake().expect("an eventfd accepts a write");
        }
    }

    pub fn post_command(&self, worker: usize, command: Command) {
        self.post_requests(worker, [Request::Command(command)]);
    }

    pub fn post_to_all_workers(&self, create_request: impl Fn() -> Request) {
        (0..self.workers.len()).for_each(|worker| self.post_requests(worker, [create_request()]));
    }

    pub fn post_to_stream(&self, token: StreamToken, command: StreamCommand) {
        if let Some(worker) = self.shared.find_stream_worker(token) {
            self.post_command(worker, Command::Stream(token, command));
        }
    }

    /// Returns both ends of an in-process connection for the stream `token`.
    pub fn create_local_pair(
        self: &Arc<Self>,
        token: StreamToken,
    ) -> (LocalStream, Arc<dyn StreamIo>) {
        let (application, io) = local_stream::create_pair(self.create_waker(token));
        (application, Arc::new(io))
    }

    /// Returns a function that sends [`StreamCommand::Wake`] to the stream with `token`.
    pub fn create_waker(self: &Arc<Self>, token: StreamToken) -> impl Fn() + Send + Sync + use<> {
        // A queued command holds the data path's end, which must not keep the queues alive.
        let inboxes = Arc::downgrade(self);
        move || {
            if let Some(inboxes) = inboxes.upgrade() {
                inboxes.post_to_stream(token, StreamCommand::Wake);
            }
        }
    }

    /// Exchanges the worker's queued requests with the empty `buffer`.
    pub fn take_requests(&self, worker: usize, buffer: &mut Vec<Request>) {
        mem::swap(&mut *self.workers[worker].0.lock(), buffer);
    }

    pub fn add_stream_listener(&self, locator: StreamToken, listener: StreamListener) {
        self.stream_listeners.lock().insert(locator, listener);
    }

    pub fn remove_stream_listener(&self, locator: StreamToken) {
        self.stream_listeners.lock().remove(&locator);
    }

    pub fn notify_stream_listener(&self, update: StreamUpdate) {
        if let Some(listener) = self.stream_listeners.lock().get(&update.locator) {
            // A handle that is being dropped posts the stream's reset.
            let _ = listener.send((update.attach_count, update.event));
        }
    }
}

//! Passes a far end's streams and sockets to the program that replaces this one by `execve`.
//!
//! The state is an anonymous file, which names the sockets by their descriptors. It ends with the
//! process, so no crash can offer it twice. It has no key of a link or circuit: clients resume
//! their streams on new circuits. See `docs/upgrades.md`.

mod descriptors;
mod state_file;

use std::{
    io,
    net::{SocketAddr, TcpListener, TcpStream},
    os::fd::{AsRawFd, OwnedFd, RawFd},
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use finchway_datapath::{Engine, Permit, SavedRegistry, SavedStream, TcpStreamIo};
use finchway_protocol::identity::Identity;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

pub use self::{
    descriptors::{adopt_descriptor, call_with_inheritable},
    state_file::{HANDOVER_VERSION, READABLE_VERSIONS, StateReader, StateWriter},
};
use crate::{
    StreamAborter,
    inbox::{Inboxes, Request},
    reset_check::list_pending_resets,
    worker::Worker,
};

/// A window helper answers within microseconds, unless it is stopped.
const LENT_SOCKET_TIMEOUT: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The streams follow it in the file.
#[derive(Serialize, Deserialize)]
struct Header {
    /// The value of `CLOCK_MONOTONIC` to which the ages in the state refer.
    saved_at: Duration,
    listeners: Vec<RawFd>,
    monitor_connections: Vec<RawFd>,
    registry: SavedRegistry,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pending_resets: Vec<(SocketAddr, SocketAddr)>,
}

/// What the previous program of this process has left.
#[derive(Default)]
pub struct InheritedState {
    pub listeners: Vec<TcpListener>,
    pub monitor_connections: Vec<TcpStream>,
    pub streams: InheritedStreams,
}

/// Dropping them resets them.
#[derive(Default)]
pub struct InheritedStreams {
    registry: Option<(SavedRegistry, Instant)>,
    streams: Vec<(SavedStream, TcpStream)>,
    /// The local and remote addresses of reset connections, whose servers may not know that yet.
    pub pending_resets: Vec<(SocketAddr, SocketAddr)>,
}

/// What the control plane needs for the permit of a restored stream.
pub struct RestoredStream<'a> {
    pub socket: &'a TcpStream,
    pub client: Option<Identity>,
    pub aborter: StreamAborter,
}

impl InheritedState {
    /// Takes ownership of every descriptor that `file` names, and touches none of their sockets.
    pub fn read_from(file: OwnedFd) -> io::Result<Self> {
        let mut reader = StateReader::open(file)?;
        let header: Header = reader.read_record()?;
        let saved_at = Instant::now() - read_monotonic_clock().saturating_sub(header.saved_at);
        let mut streams = Vec::new();
        while let Some(stream) = reader.read_record::<Option<SavedStream>>()? {
            let socket = adopt_descriptor(stream.get_descriptor())?;
            streams.push((stream, socket));
        }
        Ok(Self {
            listeners: adopt_descriptors(header.listeners)?,
            monitor_connections: adopt_descriptors(header.monitor_connections)?,
            streams: InheritedStreams {
                registry: Some((header.registry, saved_at)),
                streams,
                pending_resets: header.pending_resets,
            },
        })
    }
}

fn adopt_descriptors<T: From<OwnedFd>>(descriptors: Vec<RawFd>) -> io::Result<Vec<T>> {
    descriptors.into_iter().map(adopt_descriptor).collect()
}

fn read_monotonic_clock() -> Duration {
    let time = clock_gettime(ClockId::Monotonic);
    time.try_into().expect("the clock is not negative")
}

/// A node's workers without their threads. They continue when this is dropped.
pub(crate) struct PausedWorkers {
    workers: Vec<Worker>,
    /// Each leads to the thread of the worker with its index.
    threads: Vec<mpsc::Sender<Worker>>,
}

impl PausedWorkers {
    /// Each worker first handles the requests that it has so far.
    pub fn pause(inboxes: &Inboxes) -> Self {
        let request_pause = |index| {
            let (sender, receiver) = mpsc::channel();
            inboxes.post_requests(index, [Request::Pause(sender)]);
            receiver
        };
        let receivers = Vec::from_iter((0..inboxes.get_worker_count()).map(request_pause));
        let replies = receivers.iter().map(|receiver| receiver.recv());
        let (workers, threads) = replies.map(|reply| reply.expect("a worker runs")).unzip();
        Self { workers, threads }
    }

    /// Calls `execute` with the state's descriptor, while the sockets would survive an `execve`.
    /// Returns only on failure.
    pub fn hand_over(
        mut self,
        listeners: Vec<RawFd>,
        monitor_connections: Vec<RawFd>,
        execute: impl FnOnce(RawFd) -> io::Error,
    ) -> io::Result<std::convert::Infallible> {
        self.wait_for_streams()?;
        self.publish_counts();
        let (engines, now) = (self.list_engines(), Instant::now());
        let mut descriptors = [&listeners[..], &monitor_connections].concat();
        let mut writer = StateWriter::create()?;
        writer.write_record(&Header {
            saved_at: read_monotonic_clock() - now.elapsed(),
            listeners,
            monitor_connections,
            registry: Engine::save_registry(&engines, now),
            pending_resets: list_pending_resets(),
        })?;
        for stream in Engine::save_streams(&engines, now) {
            descriptors.push(stream.get_descriptor());
            writer.write_record(&Some(stream))?;
        }
        writer.write_record(&None::<SavedStream>)?;
        let file = writer.finish_file()?;
        descriptors.push(file.as_raw_fd());
        Err(call_with_inheritable(&descriptors, || {
            execute(file.as_raw_fd())
        }))
    }

    fn wait_for_streams(&mut self) -> io::Result<()> {
        let deadline = Instant::now() + LENT_SOCKET_TIMEOUT;
        loop {
            self.workers
                .iter_mut()
                .for_each(Worker::handle_queued_requests);
            if Engine::have_all_streams(&self.list_engines()) {
                return Ok(());
            }
            if Instant::now() >= deadline {
                let message =
                    format!("the window helper has kept a socket for {LENT_SOCKET_TIMEOUT:?}");
                return Err(io::Error::new(io::ErrorKind::TimedOut, message));
            }
            thread::sleep(POLL_INTERVAL);
        }
    }

    fn list_engines(&self) -> Vec<&Engine> {
        self.workers.iter().map(|worker| &worker.engine).collect()
    }

    /// Spreads the streams over the workers. Returns their number.
    pub fn restore_streams(
        inboxes: &Arc<Inboxes>,
        inherited: InheritedStreams,
        mut create_permit: impl FnMut(RestoredStream) -> Permit,
    ) -> usize {
        let Some((registry, saved_at)) = inherited.registry else {
            return 0;
        };
        let mut paused = Self::pause(inboxes);
        let (worker_count, stream_count) = (paused.workers.len(), inherited.streams.len());
        paused.workers[0]
            .engine
            .restore_registry(registry, saved_at);
        for (index, (stream, socket)) in inherited.streams.into_iter().enumerate() {
            let permit = create_permit(RestoredStream {
                socket: &socket,
                client: stream.client,
                aborter: StreamAborter::new(inboxes.clone(), stream.token),
            });
            let io = TcpStreamIo::wrap_socket(inboxes.wrap_destination(socket));
            let engine = &mut paused.workers[index % worker_count].engine;
            engine.restore_stream(stream, io, permit, Instant::now());
        }
        paused.workers[0]
            .engine
            .close_missing_streams(Instant::now());
        paused
            .workers
            .iter_mut()
            .for_each(Worker::handle_queued_requests);
        paused.publish_counts();
        (paused.workers.iter_mut()).for_each(|worker| worker.engine.publish_restored_memory());
        stream_count
    }

    /// The quota needs the last bytes before an upgrade, and a drain the streams right after it.
    fn publish_counts(&mut self) {
        (self.workers.iter_mut()).for_each(|worker| worker.engine.publish_counts());
    }
}

impl Drop for PausedWorkers {
    fn drop(&mut self) {
        for (worker, thread) in self.workers.drain(..).zip(&self.threads) {
            let _ = thread.send(worker);
        }
    }
}

//! I/O threads that own the TLS sessions, and exchange plaintext with the one scheduler thread.

use std::{
    io::{self, Read},
    mem,
    os::fd::AsRawFd,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
        mpsc,
    },
    thread,
};

use finchway_protocol::{frame::Frame, reason::TeardownReason};
use foldhash::HashMap;
use mio::{Events, Interest, Poll, Token, Waker, unix::SourceFd};

use crate::{
    shared::{Shared, WAKER_TOKEN},
    table::Key,
    tls_session::{TlsSession, allow_would_block},
    worker::IO_BUFFER_SIZE,
};

enum Request {
    Add(Key, TlsSession),
    Write(Vec<u8>, Arc<AtomicUsize>),
    Remove,
}

/// Requests with their socket indexes.
type Batch = Vec<(usize, Request)>;

pub struct IoThreads(Vec<(Batch, mpsc::Sender<Batch>, Waker)>, Arc<AtomicUsize>);

/// Bulk waits in the scheduler while each thread has this many bytes to write, on average.
const MAX_BACKLOG_BYTES: usize = 512 * 1024;

struct IoLink {
    key: Key,
    session: TlsSession,
    partial_frame: Vec<u8>,
}

impl IoThreads {
    pub fn start(count: usize, shared: &Arc<Shared>, worker: usize) -> io::Result<Self> {
        let start_thread = |_| {
            let (poll, shared) = (Poll::new()?, shared.clone());
            let waker = Waker::new(poll.registry(), WAKER_TOKEN)?;
            let (sender, requests) = mpsc::channel();
            thread::Builder::new()
                .name("link-io".to_owned())
                .spawn(move || serve_links(poll, &requests, &shared, worker))?;
            Ok((Vec::new(), sender, waker))
        };
        (0..count)
            .map(start_thread)
            .collect::<io::Result<_>>()
            .map(|threads| Self(threads, Arc::default()))
    }

    pub fn is_backlogged(&self) -> bool {
        self.1.load(Relaxed) > MAX_BACKLOG_BYTES * self.0.len()
    }

    pub fn add_link(&mut self, index: usize, key: Key, session: TlsSession) {
        self.push_request(index, Request::Add(key, session));
    }

    pub fn remove_link(&mut self, index: usize) {
        self.push_request(index, Request::Remove);
    }

    pub fn write_link(&mut self, index: usize, plaintext: &[u8]) -> usize {
        self.1.fetch_add(plaintext.len(), Relaxed);
        self.push_request(index, Request::Write(plaintext.to_vec(), self.1.clone()));
        plaintext.len()
    }

    pub fn flush_requests(&mut self) {
        for (batch, sender, waker) in &mut self.0 {
            if !batch.is_empty() && sender.send(mem::take(batch)).is_ok() {
                waker.wake().expect("an eventfd accepts a write");
            }
        }
    }

    fn push_request(&mut self, index: usize, request: Request) {
        let thread_index = index % self.0.len();
        self.0[thread_index].0.push((index, request));
    }
}

impl IoLink {
    /// Returns the count of bytes read, and the complete frames among them.
    fn read_frames(&mut self, buffer: &mut [u8]) -> io::Result<(usize, Vec<u8>)> {
        let (mut wire_bytes, mut plaintext) = (0, mem::take(&mut self.partial_frame));
        loop {
            let length = match allow_would_block((&*self.session.socket).read(buffer))? {
                Some(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                length => length.unwrap_or(0),
            };
            wire_bytes += length;
            plaintext.reserve(length);
            self.session
                .decrypt_into(&buffer[..length], &mut plaintext)?;
            if length < buffer.len() {
                break;
            }
        }
        let mut remainder = &plaintext[..];
        while Frame::decode(&mut remainder)
            .map_err(io::Error::other)?
            .is_some()
        {}
        self.partial_frame = remainder.to_vec();
        plaintext.truncate(plaintext.len() - self.partial_frame.len());
        Ok((wire_bytes, plaintext))
    }
}

fn serve_links(
    mut poll: Poll,
    requests: &mpsc::Receiver<Batch>,
    shared: &Shared,
    worker: usize,
) -> io::Result<()> {
    let mut links = HashMap::<usize, IoLink>::default();
    let (mut events, mut buffer) = (Events::with_capacity(64), vec![0; IO_BUFFER_SIZE]);
    loop {
        // The only error is an interruption.
        let _ = poll.poll(&mut events, None);
        let mut inputs = Vec::new();
        for event in &events {
            if let Some(link) = links.get_mut(&event.token().0) {
                let flushed = link.session.write_plaintext(&[]);
                if event.is_readable() {
                    inputs.push((
                        link.key,
                        flushed.and_then(|_| link.read_frames(&mut buffer)),
                    ));
                }
            }
        }
        if !inputs.is_empty() {
            shared.post_to_worker(worker, |worker| {
                for (key, input) in inputs {
                    if !input
                        .is_ok_and(|(length, frames)| worker.accept_plaintext(key, length, &frames))
                    {
                        worker.close_link(key, TeardownReason::LinkClosed);
                    }
                }
            });
        }
        for (index, request) in requests.try_iter().flatten().collect::<Batch>() {
            match request {
                Request::Add(key, session) => {
                    let interests = Interest::READABLE | Interest::WRITABLE;
                    poll.registry().register(
                        &mut SourceFd(&session.socket.as_raw_fd()),
                        Token(index),
                        interests,
                    )?;
                    links.insert(
                        index,
                        IoLink {
                            key,
                            session,
                            partial_frame: Vec::new(),
                        },
                    );
                }
                // The next read reports a failure.
                Request::Write(plaintext, backlog) => {
                    backlog.fetch_sub(plaintext.len(), Relaxed);
                    _ = links
                        .get_mut(&index)
                        .map(|link| link.session.write_plaintext(&plaintext))
                }
                Request::Remove => _ = links.remove(&index),
            }
        }
    }
}

//! Link I/O through io_uring. The other sockets stay with epoll, whose descriptor the ring polls.

#![allow(unsafe_code)]

use std::{
    io, mem,
    net::TcpStream,
    ops::Range,
    os::fd::{AsRawFd, RawFd},
    sync::Arc,
    time::Instant,
};

use foldhash::HashMap;
use io_uring::{
    IoUring, cqueue, opcode, squeue,
    types::{Fd, SubmitArgs, Timespec},
};
use slab::Slab;

use crate::{table::Key, tls_session::TlsSession};

const BUFFER_SIZE: usize = 64 * 1024;
const BUFFER_COUNT: u16 = 256;
const BUFFER_GROUP: u16 = 0;
const IGNORED_OPERATION: u64 = u64::MAX;

/// A link and the range of [`Ring::buffers`] that it received, or `None` if it failed.
type Input = (Key, Option<Range<usize>>);

/// `ring` is dropped before the memory that its operations use.
pub struct Ring {
    ring: IoUring,
    pub buffers: Vec<u8>,
    operations: Slab<Operation>,
    links: HashMap<usize, RingLink>,
}

enum Operation {
    Poll(RawFd),
    Receive(usize, Key),
    Send(usize, Key, Vec<u8>),
}

struct RingLink {
    key: Key,
    socket: Arc<TcpStream>,
    receive_operation: u64,
    /// Present during a send. Two concurrent sends could be reordered.
    waiting_bytes: Option<Vec<u8>>,
}

impl Ring {
    pub fn new(epoll_descriptor: RawFd) -> io::Result<Self> {
        let mut ring = Self {
            ring: IoUring::builder()
                .setup_single_issuer()
                .setup_defer_taskrun()
                .build(4096)?,
            buffers: vec![0; BUFFER_SIZE * usize::from(BUFFER_COUNT)],
            operations: Slab::new(),
            links: HashMap::default(),
        };
        (0..ring.buffers.len())
            .step_by(BUFFER_SIZE)
            .for_each(|offset| ring.return_buffer(offset));
        ring.start_operation(Operation::Poll(epoll_descriptor));
        Ok(ring)
    }

    pub fn add_link(&mut self, index: usize, key: Key, socket: Arc<TcpStream>) {
        self.links.insert(
            index,
            RingLink {
                key,
                socket,
                receive_operation: 0,
                waiting_bytes: None,
            },
        );
        self.start_operation(Operation::Receive(index, key));
    }

    pub fn remove_link(&mut self, index: usize) {
        if let Some(link) = self.links.remove(&index) {
            self.push_entry(
                &opcode::AsyncCancel::new(link.receive_operation)
                    .build()
                    .user_data(IGNORED_OPERATION),
            );
            // Queued entries name the descriptor, which is about to close.
            self.ring.submit().expect("the ring accepts entries");
        }
    }

    pub fn write_link(
        &mut self,
        index: usize,
        session: &mut TlsSession,
        plaintext: &[u8],
    ) -> io::Result<usize> {
        let link = self.links.get_mut(&index).expect("the link is registered");
        if let Some(waiting_bytes) = &mut link.waiting_bytes {
            return session.encrypt_into(plaintext, waiting_bytes);
        }
        let (key, mut bytes) = (link.key, Vec::new());
        let length = session.encrypt_into(plaintext, &mut bytes)?;
        self.start_operation(Operation::Send(index, key, bytes));
        Ok(length)
    }

    pub fn return_buffer(&mut self, offset: usize) {
        let (address, id) = (
            self.buffers[offset..].as_mut_ptr(),
            (offset / BUFFER_SIZE) as u16,
        );
        let entry =
            opcode::ProvideBuffers::new(address, BUFFER_SIZE as i32, 1, BUFFER_GROUP, id).build();
        self.push_entry(
            &entry
                .flags(squeue::Flags::SKIP_SUCCESS)
                .user_data(IGNORED_OPERATION),
        );
    }

    /// Returns whether epoll has events, and what the links have received.
    pub fn submit_and_wait(&mut self, deadline: Instant) -> (bool, Vec<Input>) {
        let timeout = Timespec::from(deadline - Instant::now());
        // A timeout is reported as an error.
        let _ = self
            .ring
            .submitter()
            .submit_with_args(1, &SubmitArgs::new().timespec(&timeout));
        let (mut has_events, mut inputs) = (false, Vec::new());
        for completion in self.ring.completion().collect::<Vec<_>>() {
            let (id, length) = (
                completion.user_data() as usize,
                completion.result().max(0) as usize,
            );
            match self.operations.get_mut(id) {
                None => continue,
                Some(Operation::Poll(_)) => has_events = true,
                Some(Operation::Receive(..)) if completion.result() == -libc::ENOBUFS => {}
                Some(Operation::Receive(_, key)) => {
                    let offset = cqueue::buffer_select(completion.flags())
                        .map(|id| usize::from(id) * BUFFER_SIZE);
                    inputs.push((*key, offset.map(|offset| offset..offset + length)));
                }
                Some(Operation::Send(_, key, _)) if completion.result() < 0 => {
                    inputs.push((*key, None))
                }
                Some(Operation::Send(.., bytes)) => drop(bytes.drain(..length)),
            }
            if !cqueue::more(completion.flags()) {
                let operation = self.operations.remove(id);
                self.start_operation(operation);
            }
        }
        (has_events, inputs)
    }

    /// Does nothing if the operation's link is closed, or if there is nothing to send.
    fn start_operation(&mut self, mut operation: Operation) {
        let id = self.operations.vacant_key() as u64;
        let entry = match &mut operation {
            Operation::Poll(descriptor) => {
                opcode::PollAdd::new(Fd(*descriptor), libc::POLLIN as u32).build()
            }
            Operation::Receive(index, key) => {
                let Some(link) = self.links.get_mut(index).filter(|link| link.key == *key) else {
                    return;
                };
                link.receive_operation = id;
                opcode::RecvMulti::new(Fd(link.socket.as_raw_fd()), BUFFER_GROUP).build()
            }
            Operation::Send(index, key, bytes) => {
                let Some(link) = self.links.get_mut(index).filter(|link| link.key == *key) else {
                    return;
                };
                bytes.extend(mem::take(&mut link.waiting_bytes).unwrap_or_default());
                if bytes.is_empty() {
                    return;
                }
                link.waiting_bytes = Some(Vec::new());
                opcode::Send::new(
                    Fd(link.socket.as_raw_fd()),
                    bytes.as_ptr(),
                    bytes.len() as u32,
                )
                .build()
            }
        };
        self.operations.insert(operation);
        self.push_entry(&entry.user_data(id));
    }

    fn push_entry(&mut self, entry: &squeue::Entry) {
        // SAFETY: an entry refers only to `buffers`, or to bytes that `operations` keeps until its
        // completion.
        while unsafe { self.ring.submission().push(entry) }.is_err() {
            self.ring.submit().expect("the ring accepts entries");
        }
    }
}

//! A stream's application or destination within this process.
//!
//! Two bounded buffers take the place of a TCP connection, with the same endings: each direction has
//! its own end of file, and a reset follows the data that was written before it.

use std::{
    collections::VecDeque,
    fmt,
    io::{self, ErrorKind, IoSlice, Read},
    mem,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker},
};

use finchway_datapath::{EventSource, Readiness, ReadinessSource, StreamIo};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// The capacity of each direction, which is one read of the data path.
const BUFFER_BYTES: usize = 64 * 1024;

/// The application's end of an in-process stream.
///
/// `shutdown` sends an end of file, and so does dropping the stream unless it has unread data.
/// A stream that breaks returns its received data, and then [`ErrorKind::ConnectionReset`].
#[derive(Debug)]
pub struct LocalStream(Arc<Pipe>);

/// The data path's end of a [`LocalStream`].
#[derive(Debug)]
pub(crate) struct LocalStreamIo(Arc<Pipe>);

struct Pipe {
    state: Mutex<PipeState>,
    /// Tells the worker that owns the stream to poll its readiness.
    wake_worker: Box<dyn Fn() + Send + Sync>,
}

#[derive(Default)]
struct PipeState {
    upload: Direction,
    download: Direction,
    /// The application has reset the stream, or the data path has dropped its end.
    is_broken: bool,
    /// The application has dropped its end.
    is_closed: bool,
    /// The worker has been woken, and has not polled the readiness yet.
    is_wake_pending: bool,
    reader: Option<Waker>,
    writer: Option<Waker>,
}

#[derive(Default)]
struct Direction {
    buffer: VecDeque<u8>,
    is_finished: bool,
}

impl fmt::Debug for Pipe {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Pipe").finish_non_exhaustive()
    }
}

impl Direction {
    fn read(&mut self, buffer: &mut [u8], is_broken: bool) -> io::Result<usize> {
        match (self.buffer.is_empty(), self.is_finished, is_broken) {
            (false, ..) => {
                let byte_count = buffer.len().min(self.buffer.len());
                self.buffer.read_exact(&mut buffer[..byte_count])?;
                Ok(byte_count)
            }
            (true, true, _) => Ok(0),
            (true, false, true) => Err(ErrorKind::ConnectionReset.into()),
            (true, false, false) => Err(ErrorKind::WouldBlock.into()),
        }
    }

    fn write(&mut self, slices: &[IoSlice<'_>], is_broken: bool) -> io::Result<usize> {
        if is_broken || self.is_finished {
            return Err(ErrorKind::BrokenPipe.into());
        }
        if self.is_full() {
            return Err(ErrorKind::WouldBlock.into());
        }
        let initial_length = self.buffer.len();
        for slice in slices {
            let byte_count = slice.len().min(BUFFER_BYTES - self.buffer.len());
            self.buffer.extend(&slice[..byte_count]);
        }
        Ok(self.buffer.len() - initial_length)
    }

    fn finish(&mut self, is_broken: bool) -> io::Result<()> {
        self.is_finished |= !is_broken;
        match self.is_finished {
            true => Ok(()),
            false => Err(ErrorKind::ConnectionReset.into()),
        }
    }

    fn is_full(&self) -> bool {
        self.buffer.len() == BUFFER_BYTES
    }
}

impl PipeState {
    /// Returns what the data path can do.
    fn get_readiness(&self) -> Readiness {
        Readiness {
            is_readable: !self.upload.buffer.is_empty(),
            is_writable: !self.download.is_full(),
            is_read_closed: self.upload.is_finished || self.is_broken,
            has_error: self.is_broken,
        }
    }
}

impl Pipe {
    /// Runs an operation of the application, and wakes the worker after any change.
    fn run_application_operation<T>(&self, operation: impl FnOnce(&mut PipeState) -> T) -> T {
        let mut state = self.state.lock();
        let previous = (state.get_readiness(), state.upload.buffer.len());
        let result = operation(&mut state);
        // The data path counts arrivals, so each write is an event, as on a socket.
        let needs_wake = previous != (state.get_readiness(), state.upload.buffer.len())
            && !mem::replace(&mut state.is_wake_pending, true);
        drop(state);
        if needs_wake {
            (self.wake_worker)();
        }
        result
    }
}

/// Returns both ends. `wake_worker` is called on the application's thread.
pub(crate) fn create_pair(
    wake_worker: impl Fn() + Send + Sync + 'static,
) -> (LocalStream, LocalStreamIo) {
    let pipe = Arc::new(Pipe {
        state: Mutex::default(),
        wake_worker: Box::new(wake_worker),
    });
    (LocalStream(pipe.clone()), LocalStreamIo(pipe))
}

/// Stores the task's waker in `slot` if the operation would block.
fn to_poll<T>(
    result: io::Result<T>,
    slot: &mut Option<Waker>,
    context: &Context<'_>,
) -> Poll<io::Result<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => {
            *slot = Some(context.waker().clone());
            Poll::Pending
        }
        result => Poll::Ready(result),
    }
}

fn wake_task(slot: &mut Option<Waker>) {
    if let Some(waker) = slot.take() {
        waker.wake();
    }
}

impl AsyncRead for LocalStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.0.run_application_operation(|state| {
            // Initializing a large `buffer` at each poll would cost more than the copy.
            let length = buffer.remaining().min(state.download.buffer.len());
            let target = buffer.initialize_unfilled_to(length);
            let result = state.download.read(target, state.is_broken);
            to_poll(result, &mut state.reader, context).map_ok(|length| buffer.advance(length))
        })
    }
}

impl AsyncWrite for LocalStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.0.run_application_operation(|state| {
            let result = state.upload.write(&[IoSlice::new(data)], state.is_broken);
            to_poll(result, &mut state.writer, context)
        })
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(
            (self.0).run_application_operation(|state| state.upload.finish(state.is_broken)),
        )
    }
}

impl LocalStream {
    /// Resets the stream. The other end gets the data that was written, and no end of file that
    /// `shutdown` has not sent.
    pub fn reset(self) {
        self.0
            .run_application_operation(|state| state.is_broken = true);
    }
}

impl Drop for LocalStream {
    fn drop(&mut self) {
        self.0.run_application_operation(|state| {
            let has_read_all = state.download.buffer.is_empty();
            state.upload.is_finished |= has_read_all && !state.is_broken;
            state.is_broken |= !has_read_all;
            state.is_closed = true;
        });
    }
}

impl StreamIo for LocalStreamIo {
    fn read(&self, buffer: &mut [u8]) -> io::Result<usize> {
        let state = &mut *self.0.state.lock();
        wake_task(&mut state.writer);
        state.upload.read(buffer, state.is_broken)
    }

    fn write(&self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        let state = &mut *self.0.state.lock();
        wake_task(&mut state.reader);
        state.is_broken |= state.is_closed;
        state.download.write(slices, state.is_broken)
    }

    fn finish(&self) -> io::Result<()> {
        let state = &mut *self.0.state.lock();
        wake_task(&mut state.reader);
        state.download.finish(state.is_broken)
    }

    /// No kernel closes the stream after a crash. A drop is a reset unless `finish` has preceded it.
    fn set_reset_on_close(&self, _: bool) {}

    fn count_unread_bytes(&self) -> usize {
        self.0.state.lock().upload.buffer.len()
    }

    /// The application can read what is in the buffer after a reset too.
    fn count_unconfirmed_bytes(&self) -> u64 {
        0
    }

    fn is_connected(&self) -> bool {
        !self.0.state.lock().is_broken
    }

    fn has_peer_closed(&self) -> bool {
        let state = self.0.state.lock();
        state.is_closed && !state.is_broken
    }

    fn get_event_source(&self) -> EventSource<'_> {
        EventSource::Commands(self)
    }
}

impl ReadinessSource for LocalStreamIo {
    fn poll_readiness(&self) -> Readiness {
        let mut state = self.0.state.lock();
        state.is_wake_pending = false;
        state.get_readiness()
    }
}

impl Drop for LocalStreamIo {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.is_broken = true;
        wake_task(&mut state.reader);
        wake_task(&mut state.writer);
    }
}

#[cfg(test)]
mod tests {
    use std::mem::MaybeUninit;

    use super::*;

    #[test]
    fn read_initializes_only_what_it_fills() {
        let (mut application, io) = create_pair(|| {});
        io.write(&[IoSlice::new(b"data")]).unwrap();
        let mut memory = [MaybeUninit::uninit(); 1024];
        let mut buffer = ReadBuf::uninit(&mut memory);
        let context = &mut Context::from_waker(Waker::noop());
        for is_ready in [true, false] {
            let poll = Pin::new(&mut application).poll_read(context, &mut buffer);
            assert_eq!(poll.is_ready(), is_ready);
            assert_eq!(buffer.initialized(), b"data");
        }
    }
}

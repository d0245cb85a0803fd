//! A socket that is read and written at once, and that loses no data when it ends.

use std::{
    future::pending,
    io,
    net::Shutdown,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use finchway_transport::tcp_info::read_tcp_info;
use futures_util::FutureExt;
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::Interest,
    net::TcpStream,
    time::{Instant, sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use crate::proxy::CLOSE_TIMEOUT;

const READ_BYTES: usize = 64 * 1024;

/// No event reports an empty send queue, so it is polled at growing intervals up to this one.
const MAX_FLUSH_POLL_INTERVAL: Duration = Duration::from_millis(500);

const STATE_POLL_INTERVAL: Duration = Duration::from_secs(10);

const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(30))
    .with_interval(Duration::from_secs(10));

/// How long the rest of a request may make no progress once no application waits for it.
const STALL_TIMEOUT: Duration = Duration::from_secs(15 * 60);

pub struct Connection {
    socket: TcpStream,
    failure: CancellationToken,
    /// The kernel reports a reset once, to a read or a write. Later reads return an end of file.
    is_input_broken: AtomicBool,
    is_output_closed: AtomicBool,
}

impl Connection {
    pub fn new(socket: TcpStream) -> Self {
        Self {
            socket,
            failure: CancellationToken::new(),
            is_input_broken: AtomicBool::new(false),
            is_output_closed: AtomicBool::new(false),
        }
    }

    /// Appends to `buffer`. Returns `false` at the peer's end of file. Cancel-safe.
    pub async fn read_more(&self, buffer: &mut Vec<u8>) -> io::Result<bool> {
        let result = loop {
            self.socket.readable().await?;
            tokio::task::consume_budget().await;
            buffer.reserve(READ_BYTES);
            match self.socket.try_read_buf(buffer) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    // An idle connection holds no buffer.
                    if buffer.is_empty() {
                        buffer.shrink_to_fit();
                    }
                }
                result => break result,
            }
        };
        match result.inspect_err(|error| self.record_error(error))? {
            0 if self.is_input_broken.load(Relaxed) => Err(io::ErrorKind::ConnectionReset.into()),
            byte_count => Ok(byte_count > 0),
        }
    }

    pub async fn write_all(&self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            self.socket.writable().await?;
            match self.socket.try_write(bytes) {
                Ok(byte_count) => bytes = &bytes[byte_count..],
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Err(error) => {
                    self.record_error(&error);
                    return Err(error);
                }
            }
        }
        Ok(())
    }

    fn record_error(&self, error: &io::Error) {
        // Linux reports a reset as EPIPE exactly when the peer's FIN came first.
        let is_after_end = error.kind() == io::ErrorKind::BrokenPipe;
        self.is_input_broken.fetch_or(!is_after_end, Relaxed);
        self.failure.cancel();
    }

    pub fn has_failed(&self) -> bool {
        self.failure.is_cancelled()
    }

    /// Leaves the bytes that preceded the failure readable.
    pub async fn wait_for_failure(&self) {
        let error = self.socket.ready(Interest::ERROR);
        self.failure.run_until_cancelled(error).await;
        self.failure.cancel();
    }

    /// Like [`Self::wait_for_failure`], and also finds a peer that has closed its socket.
    ///
    /// A peer's host may be suspended, so it is probed only while an end of file or unread bytes
    /// wait, which is all that a close shows.
    pub async fn wait_for_departure(&self) {
        let update_keepalive = async {
            loop {
                sleep(STATE_POLL_INTERVAL).await;
                let socket = SockRef::from(&self.socket);
                // If this fails, so has the socket.
                let _ = match self.socket.readable().now_or_never() {
                    Some(_) => socket.set_tcp_keepalive(&KEEPALIVE),
                    None => socket.set_keepalive(false),
                };
            }
        };
        tokio::select! {
            () = self.wait_for_failure() => {}
            () = update_keepalive => {}
        }
    }

    pub fn set_reset_on_close(&self, is_enabled: bool) {
        // This fails only for a descriptor that is not a socket.
        let _ = SockRef::from(&self.socket).set_linger(is_enabled.then_some(Duration::ZERO));
    }

    pub fn close_output(&self) {
        self.is_output_closed.store(true, Relaxed);
        // If this fails, so has the socket.
        let _ = SockRef::from(&self.socket).shutdown(Shutdown::Write);
    }

    pub fn is_output_open(&self) -> bool {
        !self.is_output_closed.load(Relaxed)
    }

    /// Reads up to the peer's end of file.
    pub async fn discard_input(&self) -> io::Result<()> {
        let mut buffer = Vec::new();
        while self.read_more(&mut buffer).await? {
            buffer.clear();
        }
        Ok(())
    }

    /// Runs `task`, and meanwhile unblocks a peer that reads only after it has written.
    pub async fn discard_input_during(&self, task: impl Future) {
        tokio::select! {
            biased;
            _ = task => {}
            () = self.discard_input().then(|_| pending()) => {}
        }
    }

    /// Waits until the peer's TCP has acknowledged all that was written, or the peer is gone.
    pub async fn wait_until_flushed(&self) {
        let mut interval = Duration::from_millis(1);
        while self.socket.peer_addr().is_ok()
            && read_tcp_info(&self.socket)
                .is_ok_and(|sample| sample.unsent_bytes + sample.unacked_segments > 0)
        {
            sleep(interval).await;
            interval = MAX_FLUSH_POLL_INTERVAL.min(2 * interval);
        }
    }

    /// Runs `task` for as long as the peer's TCP acknowledges a byte every [`STALL_TIMEOUT`].
    pub async fn run_until_stalled(&self, task: impl Future) {
        let mut task = std::pin::pin!(task);
        let (mut acknowledged_bytes, mut progress_time) = (0, Instant::now());
        while progress_time.elapsed() < STALL_TIMEOUT
            && timeout(STATE_POLL_INTERVAL, &mut task).await.is_err()
        {
            let byte_count = read_tcp_info(&self.socket).map_or(0, |sample| sample.acked_bytes);
            if byte_count > acknowledged_bytes {
                (acknowledged_bytes, progress_time) = (byte_count, Instant::now());
            }
        }
    }

    /// Prepares the drop, which is an end of file if `is_complete` and otherwise a reset.
    ///
    /// A reset discards unsent bytes at once, and Linux discards those of a closed socket if its
    /// peer pauses for minutes. So both wait for the peer.
    pub async fn close(&self, is_complete: bool) {
        self.set_reset_on_close(!is_complete);
        if is_complete {
            self.close_output();
        }
        self.discard_input_during(self.wait_until_flushed()).await;
        if is_complete {
            // A peer that is still writing would get a reset, and might then not read its response.
            let _ = timeout(CLOSE_TIMEOUT, self.discard_input()).await;
        }
    }
}

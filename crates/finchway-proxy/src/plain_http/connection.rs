//! A socket that is read and written at once, and that loses no data when it ends.

use std::{
    future::pending,
    io,
    net::Shutdown,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use finchway_transport::{
    tcp_info::{has_unanswered_probe, read_tcp_info},
    tcp_socket::wait_until_delivered,
};
use futures_util::FutureExt;
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::Interest,
    net::TcpStream,
    task::unconstrained,
    time::{Instant, sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use crate::request::CLOSE_TIMEOUT;

const READ_BYTES: usize = 64 * 1024;

const STATE_POLL_INTERVAL: Duration = Duration::from_secs(10);

const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(30))
    .with_interval(Duration::from_secs(10));

/// How long data may make no progress once its sender is gone.
const STALL_TIMEOUT: Duration = Duration::from_secs(15 * 60);

/// More than this during [`STALL_TIMEOUT`] shows a peer that only writes. One that is paused does not.
const MAX_STALLED_INPUT_BYTES: u64 = 16 << 20;

pub struct Connection {
    socket: TcpStream,
    failure: CancellationToken,
    /// The kernel reports a reset once, to a read or a write. Later reads return an end of file.
    is_input_broken: AtomicBool,
    is_output_closed: AtomicBool,
    has_stalled: AtomicBool,
    input_byte_count: AtomicU64,
}

impl Connection {
    pub fn new(socket: TcpStream) -> Self {
        Self {
            socket,
            failure: CancellationToken::new(),
            is_input_broken: AtomicBool::new(false),
            is_output_closed: AtomicBool::new(false),
            has_stalled: AtomicBool::new(false),
            input_byte_count: AtomicU64::new(0),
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
            byte_count => {
                self.input_byte_count.fetch_add(byte_count as u64, Relaxed);
                Ok(byte_count > 0)
            }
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

    /// Like [`Self::write_all`], and also fails if the peer had already closed its socket. Only its
    /// TCP's answer to `bytes` distinguishes that from a half-close.
    pub async fn write_unless_closed(&self, bytes: &[u8]) -> io::Result<()> {
        let readiness = unconstrained(self.socket.ready(Interest::READABLE)).now_or_never();
        if !matches!(readiness, Some(Ok(readiness)) if readiness.is_read_closed()) {
            return self.write_all(bytes).await;
        }
        let expected_count = self.count_acknowledged_bytes() + bytes.len() as u64;
        self.write_all(bytes).await?;
        self.wait_until_flushed().await;
        if self.count_acknowledged_bytes() < expected_count {
            self.failure.cancel();
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        Ok(())
    }

    fn count_acknowledged_bytes(&self) -> u64 {
        read_tcp_info(&self.socket).map_or(0, |sample| sample.acked_bytes)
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

    /// After a failure, returns whether a keepalive probe drew it from a socket that had been closed.
    pub fn has_unanswered_probe(&self) -> bool {
        has_unanswered_probe(&self.socket)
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
    /// wait, which is all that a close shows. With unread bytes, an unanswered probe is the last until
    /// the host sends again, because further ones would time out.
    pub async fn wait_for_departure(&self) {
        let update_keepalive = async {
            loop {
                sleep(STATE_POLL_INTERVAL).await;
                let socket = SockRef::from(&self.socket);
                // If this fails, so has the socket.
                let _ = match self.socket.ready(Interest::READABLE).now_or_never() {
                    Some(Ok(ready)) if ready.is_read_closed() || !self.has_unanswered_probe() => {
                        socket.set_tcp_keepalive(&KEEPALIVE)
                    }
                    _ => socket.set_keepalive(false),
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

    /// Returns once the peer has sent a byte or ended, and may discard what it has sent.
    pub async fn wait_for_first_input(&self) {
        if self.input_byte_count.load(Relaxed) == 0 {
            let _ = self.read_more(&mut Vec::new()).await;
        }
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
        wait_until_delivered(&self.socket).await;
    }

    /// Runs `task` for as long as the peer's TCP acknowledges a byte every [`STALL_TIMEOUT`]. After one
    /// stall, no further task runs.
    pub async fn run_until_stalled(&self, task: impl Future) {
        if !self.has_stalled.load(Relaxed) {
            tokio::select! {
                _ = task => {}
                () = self.wait_for_stall() => self.has_stalled.store(true, Relaxed),
            }
        }
    }

    async fn wait_for_stall(&self) {
        let (mut acknowledged_bytes, mut progress_time) = (0, Instant::now());
        while progress_time.elapsed() < STALL_TIMEOUT {
            sleep(STATE_POLL_INTERVAL).await;
            let byte_count = self.count_acknowledged_bytes();
            if byte_count > acknowledged_bytes {
                (acknowledged_bytes, progress_time) = (byte_count, Instant::now());
            }
        }
    }

    /// Returns if the peer goes on writing and never reads, so that only a reset can stop it.
    pub async fn wait_for_endless_input(&self) {
        loop {
            let initial_count = self.input_byte_count.load(Relaxed);
            self.wait_for_stall().await;
            if self.input_byte_count.load(Relaxed) - initial_count > MAX_STALLED_INPUT_BYTES {
                return;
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
        tokio::select! {
            () = self.discard_input_during(self.wait_until_flushed()) => {}
            () = self.wait_for_endless_input() => return self.set_reset_on_close(true),
        }
        if is_complete {
            // A peer that is still writing would get a reset, and might then not read its response.
            let _ = timeout(CLOSE_TIMEOUT, self.discard_input()).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use finchway_transport::socket_pair::create_socket_pair;

    use super::*;

    /// Returns a connection whose peer has stopped reading, with the clock paused.
    async fn create_stalled_pair() -> [Connection; 2] {
        let (socket, peer) = create_socket_pair().await.unwrap();
        socket.writable().await.unwrap();
        while socket.try_write(&[0; READ_BYTES]).is_ok() {}
        tokio::time::pause();
        [socket, peer].map(Connection::new)
    }

    #[tokio::test]
    async fn close_waits_for_a_paused_peer_unless_it_is_bounded() {
        let [connection, _peer] = create_stalled_pair().await;
        assert!(
            timeout(8 * STALL_TIMEOUT, connection.close(false))
                .await
                .is_err()
        );
        let start_time = Instant::now();
        connection.run_until_stalled(connection.close(false)).await;
        assert!(start_time.elapsed() >= STALL_TIMEOUT);
        let second_wait = connection.run_until_stalled(connection.close(false));
        assert!(second_wait.now_or_never().is_some());
    }

    #[tokio::test]
    async fn close_gives_up_on_a_peer_that_only_writes() {
        let [connection, _peer] = create_stalled_pair().await;
        let (start_time, mut close) = (Instant::now(), std::pin::pin!(connection.close(true)));
        assert!(timeout(STATE_POLL_INTERVAL, &mut close).await.is_err());
        connection
            .input_byte_count
            .store(MAX_STALLED_INPUT_BYTES + 1, Relaxed);
        close.await;
        assert!(start_time.elapsed() >= STALL_TIMEOUT);
        assert_eq!(
            SockRef::from(&connection.socket).linger().unwrap(),
            Some(Duration::ZERO)
        );
    }

    #[tokio::test]
    async fn reset_that_a_write_has_reported_is_no_end_of_file() {
        let (socket, peer) = create_socket_pair().await.unwrap();
        peer.set_zero_linger().unwrap();
        drop(peer);
        let connection = Connection::new(socket);
        connection.wait_for_failure().await;
        connection.write_all(b"x").await.unwrap_err();
        connection.read_more(&mut Vec::new()).await.unwrap_err();
    }
}

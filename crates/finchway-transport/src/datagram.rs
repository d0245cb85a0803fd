//! Carries datagrams as records in a reliable stream, and drops those that would arrive late.
//!
//! A record is a 16-bit length and that many bytes. The length [`ACKNOWLEDGEMENT_TAG`] is instead
//! followed by a 64-bit count of the record bytes that have arrived. Only whole datagrams are
//! dropped, and only before they enter the stream, so a move between circuits loses none.

#[cfg(test)]
mod tests;
mod window;

use std::{collections::VecDeque, io, time::Duration};

use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadHalf, WriteHalf},
    time::{Instant, sleep_until},
};

use self::window::SendWindow;

/// The UDP payload of an IPv4 packet of 1,500 bytes.
pub const MAX_DATAGRAM_BYTES: usize = 1472;

/// A flow without a datagram in either direction ends after this, as a NAT's mapping does (RFC 4787).
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

const LENGTH_BYTES: usize = 2;
const ACKNOWLEDGEMENT_TAG: u16 = u16::MAX;

/// An acknowledgement is sent with the next datagram, or else after this many bytes or this delay.
const ACKNOWLEDGEMENT_BYTES: u64 = 2048;
const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(100);

/// How long a datagram waits for the window, and how many record bytes may wait.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(30);
const MAX_QUEUED_BYTES: usize = 16 * 1024;

/// Bounds the queue's overhead for empty datagrams.
const MAX_QUEUED_RECORDS: usize = 128;

const INPUT_BUFFER_BYTES: usize = 4096;

/// One end of a datagram flow. Datagrams are written only while [`Self::receive_datagram`] or
/// [`Self::flush_datagrams`] is polled.
pub struct DatagramChannel<S> {
    reader: ReadHalf<S>,
    writer: WriteHalf<S>,
    input: Vec<u8>,
    /// Records that count as sent, and that the stream has not taken yet.
    output: Vec<u8>,
    /// Records that wait for the window, each with its deadline.
    queue: VecDeque<(Instant, Vec<u8>)>,
    queued_bytes: usize,
    window: SendWindow,
    received_bytes: u64,
    /// The `received_bytes` of the latest acknowledgement.
    reported_bytes: u64,
    acknowledgement_deadline: Option<Instant>,
    last_datagram_time: Instant,
    acknowledgement_timeout: Duration,
}

impl<S: AsyncRead + AsyncWrite + Unpin> DatagramChannel<S> {
    /// The channel fails if the peer acknowledges nothing for `acknowledgement_timeout`.
    pub fn new(stream: S, acknowledgement_timeout: Duration) -> Self {
        let (reader, writer) = tokio::io::split(stream);
        Self {
            reader,
            writer,
            input: Vec::with_capacity(INPUT_BUFFER_BYTES),
            output: Vec::new(),
            queue: VecDeque::new(),
            queued_bytes: 0,
            window: SendWindow::default(),
            received_bytes: 0,
            reported_bytes: 0,
            acknowledgement_deadline: None,
            last_datagram_time: Instant::now(),
            acknowledgement_timeout,
        }
    }

    /// Queues `payload`. It is dropped if it exceeds [`MAX_DATAGRAM_BYTES`] or would arrive late.
    pub fn send_datagram(&mut self, payload: &[u8]) {
        if payload.len() > MAX_DATAGRAM_BYTES {
            return;
        }
        let now = Instant::now();
        self.last_datagram_time = now;
        let record = [&(payload.len() as u16).to_be_bytes(), payload].concat();
        self.queued_bytes += record.len();
        self.queue.push_back((now + MAX_QUEUE_DELAY, record));
        self.fill_output(now);
    }

    /// Returns the next datagram. Cancel-safe.
    ///
    /// Any error ends the flow: the stream has ended, the peer has broken the format, or
    /// [`IDLE_TIMEOUT`] or the `acknowledgement_timeout` has passed.
    pub async fn receive_datagram(&mut self) -> io::Result<Vec<u8>> {
        loop {
            let now = Instant::now();
            if let Some(payload) = self.parse_input(now)? {
                return Ok(payload);
            }
            self.fill_output(now);
            let stall_deadline = (self.window.get_progress_time())
                .map(|progress_time| progress_time + self.acknowledgement_timeout);
            let idle_deadline = self.last_datagram_time + IDLE_TIMEOUT;
            let end_time = stall_deadline.map_or(idle_deadline, |time| time.min(idle_deadline));
            let wake_time = (self.acknowledgement_deadline)
                .filter(|_| self.output.is_empty())
                .map_or(end_time, |time| time.min(end_time));
            tokio::select! {
                biased;
                result = self.writer.write(&self.output), if !self.output.is_empty() => {
                    self.output.drain(..result?);
                }
                result = self.reader.read_buf(&mut self.input) => {
                    if result? == 0 {
                        return Err(io::ErrorKind::UnexpectedEof.into());
                    }
                }
                () = sleep_until(wake_time) => {
                    if wake_time == end_time {
                        return Err(io::ErrorKind::TimedOut.into());
                    }
                }
            }
            // The stream may always be ready, and need not take part in Tokio's cooperative scheduling.
            tokio::task::coop::consume_budget().await;
        }
    }

    /// Writes the datagrams that the window has admitted.
    pub async fn flush_datagrams(&mut self) -> io::Result<()> {
        while !self.output.is_empty() {
            let byte_count = self.writer.write(&self.output).await?;
            self.output.drain(..byte_count);
        }
        Ok(())
    }

    /// Returns the record bytes that have entered the stream, and those that were dropped instead.
    pub fn get_byte_counts(&self) -> (u64, u64) {
        self.window.get_byte_counts()
    }

    pub fn into_stream(self) -> S {
        self.reader.unsplit(self.writer)
    }

    /// Moves records from the queue to the output as far as the window allows, and drops late ones.
    fn fill_output(&mut self, now: Instant) {
        let was_empty = self.output.is_empty();
        while let Some((deadline, record)) = self.queue.front() {
            let is_late = *deadline < now;
            if !is_late
                && self.output.len() < MAX_QUEUED_BYTES
                && self.window.try_send(record.len(), now)
            {
                self.output.extend(record);
            } else if is_late
                || self.queued_bytes > MAX_QUEUED_BYTES
                || self.queue.len() > MAX_QUEUED_RECORDS
            {
                self.window.record_drop(record.len(), now);
            } else {
                break;
            }
            self.queued_bytes -= record.len();
            self.queue.pop_front();
        }
        let is_due = |deadline: Instant| deadline <= now || !self.output.is_empty();
        if was_empty && self.acknowledgement_deadline.is_some_and(is_due) {
            self.output.extend(ACKNOWLEDGEMENT_TAG.to_be_bytes());
            self.output.extend(self.received_bytes.to_be_bytes());
            self.reported_bytes = self.received_bytes;
            self.acknowledgement_deadline = None;
        }
    }

    /// Consumes the complete records of `input` up to the first datagram.
    fn parse_input(&mut self, now: Instant) -> io::Result<Option<Vec<u8>>> {
        while let Some((length, rest)) = self.input.split_first_chunk() {
            let length = u16::from_be_bytes(*length);
            if length == ACKNOWLEDGEMENT_TAG {
                let Some(&count) = rest.first_chunk() else {
                    break;
                };
                (self.window).record_acknowledgement(u64::from_be_bytes(count), now)?;
                self.input.drain(..LENGTH_BYTES + count.len());
                continue;
            }
            if usize::from(length) > MAX_DATAGRAM_BYTES {
                return Err(io::Error::new(
                    io::ErrorKind::InvalidData,
                    format!("a datagram has {length} bytes, expected at most {MAX_DATAGRAM_BYTES}"),
                ));
            }
            let Some(payload) = rest.get(..length.into()).map(Vec::from) else {
                break;
            };
            self.input.drain(..LENGTH_BYTES + payload.len());
            self.received_bytes += (LENGTH_BYTES + payload.len()) as u64;
            self.last_datagram_time = now;
            if self.received_bytes - self.reported_bytes >= ACKNOWLEDGEMENT_BYTES {
                self.acknowledgement_deadline = Some(now);
            }
            (self.acknowledgement_deadline).get_or_insert(now + ACKNOWLEDGEMENT_DELAY);
            return Ok(Some(payload));
        }
        Ok(None)
    }
}

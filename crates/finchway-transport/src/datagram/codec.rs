//! One end of a datagram flow, without I/O.
//!
//! A record is a 16-bit length and that many bytes. The length [`ACKNOWLEDGEMENT_TAG`] is instead
//! followed by a 64-bit count of the record bytes that have arrived.

use std::{collections::VecDeque, io, mem, time::Duration};

use tokio::time::Instant;

use super::{IDLE_TIMEOUT, MAX_DATAGRAM_BYTES, window::SendWindow};

const LENGTH_BYTES: usize = 2;
pub(super) const ACKNOWLEDGEMENT_TAG: u16 = u16::MAX;

/// An acknowledgement is sent with the next datagram, or else after this many bytes or this delay.
const ACKNOWLEDGEMENT_BYTES: u64 = 2048;
const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(100);

/// The same while further datagrams wait for their turn, so that the peer's window limits nothing. Each
/// acknowledgement takes a cell of the uplink for which they wait.
const BACKLOG_ACKNOWLEDGEMENT_BYTES: u64 = 4096;
const BACKLOG_ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_secs(1);

/// How long a datagram waits for the window, and how many record bytes may wait.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(30);
pub(super) const MAX_QUEUED_BYTES: usize = 16 * 1024;

/// Bounds the queue's overhead for empty datagrams.
const MAX_QUEUED_RECORDS: usize = 128;

pub struct DatagramCodec {
    /// The start of a record.
    input: Vec<u8>,
    /// Records that count as sent, and that the stream has not taken yet.
    output: Vec<u8>,
    /// Records that wait for the window, each with its deadline.
    queue: VecDeque<(Instant, Vec<u8>)>,
    queued_bytes: usize,
    max_queued_bytes: usize,
    max_output_bytes: usize,
    window: SendWindow,
    received_bytes: u64,
    /// The `received_bytes` of the latest acknowledgement, and where that ends in `output`.
    reported_bytes: u64,
    acknowledgement_end: usize,
    acknowledgement_deadline: Option<Instant>,
    last_datagram_time: Instant,
    acknowledgement_timeout: Duration,
}

impl DatagramCodec {
    pub fn new(acknowledgement_timeout: Duration, now: Instant) -> Self {
        Self {
            input: Vec::new(),
            output: Vec::new(),
            queue: VecDeque::new(),
            queued_bytes: 0,
            max_queued_bytes: MAX_QUEUED_BYTES,
            max_output_bytes: MAX_QUEUED_BYTES,
            window: SendWindow::default(),
            received_bytes: 0,
            reported_bytes: 0,
            acknowledgement_end: 0,
            acknowledgement_deadline: None,
            last_datagram_time: now,
            acknowledgement_timeout,
        }
    }

    /// Divides `byte_count` between the queue and the output, which must hold a burst until the stream takes it.
    pub fn set_buffer_limit(&mut self, byte_count: usize) {
        self.max_queued_bytes = (byte_count / 2).min(MAX_QUEUED_BYTES);
        self.max_output_bytes = byte_count - self.max_queued_bytes;
        self.output.shrink_to(self.max_output_bytes);
    }

    /// Queues `payload`. It is dropped if it exceeds [`MAX_DATAGRAM_BYTES`] or would arrive late.
    pub fn send_datagram(&mut self, payload: &[u8], now: Instant) {
        if payload.len() > MAX_DATAGRAM_BYTES {
            return;
        }
        self.last_datagram_time = now;
        let record = [&(payload.len() as u16).to_be_bytes(), payload].concat();
        self.queued_bytes += record.len();
        self.queue.push_back((now + MAX_QUEUE_DELAY, record));
        self.fill_output(now);
    }

    /// Returns the bytes for the stream.
    pub fn get_output(&self) -> &[u8] {
        &self.output
    }

    pub fn consume_output(&mut self, byte_count: usize) {
        self.output.drain(..byte_count);
        self.acknowledgement_end = self.acknowledgement_end.saturating_sub(byte_count);
    }

    /// Returns the record bytes that have entered the stream, and those that were dropped instead.
    pub fn get_byte_counts(&self) -> (u64, u64) {
        self.window.get_byte_counts()
    }

    #[cfg(test)]
    pub(super) fn count_buffered_bytes(&self) -> usize {
        self.output.len() + self.queued_bytes
    }

    /// Returns when [`Self::fill_output`] must be called, even if no output is consumed.
    pub fn get_acknowledgement_time(&self) -> Option<Instant> {
        (self.acknowledgement_deadline).filter(|_| self.acknowledgement_end == 0)
    }

    pub fn get_last_datagram_time(&self) -> Instant {
        self.last_datagram_time
    }

    /// Returns when the flow will have been idle or unacknowledged for too long.
    pub fn get_end_time(&self) -> Instant {
        let idle_deadline = self.last_datagram_time + IDLE_TIMEOUT;
        (self.window.get_progress_time()).map_or(idle_deadline, |time| {
            idle_deadline.min(time + self.acknowledgement_timeout)
        })
    }

    /// Moves records from the queue to the output as far as the window allows, and drops late ones.
    pub fn fill_output(&mut self, now: Instant) {
        while let Some((deadline, record)) = self.queue.front() {
            let is_late = *deadline < now;
            if !is_late
                && self.output.len() + record.len() <= self.max_output_bytes
                && self.window.try_send(record.len(), now)
            {
                self.output.extend(record);
            } else if is_late
                || self.queued_bytes > self.max_queued_bytes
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
        if self.get_acknowledgement_time().is_some_and(is_due) {
            self.output.extend(ACKNOWLEDGEMENT_TAG.to_be_bytes());
            self.output.extend(self.received_bytes.to_be_bytes());
            (self.reported_bytes, self.acknowledgement_end) =
                (self.received_bytes, self.output.len());
            self.acknowledgement_deadline = None;
        }
    }

    /// Consumes `bytes` of the stream up to the end of the first datagram. Returns their count, and that datagram.
    pub fn parse_input(
        &mut self,
        bytes: &[u8],
        now: Instant,
    ) -> io::Result<(usize, Option<Vec<u8>>)> {
        let mut rest = bytes;
        loop {
            let missing_bytes = self.compute_record_length()? - self.input.len();
            if missing_bytes > 0 {
                if rest.is_empty() {
                    return Ok((bytes.len(), None));
                }
                let (part, remainder) = rest.split_at(missing_bytes.min(rest.len()));
                self.input.extend(part);
                rest = remainder;
            } else if self.input.starts_with(&ACKNOWLEDGEMENT_TAG.to_be_bytes()) {
                let count = *self.input.last_chunk().expect("the record is complete");
                (self.window).record_acknowledgement(u64::from_be_bytes(count), now)?;
                self.input.clear();
            } else {
                let mut payload = mem::take(&mut self.input);
                self.record_arrival(payload.len(), rest.len(), now);
                payload.drain(..LENGTH_BYTES);
                return Ok((bytes.len() - rest.len(), Some(payload)));
            }
        }
    }

    /// Returns the length of the record that `input` starts, as far as it is known.
    fn compute_record_length(&self) -> io::Result<usize> {
        match (self.input.first_chunk()).map_or(0, |length| u16::from_be_bytes(*length)) {
            ACKNOWLEDGEMENT_TAG => Ok(LENGTH_BYTES + size_of::<u64>()),
            length if usize::from(length) <= MAX_DATAGRAM_BYTES => {
                Ok(LENGTH_BYTES + usize::from(length))
            }
            length => Err(io::Error::new(
                io::ErrorKind::InvalidData,
                format!("a datagram has {length} bytes, expected at most {MAX_DATAGRAM_BYTES}"),
            )),
        }
    }

    /// `backlog_bytes` of the stream follow the record.
    fn record_arrival(&mut self, record_bytes: usize, backlog_bytes: usize, now: Instant) {
        self.received_bytes += record_bytes as u64;
        self.last_datagram_time = now;
        let (max_bytes, delay) = match backlog_bytes as u64 >= ACKNOWLEDGEMENT_BYTES {
            true => (BACKLOG_ACKNOWLEDGEMENT_BYTES, BACKLOG_ACKNOWLEDGEMENT_DELAY),
            false => (ACKNOWLEDGEMENT_BYTES, ACKNOWLEDGEMENT_DELAY),
        };
        let deadline =
            now + delay * u32::from(self.received_bytes - self.reported_bytes < max_bytes);
        self.acknowledgement_deadline =
            Some((self.acknowledgement_deadline).map_or(deadline, |time| time.min(deadline)));
    }
}

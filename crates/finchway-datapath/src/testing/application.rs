//! A program at one end of a stream, which writes a seeded sequence and verifies its peer's.

use std::io::IoSlice;

use rand::{Rng, SeedableRng, rngs::Xoshiro256PlusPlus};

use crate::socket::{Socket, SocketOption, allow_would_block};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    Completed,
    Reset,
}

pub(super) struct Application {
    socket: Option<Socket>,
    output: Vec<u8>,
    expected_input: Vec<u8>,
    pub written_bytes: usize,
    pub read_bytes: usize,
    has_sent_end: bool,
    pub has_read_end: bool,
    pub is_reading: bool,
    pub max_read_size: usize,
    /// The application writes up to this offset, where the end of its output takes one.
    pub write_limit: usize,
    pub outcome: Option<Outcome>,
}

pub(super) fn generate_payload(seed: usize, length: usize) -> Vec<u8> {
    let mut payload = vec![0; length];
    Xoshiro256PlusPlus::seed_from_u64(seed as u64).fill_bytes(&mut payload);
    payload
}

impl Application {
    pub fn new(socket: Socket, output: Vec<u8>, expected_input: Vec<u8>) -> Self {
        Self {
            socket: Some(socket),
            output,
            expected_input,
            written_bytes: 0,
            read_bytes: 0,
            has_sent_end: false,
            has_read_end: false,
            is_reading: true,
            max_read_size: usize::MAX,
            write_limit: usize::MAX,
            outcome: None,
        }
    }

    /// Reads and writes up to `max_bytes` each. Returns whether any moved.
    pub fn exchange_bytes(&mut self, max_bytes: usize) -> bool {
        let Some(socket) = self.socket.clone() else {
            return false;
        };
        let initial_bytes = self.read_bytes + self.written_bytes;
        let result = self
            .read_input(&socket, max_bytes.min(self.max_read_size))
            .and_then(|()| self.write_output(&socket, max_bytes));
        if result.is_err() {
            self.reset_connection();
        } else if self.has_sent_end && self.has_read_end {
            (self.socket, self.outcome) = (None, Some(Outcome::Completed));
        }
        self.read_bytes + self.written_bytes > initial_bytes
    }

    pub fn reset_connection(&mut self) {
        if let Some(socket) = self.socket.take() {
            socket.set_option(SocketOption::ResetOnClose(true)).unwrap();
            self.outcome = Some(Outcome::Reset);
        }
    }

    #[cfg(test)]
    pub fn is_connected(&self) -> bool {
        (self.socket.as_ref()).is_some_and(|socket| socket.is_connected())
    }

    /// Returns the written bytes, and the FIN, that the stream's socket has acknowledged.
    #[cfg(test)]
    pub fn count_acknowledged_bytes(&self) -> usize {
        let socket = self.socket.as_ref().unwrap();
        self.written_bytes + usize::from(self.has_sent_end)
            - socket.count_unacknowledged_bytes().unwrap()
    }

    /// Returns the index of the application's wire, and the side of it that the engine has.
    #[cfg(test)]
    pub fn locate_peer(&self) -> (usize, usize) {
        let descriptor = self.socket.as_ref().unwrap().get_descriptor() as usize;
        (descriptor / 2, 1 - descriptor % 2)
    }

    #[cfg(test)]
    pub fn end_output_at(&mut self, length: usize) {
        self.output.truncate(length);
        self.write_limit = usize::MAX;
    }

    fn read_input(&mut self, socket: &Socket, max_bytes: usize) -> std::io::Result<()> {
        if self.has_read_end || !self.is_reading {
            return Ok(());
        }
        let mut buffer = vec![0; max_bytes.min(socket.count_unread_bytes()).max(1)];
        let Some(byte_count) = allow_would_block(socket.read(&mut buffer))? else {
            return Ok(());
        };
        let (offset, expected) = (self.read_bytes, &self.expected_input[self.read_bytes..]);
        assert!(
            expected.starts_with(&buffer[..byte_count]),
            "wrong bytes from offset {offset}"
        );
        assert!(
            byte_count > 0 || expected.is_empty(),
            "false end of file at offset {offset}"
        );
        self.has_read_end = byte_count == 0;
        self.read_bytes += byte_count;
        Ok(())
    }

    fn write_output(&mut self, socket: &Socket, max_bytes: usize) -> std::io::Result<()> {
        let remainder = &self.output[self.written_bytes..];
        let Some(allowed_bytes @ 1..) = self.write_limit.checked_sub(self.written_bytes) else {
            return Ok(());
        };
        let max_bytes = max_bytes.min(allowed_bytes);
        if !remainder.is_empty() {
            let slice = IoSlice::new(&remainder[..max_bytes.min(remainder.len())]);
            self.written_bytes += allow_would_block(socket.write(&[slice]))?.unwrap_or(0);
        } else if !self.has_sent_end {
            self.has_sent_end = true;
            socket.shut_down_writes()?;
        }
        Ok(())
    }
}

//! An established TLS connection over a non-blocking socket.

use std::{
    io::{self, ErrorKind, Write},
    mem,
    net::TcpStream,
    sync::Arc,
};

use crate::tls::{RecordLayer, TlsStream};

pub(crate) struct TlsSession {
    pub socket: Arc<TcpStream>,
    pub records: RecordLayer,
    /// Ciphertext that the socket did not accept.
    unsent_bytes: Vec<u8>,
}

impl TlsSession {
    pub fn new(stream: TlsStream) -> io::Result<Self> {
        let (socket, records) = stream.into_parts();
        Ok(Self {
            socket: Arc::new(socket.into_std()?),
            records,
            unsent_bytes: Vec::new(),
        })
    }

    pub fn is_initiator(&self) -> bool {
        self.records.side == rustls::Side::Client
    }

    /// Encrypts `plaintext` in `buffer`, writes what the socket accepts, and returns that byte count.
    pub fn write_plaintext(&mut self, plaintext: &[u8], buffer: &mut Vec<u8>) -> io::Result<usize> {
        buffer.clear();
        buffer.extend(mem::take(&mut self.unsent_bytes));
        self.records.seal_records(plaintext, buffer)?;
        if buffer.is_empty() {
            return Ok(0);
        }
        let byte_count = allow_would_block((&*self.socket).write(buffer))?.unwrap_or(0);
        self.unsent_bytes = buffer[byte_count..].to_vec();
        Ok(byte_count)
    }

    pub fn has_unsent_bytes(&self) -> bool {
        !self.unsent_bytes.is_empty()
    }
}

/// Maps `WouldBlock` to `None`.
pub(crate) fn allow_would_block<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        result => result.map(Some),
    }
}

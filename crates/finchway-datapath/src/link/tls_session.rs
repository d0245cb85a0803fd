//! An established TLS connection over a non-blocking socket.

use std::{
    io::{self, IoSlice},
    mem,
};

use crate::{
    socket::{Socket, allow_would_block},
    tls::RecordLayer,
};

pub(crate) struct TlsSession {
    pub socket: Socket,
    pub records: RecordLayer,
    /// Records that the socket has not accepted. The write path adds none until they have left.
    unsent_bytes: Vec<u8>,
    name: u64,
}

impl TlsSession {
    pub fn new(socket: Socket, records: RecordLayer) -> Self {
        Self {
            socket,
            name: records.derive_name(),
            records,
            unsent_bytes: Vec::new(),
        }
    }

    /// Returns a value that is the same at both ends and unique to the connection.
    pub fn get_name(&self) -> u64 {
        self.name
    }

    /// Encrypts `plaintext` into `buffer`, writes what the socket accepts, and returns that byte count.
    pub fn write_plaintext(
        &mut self,
        plaintext: &[u8],
        max_record_size: usize,
        buffer: &mut Vec<u8>,
    ) -> io::Result<usize> {
        buffer.clear();
        buffer.extend(mem::take(&mut self.unsent_bytes));
        for part in plaintext.chunks(max_record_size) {
            self.records.seal_records(part, buffer)?;
        }
        let mut unsent_bytes = &buffer[..];
        while !unsent_bytes.is_empty()
            && let Some(count) =
                allow_would_block(self.socket.write(&[IoSlice::new(unsent_bytes)]))?
        {
            unsent_bytes = &unsent_bytes[count..];
        }
        self.unsent_bytes = unsent_bytes.to_vec();
        Ok(buffer.len() - unsent_bytes.len())
    }

    pub fn has_unsent_bytes(&self) -> bool {
        !self.unsent_bytes.is_empty()
    }
}

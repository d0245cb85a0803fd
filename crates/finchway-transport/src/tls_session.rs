//! An established TLS connection over a non-blocking socket.

use std::{
    io::{self, BufRead, ErrorKind, Write},
    net::TcpStream,
    sync::Arc,
};

use rustls::Connection;

pub(crate) struct TlsSession {
    pub socket: Arc<TcpStream>,
    /// `None` once an I/O thread has it.
    connection: Option<Box<Connection>>,
    is_initiator: bool,
}

impl TlsSession {
    pub fn new(socket: TcpStream, mut connection: Connection) -> Self {
        // The write path bounds each write, and writes nothing more until it is flushed.
        connection.set_buffer_limit(None);
        Self {
            socket: Arc::new(socket),
            is_initiator: matches!(connection, Connection::Client(_)),
            connection: Some(Box::new(connection)),
        }
    }

    pub fn is_initiator(&self) -> bool {
        self.is_initiator
    }

    pub fn split_off(&mut self) -> Self {
        Self {
            socket: self.socket.clone(),
            connection: self.connection.take(),
            ..*self
        }
    }

    /// Appends the records of `plaintext` to `output`, and returns their length.
    pub fn encrypt_into(&mut self, plaintext: &[u8], output: &mut Vec<u8>) -> io::Result<usize> {
        self.get_connection().writer().write_all(plaintext)?;
        self.get_connection().write_tls(output)
    }

    fn get_connection(&mut self) -> &mut Connection {
        self.connection
            .as_mut()
            .expect("this thread has the connection")
    }

    /// Returns a value that is the same at both ends and unique to the connection.
    pub fn derive_name(&mut self) -> io::Result<u64> {
        let bytes = self.get_connection().export_keying_material(
            [0; 8],
            b"EXPORTER-finchway-link-name",
            None,
        );
        bytes.map(u64::from_le_bytes).map_err(io::Error::other)
    }

    /// Appends to `plaintext` whatever `ciphertext` completes.
    pub fn decrypt_into(
        &mut self,
        mut ciphertext: &[u8],
        plaintext: &mut Vec<u8>,
    ) -> io::Result<()> {
        loop {
            self.get_connection()
                .process_new_packets()
                .map_err(io::Error::other)?;
            let mut reader = self.get_connection().reader();
            while let Some(chunk) = allow_would_block(reader.fill_buf())? {
                if chunk.is_empty() {
                    return Err(ErrorKind::UnexpectedEof.into());
                }
                plaintext.extend_from_slice(chunk);
                let length = chunk.len();
                reader.consume(length);
            }
            if ciphertext.is_empty() {
                return Ok(());
            }
            self.get_connection().read_tls(&mut ciphertext)?;
        }
    }

    /// Encrypts `plaintext`, writes what the socket accepts, and returns that byte count.
    pub fn write_plaintext(&mut self, plaintext: &[u8]) -> io::Result<usize> {
        self.get_connection().writer().write_all(plaintext)?;
        let mut written_bytes = 0;
        while self.has_unsent_bytes()
            && let Some(connection) = &mut self.connection
            && let Some(count) = allow_would_block(connection.write_tls(&mut &*self.socket))?
        {
            written_bytes += count;
        }
        Ok(written_bytes)
    }

    pub fn has_unsent_bytes(&self) -> bool {
        self.connection
            .as_ref()
            .is_some_and(|connection| connection.wants_write())
    }
}

/// Maps `WouldBlock` to `None`.
pub(crate) fn allow_would_block<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        result => result.map(Some),
    }
}

//! An established TLS connection over a non-blocking socket.

use std::io::{self, BufRead, ErrorKind, IoSlice, Read, Write};

use rustls::Connection;

use crate::socket::{Socket, SocketIo, allow_would_block};

pub(crate) struct TlsSession {
    pub socket: Socket,
    connection: Connection,
    name: u64,
}

impl TlsSession {
    pub fn new(socket: Socket, mut connection: Connection) -> io::Result<Self> {
        // The write path bounds each write, and writes nothing more until it is flushed.
        connection.set_buffer_limit(None);
        let name = connection
            .export_keying_material([0; 8], b"EXPORTER-finchway-link-name", None)
            .map_err(io::Error::other)?;
        Ok(Self {
            socket,
            connection,
            name: u64::from_le_bytes(name),
        })
    }

    pub fn is_initiator(&self) -> bool {
        matches!(self.connection, Connection::Client(_))
    }

    /// Returns a value that is the same at both ends and unique to the connection.
    pub fn get_name(&self) -> u64 {
        self.name
    }

    /// Appends to `plaintext` whatever `ciphertext` completes.
    pub fn decrypt_into(
        &mut self,
        mut ciphertext: &[u8],
        plaintext: &mut Vec<u8>,
    ) -> io::Result<()> {
        loop {
            self.connection
                .process_new_packets()
                .map_err(io::Error::other)?;
            let mut reader = self.connection.reader();
            while let Some(chunk) = allow_would_block(reader.fill_buf())? {
                if chunk.is_empty() {
                    return Err(ErrorKind::UnexpectedEof.into());
                }
                plaintext.extend_from_slice(chunk);
                let length = chunk.len();
                reader.consume(length);
            }
            if ciphertext.is_empty() {
                // rustls shrinks its input buffer when a read starts. Doing that now hands the
                // memory to the next link while it is still in the cache.
                return allow_would_block(self.connection.read_tls(&mut BlockedReader)).map(drop);
            }
            self.connection.read_tls(&mut ciphertext)?;
        }
    }

    /// Encrypts `plaintext`, writes what the socket accepts, and returns that byte count.
    pub fn write_plaintext(&mut self, plaintext: &[u8]) -> io::Result<usize> {
        self.connection.writer().write_all(plaintext)?;
        let mut written_bytes = 0;
        while self.has_unsent_bytes()
            && let Some(count) =
                allow_would_block(self.connection.write_tls(&mut SocketWriter(&*self.socket)))?
        {
            written_bytes += count;
        }
        Ok(written_bytes)
    }

    pub fn has_unsent_bytes(&self) -> bool {
        self.connection.wants_write()
    }
}

struct BlockedReader;

impl Read for BlockedReader {
    fn read(&mut self, _buffer: &mut [u8]) -> io::Result<usize> {
        Err(ErrorKind::WouldBlock.into())
    }
}

struct SocketWriter<'a>(&'a dyn SocketIo);

impl Write for SocketWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        self.0.write(slices)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

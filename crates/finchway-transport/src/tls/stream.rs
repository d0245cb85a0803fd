//! An established TLS connection for Tokio code.

use std::{
    fmt, io,
    mem::{self, MaybeUninit},
    pin::Pin,
    task::{Context, Poll, ready},
};

use finchway_datapath::tls::{PlaintextBuffer, RecordLayer};
use tokio::{
    io::{AsyncBufRead, AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};

/// The most that one call reads from the socket, or encrypts.
const MAX_TRANSFER_SIZE: usize = 64 * 1024;

/// Written bytes are certain to be sent only after a flush.
pub struct TlsStream {
    socket: TcpStream,
    records: RecordLayer,
    plaintext: PlaintextBuffer,
    consumed_size: usize,
    /// What follows `plaintext`, once the record layer has ended or failed.
    read_error: Option<io::Error>,
    unsent_bytes: Vec<u8>,
    is_write_closed: bool,
}

impl TlsStream {
    pub(super) fn new(socket: TcpStream, records: RecordLayer) -> Self {
        Self {
            socket,
            records,
            plaintext: PlaintextBuffer::default(),
            consumed_size: 0,
            read_error: None,
            unsent_bytes: Vec::new(),
            is_write_closed: false,
        }
    }

    pub fn get_socket(&self) -> &TcpStream {
        &self.socket
    }

    /// The stream must not have been read or written.
    pub(crate) fn into_parts(self) -> (TcpStream, RecordLayer) {
        (self.socket, self.records)
    }

    fn poll_records(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        // An idle stream holds no buffer.
        (self.plaintext, self.consumed_size) = Default::default();
        ready!(self.socket.poll_read_ready(context))?;
        let mut bytes = [const { MaybeUninit::uninit() }; MAX_TRANSFER_SIZE];
        let mut ciphertext = ReadBuf::uninit(&mut bytes);
        ready!(Pin::new(&mut self.socket).poll_read(context, &mut ciphertext))?;
        if ciphertext.filled().is_empty() {
            let message = "the peer closed the connection without a TLS close_notify";
            return Poll::Ready(Err(io::Error::new(io::ErrorKind::UnexpectedEof, message)));
        }
        let result = (self.records).open_records(ciphertext.filled(), &mut self.plaintext);
        self.read_error = result.err();
        Poll::Ready(Ok(()))
    }
}

impl AsyncBufRead for TlsStream {
    fn poll_fill_buf(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<&[u8]>> {
        let stream = self.get_mut();
        while stream.consumed_size == stream.plaintext.as_slice().len() {
            match &stream.read_error {
                None => ready!(stream.poll_records(context))?,
                Some(error) if error.kind() == io::ErrorKind::UnexpectedEof => break,
                Some(error) => Err(io::Error::new(error.kind(), error.to_string()))?,
            }
        }
        Poll::Ready(Ok(&stream.plaintext.as_slice()[stream.consumed_size..]))
    }

    fn consume(mut self: Pin<&mut Self>, byte_count: usize) {
        self.consumed_size += byte_count;
    }
}

impl AsyncRead for TlsStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let plaintext = ready!(self.as_mut().poll_fill_buf(context))?;
        let size = plaintext.len().min(output.remaining());
        output.put_slice(&plaintext[..size]);
        self.consume(size);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for TlsStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        plaintext: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.as_mut().poll_flush(context))?;
        let (stream, size) = (&mut *self, plaintext.len().min(MAX_TRANSFER_SIZE));
        (stream.records).seal_records(&plaintext[..size], &mut stream.unsent_bytes)?;
        _ = self.poll_flush(context)?;
        Poll::Ready(Ok(size))
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let stream = self.get_mut();
        while !stream.unsent_bytes.is_empty() {
            let socket = Pin::new(&mut stream.socket);
            let size = ready!(socket.poll_write(context, &stream.unsent_bytes))?;
            stream.unsent_bytes.drain(..size);
        }
        stream.unsent_bytes.shrink_to_fit();
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let stream = &mut *self;
        if !mem::replace(&mut stream.is_write_closed, true) {
            stream.records.seal_close_notify(&mut stream.unsent_bytes);
        }
        ready!(self.as_mut().poll_flush(context))?;
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

impl fmt::Debug for TlsStream {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("TlsStream").finish_non_exhaustive()
    }
}

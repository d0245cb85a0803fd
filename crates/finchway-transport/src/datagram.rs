//! Carries datagrams as records in a reliable stream, and drops those that would arrive late.
//!
//! Only whole datagrams are dropped, and only before they enter the stream, so a move between circuits
//! loses none.

mod codec;
#[cfg(test)]
mod tests;
mod window;

use std::{io, time::Duration};

use tokio::{
    io::{AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader, ReadHalf, WriteHalf},
    time::{Instant, sleep_until},
};

pub use self::codec::DatagramCodec;

/// The UDP payload of an IPv4 packet of 1,500 bytes.
pub const MAX_DATAGRAM_BYTES: usize = 1472;

/// A flow without a datagram in either direction ends after this, as a NAT's mapping does (RFC 4787).
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

const INPUT_BUFFER_BYTES: usize = 4096;

/// One end of a datagram flow. Datagrams are written only while [`Self::receive_datagram`] or
/// [`Self::flush_datagrams`] is polled.
pub struct DatagramChannel<S> {
    reader: BufReader<ReadHalf<S>>,
    writer: WriteHalf<S>,
    codec: DatagramCodec,
}

impl<S: AsyncRead + AsyncWrite + Unpin> DatagramChannel<S> {
    /// The channel fails if the peer acknowledges nothing for `acknowledgement_timeout`.
    pub fn new(stream: S, acknowledgement_timeout: Duration) -> Self {
        let (reader, writer) = tokio::io::split(stream);
        Self {
            reader: BufReader::with_capacity(INPUT_BUFFER_BYTES, reader),
            writer,
            codec: DatagramCodec::new(acknowledgement_timeout, Instant::now()),
        }
    }

    /// Queues `payload`. It is dropped if it exceeds [`MAX_DATAGRAM_BYTES`] or would arrive late.
    pub fn send_datagram(&mut self, payload: &[u8]) {
        self.codec.send_datagram(payload, Instant::now());
    }

    /// Returns the next datagram. Cancel-safe.
    ///
    /// Any error ends the flow: the stream has ended, the peer has broken the format, or
    /// [`IDLE_TIMEOUT`] or the `acknowledgement_timeout` has passed.
    pub async fn receive_datagram(&mut self) -> io::Result<Vec<u8>> {
        loop {
            let now = Instant::now();
            let (byte_count, payload) = self.codec.parse_input(self.reader.buffer(), now)?;
            self.reader.consume(byte_count);
            if let Some(payload) = payload {
                return Ok(payload);
            }
            self.codec.fill_output(now);
            let (output, end_time) = (self.codec.get_output(), self.codec.get_end_time());
            let wake_time =
                (self.codec.get_acknowledgement_time()).map_or(end_time, |time| time.min(end_time));
            tokio::select! {
                biased;
                result = self.writer.write(output), if !output.is_empty() => {
                    self.codec.consume_output(result?);
                }
                result = self.reader.fill_buf() => {
                    if result?.is_empty() {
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
        while !self.codec.get_output().is_empty() {
            let byte_count = self.writer.write(self.codec.get_output()).await?;
            self.codec.consume_output(byte_count);
        }
        Ok(())
    }

    pub fn into_stream(self) -> S {
        self.reader.into_inner().unsplit(self.writer)
    }
}

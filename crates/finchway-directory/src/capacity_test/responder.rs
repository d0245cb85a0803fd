//! The end of a test that answers the chunks.

use std::{io, time::Duration};

use finchway_transport::{tcp_socket::select_initial_congestion_control, tls::TlsStream};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::{Instant, sleep_until, timeout_at},
};

use super::{
    TestOffer,
    chunk::{HEADER_BYTES, count_wire_bytes, parse_header},
};

/// Permits the test of one connection.
pub struct TestGrant<M> {
    pub offer: TestOffer,
    pub deadline: Instant,
    pub meter: M,
}

/// Applies a responder's limits.
pub trait TestMeter: Send {
    /// Takes the size of the packets of a chunk and of its reply, before either is transferred.
    /// Returns how long they must wait, or `None` to end the test.
    fn reserve_chunk(&mut self, chunk_bytes: u64, reply_bytes: u64) -> Option<Duration>;

    /// Takes the same sizes when the reply is written.
    fn record_reply(&mut self, chunk_bytes: u64, reply_bytes: u64);
}

/// Answers until the driver closes the connection or exceeds `grant`.
pub async fn answer_chunks(
    stream: &mut TlsStream,
    mut grant: TestGrant<impl TestMeter>,
) -> io::Result<()> {
    // CUBIC and BBR would leave slow start before the line is full.
    select_initial_congestion_control(stream.get_socket());
    let answer = async {
        let (mut header, mut bytes) = ([0; HEADER_BYTES], Vec::new());
        loop {
            stream.read_exact(&mut header).await?;
            let (payload_length, reply_length) = parse_header(header);
            let [chunk_bytes, reply_bytes] =
                [HEADER_BYTES + payload_length, reply_length].map(count_wire_bytes);
            let delay = (grant.meter.reserve_chunk(chunk_bytes, reply_bytes))
                .ok_or_else(|| io::Error::other("the test has exceeded its limit of bytes"))?;
            if !delay.is_zero() {
                sleep_until(Instant::now() + delay).await;
            }
            bytes.resize(payload_length, 0);
            stream.read_exact(&mut bytes).await?;
            bytes.resize(reply_length, 0);
            stream.write_all(&bytes).await?;
            stream.flush().await?;
            grant.meter.record_reply(chunk_bytes, reply_bytes);
        }
    };
    timeout_at(grant.deadline, answer).await?
}

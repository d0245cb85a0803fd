//! The benchmark's application protocol: a header with two lengths, an upload, then a download.
//!
//! Each receiver compares every byte with the repeated payload.

use std::{
    io,
    net::SocketAddr,
    time::{Duration, Instant},
};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufWriter};

use crate::support::PAYLOAD;

const CHUNK_BYTES: usize = 256 << 10;

pub trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}

/// Returns the longest time for which no byte of the download arrived.
pub async fn run_exchange(
    stream: &mut impl Duplex,
    upload_bytes: usize,
    download_bytes: usize,
) -> io::Result<Duration> {
    let mut stream = BufWriter::new(stream);
    stream.write_u64(upload_bytes as u64).await?;
    stream.write_u64(download_bytes as u64).await?;
    send_payload(&mut stream, upload_bytes).await?;
    receive_payload(&mut stream, download_bytes).await
}

pub async fn serve_exchanges(address: SocketAddr) -> io::Result<()> {
    let listener = finchway_transport::listener::bind_listener(address)?;
    loop {
        let (stream, _) = listener.accept().await?;
        stream.set_nodelay(true)?;
        tokio::spawn(serve_connection(stream));
    }
}

async fn serve_connection(mut stream: impl Duplex) -> io::Result<()> {
    loop {
        let (upload_bytes, download_bytes) = (stream.read_u64().await?, stream.read_u64().await?);
        receive_payload(&mut stream, upload_bytes as usize).await?;
        send_payload(&mut stream, download_bytes as usize).await?;
    }
}

fn list_chunks(byte_count: usize) -> impl Iterator<Item = &'static [u8]> {
    let offsets = (0..byte_count).step_by(CHUNK_BYTES);
    offsets.map(move |offset| {
        &PAYLOAD[offset % PAYLOAD.len()..][..CHUNK_BYTES.min(byte_count - offset)]
    })
}

async fn send_payload(stream: &mut impl Duplex, byte_count: usize) -> io::Result<()> {
    for chunk in list_chunks(byte_count) {
        stream.write_all(chunk).await?;
    }
    stream.flush().await
}

async fn receive_payload(stream: &mut impl Duplex, byte_count: usize) -> io::Result<Duration> {
    let mut buffer = vec![0; CHUNK_BYTES.min(byte_count)];
    let mut longest_pause = Duration::ZERO;
    for mut expected in list_chunks(byte_count) {
        while !expected.is_empty() {
            let start_time = Instant::now();
            let length = stream.read(&mut buffer[..expected.len()]).await?;
            longest_pause = longest_pause.max(start_time.elapsed());
            assert!(length > 0, "the stream ended early");
            expected = expected
                .strip_prefix(&buffer[..length])
                .expect("the bytes equal the payload");
        }
    }
    Ok(longest_pause)
}

//! The load protocol: a header and a seeded request body, answered by a seeded response body.
//!
//! The header describes the whole exchange, so client and server share no state and can run on
//! different machines.

use std::cell::RefCell;
use std::io::ErrorKind;

use anyhow::{Result, bail, ensure};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};

use super::payload::{CorruptPayload, MAX_CHUNK_BYTES, Payload, TruncatedPayload};

/// The size of a body that outlasts any run.
pub const ENDLESS: u64 = u64::MAX;

/// Five fields and a checksum.
const HEADER_WORD_COUNT: usize = 6;
const HEADER_BYTES: usize = HEADER_WORD_COUNT * size_of::<u64>();

thread_local! {
    /// Shared by all streams of a thread, so that memory does not grow with the stream count.
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; MAX_CHUNK_BYTES]);
}

#[derive(Clone, Copy, Debug)]
pub struct Request {
    pub workload_index: usize,
    pub flow_index: usize,
    pub seed: u64,
    /// Includes the header, which is sent in full even if this is smaller.
    pub request_bytes: u64,
    pub response_bytes: u64,
}

impl Request {
    /// Sends the header and the request body, in one segment if they fit.
    pub async fn send(&self, writer: &mut WriteHalf<'_>) -> Result<()> {
        self.send_body(writer, self.encode_header().as_flattened())
            .await
    }

    /// Sends `prefix` and the request body.
    pub async fn send_body(&self, writer: &mut WriteHalf<'_>, prefix: &[u8]) -> Result<()> {
        let [(seed, byte_count), _] = self.describe_bodies();
        send_payload(writer, prefix, seed, byte_count).await
    }

    /// Reads a header. Returns `None` if the stream ends before its first byte.
    pub async fn receive_header(reader: &mut ReadHalf<'_>) -> Result<Option<Self>> {
        let mut header = [0; HEADER_BYTES];
        let received_length = reader.read(&mut header).await?;
        if received_length == 0 {
            return Ok(None);
        }
        reader.read_exact(&mut header[received_length..]).await?;
        Self::decode_header(&header).map(Some)
    }

    pub fn decode_header(bytes: &[u8]) -> Result<Self> {
        ensure!(bytes.len() == HEADER_BYTES, CorruptPayload);
        let header = std::array::from_fn(|index| bytes.as_chunks().0[index]);
        let [
            workload_index,
            flow_index,
            seed,
            request_bytes,
            response_bytes,
            _checksum,
        ] = header.map(u64::from_be_bytes);
        let request = Self {
            workload_index: workload_index as usize,
            flow_index: flow_index as usize,
            seed,
            request_bytes,
            response_bytes,
        };
        ensure!(request.encode_header() == header, CorruptPayload);
        Ok(request)
    }

    /// Verifies the request body, and calls `on_progress` with the length of each verified chunk.
    pub async fn receive_body(
        &self,
        reader: &ReadHalf<'_>,
        on_progress: impl FnMut(usize),
    ) -> Result<()> {
        let [(seed, byte_count), _] = self.describe_bodies();
        receive_payload(reader, seed, byte_count, on_progress).await
    }

    pub async fn send_response(&self, writer: &mut WriteHalf<'_>) -> Result<()> {
        let [_, (seed, byte_count)] = self.describe_bodies();
        send_payload(writer, &[], seed, byte_count).await
    }

    /// Verifies the response, and calls `on_progress` with the length of each verified chunk.
    pub async fn receive_response(
        &self,
        reader: &ReadHalf<'_>,
        on_progress: impl FnMut(usize),
    ) -> Result<()> {
        let [_, (seed, byte_count)] = self.describe_bodies();
        receive_payload(reader, seed, byte_count, on_progress).await
    }

    /// Returns the seed and the length of the request body, and those of the response body.
    pub fn describe_bodies(&self) -> [(u64, u64); 2] {
        let body_bytes = self.request_bytes.saturating_sub(HEADER_BYTES as u64);
        [(self.seed, body_bytes), (!self.seed, self.response_bytes)]
    }

    pub fn encode_header(&self) -> [[u8; size_of::<u64>()]; HEADER_WORD_COUNT] {
        let mut words = [
            self.workload_index as u64,
            self.flow_index as u64,
            self.seed,
            self.request_bytes,
            self.response_bytes,
            0,
        ];
        words[HEADER_WORD_COUNT - 1] = words
            .iter()
            .fold(u64::MAX, |checksum, word| checksum ^ word);
        words.map(u64::to_be_bytes)
    }
}

async fn send_payload(
    writer: &mut WriteHalf<'_>,
    mut prefix: &[u8],
    seed: u64,
    mut remaining_bytes: u64,
) -> Result<()> {
    let mut payload = Payload::new(seed);
    while remaining_bytes > 0 || !prefix.is_empty() {
        let chunk = payload.take_chunk(remaining_bytes.min(MAX_CHUNK_BYTES as u64) as usize);
        writer
            .write_all_buf(&mut bytes::Buf::chain(&mut prefix, chunk))
            .await?;
        remaining_bytes -= chunk.len() as u64;
    }
    Ok(())
}

async fn receive_payload(
    reader: &ReadHalf<'_>,
    seed: u64,
    mut remaining_bytes: u64,
    mut on_progress: impl FnMut(usize),
) -> Result<()> {
    let mut payload = Payload::new(seed);
    while remaining_bytes > 0 {
        tokio::task::coop::cooperative(reader.readable()).await?;
        READ_BUFFER.with_borrow_mut(|buffer| {
            match reader
                .try_read(&mut buffer[..remaining_bytes.min(MAX_CHUNK_BYTES as u64) as usize])
            {
                Ok(0) => bail!(TruncatedPayload),
                Ok(length) => {
                    payload.verify_chunk(&buffer[..length])?;
                    remaining_bytes -= length as u64;
                    on_progress(length);
                }
                Err(error) => ensure!(error.kind() == ErrorKind::WouldBlock, error),
            }
            Ok(())
        })?;
    }
    Ok(())
}

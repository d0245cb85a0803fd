//! The bytes that a stream has not sent yet, or may have to send again.
//!
//! They are kept in chunks. A ring buffer doubles and keeps its largest size, which cost a busy exit
//! twice the memory.

use std::collections::VecDeque;

/// Bounds the memory of acknowledged bytes, which are released a chunk at a time.
const MAX_CHUNK_SIZE: usize = 8 * 1024;

/// Small writes are merged up to this size.
const MIN_CHUNK_SIZE: usize = 2 * 1024;

#[derive(Debug, Default)]
pub(super) struct ResendBuffer {
    /// Each with the stream offset of its first byte.
    chunks: VecDeque<(u64, Vec<u8>)>,
    end_offset: u64,
    allocated_bytes: usize,
}

impl ResendBuffer {
    /// `data` ends at `end_offset`.
    pub fn from_data(data: &[u8], end_offset: u64) -> Self {
        let mut buffer = Self {
            end_offset: end_offset - data.len() as u64,
            ..Self::default()
        };
        buffer.push_data(data);
        buffer
    }

    pub fn to_vec(&self) -> Vec<u8> {
        Vec::from_iter(self.chunks.iter().map(|(_, chunk)| &chunk[..])).concat()
    }

    pub fn push_data(&mut self, data: &[u8]) {
        for part in data.chunks(MAX_CHUNK_SIZE) {
            if self
                .chunks
                .back()
                .is_none_or(|(_, chunk)| chunk.len() + part.len() > MIN_CHUNK_SIZE)
            {
                self.chunks.push_back((self.end_offset, Vec::new()));
            }
            let (_, chunk) = self.chunks.back_mut().expect("a chunk exists");
            chunk.reserve_exact(part.len());
            chunk.extend_from_slice(part);
            self.allocated_bytes += part.len();
            self.end_offset += part.len() as u64;
        }
    }

    /// Returns at least one byte from `offset` on, which must be in the buffer.
    pub fn get_data(&self, offset: u64) -> &[u8] {
        let is_not_later = |(start, _): &(u64, _)| *start <= offset;
        // Except after a move, the unsent bytes are those of the latest read.
        let mut latest_chunks = self.chunks.iter().rev().take(16);
        let (start, chunk) = (latest_chunks.find(|chunk| is_not_later(chunk)))
            .unwrap_or_else(|| &self.chunks[self.chunks.partition_point(is_not_later) - 1]);
        &chunk[(offset - start) as usize..]
    }

    pub fn release_before(&mut self, offset: u64) {
        while let Some((_, chunk)) = self
            .chunks
            .pop_front_if(|(start, chunk)| *start + chunk.len() as u64 <= offset)
        {
            self.allocated_bytes -= chunk.len();
        }
        super::shrink_buffer(&mut self.chunks);
    }

    pub fn get_end_offset(&self) -> u64 {
        self.end_offset
    }

    pub fn get_allocated_bytes(&self) -> usize {
        self.allocated_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_follows_the_unacknowledged_bytes() {
        for write_size in [1, 700, 40_000] {
            let mut buffer = ResendBuffer::default();
            while buffer.end_offset < 280_000 {
                buffer.push_data(&vec![0; write_size]);
            }
            assert_eq!(buffer.get_allocated_bytes(), 280_000);
            assert!(buffer.chunks.len() <= 2 * 280_000 / MIN_CHUNK_SIZE);
            buffer.release_before(180_000);
            assert!((100_000..100_000 + MAX_CHUNK_SIZE).contains(&buffer.get_allocated_bytes()));
        }
    }
}

//! Seeded payload that a receiver verifies in constant memory.
//!
//! Every payload is a window into one cyclic pseudorandom table, so sending needs no generation
//! step and verifying is a `memcmp`. The table's length is prime: a lost or repeated range goes
//! unnoticed only if its length is a multiple of that prime, which no cell or buffer size is.

use std::sync::LazyLock;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, SeedableRng};

/// The most that one call to [`Payload::take_chunk`] or [`Payload::verify_chunk`] handles.
pub const MAX_CHUNK_BYTES: usize = 64 * 1024;

const PERIOD_BYTES: usize = 262_139;

/// One period, followed by a copy of its start so that every chunk is contiguous.
static TABLE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut table = vec![0; PERIOD_BYTES];
    Xoshiro256PlusPlus::seed_from_u64(0).fill_bytes(&mut table);
    table.extend_from_within(..MAX_CHUNK_BYTES);
    table
});

/// A cursor into the byte sequence that a seed selects.
#[derive(Debug)]
pub struct Payload {
    table_offset: usize,
}

#[derive(Debug, thiserror::Error)]
#[error("received bytes differ from the seeded payload")]
pub struct CorruptPayload;

#[derive(Debug, thiserror::Error)]
#[error("the stream ended before the payload was complete")]
pub struct TruncatedPayload;

impl Payload {
    pub fn new(seed: u64) -> Self {
        Self {
            table_offset: (seed % PERIOD_BYTES as u64) as usize,
        }
    }

    /// Returns the next `length` bytes of the sequence.
    pub fn take_chunk(&mut self, length: usize) -> &'static [u8] {
        let chunk = &TABLE[self.table_offset..][..length];
        self.table_offset = (self.table_offset + length) % PERIOD_BYTES;
        chunk
    }

    /// Checks that `chunk` is the next part of the sequence.
    pub fn verify_chunk(&mut self, chunk: &[u8]) -> Result<(), CorruptPayload> {
        if self.take_chunk(chunk.len()) == chunk {
            Ok(())
        } else {
            Err(CorruptPayload)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn generate_payload(seed: u64) -> Vec<u8> {
        let mut payload = Payload::new(seed);
        (0..10)
            .flat_map(|_| payload.take_chunk(MAX_CHUNK_BYTES))
            .copied()
            .collect()
    }

    fn is_valid(bytes: &[u8]) -> bool {
        let mut payload = Payload::new(7);
        bytes
            .chunks(1000)
            .all(|chunk| payload.verify_chunk(chunk).is_ok())
    }

    #[test]
    fn verification_is_independent_of_chunk_boundaries() {
        assert!(is_valid(&generate_payload(7)));
    }

    #[test]
    fn verification_detects_altered_lost_repeated_and_foreign_bytes() {
        let bytes = generate_payload(7);
        assert!(!is_valid(
            &[&bytes[..9], &[!bytes[9]], &bytes[10..]].concat()
        ));
        assert!(!is_valid(
            &[&bytes[..512], &bytes[512 + (1 << 18)..]].concat()
        ));
        assert!(!is_valid(&[&bytes[..1024], &bytes[512..]].concat()));
        assert!(!is_valid(&generate_payload(8)));
    }
}

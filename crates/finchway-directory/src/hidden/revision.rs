//! Orders the descriptors of different days, for those who know the service's name.
//!
//! A revision is the service's *sequence number* plus a secret offset for each day, so that no store can
//! link two days by it. See `journal/bugs/n-authorized-key-taken-for-revoked.md`.

use super::{Day, ServiceName};
use crate::secret::derive_secret;

/// Above every revision of release 0.4, which counts from 1 each day.
const MIN_OFFSET: u64 = 1 << 62;

impl ServiceName {
    pub fn encode_revision(&self, day: Day, sequence_number: u64) -> u64 {
        sequence_number.saturating_add(self.derive_revision_offset(day))
    }

    /// Returns the sequence number, or `None` for a service of release 0.4.
    pub fn decode_revision(&self, day: Day, revision: u64) -> Option<u64> {
        revision.checked_sub(self.derive_revision_offset(day))
    }

    fn derive_revision_offset(&self, day: Day) -> u64 {
        let input = [&self.as_bytes()[..], &day.0.to_be_bytes()].concat();
        let secret = derive_secret(&input, b"revision offset");
        let bytes = secret.first_chunk().expect("the secret has 32 bytes");
        MIN_OFFSET + u64::from_be_bytes(*bytes) % MIN_OFFSET
    }
}

//! What a store sends on a descriptor stream.
//!
//! ```text
//! descriptor (2,048, if it holds one) | 1 (1, if the answer is provisional)
//! ```

use super::{BlindedKey, DESCRIPTOR_SIZE, ServiceDescriptor};

const PROVISIONAL_MARKER: u8 = 1;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoreAnswer {
    pub descriptor: Option<ServiceDescriptor>,
    /// The store has started recently, and has had no upload for this key since. Its disk may be
    /// empty or old, so the answer does not show that no newer descriptor exists.
    pub is_provisional: bool,
}

impl StoreAnswer {
    pub const MAX_SIZE: usize = DESCRIPTOR_SIZE + 1;

    pub fn encode(&self) -> Vec<u8> {
        let descriptor = self.descriptor.iter().flat_map(|held| held.as_bytes());
        let marker = self.is_provisional.then_some(PROVISIONAL_MARKER);
        descriptor.copied().chain(marker).collect()
    }

    /// A descriptor that is not valid for `key` counts as absent.
    pub fn decode(bytes: &[u8], key: &BlindedKey) -> Self {
        let (descriptor, trailer) =
            (bytes.split_at_checked(DESCRIPTOR_SIZE)).unwrap_or((&[], bytes));
        Self {
            descriptor: ServiceDescriptor::verify(descriptor, key).ok(),
            is_provisional: trailer == [PROVISIONAL_MARKER],
        }
    }
}

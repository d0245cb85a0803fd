//! The rotating keys of the circuit handshake.
//!
//! A relay derives them from its identity key and the date, so it still has the listed key after a
//! restart from any backup. An onion key only authenticates the relay, as its identity key does;
//! forward secrecy comes from the ephemeral keys of each handshake.

use std::{array, sync::Arc};

use finchway_protocol::{handshake::OnionKey, identity::IdentityKey};

use crate::{
    secret::derive_secret,
    time::{DAY_SECONDS, UnixTime},
};

const ROTATION_PERIOD_SECONDS: u64 = 7 * DAY_SECONDS;
/// An exit can be unlisted for a quota month, and its clients then resume with its last listed key.
const PREVIOUS_KEY_COUNT: usize = 6;

/// The current key, the next one and the previous ones.
pub type AcceptedKeys = Arc<[OnionKey; PREVIOUS_KEY_COUNT + 2]>;

pub struct OnionKeys {
    period_index: u64,
    keys: AcceptedKeys,
}

impl OnionKeys {
    pub fn new(identity_key: &IdentityKey, now: UnixTime) -> Self {
        let period_index = get_period_index(identity_key, now);
        // The next key is the listed one after a clock that was ahead has been corrected.
        let keys = array::from_fn(|key_index| {
            let index = match key_index {
                0 | 1 => period_index + key_index as u64,
                _ => period_index.wrapping_sub(key_index as u64 - 1),
            };
            let label = [b"onion key", &index.to_be_bytes()[..]].concat();
            OnionKey::from_bytes(&derive_secret(identity_key.as_seed(), &label))
        });
        Self {
            period_index,
            keys: Arc::new(keys),
        }
    }

    pub fn get_keys(&mut self, identity_key: &IdentityKey, now: UnixTime) -> AcceptedKeys {
        if self.period_index != get_period_index(identity_key, now) {
            *self = Self::new(identity_key, now);
        }
        self.keys.clone()
    }
}

/// Each relay has its own phase, which spreads the rotations evenly over the diffs of a week.
fn get_period_index(identity_key: &IdentityKey, now: UnixTime) -> u64 {
    let prefix = *identity_key
        .get_identity()
        .0
        .first_chunk()
        .expect("an identity has 32 bytes");
    (now + u64::from_be_bytes(prefix) % ROTATION_PERIOD_SECONDS) / ROTATION_PERIOD_SECONDS
}

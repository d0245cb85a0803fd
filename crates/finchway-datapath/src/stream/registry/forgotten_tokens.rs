//! Bloom filters of the required tokens that have left their table early.
//!
//! Without them, a client that closes many connections would make the far end refuse every open
//! that has been under way for some seconds.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use finchway_protocol::message::StreamToken;
use serde::{Deserialize, Serialize};

use super::TOKEN_LIFETIME;

/// 4 MiB. With 20,000 tokens a second, under 1% of other tokens match one of two filters.
const BIT_COUNT: usize = 1 << 25;

#[derive(Default)]
pub(crate) struct ForgottenTokens {
    /// Each takes the tokens that closed within one [`TOKEN_LIFETIME`], so there are at most two.
    filters: VecDeque<Filter>,
}

struct Filter {
    first_closed_at: Instant,
    last_closed_at: Instant,
    bytes: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct SavedFilter {
    first_age: Duration,
    last_age: Duration,
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
}

impl ForgottenTokens {
    pub fn save_state(&self, now: Instant) -> Vec<SavedFilter> {
        let save_filter = |filter: &Filter| SavedFilter {
            first_age: now - filter.first_closed_at,
            last_age: now - filter.last_closed_at,
            bytes: filter.bytes.clone(),
        };
        self.filters.iter().map(save_filter).collect()
    }

    pub fn restore_state(saved: Vec<SavedFilter>, saved_at: Instant) -> Self {
        let filters = saved.into_iter().map(|filter| Filter {
            first_closed_at: saved_at - filter.first_age,
            last_closed_at: saved_at - filter.last_age,
            bytes: filter.bytes,
        });
        Self {
            filters: filters.collect(),
        }
    }

    pub fn insert(&mut self, token: StreamToken, closed_at: Instant) {
        let is_full = |filter: &Filter| closed_at - filter.first_closed_at >= TOKEN_LIFETIME;
        if self.filters.back().is_none_or(is_full) {
            self.filters.push_back(Filter {
                first_closed_at: closed_at,
                last_closed_at: closed_at,
                bytes: vec![0; BIT_COUNT / 8],
            });
        }
        let filter = self.filters.back_mut().expect("there is a filter");
        filter.last_closed_at = filter.last_closed_at.max(closed_at);
        for (index, mask) in list_bits(token) {
            filter.bytes[index] |= mask;
        }
    }

    /// Returns false only if no stream with `token` has been forgotten that closed at `time` or later.
    pub fn may_contain(&self, token: StreamToken, time: Instant) -> bool {
        self.filters.iter().any(|filter| {
            filter.last_closed_at >= time
                && list_bits(token).all(|(index, mask)| filter.bytes[index] & mask != 0)
        })
    }

    pub fn remove_expired_tokens(&mut self, now: Instant) {
        self.filters
            .retain(|filter| now - filter.last_closed_at < TOKEN_LIFETIME);
    }
}

/// An honest client's token is random and secret, so it needs no hash.
fn list_bits(token: StreamToken) -> impl Iterator<Item = (usize, u8)> {
    (0..4).map(move |part| {
        let bit = (u128::from_le_bytes(token.0) >> (32 * part)) as usize % BIT_COUNT;
        (bit / 8, 1 << (bit % 8))
    })
}

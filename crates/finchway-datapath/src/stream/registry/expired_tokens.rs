//! The tokens that must not connect again, after they have left the registry's other tables.
//!
//! An outage or an overloaded path can delay an open for longer than those tables reach back. It
//! may still connect if this one proves that no stream has had its token.

use std::{
    collections::{HashMap, VecDeque},
    time::{Duration, Instant},
};

use finchway_protocol::{message::StreamToken, stream::DEFAULT_RESUME_TIMEOUT};
use serde::{Deserialize, Serialize};

use super::MAX_CLOSED_TOKENS;

/// A client waits as long for the confirmation of a request with data.
const MAX_OPEN_AGE: Duration = DEFAULT_RESUME_TIMEOUT;

/// An open's age, divided by this, covers the drift between the client's clock and this one.
const DRIFT_DIVISOR: u32 = 100;

const TOKEN_LIFETIME: Duration = MAX_OPEN_AGE.saturating_mul(2);

pub(super) struct ExpiredTokens {
    /// Each with the time of its latest insertion.
    tokens: HashMap<StreamToken, Instant>,
    /// Each token's first insertion, in order.
    insertions: VecDeque<(Instant, StreamToken)>,
    /// No token that was inserted after this time has been removed.
    complete_since: Instant,
}

/// Every time is an age.
#[derive(Serialize, Deserialize)]
pub(super) struct SavedExpiredTokens {
    /// Each token's first and latest insertion, in order.
    tokens: Vec<(StreamToken, Duration, Duration)>,
    complete_duration: Duration,
}

impl ExpiredTokens {
    pub fn save_state(&self, now: Instant) -> SavedExpiredTokens {
        let Self {
            tokens,
            insertions,
            complete_since,
        } = self;
        SavedExpiredTokens {
            tokens: (insertions.iter())
                .map(|&(inserted_at, token)| (token, now - inserted_at, now - tokens[&token]))
                .collect(),
            complete_duration: now - *complete_since,
        }
    }

    pub fn restore_state(saved: SavedExpiredTokens, saved_at: Instant) -> Self {
        let mut restored = Self::new(saved_at - saved.complete_duration);
        for (token, first_age, latest_age) in saved.tokens {
            restored.tokens.insert(token, saved_at - latest_age);
            restored.insertions.push_back((saved_at - first_age, token));
        }
        restored
    }

    pub fn new(now: Instant) -> Self {
        Self {
            tokens: HashMap::new(),
            insertions: VecDeque::new(),
            complete_since: now,
        }
    }

    pub fn insert(&mut self, token: StreamToken, now: Instant) {
        if self.tokens.insert(token, now).is_none() {
            self.insertions.push_back((now, token));
            self.remove_oldest_tokens(now);
        }
    }

    /// Returns true only if `token` has not been inserted since an open's send time, `sent_at`.
    pub fn is_unused(&self, token: StreamToken, sent_at: Instant, now: Instant) -> bool {
        let age = now - sent_at;
        age < MAX_OPEN_AGE
            && sent_at > self.complete_since + age / DRIFT_DIVISOR
            && !self.tokens.contains_key(&token)
    }

    /// Removes the tokens beyond [`TOKEN_LIFETIME`] or [`MAX_CLOSED_TOKENS`].
    pub fn remove_oldest_tokens(&mut self, now: Instant) {
        while let Some((_, token)) = self.insertions.pop_front_if(|(inserted_at, _)| {
            self.tokens.len() > MAX_CLOSED_TOKENS || now - *inserted_at >= TOKEN_LIFETIME
        }) {
            if let Some(inserted_at) = self.tokens.remove(&token) {
                self.complete_since = self.complete_since.max(inserted_at);
            }
        }
    }
}

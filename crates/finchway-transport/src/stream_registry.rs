//! Finds a stream by its token, and remembers closed tokens so that no request runs twice.

use std::{
    collections::{HashMap, VecDeque},
    time::Instant,
};

use finchway_protocol::{message::StreamToken, reason::ResetReason, stream::RESUME_WINDOW};

use crate::table::Key;

/// The limit for each kind of [`Retention`].
const MAX_CLOSED_TOKENS: usize = 50_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Location {
    pub worker: usize,
    /// `None` while the stream is on its way to `worker`.
    pub key: Option<Key>,
}

#[derive(Clone, Copy)]
pub(crate) enum Retention {
    /// The client may repeat its open, and the destination may have seen data. While the limit of
    /// these tokens is reached, new streams are refused.
    Required,
    /// The token only improves the answer to a late resume. At the limit, the oldest is dropped.
    Optional,
}

#[derive(Default)]
pub(crate) struct StreamRegistry {
    entries: HashMap<StreamToken, Result<Location, ResetReason>>,
    /// Closed tokens in order of expiry, by [`Retention`].
    closed_tokens: [VecDeque<(Instant, StreamToken)>; 2],
}

impl StreamRegistry {
    /// Returns where the stream is, or why there is none.
    pub fn locate_stream(&self, token: StreamToken) -> Result<Location, ResetReason> {
        *self
            .entries
            .get(&token)
            .unwrap_or(&Err(ResetReason::UnknownToken))
    }

    /// Assigns an unknown token to `worker` and returns true; returns false for a known one.
    pub fn claim_token(&mut self, token: StreamToken, worker: usize) -> Result<bool, ResetReason> {
        if self.entries.contains_key(&token) {
            return Ok(false);
        }
        if self.closed_tokens[Retention::Required as usize].len() >= MAX_CLOSED_TOKENS {
            return Err(ResetReason::Overloaded);
        }
        self.record_transfer(token, worker);
        Ok(true)
    }

    pub fn record_transfer(&mut self, token: StreamToken, worker: usize) {
        self.entries
            .insert(token, Ok(Location { worker, key: None }));
    }

    pub fn record_location(&mut self, token: StreamToken, worker: usize, key: Key) {
        self.entries.insert(
            token,
            Ok(Location {
                worker,
                key: Some(key),
            }),
        );
    }

    pub fn record_close(
        &mut self,
        token: StreamToken,
        reason: ResetReason,
        retention: Retention,
        now: Instant,
    ) {
        self.entries.insert(token, Err(reason));
        let closed_tokens = &mut self.closed_tokens[retention as usize];
        // A client starts its own window at the teardown, which can be seconds after this close.
        closed_tokens.push_back((now + 2 * RESUME_WINDOW, token));
        if matches!(retention, Retention::Optional)
            && closed_tokens.len() > MAX_CLOSED_TOKENS
            && let Some((_, oldest)) = closed_tokens.pop_front()
        {
            self.entries.remove(&oldest);
        }
    }

    pub fn remove_token(&mut self, token: StreamToken) {
        self.entries.remove(&token);
    }

    pub fn remove_expired_tokens(&mut self, now: Instant) {
        for closed_tokens in &mut self.closed_tokens {
            while let Some((_, token)) = closed_tokens.pop_front_if(|(expiry, _)| *expiry <= now) {
                self.entries.remove(&token);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn close_tokens(retention: Retention, now: Instant) -> StreamRegistry {
        let mut registry = StreamRegistry::default();
        for index in 0..=MAX_CLOSED_TOKENS as u128 {
            let token = StreamToken(index.to_le_bytes());
            registry.record_close(token, ResetReason::ConnectionReset, retention, now);
        }
        registry
    }

    #[test]
    fn required_tokens_block_new_streams_until_they_expire() {
        let now = Instant::now();
        let mut registry = close_tokens(Retention::Required, now);
        assert_eq!(registry.claim_token(StreamToken([0; 16]), 0), Ok(false));
        assert_eq!(
            registry.claim_token(StreamToken([9; 16]), 0),
            Err(ResetReason::Overloaded)
        );
        registry.remove_expired_tokens(now + 2 * RESUME_WINDOW);
        assert_eq!(registry.claim_token(StreamToken([9; 16]), 0), Ok(true));
    }

    #[test]
    fn optional_tokens_are_dropped_oldest_first() {
        let mut registry = close_tokens(Retention::Optional, Instant::now());
        assert_eq!(registry.entries.len(), MAX_CLOSED_TOKENS);
        assert_eq!(
            registry.locate_stream(StreamToken([0; 16])),
            Err(ResetReason::UnknownToken)
        );
        assert_eq!(registry.claim_token(StreamToken([9; 16]), 0), Ok(true));
    }
}

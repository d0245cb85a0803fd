//! Finds a stream by its token, and remembers closed tokens so that no request runs twice.

mod expired_tokens;
mod forgotten_tokens;
mod lost_completions;
mod repeated_opens;
mod saved;

use std::{
    collections::{HashMap, VecDeque},
    time::{Duration, Instant},
};

use finchway_protocol::{message::StreamToken, reason::ResetReason, stream::RESUME_WINDOW};

pub(crate) use self::lost_completions::RecentCompletions;
pub use self::saved::SavedRegistry;
use self::{
    expired_tokens::ExpiredTokens, forgotten_tokens::ForgottenTokens,
    lost_completions::LostCompletions, repeated_opens::RepeatedOpens,
};
use crate::{history::ChannelName, table::StreamKey};

/// The limit for each kind of [`Retention`]. Beyond it, the oldest token is forgotten early.
const MAX_CLOSED_TOKENS: usize = 50_000;

/// A client starts its resume window at the teardown, which can be long after the close here.
const TOKEN_LIFETIME: Duration = RESUME_WINDOW.saturating_mul(2);

/// The rest of [`TOKEN_LIFETIME`] covers the drift between the client's clock and this one.
/// An older open needs [`ExpiredTokens`].
const MAX_OPEN_AGE: Duration = Duration::from_secs(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Location {
    pub worker: usize,
    /// `None` while the stream is on its way to `worker`.
    pub key: Option<StreamKey>,
}

#[derive(Clone, Copy)]
pub(crate) enum Retention {
    /// The client may repeat its open, and the destination may have seen data.
    Required,
    /// The token only improves the answer to a late resume.
    Optional,
    /// The stream had no connection. Such streams are cheap to create, so they displace no others.
    Unconnected,
}

pub(crate) struct StreamRegistry {
    entries: HashMap<StreamToken, Result<Location, ResetReason>>,
    /// Closed tokens in order of expiry, by [`Retention`].
    closed_tokens: [VecDeque<(Instant, StreamToken)>; 3],
    repeated_opens: RepeatedOpens,
    forgotten_tokens: ForgottenTokens,
    expired_tokens: ExpiredTokens,
    lost_completions: LostCompletions,
    /// An earlier process may have had any token.
    started_at: Instant,
}

impl StreamRegistry {
    pub fn new(now: Instant) -> Self {
        Self {
            entries: HashMap::new(),
            closed_tokens: Default::default(),
            repeated_opens: RepeatedOpens::default(),
            forgotten_tokens: ForgottenTokens::default(),
            expired_tokens: ExpiredTokens::new(now),
            lost_completions: LostCompletions::default(),
            started_at: now,
        }
    }

    /// Returns where the stream is, or why there is none.
    pub fn locate_stream(&self, token: StreamToken) -> Result<Location, ResetReason> {
        match self.entries.get(&token) {
            Some(entry) => *entry,
            None if self.lost_completions.contains(token) => Err(ResetReason::Completed),
            None => Err(ResetReason::UnknownToken),
        }
    }

    /// Keeps the outcomes of a circuit that has ended for as long as its open streams may resume.
    pub fn record_lost_circuit(
        &mut self,
        completions: &RecentCompletions,
        resume_timeout: Duration,
        now: Instant,
    ) {
        self.lost_completions
            .insert(completions, now + resume_timeout);
    }

    /// Assigns `token` to `worker` and returns true, if it is certain that no stream has used it
    /// since `unused_before`.
    pub fn claim_token(
        &mut self,
        token: StreamToken,
        worker: usize,
        unused_before: Instant,
        now: Instant,
    ) -> bool {
        let is_unused = unused_before >= self.started_at
            && (now - unused_before < MAX_OPEN_AGE
                || self.expired_tokens.is_unused(token, unused_before, now))
            && !self.entries.contains_key(&token)
            && !self.repeated_opens.contains(token)
            && !self.forgotten_tokens.may_contain(token, unused_before);
        if is_unused {
            self.record_transfer(token, worker);
        }
        is_unused
    }

    /// Records an open of an epoch above 0 that has a target, and has arrived on `channel`.
    pub fn record_repeated_open(&mut self, token: StreamToken, channel: ChannelName, now: Instant) {
        if self.entries.contains_key(&token) {
            self.repeated_opens.insert(token, channel, now);
        }
    }

    /// Returns the answer to the open of `epoch`. It is an open failure only if no delayed copy of
    /// that open can connect.
    pub fn select_answer(
        &self,
        token: StreamToken,
        epoch: u32,
        reason: ResetReason,
    ) -> ResetReason {
        if reason.is_open_failure() && epoch > 0 && !self.repeated_opens.contains(token) {
            ResetReason::UnknownToken
        } else {
            reason
        }
    }

    pub fn record_transfer(&mut self, token: StreamToken, worker: usize) {
        self.entries
            .insert(token, Ok(Location { worker, key: None }));
    }

    pub fn record_location(&mut self, token: StreamToken, worker: usize, key: StreamKey) {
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
        closed_tokens.push_back((now, token));
        if closed_tokens.len() > MAX_CLOSED_TOKENS
            && let Some((closed_at, oldest)) = closed_tokens.pop_front()
        {
            self.entries.remove(&oldest);
            if matches!(retention, Retention::Required) {
                self.forgotten_tokens.insert(oldest, closed_at);
                self.expired_tokens.insert(oldest, now);
            }
        }
    }

    pub fn list_open_tokens(&self) -> Vec<StreamToken> {
        let open_entries = self.entries.iter().filter(|(_, entry)| entry.is_ok());
        open_entries.map(|(token, _)| *token).collect()
    }

    /// Lists the streams that are on their way to a worker.
    pub fn list_transfers(&self) -> Vec<StreamToken> {
        let entries = self.entries.iter();
        let transfers = entries.filter(|(_, entry)| entry.is_ok_and(|to| to.key.is_none()));
        transfers.map(|(token, _)| *token).collect()
    }

    pub fn has_open_tokens(&self) -> bool {
        self.entries.values().any(Result::is_ok)
    }

    pub fn remove_token(&mut self, token: StreamToken) {
        self.entries.remove(&token);
    }

    pub fn remove_expired_tokens(&mut self, now: Instant) {
        for token in self.repeated_opens.remove_expired_tokens(now) {
            self.expired_tokens.insert(token, now);
        }
        self.expired_tokens.remove_oldest_tokens(now);
        self.lost_completions.remove_expired_tokens(now);
        self.forgotten_tokens.remove_expired_tokens(now);
        for (index, closed_tokens) in self.closed_tokens.iter_mut().enumerate() {
            while let Some((_, token)) =
                closed_tokens.pop_front_if(|(closed_at, _)| now - *closed_at >= TOKEN_LIFETIME)
            {
                self.entries.remove(&token);
                if index == Retention::Required as usize {
                    self.expired_tokens.insert(token, now);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forgetting_a_required_token_rejects_only_its_older_claims() {
        for (retention, is_old_claim_accepted) in
            [(Retention::Required, false), (Retention::Optional, true)]
        {
            let started_at = Instant::now();
            let closed_at = started_at + Duration::from_secs(1);
            let mut registry = StreamRegistry::new(started_at);
            let tokens: Vec<_> = (0..=MAX_CLOSED_TOKENS as u128)
                .map(|index| StreamToken(index.to_le_bytes()))
                .collect();
            for &token in &tokens {
                registry.record_close(token, ResetReason::ConnectionReset, retention, closed_at);
            }
            assert_eq!(registry.entries.len(), MAX_CLOSED_TOKENS);
            assert_eq!(
                registry.claim_token(tokens[0], 0, started_at, closed_at),
                is_old_claim_accepted
            );
            assert!(registry.claim_token(StreamToken([8; 16]), 0, started_at, closed_at));

            let later = closed_at + TOKEN_LIFETIME;
            assert!(registry.claim_token(StreamToken([9; 16]), 0, later, later));
            assert!(!registry.claim_token(tokens[1], 0, later, later));
            registry.remove_expired_tokens(later);
            assert!(!registry.claim_token(tokens[1], 0, closed_at, later));
            assert!(registry.claim_token(tokens[1], 0, later, later));
        }
    }

    #[test]
    fn old_open_connects_only_if_no_stream_can_have_had_its_token() {
        let started_at = Instant::now();
        let get_time = |seconds| started_at + Duration::from_secs(seconds);
        let [closed, rejected, unused, other] = [1, 2, 3, 4].map(|byte| StreamToken([byte; 16]));
        let mut registry = StreamRegistry::new(started_at);
        for (token, retention) in [
            (closed, Retention::Required),
            (rejected, Retention::Unconnected),
        ] {
            registry.record_close(token, ResetReason::EgressRefused, retention, get_time(1001));
        }
        registry.record_repeated_open(
            rejected,
            ChannelName {
                link: 0,
                circuit: 0,
            },
            get_time(1001),
        );
        registry.remove_expired_tokens(get_time(1200));
        for (token, send_seconds, arrival_seconds, is_expected) in [
            (closed, 1000, 1800, false),
            (rejected, 1000, 1800, false),
            (unused, 1000, 1900, false),
            // A previous process may have received this, if the client's clock is slow.
            (unused, 1, 800, false),
            (unused, 1000, 1800, true),
        ] {
            let is_claimed =
                registry.claim_token(token, 0, get_time(send_seconds), get_time(arrival_seconds));
            assert_eq!(is_claimed, is_expected, "{token:?} from {send_seconds} s");
        }

        for index in 0..MAX_CLOSED_TOKENS as u128 {
            let token = StreamToken(index.to_le_bytes());
            registry.record_close(
                token,
                ResetReason::Completed,
                Retention::Required,
                get_time(1600),
            );
        }
        registry.remove_expired_tokens(get_time(1800));
        assert!(!registry.claim_token(closed, 0, get_time(1000), get_time(1800)));
        assert!(registry.claim_token(other, 0, get_time(1400), get_time(1800)));
    }
}

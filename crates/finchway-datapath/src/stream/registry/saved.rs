//! What the registry passes to the process that replaces its own, so that no request runs twice.
//! Every time is an age.

use std::{
    collections::HashSet,
    time::{Duration, Instant},
};

use finchway_protocol::{message::StreamToken, reason::ResetReason};
use serde::{Deserialize, Serialize};

use super::{
    ExpiredTokens, ForgottenTokens, RepeatedOpens, StreamRegistry,
    expired_tokens::SavedExpiredTokens,
    forgotten_tokens::SavedFilter,
    lost_completions::{LostCompletions, SavedCompletions},
};
use crate::history::ChannelName;

#[derive(Serialize, Deserialize)]
pub struct SavedRegistry {
    uptime: Duration,
    open_tokens: Vec<StreamToken>,
    closed_tokens: [Vec<(Duration, StreamToken, ResetReason)>; 3],
    repeated_opens: Vec<(Duration, StreamToken, ChannelName)>,
    forgotten_tokens: Vec<SavedFilter>,
    expired_tokens: SavedExpiredTokens,
    /// Absent from the state of 0.4.0.
    #[serde(default, skip_serializing_if = "has_no_completions")]
    lost_completions: SavedCompletions,
}

fn has_no_completions(completions: &SavedCompletions) -> bool {
    completions.iter().all(Vec::is_empty)
}

impl StreamRegistry {
    /// Omits every trace of `unused_tokens`.
    pub fn save_state(&self, unused_tokens: &HashSet<StreamToken>, now: Instant) -> SavedRegistry {
        let Self {
            entries,
            closed_tokens,
            repeated_opens,
            forgotten_tokens,
            expired_tokens,
            lost_completions,
            started_at,
        } = self;
        let save_token = |&(closed_at, token): &(Instant, StreamToken)| {
            Some((now - closed_at, token, entries.get(&token)?.err()?))
        };
        SavedRegistry {
            uptime: now - *started_at,
            open_tokens: (self.list_open_tokens().into_iter())
                .filter(|token| !unused_tokens.contains(token))
                .collect(),
            closed_tokens: (closed_tokens.each_ref())
                .map(|tokens| tokens.iter().filter_map(save_token).collect()),
            repeated_opens: (repeated_opens.iter_arrivals())
                .filter(|(_, token, _)| !unused_tokens.contains(token))
                .map(|(arrived_at, token, channel)| (now - arrived_at, token, channel))
                .collect(),
            forgotten_tokens: forgotten_tokens.save_state(now),
            expired_tokens: expired_tokens.save_state(now),
            lost_completions: lost_completions.save_state(now),
        }
    }

    /// Each open stream is then on its way to a worker.
    pub fn restore_state(saved: SavedRegistry, saved_at: Instant) -> Self {
        let entries = saved.closed_tokens.iter().flatten();
        let arrivals = saved.repeated_opens.into_iter();
        let mut registry = Self {
            entries: (entries.map(|&(_, token, reason)| (token, Err(reason)))).collect(),
            closed_tokens: saved.closed_tokens.map(|tokens| {
                let tokens = tokens.into_iter();
                (tokens.map(|(age, token, _)| (saved_at - age, token))).collect()
            }),
            repeated_opens: RepeatedOpens::from_arrivals(
                arrivals.map(|(age, token, channel)| (saved_at - age, token, channel)),
            ),
            forgotten_tokens: ForgottenTokens::restore_state(saved.forgotten_tokens, saved_at),
            expired_tokens: ExpiredTokens::restore_state(saved.expired_tokens, saved_at),
            lost_completions: LostCompletions::restore_state(saved.lost_completions, saved_at),
            started_at: saved_at - saved.uptime,
        };
        for token in saved.open_tokens {
            registry.record_transfer(token, 0);
        }
        registry
    }
}

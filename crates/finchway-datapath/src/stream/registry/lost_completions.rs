//! The streams that completed just before their circuit ended, so that their client may lack the final
//! acknowledgement. It resumes them as late as any other stream, and must then learn their outcome.

use std::{
    collections::{HashSet, VecDeque},
    time::{Duration, Instant},
};

use finchway_protocol::message::StreamToken;

use super::MAX_CLOSED_TOKENS;
use crate::MAX_STREAMS_PER_CIRCUIT;

/// A far end is not told why a circuit ends, but a fault ends it within 5 s. The rest covers queues.
const MAX_TEARDOWN_DELAY: Duration = Duration::from_secs(20);

/// Those of one circuit. Cells arrive in order, so only the latest can be unknown to the client.
#[derive(Default)]
pub(crate) struct RecentCompletions(VecDeque<(Instant, StreamToken)>);

#[derive(Default)]
pub(super) struct LostCompletions {
    tokens: HashSet<StreamToken>,
    /// The first has the last completion of each circuit, and the second all others. So a client that
    /// runs many streams displaces no single one.
    expiries: [VecDeque<(Instant, StreamToken)>; 2],
}

/// Each token has its remaining time.
pub(super) type SavedCompletions = [Vec<(Duration, StreamToken)>; 2];

impl RecentCompletions {
    pub fn record_completion(&mut self, token: StreamToken, now: Instant) {
        if self.0.len() == MAX_STREAMS_PER_CIRCUIT {
            self.0.pop_front();
        }
        self.0.push_back((now, token));
    }

    pub fn remove_old_tokens(&mut self, now: Instant) {
        self.0.retain(|(time, _)| now - *time < MAX_TEARDOWN_DELAY);
        self.0.shrink_to(2 * self.0.len());
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl LostCompletions {
    pub fn save_state(&self, now: Instant) -> SavedCompletions {
        (self.expiries.each_ref())
            .map(|queue| Vec::from_iter(queue.iter().map(|&(time, token)| (time - now, token))))
    }

    pub fn restore_state(saved: SavedCompletions, saved_at: Instant) -> Self {
        Self {
            tokens: saved.iter().flatten().map(|(_, token)| *token).collect(),
            expiries: saved.map(|queue| {
                queue
                    .into_iter()
                    .map(|(duration, token)| (saved_at + duration, token))
                    .collect()
            }),
        }
    }

    pub fn insert(&mut self, completions: &RecentCompletions, expires_at: Instant) {
        for (index, &(_, token)) in completions.0.iter().rev().enumerate() {
            let queue = &mut self.expiries[index.min(1)];
            if self.tokens.insert(token) {
                queue.push_back((expires_at, token));
            }
            if queue.len() > MAX_CLOSED_TOKENS
                && let Some((_, oldest)) = queue.pop_front()
            {
                self.tokens.remove(&oldest);
            }
        }
    }

    pub fn contains(&self, token: StreamToken) -> bool {
        self.tokens.contains(&token)
    }

    pub fn remove_expired_tokens(&mut self, now: Instant) {
        for queue in &mut self.expiries {
            while let Some((_, token)) = queue.pop_front_if(|(time, _)| *time <= now) {
                self.tokens.remove(&token);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_circuits_displace_no_single_completion_and_a_restored_one_expires() {
        let (mut table, now) = (LostCompletions::default(), Instant::now());
        let mut tokens = (0_u128..).map(|index| StreamToken(index.to_le_bytes()));
        let expires_at = now + Duration::from_mins(15);
        for stream_count in [1].into_iter().chain([1000; 400]) {
            let mut completions = RecentCompletions::default();
            (tokens.by_ref().take(stream_count))
                .for_each(|token| completions.record_completion(token, now));
            table.insert(&completions, expires_at);
        }
        assert_eq!(table.tokens.len(), 401 + MAX_CLOSED_TOKENS);
        let mut table = LostCompletions::restore_state(table.save_state(now), now);
        table.remove_expired_tokens(expires_at - Duration::from_secs(1));
        assert!(table.contains(StreamToken([0; 16])));
        table.remove_expired_tokens(expires_at);
        assert!(table.tokens.is_empty());
    }
}

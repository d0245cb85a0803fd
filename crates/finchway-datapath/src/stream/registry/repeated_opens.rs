//! The tokens of opens that a client has sent more than once.
//!
//! A rejection lets the client run its request elsewhere, so a copy of the open that is delayed on
//! another circuit must never connect. These tokens are therefore never forgotten early. Rejections
//! cost a peer almost nothing, so each circuit and link gets only a share of the table.

use std::{
    collections::{HashMap, HashSet, VecDeque, hash_map::Entry},
    time::Instant,
};

use finchway_protocol::message::StreamToken;

use super::{MAX_CLOSED_TOKENS, TOKEN_LIFETIME};
use crate::{circuit::multiplexer::MAX_STREAMS_PER_CIRCUIT, history::ChannelName};

const MAX_TOKENS_PER_CIRCUIT: usize = 2 * MAX_STREAMS_PER_CIRCUIT;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Holder {
    Circuit(ChannelName),
    Link(u64),
}

type Arrival = (Instant, StreamToken, ChannelName);

#[derive(Default)]
pub(crate) struct RepeatedOpens {
    tokens: HashSet<StreamToken>,
    /// In order of expiry.
    arrivals: VecDeque<Arrival>,
    token_counts: HashMap<Holder, usize>,
}

impl RepeatedOpens {
    /// Ignores the limits, which `arrivals` have passed before.
    pub fn from_arrivals(arrivals: impl Iterator<Item = Arrival>) -> Self {
        let mut opens = Self::default();
        arrivals.for_each(|arrival| opens.add_arrival(arrival));
        opens
    }

    pub fn iter_arrivals(&self) -> impl Iterator<Item = Arrival> {
        self.arrivals.iter().copied()
    }

    fn add_arrival(&mut self, arrival @ (_, token, channel): Arrival) {
        if self.tokens.insert(token) {
            self.arrivals.push_back(arrival);
            for holder in list_holders(channel) {
                *self.token_counts.entry(holder).or_default() += 1;
            }
        }
    }

    pub fn contains(&self, token: StreamToken) -> bool {
        self.tokens.contains(&token)
    }

    /// Does nothing if `channel` is at its limit, or if its link has as many tokens as stay free.
    pub fn insert(&mut self, token: StreamToken, channel: ChannelName, now: Instant) {
        let holders = list_holders(channel);
        let [circuit_count, link_count] =
            holders.map(|holder| self.token_counts.get(&holder).copied().unwrap_or(0));
        if circuit_count < MAX_TOKENS_PER_CIRCUIT
            && link_count < MAX_CLOSED_TOKENS - self.tokens.len()
        {
            self.add_arrival((now, token, channel));
        }
    }

    /// Returns the removed tokens.
    pub fn remove_expired_tokens(&mut self, now: Instant) -> Vec<StreamToken> {
        let mut expired_tokens = Vec::new();
        while let Some((_, token, channel)) = self
            .arrivals
            .pop_front_if(|(arrived_at, ..)| now - *arrived_at >= TOKEN_LIFETIME)
        {
            self.tokens.remove(&token);
            expired_tokens.push(token);
            for holder in list_holders(channel) {
                if let Entry::Occupied(mut count) = self.token_counts.entry(holder) {
                    *count.get_mut() -= 1;
                    if *count.get() == 0 {
                        count.remove();
                    }
                }
            }
        }
        expired_tokens
    }
}

fn list_holders(channel: ChannelName) -> [Holder; 2] {
    [Holder::Circuit(channel), Holder::Link(channel.link)]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_circuit_and_a_link_leave_room_for_others_until_their_tokens_expire() {
        let (mut opens, now) = (RepeatedOpens::default(), Instant::now());
        let mut count_inserted = |link, circuit_count| {
            let previous_count = opens.tokens.len();
            for circuit in (0..circuit_count).cycle().take(MAX_CLOSED_TOKENS) {
                let token = StreamToken((opens.tokens.len() as u128).to_le_bytes());
                opens.insert(token, ChannelName { link, circuit }, now);
            }
            opens.tokens.len() - previous_count
        };
        assert_eq!(count_inserted(0, 1000), MAX_CLOSED_TOKENS / 2);
        assert_eq!(count_inserted(1, 1), MAX_TOKENS_PER_CIRCUIT);
        opens.remove_expired_tokens(now + TOKEN_LIFETIME);
        assert!(opens.tokens.is_empty() && opens.token_counts.is_empty());
    }
}

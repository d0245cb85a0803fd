//! The targets of streams that were closed because no confirmation of their open had arrived.
//!
//! The client has either left for another exit, or has lost its network just after it reported
//! success. No byte has crossed the connection, so a resume can replace it with a new one.

use std::{
    collections::{BTreeSet, HashMap},
    time::Instant,
};

use finchway_protocol::message::{StreamToken, Target};

/// With the longest host names, the entries take about 4 MB.
const MAX_OPEN_COUNT: usize = 10_000;

/// The expiry time, and the token that makes it unique.
type ExpiryKey = (Instant, [u8; 16]);

pub(crate) struct UnconfirmedOpen {
    pub target: Target,
    pub epoch: u32,
    pub expires_at: Instant,
}

#[derive(Default)]
pub(super) struct UnconfirmedOpens {
    opens: HashMap<StreamToken, UnconfirmedOpen>,
    expiry_order: BTreeSet<ExpiryKey>,
}

impl UnconfirmedOpens {
    pub fn is_empty(&self) -> bool {
        self.opens.is_empty()
    }

    pub fn contains(&self, token: StreamToken) -> bool {
        self.opens.contains_key(&token)
    }

    pub fn insert(&mut self, token: StreamToken, open: UnconfirmedOpen) {
        self.expiry_order.insert((open.expires_at, token.0));
        self.opens.insert(token, open);
    }

    /// Removes the open of `token`, unless the resume of `epoch` was delayed on an earlier circuit.
    pub fn take_target(&mut self, token: StreamToken, epoch: u32) -> Option<Target> {
        let open = self.opens.get(&token)?;
        if epoch <= open.epoch {
            return None;
        }
        self.expiry_order.remove(&(open.expires_at, token.0));
        Some(self.opens.remove(&token)?.target)
    }

    /// Removes an open that has expired or exceeds [`MAX_OPEN_COUNT`], and returns its token.
    pub fn pop_expired(&mut self, now: Instant) -> Option<StreamToken> {
        let &(expires_at, token) = self.expiry_order.first()?;
        (expires_at <= now || self.opens.len() > MAX_OPEN_COUNT).then(|| {
            self.expiry_order.pop_first();
            self.opens.remove(&StreamToken(token));
            StreamToken(token)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use finchway_protocol::message::TargetKind;

    use super::*;

    fn insert_opens(count: usize, now: Instant) -> UnconfirmedOpens {
        let mut opens = UnconfirmedOpens::default();
        for index in 0..count {
            let open = UnconfirmedOpen {
                target: Target {
                    host: "example.org".to_owned(),
                    port: 80,
                    kind: TargetKind::Connect,
                },
                epoch: 1,
                expires_at: now + Duration::from_secs(1 + index as u64),
            };
            opens.insert(StreamToken((index as u128).to_le_bytes()), open);
        }
        opens
    }

    #[test]
    fn only_the_first_request_of_a_later_epoch_gets_the_target() {
        let mut opens = insert_opens(1, Instant::now());
        let results =
            [0, 1, 2, 3].map(|epoch| opens.take_target(StreamToken([0; 16]), epoch).is_some());
        assert_eq!(results, [false, false, true, false]);
        assert!(opens.expiry_order.is_empty());
    }

    #[test]
    fn oldest_open_expires_beyond_the_limit() {
        let now = Instant::now();
        let mut opens = insert_opens(MAX_OPEN_COUNT + 1, now);
        assert_eq!(opens.pop_expired(now), Some(StreamToken([0; 16])));
        assert_eq!(opens.pop_expired(now), None);
    }
}

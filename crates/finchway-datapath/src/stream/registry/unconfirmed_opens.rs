//! The targets of streams that were closed because no confirmation of their open had arrived.
//!
//! The client has either left for another exit, or has lost its network just after it reported
//! success. No byte has crossed the connection, so a resume can replace it with a new one.

use std::{
    collections::{BTreeSet, HashMap},
    time::Instant,
};

use finchway_protocol::message::{OpenRequest, StreamToken, Target};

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

    /// Removes the open that `request` resumes, unless that was delayed on an earlier circuit.
    pub fn take_target(&mut self, request: &OpenRequest) -> Option<Target> {
        let open = self.opens.get(&request.token)?;
        if request.epoch <= open.epoch {
            return None;
        }
        self.expiry_order
            .remove(&(open.expires_at, request.token.0));
        Some(self.opens.remove(&request.token)?.target)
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

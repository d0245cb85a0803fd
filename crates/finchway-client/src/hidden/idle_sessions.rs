//! Bounds the sessions without streams, of which a web page can cause any number.
//!
//! The oldest one ends. That gives its path no new third hops, because the sessions that have displaced it
//! share the path if they have its isolation token. With other tokens they have paths of their own anyway.

use std::collections::VecDeque;

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// Each takes 10 kB, and saves the fetch of a descriptor if its name is used again.
const MAX_IDLE_SESSIONS: usize = 128;

#[derive(Default)]
pub struct IdleSessions(Mutex<VecDeque<oneshot::Sender<()>>>);

impl IdleSessions {
    /// Returns a future that completes when the session must end. Dropping it removes the session.
    pub fn add_session(&self) -> oneshot::Receiver<()> {
        let (sender, eviction) = oneshot::channel();
        let mut senders = self.0.lock();
        senders.retain(|sender| !sender.is_closed());
        if senders.len() == MAX_IDLE_SESSIONS {
            senders.pop_front();
        }
        senders.push_back(sender);
        eviction
    }
}

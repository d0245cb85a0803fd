//! Decides when a name server's answer without records is final.
//!
//! The C library believes the first server in `resolv.conf` that answers in time. A later one may
//! filter names, so its denial counts only once the earlier ones have failed or timed out.

use std::net::SocketAddr;

use tokio::sync::watch;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Pending,
    Failed,
    Negative,
}

/// The outcomes of one lookup.
pub struct NegativeAnswers<'a> {
    /// In the order of `resolv.conf`.
    servers: &'a [SocketAddr],
    outcomes: watch::Sender<Vec<Outcome>>,
}

impl<'a> NegativeAnswers<'a> {
    pub fn new(servers: &'a [SocketAddr]) -> Self {
        let outcomes = watch::Sender::new(vec![Outcome::Pending; servers.len()]);
        Self { servers, outcomes }
    }

    pub fn record_failure(&self, server: SocketAddr) {
        self.set_outcome(server, Outcome::Failed);
    }

    pub fn record_answer(&self, server: SocketAddr) {
        self.set_outcome(server, Outcome::Negative);
    }

    /// Returns the first server that has denied the name, once no earlier one is pending, or at once
    /// if `skips_pending`.
    pub fn find_server(&self, skips_pending: bool) -> Option<SocketAddr> {
        let outcomes = self.outcomes.borrow();
        let (&server, &outcome) = (self.servers.iter().zip(outcomes.iter())).find(|entry| {
            *entry.1 == Outcome::Negative || (*entry.1 == Outcome::Pending && !skips_pending)
        })?;
        (outcome == Outcome::Negative).then_some(server)
    }

    /// Waits until [`Self::find_server`] has a result.
    pub async fn wait_for_server(&self, skips_pending: bool) -> SocketAddr {
        let mut changes = self.outcomes.subscribe();
        loop {
            if let Some(server) = self.find_server(skips_pending) {
                return server;
            }
            changes.changed().await.expect("self has the sender");
        }
    }

    fn set_outcome(&self, server: SocketAddr, outcome: Outcome) {
        self.outcomes.send_modify(|outcomes| {
            for (_, slot) in (self.servers.iter().zip(outcomes)).filter(|entry| *entry.0 == server)
            {
                *slot = outcome;
            }
        });
    }
}

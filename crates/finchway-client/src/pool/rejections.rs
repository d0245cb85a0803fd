//! The far ends that have not opened a stream, and their reasons.

use finchway_protocol::{identity::Identity, reason::ResetReason};

/// Oldest first.
#[derive(Default)]
pub struct Rejections(Vec<(Identity, ResetReason)>);

impl Rejections {
    /// Replaces an earlier `Busy`, which does not count as a tried exit.
    pub fn record_rejection(&mut self, far_end: Identity, reason: ResetReason) {
        self.0.retain(|(_, reason)| *reason != ResetReason::Busy);
        self.0.push((far_end, reason));
    }

    pub fn get_count(&self) -> usize {
        self.0.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (Identity, ResetReason)> {
        self.0.iter().copied()
    }

    pub fn list_far_ends(&self, predicate: impl Fn(ResetReason) -> bool) -> Vec<Identity> {
        let rejections = self.iter().filter(|(_, reason)| predicate(*reason));
        rejections.map(|(far_end, _)| far_end).collect()
    }

    /// Returns the reason that says most about the destination, and the latest of equal ones.
    pub fn select_reason(&self) -> Option<ResetReason> {
        let reasons = self.iter().map(|(_, reason)| reason);
        reasons.max_by_key(|reason| match reason {
            ResetReason::ResolverFailed => 0,
            ResetReason::NotPermitted | ResetReason::Ipv6NotPermitted => 1,
            ResetReason::EgressFailed | ResetReason::Ipv6Unavailable => 2,
            ResetReason::Overloaded | ResetReason::Busy => 3,
            ResetReason::EgressTimeout => 4,
            ResetReason::HostNotFound => 5,
            ResetReason::EgressRefused => 6,
            _ => 7,
        })
    }

    /// A destination that timed out at `max_exit_count` exits may be slow. An exit waits longer
    /// when it is asked again.
    pub fn find_exit_for_retry(&self, max_exit_count: usize) -> Option<Identity> {
        let is_silent = self.get_count() == max_exit_count
            && self.select_reason() == Some(ResetReason::EgressTimeout);
        self.list_far_ends(|reason| is_silent && reason == ResetReason::EgressTimeout)
            .pop()
    }
}

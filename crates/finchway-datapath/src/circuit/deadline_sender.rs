//! The teardown deadlines that a relay sends on a channel. See `journal/teardown-deadlines.md`.

use std::{
    mem,
    time::{Duration, Instant},
};

use finchway_protocol::liveness::OVERDUE_AGE;

/// One link can cause a deadline once per [`OVERDUE_AGE`]. This many more may come at once.
const MAX_EXTRA_DEADLINES: u32 = 2;

/// Where a relay has learned of a silent link.
#[derive(Clone, Copy, Debug)]
pub enum DeadlineSource {
    /// It is the link of the circuit's other channel.
    Link,
    /// The peer on that link has reported it.
    Peer,
}

/// What one channel of a forwarded circuit tells the other.
#[derive(Clone, Copy, Debug)]
pub struct DeadlineUpdate {
    pub source: DeadlineSource,
    /// `None` withdraws the previous one of `source`.
    pub deadline: Option<Instant>,
    /// The circuit sends bulk toward the silent link.
    pub is_bulk: bool,
}

/// Merges the deadlines of both sources, and limits their rate, since every later hop sees them.
pub(crate) struct DeadlineSender {
    deadlines: [Option<Instant>; 2],
    sent_deadline: Option<Instant>,
    /// When the deadlines sent so far would have left at the permitted rate.
    paced_until: Instant,
}

impl DeadlineSender {
    pub fn new(now: Instant) -> Self {
        Self {
            deadlines: [None; 2],
            sent_deadline: None,
            paced_until: now,
        }
    }

    pub fn set_deadline(&mut self, source: DeadlineSource, deadline: Option<Instant>) {
        self.deadlines[source as usize] = deadline;
    }

    /// Returns the deadline to send now, or `Some(None)` for a withdrawal. Beyond the rate, a later
    /// deadline is sent as a withdrawal and follows when the rate permits.
    pub fn take_change(&mut self, now: Instant) -> Option<Option<Instant>> {
        let mut deadline = self.deadlines.into_iter().flatten().min();
        if deadline.is_some() && deadline != self.sent_deadline {
            if self.compute_backlog(now) <= MAX_EXTRA_DEADLINES * OVERDUE_AGE {
                self.paced_until = self.paced_until.max(now) + OVERDUE_AGE;
            } else {
                deadline = self.sent_deadline.filter(|&sent| Some(sent) > deadline);
            }
        }
        (mem::replace(&mut self.sent_deadline, deadline) != deadline).then_some(deadline)
    }

    /// Returns whether this equals a new sender.
    pub fn is_idle(&self, now: Instant) -> bool {
        self.deadlines == [None; 2] && self.compute_backlog(now).is_zero()
    }

    fn compute_backlog(&self, now: Instant) -> Duration {
        self.paced_until.saturating_duration_since(now)
    }
}

#[cfg(test)]
mod tests {
    use super::{DeadlineSource::*, *};

    #[test]
    fn earlier_deadline_counts_until_it_is_withdrawn() {
        let now = Instant::now();
        let [early, late] = [3, 4].map(|seconds| Some(now + Duration::from_secs(seconds)));
        let mut sender = DeadlineSender::new(now);
        for (source, deadline, expected) in [
            (Peer, early, Some(early)),
            (Link, late, None),
            (Peer, None, Some(late)),
            (Link, None, Some(None)),
        ] {
            sender.set_deadline(source, deadline);
            assert_eq!(sender.take_change(now), expected);
        }
    }

    #[test]
    fn flood_of_deadlines_is_limited_and_leaves_none_that_is_too_early() {
        let start = Instant::now();
        let mut sender = DeadlineSender::new(start);
        let (mut frame_count, mut sent_deadline) = (0, None);
        for index in 0..8500 {
            let now = start + Duration::from_millis(index);
            let deadline = now + Duration::from_millis(index * 7919 % 4000);
            sender.set_deadline(Peer, Some(deadline));
            if let Some(change) = sender.take_change(now) {
                (frame_count, sent_deadline) = (frame_count + 1, change);
            }
            assert!(sent_deadline.is_none_or(|sent| sent >= deadline));
        }
        assert!((10..=2 * 13).contains(&frame_count), "{frame_count}");
    }
}

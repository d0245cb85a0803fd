//! Delays a client's repairs after timeouts that no single relay explains.
//!
//! Such timeouts suggest a congested line that many clients share. Each further circuit adds
//! handshakes, heartbeats and probes to that line, and can keep it congested after the fault has
//! ended. See `journal/retry-budget.md`.

use std::time::{Duration, Instant};

use finchway_protocol::identity::Identity;

use crate::backoff::add_jitter;

/// A teardown follows its fault by this long, so teardowns that are closer had simultaneous causes.
const CORRELATION_WINDOW: Duration = Duration::from_secs(3);
/// The bounds of the delay from the latest timeout to the next standby. A congested line takes
/// about 12 s to deliver the resumes and the data that a fault has held up.
const MIN_DELAY: Duration = Duration::from_secs(16);
const MAX_DELAY: Duration = Duration::from_secs(32);
/// The delay doubles at most this often, because one fault ends many circuits.
const MIN_DOUBLING_INTERVAL: Duration = Duration::from_secs(2);
/// Leaves half of the second within which a stream has to make progress.
const MOVE_DELAY: Duration = Duration::from_millis(500);

/// A build that can wait. Earlier variants wait less.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Repair {
    /// A further circuit for streams whose circuit has stalled and is not yet torn down.
    Stream,
    /// A standby for a group that has had one.
    Standby,
    Spare,
}

#[derive(Default)]
pub struct RetryBudget {
    /// The time of the latest timeout, and the relays that could each have caused all recent ones.
    suspects: Option<(Instant, Vec<Identity>)>,
    backoff: Option<Backoff>,
}

struct Backoff {
    started_at: Instant,
    /// The delay without jitter, and when it last doubled.
    delay: Duration,
    doubled_at: Instant,
    standby_time: Instant,
    /// The backoff ends at this time.
    spare_time: Instant,
    /// A circuit that was built during the backoff has stalled, so other routes are no better.
    is_congested: bool,
}

impl RetryBudget {
    /// Records that a circuit has timed out, which any one of `relays` could have caused.
    pub fn record_timeout(&mut self, relays: &[Identity], now: Instant) {
        let suspects = self.take_suspects(now).map(|(_, suspects)| suspects);
        self.suspects = Some((now, suspects.unwrap_or_else(|| relays.to_vec())));
        self.record_failed_repair(relays, now);
    }

    /// Records an overdue handshake of a repair, which any one of `relays` could have caused. That
    /// is too common to start a backoff, except just after a timeout.
    pub fn record_failed_repair(&mut self, relays: &[Identity], now: Instant) {
        self.suspects = self.take_suspects(now);
        let is_unexplained = self.suspects.as_mut().is_some_and(|(_, suspects)| {
            suspects.retain(|relay| relays.contains(relay));
            suspects.is_empty()
        });
        if let Some(backoff) = self.get_backoff_mut(now) {
            backoff.extend(now);
        } else if is_unexplained {
            tracing::debug!("timeouts have no common relay; delaying standby and spare circuits");
            self.backoff = Some(Backoff::new(now));
        }
    }

    /// Records the stall of a circuit that was finished at `built_at`.
    pub fn record_stall(&mut self, built_at: Instant, now: Instant) {
        if let Some(backoff) = self.get_backoff_mut(now) {
            backoff.is_congested |= built_at > backoff.started_at;
        }
    }

    /// Returns how long streams stay on a stalled circuit although they have a standby.
    pub fn get_move_delay(&self, now: Instant) -> Duration {
        match self.get_repair_time(Repair::Stream, now) > now {
            true => MOVE_DELAY,
            false => Duration::ZERO,
        }
    }

    /// Returns the earliest time for `repair`.
    pub fn get_repair_time(&self, repair: Repair, now: Instant) -> Instant {
        match (self.get_backoff(now), repair) {
            (Some(backoff), Repair::Stream) if backoff.is_congested => backoff.standby_time,
            (Some(backoff), Repair::Standby) => backoff.standby_time,
            (Some(backoff), Repair::Spare) => backoff.spare_time,
            _ => now,
        }
    }

    fn take_suspects(&mut self, now: Instant) -> Option<(Instant, Vec<Identity>)> {
        (self.suspects.take()).filter(|(time, _)| now - *time < CORRELATION_WINDOW)
    }

    fn get_backoff(&self, now: Instant) -> Option<&Backoff> {
        (self.backoff.as_ref()).filter(|backoff| now < backoff.spare_time)
    }

    fn get_backoff_mut(&mut self, now: Instant) -> Option<&mut Backoff> {
        (self.backoff.as_mut()).filter(|backoff| now < backoff.spare_time)
    }
}

impl Backoff {
    fn new(now: Instant) -> Self {
        let mut backoff = Self {
            started_at: now,
            delay: MIN_DELAY,
            doubled_at: now,
            standby_time: now,
            spare_time: now,
            is_congested: false,
        };
        backoff.extend(now);
        backoff
    }

    fn extend(&mut self, now: Instant) {
        if now - self.doubled_at >= MIN_DOUBLING_INTERVAL {
            (self.delay, self.doubled_at) = (MAX_DELAY.min(2 * self.delay), now);
        }
        let delay = add_jitter(self.delay);
        (self.standby_time, self.spare_time) = (now + delay, now + 2 * delay);
    }
}

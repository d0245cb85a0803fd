//! Paces a client's repairs after timeouts that no single relay explains.
//!
//! Such timeouts suggest a congested line that many clients share. Each further circuit adds
//! handshakes to that line, and can keep it congested after the fault has ended. So the client
//! builds its standbys and spares one at a time, as *trials*, and gives one up if the guard answers
//! late. See `journal/retry-budget.md`.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use finchway_protocol::identity::Identity;

use super::event::CircuitId;
use crate::backoff::add_jitter;

/// A teardown follows its fault by this long, so teardowns that are closer had simultaneous causes.
const CORRELATION_WINDOW: Duration = Duration::from_secs(3);
/// The bounds of the delay before the next trial, which doubles after a late answer. With its jitter
/// and the builds, the longer one fits the 10 s in which a network has to recover from a fault.
const MIN_DELAY: Duration = Duration::from_secs(2);
const MAX_DELAY: Duration = Duration::from_secs(4);
/// This many timely trials in a row end the backoff. They restore a standby and two spares.
const REQUIRED_TRIAL_COUNT: u32 = 3;
/// The backoff also ends this long after the latest timeout, since the guards may have become more
/// distant. A congested line takes about 12 s to deliver what a fault has held up.
const MAX_BACKOFF_DURATION: Duration = Duration::from_secs(20);
/// The queueing delay that a relay may add without being congested (promise P3).
const LATE_MARGIN: Duration = Duration::from_millis(50);
/// Leaves half of the second within which a stream has to make progress.
const MOVE_DELAY: Duration = Duration::from_millis(500);

/// A build that can wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Repair {
    /// A further circuit for streams whose circuit has stalled and is not yet torn down.
    Stream,
    /// A spare, or a standby for a group that has had one.
    Reserve,
}

#[derive(Default)]
pub struct RetryBudget {
    /// The time of the latest timeout, and the relays that could each have caused all recent ones.
    suspects: Option<(Instant, Vec<Identity>)>,
    /// The shortest handshake with each guard, of which a client uses few.
    min_handshake_durations: HashMap<Identity, Duration>,
    backoff: Option<Backoff>,
}

struct Backoff {
    end_time: Instant,
    /// The delay between trials, without jitter.
    delay: Duration,
    trial_time: Instant,
    trial_id: Option<CircuitId>,
    timely_trial_count: u32,
    /// The latest answer of a guard was late.
    is_congested: bool,
}

impl RetryBudget {
    /// Records that a circuit has timed out, which any one of `relays` could have caused.
    pub fn record_timeout(&mut self, relays: &[Identity], now: Instant) {
        let suspects = self.take_suspects(now).map(|(_, suspects)| suspects);
        self.suspects = Some((now, suspects.unwrap_or_else(|| relays.to_vec())));
        self.record_failed_repair(relays, now);
        if let Some(backoff) = self.get_backoff_mut(now) {
            backoff.end_time = now + MAX_BACKOFF_DURATION;
            backoff.postpone_trial(now);
        }
    }

    /// Records an overdue handshake of a repair, which any one of `relays` could have caused. That
    /// is too common to start a backoff, except just after a timeout.
    pub fn record_failed_repair(&mut self, relays: &[Identity], now: Instant) {
        self.suspects = self.take_suspects(now);
        let is_unexplained = self.suspects.as_mut().is_some_and(|(_, suspects)| {
            suspects.retain(|relay| relays.contains(relay));
            suspects.is_empty()
        });
        if is_unexplained && self.get_backoff(now).is_none() {
            tracing::debug!("timeouts have no common relay; pacing standby and spare circuits");
            self.backoff = Some(Backoff {
                end_time: now + MAX_BACKOFF_DURATION,
                delay: MIN_DELAY,
                trial_time: now + add_jitter(MIN_DELAY),
                trial_id: None,
                timely_trial_count: 0,
                is_congested: false,
            });
        }
    }

    /// Records that `guard` has answered the build `id` after `duration`. Returns whether that build
    /// is a trial that has failed.
    pub fn record_guard_handshake(
        &mut self,
        id: CircuitId,
        guard: Identity,
        duration: Duration,
        now: Instant,
    ) -> bool {
        let min_duration = self
            .min_handshake_durations
            .entry(guard)
            .or_insert(duration);
        *min_duration = duration.min(*min_duration);
        let is_late = duration > *min_duration * 3 / 2 + LATE_MARGIN;
        let Some(backoff) = self.get_backoff_mut(now) else {
            return false;
        };
        backoff.is_congested = is_late;
        if is_late {
            backoff.delay = MAX_DELAY.min(2 * backoff.delay);
            backoff.postpone_trial(now);
        }
        is_late && backoff.trial_id == Some(id)
    }

    /// Records the start of a build for [`Repair::Reserve`].
    pub fn start_trial(&mut self, id: CircuitId, now: Instant) {
        if let Some(backoff) = self.get_backoff_mut(now) {
            (backoff.trial_id, backoff.trial_time) = (Some(id), now + add_jitter(backoff.delay));
        }
    }

    /// Records that the build `id` has finished without an overdue handshake. Returns whether that
    /// permits another trial.
    pub fn record_timely_build(&mut self, id: CircuitId, now: Instant) -> bool {
        let backoff = self.get_backoff_mut(now);
        let Some(backoff) = backoff.filter(|backoff| backoff.trial_id == Some(id)) else {
            return false;
        };
        backoff.trial_time = now;
        backoff.timely_trial_count += 1;
        if backoff.timely_trial_count == REQUIRED_TRIAL_COUNT {
            self.backoff = None;
        }
        true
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
        (self.get_backoff(now))
            .filter(|backoff| repair == Repair::Reserve || backoff.is_congested)
            .map_or(now, |backoff| backoff.trial_time)
    }

    fn take_suspects(&mut self, now: Instant) -> Option<(Instant, Vec<Identity>)> {
        (self.suspects.take()).filter(|(time, _)| now - *time < CORRELATION_WINDOW)
    }

    fn get_backoff(&self, now: Instant) -> Option<&Backoff> {
        (self.backoff.as_ref()).filter(|backoff| now < backoff.end_time)
    }

    fn get_backoff_mut(&mut self, now: Instant) -> Option<&mut Backoff> {
        (self.backoff.as_mut()).filter(|backoff| now < backoff.end_time)
    }
}

impl Backoff {
    fn postpone_trial(&mut self, now: Instant) {
        (self.trial_time, self.timely_trial_count) = (now + add_jitter(self.delay), 0);
    }
}

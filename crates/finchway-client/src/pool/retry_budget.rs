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
/// The delay from the latest timeout to a trial, while no guard has answered late. The outage may
/// have been the client's own.
const SHORT_DELAY: Duration = Duration::from_secs(2);
/// The delay from a late answer to a trial, and then between trials. A congested line takes about
/// 10 s to deliver what a fault has held up, and as long again for all standbys and spares.
const LONG_DELAY: Duration = Duration::from_secs(16);
/// This many timely builds in a row end the backoff. They can restore a standby and two spares.
const REQUIRED_BUILD_COUNT: u32 = 3;
/// The backoff also ends this long after the latest timeout, since the guards may have become more distant.
const MAX_BACKOFF_DURATION: Duration = Duration::from_secs(40);
/// For how long a late answer suggests that a stall is due to congestion.
const CONGESTION_MEMORY: Duration = Duration::from_secs(12);
/// The queueing delay that a relay may add without being congested (promise P3).
const LATE_MARGIN: Duration = Duration::from_millis(50);
/// Leaves half of the second within which a stream has to make progress.
const MOVE_DELAY: Duration = Duration::from_millis(500);
/// Replaces that while the client's own uplink is the cause, over which a move only sends more. With 0.5 s,
/// 150 sessions behind 1 Mbit/s kept making 45 moves a second. A silent relay still moves them at once.
const SLOW_UPLINK_MOVE_DELAY: Duration = Duration::from_secs(4);

/// While the client's own uplink has a queue, this many stalls within [`CORRELATION_WINDOW`] that no guard
/// or middle explains are due to that queue. Fewer circuits cannot sustain it with their repairs.
const MIN_CONGESTION_STALL_COUNT: u32 = 8;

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
    slow_uplink_stalls: Option<StallSeries>,
}

struct StallSeries {
    start_time: Instant,
    count: u32,
    /// The relays that could each have caused all of them.
    suspects: Vec<Identity>,
}

struct Backoff {
    end_time: Instant,
    trial_time: Instant,
    trial_id: Option<CircuitId>,
    timely_build_count: u32,
    /// When a guard last answered late.
    congested_at: Option<Instant>,
    /// The client's own uplink had a queue when its circuits stalled.
    has_slow_uplink: bool,
}

impl RetryBudget {
    /// Records that a circuit has timed out, which any one of `relays` could have caused.
    pub fn record_timeout(&mut self, relays: &[Identity], now: Instant) {
        let suspects = self.take_suspects(now).map(|(_, suspects)| suspects);
        self.suspects = Some((now, suspects.unwrap_or_else(|| relays.to_vec())));
        self.record_failed_repair(relays, now);
        if let Some(backoff) = self.get_backoff_mut(now) {
            backoff.end_time = now + add_jitter(MAX_BACKOFF_DURATION);
            backoff.record_failure(now);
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
        if is_unexplained {
            self.obtain_backoff(now);
        }
    }

    /// Records a stall while the client's uplink is slow. A move could avoid any one of `relays`.
    pub fn record_slow_uplink_stall(&mut self, relays: &[Identity], now: Instant) {
        let stalls = &mut self.slow_uplink_stalls;
        stalls.take_if(|series| now - series.start_time >= CORRELATION_WINDOW);
        let series = stalls.get_or_insert_with(|| StallSeries {
            start_time: now,
            count: 0,
            suspects: relays.to_vec(),
        });
        series.count += 1;
        series.suspects.retain(|relay| relays.contains(relay));
        if series.count >= MIN_CONGESTION_STALL_COUNT && series.suspects.is_empty() {
            let backoff = self.obtain_backoff(now);
            backoff.has_slow_uplink = true;
            backoff.record_congestion(now);
        }
    }

    fn obtain_backoff(&mut self, now: Instant) -> &mut Backoff {
        self.backoff.take_if(|backoff| now >= backoff.end_time);
        self.backoff.get_or_insert_with(|| {
            tracing::debug!("no single relay explains the failures; pacing repairs");
            Backoff {
                end_time: now + add_jitter(MAX_BACKOFF_DURATION),
                trial_time: now + add_jitter(SHORT_DELAY),
                trial_id: None,
                timely_build_count: 0,
                congested_at: None,
                has_slow_uplink: false,
            }
        })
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
        if is_late {
            backoff.record_congestion(now);
        }
        is_late && backoff.trial_id == Some(id)
    }

    /// Records the start of a build for [`Repair::Reserve`].
    pub fn start_trial(&mut self, id: CircuitId, now: Instant) {
        if let Some(backoff) = self.get_backoff_mut(now) {
            backoff.trial_id = Some(id);
            backoff.postpone_trial(now);
        }
    }

    /// Records that the build `id`, which began at `started_at`, has finished without an overdue
    /// handshake. Returns whether that permits further builds.
    pub fn record_build(&mut self, id: CircuitId, started_at: Instant, now: Instant) -> bool {
        let backoff = self.get_backoff_mut(now);
        let Some(backoff) = backoff.filter(|backoff| backoff.congested_at < Some(started_at))
        else {
            return false;
        };
        backoff.timely_build_count += 1;
        if backoff.timely_build_count == REQUIRED_BUILD_COUNT {
            self.backoff = None;
            return true;
        }
        let permits_trial = backoff.trial_id == Some(id) && backoff.congested_at.is_none();
        if permits_trial {
            backoff.trial_time = now;
        }
        permits_trial
    }

    /// Returns whether the client's own uplink has lately stalled its circuits.
    pub fn is_uplink_congested(&self, now: Instant) -> bool {
        self.get_backoff(now)
            .is_some_and(|backoff| backoff.has_slow_uplink)
            && self.get_repair_time(Repair::Stream, now) > now
    }

    /// Returns how long streams stay on a stalled circuit although they have a standby.
    pub fn get_move_delay(&self, now: Instant) -> Duration {
        match self.get_repair_time(Repair::Stream, now) > now {
            true if self.is_uplink_congested(now) => SLOW_UPLINK_MOVE_DELAY,
            true => MOVE_DELAY,
            false => Duration::ZERO,
        }
    }

    /// Returns the earliest time for `repair`.
    pub fn get_repair_time(&self, repair: Repair, now: Instant) -> Instant {
        let time = self.get_backoff(now).and_then(|backoff| match repair {
            Repair::Stream => Some(backoff.congested_at? + CONGESTION_MEMORY),
            Repair::Reserve => Some(backoff.trial_time.min(backoff.end_time)),
        });
        time.unwrap_or(now)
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
    fn record_congestion(&mut self, now: Instant) {
        self.congested_at = Some(now);
        self.record_failure(now);
    }

    fn record_failure(&mut self, now: Instant) {
        self.timely_build_count = 0;
        self.postpone_trial(now);
    }

    fn postpone_trial(&mut self, now: Instant) {
        self.trial_time = now + add_jitter(self.congested_at.map_or(SHORT_DELAY, |_| LONG_DELAY));
    }
}

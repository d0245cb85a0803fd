//! The health of a circuit as one of its ends sees it, and its pairing with a standby.

use std::{
    mem,
    time::{Duration, Instant},
};

use finchway_protocol::{
    ProtocolError,
    message::{Message, PayloadWriter},
    onion::CircuitToken,
    probe::{Prober, SlowdownAction, SlowdownDetector},
};

use crate::table::Address;

/// How long a circuit stays [`CircuitHealth::Slow`] after one comparison with its standby.
const SLOW_DURATION: Duration = Duration::from_secs(1);

/// How often a far end repeats the search for a stalled circuit's standby, and how often a teardown
/// that a slow link has deferred is reconsidered.
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(250);

const ROUND_TRIP_RESOLUTION: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum CircuitHealth {
    #[default]
    Responsive,
    /// The circuit has become much slower, and its standby has just answered faster.
    Slow,
    /// A probe of either end has timed out.
    Stalled,
}

/// What a receipt has shown.
pub(crate) enum Finding {
    /// This circuit is slow. A standby that answers within this time is better.
    Slowdown(Duration),
    /// This standby is better than that circuit.
    FasterThan(Address),
}

pub(crate) struct Monitor {
    pub prober: Prober,
    /// A client's circuit has reached an exit or endpoint.
    pub is_complete: bool,
    /// A cell that followed the client's `Extend` would reach the next hop without its layer.
    pub is_extending: bool,
    is_client: bool,
    slowdown: SlowdownDetector,
    slow_until: Option<Instant>,
    reported_health: CircuitHealth,
    min_round_trip: Duration,
    reported_round_trip: Duration,
    /// A relay has reported an overdue heartbeat, and no receipt has arrived since.
    is_suspect: bool,
    /// The standby has shown that it works since this circuit stalled.
    is_standby_verified: bool,
    /// The time of this circuit's valid entry in the engine's timer queue.
    timer_at: Option<Instant>,
    checked_at: Instant,

    /// At a client: this circuit's standby, and whether that has used up its move request.
    standby: Option<(Address, bool)>,
    /// As a standby: the token of the other circuit, and at a client its address.
    protected: Option<(CircuitToken, Option<Address>)>,
    /// As a standby: the round trip to beat.
    comparison: Option<Duration>,
    unsent_message: Option<Box<Message<'static>>>,
}

impl Monitor {
    pub fn new(is_client: bool, now: Instant) -> Self {
        Self {
            prober: Prober::new(now),
            is_complete: false,
            is_extending: false,
            is_client,
            slowdown: SlowdownDetector::new(now),
            slow_until: None,
            reported_health: CircuitHealth::Responsive,
            min_round_trip: Duration::MAX,
            reported_round_trip: Duration::MAX,
            is_suspect: false,
            is_standby_verified: false,
            timer_at: None,
            checked_at: now,
            standby: None,
            protected: None,
            comparison: None,
            unsent_message: None,
        }
    }

    pub fn has_messages(&self) -> bool {
        !self.is_extending && (self.prober.has_messages() || self.unsent_message.is_some())
    }

    pub fn start_cell(&mut self, writer: &mut PayloadWriter<'_>, now: Instant) {
        self.prober.start_cell(writer, now);
        self.unsent_message
            .take_if(|message| writer.append_message(message));
    }

    pub fn set_standby(&mut self, standby: Address) {
        self.standby = Some((standby, false));
    }

    pub fn get_standby(&self) -> Option<Address> {
        Some(self.standby?.0)
    }

    /// Returns the standby if the far end must be told of it again.
    pub fn take_used_standby(&mut self) -> Option<Address> {
        let (standby, is_used) = self.standby.as_mut()?;
        mem::take(is_used).then_some(*standby)
    }

    /// Makes this circuit the standby of `token`, whose address only a client knows. Returns the
    /// token that it protected before.
    pub fn protect_circuit(
        &mut self,
        token: CircuitToken,
        address: Option<Address>,
        now: Instant,
    ) -> Option<CircuitToken> {
        let previous = self.get_protected_token();
        self.protected = Some((token, address));
        if self.is_client && previous != Some(token) {
            self.unsent_message = Some(Box::new(Message::Protect(token)));
            self.prober.expect_write(now);
        }
        previous
    }

    pub fn get_protected_token(&self) -> Option<CircuitToken> {
        Some(self.protected?.0)
    }

    pub fn request_move(&mut self, circuit: CircuitToken, is_stalled: bool) {
        self.unsent_message = Some(Box::new(Message::MoveRequest {
            circuit,
            is_stalled,
        }));
    }

    /// Returns the circuit that a move request names, unless this is no longer its standby.
    pub fn take_protected_circuit(&mut self, token: CircuitToken) -> Option<Address> {
        self.protected.take_if(|protected| protected.0 == token)?.1
    }

    /// Takes the far end's request to leave this circuit.
    pub fn handle_move_request(&mut self, is_stalled: bool, now: Instant) {
        self.standby = self.get_standby().map(|standby| (standby, true));
        if is_stalled {
            self.is_standby_verified = true;
            return self.prober.declare_stall(now);
        }
        self.slowdown.record_late_sample(now);
        self.prober.request_probe(now);
    }

    pub fn handle_stall_notice(&mut self, now: Instant) {
        // A circuit that is still being built could gain a hop before the receipt.
        if !self.is_extending && (self.is_complete || self.prober.is_in_use()) {
            self.is_suspect = true;
            self.prober.request_probe(now);
        }
    }

    pub fn start_comparison(&mut self, round_trip: Duration, now: Instant) {
        self.comparison = Some(round_trip);
        self.prober.request_probe(now);
    }

    /// A transfer that has to return waits behind the stale cells that it left. So it moves only to a
    /// standby that has answered in time.
    pub fn needs_verified_standby(&self) -> bool {
        self.prober.is_stalled()
            && self.prober.is_near_bulk()
            && self.standby.is_some()
            && !self.is_standby_verified
    }

    /// Records that the standby has won a comparison.
    pub fn mark_slow(&mut self, now: Instant) {
        self.is_standby_verified = self.prober.is_stalled();
        if !self.prober.is_near_bulk() {
            self.slow_until = Some(now + SLOW_DURATION);
        }
    }

    pub fn handle_receipt(
        &mut self,
        probe_count: u64,
        delay_micros: u32,
        now: Instant,
    ) -> Result<Option<Finding>, ProtocolError> {
        self.is_suspect = false;
        let Some(sample) = self.prober.handle_receipt(probe_count, delay_micros, now)? else {
            return Ok(None);
        };
        self.min_round_trip = self.min_round_trip.min(sample);
        if let Some(limit) = self.comparison.take() {
            let primary = self.protected.and_then(|(_, address)| address);
            return Ok(primary.filter(|_| sample < limit).map(Finding::FasterThan));
        }
        match self.slowdown.record_sample(sample, now) {
            Some(SlowdownAction::Report(limit)) => return Ok(Some(Finding::Slowdown(limit))),
            Some(SlowdownAction::Probe) if self.standby.is_some() => self.prober.request_probe(now),
            _ => {}
        }
        Ok(None)
    }

    /// Returns the time for a teardown, if that has passed.
    pub fn handle_timeout(&mut self, now: Instant) -> Option<Instant> {
        self.checked_at = now;
        self.slow_until.take_if(|time| *time <= now);
        self.prober.handle_timeout(now);
        self.get_teardown_time().filter(|&time| time <= now)
    }

    /// A far end cannot tell a slow client's line from a fault, nor can any end time a probe behind
    /// its own bulk cells. They also need a relay's notice.
    pub fn get_teardown_time(&self) -> Option<Instant> {
        let is_failing = self.is_suspect
            || (self.is_client && self.prober.is_stalled() && !self.prober.is_behind_bulk());
        is_failing.then(|| self.prober.get_teardown_time())?
    }

    pub fn take_round_trip_change(&mut self) -> Option<Duration> {
        let is_changed = self.reported_round_trip - self.min_round_trip >= ROUND_TRIP_RESOLUTION;
        (self.is_client && is_changed).then(|| {
            self.reported_round_trip = self.min_round_trip;
            self.min_round_trip
        })
    }

    pub fn take_health_change(&mut self) -> Option<CircuitHealth> {
        self.is_standby_verified &= self.prober.is_stalled();
        let is_stalled = self.prober.is_stalled()
            && (self.reported_health == CircuitHealth::Stalled || !self.needs_verified_standby());
        let health = match (is_stalled, self.slow_until) {
            (true, _) => CircuitHealth::Stalled,
            (false, Some(_)) => CircuitHealth::Slow,
            (false, None) => CircuitHealth::Responsive,
        };
        (self.is_client && mem::replace(&mut self.reported_health, health) != health)
            .then_some(health)
    }

    /// Returns the time for a new entry in the timer queue, unless an earlier one exists.
    pub fn arm_timer(&mut self) -> Option<Instant> {
        let time = self
            .poll_timeout()
            .filter(|&time| self.timer_at.is_none_or(|armed_time| time < armed_time))?;
        Some(*self.timer_at.insert(time))
    }

    /// Records that the entry for `time` has left the timer queue.
    pub fn disarm_timer(&mut self, time: Instant) {
        self.timer_at.take_if(|armed_time| *armed_time == time);
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let is_searching =
            self.prober.is_stalled() && self.prober.get_teardown_time() > Some(self.checked_at);
        let next_check_at = self.checked_at + STALL_CHECK_INTERVAL;
        let check_at = is_searching.then_some(next_check_at);
        let teardown_at = self.get_teardown_time().map(|time| {
            if time > self.checked_at {
                time
            } else {
                next_check_at
            }
        });
        [
            self.prober.poll_timeout(),
            self.slow_until,
            check_at,
            teardown_at,
        ]
        .into_iter()
        .flatten()
        .min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_probe_follows_an_extend() {
        let now = Instant::now();
        let mut monitor = Monitor::new(true, now);
        monitor.is_complete = true;
        monitor.handle_stall_notice(now);
        assert!(monitor.has_messages());
        monitor.is_extending = true;
        assert!(!monitor.has_messages());
    }
}

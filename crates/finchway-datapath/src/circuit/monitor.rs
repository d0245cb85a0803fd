//! The health of a circuit as one of its ends sees it, and its pairing with a standby.

use std::{
    mem,
    time::{Duration, Instant},
};

use finchway_protocol::{
    ProtocolError,
    liveness::{
        NOTICE_PROBE_INTERVAL, ORDINARY_ROUND_TRIP, STALL_NOTICE_INTERVAL, compute_deadline_lead,
    },
    message::{CellContent, Message, MoveRequest, PayloadWriter},
    onion::CircuitToken,
    probe::{Prober, SlowdownAction, SlowdownDetector},
};
use finchway_scheduler::MovingAverage;

use crate::table::Address;

/// How often a far end repeats the search for a stalled circuit's standby, and how often a teardown
/// that a slow link has deferred is reconsidered.
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// After a pause of this process, the receipt may still be unread when its deadline is first checked.
const TEARDOWN_CHECK_DELAY: Duration = Duration::from_millis(20);

/// A transfer's standby is probed three quarters of a round trip before the stall, and at least this
/// long, so that its answer arrives about then.
const MIN_VERIFICATION_LEAD: Duration = Duration::from_millis(60);

/// How long the standby's answer permits a transfer to move.
const VERIFICATION_LIFETIME: Duration = Duration::from_millis(250);

/// The last of a stall notice's probes follows every fault whose notice a relay defers.
const PROBES_PER_NOTICE: u8 = 1
    + (STALL_NOTICE_INTERVAL.as_millis() + NOTICE_PROBE_SPREAD.as_millis())
        .div_ceil(NOTICE_PROBE_INTERVAL.as_millis()) as u8;

/// All circuits of a relay get their notices at once. Their second probes come up to this much earlier.
const NOTICE_PROBE_SPREAD: Duration = Duration::from_secs(1);

/// Between a notice's probes, a slow transfer's sender may get no cell but the receiver's probes. With
/// the teardown's timeout, this tolerates a pause of 2 s just before one, and stays below 5 s.
const PEER_PROBE_GAP: Duration = NOTICE_PROBE_INTERVAL.saturating_sub(Duration::from_millis(150));

/// Until this age, data without a reply counts as a request whose answer a fault may have lost.
const MAX_REQUEST_AGE: Duration = Duration::from_secs(2);

/// By this age of a handshake the client has the key, and can read a cell that it has not requested.
const MIN_SPARE_AGE: Duration = Duration::from_secs(5);

/// A slowdown of 300 ms justifies a route that is 100 ms longer after about a second.
const MEAN_DELAY_TIME_CONSTANT: Duration = Duration::from_secs(2);

const ROUND_TRIP_RESOLUTION: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum CircuitHealth {
    #[default]
    Responsive,
    /// The circuit has become much slower than its standby, and has not recovered.
    Slow,
    /// As `Stalled`, but the circuit carries a transfer, and its standby has not answered yet.
    Overdue,
    /// A probe of either end has timed out.
    Stalled,
}

/// What a receipt has shown.
pub(crate) enum Finding {
    /// This circuit is slow. A standby that answers within this time is better.
    Slowdown(Duration),
    /// This standby, which has this minimum round trip, has answered faster than that circuit.
    FasterThan(Address, Duration),
    /// This standby of that circuit has delivered its stale cells, and works.
    Drained(Address),
}

pub(crate) struct Monitor {
    pub prober: Prober,
    /// The circuit has reached an exit or endpoint. A far end knows that only of a standby.
    pub is_complete: bool,
    /// A cell that followed the client's `Extend` would reach the next hop without its layer.
    pub is_extending: bool,
    /// The client's own uplink explains late receipts, and any further cell lengthens its queue.
    pub is_uplink_congested: bool,
    /// At a far end: the client has left the circuit unused, or has asked to extend it.
    is_spare: bool,
    has_extend_request: bool,
    is_client: bool,
    slowdown: SlowdownDetector,
    /// The seconds by which round trips exceed their minimum, and that time in the latest sample.
    mean_delay: MovingAverage,
    latest_delay: Duration,
    reported_health: CircuitHealth,
    min_round_trip: Duration,
    reported_round_trip: Duration,
    /// A relay has reported an overdue heartbeat, and no receipt has arrived since.
    is_suspect: bool,
    /// When the latest notice arrived that found the circuit not suspect. After a cell that has shown
    /// the circuit to work, when the peer's next probe is due.
    notice_at: Instant,
    /// When the circuit is torn down, unless the relays withdraw their report of a silent link.
    deadline: Option<Instant>,
    remaining_notice_probes: u8,
    next_notice_probe_at: Instant,
    /// At a client: when it last sent data, unless data has arrived since.
    request_sent_at: Option<Instant>,
    /// When the standby last showed that it works.
    standby_verified_at: Option<Instant>,
    /// The time of this circuit's valid entry in the engine's timer queue.
    timer_at: Option<Instant>,
    checked_at: Instant,
    previously_checked_at: Instant,

    /// At a client: this circuit's standby, and whether that has used up its move request.
    standby: Option<(Address, bool)>,
    next_renewal_at: Instant,
    /// At a client: [`MoveRequest::received_bytes`].
    confirmed_data_bytes: u64,
    /// The circuit has become a standby, and no stream has been attached to it since.
    pub is_standby: bool,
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
            is_uplink_congested: false,
            is_spare: false,
            has_extend_request: false,
            is_client,
            slowdown: SlowdownDetector::new(now),
            mean_delay: MovingAverage::new(0.0, MEAN_DELAY_TIME_CONSTANT, now),
            latest_delay: Duration::ZERO,
            reported_health: CircuitHealth::Responsive,
            min_round_trip: Duration::MAX,
            reported_round_trip: Duration::MAX,
            is_suspect: false,
            notice_at: now,
            deadline: None,
            remaining_notice_probes: 0,
            next_notice_probe_at: now,
            request_sent_at: None,
            standby_verified_at: None,
            timer_at: None,
            checked_at: now,
            previously_checked_at: now,
            standby: None,
            next_renewal_at: now,
            confirmed_data_bytes: 0,
            is_standby: false,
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

    pub fn forget_standby(&mut self, standby: Address) {
        self.standby.take_if(|(address, _)| *address == standby);
    }

    pub fn get_standby(&self) -> Option<Address> {
        Some(self.standby?.0)
    }

    /// Returns the standby if the far end must be told of it again, now that a cell has arrived.
    /// Cells without content count at a limited rate, or a far end could provoke ever more.
    pub fn take_used_standby(&mut self, has_content: bool, now: Instant) -> Option<Address> {
        let (standby, is_used) = self
            .standby
            .as_mut()
            .filter(|_| !self.is_uplink_congested)?;
        ((has_content || now >= self.next_renewal_at) && mem::take(is_used)).then(|| {
            self.next_renewal_at = now + NOTICE_PROBE_INTERVAL;
            *standby
        })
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
        (self.protected, self.is_complete) = (Some((token, address)), true);
        self.is_standby = true;
        if self.is_client && previous != Some(token) {
            self.unsent_message = Some(Box::new(Message::Protect(token)));
            self.prober.expect_write(now);
        }
        previous
    }

    pub fn get_protected_token(&self) -> Option<CircuitToken> {
        Some(self.protected?.0)
    }

    pub fn request_move(&mut self, request: MoveRequest) {
        self.unsent_message = Some(Box::new(Message::MoveRequest(request)));
    }

    /// Returns the circuit that a move request names, unless this is no longer its standby.
    pub fn take_protected_circuit(&mut self, token: CircuitToken) -> Option<Address> {
        self.protected.take_if(|protected| protected.0 == token)?.1
    }

    /// Takes the far end's request to leave this circuit.
    pub fn handle_move_request(&mut self, request: MoveRequest, now: Instant) {
        self.confirmed_data_bytes = request.received_bytes;
        self.standby = self.get_standby().map(|standby| (standby, true));
        // The receiver of a download times its cells. The sender's probe may only be queued behind them.
        let is_downloading = self.prober.is_receiving_bulk() && !self.prober.is_behind_bulk();
        if request.is_stalled && !is_downloading {
            self.standby_verified_at = Some(now);
            return self.prober.declare_stall(now);
        }
        if !self.is_uplink_congested {
            self.slowdown.record_late_sample(now);
            self.prober.request_probe(now);
        }
    }

    /// Returns a bound on the data that any of the circuit's streams has sent and the far end lacks.
    pub fn get_unconfirmed_bytes(&self) -> u64 {
        self.prober
            .get_sent_data_bytes()
            .saturating_sub(self.confirmed_data_bytes)
    }

    /// Lets a far end probe an unused circuit of `age` too. After a relay's pause, that probe reaches
    /// the client through one queue of probes, and a receipt only through two.
    pub fn record_far_end_age(&mut self, age: Duration) {
        self.is_spare |=
            age >= MIN_SPARE_AGE && !self.has_extend_request && !self.prober.is_in_use();
    }

    /// A client answers no probe until the extension has ended.
    pub fn record_extend_request(&mut self) {
        self.has_extend_request = true;
        if mem::take(&mut self.is_spare) {
            (self.is_suspect, self.remaining_notice_probes) = (false, 0);
        }
    }

    pub fn handle_stall_notice(&mut self, now: Instant) {
        // A circuit that is still being built could gain a hop before the receipt.
        if !self.is_extending && (self.is_complete || self.is_spare || self.prober.is_in_use()) {
            if !self.is_suspect {
                self.notice_at = now;
            }
            let is_new_series = !self.has_notice_probes();
            // The time since the previous series, or the handshake, differs between circuits.
            let lead_ms =
                (now - self.next_notice_probe_at).as_micros() % NOTICE_PROBE_SPREAD.as_millis();
            self.remaining_notice_probes = 2 * PROBES_PER_NOTICE;
            self.request_notice_probe(now);
            if is_new_series {
                self.next_notice_probe_at -= Duration::from_millis(lead_ms as u64);
            }
        }
    }

    pub fn set_deadline(&mut self, deadline: Option<Instant>, now: Instant) {
        if deadline.is_some() && self.is_client {
            self.prober.handle_silent_link(now);
            if self.has_recent_request(now) {
                self.prober.request_probe(now);
            }
        }
        let lead = match self.min_round_trip {
            Duration::MAX => Duration::ZERO,
            round_trip => compute_deadline_lead(round_trip),
        };
        self.deadline = deadline.map(|time| time - lead);
    }

    /// The far end reports a lost answer over the standby, which may have failed too.
    fn has_recent_request(&self, now: Instant) -> bool {
        (self.request_sent_at).is_some_and(|time| now - time < MAX_REQUEST_AGE)
    }

    /// Returns the relays' deadline, or the end of a client's wait for a stalled circuit. A far end cannot
    /// tell a slow client's line from a fault, nor can any end time a probe behind its own bulk cells.
    fn get_deadline(&self) -> Option<Instant> {
        let is_failing =
            self.is_client && self.prober.is_stalled() && !self.prober.is_behind_bulk();
        let stall_time = self.prober.get_teardown_time().filter(|_| is_failing);
        self.deadline.into_iter().chain(stall_time).min()
    }

    /// Returns the deadline, if that had passed at the last but one [`Self::handle_timeout`].
    pub fn get_passed_deadline(&self) -> Option<Instant> {
        self.get_deadline()
            .filter(|&time| time <= self.previously_checked_at)
    }

    pub fn record_sent_cell(&mut self, content: CellContent, now: Instant) {
        if self.is_client && content.has_data() {
            self.request_sent_at = Some(now);
        }
    }

    pub fn record_cell(&mut self, content: CellContent, is_backlogged: bool, now: Instant) {
        self.request_sent_at.take_if(|_| content.has_data());
        self.prober.record_cell(content, is_backlogged, now);
        self.is_suspect &= is_backlogged || !self.prober.is_behind_bulk();
        if !self.is_suspect && !self.prober.is_receiving_bulk() {
            self.notice_at = now + PEER_PROBE_GAP;
        }
    }

    /// Only an end that receives bulk by then sends the second half of a notice's probes. They outlast
    /// the sender's probes, which its own cells may delay for seconds.
    fn has_notice_probes(&self) -> bool {
        self.remaining_notice_probes
            > PROBES_PER_NOTICE * u8::from(!self.prober.is_receiving_bulk())
    }

    fn get_notice_probe_time(&self) -> Option<Instant> {
        (self.remaining_notice_probes > 0 && !self.is_extending)
            .then_some(self.next_notice_probe_at)
    }

    fn request_notice_probe(&mut self, now: Instant) {
        if self.get_notice_probe_time().is_some_and(|time| time <= now) {
            if !self.has_notice_probes() {
                self.remaining_notice_probes = 0;
                return;
            }
            self.remaining_notice_probes -= 1;
            (self.is_suspect, self.next_notice_probe_at) = (true, now + NOTICE_PROBE_INTERVAL);
            match self.has_recent_request(now) {
                true => self.prober.request_probe(now),
                false => self.prober.request_idle_probe(now),
            }
            // The receipt for the previous one may be queued behind that bulk.
            if self.prober.is_receiving_bulk() {
                self.prober.require_probe();
            }
        }
    }

    /// A former primary still names this circuit as its standby. So this one may have streams, and
    /// then keeps its tolerance for their bulk cells.
    pub fn start_comparison(&mut self, round_trip: Duration, has_streams: bool, now: Instant) {
        self.comparison = Some(round_trip);
        match has_streams {
            true => self.prober.request_probe(now),
            false => self.prober.request_timed_probe(now),
        }
    }

    /// A transfer that has to return waits behind the stale cells that it left. So it moves only to a
    /// standby that has answered in time.
    pub fn needs_verified_standby(&self, now: Instant) -> bool {
        (self.prober.is_stalled() || self.get_verification_time().is_some_and(|time| time <= now))
            && self.prober.is_near_bulk()
            && self.standby.is_some()
            && !self.prober.has_stale_cells()
            && self.reported_health != CircuitHealth::Stalled
            && self
                .standby_verified_at
                .is_none_or(|time| now - time > VERIFICATION_LIFETIME)
    }

    fn get_verification_time(&self) -> Option<Instant> {
        self.standby.filter(|_| self.prober.is_near_bulk())?;
        let lead = MIN_VERIFICATION_LEAD.max(self.prober.get_round_trip() * 3 / 4);
        Some(self.prober.get_stall_time()? - lead)
    }

    pub fn mark_standby_verified(&mut self, now: Instant) {
        self.standby_verified_at = Some(now);
    }

    /// Records that the standby, whose minimum is `standby_round_trip`, has won a comparison.
    pub fn mark_slow(&mut self, standby_round_trip: Duration, now: Instant) {
        self.standby_verified_at = Some(now);
        if !self.prober.is_near_bulk() {
            let delay = Duration::from_secs_f64(self.mean_delay.get_average().max(0.0));
            self.slowdown.mark_slow(
                standby_round_trip,
                self.min_round_trip.saturating_add(delay),
            );
        }
    }

    pub fn handle_receipt(
        &mut self,
        probe_count: u64,
        delay_micros: u32,
        now: Instant,
    ) -> Result<Option<Finding>, ProtocolError> {
        self.is_suspect = false;
        let had_stale_cells = self.prober.has_stale_cells();
        let Some(sample) = self.prober.handle_receipt(probe_count, delay_micros, now)? else {
            let primary = self.protected.and_then(|(_, address)| address);
            let is_drained = had_stale_cells && !self.prober.has_stale_cells();
            return Ok(primary.filter(|_| is_drained).map(Finding::Drained));
        };
        self.min_round_trip = self.min_round_trip.min(sample);
        if let Some(limit) = self.comparison.take() {
            let primary = self.protected.and_then(|(_, address)| address);
            let primary = primary.filter(|_| sample < limit);
            return Ok(primary.map(|primary| Finding::FasterThan(primary, self.min_round_trip)));
        }
        if self.is_uplink_congested {
            return Ok(None);
        }
        // Only a delay that two samples show has lasted for the time between them.
        let delay = sample - self.min_round_trip;
        let lasting_delay = mem::replace(&mut self.latest_delay, delay).min(delay);
        self.mean_delay
            .record_sample(lasting_delay.as_secs_f64(), now);
        match self.slowdown.record_sample(sample, now) {
            Some(SlowdownAction::Report(limit)) => return Ok(Some(Finding::Slowdown(limit))),
            Some(SlowdownAction::Probe) if self.standby.is_some() => self.prober.request_probe(now),
            _ => {}
        }
        Ok(None)
    }

    /// Returns the time for a teardown, if that had passed at the previous call.
    pub fn handle_timeout(&mut self, now: Instant) -> Option<Instant> {
        self.previously_checked_at = mem::replace(&mut self.checked_at, now);
        if self.slowdown.handle_timeout(now) {
            self.prober.request_probe(now);
        }
        self.request_notice_probe(now);
        self.prober.handle_timeout(now);
        self.get_teardown_time()
            .filter(|&time| time <= self.previously_checked_at)
    }

    /// Returns when the probe that a stall notice has caused times out.
    fn get_teardown_time(&self) -> Option<Instant> {
        (self.prober.get_notice_teardown_time(self.notice_at)).filter(|_| self.is_suspect)
    }

    pub fn take_round_trip_change(&mut self) -> Option<Duration> {
        let round_trip = match self.prober.get_round_trip() {
            _ if self.min_round_trip == Duration::MAX => return None,
            mean if mean > ORDINARY_ROUND_TRIP => mean,
            _ => self.min_round_trip,
        };
        let is_changed = self.reported_round_trip.abs_diff(round_trip) >= ROUND_TRIP_RESOLUTION;
        (self.is_client && is_changed).then(|| {
            self.reported_round_trip = round_trip;
            round_trip
        })
    }

    pub fn take_health_change(&mut self, now: Instant) -> Option<CircuitHealth> {
        let health = match (self.prober.is_stalled(), self.slowdown.is_slow()) {
            (true, _) if self.needs_verified_standby(now) => CircuitHealth::Overdue,
            (true, _) => CircuitHealth::Stalled,
            (false, true) => CircuitHealth::Slow,
            (false, false) => CircuitHealth::Responsive,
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
        let to_check_time = |time| {
            if time > self.checked_at {
                time
            } else if time > self.previously_checked_at {
                self.checked_at + TEARDOWN_CHECK_DELAY
            } else {
                next_check_at
            }
        };
        [
            self.prober.poll_timeout(),
            self.slowdown.poll_timeout(),
            self.get_notice_probe_time(),
            self.get_verification_time()
                .filter(|&time| time > self.checked_at),
            check_at,
            self.get_teardown_time().map(to_check_time),
            self.get_deadline().map(to_check_time),
        ]
        .into_iter()
        .flatten()
        .min()
    }
}

#[cfg(test)]
mod tests {
    use finchway_protocol::message::{StreamId, StreamMessage};

    use super::*;

    /// Returns the health after round trips of 50 ms, `slow_count` of 350 ms, and a won comparison.
    fn compare_after_slowdown(slow_count: usize, standby_ms: u64) -> Option<CircuitHealth> {
        let mut now = Instant::now();
        let mut monitor = Monitor::new(true, now);
        let samples_ms = [50; 4]
            .into_iter()
            .chain(std::iter::repeat_n(350, slow_count));
        for (probe_count, sample_ms) in (1..).zip(samples_ms) {
            monitor.prober.request_probe(now);
            let mut payload = [0; 64];
            let mut writer = PayloadWriter::new(&mut payload);
            monitor.start_cell(&mut writer, now);
            monitor.prober.finish_cell(&mut writer, false, now);
            now += Duration::from_millis(sample_ms);
            monitor.handle_receipt(probe_count, 0, now).unwrap();
        }
        monitor.mark_slow(Duration::from_millis(standby_ms), now);
        monitor.take_health_change(now)
    }

    #[test]
    fn only_a_lasting_slowdown_justifies_a_longer_route() {
        assert_eq!(compare_after_slowdown(2, 55), Some(CircuitHealth::Slow));
        assert_eq!(compare_after_slowdown(2, 150), None);
        assert_eq!(compare_after_slowdown(5, 150), Some(CircuitHealth::Slow));
    }

    #[test]
    fn delayed_handshake_neither_defers_a_teardown_nor_reports_an_unmeasured_minimum() {
        let now = Instant::now();
        let mut monitor = Monitor::new(true, now);
        monitor.is_complete = true;
        monitor.prober.assume_round_trip(Duration::from_secs(2));
        monitor.handle_stall_notice(now);
        monitor.prober.expect_bulk(now);
        monitor
            .prober
            .finish_cell(&mut PayloadWriter::new(&mut [0; 16]), false, now);
        assert!(monitor.get_teardown_time().unwrap() < now + Duration::from_secs(3));
        monitor.take_round_trip_change();
        monitor
            .handle_receipt(1, 0, now + Duration::from_millis(80))
            .unwrap();
        assert_eq!(monitor.take_round_trip_change(), None);
    }

    #[test]
    fn move_request_does_not_stall_a_download_that_is_arriving() {
        for (is_bulk, expected) in [(false, Some(CircuitHealth::Stalled)), (true, None)] {
            let now = Instant::now();
            let mut monitor = Monitor::new(true, now);
            let content = CellContent {
                data_length: 1,
                ..CellContent::default()
            };
            monitor.record_cell(content, is_bulk, now);
            let request = MoveRequest {
                circuit: CircuitToken([0; 16]),
                is_stalled: true,
                received_bytes: 0,
                send_time_ms: 0,
            };
            monitor.handle_move_request(request, now);
            assert_eq!(monitor.take_health_change(now), expected);
        }
    }

    #[test]
    fn notice_probe_stalls_a_clients_circuit_only_while_a_recent_request_has_no_answer() {
        let content = CellContent {
            data_length: 1,
            ..CellContent::default()
        };
        for (has_answer, age, expected) in [
            (false, MAX_REQUEST_AGE / 2, Some(CircuitHealth::Stalled)),
            (true, MAX_REQUEST_AGE / 2, None),
            (false, MAX_REQUEST_AGE, None),
        ] {
            let sent_at = Instant::now();
            let mut monitor = Monitor::new(true, sent_at);
            monitor.is_complete = true;
            monitor.record_sent_cell(content, sent_at);
            if has_answer {
                monitor.record_cell(content, false, sent_at);
            }
            monitor.handle_stall_notice(sent_at + age);
            send_probe(&mut monitor, sent_at + age);
            let now = sent_at + age + Duration::from_millis(500);
            monitor.handle_timeout(now);
            assert_eq!(monitor.take_health_change(now), expected);
        }
    }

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

    fn send_probe(monitor: &mut Monitor, now: Instant) {
        let mut payload = [0; 64];
        let mut writer = PayloadWriter::new(&mut payload);
        monitor.prober.finish_cell(&mut writer, false, now);
    }

    /// Returns a far end whose first probe took `round_trip`, and that probes after a notice at `now`.
    fn receive_notice(round_trip: Duration, now: Instant) -> Monitor {
        let mut monitor = Monitor::new(false, now - round_trip);
        monitor.prober.request_probe(now - round_trip);
        send_probe(&mut monitor, now - round_trip);
        monitor.prober.assume_round_trip(round_trip);
        monitor.handle_receipt(1, 0, now).unwrap();
        monitor.handle_stall_notice(now);
        send_probe(&mut monitor, now);
        monitor
    }

    /// Returns the milliseconds from a fault to the teardown.
    fn compute_teardown_ms(round_trip_ms: u64, notice_ms: u64, last_cell_ms: u64) -> u128 {
        let fault_at = Instant::now() + Duration::from_secs(2);
        let to_instant = |time_ms| fault_at + Duration::from_millis(time_ms);
        let round_trip = Duration::from_millis(round_trip_ms);
        let mut monitor = receive_notice(round_trip, to_instant(notice_ms));
        let content = CellContent {
            data_length: 1,
            ..CellContent::default()
        };
        monitor.record_cell(content, true, to_instant(last_cell_ms));
        (monitor.get_teardown_time().unwrap() - fault_at).as_millis()
    }

    #[test]
    fn long_path_of_ordinary_links_defers_no_teardown_beyond_five_seconds() {
        assert!(compute_teardown_ms(600, 1900, 1900) < 5000);
        assert!(compute_teardown_ms(1300, 1200, 1200) < 5000);
    }

    #[test]
    fn pause_between_two_cells_of_a_slow_transfer_tears_nothing_down() {
        // The usual gap of 600 ms precedes the pause, and the receipt is queued behind the cells.
        assert!(compute_teardown_ms(80, 0, 2000) > 2000 + 600 + 2000);
    }

    #[test]
    fn circuit_without_streams_is_probed_until_the_next_notice_can_arrive() {
        let notice_at = Instant::now() + Duration::from_secs(1);
        let mut monitor = receive_notice(Duration::from_millis(80), notice_at);
        for probe_count in 2..=3 {
            let now = notice_at + NOTICE_PROBE_INTERVAL * (probe_count - 1);
            monitor.handle_receipt(probe_count.into(), 0, now).unwrap();
            monitor.handle_timeout(now);
            assert!(monitor.has_messages());
            send_probe(&mut monitor, now);
        }
    }

    #[test]
    fn transfer_that_starts_after_a_notice_is_probed_for_longer_than_its_sender_probes() {
        let notice_at = Instant::now() + Duration::from_secs(1);
        let content = CellContent {
            data_length: 1,
            ..CellContent::default()
        };
        for (is_bulk, expected_count) in [(false, 3), (true, 6)] {
            let mut monitor = receive_notice(Duration::from_millis(80), notice_at);
            let probe_numbers = (2..10).take_while(|&number| {
                let now = notice_at + NOTICE_PROBE_INTERVAL * (number - 1);
                monitor.handle_receipt(number.into(), 0, now).unwrap();
                monitor.record_cell(content, is_bulk, now);
                monitor.handle_timeout(now);
                let has_probe = monitor.has_messages();
                send_probe(&mut monitor, now);
                has_probe
            });
            assert_eq!(probe_numbers.last(), Some(expected_count));
        }
    }

    #[test]
    fn far_end_probes_a_spare_circuit_until_its_extension() {
        let now = Instant::now();
        let mut monitor = Monitor::new(false, now);
        for (age, expects_probe) in [(MIN_SPARE_AGE / 2, false), (MIN_SPARE_AGE, true)] {
            monitor.record_far_end_age(age);
            monitor.handle_stall_notice(now);
            assert_eq!(monitor.has_messages(), expects_probe);
        }
        send_probe(&mut monitor, now);
        assert!(monitor.get_teardown_time().is_some());
        monitor.record_extend_request();
        assert_eq!(monitor.get_teardown_time(), None);
    }

    #[test]
    fn wait_behind_own_bulk_before_a_notice_does_not_shorten_the_tolerated_pause() {
        let sent_at = Instant::now();
        let mut monitor = Monitor::new(false, sent_at);
        let mut payload = [0; 64];
        let mut writer = PayloadWriter::new(&mut payload);
        assert!(writer.append_message(&Message::Stream(StreamId(0), StreamMessage::Data(&[0]))));
        monitor.prober.finish_cell(&mut writer, true, sent_at);
        monitor.handle_receipt(1, 0, sent_at).unwrap();
        monitor.prober.request_probe(sent_at);
        send_probe(&mut monitor, sent_at);
        let notice_at = sent_at + Duration::from_secs(2);
        monitor.handle_stall_notice(notice_at);
        let timeout_ms = (monitor.get_teardown_time().unwrap() - notice_at).as_millis();
        assert!((2000..3000).contains(&timeout_ms), "{timeout_ms}");
    }

    #[test]
    fn pause_between_the_receivers_probes_tears_no_slow_transfer_down() {
        let notice_at = Instant::now();
        let mut monitor = Monitor::new(true, notice_at);
        monitor.is_complete = true;
        let mut payload = [0; 64];
        let mut writer = PayloadWriter::new(&mut payload);
        assert!(writer.append_message(&Message::Stream(StreamId(0), StreamMessage::Data(&[0]))));
        monitor.prober.finish_cell(&mut writer, true, notice_at);
        monitor.handle_receipt(1, 0, notice_at).unwrap();
        monitor.handle_stall_notice(notice_at);
        send_probe(&mut monitor, notice_at);
        let input_at = notice_at + Duration::from_millis(1900);
        monitor.record_cell(CellContent::default(), false, input_at);
        monitor.handle_timeout(notice_at + NOTICE_PROBE_INTERVAL);
        let timeout_ms = (monitor.get_teardown_time().unwrap() - input_at).as_millis();
        assert!((4500..4800).contains(&timeout_ms), "{timeout_ms}");
    }

    #[test]
    fn probe_of_a_notice_stalls_a_circuit_only_once_a_message_waits() {
        let notice_at = Instant::now() + Duration::from_secs(1);
        let mut monitor = receive_notice(Duration::from_millis(80), notice_at);
        let now = notice_at + Duration::from_millis(2500);
        monitor.handle_timeout(now);
        assert!(!monitor.prober.is_stalled());
        assert!(monitor.get_teardown_time().unwrap() < notice_at + Duration::from_secs(3));
        monitor.prober.expect_write(now);
        monitor.handle_timeout(now);
        assert!(monitor.prober.is_stalled());
    }

    #[test]
    fn process_reads_its_input_after_a_pause_before_it_tears_down() {
        let notice_at = Instant::now() + Duration::from_secs(1);
        let mut monitor = receive_notice(Duration::from_millis(80), notice_at);
        let wake_at = notice_at + Duration::from_secs(3);
        assert_eq!(monitor.handle_timeout(wake_at), None);
        let check_at = monitor.poll_timeout().unwrap();
        assert_eq!(check_at, wake_at + TEARDOWN_CHECK_DELAY);
        assert!(monitor.handle_timeout(check_at).is_some());
    }

    #[test]
    fn standby_that_a_transfer_has_just_left_can_be_verified() {
        let now = Instant::now();
        let mut monitor = Monitor::new(true, now);
        let key = crate::table::Table::new().insert(());
        monitor.prober.expect_bulk(now);
        monitor.protect_circuit(CircuitToken([0; 16]), Some(Address { worker: 0, key }), now);
        monitor.start_comparison(Duration::from_millis(300), false, now);
        send_probe(&mut monitor, now);
        let finding = monitor.handle_receipt(1, 0, now + Duration::from_millis(80));
        assert!(matches!(finding, Ok(Some(Finding::FasterThan(..)))));
    }

    #[test]
    fn standby_is_verified_by_the_receipt_behind_its_last_stale_cell() {
        let mut now = Instant::now();
        let mut monitor = Monitor::new(true, now);
        let key = crate::table::Table::new().insert(());
        monitor.protect_circuit(CircuitToken([0; 16]), Some(Address { worker: 0, key }), now);
        monitor.prober.expect_bulk(now);
        monitor.prober.record_stale_input(now);
        for (probe_count, is_drained) in [(1, false), (2, true)] {
            send_probe(&mut monitor, now);
            now += Duration::from_millis(80);
            if !is_drained {
                monitor.prober.record_stale_input(now);
            }
            let finding = monitor.handle_receipt(probe_count, 0, now);
            assert_eq!(matches!(finding, Ok(Some(Finding::Drained(_)))), is_drained);
        }
    }

    #[test]
    fn comparison_for_a_former_primary_does_not_stall_a_download() {
        let now = Instant::now();
        let mut monitor = Monitor::new(true, now);
        let content = CellContent {
            data_length: 1,
            ..CellContent::default()
        };
        monitor.record_cell(content, true, now);
        monitor.start_comparison(Duration::from_millis(300), true, now);
        send_probe(&mut monitor, now);
        let later = now + Duration::from_millis(500);
        monitor.handle_timeout(later);
        assert_eq!(monitor.take_health_change(later), None);
    }

    #[test]
    fn stalled_download_moves_only_to_a_standby_that_has_just_answered() {
        let now = Instant::now();
        let mut monitor = Monitor::new(true, now);
        let key = crate::table::Table::new().insert(());
        monitor.set_standby(Address { worker: 0, key });
        let content = CellContent {
            data_length: 1,
            ..CellContent::default()
        };
        monitor.record_cell(content, true, now);
        monitor.mark_slow(Duration::ZERO, now);
        monitor.prober.declare_stall(now);
        let later = now + 2 * VERIFICATION_LIFETIME;
        let health = monitor.take_health_change(later);
        assert_eq!(health, Some(CircuitHealth::Overdue));
        monitor.mark_slow(Duration::ZERO, later);
        assert_eq!(
            monitor.take_health_change(later),
            Some(CircuitHealth::Stalled)
        );
    }
}

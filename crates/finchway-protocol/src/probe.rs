//! End-to-end probes, and the decision that a circuit has stalled.
//!
//! A low-rate cell carries a probe, and its sender times the receipt. A receipt for each burst of
//! bulk cells would cost several percent of them, so there the receiver probes when the cells stop.
//! See `journal/failover.md`.

mod bulk_gaps;
mod round_trip;
mod slowdown;
#[cfg(test)]
mod tests;

use std::{
    collections::VecDeque,
    mem,
    ops::Range,
    time::{Duration, Instant},
};

pub use self::{
    bulk_gaps::BulkGaps,
    slowdown::{SlowdownAction, SlowdownDetector},
};
use self::{bulk_gaps::DEGRADED_TOLERATED_GAP, round_trip::RoundTrip};
use crate::{
    ProtocolError,
    liveness::compute_delay_allowance,
    message::{CellContent, Message, PayloadWriter},
};

/// How long a receipt waits for an answer to share a cell with.
const RECEIPT_DELAY: Duration = Duration::from_millis(25);

/// The receiver keeps probing for this long after bulk, whose source may only be waiting for a window.
const MAX_SOURCE_PAUSE: Duration = Duration::from_millis(400);

/// Streams often start and end in crowds, whose bursts delay each other. Moves would only add to them.
/// So a young circuit, and one that has sent only the ends of streams, stalls this much later.
const CROWD_MARGIN: Duration = Duration::from_millis(250);
const YOUNG_DURATION: Duration = Duration::from_millis(1500);

/// Tolerates a pause of 2 s, and ends within 5 s of a fault whose stall notice took 2 s to arrive.
const TEARDOWN_TIMEOUT: Duration = Duration::from_millis(2800);

/// Replaces that without a notice. Relays report failed links, so this covers only a circuit whose
/// links work, and in whose round trip the lateness of all hosts adds up.
const STALL_TEARDOWN_TIMEOUT: Duration = Duration::from_millis(4700);

/// The part of [`TEARDOWN_TIMEOUT`] which a pause of 2 s leaves for the round trip.
const COVERED_ROUND_TRIP: Duration = Duration::from_millis(750);

/// On a path with a longer round trip, a teardown without a notice also waits for several loss recoveries.
const SLOW_ROUND_TRIP: Duration = Duration::from_millis(300);

/// How often the queue of a circuit is measured while other streams share it with bulk.
const QUEUE_PROBE_INTERVAL: Duration = Duration::from_millis(200);

/// Further probes are sent without being timed.
const MAX_TIMED_PROBES: usize = 16;

/// One end's probes and receipts on one circuit.
///
/// For each cell that it sends, the caller brackets the other messages with [`Self::start_cell`] and
/// [`Self::finish_cell`]. For each that it receives, it passes on the probe and the receipt, and then
/// calls [`Self::record_cell`]. It calls [`Self::handle_timeout`] at [`Self::poll_timeout`].
pub struct Prober {
    round_trip: RoundTrip,
    first_probe_at: Option<Instant>,
    next_queue_probe_at: Instant,
    sent_probe_count: u64,
    answered_probe_count: u64,
    /// The number and the send time of unanswered probes, always with the latest.
    timed_probes: VecDeque<(u64, Instant)>,
    /// Since when a cell has been waiting to be written. A failed link may accept none.
    blocked_since: Option<Instant>,
    is_probe_due: bool,
    /// Only [`Self::request_idle_probe`] has caused the unanswered probes.
    is_idle_wait: bool,
    /// The unanswered probes cover only the ends of streams.
    is_ending_wait: bool,
    /// The last cell sent was bulk, so the peer notices if no more arrive.
    is_sending_bulk: bool,
    /// The probes that follow bulk cells, which may keep them queued for seconds.
    queued_probes: Range<u64>,
    sent_data_bytes: u64,

    received_data_bytes: u64,
    received_probe_count: u64,
    /// When the first and the last probe without a receipt arrived.
    unanswered_arrivals: Option<(Instant, Instant)>,
    is_receipt_due: bool,
    last_input_at: Instant,
    last_bulk_input_at: Option<Instant>,
    bulk_gaps: BulkGaps,
    /// When a transfer last moved to this circuit.
    transfer_moved_at: Option<Instant>,

    is_stalled: bool,
    /// The receipts of earlier probes do not end the stall.
    recovery_probe_number: u64,
    /// Stalls since the last receipt that came in time.
    stall_count: u8,
}

impl Prober {
    pub fn new(now: Instant) -> Self {
        Self {
            round_trip: RoundTrip::default(),
            first_probe_at: None,
            next_queue_probe_at: now,
            sent_probe_count: 0,
            answered_probe_count: 0,
            timed_probes: VecDeque::new(),
            blocked_since: None,
            is_probe_due: false,
            is_idle_wait: false,
            is_ending_wait: false,
            is_sending_bulk: false,
            queued_probes: 0..0,
            sent_data_bytes: 0,
            received_data_bytes: 0,
            received_probe_count: 0,
            unanswered_arrivals: None,
            is_receipt_due: false,
            last_input_at: now,
            last_bulk_input_at: None,
            bulk_gaps: BulkGaps::default(),
            transfer_moved_at: None,
            is_stalled: false,
            recovery_probe_number: 0,
            stall_count: 0,
        }
    }

    /// Sets the round trip that is assumed until the first receipt.
    pub fn assume_round_trip(&mut self, round_trip: Duration) {
        self.round_trip.assume_mean(round_trip);
    }

    pub fn get_round_trip(&self) -> Duration {
        self.round_trip.get_mean()
    }

    /// A stall ends with the next receipt, or with the cells of a download that it is queued behind.
    /// Other cells show only that one direction works.
    pub fn is_stalled(&self) -> bool {
        self.is_stalled
    }

    /// Returns the number of the probe whose receipt will cover the cell that is being written.
    pub fn get_next_probe_number(&self) -> u64 {
        self.sent_probe_count + 1
    }

    pub fn is_in_use(&self) -> bool {
        self.sent_probe_count > 0
    }

    pub fn get_answered_probe_count(&self) -> u64 {
        self.answered_probe_count
    }

    pub fn get_sent_data_bytes(&self) -> u64 {
        self.sent_data_bytes
    }

    pub fn get_received_data_bytes(&self) -> u64 {
        self.received_data_bytes
    }

    /// Returns whether a cell must be sent even if it has no other content.
    pub fn has_messages(&self) -> bool {
        self.is_probe_due || self.is_receipt_due
    }

    /// Records that other messages wait for a cell.
    pub fn expect_write(&mut self, now: Instant) {
        self.is_idle_wait = false;
        if !self.is_sending_bulk {
            self.blocked_since.get_or_insert(now);
        }
    }

    /// Records that relays may queue this circuit's cells as bulk for a while.
    pub fn expect_bulk(&mut self, now: Instant) {
        self.bulk_gaps.record_bulk(now);
    }

    /// Like [`Self::expect_bulk`], for a transfer that has moved here. Its rate is not known yet,
    /// unless it returns to this route with the `previous_gaps` of a circuit that still worked.
    pub fn expect_transfer(&mut self, previous_gaps: Option<BulkGaps>, now: Instant) {
        self.bulk_gaps = previous_gaps
            .map(|gaps| self.bulk_gaps.predict_return_gaps(gaps))
            .unwrap_or_default();
        self.transfer_moved_at = Some(now);
        self.expect_bulk(now);
    }

    /// Returns the gaps of the bulk input, if that is still arriving in time.
    pub fn get_timely_gaps(&self, now: Instant) -> Option<BulkGaps> {
        let gap = now - self.last_bulk_input_at?;
        (!self.is_stalled && gap < self.bulk_gaps.compute_tolerated_gap()).then_some(self.bulk_gaps)
    }

    /// Returns whether the circuit carried bulk shortly before its current wait, or else its latest input.
    pub fn is_near_bulk(&self) -> bool {
        self.bulk_gaps
            .is_recent(self.get_silence_start().unwrap_or(self.last_input_at))
    }

    /// Sends a probe, unless one is unanswered.
    pub fn request_probe(&mut self, now: Instant) {
        self.is_idle_wait = false;
        if self.timed_probes.is_empty() {
            self.is_probe_due = true;
            self.blocked_since.get_or_insert(now);
        }
    }

    /// Like [`Self::request_probe`], for a circuit that its streams have left. The receipt yields a
    /// round trip although the circuit has just carried bulk, unless cells of that may still be queued.
    pub fn request_timed_probe(&mut self, now: Instant) {
        if !self.has_stale_cells() {
            self.bulk_gaps.forget_bulk();
        }
        self.request_probe(now);
    }

    /// Like [`Self::request_probe`], but its timeout is no stall until a message waits too. Otherwise
    /// a short pause of a relay would move all of its idle streams at once.
    pub fn request_idle_probe(&mut self, now: Instant) {
        let is_idle_wait = self.is_idle_wait || self.get_oldest_wait().is_none();
        self.request_probe(now);
        self.is_idle_wait = is_idle_wait;
    }

    /// Ends the current or next cell with a probe, even among bulk, and returns its number.
    pub fn require_probe(&mut self) -> u64 {
        self.is_probe_due = true;
        self.get_next_probe_number()
    }

    /// Like [`Self::request_probe`], at a limited rate. It keeps [`Self::has_bulk_queue`] current.
    pub fn request_queue_probe(&mut self, now: Instant) {
        if now >= self.next_queue_probe_at && self.timed_probes.is_empty() {
            self.next_queue_probe_at = now + QUEUE_PROBE_INTERVAL;
            self.request_probe(now);
        }
    }

    /// Returns whether a receipt is overdue on a circuit with bulk, whose cells relays cannot reorder.
    pub fn has_bulk_queue(&self, now: Instant) -> bool {
        self.get_oldest_wait().is_some_and(|since| {
            (self.bulk_gaps.is_recent(since) || self.is_behind_bulk())
                && now - since > self.round_trip.compute_timeout() + RECEIPT_DELAY
        })
    }

    pub fn declare_stall(&mut self, now: Instant) {
        let is_new = !mem::replace(&mut self.is_stalled, true);
        self.stall_count = self.stall_count.saturating_add(is_new.into());
        self.bulk_gaps.forget_gaps();
        self.request_probe(now);
    }

    /// Takes the news that a link of the circuit has missed its heartbeat. That explains a long gap in
    /// the input of a transfer, so the stall needs no probe's timeout. The sender of bulk has none.
    pub fn handle_silent_link(&mut self, now: Instant) {
        if (self.is_receiving_bulk() || self.has_unconfirmed_bulk())
            && !self.is_stalled
            && now - self.last_input_at >= DEGRADED_TOLERATED_GAP
        {
            self.declare_stall(now);
        }
    }

    /// Lets a stall last until the bulk cells sent so far have arrived. A stream that returned
    /// earlier would wait behind them.
    pub fn prolong_stall(&mut self) {
        if self.is_stalled && self.has_unconfirmed_bulk() {
            self.recovery_probe_number = self.require_probe();
        }
    }

    /// Records discarded data. The circuit is stalled until a round trip has passed without any.
    pub fn record_stale_input(&mut self, now: Instant) {
        (self.is_stalled, self.recovery_probe_number) = (true, self.get_next_probe_number());
        self.request_probe(now);
    }

    pub fn has_stale_cells(&self) -> bool {
        self.answered_probe_count < self.recovery_probe_number
    }

    pub fn start_cell(&mut self, writer: &mut PayloadWriter<'_>, now: Instant) {
        writer.reserve_probe();
        if let Some((_, arrived_at)) = self.unanswered_arrivals
            && writer.append_message(&Message::Receipt {
                probe_count: self.received_probe_count,
                delay_micros: (now - arrived_at)
                    .as_micros()
                    .try_into()
                    .unwrap_or(u32::MAX),
            })
        {
            (self.unanswered_arrivals, self.is_receipt_due) = (None, false);
        }
    }

    /// `is_backlogged` says that the cell declares more than a low rate.
    pub fn finish_cell(
        &mut self,
        writer: &mut PayloadWriter<'_>,
        is_backlogged: bool,
        now: Instant,
    ) {
        let content = writer.get_content();
        let is_bulk = content.has_data() && is_backlogged;
        let needs_probe = mem::take(&mut self.is_probe_due)
            || if self.is_sending_bulk {
                !is_bulk && writer.get_length() > 0
            } else {
                content.needs_receipt
            };
        self.blocked_since = None;
        self.is_idle_wait &= !content.needs_receipt;
        if needs_probe && self.timed_probes.is_empty() {
            self.is_ending_wait = content.needs_receipt;
        }
        self.is_ending_wait &= !content.is_urgent;
        self.sent_data_bytes += content.data_length as u64;
        if needs_probe && writer.append_message(&Message::Probe) {
            self.sent_probe_count += 1;
            self.first_probe_at.get_or_insert(now);
            let is_full = self.timed_probes.len() == MAX_TIMED_PROBES;
            self.timed_probes
                .pop_back_if(|&mut (_, sent_at)| is_full || sent_at == now);
            self.timed_probes.push_back((self.sent_probe_count, now));
        }
        if writer.get_length() > 0 {
            self.is_sending_bulk = is_bulk;
        }
        if is_bulk {
            self.expect_bulk(now);
            let number = self.get_next_probe_number();
            if !self.has_unconfirmed_bulk() {
                self.queued_probes.start = number;
            }
            self.queued_probes.end = number + 1;
        }
    }

    /// `content` is that of the messages before the probe.
    pub fn handle_probe(&mut self, content: CellContent, now: Instant) {
        self.received_probe_count += 1;
        self.unanswered_arrivals.get_or_insert((now, now)).1 = now;
        self.is_receipt_due |= !content.needs_receipt;
    }

    /// Returns the probe's round trip, if it was timed, not idle, and had no bulk cells to wait behind.
    pub fn handle_receipt(
        &mut self,
        probe_count: u64,
        delay_micros: u32,
        now: Instant,
    ) -> Result<Option<Duration>, ProtocolError> {
        if probe_count <= self.answered_probe_count || probe_count > self.sent_probe_count {
            return Err(ProtocolError::Unexpected("a receipt without a probe"));
        }
        self.answered_probe_count = probe_count;
        self.is_stalled &= self.has_stale_cells();
        self.is_ending_wait &= probe_count < self.sent_probe_count;
        self.is_probe_due |= self.sent_probe_count < self.recovery_probe_number;
        let answered_count = self
            .timed_probes
            .partition_point(|&(number, _)| number <= probe_count);
        let last_answered = self.timed_probes.drain(..answered_count).next_back();
        let Some((_, sent_at)) = last_answered.filter(|&(number, _)| number == probe_count) else {
            return Ok(None);
        };
        let delay = Duration::from_micros(delay_micros.into()).min(RECEIPT_DELAY);
        let sample = (now - sent_at).saturating_sub(delay);
        let is_timely = sample <= self.round_trip.compute_timeout();
        let is_near_bulk = self.bulk_gaps.is_recent(sent_at);
        if is_timely {
            self.stall_count = 0;
        }
        if is_near_bulk && sample > self.get_round_trip() {
            return Ok(None);
        }
        // A fault must not slow the detection of the next. After two stalls, a third probe tells two
        // faults from a slower path.
        if is_timely || self.stall_count > 2 {
            self.round_trip.record_sample(sample);
        } else if self.stall_count == 2 {
            self.stall_count += 1;
            self.request_probe(now);
        }
        Ok((!is_near_bulk && !self.is_idle_wait).then_some(sample))
    }

    pub fn record_cell(&mut self, content: CellContent, is_backlogged: bool, now: Instant) {
        let was_receiving_bulk = self.is_receiving_bulk();
        self.last_input_at = now;
        self.received_data_bytes += content.data_length as u64;
        if content.has_data() && is_backlogged {
            if !was_receiving_bulk && self.is_established(now) {
                self.bulk_gaps.limit_tolerated_gap();
            }
            self.bulk_gaps.record_bulk(now);
            self.is_stalled &= self.is_sending_bulk || self.has_stale_cells();
            if let Some(previous_at) = self.last_bulk_input_at.replace(now)
                && was_receiving_bulk
            {
                self.bulk_gaps.record_gap(now - previous_at);
            }
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        [
            self.get_receipt_time(),
            self.get_gap_time(),
            self.get_stall_time(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        let is_due = |time: Option<Instant>| time.is_some_and(|time| time <= now);
        self.is_receipt_due |= is_due(self.get_receipt_time());
        if is_due(self.get_gap_time()) {
            self.request_probe(now);
        }
        if is_due(self.get_stall_time()) {
            self.declare_stall(now);
        }
    }

    /// Returns whether this end has sent bulk cells that no receipt covers.
    pub fn has_unconfirmed_bulk(&self) -> bool {
        self.queued_probes.end > self.answered_probe_count + 1
    }

    /// Returns whether the oldest unanswered probe, or else the next, may be queued behind bulk cells.
    pub fn is_behind_bulk(&self) -> bool {
        self.queued_probes
            .contains(&(self.answered_probe_count + 1))
    }

    /// Returns when a circuit that owes a receipt counts as dead.
    pub fn get_teardown_time(&self) -> Option<Instant> {
        let silent_since = self.get_silence_start()?;
        // An assumed round trip may be that of a handshake which a fault delayed.
        let round_trip = self.round_trip.get_measured_mean().unwrap_or_default();
        Some(
            silent_since
                + STALL_TEARDOWN_TIMEOUT
                + 4 * round_trip.saturating_sub(SLOW_ROUND_TRIP)
                + compute_delay_allowance(round_trip),
        )
    }

    /// Like [`Self::get_teardown_time`], after a stall notice. A relay's link has missed a heartbeat
    /// despite its own allowance, so the circuit gets none. Behind this end's own bulk cells, silence
    /// before `notice_at` is normal.
    pub fn get_notice_teardown_time(&self, notice_at: Instant) -> Option<Instant> {
        let round_trip = self.round_trip.get_measured_mean().unwrap_or_default();
        let timeout = TEARDOWN_TIMEOUT + round_trip.saturating_sub(COVERED_ROUND_TRIP);
        let mut silent_since = self.get_silence_start()?;
        if self.is_behind_bulk() {
            silent_since = silent_since.max(notice_at);
        }
        Some(silent_since + timeout)
    }

    pub fn is_receiving_bulk(&self) -> bool {
        self.last_bulk_input_at
            .is_some_and(|time| self.last_input_at - time < MAX_SOURCE_PAUSE)
    }

    pub fn get_last_bulk_input_time(&self) -> Option<Instant> {
        self.last_bulk_input_at
    }

    fn get_receipt_time(&self) -> Option<Instant> {
        let (arrived_at, _) = self.unanswered_arrivals.filter(|_| !self.is_receipt_due)?;
        Some(arrived_at + RECEIPT_DELAY)
    }

    fn get_gap_time(&self) -> Option<Instant> {
        (self.is_receiving_bulk() && self.get_silence_start().is_none())
            .then(|| self.last_input_at + self.bulk_gaps.compute_tolerated_gap())
    }

    pub fn get_stall_time(&self) -> Option<Instant> {
        let silent_since = self.get_silence_start().filter(|_| !self.is_stalled)?;
        if self.is_idle_wait && !self.is_receiving_bulk() {
            return None;
        }
        // The peer notices if the bulk cells stop. With bulk in both directions, one end has to act.
        if self.is_behind_bulk() && !self.is_receiving_bulk() {
            return None;
        }
        let silent_since = self.postpone_wait(silent_since);
        let is_young = self
            .first_probe_at
            .is_none_or(|time| silent_since - time < YOUNG_DURATION);
        // A download's gap is timed by the same probe.
        let is_ending = self.is_ending_wait && !self.is_receiving_bulk();
        let silent_since = silent_since + CROWD_MARGIN * u32::from(is_young || is_ending);
        // Seconds of queue are on the client's own line, where a move only adds a round trip.
        let allowance = compute_delay_allowance(self.get_round_trip());
        Some(silent_since + self.round_trip.compute_timeout() + RECEIPT_DELAY + allowance / 8)
    }

    /// Returns from when a wait that began at `started_at` counts toward a stall.
    fn postpone_wait(&self, started_at: Instant) -> Instant {
        let postponed_at = self.bulk_gaps.postpone_wait(started_at, self.last_input_at);
        // Short bursts never lower the tolerated gap. But neither this probe nor its receipt is
        // behind bulk cells, so each waits for only one turn at a relay.
        if self.is_established(started_at) && !self.is_receiving_bulk() {
            return postponed_at.min(started_at + DEGRADED_TOLERATED_GAP);
        }
        postponed_at
    }

    /// Returns whether the circuit's first use and the latest move of a transfer are long past at `time`.
    fn is_established(&self, time: Instant) -> bool {
        (self.first_probe_at.max(self.transfer_moved_at))
            .is_some_and(|start| time - start >= YOUNG_DURATION)
    }

    /// Any cell restarts the wait, because the receipt may be queued behind it.
    fn get_silence_start(&self) -> Option<Instant> {
        Some(self.get_oldest_wait()?.max(self.last_input_at))
    }

    fn get_oldest_wait(&self) -> Option<Instant> {
        let oldest_probe = self.timed_probes.front().map(|&(_, sent_at)| sent_at);
        oldest_probe.or(self.blocked_since)
    }
}

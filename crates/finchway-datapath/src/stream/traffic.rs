//! A stream's recent traffic, which orders it within its circuit and decides whether it should move.

use std::{
    mem,
    time::{Duration, Instant},
};

use finchway_protocol::{frame::Demand, probe::BulkGaps, stream::MAX_UNCONFIRMED_BYTES};
use finchway_scheduler::priority::LOW_RATE_BYTES_PER_SECOND;

use super::client_end::StreamEvent;

/// The largest burst of a low-rate stream.
pub(crate) const BURST_BYTES: usize = 16 * 1024;

/// A run of this size and duration is sustained bulk. Most pages finish earlier.
const SUSTAINED_BYTES: usize = 2 * BURST_BYTES;
const SUSTAINED_DURATION: Duration = Duration::from_secs(3);

/// A transfer that still shares its circuit is reported again after this time.
const REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// A request after a longer gap ends a run. A gap alone does not, since a slow download has them too.
const MAX_RUN_GAP: Duration = Duration::from_millis(500);

/// A stream is low-rate once it has been active for this long without a run of over [`BURST_BYTES`].
/// A message counts for up to [`MAX_RUN_GAP`].
const MIN_LOW_RATE_DURATION: Duration = Duration::from_secs(2);

/// A transfer that has been missing from its circuit's cells for this long has paused at its source.
const MAX_ABSENCE_DURATION: Duration = Duration::from_millis(300);

/// A stream without data for this long is not worth a move.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct StreamTraffic {
    /// Sent bytes, up to [`BURST_BYTES`]. They decrease at the low rate while nothing is unsent.
    recent_bytes: usize,
    /// When the latest send left nothing unsent, if it did.
    drained_at: Option<Instant>,
    /// What the stream declares on its next circuit, so that a move gains it no weight.
    demand: Demand,
    run: Option<Run>,
    low_rate_duration: Duration,
    /// When the stream last had data in a cell of a low-rate circuit.
    low_rate_at: Instant,
    last_event: Option<StreamEvent>,
    /// `last_event` belongs to the current attachment.
    is_reported: bool,
    /// When the current attachment last had a [`StreamEvent::SharedBulk`].
    shared_bulk_at: Option<Instant>,
    /// The current attachment has had its [`StreamEvent::Interactive`].
    is_interactive: bool,
    /// The latest received data filled its cell, so the sender probably had more.
    expects_data: bool,
    /// When the stream last received data, or else was created.
    received_at: Instant,
    /// [`StreamEvent::Blocked`] is in effect for the current attachment.
    is_blocked: bool,
    /// During a move: the [`Attachment::is_voluntary`](super::attachment::Attachment) of the next attachment.
    pub is_move_voluntary: bool,
    /// During a move: other streams remain on the previous circuit.
    pub was_sharing: bool,
    /// During a move from a circuit of its own whose bulk input was timely: the gaps of that input.
    pub previous_gaps: Option<Box<BulkGaps>>,
}

/// The stream's data, in either direction, in consecutive cells of a backlogged circuit.
#[derive(Clone, Copy)]
struct Run {
    started_at: Instant,
    updated_at: Instant,
    byte_count: usize,
}

impl StreamTraffic {
    pub fn new(now: Instant) -> Self {
        Self {
            recent_bytes: 0,
            drained_at: None,
            demand: Demand::Low,
            run: None,
            low_rate_duration: Duration::ZERO,
            low_rate_at: now,
            last_event: None,
            is_reported: false,
            shared_bulk_at: None,
            is_interactive: false,
            expects_data: false,
            received_at: now,
            is_blocked: false,
            is_move_voluntary: false,
            was_sharing: false,
            previous_gaps: None,
        }
    }

    pub fn record_attachment(&mut self) {
        (self.is_reported, self.is_interactive, self.is_blocked) = (false, false, false);
        self.shared_bulk_at = None;
    }

    pub fn record_cell_boundary(&mut self, has_filled_cell: bool, now: Instant) {
        (self.expects_data, self.received_at) = (has_filled_cell, now);
    }

    /// Returns whether the bulk cells up to `last_bulk_input_at` have long had no data of this stream.
    pub fn is_absent_from_input(&self, last_bulk_input_at: Option<Instant>) -> bool {
        last_bulk_input_at.is_some_and(|time| time - self.received_at > MAX_ABSENCE_DURATION)
    }

    /// Records `byte_count` bytes of data that were received or sent in a cell of `demand`.
    pub fn record_data(&mut self, byte_count: usize, demand: Demand, now: Instant) {
        if demand == Demand::Low {
            self.low_rate_duration += (now - self.low_rate_at).min(MAX_RUN_GAP);
            self.low_rate_at = now;
            self.run.take_if(|run| now - run.updated_at > MAX_RUN_GAP);
            return;
        }
        let previous = self.get_current_run(now);
        let run = self.run.insert(Run {
            started_at: previous.map_or(now, |run| run.started_at),
            updated_at: now,
            byte_count: previous
                .map_or(0, |run| run.byte_count)
                .saturating_add(byte_count),
        });
        if run.byte_count > BURST_BYTES {
            self.low_rate_duration = Duration::ZERO;
        }
    }

    /// Like [`Self::record_data`], for a send that leaves `unsent_bytes`.
    pub fn record_sent(
        &mut self,
        byte_count: usize,
        unsent_bytes: usize,
        demand: Demand,
        now: Instant,
    ) {
        self.record_data(byte_count, demand, now);
        self.recent_bytes = (self.compute_recent_bytes(now) + byte_count).min(BURST_BYTES);
        self.drained_at = (unsent_bytes == 0).then_some(now);
        self.demand = match self.run {
            // The circuit's age may be that of other streams, or have accrued only at a later hop.
            Some(run) if run.byte_count > BURST_BYTES => {
                let age_seconds = (now - run.started_at).as_secs_f32() as u8;
                Demand::Backlogged { age_seconds }.clamp(self.demand, Demand::MAX)
            }
            _ if unsent_bytes > 0 => demand.min(self.demand),
            _ => Demand::Low,
        };
    }

    /// Ends the priority of an upload with over [`BURST_BYTES`] of `unsent_bytes`, which would stop
    /// the older ones. A far end paces its reads, so it sees the backlog of only some downloads.
    pub fn record_upload_backlog(&mut self, unsent_bytes: usize) {
        if unsent_bytes > BURST_BYTES {
            self.recent_bytes = BURST_BYTES;
        }
    }

    /// Streams with a lower result are served first. All backlogged streams have the same.
    pub fn compute_recent_bytes(&self, now: Instant) -> usize {
        let idle_seconds = self
            .drained_at
            .map_or(0.0, |time| (now - time).as_secs_f64());
        self.recent_bytes
            .saturating_sub((idle_seconds * LOW_RATE_BYTES_PER_SECOND as f64) as usize)
    }

    /// Returns whether the stream's latest data belonged to more than a low-rate burst.
    pub fn is_transfer(&self) -> bool {
        self.run.is_some_and(|run| run.byte_count > BURST_BYTES)
    }

    pub fn get_demand(&self) -> Demand {
        self.demand
    }

    /// Returns an event if the stream's class is new, or new to its attachment. A low-rate stream is
    /// reported as soon as it `shares_circuit`, because a move takes longer than a download's start.
    pub fn poll_event(&mut self, shares_circuit: bool, now: Instant) -> Option<StreamEvent> {
        // A stream that has moved beside other low-rate ones must leave them without delay.
        let was_low_rate = self.last_event == Some(StreamEvent::LowRate);
        let is_sustained = |run: Run| {
            run.byte_count >= SUSTAINED_BYTES
                && now - run.updated_at <= MAX_RUN_GAP
                && (was_low_rate || run.updated_at - run.started_at >= SUSTAINED_DURATION)
        };
        if self.get_current_run(now).is_some_and(is_sustained) {
            return self.report_class(StreamEvent::SustainedBulk);
        }
        if self.low_rate_duration < MIN_LOW_RATE_DURATION || now - self.low_rate_at >= IDLE_TIMEOUT
        {
            return None;
        }
        let event = shares_circuit.then(|| self.report_class(StreamEvent::LowRate));
        event.flatten().or_else(|| {
            (!mem::replace(&mut self.is_interactive, true)).then_some(StreamEvent::Interactive)
        })
    }

    /// Turns a [`StreamEvent::SustainedBulk`] that [`Self::poll_event`] has just returned into a
    /// repeated one. Returns whether its time has come.
    pub fn poll_shared_bulk(&mut self, now: Instant) -> bool {
        self.is_reported = false;
        let is_due = (self.shared_bulk_at).is_none_or(|time| now - time >= REPORT_INTERVAL);
        if is_due {
            self.shared_bulk_at = Some(now);
        }
        is_due
    }

    fn report_class(&mut self, event: StreamEvent) -> Option<StreamEvent> {
        let is_new = self.last_event.replace(event) != Some(event) || !self.is_reported;
        self.is_reported = true;
        is_new.then_some(event)
    }

    /// Returns whether the stream should leave a circuit that `has_queue`, if that has changed. A
    /// transfer stays, since it would fill the next circuit too, and leave stale cells in this one.
    /// That does not apply if it `is_absent_from_queue`.
    pub fn poll_blocking(
        &mut self,
        has_queue: bool,
        last_bulk_input_at: Option<Instant>,
        unsent_bytes: usize,
        is_absent_from_queue: bool,
    ) -> Option<StreamEvent> {
        let is_absent = (self.run.zip(last_bulk_input_at))
            .is_some_and(|(run, time)| time - run.updated_at > MAX_ABSENCE_DURATION);
        let is_backlogged = ((self.is_transfer() || self.expects_data) && !is_absent)
            || unsent_bytes > MAX_UNCONFIRMED_BYTES;
        let is_backlogged = is_backlogged && !is_absent_from_queue;
        let event = match self.is_blocked {
            false if has_queue && !is_backlogged => StreamEvent::Blocked,
            true if is_backlogged => StreamEvent::Backlogged,
            _ => return None,
        };
        self.is_blocked = !self.is_blocked;
        Some(event)
    }

    fn get_current_run(&self, now: Instant) -> Option<Run> {
        self.run.filter(|run| now - run.updated_at < IDLE_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(100);

    /// Receives one of `byte_counts` per [`INTERVAL`] on a backlogged circuit, and returns each
    /// event with the index at which it occurred. Up to 100 bytes are the answer to a request.
    fn collect_events(byte_counts: impl IntoIterator<Item = usize>) -> Vec<(usize, StreamEvent)> {
        let mut now = Instant::now();
        let mut traffic = StreamTraffic::new(now);
        let receive_bytes = |(index, byte_count)| {
            now += INTERVAL;
            if (1..=100).contains(&byte_count) {
                traffic.record_sent(1, 0, Demand::Low, now);
            }
            if byte_count > 0 {
                traffic.record_data(byte_count, Demand::NEW_BACKLOG, now);
            }
            Some((index, traffic.poll_event(true, now)?))
        };
        byte_counts
            .into_iter()
            .enumerate()
            .filter_map(receive_bytes)
            .collect()
    }

    #[test]
    fn a_download_is_reported_once() {
        assert_eq!(
            collect_events([20_000; 100]),
            [(30, StreamEvent::SustainedBulk)]
        );
    }

    #[test]
    fn a_download_with_long_gaps_is_not_low_rate() {
        let byte_counts = (0..200).map(|index| if index % 10 == 0 { 2048 } else { 0 });
        assert_eq!(
            collect_events(byte_counts),
            [(150, StreamEvent::SustainedBulk)]
        );
    }

    #[test]
    fn a_stream_declares_its_own_age_on_its_next_circuit() {
        let mut now = Instant::now();
        let mut traffic = StreamTraffic::new(now);
        let [young, old] = [14, 29].map(|age_seconds| Demand::Backlogged { age_seconds });
        for expected_demand in [young, old, Demand::MAX] {
            for _ in 0..150 {
                now += INTERVAL;
                traffic.record_sent(2000, 2000, Demand::MAX, now);
            }
            assert_eq!(traffic.get_demand(), expected_demand);
        }
    }

    #[test]
    fn a_short_transfer_and_an_idle_stream_are_not_reported() {
        for first_bytes in [200_000, 100] {
            assert_eq!(
                collect_events([first_bytes].into_iter().chain([0; 100])),
                []
            );
        }
    }

    #[test]
    fn a_chat_is_low_rate_until_its_first_large_burst() {
        assert_eq!(
            collect_events([100; 50].into_iter().chain([50_000])),
            [
                (19, StreamEvent::LowRate),
                (20, StreamEvent::Interactive),
                (50, StreamEvent::SustainedBulk)
            ]
        );
    }

    #[test]
    fn a_new_upload_ranks_with_older_ones_after_its_first_send() {
        let now = Instant::now();
        let mut traffic = StreamTraffic::new(now);
        for (unsent_bytes, expected_bytes) in [(BURST_BYTES, 500), (BURST_BYTES + 1, BURST_BYTES)] {
            traffic.record_sent(500, unsent_bytes, Demand::NEW_BACKLOG, now);
            traffic.record_upload_backlog(unsent_bytes);
            assert_eq!(traffic.compute_recent_bytes(now), expected_bytes);
        }
    }

    #[test]
    fn a_download_leaves_a_queue_that_holds_none_of_its_data() {
        let now = Instant::now();
        let mut traffic = StreamTraffic::new(now);
        traffic.record_data(2 * BURST_BYTES, Demand::NEW_BACKLOG, now);
        assert_eq!(
            [1, 4].map(|count| traffic.poll_blocking(true, Some(now + count * INTERVAL), 0, false)),
            [None, Some(StreamEvent::Blocked)]
        );
    }

    #[test]
    fn a_transfer_leaves_a_queue_only_while_its_move_is_unconfirmed() {
        let mut traffic = StreamTraffic::new(Instant::now());
        assert_eq!(
            [false, true].map(|is_unconfirmed| traffic.poll_blocking(
                true,
                None,
                BURST_BYTES,
                is_unconfirmed
            )),
            [None, Some(StreamEvent::Blocked)]
        );
    }

    #[test]
    fn a_slow_download_ranks_behind_a_chat() {
        let mut now = Instant::now();
        let [mut chat, mut download] = [(); 2].map(|()| StreamTraffic::new(now));
        for _ in 0..100 {
            now += INTERVAL;
            chat.record_sent(2000, 0, Demand::NEW_BACKLOG, now);
            download.record_sent(500, 2000, Demand::NEW_BACKLOG, now);
        }
        assert_eq!(
            [chat, download].map(|traffic| traffic.compute_recent_bytes(now)),
            [2000, BURST_BYTES]
        );
    }
}

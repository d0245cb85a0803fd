//! Classifies a flow as low-rate or bulk. `journal/priority.md` explains the constants.

use finchway_protocol::frame::Demand;

use super::Micros;

/// 256 kbit/s of payload with a quarter of slack, because a network compresses a flow's timing.
pub const LOW_RATE_BYTES_PER_SECOND: u64 = 40_000;

/// The cells of a low-rate flow may be half empty.
pub const LOW_RATE_CELL_BYTES_PER_SECOND: u64 = 2 * LOW_RATE_BYTES_PER_SECOND;

/// The depth of both leaky buckets: a 16 KiB burst with slack, at the payload rate.
const BURST_DURATION: Micros = 512_000;
pub(super) const BURST_SECONDS: f64 = BURST_DURATION as f64 / 1e6;

/// Up to one burst waits for long only because this host or the next has paused. As bulk, such a chat got
/// one cell a second behind the others' backlog, and never caught up. See `journal/late-hosts.md`.
const MIN_STANDING_BYTES: u32 = 16 * 1024;

/// A flow stays bulk this long after the last sign of it, so that its class does not oscillate.
const BULK_HOLD_DURATION: Micros = 300_000;

/// Where a flow's new bytes come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// This node, which therefore sees the offered rate. Above the low-rate bound the flow is
    /// *backlogged*, and stays so until its queue empties, however slowly it is served.
    Local,
    /// An origin whose demand is known, from the previous hop or from the state of a stream.
    Declared(Demand),
}

#[derive(Debug, Default)]
pub(super) struct Activity {
    /// When the leaky bucket of arrivals will be empty.
    arrival_drain_time: Micros,
    /// The same for served bytes.
    service_drain_time: Micros,
    backlogged_until: Micros,
    /// When the queue last became non-empty.
    queued_since: Option<Micros>,
    /// The bytes that have arrived since then.
    arrived_bytes: u32,
    /// The flow was backlogged, and its queue has not emptied since.
    has_backlog: bool,
}

impl Activity {
    pub fn record_arrival(&mut self, byte_count: usize, source: Source, now: Micros) {
        let duration = self.arrival_drain_time.saturating_sub(now)
            + compute_duration(byte_count, LOW_RATE_BYTES_PER_SECOND);
        self.arrival_drain_time = now + duration.min(BURST_DURATION);
        self.arrived_bytes = (u32::from(self.is_queued()) * self.arrived_bytes)
            .saturating_add(byte_count.try_into().unwrap_or(u32::MAX));
        let queued_duration = now.saturating_sub(*self.queued_since.get_or_insert(now));
        let has_standing_queue =
            queued_duration > BURST_DURATION && self.arrived_bytes > MIN_STANDING_BYTES;
        let is_backlogged = match source {
            // Behind a standing queue, TCP holds arrivals to the service rate and hides the demand.
            Source::Local => duration > BURST_DURATION || has_standing_queue,
            Source::Declared(demand) => demand != Demand::Low,
        };
        if is_backlogged {
            self.backlogged_until = now + BULK_HOLD_DURATION;
        }
        self.has_backlog =
            now < self.backlogged_until || (self.has_backlog && source == Source::Local);
    }

    pub fn record_service(&mut self, byte_count: usize, is_empty: bool, now: Micros) {
        let duration = self.service_drain_time.saturating_sub(now)
            + compute_duration(byte_count, LOW_RATE_CELL_BYTES_PER_SECOND);
        self.service_drain_time = now + duration.min(BURST_DURATION + BULK_HOLD_DURATION);
        self.has_backlog &= !is_empty;
        self.queued_since = (!is_empty).then(|| self.queued_since.unwrap_or(now));
    }

    pub fn is_queued(&self) -> bool {
        self.queued_since.is_some()
    }

    pub fn has_backlog(&self) -> bool {
        self.has_backlog
    }

    pub fn is_backlogged(&self, now: Micros) -> bool {
        self.has_backlog || now < self.backlogged_until
    }

    /// A flow that is not backlogged is bulk only for its excess over the low rate. The burst that
    /// follows a stall therefore drains, however many downloads compete with it.
    pub fn is_bulk(&self, now: Micros) -> bool {
        self.is_backlogged(now) || self.service_drain_time > now + BURST_DURATION
    }

    /// An earlier deadline means less recent traffic. Arrivals postpone it only up to a bound.
    pub fn compute_deadline(&self, waiting_since: Micros) -> Micros {
        self.arrival_drain_time
            .max(self.service_drain_time)
            .min(waiting_since + BURST_DURATION)
    }
}

fn compute_duration(byte_count: usize, bytes_per_second: u64) -> Micros {
    byte_count as u64 * 1_000_000 / bytes_per_second
}

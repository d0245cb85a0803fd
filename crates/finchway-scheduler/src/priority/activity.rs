//! Classifies a flow by its recent behaviour. `journal/priority.md` explains the constants.

use finchway_protocol::frame::Demand;

use super::{Micros, ShareLimit};

/// 256 kbit/s with a quarter of slack, because earlier hops compress a flow's timing.
pub const LOW_RATE_BYTES_PER_SECOND: u64 = 40_000;

/// The low-rate bucket's depth: a 16 KiB burst with its cell overhead, at the rate above.
pub(super) const BURST_DURATION: Micros = 512_000;

/// From about 6 KB, a burst is interactive only while few others are; see [`ShareLimit`].
const LARGE_BURST_DURATION: Micros = 150_000;

/// A flow stays bulk this long after the last sign of it, so that its class does not oscillate.
const BULK_HOLD: Micros = 300_000;

/// A low-rate flow whose queue has not emptied for this long takes turns with others like it,
/// behind fresh bursts. It does not become bulk: among enough downloads it could never catch up.
const STANDING_DURATION: Micros = 100_000;

/// A transfer has `2^MAX_COST_SHIFT` times the weight of a long download for this long, which
/// covers a page load. The weight then halves every `COST_DOUBLING_DURATION`.
const SHORT_TRANSFER_DURATION: Micros = 2_000_000;
const COST_DOUBLING_DURATION: Micros = 125_000;
const MAX_COST_SHIFT: u64 = 8;
const SUSTAINED_DURATION: Micros =
    SHORT_TRANSFER_DURATION + MAX_COST_SHIFT * COST_DOUBLING_DURATION;
const MAX_BULK_DURATION: Micros = 5_000_000;

/// This much of a transfer has that weight even if short transfers exceed their share.
const FIRST_TRANSFER_BYTES: usize = 64 * 1024;

/// Bytes served at the low rate earn as many bulk bytes at no cost, so a backlog from a stall or a
/// surge clears even if the fair share is below the flow's rate. The start of a download earns none.
const MIN_EARNED_BYTES: usize = 32 * 1024;
const MAX_EARNED_BYTES: usize = MIN_EARNED_BYTES + 128 * 1024;

/// Time outside the bulk class cancels time inside it at this ratio.
const RECOVERY_FACTOR: u64 = 2;

/// With this unit, virtual time overflows after 57 years at 10 Gbit/s.
const COST_UNIT_BYTES: usize = 64;

/// Tor's `CircuitPriorityHalflifeMsec`, for the `kist` baseline.
const DECAYED_COUNT_HALF_LIFE: Micros = 30_000_000;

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
    /// When the leaky bucket of arrivals will be empty. Earlier means less recent traffic.
    drain_time: Micros,
    /// The same for served bytes.
    service_drain_time: Micros,
    bulk_until: Micros,
    /// When the queue last became non-empty.
    queued_since: Option<Micros>,
    standing_deadline: Option<Micros>,
    /// The flow was bulk, and its queue has not emptied since.
    has_bulk_backlog: bool,
    /// Recent time in the bulk class, as of `updated_at`.
    bulk_duration: Micros,
    /// Bytes served as bulk since `bulk_duration` was last zero.
    bulk_bytes: usize,
    /// Bytes served outside the bulk class, less those served in it at no cost.
    earned_bytes: usize,
    updated_at: Micros,
    /// log2 of the sent bytes, each scaled by `2^(time / half-life)`, so that it needs no decay.
    log_decayed_count: f64,
}

impl Activity {
    pub fn record_arrival(
        &mut self,
        byte_count: usize,
        source: Source,
        large_bursts: &mut ShareLimit,
        now: Micros,
    ) {
        self.update_bulk_duration(now);
        let drain_time = self.drain_time.max(now) + compute_low_rate_duration(byte_count);
        self.drain_time = drain_time.min(now + BURST_DURATION);
        let is_large_burst = drain_time > now + LARGE_BURST_DURATION && !self.is_backlogged(now);
        let is_backlogged = match source {
            Source::Local => {
                // TCP holds arrivals to the service rate, so a queue that outlasts the low rate's
                // allowance may never overflow the bucket of arrivals.
                drain_time > self.drain_time
                    || (self.queued_since.is_some() && self.has_excess_service(now))
                    || (is_large_burst && !large_bursts.admit_bytes(byte_count, now))
            }
            Source::Declared(demand) => demand != Demand::Low,
        };
        if source == Source::Declared(Demand::Sustained) {
            self.bulk_duration = self.bulk_duration.max(SUSTAINED_DURATION);
        }
        if is_backlogged {
            self.bulk_until = now + BULK_HOLD;
        }
        self.has_bulk_backlog =
            now < self.bulk_until || (self.has_bulk_backlog && source == Source::Local);
        self.queued_since.get_or_insert(now);
    }

    pub fn record_service(&mut self, byte_count: usize, is_empty: bool, now: Micros) {
        self.update_bulk_duration(now);
        if !self.is_bulk(now) {
            self.earned_bytes = (self.earned_bytes + byte_count).min(MAX_EARNED_BYTES);
        }
        self.service_drain_time = (self.service_drain_time.max(now)
            + compute_low_rate_duration(byte_count))
        .min(now + BURST_DURATION + BULK_HOLD);
        if is_empty {
            self.queued_since = None;
            self.has_bulk_backlog = false;
            self.standing_deadline = None;
        } else if now >= *self.queued_since.get_or_insert(now) + STANDING_DURATION {
            self.standing_deadline = Some(now + BURST_DURATION / 2);
        }
    }

    /// A flow that is not backlogged is bulk only for its excess over the low rate. The burst that
    /// follows a stall therefore drains, however many downloads compete with it.
    pub fn is_bulk(&self, now: Micros) -> bool {
        self.is_backlogged(now) || self.has_excess_service(now)
    }

    fn has_excess_service(&self, now: Micros) -> bool {
        self.service_drain_time > now + BURST_DURATION
    }

    pub fn get_demand(&self, now: Micros) -> Demand {
        if !self.is_backlogged(now) {
            Demand::Low
        } else if self.bulk_duration < SUSTAINED_DURATION {
            Demand::Backlogged
        } else {
            Demand::Sustained
        }
    }

    fn is_backlogged(&self, now: Micros) -> bool {
        self.has_bulk_backlog || now < self.bulk_until
    }

    pub fn get_deadline(&self) -> Micros {
        // Later arrivals must not postpone the oldest byte for ever.
        let latest = self
            .queued_since
            .map_or(Micros::MAX, |since| since + BURST_DURATION);
        self.standing_deadline
            .unwrap_or(self.drain_time.min(latest))
    }

    /// Returns the virtual time that `byte_count` bytes of this flow consume.
    pub fn charge_bulk_service(
        &mut self,
        byte_count: usize,
        short_transfers: &mut ShareLimit,
        now: Micros,
    ) -> u64 {
        if self.earned_bytes >= MIN_EARNED_BYTES + byte_count {
            self.earned_bytes -= byte_count;
            return 0;
        }
        let excess = self.bulk_duration.saturating_sub(SHORT_TRANSFER_DURATION);
        let shift = MAX_COST_SHIFT.saturating_sub(excess / COST_DOUBLING_DURATION);
        self.bulk_bytes = self.bulk_bytes.saturating_add(byte_count);
        let is_preferred = shift > 0
            && (short_transfers.admit_bytes(byte_count, now)
                || self.bulk_bytes <= FIRST_TRANSFER_BYTES);
        compute_full_cost(byte_count) >> if is_preferred { shift } else { 0 }
    }

    pub fn add_to_decayed_count(&mut self, byte_count: usize, now: Micros) {
        let half_lives = now as f64 / DECAYED_COUNT_HALF_LIFE as f64;
        let count = (self.log_decayed_count - half_lives).exp2() + byte_count as f64;
        self.log_decayed_count = count.max(1.0).log2() + half_lives;
    }

    pub fn get_decayed_count_key(&self) -> u64 {
        (self.log_decayed_count * f64::from(u32::MAX)) as u64
    }

    fn update_bulk_duration(&mut self, now: Micros) {
        let elapsed = now.saturating_sub(self.updated_at);
        let elapsed_as_bulk = if self.has_bulk_backlog {
            elapsed
        } else {
            let excess_until = self.service_drain_time.saturating_sub(BURST_DURATION);
            self.bulk_until
                .max(excess_until)
                .saturating_sub(self.updated_at)
                .min(elapsed)
        };
        self.bulk_duration = (self.bulk_duration + elapsed_as_bulk)
            .min(MAX_BULK_DURATION)
            .saturating_sub(RECOVERY_FACTOR * (elapsed - elapsed_as_bulk));
        if self.bulk_duration == 0 {
            self.bulk_bytes = 0;
        }
        self.updated_at += elapsed;
    }
}

fn compute_low_rate_duration(byte_count: usize) -> Micros {
    byte_count as u64 * 1_000_000 / LOW_RATE_BYTES_PER_SECOND
}

/// The inverse of [`compute_full_cost`].
pub(super) fn convert_cost_to_bytes(cost: u64) -> u64 {
    (cost >> MAX_COST_SHIFT) * COST_UNIT_BYTES as u64
}

/// Returns the virtual time that `byte_count` bytes of a long download consume.
pub(super) fn compute_full_cost(byte_count: usize) -> u64 {
    (byte_count.div_ceil(COST_UNIT_BYTES).min(u32::MAX as usize) as u64) << MAX_COST_SHIFT
}

//! Byte credit with a self-tuning window, for one hop of a circuit or for one stream.
//!
//! The window is its initial size plus a multiple of what the receiver drained within about one
//! round trip. While credit is the limit, that multiplies the window every round trip. When the
//! receiver's queue stands, the drain rate is the limit and the window follows it down.

use std::{
    ops::RangeInclusive,
    time::{Duration, Instant},
};

use crate::{ProtocolError, cell::CellSize};

/// A circuit's initial window on each hop.
///
/// A grant is due after 3/8 of a window, so a 16 KiB burst and its overhead never wait for credit.
pub const CIRCUIT_WINDOW: u32 = 32 * 1024;

/// No window exceeds this: 100 Mbit/s over more than two seconds.
pub const MAX_WINDOW: u32 = 32 * 1024 * 1024;

/// A sender returns credit above the initial window after this time without sending.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(2);

/// Window bytes per byte drained within one round trip.
const WINDOW_GAIN: f32 = 3.0;

/// A 16 KiB burst in cells. It fits the initial window and does not enlarge it: the sender would only
/// return the surplus, at the cost of a write.
const LOW_RATE_BURST_BYTES: f32 = 18.0 * 1024.0;

/// The round trip is extended by a multiple of the longest recent wait for data, up to one loss
/// recovery. Both cells and grants are lost, and a stall on one hop must not idle the other hops.
const STALL_GAIN: f32 = 2.0;
/// The time that a loss recovery takes beyond one round trip.
const LOSS_DETECTION_DELAY: Duration = Duration::from_millis(50);
const STALL_TIME_CONSTANT: Duration = Duration::from_secs(5);

/// A sender can release all its unused credit at once. Paced grants therefore leave it at most this
/// multiple of one round trip's bytes, plus one step or a few cells.
const PACED_CREDIT_GAIN: f32 = 1.5;
const MIN_PACED_CREDIT: usize = 2 * MIN_PACED_STEP;

/// The smallest `step` of [`ReceiveWindow::take_paced_grant`].
pub const MIN_PACED_STEP: usize = 2 * CellSize::Large.to_bytes();

/// The receiver stops reserving memory for credit that is neither used nor returned in this time,
/// so that a peer cannot hold the memory budget with idle circuits.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(10);

/// The sender's side.
#[derive(Debug)]
pub struct SendCredit {
    initial_window: u32,
    available: u32,
    last_used_at: Instant,
}

impl SendCredit {
    pub fn new(initial_window: u32, now: Instant) -> Self {
        Self {
            initial_window,
            available: initial_window,
            last_used_at: now,
        }
    }

    pub fn get_available(&self) -> usize {
        self.available as usize
    }

    pub fn set_available(&mut self, byte_count: u32) {
        self.available = byte_count.min(MAX_WINDOW);
    }

    pub fn add_grant(&mut self, byte_count: u32) {
        self.set_available(self.available.saturating_add(byte_count));
    }

    /// # Panics
    ///
    /// If `byte_count` exceeds [`Self::get_available`].
    pub fn record_sent(&mut self, byte_count: usize, now: Instant) {
        self.available = subtract_credit(self.available, byte_count).expect("credit was checked");
        self.last_used_at = now;
    }

    pub fn get_idle_duration(&self, now: Instant) -> Duration {
        now.duration_since(self.last_used_at)
    }

    /// Removes and returns the credit above the initial window, if the sender has been idle.
    pub fn take_idle_credit(&mut self, now: Instant) -> Option<u32> {
        let surplus = self.available.saturating_sub(self.initial_window);
        if surplus == 0 || self.get_idle_duration(now) < IDLE_TIMEOUT {
            return None;
        }
        self.available -= surplus;
        Some(surplus)
    }
}

/// The receiver's side.
#[derive(Debug)]
pub struct ReceiveWindow {
    initial_window: u32,
    /// Bytes that the sender may still send, or has in flight.
    outstanding: u32,
    /// Bytes received and not yet drained.
    queued: u32,
    /// Drained bytes, decayed with the round trip as time constant.
    recently_drained: f32,
    last_drained_at: Instant,
    /// The latest drain emptied the queue.
    is_starved: bool,
    /// The longest recent wait for data, in seconds.
    stall_seconds: f32,
    /// Lowers the grant threshold by up to a quarter. Fair queueing drains equal circuits in step, so
    /// with equal thresholds all their grants, and the bursts that follow, would coincide.
    dither: Option<u8>,
}

impl ReceiveWindow {
    pub fn new(initial_window: u32, now: Instant) -> Self {
        Self {
            initial_window,
            outstanding: initial_window,
            queued: 0,
            recently_drained: 0.0,
            last_drained_at: now,
            is_starved: false,
            stall_seconds: 0.0,
            dither: None,
        }
    }

    pub fn get_outstanding_credit(&self) -> u32 {
        self.outstanding
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.queued as usize
    }

    pub fn record_received(&mut self, byte_count: usize) -> Result<(), ProtocolError> {
        let remaining = subtract_credit(self.outstanding, byte_count)?;
        self.queued += self.outstanding - remaining;
        self.outstanding = remaining;
        Ok(())
    }

    pub fn record_returned(&mut self, byte_count: u32) -> Result<(), ProtocolError> {
        self.outstanding = subtract_credit(self.outstanding, byte_count as usize)?;
        self.recently_drained = 0.0;
        Ok(())
    }

    /// Records that `byte_count` received bytes have left the receiver's memory.
    pub fn record_drained(&mut self, byte_count: usize, round_trip: Duration, now: Instant) {
        self.queued = subtract_credit(self.queued, byte_count).expect("the bytes were received");
        let elapsed = now.duration_since(self.last_drained_at);
        self.dither.get_or_insert(elapsed.subsec_nanos() as u8);
        let retained = self.stall_seconds / (1.0 + elapsed.div_duration_f32(STALL_TIME_CONSTANT));
        // Time spent behind other circuits needs no larger window, which would only hold memory.
        let was_starved = std::mem::replace(&mut self.is_starved, self.queued == 0);
        let stall = u32::from(was_starved) * elapsed.min(round_trip + LOSS_DETECTION_DELAY);
        self.stall_seconds = retained.max(stall.as_secs_f32());
        let decay = (-elapsed.as_secs_f32() / self.compute_horizon_seconds(round_trip)).exp();
        self.recently_drained = self.recently_drained * decay + byte_count as f32;
        self.last_drained_at = now;
    }

    /// Returns the grant that is due, if any. Small grants are deferred, as each costs a write.
    ///
    /// `spare_memory` bounds the growth of [`Self::get_reserved_bytes`].
    pub fn take_grant(&mut self, spare_memory: usize) -> Option<u32> {
        let window = self.compute_window(spare_memory);
        self.take_room(window, self.compute_threshold(window)..=usize::MAX)
    }

    /// Like [`Self::take_grant`], for a receiver whose link cannot absorb bursts: the grant is at
    /// most `step` bytes, and the sender keeps little unused credit.
    pub fn take_paced_grant(
        &mut self,
        spare_memory: usize,
        round_trip: Duration,
        step: usize,
    ) -> Option<u32> {
        let window = if self.has_slow_queue() {
            self.initial_window
        } else {
            self.compute_window(spare_memory)
        };
        let rate = self.recently_drained / self.compute_horizon_seconds(round_trip);
        let needed_credit = (PACED_CREDIT_GAIN * rate * round_trip.as_secs_f32()) as usize;
        let max_window = needed_credit + step.max(MIN_PACED_CREDIT) + self.queued as usize;
        let window = max_window.min(window as usize) as u32;
        let threshold = (step / 4)
            .max(CellSize::Large.to_bytes())
            .min(self.compute_threshold(window));
        self.take_room(window, threshold..=step)
    }

    /// Returns the grant, if any, that an idle sender needs for a low-rate burst after paced grants.
    pub fn take_idle_grant(&mut self, now: Instant) -> Option<u32> {
        if now.duration_since(self.last_drained_at) < IDLE_TIMEOUT / 2 {
            return None;
        }
        self.take_room(
            self.initial_window,
            self.compute_threshold(self.initial_window)..=usize::MAX,
        )
    }

    pub fn has_standing_queue(&self) -> bool {
        self.queued > self.initial_window / 4
    }

    /// Returns whether a queue stands, and drains so slowly that the initial window keeps it filled.
    pub fn has_slow_queue(&self) -> bool {
        self.has_standing_queue() && (self.recently_drained as u32) < self.initial_window / 3
    }

    /// Returns the outstanding credit that memory must back. Initial windows are overcommitted.
    pub fn get_reserved_bytes(&self, now: Instant) -> usize {
        let reserved = self.outstanding.saturating_sub(self.initial_window);
        if reserved == 0 || now.duration_since(self.last_drained_at) >= RESERVATION_TIMEOUT {
            return 0;
        }
        reserved as usize
    }

    /// Returns the time constant of `recently_drained`.
    fn compute_horizon_seconds(&self, round_trip: Duration) -> f32 {
        round_trip.max(Duration::from_micros(1)).as_secs_f32() + STALL_GAIN * self.stall_seconds
    }

    fn compute_window(&self, spare_memory: usize) -> u32 {
        let affordable = (self.outstanding + self.queued)
            .max(self.initial_window)
            .saturating_add(u32::try_from(spare_memory).unwrap_or(u32::MAX));
        let is_low_rate = self.recently_drained + self.queued as f32 <= LOW_RATE_BURST_BYTES;
        let growth = if is_low_rate {
            0.0
        } else {
            WINDOW_GAIN * self.recently_drained
        };
        (growth as u32)
            .saturating_add(self.initial_window)
            .min(affordable)
            .min(MAX_WINDOW)
    }

    /// Returns the size from which a grant is worth a write.
    fn compute_threshold(&self, window: u32) -> usize {
        let threshold = (self.initial_window / 8 * 3).max(window / 4);
        (threshold - threshold / 1024 * u32::from(self.dither.unwrap_or(0))) as usize
    }

    /// Grants the largest of `sizes` that fits into `window`.
    fn take_room(&mut self, window: u32, sizes: RangeInclusive<usize>) -> Option<u32> {
        let room = window.saturating_sub(self.outstanding + self.queued) as usize;
        let grant = (room >= *sizes.start()).then_some(room.min(*sizes.end()) as u32)?;
        self.outstanding += grant;
        Some(grant)
    }
}

fn subtract_credit(credit: u32, byte_count: usize) -> Result<u32, ProtocolError> {
    u32::try_from(byte_count)
        .ok()
        .and_then(|byte_count| credit.checked_sub(byte_count))
        .ok_or(ProtocolError::CreditExceeded {
            byte_count: byte_count as u64,
            credit: credit.into(),
        })
}

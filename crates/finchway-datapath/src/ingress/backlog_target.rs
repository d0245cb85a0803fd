//! How many bytes a stream takes from its socket after its circuit or its reader has slowed down.
//!
//! A backlog that only drains blocks the socket's peer for as long as that takes, and the peer's send
//! timeout then ends the transfer. So the peer may replace nearly all that the circuit takes. A reader
//! with a large buffer also frees megabytes at once, and a bounded read-ahead covers the time between.

use std::time::{Duration, Instant};

use super::{receive_buffer::FIRST_WINDOW_BYTES, stream_input::STARVED_BYTES};
use crate::memory::MemoryPressure;

/// A stream is stalled once its backlog has kept it from taking input for this long.
const STALL_DURATION: Duration = Duration::from_secs(3);

/// The least windows replace a backlog of this size anyway.
const ORDINARY_BACKLOG_BYTES: usize = 2 * FIRST_WINDOW_BYTES;

/// In bytes per second. Linux wakes a writer when a third of its send buffer is free, which is by
/// default up to 1.4 MB, or 35 s at this rate.
const READ_AHEAD_RATE: f64 = 40_000.0;

/// Two steps of a reader's window, each of which is a sixteenth of a buffer of up to 32 MiB.
const MAX_READ_AHEAD_BYTES: usize = 4 << 20;

/// Only a long transfer has enlarged its reader's buffer, so the read-ahead is at most this part of it.
const READ_AHEAD_DIVISOR: usize = 12;

/// A reader whose stream has moved this much since it stalled is slow, and has not stopped.
const MIN_DRAINED_BYTES: usize = 256 << 10;

#[derive(Debug, Default)]
pub(super) struct BacklogTarget {
    byte_count: usize,
    /// By how much the backlog may exceed `byte_count`, at [`READ_AHEAD_RATE`].
    read_ahead_bytes: usize,
    /// By how much it did after the latest input.
    excess_bytes: usize,
    /// The time of the latest turn or input.
    active_at: Option<Instant>,
    /// Input has had [`READ_AHEAD_RATE`] until this time.
    served_until: Option<Instant>,
    /// The backlog after the latest input, or 0 if only the target has admitted that input.
    latest_bytes: usize,
    /// Only the target has caused the latest turn.
    is_refilling: bool,
    /// The stream has stalled since it last ran out of data.
    has_stalled: bool,
    /// What the circuit has taken while `has_stalled`.
    drained_bytes: usize,
    /// The backlog after the latest call.
    previous_backlog_bytes: usize,
    pub memory_pressure: MemoryPressure,
}

impl BacklogTarget {
    /// Returns by how much `backlog_bytes` is below the target. Call whenever the circuit has taken bytes.
    pub fn update_deficit(&mut self, backlog_bytes: usize, now: Instant) -> usize {
        self.detect_stall(backlog_bytes, now);
        let reads_ahead =
            self.has_stalled && self.allows_read_ahead() && has_elapsed(self.served_until, now);
        (self.byte_count + usize::from(reads_ahead) * self.read_ahead_bytes)
            .saturating_sub(backlog_bytes)
    }

    /// The stream takes `byte_count` bytes while `backlog_bytes` wait for the circuit.
    pub fn record_input(&mut self, byte_count: usize, backlog_bytes: usize, now: Instant) {
        self.detect_stall(backlog_bytes, now);
        self.has_stalled &= backlog_bytes >= STARVED_BYTES;
        let shrink_bytes = match self.memory_pressure {
            MemoryPressure::High => byte_count / 16,
            _ => byte_count / 64,
        };
        let total_bytes = backlog_bytes + byte_count;
        self.previous_backlog_bytes = total_bytes;
        if self.is_refilling && !self.allows_read_ahead() {
            // What has been read ahead must not drain at once either.
            self.byte_count += std::mem::take(&mut self.excess_bytes);
        } else {
            self.excess_bytes =
                usize::from(self.is_refilling) * total_bytes.saturating_sub(self.byte_count);
        }
        self.read_ahead_bytes =
            (self.read_ahead_bytes + byte_count / READ_AHEAD_DIVISOR).min(MAX_READ_AHEAD_BYTES);
        self.byte_count = self.byte_count.saturating_sub(shrink_bytes);
        // A turn rounds its window up, which must not raise the target.
        self.latest_bytes = usize::from(!self.is_refilling) * total_bytes;
        let lateness = (now - self.served_until.unwrap_or(now))
            .min(2 * STALL_DURATION)
            .saturating_sub(Duration::from_secs_f64(byte_count as f64 / READ_AHEAD_RATE));
        (self.active_at, self.served_until) = (Some(now), Some(now - lateness));
    }

    pub fn record_turn(&mut self, is_refilling: bool, now: Instant) {
        (self.is_refilling, self.active_at) = (is_refilling, Some(now));
    }

    /// A stopped reader would keep the memory, and so bring the eviction of stalled streams closer.
    fn allows_read_ahead(&self) -> bool {
        match self.memory_pressure {
            MemoryPressure::Low => true,
            MemoryPressure::Moderate => self.drained_bytes >= MIN_DRAINED_BYTES,
            MemoryPressure::High => false,
        }
    }

    fn detect_stall(&mut self, backlog_bytes: usize, now: Instant) {
        let previous_bytes = std::mem::replace(&mut self.previous_backlog_bytes, backlog_bytes);
        self.drained_bytes = usize::from(self.has_stalled)
            * (self.drained_bytes).saturating_add(previous_bytes.saturating_sub(backlog_bytes));
        if !has_elapsed(self.active_at, now) {
            return;
        }
        self.has_stalled = backlog_bytes > 0;
        if !self.has_stalled {
            (self.byte_count, self.latest_bytes) = (0, 0);
        } else if self.latest_bytes > ORDINARY_BACKLOG_BYTES {
            self.byte_count = self.byte_count.max(self.latest_bytes);
        }
    }
}

/// Returns whether [`STALL_DURATION`] has passed since `time`.
fn has_elapsed(time: Option<Instant>, now: Instant) -> bool {
    time.is_some_and(|time| now - time >= STALL_DURATION)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the input in each second after the reader of a transfer of `transfer_bytes` has stopped.
    fn measure_read_ahead(transfer_bytes: usize, memory_pressure: MemoryPressure) -> Vec<usize> {
        measure_input_after_step(transfer_bytes, memory_pressure, 0)
    }

    /// As [`measure_read_ahead`], but the reader takes `step_bytes` once more after 4 s.
    fn measure_input_after_step(
        transfer_bytes: usize,
        memory_pressure: MemoryPressure,
        step_bytes: usize,
    ) -> Vec<usize> {
        let mut target = BacklogTarget {
            memory_pressure,
            ..BacklogTarget::default()
        };
        let (started_at, mut backlog_bytes) = (Instant::now(), 50_000 + step_bytes);
        (0..transfer_bytes / 50_000).for_each(|_| target.record_input(50_000, 0, started_at));
        Vec::from_iter((0..200).map(|seconds| {
            backlog_bytes -= usize::from(seconds == 4) * step_bytes;
            let (now, previous_bytes) = (started_at + Duration::from_secs(seconds), backlog_bytes);
            while target.update_deficit(backlog_bytes, now) >= 4000 {
                target.record_turn(true, now);
                target.record_input(5000, backlog_bytes, now);
                backlog_bytes += 5000;
            }
            backlog_bytes - previous_bytes
        }))
    }

    /// Asserts that a third of the writer's send buffer becomes free every 40 s.
    fn check_writer_is_woken(memory_pressure: MemoryPressure, step_bytes: usize) {
        let input = measure_input_after_step(100_000_000, memory_pressure, step_bytes);
        for seconds in input[..100].windows(40) {
            assert!(
                seconds.iter().sum::<usize>() > 1_400_000,
                "the writer stayed blocked: {input:?}"
            );
        }
        assert!(input.iter().sum::<usize>() < MAX_READ_AHEAD_BYTES + 5000);
    }

    #[test]
    fn a_writer_is_woken_between_two_steps_of_its_readers_window() {
        check_writer_is_woken(MemoryPressure::Low, 0);
    }

    #[test]
    fn a_writer_is_woken_under_memory_pressure_once_its_reader_has_progressed() {
        check_writer_is_woken(MemoryPressure::Moderate, 300_000);
    }

    /// Known issue: nothing is read ahead before a reader's first step once 60% of the memory for windows is used.
    #[test]
    #[should_panic(expected = "the writer stayed blocked")]
    fn a_writer_is_woken_under_memory_pressure_too() {
        check_writer_is_woken(MemoryPressure::Moderate, 0);
    }

    #[test]
    fn little_is_read_ahead_for_a_short_transfer_and_nothing_without_memory() {
        let sum_input = |input: Vec<usize>| input.into_iter().sum::<usize>();
        assert!(sum_input(measure_read_ahead(500_000, MemoryPressure::Low)) < 50_000);
        for pressure in [MemoryPressure::Moderate, MemoryPressure::High] {
            assert_eq!(sum_input(measure_read_ahead(100_000_000, pressure)), 0);
        }
    }
}

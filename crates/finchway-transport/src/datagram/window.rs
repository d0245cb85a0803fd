//! Limits a flow's unacknowledged bytes, so that they form only a short queue in the circuit.

use std::{io, time::Duration};

use tokio::time::Instant;

/// The window is the delivery rate times the minimum round trip plus this, plus [`EXTRA_BYTES`].
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(50);

/// Covers the bytes for which the peer delays its acknowledgement, and lets the window grow.
const EXTRA_BYTES: u64 = 4 * 1024;
const MIN_WINDOW_BYTES: u64 = 8 * 1024;

/// 10 Mbit/s at a round trip of 150 ms.
const MAX_WINDOW_BYTES: u64 = 256 * 1024;

/// A move may lead to a longer circuit, so a flow that drops datagrams measures again after this.
const MIN_ROUND_TRIP_LIFETIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct SendWindow {
    sent_bytes: u64,
    acknowledged_bytes: u64,
    dropped_bytes: u64,
    /// [`MIN_WINDOW_BYTES`] applies if this is less.
    window_bytes: u64,
    /// The one record that is being timed.
    sample: Option<Sample>,
    /// With the time of its measurement.
    min_round_trip: Option<(Duration, Instant)>,
    progress_time: Option<Instant>,
}

struct Sample {
    send_time: Instant,
    end_offset: u64,
    /// `acknowledged_bytes` at `send_time`.
    start_offset: u64,
}

impl SendWindow {
    /// Counts `byte_count` as sent if the window has room for it.
    pub fn try_send(&mut self, byte_count: usize, now: Instant) -> bool {
        let end_offset = self.sent_bytes + byte_count as u64;
        if end_offset - self.acknowledged_bytes > self.window_bytes.max(MIN_WINDOW_BYTES) {
            return false;
        }
        self.sent_bytes = end_offset;
        self.progress_time.get_or_insert(now);
        self.sample.get_or_insert(Sample {
            send_time: now,
            end_offset,
            start_offset: self.acknowledged_bytes,
        });
        true
    }

    pub fn record_drop(&mut self, byte_count: usize, now: Instant) {
        self.dropped_bytes += byte_count as u64;
        let is_expired = |(_, time): &mut (_, Instant)| now - *time > MIN_ROUND_TRIP_LIFETIME;
        if self.min_round_trip.take_if(is_expired).is_some() {
            // The next sample must not include this flow's own queue.
            self.window_bytes /= 2;
            self.sample = None;
        }
    }

    pub fn record_acknowledgement(&mut self, offset: u64, now: Instant) -> io::Result<()> {
        if offset <= self.acknowledged_bytes || offset > self.sent_bytes {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                format!(
                    "an acknowledgement has the offset {offset}, expected more than {} and at most {}",
                    self.acknowledged_bytes, self.sent_bytes
                ),
            ));
        }
        self.acknowledged_bytes = offset;
        self.progress_time = (offset < self.sent_bytes).then_some(now);
        let Some(sample) = self.sample.take_if(|sample| sample.end_offset <= offset) else {
            return Ok(());
        };
        let round_trip = now - sample.send_time;
        let minimum = (self.min_round_trip).filter(|(minimum, _)| *minimum < round_trip);
        let (min_round_trip, _) =
            *(self.min_round_trip).insert(minimum.unwrap_or((round_trip, now)));
        let ratio = (min_round_trip + TARGET_QUEUE_DELAY).div_duration_f64(round_trip);
        let delivered_bytes = (offset - sample.start_offset) as f64;
        let limit = (delivered_bytes * ratio.min(2.0)) as u64 + EXTRA_BYTES;
        // Without a queue, a low delivery rate says only that the application sends little.
        let floor = if ratio >= 1.0 { self.window_bytes } else { 0 };
        self.window_bytes = limit.clamp(floor, MAX_WINDOW_BYTES);
        Ok(())
    }

    /// Returns since when bytes have been unacknowledged without any acknowledgement.
    pub fn get_progress_time(&self) -> Option<Instant> {
        self.progress_time
    }

    /// Returns the sent and the dropped bytes.
    pub fn get_byte_counts(&self) -> (u64, u64) {
        (self.sent_bytes, self.dropped_bytes)
    }
}

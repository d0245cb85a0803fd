//! The interval after a measurement in which the queue's bytes are withheld.

use super::{history::Point, queue_model::Fit};

const MAX_DURATION: f64 = 1.0;
/// The short queue of a pulse raises the rate, and that of a single link lowers it, by at most this.
pub(super) const MAX_UNCERTAIN_RATIO: f64 = 1.3;

#[derive(Clone, Copy, Debug)]
pub(super) struct Drain {
    pub started_at: f64,
    pub previous_rate: f64,
    pub was_probing: bool,
    pub fit: Fit,
    /// The fit at `started_at`, before later samples refined it.
    pub first_fit: Fit,
    /// Delay that has lasted for seconds. Only on a line without a capacity is it withheld too.
    pub foreign_delay: f64,
    pub has_capacity: bool,
}

impl Drain {
    /// Returns whether `point` was written before the queue was empty.
    pub fn includes_write(&self, point: Point) -> bool {
        let Fit { last, rate, .. } = self.fit;
        let empty_at = last.get_departure()
            - f64::from(self.has_capacity) * self.foreign_delay.min(self.fit.base_delay)
            + crate::TICK.as_secs_f64()
            + (point.charged_bytes - last.charged_bytes) / rate.min(self.previous_rate);
        point.sent_at <= empty_at.clamp(self.started_at, self.started_at + MAX_DURATION)
    }

    /// Returns whether the drain ended at `next` because the queue was empty.
    pub fn is_complete(&self, next: Point) -> bool {
        next.sent_at < self.started_at + MAX_DURATION
    }

    /// Only a pulse exceeds the rate.
    pub fn get_measured_rate(&self) -> f64 {
        (self.fit.rate).min(
            self.previous_rate
                * if self.was_probing {
                    MAX_UNCERTAIN_RATIO
                } else {
                    1.0
                },
        )
    }
}

//! Padding that tests an uplink beside low-rate traffic, without a burst and without a lasting queue.

use std::{mem, time::Duration};

use finchway_protocol::cell::CellSize;
use tokio::time::{Instant, sleep};

use crate::server::Hop;

/// The steps go to this many links in turn.
const MAX_LINK_COUNT: usize = 32;

/// A ramp rises linearly, so that the estimator finds a queue while it is short. It then holds its rate.
const RISE_SECONDS: f64 = 2.0;
/// Low-rate writes pass a drain, so they keep a queue for long. A ramp pauses at this much more than its initial delay.
const MAX_ADDED_DELAY: Duration = Duration::from_millis(3);
/// The cells of one step leave as a burst.
const RAMP_STEP_INTERVAL: Duration = Duration::from_millis(2);
/// A link drops the cells that still wait this long after its latest step.
const RAMP_CELL_TIMEOUT: Duration = Duration::from_millis(200);

/// Sends padding that rises to `rate` bytes per second, however fast the pacer is, while `may_continue`.
pub async fn send_padding_ramp(hop: &impl Hop, rate: u64, mut may_continue: impl FnMut() -> bool) {
    let uplink = hop.get_server().data_path.get_uplink();
    let links = hop.list_relay_links(MAX_LINK_COUNT);
    let mut links = links.iter().cycle();
    let mut ramp = Ramp::new(rate, uplink.get_delay());
    let started_at = Instant::now();
    while may_continue() {
        if let cell_count @ 1.. = ramp.take_cells(started_at.elapsed(), uplink.get_delay())
            && let Some(link) = links.next()
        {
            link.send_padding_cells(RAMP_CELL_TIMEOUT, cell_count);
        }
        sleep(RAMP_STEP_INTERVAL).await;
    }
}

struct Ramp {
    rate: f64,
    max_delay: Duration,
    /// Includes the cells that a delay has cancelled.
    cell_count: usize,
}

impl Ramp {
    fn new(rate: u64, initial_delay: Duration) -> Self {
        Self {
            rate: rate as f64,
            max_delay: initial_delay + MAX_ADDED_DELAY,
            cell_count: 0,
        }
    }

    /// Returns the number of cells to send at `elapsed`, when the uplink has a mean `delay`.
    fn take_cells(&mut self, elapsed: Duration, delay: Duration) -> usize {
        let seconds = elapsed.as_secs_f64();
        let rise_seconds = seconds.min(RISE_SECONDS);
        let byte_count =
            self.rate * (rise_seconds.powi(2) / (2.0 * RISE_SECONDS) + seconds - rise_seconds);
        let total_count = byte_count as usize / CellSize::Large.to_bytes();
        let due_count = total_count - mem::replace(&mut self.cell_count, total_count);
        if delay < self.max_delay { due_count } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ramp_rises_to_its_rate_and_cancels_the_cells_that_are_due_during_an_added_delay() {
        let mut ramp = Ramp::new(204_800, Duration::from_millis(10));
        let cell_counts =
            [(1, 10), (2, 10), (3, 11), (4, 15), (5, 10)].map(|(seconds, delay_ms)| {
                ramp.take_cells(
                    Duration::from_secs(seconds),
                    Duration::from_millis(delay_ms),
                )
            });
        assert_eq!(cell_counts, [25, 75, 100, 0, 100]);
    }
}

//! Tells queues at the downlinks of a few clients from one in their guard's uplink.
//!
//! A FIFO in the uplink delays the links to relays too. A queue per flow spares them, and so looks like
//! slow clients, unless many clients share it. Times are in seconds. See
//! `journal/bugs/n-slow-clients-lower-estimate.md`.

use std::collections::BTreeMap;

use super::history::Point;

/// A queue is that of a few clients if this many of their links have this share of its delay.
const MAX_CLIENT_COUNT: usize = 8;
const MIN_DELAY_SHARE: f64 = 0.9;
/// The total wait that a FIFO would have given the writes to relays, from which on their delays
/// confirm it, and from which on they refute it.
const MIN_CONFIRMING_DELAY: f64 = 0.002;
const MIN_REFUTING_DELAY: f64 = 0.01;
/// Writes to relays confirm a FIFO if they have this share of that wait.
const MIN_CONFIRMING_SHARE: f64 = 1.0 / 3.0;
/// A queue of a few clients is recent for this long.
const LIFETIME: f64 = 10.0;
/// Beside downloads, the writes to relays are too small for sampling by bytes.
const RELAY_SAMPLE_INTERVAL: f64 = 0.05;

#[derive(Debug, Default)]
pub(super) struct ClientQueueDetector {
    /// Links to relays may have no sample in a queue, so the latest result applies until the next.
    is_fifo_confirmed: bool,
    /// Zero unless the latest queue was that of a few clients.
    expires_at: f64,
    next_sample_at: f64,
}

impl ClientQueueDetector {
    /// Takes the `samples` of a queue in the order of their writes. Returns whether it may be at clients' downlinks.
    pub fn record_queue(&mut self, samples: &[Point], base_delay: f64, time: f64) -> bool {
        let (expected_delay, actual_delay) = sum_relay_delays(samples, base_delay);
        if actual_delay >= MIN_CONFIRMING_SHARE * expected_delay {
            if expected_delay >= MIN_CONFIRMING_DELAY {
                self.is_fifo_confirmed = true;
            }
        } else if expected_delay >= MIN_REFUTING_DELAY {
            self.is_fifo_confirmed = false;
        }
        let has_few_clients = is_queue_of_few_clients(samples, base_delay);
        self.expires_at = if has_few_clients {
            time + LIFETIME
        } else {
            0.0
        };
        has_few_clients && !self.is_fifo_confirmed
    }

    /// Returns whether a write to a relay at `time` must be timed, however small it is.
    pub fn claim_relay_sample(&mut self, time: f64) -> bool {
        let is_due = (self.next_sample_at..self.expires_at).contains(&time);
        if is_due {
            self.next_sample_at = time + RELAY_SAMPLE_INTERVAL;
        }
        is_due
    }
}

/// Returns the delay that a FIFO would have given the writes to relays, which is at least that of one
/// of the adjacent writes to clients, and their measured delay.
fn sum_relay_delays(samples: &[Point], base_delay: f64) -> (f64, f64) {
    let groups: Vec<_> =
        (samples.chunk_by(|left, right| left.is_to_client == right.is_to_client)).collect();
    let (mut expected_delay, mut actual_delay) = (0.0, 0.0);
    for window in groups.windows(3) {
        if let [[.., previous], relay_samples, [next, ..]] = window
            && previous.is_to_client
            && let delay = previous.delay.min(next.delay) - base_delay
            && delay > 0.0
        {
            expected_delay += delay * relay_samples.len() as f64;
            actual_delay += relay_samples.iter().map(|sample| sample.delay).sum::<f64>();
        }
    }
    (expected_delay, actual_delay)
}

fn is_queue_of_few_clients(samples: &[Point], base_delay: f64) -> bool {
    let (mut client_delays, mut total_delay) = (BTreeMap::<_, f64>::new(), 0.0);
    for sample in samples {
        let delay = (sample.delay - base_delay).max(0.0);
        total_delay += delay;
        if sample.is_to_client {
            *client_delays.entry(sample.link).or_default() += delay;
        }
    }
    let mut delays: Vec<_> = client_delays.into_values().collect();
    delays.sort_by(|left, right| right.total_cmp(left));
    delays.iter().take(MAX_CLIENT_COUNT).sum::<f64>() > MIN_DELAY_SHARE * total_delay
}

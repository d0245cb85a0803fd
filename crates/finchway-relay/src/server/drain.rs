//! A graceful stop: clients move their circuits, and the streams that end here finish.

use std::{
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::{Instant, interval, sleep};

use super::Server;

const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The end of the process resets its links, which discards unacknowledged frames. This allows for two
/// retransmissions of a teardown over a round trip of 100 ms.
const STOP_REPORT_DURATION: Duration = Duration::from_secs(1);
/// Clients have no other relay if they keep asking for this long while no circuit leaves. The end of the
/// process costs their streams only a resume, whereas the wait for its restart blocks every open.
const FUTILE_DRAIN_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Drain {
    /// `None` until the drain starts.
    deadline: Mutex<Option<Instant>>,
    /// A circuit has been refused since the latest poll.
    has_refused: AtomicBool,
}

impl Drain {
    pub fn get_remaining_time(&self) -> Option<Duration> {
        self.deadline
            .lock()
            .map(|deadline| deadline - Instant::now())
    }

    pub(super) fn record_refusal(&self) {
        self.has_refused.store(true, Ordering::Relaxed);
    }
}

impl Server {
    /// Asks clients to move, and waits until they have or until `shutdown_timeout`, which a reload
    /// can change in the meantime.
    pub async fn drain_circuits(&self, get_timeout: impl Fn() -> Duration) {
        let start_time = Instant::now();
        *self.drain.deadline.lock() = Some(start_time + get_timeout());
        let (mut lowest_count, mut first_refusal_time) = (usize::MAX, None);
        let mut poll_timer = interval(DRAIN_POLL_INTERVAL);
        while self.admission.get_circuit_count() > 0 || self.has_streams() {
            // Repeated for circuits that complete their handshake in the meantime.
            self.data_path.announce_shutdown();
            let shutdown_timeout = get_timeout();
            *self.drain.deadline.lock() = Some(start_time + shutdown_timeout);
            if start_time.elapsed() >= shutdown_timeout {
                let status = self.data_path.get_status();
                tracing::warn!(
                    "shutdown_timeout of {shutdown_timeout:?} has expired; resetting {} circuits and {} streams",
                    status.circuit_count,
                    status.stream_count,
                );
                return self.report_stop().await;
            }
            let circuit_count = self.admission.get_circuit_count();
            if circuit_count < lowest_count || self.has_streams() {
                (lowest_count, first_refusal_time) = (circuit_count, None);
            }
            if self.drain.has_refused.swap(false, Ordering::Relaxed)
                && first_refusal_time
                    .get_or_insert_with(Instant::now)
                    .elapsed()
                    >= FUTILE_DRAIN_TIMEOUT
            {
                return tracing::info!(
                    "stopping early, because {circuit_count} circuits cannot move"
                );
            }
            poll_timer.tick().await;
        }
    }

    /// A client cannot infer the stop if this node's address falls silent with its process.
    async fn report_stop(&self) {
        if !self.has_streams() {
            return;
        }
        let deadline = Instant::now() + STOP_REPORT_DURATION;
        while Instant::now() < deadline {
            // Repeated for the circuits on which clients try to resume in the meantime.
            self.data_path.report_stop();
            sleep(DRAIN_POLL_INTERVAL).await;
        }
    }
}

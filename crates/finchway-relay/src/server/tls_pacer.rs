//! Keeps TLS handshakes, which bypass the scheduler, from filling the uplink's FIFO.

use std::time::Duration;

use finchway_protocol::reason::RefusalReason;
use finchway_transport::Uplink;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::admission::{Holder, Pool};

/// What either side sends for one connection, with packet headers. Most is the ML-KEM key share.
const HANDSHAKE_WIRE_BYTES: usize = 2000;

/// By how much the packets of the accepting side exceed the ClientHello, whose key share they match.
const REPLY_EXCESS_BYTES: usize = 600;

/// The SYN-ACK, the ACK of the ClientHello, the alert and the RST.
const REFUSAL_WIRE_BYTES: usize = 280;

/// The share of the uplink that incoming handshakes may take.
const MAX_UPLINK_PERCENT: u64 = 40;

/// Handshakes per second. It keeps a node with a very low `bandwidth_rate` reachable.
const MIN_HANDSHAKE_RATE: u32 = 16;

/// Exceeds the timer resolution, so that a fast uplink's handshakes wait for no timer.
const MAX_PACING_ADVANCE: Duration = Duration::from_millis(4);

pub struct TlsPacer {
    waiting_handshakes: Pool,
    /// When the admitted handshakes will have used up their share of the uplink.
    idle_at: Mutex<Instant>,
}

impl TlsPacer {
    pub fn new() -> Self {
        Self {
            waiting_handshakes: Pool::default(),
            idle_at: Mutex::new(Instant::now()),
        }
    }

    /// Waits until an uplink of `capacity` bytes per second has room for one more handshake. Fails
    /// at once if that would take over a second, or if `holder` has its share of that second.
    pub async fn wait_for_turn(
        &self,
        holder: Option<Holder>,
        capacity: u64,
    ) -> Result<(), RefusalReason> {
        let rate = capacity / 100 * MAX_UPLINK_PERCENT / HANDSHAKE_WIRE_BYTES as u64;
        let rate = rate.try_into().unwrap_or(u32::MAX).max(MIN_HANDSHAKE_RATE);
        let _lease = self
            .waiting_handshakes
            .acquire_lease(holder, rate as usize, usize::MAX)
            .map_err(|shortage| shortage.to_reason(RefusalReason::Bandwidth))?;
        let delay = self.reserve_interval(Duration::from_secs(1) / rate);
        if delay > MAX_PACING_ADVANCE {
            sleep(delay - MAX_PACING_ADVANCE).await;
        }
        Ok(())
    }

    /// Returns the time until the reserved interval starts.
    fn reserve_interval(&self, duration: Duration) -> Duration {
        let (mut idle_at, now) = (self.idle_at.lock(), Instant::now());
        let delay = idle_at.saturating_duration_since(now);
        *idle_at = now + delay + duration;
        delay
    }
}

/// Makes the data path leave room for a handshake that this node starts now.
pub fn charge_outgoing_handshake(uplink: &Uplink) {
    uplink.charge_external_bytes(HANDSHAKE_WIRE_BYTES, Instant::now().into_std());
}

/// A charge above the real size would raise the uplink estimate, so it follows the ClientHello.
pub fn charge_incoming_handshake(uplink: &Uplink, client_hello_bytes: usize) {
    let byte_count = (client_hello_bytes + REPLY_EXCESS_BYTES).min(HANDSHAKE_WIRE_BYTES);
    uplink.charge_external_bytes(byte_count, Instant::now().into_std());
}

pub fn charge_refused_connection(uplink: &Uplink) {
    uplink.charge_external_bytes(REFUSAL_WIRE_BYTES, Instant::now().into_std());
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::task::JoinSet;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_burst_is_spread_over_a_second_and_the_excess_is_refused_at_once() {
        let (pacer, started_at) = (Arc::new(TlsPacer::new()), Instant::now());
        let mut tasks = JoinSet::new();
        for _ in 0..2500 {
            let pacer = pacer.clone();
            tasks.spawn(async move {
                let result = pacer.wait_for_turn(None, 1_250_000).await;
                (result, started_at.elapsed().as_millis())
            });
        }
        let mut delays = Vec::new();
        for (result, delay) in tasks.join_all().await {
            match result {
                Ok(()) => delays.push(delay),
                Err(reason) => assert_eq!((reason, delay), (RefusalReason::Bandwidth, 0)),
            }
        }
        // Two start within `MAX_PACING_ADVANCE`, and 250 wait.
        let expected_delays = [0, 0].into_iter().chain((4..=1000).step_by(4));
        assert_eq!(delays, Vec::from_iter(expected_delays));
    }
}
